//! Controllers, pauses, creation by services and the deletion of modules.

pub mod continuation;
mod deployment_checks;
pub mod erasure;
mod error_reports;
pub mod export;
mod named_timers;
pub mod scheduled_timers;
mod upgrades;

use serde::de::DeserializeOwned;
use ssc_sdk::{CallError, ModuleDigest};
use ssc_types::*;

use crate::harness::*;
use crate::registry::{build_payload, sign_change};

const NOTEBOOK_V1: &[u8] = include_bytes!("../../../../../examples/modules/notebook-v1.wasm");
const NOTEBOOK_V2: &[u8] = include_bytes!("../../../../../examples/modules/notebook-v2.wasm");
const ORDERS_V1: &[u8] = include_bytes!("../../../../../examples/modules/orders-v1.wasm");

impl Cluster {
    pub fn submit_command(&mut self, sender: PublicKey, service: &str, command: Command) -> RequestId {
        let action = Action::Manage { service: service.parse().unwrap(), command };
        self.submit_action(self.route_name(service), Some(sender), action)
    }

    pub fn run_command(&mut self, service: &str, command: Command) -> RequestOutcome {
        let id = self.submit_command(OWNER, service, command);
        self.wait_for_outcome(id)
    }

    #[track_caller]
    pub fn call_command<T: DeserializeOwned>(&mut self, service: &str, command: Command) -> T {
        decode_reply(&self.run_command(service, command))
    }

    fn run_deploy(&mut self, service: &str, module: Digest) -> RequestOutcome {
        let id = self.submit_deploy(service, module, ());
        self.wait_for_outcome(id)
    }

    #[track_caller]
    fn force_deploy(&mut self, service: &str, module: Digest) {
        let id = self.submit_forced_deploy(service, module, ());
        self.wait_for_reply::<serde::de::IgnoredAny>(id);
    }

    fn run_inspection(&mut self, sender: PublicKey, inspection: Inspection) -> RequestOutcome {
        let group = inspection.get_service().map_or(GroupId(0), |name| self.route_name(name.as_str()));
        let id = self.submit_action(group, Some(sender), Action::Inspect(inspection));
        self.wait_for_outcome(id)
    }

    #[track_caller]
    fn describe_service(&mut self, service: &str) -> ServiceDescription {
        decode_reply(&self.run_inspection(OWNER, Inspection::DescribeService(service.parse().unwrap())))
    }

    /// Returns the modules of group 0 after `duration_ms` with one block per round.
    fn list_modules_after(&mut self, duration_ms: u64) -> Vec<Digest> {
        for _ in 0..duration_ms / BLOCK_INTERVAL_MS {
            self.run_inspection(OWNER, Inspection::ListModules(None));
        }
        let modules: Vec<ModuleDescription> = decode_reply(&self.run_inspection(OWNER, Inspection::ListModules(None)));
        modules.into_iter().map(|description| description.module).collect()
    }
}

fn build_upgrade(module: Digest, expected_module: Option<Digest>) -> Command {
    Command::Upgrade(Upgrade { expected_module, ..Upgrade::new(module, Bytes::new()) })
}

#[test]
fn controller_manages_only_its_service_and_only_until_it_is_revoked() {
    let (mut cluster, [service, other]) = Cluster::with_services(build_limits(), [0, 0]);
    let set_controller = |is_controller| Command::SetController { controller: Caller::User(USER), is_controller };
    let list_names = |cluster: &mut Cluster| {
        let inspection = Inspection::ListServices { prefix: "dev/".into(), start: None };
        let page: ServicePage = decode_reply(&cluster.run_inspection(USER, inspection));
        Vec::from_iter(page.services.iter().map(|service| service.name.to_string()))
    };
    assert_eq!(list_names(&mut cluster), [""; 0]);
    cluster.call_command::<()>(&service, set_controller(true));
    assert_eq!(list_names(&mut cluster), [&*service]);
    let module = Digest::hash_parts(Domain::Module, &[NOTEBOOK_V1]);
    let upgrade = Upgrade { breaks_interface: true, ..Upgrade::new(module, Bytes::new()) };
    for command in [Command::UploadModule(NOTEBOOK_V1.into()), Command::ForceDeploy(upgrade), Command::Pause] {
        let id = cluster.submit_command(USER, &other, command.clone());
        assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), RejectionReason::NotAuthorized);
        let id = cluster.submit_command(USER, &service, command);
        cluster.wait_for_reply::<()>(id);
    }
    let outcome = cluster.run_inspection(USER, Inspection::DescribeService(other.parse().unwrap()));
    assert_eq!(expect_rejection(&outcome), RejectionReason::NotAuthorized);

    cluster.submit_command(OWNER, &service, set_controller(false));
    let same_block = cluster.submit_command(USER, &service, Command::Resume);
    assert_eq!(expect_rejection(&cluster.wait_for_outcome(same_block)), RejectionReason::NotAuthorized);
    cluster.call_command::<()>(&service, Command::Resume);
    cluster.finish_test();
}

