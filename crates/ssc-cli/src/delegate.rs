//! `ssc key delegate`: lets a device key act for an account.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use clap::Args;
use ssc_client::{DelegationFile, load_signing_key, sign_delegation};
use ssc_types::{DelegationTerms, MAX_DELEGATION_LIFETIME_MS, PublicKey, ServicePrefix, Timestamp};

use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer};

const HOUR_MS: u64 = 3_600_000;

#[derive(Args)]
pub struct DelegateArguments {
    /// The key file of the account
    account_key: PathBuf,
    /// The public key of the device
    device: PublicKey,
    /// The services that the device may call: a namespace, or the leading segments of their names
    #[arg(long, value_name = "PREFIX")]
    scope: ServicePrefix,
    /// Permit only queries and subscriptions
    #[arg(long)]
    read_only: bool,
    /// When the delegation expires
    #[arg(long, value_name = "HOURS", default_value_t = 7 * 24,
          value_parser = clap::value_parser!(u64).range(1..=MAX_DELEGATION_LIFETIME_MS / HOUR_MS))]
    lifetime_h: u64,
    /// The file for the delegation, which holds no secret. An existing file is an error
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run_delegate(arguments: DelegateArguments, printer: Printer) -> Result<ExitStatus> {
    let DelegateArguments { account_key, device, scope, read_only, lifetime_h, output, cluster } = arguments;
    device.check_order()?;
    let (key, expiry) =
        (load_signing_key(account_key)?, Timestamp::from(SystemTime::now()).add_ms(lifetime_h * HOUR_MS));
    let terms = DelegationTerms { account: key.get_public_key(), device, scope, is_read_only: read_only, expiry };
    let file = DelegationFile::from(sign_delegation(cluster.load_registry()?.cluster, &key, terms));
    (std::fs::File::create_new(&output).and_then(|output| Ok(serde_json::to_writer_pretty(output, &file)?)))
        .with_context(|| format!("cannot create {}", output.display()))?;
    printer.print_result(&file, format_args!("wrote {}", output.display()));
    Ok(ExitStatus::Success)
}
