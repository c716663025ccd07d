//! The packet loss and the round-trip times of a connection, from the counters of TCP.

use mio::net::TcpStream;

use crate::bulk_budget::RoundTripTimes;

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
    let info = read_tcp_info(socket)?;
    let lost_count = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
    Some(LossMeter { sent_count: info.tcpi_data_segs_out, lost_count })
}

#[cfg(target_os = "linux")]
pub(crate) fn read_round_trip_times(socket: &TcpStream) -> Option<RoundTripTimes> {
    let info = read_tcp_info(socket)?;
    let [shortest, smoothed] = [info.tcpi_min_rtt.min(info.tcpi_rtt), info.tcpi_rtt]
        .map(|time_us| std::time::Duration::from_micros(time_us.into()));
    Some(RoundTripTimes { shortest, smoothed })
}

#[cfg(target_os = "linux")]
fn read_tcp_info(socket: &TcpStream) -> Option<libc::tcp_info> {
    use std::os::fd::AsRawFd;

    // SAFETY: The structure holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: The socket is open, and the pointer is valid for `length` bytes during the call.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    (result == 0).then_some(info)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_round_trip_times(_: &TcpStream) -> Option<RoundTripTimes> {
    None
}

#[cfg(not(target_os = "linux"))]
fn read_counters(_: &TcpStream) -> Option<LossMeter> {
    None
}