#[test]
fn controllers_end_with_the_grant_of_the_owner_that_added_them() {
    let (mut cluster, [service]) = Cluster::with_services(build_limits(), [0]);
    let [other_owner, kept, indirect] = [5, 6, 7].map(|byte| PublicKey([byte; 32]));
    let set_owners = |cluster: &mut Cluster, keys| {
        let change = RegistryChange::SetNamespace { namespace: "dev".into(), keys };
        let record = sign_change(cluster.groups[0].replica.executor.get_registry(), change);
        cluster.run_block(0, Some(build_payload(&[&record])));
    };
    set_owners(&mut cluster, vec![OWNER, other_owner]);
    for (sender, key) in [(OWNER, kept), (other_owner, other_owner), (other_owner, USER), (USER, indirect)] {
        let command = Command::SetController { controller: Caller::User(key), is_controller: true };
        let id = cluster.submit_command(sender, &service, command);
        cluster.wait_for_reply::<()>(id);
    }
    set_owners(&mut cluster, vec![OWNER]);
    for key in [other_owner, USER, indirect] {
        let id = cluster.submit_command(key, &service, Command::Pause);
        assert_eq!(expect_rejection(&cluster.wait_for_outcome(id)), RejectionReason::NotAuthorized);
        let inspection = Inspection::ListServices { prefix: "dev/".into(), start: None };
        assert!(decode_reply::<ServicePage>(&cluster.run_inspection(key, inspection)).services.is_empty());
    }
    assert_eq!(cluster.describe_service(&service).controllers, [Caller::User(kept)]);
    cluster.finish_test();
}

#[test]
fn listing_returns_each_name_under_the_prefix_once() {
    let mut cluster = Cluster::new(1, build_limits());
    let mut names = Vec::from_iter((0..600).map(|index| format!("dev/a/{index:03}")));
    cluster.deploy_services(&[&names[..], &["dev/a".into(), "dev/b/0".into()]].concat(), NOTEBOOK_V1, ());
    cluster.submit_delete(&names.remove(7));
    let (mut listed, mut start) = (Vec::new(), None);
    while listed.is_empty() || start.is_some() {
        let inspection = Inspection::ListServices { prefix: "dev/a/".into(), start };
        let page: ServicePage = decode_reply(&cluster.run_inspection(OWNER, inspection));
        listed.extend(page.services.iter().map(|service| service.name.to_string()));
        start = page.next;
    }
    assert_eq!(listed, names);
    cluster.finish_test();
}

#[test]
fn operator_lists_exactly_the_services_whose_grants_lapse_with_an_owner() {
    let mut cluster = Cluster::new(1, build_limits());
    let names = Vec::from_iter((0..600).map(|index| format!("dev/a/{index:03}")));
    cluster.deploy_services(&names, NOTEBOOK_V1, ());
    let expected_names = [0, 255, 256, 599].map(|index| &*names[index]);
    let commands = [
        Command::SetController { controller: Caller::User(USER), is_controller: true },
        Command::SetWorker { endpoint: "cards".parse().unwrap(), key: USER, is_worker: true },
    ];
    for (name, command) in expected_names.iter().zip(commands.iter().cycle()) {
        cluster.call_command::<()>(name, command.clone());
    }
    for (namespace, owner, expected) in [("dev", OWNER, &expected_names[..]), ("dev", USER, &[]), ("de", OWNER, &[])] {
        let build_inspection = |start| Inspection::ListGrants { namespace: namespace.into(), owner, start };
        let outcome = cluster.run_inspection(USER, build_inspection(None));
        assert_eq!(expect_rejection(&outcome), RejectionReason::NotAuthorized);
        let (mut listed_names, mut start) = (Vec::new(), None);
        loop {
            let outcome = cluster.run_inspection(crate::moves::get_operator(), build_inspection(start));
            let page: ServicePage<ServiceName> = decode_reply(&outcome);
            listed_names.extend(page.services.iter().map(ServiceName::to_string));
            start = page.next;
            if start.is_none() {
                break;
            }
        }
        assert_eq!(listed_names, expected, "namespace = {namespace}");
    }
    cluster.finish_test();
}

