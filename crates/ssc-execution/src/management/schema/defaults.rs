//! Finds a default that a new module has removed although its format is unchanged.
//!
//! A format calls all fields of a struct required if one of them rejects the sample of the tracer. A module shows which
//! of them have a default by decoding a stored value from which one is removed.

use std::collections::BTreeSet;

use ssc_types::Bytes;
use ssc_value::schema::{Node, NodeIndex};

use super::Budget;
use super::compatibility::Mismatch;
use super::named_fields::{BREAK, INDEFINITE_MAP};
use super::values::{StructLayout, check_value};

/// The search through the values of one storage field. It examines one instance of each struct.
pub struct DefaultSearch {
    nodes: Vec<Node>,
    /// The structs that may have a default that the format omits, and that no value has contained yet.
    pending_structs: BTreeSet<NodeIndex>,
}

impl DefaultSearch {
    pub fn new(nodes: Vec<Node>) -> Self {
        let may_omit_default = |index: &NodeIndex| {
            let Node::Struct(fields, _) = &nodes[*index] else { return false };
            fields.iter().all(|field| field.is_required || matches!(nodes[field.node], Node::Option(_)))
                && fields.iter().filter(|field| field.is_required).count() > 1
        };
        Self { pending_structs: (0..nodes.len()).filter(may_omit_default).collect(), nodes }
    }

    /// Iterates over copies of `value` that each lack one required field of a struct that no earlier value has contained.
    pub fn iter_probes<'a>(&mut self, value: &'a [u8], budget: &mut Budget) -> impl Iterator<Item = Bytes> + use<'a> {
        let mut layouts = Vec::new();
        if !self.pending_structs.is_empty()
            && let Some(findings) = check_value(&self.nodes, &Mismatch::default(), value, budget)
        {
            layouts.extend(findings.structs.into_iter().filter(|(index, _)| self.pending_structs.remove(index)));
        }
        layouts.into_iter().flat_map(move |(_, layout)| {
            (0..layout.entries.len()).filter_map(move |index| remove_required_entry(value, &layout, index))
        })
    }
}

fn remove_required_entry(value: &[u8], StructLayout { range, entries }: &StructLayout, index: usize) -> Option<Bytes> {
    let (removed, true) = &entries[index] else { return None };
    let (before, after) = (&value[entries[0].0.start..removed.start], &value[removed.end..entries.last()?.0.end]);
    Some([&value[..range.start], &[INDEFINITE_MAP], before, after, &[BREAK], &value[range.end..]].concat().into())
}
