//! Compares the *names* in two round trips of one value: the texts that a type writes for a field, a variant or a tag.
//!
//! Equal encodings can hide a misread, because CBOR records neither whether a text is a name nor which fields are omitted.

use std::ops::Range;

use crate::Bytes;
use crate::cbor::{self, Annotation, Error, Fingerprint, Head, ItemKind, Reader, count_occurrences, hash_integer};

/// The text `"\0"`, which is assumed to name no variant.
const UNKNOWN_NAME: &[u8] = &[0x61, 0];
const ROOT_INDEX: usize = 0;
/// The maximum number of type contexts in which one name or one set of keys is probed. Each probe decodes the value, and a
/// recursive type has a context per path.
pub const MAX_CONTEXT_COUNT: usize = 16;
const MAP_MAJOR_TYPE: u8 = 0xa0;

/// Returns the annotated round trip of an item, unless it does not decode.
type Annotate<'a> = &'a dyn Fn(&[u8]) -> Option<Fingerprint>;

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
    /// Repeats an entry of another struct, whose head has the number of its entries.
    RepeatField { head: Range<usize>, entry_count: usize, entry: Range<usize> },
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
    /// One per type context.
    probes: Vec<(u64, FallbackProbe)>,
}

/// What the whole value shows about one name.
struct NameSummary<'a> {
    name: &'a [u8],
    /// See [`NameTree::is_read_as_data`].
    is_read_as_data: bool,
    /// Whether the round trip of the other module has fewer occurrences than the value.
    is_skipped: bool,
    probe_count: usize,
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
    pub fn has_misread_name(&self, value: &[u8], read: &[u8], annotate: Annotate) -> bool {
        let is_unknown = |node: &NameNode| node.own.written > node.other.written;
        let mut first_unknown_nodes =
            self.nodes.iter().filter(|node| is_unknown(node) && !is_unknown(&self.nodes[node.parent_index]));
        let mut summaries = Vec::<NameSummary>::new();
        first_unknown_nodes.any(|node| {
            let name = &node.name[..];
            let index = summaries.iter().position(|summary| summary.name == name).unwrap_or_else(|| {
                let read_count = count_occurrences(read, name);
                let (is_read_as_data, is_skipped) =
                    (self.is_read_as_data(name, read_count), read_count < count_occurrences(value, name));
                summaries.push(NameSummary { name, is_read_as_data, is_skipped, probe_count: 0 });
                summaries.len() - 1
            });
            let summary = &mut summaries[index];
            let probes = &node.probes[..node.probes.len().min(MAX_CONTEXT_COUNT - summary.probe_count)];
            summary.probe_count += probes.len();
            (summary.is_read_as_data && probes.iter().any(|(_, probe)| self.is_fallback_read(node, probe, annotate)))
                || (summary.is_skipped && self.replaces_omitted_field(node))
        })
    }

    /// Returns whether more occurrences of `name` are data for the other module, which writes it `read_count` times.
    fn is_read_as_data(&self, name: &[u8], read_count: usize) -> bool {
        let nodes = self.nodes.iter().filter(|node| node.name == name);
        let (own_count, other_count) =
            nodes.fold((0, 0), |(own, other), node| (own + node.own.written, other + node.other.written));
        read_count > other_count && read_count + own_count > count_occurrences(self.encoded, name) + other_count
    }

    /// Returns whether `probe` of `node` selects a catch-all of this module, and the other module reads like that catch-all.
    /// Otherwise the name is a new field beside a flattened map, or part of an untyped value that has got a type.
    fn is_fallback_read(&self, node: &NameNode, probe: &FallbackProbe, annotate: Annotate) -> bool {
        let (encoded, name) = (self.encoded, &node.name[..]);
        let edited = match probe {
            FallbackProbe::RepeatEntry(entry) => [&encoded[..entry.end], &encoded[entry.start..]].concat(),
            FallbackProbe::RepeatField { head, entry_count, entry } => {
                let mut new_head = cbor::encode(&(entry_count + 1));
                new_head[0] |= MAP_MAJOR_TYPE;
                [&encoded[..head.start], &new_head, &encoded[head.end..entry.end], &encoded[entry.start..]].concat()
            }
            FallbackProbe::ReplaceName(range) => {
                [&encoded[..range.start], UNKNOWN_NAME, &encoded[range.end..]].concat()
            }
        };
        let Some(round_trip) = annotate(&edited) else { return false };
        let compare_counts = |text| count_occurrences(&round_trip.encoded, text).cmp(&count_occurrences(encoded, text));
        let keeps_data = match probe {
            // A flattened `Option` consumes its entries also if it becomes `None`.
            FallbackProbe::RepeatEntry(_) => true,
            FallbackProbe::RepeatField { .. } => compare_counts(name).is_ge(),
            FallbackProbe::ReplaceName(_) => compare_counts(UNKNOWN_NAME).is_gt(),
        };
        keeps_data && NameTree::new(&round_trip).is_ok_and(|fallback| self.lacks_names_of_fallback(node, fallback))
    }

    /// Returns whether the other module lacks each name of this one that `fallback`, the tree of a probe, lacks.
    ///
    /// If it writes some occurrences of `probed_node`, the probed element may be one that it reads correctly. Then only the
    /// sibling fields that are never omitted count, because the misread element may have none of the other names.
    fn lacks_names_of_fallback(&self, probed_node: &NameNode, mut fallback: NameTree) -> bool {
        let mut indices = vec![ROOT_INDEX];
        self.nodes[1..].iter().all(|node| {
            let index = fallback.insert_name(indices[node.parent_index], &node.name);
            indices.push(index);
            let may_vary = node.parent_index != probed_node.parent_index || node.own.omitted > 0;
            (may_vary && probed_node.other.written > 0)
                || fallback.nodes[index].own.written >= node.own.written.min(node.other.written)
        })
    }

    /// Returns whether the other module skips a field of the struct of `node`, and omits one that this module lacks. Beside
    /// a flattened field, serde does not report which fields this module omits.
    fn replaces_omitted_field(&self, node: &NameNode) -> bool {
        if node.probes.iter().all(|(_, probe)| matches!(probe, FallbackProbe::RepeatEntry(_))) {
            return false;
        }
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

    fn add_probe(&mut self, index: usize, context: u64, probe: FallbackProbe) {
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
                self.add_probe(index, context, FallbackProbe::ReplaceName(range));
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
        let (head, entry_count) = (annotation.offset..self.get_offset(reader), remaining_count);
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
            let probe = match (annotation.kind, entry_count) {
                (ItemKind::Variant, _) => FallbackProbe::ReplaceName(start..key_end),
                (_, Some(entry_count)) => {
                    FallbackProbe::RepeatField { head: head.clone(), entry_count, entry: start..end }
                }
                (_, None) => FallbackProbe::RepeatEntry(start..end),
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

#[cfg(test)]
mod tests;