#[test]
fn listing_of_grants_skips_a_service_that_its_block_has_deleted() {
    let mut cluster = Cluster::new(1, build_limits());
    let names = ["dev/deleted", "dev/kept"].map(String::from);
    cluster.deploy_services(&names, NOTEBOOK_V1, ());
    for name in &names {
        cluster
            .call_command::<()>(name, Command::SetController { controller: Caller::User(USER), is_controller: true });
    }
    cluster.submit_delete(&names[0]);
    let inspection = Inspection::ListGrants { namespace: "dev".into(), owner: OWNER, start: None };
    let page: ServicePage<ServiceName> =
        decode_reply(&cluster.run_inspection(crate::moves::get_operator(), inspection));
    assert_eq!(page.services, [names[1].parse().unwrap()]);
    cluster.finish_test();
}

#[test]
fn listing_neither_names_nor_visits_the_services_of_other_keys() {
    let mut cluster = Cluster::new(1, build_limits());
    let names = Vec::from_iter((0..600).map(|index| format!("dev/a/{index:03}")));
    cluster.deploy_services(&names, NOTEBOOK_V1, ());
    let list_page = |cluster: &mut Cluster, start: Option<&str>| {
        let inspection = Inspection::ListServices { prefix: "".into(), start: start.map(|name| name.parse().unwrap()) };
        let page: ServicePage = decode_reply(&cluster.run_inspection(USER, inspection));
        (Vec::from_iter(page.services.iter().map(|service| service.name.to_string())), page.next)
    };
    assert_eq!(list_page(&mut cluster, None), (vec![], None));
    assert!(cluster.groups[0].statistics.query_fuel_used < 20_000);

    let set_controller = |is_controller| Command::SetController { controller: Caller::User(USER), is_controller };
    names.iter().step_by(2).for_each(|name| _ = cluster.submit_command(OWNER, name, set_controller(true)));
    cluster.submit_command(OWNER, &names[512], set_controller(false));
    cluster.submit_delete(&names[514]);
    cluster.deploy_services(&names[514..515], NOTEBOOK_V1, ());
    let (first_names, next) = list_page(&mut cluster, None);
    assert_eq!((first_names.len(), next.unwrap().as_str()), (256, &*names[516]));
    assert_eq!(list_page(&mut cluster, Some(&names[595])), (vec![names[596].clone(), names[598].clone()], None));
    cluster.finish_test();
}

