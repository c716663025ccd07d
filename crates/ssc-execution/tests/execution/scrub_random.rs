//! Scrubs among random deletions, exports, moves, stalled streams and growth. Afterwards no file may have a deleted marker.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_types::*;

use crate::harness::*;
use crate::lifecycle::erasure::Step;
use crate::lifecycle::scheduled_timers::JOB_SERVICE;
use crate::moves::{build_order, build_scope};
use crate::scrub::{MARKER, count_files_with_bytes, is_group_scrubbed, poll_group_scrub, submit_as_operator};

/// The rows of the marker `m` have the value `MARKER + m`, and keys from `m * MAX_ROW_COUNT` on.
const MAX_ROW_COUNT: u32 = 15_000;
const MAX_MARKER_COUNT: u32 = 256;

#[derive(Default)]
struct ServiceModel {
    name: String,
    markers: BTreeSet<u32>,
    /// The ID of its open snapshot, with the markers in it.
    snapshot: Option<(u64, BTreeSet<u32>)>,
}

struct Workload {
    cluster: Cluster,
    random: ChaCha8Rng,
    services: [ServiceModel; 2],
    marker_count: u32,
}

impl Workload {
    /// Returns the reply to `action` on the service `index`, wherever that moves meanwhile.
    fn run_action(&mut self, index: usize, action: Action) -> RequestOutcome {
        let (cluster, name) = (&mut self.cluster, &self.services[index].name);
        for _ in 0..1000 {
            let id = cluster.submit_action(cluster.route_name(name), Some(OWNER), action.clone());
            if let outcome @ RequestOutcome::Completed(CallOutcome::Replied(_)) = cluster.wait_for_outcome(id) {
                return outcome;
            }
            cluster.stalled_stream = None;
        }
        panic!("{action:?} has no reply");
    }

    fn run_command(&mut self, index: usize, command: Command) -> RequestOutcome {
        self.run_action(index, Action::Manage { service: self.services[index].name.parse().unwrap(), command })
    }

    fn change_rows(&mut self, index: usize, step: Step) {
        self.run_action(index, Action::Update(build_call(&self.services[index].name, "change_rows", ([step], true))));
    }

    fn add_marker(&mut self, index: usize) {
        if self.marker_count == MAX_MARKER_COUNT {
            return;
        }
        let (marker, row_count) = (self.marker_count, [100, 5000, MAX_ROW_COUNT][self.random.random_range(0..3)]);
        self.marker_count += 1;
        self.services[index].markers.insert(marker);
        for start in (marker * MAX_ROW_COUNT..).take(row_count as usize).step_by(5000) {
            self.change_rows(index, Step::Fill(start, start + row_count.min(5000), 1, MARKER + marker));
        }
    }

    fn remove_marker(&mut self, index: usize) {
        let Some(&marker) = self.services[index].markers.iter().choose(&mut self.random) else { return };
        self.services[index].markers.remove(&marker);
        self.change_rows(index, Step::RemoveRange(marker * MAX_ROW_COUNT, (marker + 1) * MAX_ROW_COUNT));
    }

    fn recreate_service(&mut self, index: usize) {
        self.run_command(index, Command::ForceDelete);
        let (name, module) = (self.services[index].name.clone(), self.cluster.upload_module(JOB_SERVICE));
        self.run_action(index, Action::Deploy { service: name.parse().unwrap(), module, argument: encode_cbor(&()) });
        self.services[index] = ServiceModel { name, ..ServiceModel::default() };
    }

    /// A move to the current host cancels a move. A refusal has no effect.
    fn start_move(&mut self, index: usize) {
        let (cluster, name) = (&mut self.cluster, &self.services[index].name);
        let (source, destination) = (cluster.route_name(name), self.random.random_range(0..cluster.groups.len()));
        let max_bytes_per_second = [256 << 10, DEFAULT_MOVE_BYTES_PER_SECOND][self.random.random_range(0..2)];
        let order = MoveOrder { max_bytes_per_second, ..build_order(build_scope(name), destination as u16) };
        submit_as_operator(cluster, destination, Action::PermitMove(order.scope.clone()));
        submit_as_operator(cluster, source.to_index(), Action::StartMove(order));
    }

