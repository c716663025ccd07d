//! The query [`CHECK_VALUES_METHOD`](crate::schema::CHECK_VALUES_METHOD), with which a group tests before an upgrade
//! whether this module reads the stored values, and its counterpart for the arguments of timers and queued calls.

use std::cell::{Cell, RefCell};

use serde::de::DeserializeOwned;

use super::name_check::{MAX_CONTEXT_COUNT, NameTree};
use super::{Value, merge, reencode_stored};
use crate::cbor::{self, Encodable, Error, Head, Reader, count_occurrences, hash_bytes, sort_hashes};
use crate::macro_support::{ArgumentReader, get_argument, send_reply};
use crate::schema::{
    DROPPED_DUPLICATES, ERROR_TRACE_MODE, LossMetric, REENCODE_MODE, ROUND_TRIP_CHECK_MODE, ROUND_TRIP_MODE, Schema,
    UNDECODABLE_VALUE,
};
use crate::{Bytes, host};

const INDEFINITE_MAP: u8 = 0xbf;
const BREAK: u8 = 0xff;
const SINGLE_ELEMENT_ARRAY: u8 = 0x81;
const SINGLE_ENTRY_MAP: u8 = 0xa1;
/// An array or map with more elements is probed as a collection, not as a tuple or struct.
const MAX_FIELD_COUNT: usize = 32;
/// `{true: [false]}`, which the type of a field is assumed to refuse.
const INVALID_ITEM: &[u8] = &[0xa1, 0xf5, 0x81, 0xf4];

/// Returns the encoding of what a type reads of an item.
type Reencode = fn(&[u8]) -> Result<Vec<u8>, Error>;

/// The round trips of one stored type.
#[derive(Clone, Copy)]
struct Codec {
    reencode: Reencode,
    annotate: merge::Reencode,
    decode_once: Reencode,
}

impl Codec {
    fn new<T: Value>() -> Self {
        Self { reencode: reencode_stored::<T>, annotate: merge::reencode::<T>, decode_once: cbor::decode_once::<T> }
    }

    /// Returns the two results of [`ROUND_TRIP_MODE`], or `None` if `value` does not decode.
    fn describe_round_trip(self, value: &[u8]) -> Option<[Bytes; 2]> {
        let round_trip = (self.annotate)(value, true).ok()?;
        let names = NameTree::new(&round_trip).ok()?.encode_names();
        let is_exact = cbor::are_bytes_equal(&round_trip.encoded, value);
        Some([Bytes(if is_exact { Vec::new() } else { round_trip.encoded }), Bytes(names)])
    }
}

thread_local! {
    /// The prefix and the codec of each visited field, while [`check_values`] runs.
    static FIELDS: RefCell<Option<Vec<(String, Codec)>>> = const { RefCell::new(None) };
    /// The parameter of [`describe_storage`].
    static SKIPS_SAMPLES: Cell<bool> = const { Cell::new(false) };
}

/// Answers [`SCHEMA_METHOD`](crate::schema::SCHEMA_METHOD) for the service whose fields `describe_fields` visits.
pub fn describe_storage(service_type: &str, describe_fields: fn(&mut Schema)) {
    let mut buffer = host::InputBuffer::uninit();
    let argument = get_argument(&mut buffer);
    let skips_samples = ArgumentReader::new(&argument, &["skips_samples"]).read_parameter::<Option<bool>>(|_| None);
    SKIPS_SAMPLES.set(skips_samples.unwrap_or_default());
    let mut schema = Schema { service_type: service_type.into(), fields: Vec::new() };
    describe_fields(&mut schema);
    send_reply(schema, false);
}

/// Adds a field to `schema`, or to [`FIELDS`] during a check, which needs no format.
pub fn visit_field<T: Value>(schema: &mut Schema, prefix: &str, key_layout: String, key_names: Vec<(String, usize)>) {
    if !register_field(prefix, Codec::new::<T>()) {
        schema.add_stored_field::<T>(prefix, key_layout, key_names, SKIPS_SAMPLES.get());
    }
}

fn register_field(prefix: &str, codec: Codec) -> bool {
    FIELDS.with_borrow_mut(|fields| fields.as_mut().map(|fields| fields.push((prefix.into(), codec))).is_some())
}

/// Returns the prefix or method name, the values and the number of the metric.
fn read_check_parameters() -> (String, Vec<Bytes>, u8) {
    let mut buffer = host::InputBuffer::uninit();
    let argument = get_argument(&mut buffer);
    let mut reader = ArgumentReader::new(&argument, &["prefix", "values", "metric"]);
    let (name, values) = (reader.read_parameter(|_| None), reader.read_parameter(|_| None));
    (name, values, reader.read_parameter::<Option<u8>>(|_| None).unwrap_or_default())
}

fn get_metric(number: u8) -> LossMetric {
    [LossMetric::Lost, LossMetric::LostOrRenamed, LossMetric::Misread][usize::from(number)]
}

/// Answers the query for the service whose fields `describe_fields` visits.
pub fn check_values(describe_fields: fn(&mut Schema)) {
    let (prefix, values, metric) = read_check_parameters();
    FIELDS.set(Some(Vec::new()));
    describe_fields(&mut Schema::default());
    let Some((_, codec)) = FIELDS.take().into_iter().flatten().find(|field| field.0 == prefix) else {
        host::abort("no storage field has that prefix")
    };
    if metric == REENCODE_MODE {
        return send_round_trips(&vec![codec.reencode; values.len()], &values);
    }
    if metric == ERROR_TRACE_MODE {
        return send_error_traces(codec.decode_once, &values);
    }
    if metric == ROUND_TRIP_MODE {
        let results = values.iter().flat_map(|value| codec.describe_round_trip(value).unwrap_or_default());
        return send_reply(Vec::from_iter(results), false);
    }
    if metric == ROUND_TRIP_CHECK_MODE {
        let mut check = MisreadCheck { codec, fallbacks: Vec::new() };
        let has_misread = values.as_chunks().0.iter().any(|[value, read, names]| check.is_misread(value, read, names));
        return send_reply(has_misread, false);
    }
    let mut counter = LossCounter::new(codec.reencode, get_metric(metric));
    send_reply(Vec::from_iter(values.iter().map(|value| counter.measure_loss(value))), false);
}

