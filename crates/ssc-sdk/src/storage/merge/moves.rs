//! Finds an item that may have moved to another key or container, away from its unknown data or into that of another.
//!
//! An item is identified by its content, because a transparent, tagged or flattened wrapper hides its type.

use super::loss::hash_keys;
use super::tree::{Index, Node};
use crate::cbor::{ItemKind, hash_bytes, hash_integer, sort_hashes};

/// Returns the content by which an item is identified, if it has one.
type HashContent<'a> = &'a dyn Fn(&Node) -> Option<u64>;

/// What a write does with the items of a value.
#[derive(Default)]
pub struct Changes<'a> {
    /// The known items with unknown data that the write removes, and each such item within them.
    pub removed_items: Vec<&'a Node<'a>>,
    /// The new or changed items that got no unknown data.
    pub added_items: Vec<&'a Node<'a>>,
    /// The known and the new form of each changed container that kept unknown data.
    pub changed_items: Vec<[&'a Node<'a>; 2]>,
}

impl Changes<'_> {
    #[inline(never)]
    pub fn may_have_move(&self, known: &Node, new: &Node) -> bool {
        let [known, new] = &[known, new].map(|root| {
            let mut containers = Vec::new();
            append_containers(root, &mut containers);
            containers
        });
        let is_moved = |hash_content: HashContent| {
            self.is_changed_item_moved(known, new, hash_content) || self.is_removed_content_added(hash_content)
        };
        let is_flattened_struct_moved = || {
            let structs = Vec::from_iter(known.iter().chain(new).copied().filter(|node| node.kind == ItemKind::Struct));
            structs.iter().any(|node| node.is_flattened()) && {
                let hash_names = |node: &&Node| {
                    let digest = iter_fields(node).fold(0, |digest, [key, _]| hash_integer(digest, key.digest));
                    if digest == 0 { hash_skipped_fields(node) } else { digest }
                };
                let mut field_lists = sort_hashes(structs.iter().map(hash_names).collect());
                field_lists.dedup_by_key(|entry| entry.0);
                field_lists.iter().any(|(_, index)| is_moved(&|node| hash_embedded_struct(node, structs[*index])))
            }
        };
        self.is_removed_item_added()
            || self.is_changed_item_moved(known, new, &|node| (!node.children.is_empty()).then_some(node.digest))
            || is_moved(&hash_untagged_struct)
            || is_flattened_struct_moved()
    }

    /// A change in place leaves one copy less of the known content, and one more of the new content. `known` and `new`
    /// are the containers of both values.
    #[inline(never)]
    fn is_changed_item_moved(&self, known: &[&Node], new: &[&Node], hash_content: HashContent) -> bool {
        let contents = self.changed_items.iter().map(|items| items.map(hash_content));
        let contents = Vec::from_iter(contents.filter(|[known, new]| known != new));
        let index = Index::new(contents.iter().flatten().flatten().copied().collect());
        let find_index = |digest| index.find_entries(digest).first().map(|entry| entry.1);
        !contents.is_empty() && {
            let mut count_changes = vec![0; 2 * contents.len()];
            for (containers, change) in [(known, -1), (new, 1)] {
                for index in containers.iter().filter_map(|node| find_index(hash_content(node)?)) {
                    count_changes[index] += change;
                }
            }
            let get_change = |digest: &Option<u64>| digest.and_then(find_index).map(|index| count_changes[index]);
            contents.iter().any(|[known, new]| {
                get_change(known).is_some_and(|change| change >= 0) || get_change(new).is_some_and(|change| change <= 0)
            })
        }
    }

    fn is_removed_content_added(&self, hash_content: HashContent) -> bool {
        let mut contents = self.removed_items.iter().filter_map(|item| hash_content(item)).peekable();
        contents.peek().is_some() && {
            let added = index_contents(&self.added_items, hash_content);
            contents.any(|digest| !added.find_entries(digest).is_empty())
        }
    }

    /// Returns whether an added item has the content of a removed one, the type of a removed struct or tuple, or all entries of
    /// a removed struct.
    fn is_removed_item_added(&self) -> bool {
        if self.removed_items.is_empty() {
            return false;
        }
        let (mut digests, mut struct_types) = (Vec::new(), Vec::<&Node>::new());
        for item in &self.removed_items {
            digests.push(item.digest);
            if matches!(item.kind, ItemKind::Struct | ItemKind::Tuple) {
                digests.push(item.type_digest);
            }
            if item.kind == ItemKind::Struct
                && struct_types.iter().all(|other| hash_keys(0, other) != hash_keys(0, item))
            {
                struct_types.push(item);
            }
        }
        let (removed, mut has_move) = (Index::new(digests), false);
        let is_removed = |digest: u64| !removed.find_entries(digest).is_empty();
        for item in &self.added_items {
            item.visit_nodes(&mut |node| {
                has_move |= is_removed(node.digest)
                    || is_removed(node.type_digest)
                    || (node.is_map() && struct_types.iter().any(|fields| is_removed(hash_projection(node, fields))));
            });
        }
        has_move
    }
}

