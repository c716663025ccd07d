//! Deployment, the clock, paused groups and injected outcomes.

use std::cell::RefCell;
use std::rc::Rc;

use ssc_execution::Injection;
use ssc_sdk::codec::Destination;
use ssc_sdk::{CallError, Dynamic, Encode, PublicKey};
use ssc_types::{
    Action, CallOutcome, DiagnosticQuery, Digest, Domain, GroupId, Limits, LogPage, MethodName, ServiceName, Timestamp,
    codec,
};

use crate::groups::Groups;
use crate::outcome::{build_injection, encode_arguments, encode_value};
use crate::sender::Sender;
use crate::{Module, Response, TestService};

/// The key that owns the namespaces, and that sends every request unless [`TestService::with_caller`] sets another.
pub const DEVELOPER_KEY: PublicKey = PublicKey([0xde; 32]);
/// The block time of a new cluster: 2030-01-01 00:00:00 UTC.
pub const START_TIME_MS: u64 = 1_893_456_000_000;

/// A cluster in the memory of the test. Clones refer to the same cluster.
#[derive(Clone)]
pub struct TestCluster(Rc<RefCell<Groups>>);

#[track_caller]
pub(crate) fn parse_name<T: std::str::FromStr<Err: std::fmt::Display>>(name: &str) -> T {
    match name.parse() {
        Ok(name) => name,
        Err(error) => panic!("{error}"),
    }
}

impl TestCluster {
    /// Creates `group_count` groups, with the default limits and the namespace `dev`. A name belongs to the same group
    /// as in `ssc dev` with as many groups.
    #[track_caller]
    pub fn new(group_count: u16) -> Self {
        Self::with_settings(group_count, &["dev"], Limits::default())
    }

    /// Like [`Self::new`], with other `namespaces` and `limits`.
    #[track_caller]
    pub fn with_settings(group_count: u16, namespaces: &[&str], limits: Limits) -> Self {
        let (mut registry, keys) = ssc_crypto::deal_cluster(&vec![1; group_count.into()], |id| id.to_string(), [0; 32]);
        let owners = vec![ssc_types::PublicKey(DEVELOPER_KEY.0)];
        registry.namespaces.extend(namespaces.iter().map(|namespace| (namespace.to_string(), owners.clone())));
        registry.limits = limits;
        if let Err(error) = registry.validate() {
            panic!("invalid cluster: {error}");
        }
        Self(Rc::new(RefCell::new(Groups::new(registry, keys, Timestamp(START_TIME_MS)))))
    }

    /// Creates the service `name` or upgrades it, and panics if that fails. `arguments` is the tuple of the parameters
    /// of `init` or `post_upgrade`. The clock advances while the upgrade waits for suspended invocations.
    #[track_caller]
    pub fn deploy(&self, name: &str, module: &Module, arguments: impl Encode) -> TestService {
        match self.try_deploy(name, module, arguments) {
            Ok(service) => service,
            Err(error) => panic!("cannot deploy {name}: {error}"),
        }
    }

    /// Like [`Self::deploy`], but returns the error.
    #[track_caller]
    pub fn try_deploy(&self, name: &str, module: &Module, arguments: impl Encode) -> Result<TestService, CallError> {
        let argument = encode_arguments(&arguments).into();
        self.run_deployment(name, module, |service, module| Action::Deploy { service, module, argument })
    }

    /// Like [`Self::try_deploy`], with the effect of `ssc deploy --force`.
    #[track_caller]
    pub fn force_deploy(&self, name: &str, module: &Module, arguments: impl Encode) -> Result<TestService, CallError> {
        let argument = encode_arguments(&arguments).into();
        self.run_deployment(name, module, |service, module| {
            let upgrade = ssc_types::Upgrade { breaks_interface: true, ..ssc_types::Upgrade::new(module, argument) };
            Action::Manage { service, command: upgrade.into_command(true) }
        })
    }

    #[track_caller]
    fn run_deployment(
        &self,
        name: &str,
        module: &Module,
        build_action: impl FnOnce(ssc_types::ServiceName, Digest) -> Action,
    ) -> Result<TestService, CallError> {
        self.run_as_developer(name, Action::UploadModule(module.0.clone())).get_outcome()?;
        let action = build_action(parse_name(name), Digest::hash_parts(Domain::Module, &[&module.0]));
        let (response, end_time_ms) =
            (self.run_as_developer(name, action), self.get_time_ms() + 2 * ssc_types::DEFAULT_DRAIN_TIMEOUT_MS);
        self.0.borrow_mut().advance_time(Timestamp(end_time_ms), || response.is_pending());
        response.get_outcome()?;
        Ok(self.connect(name))
    }

