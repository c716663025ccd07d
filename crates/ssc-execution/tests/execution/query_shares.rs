//! Whatever other services are asked, a service has as many queries answered as its share of the reserve covers.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ssc_types::*;

use crate::harness::*;
use crate::lifecycle::erasure::{Step, change_rows};
use crate::lifecycle::scheduled_timers::JOB_SERVICE;
use crate::threads::compare_variants;

const ROW_COUNT: u32 = 6000;

fn submit_scan(cluster: &mut Cluster, random: &mut ChaCha8Rng, (name, row_count): (&str, u32)) -> RequestId {
    let call = build_call(name, "scan_rows", (0, random.random_range(ROW_COUNT..u32::MAX), row_count, false));
    cluster.submit_action(GroupId(0), random.random_bool(0.3).then_some(OWNER), Action::Query(call))
}

#[test]
fn floods_of_queries_displace_no_query_within_the_share_of_its_service() {
    let mut reserve_block_count = 0;
    for seed in read_seeds(2) {
        let limits = Limits { max_block_fuel: 8_000_000, max_query_fuel: 2_000_000, ..build_limits() };
        let (mut cluster, names) = Cluster::with_module(limits, [0; 14], JOB_SERVICE);
        names.iter().for_each(|name| _ = change_rows(&mut cluster, name, &[Step::Fill(0, ROW_COUNT, 1, 0)]));
        let (mut random, mut names) = (ChaCha8Rng::seed_from_u64(seed), names.to_vec());
        for round in 0..12 {
            cluster.set_read_fuel(0, [0, 10_000][round % 2]);
            names.shuffle(&mut random);
            let (neighbour, flooded_names) = (&names[0], &names[1..random.random_range(2..=names.len())]);
            // The neighbour needs more than the first pass allows, and at most a quarter of an equal share.
            let light_query = (&neighbour[..], random.random_range(130..180));
            submit_scan(&mut cluster, &mut random, light_query);
            cluster.run_rounds(1);
            let light_fuel = cluster.groups[0].statistics.query_fuel_used;
            assert!((2 * 62_500..62_500 + 2_000_000 / 14).contains(&light_fuel), "the query needs {light_fuel}");

            for name in flooded_names {
                let (query_count, max_row_count) =
                    [(1, ROW_COUNT), (3, ROW_COUNT), (30, 300), (200, 60)][random.random_range(0..4)];
                for _ in 0..query_count {
                    let row_count = random.random_range(max_row_count / 3..max_row_count);
                    submit_scan(&mut cluster, &mut random, (name, row_count));
                }
            }
            let id = submit_scan(&mut cluster, &mut random, light_query);
            (0..random.random_range(0..20)).for_each(|_| _ = submit_scan(&mut cluster, &mut random, light_query));
            let outcome = cluster.wait_for_outcome(id);
            assert!(matches!(outcome, RequestOutcome::Completed(CallOutcome::Replied(_))), "seed {seed}: {outcome:?}");
            // The last query of the second pass, and that of each share, can exceed its budget.
            let statistics = &cluster.groups[0].statistics;
            assert!(statistics.query_fuel_used < 14_500_000, "seed {seed}: {statistics:?}");
            reserve_block_count += u32::from(statistics.query_fuel_used > 8_000_000);
        }
        compare_variants(&cluster);
        cluster.finish_test();
    }
    assert!(reserve_block_count > 5, "only {reserve_block_count} blocks have used up their budget");
}
