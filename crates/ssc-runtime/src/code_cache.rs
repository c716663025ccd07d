//! Machine code on disk, which outlasts a process and which the replicas of a host share. See `journal/code-cache.md`.
//!
//! # Invariants
//!
//! - A read returns only bytes that this executable has written for the same module. The checksum of a file is keyed
//!   with both, so a damaged, stale or misnamed file is a miss. So is one that another user can have written.
//! - No error leaves this module, and no file stays open or mapped. Anyone may delete any of the files at any time.
//! - After [`CodeCache::trim_files`], the files take at most [`compute_code_cache_bytes`].

use std::fs::{self, DirBuilder, File, Metadata, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;

use rustix::fs::OFlags;

const MAX_CACHE_BYTES: u64 = 8 << 30;
/// A disk with less spare space has no cache.
const RESERVED_BYTES: u64 = 1 << 30;
/// More than the code of any valid module.
const MAX_FILE_BYTES: u64 = 256 << 20;
const BLOCK_BYTES: u64 = 4096;
const EXTENSION: &str = "code";

/// Returns the capacity of the cache on a disk that has `spare_bytes` without it.
pub fn compute_code_cache_bytes(spare_bytes: u64) -> u64 {
    (spare_bytes.saturating_sub(RESERVED_BYTES) / 4).min(MAX_CACHE_BYTES)
}

/// A directory of compiled modules.
#[derive(Debug)]
pub struct CodeCache {
    path: PathBuf,
    executable: File,
    /// Computed for the first module. It is `None` if the executable is unreadable.
    executable_digest: OnceLock<Option<blake3::Hash>>,
}

/// Identifies the code of one module from one executable.
#[derive(Clone, Copy)]
pub(crate) struct CodeKey(blake3::Hash);

impl CodeKey {
    fn compute_checksum(self, content: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(self.0.as_bytes(), content)
    }
}

fn is_private(metadata: &Metadata) -> bool {
    metadata.uid() == rustix::process::geteuid().as_raw() && metadata.mode() & 0o022 == 0
}

/// Returns whether the cache creates a file `name`: a key, and the extension or the ID of a writing process.
fn is_cache_name(name: &str) -> bool {
    name.split_once('.').is_some_and(|(key, suffix)| {
        blake3::Hash::from_hex(key).is_ok() && (suffix == EXTENSION || suffix.parse::<u32>().is_ok())
    })
}

impl CodeCache {
    /// Creates the directory `path` if needed.
    pub fn open(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        if !is_private(&fs::metadata(path)?) {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "another user can write to it"));
        }
        rustix::fs::access(path, rustix::fs::Access::WRITE_OK)?;
        // The link stays valid if an upgrade has replaced the file.
        let executable = File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?))?;
        Ok(Self { path: path.into(), executable, executable_digest: OnceLock::new() })
    }

    /// Returns the key of the code of `wasm`.
    pub(crate) fn compute_key(&self, wasm: &[u8]) -> Option<CodeKey> {
        let hash_executable = || Some(blake3::Hasher::new().update_reader(&self.executable).ok()?.finalize());
        let digest = self.executable_digest.get_or_init(hash_executable).as_ref()?;
        Some(CodeKey(blake3::keyed_hash(digest.as_bytes(), wasm)))
    }

    fn build_path(&self, key: CodeKey) -> PathBuf {
        self.path.join(format!("{}.{EXTENSION}", key.0))
    }

    /// Returns the content of an earlier [`Self::write_code`] with `key`.
    pub(crate) fn read_code(&self, key: CodeKey) -> Option<Vec<u8>> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let mut file = OpenOptions::new().read(true).custom_flags(flags).open(self.build_path(key)).ok()?;
        let metadata = file.metadata().ok()?;
        if !metadata.is_file() || !is_private(&metadata) || metadata.len() > MAX_FILE_BYTES {
            return None;
        }
        let mut content = vec![0; (metadata.len() as usize).checked_sub(blake3::OUT_LEN)?];
        let mut checksum = [0; blake3::OUT_LEN];
        file.read_exact(&mut content).and_then(|()| file.read_exact(&mut checksum)).ok()?;
        (key.compute_checksum(&content) == checksum).then(|| {
            // The time only orders the eviction.
            let _ = file.set_modified(SystemTime::now());
            content
        })
    }

    /// Stores `content` if there is space. It needs no `fsync`, because the checksum detects an incomplete file.
    pub(crate) fn write_code(&self, key: CodeKey, content: &[u8]) {
        if !self
            .measure_available_bytes()
            .is_some_and(|bytes| self.make_space(bytes, content.len() as u64 + BLOCK_BYTES))
        {
            return;
        }
        let path = self.build_path(key);
        let temporary_path = path.with_extension(std::process::id().to_string());
        let write_file = || {
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
            file.write_all(content)?;
            file.write_all(key.compute_checksum(content).as_bytes())?;
            fs::rename(&temporary_path, &path)
        };
        if write_file().is_err() {
            let _ = fs::remove_file(&temporary_path);
        }
    }

    /// Deletes the least recently used files that exceed the capacity. Call it regularly, so that they yield to other data.
    pub fn trim_files(&self) {
        if let Some(bytes) =
            self.measure_available_bytes().filter(|bytes| compute_code_cache_bytes(*bytes) < MAX_CACHE_BYTES)
        {
            self.make_space(bytes, 0);
        }
    }

    fn measure_available_bytes(&self) -> Option<u64> {
        rustix::fs::statvfs(&self.path).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Deletes files until `added_bytes` fit, and returns whether they do.
    fn make_space(&self, available_bytes: u64, added_bytes: u64) -> bool {
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        let entries = entries.filter(|entry| entry.file_name().to_str().is_some_and(is_cache_name));
        let mut files = Vec::from_iter(entries.filter_map(|entry| {
            let metadata = entry.metadata().ok()?;
            Some((metadata.modified().ok()?, metadata.len().next_multiple_of(BLOCK_BYTES), entry.path()))
        }));
        files.sort_unstable();
        let mut used_bytes = files.iter().map(|file| file.1).fold(0, u64::saturating_add);
        let capacity_bytes = compute_code_cache_bytes(available_bytes.saturating_add(used_bytes));
        let max_used_bytes = capacity_bytes.checked_sub(added_bytes);
        for (_, size_bytes, path) in files {
            if used_bytes > max_used_bytes.unwrap_or(capacity_bytes) {
                // Another replica may have deleted it.
                let _ = fs::remove_file(path);
                used_bytes = used_bytes.saturating_sub(size_bytes);
            }
        }
        max_used_bytes.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::time::Duration;

    use super::*;

    fn open_cache() -> (tempfile::TempDir, CodeCache) {
        let directory = tempfile::tempdir().unwrap();
        let cache = CodeCache::open(&directory.path().join("code")).unwrap();
        (directory, cache)
    }

    #[test]
    fn every_damaged_or_truncated_file_is_a_miss() {
        let (_directory, cache) = open_cache();
        let key = cache.compute_key(b"module").unwrap();
        cache.write_code(key, b"machine code");
        assert_eq!(cache.read_code(key).unwrap(), b"machine code");
        let original = fs::read(cache.build_path(key)).unwrap();
        for index in 0..original.len() {
            let mut damaged = original.clone();
            damaged[index] ^= 1;
            for content in [&damaged, &original[..index], &[&original, &original[..=index]].concat()] {
                fs::write(cache.build_path(key), content).unwrap();
                assert_eq!(cache.read_code(key), None, "index {index}");
            }
        }
        cache.write_code(key, b"machine code");
        assert!(cache.read_code(key).is_some());
    }

    #[test]
    fn code_of_another_module_or_executable_is_a_miss() {
        let ((_directory, cache), (_other_directory, other_build)) = (open_cache(), open_cache());
        other_build.executable_digest.set(Some(blake3::hash(b"another executable"))).unwrap();
        let key = cache.compute_key(b"module").unwrap();
        for other_key in [cache.compute_key(b"other").unwrap(), other_build.compute_key(b"module").unwrap()] {
            cache.write_code(other_key, b"machine code");
            fs::rename(cache.build_path(other_key), cache.build_path(key)).unwrap();
            assert_eq!(cache.read_code(key), None);
        }
    }

    #[test]
    fn links_and_files_that_another_user_can_write_are_refused() {
        let (directory, cache) = open_cache();
        let key = cache.compute_key(b"module").unwrap();
        let (path, target_path) = (cache.build_path(key), directory.path().join("target"));
        cache.write_code(key, b"machine code");
        fs::copy(&path, &target_path).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o620)).unwrap();
        assert_eq!(cache.read_code(key), None);
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(target_path, &path).unwrap();
        assert_eq!(cache.read_code(key), None);
        fs::set_permissions(&cache.path, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(CodeCache::open(&cache.path).is_err());
    }

    #[test]
    fn filling_disk_evicts_the_least_recently_used_code_and_no_foreign_file() {
        let (_directory, cache) = open_cache();
        let keys = [0, 1, 2].map(|index| {
            let key = cache.compute_key(&[index]).unwrap();
            cache.write_code(key, b"machine code");
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(index.into());
            File::open(cache.build_path(key)).unwrap().set_modified(time).unwrap();
            key
        });
        fs::write(cache.path.join("notes.code"), "notes").unwrap();
        cache.read_code(keys[0]).unwrap();
        // The capacity is three blocks.
        assert!(cache.make_space(RESERVED_BYTES + 9 * BLOCK_BYTES, BLOCK_BYTES));
        assert_eq!(keys.map(|key| cache.read_code(key).is_some()), [true, false, true]);
        fs::write(cache.build_path(keys[1]).with_extension("123"), "the write of a killed process").unwrap();
        assert!(!cache.make_space(RESERVED_BYTES / 2, 1));
        let names = fs::read_dir(&cache.path).unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(Vec::from_iter(names), ["notes.code"]);
    }
}
