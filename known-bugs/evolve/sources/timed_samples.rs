use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

/// A time in milliseconds and a measurement. Its order compares only the time.
#[derive(Serialize, Deserialize)]
pub struct Sample(u64, f64);

impl Eq for Sample {}

impl Ord for Sample {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for Sample {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Sample {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

#[cfg(feature = "v1")]
type Samples = Vec<Sample>;
#[cfg(feature = "v2")]
type Samples = std::collections::BTreeSet<Sample>;

#[ssc_sdk::service]
pub struct Posts {
    posts: Map<u64, (Samples, Vec<u32>)>,
}

#[ssc_sdk::service]
impl Posts {
    #[update]
    fn set_posts(&mut self, start_id: u64, end_id: u64, samples: Samples) {
        let post = (samples, Vec::from_iter(0..1000));
        (start_id..end_id).for_each(|id| self.posts.overwrite(&id, &post));
    }

    #[query]
    fn get_samples(&self, id: u64) -> Option<Samples> {
        self.posts.get(&id).map(|post| post.0)
    }
}
