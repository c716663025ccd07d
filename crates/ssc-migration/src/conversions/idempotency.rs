//! Idempotency keys, which version 2 stores under the ID of their service.
//!
//! Version 1 has only a digest of account, name and key. The service of a completed key is known if no other name has
//! keys in the same usage bucket. Every completed key is also kept as an *unassigned* key of the group, where a service
//! with ambiguous buckets and the import of a version 1 export look for it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ssc_store::{StateEntry, StateTree};
use ssc_types::{
    Bytes, CallOutcome, Digest, Nonce, PublicKey, Registry, RequestId, StateRead, StateWrite, Timestamp, codec,
};

use super::{put_entry, visit_range, visit_table};

const SERVICE_TABLE: u8 = 0x02;
const OLD_KEY_TABLE: u8 = 0x09;
const OLD_OUTCOME_TABLE: u8 = 0x0a;
const REQUEST_TABLE: u8 = 0x0b;
const OLD_USAGE_TABLE: u8 = 0x0c;
const OLD_ACCOUNT_USAGE_TABLE: u8 = 0x0e;
const NEW_TABLE: u8 = 0x5c;
const BUCKET_COUNT: u64 = 24;
const GROUP_ID: u64 = 0;
/// Holds the keys of requests that are queued for a name without a service.
const MISSING_SERVICE_ID: u64 = u64::MAX;

enum Section {
    Keys = 0,
    AccountBytes = 2,
    Provenance = 3,
    KeyBytes = 4,
    UnassignedKeys = 6,
    UnassignedKeyNames = 7,
    UnassignedKeyExpiry = 0x40,
}

type RequestOrigin = (RequestId, Nonce, Timestamp, bool);
/// The call digest, and the waiting retries until the key completes.
type OldKeyRecord = (Digest, Option<Vec<RequestOrigin>>);

#[derive(Serialize)]
enum KeyState {
    Running(Vec<(RequestOrigin, Option<PublicKey>)>),
    Completed { sequence: u64, outcome: CallOutcome },
}

/// Version 1 did not record the device or its use.
fn encode_key_record(call_digest: Digest, state: KeyState) -> Bytes {
    let (device, device_use, start_sequence, has_effects) = (None::<PublicKey>, 4u8, 0u64, true);
    codec::encode(&(call_digest, device, device_use, start_sequence, has_effects, state))
}

fn build_key(service_id: u64, section: Section, suffix: &[u8]) -> Vec<u8> {
    [&[NEW_TABLE][..], &service_id.to_be_bytes(), &[section as u8], suffix].concat()
}

fn read_old_record<T: DeserializeOwned>(tree: &StateTree, table: u8, digest: &[u8]) -> Result<T> {
    let key = [&[table], digest].concat();
    Ok(codec::decode(&tree.get(&key)?.with_context(|| format!("the version 1 record at key {key:02x?} is missing"))?)?)
}

fn find_service_id(tree: &StateTree, name: &[u8]) -> Result<Option<u64>> {
    let Some(record) = tree.get(&[&[SERVICE_TABLE], name].concat())? else { return Ok(None) };
    Ok(Some(postcard::take_from_bytes(&record)?.0))
}

/// As [`visit_table`], and deletes each entry.
fn drain_table(
    tree: &mut StateTree,
    prefix: u8,
    mut visit: impl FnMut(&mut StateTree, StateEntry) -> Result<()>,
) -> Result<()> {
    visit_table(tree, prefix, |tree, entry| {
        tree.delete(&entry.key);
        visit(tree, entry)
    })
}

pub fn convert_idempotency_keys(tree: &mut StateTree, genesis: &Registry) -> Result<()> {
    convert_running_keys(tree)?;
    let bucket_owners = convert_usages(tree)?;
    let retention_ms = genesis.limits.idempotency_retention_ms;
    drain_table(tree, OLD_KEY_TABLE, |tree, StateEntry { key, value, expiry }| {
        let (call_digest, None): OldKeyRecord = codec::decode(&value)? else { return Ok(()) };
        let digest = &key[1..];
        let outcome: CallOutcome = read_old_record(tree, OLD_OUTCOME_TABLE, digest)?;
        tree.delete(&[&[OLD_OUTCOME_TABLE], digest].concat());
        let record = codec::encode(&(Timestamp(expiry.0.saturating_sub(retention_ms)), call_digest, &outcome));
        put_entry(tree, &build_key(GROUP_ID, Section::UnassignedKeys, digest), record, expiry);
        let end_time = Timestamp(expiry.0.next_multiple_of(retention_ms.div_ceil(BUCKET_COUNT)));
        if let Some(&service_id) = bucket_owners.get(&end_time) {
            let record = encode_key_record(call_digest, KeyState::Completed { sequence: 0, outcome });
            put_entry(tree, &build_key(service_id, Section::Keys, digest), record, expiry);
        }
        Ok(())
    })
}

