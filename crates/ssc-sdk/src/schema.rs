//! The schema of a module: the types of its storage fields and methods, by which a group checks an upgrade.

use ssc_value::schema::LOG_KEY_LAYOUT;

use crate::codec::{ReplyValue, StoredValue};
use crate::{Cell, Key, Log, Map, host};

/// The schema that a module is writing.
pub type Schema = ssc_value::schema::SchemaWriter;

/// Implemented by each type of storage field. One that consists of other fields describes each of them.
pub trait DescribeField {
    /// Adds this field to `schema`.
    fn describe_field(&self, schema: &mut Schema);
}

const NO_KEY_NAMES: &[(String, usize)] = &[];

impl<T: StoredValue> DescribeField for Cell<T> {
    fn describe_field(&self, schema: &mut Schema) {
        schema.begin_storage_field(str::from_utf8(self.key).unwrap_or_default(), "", NO_KEY_NAMES);
        T::describe_type(schema);
    }
}

impl<K: Key, V: StoredValue> DescribeField for Map<K, V> {
    fn describe_field(&self, schema: &mut Schema) {
        let (mut key_layout, mut key_names) = (String::new(), Vec::new());
        K::describe_named_key(&mut key_layout, &mut key_names);
        key_layout.pop();
        schema.begin_storage_field(self.prefix, &key_layout, &key_names);
        V::describe_type(schema);
    }
}

impl<T: StoredValue> DescribeField for Log<T> {
    fn describe_field(&self, schema: &mut Schema) {
        schema.begin_storage_field(self.prefix, LOG_KEY_LAYOUT, NO_KEY_NAMES);
        T::describe_type(schema);
    }
}

/// Adds `name` to `names`, for the part of a key that follows `layout`.
#[doc(hidden)]
pub fn add_key_name(name: &str, layout: &str, names: &mut Vec<(String, usize)>) {
    names.push((name.into(), layout.bytes().filter(|byte| *byte == b',').count()));
}

/// Writes the reply type of a method.
#[doc(hidden)]
pub fn describe_reply<T: ReplyValue>(schema: &mut Schema) {
    T::describe_type(schema);
}

/// Answers the query `__schema`.
#[doc(hidden)]
pub fn send_schema(schema: Schema) {
    host::reply(&schema.into_reply(|| host::get_argument(&mut host::InputBuffer::uninit()).into_owned()), false);
}
