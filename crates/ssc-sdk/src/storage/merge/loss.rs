//! Finds the stored data that decoding loses, and the known item that owns it.

use super::probe::{Outcome, Prober};
use super::tree::{Index, Node};
use super::{ARRAY_START, BREAK, MAP_START};
use crate::cbor::{Head, ItemKind, NULL, Reader, are_bytes_equal, encode, hash_integer};

const FALSE: &[u8] = &[0xf4];
const TRUE: &[u8] = &[0xf5];

/// What a stored item has and the corresponding known item lacks.
pub struct Loss<'a> {
    pub stored: &'a Node<'a>,
    /// False if the known item lacks only fields that the type reads completely and does not write, and none is hidden.
    pub has_unknown_data: bool,
    /// `None` if the loss cannot be attributed to parts of the item, as in a rounded float.
    pub parts: Option<Parts<'a>>,
}

pub struct Parts<'a> {
    /// The loss of each child of the known item.
    pub children: Vec<Option<Box<Loss<'a>>>>,
    pub fields: Vec<LostField<'a>>,
}

/// A stored field that the known item lacks.
pub struct LostField<'a> {
    pub entry: &'a [Node<'a>; 2],
    /// Whether the type reads the field, and omits it as `skip_serializing_if` does.
    pub is_read: bool,
    /// Whether the type holds the value and no encoding shows it, as with `#[serde(skip_serializing)]`.
    pub is_hidden: bool,
    pub has_unknown_data: bool,
}

/// Returns what `known` lacks of `stored`. `context` identifies the type of their parent.
pub fn find_loss<'a>(prober: &mut Prober, context: u64, stored: &'a Node, known: &Node) -> Option<Box<Loss<'a>>> {
    if stored.digest == known.digest || are_bytes_equal(stored.bytes, known.bytes) {
        return None;
    }
    let parts = if stored.is_container() && known.is_container() && stored.is_map() == known.is_map() {
        find_parts(prober, stored, known)
    } else {
        None
    };
    let context = hash_integer(context, known.type_digest);
    let has_unknown_data = match &parts {
        Some(Parts { children, fields }) if fields.is_empty() && children.iter().all(Option::is_none) => return None,
        Some(Parts { children, fields }) => {
            children.iter().flatten().any(|child| child.has_unknown_data)
                || fields.iter().any(|field| field.has_unknown_data || field.is_hidden)
        }
        None if is_variant_alias(prober, context, stored, known) => return None,
        None if (stored.is_container() || known.is_container())
            && is_converted(prober, context, &[stored], &[known]) =>
        {
            return None;
        }
        None => true,
    };
    Some(Box::new(Loss { stored, has_unknown_data, parts }))
}

fn is_variant_alias(prober: &mut Prober, context: u64, stored: &Node, known: &Node) -> bool {
    matches!(known.kind, ItemKind::UnitVariant | ItemKind::Tag)
        && prober.is_equivalent_name(context, stored, known)
        && prober.replace_name(context, stored) != Outcome::SameValue
}

/// Pairs the children of two containers. Returns `None` if a stored child with unknown data has no owner in `known`.
#[inline(never)]
fn find_parts<'a>(prober: &mut Prober, stored: &'a Node, known: &Node) -> Option<Parts<'a>> {
    let (context, stride, mut fields) = (known.type_digest, known.get_stride(), Vec::new());
    let is_paired_by_index = stored.children.len() == known.children.len()
        && match (known.kind, &stored.children[..], &known.children[..]) {
            (ItemKind::Variant, [stored_name, _], [name, _]) => {
                stored_name.digest == name.digest || prober.is_equivalent_name(context, stored_name, name)
            }
            (kind, ..) => matches!(kind, ItemKind::List | ItemKind::Tuple),
        };
    let sources = match known.kind {
        _ if is_paired_by_index => stored.children.chunks(stride).map(Some).collect(),
        ItemKind::Variant => return None,
        _ => pair_by_content(prober, stored, known, &mut fields)?,
    };
    let mut children = Vec::with_capacity(known.children.len());
    for (index, child) in known.children.iter().enumerate() {
        let is_name = matches!(known.kind, ItemKind::Struct | ItemKind::Variant) && index % 2 == 0;
        let source = sources[index / stride].filter(|_| !is_name);
        children.push(source.and_then(|source| find_loss(prober, context, &source[index % stride], child)));
    }
    Some(Parts { children, fields })
}

