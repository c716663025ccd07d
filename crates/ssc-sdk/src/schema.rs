//! The storage schema of a module, by which a group refuses a deployment that could not read the stored data.

pub use ssc_value::schema::*;

use crate::storage::Value;
use crate::storage::value_check::visit_field;
use crate::{Cell, Key, Log, Map};

/// Implemented by each type of storage field. One that consists of other fields describes each of them.
pub trait DescribeField {
    /// Adds this field to `schema`.
    fn describe_field(&self, schema: &mut Schema);
}

impl<T: Value> DescribeField for Cell<T> {
    fn describe_field(&self, schema: &mut Schema) {
        visit_field::<T>(schema, str::from_utf8(self.key).unwrap_or_default(), String::new());
    }
}

impl<K: Key, V: Value> DescribeField for Map<K, V> {
    fn describe_field(&self, schema: &mut Schema) {
        let mut key_layout = String::new();
        K::describe_key(&mut key_layout);
        key_layout.pop();
        visit_field::<V>(schema, self.prefix, key_layout);
    }
}

impl<T: Value> DescribeField for Log<T> {
    fn describe_field(&self, schema: &mut Schema) {
        visit_field::<T>(schema, self.prefix, LOG_KEY_LAYOUT.into());
    }
}
