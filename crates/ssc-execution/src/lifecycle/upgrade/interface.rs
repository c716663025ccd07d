//! Compares the methods and the events of two modules, and derives what the service must remember of the replaced ones.

use std::collections::{BTreeMap, BTreeSet};

use ssc_value::schema::{
    Method, MethodKind, Mismatch, Node, NodeIndex, Schema, StepBudget, Type, TypeGraph, TypeHistory, Usage,
    compare_parameters, compare_recorded_parameters, compare_types,
};

use super::plan::LiveModule;
use crate::lifecycle::schema::InterfaceHistory;

/// The error is an exceeded [`StepBudget`].
type Result<T> = std::result::Result<T, Mismatch>;

#[derive(Debug, Default)]
pub struct InterfacePlan {
    /// The changes that need `--break-interface` or `--undo`.
    pub changes: Vec<String>,
    /// The methods that may decode an argument for an earlier module as another one.
    pub reinterpreted_methods: BTreeSet<String>,
    /// That of the new module.
    pub history: InterfaceHistory,
}

/// Plans the replacement of the interface `old`, which has `history`, by `new`.
pub fn plan_interface(
    (old, history): (&Schema, &InterfaceHistory),
    new: &Schema,
    has_retained_events: bool,
    budget: &mut StepBudget,
) -> Result<InterfacePlan> {
    let mut plan = InterfacePlan::default();
    let mut changes = BTreeMap::new();
    for method in old.methods.iter().filter(|method| method.kind.is_callable()) {
        changes.extend(find_method_change((old, method), new, budget)?.map(|change| (&method.name, change)));
    }
    for method in new.methods.iter().filter(|method| method.kind.is_callable()) {
        if let Some(mismatch) = find_reinterpretation((old, history), (new, method), budget)? {
            plan.reinterpreted_methods.insert(method.name.clone());
            let (name, change) = (method.name.escape_debug(), mismatch.describe_at("argument"));
            changes.entry(&method.name).or_insert_with(|| format!("for the earlier callers of `{name}`, {change}"));
        }
    }
    plan.changes.extend(changes.into_values());
    plan.history.parameters = propagate_parameters(&[(old, &history.parameters)], new, budget)?;
    plan.history.events = plan_events((old, &history.events), new, has_retained_events, &mut plan.changes, budget)?;
    Ok(plan)
}

/// Returns where `method` of `new` may decode an argument for `old`, or for a module before it, as another one.
pub fn find_reinterpretation(
    (old, history): (&Schema, &InterfaceHistory),
    (new, method): (&Schema, &Method),
    budget: &mut StepBudget,
) -> Result<Option<Mismatch>> {
    budget.take_steps(old.methods.len())?;
    let parameters = (new, &*method.parameters);
    Ok(match (history.parameters.find_type(&method.name), old.find_method(&method.name)) {
        (Some(recorded), _) => compare_recorded_parameters(recorded, parameters, budget)?.reinterpretation,
        (None, Some(old_method)) => {
            compare_parameters((old, &old_method.parameters), parameters, budget)?.reinterpretation
        }
        (None, None) => None,
    })
}

/// Returns the history of the parameters of `new`, which follows each of the `earlier` modules with their histories.
pub fn propagate_parameters(
    earlier: &[(&Schema, &TypeHistory)],
    new: &Schema,
    budget: &mut StepBudget,
) -> Result<TypeHistory> {
    let (mut graph, mut flows) = (TypeGraph::default(), BTreeSet::new());
    let mut roots = graph.insert_parameters(new, budget)?;
    let declared_names = BTreeSet::from_iter(roots.keys().cloned());
    for (schema, history) in earlier {
        let mut written = graph.insert_parameters(schema, budget)?;
        written.extend(graph.insert_history(history, budget)?);
        flows.extend(written.into_iter().map(|(name, node)| (node, *roots.entry(name).or_insert(node))));
    }
    graph.propagate_members(flows, budget)?;
    graph.extract_history(roots, |name| declared_names.contains(name), budget)
}

/// Returns how `new` would break the callers of `method`.
fn find_method_change(
    (old, method): (&Schema, &Method),
    new: &Schema,
    budget: &mut StepBudget,
) -> Result<Option<String>> {
    budget.take_steps(new.methods.len())?;
    let name = method.name.escape_debug();
    let Some(new_method) = new.find_method(&method.name).filter(|new_method| new_method.kind == method.kind) else {
        let kind = if method.kind == MethodKind::Query { "query" } else { "update" };
        return Ok(Some(format!("the module lacks the {kind} `{name}`")));
    };
    let parameter = compare_parameters((old, &method.parameters), (new, &new_method.parameters), budget)?.mismatch;
    let reply = find_reply_change(new.get_type(new_method.reply), old.get_type(method.reply), budget)?;
    let change = parameter.map(|mismatch| mismatch.describe_at("argument"));
    let change = change.or(reply.map(|mismatch| mismatch.describe_at("reply")));
    Ok(change.map(|change| format!("for the callers of `{name}`, {change}")))
}

