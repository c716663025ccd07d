//! The values of a memtable. Short ones lie in large chunks, so a write neither allocates nor reads cold memory, and
//! a flushed memtable is freed in few steps.

use bytes::Bytes;
use ssc_types::prefetch_value;

/// A longer value keeps the allocation in which it arrived.
const MAX_CELL_BYTES: usize = 2 << 10;
/// The size of a cell is a multiple of this.
const CELL_ALIGNMENT_BYTES: usize = 16;
const CHUNK_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub(super) struct CellAddress {
    chunk_index: u32,
    offset: u16,
}

/// A value of one [`ValueArena`].
pub(super) enum StoredValue {
    Cell { address: CellAddress, length: u16 },
    Shared(Box<Bytes>),
}

#[derive(Default)]
pub(super) struct ValueArena {
    chunks: Vec<Vec<u8>>,
    /// The released cells of each size, the most recent one last.
    free_cells: Vec<Vec<CellAddress>>,
}

fn compute_size_class(length: usize) -> usize {
    length.div_ceil(CELL_ALIGNMENT_BYTES)
}

impl StoredValue {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Cell { length, .. } => (*length).into(),
            Self::Shared(value) => value.len(),
        }
    }
}

impl ValueArena {
    pub fn insert_value(&mut self, value: Bytes) -> StoredValue {
        if value.len() > MAX_CELL_BYTES {
            return StoredValue::Shared(Box::new(value));
        }
        let size_class = compute_size_class(value.len());
        let address = match self.free_cells.get_mut(size_class).and_then(Vec::pop) {
            Some(address) => {
                if let Some(next) = self.free_cells[size_class].last() {
                    prefetch_value(&self.chunks[next.chunk_index as usize][next.offset.into()..][..value.len()]);
                }
                self.chunks[address.chunk_index as usize][address.offset.into()..][..value.len()]
                    .copy_from_slice(&value);
                address
            }
            None => self.append_cell(&value),
        };
        StoredValue::Cell { address, length: value.len() as u16 }
    }

    fn append_cell(&mut self, value: &[u8]) -> CellAddress {
        let cell_bytes = compute_size_class(value.len()) * CELL_ALIGNMENT_BYTES;
        if self.chunks.last().is_none_or(|chunk| chunk.len() + cell_bytes >= CHUNK_BYTES) {
            self.chunks.push(Vec::with_capacity(CHUNK_BYTES));
        }
        let chunk_index = self.chunks.len() - 1;
        let chunk = &mut self.chunks[chunk_index];
        let offset = chunk.len();
        chunk.extend_from_slice(value);
        chunk.resize(offset + cell_bytes, 0);
        CellAddress { chunk_index: chunk_index as u32, offset: offset as u16 }
    }

    /// Makes the memory of `value` available to later values.
    pub fn release_value(&mut self, value: StoredValue) {
        if let StoredValue::Cell { address, length } = value {
            self.free_cells.resize_with(compute_size_class(MAX_CELL_BYTES) + 1, Vec::new);
            self.free_cells[compute_size_class(length.into())].push(address);
        }
    }

    pub fn get_slice<'a>(&'a self, value: &'a StoredValue) -> &'a [u8] {
        match value {
            StoredValue::Cell { address, length } => {
                &self.chunks[address.chunk_index as usize][address.offset.into()..][..(*length).into()]
            }
            StoredValue::Shared(value) => value,
        }
    }

    pub fn get_bytes(&self, value: &StoredValue) -> Bytes {
        match value {
            StoredValue::Cell { .. } => Bytes::copy_from_slice(self.get_slice(value)),
            StoredValue::Shared(value) => Bytes::clone(value),
        }
    }
}
