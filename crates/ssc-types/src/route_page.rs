//! A part of the route table of a group, which that group sends to all others. With its stream proof, it lets a client
//! follow the routes of a group that does not answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, GroupId, HashRange, PublicKey, Route, codec};

/// The first byte of a stream message with a [`RoutePage`]. No other stream message starts with it.
pub const ROUTE_PAGE_TAG: u8 = 0x7d;

/// The number of bits of a name hash after its page index.
const PAGE_SHIFT: u32 = 58;

/// Selects one of 64 equal intervals of name hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoutePageIndex(pub u64);

impl RoutePageIndex {
    /// Returns the index of the page that contains `hash`.
    pub fn from_hash(hash: u64) -> Self {
        Self(hash >> PAGE_SHIFT)
    }

    /// Iterates over the pages that overlap `range`.
    pub fn iter_overlapping(range: HashRange) -> impl Iterator<Item = Self> {
        (Self::from_hash(range.first).0..=Self::from_hash(range.last).0).map(Self)
    }

    /// Returns the hashes of the page.
    pub fn get_range(self) -> HashRange {
        HashRange { first: self.0 << PAGE_SHIFT, last: self.0 << PAGE_SHIFT | ((1 << PAGE_SHIFT) - 1) }
    }
}

/// The routes of a group for the hashes of one page. Each states what [`crate::RequestOutcome::Moved`] would have stated
/// when the page was sent. It proves nothing about the outcome of any request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutePage {
    /// The epoch of the group. The stream head of a later epoch still proves the message, but does not renew it.
    pub epoch: Epoch,
    /// Increases with each page of the group.
    pub version: u64,
    /// The first hash and the group of each route, in increasing order.
    pub starts: Vec<(u64, GroupId)>,
    /// The last hash of the last route.
    pub last_hash: u64,
    /// The key of epoch 0 of each group in `starts`, for a client whose keys lack an added group.
    pub first_keys: BTreeMap<GroupId, PublicKey>,
}

impl RoutePage {
    /// Returns the stream message with this page.
    pub fn encode_message(&self) -> crate::Bytes {
        codec::encode(&(ROUTE_PAGE_TAG, self))
    }

    /// Returns the page in the stream message `message`, or `None` if it is another message or malformed.
    pub fn decode_message(message: &[u8]) -> Option<Self> {
        codec::decode(message.strip_prefix(&[ROUTE_PAGE_TAG])?).ok()
    }

    /// Returns the index of the page.
    pub fn get_index(&self) -> RoutePageIndex {
        RoutePageIndex::from_hash(self.last_hash)
    }

    /// Iterates over the routes. It omits those of a malformed page whose ranges are empty.
    pub fn iter_routes(&self) -> impl Iterator<Item = Route> {
        let last_hashes = self.starts.iter().skip(1).map(|(first, _)| first.checked_sub(1));
        self.starts.iter().zip(last_hashes.chain([Some(self.last_hash)])).filter_map(|(&(first, group), last)| {
            Some(Route { group, range: HashRange { first, last: last.filter(|last| first <= *last)? } })
        })
    }

    /// Returns the route that contains `hash`.
    pub fn find_route(&self, hash: u64) -> Option<Route> {
        self.iter_routes().find(|route| (route.range.first..=route.range.last).contains(&hash))
    }
}
