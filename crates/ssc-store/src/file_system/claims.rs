//! The space that the replicas on one file system still need, which each must leave to the others.
//!
//! A claim is a read lock on a byte range of the top directory of the file system, and the length of that range is its
//! size. So a claim needs neither a file nor write access, and ends with its process.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{F_RDLCK, F_UNLCK, F_WRLCK, SEEK_SET, c_int, flock};

/// The bytes that one locked byte stands for.
const UNIT_BYTES: u64 = 64 << 10;
/// Each claim starts at a multiple of this, which the inode of its data directory selects.
const SLOT_LENGTH: i64 = 1 << 32;
const SLOT_COUNT: i64 = 1 << 30;

#[derive(Debug)]
pub(super) struct SpaceClaim {
    top_directory: File,
    slot_start: i64,
}

fn build_lock(kind: c_int, range: Range<i64>) -> flock {
    flock { l_type: kind as _, l_whence: SEEK_SET as _, l_start: range.start, l_len: range.end - range.start, l_pid: 0 }
}

impl SpaceClaim {
    /// Returns an empty claim for the data directory `path`.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (path, metadata) = (path.canonicalize()?, path.metadata()?);
        let is_on_device = |ancestor: &&Path| ancestor.metadata().is_ok_and(|other| other.dev() == metadata.dev());
        let directories = path.ancestors().take_while(is_on_device).filter_map(|ancestor| File::open(ancestor).ok());
        let top_directory = directories.last().ok_or(io::ErrorKind::PermissionDenied)?;
        Ok(Self { top_directory, slot_start: (metadata.ino() % SLOT_COUNT as u64) as i64 * SLOT_LENGTH })
    }

    /// Sets the own claim to `claim_bytes`, and returns the sizes of all other claims.
    pub fn exchange_claims(&self, claim_bytes: u64) -> io::Result<Vec<u64>> {
        let end = self.slot_start + (claim_bytes.div_ceil(UNIT_BYTES) as i64).clamp(1, SLOT_LENGTH - 1);
        for lock in [build_lock(F_RDLCK, self.slot_start..end), build_lock(F_UNLCK, end..self.slot_start + SLOT_LENGTH)]
        {
            fcntl(&self.top_directory, FcntlArg::F_OFD_SETLK(&lock))?;
        }
        let (mut sizes, mut ranges) = (Vec::new(), vec![(0, SLOT_COUNT * SLOT_LENGTH)]);
        while let Some((start, end)) = ranges.pop() {
            // The result is any one of the locks of other descriptors in the range.
            let mut lock = build_lock(F_WRLCK, start..end);
            fcntl(&self.top_directory, FcntlArg::F_OFD_GETLK(&mut lock))?;
            let is_claim = lock.l_start % SLOT_LENGTH == 0 && (1..SLOT_LENGTH).contains(&lock.l_len);
            if c_int::from(lock.l_type) != F_UNLCK && is_claim {
                sizes.push(lock.l_len as u64 * UNIT_BYTES);
                let remainders = [(start, lock.l_start), (lock.l_start + SLOT_LENGTH, end)];
                ranges.extend(remainders.into_iter().filter(|(start, end)| start < end));
            }
        }
        Ok(sizes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_are_visible_to_others_until_they_shrink_or_are_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second, third] = [0, 7, SLOT_COUNT - 1].map(|slot| SpaceClaim {
            top_directory: File::open(directory.path()).unwrap(),
            slot_start: slot * SLOT_LENGTH,
        });
        assert!(first.exchange_claims(8 << 20).unwrap().is_empty());
        assert_eq!(third.exchange_claims(1 << 40).unwrap(), [8 << 20]);
        assert_eq!(second.exchange_claims(0).unwrap().iter().sum::<u64>(), (1 << 40) + (8 << 20));
        first.exchange_claims(1 << 20).unwrap();
        drop(third);
        assert_eq!(second.exchange_claims(0).unwrap(), [1 << 20]);
    }
}
