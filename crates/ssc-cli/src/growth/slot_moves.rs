//! Runs the moves of `ssc cluster grow` and `ssc cluster rebalance`, and shows their progress.

use anyhow::{Context, Result, ensure};
use clap::Args;
use ssc_balancer::{MoveProgress, MoveTotals, SlotMove, list_unfinished_moves, run_slot_moves};
use ssc_client::{Client, SigningKey};
use ssc_types::{DEFAULT_MOVE_BYTES_PER_SECOND, MoveStatus};

use super::POLL_INTERVAL;
use crate::output::print_diagnostic;

#[derive(Args)]
pub struct RateArguments {
    /// The limit of the copy out of and into each group
    #[arg(long, value_name = "MIB_PER_SECOND", default_value_t = DEFAULT_MOVE_BYTES_PER_SECOND >> 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    max_rate: u64,
}

impl RateArguments {
    pub fn get_bytes_per_s(&self) -> u64 {
        self.max_rate << 20
    }
}

/// Waits for the moves that are in progress at the call. Later ones may leave no instant without a move.
pub async fn wait_for_unfinished_moves(client: &Client, key: &SigningKey) -> Result<()> {
    for earlier_move in list_unfinished_moves(client, key).await? {
        let MoveStatus { source, destination, .. } = earlier_move;
        print_diagnostic(format_args!("waiting for an earlier move from group {source} to group {destination}"));
        while list_unfinished_moves(client, key).await?.iter().any(|status| status.is_same_move(&earlier_move)) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Runs `moves`, and fails unless all of them finish.
pub async fn complete_slot_moves(
    client: &Client,
    key: &SigningKey,
    moves: &[SlotMove],
    rate: &RateArguments,
) -> Result<MoveTotals> {
    let slot_count: usize = moves.iter().map(|entry| entry.get_indices().len()).sum();
    let print_progress = |progress| match progress {
        MoveProgress::Moved(totals) => {
            print_diagnostic(format_args!("{:3}%: {progress}", 100 * totals.slot_count / slot_count))
        }
        _ => print_diagnostic(progress),
    };
    let totals = run_slot_moves(client, key, moves, rate.get_bytes_per_s(), print_progress).await;
    let totals = totals.context("finished moves stay, so repeat this command")?;
    ensure!(
        totals.slot_count == slot_count,
        "moved only {} of {slot_count} slots; remove the causes, and repeat this command",
        totals.slot_count
    );
    Ok(totals)
}
