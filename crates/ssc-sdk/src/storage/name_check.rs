//! Compares the *names* in two round trips of one value: the texts that a type writes for a field, a variant or a tag.
//!
//! Equal encodings can hide a misread, because CBOR records neither whether a text is a name nor which fields are omitted.

use std::ops::Range;

use crate::Bytes;
use crate::cbor::{self, Annotation, Error, Fingerprint, Head, ItemKind, Reader, hash_integer};

/// The text `"\0"`, which is assumed to name no variant.
const UNKNOWN_NAME: &[u8] = &[0x61, 0];
const ROOT_INDEX: usize = 0;

/// How often one module writes and omits a name.
#[derive(Clone, Copy, Default)]
struct NameCounts {
    written: usize,
    omitted: usize,
}

/// An edit of the encoding that decodes only if a fallback can replace the struct or variant of a name.
enum FallbackProbe {
    /// Repeats this entry of a struct with a flattened field.
    RepeatEntry(Range<usize>),
    /// Replaces this name of a variant with [`UNKNOWN_NAME`].
    ReplaceName(Range<usize>),
}

/// All occurrences of one name below the same field names and tags.
#[derive(Default)]
struct NameNode {
    parent_index: usize,
    child_indices: Vec<usize>,
    /// The encoded text.
    name: Vec<u8>,
    own: NameCounts,
    other: NameCounts,
    /// One per type context. A field of a struct without a flattened field has no probe.
    probes: Vec<(u64, Option<FallbackProbe>)>,
}

/// The names in a round trip of this module.
pub struct NameTree<'a> {
    encoded: &'a [u8],
    /// The annotations of the items that are not read yet.
    annotations: &'a [Annotation],
    /// Each node follows its parent.
    nodes: Vec<NameNode>,
    /// The offset of each map, and its *type context*: a hash of the types, field names and tags on its path.
    pub map_contexts: Vec<(usize, u64)>,
}

impl<'a> NameTree<'a> {
    pub fn new(round_trip: &'a Fingerprint) -> Result<Self, Error> {
        let Fingerprint { encoded, annotations, .. } = round_trip;
        let mut tree = Self { encoded, annotations, nodes: vec![NameNode::default()], map_contexts: Vec::new() };
        tree.read_item(&mut Reader::new(encoded), ROOT_INDEX, 0)?;
        Ok(tree)
    }

    /// Encodes the parent index, the name and the two counts of each node after the root.
    pub fn encode_names(&self) -> Vec<u8> {
        let describe_node =
            |node: &NameNode| (node.parent_index, Bytes(node.name.clone()), node.own.written, node.own.omitted);
        cbor::encode(&Vec::from_iter(self.nodes[1..].iter().map(describe_node)))
    }

    /// Adds the result of [`Self::encode_names`] in another module.
    pub fn add_other_names(&mut self, encoded_names: &[u8]) -> Option<()> {
        let mut indices = vec![ROOT_INDEX];
        for (parent_index, name, written, omitted) in
            cbor::decode::<Vec<(usize, Bytes, usize, usize)>>(encoded_names).ok()?
        {
            let index = self.insert_name(*indices.get(parent_index)?, &name);
            self.nodes[index].other = NameCounts { written, omitted };
            indices.push(index);
        }
        Some(())
    }

    /// Returns whether the other module, whose round trip of `value` is `read`, misreads a name of this one.
    pub fn has_misread_name(&self, value: &[u8], read: &[u8], is_decodable: &dyn Fn(&[u8]) -> bool) -> bool {
        let is_unknown = |node: &NameNode| node.own.written > node.other.written;
        let mut first_unknown_nodes =
            self.nodes.iter().filter(|node| is_unknown(node) && !is_unknown(&self.nodes[node.parent_index]));
        first_unknown_nodes.any(|node| {
            let read_count = count_occurrences(read, &node.name);
            (self.is_read_as_data(&node.name, read_count) && self.has_fallback(node, is_decodable))
                || (self.replaces_omitted_field(node) && read_count < count_occurrences(value, &node.name))
        })
    }

    /// Returns whether more occurrences of `name` are data for the other module, which writes it `read_count` times.
    fn is_read_as_data(&self, name: &[u8], read_count: usize) -> bool {
        let nodes = self.nodes.iter().filter(|node| node.name == name);
        let (own_count, other_count) =
            nodes.fold((0, 0), |(own, other), node| (own + node.own.written, other + node.other.written));
        read_count > other_count && read_count + own_count > count_occurrences(self.encoded, name) + other_count
    }

    /// Without a fallback, the name is a new field beside a flattened map, or a text that has become an enum.
    fn has_fallback(&self, node: &NameNode, is_decodable: &dyn Fn(&[u8]) -> bool) -> bool {
        node.probes.iter().any(|(_, probe)| {
            let (range, replacement) = match probe {
                Some(FallbackProbe::RepeatEntry(entry)) => (entry.start..entry.start, &self.encoded[entry.clone()]),
                Some(FallbackProbe::ReplaceName(name)) => (name.clone(), UNKNOWN_NAME),
                None => return true,
            };
            is_decodable(&[&self.encoded[..range.start], replacement, &self.encoded[range.end..]].concat())
        })
    }