/// Answers [`CHECK_ARGUMENT_METHOD`](crate::schema::CHECK_ARGUMENT_METHOD). `list_codecs` takes the name of a method.
pub fn check_parameter_values(list_codecs: fn(&str) -> &'static [Reencode]) {
    let (method, values, metric) = read_check_parameters();
    if metric == REENCODE_MODE {
        return send_round_trips(list_codecs(&method), &values);
    }
    if let Some(index) = metric.checked_sub(ERROR_TRACE_MODE) {
        return send_error_traces(list_codecs(&method)[usize::from(index)], &values);
    }
    let metric = get_metric(metric);
    let measure_loss = |(reencode, value): (&Reencode, &Bytes)| LossCounter::new(*reencode, metric).measure_loss(value);
    send_reply(Vec::from_iter(list_codecs(&method).iter().zip(&values).map(measure_loss)), false);
}

/// Replies with the results of [`REENCODE_MODE`]. Each of `values` has its type in `codecs`.
#[inline(never)]
fn send_round_trips(codecs: &[Reencode], values: &[Bytes]) {
    let reencode_value = |(reencode, value): (&Reencode, &Bytes)| {
        let read = reencode(value).unwrap_or_default();
        (!cbor::are_bytes_equal(&read, value)).then_some(Bytes(read))
    };
    send_reply(Vec::from_iter(codecs.iter().zip(values).map(reencode_value)), false);
}

/// Replies with the result of [`ERROR_TRACE_MODE`].
#[inline(never)]
fn send_error_traces(decode: Reencode, values: &[Bytes]) {
    send_reply(cbor::trace_errors(values.iter().map(|value| &value[..]), decode), false);
}

/// Returns the encoding of what a parameter of type `T` reads of `item` in a timer or a call from a service.
pub fn reencode_argument<T: DeserializeOwned>(item: &[u8], reencode: cbor::Reencode<T>) -> Result<Vec<u8>, Error> {
    if cbor::is_tracing_errors() {
        return cbor::decode_once::<T>(item);
    }
    let value = Reader::new(item).read_value_strictly(reencode, || false)?;
    reencode(&value).and_then(Encodable::encode_value).ok_or_else(|| Error::new(format_args!("it has no encoding")))
}

/// Compares the values of one type with their round trips in another module.
struct MisreadCheck {
    codec: Codec,
    /// See [`LossCounter::fallbacks`].
    fallbacks: Vec<(u64, u64, bool)>,
}

impl MisreadCheck {
    /// `read` and `names` are the results of [`ROUND_TRIP_MODE`] for `value` in the other module.
    fn is_misread(&mut self, value: &[u8], read: &[u8], names: &[u8]) -> bool {
        let Codec { reencode, annotate, .. } = self.codec;
        let Ok(round_trip) = annotate(value, true) else { return false };
        let Ok(mut tree) = NameTree::new(&round_trip) else { return true };
        let other_round_trip = if read.is_empty() { value } else { read };
        if tree.add_other_names(names).is_none()
            || tree.has_misread_name(value, other_round_trip, &|probe| annotate(probe, true).ok())
        {
            return true;
        }
        if read.is_empty() {
            return false;
        }
        // A flattened map keeps the new name of a field beside the default under its old name, which is a duplicate.
        if let Err(error) = reencode(read)
            && !(has_text(&error.into_message(), "missing field")
                && LossCounter { value: read, ..LossCounter::new(reencode, LossMetric::LostOrRenamed) }
                    .count_lost_parts(read, value, 0)
                    == 0)
        {
            return true;
        }
        let known = &round_trip.encoded[..];
        let (map_contexts, fallbacks) = (Some(&tree.map_contexts[..]), std::mem::take(&mut self.fallbacks));
        let mut counter =
            LossCounter { value: known, map_contexts, fallbacks, ..LossCounter::new(reencode, LossMetric::Misread) };
        let count = counter.count_lost_parts(known, read, 0);
        counter.map_contexts = None;
        self.fallbacks = std::mem::take(&mut counter.fallbacks);
        count > 0 && count > counter.count_lost_parts(known, read, 0)
    }
}

/// The number of distinct keys for which one [`LossCounter`] probes whether they are converted.
const MAX_PROBED_KEY_COUNT: usize = 16;

/// Compares values with what one type reads of them.
struct LossCounter<'a> {
    reencode: Reencode,
    metric: LossMetric,
    /// The value that is being compared.
    value: &'a [u8],
    /// The results of [`Self::is_alias`], by the hash of the depth and both keys.
    aliases: Vec<(u64, bool)>,
    /// The results of [`Self::is_converted_key`], by the hash of the depth and the key. It is `None` for a round
    /// trip, whose keys are already converted.
    converted_keys: Option<Vec<(u64, bool)>>,
    /// With the [`NameTree::map_contexts`] of the value, a skipped field counts if its absence selects a fallback.
    map_contexts: Option<&'a [(usize, u64)]>,
    /// The results of [`Self::has_fallback_entry`], by the hash of the keys and the removed keys, and by the type context.
    fallbacks: Vec<(u64, u64, bool)>,
}

impl<'a> LossCounter<'a> {
    fn new(reencode: Reencode, metric: LossMetric) -> Self {
        Self {
            reencode,
            metric,
            value: &[],
            aliases: Vec::new(),
            converted_keys: None,
            map_contexts: None,
            fallbacks: Vec::new(),
        }
    }

    #[inline(never)]
    fn measure_loss(&mut self, value: &'a [u8]) -> u32 {
        self.value = value;
        self.converted_keys.get_or_insert_default();
        (self.reencode)(value).map_or(UNDECODABLE_VALUE, |read| self.count_lost_parts(value, &read, 0))
    }

    /// Returns the number of parts of `stored`, an item within the value, that `read` lacks or has changed. The elements
    /// of a set may move.
    fn count_lost_parts(&mut self, stored: &[u8], read: &[u8], depth: u64) -> u32 {
        if stored == read {
            return 0;
        }
        match (split_item(stored), split_item(read)) {
            (Ok(Item::Map(entries)), Ok(Item::Map(read))) => {
                self.count_lost_entries(stored, entries.as_chunks().0, read.as_chunks().0, depth + 1)
            }
            (Ok(Item::Array(stored)), Ok(Item::Array(read))) => self.count_lost_elements(&stored, &read, depth + 1),
            _ => u32::from(self.metric != LossMetric::Misread || !is_same_number(stored, read)),
        }
    }

