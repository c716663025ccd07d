//! A trusted registry and the verified records that follow it.

mod genesis;

use std::sync::Arc;

use ssc_types::{
    Certificate, Digest, Epoch, GROUP_SIZES, GroupId, Handover, MAX_RECORD_BYTES, Member, PublicKey, Purpose, Registry,
    RegistryChange, RegistryPosition, RegistryRecord, RegistryUpdate, SignedStatement, SignedUpdate, codec,
};

pub use self::genesis::Genesis;
use crate::verify_signature;

/// Why a record does not follow a registry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// The record exceeds [`MAX_RECORD_BYTES`].
    #[error("the record has {0} bytes; the limit is {MAX_RECORD_BYTES} bytes")]
    TooLarge(usize),
    /// The update is for another cluster.
    #[error("the update is for cluster {0}")]
    WrongCluster(ssc_types::ClusterId),
    /// The update does not create the next version.
    #[error("the update has version {actual}; expected version {expected}")]
    WrongVersion {
        /// The version of the update.
        actual: u64,
        /// The version after that of the registry.
        expected: u64,
    },
    /// The operators have signed two updates of one version.
    #[error("the update follows update {actual}, but the registry has update {expected} as that version")]
    WrongParent {
        /// The parent of the update.
        actual: Digest,
        /// The last update of the registry.
        expected: Digest,
    },
    /// The record is for an epoch that the group has not reached or, for a handover, has left.
    #[error("the record names epoch {1} of group {0}, which is not its current epoch")]
    WrongEpoch(GroupId, Epoch),
    /// The registry has no operators.
    #[error("the registry has no operator keys, so it cannot be updated")]
    NoOperators,
    /// Too few operators have signed.
    #[error("the update has {actual} of the {threshold} operator signatures that it needs")]
    BelowThreshold {
        /// The number of signatures.
        actual: usize,
        /// The threshold of the registry.
        threshold: usize,
    },
    /// A signer is no operator.
    #[error("key {0} is not an operator key")]
    UnknownOperator(PublicKey),
    /// A signature is invalid.
    #[error("the signature of key {0} is invalid")]
    InvalidSignature(PublicKey),
    /// The header has no handover, or one whose number of members is not supported.
    #[error("the certificate has no handover to a group of a supported size")]
    MissingHandover,
    /// No update names the members of the handover.
    #[error("no update has named the members to which epoch {1} of group {0} hands over")]
    UnauthorizedHandover(GroupId, Epoch),
}

/// Returns the handover of `certificate`, if it ends the current epoch of `group` and has that epoch's signature.
pub fn verify_handover<'a>(
    registry: &Registry,
    group: GroupId,
    certificate: &'a Certificate,
) -> Result<&'a Handover, RecordError> {
    let Certificate { header, signature } = certificate;
    let entry = registry.get_group(group).filter(|entry| entry.epoch == header.epoch);
    let entry = entry.ok_or(RecordError::WrongEpoch(group, header.epoch))?;
    let handover = header.handover.as_ref().filter(|handover| GROUP_SIZES.contains(&handover.members.len()));
    let handover = handover.ok_or(RecordError::MissingHandover)?;
    let statement = registry.get_scope(group).build_statement(Purpose::Header, &header.compute_digest());
    check_signature(SignedStatement { key: entry.key, statement, signature: *signature })?;
    Ok(handover)
}

/// Checks that `signed` creates the next version of `registry` and that its signatures are valid, however few they are.
pub fn verify_partial_update(registry: &Registry, signed: &SignedUpdate) -> Result<(), RecordError> {
    let RegistryUpdate { cluster, version, parent_digest, ref changes } = signed.update;
    if registry.operators.keys.is_empty() {
        return Err(RecordError::NoOperators);
    }
    if cluster != registry.cluster {
        return Err(RecordError::WrongCluster(cluster));
    }
    if version != registry.version + 1 {
        return Err(RecordError::WrongVersion { actual: version, expected: registry.version + 1 });
    }
    if parent_digest != registry.update_digest {
        return Err(RecordError::WrongParent { actual: parent_digest, expected: registry.update_digest });
    }
    // The handovers up to a named epoch come first. Otherwise the change would be a no-op in some groups only.
    for (group, epoch) in changes.iter().filter_map(RegistryChange::get_required_epoch) {
        if registry.get_group(group).is_none_or(|entry| entry.epoch < epoch) {
            return Err(RecordError::WrongEpoch(group, epoch));
        }
    }
    if let Some(key) = signed.signatures.keys().find(|key| !registry.operators.keys.contains(key)) {
        return Err(RecordError::UnknownOperator(*key));
    }
    let statement = signed.update.build_statement();
    let mut signatures = signed.signatures.iter();
    signatures.try_for_each(|(&key, &signature)| check_signature(SignedStatement { key, statement, signature }))
}

