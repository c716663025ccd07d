//! The registry as replicated state.

use std::sync::Arc;

use ssc_crypto::{SigningKey, deal_cluster, sign_changes, sign_handover};
use ssc_execution::Payload;
use ssc_types::*;

use crate::harness::*;

pub fn build_payload(records: &[&RegistryRecord]) -> Payload {
    Payload { records: records.iter().map(|record| Arc::new((*record).clone())).collect(), ..Payload::default() }
}

pub fn sign_change(registry: &Registry, change: RegistryChange) -> RegistryRecord {
    sign_changes(registry, vec![change], &[SigningKey::from_seed(OPERATOR_SEED)])
}

impl Cluster {
    pub fn add_unstarted_group(&mut self) {
        let (other, _) = deal_cluster(&[1], |id| format!("added-{id}"), [4; 32]);
        let (Group { key, members, .. }, group) = (other.groups[0].clone(), GroupId(self.groups.len() as u16));
        let record = sign_change(&self.registry, RegistryChange::AddGroup { group, key, members });
        (0..self.groups.len()).for_each(|group| self.run_block(group, Some(build_payload(&[&record]))));
    }
}

#[test]
fn a_grant_applies_from_its_block_on_and_survives_restarts_and_rollbacks() {
    let mut cluster = Cluster::new(1, build_limits());
    let module = cluster.upload_module(TEST_SERVICE);
    let grant = || RegistryChange::SetNamespace { namespace: "shop".into(), keys: vec![OWNER] };
    let forged = sign_changes(&cluster.registry, vec![grant()], &[SigningKey::from_seed([1; 32])]);
    let record = sign_change(&cluster.registry, grant());

    let replica = &mut cluster.groups[0].replica;
    let parent = replica.executor.get_header().clone();
    replica.execute_block(cluster.time, Some(&build_payload(&[&record])));
    assert_eq!(replica.executor.get_registry().version, 2);
    replica.executor.roll_back(&parent).unwrap();
    assert_eq!(replica.executor.get_registry().version, 1);

    cluster.groups[0].payload = build_payload(&[&forged]);
    let id = cluster.submit_deploy("shop/cart", module, ());
    assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), RejectionReason::NotAuthorized);
    cluster.groups[0].payload = build_payload(&[&record, &record]);
    let id = cluster.submit_deploy("shop/cart", module, ());
    cluster.wait_for_reply::<()>(id);
    cluster.run_rounds(50);
    let id = cluster.submit_deploy("shop/till", module, ());
    cluster.wait_for_reply::<()>(id);
    assert_eq!(cluster.groups[0].replica.executor.get_history().get_records().len(), 1);
    cluster.finish_test();
}

#[test]
fn a_handover_ends_the_validity_of_the_old_key_for_slices() {
    let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.groups[1].is_down = true;
    cluster.submit_update(&caller, "append_to_all", ([&callee], 1));
    cluster.run_rounds(1);
    let (key, mut slices) = (PublicKey([5; 32]), cluster.pull_slices(GroupId(1)));
    let shares = [deal_cluster(&[1, 1], |id| id.to_string(), [3; 32]).1[0][0].group_share.clone()];
    let handover = sign_handover(&cluster.registry, GroupId(0), key, &shares);
    cluster.run_block(1, Some(build_payload(&[&handover])));
    assert_eq!(cluster.groups[1].replica.executor.get_registry().groups[0].epoch, 0, "no update has authorized it");
    let rotation = RegistryChange::ReplaceMembers { group: GroupId(0), epoch: 0, replacements: Vec::new() };
    let update = sign_change(&cluster.registry, rotation);
    cluster.run_block(1, Some(Payload { slices: slices.clone(), ..build_payload(&[&update, &handover]) }));
    assert_eq!(cluster.groups[1].statistics.inducted_message_count, 0);

    (slices[0].epoch, slices[0].key) = (1, key);
    cluster.run_block(1, Some(Payload { slices, ..Payload::default() }));
    assert_eq!(cluster.groups[1].statistics.inducted_message_count, 1);
    cluster.verify_replay(0);
}

#[test]
fn calls_to_a_group_with_a_pending_upgrade_are_refused_only_after_its_longest_pause() {
    for is_upgrading in [false, true] {
        let (mut cluster, [caller, callee]) = Cluster::with_services(build_limits(), [0, 1]);
        let (group, release) =
            (GroupId(1), Release { protocol_version: PROTOCOL_VERSION + 1, fingerprint: "0".into() });
        let mut changes = vec![RegistryChange::ChangeMembers(MemberChange::new(group, 0))];
        changes.extend(is_upgrading.then_some(RegistryChange::UpgradeGroup { group, epoch: 0, release }));
        let record = sign_changes(&cluster.registry, changes, &[SigningKey::from_seed(OPERATOR_SEED)]);
        cluster.run_block(0, Some(build_payload(&[&record])));
        cluster.groups[1].is_down = true;
        let mut is_refused_after = |delay_ms: u64| {
            cluster.run_rounds((delay_ms / BLOCK_INTERVAL_MS) as _);
            cluster.submit_update(&caller, "append_to_all", ([&callee], 1));
            cluster.run_rounds(1);
            cluster.groups[0].statistics.refused_call_count > 0
        };
        let delays_ms = [0, 2 * build_limits().acknowledgement_timeout_ms, MAX_UPGRADE_PAUSE_MS];
        assert_eq!(delays_ms.map(&mut is_refused_after), [false, !is_upgrading, true]);
    }
}