/// Returns for each element or entry of `known` the stored one from which it was decoded, and appends the lost `fields`.
#[inline(never)]
fn pair_by_content<'a>(
    prober: &mut Prober,
    stored: &'a Node,
    known: &Node,
    fields: &mut Vec<LostField<'a>>,
) -> Option<Vec<Option<&'a [Node<'a>]>>> {
    let (context, stride, mut index) = (known.type_digest, known.get_stride(), Index::from_container(known));
    let (mut sources, mut changed, mut unpaired) = (vec![None; known.children.len() / stride], Vec::new(), Vec::new());
    for source in stored.children.chunks(stride) {
        match index.take_index(source[0].digest) {
            Some(target) => sources[target] = Some(source),
            None => changed.push(source),
        }
    }
    for source in changed {
        if let Some(target) = index.take_index(hash_known_fields(prober, context, &source[0])) {
            sources[target] = Some(source);
            continue;
        }
        let Some(entry) = source.first_chunk().filter(|[key, _]| key.is_text()) else {
            let is_same_variant = |target: &usize| {
                let variant = &known.children[target * stride];
                sources[*target].is_none()
                    && variant.kind == ItemKind::UnitVariant
                    && prober.is_equivalent_name(context, &source[0], variant)
            };
            match source[0].is_text().then(|| (0..sources.len()).find(is_same_variant)).flatten() {
                Some(target) => sources[target] = Some(source),
                None => unpaired.extend(source),
            }
            continue;
        };
        if prober.is_unknown_field(context, entry) {
            fields.push(LostField { entry, is_read: false, is_hidden: false, has_unknown_data: true });
        } else if let Some(target) = (0..sources.len())
            .find(|target| sources[*target].is_none() && is_key_alias(prober, stored, &entry[0], known, *target))
        {
            sources[target] = Some(source);
        } else if known.kind == ItemKind::Struct {
            let is_complete =
                is_read_completely(prober, hash_integer(context, entry[0].digest), &entry[1], &mut is_read_exactly);
            let is_hidden = is_hidden_field(prober, stored, entry, known);
            fields.push(LostField { entry, is_read: true, is_hidden, has_unknown_data: !is_complete });
        } else {
            unpaired.extend(source);
        }
    }
    let targets = known.children.iter().enumerate().filter(|(index, _)| sources[index / stride].is_none());
    (unpaired.is_empty() || is_converted(prober, context, &unpaired, &Vec::from_iter(targets.map(|(_, child)| child))))
        .then_some(sources)
}

/// Returns whether `stored_key` is another name for the key of the entry `index` of `known`.
fn is_key_alias(prober: &mut Prober, stored: &Node, stored_key: &Node, known: &Node, index: usize) -> bool {
    let (entry @ [key, _], context) = (&known.get_entries()[index], known.type_digest);
    // Two fields with equal values have equivalent names too, but only two names of one field exclude each other.
    let may_be_alias = key.kind == ItemKind::UnitVariant
        || (known.kind == ItemKind::Struct
            && prober.edit_map(hash_integer(context, stored_key.digest), stored, &[], entry) != Outcome::SameValue);
    may_be_alias && prober.is_equivalent_name(context, stored_key, key)
}

/// Returns whether `key` of `stored` is an alias of the field `name`: either decodes alone, and both are a duplicate field.
fn is_field_alias(prober: &mut Prober, context: u64, stored: &Node, [key, value]: &[Node; 2], name: &str) -> bool {
    let encoded_name = encode(&name);
    let (Ok(name), Ok(value)) = (Node::parse_item(&encoded_name, &[]), Node::parse_item(value.bytes, &[])) else {
        return false;
    };
    prober.is_equivalent_name(context, key, &name)
        && prober.edit_map(hash_integer(context, key.digest), stored, &[], &[name, value]) == Outcome::Undecodable
}

