//! Decides from schemas alone what an upgrade must scan, which modules it must drain, and which options it needs.
//!
//! The *live* modules of a service are the deployed one and those with suspended invocations.
//!
//! **Invariant:** every live module decodes every value of its storage fields, and re-encodes it without loss.
//!
//! A slot can carry a member to another position, and across an await, where no scan sees it. So the service records the
//! type of each member that a slot may hold although the deployed module lacks it. A type *conflicts* with that record if it
//! reads such a name as another type, or closes a struct.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{Digest, Domain};
use ssc_value::schema::{
    Comparison, Member, MethodKind, Mismatch, NodeIndex, Schema, StepBudget, Usage, compare_parameters, compare_types,
};

use crate::lifecycle::schema::{HiddenMembers, ModuleSchema, StorageFormats, format_field_name, has_other_keys};

/// The error is an exceeded [`StepBudget`].
type Result<T> = std::result::Result<T, Mismatch>;

/// The checks of which the property test disables one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Check {
    RetypedField,
    AddedField,
    StoredConflict,
    SuspendedWriter,
    SuspendedReader,
    SplitType,
    SuspendedConflict,
    RetypedSlot,
}

impl Check {
    fn is_enabled(self) -> bool {
        #[cfg(test)]
        if tests::DISABLED_CHECK.get() == Some(self) {
            return false;
        }
        true
    }
}

#[derive(Clone, Debug, Default)]
pub struct LiveModule {
    pub schema: ModuleSchema,
    pub is_suspended: bool,
    pub can_set_timers: bool,
}

/// An upgrade to another module, and all that its plan depends on.
#[derive(Clone, Copy)]
pub struct ModuleChange<'a> {
    /// The deployed module is the first.
    pub live_modules: &'a [LiveModule],
    pub new: &'a ModuleSchema,
    pub formats: &'a StorageFormats,
    /// The fields of `formats` and of `new` that have keys.
    pub nonempty_prefixes: &'a BTreeSet<String>,
    pub unchecked_fields: &'a [String],
    pub is_forced: bool,
    pub is_undo: bool,
    pub findings: &'a ScanFindings,
}

/// The unknown members that the scan has found so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanFindings {
    pub has_unknown_member: bool,
    /// Those that were not directly in a slot of the deployed module.
    pub untyped: HiddenMembers,
}

/// A field of the new module whose entries decide.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldScan {
    pub prefix: String,
    /// Whether the field must be empty.
    pub has_other_keys: bool,
    /// Whether the deployed type is a subtype of the new one, so that only its slots can mismatch.
    pub is_subtype: bool,
}

#[derive(Debug, Default)]
pub struct UpgradePlan {
    /// Sorted by prefix. It stays the same while an upgrade is pending.
    pub field_scans: Vec<FieldScan>,
    /// For each live module, why it cannot run beside the new one.
    pub drain_causes: Vec<Option<String>>,
    /// The changes that need `--force` or `--undo`.
    pub hidden_data: Vec<String>,
    /// The changes that need `--break-interface` or `--undo`.
    pub interface_changes: Vec<String>,
    /// The fields that `--unchecked-field` has yet to name.
    pub uncheckable_fields: Vec<String>,
    /// Those of the service after the upgrade, provided that the scan and the drain have ended.
    pub formats: StorageFormats,
}

/// The comparison of each field of a declared reader, by prefix.
struct FieldComparisons<'a>(BTreeMap<&'a str, Comparison<'a>>);

impl<'a> FieldComparisons<'a> {
    fn new(writer: &'a ModuleSchema, reader: &'a ModuleSchema, budget: &mut StepBudget) -> Result<Self> {
        let mut comparisons = BTreeMap::new();
        for prefix in reader.key_layouts.keys() {
            let read = reader.find_value_type(prefix).expect("the reader is declared");
            comparisons.insert(&**prefix, compare_types(writer.find_value_type(prefix), read, Usage::Storage, budget)?);
        }
        Ok(Self(comparisons))
    }