    /// Deletes the service `name`, and panics if that fails.
    #[track_caller]
    pub fn delete(&self, name: &str) {
        self.run_as_developer(name, Action::Delete(parse_name(name))).get_reply();
    }

    /// Like [`Self::delete`], even if the service has queued calls, timers or suspended invocations.
    #[track_caller]
    pub fn force_delete(&self, name: &str) {
        let action = Action::Manage { service: parse_name(name), command: ssc_types::Command::ForceDelete };
        self.run_as_developer(name, action).get_reply();
    }

    /// Returns a connection to the service `name`, which need not exist.
    #[track_caller]
    pub fn connect(&self, name: &str) -> TestService {
        TestService::new(self.clone(), parse_name(name))
    }

    /// Returns the lines that `ssc logs` would show for the service `name`. The test also prints them as they appear.
    #[track_caller]
    pub fn list_log_lines(&self, name: &str) -> Vec<String> {
        let query = DiagnosticQuery::Log { service: parse_name(name), start_index: 0 };
        match self.run_as_developer(name, Action::Diagnose(query)).get_raw_outcome() {
            CallOutcome::Replied(reply) => {
                let page: LogPage = codec::decode(&reply).expect("the reply is a page of the log");
                page.entries.into_iter().map(|entry| entry.text).collect()
            }
            outcome => panic!("cannot read the log of {name}: {outcome:?}"),
        }
    }

    /// Returns the block time in milliseconds since the Unix epoch.
    pub fn get_time_ms(&self) -> u64 {
        self.0.borrow().time.0
    }

    /// Moves the clock. Each timer, sleep and timeout on the way runs at its due time.
    pub fn advance_time_ms(&self, duration_ms: u64) {
        let end_time = self.0.borrow().time.add_ms(duration_ms);
        self.0.borrow_mut().advance_time(end_time, || true);
    }

    /// Returns the group to which `name` belongs.
    #[track_caller]
    pub fn get_group(&self, name: &str) -> GroupId {
        self.0.borrow().registry.route_service(&parse_name(name))
    }

    /// Returns a name that consists of `prefix` and a number, and belongs to `group`.
    #[track_caller]
    pub fn find_name(&self, prefix: &str, group: GroupId) -> String {
        self.0.borrow_mut().get_group_mut(group);
        let mut names = (0u64..).map(|index| format!("{prefix}{index}"));
        names.find(|name| self.get_group(name) == group).expect("every group has names")
    }

    /// Stops `group` as if it had lost its quorum. Requests and calls to it wait. Once a call has waited for
    /// `acknowledgement_timeout_ms`, its group refuses further ones.
    #[track_caller]
    pub fn pause_group(&self, group: GroupId) {
        self.0.borrow_mut().get_group_mut(group).is_paused = true;
    }

    /// Reverses [`Self::pause_group`], and runs all that has waited.
    #[track_caller]
    pub fn resume_group(&self, group: GroupId) {
        let mut groups = self.0.borrow_mut();
        groups.get_group_mut(group).is_paused = false;
        groups.run_until_idle();
    }

    /// Makes the next call from a service to `method` of `callee` end with `error`. The callee runs if and only if
    /// [`CallError::may_have_committed`] is true. It need not exist.
    #[track_caller]
    pub fn inject_error(&self, callee: &str, method: &str, error: CallError) {
        match build_injection(&error) {
            Ok(injection) => self.add_injection(parse_name(callee), parse_name(method), injection),
            Err(cause) => panic!("the platform never reports {error:?}: {cause}"),
        }
    }

    /// Makes the next call from a service to `method` of `callee` return `reply` without running. The callee need not
    /// exist.
    #[track_caller]
    pub fn inject_reply(&self, callee: &str, method: &str, reply: impl Encode) {
        let outcome = CallOutcome::Replied(encode_value(&reply, Destination::Reply).into());
        self.add_injection(parse_name(callee), parse_name(method), Injection::Respond(outcome));
    }

    fn add_injection(&self, callee: ServiceName, method: MethodName, injection: Injection) {
        self.0.borrow().injections.push_injection(callee, method, injection);
    }

    #[track_caller]
    pub(crate) fn run_as_developer(&self, name: &str, action: Action) -> Response<Dynamic> {
        self.run_request(&parse_name(name), Sender::DEVELOPER, action)
    }

    pub(crate) fn run_request<T>(&self, service: &ServiceName, sender: Sender, action: Action) -> Response<T> {
        let mut groups = self.0.borrow_mut();
        let group = groups.registry.route_service(service);
        Response::new(service.clone(), groups.run_request(group, sender, action))
    }
}
