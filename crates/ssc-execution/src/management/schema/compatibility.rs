//! Decides whether one type reads every value that another can write.

use std::collections::{BTreeSet, VecDeque};

use ssc_value::schema::{FieldSchema, Node, NodeIndex, StructField};

use super::Budget;

const MAX_PATH_BYTES: usize = 512;

/// A part of the reader and of the writer, and how the path to them continues.
type Pair = (NodeIndex, NodeIndex, String);

/// Returns a description of the first difference that can make `reader` fail on a value of `writer`.
pub fn find_mismatch(reader: &FieldSchema, writer: &FieldSchema, budget: &mut Budget) -> Option<String> {
    if reader.key_layout != writer.key_layout {
        return Some(format!("its keys were ({}) and are ({})", writer.key_layout, reader.key_layout));
    }
    find_difference(reader, writer, budget, pair_parts)
}

/// Returns a description of the first struct that both loses and gains a field, which may be a renamed one.
pub fn find_renamed_field(reader: &FieldSchema, writer: &FieldSchema, budget: &mut Budget) -> Option<String> {
    find_difference(reader, writer, budget, |reader, writer| {
        let is_same = |new: &StructField, old: &StructField| old.names.iter().any(|name| new.names.contains(name));
        if let (Node::Struct(new, _), Node::Struct(old, _)) = (reader.0, writer.0)
            && let Some(removed) = old.iter().find(|old| !new.iter().any(|new| is_same(new, old)))
            && let Some(added) = new.iter().find(|new| !old.iter().any(|old| is_same(new, old)))
        {
            let (removed, added) = (removed.names[0].escape_debug(), added.names[0].escape_debug());
            return Err(format!("replaces `{removed}` with `{added}` without a serde alias"));
        }
        Ok(pair_parts(reader, writer).unwrap_or_default())
    })
}

/// Visits the corresponding parts of two types, and returns the first error of `list_pairs` with its path.
fn find_difference(
    reader: &FieldSchema,
    writer: &FieldSchema,
    budget: &mut Budget,
    list_pairs: impl Fn((&Node, NodeIndex), (&Node, NodeIndex)) -> Result<Vec<Pair>, String>,
) -> Option<String> {
    let (mut queue, mut visited) = (VecDeque::from([(0, 0, String::from("value"))]), BTreeSet::new());
    while let Some((reader_index, writer_index, path)) = queue.pop_front() {
        if !visited.insert((reader_index, writer_index)) {
            continue;
        }
        let (reader_node, writer_node) = (&reader.nodes[reader_index], &writer.nodes[writer_index]);
        // Each queued pair holds a copy of the path.
        budget.take_fuel((count_parts(writer_node) * path.len()) as u64);
        if !budget.take_steps(8 * count_parts(reader_node) * count_parts(writer_node)) {
            return Some("its types are too large to compare".into());
        }
        match list_pairs((reader_node, reader_index), (writer_node, writer_index)) {
            Ok(pairs) => queue.extend(pairs.into_iter().map(|(reader, writer, step)| {
                (reader, writer, if path.len() < MAX_PATH_BYTES { format!("{path}{step}") } else { path.clone() })
            })),
            Err(cause) => return Some(format!("`{path}` {cause}")),
        }
    }
    None
}

pub fn count_parts(node: &Node) -> usize {
    1 + match node {
        Node::Tuple(elements) => elements.len(),
        Node::Struct(fields, _) => fields.iter().map(|field| field.names.len()).sum(),
        Node::Enum(variants) => variants.len(),
        _ => 0,
    }
}

