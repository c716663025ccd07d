//! Checks the values of an import against its module and its formats, which later upgrades trust.

use ssc_types::{StateEntry, StateError, StateRead, StateWrite};
use ssc_value::schema::{LOG_KEY_LAYOUT, StepBudget, ValueSource, check_retyped_value};

use super::schema::{ModuleSchema, StorageFormats, format_field_name, format_key};
use crate::block::context::BlockContext;
use crate::resources::cost::SCHEMA_STEP_FUEL;
use crate::state::keys::{Table, read_record};

/// Each value has its own [`StepBudget`], and its searches for variants may also take the remainder of these steps.
/// A page starts no further check after them.
const MAX_PAGE_STEP_COUNT: u64 = 1 << 28;

/// Describes the first value among `entries` that `schema` does not decode, or that has a member which `formats` lack.
pub(super) fn find_unfit_value(
    context: &mut BlockContext,
    (schema, formats): (&ModuleSchema, &StorageFormats),
    entries: &[StateEntry],
) -> Option<String> {
    let (fields, mut step_count) = (&schema.declared.as_ref()?.storage_fields, 0);
    let hidden_names = formats.stored_types.list_hidden_names();
    let is_recorded = |name: &str| {
        formats.hidden_members.is_incomplete
            || formats.hidden_members.types.contains_key(name)
            || hidden_names.contains(name)
    };
    let cause = entries.iter().find_map(|entry| {
        let StateEntry::Value { key, value } = entry else { return None };
        let field = fields[..fields.partition_point(|field| field.prefix.as_bytes() <= key)].last()?;
        let key = key.strip_prefix(field.prefix.as_bytes())?;
        let mut check_value = |value_type| {
            if step_count > MAX_PAGE_STEP_COUNT {
                return Err(format!("the values of one page take more than {MAX_PAGE_STEP_COUNT} steps to check"));
            }
            let mut budget = StepBudget::with_search_steps(MAX_PAGE_STEP_COUNT - step_count);
            let result = check_retyped_value(value_type, None, value, ValueSource::Storage, &mut budget);
            step_count += budget.get_step_count();
            result.map_err(|mismatch| mismatch.to_string())
        };
        let cause = match schema.find_value_type(&field.prefix)? {
            _ if key.is_empty() && field.key_layout.parts == LOG_KEY_LAYOUT => return None,
            value_type => match check_value(value_type) {
                Err(cause) => cause,
                Ok(members) => {
                    let name = members.into_keys().map(String::from_utf8_lossy).find(|name| !is_recorded(name))?;
                    format!(
                        "`value` has `{:.64}`, which no module of the service has declared",
                        name.escape_debug().to_string()
                    )
                }
            },
        };
        let (name, key) = (format_field_name(&field.prefix), format_key(key, &field.key_layout));
        Some(format!("in the storage field `{name}` at the key {key}, {cause}"))
    });
    context.charge_fuel(step_count * SCHEMA_STEP_FUEL);
    cause
}

/// Returns the first result of [`find_unfit_value`] for the staged service `service_id`.
pub(super) fn read_unfit_value(state: &impl StateRead, service_id: u64) -> Result<Option<String>, StateError> {
    read_record(state, &Table::UnfitImport.build_key(&[service_id]))
}

pub(super) fn write_unfit_value(state: &mut impl StateWrite, service_id: u64, cause: &str) {
    state.put_record(&Table::UnfitImport.build_key(&[service_id]), &cause, false);
}