    fn take_step(&mut self) {
        let (index, group_count) = (self.random.random_range(0..self.services.len()), self.cluster.groups.len());
        match self.random.random_range(0..20) {
            0..3 if self.services[index].markers.len() < 3 => self.add_marker(index),
            0..6 => self.remove_marker(index),
            6 => self.recreate_service(index),
            7 | 8 => {
                let outcome = self.run_command(index, Command::StartExport { allows_incomplete: true });
                let service = &mut self.services[index];
                service.snapshot = Some((decode_reply::<SnapshotDescription>(&outcome).id, service.markers.clone()));
            }
            9 | 10 => {
                if let Some((id, _)) = self.services[index].snapshot.take() {
                    self.run_command(index, Command::FinishExport(id));
                }
            }
            11..16 => self.start_move(index),
            16 | 17 => {
                let [source, destination] = [(); 2].map(|()| GroupId(self.random.random_range(0..group_count as u16)));
                self.cluster.stalled_stream = Some((source, destination));
            }
            18 if group_count == 2 => {
                self.cluster.add_unstarted_group();
                self.cluster.start_added_group();
            }
            _ => self.cluster.run_rounds(self.random.random_range(1..20)),
        }
    }

    /// Scrubs the current groups, each from a random time on, while the workload continues.
    fn scrub_groups(&mut self) {
        let mut is_started = vec![false; self.cluster.groups.len()];
        let mut unfinished = Vec::from_iter(0..is_started.len());
        for round in 0..400 {
            match self.random.random_range(0..4) {
                _ if round < 12 => self.take_step(),
                0 => self.take_step(),
                _ => self.cluster.run_rounds(40),
            }
            self.cluster.stalled_stream.take_if(|_| self.random.random_bool(0.05));
            unfinished.retain(|&group| {
                if !is_started[group] && self.random.random_bool(0.4) {
                    is_started[group] = true;
                    poll_group_scrub(&mut self.cluster, group, true);
                }
                !(is_started[group] && is_group_scrubbed(&mut self.cluster, group))
            });
            if unfinished.is_empty() {
                return;
            }
        }
        panic!("the scrubs of the groups {unfinished:?} are stuck");
    }

    fn has_marker(&self, marker: u32) -> bool {
        let bytes = encode_cbor(&(MARKER + marker));
        (0..self.cluster.groups.len()).any(|group| count_files_with_bytes(&self.cluster, group, &bytes) > 0)
    }
}

#[test]
fn no_file_has_a_marker_that_was_deleted_before_a_scrub() {
    let mut deleted_count = 0;
    for seed in read_seeds(6) {
        let (mut cluster, names) = Cluster::with_module(build_limits(), [0, 1], JOB_SERVICE);
        cluster.is_recording = false;
        let services = names.map(|name| ServiceModel { name, ..ServiceModel::default() });
        let mut workload = Workload { cluster, random: ChaCha8Rng::seed_from_u64(seed), services, marker_count: 0 };
        for _ in 0..2 {
            (0..2).for_each(|index| workload.add_marker(index));
            (0..workload.random.random_range(2..14)).for_each(|_| workload.take_step());
            workload.remove_marker(seed as usize % 2);
            let mut deleted_markers = BTreeSet::from_iter(0..workload.marker_count);
            for ServiceModel { markers, snapshot, .. } in &workload.services {
                let is_exported = |marker: &u32| snapshot.as_ref().is_some_and(|(_, markers)| markers.contains(marker));
                deleted_markers.retain(|marker| !markers.contains(marker) && !is_exported(marker));
            }
            workload.scrub_groups();
            deleted_count += deleted_markers.len();
            deleted_markers.retain(|marker| workload.has_marker(*marker));
            assert_eq!(deleted_markers, BTreeSet::new(), "seed {seed}");
        }
    }
    assert!(deleted_count > 0);
}
