//! The key file of a replica, which the replica replaces at each change of its secrets.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{Access, access};
use ssc_client::{FileError, load_secret_file, sync_parent_directory};
use ssc_replica::{KeyFallback, MemberKeys};
use ssc_store::FileSystem;
use ssc_types::{Certificate, KeyFileStatus};

use crate::error::{NodeError, is_write_refused};

/// The interval between two attempts to bring the key file up to date.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The key file of an open replica, with its fallback in the data directory.
pub(crate) struct KeyFile {
    path: PathBuf,
    fallback: KeyFallback,
    /// When the last write has failed, unless it has succeeded.
    failure_time: Option<Instant>,
    /// The keys to write again. The replica itself repeats the writes of a key generation.
    retried_keys: Option<MemberKeys>,
    /// Whether the file may hold a secret of an epoch before that of `retried_keys`.
    has_ended_secrets: bool,
    /// Whether the fallback decrypts without those secrets.
    may_overwrite: bool,
}

impl KeyFile {
    /// Updates `keys`, the content of the file at `path`, from the data directory, and tries to replace the file.
    ///
    /// No failure prevents the start. A replica needs a write only for a key generation, which waits for it.
    pub(crate) fn open(path: PathBuf, file_system: Arc<dyn FileSystem>, keys: &mut MemberKeys) -> Self {
        // The previous process may have left an unsynced rename, and `fallback` cannot encrypt for the content before it.
        let _ = fs::canonicalize(&path).and_then(|path| sync_parent_directory(&path));
        let mut fallback = KeyFallback::new(file_system, keys);
        let newer_keys = fallback.load_keys().unwrap_or_else(|error| {
            tracing::warn!("skipping {} in the data directory: {error}", KeyFallback::FILE_NAME);
            None
        });
        let mut key_file = Self {
            path,
            fallback,
            failure_time: None,
            retried_keys: None,
            has_ended_secrets: false,
            may_overwrite: false,
        };
        if let Some(newer_keys) = newer_keys {
            // The copy is durable already, and a replica on a full disk may free space.
            let _ = key_file.save_keys(&newer_keys);
            *keys = newer_keys;
        } else if let Err(error) = replace_key_file(&key_file.path, keys) {
            // `fallback` does not learn of this write, because the operator may yet restore the key file that decrypts it.
            key_file.record_failure(&error);
            key_file.retried_keys = Some(keys.clone());
        }
        key_file
    }

    fn record_failure(&mut self, error: &FileError) {
        if self.failure_time.replace(Instant::now()).is_none() {
            tracing::error!("{error}; any key generation waits for it");
        }
    }

    /// Returns whether the key file was replaced with `keys`.
    pub(crate) fn try_save_keys(&mut self, keys: &MemberKeys) -> bool {
        let result = replace_key_file(&self.path, keys);
        self.fallback.record_key_file_write(keys, result.is_ok());
        if let Err(error) = &result {
            self.record_failure(error);
            self.retried_keys.iter_mut().for_each(|retried_keys| retried_keys.clone_from(keys));
        } else if self.failure_time.take().is_some() {
            tracing::info!("the key file is writable again");
            (self.retried_keys, self.has_ended_secrets) = (None, false);
        }
        result.is_ok()
    }

    /// Makes `keys` durable in the key file, or else in the data directory.
    pub(crate) fn save_keys(&mut self, keys: &MemberKeys) -> Result<(), NodeError> {
        if self.try_save_keys(keys) {
            return Ok(());
        }
        let result = self.fallback.save_keys(keys);
        (self.retried_keys, self.has_ended_secrets, self.may_overwrite) = (Some(keys.clone()), true, result.is_ok());
        self.overwrite_ended_secrets(keys);
        let operation = "store the keys in the key file or the data directory";
        result.map_err(|cause| match is_write_refused(&cause) {
            true => NodeError::DiskFull(format!("cannot {operation}: {cause}")),
            false => NodeError::from_system(operation, cause),
        })
    }

