//! Changes of the members of group 0 under load, while the command, the leader and f other members are killed in each phase.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;
use ssc_cluster::ClusterDirectory;

use crate::harness::{Cluster, Process, wait_until};
use crate::replacement::{Load, deploy_counters, start_machine};

/// What a next member logs when it enters each phase of a handover.
const PHASE_MESSAGES: [&str; 4] = ["Announcing", "Dealing", "Confirming", "the replica enters the epoch"];

struct Member {
    /// The directory with its cluster file.
    directory: String,
    log_name: String,
    process: Option<Process>,
}

/// The processes of group 0.
struct Group<'a> {
    cluster: &'a Cluster,
    members: BTreeMap<usize, Member>,
    /// The members whose index a joining member takes over.
    outgoing_members: Vec<Member>,
    free_addresses: Vec<String>,
    _reservation: ClusterDirectory,
    start_count: usize,
}

impl<'a> Group<'a> {
    /// Takes the `member_count` members over from `ssc dev`, which restarts none.
    fn adopt_members(cluster: &'a Cluster, member_count: usize) -> Self {
        let reservation =
            ClusterDirectory::create(cluster.get_path("unused"), &[13, 7], 0, Default::default()).unwrap();
        let addresses = reservation.get_registry().iter_replicas().map(|(_, member)| member.address.clone());
        let build_member = |index| (index, Member { directory: ".ssc".into(), log_name: String::new(), process: None });
        let mut group = Self {
            cluster,
            members: (0..member_count).map(build_member).collect(),
            outgoing_members: Vec::new(),
            free_addresses: addresses.collect(),
            _reservation: reservation,
            start_count: 0,
        };
        cluster.kill_replicas(0..member_count);
        (0..member_count).for_each(|index| group.restart_member(index));
        group.wait_for_members(0..member_count);
        group
    }

    fn kill_member(&mut self, index: usize) {
        self.members.get_mut(&index).unwrap().process.take().map(|process| process.stop(Signal::KILL));
    }

    fn restart_member(&mut self, index: usize) {
        self.kill_member(index);
        self.start_count += 1;
        let member = self.members.get_mut(&index).unwrap();
        member.log_name = format!("start{}-0.{index}", self.start_count);
        let arguments = format!("run --cluster {}/cluster.toml --replica 0.{index}", member.directory);
        member.process = Some(self.cluster.spawn_node(&member.log_name, &arguments));
    }

    /// Starts `ssc node join` for `index`, and returns the argument that names the new member.
    fn join_member(&mut self, index: usize) -> String {
        self.start_count += 1;
        let (name, address) = (format!("machine{}", self.start_count), self.free_addresses.pop().unwrap());
        let machine = start_machine(self.cluster, &name, &format!("0.{index}"), &address);
        let member = Member { directory: name.clone(), log_name: name, process: Some(machine.process) };
        self.outgoing_members.extend(self.members.insert(index, member));
        machine.member
    }

    fn read_log(&self, index: usize) -> String {
        let path = self.cluster.get_path(&format!(".ssc/logs/{}.log", self.members[&index].log_name));
        std::fs::read_to_string(path).unwrap()
    }

    /// Returns as soon as possible after member `index` has logged `message` beyond `offset`. A phase lasts milliseconds.
    fn wait_for_message(&self, index: usize, offset: usize, message: &str) {
        let start_time = Instant::now();
        while !self.read_log(index)[offset..].contains(message) {
            assert!(start_time.elapsed() < Duration::from_secs(120), "member {index} has not logged {message:?}");
            std::thread::sleep(Duration::from_micros(200));
        }
    }

    fn wait_for_members(&self, indices: impl IntoIterator<Item = usize> + Clone) {
        wait_until("the members serve", || {
            let statuses = self.cluster.fetch_statuses(0);
            indices
                .clone()
                .into_iter()
                .all(|index| statuses.get(index).is_some_and(|status| status["phase"] == "serving"))
        });
    }

    fn fetch_leader(&self) -> usize {
        let statuses = self.cluster.fetch_statuses(0);
        let newest = statuses.iter().filter(|status| !status.is_null()).max_by_key(|status| status["view"].as_u64());
        newest.unwrap()["leader"].as_u64().unwrap() as usize
    }

    /// Restarts the leader and `other_count` of `candidates`, all at once.
    fn restart_leader_and_members(&mut self, leader: usize, candidates: &[usize], other_count: usize) {
        let others = candidates.iter().copied().filter(|index| *index != leader).take(other_count);
        let indices = Vec::from_iter(others.chain([leader]));
        indices.iter().for_each(|index| self.kill_member(*index));
        indices.iter().for_each(|index| self.restart_member(*index));
    }

