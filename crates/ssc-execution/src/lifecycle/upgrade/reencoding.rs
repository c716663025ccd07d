//! Lets the new module of an upgrade decode and encode each `Encoded<T>` in the storage, in a timer, and in a call of the service to itself.
//!
//! An item passes if the result equals that of the deployed module: a client can store any item, and an
//! [earlier upgrade](super::review) may have confirmed a change. Without such a result, it must equal the item.
//! So must the result of the deployed module for an item that the upgrade splits, or merges with others.
//! The results include the fields that serde omits. An item never passes if a module cannot tell the value of one.

use ssc_runtime::End;
use ssc_types::{Bytes, Digest, Domain, ServiceName};
use ssc_value::cbor::{self, Head, Reader};
use ssc_value::schema::SCHEMA_METHOD;

use super::pending::PendingUpgrade;
use super::review::{EncodedItem, format_encoded_path, format_item, format_size_path};
use crate::ExecutionError;
use crate::block::context::BlockContext;
use crate::lifecycle::schema::{format_key, read_schema, run_schema_query};
use crate::resources::cost::SCHEMA_STEP_FUEL;
use crate::state::erasure::find_stored_tombstone;
use crate::state::keys::build_storage_key;

/// A step of a scan starts no check once its items have this size.
pub const MAX_STEP_ITEM_BYTES: usize = 32 << 10;
const MALFORMED_REPLY_CAUSE: &str = "its reply is malformed";
const MAX_PRINTED_ERROR_BYTES: usize = 200;
/// Hashing one item of a value takes about this many steps.
const HASH_STEP_COUNT: u64 = 16;

/// The storage functions take up to about this fraction of the fuel of a rewrite, beyond what passing the item to a query does.
const STORAGE_FUEL_DIVISOR: u64 = 25;

/// The encoding that a module gives an item, or why it has none.
type Reencoding = Result<Bytes, String>;

/// Runs the queries for one step or transaction. Together they may use what decoding and encoding in two transactions could.
struct Reencoder<'a, 'b> {
    context: &'a mut BlockContext<'b>,
    name: &'a ServiceName,
    remaining_fuel: u64,
}

impl Reencoder<'_, '_> {
    /// Returns a result for each of `items`, or the cause of the query's failure.
    fn reencode_items<'a>(
        &mut self,
        module_id: u64,
        items: impl Iterator<Item = (usize, &'a Bytes)>,
    ) -> Result<Result<Vec<Reencoding>, String>, ExecutionError> {
        let items = Vec::from_iter(items);
        if items.is_empty() {
            return Ok(Ok(Vec::new()));
        }
        let query = (SCHEMA_METHOD, &cbor::encode(&(&items, false))[..]);
        let result = run_schema_query(self.context, (self.name, module_id), query, self.remaining_fuel)?;
        let (end, fuel) = result.expect("a declared module has the schema query");
        self.remaining_fuel = self.remaining_fuel.saturating_sub(fuel);
        let results = match end {
            End::Replied { value, .. } => cbor::decode::<Vec<Reencoding>>(&value).ok(),
            End::Failed { message, .. } => return Ok(Err(message)),
            End::Suspended { .. } | End::TailCall { .. } => None,
        };
        Ok(results.filter(|results| results.len() == items.len()).ok_or_else(|| MALFORMED_REPLY_CAUSE.into()))
    }

    /// Returns whether one transaction of `module_id` can decode `item` and write it.
    fn can_rewrite(&mut self, module_id: u64, item: (usize, &Bytes)) -> Result<bool, ExecutionError> {
        let argument = cbor::encode(&(vec![item], true));
        let max_fuel = self.context.limits.max_transaction_fuel;
        let fuel_limit = max_fuel - max_fuel / STORAGE_FUEL_DIVISOR;
        let result = run_schema_query(self.context, (self.name, module_id), (SCHEMA_METHOD, &argument), fuel_limit)?;
        Ok(matches!(result, Some((End::Replied { .. }, ..))))
    }

