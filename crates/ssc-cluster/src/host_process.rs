//! `ssc node run`.

use std::time::Duration;

use ssc_node::{
    NodeArguments, NodeError, ensure_initialized, exit_with_parent, flush_log, initialize_logging, is_log_format_json,
    run_replica_process,
};

use crate::supervisor::supervise_replicas;

/// How long the caller has for its last output, which blocks if that stream is full.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs one replica, or a process for each replica of the host, until SIGINT or SIGTERM, and blocks meanwhile. The
/// process exits at the latest 3 s after this returns.
///
/// Logs go to standard error, filtered by `SSC_LOG` (such as `info,ssc_transport=debug`), unless the caller has
/// installed a subscriber. With `SSC_LOG_FORMAT=json`, the returned error is also logged.
pub fn run_node(arguments: NodeArguments) -> Result<(), NodeError> {
    initialize_logging(arguments.host.replica)?;
    let result = run_replicas(arguments);
    if let Err(error) = &result
        && is_log_format_json()
    {
        tracing::error!("{error}");
    }
    flush_log();
    let exit_code = i32::from(result.is_err());
    let _ = std::thread::Builder::new().name("ssc-exit".into()).spawn(move || {
        std::thread::sleep(EXIT_TIMEOUT);
        std::process::exit(exit_code)
    });
    result
}

fn run_replicas(arguments: NodeArguments) -> Result<(), NodeError> {
    if let Some(parent_pid) = arguments.parent_pid.filter(|_| !ssc_node::is_trial_process()) {
        exit_with_parent(parent_pid).map_err(|cause| NodeError::from_system("follow the parent process", cause))?;
    }
    ensure_initialized(&arguments.cluster)?;
    match arguments.host.replica {
        Some(id) => run_replica_process(arguments, id),
        None => supervise_replicas(&arguments),
    }
}
