//! Moves ranges of slots.

use std::cell::RefCell;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use indicatif::HumanBytes;
use serde::Serialize;
use ssc_client::{Client, ManagementError, ReplyError, SigningKey};
use ssc_types::{GroupId, Inspection, MoveOrder, MovePhase, MoveScope, MoveStatus, RejectionReason, Slot};

use crate::slots::{SLOT_COUNT, SlotMove};

/// One order covers at most the slots of an average group divided by this. An order outlives an interrupted command, and
/// its services pause together.
const ORDERS_PER_GROUP: usize = 8;
/// The number of equal statuses after which a wait is reported.
const REPORTED_POLL_COUNT: u32 = 30;
/// How often an order that conflicts with another move is repeated.
const CONFLICT_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// What has moved.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct MoveTotals {
    /// The number of slots.
    pub slot_count: usize,
    /// The number of services.
    pub service_count: u64,
    /// The size of the copies.
    pub bytes: u64,
}

impl fmt::Display for MoveTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} slots with {} services ({})", self.slot_count, self.service_count, HumanBytes(self.bytes))
    }
}

/// An event of [`run_slot_moves`].
#[derive(Clone, Debug)]
pub enum MoveProgress {
    /// A part of a move has finished. The totals include all earlier parts.
    Moved(MoveTotals),
    /// A part of a move has waited for this group for some seconds.
    Waiting(SlotMove, GroupId),
    /// A part of a move has failed with this cause.
    Failed(SlotMove, String),
}

impl fmt::Display for MoveProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Moved(totals) => write!(formatter, "moved {totals}"),
            Self::Waiting(slots, group) => {
                write!(formatter, "the move out of group {} waits for group {group}", slots.source)
            }
            Self::Failed(slots, cause) => write!(formatter, "cannot move {slots}: {cause}"),
        }
    }
}

/// Runs `order` once the moves that it conflicts with, such as that of an owner, have ended.
async fn run_order(
    client: &Client,
    key: &SigningKey,
    source: GroupId,
    order: &MoveOrder,
    mut observe: impl FnMut(&MoveStatus),
) -> Result<MoveStatus> {
    let mut may_conflict = true;
    loop {
        match client.run_move(key, source, order, &mut observe).await {
            Err(ManagementError::Reply(ReplyError::Rejected(rejection)))
                if rejection.reason == RejectionReason::Conflict && may_conflict =>
            {
                let moves: Vec<MoveStatus> = client.run_inspection(key, source, Inspection::ListMoves).await?;
                moves.iter().take(1).for_each(&mut observe);
                may_conflict = !moves.is_empty();
                tokio::time::sleep(CONFLICT_RETRY_INTERVAL).await;
            }
            result => return Ok(result?),
        }
    }
}

/// Runs `moves` concurrently, with each group in one at a time. A move that fails is reported, and is no error.
pub async fn run_slot_moves(
    client: &Client,
    key: &SigningKey,
    moves: &[SlotMove],
    max_bytes_per_second: u64,
    report_progress: impl Fn(MoveProgress),
) -> Result<MoveTotals> {
    let locks = Vec::from_iter(client.get_current_registry().groups.iter().map(|_| tokio::sync::Mutex::new(())));
    let totals = RefCell::new(MoveTotals::default());
    let order_slot_count = SLOT_COUNT.div_ceil(locks.len() * ORDERS_PER_GROUP);
    let run_move = async |slots: SlotMove| {
        let SlotMove { source, destination, first_slot, last_slot } = slots;
        let _first_lock = locks[source.min(destination).to_index()].lock().await;
        let _second_lock = locks[source.max(destination).to_index()].lock().await;
        // From the end, so that the slots of the source stay contiguous.
        for last in (first_slot..=last_slot).rev().step_by(order_slot_count) {
            let first = first_slot.max(last.saturating_sub(order_slot_count as Slot - 1));
            let order = MoveOrder { scope: MoveScope::Slots { first, last }, destination, max_bytes_per_second };
            let (part, mut poll_count) = (SlotMove { first_slot: first, last_slot: last, ..slots }, 0);
            let report_wait = |status: &MoveStatus| match status.phase {
                MovePhase::Waiting(group) => {
                    poll_count += 1;
                    if poll_count == REPORTED_POLL_COUNT {
                        report_progress(MoveProgress::Waiting(part, group));
                    }
                }
                _ => poll_count = 0,
            };
            let status = run_order(client, key, source, &order, report_wait).await?;
            if let MovePhase::Failed(cause) = status.phase {
                report_progress(MoveProgress::Failed(part, cause));
                continue;
            }
            let mut totals = totals.borrow_mut();
            totals.slot_count += part.get_indices().len();
            totals.service_count += status.service_count;
            totals.bytes += status.copied_bytes;
            report_progress(MoveProgress::Moved(*totals));
        }
        anyhow::Ok(())
    };
    try_join_all(moves.iter().copied().map(run_move)).await?;
    Ok(totals.into_inner())
}
