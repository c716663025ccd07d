//! Limits per client address, in constant memory.
//!
//! An address hashes to one of a fixed number of slots, with a key that clients cannot learn. Addresses that collide
//! share their limits. An IPv6 address counts as its /64 prefix, which one subscriber usually controls.

use std::hash::{BuildHasher, RandomState};
use std::net::{AddrParseError, IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use ssc_types::FlowIndex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const SLOT_COUNT: usize = 1 << 18;
/// An idle client may send the requests of this period at once.
const BURST_NS: u64 = 1_000_000_000;
/// The memory for the bodies of all requests and responses in progress.
const BODY_BUDGET_BYTES: u32 = 256 << 20;
/// The bodies of one client may take the unused budget divided by this, so that the largest clients are refused first.
const BODY_SHARE_DIVISOR: u32 = 4;
/// The addresses hash to this many queues for conversions between JSON and CBOR.
const CONVERSION_QUEUE_COUNT: usize = 1 << 12;
/// The conversions of one address that may run or wait for a thread. Its others wait behind those of other addresses.
const MAX_CLIENT_CONVERSION_COUNT: usize = 2;

#[derive(Default)]
struct ClientUsage {
    /// The time at which all admitted requests are paid for, as in the generic cell rate algorithm.
    paid_time_ns: AtomicU64,
    connection_count: AtomicU32,
    body_bytes: AtomicU32,
}

pub(crate) struct ClientTable {
    hasher: RandomState,
    slots: Box<[ClientUsage]>,
    conversion_queues: Box<[Arc<Semaphore>]>,
    body_bytes: AtomicU32,
}

/// Counts the bytes of one body until it is dropped.
pub(crate) struct BodyPermit {
    table: Arc<ClientTable>,
    address: IpAddr,
    size_bytes: u32,
}

impl BodyPermit {
    pub(crate) fn new(table: Arc<ClientTable>, address: IpAddr) -> Self {
        Self { table, address, size_bytes: 0 }
    }

    /// Counts `size_bytes` more, and returns whether the client is still within its share.
    pub(crate) fn add_bytes(&mut self, size_bytes: u32) -> bool {
        self.size_bytes += size_bytes;
        let [client_bytes, total_bytes] =
            self.get_counters().map(|bytes| bytes.fetch_add(size_bytes, Relaxed) + size_bytes);
        client_bytes <= BODY_BUDGET_BYTES.saturating_sub(total_bytes) / BODY_SHARE_DIVISOR
    }

    fn get_counters(&self) -> [&AtomicU32; 2] {
        [&self.table.get_slot(self.address).body_bytes, &self.table.body_bytes]
    }
}

impl Drop for BodyPermit {
    fn drop(&mut self) {
        self.get_counters().into_iter().for_each(|bytes| _ = bytes.fetch_sub(self.size_bytes, Relaxed));
    }
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionPermit(Arc<ClientTable>, IpAddr);

impl ConnectionPermit {
    /// Returns the number of connections of the address, including this one.
    pub(crate) fn get_connection_count(&self) -> u32 {
        self.0.get_slot(self.1).connection_count.load(Relaxed)
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.0.get_slot(self.1).connection_count.fetch_sub(1, Relaxed);
    }
}

impl ClientTable {
    pub(crate) fn new() -> Self {
        let slots = std::iter::repeat_with(ClientUsage::default).take(SLOT_COUNT).collect();
        let create_queue = || Arc::new(Semaphore::new(MAX_CLIENT_CONVERSION_COUNT));
        let conversion_queues = std::iter::repeat_with(create_queue).take(CONVERSION_QUEUE_COUNT).collect();
        Self { hasher: RandomState::new(), slots, conversion_queues, body_bytes: AtomicU32::new(0) }
    }

    pub(crate) fn hash_address(&self, address: IpAddr) -> u64 {
        match address.to_canonical() {
            IpAddr::V4(address) => self.hasher.hash_one(address),
            IpAddr::V6(address) => self.hasher.hash_one(address.to_bits() >> 64),
        }
    }

    fn get_slot(&self, address: IpAddr) -> &ClientUsage {
        &self.slots[self.hash_address(address) as usize % SLOT_COUNT]
    }

    /// Returns whether bodies take over half of the budget, or those of `address` over half of its share.
    pub(crate) fn is_memory_scarce(&self, address: IpAddr) -> bool {
        let free_bytes = BODY_BUDGET_BYTES.saturating_sub(self.body_bytes.load(Relaxed));
        free_bytes < BODY_BUDGET_BYTES / 2
            || self.get_slot(address).body_bytes.load(Relaxed) > free_bytes / BODY_SHARE_DIVISOR / 2
    }

    /// Returns the flow in which replicas queue the requests of `address`. Flow 0 is the gateway's own.
    pub(crate) fn compute_flow(&self, address: IpAddr) -> FlowIndex {
        1 + (self.hash_address(address) % u64::from(FlowIndex::MAX)) as FlowIndex
    }

    /// Waits until `address` may pass another conversion to the threads.
    pub(crate) async fn admit_conversion(&self, address: IpAddr) -> OwnedSemaphorePermit {
        let queue = &self.conversion_queues[self.hash_address(address) as usize % CONVERSION_QUEUE_COUNT];
        queue.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Counts a request at the monotonic time `now`, or returns how long the client must wait.
    pub(crate) fn admit_request(&self, address: IpAddr, rate: NonZeroU32, now: Duration) -> Result<(), Duration> {
        let (now_ns, cost_ns) = (now.as_nanos() as u64, BURST_NS / u64::from(rate.get()));
        let compute_paid_time = |paid_time_ns: u64| paid_time_ns.max(now_ns) + cost_ns;
        let charge = |paid_time_ns| Some(compute_paid_time(paid_time_ns)).filter(|time| *time <= now_ns + BURST_NS);
        match self.get_slot(address).paid_time_ns.fetch_update(Relaxed, Relaxed, charge) {
            Ok(_) => Ok(()),
            Err(paid_time_ns) => Err(Duration::from_nanos(compute_paid_time(paid_time_ns) - now_ns - BURST_NS)),
        }
    }

    /// Returns `None` if `address` has `max_count` connections.
    pub(crate) fn admit_connection(self: &Arc<Self>, address: IpAddr, max_count: u32) -> Option<ConnectionPermit> {
        let count = &self.get_slot(address).connection_count;
        count.fetch_update(Relaxed, Relaxed, |count| (count < max_count).then_some(count + 1)).ok()?;
        Some(ConnectionPermit(self.clone(), address))
    }
}

/// Returns the last address of the chain `forwarded_for`, `peer` that is not a trusted proxy. A client can forge the
/// addresses before it.
pub(crate) fn find_client_address<'a>(
    peer: IpAddr,
    forwarded_for: impl DoubleEndedIterator<Item = &'a str>,
    trusted_proxies: &[IpAddr],
) -> IpAddr {
    let mut hops = forwarded_for.flat_map(|header| header.split(',')).rev().map(|hop| parse_hop(hop.trim()));
    let mut address = peer;
    while trusted_proxies.contains(&address.to_canonical())
        && let Some(Ok(hop)) = hops.next()
    {
        address = hop;
    }
    address
}

/// Some proxies append the port, and then enclose an IPv6 address in brackets.
fn parse_hop(hop: &str) -> Result<IpAddr, AddrParseError> {
    hop.parse().map(|address: SocketAddr| address.ip()).or_else(|_| hop.trim_matches(['[', ']']).parse())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_address_may_have_a_port() {
        let proxy = parse_address("10.0.0.1");
        for (header, expected) in [
            ("192.0.2.1:5000", "192.0.2.1"),
            ("[2001:db8::1]:80", "2001:db8::1"),
            ("[::2]", "::2"),
            ("::2, 10.0.0.1:1", "::2"),
        ] {
            assert_eq!(find_client_address(proxy, [header].into_iter(), &[proxy]), parse_address(expected));
        }
    }

    fn parse_address(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn a_client_gets_one_burst_and_then_its_rate() {
        let (table, rate) = (ClientTable::new(), NonZeroU32::new(4).unwrap());
        let admit =
            |address, time_ms| table.admit_request(parse_address(address), rate, Duration::from_millis(time_ms));
        assert!((0..4).all(|_| admit("2001:db8::1", 5000).is_ok()));
        assert_eq!(admit("2001:db8::2", 5000), Err(Duration::from_millis(250)));
        assert_eq!(admit("2001:db8::1", 5250), Ok(()));
        assert_eq!(admit("2001:db8::1", 5400), Err(Duration::from_millis(100)));
        // One of them may share the slot.
        assert!(admit("192.0.2.1", 5400).is_ok() || admit("192.0.2.2", 5400).is_ok());
    }

    #[test]
    fn clients_are_spread_over_all_flows_except_that_of_the_gateway() {
        let table = ClientTable::new();
        let addresses = (0..=u16::MAX).map(|index| IpAddr::from([0x2001, 0xdb8, index, 0, 0, 0, 0, 1]));
        let flows = std::collections::BTreeSet::from_iter(addresses.map(|address| table.compute_flow(address)));
        assert!(flows.into_iter().eq(1..=FlowIndex::MAX));
        assert_eq!(table.compute_flow(parse_address("2001:db8::1")), table.compute_flow(parse_address("2001:db8::2")));
    }

    #[test]
    fn a_closed_connection_frees_its_permit() {
        let (table, address) = (Arc::new(ClientTable::new()), parse_address("192.0.2.1"));
        let permit = table.admit_connection(address, 1);
        assert!(permit.is_some() && table.admit_connection(parse_address("::ffff:192.0.2.1"), 1).is_none());
        drop(permit);
        assert!(table.admit_connection(address, 1).is_some());
    }

    #[test]
    fn unfinished_uploads_leave_memory_for_other_clients() {
        let table = Arc::new(ClientTable::new());
        let start_upload = |index: u8, size_bytes| {
            let mut permit = BodyPermit::new(table.clone(), [192, 0, 2, index].into());
            permit.add_bytes(size_bytes).then_some(permit)
        };
        // One of two addresses may share a slot with an uploader.
        let can_upload = |size_bytes| [200, 201].into_iter().any(|index| start_upload(index, size_bytes).is_some());
        let mut uploads = Vec::from_iter((0..128).filter_map(|_| start_upload(0, 2 << 20)));
        assert!(uploads.len() == 25 && can_upload(2 << 20));
        let is_scarce = |index: u8| table.is_memory_scarce([192, 0, 2, index].into());
        assert!(is_scarce(0) && !(is_scarce(200) && is_scarce(201)));
        uploads.extend((0..12_800).filter_map(|index| start_upload((index % 100) as u8, 2 << 20)));
        assert!(can_upload(100_000) && !can_upload(2 << 20) && is_scarce(200));
        drop(uploads);
        assert_eq!(table.body_bytes.load(Relaxed), 0);
    }

    #[test]
    fn only_a_trusted_proxy_names_the_client() {
        let proxies = ["192.0.2.1", "192.0.2.2"].map(parse_address);
        for (peer, header, expected) in [
            ("192.0.2.9", "192.0.2.7", "192.0.2.9"),
            ("192.0.2.1", "192.0.2.6, 192.0.2.7, 192.0.2.2", "192.0.2.7"),
            ("192.0.2.1", "192.0.2.6, text", "192.0.2.1"),
        ] {
            let actual = find_client_address(parse_address(peer), [header].into_iter(), &proxies);
            assert_eq!(actual, parse_address(expected), "{peer} {header}");
        }
    }
}
