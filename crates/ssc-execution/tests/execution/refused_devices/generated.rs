//! Generated methods that check the device. The oracle is the set of devices that the test has revoked or never admitted.

use std::fmt::Write;

use super::*;

const DEVICES: [Option<PublicKey>; 3] = [PHONE, LAPTOP, TABLET];
const METHOD_COUNT: u8 = 40;
const CHECK_FIELD: u8 = 1;
const BALANCE_FIELD: u8 = 2;
/// The unit of an expiry.
const PERIOD_MS: u64 = 1 << 14;

/// A key is the index of the method, a field, a zero byte and optionally the device. A list is one byte, which holds the
/// balance, and then devices with one flag byte each. The replies are the CBOR values 1 paid, 2 refused, 3 no funds and null.
const PRELUDE: &str = r#"
  (import "ssc" "get_argument" (func $get_argument (param i32 i32) (result i32)))
  (import "ssc" "get_device" (func $get_device (param i32 i32) (result i32)))
  (import "ssc" "get_time_ms" (func $get_time (result i64)))
  (import "ssc" "storage_get" (func $get (param i32 i32 i32 i32) (result i32)))
  (import "ssc" "storage_put" (func $put (param i32 i32 i32 i32)))
  (import "ssc" "storage_delete" (func $delete (param i32 i32)))
  (import "ssc" "sleep" (func $sleep (param i64) (result i32)))
  (import "ssc" "suspend" (func $suspend (param i32 i32 i32)))
  (import "ssc" "reply" (func $reply (param i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "\00\01\02\03\f6")
  ;; The argument is the length of the key, the key and the value. An empty value deletes the entry.
  (func (export "ssc_update_write_entry") (local $length i32) (local $key_length i32)
    (local.set $length (call $get_argument (i32.const 256) (i32.const 256)))
    (local.set $key_length (i32.load8_u (i32.const 256)))
    (local.set $length (i32.sub (local.get $length) (i32.add (local.get $key_length) (i32.const 1))))
    (if (local.get $length)
      (then (call $put (i32.const 257) (local.get $key_length) (i32.add (local.get $key_length) (i32.const 257)) (local.get $length)))
      (else (call $delete (i32.const 257) (local.get $key_length))))
    (call $reply (i32.const 0) (i32.const 1) (i32.const 0)))
  (func $read_device (result i32) (i32.gt_s (call $get_device (i32.const 99) (i32.const 32)) (i32.const 0)))
  ;; The value of a field is at 256 times its number.
  (func $load (param $field i32) (param $key_length i32) (result i32)
    (i32.store8 (i32.const 97) (local.get $field))
    (call $get (i32.const 96) (local.get $key_length) (i32.mul (local.get $field) (i32.const 256)) (i32.const 128)))
  (func $store (param $field i32) (param $key_length i32) (param $length i32)
    (i32.store8 (i32.const 97) (local.get $field))
    (call $put (i32.const 96) (local.get $key_length) (i32.mul (local.get $field) (i32.const 256)) (local.get $length)))
  (func $increment (param $field i32) (param $key_length i32) (local $address i32)
    (drop (call $load (local.get $field) (local.get $key_length)))
    (local.set $address (i32.mul (local.get $field) (i32.const 256)))
    (i32.store8 offset=1 (local.get $address) (i32.add (i32.load8_u offset=1 (local.get $address)) (i32.const 1)))
    (call $store (local.get $field) (local.get $key_length) (i32.const 2)))
  ;; Returns the flag of the device in the list at `$address`, or 0.
  (func $find_flag (param $address i32) (result i32) (local $index i32)
    (loop $next
      (if (i32.and (i32.ne (i32.load (i32.const 99)) (i32.const 0))
                   (i32.eq (i32.load offset=1 (local.get $address)) (i32.load (i32.const 99))))
        (then (return (i32.load8_u offset=33 (local.get $address)))))
      (local.set $address (i32.add (local.get $address) (i32.const 33)))
      (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 3))))
    (i32.const 0))
  ;; Returns whether the entry exists, and its period, which is `$flag` modulo 128, is in the future.
  (func $is_unexpired (param $flag i32) (result i32)
    (if (i32.eqz (local.get $flag)) (then (return (i32.const 0))))
    (i32.ge_u (i32.and (i32.sub (i32.wrap_i64 (i64.shr_u (call $get_time) (i64.const 14))) (local.get $flag)) (i32.const 127))
              (i32.const 64)))
  (func (export "ssc_resume")
    (if (i32.load (i32.const 32)) (then (return (call $reply (i32.const 2) (i32.const 1) (i32.const 1)))))
    (call $reply (i32.const 1) (i32.const 1) (i32.const 0)))
