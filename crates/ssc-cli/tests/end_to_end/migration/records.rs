//! Decodes every record of an upgraded state with the types of this build.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustix::process::Signal;
use serde::Deserialize;
use serde_json::json;
use ssc_store::{ScratchFileSystem, StateTree, TreeSettings};
use ssc_types::{Bytes, FormatVisitor, Framing};

use crate::harness::{COUNTER_MODULE, Cluster, wait_until};

struct RecordDecoder {
    /// The keys and values that no format has matched yet.
    entries: Vec<(Bytes, &'static [u8])>,
    matched_names: BTreeSet<String>,
    /// The formats whose records have the layout of an earlier version.
    unconverted_names: &'static [&'static str],
}

impl FormatVisitor for RecordDecoder {
    fn visit_record<T: Deserialize<'static>>(
        &mut self,
        name: &str,
        is_match: &dyn Fn(&[u8]) -> bool,
        framing: Framing,
    ) {
        for (key, mut value) in self.entries.extract_if(.., |(key, _)| is_match(key)) {
            self.matched_names.insert(name.into());
            if self.unconverted_names.contains(&name) {
                continue;
            }
            let description = format!("the record {name} at key {:02x?}", &key[..]);
            let skip_record = |bytes| postcard::take_from_bytes::<T>(bytes).expect(&description).1;
            match framing {
                Framing::Single => assert!(skip_record(value).is_empty(), "{description} is too long"),
                Framing::Prefix => _ = skip_record(value),
                Framing::Chunk(split) => {
                    assert!(split(value).into_iter().all(|part| skip_record(part).is_empty()), "{description}")
                }
                Framing::Sequence => {
                    while !value.is_empty() {
                        value = skip_record(value);
                    }
                }
            }
        }
    }

    fn visit_enumeration<T: Deserialize<'static>>(&mut self) {}
}

/// Stops `cluster` once groups 0 and 1 have checkpoints of their current states, and checks those.
pub fn check_records(cluster: &mut Cluster) {
    for group in 0..2 {
        let height = cluster.fetch_statuses(group)[0]["height"].as_u64();
        let service = cluster.deploy("filler", group as u16, COUNTER_MODULE);
        wait_until("the group takes a checkpoint", || {
            service.run("query", "get_count", json!(["x".repeat(100_000)]));
            cluster.fetch_statuses(group)[0]["checkpoint_height"].as_u64() >= height
        });
    }
    cluster.stop_dev(Signal::TERM);
    for group in 0..2 {
        assert!(
            decode_checkpoint(cluster, &format!(".ssc/data/{group}.0"), &[]).contains("Service"),
            "group {group} is empty"
        );
    }
}

/// Returns the names of the formats of which the checkpoint at `data_path` has records. It decodes all but `unconverted_names`.
pub fn decode_checkpoint(
    cluster: &Cluster,
    data_path: &str,
    unconverted_names: &'static [&'static str],
) -> BTreeSet<String> {
    let copy = tempfile::tempdir().unwrap();
    let file_system = Arc::new(ScratchFileSystem::create(&cluster.get_path(data_path), copy.path()).unwrap());
    let tree = StateTree::open(file_system, TreeSettings::default(), &cluster.load_registry().limits).unwrap();
    let entries = tree.read_entries(&[], &[0xff], usize::MAX).unwrap().into_iter();
    let entries = entries.map(|entry| (entry.key, &*entry.value.to_vec().leak())).collect();
    let mut decoder = RecordDecoder { entries, matched_names: BTreeSet::new(), unconverted_names };
    ssc_execution::visit_record_formats(&mut decoder);
    let unknown_keys = Vec::from_iter(decoder.entries.iter().map(|(key, _)| &key[..]));
    assert!(unknown_keys.is_empty(), "visit_record_formats lacks the tables of the keys {unknown_keys:02x?}");
    decoder.matched_names
}
