//! An export that version 4 has started returns the rows of its snapshot after the upgrade, while both versions erase them.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use ssc_client::{Client, SigningKey, build_call, decode_cbor};
use ssc_types::{
    Bytes, Command, GroupId, Inspection, ServiceName, SnapshotDescription, SnapshotPage, StateEntry, codec,
};
use tokio::runtime::Runtime;

use super::super::old_cluster::{CURRENT_VERSION, Release, VERSION_4};
use super::super::records::decode_checkpoint;
use super::wait_for_version;
use crate::harness::{Cluster, Process, SSC, wait_until};
use crate::upgrade::install_script;

const NAME: &str = "dev/rows";
const ROW_COUNT: u32 = 160_000;
/// What a row counts against the storage of its service.
const ROW_BYTES: u64 = 28;
/// The keys below this are rewritten faster than they are erased. An erasure proceeds in key order, so the others wait.
const BUSY_KEY_COUNT: u32 = 24_000;

type Rows = BTreeMap<u32, u32>;

test_releases!([version_4] export_continues_after_an_upgrade_during_an_erasure);

/// A `job-service`, and the rows that it must have.
struct RowService {
    runtime: Runtime,
    client: Client,
    key: SigningKey,
    rows: Rows,
    random: StdRng,
}

impl RowService {
    fn run_steps(&self, steps: Vec<Value>) {
        let call = build_call(NAME, "change_rows", &(steps, true)).unwrap();
        self.runtime.block_on(self.client.update(&self.key, call)).unwrap().get_reply().unwrap();
    }

    fn build_fill(&mut self, (start, end): (u32, u32), distance: usize) -> Value {
        let value = self.random.random_range(0..24);
        self.rows.extend((start..end).step_by(distance).map(|key| (key, value)));
        json!({ "Fill": [start, end, distance, value] })
    }

    fn build_removal(&mut self, (start, end): (u32, u32)) -> Value {
        self.rows.retain(|key, _| !(start..end).contains(key));
        json!({ "RemoveRange": [start, end] })
    }

    /// Removes a random range, splits the tombstones of another, and adds 3,000 tombstones among the busy keys.
    fn change_rows(&mut self) {
        // Bounds often coincide, so that tombstones are resized too.
        let [removed, filled] = [(); 2].map(|()| self.random.random_range(BUSY_KEY_COUNT / 500..ROW_COUNT / 500) * 500);
        let steps = vec![self.build_removal((removed, removed + 3000)), self.build_fill((filled, filled + 9000), 250)];
        self.run_steps(steps);
        let start = self.random.random_range(0..BUSY_KEY_COUNT / 6000) * 6000;
        let range = (start, start + 6000);
        let steps = vec![self.build_fill(range, 1), self.build_removal(range), self.build_fill(range, 2)];
        self.run_steps(steps);
    }

    fn count_dead_bytes(&self, cluster: &Cluster) -> u64 {
        let description = VERSION_4.run_line(cluster, &format!("service describe {NAME}"));
        description["storage_bytes"].as_u64().unwrap() - self.rows.len() as u64 * ROW_BYTES
    }

    /// Returns the rows of the snapshot `id`, and calls `change` before each page.
    fn read_snapshot(&mut self, id: u64, change: fn(&mut Self)) -> Rows {
        let (mut rows, mut next_cursor) = (Rows::new(), Some(Bytes::new()));
        while let Some(cursor) = next_cursor {
            change(self);
            let inspection = Inspection::ReadSnapshot { service: NAME.parse().unwrap(), id, cursor };
            let page: SnapshotPage =
                self.runtime.block_on(self.client.run_inspection(&self.key, GroupId(0), inspection)).unwrap();
            for entry in codec::decode::<Vec<StateEntry>>(&page.entries).unwrap() {
                if let StateEntry::Value { key, value } = entry {
                    rows.insert(u32::from_be_bytes(*key.last_chunk().unwrap()), decode_cbor(&value).unwrap());
                }
            }
            next_cursor = page.next;
        }
        rows
    }

    fn start_export(&self) -> u64 {
        let (name, command): (ServiceName, _) =
            (NAME.parse().unwrap(), Command::StartExport { allows_incomplete: false });
        let outcome = self.runtime.block_on(self.client.manage_service(&self.key, name, command)).unwrap();
        outcome.decode_reply::<SnapshotDescription>().unwrap().id
    }
}

#[track_caller]
fn assert_rows(rows: &Rows, expected_rows: &Rows) {
    let wrong_key = (0..2 * ROW_COUNT).find(|key| rows.get(key) != expected_rows.get(key));
    assert_eq!(wrong_key, None, "the export has {} rows; expected {}", rows.len(), expected_rows.len());
}

fn export_continues_after_an_upgrade_during_an_erasure(release: Release) {
    let mut cluster = Cluster::prepare();
    let script = format!(
        r#"[ -n "$SSC_TRIAL_DIRECTORY" ] || ! mkdir handover || cp .ssc/data/0.0/checkpoint .ssc/data/0.0/state-* handover
exec '{SSC}' "$@""#
    );
    install_script(&cluster.get_path("ssc-v5"), &script);
    cluster.dev_environment.push(("SSC_RELEASE_DIR", cluster.get_path("")));
    // By default, a replica on a contended host executes in its event loop. It would then be silent for seconds
    // during each block with thousands of rows.
    cluster.dev_environment.push(("SSC_THREADS", "2".into()));
    let _process = release.start_dev(&cluster, "--groups 1 --replicas 1").0;
    cluster.hold_port_blocks();
    release.write_module(&cluster, "job-service");
    release.run_line(&cluster, &format!("deploy {NAME} job-service.wasm"));
    let mut service = RowService {
        runtime: Runtime::new().unwrap(),
        client: cluster.create_client(),
        key: cluster.load_key(),
        rows: Rows::new(),
        random: StdRng::seed_from_u64(1),
    };
    for start in (0..ROW_COUNT).step_by(8000) {
        let steps = vec![service.build_fill((start, start + 8000), 1)];
        service.run_steps(steps);
    }
    (0..20).for_each(|_| service.change_rows());
    let (id, expected_rows) = (service.start_export(), service.rows.clone());
    (0..20).for_each(|_| service.change_rows());

    let mut upgrade = Process::spawn(&mut CURRENT_VERSION.build_command(&cluster, "cluster upgrade 5"));
    wait_until("the upgrade ends", || {
        service.change_rows();
        upgrade.has_exited()
    });
    upgrade.wait_for_exit().parse_json(0);
    assert_rows(&service.read_snapshot(id, RowService::change_rows), &expected_rows);
    wait_for_version(&cluster, 5);
    let record_names = decode_checkpoint(&cluster, "handover", &["ReportedCosts"]);
    assert!(record_names.contains("Erasure") && record_names.contains("Preimage"), "{record_names:?}");

    wait_until("the dead rows are erased", || service.count_dead_bytes(&cluster) == 0);
    assert_rows(&service.read_snapshot(id, |_| ()), &expected_rows);
    cluster.run_line("cluster scrub").parse_json(0);
    assert_rows(&service.read_snapshot(id, |_| ()), &expected_rows);
    assert_rows(&service.read_snapshot(service.start_export(), |_| ()), &service.rows);
}
