//! Draws of random bytes: slots that wait for a threshold coin.
//!
//! **Invariant: a draw is assigned one coin, and ends only with its value.** Members reveal a coin once the block that has
//! assigned it is certified. Whoever could then get the draw another coin could choose between two values. So a draw has no
//! timeout, and neither a handover nor a handoff happens while it has a coin. Only a restore, which loses the key, replaces one.
//!
//! The slot is the only stored record of a draw. [`Draws`] is an index in memory that follows from the slots.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_crypto::CoinId;
use ssc_runtime::Handle;
use ssc_types::{Height, PublicKey};

use crate::calls::timed_waits::SlotAddress;
use crate::scheduler::task::InvocationKey;

/// The number of coins of a group that its members reveal at a time.
pub const MAX_PENDING_COIN_COUNT: usize = 8;

/// The coin of all draws that one block has assigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Coin {
    /// The height of that block. No share may leave a member before its certificate.
    pub height: Height,
    /// It hashes the cluster, the group, the epoch and that block.
    pub id: CoinId,
    /// The group key of that epoch.
    pub key: PublicKey,
}

/// The service ID and the slot of a draw.
pub type DrawAddress = (u64, SlotAddress);

fn build_first_address(service_id: u64, invocation_id: u64) -> DrawAddress {
    (service_id, SlotAddress { invocation_id, handle: 0 })
}

/// The draws of a group, by their coin. `None` has those that are not assigned yet.
#[derive(Debug, Default)]
pub struct Draws(BTreeMap<Option<Coin>, BTreeSet<DrawAddress>>);

impl Draws {
    pub fn insert_draw(&mut self, key: InvocationKey, handle: Handle, coin: Option<&Coin>) {
        self.0.entry(coin.copied()).or_default().insert((key.service_id, SlotAddress::new(key, handle)));
    }

    /// Reverses [`Self::insert_draw`] with the same arguments.
    pub fn remove_draw(&mut self, key: InvocationKey, handle: Handle, coin: Option<&Coin>) {
        let draws = self.0.get_mut(&coin.copied()).expect("the draw is indexed");
        assert!(draws.remove(&(key.service_id, SlotAddress::new(key, handle))), "{key:?} has no draw {handle}");
        if draws.is_empty() {
            self.0.remove(&coin.copied());
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_draws(&self) -> u64 {
        self.0.values().map(|draws| draws.len() as u64).sum()
    }

    /// Iterates over the coins that draws wait for, oldest first.
    pub fn iter_coins(&self) -> impl Iterator<Item = &Coin> {
        self.0.keys().flatten()
    }

    pub fn iter_draws(&self, coin: Option<&Coin>) -> impl Iterator<Item = DrawAddress> {
        self.0.get(&coin.copied()).into_iter().flatten().copied()
    }

    /// Iterates over the draws that need a coin of the group key `key`, each with the coin that a restore has voided.
    pub fn iter_assignable_draws(&self, key: PublicKey) -> impl Iterator<Item = (Option<Coin>, DrawAddress)> {
        let has_capacity = self.iter_coins().filter(|coin| coin.key == key).count() < MAX_PENDING_COIN_COUNT;
        let entries =
            self.0.iter().rev().filter(move |(coin, _)| has_capacity && coin.is_none_or(|coin| coin.key != key));
        entries.flat_map(|(coin, draws)| draws.iter().map(|address| (*coin, *address)))
    }

    /// Iterates over the IDs of the services with a draw that never had a coin, in a cycle that starts at `start_id`.
    pub fn iter_unassigned_services(&self, start_id: u64) -> impl Iterator<Item = u64> {
        let find_service = |id: u64| Some(self.0.get(&None)?.range(build_first_address(id, 0)..).next()?.0);
        let iter_services = move |id| std::iter::successors(find_service(id), move |id| find_service(id + 1));
        iter_services(start_id).chain(iter_services(0).take_while(move |id| *id < start_id))
    }

    /// Iterates over those draws of the service `service_id`, in a cycle that starts at the invocation `start_id`.
    pub fn iter_unassigned_draws(&self, service_id: u64, start_id: u64) -> impl Iterator<Item = DrawAddress> {
        let [first, start, end] = [(service_id, 0), (service_id, start_id), (service_id + 1, 0)]
            .map(|(service_id, invocation_id)| build_first_address(service_id, invocation_id));
        self.0
            .get(&None)
            .into_iter()
            .flat_map(move |draws| draws.range(start..end).chain(draws.range(first..start)))
            .copied()
    }

    /// Returns whether a draw of the service `service_id` has a coin.
    pub fn has_assigned_draw(&self, service_id: u64) -> bool {
        let start = build_first_address(service_id, 0);
        let mut assigned = self.0.iter().filter(|(coin, _)| coin.is_some());
        assigned.any(|(_, draws)| draws.range(start..).next().is_some_and(|(id, _)| *id == service_id))
    }
}
