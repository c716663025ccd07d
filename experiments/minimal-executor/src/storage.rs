//! Ordered rows in memory, and the writes of a block with their digest.

use std::hash::BuildHasher;
use std::ops::Range;

use smallvec::SmallVec;

/// BLAKE3 is fastest on aligned inputs of this size.
const HASHED_CHUNK_BYTES: usize = 32 << 10;

pub struct Row {
    pub key: SmallVec<[u8; 48]>,
    pub value: Vec<u8>,
}

/// The rows of one service.
#[derive(Default)]
pub struct Table {
    /// A hash of each key. Searching these misses the CPU cache less often than a binary search of the rows.
    tags: Vec<u16>,
    pub rows: Vec<Row>,
}

fn compute_tag(key: &[u8]) -> u16 {
    foldhash::quality::FixedState::default().hash_one(key) as u16
}

impl Table {
    pub fn find_row(&self, key: &[u8]) -> Result<usize, usize> {
        let tag = compute_tag(key);
        let index = self.tags.iter().zip(&self.rows).position(|(other, row)| *other == tag && *row.key == *key);
        index.ok_or_else(|| self.rows.partition_point(|row| *row.key < *key))
    }

    fn apply_write(&mut self, key: &[u8], value: &[u8]) {
        match self.find_row(key) {
            Ok(index) if value.is_empty() => _ = (self.tags.remove(index), self.rows.remove(index)),
            Ok(index) => value.clone_into(&mut self.rows[index].value),
            Err(_) if value.is_empty() => {}
            Err(index) => {
                self.tags.insert(index, compute_tag(key));
                self.rows.insert(index, Row { key: SmallVec::from_slice(key), value: value.into() });
            }
        }
    }
}

/// The input of the write digest. Its end is also the write buffer of the running transaction.
#[derive(Default)]
pub struct WriteLog {
    hasher: blake3::Hasher,
    bytes: Vec<u8>,
    /// The key and the value of each uncommitted write. An empty value is a deletion.
    pending_writes: Vec<[Range<usize>; 2]>,
}

impl WriteLog {
    pub fn append_record(&mut self, key: &[u8], value: &[u8]) -> [Range<usize>; 2] {
        [key, value].map(|part| {
            self.bytes.extend_from_slice(&(part.len() as u32).to_le_bytes());
            self.bytes.extend_from_slice(part);
            self.bytes.len() - part.len()..self.bytes.len()
        })
    }

    pub fn add_write(&mut self, key: &[u8], value: &[u8]) {
        let ranges = self.append_record(key, value);
        self.pending_writes.push(ranges);
    }

    pub fn find_pending_value(&self, key: &[u8]) -> Option<&[u8]> {
        let [_, value] = self.pending_writes.iter().rfind(|[other, _]| self.bytes[other.clone()] == *key)?;
        Some(&self.bytes[value.clone()])
    }

    pub fn commit_writes(&mut self, table: &mut Table) {
        for [key, value] in self.pending_writes.drain(..).map(|ranges| ranges.map(|range| &self.bytes[range])) {
            table.apply_write(key, value);
        }
        if self.bytes.len() >= HASHED_CHUNK_BYTES {
            self.hasher.update(self.bytes.drain(..HASHED_CHUNK_BYTES).as_slice());
        }
    }

    /// Hashes the remaining writes of a block, and starts the next block with the result.
    pub fn finish_block(&mut self) {
        let digest = self.hasher.update(&self.bytes).finalize();
        self.hasher.reset();
        digest.as_slice().clone_into(&mut self.bytes);
    }
}
