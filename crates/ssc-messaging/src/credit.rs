//! Credits: the sender-side bound on open calls.
//!
//! A call holds one credit and its size in bytes from its acceptance until its response arrives. A group's budgets
//! are divided equally among the source groups, which gives each source one *window* per callee and one per
//! destination group. A destination with little disk space lowers the latter by a [`Grant`], and such a source sets [`DiskLimits`].
//!
//! The window of a callee belongs to its name, so it also counts the open calls to a group from which the callee has moved.
//!
//! Shares within a window follow a dynamic threshold, in calls and in bytes:
//!
//! - A callee gets credit while it holds less than the unused part of the group window.
//! - A caller gets credit while it holds less than four times the unused part of the callee window.
//!
//! Heavy users therefore converge to equal shares and leave room for light users. A callee without open calls may
//! also use a reserve of a quarter of the group window. The last accepted call may exceed a byte window. A few large calls
//! exhaust a lowered window with its reserve, so it has a further one for small calls. Its destination also reserves one
//! maximal call, so the largest open call takes only a quarter of that window from the calls that fit their shares.
//!
//! The ledger is not stored. Its owner rebuilds it from the open calls in the state.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use ssc_types::{GroupId, HashRanges, MAX_PAYLOAD_BYTES, Registry, RouteTable, ServiceName};

/// A caller that is alone gets `CALLER_FACTOR / (CALLER_FACTOR + 1)` of a callee window.
const CALLER_FACTOR: u64 = 4;
/// Byte budgets are divided among at least this many sources, which bounds the backlog of one stream.
const MIN_BYTE_DIVISOR: u64 = 4;
/// Once all groups run this protocol version, the byte budgets are divided among the active groups only.
const FIRST_ACTIVE_DIVISOR_VERSION: u32 = 5;
/// The most that the last accepted call and the reserve for small calls add to a window and its quarter.
const MAX_EXCESS_BYTES: u64 = MAX_PAYLOAD_BYTES as u64 + (64 << 10);
/// A call is small if it takes at most this fraction of what its destination has still reserved.
const SMALL_CALL_DIVISOR: u64 = 16;
/// A quarter of the smallest window that a correct destination grants.
const LARGE_CALL_BYTES: u32 = 4 << 10;
/// The maps are updated in batches of this size, so that each of their cache lines is loaded once for several changes.
const MAX_PENDING_CHANGE_COUNT: usize = 2048;

/// The number of buckets of callees. The usage of a bucket decides nearly all calls without the maps.
const BUCKET_COUNT: usize = 64;

/// The destination of a call, as credits identify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Callee {
    /// The group that hosts the service.
    pub group: GroupId,
    /// The hash of the service name.
    pub name_hash: u64,
}

impl Callee {
    /// Hashes and routes `service`.
    pub fn resolve(routes: &RouteTable, service: &ServiceName) -> Self {
        let name_hash = service.compute_hash();
        Self { group: routes.route_hash(name_hash), name_hash }
    }

