//! The checks of one storage entry and of one pending argument. The scan and the concurrent transactions share them.

use ssc_types::{CallOutcome, MethodName, RejectionReason};
use ssc_value::schema::{KeyLayout, LOG_KEY_LAYOUT, StepBudget, ValueSource, check_argument, check_retyped_value};

use super::plan::{FieldScan, ScanFindings, describe_hidden_member};
use crate::lifecycle::schema::{ModuleSchema, format_field_name};
use crate::state::outcomes::build_rejection;

const MAX_PRINTED_KEY_BYTES: usize = 64;

/// The error is the outcome of the upgrade.
pub type CheckResult = Result<(), CallOutcome>;

/// Returns the start of `key` in hexadecimal, followed by its printable ASCII characters if a part of it is text.
fn format_key(key: &[u8], layout: &KeyLayout) -> String {
    let key = &key[..key.len().min(MAX_PRINTED_KEY_BYTES)];
    let text = String::from_iter(key.iter().map(|&byte| if matches!(byte, b' '..=b'~') { byte.into() } else { '.' }));
    match layout.parts.split(',').any(|part| part == "String") {
        true => format!("0x{} ({text})", hex::encode(key)),
        false => format!("0x{}", hex::encode(key)),
    }
}

/// The two modules of an upgrade.
#[derive(Clone, Copy)]
pub struct ModulePair<'a> {
    pub deployed: &'a ModuleSchema,
    pub new: &'a ModuleSchema,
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
        let members = check_retyped_value(value_type, self.deployed.find_value_type(prefix), value, source, budget)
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
                        describe_hidden_member(prefix, &name[..name.floor_char_boundary(MAX_PRINTED_KEY_BYTES)]);
                    return Err(build_rejection(
                        RejectionReason::Conflict,
                        format!("{objection}; to deploy anyway, use `ssc deploy --force`"),
                    ));
                }
                findings.untyped.insert_member(&name, None);
            }
        }
        Ok(())
    }

    /// Checks the `argument` of a timer or a call, which `kind` names. It passes if the deployed module cannot run it either.
    /// `deployed_methods` is sorted.
    pub fn check_pending_argument(
        self,
        deployed_methods: &[MethodName],
        kind: &str,
        (method, argument): (&MethodName, &[u8]),
        budget: &mut StepBudget,
    ) -> CheckResult {
        let Some(new) = self.new.declared.as_ref().filter(|_| deployed_methods.binary_search(method).is_ok()) else {
            return Ok(());
        };
        let refuse = |cause: String| {
            let message = format!(
                "a {kind} for `{method}` could not run: {cause}; keep the signature until it has run or is cancelled"
            );
            build_rejection(RejectionReason::Conflict, message)
        };
        let describe = |mismatch: ssc_value::schema::Mismatch| refuse(mismatch.describe_at("argument"));
        budget.take_steps(deployed_methods.len() + new.methods.len()).map_err(describe)?;
        let deployed = self.deployed.declared.as_ref();
        let replaced = deployed.and_then(|schema| Some((schema, &*schema.find_method(method.as_str())?.parameters)));
        if replaced.is_some_and(|(schema, fields)| {
            check_argument(schema, fields, None, argument, ValueSource::Service, budget).is_err()
        }) {
            return budget.take_steps(0).map_err(describe);
        }
        let method = new.find_method(method.as_str()).ok_or_else(|| refuse("the module has no such method".into()))?;
        check_argument(new, &method.parameters, replaced, argument, ValueSource::Closed, budget).map_err(describe)
    }
}