    fn is_equivalent(&mut self, left: &[u8], right: &[u8]) -> bool {
        let mut item_count = 0;
        let mut hash_value = |bytes| hash_item(&mut Reader::new(bytes), &mut item_count).ok();
        let is_equivalent = left == right || hash_value(left).is_some_and(|digest| Some(digest) == hash_value(right));
        self.context.charge_fuel(item_count * HASH_STEP_COUNT * SCHEMA_STEP_FUEL);
        is_equivalent
    }

    fn is_deleted(&self, service_id: u64, item: &EncodedItem) -> Result<bool, ExecutionError> {
        let Some(key) = &item.key else { return Ok(false) };
        let key = build_storage_key(service_id, &[item.prefix.as_bytes(), key].concat());
        Ok(find_stored_tombstone(self.context.tree, service_id, &key)?.is_some())
    }

    /// Returns the first of `items` that the new module cannot write. The SDK of version 4 has written without the check of
    /// `Encoded::new`, which takes fuel.
    fn find_unwritable_item<'a>(
        &mut self,
        (service_id, [_, new_module_id]): (u64, [u64; 2]),
        items: &'a [EncodedItem],
    ) -> Result<Option<(&'a EncodedItem, String)>, ExecutionError> {
        for item in items.iter().filter(|item| item.key.is_some() && item.bytes.len() > MAX_STEP_ITEM_BYTES) {
            if let (Some(index), None) = item.type_indices
                && !self.can_rewrite(new_module_id, (index, &item.bytes))?
                && !self.is_deleted(service_id, item)?
            {
                let bytes = item.bytes.len();
                return Ok(Some((
                    item,
                    format!("has {bytes} bytes, which no update has the fuel to decode and write again"),
                )));
            }
        }
        Ok(None)
    }

    /// Returns the first of `items` that the upgrade would change, and how.
    fn find_changed_item<'a>(
        &mut self,
        (service_id, [old_module_id, new_module_id]): (u64, [u64; 2]),
        items: &'a [EncodedItem],
    ) -> Result<Option<(&'a EncodedItem, String)>, ExecutionError> {
        let describe_failure = |module, cause: &str| {
            Ok(Some((&items[0], format!("or a later item makes the {module} fail: {}", truncate_error(cause)))))
        };
        let new_items = items.iter().filter_map(|item| Some((item.type_indices.0?, &item.bytes)));
        let mut new_results = match self.reencode_items(new_module_id, new_items)? {
            Ok(results) => results.into_iter(),
            Err(cause) => return describe_failure("module", &cause),
        };
        let old_items = items.iter().filter_map(|item| Some((item.type_indices.1?, &item.bytes)));
        let mut old_results = match self.reencode_items(old_module_id, old_items)? {
            Err(cause) if cause != MALFORMED_REPLY_CAUSE => return describe_failure("deployed module", &cause),
            results => results.unwrap_or_default().into_iter(),
        };
        for item in items {
            let old_result = item.type_indices.1.and_then(|_| old_results.next());
            // The new items that overlap it are compared with their own bytes.
            let result = item.type_indices.0.and_then(|_| new_results.next()).unwrap_or_else(|| Ok(item.bytes.clone()));
            let unknown_omission = (old_result.iter().chain([&result])).find_map(|result| {
                result.as_ref().err().filter(|cause| cause.starts_with(cbor::UNKNOWN_OMISSION_PREFIX))
            });
            let is_unchanged = match (&old_result, &result) {
                _ if unknown_omission.is_some() => false,
                (Some(Ok(old)), Ok(new)) => self.is_equivalent(old, new),
                (_, Ok(new)) => self.is_equivalent(new, &item.bytes),
                (old, Err(_)) => matches!(old, Some(Err(_))),
            };
            if !is_unchanged && !self.is_deleted(service_id, item)? {
                let change = match (&result, &old_result) {
                    _ if let Some(cause) = unknown_omission => truncate_error(cause).into(),
                    (Ok(new), Some(Ok(old))) => {
                        format!("would read as {} instead of {}", format_item(new), format_item(old))
                    }
                    (Ok(bytes), _) => format!("would read as {}", format_item(bytes)),
                    (Err(cause), _) => format!("would not decode: {}", truncate_error(cause)),
                };
                return Ok(Some((item, change)));
            }
        }
        Ok(None)
    }
}