    fn get_bucket_index(self) -> usize {
        self.name_hash as usize % BUCKET_COUNT
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Usage {
    call_count: u64,
    bytes: u64,
}

impl Usage {
    fn add_call(&mut self, bytes: u32) {
        self.call_count += 1;
        self.bytes += u64::from(bytes);
    }

    fn remove_call(&mut self, bytes: u32) {
        assert!(self.call_count > 0 && self.bytes >= u64::from(bytes), "release of {bytes} bytes from {self:?}");
        self.call_count -= 1;
        self.bytes -= u64::from(bytes);
    }

    fn has_capacity(self, total: Self, share: Self, factor: u64) -> bool {
        share.bytes < factor * self.bytes.saturating_sub(total.bytes)
            && share.call_count < factor * self.call_count.saturating_sub(total.call_count)
    }

    /// Returns how many more calls a holder of `share` gets from this window, of which `total` is in use.
    fn count_available(self, total: Self, share: Self, factor: u64) -> u64 {
        if !self.has_capacity(total, share, factor) {
            return 0;
        }
        let threshold = factor * self.call_count.saturating_sub(total.call_count);
        threshold.saturating_sub(share.call_count).div_ceil(factor + 1)
    }
}

#[derive(Clone, Debug)]
struct Change {
    /// Its [`Callee::name_hash`].
    callee: u64,
    caller: u64,
    bytes: u32,
    is_release: bool,
}

/// The further bounds on new calls of a source that has little disk space.
#[derive(Clone, Debug, Default)]
pub struct DiskLimits {
    /// For each group, the size of the open calls from which it gets no credit.
    pub max_open_bytes: Vec<u64>,
    /// The names that get no credit.
    pub refused_callees: HashRanges,
}

/// The byte window that a destination has granted to this group.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    /// It has an effect only below [`Credits::get_full_window_bytes`].
    pub window_bytes: u64,
    /// The part that the open calls of callers take which have moved to another group.
    pub moved_caller_bytes: u64,
    /// An upper bound of the size of each of those calls. It exceeds neither their total nor a maximal call.
    pub largest_moved_call_bytes: u64,
    /// The part of the open calls that an earlier, larger window has covered. It does not count in this one.
    pub exempt_bytes: u64,
}

const FULL_GRANT: Grant =
    Grant { window_bytes: u64::MAX, moved_caller_bytes: 0, largest_moved_call_bytes: 0, exempt_bytes: 0 };

/// The credits that the open calls of one group hold. Callers are identified by a number that is never reused.
#[derive(Clone, Debug)]
pub struct Credits {
    callee_window: Usage,
    group_window: Usage,
    /// The number of parts of each byte budget.
    byte_divisor: u64,
    groups: Vec<Usage>,
    grants: Vec<Grant>,
    /// The number of open calls above [`LARGE_CALL_BYTES`], by destination and size.
    large_call_counts: BTreeMap<(GroupId, u32), u64>,
    /// The sum of `groups`.
    total: Usage,
    /// The sums of the callees with each [`Callee::get_bucket_index`].
    buckets: Box<[Usage; BUCKET_COUNT]>,
    /// By [`Callee::name_hash`].
    callees: HashMap<u64, Usage>,
    callers: HashMap<(u64, u64), Usage>,
    /// The changes that `callees` and `callers` do not reflect yet, oldest first.
    pending_changes: Vec<Change>,
    disk_limits: Option<DiskLimits>,
}

impl PartialEq for Credits {
    fn eq(&self, other: &Self) -> bool {
        self.describe_usage() == other.describe_usage()
    }
}

impl Credits {
    /// Returns all that follows from the registry and the open calls. Each block sets the grants and the disk limits.
    pub fn describe_usage(&self) -> impl std::fmt::Debug + PartialEq + use<> {
        let mut credits = self.clone();
        credits.apply_pending_changes();
        let Self {
            callee_window,
            group_window,
            byte_divisor,
            groups,
            large_call_counts,
            total,
            buckets,
            callees,
            callers,
            grants: _,
            pending_changes: _,
            disk_limits: _,
        } = credits;
        let buckets =
            Vec::from_iter(buckets.iter().copied().enumerate().filter(|(_, usage)| *usage != Usage::default()));
        let (callees, callers) = (BTreeMap::from_iter(callees), BTreeMap::from_iter(callers));
        (callee_window, group_window, byte_divisor, groups, large_call_counts, total, buckets, callees, callers)
    }

    /// Returns a ledger without open calls.
    pub fn new(registry: &Registry) -> Self {
        let (limits, group_count) = (&registry.limits, registry.groups.len() as u64);
        let active_count = registry.iter_active_groups().count() as u64;
        // A destination derives its reservation from the same divisor, and protocol version 4 counts retired groups.
        let is_activated = registry.get_protocol_version() >= FIRST_ACTIVE_DIVISOR_VERSION;
        let byte_divisor = if is_activated { active_count } else { group_count }.max(MIN_BYTE_DIVISOR);
        let divide_budget = |call_count: u64, bytes: u64| Usage {
            call_count: call_count.div_ceil(active_count),
            bytes: bytes.div_ceil(byte_divisor),
        };
        Self {
            callee_window: divide_budget(limits.callee_credit_count, limits.callee_credit_bytes),
            group_window: divide_budget(limits.group_credit_count, limits.group_credit_bytes),
            byte_divisor,
            groups: vec![Usage::default(); registry.groups.len()],
            grants: vec![FULL_GRANT; registry.groups.len()],
            large_call_counts: BTreeMap::new(),
            total: Usage::default(),
            buckets: Box::new([Usage::default(); _]),
            callees: HashMap::default(),
            callers: HashMap::default(),
            pending_changes: Vec::new(),
            disk_limits: None,
        }
    }

    /// Divides the budgets among the groups of `registry`. Open calls keep their credits, even beyond a smaller window.
    pub fn apply_registry(&mut self, registry: &Registry) {
        let Self { callee_window, group_window, byte_divisor, .. } = Self::new(registry);
        (self.callee_window, self.group_window, self.byte_divisor) = (callee_window, group_window, byte_divisor);
        self.groups.resize(registry.groups.len(), Usage::default());
        self.grants.resize(registry.groups.len(), FULL_GRANT);
    }

    /// Returns the byte window for each destination that has granted no smaller one.
    pub fn get_full_window_bytes(&self) -> u64 {
        self.group_window.bytes
    }

