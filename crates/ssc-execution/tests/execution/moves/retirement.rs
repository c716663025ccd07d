//! What outlives a retired group.

use super::*;
use crate::registry::{build_payload, sign_change};

impl Cluster {
    /// Orders `change` in all groups that are up.
    fn order_change(&mut self, change: RegistryChange) {
        let record = sign_change(&self.registry, change);
        for group in 0..self.groups.len() {
            if !self.groups[group].is_down {
                self.run_block(group, Some(build_payload(&[&record])));
            }
        }
        self.registry = self.groups[0].replica.executor.get_registry().clone();
        self.run_rounds(20);
    }
}

#[test]
fn group_that_is_added_after_a_retirement_accepts_the_calls_of_a_service_that_has_left_the_retired_one() {
    let (mut cluster, [callee, _, caller]) = Cluster::with_services(build_limits(), [0, 1, 2]);
    let group = GroupId(2);
    cluster.move_service(&caller, 1);
    cluster.order_change(RegistryChange::CloseGroup { group, successor: GroupId(0) });
    let (first, last) = (cluster.registry.groups[2].first_slot, Slot::MAX);
    let status = cluster.start_move(group, build_order(MoveScope::Slots { first, last }, 1));
    assert_eq!(cluster.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
    cluster.run_rounds(50);
    cluster.groups[2].is_down = true;
    let retirement = Retirement { max_request_expiry: cluster.time, destinations: [GroupId(1)].into() };
    cluster.order_change(RegistryChange::RetireGroup { group, epoch: 0, retirement: retirement.clone() });

    let (other, _) = ssc_crypto::deal_cluster(&[1], |id| format!("added-{id}"), [4; 32]);
    let Group { key, members, .. } = other.groups[0].clone();
    let record = sign_change(&cluster.registry, RegistryChange::AddGroup { group: GroupId(3), key, members });
    (0..2).for_each(|group| cluster.run_block(group, Some(build_payload(&[&record]))));
    cluster.start_added_group();
    cluster.move_service(&callee, 3);
    assert_eq!(cluster.call_update::<Result<u32, ssc_sdk::CallError>>(&caller, "count_hops", ([&callee],)), Ok(1));

    // The harness signs no certificate, so the added group must refuse the pages that the successor forwards.
    let published_groups = [0, 3].map(|observer| cluster.find_published_group(GroupId(observer), group, &caller));
    assert_eq!(published_groups, [Some(GroupId(1)), None]);
    let status = cluster.run_as_operator(GroupId(3), Action::Inspect(Inspection::DescribeRetirement(group)));
    assert_eq!(decode_reply::<RetirementStatus>(&status), RetirementStatus::Drained(retirement));
}

#[test]
fn retirement_of_a_group_that_has_never_started_is_stored() {
    let (mut cluster, [service, _]) = Cluster::with_services(build_limits(), [0, 1]);
    let group = GroupId(2);
    cluster.add_unstarted_group();
    cluster.move_service(&service, 1);
    cluster.registry = cluster.groups[0].replica.executor.get_registry().clone();
    cluster.order_change(RegistryChange::CloseGroup { group, successor: GroupId(0) });
    cluster.order_change(RegistryChange::RetireGroup { group, epoch: 0, retirement: Retirement::default() });
    assert!(cluster.registry.is_retired(group));
    // The harness compares the state in memory with the stored one.
    (0..*STATE_CHECK_INTERVAL).for_each(|_| cluster.run_block(0, Some(build_payload(&[]))));
}

#[test]
fn retired_group_has_no_share_of_the_call_credits() {
    let (mut cluster, [caller, callee]) =
        Cluster::with_services(Limits { callee_credit_count: 240, ..build_limits() }, [0, 1]);
    let count_credits = |cluster: &mut Cluster| cluster.call_update::<u32>(&caller, "get_credit", (&callee,));
    assert_eq!(count_credits(&mut cluster), 96);
    let group = GroupId(2);
    cluster.add_unstarted_group();
    cluster.registry = cluster.groups[0].replica.executor.get_registry().clone();
    cluster.order_change(RegistryChange::CloseGroup { group, successor: GroupId(0) });
    assert_eq!(count_credits(&mut cluster), 64);
    cluster.order_change(RegistryChange::RetireGroup { group, epoch: 0, retirement: Retirement::default() });
    assert_eq!(count_credits(&mut cluster), 96);
    // The harness compares the state in memory with the stored one.
    (0..*STATE_CHECK_INTERVAL).for_each(|_| cluster.run_block(0, Some(build_payload(&[]))));
}
