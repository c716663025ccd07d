//! A service whose `take_trial` the MIR pass `SimplifyComparisonIntegral` of Rust 1.95 and 1.96.0 miscompiles.

use std::hint::black_box;

#[link(wasm_import_module = "ssc")]
unsafe extern "C" {
    fn reply(address: *const u8, length: u32, is_error: u32);
}

fn take_trial(remaining_count: &mut u64) -> bool {
    let is_available = *remaining_count != 0;
    *remaining_count = remaining_count.wrapping_sub(is_available as u64);
    is_available
}

#[inline(never)]
fn grant_trial(remaining_count: &mut u64, grant_count: &mut u8) {
    if take_trial(remaining_count) {
        *grant_count = black_box(*grant_count + 1);
    }
}

/// Replies how many of 5 attempts are granted with 2 trials.
#[unsafe(no_mangle)]
extern "C" fn ssc_update_count_grants() {
    let (mut remaining_count, mut grant_count) = black_box((2, 0));
    (0..5).for_each(|_| grant_trial(&mut remaining_count, &mut grant_count));
    // SAFETY: An integer below 24 is its own CBOR encoding.
    unsafe { reply(&grant_count, 1, 0) }
}