    /// Returns whether the other module skips a field of the struct of `node`, and omits one that this module lacks.
    fn replaces_omitted_field(&self, node: &NameNode) -> bool {
        let fields = self.nodes[node.parent_index].child_indices.iter().map(|index| &self.nodes[*index]);
        let is_removed = |&NameNode { own, other, .. }: &NameNode| {
            other.omitted > 0 && other.written + other.omitted > own.written + own.omitted
        };
        fields.clone().any(is_removed)
            && fields.clone().map(|field| field.own.written).sum::<usize>()
                > fields.map(|field| field.other.written).sum()
    }

    #[inline(never)]
    fn insert_name(&mut self, parent_index: usize, name: &[u8]) -> usize {
        let child_indices = &self.nodes[parent_index].child_indices;
        if let Some(index) = child_indices.iter().find(|index| self.nodes[**index].name == name) {
            return *index;
        }
        let index = self.nodes.len();
        self.nodes[parent_index].child_indices.push(index);
        self.nodes.push(NameNode { parent_index, name: name.into(), ..NameNode::default() });
        index
    }

    /// Counts the name in `range` of the encoding, and returns the index of its node.
    fn count_name(&mut self, parent_index: usize, range: Range<usize>) -> usize {
        let index = self.insert_name(parent_index, &self.encoded[range]);
        self.nodes[index].own.written += 1;
        index
    }

    fn add_probe(&mut self, index: usize, context: u64, probe: Option<FallbackProbe>) {
        let probes = &mut self.nodes[index].probes;
        if probes.iter().all(|(other_context, _)| *other_context != context) {
            probes.push((context, probe));
        }
    }

    fn get_offset(&self, reader: &Reader) -> usize {
        self.encoded.len() - reader.get_remaining_bytes()
    }

    fn find_annotation(&self, offset: usize) -> Option<&'a Annotation> {
        self.annotations.first().filter(|annotation| annotation.offset == offset)
    }

    /// Adds the names in the next item below `parent_index`. Returns the index of its node if it is a name itself.
    fn read_item(&mut self, reader: &mut Reader, parent_index: usize, context: u64) -> Result<Option<usize>, Error> {
        let start = self.get_offset(reader);
        let Some(annotation) = self.find_annotation(start) else { return reader.read_item().map(|_| None) };
        self.annotations = &self.annotations[1..];
        let context = hash_integer(context, annotation.type_digest);
        match reader.read_head()? {
            Head::Map(count) => self.read_entries(reader, count, annotation, parent_index, context)?,
            Head::Array(mut remaining_count) => {
                let mut element_context = context;
                while reader.has_next(&mut remaining_count) {
                    element_context = element_context.wrapping_add((annotation.kind == ItemKind::Tuple).into());
                    self.read_item(reader, parent_index, element_context)?;
                }
            }
            _ => {
                let range = start..self.get_offset(reader);
                let index = self.count_name(parent_index, range.clone());
                self.add_probe(index, context, Some(FallbackProbe::ReplaceName(range)));
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Reads the entries of the map with `annotation`. Those after a tag are below the node of that tag.
    fn read_entries(
        &mut self,
        reader: &mut Reader,
        mut remaining_count: Option<usize>,
        annotation: &Annotation,
        mut parent_index: usize,
        mut context: u64,
    ) -> Result<(), Error> {
        let (is_flattened, map_index) = (remaining_count.is_none(), self.map_contexts.len());
        let has_only_names = annotation.kind != ItemKind::Map && !is_flattened;
        self.map_contexts.push((annotation.offset, 0));
        while reader.has_next(&mut remaining_count) {
            let start = self.get_offset(reader);
            let has_tag_key = self.find_annotation(start).is_some_and(|key| key.kind == ItemKind::Tag);
            if !has_only_names && !has_tag_key {
                self.read_item(reader, parent_index, context)?;
                self.read_item(reader, parent_index, !context)?;
                continue;
            }
            self.annotations = &self.annotations[has_tag_key.into()..];
            reader.read_item()?;
            let key_end = self.get_offset(reader);
            let key_index = self.count_name(parent_index, start..key_end);
            let is_tag = self.find_annotation(key_end).is_some_and(|value| value.kind == ItemKind::Tag);
            let value_index =
                self.read_item(reader, key_index, cbor::hash_bytes(context, &self.encoded[start..key_end]))?;
            let end = self.get_offset(reader);
            let probe = match annotation.kind {
                ItemKind::Variant => Some(FallbackProbe::ReplaceName(start..key_end)),
                _ => is_flattened.then_some(FallbackProbe::RepeatEntry(start..end)),
            };
            self.add_probe(key_index, context, probe);
            if let Some(tag_index) = value_index.filter(|_| is_tag) {
                (parent_index, context) = (tag_index, cbor::hash_bytes(context, &self.encoded[start..end]));
            }
        }
        for name in &annotation.skipped_fields {
            let index = self.insert_name(parent_index, &cbor::encode(name));
            self.nodes[index].own.omitted += 1;
        }
        self.map_contexts[map_index].1 = context;
        Ok(())
    }
}

/// Returns how often `item` contains the encoded text `name`.
#[inline(never)]
pub fn count_occurrences(item: &[u8], name: &[u8]) -> usize {
    item.windows(name.len()).filter(|window| window[0] == name[0] && *window == name).count()
}
