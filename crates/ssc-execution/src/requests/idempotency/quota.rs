//! The division of `max_idempotency_bytes` among services and accounts.
//!
//! A service holds at most as much as the group leaves free. Once half of that share is used, it is *contended*: an
//! account then holds at most as much as it leaves free. Anybody can create accounts, so a contended share also keeps
//! neither the key of an update without effects nor a large outcome.
//!
//! An eighth of the limit is a *reserve* on top of it, in equal parts for the *known* accounts. An account becomes known
//! by a keyed update with effects while the share is not contended. Whatever fresh accounts do, it keeps its part.
//!
//! Another eighth is the *paced reserve* for all accounts. It is released at a constant rate over the retention period, so
//! fresh accounts cannot use it up in advance.
//!
//! Records expire in the state tree without a write, so they are counted in buckets that expire with them.

use ssc_types::{CallOutcome, Caller, FailureReason, PublicKey, StateError, StateWrite, Timestamp, codec};

use super::pace::Pace;
use super::{GROUP_ID, KeyReference, KeyStore, Section};
use crate::lifecycle::is_manager;
use crate::state::expiring_usage::ExpiringUsage;
use crate::state::keys::{Key, read_record};
use crate::state::outcomes::{build_failure, measure_outcome};

/// What a key counts beside its outcome.
pub const RECORD_OVERHEAD_BYTES: u64 = 128;
/// An outcome of at most this size is always kept.
const MAX_SMALL_OUTCOME_BYTES: u64 = 1 << 10;
/// The reserve is `max_idempotency_bytes` divided by this.
const RESERVE_DIVISOR: u64 = 8;
/// Bounds the number of known accounts.
const MIN_RESERVE_PART_BYTES: u64 = 256;
/// An account stays known for this many retention periods, which a key in their second half starts again.
pub const KNOWN_PERIOD_COUNT: u64 = 60;

/// A sum of amounts that expire.
struct Counter {
    key: Key,
    usage: ExpiringUsage,
}

impl Counter {
    fn get_total(&self) -> u64 {
        self.usage.get_total()
    }
}

/// The sizes that limit a new key.
struct Usage {
    service: Counter,
    group: Counter,
    /// `None` unless the share of the service is contended.
    account: Option<Counter>,
}

