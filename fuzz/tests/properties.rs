//! Runs each check on its seeds, and on random edits of them. `PROPTEST_RNG_SEED` selects other edits.

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{RngSeed, TestRunner};

/// Replaces a number of bytes at a position.
type Edit = (Index, usize, Vec<u8>);

fn generate_edit() -> impl Strategy<Value = Edit> {
    let byte = || prop_oneof![any::<u8>(), 0..16u8, Just(0xff)];
    prop_oneof![
        4 => (any::<Index>(), Just(1), prop::collection::vec(byte(), 1)),
        1 => (any::<Index>(), 0..12usize, prop::collection::vec(byte(), 0..12)),
    ]
}

fn check_edited_seeds(seeds: Vec<Vec<u8>>, check_input: fn(&[u8]), case_count: u32) {
    seeds.iter().for_each(|seed| check_input(seed));
    let mut config = ProptestConfig { cases: case_count, failure_persistence: None, ..ProptestConfig::default() };
    if config.rng_seed == RngSeed::Random {
        config.rng_seed = RngSeed::Fixed(1);
    }
    let strategy = (0..seeds.len(), prop::collection::vec(generate_edit(), 1..5));
    let result = TestRunner::new(config).run(&strategy, |(seed_index, edits)| {
        let mut input = seeds[seed_index].clone();
        for (position, removed_count, inserted) in edits {
            let start = position.index(input.len() + 1);
            input.splice(start..input.len().min(start + removed_count), inserted);
        }
        check_input(&input);
        Ok(())
    });
    result.unwrap();
}

macro_rules! define_tests {
    ($($name:ident: $target:ident, $case_count:expr;)*) => {$(
        #[test]
        fn $name() {
            check_edited_seeds(ssc_fuzz::$target::build_seeds(), ssc_fuzz::$target::check_input, $case_count);
        }
    )*};
}

define_tests! {
    decoders_accept_or_refuse_any_input: decoders, 30_000;
    replica_survives_any_messages: replica, 150;
    damaged_directory_gives_no_wrong_data_and_is_repaired: storage, 1000;
    any_block_executes_deterministically: execution, 2000;
    modules_and_continuations_agree_with_their_oracles: wasm, 200;
}
