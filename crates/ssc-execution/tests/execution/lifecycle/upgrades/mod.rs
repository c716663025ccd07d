//! Upgrades between guests with constructed schemas.

mod arguments;
mod drains;
mod earlier_arguments;
mod guest;
mod held_requests;
mod hidden_data;
mod notation;
mod random;
mod review;
mod rules;
mod scans;
mod undeclared;

use serde_json::{Value, json};

use self::guest::Operation::{self, *};
use self::guest::{Invocation, build_act, build_described_guest, build_guest, build_script, build_trace};
use super::deployment_checks::assert_conflict;
use super::*;

const HOUR_MS: u32 = 3_600_000;
/// With [`build_scan_limits`], a step of a scan checks about 500 small entries.
const SCAN_BLOCK_FUEL: u64 = 10_000_000;

fn build_scan_limits() -> Limits {
    Limits { max_block_fuel: SCAN_BLOCK_FUEL, reclaim_delay_ms: 86_400_000, ..build_limits() }
}

/// A guest in group 0 of two, and a controlling guest in each group.
struct Fixture {
    cluster: Cluster,
    service: String,
    controllers: [String; 2],
    /// The first module of `service`, which has the version 0.
    first_module: Digest,
    last_version: u32,
}

impl Fixture {
    fn new(declarations: &str) -> Self {
        Self::with_module(build_guest(declarations, 0))
    }

    fn with_module(wasm: &'static [u8]) -> Self {
        let (mut cluster, controllers) = Cluster::with_module(build_scan_limits(), [0, 1], build_guest("", 0));
        let (service, first_module) = (cluster.find_name(0, "dev/guest"), cluster.upload_module(wasm));
        let callers = controllers.iter().map(|name| Caller::Service(name.parse().unwrap())).collect();
        cluster.call_command::<()>(
            &service,
            Command::Create { module: first_module, argument: Bytes::new(), controllers: callers },
        );
        Self { cluster, service, controllers, first_module, last_version: 0 }
    }

    /// Uploads the next version, and returns an upgrade to it without options.
    fn upload_version(&mut self, declarations: &str) -> Upgrade {
        self.last_version += 1;
        Upgrade::new(self.cluster.upload_module(build_guest(declarations, self.last_version)), Bytes::new())
    }

    fn submit_command(&mut self, command: Command) -> RequestId {
        self.cluster.submit_command(OWNER, &self.service, command)
    }

    fn run_command(&mut self, command: Command) -> RequestOutcome {
        self.cluster.run_command(&self.service, command)
    }

    /// Upgrades to the next version without options.
    fn run_upgrade(&mut self, declarations: &str) -> RequestOutcome {
        let upgrade = self.upload_version(declarations);
        self.run_command(Command::Upgrade(upgrade))
    }

    /// Returns to the first module.
    fn run_undo(&mut self) -> RequestOutcome {
        self.run_command(Command::Undo { upgrade: Upgrade::new(self.first_module, Bytes::new()), is_forced: false })
    }

    /// Imports `pages`, and returns the first outcome that is no reply, or else the last one.
    fn run_import(&mut self, (snapshot, pages): &(SnapshotDescription, Vec<Bytes>)) -> RequestOutcome {
        let plan = export::build_plan(snapshot, pages, true);
        let commands = (0..pages.len()).map(|index| export::build_page(&plan, pages, index));
        for command in [Command::StartImport(plan.clone())].into_iter().chain(commands) {
            match self.run_command(command) {
                RequestOutcome::Completed(CallOutcome::Replied(_)) => {}
                outcome => return outcome,
            }
        }
        self.run_command(export::build_finish(&plan))
    }

    /// Submits `upgrade`, and asserts that it is pending after its first block.
    #[track_caller]
    fn start_upgrade(&mut self, upgrade: &Upgrade) -> RequestId {
        let id = self.submit_command(Command::Upgrade(upgrade.clone()));
        self.cluster.run_rounds(1);
        assert_eq!(self.cluster.outcomes.get(&id), None);
        id
    }

    fn submit_script_to(&mut self, service: &str, operations: impl IntoIterator<Item = Operation>) -> RequestId {
        self.submit_invocation(service, build_script(operations))
    }

    fn submit_invocation(&mut self, service: &str, Invocation(method, argument): Invocation) -> RequestId {
        let action = Action::Update(MethodCall { argument, ..build_call(service, method, ()) });
        self.cluster.submit_action(self.cluster.route_name(service), Some(USER), action)
    }

    fn submit_script(&mut self, operations: impl IntoIterator<Item = Operation>) -> RequestId {
        self.submit_script_to(&self.service.clone(), operations)
    }

    #[track_caller]
    fn run_script(&mut self, operations: impl IntoIterator<Item = Operation>) {
        let id = self.submit_script(operations);
        self.cluster.wait_for_reply(id)
    }

    /// Lets the controller in `group` send one-way `calls` to the service.
    fn send_calls(&mut self, group: usize, calls: impl IntoIterator<Item = Invocation>) -> RequestId {
        let (controller, service) = (self.controllers[group].clone(), self.service.clone());
        self.submit_script_to(&controller, calls.into_iter().map(|call| Send(service.clone(), call)))
    }

    fn put_values(&mut self, keys: std::ops::Range<u32>, value: &Value) {
        Vec::from_iter(keys)
            .chunks(500)
            .for_each(|keys| self.run_script(keys.iter().map(|key| Put(*key, value.clone()))));
    }

    /// Returns the numbers of the executed [`Trace`] operations, each with the version of its module.
    fn read_trace(&mut self) -> Vec<(u32, u32)> {
        let id = self.cluster.submit_query(&self.service, "get_trace", ());
        let outcome = self.cluster.wait_for_outcome(id);
        let RequestOutcome::Completed(CallOutcome::Replied(trace)) = outcome else { panic!("no trace: {outcome:?}") };
        trace
            .as_chunks()
            .0
            .iter()
            .map(|entry| u64::from_le_bytes(*entry))
            .map(|entry| (entry as u32, (entry >> 32) as u32))
            .collect()
    }

    fn read_module(&mut self) -> Digest {
        self.cluster.describe_service(&self.service).module
    }

    fn skip_hour(&mut self) {
        self.cluster.time = self.cluster.time.add_ms(HOUR_MS.into());
    }

    /// Also checks that no record of a pending upgrade or a fence remains.
    fn finish_test(mut self) {
        self.skip_hour();
        self.cluster.drain_work();
        assert_eq!([0, 1].map(|group| self.cluster.count_keys(group, 0x5a..0x5b)), [0, 0]);
        assert_eq!([0, 1].map(|group| self.cluster.count_keys(group, 0x5f..0x60)), [0, 0]);
        self.cluster.finish_test();
    }
}

fn build_upgrade_call(upgrade: &Upgrade) -> Invocation {
    Invocation("__upgrade", upgrade.module.0.to_vec().into())
}

fn allow_break(upgrade: Upgrade) -> Upgrade {
    Upgrade { breaks_interface: true, ..upgrade }
}

#[track_caller]
fn assert_incompatible(outcome: RequestOutcome, expected: &str) {
    assert_eq!(expect_rejection(&outcome), RejectionReason::IncompatibleSchema, "{outcome:?}");
    assert!(format!("{outcome:?}").contains(expected), "{outcome:?} lacks {expected:?}");
}
