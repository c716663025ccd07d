use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

#[cfg(feature = "control")]
type Votes = std::collections::BTreeSet<Vote>;
#[cfg(not(feature = "control"))]
type Votes = std::collections::HashSet<Vote>;

#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Vote {
    user_id: u32,
    #[cfg(feature = "v2")]
    comment: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Post {
    Poll { votes: Votes },
}

#[ssc_sdk::service]
pub struct Feed {
    post: Cell<Post>,
}

#[ssc_sdk::service]
impl Feed {
    #[update]
    fn set_poll(&mut self, vote_count: u32) {
        self.post.set(&Post::Poll { votes: (0..vote_count).map(|user_id| Vote { user_id, ..Vote::default() }).collect() });
    }
}
