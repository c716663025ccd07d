//! Lets the tests of an upgrade see the types of the state records.

use serde::Deserialize;

/// How a value holds its records.
#[derive(Clone, Copy)]
pub enum Framing {
    /// It is one record.
    Single,
    /// It is a concatenation of records.
    Sequence,
    /// It is one record, followed by bytes without a type.
    Prefix,
    /// It is a chunk of request records, which this function returns.
    Chunk(fn(&[u8]) -> Vec<&[u8]>),
}

/// Receives the types of the state records of a crate.
pub trait FormatVisitor {
    /// The values whose keys satisfy `is_match` hold records of type `T`. `name` is the same in all releases.
    fn visit_record<T: Deserialize<'static>>(&mut self, name: &str, is_match: &dyn Fn(&[u8]) -> bool, framing: Framing);

    /// `T` is an enumeration within a record. It precedes the types that contain it.
    fn visit_enumeration<T: Deserialize<'static>>(&mut self);
}