#[test]
fn pause_holds_calls_in_order_and_refuses_further_ones_at_the_sender() {
    let limits = Limits { callee_credit_count: 100, ..build_limits() };
    let (mut cluster, [remote, service, local]) = Cluster::with_services(limits, [0, 1, 1]);
    let sleeper = cluster.submit_update(&service, "append_after_sleep", ("started", 100));
    cluster.submit_update(&service, "set_timers", (100, false));
    cluster.call_command::<()>(&service, Command::Pause);
    assert_eq!(expect_rejection(&cluster.run_update(&service, "append", ("x",))), RejectionReason::ServicePaused);
    let remote_calls = cluster.submit_update(&remote, "append_to_all", ([&service], 50));
    let local_call = cluster.submit_update(&local, "append_before", (&service, u64::MAX >> 1));
    assert_eq!(cluster.wait_for_reply::<u64>(sleeper), 1, "a started invocation finishes");
    cluster.run_rounds(400);
    assert_eq!(cluster.groups[1].replica.executor.get_next_work_time(), None, "waiting calls cause no blocks");
    assert_eq!(cluster.groups[1].statistics.backlogged_service_count, 0);
    assert_eq!(expect_rejection(&cluster.run_update(&service, "append", ("x",))), RejectionReason::ServicePaused);
    assert_eq!(cluster.list_lines(&service), ["started"]);
    let description = cluster.describe_service(&service);
    assert_eq!((description.is_paused, description.queued_call_count, description.timer_count), (true, 41, 2));
    let other_call: Result<u64, CallError> = cluster.call_update(&remote, "append_before", (&local, u64::MAX >> 1));
    assert_eq!(other_call, Ok(1), "other callees keep their credit");

    cluster.call_command::<()>(&service, Command::Resume);
    let results: Vec<Result<u64, CallError>> = cluster.wait_for_reply(remote_calls);
    assert!(results[..40].iter().all(Result::is_ok), "{results:?}");
    assert!(results[40..].iter().all(|result| *result == Err(ssc_sdk::Refusal::NoCredit.into())), "{results:?}");
    assert!(cluster.wait_for_reply::<Result<u64, CallError>>(local_call).is_ok());
    let lines = cluster.list_lines(&service);
    assert!(lines.iter().filter_map(|line| line.parse::<u32>().ok()).eq(0..40), "{lines:?}");
    assert!(lines.contains(&"timer".to_owned()));
    cluster.finish_test();
}

#[test]
fn deleting_a_paused_service_rejects_its_waiting_calls() {
    let (mut cluster, [caller, service]) = Cluster::with_services(build_limits(), [0, 1]);
    cluster.call_command::<()>(&service, Command::Pause);
    let call = cluster.submit_update(&caller, "append_before", (&service, u64::MAX >> 1));
    cluster.run_rounds(10);
    cluster.submit_delete(&service);
    assert!(matches!(cluster.wait_for_reply(call), Err::<u64, _>(CallError::Rejected(_))));
    cluster.finish_test();
}

#[test]
fn service_manages_the_services_that_it_creates_in_any_group() {
    let mut cluster = Cluster::new(2, build_limits());
    let [factory, unrelated] = ["dev/factory", "dev/stranger"].map(String::from);
    cluster.deploy_services(&[factory.clone(), unrelated.clone()], NOTEBOOK_V1, ());
    let [old, new] = [NOTEBOOK_V1, NOTEBOOK_V2].map(|wasm| ModuleDigest(cluster.upload_module(wasm).0));
    for child in [0, 1].map(|group| cluster.find_name(group, &factory)) {
        let mut run = |caller: &str, method, module| {
            let result: Result<(), CallError> = match module {
                Some(module) => cluster.call_update(caller, method, (&child, module)),
                None => cluster.call_update(caller, method, (&child,)),
            };
            result.map_err(|error| error.to_string())
        };
        assert!(run(&unrelated, "create_notebook", Some(old)).unwrap_err().contains("no controller"));
        assert!(run(&factory, "create_notebook", Some(ModuleDigest([0; 32]))).unwrap_err().contains("no module"));
        assert_eq!(run(&factory, "create_notebook", Some(old)), Ok(()));
        assert!(run(&factory, "create_notebook", Some(old)).unwrap_err().contains("already exists"));
        assert!(run(&unrelated, "delete_notebook", None).unwrap_err().contains("no controller"));
        assert_eq!(run(&factory, "upgrade_notebook", Some(new)), Ok(()));
        assert_eq!(cluster.describe_service(&child).module, Digest(new.0));
        assert_eq!(cluster.call_update::<Result<(), CallError>>(&factory, "delete_notebook", (&child,)), Ok(()));
        assert_eq!(expect_rejection(&cluster.run_update(&child, "add_tag", (0, ""))), RejectionReason::NoSuchService);
    }
    let sibling: Result<(), CallError> = cluster.call_update(&factory, "create_notebook", ("dev/factory2", old));
    assert!(matches!(sibling, Err(CallError::Rejected(_))), "{sibling:?}");
    cluster.finish_test();
}

