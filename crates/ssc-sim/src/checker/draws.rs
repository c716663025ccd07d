//! Checks that no coin is revealed early, that no draw gets a second one, and that no two draws have the same bytes.

use std::collections::BTreeSet;

use ssc_replica::PeerMessage;
use ssc_types::{Header, ReplicaDetails};

use super::{Property, Violation, require};
use crate::client::Record;
use crate::timed_waits::{WaitIntent, WaitStep};
use crate::workload::Operation;

/// `applied_header` is the newest certified header of the correct member that sends `message`.
pub fn check_coin_share(message: &PeerMessage, applied_header: Option<&Header>) -> Result<(), Violation> {
    if let (&PeerMessage::CoinShare { height, .. }, Some(header)) = (message, applied_header) {
        let certified_height = header.height;
        require!(
            height <= certified_height,
            Property::Randomness,
            "coin {height} is revealed at height {certified_height}"
        );
    }
    Ok(())
}

/// `replicas` are the running ones of a cluster that was not restored. Returns whether any draw has finished.
pub fn check_draws(records: &[Record], replicas: impl Iterator<Item = ReplicaDetails>) -> Result<bool, Violation> {
    for details in replicas {
        let (replica, count) = (details.status.replica, details.counters.reassigned_draw_count);
        require!(count == 0, Property::Randomness, "replica {replica} has given {count} draws a second coin");
    }
    let mut values = BTreeSet::new();
    for record in records {
        if let Operation::WaitStep(WaitStep { intent: WaitIntent::Draw { .. }, .. }) = record.operation
            && let Some(reply) = record.get_reply()
        {
            let is_new_value = reply.len() == 35 && reply.starts_with(&[0, 0x58, 32]) && values.insert(reply);
            require!(is_new_value, Property::Randomness, "{record:?} has no bytes, or those of another draw");
        }
    }
    Ok(!values.is_empty())
}
