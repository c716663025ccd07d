//! Upgrades to a module that can write what the module of a suspended invocation does not read.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use serde_json::json;
use ssc_sdk::cbor;
use ssc_sdk::schema::Schema;
use ssc_sdk::storage::Value;

use super::deployment_checks::assert_conflict;
use super::schema::build_schema_module;
use super::type_versions::{SERVICE, TYPE_PATCH, patch_module, start_transfers, upload_patched_module};
use super::*;

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Item {
    id: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Extended<T> {
    id: u64,
    extra: T,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SizedItem {
    id: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
}

/// Returns a module that stores a `T`, as the SDK with `sdk_version` describes it.
fn build_module<T: Value>(sdk_version: u8) -> &'static [u8] {
    let mut schema = Schema::default();
    schema.add_stored_field::<T>("data\0", String::new(), Vec::new(), false);
    if sdk_version > 2 {
        return build_schema_module(&schema).leak();
    }
    schema.fields[0].1.set_nodes.clear();
    schema.fields[0].1.default_fields.clear();
    patch_module(&build_schema_module(&schema), [b"___parameters", b"___xarameters"])
}

/// Suspends an invocation on the first of `modules` and deploys the others. The last waits for it if `conflict` is set.
#[track_caller]
fn check_upgrades(modules: &[&'static [u8]], conflict: Option<&str>) {
    let mut cluster = Cluster::new(1, Limits { reclaim_delay_ms: 86_400_000, ..build_limits() });
    let mut modules = Vec::from_iter(modules.iter().map(|wasm| cluster.upload_module(wasm)));
    let last_module = modules.pop().unwrap();
    decode_reply::<()>(&cluster.run_deploy(SERVICE, modules[0]));
    let suspended = cluster.submit_update(SERVICE, "sleep", ());
    modules[1..].iter().for_each(|module| decode_reply(&cluster.run_deploy(SERVICE, *module)));
    if let Some(conflict) = conflict {
        assert_conflict(cluster.run_deploy(SERVICE, last_module), conflict);
        cluster.time = cluster.time.add_ms(10_000);
        cluster.wait_for_reply::<()>(suspended);
    }
    decode_reply::<()>(&cluster.run_deploy(SERVICE, last_module));
}

#[track_caller]
fn check_change<Old: Value, New: Value>(conflict: Option<&str>) {
    for sdk_version in [2, 3] {
        check_upgrades(&[build_module::<Old>(sdk_version), build_module::<New>(3)], conflict);
    }
}

#[test]
fn part_that_a_suspended_module_requires_is_not_removed() {
    check_change::<Vec<Extended<u8>>, Vec<Item>>(Some("`value[]` lacks the required field `extra`"));
    check_change::<Result<u8, Extended<u8>>, Result<u8, Item>>(Some("lacks the required field `extra`"));
    check_change::<Vec<u16>, Vec<Option<u16>>>(Some("was u16 and is an option"));
    check_change::<[u16; 2], Vec<u16>>(Some("was a tuple of 2 and is a list"));
    check_change::<ssc_sdk::PublicKey, ssc_sdk::Bytes>(Some("was a string of 32 bytes and is a byte string"));
}

#[test]
fn entries_that_a_suspended_module_would_merge_are_not_allowed() {
    let conflict = Some("adds `size` to a map key or set element");
    check_change::<BTreeMap<Item, u8>, BTreeMap<SizedItem, u8>>(conflict);
    check_change::<BTreeSet<(u8, Extended<Item>)>, BTreeSet<(u8, Extended<SizedItem>)>>(conflict);
    let modules = [build_module::<BTreeSet<u16>>(2), build_module::<BTreeSet<u16>>(3), build_module::<Vec<u16>>(3)];
    check_upgrades(&modules, Some("was a set and is a list"));
    check_upgrades(&modules[1..], Some("was a set and is a list"));
}

#[test]
#[should_panic(expected = "Replied")]
fn set_of_the_sdk_of_version_2_does_not_become_a_list_during_a_suspension() {
    check_upgrades(&[build_module::<BTreeSet<u16>>(2), build_module::<Vec<u16>>(3)], Some("was a set and is a list"));
}

#[test]
fn ordinary_changes_are_accepted_during_a_suspension() {
    #[derive(Serialize, Deserialize)]
    enum Success {
        Ok(u8),
    }
    check_change::<(BTreeSet<Item>, Vec<Extended<u8>>), (BTreeSet<Item>, Vec<Extended<u16>>)>(None);
    check_change::<BTreeMap<u8, Vec<Item>>, BTreeMap<u16, Vec<SizedItem>>>(None);
    check_change::<BTreeMap<SizedItem, SizedItem>, BTreeMap<Item, Item>>(None);
    check_change::<Vec<u16>, BTreeSet<u16>>(None);
    check_change::<Success, Result<u8, Item>>(None);
    for sdk_versions in [[2, 3], [3, 2]] {
        check_upgrades(&sdk_versions.map(build_module::<(BTreeSet<Item>, Vec<Item>)>), None);
    }
}

#[test]
fn tagged_enum_does_not_become_an_option_during_a_suspension() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Payment {
        Cash,
    }
    let modules = [build_module::<Vec<Payment>>(3), build_module::<Vec<Option<Payment>>>(3)];
    check_upgrades(&modules, Some("is an option"));
}

#[test]
fn adjacently_tagged_enum_gets_a_first_unit_variant_during_a_suspension() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type", content = "data")]
    enum OldState {
        Paid(u8),
    }
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type", content = "data")]
    enum NewState {
        Draft,
        Paid(u8),
    }
    // The formats are compared first. The later objection is that these modules have no check of opaque values.
    check_change::<OldState, NewState>(Some("the module cannot check its values"));
}

