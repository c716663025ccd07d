//! The refused calls of one transaction that its service has dropped unread.

use crate::guest::tail_reply::is_refused_tail_call;

/// The refusals of one transaction.
#[derive(Debug, Default)]
pub struct Refusals {
    pub count: u64,
    pub discarded_count: u64,
    pub first_cause: Option<String>,
}

impl Refusals {
    /// Counts a refused tail call in `reply`, which nobody receives, as dropped.
    pub fn observe_discarded_reply(&mut self, reply: &[u8]) {
        self.discarded_count += u64::from(self.count > self.discarded_count && is_refused_tail_call(reply));
    }
}
