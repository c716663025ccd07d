//! Immutable files that are named by hash and verifiable chunk by chunk. Tables and manifests are blobs.
//!
//! ```text
//! blob       = content chunk_list
//! chunk_list = BLAKE3(chunk)* content_length:u64 chunk_bytes:u32
//! digest     = BLAKE3(chunk_list)
//! ```
//!
//! A blob gets its name only after it has been synced, so a power loss leaves no incomplete blob.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use ssc_types::Digest;

use crate::StoreError;
use crate::file_system::{Directory, NamedFile, SYNC_INTERVAL_BYTES};

/// The maximum length of a chunk or chunk list, and so of a sync response.
pub(crate) const MAX_PART_BYTES: usize = 1 << 20;

/// The prefix of complete blobs.
pub(crate) const BLOB_PREFIX: &str = "state-";
/// The prefix of blobs that are being fetched, in which any chunk may be wrong.
pub(crate) const PARTIAL_PREFIX: &str = "partial-";
/// The prefix of files that are being written, and are useless after a restart.
pub(crate) const TEMPORARY_PREFIX: &str = "temporary-";

const HASH_BYTES: usize = 32;
const FOOTER_BYTES: usize = 12;

pub(crate) fn format_blob_name(digest: Digest) -> String {
    format!("{BLOB_PREFIX}{digest}")
}

pub(crate) fn format_partial_name(digest: Digest) -> String {
    format!("{PARTIAL_PREFIX}{digest}")
}

/// Returns the digest in `name`, if it starts with `prefix`.
pub(crate) fn parse_digest(name: &str, prefix: &str) -> Option<Digest> {
    name.strip_prefix(prefix)?.parse().ok()
}

/// Returns whether `name` is that of a complete table or manifest.
pub fn is_blob_name(name: &str) -> bool {
    parse_digest(name, BLOB_PREFIX).is_some()
}

/// Returns whether `name` is that of a table or manifest that is being fetched, or of the output of a running job.
pub fn is_unfinished_name(name: &str) -> bool {
    parse_digest(name, PARTIAL_PREFIX).is_some() || name.starts_with(TEMPORARY_PREFIX)
}

/// Deletes the complete and the partial blobs that are not in `live_blobs`.
pub(crate) fn remove_unlisted_blobs(directory: &Directory, live_blobs: &BTreeSet<Digest>) -> Result<(), StoreError> {
    for name in directory.list_files()? {
        let digest = parse_digest(&name, BLOB_PREFIX).or_else(|| parse_digest(&name, PARTIAL_PREFIX));
        if digest.is_some_and(|digest| !live_blobs.contains(&digest)) {
            directory.remove_file(&name)?;
        }
    }
    Ok(())
}

pub(crate) fn remove_temporary_files(directory: &Directory) -> Result<(), StoreError> {
    let names = directory.list_files()?;
    names.iter().filter(|name| name.starts_with(TEMPORARY_PREFIX)).try_for_each(|name| directory.remove_file(name))
}

pub(crate) fn list_complete_blobs(directory: &Directory) -> Result<BTreeSet<Digest>, StoreError> {
    Ok(directory.list_files()?.iter().filter_map(|name| parse_digest(name, BLOB_PREFIX)).collect())
}

/// A chunk list that matches the digest of its blob.
#[derive(Clone)]
pub(crate) struct ChunkList {
    encoded: Bytes,
    content_length: u64,
    chunk_bytes: u64,
}

impl ChunkList {
    /// Returns `None` unless `encoded` is the chunk list of blob `digest`.
    pub fn verify(encoded: Bytes, digest: Digest) -> Option<Self> {
        let (content_length, chunk_bytes, length) = decode_footer(encoded.last_chunk()?)?;
        let is_valid = length == encoded.len() && blake3::hash(&encoded) == digest.0;
        is_valid.then_some(Self { encoded, content_length, chunk_bytes })
    }

