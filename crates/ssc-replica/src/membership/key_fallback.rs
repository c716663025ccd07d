//! The copy of the keys in the data directory, which exists while the key file cannot be replaced.
//!
//! **Invariant:** after [`KeyFallback::save_keys`], each content that a power loss can leave in the key file decrypts the
//! copy, also once its ended secrets are erased, and no other content does. So the data directory alone reveals no secret, and
//! the copy never overrides a later key file. Nothing depends on the copy alone: the peers have its handovers, and the share
//! follows from the key file or from the peers.

use std::io;
use std::sync::Arc;

use ssc_crypto::WrappingKey;
use ssc_store::FileSystem;
use ssc_types::{Bytes, codec};

use crate::membership::member_keys::MemberKeys;

const FILE_NAME: &str = "fallback-keys";
const TEMPORARY_NAME: &str = "fallback-keys.tmp";

/// Makes an [`crate::Action::SaveKeys`] durable if the driver cannot replace the key file.
pub struct KeyFallback {
    file_system: Arc<dyn FileSystem>,
    /// The keys that the key file may hold after a power loss. A write can fail after its rename.
    key_file_candidates: Vec<MemberKeys>,
    /// Whether the data directory may hold a copy.
    has_file: bool,
}

/// [`MemberKeys`] itself omits an empty field, which the binary codec cannot decode.
fn encode_keys(keys: &MemberKeys) -> Bytes {
    let MemberKeys { identity, group_share, pending_secret, handovers } = keys;
    codec::encode(&(identity, group_share, pending_secret, handovers))
}

impl KeyFallback {
    /// The name of the copy in the data directory.
    pub const FILE_NAME: &str = FILE_NAME;

    /// Creates the fallback of a key file that holds `keys`.
    pub fn new(file_system: Arc<dyn FileSystem>, keys: &MemberKeys) -> Self {
        Self { file_system, key_file_candidates: vec![keys.clone()], has_file: false }
    }

    /// Returns the keys that supersede the key file, if the data directory has any. Call it before [`crate::Replica::open`].
    pub fn load_keys(&mut self) -> io::Result<Option<MemberKeys>> {
        // A crash in `save_keys` may have left the temporary file.
        let _ = self.file_system.remove_file(TEMPORARY_NAME);
        let file = match self.file_system.open_file(FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        self.has_file = true;
        // The previous process may have crashed right after the rename.
        self.file_system.sync_directory()?;
        let mut content = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut content)?;
        // A damaged copy leaves an outdated key file, which `Replica::open` reports.
        let ciphertexts: Vec<Bytes> = codec::decode(&Bytes::from(content)).unwrap_or_default();
        let key = WrappingKey::from_secret(&encode_keys(&self.key_file_candidates[0]));
        let Some(plaintext) = ciphertexts.iter().find_map(|ciphertext| key.unwrap_secret(ciphertext)) else {
            return Ok(None);
        };
        let (identity, group_share, pending_secret, handovers) =
            codec::decode(&Bytes::from(plaintext)).map_err(io::Error::other)?;
        Ok(Some(MemberKeys { identity, group_share, pending_secret, handovers }))
    }

    /// Records an attempt to write `keys` to the key file. A successful one deletes the copy.
    pub fn record_key_file_write(&mut self, keys: &MemberKeys, is_saved: bool) {
        if is_saved {
            self.key_file_candidates.clear();
            if std::mem::take(&mut self.has_file) {
                let _ = self.file_system.remove_file(TEMPORARY_NAME);
                // A copy that remains cannot override the new key file.
                let _ = self.file_system.remove_file(FILE_NAME).and_then(|()| self.file_system.sync_directory());
            }
        }
        let candidate = encode_keys(keys);
        if !self.key_file_candidates.iter().any(|known| encode_keys(known) == candidate) {
            self.key_file_candidates.push(keys.clone());
        }
    }

    /// Durably and atomically stores `keys`, after [`Self::record_key_file_write`] has recorded their failed write.
    pub fn save_keys(&mut self, keys: &MemberKeys) -> io::Result<()> {
        let plaintext = encode_keys(keys);
        let erased = Vec::from_iter(self.key_file_candidates.iter().filter_map(|old| old.remove_ended_secrets(keys)));
        let candidates = self.key_file_candidates.iter().chain(&erased);
        let wrapping_keys = candidates.map(|candidate| WrappingKey::from_secret(&encode_keys(candidate)));
        let ciphertexts = Vec::from_iter(wrapping_keys.map(|key| Bytes::from(key.wrap_secret(&plaintext))));
        self.has_file = true;
        let file = self.file_system.create_file(TEMPORARY_NAME)?;
        file.write_at(0, &codec::encode(&ciphertexts))?;
        file.sync()?;
        self.file_system.rename_file(TEMPORARY_NAME, FILE_NAME)?;
        self.file_system.sync_directory()
    }
}