fn truncate_error(cause: &str) -> &str {
    &cause[..cause.floor_char_boundary(MAX_PRINTED_ERROR_BYTES)]
}

/// Hashes the next item without its null fields, and without the order of elements and entries, in which equal hash tables differ.
fn hash_item(reader: &mut Reader, item_count: &mut u64) -> Result<Digest, cbor::Error> {
    *item_count += 1;
    let head = reader.read_head()?;
    let (kind, mut remaining_count): (&[u8], _) = match head {
        Head::Array(count) => (b"array", count),
        Head::Map(count) => (b"map", count),
        Head::Tag(tag) => (&tag.to_be_bytes(), Some(1)),
        Head::Bytes(bytes) => return Ok(Digest::hash_parts(Domain::Module, &[b"b", bytes])),
        Head::Text(bytes) => return Ok(Digest::hash_parts(Domain::Module, &[b"t", bytes])),
        scalar => return Ok(Digest::hash_parts(Domain::Module, &[b"s", format!("{scalar:?}").as_bytes()])),
    };
    let mut entries = Vec::new();
    while reader.has_next(&mut remaining_count) {
        let mut hash_nested = |reader: &mut Reader| reader.read_nested(|reader| hash_item(reader, item_count));
        let key = matches!(head, Head::Map(_)).then(|| hash_nested(reader)).transpose()?;
        if key.is_none() || !reader.skip_byte(cbor::NULL[0]) {
            entries.push((key, hash_nested(reader)?));
        }
    }
    entries.sort_unstable();
    Ok(Digest::hash_value(Domain::Module, &(0u8, kind, entries)))
}

/// Checks and removes the encoded items that the scan of `upgrade` has collected. A changed one becomes a sample.
pub fn check_encoded_items(
    context: &mut BlockContext,
    name: &ServiceName,
    upgrade: &mut PendingUpgrade,
) -> Result<(), ExecutionError> {
    let review = &mut upgrade.scan.review;
    let items = std::mem::take(&mut review.encoded_items);
    review.encoded_bytes = 0;
    if items.is_empty() {
        return Ok(());
    }
    let Some(service) = context.state.services.find_same_service(context.tree, name, upgrade.service_id)? else {
        return Ok(());
    };
    let remaining_fuel = 2 * context.limits.max_transaction_fuel;
    let mut reencoder = Reencoder { context, name, remaining_fuel };
    // The reply of a query is limited, so a batch has one item, or at most the size of a step.
    let mut batch_bytes = 0;
    let is_same_batch = |previous: &EncodedItem, next: &EncodedItem| {
        batch_bytes += previous.measure_size();
        let is_same = previous.prefix == next.prefix && batch_bytes + next.measure_size() <= MAX_STEP_ITEM_BYTES;
        batch_bytes = if is_same { batch_bytes } else { 0 };
        is_same
    };
    for batch in items.chunk_by(is_same_batch) {
        let (prefix, ids) = (&batch[0].prefix, (service.id, [service.module_id, upgrade.module_id]));
        for (path, is_size) in [(format_encoded_path(prefix), false), (format_size_path(prefix), true)] {
            let finding = match review.needs_sample(&path) {
                false => None,
                true if is_size => reencoder.find_unwritable_item(ids, batch)?,
                true => reencoder.find_changed_item(ids, batch)?,
            };
            let Some((item, change)) = finding else { continue };
            let (schema, fuel) = read_schema(reencoder.context.tree, upgrade.module_id)?;
            reencoder.context.charge_fuel(fuel);
            let location = match item.key.as_deref() {
                None => " of a pending argument".into(),
                Some([]) => String::new(),
                Some(key) => format!(" at the key {}", format_key(key, &schema.key_layouts[&item.prefix])),
            };
            review.add_sample(path, || format!("the item {}{location} {change}", format_item(&item.bytes)));
        }
    }
    Ok(())
}