    fn count_lost_elements(&mut self, stored: &[&[u8]], read: &[&[u8]], depth: u64) -> u32 {
        if read.len() < stored.len() && self.metric != LossMetric::Misread {
            return DROPPED_DUPLICATES;
        }
        let (mut index, mut total_count) = (None, 0);
        for (position, element) in stored.iter().enumerate() {
            let mut count = read.get(position).map_or(1, |other| self.count_lost_parts(element, other, depth));
            if count > 0 {
                let index = index.get_or_insert_with(|| ElementIndex::new(stored, read));
                // An element that differs in a common key, as by the alias of a variant, needs the linear search.
                let other_positions = 0..if total_count == 0 { read.len() } else { 0 };
                let candidates = index.iter_candidates(element).map(|other| (other, true));
                let mut candidates = candidates.chain(other_positions.map(|other| (other, false)));
                while count > 0
                    && let Some((other, has_same_scalars)) = candidates.next()
                {
                    // An element that equals the stored one at its index is no candidate for another.
                    if stored.get(other) != Some(&read[other]) {
                        match self.count_lost_parts(element, read[other], depth) {
                            0 => count = 0,
                            other_count if has_same_scalars && count == DROPPED_DUPLICATES => count = other_count,
                            _ => {}
                        }
                    }
                }
            }
            total_count = add_losses(total_count, count);
        }
        // Elements that a set has merged all match the one that it keeps.
        total_count.max(stored.len().saturating_sub(read.len()) as u32)
    }

    /// `stored` has the entries of the item `map`.
    fn count_lost_entries(&mut self, map: &[u8], stored: &[Entry], read: &[Entry], depth: u64) -> u32 {
        let index = ItemIndex::new(read.iter().map(|[key, _]| *key).collect());
        let (mut added, mut removed, mut count) = (Vec::from_iter(read.iter().map(Some)), Vec::new(), 0);
        for entry @ [key, value] in stored {
            match index.find_item(key) {
                Some(position) => {
                    added[position] = None;
                    count = add_losses(count, self.count_lost_parts(value, read[position][1], depth));
                }
                None => removed.push(entry),
            }
        }
        if self.metric != LossMetric::LostOrRenamed {
            removed.retain(|[key, value]| {
                let mut is_renamed = |other: &mut &Entry| {
                    let value_count = self.count_lost_parts(value, other[1], depth);
                    let is_alias =
                        [0, DROPPED_DUPLICATES].contains(&value_count) && self.is_alias(map, stored, key, other, depth);
                    count = add_losses(count, if is_alias { value_count } else { 0 });
                    is_alias
                };
                !added.iter_mut().any(|other| other.take_if(&mut is_renamed).is_some())
            });
        }
        let is_field = |[key, _]: &&Entry| matches!(Reader::new(key).read_head(), Ok(Head::Text(_)));
        if self.metric != LossMetric::Misread || added.iter().any(Option::is_some) || !removed.iter().all(is_field) {
            return add_losses(count, removed.len() as u32);
        }
        let Some(first_removed) = removed.first() else { return count };
        count
            + u32::from(
                self.has_fallback_entry(map, stored, &removed)
                    || self.is_converted_key(map, first_removed, read, depth),
            )
    }

    /// Returns whether `entry`, if it is the only one of `map`, is written under another key. An unknown field has no effect,
    /// and a fallback field adds none of the keys in `read`, the round trip of `map`.
    fn is_converted_key(&mut self, map: &[u8], entry: &Entry, read: &[Entry], depth: u64) -> bool {
        let Some(results) = &self.converted_keys else { return false };
        let hash = hash_bytes(depth, entry[0]);
        if let Some((_, is_converted)) = results.iter().find(|known| known.0 == hash) {
            return *is_converted;
        }
        if results.len() >= MAX_PROBED_KEY_COUNT {
            return false;
        }
        let mut value = Vec::new();
        let offset = copy_pruned_item(self.value, map, &mut value);
        let counter = LossCounter { value: &value, ..LossCounter::new(self.reencode, self.metric) };
        let reencode_map = |items: &[&[u8]]| counter.reencode_edited(&value[offset..][..map.len()], &[], items);
        let is_converted = reencode_map(&[]).is_ok_and(|empty| {
            reencode_map(entry).is_ok_and(|single| {
                let count_added = |key| count_occurrences(&single, key).saturating_sub(count_occurrences(&empty, key));
                single.len() > empty.len()
                    && count_added(entry[0]) <= count_occurrences(entry[1], entry[0])
                    && (read.len() > MAX_FIELD_COUNT || read.iter().any(|[key, _]| count_added(key) > 0))
            })
        });
        self.converted_keys.get_or_insert_default().push((hash, is_converted));
        is_converted
    }

    /// Returns whether the absence of one of `removed` from `map`, which has `entries`, selects a fallback.
    fn has_fallback_entry(&mut self, map: &[u8], entries: &[Entry], removed: &[&Entry]) -> bool {
        let Some(contexts) = self.map_contexts else { return false };
        let map_offset = map.as_ptr().addr() - self.value.as_ptr().addr();
        let (_, context) = contexts[contexts.partition_point(|(offset, _)| *offset < map_offset)];
        let hash = entries.iter().chain(removed.iter().copied()).fold(0, |hash, [key, _]| hash_bytes(hash, key));
        let results = self.fallbacks.iter().filter(|known| known.0 == hash);
        if let Some((_, _, is_fallback)) = results.clone().find(|known| known.1 == context) {
            return *is_fallback;
        }
        if results.count() >= MAX_CONTEXT_COUNT {
            return false;
        }
        let mut pruned = Vec::new();
        let offset = copy_pruned_item(self.value, map, &mut pruned);
        let is_exact = |read: &Vec<u8>| cbor::compute_digest(read) == cbor::compute_digest(&pruned);
        // A validation may refuse the shorter collections.
        let (value, map, read) = match (self.reencode)(&pruned).ok().filter(is_exact) {
            Some(read) => (&pruned[..], &pruned[offset..][..map.len()], read),
            None => (self.value, map, (self.reencode)(self.value).unwrap_or_default()),
        };
        let counter = LossCounter { value, ..LossCounter::new(self.reencode, self.metric) };
        let is_fallback = removed.iter().any(|[key, _]| counter.selects_fallback(map, entries, key, &read));
        self.fallbacks.push((hash, context, is_fallback));
        is_fallback
    }