    /// Runs `command` until the first of `candidates` logs `message`. Then it kills the command, the leader and `other_count`
    /// of `candidates`, starts them again, and returns the epoch in which the repeated command ends.
    fn run_interrupted(&mut self, command: &str, message: &str, candidates: &[usize], other_count: usize) -> u64 {
        let (leader, offset) = (self.fetch_leader(), self.read_log(candidates[0]).len());
        let process = Process::spawn(self.cluster.build_command().args(command.split(' ')).stderr(Stdio::null()));
        self.wait_for_message(candidates[0], offset, message);
        self.restart_leader_and_members(leader, candidates, other_count);
        process.stop(Signal::KILL);
        self.cluster.run_line(&format!("{command} --timeout-s 120")).parse_json(0)["epochs"]["0"].as_u64().unwrap()
    }
}

#[test]
fn a_dead_member_is_replaced_while_another_is_down_despite_crashes_in_each_phase() {
    let cluster = Cluster::start_with_limits(&[7, 1], Default::default());
    let counters = deploy_counters(&cluster);
    let mut group = Group::adopt_members(&cluster, 7);
    let load = Load::start(&cluster, &counters);
    for (round, message) in (1..).zip(PHASE_MESSAGES) {
        [5, 6].into_iter().for_each(|index| group.kill_member(index));
        load.wait_for_progress();
        let command = format!("node replace {} --excuse 0.5", group.join_member(6));
        assert_eq!(group.run_interrupted(&command, message, &[6, round as usize, 0], 2), round);
        load.wait_for_progress();
        // The excused member returns in every second round, so it also misses two key generations in a row.
        if round % 2 == 0 {
            let leader = group.fetch_leader();
            group.restart_member(5);
            group.wait_for_message(5, 0, "the replica recovers it from its peers");
            group.restart_leader_and_members(leader, &[5, 6, 0], 2);
            group.wait_for_members(0..7);
        }
    }
    // Every certificate now needs the new member and the excused one.
    [0, 1].into_iter().for_each(|index| group.kill_member(index));
    load.check_counts(&counters);
}

#[test]
fn an_excusal_unblocks_a_replacement_unless_it_would_cost_the_quorum() {
    let cluster = Cluster::start(1, 4);
    let mut group = Group::adopt_members(&cluster, 4);
    group.kill_member(2);
    let command = format!("node replace {}", group.join_member(3));
    let run = |options: &str| cluster.run_line(&format!("{command} {options}"));
    run("--excuse 0.2").assert_error(1, "add --accept-key-loss-risk");
    run("--accept-key-loss-risk --excuse 0.1 --excuse 0.2").assert_error(1, "at most f = 1 members of group 0");
    run("--accept-key-loss-risk --excuse 0.3").assert_error(1, "replica 0.3 cannot be excused");
    run("--accept-key-loss-risk --excuse 1.0").assert_error(1, "does not change group 1");
    run("--accept-key-loss-risk --excuse 0.1").assert_error(1, "0.1 is excused; 0.2 is unreachable");
    let update = run("--accept-key-loss-risk --excuse 0.2 --dry-run").parse_json(0)["update"].take();
    assert_eq!(update["changes"][0]["change_members"]["excused_members"], json!([2]));
    assert_eq!(cluster.run_line("registry show").parse_json(0)["registry"]["version"], 1);

    wait_until("the command names the member that is down", || {
        let output = run("--timeout-s 1");
        output.assert_error(6, "repeat the command");
        output.stderr.contains("0.2 (down; see --excuse)")
    });
    run("--accept-key-loss-risk --excuse 0.2 --propose excusal.toml --operator-key .ssc/operator.key").parse_json(0);
    assert_eq!(cluster.run_line("registry submit excusal.toml").parse_json(0)["epochs"], json!({"0": 1}));
    let rotation = cluster.run_line("registry rotate-key 0 --accept-key-loss-risk --excuse 0.2");
    assert_eq!(rotation.parse_json(0)["epochs"], json!({"0": 2}));
    group.restart_member(2);
    group.wait_for_members(0..4);
}

impl Group<'_> {
    /// Starts the members that `member_count` adds, and returns the command of the resize.
    fn prepare_resize(&mut self, member_count: usize) -> String {
        let members = (self.members.len()..member_count).map(|index| format!(" {}", self.join_member(index)));
        format!("cluster resize 0 {member_count}{}", String::from_iter(members))
    }

    /// Waits until the members beyond `member_count` have stopped and erased their shares.
    fn wait_for_dropped_members(&mut self, member_count: usize) {
        for (index, member) in self.members.split_off(&member_count) {
            assert_eq!(member.process.unwrap().wait_for_exit().exit_code, Some(1));
            let key_path = self.cluster.get_path(&format!("{}/keys/0.{index}.key", member.directory));
            assert!(
                !std::fs::read_to_string(key_path).unwrap().contains("group_share"),
                "member {index} has its share"
            );
        }
    }
}

