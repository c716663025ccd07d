use std::sync::Arc;

use ssc_store::{MemoryFileSystem, TreeSettings};
use ssc_types::{CallOutcome, Digest, Header};

use super::*;

const KEY_COUNT: usize = 5000;

/// Converts a state with completed idempotency keys, and returns its entries and the final size of the memtable.
fn convert_keys(flush_bytes: u64) -> (Vec<StateEntry>, u64) {
    let (mut registry, _) = ssc_crypto::deal_cluster(&[1], |_| "localhost:1".into(), [0; 32]);
    registry.limits.flush_bytes = flush_bytes;
    let (file_system, parent) = (Arc::new(MemoryFileSystem::default()), Header { height: 9, ..Header::default() });
    let mut tree =
        StateTree::begin_migration(file_system.clone(), &registry.limits, (1, &[0]), &parent, parent.time).unwrap();
    let expiry = Timestamp(registry.limits.idempotency_retention_ms);
    tree.put(b"\x02dev/a", codec::encode(&(1u64, 1u64)));
    put_entry(&mut tree, b"\x0cdev/a", codec::encode(&vec![(expiry, 1u64)]), expiry);
    for index in 0..KEY_COUNT {
        let digest = Digest(blake3::hash(&index.to_le_bytes()).into());
        let outcome = CallOutcome::Replied(Bytes::copy_from_slice(&digest.0));
        put_entry(&mut tree, &[&[0x09], &digest.0[..]].concat(), codec::encode(&(digest, None::<()>)), expiry);
        put_entry(&mut tree, &[&[0x0a], &digest.0[..]].concat(), codec::encode(&outcome), expiry);
        tree.flush_migration_writes().unwrap();
    }
    convert_state(&mut tree, &registry, Release::First).unwrap();
    let memtable_bytes = tree.get_statistics().memtable_bytes;
    assert_eq!(tree.finish_migration(|_| Bytes::new()).unwrap().height, 10);
    let tree = StateTree::open(file_system, TreeSettings::default(), &registry.limits).unwrap();
    (tree.read_entries(&[], &[0xff], usize::MAX).unwrap(), memtable_bytes)
}

#[test]
fn tables_larger_than_the_memtable_are_converted_in_parts() {
    const FLUSH_BYTES: u64 = 64 << 10;
    let (entries, memtable_bytes) = convert_keys(FLUSH_BYTES);
    assert!(memtable_bytes < FLUSH_BYTES, "the memtable has {memtable_bytes} bytes");
    assert_eq!(entries.len(), 4 + 2 * KEY_COUNT);
    assert!(entries == convert_keys(1 << 30).0, "the result depends on the flushes");
}

#[test]
fn migrated_state_records_its_last_request_and_the_namespaces_of_its_modules() {
    let (registry, _) = ssc_crypto::deal_cluster(&[1], |_| "localhost:1".into(), [0; 32]);
    let (file_system, parent) = (Arc::new(MemoryFileSystem::default()), Header::default());
    let mut tree = StateTree::begin_migration(file_system, &registry.limits, (1, &[0]), &parent, parent.time).unwrap();
    let build_key = |table: u8, number: u64, suffix: &[u8]| [&[table], &number.to_be_bytes()[..], suffix].concat();
    tree.put(&build_key(0x06, 1000, &[1; 32]), Bytes::new());
    tree.put(&build_key(0x7c, 2047, &[0; 8]), Bytes::new());
    tree.put(b"\x02shop/a", codec::encode(&(5u64, 2u64)));
    let controllers = vec![(ssc_types::Caller::Service("shop/b".parse().unwrap()), None::<u8>)];
    tree.put(&build_key(0x50, 5, &[]), codec::encode(&(controllers, Some(1u64))));
    let digest = Digest::default();
    let plan = ssc_types::ImportPlan {
        module: digest,
        formats: Vec::new(),
        initial_checksum: digest,
        checksum: digest,
        may_replace: false,
    };
    tree.put(b"\x56dev/staged", codec::encode(&(plan, 6u64, 3u64)));
    convert_state(&mut tree, &registry, Release::Second).unwrap();
    let entries = tree.read_entries(&[0x59], &[0x5e], usize::MAX).unwrap();
    let expected_keys =
        [build_key(0x59, 1, b"shop"), build_key(0x59, 2, b"shop"), build_key(0x59, 3, b"dev"), vec![0x5d]];
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.key.to_vec())), expected_keys);
    assert_eq!(entries[3].value, codec::encode(&Timestamp(2047)));
}
