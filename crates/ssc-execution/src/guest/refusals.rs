//! The refused calls of one transaction that its service has dropped unread.

/// The refusals of one transaction.
#[derive(Debug, Default)]
pub struct Refusals {
    pub count: u64,
    pub discarded_count: u64,
    pub first_cause: Option<String>,
}
