//! A network partition, injected at the sockets of one endpoint.
//!
//! A cut socket is neither read, written nor closed, no connection is accepted, and dials fail. So the remote side
//! observes only silence, and the keep-alive timeouts of both sides end the connection. A connection that outlives the
//! partition continues without loss, as TCP does after a retransmission.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use mio::Waker;
use ssc_types::ReplicaId;

use super::packet_loss::LossFractions;
use super::{Endpoint, schedule_flush};
use crate::Remote;

/// The connections that a partition cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Partition {
    /// There is no partition.
    None,
    /// All except those of the clients that are already connected.
    Replicas,
    /// All.
    All,
}

impl Partition {
    /// Converts the result of `partition as u8` back.
    pub fn from_code(code: u8) -> Option<Self> {
        [Self::None, Self::Replicas, Self::All].get(usize::from(code)).copied()
    }

    pub(super) fn cuts_remote(self, remote: Option<Remote>) -> bool {
        self == Self::All || (self == Self::Replicas && remote != Some(Remote::Client))
    }
}

/// Sets the partition and the packet loss of an [`Endpoint`] from another thread.
pub struct PartitionSwitch {
    code: Arc<AtomicU8>,
    loss_fractions: LossFractions,
    waker: Arc<Waker>,
}

impl PartitionSwitch {
    /// Sets the partition. It applies from the next return of [`Endpoint::wait`] on.
    pub fn set_partition(&self, partition: Partition) -> std::io::Result<()> {
        self.code.store(partition as u8, Ordering::SeqCst);
        self.waker.wake()
    }

    /// Drops `fraction` of the packets from `sender`, or from all replicas and clients if it is `None`.
    pub fn set_packet_loss(&self, sender: Option<ReplicaId>, fraction: f64) -> std::io::Result<()> {
        self.loss_fractions.lock().expect("no holder panics").insert(sender, fraction);
        self.waker.wake()
    }
}

impl Endpoint {
    /// Returns the handle with which a fault test cuts the connections of this endpoint.
    pub fn get_partition_switch(&self) -> PartitionSwitch {
        let loss_fractions = self.packet_loss.requested_fractions.clone();
        PartitionSwitch { code: self.requested_partition.clone(), loss_fractions, waker: self.waker.clone() }
    }

    pub(super) fn apply_requested_partition(&mut self) {
        let code = self.requested_partition.load(Ordering::SeqCst);
        if code == self.partition as u8 {
            return;
        }
        self.partition = Partition::from_code(code).expect("the switch stores a valid code");
        self.cut_sockets.clear();
        // Readiness is edge-triggered, so the reads and writes that the partition dropped are scheduled again.
        let mut readable_ids = Vec::new();
        for (&id, connection) in self.connections.iter_mut().filter(|(_, connection)| connection.dial.is_none()) {
            schedule_flush(id, connection, &mut self.flush_list);
            if !std::mem::replace(&mut connection.is_readable, true) {
                readable_ids.push(id);
            }
        }
        readable_ids.into_iter().for_each(|id| self.enqueue_read(id));
    }
}
