//! The command of the audit, which `scripts/audit` runs. It is an example so that `ssc` stays the only binary.

use clap::Parser;

fn main() -> anyhow::Result<()> {
    ssc_audit::run_audit(&ssc_audit::AuditOptions::parse())
}