    fn overwrite_ended_secrets(&mut self, keys: &MemberKeys) {
        if self.has_ended_secrets
            && let Ok(old_keys) = load_secret_file::<MemberKeys>(&self.path)
        {
            self.has_ended_secrets = old_keys
                .remove_ended_secrets(keys)
                .is_some_and(|erased_keys| !self.may_overwrite || overwrite_secrets(&self.path, &erased_keys).is_err());
        }
    }

    pub(crate) fn probe_status(&self) -> KeyFileStatus {
        let path = fs::canonicalize(&self.path).unwrap_or_default();
        let is_writable = |path: &Path| access(path, Access::WRITE_OK).is_ok();
        let is_irreplaceable = self.retried_keys.is_some() || !path.parent().is_some_and(is_writable);
        let is_unerasable = is_irreplaceable && !is_writable(&path);
        KeyFileStatus { is_irreplaceable, is_unerasable, has_ended_secrets: self.has_ended_secrets }
    }

    /// Returns when [`Self::retry_due_write`] must be called.
    pub(crate) fn get_next_deadline(&self) -> Option<Instant> {
        self.retried_keys.as_ref().and(self.failure_time).map(|time| time + RETRY_INTERVAL)
    }

    pub(crate) fn retry_due_write(&mut self, now: Instant) {
        if self.get_next_deadline().is_some_and(|deadline| deadline <= now)
            && let Some(keys) = self.retried_keys.clone()
            && !self.try_save_keys(&keys)
        {
            self.overwrite_ended_secrets(&keys);
        }
    }
}

/// Erases all secrets but the identity of a member that has left its group, from the key file and the data directory. The key
/// file gets `handovers` if it can be replaced.
pub(crate) fn erase_secrets(path: &Path, data_path: &Path, handovers: Vec<Certificate>) -> Result<(), FileError> {
    let _ = fs::remove_file(data_path.join(KeyFallback::FILE_NAME));
    let old_keys: MemberKeys = load_secret_file(path)?;
    let keys = MemberKeys { group_share: None, pending_secret: None, ..old_keys.clone() };
    let handovers = std::cmp::max_by_key(handovers, old_keys.handovers, Vec::len);
    replace_key_file(path, &MemberKeys { handovers, ..keys.clone() })
        .or_else(|_| overwrite_secrets(path, &keys).map_err(|error| FileError::new(path, error)))
}

/// Turns the tables of the secrets that `keys` lacks into comments, and overwrites those secrets. That needs neither a writable
/// directory nor free space, and leaves a file that every release reads. The bytes of a share lie in the first sector, so a
/// power loss leaves the old or the new content.
fn overwrite_secrets(path: &Path, keys: &MemberKeys) -> io::Result<()> {
    let (old_text, mut text, mut is_erased) = (fs::read_to_string(path)?, String::new(), false);
    for line in old_text.split_inclusive('\n') {
        if line.starts_with('[') {
            is_erased = (line.trim_end() == "[group_share]" && keys.group_share.is_none())
                || (line.trim_end() == "[pending_secret]" && keys.pending_secret.is_none());
        }
        let length = match line.trim_end() {
            content if !is_erased || content.is_empty() => 0,
            content if content.starts_with("secret") => content.len(),
            content => content.ceil_char_boundary(1),
        };
        text.extend(["#".repeat(length).as_str(), &line[length..]]);
    }
    let new_keys = toml::from_str::<MemberKeys>(&text).ok();
    if new_keys.map(|keys| toml::to_string(&keys)) != Some(toml::to_string(keys)) {
        return Err(io::Error::other("the layout of the file is not the one that a replica writes"));
    }
    if text == old_text {
        return Ok(());
    }
    let file = OpenOptions::new().write(true).open(path)?;
    file.write_all_at(text.as_bytes(), 0)?;
    file.sync_data()
}

/// Durably and atomically replaces the key file at `path`, or the target of that link, with mode 0600 and the same owner.
///
/// The temporary file has a fixed name, so that the next call also erases the secrets that a crash has left in it.
fn replace_key_file(path: &Path, keys: &MemberKeys) -> Result<(), FileError> {
    let write_file = || {
        let (path, text) = (fs::canonicalize(path)?, toml::to_string(keys).map_err(io::Error::other)?);
        let temporary_path = path.with_added_extension("tmp");
        let _ = fs::remove_file(&temporary_path);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
        if rustix::process::geteuid().is_root() {
            fchown(&file, Some(path.metadata()?.uid()), None)?;
        }
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path)?;
        sync_parent_directory(&path)
    };
    write_file().map_err(|cause: io::Error| {
        let remedy = "it needs free space in a writable directory, and must not be a mount point";
        FileError::new(path, format_args!("cannot replace the key file: {cause}; {remedy}"))
    })
}

