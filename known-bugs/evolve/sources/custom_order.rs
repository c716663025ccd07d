use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

/// Its order ignores the case.
#[derive(Serialize, Deserialize, Eq)]
pub struct Tag(String);

impl Ord for Tag {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.to_ascii_lowercase().cmp(&other.0.to_ascii_lowercase())
    }
}

impl PartialOrd for Tag {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Tag {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

#[cfg(feature = "v1")]
type Tags = Vec<Tag>;
#[cfg(feature = "v2")]
type Tags = std::collections::BTreeSet<Tag>;

#[ssc_sdk::service]
pub struct Posts {
    posts: Map<u64, (Tags, Vec<u32>)>,
}

#[ssc_sdk::service]
impl Posts {
    #[update]
    fn set_posts(&mut self, start_id: u64, end_id: u64, tags: Tags) {
        let post = (tags, Vec::from_iter(0..1000));
        (start_id..end_id).for_each(|id| self.posts.overwrite(&id, &post));
    }

    #[query]
    fn get_tags(&self, id: u64) -> Option<Tags> {
        self.posts.get(&id).map(|post| post.0)
    }
}
