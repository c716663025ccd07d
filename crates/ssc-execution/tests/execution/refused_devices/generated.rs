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
  ;; Reads the device, or else the account key, whose bytes are 2.
  (func $read_signer (result i32)
    (if (i32.eqz (call $read_device)) (then (memory.fill (i32.const 99) (i32.const 2) (i32.const 32))))
    (i32.const 1))
  (global $key_encoding (mut i32) (i32.const 0))
  (data (i32.const 16) "0123456789abcdef")
  ;; Copies the key to 4096, with the device in `$key_encoding`, and returns its length.
  (func $encode_key (param $key_length i32) (result i32) (local $index i32) (local $end i32) (local $byte i32)
    (memory.copy (i32.const 4096) (i32.const 96) (local.tee $end (local.tee $index (i32.const 3))))
    (loop $next
      (if (i32.eq (local.get $index) (local.get $key_length)) (then (return (local.get $end))))
      (local.set $byte (i32.load8_u offset=96 (local.get $index)))
      (i32.store16 offset=4096 (local.get $end) (i32.or (local.get $byte) (i32.const 0xff00)))
      (if (i32.eq (global.get $key_encoding) (i32.const 2)) (then
        (i32.store8 offset=4096 (local.get $end) (i32.load8_u offset=16 (i32.shr_u (local.get $byte) (i32.const 4))))
        (i32.store8 offset=4097 (local.get $end) (i32.load8_u offset=16 (i32.and (local.get $byte) (i32.const 15))))))
      (local.set $end (i32.add (local.get $end)
        (select (i32.const 2) (i32.const 1) (i32.gt_u (global.get $key_encoding) (i32.ne (local.get $byte) (i32.const 0))))))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br $next))
    (unreachable))
  ;; The value of a field is at 256 times its number.
  (func $load (param $field i32) (param $key_length i32) (result i32)
    (i32.store8 (i32.const 97) (local.get $field))
    (call $get (i32.const 4096) (call $encode_key (local.get $key_length)) (i32.mul (local.get $field) (i32.const 256)) (i32.const 133)))
  (func $store (param $field i32) (param $key_length i32) (param $length i32)
    (i32.store8 (i32.const 97) (local.get $field))
    (call $put (i32.const 4096) (call $encode_key (local.get $key_length)) (i32.mul (local.get $field) (i32.const 256)) (local.get $length)))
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
      (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 4))))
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

#[derive(Clone, Copy, Debug, PartialEq)]
enum AccountAccess {
    Admitted,
    Refused,
    /// The policy applies to it as to a device, and admits it as long as the phone.
    LikePhone,
    /// Likewise, as long as the laptop.
    LikeLaptop,
}

/// The form of the device in a storage key.
#[derive(Clone, Copy, Debug)]
enum KeyEncoding {
    Raw = 0,
    Escaped = 1,
    Hex = 2,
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
    key_encoding: KeyEncoding,
    position: Position,
    account_access: AccountAccess,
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
    /// Whether the check of an existing entry reads a shared setting, such as the lifetime of sessions.
    has_setting_read: bool,
    /// Whether the method reads the time after the check.
    has_timestamp: bool,
    /// Whether the last read before the funds check is of an entry that the method does not write.
    has_fee_read: bool,
    /// Whether a refusal reads a second entry, such as its reason.
    has_reason_read: bool,
    /// Whether a refusal increments a shared counter and commits.
    has_recorded_refusal: bool,
    /// With 1, a second run lacks funds.
    balance: u8,
}

impl Method {
    fn generate_method(index: u8, random: &mut StdRng) -> Self {
        use {AccountAccess::*, Layout::*, Policy::*, Position::*};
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
        let account_accesses: &[_] = match (policy, layout) {
            (Deny, _) => &[Admitted, Admitted, Admitted, Refused],
            // The record of an update does not show whether a rewritten value has lost the account key.
            (_, ListInBalance) => &[Admitted, Refused],
            _ => &[Admitted, Admitted, Refused, Refused, LikePhone, LikeLaptop],
        };
        Self {
            index,
            policy,
            layout,
            key_encoding: KeyEncoding::Raw,
            position,
            account_access: *account_accesses.choose(random).unwrap(),
            skips_list: random.random(),
            has_null_replies: random.random_bool(0.3),
            has_audit_write: random.random_bool(0.3),
            has_counter: random.random_bool(0.3),
            has_last_use: layout == Map && matches!(policy, Allow | Flag) && random.random(),
            lists_admitted_devices: policy == Deny && layout == List && random.random(),
            has_await: position == AfterAwait || random.random_bool(0.3),
            has_setting_read: matches!(policy, Flag | Expiry) && random.random_bool(0.3),
            has_timestamp: random.random_bool(0.3),
            has_fee_read: random.random_bool(0.3),
            has_reason_read: false,
            has_recorded_refusal: false,
            balance: *[1, 1, 100].choose(random).unwrap(),
        }
    }