    fn describe_mismatch(&self) -> Option<String> {
        let (prefix, mismatch) = self.0.iter().find_map(|(prefix, field)| Some((prefix, field.mismatch.as_ref()?)))?;
        Some(format!("in the storage field `{}`, {mismatch}", format_field_name(prefix)))
    }

    /// Returns whether the reader may fail on one of `hidden` in a slot of the writer.
    fn has_conflict(&self, hidden: &HiddenMembers, budget: &mut StepBudget) -> Result<bool> {
        for member in self.0.values().flat_map(|field| &field.claimed_members) {
            let recorded = hidden.types.get(member.name);
            if hidden.is_incomplete || (recorded.is_some() && recorded != Some(&Some(hash_type(member, budget)?))) {
                return Ok(true);
            }
        }
        Ok(!hidden.is_empty() && self.0.values().any(|field| field.closes_struct))
    }

    /// Returns whether the reader can move a member of the writer to a position at which the writer has another type or none.
    fn has_split_type(&self) -> bool {
        let counterparts = BTreeSet::from_iter(self.0.values().flat_map(|field| &field.counterparts).copied());
        let is_split = |node: NodeIndex| counterparts.range((node, None)..(node + 1, None)).nth(1).is_some();
        self.0.values().flat_map(|field| &field.hidden_members).any(|(node, _)| is_split(*node))
    }

    fn has_open_type(&self) -> bool {
        self.0.values().any(|field| !field.counterparts.is_empty())
    }
}

fn hash_type(member: &Member, budget: &mut StepBudget) -> Result<Digest> {
    let structure = member.content.map(|content| content.encode_structure(budget)).transpose()?;
    Ok(Digest::hash_parts(Domain::Module, &[&structure.unwrap_or_default()]))
}

fn record_members(hidden: &mut HiddenMembers, members: &[Member], budget: &mut StepBudget) -> Result<()> {
    members
        .iter()
        .try_for_each(|member| hash_type(member, budget).map(|digest| hidden.insert_member(member.name, Some(digest))))
}