#[test]
fn module_is_deleted_once_no_service_undo_continuation_or_pin_needs_it() {
    let mut cluster = Cluster::new(1, Limits { reclaim_delay_ms: 200, ..build_limits() });
    let sort_digests =
        |digests: &[Digest]| Vec::from_iter(std::collections::BTreeSet::from_iter(digests.iter().copied()));
    let [first, second, third] = [0, 1, 2].map(|version| cluster.upload_module(copy_module(TEST_SERVICE, version)));
    decode_reply::<()>(&cluster.run_deploy("dev/a", first));
    let sleeper = cluster.submit_update("dev/a", "append_after_sleep", ("first module", 2000));
    for module in [second, third] {
        cluster.force_deploy("dev/a", module);
    }
    assert_eq!(
        expect_rejection(&cluster.run_command("dev/a", build_upgrade(first, Some(second)))),
        RejectionReason::Conflict
    );
    assert_eq!(cluster.list_modules_after(1000), sort_digests(&[first, second, third]));
    assert_eq!(cluster.wait_for_reply::<u64>(sleeper), 3);
    assert_eq!(cluster.list_modules_after(500), sort_digests(&[second, third]));
    assert_eq!(expect_rejection(&cluster.run_deploy("dev/b", first)), RejectionReason::NoSuchModule);

    let set_pin = |cluster: &mut Cluster, sender, namespace: &str, is_pinned| {
        let action = Action::PinModule { module: third, namespace: namespace.into(), is_pinned };
        let id = cluster.submit_action(GroupId(0), Some(sender), action);
        cluster.wait_for_outcome(id)
    };
    decode_reply::<()>(&set_pin(&mut cluster, OWNER, "dev", true));
    decode_reply::<()>(&set_pin(&mut cluster, OWNER, "beryl", false));
    assert_eq!(expect_rejection(&set_pin(&mut cluster, USER, "dev", false)), RejectionReason::NotAuthorized);
    cluster.submit_delete("dev/a");
    assert_eq!(cluster.list_modules_after(500), [third]);
    decode_reply::<()>(&set_pin(&mut cluster, OWNER, "dev", false));
    assert_eq!(cluster.list_modules_after(500), []);
    assert_eq!(cluster.groups[0].statistics.storage_bytes, 0);
    cluster.deploy_services(&["dev/a".into()], TEST_SERVICE, ());
    cluster.finish_test();
}

#[test]
fn module_is_usable_only_in_the_namespaces_that_have_uploaded_or_run_it() {
    let mut cluster = Cluster::new(2, build_limits());
    let service = cluster.find_name(1, "dev/private");
    let module = Digest::hash_parts(Domain::Module, &[TEST_SERVICE]);
    let upload = cluster.submit_action(GroupId(1), Some(OWNER), Action::UploadModule(TEST_SERVICE.into()));
    cluster.wait_for_reply::<()>(upload);
    decode_reply::<()>(&cluster.run_deploy(&service, module));
    cluster.move_service(&service, 0);
    let change = RegistryChange::SetNamespace { namespace: "shop".into(), keys: vec![USER] };
    let record = sign_change(cluster.groups[0].replica.executor.get_registry(), change);
    cluster.run_block(0, Some(build_payload(&[&record])));
    let copy = cluster.find_name(0, "shop/copy");
    let list_modules = |cluster: &mut Cluster, sender| {
        decode_reply::<Vec<ModuleDescription>>(&cluster.run_inspection(sender, Inspection::ListModules(None))).len()
    };
    let run_action = |cluster: &mut Cluster, action: &Action| {
        let id = cluster.submit_action(GroupId(0), Some(USER), action.clone());
        cluster.wait_for_outcome(id)
    };
    let snapshot = export::start_export(&mut cluster, &service);
    let plan = export::build_plan(&snapshot, &[], true);
    let actions = [
        Action::Deploy { service: copy.parse().unwrap(), module, argument: encode_cbor(&()) },
        Action::PinModule { module, namespace: "shop".into(), is_pinned: true },
        Action::Manage { service: copy.parse().unwrap(), command: Command::StartImport(plan) },
    ];
    for action in &actions {
        assert_eq!(expect_rejection(&run_action(&mut cluster, action)), RejectionReason::NoSuchModule, "{action:?}");
    }
    assert_eq!([USER, OWNER].map(|sender| list_modules(&mut cluster, sender)), [0, 1]);
    let sibling = cluster.find_name(0, "beryl/sibling");
    decode_reply::<()>(&cluster.run_deploy(&sibling, module));
    decode_reply::<()>(&run_action(&mut cluster, &Action::UploadModule(TEST_SERVICE.into())));
    actions.iter().for_each(|action| _ = decode_reply::<serde::de::IgnoredAny>(&run_action(&mut cluster, action)));
    assert_eq!(list_modules(&mut cluster, USER), 1);
    cluster.finish_test();
}

