//! What a move carries of the idempotency keys of a service, beside the completed keys and the known accounts.

use serde::{Deserialize, Serialize};
use ssc_types::{StateError, StateWrite};

use super::quota::KNOWN_PERIOD_COUNT;
use super::{KeyRecord, KeyReference, KeyState, KeyStore, Section, build_reference_key};
use crate::scheduler::task::RequestOrigin;

/// The counted sections, each with the number of retention periods for which an amount counts.
const COUNTERS: [(Section, u64); 2] = [(Section::KeyBytes, 1), (Section::KnownAccountCount, KNOWN_PERIOD_COUNT)];

/// For each of [`COUNTERS`], the remaining lifetimes in milliseconds with their amounts.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MovedKeyUsage([Vec<(u64, u64)>; 2]);

/// The key of a suspended update.
#[derive(Debug, Serialize, Deserialize)]
pub struct RunningKey {
    reference: KeyReference,
    record: KeyRecord,
}

impl RunningKey {
    /// Iterates over the requests that wait for the outcome of the update.
    pub fn iter_retries(&self) -> impl Iterator<Item = RequestOrigin> {
        let retries = if let KeyState::Running(retries) = &self.record.state { &retries[..] } else { &[] };
        retries.iter().map(|(origin, _)| *origin)
    }
}

impl KeyStore<'_> {
    /// Returns what the keys and the known accounts of a service count, unless that is nothing.
    pub fn read_key_usage(&self, service_id: u64) -> Result<Option<MovedKeyUsage>, StateError> {
        let mut usage = MovedKeyUsage::default();
        for (amounts, (section, _)) in usage.0.iter_mut().zip(COUNTERS) {
            *amounts = self.list_amounts(section, service_id)?;
        }
        Ok(usage.0.iter().any(|amounts| !amounts.is_empty()).then_some(usage))
    }

    pub fn install_key_usage(&mut self, service_id: u64, usage: MovedKeyUsage) -> Result<(), StateError> {
        for (amounts, (section, period_count)) in usage.0.iter().zip(COUNTERS) {
            self.add_moved_amounts(section, service_id, amounts, period_count * self.limits.idempotency_retention_ms)?;
        }
        Ok(())
    }

    /// Removes the key that the suspended request `origin` holds.
    pub fn take_running_key(&mut self, origin: &RequestOrigin) -> Result<RunningKey, StateError> {
        let (reference, record) = self.read_running_key(origin)?;
        self.tree.delete(&build_reference_key(origin));
        self.tree.delete(&reference.build_record_key());
        Ok(RunningKey { reference, record })
    }

    pub fn install_running_key(&mut self, service_id: u64, origin: &RequestOrigin, key: RunningKey) {
        let reference = KeyReference { service_id, ..key.reference };
        self.tree.put_record(&reference.build_record_key(), &key.record, false);
        self.tree.put_record(&build_reference_key(origin), &reference, false);
    }
}
