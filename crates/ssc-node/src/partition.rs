//! The channel through which a local cluster partitions one of its replicas, or makes it lose packets.
//!
//! The replica's standard input and output are one end of a socket pair. Each [`Request`] follows one byte with its
//! length, which the replica echoes once it has applied the request.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use ssc_transport::{Partition, PartitionSwitch};
use ssc_types::{ReplicaId, codec};

const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
enum Request {
    SetPartition { code: u8 },
    SetPacketLoss { sender: Option<ReplicaId>, fraction_bits: u64 },
}

/// The parent's end of the channel.
pub struct PartitionControl(UnixStream);

impl PartitionControl {
    /// Gives the other end to the replica that `command` starts.
    pub fn attach_command(command: &mut Command) -> io::Result<Self> {
        let (socket, child_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
        command.arg("--enable-partitions").stdin(OwnedFd::from(child_socket.try_clone()?));
        command.stdout(OwnedFd::from(child_socket));
        Ok(Self(socket))
    }

    /// Returns when the replica has set `partition`.
    pub fn set_partition(&mut self, partition: Partition) -> io::Result<()> {
        self.send_request(&Request::SetPartition { code: partition as u8 })
    }

    /// Returns when the replica has called [`PartitionSwitch::set_packet_loss`].
    pub fn set_packet_loss(&mut self, sender: Option<ReplicaId>, fraction: f64) -> io::Result<()> {
        self.send_request(&Request::SetPacketLoss { sender, fraction_bits: fraction.to_bits() })
    }

    fn send_request(&mut self, request: &Request) -> io::Result<()> {
        let encoded = codec::encode(request);
        self.0.write_all(&[&[encoded.len() as u8], &encoded[..]].concat())?;
        self.0.read_exact(&mut [0])
    }
}

/// Starts the thread that applies the requests of the parent process.
pub(crate) fn start_partition_listener(switch: PartitionSwitch) -> io::Result<()> {
    let apply_request = move || -> io::Result<()> {
        let mut length = [0];
        io::stdin().read_exact(&mut length)?;
        let mut encoded = vec![0; usize::from(length[0])];
        io::stdin().read_exact(&mut encoded)?;
        match codec::decode(&encoded).map_err(io::Error::other)? {
            Request::SetPartition { code } => {
                switch.set_partition(Partition::from_code(code).ok_or(io::ErrorKind::InvalidData)?)?
            }
            Request::SetPacketLoss { sender, fraction_bits } => {
                switch.set_packet_loss(sender, f64::from_bits(fraction_bits))?
            }
        }
        io::stdout().write_all(&length)?;
        io::stdout().flush()
    };
    std::thread::Builder::new().name("ssc-partition".into()).spawn(move || while apply_request().is_ok() {}).map(drop)
}
