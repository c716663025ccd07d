//! Counters of the network traffic of a replica.

use serde::{Deserialize, Serialize};

/// The traffic of one kind of connection in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounters {
    /// The writes to sockets, or the reads from them. Each is at least one packet; TCP acknowledgements are not counted.
    pub packet_count: u64,
    /// Their size, with the overhead of TLS.
    pub bytes: u64,
}

impl PacketCounters {
    /// Counts one write or read of `size` bytes.
    pub fn add_packet(&mut self, size: usize) {
        self.packet_count += 1;
        self.bytes += size as u64;
    }
}

/// The traffic since the start of the process. Summed over all replicas, it counts each packet of a cluster once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficCounters {
    /// Sent to the members of the own group.
    pub to_members: PacketCounters,
    /// Sent to the replicas of other groups.
    pub to_groups: PacketCounters,
    /// Sent to clients.
    pub to_clients: PacketCounters,
    /// Received from clients.
    pub from_clients: PacketCounters,
}

impl TrafficCounters {
    /// Returns the counters with their field names.
    pub fn list_routes(mut self) -> [(&'static str, PacketCounters); 4] {
        self.list_routes_mut().map(|(name, counters)| (name, *counters))
    }

    /// As [`Self::list_routes`], for an update of the counters.
    pub fn list_routes_mut(&mut self) -> [(&'static str, &mut PacketCounters); 4] {
        let Self { to_members, to_groups, to_clients, from_clients } = self;
        [
            ("to_members", to_members),
            ("to_groups", to_groups),
            ("to_clients", to_clients),
            ("from_clients", from_clients),
        ]
    }
}