/// Returns whether `replacement` instead of `scalar`, which is within `entry`, changes the value once another field of `stored` is absent.
fn is_fallback_scalar(
    prober: &mut Prober,
    context: u64,
    stored: &Node,
    entry: &[Node; 2],
    scalar: &Node,
    replacement: &[u8],
) -> bool {
    let [key, value] = entry;
    let (prefix, remainder) = value.bytes.split_at(scalar.bytes.as_ptr().addr() - value.bytes.as_ptr().addr());
    let encoded = [&[MAP_START], key.bytes, prefix, replacement, &remainder[scalar.bytes.len()..], &[BREAK]].concat();
    let Ok(replacement) = Node::parse_item(&encoded, &[]) else { return false };
    stored.get_entries().iter().any(|[other, _]| {
        let outcome = prober.edit_map(context, stored, &[other, key], &replacement.children);
        outcome != Outcome::Undecodable && outcome != prober.edit_map(context, stored, &[other], &[])
    })
}

/// Returns whether `entry` of `stored`, which the type reads, has data that has no effect on the encoding `known`: a
/// nonzero scalar, a `Some`, or an element of a collection.
#[inline(never)]
fn is_hidden_field(prober: &mut Prober, stored: &Node, entry: &[Node; 2], known: &Node) -> bool {
    let ([key, value], context) = (entry, known.type_digest);
    if known.is_skipped_field(key)
        || known.skipped_fields.iter().any(|name| is_field_alias(prober, context, stored, entry, name))
    {
        return false;
    }
    let field_context = hash_integer(context, key.digest);
    // A conversion may read the field into another one, or use it only in the absence of that.
    let is_removable = |prober: &mut Prober| {
        prober.edit_map(context, stored, &[key], &[]) == Outcome::SameValue
            && stored.get_entries().iter().all(|[other, _]| {
                prober.edit_map(field_context, stored, &[other], &[])
                    == prober.edit_map(context, stored, &[other, key], &[])
            })
    };
    let (mut removability, mut is_hidden, mut item_context) = (None, false, field_context);
    let mut is_hidden_item = |context: u64, item: &Node| {
        let [zero, nonzero]: [&[u8]; 2] = match Reader::new(item.bytes).read_head() {
            Ok(Head::Null) => return false,
            _ if item.is_container() && item.children.is_empty() => return false,
            Ok(Head::Float(0.0)) => [item.bytes, &[1]],
            Ok(Head::Unsigned(_) | Head::Negative(_) | Head::Float(_)) => [&[0], &[1]],
            Ok(Head::Text(_) | Head::Bytes(_)) => [&[item.bytes[0] & 0xe0], &[item.bytes[0] & 0xe0 | 1, b'a']],
            _ => [FALSE, TRUE],
        };
        if !*removability.get_or_insert_with(|| is_removable(prober)) {
            return false;
        }
        let is_zero = item.bytes == zero;
        // The result for a container or a zero depends on the type of the item, which the position alone does not determine.
        let context = if is_zero || item.is_container() { hash_integer(context, value.digest) } else { context };
        if item.is_container() {
            return is_hidden_collection(prober, context, item);
        }
        let replacement = if is_zero { nonzero } else { zero };
        (!is_zero || prober.replace_item(context, item, &[NULL]) == Outcome::SameValue)
            && match prober.replace_item(context, item, &[replacement]) {
                Outcome::SameValue => !is_fallback_scalar(prober, context, stored, entry, item, replacement),
                Outcome::OtherValue(_) => false,
                // A flattened struct reports no skipped fields, so an undecodable probe may be that of an omitted enum.
                Outcome::Undecodable => !known.is_flattened(),
            }
    };
    value.visit_nodes(&mut |node| {
        let items = node.children.iter().skip(node.get_stride() - 1).step_by(node.get_stride());
        for item in items.chain(std::ptr::eq(node, value).then_some(node)) {
            item_context = hash_integer(item_context, 0);
            is_hidden = is_hidden || is_hidden_item(item_context, item);
        }
    });
    is_hidden
}

