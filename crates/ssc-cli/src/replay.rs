//! `ssc replay`: where a replica's execution differs from that of its group.

use anyhow::Result;
use ssc_node::{Divergence, ReplayArguments, ReplayReport, replay_data_directory};

use crate::output::{ExitStatus, Printer};

pub fn run_replay(arguments: ReplayArguments, printer: Printer) -> Result<ExitStatus> {
    let report = replay_data_directory(&arguments)?;
    let ReplayReport { checkpoint_height, last_height, verified_height, .. } = report;
    printer.print_json(&report);
    printer.print_text(format_args!(
        "executed blocks {} to {last_height}; the headers equal the certified ones up to height {verified_height}",
        checkpoint_height + 1
    ));
    let Some(divergence) = &report.divergence else { return Ok(ExitStatus::Success) };
    print_divergence(divergence, verified_height, printer);
    Ok(ExitStatus::Error)
}

fn print_divergence(divergence: &Divergence, verified_height: u64, printer: Printer) {
    let Divergence { height, certificate_fields, reference_fields, key_count, keys } = divergence;
    for (source, fields) in [("its certificate", certificate_fields), ("the reference", reference_fields)] {
        match fields.as_deref() {
            Some([]) => printer.print_text(format_args!("block {height} equals {source}")),
            Some(fields) => {
                printer.print_text(format_args!("block {height} differs from {source} in {}", fields.join(", ")))
            }
            None => {}
        }
    }
    if reference_fields.is_some() {
        printer.print_text(format_args!("it writes {key_count} keys differently; the first {}:", keys.len()));
    } else {
        if certificate_fields.iter().flatten().any(|field| field == "parent_header_digest") {
            let first_height = verified_height + 1;
            printer.print_text(format_args!(
                "the cause is an earlier block without a certificate, from height {first_height} on"
            ));
        }
        printer.print_text(
            "to find the key, replay this directory with --write-trace where the group's result is reproduced, and pass \
             that file as --reference",
        );
        printer.print_text(format_args!("block {height} writes {key_count} keys; the first {}:", keys.len()));
    }
    for key in keys {
        printer.print_text(match (&key.service, &key.storage_key) {
            (Some(service), Some(storage_key)) => format!("  {}: key \"{storage_key}\" of service {service}", key.key),
            (Some(service), None) => format!("  {}: the record of service {service}", key.key),
            (None, _) => format!("  {}: a record of table 0x{:.2}", key.key, key.key),
        });
        printer.print_text(format_args!("    computed:  {}", key.computed));
        if let Some(reference) = &key.reference {
            printer.print_text(format_args!("    reference: {reference}"));
        }
    }
}