/// Returns what `change` needs to keep the invariant.
pub fn plan_upgrade(change: ModuleChange, budget: &mut StepBudget) -> Result<UpgradePlan> {
    let ModuleChange { live_modules, new, formats, nonempty_prefixes, .. } = change;
    let deployed = &live_modules[0].schema;
    let mut plan = UpgradePlan { formats: new.key_layouts.clone().into(), ..UpgradePlan::default() };
    for (prefix, layout) in formats.key_layouts.iter().filter(|(prefix, _)| !new.key_layouts.contains_key(*prefix)) {
        if change.may_have_keys(prefix) {
            plan.formats.key_layouts.insert(prefix.clone(), layout.clone());
            let name = format_field_name(prefix);
            plan.hidden_data.extend(deployed.key_layouts.contains_key(prefix).then(|| {
                format!("the module lacks the storage field `{name}`, which is in use (keep it with #[storage(name = \"{name}\")])")
            }));
        }
    }
    let Some(new_schema) = &new.declared else {
        plan.drain_causes = vec![None; live_modules.len()];
        for (prefix, layout) in &new.key_layouts {
            if has_other_keys(&formats.key_layouts, prefix, layout) {
                plan.field_scans.push(FieldScan { prefix: prefix.clone(), has_other_keys: true, is_subtype: false });
            } else if nonempty_prefixes.contains(prefix) && !change.is_unchecked(prefix) {
                plan.uncheckable_fields.push(format_field_name(prefix));
            }
        }
        return Ok(plan);
    };
    if let Some(deployed_schema) = &deployed.declared {
        plan.interface_changes = list_interface_changes(deployed_schema, new_schema, budget)?;
    }
    // A timer may skip the members that an undo has withdrawn, like a reply, but none that another upgrade removes.
    let timer_usage = if change.is_undo || plan.interface_changes.is_empty() { Usage::Reply } else { Usage::Parameter };
    let forward = FieldComparisons::new(deployed, new, budget)?;
    let has_conflict = forward.has_conflict(&formats.hidden_members, budget)? && Check::StoredConflict.is_enabled();
    let is_subtype = |prefix: &str| {
        deployed.find_value_type(prefix).is_some()
            && forward.0.get(prefix).is_some_and(|field| field.mismatch.is_none())
    };
    // A scan that finds all slots empty clears the record. It cannot clear single names, because any member may contain others.
    let mut sees_all_slots = live_modules.iter().all(|module| !module.is_suspended);
    let (mut deployed_members, mut earlier_members) = (Vec::new(), Vec::new());
    for (&prefix, field) in &forward.0 {
        let has_other_keys = has_other_keys(&formats.key_layouts, prefix, &new.key_layouts[prefix]);
        let (is_subtype, is_open) = (is_subtype(prefix), field.closes_struct || !field.counterparts.is_empty());
        let check = if deployed.key_layouts.contains_key(prefix) { Check::RetypedField } else { Check::AddedField };
        if has_other_keys || (!is_subtype && check.is_enabled()) || (has_conflict && is_open) {
            plan.field_scans.push(FieldScan { prefix: prefix.into(), has_other_keys, is_subtype });
        } else {
            sees_all_slots &= !is_open;
        }
        if is_subtype && change.may_have_keys(prefix) {
            deployed_members.extend(field.hidden_members.iter().map(|(_, member)| *member));
            plan.hidden_data
                .extend(field.hidden_members.first().map(|(_, member)| describe_hidden_member(prefix, member.name)));
        }
    }
    for earlier in live_modules[1..].iter().map(|module| &module.schema).filter(|schema| schema.declared.is_some()) {
        let written = FieldComparisons::new(earlier, new, budget)?.0.into_iter();
        // Its slots may hold members of the deployed module that the new one retypes or drops.
        let fields = FieldComparisons::new(deployed, earlier, budget)?.0.into_iter();
        let kept = fields.filter(|(prefix, _)| !is_subtype(prefix) && Check::RetypedSlot.is_enabled());
        earlier_members
            .extend(written.chain(kept).flat_map(|(_, field)| field.hidden_members).map(|(_, member)| member));
    }
    let is_cleared = sees_all_slots && !change.findings.has_unknown_member;
    let mut hidden = if is_cleared { HiddenMembers::default() } else { formats.hidden_members.clone() };
    hidden.is_incomplete |= change.findings.untyped.is_incomplete;
    change.findings.untyped.types.keys().for_each(|name| hidden.insert_member(name, None));
    record_members(&mut hidden, &earlier_members, budget)?;
    // Without a split type, a slot returns the members of the deployed module only to the types that have written them.
    plan.drain_causes.push(find_drain_cause(change, &live_modules[0], &hidden, has_conflict, timer_usage, budget)?);
    record_members(&mut hidden, &deployed_members, budget)?;
    for module in &live_modules[1..] {
        plan.drain_causes.push(find_drain_cause(change, module, &hidden, has_conflict, timer_usage, budget)?);
    }
    plan.formats.hidden_members = hidden;
    Ok(plan)
}

impl ModuleChange<'_> {
    fn is_unchecked(&self, prefix: &str) -> bool {
        self.unchecked_fields.contains(&format_field_name(prefix))
    }

    /// Returns whether the field `prefix` has keys, or a suspended invocation may write some.
    fn may_have_keys(&self, prefix: &str) -> bool {
        let may_write = |module: &LiveModule| module.is_suspended && module.schema.key_layouts.contains_key(prefix);
        self.nonempty_prefixes.contains(prefix) || self.live_modules.iter().any(may_write)
    }
}

pub fn describe_hidden_member(prefix: &str, member: &str) -> String {
    let (field, member) = (format_field_name(prefix), member.escape_debug());
    format!(
        "the module does not read `{member}` in the storage field `{field}` (keep it with #[value(name = \"{member}\")])"
    )
}

