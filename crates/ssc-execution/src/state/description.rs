//! Describes the structures in memory, so that they can be compared with those that a restart loads.
//!
//! # Invariant
//!
//! After every block, each field of the group state is one of these:
//!
//! - *loaded*: it equals the field that a restart loads from the state tree;
//! - a *cache*: each of its entries equals the record in the state tree;
//! - *local*: it changes no result, or the next block sets it before any use.
//!
//! Otherwise a member that has restarted or rolled back computes other headers than its peers. [`describe_fields`] has no
//! default, so a field that is not classified is a compile error.

use std::collections::BTreeMap;
use std::fmt::Debug;

use ssc_store::StateTree;
use ssc_types::StateError;

/// How much of two differing values is reported before and after their first difference.
const CONTEXT_BYTES: usize = 200;

/// A part of the group state with caches, local fields, or collections in a local order. For other parts, `Debug` suffices.
pub trait DescribeState {
    /// Adds all but the local fields to `description`. It must be called between blocks.
    fn describe_state(&self, description: &mut StateDescription) -> Result<(), StateError>;
}

/// Destructures `$value`, and adds its `loaded` fields and its `nested` ones, which implement [`DescribeState`]. The
/// caller describes the `custom` fields, which become variables.
macro_rules! describe_fields {
    ($description:ident, $name:ident = $value:expr, loaded: [$($loaded:ident),*], $(nested: [$($nested:ident),*],)?
     $(custom: [$($custom:ident),*],)? $(local: [$($(#[$attribute:meta])* $local:ident),*],)?) => {
        let $name { $($loaded,)* $($($nested,)*)? $($($custom,)*)? $($($(#[$attribute])* $local: _,)*)? } = $value;
        $($description.add_value(concat!(stringify!($name), ".", stringify!($loaded)), $loaded);)*
        $($($crate::state::description::DescribeState::describe_state($nested, $description)?;)*)?
    };
}
pub(crate) use describe_fields;

pub struct StateDescription<'a> {
    pub tree: &'a StateTree,
    /// The `Debug` text of all values with each name, in the order of their addition.
    values: BTreeMap<&'static str, String>,
    stale_entry: Option<String>,
}

impl<'a> StateDescription<'a> {
    pub fn new(state: &impl DescribeState, tree: &'a StateTree) -> Result<Self, StateError> {
        let mut description = Self { tree, values: BTreeMap::new(), stale_entry: None };
        state.describe_state(&mut description).map(|()| description)
    }

    pub fn add_value(&mut self, name: &'static str, value: impl Debug) {
        self.values.entry(name).or_default().push_str(&format!("{value:?};"));
    }

    /// Adds the `entries` of a collection whose order is local.
    pub fn add_unordered(&mut self, name: &'static str, entries: impl IntoIterator<Item: Debug>) {
        let mut entries = Vec::from_iter(entries.into_iter().map(|entry| format!("{entry:?}")));
        entries.sort_unstable();
        self.add_value(name, format_args!("{}", entries.join(",")));
    }

    /// Requires that an entry of the cache `name` equals the `stored` one.
    pub fn check_cached(&mut self, name: &str, cached: impl Debug, stored: impl Debug) {
        if self.stale_entry.is_none() {
            self.stale_entry = describe_difference(name, &format!("{cached:?}"), &format!("{stored:?}"));
        }
    }

    /// Returns the first stale cache entry, or the first value that differs from the one in `loaded`.
    pub fn find_difference(&self, loaded: &Self) -> Option<String> {
        let compare_values = |name: &&str| {
            let [own, loaded] = [self, loaded].map(|side| side.values.get(name).map_or("", String::as_str));
            describe_difference(name, own, loaded)
        };
        self.stale_entry.clone().or_else(|| self.values.keys().chain(loaded.values.keys()).find_map(compare_values))
    }
}

fn describe_difference(name: &str, in_memory: &str, loaded: &str) -> Option<String> {
    (in_memory != loaded).then(|| {
        let offset = in_memory.bytes().zip(loaded.bytes()).take_while(|(left, right)| left == right).count();
        let [in_memory, loaded] = [in_memory, loaded].map(|text| {
            let range = offset.saturating_sub(CONTEXT_BYTES)..text.len().min(offset + CONTEXT_BYTES);
            String::from_utf8_lossy(&text.as_bytes()[range])
        });
        format!("{name} is `{in_memory}` in memory, and `{loaded}` after a restart")
    })
}
