//! Decides from schemas alone what an upgrade must scan, which modules it must drain, and which options it needs.
//!
//! The *live* modules of a service are the deployed one and those with suspended invocations.
//!
//! **Invariant:** every live module decodes every value of its storage fields, and re-encodes it without loss.
//!
//! A slot can carry a member to another position, and across an await, where no scan sees it. So the service records the
//! [types](super::hidden_types) of all hidden data. Where it has only the name of a member, a type *conflicts* with that record if it
//! reads that name, or closes a struct.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{Digest, Domain};
use ssc_value::schema::{Comparison, Member, Mismatch, StepBudget, Usage, compare_types};

use super::hidden_types::HiddenTypes;
use super::interface::{list_withdrawn_methods, plan_interface};
use super::review::{format_encoded_path, format_size_path};
use crate::lifecycle::schema::{HiddenMembers, ModuleSchema, StorageFormats, format_field_name, has_other_keys};

/// The error is an exceeded [`StepBudget`].
type Result<T> = std::result::Result<T, Mismatch>;

/// The checks of which the property test disables one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Check {
    RetypedField,
    AddedField,
    StoredConflict,
    SuspendedWriter,
    SuspendedReader,
    SuspendedConflict,
    WrittenType,
    OwnCall,
    WithdrawnModule,
}

impl Check {
    pub(super) fn is_enabled(self) -> bool {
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
    pub can_call: bool,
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
    pub has_retained_events: bool,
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
    /// For each live module, the methods whose own work may need it. See [`withdrawn_modules`](crate::lifecycle::withdrawn_modules).
    pub withdrawn_methods: Vec<BTreeSet<String>>,
    /// The methods that may decode an argument for an earlier module as another one.
    pub reinterpreted_methods: BTreeSet<String>,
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

    fn has_open_type(&self) -> bool {
        self.0.values().any(|field| field.has_open_type)
    }
}

fn hash_type(member: &Member, budget: &mut StepBudget) -> Result<Digest> {
    let structure = member.content.map(|content| content.encode_structure(budget)).transpose()?;
    Ok(Digest::hash_parts(Domain::Module, &[&structure.unwrap_or_default()]))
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
        plan.withdrawn_methods = vec![BTreeSet::new(); live_modules.len()];
        for (prefix, layout) in &new.key_layouts {
            if has_other_keys(&formats.key_layouts, prefix, layout) {
                plan.field_scans.push(FieldScan { prefix: prefix.clone(), has_other_keys: true, is_subtype: false });
            } else if nonempty_prefixes.contains(prefix) && !change.is_unchecked(prefix) {
                plan.uncheckable_fields.push(format_field_name(prefix));
            }
        }
        return Ok(plan);
    };
    if let Some(deployed_interface) = deployed.get_interface() {
        let interface =
            plan_interface((deployed_interface, &formats.interface), new_schema, change.has_retained_events, budget)?;
        (plan.interface_changes, plan.reinterpreted_methods) = (interface.changes, interface.reinterpreted_methods);
        plan.formats.interface = interface.history;
        if let Some(change) = plan.interface_changes.first_mut().filter(|_| deployed.declared.is_none()) {
            change
                .push_str(" (the deployed module declares no types, so it may show one only as Dynamic or as a tuple)");
        }
    }
    let forward = FieldComparisons::new(deployed, new, budget)?;
    let has_conflict = forward.has_conflict(&formats.hidden_members, budget)?;
    // A scan that finds all slots empty clears the names. It cannot clear single ones, because any member may contain others.
    let mut sees_all_slots = live_modules.iter().all(|module| !module.is_suspended);
    for (&prefix, field) in &forward.0 {
        let has_other_keys = has_other_keys(&formats.key_layouts, prefix, &new.key_layouts[prefix]);
        let is_subtype = deployed.find_value_type(prefix).is_some() && field.mismatch.is_none();
        let is_open = field.closes_struct || field.has_open_type;
        let check = if deployed.key_layouts.contains_key(prefix) { Check::RetypedField } else { Check::AddedField };
        let (written, read) =
            (formats.stored_types.find_type(prefix), new.find_value_type(prefix).expect("it is declared"));
        let has_hidden_mismatch =
            written.is_some() && compare_types(written, read, Usage::Storage, budget)?.mismatch.is_some();
        let needs_scan = match is_subtype {
            true => (has_hidden_mismatch || (has_conflict && is_open)) && Check::StoredConflict.is_enabled(),
            false => check.is_enabled(),
        };
        let is_confirmed = |path| change.unchecked_fields.contains(&path);
        let is_first_rebuild = !change.live_modules[0].schema.declared.as_ref().is_some_and(|schema| schema.has_marks);
        let has_encoded_items = read.has_encoded_type(budget)?
            && (!is_confirmed(format_encoded_path(prefix))
                || (is_first_rebuild && !is_confirmed(format_size_path(prefix))));
        if has_other_keys || needs_scan || has_encoded_items {
            plan.field_scans.push(FieldScan { prefix: prefix.into(), has_other_keys, is_subtype });
        } else {
            sees_all_slots &= !is_open;
        }
        if is_subtype && change.may_have_keys(prefix) {
            plan.hidden_data
                .extend(field.hidden_members.first().map(|member| describe_hidden_member(prefix, member.name)));
        }
    }
    let is_cleared = sees_all_slots && !change.findings.has_unknown_member;
    let mut hidden = if is_cleared { HiddenMembers::default() } else { formats.hidden_members.clone() };
    hidden.is_incomplete |= change.findings.untyped.is_incomplete;
    change.findings.untyped.types.keys().for_each(|name| hidden.insert_member(name));
    plan.formats.hidden_members = hidden;
    plan_live_modules(change, has_conflict, &mut plan, budget)?;
    Ok(plan)
}