/// Returns the parts that must also be compatible.
fn pair_parts(
    (reader, reader_index): (&Node, NodeIndex),
    (writer, writer_index): (&Node, NodeIndex),
) -> Result<Vec<Pair>, String> {
    use Node::*;
    let pair_elements = |readers: &mut dyn Iterator<Item = &NodeIndex>, writers: &[NodeIndex]| {
        readers.zip(writers).zip(0..).map(|((reader, writer), index)| (*reader, *writer, format!(".{index}"))).collect()
    };
    Ok(match (reader, writer) {
        (Any, _) | (Unit | Option(_), Unit) | (Bool, Bool) | (Char, Char) | (Text, Text) => Vec::new(),
        (Unsigned(new), Unsigned(old)) | (Signed(new), Signed(old)) | (Float(new), Float(old)) if new >= old => {
            Vec::new()
        }
        (Signed(new), Unsigned(old)) if new > old => Vec::new(),
        (Bytes(new), Bytes(old)) if *new == 0 || new == old => Vec::new(),
        (Option(_), Option(old)) => vec![(reader_index, *old, String::new())],
        (Option(new), _) => vec![(*new, writer_index, String::new())],
        (List(new), List(old)) => vec![(*new, *old, "[]".into())],
        (List(new), Tuple(old)) => pair_elements(&mut std::iter::repeat(new), old),
        (Tuple(new), Tuple(old)) if new.len() == old.len() => pair_elements(&mut new.iter(), old),
        (Map(new_key, new_value), Map(old_key, old_value)) => {
            vec![(*new_key, *old_key, ".keys()".into()), (*new_value, *old_value, "[]".into())]
        }
        (Struct(new, denies_unknown), Struct(old, _)) => pair_fields(new, old, *denies_unknown)?,
        (Enum(new), Enum(old)) => {
            let mut pairs = Vec::new();
            for (name, old_content) in old {
                match (new.iter().find(|variant| variant.0 == *name).map(|variant| variant.1), old_content) {
                    (Some(Some(new)), Some(old)) => pairs.push((new, *old, format!("::{name}"))),
                    (Some(None), None) => {}
                    (Some(_), _) => return Err(format!("has other content in the variant `{name}`")),
                    (None, _) => return Err(format!("lacks the variant `{name}`")),
                }
            }
            pairs
        }
        _ => return Err(format!("was {} and is {}", describe_node(writer), describe_node(reader))),
    })
}

fn pair_fields(readers: &[StructField], writers: &[StructField], denies_unknown: bool) -> Result<Vec<Pair>, String> {
    let mut pairs = Vec::new();
    for writer in writers {
        let name = &writer.names[0];
        if let Some(reader) = readers.iter().find(|reader| reader.names.contains(name)) {
            pairs.push((reader.node, writer.node, format!(".{name}")));
        } else if let Some(reader) = readers.iter().find(|reader| writer.names.contains(&reader.names[0])) {
            return Err(format!("has the field `{}`, which was stored as `{name}`", reader.names[0]));
        } else if denies_unknown {
            return Err(format!("denies the stored field `{name}`"));
        }
    }
    let is_stored = |reader: &StructField| writers.iter().any(|writer| reader.names.contains(&writer.names[0]));
    match readers.iter().find(|reader| reader.is_required && !is_stored(reader)) {
        Some(reader) => Err(format!("has the new field `{}` without a default", reader.names[0])),
        None => Ok(pairs),
    }
}

fn describe_node(node: &Node) -> String {
    match node {
        Node::Any => "untagged".into(),
        Node::Unit => "()".into(),
        Node::Bool => "bool".into(),
        Node::Unsigned(bits) => format!("u{bits}"),
        Node::Signed(bits) => format!("i{bits}"),
        Node::Float(bits) => format!("f{bits}"),
        Node::Char => "char".into(),
        Node::Text => "text".into(),
        Node::Bytes(0) => "a byte string".into(),
        Node::Bytes(length) => format!("a string of {length} bytes"),
        Node::Option(_) => "an option".into(),
        Node::List(_) => "a list".into(),
        Node::Tuple(elements) => format!("a tuple of {}", elements.len()),
        Node::Map(..) => "a map".into(),
        Node::Struct(..) => "a struct".into(),
        Node::Enum(_) => "an enum".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_paths_cost_fuel() {
        let build_schema = |leaf| {
            let wrap_node =
                |node| Node::Struct(vec![StructField { names: vec!["a".repeat(256)], node, is_required: true }], false);
            FieldSchema { key_layout: String::new(), nodes: vec![wrap_node(1), wrap_node(2), leaf, Node::Bool] }
        };
        let (reader, writer) = (build_schema(Node::List(3)), build_schema(Node::Tuple(vec![3; 100_000])));
        let mismatch = find_mismatch(&reader, &writer, &mut Budget(super::super::CHECK_FUEL));
        assert_eq!(mismatch.as_deref(), Some("its types are too large to compare"));
    }
}