impl KeyStore<'_> {
    /// Returns the outcome of an update whose new key does not fit.
    pub(super) fn refuse_new_key(&mut self, key: &KeyReference) -> Result<Option<CallOutcome>, StateError> {
        let usage = self.read_usage(key)?;
        let has_capacity = self.fits_share(&usage, RECORD_OVERHEAD_BYTES)
            || (self.is_known_account(key)? && self.fits_reserve(&usage, RECORD_OVERHEAD_BYTES)?)
            || self.fits_paced_reserve(key.service_id, &usage)?;
        Ok((!has_capacity).then(|| self.build_capacity_failure(&usage, false, "the idempotency key cannot be kept")))
    }

    /// Returns the outcome that replaces that of an update without effects, if its key is not kept.
    pub(super) fn refuse_key_without_effects(&mut self, key: &KeyReference) -> Result<Option<CallOutcome>, StateError> {
        let usage = self.read_usage(key)?;
        let is_refused = usage.account.is_some() && !self.is_known_account(key)?;
        Ok(is_refused.then(|| self.build_capacity_failure(&usage, false, "the update had no effect, and keeps no key")))
    }

    /// Counts a completed key, and returns the outcome to keep under it.
    pub(super) fn charge_outcome(
        &mut self,
        key: &KeyReference,
        outcome: &CallOutcome,
        has_effects: bool,
    ) -> Result<CallOutcome, StateError> {
        let (usage, bytes) = (self.read_usage(key)?, measure_outcome(outcome));
        let is_kept = bytes <= MAX_SMALL_OUTCOME_BYTES
            || (usage.account.is_none() && self.fits_share(&usage, bytes))
            || (self.is_known_account(key)? && (self.fits_share(&usage, bytes) || self.fits_reserve(&usage, bytes)?));
        let outcome = if is_kept {
            outcome.clone()
        } else {
            let subject = format!("the update ran, but its outcome of {bytes} bytes was not kept");
            self.build_capacity_failure(&usage, true, &subject)
        };
        if has_effects {
            self.register_account(key.service_id, &key.account, usage.account.is_none())?;
        }
        let bytes = RECORD_OVERHEAD_BYTES + measure_outcome(&outcome);
        if !(self.fits_share(&usage, bytes) || (self.is_known_account(key)? && self.fits_reserve(&usage, bytes)?)) {
            for pace in self.list_paces(key.service_id) {
                pace.consume_bytes(self.tree, bytes)?;
            }
        }
        for counter in [usage.service, usage.group].into_iter().chain(usage.account) {
            self.increase_counter(counter, bytes, self.limits.idempotency_retention_ms);
        }
        Ok(outcome)
    }

    /// Returns what the keys of a service count.
    pub fn measure_service_keys(&self, service_id: u64) -> Result<u64, StateError> {
        self.read_total(Section::KeyBytes, service_id)
    }

    /// Counts `bytes` of imported keys, or returns why they do not fit. The share does not apply, because the replaced
    /// service may still hold the same keys.
    pub fn charge_imported_keys(&mut self, service_id: u64, bytes: u64) -> Result<Result<(), String>, StateError> {
        let result = self.check_imported_keys(bytes)?;
        if result.is_ok() {
            self.increase_totals(Section::KeyBytes, service_id, bytes, self.limits.idempotency_retention_ms)?;
        }
        Ok(result)
    }

    /// Checks that the group has room for `bytes` of imported or moved keys.
    pub fn check_imported_keys(&self, bytes: u64) -> Result<Result<(), String>, StateError> {
        let (used_bytes, max_bytes) =
            (self.read_total(Section::KeyBytes, GROUP_ID)?, self.limits.max_idempotency_bytes);
        if bytes > 0 && used_bytes + bytes > max_bytes {
            return Ok(Err(format!(
                "{bytes} more bytes of idempotency keys exceed max_idempotency_bytes: {used_bytes} of {max_bytes} are used"
            )));
        }
        Ok(Ok(()))
    }

    pub(super) fn read_total(&self, section: Section, service_id: u64) -> Result<u64, StateError> {
        Ok(self.read_counter(section.build_key(service_id, &[]))?.get_total())
    }

    /// Returns the remaining lifetimes and the amounts of the counter `section` of a service.
    pub(super) fn list_amounts(&self, section: Section, service_id: u64) -> Result<Vec<(u64, u64)>, StateError> {
        Ok(self.read_counter(section.build_key(service_id, &[]))?.usage.list_amounts(self.time))
    }

    /// Adds the result of [`Self::list_amounts`] in another group to the counter `section` of a service and to that of the group.
    pub(super) fn add_moved_amounts(
        &mut self,
        section: Section,
        service_id: u64,
        amounts: &[(u64, u64)],
        retention_ms: u64,
    ) -> Result<(), StateError> {
        for mut counter in self.read_counters(section, service_id)? {
            counter.usage.add_moved_amounts(amounts, self.time, retention_ms);
            self.write_counter(&counter);
        }
        Ok(())
    }

    /// Adds `amount` to the counter `section` of a service and to that of the group.
    fn increase_totals(
        &mut self,
        section: Section,
        service_id: u64,
        amount: u64,
        lifetime_ms: u64,
    ) -> Result<(), StateError> {
        for counter in self.read_counters(section, service_id)? {
            self.increase_counter(counter, amount, lifetime_ms);
        }
        Ok(())
    }

    /// Renews the record of a known account when it is due. With `may_add`, another account becomes known if it fits.
    pub(super) fn register_account(
        &mut self,
        service_id: u64,
        account: &PublicKey,
        may_add: bool,
    ) -> Result<(), StateError> {
        let (key, now) = (Section::KnownAccounts.build_key(service_id, &account.0), self.time);
        let renewal_time: Option<Timestamp> = read_record(self.tree, &key)?;
        if !renewal_time.map_or(may_add, |time| time < now) {
            return Ok(());
        }
        let counters = self.read_counters(Section::KnownAccountCount, service_id)?;
        let reserved_bytes = counters.iter().map(Counter::get_total).sum::<u64>() * MIN_RESERVE_PART_BYTES;
        if renewal_time.is_some() || reserved_bytes < self.get_reserve_bytes() {
            // A renewed account counts twice until its first period ends, which only makes the parts smaller.
            let lifetime_ms = KNOWN_PERIOD_COUNT * self.limits.idempotency_retention_ms;
            self.tree.put_expiring(&key, codec::encode(&now.add_ms(lifetime_ms / 2)), now.add_ms(lifetime_ms));
            counters.into_iter().for_each(|counter| self.increase_counter(counter, 1, lifetime_ms));
        }
        Ok(())
    }

    /// Subtracts `usage` from the size of the keys of a service and from that of the group.
    pub(super) fn release_key_bytes(&mut self, service_id: u64, usage: &ExpiringUsage) -> Result<(), StateError> {
        for mut counter in self.read_counters(Section::KeyBytes, service_id)? {
            counter.usage.subtract_usage(usage);
            self.write_counter(&counter);
        }
        Ok(())
    }

    /// Subtracts the counters `sections` of an erased service from those of the group.
    pub(super) fn release_counters(&mut self, service_id: u64, sections: &[Section]) -> Result<(), StateError> {
        for &section in sections {
            let [service, mut group] = self.read_counters(section, service_id)?;
            if service.usage.get_end_time().is_none() {
                continue;
            }
            group.usage.subtract_usage(&service.usage);
            self.tree.delete(&service.key);
            self.write_counter(&group);
        }
        Ok(())
    }

    /// The owners and controllers of a service are always known.
    fn is_known_account(&mut self, key: &KeyReference) -> Result<bool, StateError> {
        let record_key = Section::KnownAccounts.build_key(key.service_id, &key.account.0);
        Ok(read_record::<Timestamp>(self.tree, &record_key)?.is_some()
            || is_manager(self.registry, self.tree, &Caller::User(key.account), &key.name, key.service_id)?)
    }

    fn get_reserve_bytes(&self) -> u64 {
        self.limits.max_idempotency_bytes / RESERVE_DIVISOR
    }

    fn read_usage(&self, key: &KeyReference) -> Result<Usage, StateError> {
        let [service, group] = self.read_counters(Section::KeyBytes, key.service_id)?;
        let is_contended = service.get_total() + group.get_total() > self.limits.max_idempotency_bytes / 2;
        let account =
            is_contended.then(|| self.read_counter(Section::AccountBytes.build_key(key.service_id, &key.account.0)));
        Ok(Usage { service, group, account: account.transpose()? })
    }

    /// Returns whether, with `bytes` more, the keys of a service are not larger than the unused part of the limit, and
    /// the counted keys of an account not larger than the unused part of the share of the service.
    fn fits_share(&self, usage: &Usage, bytes: u64) -> bool {
        let account_bytes = usage.account.as_ref().map_or(0, Counter::get_total) + bytes;
        usage.service.get_total() + usage.group.get_total() + 2 * account_bytes <= self.limits.max_idempotency_bytes
    }

    /// Returns whether `bytes` more fit the part of one known account.
    fn fits_reserve(&self, usage: &Usage, bytes: u64) -> Result<bool, StateError> {
        let account_count = self.read_counter(Section::KnownAccountCount.build_key(GROUP_ID, &[]))?.get_total();
        let account_bytes = usage.account.as_ref().map_or(0, Counter::get_total) + bytes;
        Ok(account_bytes <= self.get_reserve_bytes() / account_count.max(1)
            && usage.group.get_total() + bytes <= self.limits.max_idempotency_bytes + 2 * self.get_reserve_bytes())
    }

    /// Returns whether, with a new key, an account counts no more than the paced reserve has available.
    fn fits_paced_reserve(&mut self, service_id: u64, usage: &Usage) -> Result<bool, StateError> {
        let [service, group] = self.list_paces(service_id).map(|pace| pace.consume_bytes(self.tree, 0));
        Ok(usage.account.as_ref().map_or(0, Counter::get_total) + RECORD_OVERHEAD_BYTES <= service?.min(group?))
    }

    /// Returns the pace of a service, which has half the rate of the group, and that of the group.
    fn list_paces(&self, service_id: u64) -> [Pace; 2] {
        [(service_id, 2), (GROUP_ID, 1)].map(|(id, divisor)| Pace {
            key: Section::PacedBytes.build_key(id, &[]),
            period_bytes: self.get_reserve_bytes() / divisor,
            period_ms: self.limits.idempotency_retention_ms,
            time: self.time,
        })
    }

    fn build_capacity_failure(&self, usage: &Usage, has_committed: bool, subject: &str) -> CallOutcome {
        let message = format!(
            "{subject}: of max_idempotency_bytes = {}, the account counts {} bytes, the service {} and the group {}",
            self.limits.max_idempotency_bytes,
            usage.account.as_ref().map_or(0, Counter::get_total),
            usage.service.get_total(),
            usage.group.get_total()
        );
        build_failure(FailureReason::StorageFull, has_committed, message)
    }

    /// Returns the counter `section` of a service and that of the group.
    fn read_counters(&self, section: Section, service_id: u64) -> Result<[Counter; 2], StateError> {
        Ok([
            self.read_counter(section.build_key(service_id, &[]))?,
            self.read_counter(section.build_key(GROUP_ID, &[]))?,
        ])
    }

    fn read_counter(&self, key: Key) -> Result<Counter, StateError> {
        let mut usage: ExpiringUsage = read_record(self.tree, &key)?.unwrap_or_default();
        usage.remove_expired(self.time);
        Ok(Counter { key, usage })
    }

    fn increase_counter(&mut self, mut counter: Counter, amount: u64, lifetime_ms: u64) {
        let expiry = self.time.add_ms(lifetime_ms);
        counter.usage.add_amount(amount, expiry, lifetime_ms);
        self.write_counter(&counter);
    }

    fn write_counter(&mut self, Counter { key, usage }: &Counter) {
        if let Some(end_time) = usage.get_end_time() {
            self.tree.put_expiring(key, codec::encode(usage), end_time);
        }
    }
}