"#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    /// An entry refuses its device.
    Deny,
    /// An entry admits its device.
    Allow,
    /// An entry with the flag 1 admits its device.
    Flag,
    /// An entry admits its device until a time.
    Expiry,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    Map,
    List,
    ListInBalance,
}

/// Where the method acts on the check.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Position {
    First,
    AfterBalanceRead,
    AfterFundsCheck,
    AfterAwait,
}

#[derive(Clone, Copy, Debug)]
struct Method {
    index: u8,
    policy: Policy,
    layout: Layout,
    position: Position,
    admits_account_key: bool,
    /// Whether the account key skips the read of a list.
    skips_list: bool,
    /// Whether both a refusal and a lack of funds reply null.
    has_null_replies: bool,
    has_audit_write: bool,
    has_counter: bool,
    /// Whether the check rewrites the entry of the device before it refuses.
    has_last_use: bool,
    has_await: bool,
    /// Whether a deny list also contains the admitted devices, with another flag.
    lists_admitted_devices: bool,
    /// With 1, a second run lacks funds.
    balance: u8,
}

impl Method {
    fn generate_method(index: u8, random: &mut StdRng) -> Self {
        use {Layout::*, Policy::*, Position::*};
        let policy = *[Deny, Allow, Flag, Expiry].choose(random).unwrap();
        // A flag that takes effect late, or in the value of the balance, leaves no evidence in any trial.
        let (layouts, positions): (&[_], &[_]) = match policy {
            Flag | Expiry => (&[Map, List], &[First, AfterBalanceRead]),
            _ => (&[Map, List, ListInBalance], &[First, First, AfterBalanceRead, AfterFundsCheck, AfterAwait]),
        };
        let (layout, position) = (*layouts.choose(random).unwrap(), *positions.choose(random).unwrap());
        // In a list that only the check reads, the continuation of the first signer shows a late check.
        let has_late_flag = matches!(policy, Flag | Expiry) && layout == List && random.random_bool(0.3);
        let position = if has_late_flag { AfterAwait } else { position };
        Self {
            index,
            policy,
            layout,
            position,
            admits_account_key: policy == Deny || random.random(),
            skips_list: random.random(),
            has_null_replies: random.random_bool(0.3),
            has_audit_write: random.random_bool(0.3),
            has_counter: random.random_bool(0.3),
            has_last_use: layout == Map && matches!(policy, Allow | Flag) && random.random(),
            lists_admitted_devices: policy == Deny && layout == List && random.random(),
            has_await: position == AfterAwait || random.random_bool(0.3),
            balance: *[1, 1, 100].choose(random).unwrap(),
        }
    }

