//! `ssc registry limits` and `ssc registry set-limits`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde_json::{Map, json};
use ssc_types::{Limits, RegistryChange};

use super::session::Session;
use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer};

/// Parses `NAME=VALUE`. The value of a limit in bytes may have a unit.
pub fn parse_assignment(text: &str) -> Result<(String, u64), String> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    let value = if name.ends_with("_bytes") {
        parse_size::parse_size(value).map_err(|error| format!("expected a size such as 1048576 or 64GiB: {error}"))?
    } else {
        value.parse().map_err(|error| format!("expected an integer without a unit: {error}"))?
    };
    Ok((name.into(), value))
}

/// Returns a change for each of `assignments` that differs from `limits`.
pub fn build_changes(limits: &Limits, assignments: Vec<(String, u64)>) -> Result<Vec<RegistryChange>> {
    let (mut names, mut changes) = (BTreeSet::new(), Vec::new());
    for (name, value) in assignments {
        ensure!(names.insert(name.clone()), "the limit {name:?} is given more than once");
        if !limits.iter_values().any(|(definition, current)| definition.name == name && current == value) {
            changes.push(RegistryChange::SetLimit { name, value });
        }
    }
    Ok(changes)
}

pub async fn show_limits(cluster: &ClusterArguments, printer: Printer) -> Result<ExitStatus> {
    let mut limits = Map::new();
    for (definition, value) in Session::connect(cluster).await?.get_registry().limits.iter_values() {
        printer.print_text(format_args!("{:<36} {value:>17}  {}", definition.name, definition.mutability));
        limits.insert(definition.name.into(), json!({ "value": value, "mutability": definition.mutability }));
    }
    printer.print_json(&json!({ "limits": limits }));
    Ok(ExitStatus::Success)
}
