//! The services of the updates that devices have signed, which decide the scope of a lookup.
//!
//! A record has no expiry while its request is pending, and then gets that of the outcome.

use std::collections::BTreeMap;

use ssc_store::StateTree;
use ssc_types::{RequestId, ServiceName, ServicePrefix, StateError, StateWrite, Timestamp, codec};

use crate::keys::{Key, Table, decode_record, read_record, scan_records};
use crate::task::RequestOrigin;

/// Takes the place of the expiry in the key of a pending request.
const PENDING_EXPIRY: Timestamp = Timestamp(u64::MAX);

fn build_pending_key(id: &RequestId) -> Key {
    Table::DelegatedUpdate.build_request_key(PENDING_EXPIRY, id)
}

pub struct DelegatedUpdates {
    /// `None` marks a request that is neither a delegated update nor migrated, although it expires like a migrated one.
    pending_services: BTreeMap<RequestId, Option<ServiceName>>,
    /// The requests that the current block has inserted or removed.
    changed_ids: Vec<RequestId>,
    /// Versions 1 and 2 recorded no services, and let every device look up the requests of its account.
    max_migrated_expiry: Option<Timestamp>,
}

impl DelegatedUpdates {
    pub(super) fn load(tree: &StateTree) -> Result<Self, StateError> {
        let (table, mut pending_services) = (Table::DelegatedUpdate, BTreeMap::new());
        scan_records(tree, &table.build_key(&[PENDING_EXPIRY.0]), &table.get_end_key(), |key, value| {
            let (id, service) = decode_record(key, value)?;
            pending_services.insert(id, service);
            Ok(true)
        })?;
        Ok(Self {
            pending_services,
            changed_ids: Vec::new(),
            max_migrated_expiry: read_record(tree, &table.build_key(&[]))?,
        })
    }

    /// Observes a request that becomes pending.
    #[inline]
    pub(super) fn observe_request(&mut self, origin: &RequestOrigin) {
        if Some(origin.expiry) <= self.max_migrated_expiry {
            self.pending_services.insert(origin.id, None);
            self.changed_ids.push(origin.id);
        }
    }

    /// Records the `service` of the pending update `origin`, which a device has signed.
    pub fn insert_update(&mut self, origin: &RequestOrigin, service: &ServiceName) {
        self.pending_services.insert(origin.id, Some(service.clone()));
        self.changed_ids.push(origin.id);
    }

    /// Removes and returns the record of a request that is no longer pending.
    #[inline]
    pub(super) fn remove_request(&mut self, origin: &RequestOrigin) -> Option<Option<ServiceName>> {
        let service = self.pending_services.remove(&origin.id)?;
        self.changed_ids.push(origin.id);
        Some(service)
    }

    /// Keeps the record of a completed request until `retention_end`, and returns the size of its name.
    #[inline]
    pub(super) fn complete_request(
        &mut self,
        tree: &mut StateTree,
        origin: &RequestOrigin,
        retention_end: Timestamp,
    ) -> Option<u64> {
        let service = self.remove_request(origin)?;
        let key = Table::DelegatedUpdate.build_request_key(origin.expiry, &origin.id);
        tree.put_expiring(&key, codec::encode(&service), retention_end);
        Some(service.map_or(0, |name| name.as_str().len() as u64))
    }

    pub(super) fn write_changes(&mut self, tree: &mut StateTree) {
        for id in self.changed_ids.drain(..) {
            match self.pending_services.get(&id) {
                Some(service) => tree.put(&build_pending_key(&id), codec::encode(&(id, service))),
                None => tree.delete(&build_pending_key(&id)),
            }
        }
    }

    /// Returns whether a device with `scope` may read the outcome of the completed request `id`, which expires at `expiry`.
    pub fn is_in_scope(
        &self,
        tree: &StateTree,
        expiry: Timestamp,
        id: &RequestId,
        scope: &ServicePrefix,
    ) -> Result<bool, StateError> {
        let record: Option<Option<ServiceName>> =
            read_record(tree, &Table::DelegatedUpdate.build_request_key(expiry, id))?;
        Ok(match record {
            Some(service) => service.is_some_and(|name| scope.contains_service(&name)),
            None => Some(expiry) <= self.max_migrated_expiry,
        })
    }
}
