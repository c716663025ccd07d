"""Calls an update without a `Result` that returns a map whose only key is the user's text "Err".

The control uses the text "Error".
"""

import json

from harness import run_check

SOURCE = """use std::collections::BTreeMap;

#[ssc_sdk::service]
pub struct Tally {
    counts: ssc_sdk::Map<String, u64>,
}

#[ssc_sdk::service]
impl Tally {
    #[update]
    fn count_label(&mut self, label: String) -> BTreeMap<String, u64> {
        self.counts.update(&label, |count| *count += 1);
        self.counts.iter().collect()
    }

    #[query]
    fn get_total(&self) -> u64 {
        self.counts.iter().map(|(_, count)| count).sum()
    }
}
"""


def find_bug(cluster, is_control):
    module_path = cluster.build_service(SOURCE)
    cluster.create_cluster()
    cluster.run_command("deploy", "dev/tally", module_path).require_success()
    update = cluster.run_command(
        "call", "dev/tally", "count_label", json.dumps(["Error" if is_control else "Err"]), "--json"
    )
    total = cluster.run_command("query", "dev/tally", "get_total").require_success().stdout
    print(f"update: {update}\ntotal: {total}")
    if (update.exit_code == 0) != (total == "1"):
        return f"the update has exit code {update.exit_code}, and the stored total is {total}"


run_check(find_bug)
