use serde::{Deserialize, Serialize};
use ssc_sdk::Map;

type Source = Handle;

#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Handle(String);

impl TryFrom<String> for Handle {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.is_empty() { Err("the handle is empty") } else { Ok(Self(text)) }
    }
}

/// Version 2 adds `share_count` with a default, and version 3 removes that default.
#[derive(Serialize, Deserialize)]
pub struct Repost {
    source: Source,
    #[cfg(not(feature = "v1"))]
    #[cfg_attr(feature = "v2", serde(default))]
    share_count: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Post {
    text: String,
    repost: Option<Repost>,
}

#[derive(Serialize, Deserialize)]
pub struct Audience {
    owner: String,
    member_ids: Vec<u32>,
    title: String,
    creation_time_ms: u64,
    is_public: bool,
}

#[ssc_sdk::service]
pub struct Feed {
    audience: ssc_sdk::Cell<Audience>,
    posts: Map<u64, Post>,
}

#[ssc_sdk::service]
impl Feed {
    #[update]
    fn set_audience(&mut self, member_count: u32) {
        let member_ids = (0..member_count).collect();
        self.audience.set(&Audience { owner: "ann".into(), member_ids, title: "all".into(), creation_time_ms: 1, is_public: true });
    }

    #[update]
    fn add_posts(&mut self, first_id: u64, post_count: u64, source: Option<Source>) {
        for id in first_id..first_id + post_count {
            let repost = source.clone().map(|source| Repost {
                source,
                #[cfg(not(feature = "v1"))]
                share_count: 1,
            });
            self.posts.insert(&id, &Post { text: format!("post {id}"), repost });
        }
    }

    #[update]
    async fn await_callee(&self) {
        FeedClient::new("dev/callee").ping().await.expect("the call succeeds");
    }

    #[update]
    fn ping(&self) {}

    #[query]
    fn get_text(&self, id: u64) -> Option<String> {
        self.posts.get(&id).map(|post| post.text)
    }
}
