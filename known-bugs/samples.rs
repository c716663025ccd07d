use serde::{Deserialize, Serialize};
use ssc_sdk::{Cell, Encoded};

#[derive(Serialize, Deserialize)]
pub struct Sample {
    time_ms: u64,
    value: u32,
    label: String,
}

#[ssc_sdk::service]
pub struct Samples {
    samples: Cell<Encoded<Vec<Sample>>>,
}

#[ssc_sdk::service]
impl Samples {
    #[update]
    fn fill_samples(&mut self, count: u32) {
        let samples = (0..count).map(|value| Sample { time_ms: 1_800_000_000_000, value, label: "sensor".into() });
        self.samples.overwrite(&Encoded::new(&samples.collect()).unwrap());
    }
}
