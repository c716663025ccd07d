//! Types with the members that their earlier versions have had.
//!
//! **Invariant:** if values of one type *flow* to another, then the other has each member of the first, as its own or as a
//! [`HiddenMember`]. A hidden member thus stays with the type that can carry it, wherever that type occurs, and keeps the type and
//! the default with which it was written.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::comparison::compare_pairs;
use super::{
    Field, HiddenMember, Mismatch, Node, NodeIndex, Schema, SchemaError, StepBudget, Struct, StructLayout, Type,
};

/// Copying one node or member takes this many steps.
const COPY_STEP_COUNT: usize = 16;

/// Named types with their hidden members. Decoding it validates it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedHistory", into = "EncodedHistory")]
pub struct TypeHistory {
    schema: Schema,
    roots: BTreeMap<String, NodeIndex>,
}

type EncodedHistory = (Vec<Node>, BTreeMap<NodeIndex, Vec<HiddenMember>>, BTreeMap<String, NodeIndex>);

impl From<TypeHistory> for EncodedHistory {
    fn from(TypeHistory { schema, roots }: TypeHistory) -> Self {
        (schema.nodes, schema.hidden_members, roots)
    }
}

impl TryFrom<EncodedHistory> for TypeHistory {
    type Error = SchemaError;

    fn try_from((nodes, hidden_members, roots): EncodedHistory) -> Result<Self, SchemaError> {
        let schema = Schema { nodes, hidden_members, ..Schema::default() };
        if roots.values().any(|index| *index >= schema.nodes.len()) {
            return Err(SchemaError("a recorded type is missing".into()));
        }
        schema.validate_nodes().map(|()| Self { schema, roots })
    }
}

impl TypeHistory {
    /// Returns whether it has no type.
    pub fn is_empty(&self) -> bool {
        self.roots.is_empty()
    }

    /// Returns whether one of its types has a hidden member.
    pub fn has_hidden_members(&self) -> bool {
        !self.schema.hidden_members.is_empty()
    }

    /// Returns the names of all hidden members.
    pub fn list_hidden_names(&self) -> BTreeSet<&str> {
        self.schema.hidden_members.values().flatten().map(|member| member.name.as_str()).collect()
    }

    /// Returns the type `name`.
    pub fn find_type(&self, name: &str) -> Option<Type<'_>> {
        self.roots.get(name).map(|index| self.schema.get_type(*index))
    }
}

/// Returns the types of the children and of the hidden members of the node `index`.
pub(super) fn list_successors(schema: &Schema, index: NodeIndex) -> Vec<NodeIndex> {
    let mut successors = schema.nodes[index].list_children();
    successors.extend(schema.get_hidden_members(index).iter().filter_map(|member| member.content));
    successors
}

/// Returns the fields or the variants of `node`.
fn list_members(node: &Node) -> Vec<HiddenMember> {
    match node {
        Node::Struct(Struct { layout, fields, .. }) => {
            let convert_field = |(index, Field { name, node, default })| {
                let index = (*layout == StructLayout::Array).then_some(index);
                HiddenMember { name, content: Some(node), default, index }
            };
            fields.iter().cloned().enumerate().map(convert_field).collect()
        }
        Node::Enum(definition) => Vec::from_iter(definition.variants.iter().cloned().map(|variant| HiddenMember {
            name: variant.name,
            content: variant.content,
            default: None,
            index: None,
        })),
        _ => Vec::new(),
    }
}

/// The types of several modules and histories, from which the next history is derived. Each error is an exceeded [`StepBudget`].
#[derive(Debug, Default)]
pub struct TypeGraph(Schema);