/// Returns why `module` cannot run beside the declared `change.new`. `has_conflict` is that of the deployed module.
fn find_drain_cause(
    change: ModuleChange,
    module: &LiveModule,
    hidden: &HiddenMembers,
    has_conflict: bool,
    timer_usage: Usage,
    budget: &mut StepBudget,
) -> Result<Option<String>> {
    let (old, new) = (&module.schema, change.new);
    if let Some((prefix, _)) =
        new.key_layouts.iter().find(|(prefix, layout)| has_other_keys(&old.key_layouts, prefix, layout))
    {
        return Ok(Some(format!("the storage field `{}` has other keys", format_field_name(prefix))));
    }
    let (Some(old_schema), Some(new_schema)) = (&old.declared, &new.declared) else {
        // A module without a schema can write any field.
        let is_common = |prefix: &&String| old.key_layouts.is_empty() || old.key_layouts.contains_key(*prefix);
        let common = Vec::from_iter(new.key_layouts.keys().filter(is_common));
        let options = common.iter().filter(|prefix| !change.is_unchecked(prefix));
        let mut options =
            Vec::from_iter(options.map(|prefix| format!("--unchecked-field {}", format_field_name(prefix))));
        options.extend((common.is_empty() && module.can_set_timers && !change.is_forced).then(|| "--force".into()));
        return Ok((!options.is_empty())
            .then(|| format!("their module declares no types (`{}` lets them finish unchecked)", options.join(" "))));
    };
    let (forward, backward) = (FieldComparisons::new(old, new, budget)?, FieldComparisons::new(new, old, budget)?);
    if let Some(mismatch) = forward.describe_mismatch().filter(|_| Check::SuspendedWriter.is_enabled()) {
        return Ok(Some(format!("the module may not read what they write: {mismatch}")));
    }
    if let Some(mismatch) = backward.describe_mismatch().filter(|_| Check::SuspendedReader.is_enabled()) {
        return Ok(Some(format!("they may not read what the module writes: {mismatch}")));
    }
    if (forward.has_split_type() || backward.has_split_type()) && Check::SplitType.is_enabled() {
        return Ok(Some("an open type of one module corresponds to two different types of the other".into()));
    }
    let has_conflict = (has_conflict && backward.has_open_type())
        || forward.has_conflict(hidden, budget)?
        || backward.has_conflict(hidden, budget)?;
    if has_conflict && Check::SuspendedConflict.is_enabled() {
        return Ok(Some("a slot may hold a member that one of the modules does not read".into()));
    }
    let timer_methods = old_schema.methods.iter().filter(|method| method.kind == MethodKind::Update);
    for method in timer_methods.filter(|_| module.can_set_timers) {
        budget.take_steps(new_schema.methods.len())?;
        let name = method.name.escape_debug();
        let Some(new_method) = new_schema.find_method(&method.name) else {
            return Ok(Some(format!("they can set a timer for `{name}`, which the module lacks")));
        };
        let (old_parameters, new_parameters) =
            ((old_schema, &*method.parameters), (new_schema, &*new_method.parameters));
        if let Some(mismatch) = compare_parameters(old_parameters, new_parameters, timer_usage, budget)? {
            return Ok(Some(format!("they can set a timer for `{name}` whose {}", mismatch.describe_at("argument"))));
        }
    }
    Ok(None)
}

/// Returns each method of `old` whose callers `new` would break.
fn list_interface_changes(old: &Schema, new: &Schema, budget: &mut StepBudget) -> Result<Vec<String>> {
    let mut changes = Vec::new();
    for method in old.methods.iter().filter(|method| method.kind.is_callable()) {
        budget.take_steps(new.methods.len())?;
        let name = method.name.escape_debug();
        let Some(new_method) = new.find_method(&method.name).filter(|new_method| new_method.kind == method.kind) else {
            let kind = if method.kind == MethodKind::Query { "query" } else { "update" };
            changes.push(format!("the module lacks the {kind} `{name}`"));
            continue;
        };
        let (old_reply, new_reply) = (old.get_type(method.reply), new.get_type(new_method.reply));
        let parameter =
            compare_parameters((old, &method.parameters), (new, &new_method.parameters), Usage::Parameter, budget)?;
        let reply = compare_types(Some(new_reply), old_reply, Usage::Reply, budget)?.mismatch;
        let change = parameter.map(|mismatch| mismatch.describe_at("argument"));
        let change = change.or(reply.map(|mismatch| mismatch.describe_at("reply")));
        changes.extend(change.map(|change| format!("for the callers of `{name}`, {change}")));
    }
    Ok(changes)
}

#[cfg(test)]
mod tests;
