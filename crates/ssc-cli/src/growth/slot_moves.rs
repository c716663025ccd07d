//! Reads which group hosts each slot, and moves ranges of slots.

use std::cell::Cell;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures_util::future::try_join_all;
use indicatif::HumanBytes;
use serde::Serialize;
use ssc_client::{Client, Hops, SigningKey};
use ssc_types::{
    DEFAULT_MOVE_BYTES_PER_SECOND, GroupId, HashRange, Inspection, MoveOrder, MovePhase, MoveScope, MoveStatus, Slot,
};
use tokio::sync::Mutex;

use super::POLL_INTERVAL;
use crate::output::print_diagnostic;

pub const SLOT_COUNT: usize = 1 << Slot::BITS;
/// One order covers at most the slots of an average group divided by this. An order outlives an interrupted command.
const ORDERS_PER_GROUP: usize = 8;
/// The number of equal statuses after which a wait is reported.
const REPORTED_POLL_COUNT: u32 = 30;

#[derive(Args)]
pub struct RateArguments {
    /// The limit of the copy out of and into each group
    #[arg(long, value_name = "MIB_PER_SECOND", default_value_t = DEFAULT_MOVE_BYTES_PER_SECOND >> 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    max_rate: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SlotMove {
    pub source: GroupId,
    pub destination: GroupId,
    pub first_slot: Slot,
    pub last_slot: Slot,
}

impl SlotMove {
    pub fn get_indices(&self) -> std::ops::Range<usize> {
        usize::from(self.first_slot)..usize::from(self.last_slot) + 1
    }
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct MoveTotals {
    slot_count: usize,
    service_count: u64,
    bytes: u64,
}

impl std::fmt::Display for MoveTotals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} slots with {} services ({})", self.slot_count, self.service_count, HumanBytes(self.bytes))
    }
}

async fn wait_for_unfinished_moves(client: &Client, key: &SigningKey) -> Result<()> {
    let mut reported_move = None;
    loop {
        let list_moves = |group| client.run_inspection::<Vec<MoveStatus>>(key, group, Inspection::ListMoves);
        let Some(MoveStatus { id, source, destination, .. }) =
            client.run_in_all_groups(list_moves).await?.concat().pop()
        else {
            return Ok(());
        };
        if reported_move.replace((source, id)) != Some((source, id)) {
            print_diagnostic(format_args!("waiting for an earlier move from group {source} to group {destination}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the group of each slot, from certified routes. Services that were moved singly do not count.
pub async fn fetch_slot_hosts(client: &Client, key: &SigningKey) -> Result<Vec<GroupId>> {
    wait_for_unfinished_moves(client, key).await?;
    let mut hops = Hops::default();
    while client.wait_for_next_hop(&mut hops).await {
        let mut hosts = vec![Vec::new(); SLOT_COUNT];
        for (group, names) in (0..).zip(client.run_in_all_groups(|group| client.list_hosted_names(key, group)).await?) {
            for range in names.get_ranges() {
                let slots = range.get_slots().filter(|&slot| range.first <= HashRange::from_slots(slot, slot).first);
                slots.for_each(|slot| hosts[usize::from(slot)].push(GroupId(group)));
            }
        }
        if hosts.iter().all(|groups| groups.len() == 1) {
            return Ok(hosts.concat());
        }
    }
    bail!("some slots are between two groups; check `ssc status`, and repeat this command")
}

/// Runs `moves` concurrently, with each group in one at a time.
pub async fn run_slot_moves(
    client: &Client,
    key: &SigningKey,
    moves: &[SlotMove],
    rate: &RateArguments,
) -> Result<MoveTotals> {
    let locks = Vec::from_iter(client.get_current_registry().groups.iter().map(|_| Mutex::new(())));
    let (totals, slot_count) =
        (Cell::new(MoveTotals::default()), moves.iter().map(|entry| entry.get_indices().len()).sum::<usize>());
    let order_slot_count = SLOT_COUNT.div_ceil(locks.len() * ORDERS_PER_GROUP);
    let run_move = async |&SlotMove { source, destination, first_slot, last_slot }: &SlotMove| {
        let _first_lock = locks[source.min(destination).to_index()].lock().await;
        let _second_lock = locks[source.max(destination).to_index()].lock().await;
        // From the end, so that the slots of the source stay contiguous.
        for last in (first_slot..=last_slot).rev().step_by(order_slot_count) {
            let first = first_slot.max(last.saturating_sub(order_slot_count as Slot - 1));
            let order = MoveOrder {
                scope: MoveScope::Slots { first, last },
                destination,
                max_bytes_per_second: rate.max_rate << 20,
            };
            let status =
                run_order(client, key, source, &order).await.context("finished moves stay, so repeat this command")?;
            if let MovePhase::Failed(cause) = status.phase {
                print_diagnostic(format_args!(
                    "cannot move slots {first} to {last} from group {source} to group {destination}: {cause}"
                ));
                continue;
            }
            totals.update(|sum| MoveTotals {
                slot_count: sum.slot_count + usize::from(last - first) + 1,
                service_count: sum.service_count + status.service_count,
                bytes: sum.bytes + status.copied_bytes,
            });
            print_diagnostic(format_args!("{:3}%: moved {}", 100 * totals.get().slot_count / slot_count, totals.get()));
        }
        anyhow::Ok(())
    };
    try_join_all(moves.iter().map(run_move)).await?;
    ensure!(
        totals.get().slot_count == slot_count,
        "moved only {} of {slot_count} slots; remove the causes, and repeat this command",
        totals.get().slot_count
    );
    Ok(totals.get())
}

async fn run_order(client: &Client, key: &SigningKey, source: GroupId, order: &MoveOrder) -> Result<MoveStatus> {
    let mut poll_count = 0;
    let report_wait = |status: &MoveStatus| match status.phase {
        MovePhase::Waiting(group) => {
            poll_count += 1;
            if poll_count == REPORTED_POLL_COUNT {
                print_diagnostic(format_args!("the move out of group {source} waits for group {group}"));
            }
        }
        _ => poll_count = 0,
    };
    Ok(client.run_move(key, source, order, report_wait).await?)
}