    /// Returns whether `map`, which has `entries`, decodes as a later untagged variant or a flattened `None` without `key`.
    /// Unlike a default, such a fallback also replaces an invalid value. Unlike a lenient decoder, it does not write `key`.
    /// `read` is the round trip of the value.
    fn selects_fallback(&self, map: &[u8], entries: &[Entry], key: &[u8], read: &[u8]) -> bool {
        let others = Vec::from_iter(entries.iter().filter(|entry| entry[0] != key).copied());
        self.reencode_edited(map, &others, &[key, INVALID_ITEM]).is_ok_and(|probed| {
            let is_equal = |other: &[u8]| cbor::compute_digest(other) == cbor::compute_digest(&probed);
            count_occurrences(&probed, key) != count_occurrences(read, key)
                && self.reencode_edited(map, &others, &[]).is_ok_and(|other| is_equal(&other))
        })
    }

    /// Returns the round trip of the value, with `entries` and `added_items` as the content of its item `map`.
    fn reencode_edited(&self, map: &[u8], entries: &[Entry], added_items: &[&[u8]]) -> Result<Vec<u8>, Error> {
        let start = map.as_ptr().addr() - self.value.as_ptr().addr();
        let mut parts = vec![&self.value[..start], &[INDEFINITE_MAP]];
        parts.extend_from_slice(entries.as_flattened());
        parts.extend_from_slice(added_items);
        parts.extend_from_slice(&[&[BREAK], &self.value[start + map.len()..]]);
        (self.reencode)(&parts.concat())
    }

    /// Returns whether `key` of `map`, which has `entries`, names the same field or variant as the key of `other`. A
    /// struct or variant then refuses `map` with both keys, so an untagged enum may read it as a later variant. A collection
    /// whose keys have changed accepts it.
    fn is_alias(&mut self, map: &[u8], entries: &[Entry], key: &[u8], other: &Entry, depth: u64) -> bool {
        let hash = hash_bytes(hash_bytes(depth, key), other[0]);
        if let Some((_, is_alias)) = self.aliases.iter().find(|known| known.0 == hash) {
            return *is_alias;
        }
        let is_alias = match self.reencode_edited(map, entries, other) {
            Ok(probed) => (self.reencode)(self.value).is_ok_and(|read| {
                !cbor::is_contained(&read, &probed) && cbor::compute_digest(&read) != cbor::compute_digest(&probed)
            }),
            Err(error) => {
                let message = error.into_message();
                entries.len() == 1 || has_text(&message, "duplicate field") || has_text(&message, "untagged enum")
            }
        };
        self.aliases.push((hash, is_alias));
        is_alias
    }
}

/// Appends `item` to `output`, and returns the offset there of its part `target`. Of each large collection around `target`,
/// it keeps only the element that contains it.
fn copy_pruned_item(item: &[u8], target: &[u8], output: &mut Vec<u8>) -> usize {
    let (children, head, stride) = match split_item(item) {
        Ok(Item::Array(children)) => (children, SINGLE_ELEMENT_ARRAY, 1),
        Ok(Item::Map(children)) => (children, SINGLE_ENTRY_MAP, 2),
        _ => (Vec::new(), 0, 1),
    };
    let Some(index) = children.iter().position(|child| child.as_ptr_range().contains(&target.as_ptr())) else {
        output.extend_from_slice(item);
        return output.len() - item.len();
    };
    if children.len() > stride * MAX_FIELD_COUNT {
        output.push(head);
        output.extend_from_slice(&children[index - index % stride..index].concat());
        return copy_pruned_item(children[index], target, output);
    }
    let start = children[index].as_ptr().addr() - item.as_ptr().addr();
    output.extend_from_slice(&item[..start]);
    let offset = copy_pruned_item(children[index], target, output);
    output.extend_from_slice(&item[start + children[index].len()..]);
    offset
}

fn has_text(message: &str, text: &str) -> bool {
    message.as_bytes().windows(text.len()).any(|window| window == text.as_bytes())
}

/// Returns the sum of two loss counts, which saturates at [`DROPPED_DUPLICATES`].
fn add_losses(left: u32, right: u32) -> u32 {
    left.saturating_add(right).min(DROPPED_DUPLICATES)
}

/// Returns whether `read` is a float with exactly the value of the number `stored`.
fn is_same_number(stored: &[u8], read: &[u8]) -> bool {
    match (Reader::new(stored).read_head(), Reader::new(read).read_head()) {
        (Ok(Head::Float(stored)), Ok(Head::Float(read))) => stored == read,
        (Ok(Head::Unsigned(stored)), Ok(Head::Float(read))) => {
            stored <= 1 << f64::MANTISSA_DIGITS && stored as f64 == read
        }
        (Ok(Head::Negative(stored)), Ok(Head::Float(read))) => {
            stored < 1 << f64::MANTISSA_DIGITS && -1.0 - stored as f64 == read
        }
        _ => false,
    }
}

/// Finds the elements that may be the result of reading a stored one, which can have gained, lost or renamed fields.
struct ElementIndex {
    /// The hashes of the map keys that occur in both the stored and the read elements.
    common_keys: Vec<(u64, usize)>,
    hashes: Vec<(u64, usize)>,
}

impl ElementIndex {
    #[inline(never)]
    fn new(stored: &[&[u8]], read: &[&[u8]]) -> Self {
        let [stored_keys, mut common_keys] = [stored, read].map(|elements| {
            let mut keys = Vec::new();
            for element in elements {
                hash_content(element, &mut |key| {
                    if !keys.iter().rev().take(ItemIndex::MAX_UNHASHED_COUNT).any(|known| *known == key) {
                        keys.push(key);
                    }
                    true
                });
            }
            sort_hashes(keys)
        });
        common_keys.retain(|(key, _)| iter_matches(&stored_keys, *key).next().is_some());
        let index = Self { common_keys, hashes: Vec::new() };
        Self { hashes: sort_hashes(read.iter().map(|element| index.hash_element(element)).collect()), ..index }
    }

    fn hash_element(&self, element: &[u8]) -> u64 {
        hash_content(element, &mut |key| iter_matches(&self.common_keys, key).next().is_some())
    }

    fn iter_candidates(&self, element: &[u8]) -> impl Iterator<Item = usize> {
        iter_matches(&self.hashes, self.hash_element(element))
    }
}

