//! The checks of one storage entry and of one pending argument. The scan and the concurrent transactions share them.

use std::sync::Arc;

use ssc_types::{CallOutcome, MethodName, RejectionReason};
use ssc_value::schema::{LOG_KEY_LAYOUT, StepBudget, ValueSource, check_recorded_argument, check_retyped_value};

use super::interface::find_reinterpretation;
use super::plan::{Check, FieldScan, ScanFindings, describe_hidden_member};
use crate::lifecycle::schema::{ModuleSchema, StorageFormats, format_field_name, format_key};
use crate::lifecycle::withdrawn_modules::{accepts_argument, check_whole_argument, select_withdrawn_module};
use crate::state::outcomes::build_rejection;

const MAX_PRINTED_NAME_BYTES: usize = 64;

/// The error is the outcome of the upgrade.
pub type CheckResult = Result<(), CallOutcome>;

/// The two modules of an upgrade, and what the service remembers of earlier ones.
#[derive(Clone, Copy)]
pub struct ModulePair<'a> {
    pub deployed: &'a ModuleSchema,
    pub new: &'a ModuleSchema,
    pub formats: &'a StorageFormats,
    pub withdrawn: &'a [Arc<ModuleSchema>],
}

impl ModulePair<'_> {
    /// Checks the entry `key` of `field`. Unless `may_hide` is set, the new module must read each member that the deployed one does.
    pub fn check_entry(
        self,
        field: &FieldScan,
        (key, value): (&[u8], &[u8]),
        may_hide: bool,
        findings: &mut ScanFindings,
        budget: &mut StepBudget,
    ) -> CheckResult {
        let (prefix, key) = (&field.prefix, &key[field.prefix.len()..]);
        let refuse = |cause: String| {
            let name = format_field_name(prefix);
            let remedy = if self.deployed.declared.is_some() || field.has_other_keys {
                "change those entries first, or copy them into a new storage field"
            } else {
                "declare each stored member under its stored name (#[value(name)]), an unused field as Option<Dynamic>, and any other \
                 serde type as Encoded<T>"
            };
            let message = format!("the module cannot read the storage field `{name}`: {cause}; {remedy}");
            build_rejection(RejectionReason::IncompatibleSchema, message)
        };
        if field.has_other_keys {
            return Err(refuse("it has entries with another key type".into()));
        }
        let is_log_length = key.is_empty() && self.new.key_layouts[prefix].parts == LOG_KEY_LAYOUT;
        let Some(value_type) = self.new.find_value_type(prefix).filter(|_| !is_log_length) else { return Ok(()) };
        let source =
            if self.deployed.declared.is_some() { ValueSource::Storage } else { ValueSource::UndeclaredStorage };
        let written = self.formats.stored_types.find_type(prefix).filter(|_| Check::WrittenType.is_enabled());
        let members =
            check_retyped_value(value_type, written.or(self.deployed.find_value_type(prefix)), value, source, budget)
                .map_err(|mismatch| match key {
                [] => refuse(mismatch.to_string()),
                key => refuse(format!("at the key {}, {mismatch}", format_key(key, &self.new.key_layouts[prefix]))),
            })?;
        for (name, enters_slot) in members {
            let name = String::from_utf8_lossy(name);
            findings.has_unknown_member = true;
            // That includes a member within one that leaves its slot. The record has only the name of the outer one.
            if enters_slot {
                // The plan lists what a supertype hides. The only unknown member of an undeclared value is the variant of `#[serde(other)]`.
                if !may_hide && !field.is_subtype && source == ValueSource::Storage {
                    let objection =
                        describe_hidden_member(prefix, &name[..name.floor_char_boundary(MAX_PRINTED_NAME_BYTES)]);
                    return Err(build_rejection(
                        RejectionReason::Conflict,
                        format!("{objection}; to deploy anyway, use `ssc deploy --force`"),
                    ));
                }
                findings.untyped.insert_member(&name);
            }
        }
        Ok(())
    }

    /// Checks the argument of a timer or a call, which `kind` names and which `is_own` if the service has sent it. It passes if it
    /// cannot run before the upgrade, and does not run as another one afterwards. `checked_methods` is sorted.
    pub fn check_pending_argument(
        self,
        checked_methods: &[MethodName],
        (kind, is_own): (&str, bool),
        work @ (method, argument): (&MethodName, &[u8]),
        budget: &mut StepBudget,
    ) -> CheckResult {
        let Some(new) = self.new.declared.as_ref().filter(|_| checked_methods.binary_search(method).is_ok()) else {
            return Ok(());
        };
        let refuse = |cause: String| {
            let message = format!(
                "a {kind} for `{method}` could not run: {cause}; keep the signature until it has run or is cancelled"
            );
            build_rejection(RejectionReason::Conflict, message)
        };
        let describe = |mismatch: ssc_value::schema::Mismatch| refuse(mismatch.describe_at("argument"));
        let withdrawn_index = is_own.then(|| select_withdrawn_module(self.deployed, self.withdrawn, work, budget));
        let module = withdrawn_index.flatten().map_or(self.deployed, |index| &self.withdrawn[index]);
        let Some(old) = &module.declared else {
            // An inferred signature lacks defaults, so it excuses nothing, and only its order counts.
            check_whole_argument(None, new, work, budget).map_err(refuse)?;
            let Some((old, new_method)) = module.inferred.as_ref().zip(new.find_method(method.as_str())) else {
                return Ok(());
            };
            return match find_reinterpretation((old, &self.formats.interface), (new, new_method), budget)
                .map_err(describe)?
            {
                Some(_) => check_whole_argument(Some(old), new, work, budget).map_err(refuse),
                None => Ok(()),
            };
        };
        if !accepts_argument(old, work, budget).map_err(describe)? {
            let Some(new_method) = new.find_method(method.as_str()) else { return Ok(()) };
            let mismatch = match accepts_argument(new, work, budget).map_err(describe)? {
                true => find_reinterpretation((old, &self.formats.interface), (new, new_method), budget)
                    .map_err(describe)?,
                false => None,
            };
            return mismatch.map_or(Ok(()), |mismatch| Err(describe(mismatch)));
        }
        check_whole_argument(Some(old), new, work, budget).map_err(refuse)?;
        let Some((recorded, new_method)) =
            self.formats.interface.parameters.find_type(method.as_str()).zip(new.find_method(method.as_str()))
        else {
            return Ok(());
        };
        check_recorded_argument((new, &new_method.parameters), recorded, argument, budget).map_err(describe)
    }
}
