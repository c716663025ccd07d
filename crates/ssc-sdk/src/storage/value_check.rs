//! The query [`CHECK_VALUES_METHOD`](crate::schema::CHECK_VALUES_METHOD), with which a group tests before an upgrade
//! whether this module reads the stored values.

use std::cell::RefCell;

use super::Value;
use super::reencode_stored;
use crate::cbor::{Error, Head, Reader};
use crate::macro_support::{ArgumentReader, get_argument, send_reply};
use crate::schema::{Schema, UNDECODABLE_VALUE};
use crate::{Bytes, host};

type Reencode = fn(&[u8]) -> Result<Vec<u8>, Error>;

thread_local! {
    /// The prefix and the codec of each visited field, while [`check_values`] runs.
    static FIELDS: RefCell<Option<Vec<(String, Reencode)>>> = const { RefCell::new(None) };
}

/// Adds a field to `schema`, or to [`FIELDS`] during a check, which needs no format.
pub fn visit_field<T: Value>(schema: &mut Schema, prefix: &str, key_layout: String, key_names: Vec<(String, usize)>) {
    if !register_field(prefix, reencode_stored::<T>) {
        schema.add_field::<T>(prefix, key_layout, key_names);
    }
}

fn register_field(prefix: &str, reencode: Reencode) -> bool {
    FIELDS.with_borrow_mut(|fields| fields.as_mut().map(|fields| fields.push((prefix.into(), reencode))).is_some())
}

/// Answers the query for the service whose fields `describe_fields` visits.
pub fn check_values(describe_fields: fn(&mut Schema)) {
    let mut buffer = host::InputBuffer::uninit();
    let argument = get_argument(&mut buffer);
    let mut reader = ArgumentReader::new(&argument, &["prefix", "values"]);
    let (prefix, values): (String, Vec<Bytes>) = (reader.read_parameter(|_| None), reader.read_parameter(|_| None));
    FIELDS.set(Some(Vec::new()));
    describe_fields(&mut Schema::default());
    let Some((_, reencode)) = FIELDS.take().into_iter().flatten().find(|field| field.0 == prefix) else {
        host::abort("no storage field has that prefix")
    };
    let measure_loss = |value: &Bytes| reencode(value).map_or(UNDECODABLE_VALUE, |read| count_lost_parts(value, &read));
    send_reply(Vec::from_iter(values.iter().map(measure_loss)), false);
}

/// Returns the number of parts of `stored` that `read` lacks or has changed. The elements of a set may move, and so may
/// the value of a field, to a name that only `read` has.
fn count_lost_parts(stored: &[u8], read: &[u8]) -> u32 {
    if stored == read {
        return 0;
    }
    match (split_item(stored), split_item(read)) {
        (Ok(Item::Map(stored)), Ok(Item::Map(read))) => {
            let mut renamed_keys = Vec::new();
            let count_entry = |[key, value]: &[&[u8]; 2]| {
                let mut entries = read.as_chunks().0.iter();
                if let Some([_, other_value]) = entries.clone().find(|[other_key, _]| other_key == key) {
                    return count_lost_parts(value, other_value);
                }
                let renamed = entries.find(|[other_key, other_value]| {
                    !stored.iter().step_by(2).chain(&renamed_keys).any(|key| key == other_key)
                        && count_lost_parts(value, other_value) == 0
                });
                renamed_keys.extend(renamed.map(|[other_key, _]| *other_key));
                renamed.is_none().into()
            };
            stored.as_chunks().0.iter().map(count_entry).sum()
        }
        (Ok(Item::Array(stored)), Ok(Item::Array(read))) => {
            let count_element = |(index, element): (usize, &&[u8])| {
                let count = read.get(index).map_or(1, |other| count_lost_parts(element, other));
                if count > 0 && read.contains(element) { 0 } else { count }
            };
            stored.iter().enumerate().map(count_element).sum()
        }
        _ => 1,
    }
}

enum Item<'a> {
    Array(Vec<&'a [u8]>),
    /// Keys and values alternate.
    Map(Vec<&'a [u8]>),
    Other,
}

fn split_item(encoded: &[u8]) -> Result<Item<'_>, Error> {
    let mut reader = Reader::new(encoded);
    let (is_map, mut remaining_count) = match reader.read_head()? {
        Head::Array(count) => (false, count),
        Head::Map(count) => (true, count.map(|count| 2 * count)),
        _ => return Ok(Item::Other),
    };
    let mut children = Vec::new();
    while reader.has_next(&mut remaining_count) {
        children.push(reader.read_item()?);
    }
    Ok(if is_map { Item::Map(children) } else { Item::Array(children) })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::cbor::encode;

    #[test]
    fn removed_and_changed_parts_are_lost_but_added_and_moved_ones_are_not() {
        let encode_map = |entries: &[(&str, &[u8])]| encode(&BTreeMap::from_iter(entries.iter().copied()));
        let stored = encode_map(&[("a", &[1, 2]), ("b", &[3])]);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[2, 1]), ("b", &[3]), ("c", &[])])), 0);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[1, 2]), ("c", &[3])])), 0);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[1, 2]), ("c", &[])])), 1);
        assert_eq!(count_lost_parts(&encode_map(&[("a", &[3]), ("b", &[3])]), &encode_map(&[("c", &[3])])), 1);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[1]), ("b", &[4])])), 2);
    }
}
