//! One stored value.

use std::marker::PhantomData;

use super::{Field, Value, overwrite_value, read_value, update_value, write_value};
use crate::host;

/// One stored value, which is absent until it is set.
#[derive(Debug)]
pub struct Cell<T> {
    pub(crate) key: &'static [u8],
    value_type: PhantomData<fn() -> T>,
}

impl<T> Field for Cell<T> {
    fn open(prefix: &'static str) -> Self {
        Self { key: prefix.as_bytes(), value_type: PhantomData }
    }
}

impl<T: Value> Cell<T> {
    /// Returns the value, if it is set.
    pub fn get(&self) -> Option<T> {
        read_value(self.key)
    }

    /// Sets the value. Stored fields that `T` does not know are kept.
    pub fn set(&mut self, value: &T) {
        write_value(self.key, value);
    }

    /// Sets the value without reading the stored one, and so drops the fields that `T` does not know.
    pub fn overwrite(&mut self, value: &T) {
        overwrite_value(self.key, value);
    }

    /// Applies `change` to the value, or to the default if it is absent, stores it, and returns what `change` returns.
    pub fn update<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R
    where
        T: Default,
    {
        update_value(self.key, change)
    }

    /// Removes the value.
    pub fn clear(&mut self) {
        host::delete_value(self.key);
    }
}