/// Returns whether the elements of `container` have no effect on the encoding, and it is a collection: unlike a struct or a
/// tuple, that accepts a repeated element.
fn is_hidden_collection(prober: &mut Prober, context: u64, container: &Node) -> bool {
    let mut parts = vec![if container.is_map() { &[MAP_START][..] } else { &[ARRAY_START] }];
    parts.extend(container.children[..container.get_stride()].iter().chain(&container.children).map(|item| item.bytes));
    parts.push(&[BREAK]);
    prober.replace_item(context, container, &[container.get_empty_item()]) == Outcome::SameValue
        && prober.replace_item(context, container, &parts) != Outcome::Undecodable
}

/// Returns the context of the child `index` of a stored container that has no known counterpart.
fn derive_context(context: u64, container: &Node, index: usize) -> u64 {
    hash_integer(context, container.get_entries().get(index / 2).map_or(0, |[key, _]| key.digest))
}

/// Adds the keys of `stored` to `context`, because the variants of an enum have different fields at one position.
pub fn hash_keys(context: u64, stored: &Node) -> u64 {
    stored.get_entries().iter().fold(context, |context, [key, _]| hash_integer(context, key.digest))
}

/// Returns the digest of `stored` without its unknown fields.
fn hash_known_fields(prober: &mut Prober, context: u64, stored: &Node) -> u64 {
    if !stored.is_container() {
        return stored.digest;
    }
    let context = hash_keys(context, stored);
    stored.hash_children(&mut |index| {
        let is_unknown =
            stored.get_entries().get(index / 2).is_some_and(|entry| prober.is_unknown_field(context, entry));
        (!is_unknown)
            .then(|| hash_known_fields(prober, derive_context(context, stored, index), &stored.children[index]))
    })
}

type ScalarPredicate<'a> = &'a mut dyn FnMut(&mut Prober, u64, &Node) -> bool;

/// Returns whether `stored` has no unknown field, and each of its scalar values satisfies `is_kept`.
fn is_read_completely(prober: &mut Prober, context: u64, stored: &Node, is_kept: ScalarPredicate) -> bool {
    if !stored.is_container() {
        return is_kept(prober, context, stored);
    }
    let context = hash_keys(context, stored);
    stored.children.iter().enumerate().all(|(index, child)| match stored.get_entries().get(index / 2) {
        Some(entry) if index % 2 == 0 && child.is_text() => !prober.is_unknown_field(context, entry),
        _ => is_read_completely(prober, derive_context(context, stored, index), child, is_kept),
    })
}

/// Returns whether the type can neither round the scalar `stored` nor read it as its `#[serde(other)]` variant.
fn is_read_exactly(prober: &mut Prober, context: u64, stored: &Node) -> bool {
    match Reader::new(stored.bytes).read_head() {
        Ok(Head::Float(value)) => f64::from(value as f32) == value,
        Ok(Head::Text(_)) => prober.replace_name(context, stored) != Outcome::SameValue,
        _ => true,
    }
}

/// Returns whether `known` holds all data of `stored`, in any order and structure.
#[inline(never)]
fn is_converted(prober: &mut Prober, context: u64, stored: &[&Node], known: &[&Node]) -> bool {
    let (mut digests, mut variants) = (Vec::new(), Vec::<&Node>::new());
    for item in known {
        item.visit_nodes(&mut |node| {
            digests.push(node.digest);
            if matches!(node.kind, ItemKind::UnitVariant | ItemKind::Tag)
                && variants.iter().all(|other| other.digest != node.digest)
            {
                variants.push(node);
            }
        });
    }
    let mut index = Index::new(digests);
    let mut is_kept = |prober: &mut Prober, context: u64, scalar: &Node| {
        scalar.bytes == NULL
            || index.take_index(scalar.digest).is_some()
            || variants.iter().any(|variant| is_variant_alias(prober, context, scalar, variant))
    };
    stored.iter().all(|item| is_read_completely(prober, context, item, &mut is_kept))
}
