//! `ssc module`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use serde::Serialize;
use serde_json::json;
use ssc_types::Digest;

use super::{print_table, report_error};
use crate::cluster::RequestArguments;
use crate::output::{ExitStatus, Printer};
use crate::project::load_module;

#[derive(Subcommand)]
pub enum ModuleCommand {
    /// List the stored modules
    List(RequestArguments),
    /// Store a module in every group and keep it, so that services can create services from it; print its digest
    Pin {
        /// A namespace that the key owns
        namespace: String,
        /// The Wasm module, or a crate directory to build
        #[arg(value_name = "MODULE")]
        module: PathBuf,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Remove a pin, so that the module is deleted once nothing uses it
    Unpin {
        /// The namespace that pinned it
        namespace: String,
        /// The digest of the module
        #[arg(value_name = "DIGEST")]
        module: Digest,
        #[command(flatten)]
        request: RequestArguments,
    },
}

/// One module in all groups.
#[derive(Default, Serialize)]
struct ModuleSummary {
    bytes: u64,
    group_count: u64,
    reference_count: u64,
    pins: BTreeSet<String>,
}

pub async fn run_module_command(command: ModuleCommand, printer: Printer) -> Result<ExitStatus> {
    report_error(run_command(command, printer).await.map(|()| ExitStatus::Success), printer)
}

async fn run_command(command: ModuleCommand, printer: Printer) -> Result<()> {
    match command {
        ModuleCommand::List(request) => {
            let mut summaries = BTreeMap::<Digest, ModuleSummary>::new();
            for module in request.create_client()?.list_modules(&request.load_key()?).await?.concat() {
                let summary = summaries.entry(module.module).or_default();
                summary.bytes = module.bytes;
                summary.group_count += 1;
                summary.reference_count += module.reference_count;
                summary.pins.extend(module.pins);
            }
            printer.print_json(&json!({ "modules": summaries }));
            let rows = summaries.into_iter().map(|(module, summary)| {
                let [bytes, group_count, reference_count] =
                    [summary.bytes, summary.group_count, summary.reference_count].map(|number| number.to_string());
                [module.to_string(), bytes, group_count, reference_count, Vec::from_iter(summary.pins).join(",")]
            });
            print_table(printer, ["MODULE", "BYTES", "GROUPS", "REFERENCES", "PINS"], rows);
        }
        ModuleCommand::Pin { namespace, module, request } => {
            let wasm = load_module(&module)?.into();
            let module = request.create_client()?.pin_module(&request.load_key()?, &namespace, wasm).await?;
            printer.print_result(&json!({ "module": module }), module);
        }
        ModuleCommand::Unpin { namespace, module, request } => {
            request.create_client()?.unpin_module(&request.load_key()?, &namespace, module).await?;
            printer.print_result(&json!({ "module": module }), format_args!("unpinned {module}"));
        }
    }
    Ok(())
}