    fn build_source(&self) -> String {
        let get_step = |is_included: bool, step: &str| if is_included { step.to_owned() } else { String::new() };
        let build_exit = |condition: &str, reply: u8| {
            let (reply, is_error) = if self.has_null_replies { (4, 0) } else { (reply, 1) };
            format!(
                "(if {condition} (then (return (call $reply (i32.const {reply}) (i32.const 1) (i32.const {is_error})))))"
            )
        };
        let read_balance = "(drop (call $load (i32.const 2) (i32.const 3)))";
        let read_list = "(drop (call $load (i32.const 1) (i32.const 3)))";
        let read_flag = match self.layout {
            Layout::Map => format!(
                "(drop (call $load (i32.const 1) (i32.const 35))) (local.set $flag (i32.load8_u (i32.const 256))) {}",
                get_step(
                    self.has_last_use,
                    "(if (local.get $flag) (then (call $increment (i32.const 1) (i32.const 35))))"
                )
            ),
            Layout::List => {
                get_step(self.skips_list, read_list) + "(local.set $flag (call $find_flag (i32.const 256)))"
            }
            Layout::ListInBalance => "(local.set $flag (call $find_flag (i32.const 512)))".to_owned(),
        };
        let read_flag = read_flag
            + &get_step(self.policy == Policy::Expiry, "(local.set $flag (call $is_unexpired (local.get $flag)))");
        let comparison = if self.policy == Policy::Deny { "i32.eq" } else { "i32.ne" };
        let refusal = build_exit("(i32.load (i32.const 32))", 2);
        let is_balance_first = self.layout == Layout::ListInBalance || self.position == Position::AfterBalanceRead;
        let steps = [
            format!("(i32.store8 (i32.const 96) (i32.const {}))", self.index),
            get_step(self.has_audit_write, "(call $increment (i32.const 3) (i32.const 3))"),
            get_step(is_balance_first, read_balance),
            get_step(self.layout == Layout::List && !self.skips_list, read_list),
            format!(
                "(if (call $read_device)
                   (then {read_flag} (i32.store (i32.const 32) ({comparison} (local.get $flag) (i32.const 1))))
                   (else (i32.store (i32.const 32) (i32.const {}))))",
                u8::from(!self.admits_account_key)
            ),
            get_step(matches!(self.position, Position::First | Position::AfterBalanceRead), &refusal),
            get_step(
                self.has_counter,
                "(if (call $read_device) (then (call $increment (i32.const 4) (i32.const 35))))",
            ),
            get_step(!is_balance_first, read_balance),
            build_exit("(i32.eqz (i32.load8_u (i32.const 512)))", 3),
            get_step(self.position == Position::AfterFundsCheck, &refusal),
            "(i32.store8 (i32.const 512) (i32.sub (i32.load8_u (i32.const 512)) (i32.const 1)))
             (call $store (i32.const 2) (i32.const 3) (i32.const 100))"
                .to_owned(),
            match self.has_await {
                true => {
                    "(i32.store (i32.const 40) (call $sleep (i64.const 50)))
                         (call $suspend (i32.const 40) (i32.const 1) (i32.const 0))"
                }
                false => "(call $reply (i32.const 1) (i32.const 1) (i32.const 0))",
            }
            .to_owned(),
        ];
        format!("(func (export \"ssc_update_pay_{}\") (local $flag i32) {})", self.index, steps.join("\n"))
    }

    fn write_entry(&self, cluster: &mut Cluster, field: u8, suffix: &[u8], value: &[u8]) {
        let argument = [&[3 + suffix.len() as u8, self.index, field, 0], suffix, value].concat().into();
        let call = MethodCall { argument, ..build_call(SERVICE, "write_entry", ()) };
        let id = cluster.submit_action(GroupId(0), Some(USER), Action::Update(call));
        assert_eq!(cluster.wait_for_reply::<u8>(id), 0);
    }

    /// Stores `balance`, and what admits exactly `admitted_devices`. The refused tablet has a flag only for a late check.
    fn write_state(&self, cluster: &mut Cluster, balance: u8, admitted_devices: &[Option<PublicKey>]) {
        let mut list = Vec::new();
        for (device, period_count) in DEVICES.into_iter().zip([2, 4, 0]) {
            let expiry = [(cluster.time.0 / PERIOD_MS + period_count) as u8 | 0x80];
            let flag: &[u8] = match (self.policy, admitted_devices.contains(&device)) {
                (Policy::Expiry, true) => &expiry,
                (Policy::Deny, true) if self.lists_admitted_devices => &[2],
                (Policy::Deny, false) | (Policy::Allow | Policy::Flag, true) => &[1],
                (Policy::Flag, false) if device != TABLET || self.position == Position::AfterAwait => &[2],
                _ => &[],
            };
            let key = device.unwrap().0;
            if self.layout == Layout::Map {
                self.write_entry(cluster, CHECK_FIELD, &key, flag);
            } else if !flag.is_empty() {
                list.extend(key.iter().chain(flag));
            }
        }
        if self.layout == Layout::List {
            self.write_entry(cluster, CHECK_FIELD, &[], &[&[0][..], &std::mem::take(&mut list)].concat());
        }
        self.write_entry(cluster, BALANCE_FIELD, &[], &[&[balance][..], &list].concat());
    }

    /// Returns whether `docs/identity.md` promises the outcome to every admitted device.
    fn is_ordinary(&self) -> bool {
        self.position == Position::First
            && self.admits_account_key
            && !self.has_null_replies
            && (self.layout != Layout::ListInBalance || (self.policy == Policy::Deny && !self.has_counter))
    }

    /// Returns whether the trial of a listed and admitted `device` can differ from that of a method that acts late on a flag.
    fn is_decidable(&self, device: Option<PublicKey>, first_signer: Option<PublicKey>, is_unchanged: bool) -> bool {
        let has_funds = self.balance > 1;
        !self.lists_admitted_devices
            || (has_funds && !self.has_await)
            || (is_unchanged && (device == first_signer || (has_funds && first_signer.is_some())))
    }
}