#[test]
fn a_group_grows_and_shrinks_despite_crashes_in_each_phase() {
    let cluster = Cluster::start_with_limits(&[4, 1], Default::default());
    let counters = deploy_counters(&cluster);
    let mut group = Group::adopt_members(&cluster, 4);
    let load = Load::start(&cluster, &counters);
    for (round, message) in (1..).zip(PHASE_MESSAGES) {
        let command = group.prepare_resize(7);
        assert_eq!(group.run_interrupted(&command, message, &[5, 1, 2], 2), 2 * round - 1);
        group.wait_for_members(0..7);
        load.wait_for_progress();
        assert_eq!(group.run_interrupted("cluster resize 0 4", message, &[2, 5, 1], 2), 2 * round);
        group.wait_for_dropped_members(4);
        group.wait_for_members(0..4);
        load.wait_for_progress();
    }
    group.kill_member(0);
    load.check_counts(&counters);
}

#[test]
fn a_client_with_the_first_file_gets_the_routes_of_a_silent_group_from_a_resized_one() {
    let cluster = Cluster::start_with_limits(&[7, 1], Default::default());
    std::fs::copy(cluster.get_path(".ssc/cluster.toml"), cluster.get_path(".ssc/first.toml")).unwrap();
    let service = cluster.deploy("counter", 1, crate::harness::COUNTER_MODULE);
    cluster.run_line(&format!("service move {} --group 0", service.name)).parse_json(0);
    let mut group = Group::adopt_members(&cluster, 7);
    cluster.run_line("cluster resize 0 4").parse_json(0);
    group.wait_for_dropped_members(4);
    group.wait_for_members(0..4);
    rustix::process::kill_process(cluster.replica_pids[7], Signal::STOP).unwrap();
    let output = cluster.run_line(&format!("call {} add [1] --cluster .ssc/first.toml", service.name));
    rustix::process::kill_process(cluster.replica_pids[7], Signal::CONT).unwrap();
    assert_eq!(output.parse_json(0)["reply"], 1);
}

#[test]
fn a_group_takes_each_size_and_tolerates_its_number_of_faults() {
    let cluster = Cluster::start_with_limits(&[4, 4], Default::default());
    let counters = deploy_counters(&cluster);
    let mut group = Group::adopt_members(&cluster, 4);
    let load = Load::start(&cluster, &counters);
    for member_count in [7, 10, 13, 10, 7, 4] {
        let command = group.prepare_resize(member_count);
        cluster.run_line(&command).parse_json(0);
        group.wait_for_dropped_members(member_count);
        group.wait_for_members(0..member_count);
        assert_eq!(cluster.fetch_statuses(0)[0]["member_count"], member_count);
        // At 13 members, only new ones remain.
        (0..member_count / 3).for_each(|index| group.kill_member(index));
        load.wait_for_progress();
        (0..member_count / 3).for_each(|index| group.restart_member(index));
        group.wait_for_members(0..member_count);
    }
    load.check_counts(&counters);
}

#[test]
fn a_resize_is_refused_if_it_would_cost_the_quorum_or_the_last_block() {
    let cluster = Cluster::start_with_limits(&[7, 1], Default::default());
    let mut group = Group::adopt_members(&cluster, 7);
    let run = |arguments: &str| cluster.run_line(&format!("cluster resize {arguments}"));
    let new_member = format!("{}@127.0.0.1:1", cluster.load_key().get_public_key());
    run("0 5").assert_error(1, "expected one of [4, 7, 10, 13]");
    run("2 4").assert_error(1, "the cluster has no group 2");
    run("1 4").assert_error(1, "group 1 has one member");
    run(&format!("0 10 0.8={new_member}")).assert_error(1, "needs the new members 0.7, 0.9");
    run(&format!("0 4 0.4={new_member}")).assert_error(1, "replica 0.4 is not among the 4 members");
    run(&format!("0 4 0.3={new_member}")).assert_error(1, "from 7 to 4 members while 4 of them leave");
    assert_eq!(run("0 4 --dry-run").parse_json(0)["update"]["changes"][0]["change_members"]["member_count"], 4);
    assert_eq!(run("0 7").parse_json(0)["version"], 1);

    [1, 2].into_iter().for_each(|index| group.kill_member(index));
    run("0 4").assert_error(1, "needs 3 serving members and would keep 2; 0.1 is unreachable");
    group.restart_member(1);
    group.wait_for_members([1]);
    run("0 4 --timeout-s 1").assert_error(6, "repeat the command");
    run("0 7").assert_error(1, "a pending resize");
    assert_eq!(run("0 4 --excuse 0.2 --accept-key-loss-risk").parse_json(0)["epochs"], json!({"0": 1}));
    group.restart_member(2);
    group.wait_for_members(0..4);
    group.wait_for_dropped_members(4);
}

