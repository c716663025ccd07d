//! The address at which a replica listens.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use ssc_types::Registry;

use crate::HostArguments;

/// Returns the address from `--listen` or `--listen-ip`, or else one at which the replicas of `registry` reach `public_address`.
pub(crate) fn choose_listen_address(arguments: &HostArguments, public_address: &str, registry: &Registry) -> String {
    arguments.listen.clone().unwrap_or_else(|| {
        let addresses = registry.iter_replicas().map(|(_, member)| member.address.as_str());
        let resolve_address =
            |address: &str| address.to_socket_addrs().into_iter().flatten().map(|address| address.ip()).collect();
        let ip = arguments.listen_ip.or_else(|| find_wildcard_ip(public_address, addresses, resolve_address));
        let port = public_address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        ip.zip(port).map_or_else(|| public_address.into(), |(ip, port)| SocketAddr::new(ip, port).to_string())
    })
}

/// Debian's `/etc/hosts` maps the name of a host to loopback, which hides the interface at which other hosts reach it.
/// Returns the address of all interfaces for such a name, unless all `addresses` of the cluster are loopback.
fn find_wildcard_ip<'a>(
    public_address: &str,
    addresses: impl Iterator<Item = &'a str>,
    resolve_address: impl Fn(&str) -> Vec<IpAddr>,
) -> Option<IpAddr> {
    let is_local = |ips: &[IpAddr]| ips.iter().any(IpAddr::is_loopback);
    let is_explicit = public_address.parse::<SocketAddr>().is_ok() || public_address.starts_with("localhost:");
    if is_explicit || !is_local(&resolve_address(public_address)) {
        return None;
    }
    let Some(peer_ips) = addresses.map(resolve_address).find(|ips| !is_local(ips)) else {
        tracing::warn!("{public_address} is loopback on this host; clients on other hosts need --listen-ip");
        return None;
    };
    Some(if peer_ips.iter().any(IpAddr::is_ipv6) { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_host_name_gets_all_interfaces_only_if_a_peer_is_remote() {
        let resolve_address = |address: &str| {
            let ips: &[&str] = match address {
                "own:1" | "localhost:1" | "127.0.1.1:1" => &["127.0.1.1"],
                "both:1" => &["127.0.1.1", "192.0.2.1"],
                "remote:1" => &["192.0.2.2"],
                "remote6:1" => &["2001:db8::1"],
                _ => &[],
            };
            ips.iter().map(|ip| ip.parse().unwrap()).collect()
        };
        for (own, peer, expected) in [
            ("own:1", "remote:1", Some("0.0.0.0")),
            ("both:1", "remote:1", Some("0.0.0.0")),
            ("own:1", "unknown:1", Some("0.0.0.0")),
            ("own:1", "remote6:1", Some("::")),
            ("own:1", "both:1", None),
            ("remote:1", "remote6:1", None),
            ("localhost:1", "remote:1", None),
            ("127.0.1.1:1", "remote:1", None),
        ] {
            let ip = find_wildcard_ip(own, [own, peer].into_iter(), resolve_address);
            assert_eq!(ip, expected.map(|ip| ip.parse().unwrap()), "{own} beside {peer}");
        }
    }
}