fn upload_version(cluster: &mut Cluster, version: u8) -> Digest {
    upload_patched_module(cluster, [TYPE_PATCH[0], format!("transfer type version {version}").as_bytes()])
}

#[test]
fn required_field_gets_a_default_during_a_suspension_only_if_it_is_still_written() {
    for rank in ["", "first"] {
        let mut cluster = start_transfers();
        let [original, with_default, with_omission] = [6, 7, 8].map(|version| upload_version(&mut cluster, version));
        cluster.force_deploy(SERVICE, original);
        let wallet = json!([{"amount": 1, "channel": "web"}, {"name": "payee", "rank": rank}]);
        cluster.call_update::<()>(SERVICE, "set_wallet", (ssc_sdk::Bytes(cbor::encode(&wallet)),));
        cluster.submit_update(SERVICE, "clear_holdings", ());
        let mut run_upgrade = |module| cluster.run_command(SERVICE, build_upgrade(module, None, &["holdings"]));
        assert_conflict(run_upgrade(with_omission), "may omit the required field `channel`");
        decode_reply::<()>(&run_upgrade(with_default));
    }
}

#[test]
fn resumed_transaction_fails_exactly_if_it_merges_entries() {
    #[derive(Serialize)]
    enum Holdings {
        Counts(BTreeMap<SizedItem, u64>),
        Items(BTreeSet<SizedItem>),
        Ids(Vec<u64>),
    }
    let (mut cluster, mut abort_count) = (start_transfers(), 0);
    let [original, extended] = [6, 7].map(|version| upload_version(&mut cluster, version));
    for seed in 0..120 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (is_opaque, has_collision, item_count) = (random.random(), random.random(), random.random_range(1..5));
        // Within an opaque type, a map key with an unknown field always counts as misread.
        let has_sizes = !(is_opaque && seed % 3 == 0) && random.random();
        let mut items = BTreeSet::from_iter((0..item_count).map(|id| SizedItem { id, size: has_sizes.then_some(1) }));
        items.extend(bool::then(has_collision, || SizedItem { id: random.random_range(0..item_count), size: Some(2) }));
        let holdings = match seed % 3 {
            0 => Holdings::Counts(items.into_iter().map(|item| (item, 30)).collect()),
            1 => Holdings::Items(items),
            _ => Holdings::Ids(items.into_iter().map(|item| item.id).collect()),
        };
        cluster.submit_delete(SERVICE);
        cluster.force_deploy(SERVICE, original);
        let suspended = cluster.submit_update(SERVICE, "clear_holdings", ());
        cluster.force_deploy(SERVICE, extended);
        cluster.call_update::<()>(SERVICE, "set_holdings", (ssc_sdk::Bytes(cbor::encode(&holdings)), is_opaque));
        cluster.time = cluster.time.add_ms(10_000);
        let outcome = cluster.wait_for_outcome(suspended);
        let expected = if has_collision { "misreads" } else { "Replied" };
        assert!(format!("{outcome:?}").contains(expected), "seed {seed}: {outcome:?}");
        abort_count += usize::from(has_collision);
    }
    assert!((40..80).contains(&abort_count), "{abort_count}");
    cluster.verify_replay(0);
}