/// Adds to `plan` what depends on the modules that stay live. `has_conflict` is that of the deployed module.
fn plan_live_modules(
    change: ModuleChange,
    has_conflict: bool,
    plan: &mut UpgradePlan,
    budget: &mut StepBudget,
) -> Result<()> {
    let ModuleChange { live_modules, new, formats, .. } = change;
    let compute_types = |modules: &[LiveModule], budget: &mut StepBudget| {
        let (deployed, schemas) =
            (&live_modules[0].schema, Vec::from_iter(modules.iter().map(|module| &module.schema)));
        let may_have_keys = |prefix: &str| change.may_have_keys(prefix);
        HiddenTypes::compute_types((deployed, &formats.stored_types), new, &schemas, may_have_keys, budget)
    };
    // The deployed module can suspend during the drain of another one, so it needs its cause in any case.
    let mut types = compute_types(live_modules, budget)?;
    let may_withdraw = change.is_undo || plan.interface_changes.is_empty();
    for (index, module) in live_modules.iter().enumerate() {
        let mut cause = find_drain_cause(change, module, budget)?;
        if cause.is_none() && module.schema.declared.is_some() && Check::SuspendedConflict.is_enabled() {
            const CAUSE: &str = "a slot may hold a member that one of the modules does not read";
            cause = types.find_conflict(index, budget)?.map(|conflict| format!("{CAUSE}: {conflict}"));
            if cause.is_none()
                && has_untyped_conflict(&module.schema, new, &plan.formats.hidden_members, has_conflict, budget)?
            {
                cause = Some(CAUSE.into());
            }
        }
        let module = &LiveModule { can_call: module.can_call && Check::OwnCall.is_enabled(), ..module.clone() };
        let may_withdraw = may_withdraw && module.schema.declared.is_some();
        let methods =
            list_withdrawn_methods(module, new.declared.as_ref().expect("it is declared"), may_withdraw, budget)?;
        plan.drain_causes.push(cause.or(methods.clone().err()));
        plan.withdrawn_methods.push(methods.ok().filter(|_| Check::WithdrawnModule.is_enabled()).unwrap_or_default());
    }
    if !live_modules[0].is_suspended {
        types = compute_types(&live_modules[1..], budget)?;
    }
    plan.formats.stored_types = types.extract_history(budget)?;
    Ok(())
}

/// Returns whether `old` or `new` may fail on one of `hidden` in a slot of the other. `has_conflict` is that of the deployed module.
fn has_untyped_conflict(
    old: &ModuleSchema,
    new: &ModuleSchema,
    hidden: &HiddenMembers,
    has_conflict: bool,
    budget: &mut StepBudget,
) -> Result<bool> {
    let (forward, backward) = (FieldComparisons::new(old, new, budget)?, FieldComparisons::new(new, old, budget)?);
    Ok((has_conflict && backward.has_open_type())
        || forward.has_conflict(hidden, budget)?
        || backward.has_conflict(hidden, budget)?)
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

/// Returns why the storage types of `module`, without hidden members, cannot be live beside the declared `change.new`.
fn find_drain_cause(change: ModuleChange, module: &LiveModule, budget: &mut StepBudget) -> Result<Option<String>> {
    let (old, new) = (&module.schema, change.new);
    if let Some((prefix, _)) =
        new.key_layouts.iter().find(|(prefix, layout)| has_other_keys(&old.key_layouts, prefix, layout))
    {
        return Ok(Some(format!("the storage field `{}` has other keys", format_field_name(prefix))));
    }
    if old.declared.is_none() {
        // A module without a schema can write any field.
        let is_common = |prefix: &&String| old.key_layouts.is_empty() || old.key_layouts.contains_key(*prefix);
        let common = Vec::from_iter(new.key_layouts.keys().filter(is_common));
        let options = common.iter().filter(|prefix| !change.is_unchecked(prefix));
        let mut options =
            Vec::from_iter(options.map(|prefix| format!("--unchecked-field {}", format_field_name(prefix))));
        options.extend((common.is_empty() && module.can_set_timers && !change.is_forced).then(|| "--force".into()));
        return Ok((!options.is_empty())
            .then(|| format!("their module declares no types (`{}` lets them finish unchecked)", options.join(" "))));
    }
    let (forward, backward) = (FieldComparisons::new(old, new, budget)?, FieldComparisons::new(new, old, budget)?);
    if let Some(mismatch) = forward.describe_mismatch().filter(|_| Check::SuspendedWriter.is_enabled()) {
        return Ok(Some(format!("the module may not read what they write: {mismatch}")));
    }
    if let Some(mismatch) = backward.describe_mismatch().filter(|_| Check::SuspendedReader.is_enabled()) {
        return Ok(Some(format!("they may not read what the module writes: {mismatch}")));
    }
    Ok(None)
}

#[cfg(test)]
mod tests;