    /// Returns the part of a budget of `total_bytes` that each source group gets.
    pub fn divide_among_sources(&self, total_bytes: u64) -> u64 {
        total_bytes.div_ceil(self.count_budget_parts())
    }

    /// Returns the divisor of [`Self::divide_among_sources`].
    pub fn count_budget_parts(&self) -> u64 {
        self.byte_divisor
    }

    /// Returns the size that the open calls to one destination can reach under a grant of `window_bytes`.
    pub fn compute_max_open_bytes(&self, window_bytes: u64) -> u64 {
        let window_bytes = window_bytes.min(self.group_window.bytes);
        window_bytes + window_bytes / 4 + MAX_EXCESS_BYTES
    }

    /// Replaces the grant of `destination`. Open calls keep their credits, even beyond a smaller window.
    pub fn set_grant(&mut self, destination: GroupId, grant: Grant) {
        self.grants[destination.to_index()] = grant;
    }

    /// Returns the window for `destination`, and the part of it that is in use.
    #[inline]
    fn get_group_window(&self, destination: GroupId) -> (Usage, Usage) {
        let (usage, grant) = (self.groups[destination.to_index()], self.grants[destination.to_index()]);
        (
            Usage { bytes: self.group_window.bytes.min(grant.window_bytes), ..self.group_window },
            Usage { bytes: (usage.bytes + grant.moved_caller_bytes).saturating_sub(grant.exempt_bytes), ..usage },
        )
    }

    /// Replaces the limits, which must cover all groups.
    pub fn set_disk_limits(&mut self, disk_limits: Option<DiskLimits>) {
        self.disk_limits = disk_limits;
    }

    /// Returns whether [`Self::count_available`] is positive.
    #[inline]
    pub fn has_credit(&mut self, callee: Callee, caller: u64) -> bool {
        // A bucket bounds the usages of its callees and their callers.
        let ((group_window, group_usage), bound) =
            (self.get_group_window(callee.group), self.buckets[callee.get_bucket_index()]);
        (self.disk_limits.is_none()
            && group_window.has_capacity(group_usage, bound, 1)
            && self.callee_window.has_capacity(bound, bound, CALLER_FACTOR))
            || self.count_available(callee, caller) > 0
    }

    /// Returns whether a call of `bytes` from `caller` to `callee` is accepted.
    #[inline]
    pub fn accepts_call(&mut self, callee: Callee, caller: u64, bytes: u32) -> bool {
        self.has_credit(callee, caller)
            || self.has_small_call_reserve(callee, bytes)
            || self.has_share_beside_largest_call(callee, caller, bytes)
    }

    /// Returns whether the whole call fits the share of `callee`, if the largest open call counts as a quarter of a lowered window.
    fn has_share_beside_largest_call(&mut self, callee: Callee, caller: u64, bytes: u32) -> bool {
        let (window, mut usage) = self.get_group_window(callee.group);
        if window.bytes == self.group_window.bytes || self.is_refused_by_disk_limits(callee) {
            return false;
        }
        let mut large_calls = self.large_call_counts.range((callee.group, 0)..=(callee.group, u32::MAX));
        let largest_bytes = large_calls.next_back().map_or(0, |((_, bytes), _)| u64::from(*bytes));
        let moved_bytes = self.grants[callee.group.to_index()].largest_moved_call_bytes;
        let discount_bytes = largest_bytes.max(moved_bytes).saturating_sub(window.bytes / 4);
        usage.bytes = usage.bytes.saturating_sub(discount_bytes) + u64::from(bytes);
        self.apply_pending_changes();
        let callee_usage = self.callees.get(&callee.name_hash).copied().unwrap_or_default();
        let caller_usage = self.callers.get(&(callee.name_hash, caller)).copied().unwrap_or_default();
        window.has_capacity(usage, callee_usage, 1)
            && self.callee_window.has_capacity(callee_usage, caller_usage, CALLER_FACTOR)
    }

    fn has_small_call_reserve(&mut self, callee: Callee, bytes: u32) -> bool {
        let (window, usage) = self.get_group_window(callee.group);
        self.apply_pending_changes();
        window.bytes < self.group_window.bytes
            && !self.callees.contains_key(&callee.name_hash)
            && !self.is_refused_by_disk_limits(callee)
            && usage.call_count < window.call_count
            && usage.bytes + SMALL_CALL_DIVISOR * u64::from(bytes) <= self.compute_max_open_bytes(window.bytes)
    }

