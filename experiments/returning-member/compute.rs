//! Updates that only compute. Each step is a division that depends on the previous one.

#[ssc_sdk::service]
pub struct Compute {}

#[ssc_sdk::service]
impl Compute {
    #[update]
    fn run_steps(&mut self, step_count: u64) -> u64 {
        (0..step_count).fold(1, |state, step| (u64::MAX - step) / (state | 1)) >> 32
    }
}