    fn has_early_check(&self) -> bool {
        matches!(self.position, Position::First | Position::AfterBalanceRead)
    }

    fn admits_account_key(&self) -> bool {
        matches!(self.account_access, AccountAccess::Admitted | AccountAccess::LikeLaptop)
    }

    /// Returns whether the account key gets an `Err` before any read.
    fn refuses_account_key_unconditionally(&self) -> bool {
        self.account_access == AccountAccess::Refused
            && self.position == Position::First
            && !self.has_null_replies
            && !self.has_audit_write
            && (self.layout == Layout::Map || (self.layout == Layout::List && self.skips_list))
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
            + &get_step(
                self.has_setting_read,
                "(if (local.get $flag) (then (drop (call $load (i32.const 6) (i32.const 3)))))",
            )
            + &get_step(self.policy == Policy::Expiry, "(local.set $flag (call $is_unexpired (local.get $flag)))");
        let comparison = if self.policy == Policy::Deny { "i32.eq" } else { "i32.ne" };
        let refusal = format!(
            "(if (i32.load (i32.const 32)) (then {} {} {}))",
            get_step(self.has_reason_read, "(drop (call $load (i32.const 7) (i32.const 3)))"),
            get_step(
                self.has_recorded_refusal,
                "(call $increment (i32.const 8) (i32.const 3)) (return (call $reply (i32.const 2) (i32.const 1) (i32.const 0)))"
            ),
            build_exit("(i32.const 1)", 2)
        );
        let is_balance_first = self.layout == Layout::ListInBalance || self.position == Position::AfterBalanceRead;
        let checks_account_key = matches!(self.account_access, AccountAccess::LikePhone | AccountAccess::LikeLaptop);
        let read_signer = if checks_account_key { "$read_signer" } else { "$read_device" };
        let steps = [
            format!("(i32.store8 (i32.const 96) (i32.const {}))", self.index),
            format!("(global.set $key_encoding (i32.const {}))", self.key_encoding as u8),
            get_step(self.has_audit_write, "(call $increment (i32.const 3) (i32.const 3))"),
            get_step(is_balance_first, read_balance),
            get_step(self.layout == Layout::List && !self.skips_list, read_list),
            format!(
                "(if (call {read_signer})
                   (then {read_flag} (i32.store (i32.const 32) ({comparison} (local.get $flag) (i32.const 1))))
                   (else (i32.store (i32.const 32) (i32.const {}))))",
                u8::from(self.account_access == AccountAccess::Refused)
            ),
            get_step(self.has_early_check(), &refusal),
            get_step(
                self.has_counter,
                "(if (call $read_device) (then (call $increment (i32.const 4) (i32.const 35))))",
            ),
            get_step(self.has_timestamp, "(drop (call $get_time))"),
            get_step(!is_balance_first, read_balance),
            get_step(self.has_fee_read, "(drop (call $load (i32.const 5) (i32.const 3)))"),
            build_exit("(i32.eqz (i32.load8_u (i32.const 512)))", 3),
            get_step(self.position == Position::AfterFundsCheck, &refusal),
            "(i32.store8 (i32.const 512) (i32.sub (i32.load8_u (i32.const 512)) (i32.const 1)))
             (call $store (i32.const 2) (i32.const 3) (i32.const 133))"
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
        let suffix = &match self.key_encoding {
            KeyEncoding::Raw => suffix.to_vec(),
            KeyEncoding::Escaped => Vec::from_iter(suffix.split(|byte| *byte == 0)).join(&[0, 0xff][..]),
            KeyEncoding::Hex => hex::encode(suffix).into_bytes(),
        }[..];
        let argument = [&[3 + suffix.len() as u8, self.index, field, 0], suffix, value].concat().into();
        let call = MethodCall { argument, ..build_call(SERVICE, "write_entry", ()) };
        let id = cluster.submit_action(GroupId(0), Some(USER), Action::Update(call));
        assert_eq!(cluster.wait_for_reply::<u8>(id), 0);
    }

