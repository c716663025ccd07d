//! An exclusive lock on a file or a directory that ends with its owner.

use std::fs::{File, TryLockError};
use std::ops::{Deref, DerefMut};

/// Holds an advisory lock until it is dropped.
///
/// Closing a file does not end its lock while a child that any thread has forked has yet to call `exec`, so this unlocks it first.
#[derive(Debug)]
pub struct LockedFile(File);

impl LockedFile {
    /// Locks `file` without waiting.
    pub fn try_lock(file: File) -> Result<Self, TryLockError> {
        file.try_lock().map(|()| Self(file))
    }
}

impl Deref for LockedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl DerefMut for LockedFile {
    fn deref_mut(&mut self) -> &mut File {
        &mut self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        // After an error, the lock still ends with the last descriptor.
        let _ = self.0.unlock();
    }
}
