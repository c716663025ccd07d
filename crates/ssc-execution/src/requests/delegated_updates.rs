//! Which devices may look up the updates that devices have signed.
//!
//! A record has no expiry while its request is pending, and then gets that of the outcome.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_store::StateTree;
use ssc_types::{DelegationTerms, PublicKey, RequestId, ServiceName, StateError, StateWrite, Timestamp, codec};

use crate::scheduler::task::RequestOrigin;
use crate::state::keys::{Key, Table, decode_record, read_record, scan_records};

/// Takes the place of the expiry in the key of a pending request.
const PENDING_EXPIRY: Timestamp = Timestamp(u64::MAX);

fn build_pending_key(id: &RequestId) -> Key {
    Table::DelegatedUpdate.build_request_key(PENDING_EXPIRY, id)
}

/// The devices of an account that may look up one of its requests.
#[derive(Debug, Serialize, Deserialize)]
pub enum Readers {
    /// The request is neither a delegated update nor migrated, although it expires like a migrated one.
    NoDevice,
    /// Each one whose scope contains this service, which treats all devices like their account.
    AllDevices(ServiceName),
    /// Only its signer, with a scope that contains this service.
    Signer(ServiceName, PublicKey),
}

#[derive(Debug)]
pub struct DelegatedUpdates {
    pending_readers: BTreeMap<RequestId, Readers>,
    /// The requests that the current block has inserted or removed.
    changed_ids: Vec<RequestId>,
    /// Versions 1 and 2 recorded no services, and let every device look up the requests of its account.
    max_migrated_expiry: Option<Timestamp>,
}

impl DelegatedUpdates {
    pub(super) fn load(tree: &StateTree) -> Result<Self, StateError> {
        let (table, mut pending_readers) = (Table::DelegatedUpdate, BTreeMap::new());
        scan_records(tree, &table.build_key(&[PENDING_EXPIRY.0]), &table.get_end_key(), |key, value| {
            let (id, readers) = decode_record(key, value)?;
            pending_readers.insert(id, readers);
            Ok(true)
        })?;
        Ok(Self {
            pending_readers,
            changed_ids: Vec::new(),
            max_migrated_expiry: read_record(tree, &table.build_key(&[]))?,
        })
    }

    /// Observes a request that becomes pending.
    #[inline]
    pub(super) fn observe_request(&mut self, origin: &RequestOrigin) {
        if Some(origin.expiry) <= self.max_migrated_expiry {
            self.pending_readers.insert(origin.id, Readers::NoDevice);
            self.changed_ids.push(origin.id);
        }
    }

    /// Records the `service` of the pending update `origin`, which `device` has signed.
    pub fn insert_update(&mut self, origin: &RequestOrigin, service: &ServiceName, device: PublicKey) {
        self.pending_readers.insert(origin.id, Readers::Signer(service.clone(), device));
        self.changed_ids.push(origin.id);
    }

    /// Lets the other devices of its account look up the pending update `origin`.
    pub fn share_outcome(&mut self, origin: &RequestOrigin) {
        if let Some(readers) = self.pending_readers.get_mut(&origin.id)
            && let Readers::Signer(name, _) = readers
        {
            *readers = Readers::AllDevices(name.clone());
            self.changed_ids.push(origin.id);
        }
    }

    /// Removes and returns the record of a request that is no longer pending.
    #[inline]
    pub(super) fn remove_request(&mut self, origin: &RequestOrigin) -> Option<Readers> {
        let readers = self.pending_readers.remove(&origin.id)?;
        self.changed_ids.push(origin.id);
        Some(readers)
    }

    /// Keeps the record of a completed request until `retention_end`, and returns its size.
    #[inline]
    pub(super) fn complete_request(
        &mut self,
        tree: &mut StateTree,
        origin: &RequestOrigin,
        retention_end: Timestamp,
    ) -> Option<u64> {
        let readers = self.remove_request(origin)?;
        let key = Table::DelegatedUpdate.build_request_key(origin.expiry, &origin.id);
        tree.put_expiring(&key, codec::encode(&readers), retention_end);
        Some(codec::compute_encoded_size(&readers) as u64)
    }

    pub(super) fn write_changes(&mut self, tree: &mut StateTree) {
        self.changed_ids.dedup();
        for id in self.changed_ids.drain(..) {
            match self.pending_readers.get(&id) {
                Some(readers) => tree.put(&build_pending_key(&id), codec::encode(&(id, readers))),
                None => tree.delete(&build_pending_key(&id)),
            }
        }
    }

    /// Returns whether the device of `terms` may read the outcome of the completed request `id`, which expires at `expiry`.
    pub fn may_look_up(
        &self,
        tree: &StateTree,
        expiry: Timestamp,
        id: &RequestId,
        terms: &DelegationTerms,
    ) -> Result<bool, StateError> {
        Ok(match read_record(tree, &Table::DelegatedUpdate.build_request_key(expiry, id))? {
            Some(Readers::NoDevice) => false,
            Some(Readers::AllDevices(name)) => terms.scope.contains_service(&name),
            Some(Readers::Signer(name, device)) => device == terms.device && terms.scope.contains_service(&name),
            None => Some(expiry) <= self.max_migrated_expiry,
        })
    }
}
