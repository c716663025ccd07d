//! Real replica processes. Started as `node run ...`, this executable is a replica.

mod faults;
mod fixture;
mod process;

use std::process::ExitCode;

use clap::Parser;
use libtest_mimic::{Arguments, Trial};
use ssc_node::{NodeArguments, run_node};

#[derive(Parser)]
struct NodeCommand {
    #[command(flatten)]
    arguments: NodeArguments,
}

macro_rules! list_trials {
    ($($module:ident::$name:ident),* $(,)?) => {
        vec![$(Trial::test(stringify!($name), || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on($module::$name());
            Ok(())
        })),*]
    };
}

fn main() -> ExitCode {
    match std::env::args().nth(1).as_deref() {
        Some("node") => {
            let result = run_node(NodeCommand::parse_from(std::env::args().skip(2)).arguments);
            return result.map_or_else(report_error, |()| ExitCode::SUCCESS);
        }
        Some("supervise") => return process::supervise_cluster(),
        _ => {}
    }
    let trials = list_trials![
        faults::calls_cross_groups_and_survive_a_restart_of_all_processes,
        faults::updates_run_once_while_leaders_are_killed_and_paused,
        faults::partitioned_replica_declines_and_catches_up_after_healing,
        faults::group_without_quorum_is_unavailable_and_then_certifies_expiry,
        faults::wiped_replica_rejoins,
        process::signals_stop_a_node_cleanly,
        process::startup_errors_name_the_cause,
        process::replicas_die_with_their_parent,
        process::bad_client_input_changes_nothing,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

fn report_error(error: ssc_node::NodeError) -> ExitCode {
    eprintln!("error: {error}");
    ExitCode::FAILURE
}
