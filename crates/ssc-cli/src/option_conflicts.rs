//! Refuses an option that has no effect beside another one.
//!
//! The relations of clap do not cover these pairs: `conflicts_with` also counts environment variables, and `requires` does
//! not apply if the required option conflicts with one that is present.

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{ArgMatches, Error};

/// Each entry applies to all commands that have both options.
const CONFLICTS: [(&str, &[&str]); 5] = [
    ("anonymous", &["key", "delegation"]),
    ("base_port", &["cluster"]),
    ("coordinator", &["local", "replacement"]),
    (
        "key",
        &[
            "cache_bytes",
            "data_dir",
            "hot_group_cores",
            "hot_group_replicas",
            "keep_data",
            "read_latency_us",
            "sync_bytes_per_s",
        ],
    ),
    ("propose", &["deal", "dry_run"]),
];

pub fn check_conflicts(matches: &ArgMatches) -> Result<(), Error> {
    if let Some((_, matches)) = matches.subcommand() {
        return check_conflicts(matches);
    }
    let is_present =
        |name: &str| matches.ids().any(|id| id == name) && matches.value_source(name) == Some(ValueSource::CommandLine);
    for (name, other_names) in CONFLICTS.into_iter().filter(|(name, _)| is_present(name)) {
        if let Some(other_name) = other_names.iter().find(|other_name| is_present(other_name)) {
            let message = format!("the argument '--{name}' cannot be used with '--{other_name}'\n");
            return Err(Error::raw(ErrorKind::ArgumentConflict, message.replace('_', "-")));
        }
    }
    Ok(())
}