fn verify_record(registry: &Registry, record: &RegistryRecord) -> Result<(), RecordError> {
    let size = codec::compute_encoded_size(record);
    if size > MAX_RECORD_BYTES {
        return Err(RecordError::TooLarge(size));
    }
    match record {
        RegistryRecord::Handover(group, certificate) => verify_handover(registry, *group, certificate).map(drop),
        RegistryRecord::Update(signed) => {
            let (actual, threshold) = (signed.signatures.len(), registry.operators.threshold.into());
            if actual < threshold {
                return Err(RecordError::BelowThreshold { actual, threshold });
            }
            verify_partial_update(registry, signed)
        }
    }
}

fn check_signature(signed: SignedStatement) -> Result<(), RecordError> {
    if verify_signature(&signed) { Ok(()) } else { Err(RecordError::InvalidSignature(signed.key)) }
}

/// Returns whether `record` is an update that names the members to which `certificate` hands over from `members`.
fn authorizes_handover(record: &RegistryRecord, id: GroupId, members: &[Member], certificate: &Certificate) -> bool {
    let (RegistryRecord::Update(signed), Some(handover)) = (record, &certificate.header.handover) else { return false };
    if certificate.header.is_upgrade() && signed.update.find_next_release(id, certificate.header.epoch).is_none() {
        return false;
    }
    let list_keys = |members: &[Member]| Vec::from_iter(members.iter().map(|member| member.key));
    signed.update.changes.iter().filter_map(RegistryChange::find_member_change).any(|change| {
        (change.group, change.epoch) == (id, certificate.header.epoch)
            && change.build_next_members(members).is_some_and(|next| list_keys(&next) == list_keys(&handover.members))
    })
}

/// A handover that the registry reflects, although the history lacks the update that authorizes it.
#[derive(Clone, Debug)]
struct TrustedHandover {
    group: GroupId,
    previous_members: Vec<Member>,
    certificate: Certificate,
}

/// A registry with the records that lead to it from a trusted one. A clone shares its content.
///
/// A handover must follow an update that names its members, even if a later update has withdrawn them. A faulty group
/// can therefore neither grow the history, nor claim the key of another group's member.
#[derive(Clone, Debug)]
pub struct RegistryHistory {
    origin: Arc<Registry>,
    /// Each moves to `records` after its update, so that other histories accept the order of those.
    trusted_handovers: Arc<Vec<TrustedHandover>>,
    registry: Arc<Registry>,
    position: Arc<RegistryPosition>,
    records: Arc<Vec<Arc<RegistryRecord>>>,
    /// By group: its key in `origin`, or else the one with which it was added.
    first_keys: Arc<Vec<PublicKey>>,
}

impl From<Arc<Registry>> for RegistryHistory {
    fn from(registry: Arc<Registry>) -> Self {
        let (origin, position) = (registry.clone(), registry.compute_position().into());
        let first_keys = Arc::new(registry.groups.iter().map(|group| group.key).collect());
        Self { origin, trusted_handovers: Arc::default(), registry, position, records: Arc::default(), first_keys }
    }
}

impl From<Registry> for RegistryHistory {
    fn from(registry: Registry) -> Self {
        Arc::new(registry).into()
    }
}

impl RegistryHistory {
    /// Returns the registry before all records.
    pub fn get_origin(&self) -> &Registry {
        &self.origin
    }

    /// Returns the registry after all records.
    pub fn get_registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    /// Returns the position of [`Self::get_registry`].
    pub fn get_position(&self) -> &RegistryPosition {
        &self.position
    }

    /// Returns the records in the order in which they were added, which is valid for any other history too.
    pub fn get_records(&self) -> &[Arc<RegistryRecord>] {
        &self.records
    }

    /// Iterates over the records that `position` lacks.
    pub fn iter_missing<'a>(&'a self, position: &'a RegistryPosition) -> impl Iterator<Item = &'a Arc<RegistryRecord>> {
        let records = if position.covers(&self.position) { &[] } else { &self.records[..] };
        records.iter().filter(|record| !position.contains(record))
    }

