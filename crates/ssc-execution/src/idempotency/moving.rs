//! What a move carries of the idempotency keys of a service, beside the completed keys and the known accounts.

use serde::{Deserialize, Serialize};
use ssc_types::{Provenance, StateError, StateWrite};

use super::quota::KNOWN_PERIOD_COUNT;
use super::{KeyRecord, KeyReference, KeyState, KeyStore, Section, build_reference_key};
use crate::task::RequestOrigin;

/// The counted sections, each with the number of retention periods for which an amount counts.
const COUNTERS: [(Section, u64); 2] = [(Section::KeyBytes, 1), (Section::KnownAccountCount, KNOWN_PERIOD_COUNT)];

#[derive(Debug, Serialize, Deserialize)]
pub struct MovedKeyTotals {
    provenance: Option<Provenance>,
    /// In the order of [`COUNTERS`].
    totals: [u64; 2],
}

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
    pub fn read_key_totals(&self, service_id: u64) -> Result<MovedKeyTotals, StateError> {
        let mut totals = [0; 2];
        for (total, (section, _)) in totals.iter_mut().zip(COUNTERS) {
            *total = self.read_total(section, service_id)?;
        }
        Ok(MovedKeyTotals { provenance: self.find_provenance(service_id)?, totals })
    }

    /// The keys keep their expiries, but count for a whole retention period, because served times differ between groups.
    pub fn install_key_totals(&mut self, service_id: u64, moved: MovedKeyTotals) -> Result<(), StateError> {
        if let Some(provenance) = &moved.provenance {
            self.write_provenance(service_id, provenance);
        }
        for (total, (section, period_count)) in moved.totals.into_iter().zip(COUNTERS).filter(|(total, _)| *total > 0) {
            self.increase_totals(section, service_id, total, period_count * self.limits.idempotency_retention_ms)?;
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
