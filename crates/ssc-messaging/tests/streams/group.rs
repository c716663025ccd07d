//! The replicated stream state of one group, with real certificates.

use std::sync::Arc;

use ssc_crypto::{ReplicaKeys, deal_cluster, sign_with_shares};
use ssc_messaging::{CertifiedStreams, InductionError, Slice, Streams};
use ssc_types::{Bytes, Certificate, GroupId, Header, MemoryState, Purpose, Registry, Timestamp};

pub struct TestGroup {
    pub id: GroupId,
    pub registry: Arc<Registry>,
    pub streams: Streams,
    pub state: MemoryState,
    pub certificate: Certificate,
    keys: Vec<ReplicaKeys>,
}

pub fn create_groups(group_sizes: &[usize]) -> Vec<TestGroup> {
    let (registry, keys) = deal_cluster(group_sizes, |replica| replica.to_string(), [1; 32]);
    let registry = Arc::new(registry);
    let create_group = |(index, keys)| {
        let (id, state) = (GroupId(index as u16), MemoryState::default());
        let streams = Streams::load(&registry, id, &state).unwrap();
        let certificate = Certificate { header: Header::default(), signature: Default::default() };
        TestGroup { id, registry: registry.clone(), streams, state, certificate, keys }
    };
    keys.into_iter().enumerate().map(create_group).collect()
}

impl TestGroup {
    pub fn certify_block(&mut self, time_ms: u64) {
        let stream_root = self.streams.finish_block(&mut self.state, Timestamp(time_ms)).unwrap().get_root();
        let height = self.certificate.header.height + 1;
        let header = Header {
            epoch: self.registry.get_scope(self.id).epoch,
            height,
            time: Timestamp(time_ms),
            stream_root,
            ..Header::default()
        };
        let statement = self.registry.get_scope(self.id).build_statement(Purpose::Header, &header.compute_digest());
        let signature = sign_with_shares(self.keys.iter().map(|keys| &keys.group_share), &statement);
        self.certificate = Certificate { header, signature };
    }

    /// Gives the group a new key, and returns the registry of its next epoch.
    pub fn hand_over(&mut self) -> Arc<Registry> {
        let mut registry = Registry::clone(&self.registry);
        let group = &mut registry.groups[self.id.to_index()];
        let (key, shares) = ssc_crypto::deal_group_key(self.keys.len(), [group.epoch as u8; 32]);
        (group.epoch, group.key) = (group.epoch + 1, key);
        self.keys.iter_mut().zip(shares).for_each(|(keys, share)| keys.group_share = share);
        registry.into()
    }

    pub fn build_slice(&self, destination: GroupId, start_index: u64, max_bytes: usize) -> Slice {
        let streams = CertifiedStreams::new(&self.registry, self.id, &self.certificate, self.streams.get_snapshot());
        streams
            .build_slice(&self.state, destination, start_index, max_bytes)
            .unwrap()
            .expect("the messages are stored")
            .0
    }

    pub fn has_valid_signature(&self, slice: &Slice) -> bool {
        slice
            .get_signed_statement(self.registry.cluster, self.id)
            .is_ok_and(|signed| ssc_crypto::verify_signature(&signed))
    }

    pub fn induct_slice(&mut self, slice: &Slice, time_ms: u64) -> Result<Vec<Bytes>, InductionError> {
        Ok(self.streams.induct_slice(&self.registry, slice, Timestamp(time_ms))?.into_iter().collect())
    }
}