/// Returns where a receiver with the type `old` fails on a reply or an event of the type `new`, or misses a member.
pub fn find_reply_change(new: Type, old: Type, budget: &mut StepBudget) -> Result<Option<Mismatch>> {
    let comparison = compare_types(Some(new), old, Usage::Reply, budget)?;
    Ok(comparison.mismatch.or(comparison.absent_member))
}

/// Returns the event types of `schema` by name. A number distinguishes equal names.
fn name_event_types(schema: &Schema) -> BTreeMap<String, NodeIndex> {
    let (mut types, mut counts) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
    for &node in &schema.exported_types {
        let name = match &schema.nodes[node] {
            Node::Struct(definition) => &definition.name,
            Node::Enum(definition) => &definition.name,
            Node::Newtype(name, _) => name,
            _ => "unnamed",
        };
        let count = counts.entry(name).and_modify(|count| *count += 1).or_insert(1);
        types.insert(if *count == 1 { name.to_owned() } else { format!("{name} #{count}") }, node);
    }
    types
}

/// Adds the changes of the event types to `changes`, and returns the history of the types of the retained events.
fn plan_events(
    (old, history): (&Schema, &TypeHistory),
    new: &Schema,
    has_retained_events: bool,
    changes: &mut Vec<String>,
    budget: &mut StepBudget,
) -> Result<TypeHistory> {
    let (mut graph, mut flows) = (TypeGraph::default(), BTreeSet::new());
    let old_types = graph.insert_types(old, name_event_types(old), budget)?;
    let new_types = graph.insert_types(new, name_event_types(new), budget)?;
    let (mut written_types, mut roots) = (old_types.clone(), new_types.clone());
    written_types.extend(graph.insert_history(history, budget)?);
    for (name, written) in written_types {
        let find_change = |new: NodeIndex, budget: &mut StepBudget| -> Result<Option<Mismatch>> {
            let new = graph.get_type(new);
            let change = old_types.get(&name).map(|old| find_reply_change(new, graph.get_type(*old), budget));
            let retained = compare_types(Some(graph.get_type(written)), new, Usage::Reply, budget)?;
            let retained = retained.mismatch.or(retained.reinterpretation).filter(|_| has_retained_events);
            Ok(change.transpose()?.flatten().or(retained))
        };
        let (mut successor, printed_name) = (new_types.get(&name).copied(), name.escape_debug());
        if let Some(new) = successor {
            let change = find_change(new, budget)?.map(|mismatch| mismatch.describe_at("event"));
            changes.extend(change.map(|change| format!("for the subscribers to `{printed_name}`, {change}")));
        } else if old_types.contains_key(&name) {
            // The name of a type is not encoded, so a compatible type may take its place.
            for new in new_types.values() {
                if successor.is_none() && find_change(*new, budget)?.is_none() {
                    successor = Some(*new);
                }
            }
            changes.extend(successor.is_none().then(|| format!("the module lacks the event type `{printed_name}`")));
        }
        if has_retained_events {
            flows.insert((written, successor.unwrap_or_else(|| *roots.entry(name).or_insert(written))));
        }
    }
    graph.propagate_members(flows, budget)?;
    graph.extract_history(roots, |name| new_types.contains_key(name), budget)
}

/// Returns the methods for which the suspended `module` can send a timer or a call to its own service that `new` does not read whole,
/// or whose reply from `new` it would misread. The inner error is why `module` must be drained: `new` would misread such work, or `may_withdraw` is not set.
pub fn list_withdrawn_methods(
    module: &LiveModule,
    new: &Schema,
    may_withdraw: bool,
    budget: &mut StepBudget,
) -> Result<std::result::Result<BTreeSet<String>, String>> {
    let mut names = BTreeSet::new();
    let Some(old) = module.schema.get_interface() else { return Ok(Ok(names)) };
    for method in old.methods.iter().filter(|method| method.kind.is_callable()) {
        let name = method.name.escape_debug();
        let action = match method.kind {
            MethodKind::Update if module.can_set_timers => format!("they can set a timer for `{name}`"),
            _ if module.can_call => format!("they can call their own service's `{name}`"),
            _ => continue,
        };
        budget.take_steps(new.methods.len())?;
        let Some(new_method) = new.find_method(&method.name) else {
            if !may_withdraw {
                return Ok(Err(format!("{action}, which the module lacks")));
            }
            names.insert(method.name.clone());
            continue;
        };
        let comparison = compare_parameters((old, &method.parameters), (new, &new_method.parameters), budget)?;
        names.extend(comparison.mismatch.is_some().then(|| method.name.clone()));
        if let Some(mismatch) = comparison.mismatch.filter(|_| !may_withdraw).or(comparison.reinterpretation) {
            return Ok(Err(format!("{action} whose {}", mismatch.describe_at("argument"))));
        }
        if module.can_call
            && let Some(mismatch) =
                find_reply_change(new.get_type(new_method.reply), old.get_type(method.reply), budget)?
        {
            if !may_withdraw {
                let change = mismatch.describe_at("reply");
                return Ok(Err(format!("they can call their own service's `{name}` whose {change}")));
            }
            names.insert(method.name.clone());
        }
    }
    Ok(Ok(names))
}