/// Returns a hash of the scalars in `item` that ignores order, and is 0 for a zero or empty item, which may be a default.
/// It omits the map entries for whose key hash `is_included` returns `false`.
fn hash_content(item: &[u8], is_included: &mut dyn FnMut(u64) -> bool) -> u64 {
    match split_item(item) {
        Ok(Item::Array(elements)) => {
            elements.iter().fold(0, |sum, element| sum.wrapping_add(hash_content(element, is_included)))
        }
        Ok(Item::Map(items)) => items.as_chunks().0.iter().fold(0, |sum, [key, value]| {
            let key = hash_bytes(0, key);
            let content = if is_included(key) { hash_content(value, is_included) } else { 0 };
            sum.wrapping_add(content.wrapping_mul(key | 1))
        }),
        // 0, an empty string, `false` and null.
        _ if matches!(item, [0x00 | 0x40 | 0x60 | 0xf4 | 0xf6]) => 0,
        _ => hash_bytes(0, item),
    }
}

/// Iterates over the indices that the sorted `hashes` have with `hash`.
fn iter_matches(hashes: &[(u64, usize)], hash: u64) -> impl Iterator<Item = usize> {
    let candidates = hashes[hashes.partition_point(|entry| entry.0 < hash)..].iter();
    candidates.take_while(move |entry| entry.0 == hash).map(|entry| entry.1)
}

/// Finds encoded items in logarithmic time.
struct ItemIndex<'a> {
    items: Vec<&'a [u8]>,
    hashes: Vec<(u64, usize)>,
}

impl<'a> ItemIndex<'a> {
    /// Up to this many items are searched linearly.
    const MAX_UNHASHED_COUNT: usize = 16;

    #[inline(never)]
    fn new(items: Vec<&'a [u8]>) -> Self {
        let hashed_items = if items.len() > Self::MAX_UNHASHED_COUNT { &items[..] } else { &[] };
        Self { hashes: sort_hashes(hashed_items.iter().map(|item| hash_bytes(0, item)).collect()), items }
    }

    #[inline(never)]
    fn find_item(&self, item: &[u8]) -> Option<usize> {
        if self.hashes.is_empty() {
            return self.items.iter().position(|other| *other == item);
        }
        iter_matches(&self.hashes, hash_bytes(0, item)).find(|index| self.items[*index] == item)
    }
}

