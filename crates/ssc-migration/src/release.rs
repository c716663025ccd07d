//! The releases from which a migration starts.

use ssc_node::{DirectoryVersion, build_backup_name};

/// A released protocol version before the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    First = 1,
    Second = 2,
}

impl Release {
    /// Returns the protocol version, which is also the format version of its log, manifests and checkpoint pointer.
    pub fn get_version(self) -> u32 {
        self as u32
    }

    pub fn get_directory_version(self) -> DirectoryVersion {
        match self {
            Self::First => DirectoryVersion::First,
            Self::Second => DirectoryVersion::Second,
        }
    }

    pub fn build_backup_name(self) -> String {
        build_backup_name(self.get_version())
    }
}

impl std::fmt::Display for Release {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "version {}", self.get_version())
    }
}