    fn is_refused_by_disk_limits(&self, callee: Callee) -> bool {
        self.disk_limits.as_ref().is_some_and(|DiskLimits { max_open_bytes, refused_callees }| {
            self.get_open_bytes(callee.group) >= max_open_bytes[callee.group.to_index()]
                || refused_callees.contains_hash(callee.name_hash)
        })
    }

    /// Returns how many calls of negligible size `caller` may make to `callee` now.
    pub fn count_available(&mut self, callee: Callee, caller: u64) -> u64 {
        let (group_window, group_usage) = self.get_group_window(callee.group);
        if self.is_refused_by_disk_limits(callee) {
            return 0;
        }
        self.apply_pending_changes();
        let callee_usage = self.callees.get(&callee.name_hash).copied().unwrap_or_default();
        let mut group_credit = group_window.count_available(group_usage, callee_usage, 1);
        let caller_usage = if callee_usage.call_count == 0 {
            let has_reserve = 4 * group_usage.call_count < 5 * group_window.call_count
                && 4 * group_usage.bytes < 5 * group_window.bytes;
            group_credit = group_credit.max(has_reserve.into());
            Usage::default()
        } else {
            self.callers.get(&(callee.name_hash, caller)).copied().unwrap_or_default()
        };
        group_credit.min(self.callee_window.count_available(callee_usage, caller_usage, CALLER_FACTOR))
    }

    /// Returns whether a caller without open calls may call `callee` now.
    pub fn has_credit_for_new_caller(&mut self, callee: Callee) -> bool {
        self.has_credit(callee, u64::MAX)
    }

    /// Records an open call of `bytes`, without checking [`Self::count_available`].
    #[inline]
    pub fn acquire_credit(&mut self, callee: Callee, caller: u64, bytes: u32) {
        self.groups[callee.group.to_index()].add_call(bytes);
        self.total.add_call(bytes);
        self.buckets[callee.get_bucket_index()].add_call(bytes);
        if bytes > LARGE_CALL_BYTES {
            *self.large_call_counts.entry((callee.group, bytes)).or_default() += 1;
        }
        self.push_change(Change { callee: callee.name_hash, caller, bytes, is_release: false });
    }

    /// Reverses [`Self::acquire_credit`].
    #[inline]
    pub fn release_credit(&mut self, callee: Callee, caller: u64, bytes: u32) {
        self.groups[callee.group.to_index()].remove_call(bytes);
        self.total.remove_call(bytes);
        self.buckets[callee.get_bucket_index()].remove_call(bytes);
        if bytes > LARGE_CALL_BYTES
            && let Some(count @ 2..) = self.large_call_counts.remove(&(callee.group, bytes))
        {
            self.large_call_counts.insert((callee.group, bytes), count - 1);
        }
        self.push_change(Change { callee: callee.name_hash, caller, bytes, is_release: true });
    }

    #[inline]
    fn push_change(&mut self, change: Change) {
        if self.pending_changes.len() == MAX_PENDING_CHANGE_COUNT {
            self.apply_pending_changes();
        }
        self.pending_changes.push(change);
    }

    fn apply_pending_changes(&mut self) {
        for Change { callee, caller, bytes, is_release } in self.pending_changes.drain(..) {
            if is_release {
                remove_call(&mut self.callees, callee, bytes);
                remove_call(&mut self.callers, (callee, caller), bytes);
            } else {
                self.callees.entry(callee).or_default().add_call(bytes);
                self.callers.entry((callee, caller)).or_default().add_call(bytes);
            }
        }
    }

    /// Returns the name hashes of the callees for which each caller holds a credit.
    pub fn list_callees_by_caller(&mut self) -> BTreeMap<u64, BTreeSet<u64>> {
        self.apply_pending_changes();
        let mut callees = BTreeMap::<_, BTreeSet<_>>::new();
        self.callers.keys().for_each(|(callee, caller)| _ = callees.entry(*caller).or_default().insert(*callee));
        callees
    }

    /// Returns the size of the open calls to `group`, including those of moved callers, and without the exempt ones.
    pub fn get_open_bytes(&self, group: GroupId) -> u64 {
        self.get_group_window(group).1.bytes
    }

    /// Returns the size of the open calls.
    pub fn compute_open_bytes(&self) -> u64 {
        self.total.bytes
    }

    /// Returns the number of credits in use.
    pub fn count_open_calls(&self) -> u64 {
        self.total.call_count
    }
}

fn remove_call<K: Hash + Eq>(usages: &mut HashMap<K, Usage>, key: K, bytes: u32) {
    let Entry::Occupied(mut entry) = usages.entry(key) else {
        panic!("release of a credit of {bytes} bytes that was not acquired");
    };
    entry.get_mut().remove_call(bytes);
    if entry.get().call_count == 0 {
        entry.remove();
    }
}
