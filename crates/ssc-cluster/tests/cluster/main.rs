//! Real replica processes. Started as `node run ...`, this executable is a replica.

mod disks;
mod faults;
mod fixture;
mod process;

use std::process::ExitCode;

use clap::Parser;
use libtest_mimic::{Arguments, Trial};
use ssc_cluster::run_node;
use ssc_node::NodeArguments;

#[derive(Parser)]
struct NodeCommand {
    #[command(flatten)]
    arguments: NodeArguments,
}

macro_rules! list_trials {
    ($($(#[$attribute:meta])* $module:ident::$name:ident),* $(,)?) => {
        vec![$($(#[$attribute])* Trial::test(stringify!($name), || {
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
        disks::torn_log_tail_is_cut_off,
        disks::corrupt_log_is_repaired_from_peers,
        disks::corrupt_state_files_are_repaired_from_peers,
        disks::old_disk_rejoins_before_it_votes,
        disks::state_sync_reports_progress_and_resumes_after_a_kill,
        #[cfg(target_os = "linux")]
        disks::full_disk_halts_the_replica_without_a_wrong_answer_until_space_returns,
        disks::idle_group_returns_the_space_of_a_deleted_service,
        disks::disk_memory_and_replay_stay_flat_at_a_constant_state_size,
        faults::partition_silences_a_replica_until_it_heals,
        faults::calls_cross_groups_and_survive_a_restart_of_all_processes,
        faults::updates_run_once_while_leaders_are_killed_and_paused,
        faults::partitioned_replica_declines_and_catches_up_after_healing,
        faults::group_without_quorum_is_unavailable_and_then_certifies_expiry,
        faults::wiped_replica_rejoins,
        process::signals_stop_a_node_cleanly,
        process::startup_errors_name_the_cause,
        process::key_file_is_read_after_the_earlier_process_has_exited,
        process::replicas_die_with_their_parent,
        process::bad_client_input_changes_nothing,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

fn report_error(error: ssc_node::NodeError) -> ExitCode {
    eprintln!("error: {error}");
    ExitCode::FAILURE
}
