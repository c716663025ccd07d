//! The channel through which a local cluster partitions one of its replicas.
//!
//! The replica's standard input and output are one end of a socket pair. Each request is one byte, a [`Partition`],
//! and the replica echoes it once it is set.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use ssc_transport::{Partition, PartitionSwitch};

const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(30);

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
        self.0.write_all(&[partition as u8])?;
        self.0.read_exact(&mut [0])
    }
}

/// Starts the thread that applies the requests of the parent process.
pub(crate) fn start_partition_listener(switch: PartitionSwitch) -> io::Result<()> {
    let apply_request = move || -> io::Result<()> {
        let mut code = [0];
        io::stdin().read_exact(&mut code)?;
        switch.set_partition(Partition::from_code(code[0]).ok_or(io::ErrorKind::InvalidData)?)?;
        io::stdout().write_all(&code)?;
        io::stdout().flush()
    };
    std::thread::Builder::new().name("ssc-partition".into()).spawn(move || while apply_request().is_ok() {}).map(drop)
}
