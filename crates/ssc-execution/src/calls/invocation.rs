//! An invocation that is suspended or still has open calls.
//!
//! Each handle has a slot in its invocation, so an open call needs no key of its own. The record outlives the
//! invocation until its last response has arrived, because that response releases a credit.
//!
//! An invocation that has ended with a tail call stays suspended on that call. Its continuation is the prefix of its reply.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use ssc_messaging::{Callee, CreditWait};
use ssc_runtime::{Handle, WaitMode};
use ssc_types::{Bytes, CallOutcome, Caller, Refusal, ServiceName, Timestamp};

use crate::calls::draws::Coin;
use crate::calls::shortcut::Shortcut;
use crate::calls::timed_waits::WaitSubject;
use crate::resources::cost::SLOT_OVERHEAD_BYTES;
use crate::scheduler::task::Origin;
use crate::scheduler::waits::TimerKey;
use crate::state::outcomes::measure_outcome;

/// The handle that names the blob of a continuation. The handles of slots start after it.
pub const CONTINUATION_HANDLE: Handle = 0;
const MAX_SHORT_REPLY_BYTES: usize = 22;

/// What a handle stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotState {
    /// An open call, which holds a credit.
    Call {
        callee: Callee,
        bytes: u32,
    },
    Sleep(TimerKey),
    CreditWait(CreditWait),
    /// A successful wait for credit, which holds the credit until the next transaction of the invocation.
    Reservation {
        callee: Callee,
        bytes: u32,
    },
    Outcome(CallOutcome),
    /// An outcome in a blob.
    StoredOutcome {
        bytes: u64,
    },
    Refused(Refusal),
    Ready,
    /// Nothing. The next transaction removes the slot.
    Released,
    /// A reply that needs no allocation.
    ShortReply(SmallVec<[u8; MAX_SHORT_REPLY_BYTES]>),
    /// A [`Self::Call`] whose callee has made a tail call. With a joined reply it is ready, and still holds its credit.
    ShortcutCall {
        callee: Callee,
        bytes: u32,
        shortcut: Box<Shortcut>,
    },
    /// The last slot of an invocation that has ended with the tail call of this handle.
    TailCall(Handle),
    /// The first slot of a run of a scheduled timer. It stays until the invocation ends.
    TimerRun(Box<TimerRun>),
    /// A wait for a signal or an external call, which `timer` ends like a sleep.
    TimedWait {
        timer: TimerKey,
        subject: Box<WaitSubject>,
    },
    /// A draw of random bytes, with its coin once a block has assigned one.
    Draw(Option<Box<Coin>>),
    /// The value of a draw, as a reply. The first one stays until the invocation ends, also once the guest has taken it.
    DrawnValue(Bytes),
}

/// Identifies one run of a scheduled timer, also after a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerRun {
    pub timer_name: Bytes,
    pub key: TimerKey,
}

impl From<CallOutcome> for SlotState {
    fn from(outcome: CallOutcome) -> Self {
        match outcome {
            CallOutcome::Replied(value) if value.len() <= MAX_SHORT_REPLY_BYTES => {
                Self::ShortReply(SmallVec::from_slice(&value))
            }
            outcome => Self::Outcome(outcome),
        }
    }
}

impl SlotState {
    pub fn is_ready(&self) -> bool {
        match self {
            Self::Call { .. }
            | Self::Sleep(_)
            | Self::CreditWait(_)
            | Self::TimerRun(_)
            | Self::TimedWait { .. }
            | Self::Draw(_) => false,
            Self::ShortcutCall { .. } => self.get_shortcut_reply().is_some(),
            _ => true,
        }
    }

    /// Returns whether a response, a grant of credit, a report of a worker or a signal can change this slot.
    pub fn awaits_event(&self) -> bool {
        self.get_open_call().is_some() || matches!(self, Self::CreditWait(_) | Self::TimedWait { .. })
    }

    /// Returns the key of the timer that ends this slot.
    pub fn get_timer_mut(&mut self) -> Option<&mut TimerKey> {
        if let Self::Sleep(timer) | Self::TimedWait { timer, .. } = self { Some(timer) } else { None }
    }

    /// Returns the callee and the size of a call whose response has not arrived.
    #[inline]
    pub fn get_open_call(&self) -> Option<(Callee, u32)> {
        let (Self::Call { callee, bytes } | Self::ShortcutCall { callee, bytes, .. }) = *self else { return None };
        Some((callee, bytes))
    }

    /// Returns the callee and the size of the credit that this slot holds.
    pub fn get_credit(&self) -> Option<(Callee, u32)> {
        if let Self::Reservation { callee, bytes } = *self { Some((callee, bytes)) } else { self.get_open_call() }
    }