impl TypeGraph {
    /// Returns the type at `index`.
    pub fn get_type(&self, index: NodeIndex) -> Type<'_> {
        self.0.get_type(index)
    }

    /// Copies the types `roots` of `schema` with all that they contain, and returns their indices in this graph.
    pub fn insert_types<Key: Ord>(
        &mut self,
        schema: &Schema,
        roots: impl IntoIterator<Item = (Key, NodeIndex)>,
        budget: &mut StepBudget,
    ) -> Result<BTreeMap<Key, NodeIndex>, Mismatch> {
        let mut roots = BTreeMap::from_iter(roots);
        let reachable = list_reachable_nodes(schema, roots.values().copied(), budget)?;
        let indices = BTreeMap::from_iter(reachable.iter().copied().zip(self.0.nodes.len()..));
        let renumber = |index: &mut NodeIndex| *index = indices[index];
        for old_index in reachable {
            let mut node = schema.nodes[old_index].clone();
            match &mut node {
                Node::Option(child) | Node::List(child) | Node::Set(child) | Node::Newtype(_, child) => renumber(child),
                Node::Map(key, value) => [key, value].into_iter().for_each(renumber),
                Node::Tuple(elements) => elements.iter_mut().for_each(renumber),
                Node::Struct(definition) => definition.fields.iter_mut().for_each(|field| renumber(&mut field.node)),
                Node::Enum(definition) => {
                    definition.variants.iter_mut().flat_map(|variant| &mut variant.content).for_each(renumber);
                }
                _ => {}
            }
            if let Some(mut members) = schema.hidden_members.get(&old_index).cloned() {
                members.iter_mut().flat_map(|member| &mut member.content).for_each(renumber);
                self.0.hidden_members.insert(self.0.nodes.len(), members);
            }
            self.0.nodes.push(node);
        }
        roots.values_mut().for_each(renumber);
        Ok(roots)
    }

    /// Like [`Self::insert_types`], for all types of `history`.
    pub fn insert_history(
        &mut self,
        history: &TypeHistory,
        budget: &mut StepBudget,
    ) -> Result<BTreeMap<String, NodeIndex>, Mismatch> {
        self.insert_types(&history.schema, history.roots.clone(), budget)
    }

    /// Like [`Self::insert_types`], for the parameters of each update and query of `schema`, as an `array` struct.
    pub fn insert_parameters(
        &mut self,
        schema: &Schema,
        budget: &mut StepBudget,
    ) -> Result<BTreeMap<String, NodeIndex>, Mismatch> {
        let methods = schema.methods.iter().filter(|method| method.kind.is_callable());
        let nodes = methods.clone().flat_map(|method| &method.parameters).map(|field| (field.node, field.node));
        let (indices, mut roots) = (self.insert_types(schema, nodes, budget)?, BTreeMap::new());
        for method in methods {
            let fields =
                method.parameters.iter().map(|field| Field { node: indices[&field.node], ..field.clone() }).collect();
            roots.insert(method.name.clone(), self.0.nodes.len());
            self.0.nodes.push(Node::Struct(Struct { name: String::new(), layout: StructLayout::Array, fields }));
        }
        Ok(roots)
    }

    /// Establishes the invariant for `flows`, each of which has a written type and one that reads it.
    pub fn propagate_members(
        &mut self,
        mut flows: BTreeSet<(NodeIndex, NodeIndex)>,
        budget: &mut StepBudget,
    ) -> Result<(), Mismatch> {
        let (mut structures, mut has_changed) = (BTreeMap::new(), true);
        while std::mem::take(&mut has_changed) {
            for (written, read) in compare_pairs(&self.0, flows.iter().copied(), budget)?.definition_pairs {
                for member in self.list_unread_members(written, read, budget)? {
                    let Some(twin) = self.find_equal_member(read, &member, &mut structures, budget)? else {
                        self.0.hidden_members.entry(read).or_default().push(member);
                        has_changed = true;
                        continue;
                    };
                    // One member stands for both, so their contents must have the same hidden members.
                    if let Some((left, right)) = member.content.zip(twin.content).filter(|(left, right)| left != right)
                    {
                        has_changed |= flows.insert((left, right)) | flows.insert((right, left));
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the own and the hidden members of `written` whose name and index `read` lacks.
    fn list_unread_members(
        &self,
        written: NodeIndex,
        read: NodeIndex,
        budget: &mut StepBudget,
    ) -> Result<Vec<HiddenMember>, Mismatch> {
        let (mut members, own_members) = (list_members(&self.0.nodes[written]), list_members(&self.0.nodes[read]));
        members.extend_from_slice(self.0.get_hidden_members(written));
        budget.take_steps((members.len() + own_members.len()) * COPY_STEP_COUNT)?;
        let names = BTreeSet::from_iter(own_members.iter().map(|member| &member.name));
        members.retain(|member| !names.contains(&member.name) && member.index.is_none_or(|index| index >= names.len()));
        Ok(members)
    }

    /// Returns a hidden member of `owner` that has the same values as `member`. `structures` caches those of nodes.
    fn find_equal_member(
        &self,
        owner: NodeIndex,
        member: &HiddenMember,
        structures: &mut BTreeMap<NodeIndex, Vec<u8>>,
        budget: &mut StepBudget,
    ) -> Result<Option<&HiddenMember>, Mismatch> {
        for other in self.0.get_type(owner).find_hidden_members(member.name.as_bytes(), budget)? {
            for node in member.content.into_iter().chain(other.content) {
                if let Entry::Vacant(entry) = structures.entry(node) {
                    entry.insert(self.0.get_type(node).encode_structure(budget)?);
                }
            }
            let [left, right] = [member, other].map(|member| member.content.map(|node| &structures[&node]));
            budget.take_steps(left.map_or(0, Vec::len) / COPY_STEP_COUNT)?;
            if (left, &member.default, member.index) == (right, &other.default, other.index) {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Returns the history of `roots`. It omits each one that `is_declared` and that contains no hidden member, because
    /// the schema of its module says all about it.
    pub fn extract_history(
        &self,
        roots: BTreeMap<String, NodeIndex>,
        is_declared: impl Fn(&str) -> bool,
        budget: &mut StepBudget,
    ) -> Result<TypeHistory, Mismatch> {
        let mut kept_roots = Vec::new();
        for (name, root) in roots {
            let is_owner = |index: &NodeIndex| self.0.hidden_members.contains_key(index);
            if !is_declared(&name) || list_reachable_nodes(&self.0, [root], budget)?.iter().any(is_owner) {
                kept_roots.push((name, root));
            }
        }
        let mut graph = Self::default();
        let roots = graph.insert_types(&self.0, kept_roots, budget)?;
        Ok(TypeHistory { schema: graph.0, roots })
    }
}

fn list_reachable_nodes(
    schema: &Schema,
    roots: impl IntoIterator<Item = NodeIndex>,
    budget: &mut StepBudget,
) -> Result<BTreeSet<NodeIndex>, Mismatch> {
    let (mut pending, mut reachable) = (Vec::from_iter(roots), BTreeSet::new());
    while let Some(index) = pending.pop() {
        budget.take_steps(COPY_STEP_COUNT)?;
        if reachable.insert(index) {
            pending.extend(list_successors(schema, index));
        }
    }
    Ok(reachable)
}
