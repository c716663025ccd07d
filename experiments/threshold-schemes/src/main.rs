//! Prints the single-core cost of a certificate under three implementations, for a group of 7 with threshold 5.
//!
//! Run it with `cargo run --release --example compare`. The results are in `journal/threshold-scheme.md`.

mod bls;
mod frost;

use std::hint::black_box;
use std::time::Instant;

const MEMBER_COUNT: usize = 7;
const THRESHOLD: usize = 5;
/// A replica receives certificates from all other groups.
const GROUP_COUNTS: [usize; 3] = [6, 60, 142];
const BLOCKS_PER_SECOND: f64 = 40.0;
/// Beryl's peak is 200,000 cross-group messages per second over 60 groups.
const MESSAGES_PER_GROUP_PER_SECOND: f64 = 200_000.0 / 60.0;

/// Costs in microseconds.
struct Costs {
    name: &'static str,
    /// Drawing a nonce and committing to it.
    nonce_us: f64,
    /// Decoding a request and computing a share.
    share_us: f64,
    /// Decoding commitments and shares, combining them and verifying the result.
    combine_us: f64,
    verify_us: f64,
    /// Per certificate, in a batch of one from each other group, by entry of [`GROUP_COUNTS`].
    batch_verify_us: [f64; 3],
}

/// Returns the median duration of `operation` on fresh results of `prepare`, in microseconds.
fn measure_us<I, O>(mut prepare: impl FnMut() -> I, mut operation: impl FnMut(I) -> O) -> f64 {
    let (mut samples, start) = (Vec::new(), Instant::now());
    while samples.len() < 21 || start.elapsed().as_millis() < 200 {
        let input = black_box(prepare());
        let sample_start = Instant::now();
        black_box(operation(input));
        samples.push(sample_start.elapsed().as_secs_f64() * 1e6);
    }
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

fn main() {
    let schemes = [frost::measure_library(), frost::measure_production(), bls::measure_costs()];
    println!(
        "| Microseconds | Nonce | Share | Combine | Verify | Batch, 6 groups | 60 | 142 |\n|---|---|---|---|---|---|---|---|"
    );
    for Costs { name, nonce_us, share_us, combine_us, verify_us, batch_verify_us: [small, medium, large] } in &schemes {
        println!(
            "| {name} | {nonce_us:.0} | {share_us:.0} | {combine_us:.0} | {verify_us:.0} | {small:.0} | {medium:.0} | {large:.0} |"
        );
    }
    println!("\n| Cores per signer | 6 groups | 60 | 142 | One signature per message |\n|---|---|---|---|---|");
    for costs in &schemes {
        let sign_us = costs.nonce_us + costs.share_us;
        print!("| {} |", costs.name);
        for (group_count, batch_us) in GROUP_COUNTS.into_iter().zip(costs.batch_verify_us) {
            let certificate_rate = (BLOCKS_PER_SECOND * (group_count - 1) as f64).min(MESSAGES_PER_GROUP_PER_SECOND);
            print!(" {:.3} |", (BLOCKS_PER_SECOND * (sign_us + costs.verify_us) + certificate_rate * batch_us) / 1e6);
        }
        println!(" {:.3} |", MESSAGES_PER_GROUP_PER_SECOND * (sign_us + costs.batch_verify_us[1]) / 1e6);
    }
}