    #[inline]
    pub fn get_shortcut(&self) -> Option<&Shortcut> {
        if let Self::ShortcutCall { shortcut, .. } = self { Some(shortcut) } else { None }
    }

    #[inline]
    pub fn get_shortcut_reply(&self) -> Option<&Bytes> {
        if let Shortcut::Reply(reply) = self.get_shortcut()? { Some(reply) } else { None }
    }

    /// Frees the data of the shortcut of a dropped slot.
    pub fn clear_shortcut(&mut self) {
        let Self::ShortcutCall { callee, bytes, ref mut shortcut } = *self else { return };
        match &mut **shortcut {
            Shortcut::Reply(reply) => *reply = Bytes::new(),
            Shortcut::Notice(_) | Shortcut::Copy(_) => *self = Self::Call { callee, bytes },
        }
    }

    fn is_call(&self) -> bool {
        self.get_open_call().is_some()
            || matches!(self, Self::Outcome(_) | Self::StoredOutcome { .. } | Self::ShortReply(_) | Self::DrawnValue(_))
    }

    /// Returns the size of the outcome in this slot, wherever it is stored.
    pub fn get_outcome_bytes(&self) -> u64 {
        match self {
            Self::Outcome(outcome) => measure_outcome(outcome),
            Self::StoredOutcome { bytes } => *bytes,
            Self::ShortReply(value) => value.len() as u64,
            Self::ShortcutCall { shortcut, .. } => shortcut.get_bytes().len() as u64,
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandleSlot {
    pub handle: Handle,
    /// Whether the suspended invocation waits for this slot.
    pub is_awaited: bool,
    /// Whether the guest has taken the result, dropped the handle or ended.
    pub is_dropped: bool,
    pub state: SlotState,
}

/// The facts about an invocation that all its transactions share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub origin: Origin,
    pub caller: Caller,
    /// The module on which the invocation started.
    pub module_id: u64,
    /// It includes a [`Lineage`](crate::state::lineage::Lineage).
    pub depth: u32,
    /// The number of its committed transactions.
    pub await_count: u32,
}

/// When and where an invocation started, for diagnostic queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    pub time: Timestamp,
    pub method_index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspension {
    pub frame: Frame,
    pub start: Start,
    /// `None` if it is in a blob.
    pub continuation: Option<Bytes>,
    /// How many more awaited slots must become ready. At 0, a resume task is queued.
    pub missing_count: u32,
    /// What the invocation counts against `max_suspended_bytes`. It grows with each outcome that arrives.
    pub bytes: u64,
}

/// The slots of an invocation, sorted by handle.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    /// Most invocations await one call, whose slot needs no allocation.
    pub entries: SmallVec<[HandleSlot; 1]>,
    /// The number of entries that are not [`SlotState::Released`] or a dropped [`SlotState::DrawnValue`].
    pub live_count: u32,
    pub last_handle: Handle,
}

impl Slots {
    pub fn push_slot(&mut self, state: SlotState, is_dropped: bool) -> Handle {
        self.last_handle += 1;
        self.live_count += 1;
        self.entries.push(HandleSlot { handle: self.last_handle, is_awaited: false, is_dropped, state });
        self.last_handle
    }

    pub fn find_slot(&mut self, handle: Handle) -> Option<&mut HandleSlot> {
        let offset = handle.checked_sub(self.entries.first()?.handle)? as usize;
        let index = match self.entries.get(offset) {
            Some(slot) if slot.handle == handle => offset,
            _ => self.entries.binary_search_by_key(&handle, |slot| slot.handle).ok()?,
        };
        Some(&mut self.entries[index])
    }

    /// Returns what these slots count against `max_suspended_bytes` together with `continuation`, beside their outcomes.
    pub fn compute_bytes_without_outcomes(&self, continuation: &[u8]) -> u64 {
        let subject_sizes = self.entries.iter().map(|slot| match &slot.state {
            SlotState::TimedWait { subject, .. } if !slot.is_dropped => subject.measure_size(),
            _ => 0,
        });
        continuation.len() as u64 + (1 + u64::from(self.live_count)) * SLOT_OVERHEAD_BYTES + subject_sizes.sum::<u64>()
    }

    /// Returns the size of the outcomes that the guest has not taken or dropped.
    pub fn measure_untaken_outcomes(&self) -> u64 {
        self.entries.iter().filter(|slot| !slot.is_dropped).map(|slot| slot.state.get_outcome_bytes()).sum()
    }

