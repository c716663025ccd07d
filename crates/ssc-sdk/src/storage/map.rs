//! An ordered map.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::ops::RangeBounds;

use super::{
    Field, HasPrefix, Key, Range, SlotFreeValue, Value, build_key, read_value, update_existing_value, update_value,
    write_value,
};
use crate::host;

/// A stored map, ordered by key. An operation costs the same at any size, apart from a logarithm.
#[derive(Debug)]
pub struct Map<K, V> {
    pub(crate) prefix: &'static str,
    entry_type: PhantomData<fn() -> (K, V)>,
}

impl<K, V> Field for Map<K, V> {
    fn open(prefix: &'static str) -> Self {
        Self { prefix, entry_type: PhantomData }
    }
}

impl<K: Key, V: Value> Map<K, V> {
    /// Returns the value of `key`.
    pub fn get<Q: Key + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        read_value(&build_key(self.prefix, key))
    }

    /// Returns whether `key` has a value, without copying or decoding it.
    pub fn contains_key<Q: Key + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        host::has_value(&build_key(self.prefix, key))
    }

    /// Sets the value of `key`. If `V` contains an open type, use [`Self::update`] or [`Self::overwrite`] instead.
    pub fn insert<Q: Key + ?Sized>(&mut self, key: &Q, value: &V)
    where
        K: Borrow<Q>,
        V: SlotFreeValue,
    {
        write_value(&build_key(self.prefix, key), value);
    }

    /// Sets the value of `key`, and replaces the stored unknown data with that of `value`. Use it for a new key.
    pub fn overwrite<Q: Key + ?Sized>(&mut self, key: &Q, value: &V)
    where
        K: Borrow<Q>,
    {
        write_value(&build_key(self.prefix, key), value);
    }

    /// Applies `change` to the value of `key`, or to the default if it has none, stores it, and returns what `change`
    /// returns. This takes one read and one write, and unknown data stays in its slots.
    pub fn update<Q: Key + ?Sized, R>(&mut self, key: &Q, change: impl FnOnce(&mut V) -> R) -> R
    where
        K: Borrow<Q>,
        V: Default,
    {
        update_value(&build_key(self.prefix, key), change)
    }

    /// Like [`Self::update`], but returns `None` and writes nothing if `key` has no value.
    pub fn update_existing<Q: Key + ?Sized, R>(&mut self, key: &Q, change: impl FnOnce(&mut V) -> R) -> Option<R>
    where
        K: Borrow<Q>,
    {
        update_existing_value(&build_key(self.prefix, key), change)
    }

    /// Removes the value of `key`, without reading it.
    pub fn remove<Q: Key + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        host::delete_value(&build_key(self.prefix, key));
    }

    /// Removes the entries whose keys are in `bounds`, at a cost that does not grow with their number.
    pub fn remove_range(&mut self, bounds: impl RangeBounds<K>) {
        self.iter_range(bounds).remove_entries();
    }

    /// Like [`Self::remove_range`], for the entries whose tuple keys start with `prefix`.
    pub fn remove_prefix<P: Key>(&mut self, prefix: &P)
    where
        K: HasPrefix<P>,
    {
        self.iter_prefix(prefix).remove_entries();
    }

    /// Iterates over all entries in key order.
    pub fn iter(&self) -> Range<'_, K, V> {
        self.iter_range(..)
    }

    /// Iterates over the entries whose keys are in `bounds`.
    pub fn iter_range(&self, bounds: impl RangeBounds<K>) -> Range<'_, K, V> {
        Range::from_bounds(self.prefix, bounds.start_bound(), bounds.end_bound())
    }

    /// Iterates over the entries whose tuple keys start with `prefix`.
    pub fn iter_prefix<P: Key>(&self, prefix: &P) -> Range<'_, K, V>
    where
        K: HasPrefix<P>,
    {
        Range::from_prefix(self.prefix, prefix)
    }
}
