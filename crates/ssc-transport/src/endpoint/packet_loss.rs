//! Packet loss, injected at the sockets of one endpoint.
//!
//! A socket filter drops inbound packets before TCP sees them, so retransmissions and congestion control are real. It
//! needs no privilege.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use mio::net::TcpStream;
use ssc_types::ReplicaId;

use crate::connection::Connection;
use crate::{ConnectionId, Remote};

/// By sender, the fraction of its packets that is lost. `None` stands for all replicas and clients.
pub(super) type LossFractions = Arc<Mutex<BTreeMap<Option<ReplicaId>, f64>>>;

#[derive(Default)]
pub(super) struct PacketLoss {
    pub(super) requested_fractions: LossFractions,
    /// The fractions of the sockets that have a filter.
    applied_fractions: HashMap<ConnectionId, f64>,
}

impl PacketLoss {
    /// Gives each of `connections` the filter for its remote side.
    pub(super) fn update_filters(&mut self, connections: &HashMap<ConnectionId, Connection>) {
        let fractions = self.requested_fractions.lock().expect("no holder panics");
        if fractions.is_empty() {
            return;
        }
        self.applied_fractions.retain(|id, _| connections.contains_key(id));
        for (id, connection) in connections {
            let sender = match connection.remote {
                Some(Remote::Replica(sender)) => Some(sender),
                _ => connection.dialed_replica,
            };
            let fraction =
                [None, sender].iter().filter_map(|sender| fractions.get(sender).copied()).fold(0.0, f64::max);
            if self.applied_fractions.insert(*id, fraction).unwrap_or(0.0) != fraction
                && let Err(error) = attach_loss_filter(&connection.socket, fraction)
            {
                panic!("cannot attach the socket filter that injects packet loss: {error}");
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn attach_loss_filter(socket: &TcpStream, fraction: f64) -> std::io::Result<()> {
    use libc::{BPF_ABS, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, SKF_AD_OFF, SKF_AD_RANDOM};
    use socket2::SockFilter;

    socket2::SockRef::from(socket).attach_filter(&[
        SockFilter::new((BPF_LD | BPF_ABS) as u16, 0, 0, (SKF_AD_OFF + SKF_AD_RANDOM) as u32),
        SockFilter::new((BPF_JMP | BPF_JGE) as u16, 1, 0, (fraction * f64::from(u32::MAX)) as u32),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
    ])
}

#[cfg(not(target_os = "linux"))]
fn attach_loss_filter(_: &TcpStream, _: f64) -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}
