//! Members that withhold or forge slices, at each position in two groups.

use ssc_sim::run_stream_attack_seed;

#[test]
fn attackers_of_streams_neither_stall_nor_alter_a_message() {
    for seed in 0..32 {
        let report = run_stream_attack_seed(seed);
        assert_eq!(report.violation, None, "seed {seed}");
        assert_eq!(report.occurrence_counts.get("stream_delay_check"), Some(&2), "seed {seed}");
    }
}
