//! Writes in which the owner of stored data is renamed, omitted, moved or reordered.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Debug;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::keep_unknown_fields;
use super::tests::rewrite;
use crate::cbor::{self, Error};

macro_rules! derive_traits {
    ($($item:item)*) => { $(#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)] $item)* };
}

derive_traits! {
    #[derive(Default)]
    struct Order { count: u8, #[serde(default)] address: u8 }
    #[derive(Default)]
    struct OldOrder { count: u8 }
    enum Method { Card, Cash, Voucher }
    enum OldMethod { Card, Cash, #[serde(other)] Unknown }
    struct Flattened<T> { time_ms: u8, #[serde(flatten)] content: T }
}

const ORDER: Order = Order { count: 1, address: 7 };

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[track_caller]
fn assert_refusal(result: Result<impl Debug, Error>) {
    let message = result.unwrap_err().into_message();
    assert!(message.contains("use overwrite"), "{message}");
}

#[test]
fn alias_is_not_paired_with_a_new_field_of_equal_value() {
    derive_traits! {
        struct Member { #[serde(alias = "nickname")] nick: Option<u8> }
        struct Renamed { avatar: Option<u8>, #[serde(alias = "nick")] nickname: Option<u8> }
    }
    let members = vec![Member { nick: None }, Member { nick: Some(2) }];
    assert_eq!(rewrite(&(0, members.clone()), |room: &mut (u8, Vec<Renamed>)| room.0 = 1), Ok((1, members)));
}

#[test]
fn field_that_is_never_serialized_is_not_restored() {
    derive_traits! {
        struct Account<T> { balance: u8, #[serde(default)] bonus: T }
        struct Migrated<T> { balance: u8, #[serde(default, skip_serializing)] bonus: T }
    }
    let redeem_bonus = |account: &mut Migrated<u8>| account.balance += std::mem::take(&mut account.bonus);
    let account = Account { balance: 5, bonus: 1 };
    assert_refusal(rewrite(&account, redeem_bonus));
    let flattened = Flattened { time_ms: 1, content: account };
    assert_refusal(rewrite(&flattened, |value: &mut Flattened<_>| redeem_bonus(&mut value.content)));
    let account = Account { balance: 5, bonus: Some(Method::Voucher) };
    assert_refusal(rewrite(&account, |account: &mut Migrated<Option<Method>>| account.bonus = None));
    assert_eq!(rewrite(&Account { balance: 5, bonus: 0 }, redeem_bonus), Ok(Account { balance: 5, bonus: 0 }));
}

#[test]
fn omitted_default_and_converted_field_stay_writable() {
    derive_traits! {
        #[derive(Default)]
        enum Status { #[default] Open }
        struct Ticket { count: u8, status: Status }
        struct Omitting { count: u8, #[serde(default, skip_serializing_if = "is_default")] status: Status }
        struct Versions { count: Option<u8>, total: Option<u8> }
        #[serde(from = "Versions")]
        struct Converted { total: u8 }
    }
    impl From<Versions> for Converted {
        fn from(versions: Versions) -> Self {
            Self { total: versions.total.or(versions.count).unwrap_or(0) }
        }
    }
    let build_ticket = |count| Ticket { count, status: Status::Open };
    assert_eq!(rewrite(&build_ticket(1), |ticket: &mut Omitting| ticket.count = 2), Ok(build_ticket(2)));
    let build_flattened = |time_ms| Flattened { time_ms, content: build_ticket(1) };
    assert_eq!(
        rewrite(&build_flattened(1), |value: &mut Flattened<Omitting>| value.time_ms = 2),
        Ok(build_flattened(2))
    );
    for total in [None, Some(1)] {
        let rewritten = rewrite(&Versions { count: Some(1), total }, |value: &mut Converted| value.total += 1);
        assert_eq!(rewritten.unwrap().total, Some(2));
    }
}

#[test]
fn struct_that_becomes_its_default_is_not_removed() {
    derive_traits! {
        struct Cart<T: Default + PartialEq> { #[serde(default, skip_serializing_if = "is_default")] order: T }
    }
    assert_refusal(rewrite(&Cart { order: ORDER }, |cart: &mut Cart<OldOrder>| cart.order.count = 0));
    let cleared = rewrite(&Cart { order: vec![ORDER] }, |cart: &mut Cart<Vec<OldOrder>>| cart.order.clear());
    assert_eq!(cleared, Ok(Cart { order: vec![] }));
}

#[test]
fn element_that_moves_into_another_type_is_refused() {
    derive_traits! {
        #[serde(tag = "type")]
        enum Tagged { Paid(OldOrder) }
        #[serde(transparent)]
        struct Transparent(OldOrder);
    }
    fn check_move<S: super::Value + Debug, T: super::Value, U: super::Value>(element: S, convert: fn(T) -> U) {
        let move_element = |lists: &mut (Vec<T>, Vec<U>)| lists.1.push(convert(lists.0.remove(0)));
        assert_refusal(rewrite(&(vec![element], Vec::<S>::new()), move_element));
    }
    check_move(ORDER, Tagged::Paid);
    check_move(ORDER, Transparent);
    check_move(ORDER, |content: OldOrder| Flattened { time_ms: 2, content });
    check_move((1, Method::Voucher), |payment: (u8, OldMethod)| payment);
}

#[test]
fn value_that_takes_over_the_known_fields_of_another_key_is_refused() {
    let stored = BTreeMap::from([(0, ORDER), (1, Order { count: 2, address: 8 })]);
    assert_refusal(rewrite(&stored, |orders: &mut BTreeMap<u8, OldOrder>| {
        let previous = orders.insert(1, OldOrder { count: 3 }).unwrap();
        orders.insert(0, previous);
    }));
}

#[test]
fn optional_struct_is_removed_beside_an_added_scalar() {
    derive_traits! {
        struct Customer<T> {
            #[serde(skip_serializing_if = "Option::is_none")] draft: Option<T>,
            #[serde(skip_serializing_if = "Option::is_none")] time_ms: Option<u8>,
        }
    }
    let cancel_draft = |customer: &mut Customer<OldOrder>| *customer = Customer { draft: None, time_ms: Some(1) };
    let rewritten = rewrite(&Customer { draft: Some(ORDER), time_ms: None }, cancel_draft);
    assert_eq!(rewritten, Ok(Customer { draft: None, time_ms: Some(1) }));
}

#[test]
fn set_with_an_unknown_variant_accepts_an_element() {
    let stored = BTreeSet::from([Method::Card, Method::Voucher]);
    let rewritten = rewrite(&stored, |methods: &mut BTreeSet<OldMethod>| _ = methods.insert(OldMethod::Cash));
    assert_eq!(rewritten, Ok([Method::Card, Method::Cash, Method::Voucher].into()));
}

#[test]
fn hash_map_that_is_encoded_as_pairs_is_writable() {
    fn write_pairs<S: Serializer>(map: &HashMap<u8, impl Serialize>, output: S) -> Result<S::Ok, S::Error> {
        output.collect_seq(map.iter())
    }
    fn read_pairs<'de, D: Deserializer<'de>, T: super::Value>(input: D) -> Result<HashMap<u8, T>, D::Error> {
        Vec::deserialize(input).map(HashMap::from_iter)
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(bound = "T: super::Value")]
    struct Pairs<T>(#[serde(serialize_with = "write_pairs", deserialize_with = "read_pairs")] HashMap<u8, T>);

    let mut stored = Pairs((0..30).map(|key| (key, Order { count: 1, address: key })).collect());
    assert_eq!(cbor::encode_checked(&stored, cbor::MAX_STORED_DEPTH).map(drop), Ok(()));
    let rewritten = rewrite(&stored, |pairs: &mut Pairs<OldOrder>| _ = pairs.0.insert(30, OldOrder::default()));
    stored.0.insert(30, Order::default());
    assert_eq!(rewritten, Ok(stored));
}

#[test]
fn value_that_differs_only_in_order_is_not_decoded_again() {
    let [stored, known, new] = [100, 100, 101].map(|count| cbor::encode(&HashSet::<u8>::from_iter(0..count)));
    assert_eq!(keep_unknown_fields(&stored, &known, &new, |_, _| panic!("decoded"), |_| panic!("decoded")), Ok(None));
}

#[test]
fn list_that_is_encoded_as_references_keeps_its_new_order() {
    fn write_references<S: Serializer>(list: &[(u8, OldMethod)], output: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(list).serialize(output)
    }
    fn write_pairs<S: Serializer>(list: &[(u8, OldMethod)], output: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(list.iter().map(|entry| (&entry.0, &entry.1))).serialize(output)
    }
    derive_traits! {
        struct References(#[serde(serialize_with = "write_references")] Vec<(u8, OldMethod)>);
        struct Pairs(#[serde(serialize_with = "write_pairs")] Vec<(u8, OldMethod)>);
    }
    let stored = vec![(1, Method::Voucher), (2, Method::Card)];
    let expected = Ok(vec![(2, Method::Card), (1, Method::Voucher)]);
    assert_eq!(rewrite(&stored, |list: &mut References| list.0.reverse()), expected);
    assert_eq!(rewrite(&stored, |list: &mut Pairs| list.0.reverse()), expected);
}

#[test]
fn changed_element_with_a_hidden_field_is_refused() {
    derive_traits! {
        struct Migrated { count: u8, #[serde(default, skip_serializing)] address: u8 }
    }
    assert_refusal(rewrite(&vec![ORDER], |orders: &mut Vec<Migrated>| orders[0].count += 1));
    assert_eq!(rewrite(&vec![ORDER], Vec::<Migrated>::clear), Ok(vec![]));
}

#[test]
fn renamed_or_converted_default_stays_writable() {
    derive_traits! {
        #[derive(Default)]
        enum Theme { #[default] Light, Dark }
        struct Settings { count: u8, #[serde(alias = "scheme")] theme: Theme }
        struct Renamed { count: u8, #[serde(alias = "theme", default, skip_serializing_if = "is_default")] scheme: Theme }
        struct Versions { count: u8, address: Option<u8>, addresses: Option<Vec<u8>> }
        #[serde(from = "Versions")]
        struct Converted { count: u8, addresses: Vec<u8> }
    }
    impl From<Versions> for Converted {
        fn from(Versions { count, address, addresses }: Versions) -> Self {
            Self { count, addresses: addresses.unwrap_or(vec![address.unwrap_or(ORDER.address)]) }
        }
    }
    let stored = Settings { count: 1, theme: Theme::Light };
    for theme in [Theme::Light, Theme::Dark] {
        let rewritten = rewrite(&stored, |value: &mut Renamed| *value = Renamed { count: 2, scheme: theme.clone() });
        assert_eq!(rewritten, Ok(Settings { count: 2, theme }));
    }
    assert_eq!(rewrite(&ORDER, |order: &mut Converted| order.count = 2), Ok(Order { count: 2, ..ORDER }));
    let build_versions = |count| Versions { count, address: Some(ORDER.address), addresses: Some(vec![ORDER.address]) };
    assert_eq!(rewrite(&build_versions(2), |order: &mut Converted| order.count = 3), Ok(build_versions(3)));
}

#[test]
fn hidden_field_is_not_an_alias_of_an_omitted_field() {
    derive_traits! {
        struct Migrated<T> {
            count: u8,
            #[serde(default, skip_serializing)] address: u8,
            #[serde(skip_serializing_if = "is_omitted")] note: Option<T>,
        }
    }
    fn is_omitted<T>(_: &T) -> bool {
        true
    }
    assert_refusal(rewrite(&ORDER, |order: &mut Migrated<u8>| order.address = 0));
    assert_refusal(rewrite(&ORDER, |order: &mut Migrated<String>| order.address = 0));
}

#[test]
fn item_that_moves_into_an_occupied_field_is_refused() {
    derive_traits! {
        #[serde(tag = "type")]
        enum Tagged<T> { Open(T), Paid(T) }
        #[serde(transparent)]
        struct Transparent<T>(T);
    }
    const SECOND: Order = Order { count: 2, address: 8 };
    fn check_move<S: super::Value + Debug + PartialEq, T: super::Value>(
        wrap: fn(Order) -> S,
        wrap_old: fn(OldOrder) -> T,
    ) {
        let stored = (wrap(ORDER), vec![SECOND]);
        assert_refusal(rewrite(&stored, |(current, queue): &mut (T, Vec<OldOrder>)| {
            *current = wrap_old(queue.remove(0))
        }));
        let edited =
            rewrite(&stored, |(current, _): &mut (T, Vec<OldOrder>)| *current = wrap_old(OldOrder { count: 3 }));
        assert_eq!(edited, Ok((wrap(Order { count: 3, ..ORDER }), vec![SECOND])));
    }
    check_move(Tagged::Paid, Tagged::Paid);
    check_move(Transparent, Transparent);
    check_move(|content| Flattened { time_ms: 2, content }, |content| Flattened { time_ms: 2, content });
    let swapped = (Tagged::Open(OldOrder { count: 2 }), Tagged::Paid(OldOrder { count: 1 }));
    assert_refusal(rewrite(&(Tagged::Open(ORDER), Tagged::Paid(SECOND)), |pair: &mut (_, _)| *pair = swapped));
}

#[test]
fn move_of_a_struct_whose_known_fields_are_omitted_is_refused() {
    derive_traits! {
        struct Delivery { #[serde(skip_serializing_if = "Option::is_none")] note: Option<u8>, address: Option<u8> }
        struct OldDelivery { #[serde(skip_serializing_if = "Option::is_none")] note: Option<u8> }
        #[serde(tag = "type")]
        enum Tagged<T> { Done(T) }
        struct Archived<T> { #[serde(flatten)] delivery: T }
        struct Dated<T> { day: u8, #[serde(flatten)] delivery: T }
    }
    fn check_move<S: super::Value + Debug + PartialEq, T: super::Value>(wrap_old: fn(OldDelivery) -> T) {
        let stored = (Delivery { note: None, address: Some(7) }, Vec::<S>::new());
        assert_refusal(rewrite(&stored, |(current, history): &mut (OldDelivery, Vec<T>)| {
            history.push(wrap_old(std::mem::replace(current, OldDelivery { note: Some(1) })))
        }));
        let edited = rewrite(&stored, |(current, _): &mut (OldDelivery, Vec<T>)| current.note = Some(1));
        assert_eq!(edited, Ok((Delivery { note: Some(1), address: Some(7) }, vec![])));
    }
    check_move::<Delivery, _>(|delivery| delivery);
    check_move::<Tagged<Delivery>, _>(Tagged::Done);
    check_move::<Archived<Delivery>, _>(|delivery| Archived { delivery });
    check_move::<Dated<Delivery>, _>(|delivery| Dated { day: 1, delivery });
    let stored = (
        Delivery { note: None, address: Some(7) },
        vec![Dated { day: 1, delivery: Delivery { note: None, address: None } }],
    );
    let edited = rewrite(&stored, |(current, _): &mut (OldDelivery, Vec<Dated<OldDelivery>>)| current.note = Some(1));
    assert_eq!(edited, Ok((Delivery { note: Some(1), address: Some(7) }, stored.1)));
}

#[test]
fn struct_with_some_fields_of_a_tagged_variant_is_no_copy_of_it() {
    derive_traits! {
        #[serde(tag = "type")]
        enum Account { Open { count: u8, history: Vec<OldOrder>, address: u8 } }
        #[serde(tag = "type")]
        enum OldAccount { Open { count: u8, history: Vec<OldOrder> } }
    }
    let stored = Account::Open { count: 10, history: vec![], address: 7 };
    let rewritten = rewrite(&stored, |OldAccount::Open { count, history }: &mut OldAccount| {
        history.push(OldOrder { count: *count });
        *count += 5;
    });
    assert_eq!(rewritten, Ok(Account::Open { count: 15, history: vec![OldOrder { count: 10 }], address: 7 }));
}

#[test]
fn swapped_containers_with_unknown_variants_are_refused() {
    fn check_swap<S: super::Value + Debug, T: super::Value>(pair: (S, S)) {
        assert_refusal(rewrite(&pair, |pair: &mut (T, T)| std::mem::swap(&mut pair.0, &mut pair.1)));
    }
    let [first, second] = [(1, "Wire"), (2, "Voucher")].map(|(id, name)| (id, name.to_owned()));
    let build_list = |name: &String, known: &str| vec![name.clone(), known.to_owned()];
    let lists = (build_list(&first.1, "Card"), build_list(&second.1, "Cash"));
    let build_map = |list: &Vec<String>| BTreeMap::from_iter((0u8..).zip(list.clone()));
    check_swap::<_, BTreeMap<u8, OldMethod>>((build_map(&lists.0), build_map(&lists.1)));
    check_swap::<_, Vec<OldMethod>>(lists);
    check_swap::<_, (u8, OldMethod)>((first, second));
}

#[test]
fn omitted_container_is_removed_only_if_it_is_none_or_empty() {
    fn read_null_as_default<'de, D: Deserializer<'de>, T: super::Value + Default>(input: D) -> Result<T, D::Error> {
        Option::deserialize(input).map(Option::unwrap_or_default)
    }
    derive_traits! {
        struct Cart<T: Default + PartialEq> { #[serde(default, skip_serializing_if = "is_default")] content: T }
        #[serde(bound = "T: super::Value")]
        struct Nullable<T: Default + PartialEq> {
            #[serde(default, deserialize_with = "read_null_as_default", skip_serializing_if = "is_default")] content: T,
        }
        struct Channels(BTreeMap<u8, OldOrder>);
    }
    impl Default for Channels {
        fn default() -> Self {
            Self([(0, OldOrder::default())].into())
        }
    }
    fn reset_content<S: super::Value + Default + PartialEq, T: super::Value + Default + PartialEq>(
        content: S,
    ) -> Result<S, Error> {
        let stored = Cart { content };
        let result = rewrite(&stored, |cart: &mut Cart<T>| cart.content = T::default());
        assert_eq!(rewrite(&stored, |cart: &mut Nullable<T>| cart.content = T::default()).is_ok(), result.is_ok());
        result.map(|cart| cart.content)
    }
    let orders = BTreeMap::from([(0u8, Order { count: 0, address: 8 }), (1, ORDER)]);
    assert_refusal(reset_content::<_, OldOrder>(ORDER));
    assert_refusal(reset_content::<_, [OldOrder; 2]>([ORDER, ORDER]));
    assert_refusal(reset_content::<_, Channels>(orders.clone()));
    assert_eq!(reset_content::<_, BTreeMap<u8, OldOrder>>(orders), Ok([].into()));
    assert_eq!(reset_content::<_, BTreeSet<OldOrder>>(vec![ORDER]), Ok(vec![]));
    assert_eq!(reset_content::<_, Option<OldOrder>>(Some(ORDER)), Ok(None));
    assert_eq!(reset_content::<_, Option<Box<[OldOrder; 1]>>>(Some([ORDER])), Ok(None));
}

#[test]
fn hidden_field_holds_data_unless_it_is_zero_or_empty() {
    derive_traits! {
        struct Account<T> { balance: u8, bonus: T }
        struct Migrated<T: Default> { balance: u8, #[serde(default, skip_serializing)] bonus: T }
        struct Versions { count: Option<u8>, total: Option<u8> }
        #[serde(from = "Versions")]
        struct Converted { total: u8 }
    }
    impl From<Versions> for Converted {
        fn from(versions: Versions) -> Self {
            Self { total: versions.total.or(versions.count).unwrap_or(0) }
        }
    }
    fn redeem_bonus<T: super::Value + Default>(bonus: T) -> Result<(), Error> {
        let redeem = |account: &mut Migrated<T>| *account = Migrated { balance: 1, bonus: T::default() };
        rewrite(&Account { balance: 0, bonus }, redeem).map(drop)
    }
    assert_refusal(redeem_bonus(BTreeMap::from([("bob".to_owned(), false)])));
    assert_refusal(redeem_bonus((0u8, BTreeMap::from([(0u8, Vec::<u8>::new())]))));
    assert_refusal(redeem_bonus(BTreeSet::from([0u8])));
    assert_refusal(redeem_bonus(vec![None::<u8>]));
    assert_refusal(redeem_bonus(Some(false)));
    assert_refusal(redeem_bonus(Some(0u8)));
    assert_eq!(redeem_bonus((Order::default(), [0u8; 2], Vec::<u8>::new(), None::<u8>, false)), Ok(()));
    for total in [None, Some(0), Some(1)] {
        let rewritten = rewrite(&Versions { count: Some(0), total }, |value: &mut Converted| value.total = 2);
        assert_eq!(rewritten.unwrap().total, Some(2));
    }
}
