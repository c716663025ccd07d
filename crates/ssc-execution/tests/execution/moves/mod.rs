//! Moves of services and slots between groups.

mod clocks;
mod fence_model;
mod limits;
mod module_loads;
mod queues;
mod random;
mod refusals;
mod repairs;
mod retirement;
mod rollbacks;
mod route_pages;
mod state;

use std::ops::ControlFlow;

use ssc_types::*;

use crate::harness::*;

pub const SERVICE_MOVING: RequestOutcome = RequestOutcome::Unknown(UnknownReason::ServiceMoving);

pub fn get_operator() -> PublicKey {
    ssc_crypto::SigningKey::from_seed(OPERATOR_SEED).get_public_key()
}

pub fn build_order(scope: MoveScope, destination: u16) -> MoveOrder {
    MoveOrder { scope, destination: GroupId(destination), max_bytes_per_second: DEFAULT_MOVE_BYTES_PER_SECOND }
}

pub fn build_scope(service: &str) -> MoveScope {
    MoveScope::Service(service.parse().unwrap())
}

#[track_caller]
pub fn expect_failed_move(cluster: &mut Cluster, status: &MoveStatus, expected_text: &str) {
    let phase = cluster.wait_for_move(status, MoveStatus::has_ended).phase;
    assert!(matches!(&phase, MovePhase::Failed(cause) if cause.contains(expected_text)), "{phase:?}");
}

impl Cluster {
    fn run_as_operator(&mut self, group: GroupId, action: Action) -> RequestOutcome {
        let id = self.submit_action(group, Some(get_operator()), action);
        self.wait_for_outcome(id)
    }

    pub fn start_move(&mut self, source: GroupId, order: MoveOrder) -> MoveStatus {
        decode_reply::<()>(&self.run_as_operator(order.destination, Action::PermitMove(order.scope.clone())));
        decode_reply(&self.run_as_operator(source, Action::StartMove(order)))
    }

    pub fn describe_move(&mut self, status: &MoveStatus) -> MoveStatus {
        let outcome = self.run_as_operator(status.source, Action::Inspect(Inspection::DescribeMove(status.id)));
        decode_reply::<Option<_>>(&outcome).unwrap()
    }

    pub fn wait_for_move(&mut self, status: &MoveStatus, is_reached: impl Fn(&MoveStatus) -> bool) -> MoveStatus {
        let found = (0..5000).map(|_| self.describe_move(status)).find(is_reached);
        found.unwrap_or_else(|| panic!("the move is stuck: {:?}", self.describe_move(status)))
    }

    /// Runs rounds until the source has certified the handoff of `service`, which the destination has yet to pull.
    pub fn wait_for_handoff(&mut self, service: &str) {
        let is_handed_off = (0..5000).any(|_| {
            self.run_rounds(1);
            self.find_host(service).is_none()
        });
        assert!(is_handed_off, "service {service} was not handed off");
    }

    #[track_caller]
    pub fn move_service(&mut self, service: &str, destination: u16) {
        let status = self.start_move(self.route_name(service), build_order(build_scope(service), destination));
        assert_eq!(self.wait_for_move(&status, MoveStatus::has_ended).phase, MovePhase::Finished);
        assert_eq!(self.route_name(service), GroupId(destination));
    }

    pub fn describe_moved_service(&mut self, service: &str) -> ServiceDescription {
        let action = Action::Inspect(Inspection::DescribeService(service.parse().unwrap()));
        let id = self.submit_action(self.route_name(service), Some(OWNER), action);
        self.wait_for_reply(id)
    }

    fn list_group_modules(&mut self, group: GroupId) -> Vec<ModuleDescription> {
        let id = self.submit_action(group, Some(OWNER), Action::Inspect(Inspection::ListModules(None)));
        self.wait_for_reply(id)
    }

    pub fn count_keys(&self, group: usize, tables: std::ops::Range<u8>) -> usize {
        let (tree, mut count) = (self.groups[group].replica.executor.get_tree(), 0);
        let mut count_key = |_: &[u8], _: &[u8]| {
            count += 1;
            ControlFlow::Continue(())
        };
        tree.scan(&[tables.start], &[tables.end], Direction::Forward, &mut count_key).unwrap();
        count
    }

    /// Deletes `services`, which must be all, and checks that only modules still count and no move has left a record.
    fn finish_move_test(mut self, services: &[String]) {
        for service in services {
            let id = self.submit_delete(service);
            self.wait_for_reply::<()>(id);
        }
        self.drain_work();
        for index in 0..self.groups.len() {
            for tables in
                [0x0b..0x0e, 0x40..0x43, 0x44..0x4a, 0x4b..0x51, 0x57..0x59, 0x61..0x65, 0x66..0x67, 0x68..0x6b]
            {
                assert_eq!(self.count_keys(index, tables.clone()), 0, "group {index} has keys in {tables:x?}");
            }
            let modules = self.list_group_modules(GroupId(index as u16));
            assert!(modules.iter().all(|module| module.reference_count == 0), "{modules:?}");
            assert_eq!(
                self.groups[index].statistics.storage_bytes,
                modules.iter().map(|module| module.bytes).sum::<u64>()
            );
        }
        self.verify_replay(0);
    }
}