    /// Returns the size of the requests of the open external calls that earlier transactions have stored.
    pub fn measure_stored_requests(&self) -> u64 {
        let sizes = self.entries.iter().filter(|slot| !slot.is_dropped).map(|slot| match &slot.state {
            SlotState::TimedWait { subject, .. } => match &**subject {
                WaitSubject::External(call) if call.new_request.is_none() => call.request_bytes.into(),
                _ => 0,
            },
            _ => 0,
        });
        sizes.sum()
    }

    /// Returns the handle of the tail call with which the invocation has ended.
    #[inline]
    pub fn get_tail_call(&self) -> Option<Handle> {
        if let SlotState::TailCall(handle) = self.entries.last()?.state { Some(handle) } else { None }
    }

    /// Returns the run of a scheduled timer that the invocation is.
    #[inline]
    pub fn get_timer_run(&self) -> Option<&TimerRun> {
        if let SlotState::TimerRun(run) = &self.entries.first()?.state { Some(run) } else { None }
    }

    /// Returns whether the invocation has got the value of a draw.
    pub fn has_drawn_value(&self) -> bool {
        self.entries.iter().any(|slot| matches!(slot.state, SlotState::DrawnValue(_)))
    }

    /// Returns whether `handle` is a call whose outcome the guest has not taken or dropped.
    pub fn has_untaken_call(&mut self, handle: Handle) -> bool {
        self.find_slot(handle).is_some_and(|slot| !slot.is_dropped && slot.state.is_call())
    }

    /// Makes `handle` the tail call, and drops all other slots.
    pub fn set_tail_call(&mut self, handle: Handle) {
        for slot in self.entries.iter_mut().filter(|slot| slot.handle != handle && !slot.is_dropped) {
            slot.is_dropped = true;
            self.live_count -= u32::from(slot.state.get_open_call().is_none());
        }
        self.push_slot(SlotState::TailCall(handle), false);
    }

    /// Marks `handles` as awaited and returns how many must become ready, or the first handle that is not open.
    pub fn await_handles(&mut self, handles: &[Handle], mode: WaitMode) -> Result<u32, Handle> {
        let (mut missing_count, mut has_ready_slot) = (0, false);
        for &handle in handles {
            let slot = self.find_slot(handle).filter(|slot| !slot.is_dropped).ok_or(handle)?;
            if slot.state.is_ready() {
                has_ready_slot = true;
            } else if !std::mem::replace(&mut slot.is_awaited, true) {
                missing_count += 1;
            }
        }
        Ok(match mode {
            WaitMode::All => missing_count,
            WaitMode::Any => missing_count.min((!has_ready_slot).into()),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invocation {
    pub service: ServiceName,
    /// `None` once the invocation has ended.
    pub suspension: Option<Suspension>,
    pub slots: Slots,
}

impl Invocation {
    /// Sets the `state` of the slot `handle`, and returns whether that makes the invocation runnable.
    pub fn complete_slot(&mut self, handle: Handle, state: SlotState) -> bool {
        let Some(slot) = self.slots.find_slot(handle) else { return false };
        let is_awaited = state.is_ready() && std::mem::take(&mut slot.is_awaited);
        let previous_bytes = slot.state.get_outcome_bytes();
        slot.state = if slot.is_dropped { SlotState::Released } else { state };
        let outcome_bytes = slot.state.get_outcome_bytes();
        self.slots.live_count -= u32::from(slot.is_dropped);
        let Some(suspension) = &mut self.suspension else { return false };
        suspension.bytes = suspension.bytes + outcome_bytes - previous_bytes;
        if !is_awaited || suspension.missing_count == 0 {
            return false;
        }
        suspension.missing_count -= 1;
        suspension.missing_count == 0
    }

    /// Returns the module on which the invocation will resume. No code runs after a tail call.
    pub fn get_resumed_module(&self) -> Option<u64> {
        Some(self.suspension.as_ref()?.frame.module_id).filter(|_| self.slots.get_tail_call().is_none())
    }

    /// Returns what the invocation counts against `max_suspended_bytes`.
    pub fn get_suspended_bytes(&self) -> u64 {
        self.suspension.as_ref().map_or(0, |suspension| suspension.bytes)
    }

    /// Returns whether the invocation has ended and most slots are released. No quota covers those slots.
    pub fn needs_compaction(&self) -> bool {
        self.suspension.is_none() && self.slots.entries.len() > 4 * self.slots.live_count as usize
    }

    /// Returns whether nothing refers to the record any more.
    pub fn is_finished(&self) -> bool {
        self.suspension.is_none() && self.slots.live_count == 0
    }
}
