//! Compares the type that has written a value with a type that reads it.
//!
//! All rules are conjunctions, so one visit of each pair of nodes decides recursive types too. A worklist replaces recursion.

use std::collections::{BTreeMap, BTreeSet};

use super::mismatch::{Mismatch, StepBudget, describe_node, format_name};
use super::value_check::has_same_default;
use super::{Enum, Field, HiddenMember, Node, NodeIndex, Schema, StructLayout, Type};

/// Storing one pair of nodes or one member takes this many steps.
const ENTRY_STEP_COUNT: usize = 32;

/// What a reader may do with a member that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Usage {
    /// An open type keeps it in its slot.
    Storage,
    /// Nothing: all types count as closed.
    Parameter,
    /// A struct skips it, and an open enum reads it as its empty slot.
    Reply,
}

/// A field or a variant.
#[derive(Clone, Copy, Debug)]
pub struct Member<'a> {
    /// Its encoded name.
    pub name: &'a str,
    /// Its type, unless it is a unit variant.
    pub content: Option<Type<'a>>,
}

/// The differences between a written type, with its hidden members, and a reading type.
#[derive(Debug, Default)]
pub struct Comparison<'a> {
    /// The first reason for which the written type is no subtype.
    pub mismatch: Option<Mismatch>,
    /// The first position at which the reader may decode a value as another one: by another index, default or structure.
    pub reinterpretation: Option<Mismatch>,
    /// The first member of the reader that the writer lacks, and in whose place a message has a default or an unknown variant.
    pub absent_member: Option<Mismatch>,
    /// The members of the writer that the reader keeps in a slot.
    pub hidden_members: Vec<Member<'a>>,
    /// The members of the reader that the writer keeps in a slot.
    pub claimed_members: Vec<Member<'a>>,
    /// Whether an open struct of the writer is closed in the reader.
    pub closes_struct: bool,
    /// Whether the reader contains an open type.
    pub has_open_type: bool,
    /// Each struct or enum of the writer, with each one that reads it.
    pub(super) definition_pairs: Vec<(NodeIndex, NodeIndex)>,
}

/// Returns whether `reader` decodes every value of `writer`.
pub fn is_subtype(writer: Type, reader: Type, usage: Usage) -> bool {
    compare_types(Some(writer), reader, usage, &mut StepBudget::default())
        .is_ok_and(|comparison| comparison.mismatch.is_none())
}

/// Compares two types. Without a `writer`, it only lists the open types of `reader`. It fails only if `budget` is exceeded.
pub fn compare_types<'a>(
    writer: Option<Type<'a>>,
    reader: Type<'a>,
    usage: Usage,
    budget: &mut StepBudget,
) -> Result<Comparison<'a>, Mismatch> {
    let mut walk = Walk::new(writer.unwrap_or(reader).schema, reader.schema, usage, budget);
    walk.push_pair(writer.map(|writer| writer.index), reader.index, None)?;
    walk.visit_pairs()
}

/// Compares the written and the reading type of each of `pairs`, which are all in `schema`.
pub(super) fn compare_pairs<'a>(
    schema: &'a Schema,
    pairs: impl IntoIterator<Item = (NodeIndex, NodeIndex)>,
    budget: &mut StepBudget,
) -> Result<Comparison<'a>, Mismatch> {
    let mut walk = Walk::new(schema, schema, Usage::Storage, budget);
    pairs.into_iter().try_for_each(|(written, read)| walk.push_pair(Some(written), read, None))?;
    walk.visit_pairs()
}

/// Compares the parameters `old`, for which an argument was encoded, with the parameters `new` that read it.
pub fn compare_parameters<'a>(
    (old_schema, old): (&'a Schema, &'a [Field]),
    (new_schema, new): (&'a Schema, &'a [Field]),
    budget: &mut StepBudget,
) -> Result<Comparison<'a>, Mismatch> {
    let mut walk = Walk::new(old_schema, new_schema, Usage::Parameter, budget);
    walk.visit_fields((StructLayout::Array, old), &[], (StructLayout::Array, new))?;
    walk.visit_pairs()
}