#[test]
fn a_resize_counts_neither_a_drained_member_nor_one_with_a_wrong_clock() {
    let mut cluster = Cluster::start(1, 7);
    crate::clock::install_clock_offset(&mut cluster, -600);
    cluster.kill_replicas(2..3);
    let mut command = cluster.build_command();
    command.args("node run --cluster .ssc/cluster.toml --replica 0.2".split(' ')).stderr(Stdio::null());
    let wrong_node = Process::spawn(command.envs(cluster.dev_environment.clone()));
    wait_until("all members serve", || cluster.fetch_statuses(0).iter().all(|status| status["phase"] == "serving"));
    cluster.run_line("cluster resize 0 4 --propose resize.toml --operator-key .ssc/operator.key").parse_json(0);
    let drain = |options: &str| cluster.run_line(&format!("node drain --cluster .ssc/cluster.toml {options}"));
    drain("--replica 0.3").parse_json(0);
    for line in ["cluster resize 0 4", "registry submit resize.toml"] {
        let output = cluster.run_line(line);
        output.assert_error(1, "would keep 2; 0.2 has");
        output.assert_error(1, "; 0.3 has phase draining");
    }
    drain("--replica 0.3 --cancel").parse_json(0);

    // A signed proposal passes while members are down, so that the next version can cancel it.
    drop(wrong_node);
    cluster.kill_replicas(1..2);
    cluster.run_line("cluster resize 0 4").assert_error(1, "0.1 is unreachable; 0.2 is unreachable");
    cluster.run_line("registry submit resize.toml --timeout-s 1").assert_error(6, "waits for the unreachable members");
    let _nodes = [cluster.spawn_node("restarted", "run --cluster .ssc/cluster.toml --replica 0.1")];
    wait_until("member 1 serves", || cluster.fetch_statuses(0)[1]["phase"] == "serving");
    drain("--replica 0.3 --timeout-s 0").assert_error(1, "after its pending handover, group 0 needs 3 serving members");
    cluster.run_line("registry cancel-replacement 0").parse_json(0);
    drain("--replica 0.3").parse_json(0);
}

#[test]
fn a_new_member_with_a_wrong_clock_delays_its_handover() {
    let mut cluster = Cluster::start(1, 4);
    crate::clock::install_clock_offset(&mut cluster, -60);
    let (_reservation, addresses) = cluster.reserve_addresses();
    let machine = start_machine(&cluster, "new", "0.3", &addresses[0]);
    machine.process.stop(Signal::KILL);
    let join_line = format!("join --cluster new/cluster.toml --replica 0.3 --address {}", addresses[0]);
    let (mut command, log_path) = (cluster.build_command(), cluster.get_path("wrong-clock.log"));
    command.arg("node").args(join_line.split(' ')).stderr(std::fs::File::create(&log_path).unwrap());
    let wrong_node = Process::spawn(command.envs(cluster.dev_environment.clone()));
    let replace = |options: &str| cluster.run_line(&format!("node replace {} {options}", machine.member));
    wait_until("the member reports its clock", || {
        replace("--timeout-s 1").assert_error(6, "repeat the command");
        std::fs::read_to_string(&log_path).unwrap().contains("agrees with the clock of this host")
    });
    drop(wrong_node);
    let _node = cluster.spawn_node("right-clock", &join_line);
    assert_eq!(replace("--timeout-s 120").parse_json(0)["epochs"], json!({"0": 1}));
}

#[test]
fn member_joins_although_it_starts_during_an_outage_but_not_at_the_address_of_another() {
    let cluster = Cluster::start_with_limits(&[4], Default::default());
    let mut group = Group::adopt_members(&cluster, 4);
    (0..4).for_each(|index| group.kill_member(index));
    let member = group.join_member(3);
    group.wait_for_message(3, 0, "no replica");
    (0..3).for_each(|index| group.restart_member(index));
    group.wait_for_members(0..3);
    let used_address = cluster.create_client().get_registry().groups[0].members[1].address.clone();
    let misplaced_member = format!("{}@{used_address}", member.split_once('@').unwrap().0);
    let refusal = cluster.run(&["node", "replace", &misplaced_member, "--timeout-s=20"]);
    refusal.assert_error(1, &format!("replica 0.3 cannot have the address {used_address} of replica 0.1"));
    cluster.run_line(&format!("node replace {member} --timeout-s 120")).parse_json(0);
    group.wait_for_members(0..4);
}