#[test]
fn upload_for_one_namespace_gives_no_access_to_another_namespace_of_its_sender() {
    let mut cluster = Cluster::new(1, build_limits());
    let change = RegistryChange::SetNamespace { namespace: "shop".into(), keys: vec![OWNER, USER] };
    let record = sign_change(cluster.groups[0].replica.executor.get_registry(), change);
    cluster.run_block(0, Some(build_payload(&[&record])));
    let module = Digest::hash_parts(Domain::Module, &[TEST_SERVICE]);
    let upload = Action::UploadNamespaceModule { namespace: "dev".into(), wasm: TEST_SERVICE.into() };
    let build_pin = |namespace: &str| Action::PinModule { module, namespace: namespace.into(), is_pinned: true };
    let unpin = Action::PinModule { module, namespace: "shop".into(), is_pinned: false };
    let actions =
        [(USER, upload.clone()), (OWNER, upload), (OWNER, build_pin("dev")), (OWNER, unpin), (USER, build_pin("shop"))];
    let [foreign_upload, upload, pin, unpin, foreign_pin] = actions.map(|(sender, action)| {
        let id = cluster.submit_action(GroupId(0), Some(sender), action);
        cluster.wait_for_outcome(id)
    });
    [upload, pin, unpin].iter().for_each(decode_reply::<()>);
    assert_eq!(expect_rejection(&foreign_upload), RejectionReason::NotAuthorized);
    assert_eq!(expect_rejection(&foreign_pin), RejectionReason::NoSuchModule);
    cluster.finish_test();
}

#[test]
fn continuation_keeps_its_module_when_the_search_takes_several_blocks() {
    let limits = Limits { reclaim_delay_ms: 1, ..build_limits() };
    let mut cluster = Cluster::new(1, limits);
    let deploy = |cluster: &mut Cluster, name, wasm: &'static [u8]| {
        cluster.submit_action(GroupId(0), Some(OWNER), Action::UploadModule(wasm.into()));
        cluster.force_deploy(name, Digest::hash_parts(Domain::Module, &[wasm]));
    };
    deploy(&mut cluster, "dev/busy", NOTEBOOK_V1);
    (0..4000).for_each(|id| _ = cluster.submit_update("dev/busy", "set_text_later", (id, "", 3000)));
    deploy(&mut cluster, "dev/late", TEST_SERVICE);
    let sleeper = cluster.submit_update("dev/late", "append_after_sleep", ("first module", 1000));
    (1..3).for_each(|version| deploy(&mut cluster, "dev/late", copy_module(TEST_SERVICE, version)));
    assert_eq!(cluster.list_modules_after(500).len(), 4);
    assert_eq!(cluster.wait_for_reply::<u64>(sleeper), 3);
    assert_eq!(cluster.list_modules_after(500).len(), 3);
    cluster.finish_test();
}

#[test]
fn undone_module_is_neither_the_previous_one_nor_kept() {
    let mut cluster = Cluster::new(1, Limits { reclaim_delay_ms: 200, ..build_limits() });
    let [old, new] = [NOTEBOOK_V1, NOTEBOOK_V2].map(|wasm| cluster.upload_module(wasm));
    [old, new].into_iter().for_each(|module| decode_reply(&cluster.run_deploy("dev/a", module)));
    assert_eq!(cluster.describe_service("dev/a").previous_module, Some(old));
    let upgrade = Upgrade { expected_module: Some(new), ..Upgrade::new(old, Bytes::new()) };
    cluster.call_command::<()>("dev/a", Command::Undo { upgrade, is_forced: false });
    assert_eq!(cluster.describe_service("dev/a").previous_module, None);
    assert_eq!(cluster.list_modules_after(500), [old]);
    cluster.finish_test();
}