#[cfg(test)]
mod tests {
    use ssc_crypto::KeyGenerationSecret;
    use ssc_replica::PendingSecret;
    use ssc_store::OsFileSystem;
    use ssc_types::{Header, Signature};

    use super::*;

    /// Returns the keys of a member of 13 during a key generation, and the path of their file, which cannot be replaced.
    fn create_irreplaceable_file(directory: &Path) -> (MemberKeys, PathBuf) {
        let keys = ssc_crypto::deal_cluster(&[13], |_| String::new(), [1; 32]).1.remove(0).remove(12);
        let secret = KeyGenerationSecret::from_seed([0xab; 32]);
        let keys = MemberKeys {
            pending_secret: Some(PendingSecret { epoch: 1, start_height: Some(1), secret }),
            ..keys.into()
        };
        let path = directory.join("key");
        ssc_client::save_secret_file(&path, &keys).unwrap();
        fs::create_dir(directory.join("key.tmp")).unwrap();
        (keys, path)
    }

    /// Returns the number of secrets in the file beside the identity, also in comments.
    fn count_secrets(path: &Path, original_text: &str) -> usize {
        let secrets = original_text.lines().filter_map(|line| line.strip_prefix("secret = "));
        secrets.filter(|secret| fs::read_to_string(path).unwrap().contains(&secret[1..17])).count()
    }

    #[test]
    fn irreplaceable_file_loses_its_ended_secrets_and_still_opens_the_fallback() {
        let directory = tempfile::tempdir().unwrap();
        let (mut keys, path) = create_irreplaceable_file(directory.path());
        let original_text = fs::read_to_string(&path).unwrap();
        let file_system = Arc::new(OsFileSystem::open(directory.path().join("data")).unwrap());
        let open = || {
            let mut keys = load_secret_file(&path).unwrap();
            (KeyFile::open(path.clone(), file_system.clone(), &mut keys), keys)
        };
        for (epoch, expected_count) in [(0, 1), (1, 0)] {
            let mut key_file = open().0;
            let header = Header { epoch, ..Header::default() };
            keys.handovers.push(Certificate { header, signature: Signature::from([0; 64]) });
            keys.group_share = None;
            keys.pending_secret.take_if(|pending| pending.epoch == epoch);
            key_file.save_keys(&keys).unwrap();
            assert_eq!(key_file.probe_status(), KeyFileStatus { is_irreplaceable: true, ..Default::default() });
            assert_eq!(count_secrets(&path, &original_text), expected_count);
            assert_eq!(toml::to_string(&open().1), toml::to_string(&keys));
            if epoch == 0 {
                assert_eq!(fs::read_to_string(&path).unwrap()[512..], original_text[512..]);
            }
        }
        let mut key_file = open().0;
        fs::remove_dir(directory.path().join("key.tmp")).unwrap();
        key_file.retry_due_write(key_file.get_next_deadline().unwrap());
        assert_eq!(key_file.probe_status(), KeyFileStatus::default());
        assert_eq!(fs::read_to_string(&path).unwrap(), toml::to_string(&keys).unwrap());
    }

    #[test]
    fn removed_member_erases_an_irreplaceable_file_and_its_fallback() {
        let directory = tempfile::tempdir().unwrap();
        let (path, fallback_path) =
            (create_irreplaceable_file(directory.path()).1, directory.path().join(KeyFallback::FILE_NAME));
        let original_text = fs::read_to_string(&path).unwrap();
        fs::write(&fallback_path, "").unwrap();
        assert_eq!(count_secrets(&path, &original_text), 2);
        erase_secrets(&path, directory.path(), Vec::new()).unwrap();
        assert_eq!((count_secrets(&path, &original_text), fallback_path.exists()), (0, false));
    }
}
