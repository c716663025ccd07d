//! Tail calls: a `caller` awaits a `forwarder`, which ends with a call to a `callee`.

mod beryl;
mod lifecycle;
mod replies;
mod shortcut;

use serde::Serialize;
use ssc_sdk::CallError;
use ssc_types::*;

use crate::harness::*;

/// The reply of `make_tail_call`.
type TailReply<T> = (String, Result<T, CallError>);
/// The reply of the caller.
type Forwarded<T> = Result<TailReply<T>, CallError>;

/// The first byte of the keys of the stored targets.
const TARGET_TABLE: u8 = 0x42;

impl Cluster {
    /// Lets the forwarder append `text`, and return it with the result of `method` of the callee.
    fn submit_tail_call(
        &mut self,
        [caller, forwarder, callee]: &[String; 3],
        text: &str,
        method: &str,
        arguments: impl Serialize,
    ) -> RequestId {
        self.submit_update(caller, "await_call", (forwarder, "make_tail_call", (text, callee, method, arguments)))
    }

    /// Runs rounds until the request `id` has an outcome, and returns their number. A message takes one round.
    fn count_rounds(&mut self, id: RequestId) -> u64 {
        let has_outcome = |_: &u64| {
            self.run_rounds(1);
            self.outcomes.contains_key(&id)
        };
        (1..1000).find(has_outcome).expect("the request has no outcome")
    }

    fn count_shortcut_replies(&self) -> u64 {
        self.sum_statistic(|statistics| statistics.shortcut_reply_count)
    }

    fn finish_tail_call_test(mut self) {
        self.stalled_stream = None;
        self.groups.iter_mut().for_each(|group| group.is_down = false);
        self.drain_work();
        for index in 0..self.groups.len() {
            assert_eq!(self.count_keys(index, TARGET_TABLE..TARGET_TABLE + 1), 0);
            assert_eq!(self.groups[index].statistics.suspended_bytes, 0);
        }
        self.verify_replay(0);
    }
}
