//! `ssc key`: the key files of users.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use ssc_client::{SigningKey, load_signing_key, save_signing_key};

use crate::delegate::{DelegateArguments, run_delegate};
use crate::output::{ExitStatus, Printer};

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create a key file with mode 0600 and print its public key
    Generate {
        /// The file to create. An existing file is an error
        file: PathBuf,
    },
    /// Print the public key of a key file
    Show {
        /// The key file
        file: PathBuf,
    },
    /// Let a device key act for an account, within a scope and until an expiry
    Delegate(DelegateArguments),
}

pub fn run_key_command(command: KeyCommand, printer: Printer) -> Result<ExitStatus> {
    let key = match command {
        KeyCommand::Generate { file } => {
            let key = SigningKey::generate();
            save_signing_key(file, &key)?;
            key
        }
        KeyCommand::Delegate(arguments) => return run_delegate(arguments, printer),
        KeyCommand::Show { file } => load_signing_key(file)?,
    };
    let public_key = key.get_public_key();
    printer.print_result(&json!({ "public_key": public_key }), public_key);
    Ok(ExitStatus::Success)
}