/// Appends `node` and each container within it.
fn append_containers<'a>(node: &'a Node<'a>, containers: &mut Vec<&'a Node<'a>>) {
    containers.push(node);
    for child in node.children.iter().filter(|child| child.is_container()) {
        append_containers(child, containers);
    }
}

/// Returns the digest of a struct without its tag. If all its fields are omitted, their names identify it.
fn hash_untagged_struct(node: &Node) -> Option<u64> {
    if node.kind != ItemKind::Struct {
        return None;
    }
    let tag_count = node.get_entries().iter().filter(|[_, value]| value.kind == ItemKind::Tag).count();
    match (tag_count, node.get_entries().len() - tag_count) {
        (1.., 0) if node.skipped_fields.is_empty() => None,
        (_, 0) => Some(hash_skipped_fields(node)),
        (0, _) => Some(node.digest),
        _ => Some(node.hash_children(&mut |index| {
            (node.children[index | 1].kind != ItemKind::Tag).then_some(node.children[index].digest)
        })),
    }
}

fn hash_skipped_fields(node: &Node) -> u64 {
    node.skipped_fields.iter().fold(0, |digest, name| hash_bytes(digest, name.as_bytes()))
}

/// Iterates over the entries of a struct, without its tag and without those of a flattened map.
fn iter_fields<'a>(node: &'a Node<'a>) -> impl Iterator<Item = &'a [Node<'a>; 2]> {
    let is_field =
        |[key, value]: &&[Node; 2]| value.kind != ItemKind::Tag && (key.kind == ItemKind::Tag || !node.is_flattened());
    node.get_entries().iter().filter(is_field)
}

/// Returns the digest of a struct with the field names of `fields`, if `node` is one or may have flattened one.
#[inline(never)]
fn hash_embedded_struct(node: &Node, fields: &Node) -> Option<u64> {
    if iter_fields(fields).next().is_none() && !fields.skipped_fields.is_empty() {
        // A flattened struct does not report its omitted fields, so it may embed each struct whose fields it lacks.
        let is_embedded = match node.is_flattened() {
            true => !iter_fields(node).any(|[key, _]| fields.is_skipped_field(key)),
            false => node.skipped_fields == fields.skipped_fields && iter_fields(node).next().is_none(),
        };
        return (node.kind == ItemKind::Struct && is_embedded).then_some(0);
    }
    let (mut sum, mut count) = (0u64, 0);
    for [name, _] in iter_fields(fields) {
        let [key, value] = iter_fields(node).find(|[key, _]| key.digest == name.digest)?;
        (sum, count) = (sum.wrapping_add(hash_integer(key.digest, value.digest)), count + 1);
    }
    (count > 0 && node.kind == ItemKind::Struct && (node.is_flattened() || count == iter_fields(node).count()))
        .then_some(sum)
}

/// Returns the digest of the entries of `map` whose keys are in `fields`.
fn hash_projection(map: &Node, fields: &Node) -> u64 {
    map.hash_children(&mut |index| {
        let digest = map.children[index].digest;
        (index % 2 == 1 || fields.get_entries().iter().any(|[key, _]| key.digest == digest)).then_some(digest)
    })
}

/// Indexes the content of each item within `roots`.
#[inline(never)]
fn index_contents(roots: &[&Node], hash_content: HashContent) -> Index {
    let mut digests = Vec::new();
    roots.iter().for_each(|root| root.visit_nodes(&mut |node| digests.extend(hash_content(node))));
    Index::new(digests)
}