    /// Returns up to `max_count` of `records` that can be added in this order. It skips those that do not verify.
    pub fn select_valid_records<'a>(
        &self,
        records: impl Iterator<Item = &'a Arc<RegistryRecord>>,
        max_count: usize,
    ) -> Vec<Arc<RegistryRecord>> {
        let mut history = self.clone();
        records.filter(|&record| history.add_record(record.clone()) == Ok(true)).take(max_count).cloned().collect()
    }

    /// Iterates over the chain of `group`: one certificate with a handover for each past epoch.
    pub fn iter_handovers(&self, group: GroupId) -> impl DoubleEndedIterator<Item = &Certificate> {
        let recorded = self.records.iter().filter_map(move |record| match &**record {
            RegistryRecord::Handover(id, certificate) if *id == group => Some(certificate),
            _ => None,
        });
        let trusted = self.trusted_handovers.iter().filter(move |trusted| trusted.group == group);
        recorded.chain(trusted.map(|trusted| &trusted.certificate))
    }

    /// Returns the header with which `group` has handed over to its current protocol version, if it has.
    pub fn find_upgrade(&self, group: GroupId) -> Option<&ssc_types::Header> {
        self.iter_handovers(group).map(|certificate| &certificate.header).rfind(|header| header.is_upgrade())
    }

    /// Returns the key at which [`Self::iter_handovers`] starts.
    pub fn get_first_key(&self, group: GroupId) -> Option<PublicKey> {
        self.first_keys.get(group.to_index()).copied()
    }

    /// Returns the update that created `version`, if it is among the records.
    pub fn find_update(&self, version: u64) -> Option<&SignedUpdate> {
        self.records.iter().find_map(|record| match &**record {
            RegistryRecord::Update(signed) if signed.update.version == version => Some(signed),
            _ => None,
        })
    }

    /// Verifies and applies `record`. Returns `false` if the registry already has its version or epoch.
    pub fn add_record(&mut self, record: impl Into<Arc<RegistryRecord>>) -> Result<bool, RecordError> {
        let record = record.into();
        let is_new = self.check_record(&record)?;
        if is_new {
            self.restore_record(record);
        }
        Ok(is_new)
    }

    /// Returns what [`Self::add_record`] would return.
    pub fn check_record(&self, record: &RegistryRecord) -> Result<bool, RecordError> {
        if self.position.contains(record) {
            return Ok(false);
        }
        verify_record(&self.registry, record)?;
        match record {
            RegistryRecord::Handover(group, certificate) if !self.is_authorized(*group, certificate) => {
                Err(RecordError::UnauthorizedHandover(*group, certificate.header.epoch))
            }
            _ => Ok(true),
        }
    }

    /// `certificate` must end the current epoch of `group`.
    fn is_authorized(&self, group: GroupId, certificate: &Certificate) -> bool {
        // An exported registry has lost the updates for the epochs at which it starts.
        let is_first_after_export = !self.origin.is_genesis()
            && self.origin.get_group(group).is_some_and(|entry| entry.epoch == certificate.header.epoch);
        let members = &self.registry.groups[group.to_index()].members;
        is_first_after_export
            || self.records.iter().rev().any(|record| authorizes_handover(record, group, members, certificate))
    }

    /// Like [`Self::add_record`], but the update that authorizes the handover may come later. A replica trusts its own
    /// `group` in this way, so the certificates in its key file suffice.
    pub fn add_trusted_handover(&mut self, group: GroupId, certificate: Certificate) -> Result<bool, RecordError> {
        let record = Arc::new(RegistryRecord::Handover(group, certificate.clone()));
        match self.add_record(record.clone()) {
            Err(RecordError::UnauthorizedHandover(..)) => {
                let previous_members = self.registry.groups[group.to_index()].members.clone();
                Arc::make_mut(&mut self.trusted_handovers).push(TrustedHandover {
                    group,
                    previous_members,
                    certificate,
                });
                self.apply_record(&record);
                Ok(true)
            }
            result => result,
        }
    }

    fn apply_record(&mut self, record: &RegistryRecord) {
        Arc::make_mut(&mut self.registry).apply_record(record);
        self.position = self.registry.compute_position().into();
        let added_groups = &self.registry.groups[self.first_keys.len()..];
        Arc::make_mut(&mut self.first_keys).extend(added_groups.iter().map(|group| group.key));
    }

    /// Applies a record that [`Self::add_record`] has accepted at this position before, without verifying it again.
    pub fn restore_record(&mut self, record: Arc<RegistryRecord>) {
        self.apply_record(&record);
        let records = Arc::make_mut(&mut self.records);
        records.push(record.clone());
        let authorized = Arc::make_mut(&mut self.trusted_handovers).extract_if(.., |trusted| {
            authorizes_handover(&record, trusted.group, &trusted.previous_members, &trusted.certificate)
        });
        records.extend(authorized.map(|trusted| RegistryRecord::Handover(trusted.group, trusted.certificate).into()));
    }

    /// Adds the records and the trusted handovers of `other` that verify. Returns whether any was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let position = self.position.clone();
        for record in other.iter_missing(&position) {
            // Only the successors of a second record for one version or epoch fail here. The others remain valid.
            let _ = self.add_record(record.clone());
        }
        for trusted in other.trusted_handovers.iter() {
            if trusted.certificate.header.epoch >= self.position.get_epoch(trusted.group) {
                let _ = self.add_trusted_handover(trusted.group, trusted.certificate.clone());
            }
        }
        !Arc::ptr_eq(&self.position, &position)
    }
}