/// Records until when the group has unassigned keys.
pub fn write_unassigned_key_expiry(tree: &mut StateTree, _: &Registry) -> Result<()> {
    let [start, end] =
        [Section::UnassignedKeys, Section::UnassignedKeyNames].map(|section| build_key(GROUP_ID, section, &[]));
    let mut max_expiry = None;
    visit_range(tree, &start, &end, |_, entry| {
        max_expiry = max_expiry.max(Some(entry.expiry));
        Ok(())
    })?;
    if let Some(expiry) = max_expiry {
        put_entry(tree, &build_key(GROUP_ID, Section::UnassignedKeyExpiry, &[]), codec::encode(&expiry), expiry);
    }
    Ok(())
}

fn convert_running_keys(tree: &mut StateTree) -> Result<()> {
    visit_table(tree, REQUEST_TABLE, |tree, StateEntry { key, value, .. }| {
        let (digest, name, account): (Digest, String, PublicKey) = codec::decode(&value)?;
        let service_id = find_service_id(tree, name.as_bytes())?.unwrap_or(MISSING_SERVICE_ID);
        let (call_digest, retries): OldKeyRecord = read_old_record(tree, OLD_KEY_TABLE, &digest.0)?;
        let state = KeyState::Running(retries.into_iter().flatten().map(|origin| (origin, None)).collect());
        tree.put(&build_key(service_id, Section::Keys, &digest.0), encode_key_record(call_digest, state));
        tree.put(&key, codec::encode(&(digest, name, account, service_id)));
        Ok(())
    })
}

/// Returns the end times of the buckets of a usage, in increasing order.
fn decode_end_times(usage: &[u8]) -> Result<impl Iterator<Item = Timestamp> + use<>> {
    Ok(codec::decode::<Vec<(Timestamp, u64)>>(usage)?.into_iter().map(|(end_time, _)| end_time))
}

/// Returns the service ID for the end time of each bucket that has the keys of only one name.
fn convert_usages(tree: &mut StateTree) -> Result<BTreeMap<Timestamp, u64>> {
    drain_table(tree, OLD_ACCOUNT_USAGE_TABLE, |tree, StateEntry { key, value, expiry }| {
        let (account, name) = key[1..].split_at_checked(size_of::<PublicKey>()).context("a usage has no account")?;
        if let Some(service_id) = find_service_id(tree, name)? {
            put_entry(tree, &build_key(service_id, Section::AccountBytes, account), value, expiry);
        }
        Ok(())
    })?;
    let (mut name_counts, mut bucket_owners) = (BTreeMap::<Timestamp, u64>::new(), BTreeMap::new());
    visit_table(tree, OLD_USAGE_TABLE, |_, StateEntry { key, value, .. }| {
        let name_count = u64::from(key.len() > 1);
        decode_end_times(&value)?.for_each(|end_time| *name_counts.entry(end_time).or_default() += name_count);
        Ok(())
    })?;
    drain_table(tree, OLD_USAGE_TABLE, |tree, StateEntry { key, value, expiry }| {
        let name = str::from_utf8(&key[1..])?;
        let service_id = if name.is_empty() { Some(GROUP_ID) } else { find_service_id(tree, name.as_bytes())? };
        let Some(service_id) = service_id else { return Ok(()) };
        for end_time in decode_end_times(&value)?.filter(|_| !name.is_empty()) {
            if name_counts[&end_time] == 1 {
                bucket_owners.insert(end_time, service_id);
            } else {
                let provenance = codec::encode(&(name, name, Some(end_time)));
                tree.put(&build_key(service_id, Section::Provenance, &[]), provenance);
            }
        }
        put_entry(tree, &build_key(service_id, Section::KeyBytes, &[]), value, expiry);
        Ok(())
    })?;
    Ok(bucket_owners)
}
