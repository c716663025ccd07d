//! The decision whether a transaction commits.
//!
//! | End of the transaction | Effects | Outcome |
//! |---|---|---|
//! | Reply | committed | `Replied` |
//! | Error reply before the first suspension | discarded | `Replied` |
//! | Error reply after a suspension | committed | `Replied` |
//! | Suspension or tail call | committed | later |
//! | Trap, or an exceeded limit or quota | discarded | `Failed` |

use ssc_runtime::{End, Entry, Handle, WaitMode};
use ssc_types::{Bytes, CallOutcome, FailureReason};

use crate::calls::invocation::{Frame, Slots};
use crate::resources::suspension_limit::SuspendedUsage;
use crate::resources::work_limits::WorkLimits;
use crate::state::outcomes::build_failure;

/// How an invocation continues after a transaction.
pub enum Verdict {
    Commit(CallOutcome),
    Discard(CallOutcome),
    Suspend { continuation: Bytes, missing_count: u32, bytes: u64 },
}

impl Verdict {
    pub fn is_committed(&self) -> bool {
        !matches!(self, Self::Discard(_))
    }

    /// Returns the continuation, unless the invocation ends.
    pub fn get_continuation(&self) -> Option<&Bytes> {
        if let Self::Suspend { continuation, .. } = self { Some(continuation) } else { None }
    }
}

/// The facts beside the end of a transaction that decide its verdict.
pub struct VerdictInput<'a, MeasureUsage> {
    pub limits: &'a WorkLimits,
    pub frame: &'a Frame,
    pub entry: Entry<'a>,
    /// For a resumption, [`Slots::compute_bytes_without_outcomes`] before the transaction.
    pub previous_bytes: Option<u64>,
    /// It is called only for a suspension.
    pub measure_usage: MeasureUsage,
}

impl<MeasureUsage: Fn() -> SuspendedUsage> VerdictInput<'_, MeasureUsage> {
    /// Returns the verdict before any limit on storage, and marks the `slots` that a suspension awaits.
    #[inline]
    pub fn compute_verdict(&self, end: End, slots: &mut Slots) -> Verdict {
        let Frame { origin, await_count, .. } = *self.frame;
        let is_deployment = matches!(self.entry, Entry::Init | Entry::PostUpgrade);
        let discard = |reason, message| self.frame.build_discard(reason, message);
        match end {
            End::Failed { reason, message } => discard(reason, message),
            End::Replied { value, is_error: true } if is_deployment => {
                let error = value[..value.len().min(256)].escape_ascii();
                discard(FailureReason::Aborted, format!("the deployment returned the CBOR error {error}"))
            }
            End::Replied { value, is_error: true } if await_count == 0 => Verdict::Discard(CallOutcome::Replied(value)),
            End::Replied { value, .. } => Verdict::Commit(CallOutcome::Replied(value)),
            End::Suspended { .. } | End::TailCall { .. } if is_deployment => {
                discard(FailureReason::LimitExceeded, "init and post_upgrade must not await".into())
            }
            End::Suspended { .. } if u64::from(await_count) >= self.limits.max_await_count => {
                discard(FailureReason::LimitExceeded, format!("the invocation exceeds {await_count} awaits"))
            }
            End::Suspended { continuation, handles, mode } => {
                self.check_suspension(slots, continuation, &handles, mode)
            }
            End::TailCall { handle, .. } if !slots.has_untaken_call(handle) => {
                discard(FailureReason::Trapped, format!("handle {handle} is not an open call"))
            }
            // The call is dropped, so the group reports its error. The run of a scheduled timer lasts until its response.
            End::TailCall { .. } if !origin.receives_reply() && slots.get_timer_run().is_none() => {
                Verdict::Commit(CallOutcome::Replied(Bytes::new()))
            }
            End::TailCall { prefix, handle } => {
                slots.set_tail_call(handle);
                self.check_suspension(slots, prefix, &[handle], WaitMode::All)
            }
        }
    }

    /// Awaits `handles`, and applies [`SuspendedUsage::admits_suspension`].
    fn check_suspension(&self, slots: &mut Slots, continuation: Bytes, handles: &[Handle], mode: WaitMode) -> Verdict {
        let missing_count = match slots.await_handles(handles, mode) {
            Ok(missing_count) => missing_count,
            Err(handle) => {
                return self.frame.build_discard(FailureReason::Trapped, format!("handle {handle} is not open"));
            }
        };
        let outcome_bytes = slots.measure_untaken_outcomes();
        let bytes = slots.compute_bytes_without_outcomes(&continuation) + outcome_bytes;
        // An outcome is counted when it arrives, so keeping it is no growth.
        let previous_bytes = self.previous_bytes.map(|previous_bytes| previous_bytes + outcome_bytes);
        let (usage, max_bytes) = ((self.measure_usage)(), self.limits.max_suspended_bytes);
        if usage.admits_suspension(max_bytes, bytes, previous_bytes) {
            return Verdict::Suspend { continuation, missing_count, bytes };
        }
        let SuspendedUsage { total_bytes, service_bytes } = usage;
        let message = format!(
            "a suspension of {bytes} bytes exceeds the service's share of max_suspended_bytes = {max_bytes}: the \
             service uses {service_bytes} bytes and the group {total_bytes}"
        );
        self.frame.build_discard(FailureReason::LimitExceeded, message)
    }
}

impl Frame {
    /// Returns the verdict of a transaction of this invocation that has failed.
    pub fn build_discard(&self, reason: FailureReason, message: String) -> Verdict {
        Verdict::Discard(build_failure(reason, self.await_count > 0, message))
    }
}
