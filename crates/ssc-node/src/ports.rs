//! The choice of free loopback ports, without races between concurrent clusters.
//!
//! A cluster reserves a block of TCP ports by binding the UDP port with the block's first number. The reservation lasts
//! while replicas are down, needs no file, and ends with the process. The range lies below the ephemeral ports, which
//! start at 16,384 on some hosts, so no outgoing connection takes the port of a replica that is down.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

const PORT_RANGE: Range<u16> = 10_240..16_384;

/// Keeps other clusters from choosing a set of ports.
#[derive(Debug, Default)]
pub struct PortReservation(Vec<UdpSocket>);

impl PortReservation {
    /// The number of ports in a block. Its first port is a multiple of that.
    pub const BLOCK_SIZE: u16 = 32;

    /// Returns `count` free ports: consecutive ones from `base_port`, or any if it is 0.
    pub fn allocate_ports(base_port: u16, count: usize) -> io::Result<(Self, Vec<u16>)> {
        if base_port == 0 {
            return Self::choose_ports(count);
        }
        let ports = Vec::from_iter((base_port..=u16::MAX).take(count));
        if ports.len() < count {
            return Err(io::Error::other(format!("{count} ports from base port {base_port} exceed port 65535")));
        }
        match ports.iter().find(|port| !is_port_free(**port)) {
            Some(port) => Err(io::Error::other(format!("port {port} is not available; choose another base port"))),
            None => Ok((Self::reserve_ports(&ports), ports)),
        }
    }

    /// Returns the lowest `count` free ports from `base_port` that are not in `used_ports`.
    pub fn allocate_lowest_ports(base_port: u16, used_ports: &[u16], count: usize) -> io::Result<(Self, Vec<u16>)> {
        let free_ports = (base_port..=u16::MAX).filter(|port| !used_ports.contains(port) && is_port_free(*port));
        let ports = Vec::from_iter(free_ports.take(count));
        if ports.len() < count {
            return Err(io::Error::other(format!(
                "only {} of {count} ports are free from base port {base_port}",
                ports.len()
            )));
        }
        Ok((Self::reserve_ports(&ports), ports))
    }

    /// Reserves the blocks of `ports` that nobody else holds.
    pub fn reserve_ports(ports: &[u16]) -> Self {
        let ports_in_range = ports.iter().filter(|port| PORT_RANGE.contains(port));
        Self(ports_in_range.filter_map(|port| reserve_block(port - port % Self::BLOCK_SIZE)).collect())
    }

    fn choose_ports(count: usize) -> io::Result<(Self, Vec<u16>)> {
        let mut blocks = Vec::from_iter(PORT_RANGE.step_by(Self::BLOCK_SIZE.into()));
        let first_index = rand::random_range(0..blocks.len());
        blocks.rotate_left(first_index);
        let (mut reservation, mut ports) = (Self::default(), Vec::new());
        for first_port in blocks {
            let Some(socket) = reserve_block(first_port) else { continue };
            let block = first_port..first_port + Self::BLOCK_SIZE;
            if block.clone().all(is_port_free) {
                reservation.0.push(socket);
                ports.extend(block.take(count - ports.len()));
                if ports.len() == count {
                    return Ok((reservation, ports));
                }
            }
        }
        Err(io::Error::other(format!("only {} of {count} ports are free in {PORT_RANGE:?}", ports.len())))
    }
}

fn reserve_block(first_port: u16) -> Option<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()
}

/// Binds without listening, so that a copy of the socket in a concurrently forked child blocks no replica.
fn is_port_free(port: u16) -> bool {
    let bind_socket = || {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
    };
    bind_socket().is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn concurrent_allocations_are_disjoint() {
        let threads = Vec::from_iter((0..8).map(|_| std::thread::spawn(|| PortReservation::allocate_ports(0, 100))));
        let allocations = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap().unwrap()));
        assert_eq!(BTreeSet::from_iter(allocations.iter().flat_map(|(_, ports)| ports)).len(), 800);
    }

    #[test]
    fn explicit_ports_must_be_free_and_in_range() {
        let (_reservation, ports) = PortReservation::allocate_ports(0, 2).unwrap();
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, ports[1])).unwrap();
        let error = PortReservation::allocate_ports(ports[0], 2).unwrap_err().to_string();
        assert!(error.contains(&format!("port {} is not available", ports[1])), "{error}");
        assert!(PortReservation::allocate_ports(65_535, 2).unwrap_err().to_string().contains("exceed port 65535"));
    }
}
