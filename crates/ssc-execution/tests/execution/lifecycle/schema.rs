//! Deployments that could not read the stored data. The SDK's own decoder is the oracle.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::schema::{DescribeField, Schema};
use ssc_sdk::storage::{Field, Value};
use ssc_sdk::{Cell, Log, Map, cbor};

use super::*;

/// Uploads a module with the one storage field `data` of type `F`.
fn upload_field<F: Field + DescribeField>(cluster: &mut Cluster) -> Digest {
    let mut schema = Schema::default();
    F::open("data\0").describe_field(&mut schema);
    upload_schema(cluster, &schema)
}

pub fn upload_schema(cluster: &mut Cluster, schema: &Schema) -> Digest {
    cluster.upload_module(build_schema_module(schema).leak())
}

/// Returns a module with `schema`. Its method `put` stores its argument in the field `data`, and `sleep` awaits 10 s.
pub fn build_schema_module(schema: &Schema) -> Vec<u8> {
    let schema = cbor::encode(schema);
    let (length, escaped) = (schema.len(), String::from_iter(schema.iter().map(|byte| format!("\\{byte:02x}"))));
    let text = format!(
        r#"(module
             (import "ssc" "reply" (func $reply (param i32 i32 i32)))
             (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
             (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
             (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
             (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
             (memory (export "memory") 1) (data (i32.const 0) "data\00\f6{escaped}")
             (func (export "ssc_query___schema") (call $reply (i32.const 6) (i32.const {length}) (i32.const 0)))
             (func (export "ssc_query___parameters") unreachable)
             (func (export "ssc_update_sleep")
               (i32.store (i32.const 8192) (call $sleep (i64.const 10000)))
               (call $suspend (i32.const 8192) (i32.const 1) (i32.const 0)))
             (func (export "ssc_resume") (call $reply (i32.const 5) (i32.const 1) (i32.const 0)))
             (func (export "ssc_update_put")
               (call $put (i32.const 0) (i32.const 5) (i32.const 8192) (call $get_argument (i32.const 8192) (i32.const 8192)))
               (call $reply (i32.const 5) (i32.const 1) (i32.const 0))))"#
    );
    wat::parse_str(text).unwrap()
}

/// Returns the reason if the deployment is refused.
pub fn deploy_field<F: Field + DescribeField>(cluster: &mut Cluster, service: &str) -> Result<(), String> {
    let module = upload_field::<F>(cluster);
    convert_outcome(cluster.run_deploy(service, module))
}

fn convert_outcome(outcome: RequestOutcome) -> Result<(), String> {
    match outcome {
        RequestOutcome::Completed(CallOutcome::Rejected(Rejection {
            reason: RejectionReason::IncompatibleSchema,
            message,
        })) => Err(message),
        outcome => {
            decode_reply::<()>(&outcome);
            Ok(())
        }
    }
}

#[track_caller]
pub fn assert_refused(result: Result<(), String>, expected: &str) {
    assert!(result.as_ref().is_err_and(|message| message.contains(expected)), "{result:?} lacks {expected:?}");
}

/// Stores `value` as `Old` and upgrades to `New`, which must succeed if and only if `New` decodes it.
fn upgrade_value<Old: Value, New: Value>(cluster: &mut Cluster, value: Old) -> Result<(), String> {
    cluster.submit_delete("dev/a");
    deploy_field::<Cell<Old>>(cluster, "dev/a").unwrap();
    cluster.call_update::<()>("dev/a", "put", &value);
    let result = deploy_field::<Cell<New>>(cluster, "dev/a");
    assert_eq!(result.is_ok(), cbor::decode::<New>(&cbor::encode(&value)).is_ok(), "{result:?}");
    result
}

#[derive(Default, Serialize, Deserialize)]
struct Base {
    id: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct WithDefault<T: Default> {
    id: u32,
    #[serde(default)]
    extra: T,
}

#[derive(Serialize, Deserialize)]
struct WithRequired {
    id: u32,
    extra: u32,
}

#[derive(Serialize, Deserialize)]
struct Renamed {
    #[serde(alias = "id")]
    number: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Strict {
    id: u32,
}

#[derive(Serialize, Deserialize)]
enum Tree {
    Leaf(u8),
    Branch(Vec<Tree>),
}

#[derive(Serialize, Deserialize)]
enum WiderTree {
    Empty,
    Leaf(i16),
    Branch(Vec<WiderTree>),
}

#[test]
fn field_is_not_added_while_a_suspended_module_denies_it() {
    let cluster = &mut Cluster::new(1, build_limits());
    deploy_field::<Cell<Strict>>(cluster, "dev/a").unwrap();
    let suspended = cluster.submit_update("dev/a", "sleep", ());
    deploy_field::<Cell<Base>>(cluster, "dev/a").unwrap();
    let module = upload_field::<Cell<WithDefault<u8>>>(cluster);
    super::deployment_checks::assert_conflict(cluster.run_deploy("dev/a", module), "adds `extra`");
    cluster.time = cluster.time.add_ms(10_000);
    cluster.wait_for_reply::<()>(suspended);
    decode_reply::<()>(&cluster.run_deploy("dev/a", module));
}

#[test]
fn data_of_a_removed_field_does_not_refuse_a_later_scan() {
    #[derive(Serialize, Deserialize)]
    struct WithNote<Id> {
        id: Id,
        note: Option<String>,
    }
    let cluster = &mut Cluster::new(1, build_limits());
    for (service, id, is_accepted) in [("dev/a", 255, true), ("dev/b", 256, false)] {
        deploy_field::<Cell<WithRequired>>(cluster, service).unwrap();
        cluster.call_update::<()>(service, "put", WithRequired { id, extra: 1 });
        deploy_field::<Cell<Base>>(cluster, service).unwrap();
        deploy_field::<Cell<WithNote<u32>>>(cluster, service).unwrap();
        assert_eq!(deploy_field::<Cell<WithNote<u8>>>(cluster, service).is_ok(), is_accepted);
    }
}

#[test]
fn flattened_field_is_replaced_only_with_an_alias() {
    #[derive(Serialize, Deserialize)]
    struct Flattened<T> {
        #[serde(flatten)]
        content: T,
    }
    #[derive(Serialize, Deserialize)]
    struct Outer<T> {
        inner: T,
    }
    #[derive(Serialize, Deserialize)]
    struct Replaced {
        number: Option<u32>,
    }
    fn upgrade_unchecked_value<Old: Value, New: Value>(value: Old) -> Result<(), String> {
        let cluster = &mut Cluster::new(1, build_limits());
        deploy_field::<Cell<Old>>(cluster, "dev/a").unwrap();
        cluster.call_update::<()>("dev/a", "put", &value);
        deploy_field::<Cell<New>>(cluster, "dev/a")
    }
    upgrade_unchecked_value::<_, Renamed>(Flattened { content: Base { id: 25 } }).unwrap();
    assert_refused(upgrade_unchecked_value::<_, Replaced>(Flattened { content: Base { id: 25 } }), "does not decode");
    // `Replaced` is one node of the format, which the deployed format shows at only one of its positions.
    let value = (Replaced { number: None }, Flattened { content: Outer { inner: Base { id: 25 } } });
    assert_refused(upgrade_unchecked_value::<_, (Replaced, Outer<Replaced>)>(value), "does not decode");
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct RegionalKey {
    id: u32,
    region: u32,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct GlobalKey {
    id: u32,
}

#[test]
fn field_of_a_key_is_removed_exactly_if_no_keys_collide() {
    use std::collections::{BTreeSet, HashMap, HashSet};

    fn check_removal<Old: Value, New: Value>(cluster: &mut Cluster, value: Old, has_collision: bool) {
        cluster.submit_delete("dev/a");
        deploy_field::<Cell<Old>>(cluster, "dev/a").unwrap();
        cluster.call_update::<()>("dev/a", "put", &value);
        let module = upload_field::<Cell<New>>(cluster);
        let outcome = cluster.run_deploy("dev/a", module);
        match has_collision {
            true => super::deployment_checks::assert_conflict(outcome, "keys or set elements that differ only in"),
            false => decode_reply::<()>(&outcome),
        }
    }
    let cluster = &mut Cluster::new(1, build_limits());
    // The digits of `case` in base 3 are the IDs of three keys.
    for case in 0..27 {
        let keys = [0, 1, 2].map(|region| RegionalKey { id: case / 3u32.pow(region) % 3, region });
        let has_collision = BTreeSet::from_iter(keys.iter().map(|key| key.id)).len() < keys.len();
        let entries = keys.clone().map(|key| (key, 7u8));
        check_removal::<_, BTreeMap<GlobalKey, u8>>(cluster, BTreeMap::from(entries.clone()), has_collision);
        check_removal::<_, HashMap<GlobalKey, u8>>(cluster, HashMap::from(entries.clone()), has_collision);
        check_removal::<_, BTreeSet<GlobalKey>>(cluster, BTreeSet::from(keys.clone()), has_collision);
        check_removal::<_, HashSet<GlobalKey>>(cluster, HashSet::from(keys.clone()), has_collision);
        let nested_keys = BTreeMap::from(keys.clone().map(|key| ((1u8, vec![Some(key)]), 7u8)));
        check_removal::<_, BTreeMap<(u8, Vec<Option<GlobalKey>>), u8>>(cluster, nested_keys, has_collision);
        let nested_maps = BTreeMap::from([(keys[0].clone(), BTreeMap::from(entries))]);
        check_removal::<_, BTreeMap<GlobalKey, BTreeMap<GlobalKey, u8>>>(cluster, nested_maps, has_collision);
        let map_values = BTreeMap::from(keys.clone().map(|key| (key.region, key)));
        check_removal::<_, (Vec<GlobalKey>, BTreeMap<u32, GlobalKey>)>(cluster, (keys.to_vec(), map_values), false);
    }
}

#[test]
fn absent_field_of_a_key_collides_with_its_default() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct OldKey {
        region: u32,
        label: Option<u32>,
        #[serde(default)]
        rank: u32,
    }
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct NewKey {
        label: Option<u32>,
        #[serde(default)]
        rank: u32,
    }
    let cluster = &mut Cluster::new(1, build_limits());
    let fields =
        [None, Some(("label", None)), Some(("label", Some(0))), Some(("rank", Some(0))), Some(("rank", Some(1)))];
    for pair in fields.iter().flat_map(|first| fields.map(|second| [(0, *first), (1, second)])) {
        let keys = pair.map(|(region, field)| BTreeMap::from_iter(field.into_iter().chain([("region", Some(region))])));
        let value = BTreeMap::from(keys.map(|key| (key, 7u8)));
        cluster.submit_delete("dev/a");
        deploy_field::<Cell<BTreeMap<OldKey, u8>>>(cluster, "dev/a").unwrap();
        cluster.call_update::<()>("dev/a", "put", &value);
        let module = upload_field::<Cell<BTreeMap<NewKey, u8>>>(cluster);
        let outcome = cluster.run_deploy("dev/a", module);
        match cbor::decode::<BTreeMap<NewKey, u8>>(&cbor::encode(&value)).unwrap().len() {
            1 => super::deployment_checks::assert_conflict(outcome, "keys or set elements that differ only in"),
            _ => decode_reply::<()>(&outcome),
        }
    }
}

#[test]
fn upgrade_is_refused_exactly_if_a_stored_value_does_not_decode() {
    let cluster = &mut Cluster::new(1, build_limits());
    upgrade_value::<_, Option<i64>>(cluster, u32::MAX).unwrap();
    upgrade_value::<_, u8>(cluster, 255u64).unwrap();
    upgrade_value::<_, Option<Option<u8>>>(cluster, Some(None::<u64>)).unwrap();
    upgrade_value::<_, i8>(cluster, -128i128).unwrap();
    upgrade_value::<_, i128>(cluster, u128::MAX >> 1).unwrap();
    upgrade_value::<_, Vec<u16>>(cluster, (1u8, 2u16)).unwrap();
    upgrade_value::<_, WithDefault<String>>(cluster, Base::default()).unwrap();
    upgrade_value::<_, Renamed>(cluster, Base::default()).unwrap();
    upgrade_value::<_, WiderTree>(cluster, Tree::Branch(vec![Tree::Leaf(255)])).unwrap();
    upgrade_value::<_, Tree>(cluster, WiderTree::Branch(vec![WiderTree::Leaf(255)])).unwrap();
    for (result, expected) in [
        (upgrade_value::<_, u8>(cluster, 256u64), "field `data`: `value` was u64 and is u8, and a stored value"),
        (upgrade_value::<_, i8>(cluster, 128u8), "was u8 and is i8"),
        (upgrade_value::<_, u64>(cluster, -1i8), "was i8 and is u64"),
        (upgrade_value::<_, i128>(cluster, u128::MAX), "was u128 and is i128"),
        (upgrade_value::<_, u8>(cluster, None::<u8>), "was an option and is u8"),
        (upgrade_value::<_, (u8, u8, u8)>(cluster, (1u8, 2u8)), "was a tuple of 2 and is a tuple of 3"),
        (upgrade_value::<_, ssc_sdk::PublicKey>(cluster, ssc_sdk::Bytes(vec![1])), "is a string of 32 bytes"),
        (upgrade_value::<_, Vec<WithRequired>>(cluster, vec![Base::default()]), "`value[]` has the new field `extra`"),
        (upgrade_value::<_, Strict>(cluster, WithDefault::<u8>::default()), "denies the stored field `extra`"),
        (upgrade_value::<_, Tree>(cluster, WiderTree::Branch(vec![WiderTree::Empty])), "lacks the variant `Empty`"),
        (upgrade_value::<_, BTreeMap<u8, bool>>(cluster, BTreeMap::from([(1u8, 'x')])), "was char and is bool"),
    ] {
        assert_refused(result, expected);
    }
}

#[test]
fn formats_of_earlier_versions_count_across_upgrades_and_rollbacks() {
    let mut cluster = Cluster::new(1, build_limits());
    deploy_field::<Cell<Base>>(&mut cluster, "dev/a").unwrap();
    cluster.call_update::<()>("dev/a", "put", Base::default());
    deploy_field::<Cell<WithDefault<u32>>>(&mut cluster, "dev/a").unwrap();
    assert_refused(deploy_field::<Cell<WithRequired>>(&mut cluster, "dev/a"), "requires the field `extra`");

    cluster.call_update::<()>("dev/a", "put", WithDefault::<u32>::default());
    deploy_field::<Cell<Base>>(&mut cluster, "dev/a").unwrap();
    let without_schema =
        cluster.upload_module(wat::parse_str(r#"(module (memory (export "memory") 1))"#).unwrap().leak());
    cluster.force_deploy("dev/a", without_schema);
    assert_refused(
        deploy_field::<Cell<WithDefault<String>>>(&mut cluster, "dev/a"),
        "`value.extra` was u32 and is text",
    );
    assert_eq!(cluster.describe_service("dev/a").module, without_schema);

    deploy_field::<Cell<Renamed>>(&mut cluster, "dev/a").unwrap();
    cluster.call_update::<()>("dev/a", "put", Renamed { number: Some(1) });
    assert_refused(deploy_field::<Cell<Base>>(&mut cluster, "dev/a"), "field `id`, which was stored as `number`");
    let module = upload_field::<Cell<Base>>(&mut cluster);
    let outcome = cluster.run_command("dev/a", build_upgrade(module, None, &["missing"]));
    assert_eq!(expect_rejection(&outcome), RejectionReason::InvalidRequest);
    cluster.call_command::<()>("dev/a", build_upgrade(module, None, &["data"]));
    cluster.finish_test();
}

#[test]
fn examined_values_keep_the_formats_of_their_unknown_fields() {
    #[derive(Serialize, Deserialize)]
    struct Wide {
        id: u64,
        extra: u32,
    }
    let mut cluster = Cluster::new(1, build_limits());
    upgrade_value::<_, Base>(&mut cluster, Wide { id: 1, extra: 2 }).unwrap();
    assert_refused(deploy_field::<Cell<WithDefault<String>>>(&mut cluster, "dev/a"), "a stored value does not decode");
}

#[test]
fn keys_may_change_only_while_the_field_is_empty() {
    let mut cluster = Cluster::new(1, build_limits());
    deploy_field::<Log<u8>>(&mut cluster, "dev/a").unwrap();
    deploy_field::<Map<(u32, String), u8>>(&mut cluster, "dev/a").unwrap();
    cluster.call_update::<()>("dev/a", "put", 1);
    deploy_field::<Map<(u32, ssc_sdk::ServiceName), u8>>(&mut cluster, "dev/a").unwrap();
    let result = deploy_field::<Map<(u64, String), u8>>(&mut cluster, "dev/a");
    assert_refused(result, "its keys were (u32,String) and are (u64,String), and the field is not empty");
    cluster.finish_test();
}

#[test]
fn named_parts_of_a_key_may_be_renamed_but_not_reordered() {
    #[derive(ssc_sdk::Key)]
    struct Debt {
        debtor: u32,
        creditor: u32,
    }
    #[derive(ssc_sdk::Key)]
    struct Reordered {
        creditor: u32,
        borrower: u32,
    }
    #[derive(ssc_sdk::Key)]
    struct UserId(u32);
    let cluster = &mut Cluster::new(1, build_limits());
    deploy_field::<Map<(u8, Reordered), u8>>(cluster, "dev/a").unwrap();
    deploy_field::<Map<(u8, Debt), u8>>(cluster, "dev/a").unwrap();
    cluster.call_update::<()>("dev/a", "put", 1);
    deploy_field::<Map<(u8, UserId, u32), u8>>(cluster, "dev/a").unwrap();
    assert_refused(deploy_field::<Map<(u8, Reordered), u8>>(cluster, "dev/a"), "`creditor` has another position");
    assert_refused(deploy_field::<Map<(u8, u32, UserId), u8>>(cluster, "dev/a"), "`UserId` has another position");
    deploy_field::<Map<(u8, UserId, UserId), u8>>(cluster, "dev/a").unwrap();
}

#[test]
fn schema_query_may_take_more_fuel_than_a_transaction() {
    let mut cluster = Cluster::new(1, build_limits());
    let text = r#"(module
        (import "ssc" "reply" (func $reply (param i32 i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "\a2\6cservice_type\60\66fields\80")
        (func (export "ssc_query___schema") (local $count i32)
          (loop (br_if 0 (i32.lt_u (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 15000000))))
          (call $reply (i32.const 0) (i32.const 23) (i32.const 0))))"#;
    let module = cluster.upload_module(wat::parse_str(text).unwrap().leak());
    decode_reply::<()>(&cluster.run_deploy("dev/a", module));
}

#[derive(Debug, PartialEq, Deserialize)]
struct Note {
    text: String,
    status: String,
    tags: Vec<String>,
}

#[test]
fn old_code_keeps_newer_fields_or_fails() {
    let (mut cluster, service) = (Cluster::new(1, build_limits()), "dev/a");
    cluster.deploy_services(&[service.into()], NOTEBOOK_V1, ());
    let [old, new] = [NOTEBOOK_V1, NOTEBOOK_V2].map(|wasm| cluster.upload_module(wasm));
    let build_note =
        |text: &str, status: &str| Note { text: text.into(), status: status.into(), tags: vec!["tag".into()] };
    let [open, archived] = [1, 2].map(|id| cluster.submit_update(service, "set_text_later", (id, "suspended", 500)));
    decode_reply::<()>(&cluster.run_deploy(service, new));
    [1, 2].into_iter().for_each(|id| cluster.call_update(service, "add_tag", (id, "tag")));
    assert_refused(convert_outcome(cluster.run_deploy(service, old)), "a suspended invocation may still write");
    cluster.call_update::<()>(service, "set_status", (2, "Archived"));
    cluster.wait_for_reply::<Result<(), ()>>(open).unwrap();
    assert_eq!(expect_failure(&cluster.wait_for_outcome(archived)), (FailureReason::Trapped, true));
    assert_eq!(cluster.call_query::<Note>(service, "get_note", (1,)), build_note("suspended", "Open"));
    assert_eq!(cluster.call_query::<Note>(service, "get_note", (2,)), build_note("", "Archived"));

    assert_refused(convert_outcome(cluster.run_deploy(service, old)), "`value.status` lacks the variant `Archived`");
    cluster.call_update::<()>(service, "set_status", (2, "Open"));
    decode_reply::<()>(&cluster.run_deploy(service, old));
    cluster.call_update::<()>(service, "set_text", (2, "rolled back"));
    decode_reply::<()>(&cluster.run_deploy(service, new));
    assert_eq!(cluster.call_query::<Note>(service, "get_note", (2,)), build_note("rolled back", "Open"));
    cluster.finish_test();
}

/// It accepts only a text that contains `REQUIRED`.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Validated<const REQUIRED: char>(String);

impl<const REQUIRED: char> TryFrom<String> for Validated<REQUIRED> {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.contains(REQUIRED) { Ok(Self(text)) } else { Err("the text lacks a character") }
    }
}

type Deployment = fn(&mut Cluster, &str) -> Result<(), String>;

/// Deploys each of `modules` while an invocation is suspended, so that no stored value can decide. Returns the last result.
fn deploy_during_suspension(modules: &[Deployment]) -> Result<(), String> {
    let (cluster, (last, others)) = (&mut Cluster::new(1, build_limits()), modules.split_last().unwrap());
    others.iter().for_each(|deploy| deploy(cluster, "dev/a").unwrap());
    cluster.submit_update("dev/a", "sleep", ());
    last(cluster, "dev/a")
}

#[test]
fn alias_is_removed_without_a_scan_only_if_the_serializer_does_not_write_it() {
    #[derive(Serialize, Deserialize)]
    struct Order<T> {
        owner: T,
        amount: Option<u64>,
    }
    #[derive(Serialize, Deserialize)]
    struct Reading<T> {
        owner: T,
        #[serde(alias = "cents")]
        amount: Option<u64>,
    }
    #[derive(Serialize, Deserialize)]
    struct Writing<T> {
        owner: T,
        #[serde(rename(serialize = "cents"), alias = "cents", skip_serializing_if = "Option::is_none")]
        amount: Option<u64>,
    }
    type Nested<T> = Cell<(u8, BTreeMap<u8, Vec<Result<u8, Option<T>>>>)>;
    fn undo_upgrade<Old: Value, New: Value>() -> Result<(), String> {
        deploy_during_suspension(&[
            deploy_field::<Nested<Old>>,
            deploy_field::<Nested<New>>,
            deploy_field::<Nested<Old>>,
        ])
    }
    undo_upgrade::<Order<u8>, Reading<u8>>().unwrap();
    undo_upgrade::<Order<Validated<'@'>>, Reading<Validated<'@'>>>().unwrap();
    assert_refused(undo_upgrade::<Order<u8>, Writing<u8>>(), "was stored as `cents`");
    assert_refused(undo_upgrade::<Order<Validated<'@'>>, Writing<Validated<'@'>>>(), "was stored as `cents`");
    assert_refused(undo_upgrade::<Order<Validated<'%'>>, Writing<Validated<'%'>>>(), "was stored as `cents`");
}

#[test]
fn default_beside_a_validated_field_is_added_but_not_removed_without_a_scan() {
    #[derive(Serialize, Deserialize)]
    struct Post<T> {
        source: T,
    }
    #[derive(Serialize, Deserialize)]
    struct Defaulted<T> {
        source: T,
        #[serde(default)]
        count: u32,
    }
    #[derive(Serialize, Deserialize)]
    struct Required<T> {
        source: T,
        count: u32,
    }
    fn check_type<T: Value>() {
        let [post, defaulted, required] =
            [deploy_field::<Cell<Post<T>>>, deploy_field::<Cell<Defaulted<T>>>, deploy_field::<Cell<Required<T>>>];
        deploy_during_suspension(&[post, defaulted]).unwrap();
        assert_refused(deploy_during_suspension(&[post, required]), "has the new field `count`");
        assert_refused(deploy_during_suspension(&[defaulted, required]), "requires the field `count`");
    }
    #[derive(Serialize, Deserialize)]
    struct Product<T> {
        sku: Validated<'%'>,
        stock: Option<T>,
    }
    // The SDK has no sample with `%`.
    let modules: [[Deployment; 2]; 2] = [
        [deploy_field::<Cell<Defaulted<Validated<'a'>>>>, deploy_field::<Cell<Required<Validated<'%'>>>>],
        [
            deploy_field::<Cell<Product<Defaulted<Validated<'a'>>>>>,
            deploy_field::<Cell<Product<Required<Validated<'a'>>>>>,
        ],
    ];
    for modules in modules {
        assert_refused(deploy_during_suspension(&modules), "requires the field `count`");
    }
    check_type::<Validated<'a'>>();
    check_type::<Post<Validated<'@'>>>();
    check_type::<(u8, Validated<'/'>)>();
}
