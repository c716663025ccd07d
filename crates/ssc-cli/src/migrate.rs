//! `ssc migrate`: converts the data directories of protocol version 1 or 2.

use anyhow::Result;
use serde_json::json;
use ssc_migration::{MigrateArguments, Outcome, migrate_host};

use crate::output::{ExitStatus, Printer, print_diagnostic};

pub fn run_migrate(arguments: MigrateArguments, printer: Printer) -> Result<ExitStatus> {
    let outcomes = migrate_host(&arguments, &print_diagnostic)?;
    for (id, outcome) in &outcomes {
        printer.print_text(match outcome {
            Outcome::Unchanged => format!("replica {id}: unchanged"),
            Outcome::Converted(checkpoint) => {
                format!("replica {id}: converted to checkpoint {} at height {}", checkpoint.root, checkpoint.height)
            }
            Outcome::NeedsSync => format!("replica {id}: fetches the state from its group when it starts"),
            Outcome::Restored => format!("replica {id}: restored to the old version"),
        });
    }
    let replicas = serde_json::Map::from_iter(outcomes.iter().map(|(id, outcome)| (id.to_string(), json!(outcome))));
    printer.print_json(&json!({ "replicas": replicas }));
    Ok(ExitStatus::Success)
}