/// Like [`compare_parameters`], for parameters `old` in a [`TypeHistory`](super::TypeHistory).
pub fn compare_recorded_parameters<'a>(
    old: Type<'a>,
    (new_schema, new): (&'a Schema, &'a [Field]),
    budget: &mut StepBudget,
) -> Result<Comparison<'a>, Mismatch> {
    let fields = if let Node::Struct(definition) = old.get_node() { &definition.fields[..] } else { &[] };
    let mut walk = Walk::new(old.schema, new_schema, Usage::Parameter, budget);
    walk.visit_fields(
        (StructLayout::Array, fields),
        old.schema.get_hidden_members(old.index),
        (StructLayout::Array, new),
    )?;
    walk.visit_pairs()
}

#[derive(Clone, Copy)]
struct Pair<'a> {
    written: Option<NodeIndex>,
    read: NodeIndex,
    usage: Usage,
    /// The index of the enclosing pair, and the name of the member unless this is an element.
    parent_index: Option<usize>,
    member_name: Option<&'a str>,
}

struct Walk<'a, 'b> {
    writer: &'a Schema,
    reader: &'a Schema,
    budget: &'b mut StepBudget,
    pairs: Vec<Pair<'a>>,
    visited: BTreeSet<(Option<NodeIndex>, NodeIndex, Usage)>,
    current_index: Option<usize>,
    /// The usage of the current pair.
    usage: Usage,
    result: Comparison<'a>,
}

impl<'a, 'b> Walk<'a, 'b> {
    fn new(writer: &'a Schema, reader: &'a Schema, usage: Usage, budget: &'b mut StepBudget) -> Self {
        let (pairs, visited, result) = Default::default();
        Self { writer, reader, budget, pairs, visited, current_index: None, usage, result }
    }

    fn push_pair(
        &mut self,
        written: Option<NodeIndex>,
        read: NodeIndex,
        member_name: Option<&'a str>,
    ) -> Result<(), Mismatch> {
        let (written, read) = (written.map(|index| self.writer.resolve_index(index)), self.reader.resolve_index(read));
        if self.visited.insert((written, read, self.usage)) {
            self.pairs.push(Pair { written, read, usage: self.usage, parent_index: self.current_index, member_name });
        }
        self.budget.take_steps(ENTRY_STEP_COUNT)
    }

    /// Sets the finding that `select` returns to `problem` at the current pair, unless it has an earlier one.
    fn report_finding(
        &mut self,
        select: impl for<'r> FnOnce(&'r mut Comparison<'a>) -> &'r mut Option<Mismatch>,
        problem: std::fmt::Arguments,
    ) {
        select(&mut self.result).get_or_insert_with(|| {
            let indices = std::iter::successors(self.current_index, |index| self.pairs[*index].parent_index);
            let names = indices.filter_map(|index| self.pairs[index].member_name);
            names.fold(Mismatch::new(problem.to_string()), Mismatch::prepend_member)
        });
    }

    fn report_mismatch(&mut self, problem: std::fmt::Arguments) {
        self.report_finding(|result| &mut result.mismatch, problem);
    }

