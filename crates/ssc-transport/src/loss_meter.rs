//! The packet loss of a connection, from the counters of TCP.

use mio::net::TcpStream;

/// The counters at the last measurement. They wrap around.
#[derive(Clone, Copy, Default)]
pub(crate) struct LossMeter {
    sent_count: u32,
    lost_count: u32,
}

impl LossMeter {
    /// Returns by how much the counts of sent and of lost packets of `socket` have changed since the last call.
    pub(crate) fn poll_counts(&mut self, socket: &TcpStream) -> (u32, i32) {
        let Some(current) = read_counters(socket) else { return (0, 0) };
        let previous = std::mem::replace(self, current);
        let lost_count = current.lost_count.wrapping_sub(previous.lost_count).cast_signed();
        (current.sent_count.wrapping_sub(previous.sent_count), lost_count)
    }
}

/// A retransmission that the peer reports as a duplicate shows a delay, and no loss.
#[cfg(target_os = "linux")]
fn read_counters(socket: &TcpStream) -> Option<LossMeter> {
    use std::os::fd::AsRawFd;

    // SAFETY: The structure holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: The socket is open, and the pointer is valid for `length` bytes during the call.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    let lost_count = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
    (result == 0).then_some(LossMeter { sent_count: info.tcpi_data_segs_out, lost_count })
}

#[cfg(not(target_os = "linux"))]
fn read_counters(_: &TcpStream) -> Option<LossMeter> {
    None
}