/// The encoded key and value of a map entry.
type Entry<'a> = [&'a [u8]; 2];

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

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::cbor::encode;

    /// Compares the items as values of a type that is a map.
    fn count_lost_parts(stored: &[u8], read: &[u8]) -> u32 {
        let counter = LossCounter::new(reencode_stored::<BTreeMap<String, Vec<u32>>>, LossMetric::Lost);
        LossCounter { value: stored, ..counter }.count_lost_parts(stored, read, 0)
    }

    /// Returns whether `read` is a misread of `value` by a module that has all names of `codec`.
    fn shows_rename(codec: Codec, value: &[u8], read: &[u8]) -> bool {
        let [_, names] = codec.describe_round_trip(value).unwrap();
        MisreadCheck { codec, fallbacks: Vec::new() }.is_misread(value, read, &names)
    }

    #[test]
    fn merged_text_keys_of_an_opaque_type_are_misread() {
        #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(from = "String")]
        struct Code(String);
        impl From<String> for Code {
            fn from(text: String) -> Self {
                Self(text.to_ascii_lowercase())
            }
        }
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "type")]
        enum Wallet {
            Open { amounts: BTreeMap<Code, serde_json::Value> },
        }
        for mask in 0..32 {
            let amounts = ["a", "A", "b", "B"].into_iter().zip(0..).filter(|(_, bit)| mask >> bit & 1 == 1);
            let amounts = amounts.map(|(key, bit)| (key, if mask < 16 { serde_json::json!(bit) } else { key.into() }));
            let wallet = serde_json::json!([{"type": "Open", "amounts": BTreeMap::from_iter(amounts), "unknown": 1}]);
            let loss =
                LossCounter::new(reencode_stored::<Vec<Wallet>>, LossMetric::Misread).measure_loss(&encode(&wallet));
            assert_eq!(loss > 0, mask & 0b1010 != 0, "{wallet}");
        }
    }

    #[test]
    fn converted_key_in_an_unknown_field_hides_no_merge() {
        #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(from = "String")]
        struct Name(String);
        impl From<String> for Name {
            fn from(text: String) -> Self {
                Self(text.to_lowercase())
            }
        }
        #[derive(Serialize, Deserialize)]
        struct Payment {
            amount: u8,
        }
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "type")]
        enum Ledger {
            Open { payments: BTreeMap<Name, Payment> },
        }
        let measure_loss = |login: &str| {
            let payment = serde_json::json!({"amount": 7, "login": login});
            let ledger = serde_json::json!({"type": "Open", "payments": {"Ann": payment, "ann": payment}});
            LossCounter::new(reencode_stored::<Ledger>, LossMetric::Misread).measure_loss(&encode(&ledger))
        };
        assert_eq!(["other", "ann"].map(|login| measure_loss(login) > 0), [true; 2]);
    }

    #[test]
    fn unused_fallback_field_is_no_merged_key() {
        #[derive(Deserialize)]
        struct StoredLabel {
            name: Option<String>,
            title: Option<String>,
        }
        #[derive(Serialize, Deserialize)]
        #[serde(from = "StoredLabel")]
        struct Label {
            name: String,
        }
        impl From<StoredLabel> for Label {
            fn from(stored: StoredLabel) -> Self {
                Self { name: stored.name.or(stored.title).unwrap_or_default() }
            }
        }
        for text in ["ann", "title"] {
            let value = encode(&BTreeMap::from([("name", text), ("title", text)]));
            assert_eq!(
                LossCounter::new(reencode_stored::<Label>, LossMetric::Misread).measure_loss(&value),
                0,
                "{text}"
            );
        }
    }

    #[test]
    fn set_reports_the_duplicates_that_it_drops() {
        type Sets = BTreeMap<String, Vec<std::collections::BTreeSet<u8>>>;
        let measure_loss = |list: &[u8]| {
            let value = encode(&BTreeMap::from([("a", [list, list]), ("b", [list, &[]])]));
            LossCounter::new(reencode_stored::<Sets>, LossMetric::Lost).measure_loss(&value)
        };
        assert_eq!([&[2, 1][..], &[1, 1], &[2, 1, 2]].map(measure_loss), [0, DROPPED_DUPLICATES, DROPPED_DUPLICATES]);
    }

    #[test]
    fn removed_and_changed_parts_are_lost_but_added_and_moved_ones_are_not() {
        let encode_map = |entries: &[(&str, &[u8])]| encode(&BTreeMap::from_iter(entries.iter().copied()));
        let stored = encode_map(&[("a", &[1, 2]), ("b", &[3])]);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[2, 1]), ("b", &[3]), ("c", &[])])), 0);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[1, 2]), ("c", &[3])])), 1);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[1, 2]), ("c", &[])])), 1);
        assert_eq!(count_lost_parts(&encode_map(&[("a", &[3]), ("b", &[3])]), &encode_map(&[("c", &[3])])), 2);
        assert_eq!(count_lost_parts(&encode_map(&[("b", &[3])]), &encode_map(&[("c", &[3])])), 1);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[1, 3]), ("b", &[4])])), 2);
        assert_eq!(count_lost_parts(&stored, &encode_map(&[("a", &[1]), ("b", &[4])])), DROPPED_DUPLICATES);
    }

    #[test]
    fn element_may_both_move_and_gain_a_field() {
        let stored = encode(&[1, 2].map(|id| BTreeMap::from([("id", id)])));
        for (ids, expected) in [([2, 1], 0), ([3, 1], 1)] {
            let read = encode(&ids.map(|id| BTreeMap::from([("id", id), ("rank", 0)])));
            assert_eq!(count_lost_parts(&stored, &read), expected);
        }
    }

    #[test]
    fn moved_elements_are_paired_in_less_than_quadratic_time() {
        let stored = Vec::from_iter((0..100_000).map(|id| BTreeMap::from([("id", id)])));
        let read = Vec::from_iter((0..100_000).rev().map(|id| BTreeMap::from([("id", id), ("rank", 1)])));
        let counter = &mut LossCounter::new(|_| panic!("decoded"), LossMetric::Lost);
        assert_eq!(counter.count_lost_parts(&encode(&stored), &encode(&read), 0), 0);
    }

    #[test]
    fn alias_is_found_although_both_names_select_a_fallback_variant() {
        #[derive(Serialize, Deserialize)]
        #[serde(untagged)]
        enum Order {
            Priced {
                item: u8,
                #[serde(alias = "amount")]
                cents: u8,
            },
            Free {
                item: u8,
                #[serde(default)]
                fee: u8,
            },
        }
        for (name, value, expected) in [("amount", 5, 0), ("total", 5, 1), ("total", 0, 1)] {
            let value = encode(&BTreeMap::from([("item", 1), (name, value)]));
            assert_eq!(LossCounter::new(reencode_stored::<Order>, LossMetric::Lost).measure_loss(&value), expected);
        }
    }

    #[test]
    fn skipped_field_shows_a_rename_only_if_its_absence_selects_a_fallback() {
        #[derive(Serialize, Deserialize)]
        #[serde(untagged)]
        enum Order {
            Priced {
                item: u8,
                cents: u8,
                #[serde(skip_serializing_if = "Option::is_none")]
                note: Option<u8>,
            },
            Free {
                item: u8,
            },
        }
        let shows_rename = |orders: [&[&[&str]]; 2]| {
            let build_order = |keys: &&[&str]| BTreeMap::from_iter(keys.iter().map(|key| (key.to_string(), 1)));
            let [value, read] = orders.map(|orders| encode(&Vec::from_iter(orders.iter().map(build_order))));
            shows_rename(Codec::new::<Vec<Order>>(), &value, &read)
        };
        let (free, priced) = (&["item"][..], &["item", "cents"][..]);
        assert!(shows_rename([&[free, priced], &[free, free]]));
        assert!(!shows_rename([&[free, priced], &[priced, free]]));
        assert!(!shows_rename([&[&["item", "cents", "note"]], &[priced]]));
        assert!(!shows_rename([&[&["item", "cents", "removed"]], &[priced]]));
    }

    #[test]
    fn skipped_required_field_shows_no_rename_beside_a_reordered_set() {
        #[derive(Serialize, Deserialize)]
        struct Payment {
            item_ids: Vec<u8>,
            fee: u8,
        }
        let value = encode(&Payment { item_ids: vec![1, 2, 3], fee: 1 });
        for (key, item_ids, expected) in
            [("item_ids", [3, 1, 2], false), ("item_ids", [3, 1, 4], true), ("ids", [1, 2, 3], true)]
        {
            let read = encode(&BTreeMap::from([(key, item_ids.to_vec())]));
            assert_eq!(shows_rename(Codec::new::<Payment>(), &value, &read), expected, "{key}: {item_ids:?}");
        }
    }

    #[test]
    fn skipped_field_with_a_lenient_decoder_shows_no_rename() {
        fn decode_or_default<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
            Ok(u8::deserialize(deserializer).unwrap_or_default())
        }
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "type")]
        enum Sale {
            Direct {
                #[serde(default, deserialize_with = "decode_or_default")]
                discount: u8,
            },
        }
        let (value, read) = (encode(&Sale::Direct { discount: 5 }), encode(&BTreeMap::from([("type", "Direct")])));
        assert!(!shows_rename(Codec::new::<Sale>(), &value, &read));
    }

    #[test]
    fn fallback_probes_decode_one_element_of_a_large_collection() {
        #[derive(Serialize, Deserialize)]
        struct Price {
            cents: u8,
        }
        #[derive(Serialize, Deserialize)]
        struct Contact {
            #[serde(skip_serializing_if = "Option::is_none")]
            rank: Option<u8>,
            #[serde(flatten)]
            price: Option<Price>,
            #[serde(skip_serializing_if = "Option::is_none")]
            fax: Option<u8>,
            #[serde(skip_serializing_if = "Option::is_none")]
            zip: Option<u8>,
        }
        thread_local!(static DECODED_BYTES: Cell<usize> = const { Cell::new(0) });
        let reencode: Reencode = |item| {
            DECODED_BYTES.set(DECODED_BYTES.get() + item.len());
            reencode_stored::<(u8, BTreeMap<u32, Vec<Contact>>)>(item)
        };
        for (list_count, list_length, has_price) in [(300, 1, false), (1, 300, false), (300, 1, true), (1, 300, true)] {
            let [value, read] = [true, false].map(|is_new| {
                let build_contact = |id: u32| Contact {
                    rank: is_new.then_some(1),
                    price: (is_new && has_price && id == 299).then_some(Price { cents: 5 }),
                    fax: (id & 1 == 0).then_some(1),
                    zip: (id & 2 == 0).then_some(1),
                };
                let build_list = |id| (id, Vec::from_iter((id..id + list_length).map(build_contact)));
                encode(&(1, BTreeMap::from_iter((0..list_count).map(build_list))))
            });
            DECODED_BYTES.set(0);
            let codec = Codec { reencode, ..Codec::new::<(u8, BTreeMap<u32, Vec<Contact>>)>() };
            assert_eq!(shows_rename(codec, &value, &read), has_price);
            assert!(has_price || DECODED_BYTES.get() < 2 * value.len(), "{} of {}", DECODED_BYTES.get(), value.len());
        }
    }

    /// Returns whether the type `Old` misreads `value` as `New` writes it.
    fn is_misread<Old: Value, New: Value>(value: &serde_json::Value) -> bool {
        let value = reencode_stored::<New>(&encode(value)).unwrap();
        let [read, names] = Codec::new::<Old>().describe_round_trip(&value).unwrap();
        MisreadCheck { codec: Codec::new::<New>(), fallbacks: Vec::new() }.is_misread(&value, &read, &names)
    }

    /// Defines the module `$version`, whose first variant and field have the names `$variant` and `$field`.
    macro_rules! define_version {
        ($version:ident, $variant:literal, $field:literal $(, $added_field:ident)?) => {
            mod $version {
                use super::*;

                #[derive(Serialize, Deserialize)]
                pub struct Price {
                    #[serde(rename = $field, alias = "amount")]
                    amount: u64,
                    $($added_field: Option<u64>,)?
                }
                #[derive(Serialize, Deserialize)]
                pub struct FlatPrice {
                    #[serde(flatten)]
                    price: Price,
                }
                #[derive(Serialize, Deserialize)]
                #[serde(untagged)]
                pub enum CatchAll<T> {
                    Known(T),
                    Other(serde_json::Value),
                }
                #[derive(Serialize, Deserialize)]
                pub struct Extensible<T> {
                    #[serde(flatten)]
                    known: T,
                    #[serde(flatten)]
                    extra: BTreeMap<String, u64>,
                }
                #[derive(Serialize, Deserialize)]
                pub enum Status {
                    #[serde(rename = $variant, alias = "Open")]
                    Open,
                    #[serde(untagged)]
                    Other(String),
                }
                #[derive(Serialize, Deserialize)]
                #[serde(tag = "type")]
                pub enum Event {
                    #[serde(rename = $variant, alias = "Open")]
                    Open,
                    Tip {
                        #[serde(rename = $field, alias = "amount", skip_serializing_if = "Option::is_none")]
                        amount: Option<u64>,
                        $($added_field: Option<u64>,)?
                    },
                    #[serde(untagged)]
                    Other(BTreeMap<String, String>),
                }
                #[derive(Serialize, Deserialize)]
                pub struct Record {
                    pub offer: Option<CatchAll<Price>>,
                    pub flat_offer: Option<CatchAll<FlatPrice>>,
                    pub invoice: Option<Extensible<Option<Price>>>,
                    pub status: Option<Status>,
                    pub event: Option<Event>,
                    pub tip: Option<Event>,
                }
                pub type Records = BTreeMap<String, Vec<Record>>;
            }
        };
    }
    define_version!(original, "Open", "amount");
    define_version!(extended, "Open", "amount", rank);
    define_version!(renamed, "Unpaid", "cents");

    #[test]
    fn value_is_misread_exactly_if_it_has_a_renamed_name() {
        use serde_json::{Value, json};
        let price = json!({"amount": 500, "rank": 1});
        // Each field has a value with a name that is renamed, and one in which such a text is data.
        let cases = [
            ("offer", price.clone(), json!({"cents": "amount"})),
            ("flat_offer", price.clone(), json!(["cents"])),
            ("invoice", price, json!({"tax": 1})),
            ("status", json!("Open"), json!("cents")),
            ("event", json!({"type": "Open"}), json!({"type": "amount", "Unpaid": "Open"})),
            ("tip", json!({"type": "Tip", "amount": 500}), json!({"type": "Tip", "rank": 1})),
        ];
        let mut misread_count = 0;
        for seed in 0..2000 {
            let (mut state, mut has_renamed_name) = (seed, false);
            let mut generate_number = |limit: u64| {
                state = cbor::hash_integer(state, 1);
                state % limit
            };
            let mut generate_record = |_| {
                let fields = cases.iter().map(|(field, named, unnamed)| match generate_number(32) {
                    0 => {
                        has_renamed_name = true;
                        (*field, named.clone())
                    }
                    1..16 => (*field, unnamed.clone()),
                    _ => (*field, Value::Null),
                });
                Value::from_iter(fields)
            };
            let [first, second] = [(); 2].map(|()| Value::from_iter((0..2).map(&mut generate_record)));
            let value = json!({"cents": first, "amount": second});
            assert!(!is_misread::<original::Records, original::Records>(&value), "seed {seed}: {value}");
            let is_renamed_misread = is_misread::<original::Records, renamed::Records>(&value);
            assert_eq!(is_renamed_misread, has_renamed_name, "seed {seed}: {value}");
            assert!(!is_misread::<renamed::Records, original::Records>(&value), "seed {seed}: {value}");
            assert!(!is_misread::<original::Records, extended::Records>(&value), "seed {seed}: {value}");
            misread_count += usize::from(is_renamed_misread);
        }
        assert!((500..1500).contains(&misread_count), "{misread_count}");
    }

    #[test]
    fn name_that_is_read_as_data_is_no_misread_without_a_fallback() {
        #[derive(Serialize, Deserialize)]
        enum Currency {
            Euro,
        }
        let price = serde_json::json!({"amount": 500, "rank": 1, "tax": 1});
        assert!(!is_misread::<original::Extensible<original::Price>, extended::Extensible<extended::Price>>(&price));
        assert!(!is_misread::<String, Currency>(&"Euro".into()));
    }

    #[test]
    fn untyped_value_that_gets_a_type_is_no_misread() {
        #[derive(Serialize, Deserialize)]
        enum Status {
            Open,
            #[serde(other)]
            Unknown,
        }
        #[derive(Serialize, Deserialize)]
        #[serde(untagged)]
        enum Offer {
            Priced(original::Price),
            Free {},
        }
        let price = serde_json::json!({"amount": 500});
        assert!(!is_misread::<serde_json::Value, original::Price>(&price));
        assert!(!is_misread::<BTreeMap<String, u64>, original::Price>(&price));
        assert!(!is_misread::<serde_json::Value, Offer>(&price));
        assert!(!is_misread::<String, Status>(&"Open".into()));
    }

    #[test]
    #[should_panic(expected = "the untyped value counts as misread")]
    fn untyped_value_that_gets_a_type_with_a_catch_all_is_no_misread() {
        assert!(!is_misread::<String, original::Status>(&"Open".into()), "the untyped value counts as misread");
    }

    #[test]
    fn new_field_beside_a_flattened_map_is_no_misread_within_a_catch_all() {
        type Old = original::CatchAll<original::Extensible<original::Price>>;
        let price = serde_json::json!({"amount": 500, "rank": 1, "tax": 1});
        assert!(!is_misread::<Old, extended::CatchAll<extended::Extensible<extended::Price>>>(&price));
        assert!(is_misread::<Old, renamed::CatchAll<renamed::Extensible<renamed::Price>>>(&price));
    }

    #[derive(Serialize, Deserialize)]
    struct OptionalNote {
        #[serde(skip_serializing_if = "Option::is_none")]
        note: Option<u8>,
    }

    #[test]
    fn new_flattened_struct_is_no_misread_beside_an_omitted_field() {
        #[derive(Serialize, Deserialize)]
        struct PricedNote {
            #[serde(skip_serializing_if = "Option::is_none")]
            note: Option<u8>,
            #[serde(flatten)]
            price: original::Price,
        }
        assert!(!is_misread::<OptionalNote, PricedNote>(&serde_json::json!({"amount": 500})));
    }

    #[test]
    #[should_panic(expected = "the renamed field reads as None")]
    fn omitted_field_that_is_renamed_beside_a_new_flattened_struct_is_a_misread() {
        #[derive(Serialize, Deserialize)]
        struct PricedComment {
            #[serde(alias = "note", skip_serializing_if = "Option::is_none")]
            comment: Option<u8>,
            #[serde(flatten)]
            price: original::Price,
        }
        let value = serde_json::json!({"comment": 1, "amount": 500});
        assert!(is_misread::<OptionalNote, PricedComment>(&value), "the renamed field reads as None");
    }

    #[test]
    fn probe_count_of_a_tree_does_not_grow_with_its_paths() {
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "type")]
        enum Tree<T> {
            Leaf { content: T },
            Split { left: Box<Tree<T>>, right: Box<Tree<T>> },
        }
        thread_local!(static DECODING_COUNT: Cell<usize> = const { Cell::new(0) });
        fn count_decodings<Old: Value, New: Value>(depth: u32) -> usize {
            let leaf = serde_json::json!({"type": "Leaf", "content": {"amount": 500, "rank": 1}});
            let tree =
                (0..depth).fold(leaf, |tree, _| serde_json::json!({"type": "Split", "left": tree, "right": tree}));
            let value = reencode_stored::<Tree<New>>(&encode(&tree)).unwrap();
            let [read, names] = Codec::new::<Tree<Old>>().describe_round_trip(&value).unwrap();
            let codec = Codec {
                reencode: |item| {
                    DECODING_COUNT.set(DECODING_COUNT.get() + 1);
                    reencode_stored::<Tree<New>>(item)
                },
                annotate: |item, is_annotated| {
                    DECODING_COUNT.set(DECODING_COUNT.get() + 1);
                    merge::reencode::<Tree<New>>(item, is_annotated)
                },
                ..Codec::new::<Tree<New>>()
            };
            assert!(!MisreadCheck { codec, fallbacks: Vec::new() }.is_misread(&value, &read, &names));
            DECODING_COUNT.take()
        }
        for count_decodings in [
            count_decodings::<original::Price, extended::Price>,
            count_decodings::<original::Extensible<original::Price>, extended::Extensible<extended::Price>>,
        ] {
            assert_eq!(count_decodings(5), count_decodings(8));
        }
    }

    #[test]
    fn dropped_duplicates_are_found_beside_other_changes() {
        use std::collections::BTreeSet;

        use serde_json::json;
        #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        struct Cart {
            #[serde(alias = "ids")]
            item_ids: BTreeSet<u8>,
        }
        type Stored = (BTreeSet<u8>, Vec<u8>, BTreeSet<Cart>);
        for (value, expected) in [
            (json!([[1, 1], [1, 1], []]), true),
            (json!([[], [], [{"ids": [1, 1]}]]), true),
            (json!([[], [], [{"item_ids": [1], "removed": 1}, {"item_ids": [1], "removed": 2}]]), true),
            (json!([[], [], [{"item_ids": [2, 3], "removed": 1}, {"item_ids": [1], "removed": 2}]]), false),
            (json!([[2, 1], [1, 1], [{"ids": [2, 3]}, {"ids": [1]}]]), false),
        ] {
            let loss = LossCounter::new(reencode_stored::<Stored>, LossMetric::Lost).measure_loss(&encode(&value));
            assert_eq!(loss == DROPPED_DUPLICATES, expected, "{value}");
        }
    }

    #[test]
    fn each_metric_counts_its_own_kind_of_difference() {
        #[derive(Serialize, Deserialize)]
        struct Order {
            #[serde(default, alias = "amount")]
            cents: u64,
            rate: f32,
        }
        for (entries, expected) in [
            (vec![("cents", 5), ("rate", 1u64)], [1, 1, 0]),
            (vec![("cents", 5), ("rate", (1 << 24) + 1)], [1, 1, 1]),
            (vec![("amount", 5), ("rate", 1)], [1, 2, 0]),
            (vec![("cents", 5), ("fee", 7), ("rate", 1)], [2, 2, 0]),
            (vec![("total", 0), ("rate", 1)], [2, 2, 1]),
        ] {
            let value = encode(&BTreeMap::from_iter(entries.iter().copied()));
            let losses = [LossMetric::Lost, LossMetric::LostOrRenamed, LossMetric::Misread]
                .map(|metric| LossCounter::new(reencode_stored::<Order>, metric).measure_loss(&value));
            assert_eq!(losses, expected, "{entries:?}");
        }
    }
}