    /// Reads the chunk list at the end of `file`. Returns `None` unless it is that of blob `digest`.
    pub fn read(file: &NamedFile, digest: Digest) -> Result<Option<Self>, StoreError> {
        let file_length = file.get_length()?;
        let footer = file.read_range(file_length.saturating_sub(FOOTER_BYTES as u64), FOOTER_BYTES)?;
        let Some((content_length, _, length)) = footer.and_then(|footer| decode_footer(footer.last_chunk()?)) else {
            return Ok(None);
        };
        if file_length.checked_sub(length as u64) != Some(content_length) {
            return Ok(None);
        }
        Ok(file.read_range(content_length, length)?.and_then(|encoded| Self::verify(encoded.into(), digest)))
    }

    pub fn get_encoding(&self) -> &Bytes {
        &self.encoded
    }

    pub fn get_content_length(&self) -> u64 {
        self.content_length
    }

    pub fn get_chunk_count(&self) -> usize {
        (self.encoded.len() - FOOTER_BYTES) / HASH_BYTES
    }

    pub fn compute_chunk_index(&self, offset: u64) -> usize {
        (offset / self.chunk_bytes) as usize
    }

    pub fn get_chunk_range(&self, index: usize) -> Range<u64> {
        let start = index as u64 * self.chunk_bytes;
        start..self.content_length.min(start + self.chunk_bytes)
    }

    pub fn matches_chunk(&self, index: usize, chunk: &[u8]) -> bool {
        blake3::hash(chunk) == self.encoded[index * HASH_BYTES..][..HASH_BYTES]
    }

    /// Returns chunk `index` of `file`, or `None` if it is missing or damaged.
    pub fn read_chunk(&self, file: &NamedFile, index: usize) -> Result<Option<Vec<u8>>, StoreError> {
        let range = self.get_chunk_range(index);
        let chunk = file.read_range(range.start, (range.end - range.start) as usize)?;
        Ok(chunk.filter(|chunk| self.matches_chunk(index, chunk)))
    }
}

/// Returns the content length, the chunk size and the length of the chunk list.
fn decode_footer(footer: &[u8; FOOTER_BYTES]) -> Option<(u64, u64, usize)> {
    let mut footer = &footer[..];
    let (content_length, chunk_bytes) = (footer.get_u64_le(), u64::from(footer.get_u32_le()));
    let is_valid_size = (1..=MAX_PART_BYTES as u64).contains(&chunk_bytes);
    let chunk_count = is_valid_size.then(|| content_length.div_ceil(chunk_bytes))?;
    (chunk_count < (MAX_PART_BYTES / HASH_BYTES) as u64)
        .then(|| (content_length, chunk_bytes, chunk_count as usize * HASH_BYTES + FOOTER_BYTES))
}

/// Returns the length of the content, if `bytes` are exactly blob `digest`.
pub(crate) fn verify_blob(bytes: &Bytes, digest: Digest) -> Option<usize> {
    let content_length = bytes.len().checked_sub(decode_footer(bytes.last_chunk()?)?.2)?;
    let list = ChunkList::verify(bytes.slice(content_length..), digest)?;
    let mut chunks = bytes[..content_length].chunks(list.chunk_bytes as usize).enumerate();
    (list.content_length == content_length as u64 && chunks.all(|(index, chunk)| list.matches_chunk(index, chunk)))
        .then_some(content_length)
}

/// Opens blob `digest`, and verifies its chunk list but not its chunks.
pub(crate) fn open_blob(directory: &Directory, digest: Digest) -> Result<(NamedFile, ChunkList), StoreError> {
    let file = directory.open_file(&format_blob_name(digest))?.ok_or(StoreError::CorruptFile(digest))?;
    let chunks = ChunkList::read(&file, digest)?.ok_or(StoreError::CorruptFile(digest))?;
    Ok((file, chunks))
}