    fn visit_pairs(mut self) -> Result<Comparison<'a>, Mismatch> {
        let mut index = 0;
        while let Some(&Pair { written, read, usage, .. }) = self.pairs.get(index) {
            (self.current_index, self.usage) = (Some(index), usage);
            let node = &self.reader.nodes[read];
            self.result.has_open_type |= node.is_open();
            match written {
                None => node.list_children().into_iter().try_for_each(|child| self.push_pair(None, child, None))?,
                Some(written) if !self.visit_pair(written, read)? => {
                    let (old, new) = (describe_node(&self.writer.nodes[written]), describe_node(node));
                    let problem = format_args!("is written as {old} and read as {new}");
                    self.report_mismatch(problem);
                    if changes_structure(&self.writer.nodes[written], node) {
                        self.report_finding(|result| &mut result.reinterpretation, problem);
                    }
                    self.push_fitting_children(written, read)?;
                }
                Some(_) => {}
            }
            index += 1;
        }
        Ok(self.result)
    }

    /// Adds the children of nodes with incompatible kinds. Some values fit both, such as a list that is read as a set.
    fn push_fitting_children(&mut self, written: NodeIndex, read: NodeIndex) -> Result<(), Mismatch> {
        let (old, new) = (&self.writer.nodes[written], &self.reader.nodes[read]);
        if let Node::Option(content) = old {
            return self.push_pair(Some(*content), read, None);
        }
        let is_sequence = |node: &Node| matches!(node, Node::List(_) | Node::Set(_));
        let is_array = |node: &Node| match node {
            Node::Struct(definition) => definition.layout == StructLayout::Array,
            _ => is_sequence(node) || matches!(node, Node::Tuple(_)),
        };
        let old_children = if is_array(old) && is_array(new) { old.list_children() } else { Vec::new() };
        let new_children = new.list_children();
        let count = if is_sequence(new) { old_children.len().max(1) } else { new_children.len() };
        (0..count).try_for_each(|index| {
            let [old_index, new_index] = [old, new].map(|node| if is_sequence(node) { 0 } else { index });
            self.push_pair(old_children.get(old_index).copied(), new_children[new_index], None)
        })
    }

    /// Returns whether the nodes have compatible kinds, and then adds the pairs of their children.
    fn visit_pair(&mut self, written: NodeIndex, read: NodeIndex) -> Result<bool, Mismatch> {
        match (&self.writer.nodes[written], &self.reader.nodes[read]) {
            (_, Node::Dynamic) => {}
            (Node::Unsigned(old), Node::Unsigned(new))
            | (Node::Signed(old), Node::Signed(new))
            | (Node::Float(old), Node::Float(new)) => return Ok(old <= new),
            (Node::Unsigned(old), Node::Signed(new)) => return Ok(old < new),
            (Node::Bytes(_), Node::Bytes(None)) | (Node::Bytes(Some(16)), Node::Uuid) => {}
            // An argument may have the text of a `Uuid`.
            (Node::Uuid, Node::Bytes(None | Some(16))) => return Ok(self.usage != Usage::Parameter),
            (Node::Option(old), Node::Option(new)) | (Node::List(old) | Node::Set(old), Node::List(new)) => {
                self.push_pair(Some(*old), *new, None)?
            }
            (_, Node::Option(new)) if !self.writer.is_nullable(written) => self.push_pair(Some(written), *new, None)?,
            (Node::Set(old), Node::Set(new)) => self.push_key_pair(*old, *new)?,
            (Node::Map(old_key, old_value), Node::Map(new_key, new_value)) => {
                self.push_pair(Some(*old_value), *new_value, None)?;
                self.push_key_pair(*old_key, *new_key)?;
            }
            (Node::Tuple(old), Node::List(new)) => {
                old.iter().try_for_each(|old| self.push_pair(Some(*old), *new, None))?;
                old.is_empty().then(|| self.push_pair(None, *new, None)).transpose()?;
            }
            (Node::Tuple(old), Node::Tuple(new)) if old.len() == new.len() => {
                old.iter().zip(new).try_for_each(|(old, new)| self.push_pair(Some(*old), *new, None))?;
            }
            (Node::Struct(old), Node::Struct(new))
                if (old.layout == StructLayout::Array) == (new.layout == StructLayout::Array) =>
            {
                self.result.definition_pairs.push((written, read));
                let hidden = self.writer.get_hidden_members(written);
                self.visit_fields((old.layout, &old.fields), hidden, (new.layout, &new.fields))?;
            }
            (Node::Enum(old), Node::Enum(new)) => {
                self.result.definition_pairs.push((written, read));
                self.visit_variants(old, self.writer.get_hidden_members(written), new)?;
            }
            (old @ (Node::Unit | Node::Bool | Node::Char | Node::Text | Node::Bytes(_) | Node::Uuid), new) => {
                return Ok(old == new);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Adds the last pair of a set or a map. A skipped field could make two keys equal.
    fn push_key_pair(&mut self, old: NodeIndex, new: NodeIndex) -> Result<(), Mismatch> {
        if self.usage == Usage::Reply {
            self.usage = Usage::Parameter;
        }
        self.push_pair(Some(old), new, None)
    }

    fn visit_fields(
        &mut self,
        (old_layout, old_fields): (StructLayout, &'a [Field]),
        hidden: &'a [HiddenMember],
        (new_layout, new_fields): (StructLayout, &'a [Field]),
    ) -> Result<(), Mismatch> {
        self.budget.take_steps((old_fields.len() + hidden.len()) * ENTRY_STEP_COUNT)?;
        let has_slot = old_layout == StructLayout::Open;
        let closes_struct = has_slot && new_layout != StructLayout::Open;
        self.result.closes_struct |= closes_struct;
        let mut unmatched = BTreeMap::from_iter(old_fields.iter().enumerate().map(|entry| (&entry.1.name, entry)));
        let mut unmatched_hidden = group_by_name(hidden);
        for (index, new) in new_fields.iter().enumerate() {
            let (name, old) = (format_name(&new.name), unmatched.remove(&new.name));
            self.push_pair(old.map(|(_, old)| old.node), new.node, Some(&new.name))?;
            match old {
                Some((old_index, _)) if new_layout == StructLayout::Array && old_index != index => {
                    self.report_mismatch(format_args!("has `{name}` at index {old_index}, and reads it at {index}"));
                }
                Some((_, old)) => self.compare_defaults(old, new)?,
                None if !self.reader.is_optional(new) => {
                    self.report_mismatch(format_args!("lacks `{name}`, which has no default"));
                }
                None => self.report_finding(|result| &mut result.absent_member, format_args!("lacks `{name}`")),
            }
            for old in unmatched_hidden.remove(&new.name).into_iter().flatten().filter_map(HiddenMember::build_field) {
                self.push_pair(Some(old.node), new.node, Some(&new.name))?;
                self.compare_defaults(&old, new)?;
            }
            if has_slot && old.is_none() {
                let content = Some(self.reader.get_type(new.node));
                self.result.claimed_members.push(Member { name: &new.name, content });
            }
        }
        if new_layout == StructLayout::Array {
            let hidden = hidden.iter().filter_map(|member| Some((member.index?, &member.name)));
            for (index, old_name) in old_fields.iter().map(|field| &field.name).enumerate().chain(hidden) {
                if let Some(new) = new_fields.get(index).filter(|new| new.name != *old_name) {
                    let (old, new) = (format_name(old_name), format_name(&new.name));
                    let problem = format_args!("has `{old}` at index {index}, which is read as `{new}`");
                    self.report_finding(|result| &mut result.reinterpretation, problem);
                }
            }
        }
        for (name, (_, old)) in unmatched {
            match (new_layout, self.usage) {
                (StructLayout::Open, Usage::Storage) => {
                    self.result.hidden_members.push(Member { name, content: Some(self.writer.get_type(old.node)) });
                }
                (StructLayout::Open | StructLayout::Closed, Usage::Reply) => {}
                _ => self.report_mismatch(format_args!("has `{}`, which is not read", format_name(name))),
            }
        }
        if let Some(name) = unmatched_hidden.keys().next().filter(|_| closes_struct && self.usage == Usage::Storage) {
            self.report_mismatch(format_args!("has `{}`, which is not read", format_name(name)));
        }
        Ok(())
    }

    /// Compares what the fields `old` and `new`, which have one name, are if they are absent.
    fn compare_defaults(&mut self, old: &Field, new: &Field) -> Result<(), Mismatch> {
        // A reply has each field with a default other than null.
        if !self.writer.is_optional(old) || (self.usage == Usage::Reply && old.default.is_some()) {
            return Ok(());
        }
        let name = format_name(&new.name);
        let (old_type, new_type) = (self.writer.get_type(old.node), self.reader.get_type(new.node));
        if !self.reader.is_optional(new) {
            self.report_mismatch(format_args!("may lack `{name}`, which has no default"));
        } else if !has_same_default((old, old_type), (new, new_type), self.budget)? {
            let problem = format_args!("changes the default of `{name}`");
            self.report_mismatch(problem);
            self.report_finding(|result| &mut result.reinterpretation, problem);
        }
        Ok(())
    }

    fn visit_variants(&mut self, old: &'a Enum, hidden: &'a [HiddenMember], new: &'a Enum) -> Result<(), Mismatch> {
        self.budget.take_steps((old.variants.len() + hidden.len() + new.variants.len()) * ENTRY_STEP_COUNT)?;
        if old.slot_name.is_some() && new.slot_name.is_none() {
            self.report_mismatch(format_args!("is written as an open enum and read as a closed one"));
        }
        let mut unmatched = BTreeMap::from_iter(old.variants.iter().map(|variant| (&variant.name, variant.content)));
        let (mut unmatched_hidden, mut absent_name) = (group_by_name(hidden), None);
        for variant in &new.variants {
            let (name, old_content) = (format_name(&variant.name), unmatched.remove(&variant.name));
            if let Some(content) = variant.content.filter(|_| old_content.flatten().is_none()) {
                self.push_pair(None, content, Some(&variant.name))?;
            }
            let hidden = unmatched_hidden.remove(&variant.name).into_iter().flatten();
            for content in old_content.into_iter().chain(hidden.map(|member| member.content)) {
                match (content, variant.content) {
                    (Some(old), Some(new)) => self.push_pair(Some(old), new, Some(&variant.name))?,
                    (None, None) => {}
                    _ => self.report_mismatch(format_args!("has the variant `{name}` with and without content")),
                }
            }
            if old_content.is_some() {
                continue;
            }
            // A message has the empty slot as a unit variant.
            if old.slot_name.as_ref() == Some(&variant.name) && self.usage != Usage::Storage {
                self.report_mismatch(format_args!("has the slot `{name}`, which is read as a variant"));
            }
            if old.slot_name.is_some() {
                let content = variant.content.map(|node| self.reader.get_type(node));
                self.result.claimed_members.push(Member { name: &variant.name, content });
            }
            absent_name.get_or_insert(name);
        }
        for (name, content) in unmatched {
            if new.slot_name.is_none() || self.usage == Usage::Parameter {
                self.report_mismatch(format_args!("has the variant `{}`, which is not read", format_name(name)));
                continue;
            }
            self.result.hidden_members.push(Member { name, content: content.map(|node| self.writer.get_type(node)) });
            if let Some(absent_name) = &absent_name {
                let problem = format_args!("lacks the variant `{absent_name}`, and has `{}`", format_name(name));
                self.report_finding(|result| &mut result.absent_member, problem);
            }
        }
        Ok(())
    }
}

/// Returns whether a part of a value may get another meaning between the incompatible kinds `old` and `new`.
fn changes_structure(old: &Node, new: &Node) -> bool {
    let is_sequence = |node: &Node| matches!(node, Node::List(_) | Node::Set(_) | Node::Tuple(_));
    let has_parts = |node: &Node| {
        is_sequence(node) || matches!(node, Node::Struct(_) | Node::Enum(_) | Node::Map(..) | Node::Dynamic)
    };
    let compares_children = matches!(old, Node::Option(_)) || (is_sequence(old) && is_sequence(new));
    !compares_children && (has_parts(old) || has_parts(new))
}

fn group_by_name(members: &[HiddenMember]) -> BTreeMap<&String, Vec<&HiddenMember>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    members.iter().for_each(|member| groups.entry(&member.name).or_default().push(member));
    groups
}