#[test]
fn generated_method_gives_its_outcome_to_no_refused_device_and_if_ordinary_to_each_admitted_one() {
    let mut violations = String::new();
    for seed in read_seeds(64) {
        let (mut cluster, mut random) = (Cluster::new(1, build_limits()), StdRng::seed_from_u64(seed));
        let methods = Vec::from_iter((1..=METHOD_COUNT).map(|index| Method::generate_method(index, &mut random)));
        let source = format!("(module {PRELUDE} {})", String::from_iter(methods.iter().map(Method::build_source)));
        cluster.deploy_services(&[SERVICE.into()], wat::parse_str(source).unwrap().leak(), ());
        for method in methods {
            let name = format!("pay_{}", method.index);
            // After an update of the account key, a late check of an allow list looks like that of a deny list.
            let is_early = matches!(method.position, Position::First | Position::AfterBalanceRead);
            let may_use_account_key = method.admits_account_key && (is_early || method.policy == Policy::Deny);
            let first_signer = if may_use_account_key && random.random_bool(0.3) { ACCOUNT_KEY } else { PHONE };
            let mut admitted_devices = vec![LAPTOP, PHONE];
            method.write_state(&mut cluster, method.balance, &admitted_devices);
            assert_eq!(run_from(&mut cluster, first_signer, &name), PAID, "seed {seed}, {method:?}");
            loop {
                for device in DEVICES {
                    let (outcome, is_admitted) =
                        (run_from(&mut cluster, device, &name), admitted_devices.contains(&device));
                    let is_promised =
                        method.is_ordinary() && method.is_decidable(device, first_signer, admitted_devices.len() == 2);
                    let is_allowed = match is_admitted {
                        true => outcome == PAID || (outcome == WITHHELD && !is_promised),
                        false => outcome == WITHHELD,
                    };
                    if !is_allowed {
                        let [device, first_signer] = [device, first_signer].map(|key| key.map(|key| key.0[0]));
                        let case = (seed, device, first_signer, admitted_devices.len(), outcome == PAID);
                        writeln!(violations, "{case:?} {method:?}").unwrap();
                    }
                }
                if admitted_devices.pop().is_none() {
                    break;
                }
                if method.policy == Policy::Expiry {
                    cluster.time = cluster.time.add_ms(2 * PERIOD_MS);
                } else {
                    method.write_state(&mut cluster, method.balance - 1, &admitted_devices);
                }
            }
        }
        cluster.finish_test();
    }
    assert!(violations.is_empty(), "(seed, device, first signer, admitted count, is released):\n{violations}");
}