/// Reads and verifies the whole content of blob `digest`.
pub(crate) fn read_blob(directory: &Directory, digest: Digest) -> Result<Vec<u8>, StoreError> {
    let (file, chunks) = open_blob(directory, digest)?;
    let mut content = Vec::new();
    for index in 0..chunks.get_chunk_count() {
        content.extend(chunks.read_chunk(&file, index)?.ok_or(StoreError::CorruptFile(digest))?);
    }
    Ok(content)
}

/// A synced blob that still has its temporary name.
#[derive(Clone)]
pub(crate) struct StagedBlob {
    temporary_name: String,
    pub digest: Digest,
    pub length: u64,
}

impl StagedBlob {
    /// Copies up to `max_length` bytes of its content to the partial blob `digest`, whose download then reuses the equal chunks.
    pub fn copy_to_partial_blob(
        &self,
        directory: &Directory,
        digest: Digest,
        max_length: u64,
    ) -> Result<(), StoreError> {
        let Some(source) = directory.open_file(&self.temporary_name)? else { return Ok(()) };
        let (destination, length) = (directory.create_file(&format_partial_name(digest))?, self.length.min(max_length));
        for offset in (0..length).step_by(MAX_PART_BYTES) {
            let Some(data) = source.read_range(offset, MAX_PART_BYTES.min((length - offset) as usize))? else { break };
            destination.write_at(offset, &data)?;
        }
        Ok(())
    }

    /// Gives the blob its final name, unless an earlier call has. The name is durable after the next sync of `directory`.
    pub fn install(&self, directory: &Directory) -> Result<(), StoreError> {
        let name = format_blob_name(self.digest);
        match directory.rename_file(&self.temporary_name, &name) {
            Err(_) if directory.open_file(&self.temporary_name)?.is_none() && directory.open_file(&name)?.is_some() => {
                Ok(())
            }
            result => result,
        }
    }
}

pub(crate) struct BlobWriter {
    file: NamedFile,
    chunk_bytes: usize,
    chunk: Vec<u8>,
    chunk_list: Vec<u8>,
    written_bytes: u64,
    synced_bytes: u64,
}

impl BlobWriter {
    /// `label` must differ among the blobs that are staged at the same time.
    pub fn create(directory: &Directory, label: &str, chunk_bytes: usize) -> Result<Self, StoreError> {
        let file = directory.create_file(&format!("{TEMPORARY_PREFIX}{label}"))?;
        Ok(Self { file, chunk_bytes, chunk: Vec::new(), chunk_list: Vec::new(), written_bytes: 0, synced_bytes: 0 })
    }

    pub fn get_length(&self) -> u64 {
        self.written_bytes + self.chunk.len() as u64
    }

    pub fn append(&mut self, mut data: &[u8]) -> Result<(), StoreError> {
        while let Some((head, tail)) = data.split_at_checked(self.chunk_bytes - self.chunk.len()) {
            self.chunk.extend_from_slice(head);
            self.write_chunk()?;
            data = tail;
        }
        self.chunk.extend_from_slice(data);
        Ok(())
    }

    fn write_chunk(&mut self) -> Result<(), StoreError> {
        if self.written_bytes - self.synced_bytes >= SYNC_INTERVAL_BYTES {
            self.file.sync()?;
            self.synced_bytes = self.written_bytes;
        }
        self.chunk_list.put_slice(blake3::hash(&self.chunk).as_bytes());
        self.file.write_at(self.written_bytes, &self.chunk)?;
        self.written_bytes += self.chunk.len() as u64;
        self.chunk.clear();
        Ok(())
    }

    pub fn finish(mut self) -> Result<StagedBlob, StoreError> {
        if !self.chunk.is_empty() {
            self.write_chunk()?;
        }
        self.chunk_list.put_u64_le(self.written_bytes);
        self.chunk_list.put_u32_le(self.chunk_bytes as u32);
        self.file.write_at(self.written_bytes, &self.chunk_list)?;
        self.file.sync()?;
        Ok(StagedBlob {
            temporary_name: self.file.get_name().to_owned(),
            digest: Digest(blake3::hash(&self.chunk_list).into()),
            length: self.written_bytes,
        })
    }
}