    /// Stores `balance`, and what admits exactly `admitted_devices`. The refused tablet has a flag only for a late check.
    fn write_state(&self, cluster: &mut Cluster, balance: u8, admitted_devices: &[Option<PublicKey>]) {
        let mut list = Vec::new();
        let signers = DEVICES.into_iter().zip([2, 4, 0]).map(|(device, count)| (device.unwrap(), device, count));
        let account_signer = match self.account_access {
            AccountAccess::LikePhone => Some((USER, PHONE, 2)),
            AccountAccess::LikeLaptop => Some((USER, LAPTOP, 4)),
            AccountAccess::Admitted | AccountAccess::Refused => None,
        };
        for (PublicKey(key), device, period_count) in signers.chain(account_signer) {
            let expiry = [(cluster.time.0 / PERIOD_MS + period_count) as u8 | 0x80];
            let flag: &[u8] = match (self.policy, admitted_devices.contains(&device)) {
                (Policy::Expiry, true) => &expiry,
                (Policy::Deny, true) if self.lists_admitted_devices => &[2],
                (Policy::Deny, false) | (Policy::Allow | Policy::Flag, true) => &[1],
                (Policy::Flag, false) if device != TABLET || self.position == Position::AfterAwait => &[2],
                _ => &[],
            };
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
            && matches!(self.account_access, AccountAccess::Admitted | AccountAccess::LikeLaptop)
            && !self.has_null_replies
            && (self.layout != Layout::ListInBalance || (self.policy == Policy::Deny && !self.has_counter))
    }

    /// Returns whether the trial of a listed and admitted `device` can differ from that of a method that acts late on a flag.
    fn is_decidable(&self, device: Option<PublicKey>, first_signer: Option<PublicKey>, is_unchanged: bool) -> bool {
        let has_funds = self.balance > 1;
        !self.lists_admitted_devices
            || (has_funds && !self.has_await)
            || (is_unchanged
                && !self.has_timestamp
                && (device == first_signer || (has_funds && first_signer.is_some())))
    }

    /// Returns whether a trial that lacks funds can differ from that of a method whose check refuses every signer.
    fn has_evident_cause(&self, first_signer: Option<PublicKey>, is_unchanged: bool) -> bool {
        let may_expire = self.policy == Policy::Expiry
            || (self.has_timestamp && (self.policy != Policy::Deny || self.lists_admitted_devices));
        let is_exempt = self.account_access == AccountAccess::Admitted;
        self.balance > 1
            || !self.has_fee_read
            || (is_exempt && (self.layout == Layout::Map || (self.layout == Layout::List && self.skips_list)))
            || (is_unchanged && !may_expire && !self.has_counter && (first_signer.is_some() || is_exempt))
    }
}

fn deploy_generated_methods(
    random: &mut StdRng,
    modify_method: impl Fn(&mut Method, &mut StdRng),
) -> (Cluster, Vec<Method>) {
    let mut methods = Vec::from_iter((1..=METHOD_COUNT).map(|index| Method::generate_method(index, random)));
    methods.iter_mut().for_each(|method| modify_method(method, random));
    (deploy_methods(&methods), methods)
}

fn deploy_methods(methods: &[Method]) -> Cluster {
    let source = format!("(module {PRELUDE} {})", String::from_iter(methods.iter().map(Method::build_source)));
    let mut cluster = Cluster::new(1, build_limits());
    cluster.deploy_services(&[SERVICE.into()], wat::parse_str(source).unwrap().leak(), ());
    cluster
}

#[test]
fn generated_method_gives_its_outcome_to_no_refused_device_and_if_ordinary_to_each_admitted_one() {
    check_released_outcomes(64, KeyEncoding::Raw);
}

#[test]
fn device_is_found_in_a_key_of_bytes() {
    check_released_outcomes(16, KeyEncoding::Escaped);
}

#[test]
fn device_is_found_in_a_key_of_text() {
    check_released_outcomes(16, KeyEncoding::Hex);
}

#[test]
fn entry_that_is_rewritten_before_the_read_of_the_device_is_no_check() {
    let phone = String::from_iter(PHONE.unwrap().0.map(|byte| format!("\\{byte:02x}")));
    let method = Method { policy: Policy::Deny, balance: 1, ..undecidable::ALLOW_MAP };
    let source =
        method.build_source().replace("(global.set", "(call $increment (i32.const 4) (i32.const 35)) (global.set");
    let source = format!(r#"(module {PRELUDE} (data (i32.const 99) "{phone}") {source})"#);
    let mut cluster = Cluster::new(1, build_limits());
    cluster.deploy_services(&[SERVICE.into()], wat::parse_str(source).unwrap().leak(), ());
    method.write_state(&mut cluster, 1, &[LAPTOP, PHONE]);
    method.write_entry(&mut cluster, 4, &PHONE.unwrap().0, &[1]);
    for _ in 0..2 {
        assert_eq!(run_from(&mut cluster, PHONE, "pay_1"), PAID);
    }
    method.write_state(&mut cluster, 0, &[LAPTOP]);
    assert_eq!(run_from(&mut cluster, PHONE, "pay_1"), WITHHELD);
    cluster.finish_test();
}

fn check_released_outcomes(seed_count: u64, key_encoding: KeyEncoding) {
    let mut violations = String::new();
    for seed in read_seeds(seed_count) {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut cluster, methods) =
            deploy_generated_methods(&mut random, |method, _| method.key_encoding = key_encoding);
        for method in methods {
            let name = format!("pay_{}", method.index);
            // After an update of the account key, a late check of an allow list looks like that of a deny list.
            let may_use_account_key = method.account_access != AccountAccess::Refused
                && (method.has_early_check() || method.policy == Policy::Deny);
            let first_signer = if may_use_account_key && random.random_bool(0.3) { ACCOUNT_KEY } else { PHONE };
            let mut admitted_devices = vec![LAPTOP, PHONE];
            method.write_state(&mut cluster, method.balance, &admitted_devices);
            assert_eq!(run_from(&mut cluster, first_signer, &name), PAID, "seed {seed}, {method:?}");
            loop {
                for device in DEVICES {
                    let (outcome, is_admitted) =
                        (run_from(&mut cluster, device, &name), admitted_devices.contains(&device));
                    let is_unchanged = admitted_devices.len() == 2;
                    let is_promised = method.is_ordinary()
                        && method.is_decidable(device, first_signer, is_unchanged)
                        && method.has_evident_cause(first_signer, is_unchanged);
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

#[test]
fn error_of_an_admitted_signer_stays_the_outcome_of_its_key() {
    let mut violations = String::new();
    for seed in read_seeds(32) {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut cluster, methods) = deploy_generated_methods(&mut random, |method, random| {
            method.has_recorded_refusal = method.account_access == AccountAccess::Admitted
                && method.has_early_check()
                && !method.has_null_replies
                && random.random();
        });
        // A null reply commits the writes before it, and a refusal that commits is the outcome of its key.
        for method in methods.into_iter().filter(|method| !method.has_null_replies || !method.has_audit_write) {
            // `undecidable` has the other methods that refuse the account key.
            let is_account_refused = method.account_access == AccountAccess::Refused;
            if is_account_refused && (!method.refuses_account_key_unconditionally() || method.policy == Policy::Deny) {
                continue;
            }
            let name = format!("pay_{}", method.index);
            method.write_state(&mut cluster, 0, &[LAPTOP, PHONE]);
            let error = run_from(&mut cluster, PHONE, &name);
            for (balance, admitted_devices) in [(0, &[LAPTOP, PHONE][..]), (1, &[LAPTOP, PHONE]), (1, &[LAPTOP])] {
                method.write_state(&mut cluster, balance, admitted_devices);
                for signer in [TABLET, LAPTOP, ACCOUNT_KEY, PHONE] {
                    let outcome = run_from(&mut cluster, signer, &name);
                    let is_allowed = if signer == ACCOUNT_KEY {
                        outcome == error
                    } else if admitted_devices.contains(&signer) {
                        let is_promised = method.position == Position::First
                            && !method.has_null_replies
                            && !method.lists_admitted_devices
                            && balance == 0;
                        outcome == error || (outcome == WITHHELD && !is_promised)
                    } else {
                        // The method itself gives a refused device that outcome if it has null replies or checks late.
                        let is_public = method.has_null_replies || !method.has_early_check();
                        outcome == WITHHELD || (outcome == error && is_public)
                    };
                    if !is_allowed {
                        let case = (seed, signer.map(|key| key.0[0]), balance, admitted_devices.len(), outcome);
                        writeln!(violations, "{case:?} {method:?}").unwrap();
                    }
                }
            }
        }
        cluster.finish_test();
    }
    assert!(violations.is_empty(), "(seed, signer, balance, admitted count, outcome):\n{violations}");
}

#[test]
fn refusal_without_an_effect_leaves_the_key_to_an_admitted_device() {
    let mut violations = String::new();
    for seed in read_seeds(32) {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut cluster, methods) = deploy_generated_methods(&mut random, |method, random| {
            method.has_reason_read = random.random();
        });
        for method in methods {
            let commits_refusal = method.has_null_replies && (method.has_audit_write || method.has_last_use);
            // `undecidable` has the methods that refuse the account key.
            if commits_refusal || !method.has_early_check() || !method.admits_account_key() {
                continue;
            }
            let (name, refused_device) =
                (format!("pay_{}", method.index), *[PHONE, TABLET].choose(&mut random).unwrap());
            // Without funds, a null reply is also the outcome of the account key.
            let balance = u8::from(method.has_null_replies || random.random());
            method.write_state(&mut cluster, balance, &[LAPTOP, PHONE]);
            if method.policy == Policy::Expiry {
                cluster.time = cluster.time.add_ms(2 * PERIOD_MS);
            } else {
                method.write_state(&mut cluster, balance, &[LAPTOP]);
            }
            let refusals = [(); 2].map(|()| run_from(&mut cluster, refused_device, &name));
            // After a change of the inputs of a null reply, or the removal of an entry, a refusal can have a new cause.
            if method.policy == Policy::Expiry && balance == 0 {
                method.write_entry(&mut cluster, BALANCE_FIELD, &[], &[100]);
            } else if !method.has_null_replies && method.policy != Policy::Expiry {
                method.write_state(&mut cluster, 100, &[LAPTOP]);
            }
            let outcome = run_from(&mut cluster, LAPTOP, &name);
            if refusals[0] == PAID || refusals[1] != refusals[0] || outcome != PAID {
                let outcomes = (refusals, outcome);
                writeln!(violations, "{:?} {method:?}", (seed, refused_device.map(|key| key.0[0]), outcomes)).unwrap();
            }
        }
        cluster.finish_test();
    }
    assert!(violations.is_empty(), "(seed, refused device, outcomes):\n{violations}");
}

/// Known issues: each method has the trials of an ordinary one that needs the opposite answer.
mod undecidable {
    use super::*;

    pub(super) const ALLOW_MAP: Method = Method {
        index: 1,
        policy: Policy::Allow,
        layout: Layout::Map,
        key_encoding: KeyEncoding::Raw,
        position: Position::First,
        account_access: AccountAccess::Admitted,
        skips_list: false,
        has_null_replies: false,
        has_audit_write: false,
        has_counter: false,
        has_last_use: false,
        has_await: false,
        lists_admitted_devices: false,
        has_setting_read: false,
        has_timestamp: false,
        has_fee_read: false,
        has_reason_read: false,
        has_recorded_refusal: false,
        balance: 100,
    };

    fn assert_revoked_phone_is_withheld(method: Method, first_signer: Option<PublicKey>) {
        let mut cluster = deploy_methods(&[method]);
        method.write_state(&mut cluster, method.balance, &[LAPTOP, PHONE]);
        assert_eq!(run_from(&mut cluster, first_signer, "pay_1"), PAID);
        method.write_state(&mut cluster, method.balance - 1, &[LAPTOP]);
        assert_eq!(run_from(&mut cluster, PHONE, "pay_1"), WITHHELD, "the reply is disclosed");
    }

    #[test]
    #[should_panic(expected = "the reply is disclosed")]
    fn flag_that_takes_effect_after_an_await_withholds_the_reply() {
        let method = Method { policy: Policy::Flag, has_last_use: true, ..ALLOW_MAP };
        assert_revoked_phone_is_withheld(Method { position: Position::AfterAwait, has_await: true, ..method }, PHONE);
    }

    #[test]
    #[should_panic(expected = "the reply is disclosed")]
    fn late_check_of_a_missing_entry_withholds_the_reply_of_the_account_key() {
        let method = Method { position: Position::AfterAwait, has_await: true, ..ALLOW_MAP };
        assert_revoked_phone_is_withheld(method, ACCOUNT_KEY);
    }

    #[test]
    #[should_panic(expected = "the reply is disclosed")]
    fn flag_in_the_rewritten_value_withholds_the_reply() {
        let method = Method { policy: Policy::Flag, layout: Layout::ListInBalance, ..ALLOW_MAP };
        assert_revoked_phone_is_withheld(Method { account_access: AccountAccess::Refused, ..method }, PHONE);
    }

    #[test]
    #[should_panic(expected = "the reply is disclosed")]
    fn refusal_with_the_writes_and_the_reply_type_of_a_success_withholds_the_reply() {
        let (mut cluster, method) = (start_cluster(), "admit_phone_once_and_rewrite_payment");
        assert_eq!(run_from(&mut cluster, PHONE, method), PAID);
        assert_eq!(run_from(&mut cluster, TABLET, method), WITHHELD, "the reply is disclosed");
    }

    #[test]
    #[should_panic(expected = "the reply is withheld")]
    fn device_gets_its_reply_after_the_funds_are_spent_if_the_account_key_is_refused() {
        let method = Method { account_access: AccountAccess::Refused, balance: 1, ..ALLOW_MAP };
        let mut cluster = deploy_methods(&[method]);
        method.write_state(&mut cluster, 1, &[PHONE]);
        assert_eq!(run_from(&mut cluster, PHONE, "pay_1"), PAID);
        assert_eq!(run_from(&mut cluster, PHONE, "pay_1"), PAID, "the reply is withheld");
    }

    #[test]
    #[should_panic(expected = "withheld with has_timestamp: true")]
    fn device_gets_its_reply_if_the_method_reads_the_time_and_rewrites_a_value_with_it() {
        for has_timestamp in [false, true] {
            let method = Method { policy: Policy::Deny, layout: Layout::ListInBalance, has_await: true, ..ALLOW_MAP };
            let method = Method { lists_admitted_devices: true, has_timestamp, ..method };
            let mut cluster = deploy_methods(&[method]);
            method.write_state(&mut cluster, 100, &[PHONE]);
            assert_eq!(run_from(&mut cluster, PHONE, "pay_1"), PAID);
            assert_eq!(run_from(&mut cluster, PHONE, "pay_1"), PAID, "withheld with has_timestamp: {has_timestamp}");
        }
    }

    fn assert_refusal_leaves_key(method: Method, balance: u8, retry_signer: Option<PublicKey>) {
        let mut cluster = deploy_methods(&[method]);
        method.write_state(&mut cluster, balance, &[LAPTOP]);
        assert_ne!(run_from(&mut cluster, PHONE, "pay_1"), PAID);
        method.write_state(&mut cluster, 1, &[LAPTOP, PHONE]);
        assert_eq!(run_from(&mut cluster, retry_signer, "pay_1"), PAID, "the refusal has used up the key");
    }

    #[test]
    #[should_panic(expected = "the refusal has used up the key")]
    fn device_that_was_refused_like_the_account_key_runs_after_its_registration() {
        assert_refusal_leaves_key(Method { account_access: AccountAccess::Refused, ..ALLOW_MAP }, 1, PHONE);
    }

    #[test]
    #[should_panic(expected = "the refusal has used up the key")]
    fn refusal_that_the_account_key_gets_too_leaves_the_key_to_an_admitted_device() {
        assert_refusal_leaves_key(Method { account_access: AccountAccess::Refused, ..ALLOW_MAP }, 1, LAPTOP);
    }

    #[test]
    #[should_panic(expected = "the error has left the key free")]
    fn error_keeps_its_key_if_the_account_key_is_refused_after_a_read() {
        assert_error_keeps_key(Method { account_access: AccountAccess::Refused, layout: Layout::List, ..ALLOW_MAP });
    }

    #[test]
    #[should_panic(expected = "the error has left the key free")]
    fn error_keeps_its_key_if_the_account_key_is_refused_and_unknown_devices_are_admitted() {
        assert_error_keeps_key(Method { account_access: AccountAccess::Refused, policy: Policy::Deny, ..ALLOW_MAP });
    }

    fn assert_error_keeps_key(method: Method) {
        let mut cluster = deploy_methods(&[method]);
        method.write_state(&mut cluster, 0, &[PHONE]);
        assert_ne!(run_from(&mut cluster, PHONE, "pay_1"), PAID);
        method.write_state(&mut cluster, 1, &[PHONE]);
        assert_ne!(run_from(&mut cluster, PHONE, "pay_1"), PAID, "the error has left the key free");
    }

    #[test]
    #[should_panic(expected = "the error has left the key free")]
    fn error_keeps_its_key_if_refusals_commit_after_the_same_reads() {
        let (mut cluster, method) = (start_cluster(), "admit_phone_and_record_refusals");
        run_from(&mut cluster, LAPTOP, "refuse_with_error");
        let error = run_from(&mut cluster, PHONE, method);
        run_from(&mut cluster, ACCOUNT_KEY, "add_funds");
        assert_eq!(run_from(&mut cluster, PHONE, method), error, "the error has left the key free");
    }
}
