//! The events of one transaction.

use ssc_types::Bytes;

/// What one transaction does to the events of its service.
#[derive(Debug, Default)]
pub struct EventEffects {
    pub values: Vec<Bytes>,
    pub revokes_subscriptions: bool,
}
