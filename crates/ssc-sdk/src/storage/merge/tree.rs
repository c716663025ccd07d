//! CBOR items as trees, and their lookup by digest.

use crate::cbor::{Annotation, Error, Head, ItemKind, Reader, hash_bytes, hash_integer, sort_hashes};

/// An item with all that it contains.
pub struct Node<'a> {
    pub bytes: &'a [u8],
    /// Without annotations, it is `Map`, `List` or `Scalar`.
    pub kind: ItemKind,
    /// A hash of the Rust type and the enum variant, or 0 without annotations.
    pub type_digest: u64,
    /// A hash of the content. It ignores the order within a map or set, and the width of a number.
    pub digest: u64,
    /// See [`Annotation::skipped_fields`].
    pub skipped_fields: &'a [&'static str],
    /// See [`Annotation::is_optional`].
    pub is_optional: bool,
    /// In a map, keys and values alternate.
    pub children: Vec<Node<'a>>,
}

impl<'a> Node<'a> {
    pub fn parse_item(encoded: &'a [u8], mut annotations: &'a [Annotation]) -> Result<Self, Error> {
        Self::read_node(encoded, &mut Reader::new(encoded), &mut annotations)
    }

    fn read_node(
        encoded: &'a [u8],
        reader: &mut Reader<'a>,
        annotations: &mut &'a [Annotation],
    ) -> Result<Self, Error> {
        let start = encoded.len() - reader.get_remaining_bytes();
        let head = reader.read_head()?;
        let (mut kind, mut remaining_count) = match head {
            Head::Array(count) => (ItemKind::List, count),
            Head::Map(count) => (ItemKind::Map, count.map(|count| 2 * count)),
            Head::Tag(_) => reader.read_item().map(|_| (ItemKind::Scalar, Some(0)))?,
            _ => (ItemKind::Scalar, Some(0)),
        };
        let (mut type_digest, mut skipped_fields, mut is_optional) = (0, &[][..], false);
        if let Some((first, others)) = annotations.split_first().filter(|(first, _)| first.offset == start) {
            (kind, type_digest, *annotations) = (first.kind, first.type_digest, others);
            (skipped_fields, is_optional) = (&first.skipped_fields, first.is_optional);
        }
        let mut children = Vec::with_capacity(remaining_count.unwrap_or(0));
        while reader.has_next(&mut remaining_count) {
            children.push(reader.read_nested(|reader| Self::read_node(encoded, reader, annotations))?);
        }
        let bytes = &encoded[start..encoded.len() - reader.get_remaining_bytes()];
        let mut node = Self { bytes, kind, type_digest, digest: 0, skipped_fields, is_optional, children };
        node.digest = if node.is_container() {
            node.hash_children(&mut |index| Some(node.children[index].digest))
        } else {
            hash_scalar(head, bytes)
        };
        let tags = node.get_entries().iter().filter(|[_, value]| value.kind == ItemKind::Tag);
        node.type_digest = tags.fold(type_digest, |digest, [_, tag]| hash_integer(digest, tag.digest));
        Ok(node)
    }

    /// Returns the digest of a container from that of each child index. It omits a map entry whose key has none.
    #[inline(never)]
    pub fn hash_children(&self, hash_child: &mut dyn FnMut(usize) -> Option<u64>) -> u64 {
        let mut sum = 0u64;
        for index in (0..self.children.len()).step_by(self.get_stride()) {
            let Some(digest) = hash_child(index) else { continue };
            sum = sum.wrapping_add(match self.kind {
                ItemKind::Set => digest,
                ItemKind::List | ItemKind::Tuple => hash_integer(index as u64, digest),
                _ => hash_integer(digest, hash_child(index + 1).unwrap_or(0)),
            });
        }
        hash_integer(self.is_map().into(), sum)
    }

    pub fn is_map(&self) -> bool {
        matches!(self.kind, ItemKind::Struct | ItemKind::Map | ItemKind::Variant)
    }

    pub fn is_container(&self) -> bool {
        !matches!(self.kind, ItemKind::UnitVariant | ItemKind::Tag | ItemKind::Scalar)
    }

    /// Returns whether this known or new item is a struct with a flattened field.
    pub fn is_flattened(&self) -> bool {
        self.bytes[0] == super::MAP_START
    }

    /// Returns the encoding of an empty container of its kind.
    pub fn get_empty_item(&self) -> &'static [u8] {
        if self.is_map() { &[0xa0] } else { &[0x80] }
    }

    pub fn is_text(&self) -> bool {
        self.bytes[0] >> 5 == 3
    }

    /// Returns whether `key` names a field of this struct that `skip_serializing_if` omits.
    pub fn is_skipped_field(&self, key: &Node) -> bool {
        let name = Reader::new(key.bytes).read_head();
        self.skipped_fields.iter().any(|field| name == Ok(Head::Text(field.as_bytes())))
    }

    /// Returns the number of children per element or entry.
    pub fn get_stride(&self) -> usize {
        1 + usize::from(self.is_map())
    }

    /// Returns the keys and values of a map, and nothing for any other item.
    pub fn get_entries(&self) -> &[[Self; 2]] {
        if self.is_map() { self.children.as_chunks().0 } else { &[] }
    }

    /// Calls `visit` with this node and with each node within it.
    pub fn visit_nodes<'n>(&'n self, visit: &mut dyn FnMut(&'n Self)) {
        visit(self);
        self.children.iter().for_each(|child| child.visit_nodes(visit));
    }
}

fn hash_scalar(head: Head, bytes: &[u8]) -> u64 {
    const MAX_EXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;
    let number = match head {
        Head::Unsigned(value @ ..MAX_EXACT_INTEGER) => value as f64,
        Head::Negative(value @ ..MAX_EXACT_INTEGER) => -1.0 - value as f64,
        Head::Float(value) if value.is_nan() => f64::NAN,
        Head::Float(value) => value,
        _ => return hash_bytes(0, bytes),
    };
    hash_integer(u64::MAX / 3, number.to_bits())
}

/// Digests in sorted order, each with its original index.
pub struct Index {
    entries: Vec<(u64, usize)>,
    /// At the first entry of each digest, how many entries with that digest were taken.
    taken_counts: Vec<usize>,
}

impl Index {
    #[inline(never)]
    pub fn new(digests: Vec<u64>) -> Self {
        Self { taken_counts: vec![0; digests.len()], entries: sort_hashes(digests) }
    }

    /// Indexes the elements of an array, or the keys of a map.
    #[inline(never)]
    pub fn from_container(container: &Node) -> Self {
        Self::new(container.children.iter().step_by(container.get_stride()).map(|child| child.digest).collect())
    }

    #[inline(never)]
    fn find_start(&self, digest: u64) -> usize {
        self.entries.partition_point(|entry| entry.0 < digest)
    }

    /// Returns all entries with `digest`, by ascending index.
    #[inline(never)]
    pub fn find_entries(&self, digest: u64) -> &[(u64, usize)] {
        &self.entries[self.find_start(digest)..self.entries.partition_point(|entry| entry.0 <= digest)]
    }

    /// Returns the lowest index with `digest` that no earlier call has returned.
    #[inline(never)]
    pub fn take_index(&mut self, digest: u64) -> Option<usize> {
        let start = self.find_start(digest);
        let taken_count = self.taken_counts.get_mut(start)?;
        let (_, index) = self.entries.get(start + *taken_count).filter(|entry| entry.0 == digest)?;
        *taken_count += 1;
        Some(*index)
    }
}
