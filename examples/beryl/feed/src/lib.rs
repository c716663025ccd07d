//! Holds the posts of many users, and the posts that other feeds deliver to it.

mod broadcast;

use beryl_common::{
    Delivery, Directory, Entry, Error, Head, Role, Timeline, authorize_administrator, authorize_service,
    authorize_user, set_administrator,
};
use broadcast::Broadcast;
use ssc_sdk::{Bytes, Cell, Map, Multicast, PublicKey, Value, join_all};

/// The most entries that `get_inbox` returns.
const INBOX_PAGE_SIZE: u32 = 100;

#[ssc_sdk::service]
pub struct Feed {
    administrator: Cell<PublicKey>,
    timeline: Timeline,
    /// The feed of each follower, by author and follower.
    followers: Map<(PublicKey, PublicKey), u32>,
    /// The broadcasts that are not finished, by sequence number.
    broadcasts: Map<u64, Broadcast>,
    /// The broadcasts that each user of this feed has received, in the order of arrival.
    inboxes: Map<(PublicKey, u64), Entry>,
    inbox_entry_count: Cell<u64>,
}

/// The result of `post`. Each target is in one of the two lists.
#[derive(Value)]
pub struct PostReceipt {
    sequence: u64,
    /// The sequence number of the post in each target that stored it, in the order of the targets.
    delivered: Vec<u64>,
    /// The index of each other target, and what happened to its call.
    refused: Vec<(u32, Delivery)>,
}

#[ssc_sdk::service]
impl Feed {
    /// `capacity` is the number of entries that the timeline keeps.
    #[init]
    fn initialize(&mut self, capacity: u32) {
        set_administrator(&mut self.administrator);
        self.timeline.initialize(capacity);
    }

    /// Appends a post of the calling user, delivers it to the feeds with the indices `targets`, and waits for them.
    #[update]
    async fn post(&mut self, id: u64, targets: Vec<u32>, text: Bytes) -> Result<PostReceipt, Error> {
        let (sequence, deliveries) = {
            let (mut entry, directory) = (Entry::new(id, authorize_user()?, text), Directory::open());
            let sequence = self.timeline.append_entry(&mut entry);
            let feeds = targets.into_iter().map(|index| directory.build_name(Role::Feed, index));
            (sequence, join_all(FeedClient::from(Multicast(feeds)).deliver_post(&entry)))
        };
        let results = deliveries.await;
        let mut receipt = PostReceipt { sequence, delivered: Vec::with_capacity(results.len()), refused: Vec::new() };
        for (index, result) in (0..).zip(results) {
            match result.into() {
                Delivery::Applied(sequence) => receipt.delivered.push(sequence),
                delivery => receipt.refused.push((index, delivery)),
            }
        }
        Ok(receipt)
    }

    /// Appends the post of another feed. Only a feed may call it.
    #[update]
    fn deliver_post(&mut self, entry: Entry) -> Result<u64, Error> {
        let origin = Some((authorize_service(Role::Feed)?, entry.sequence));
        Ok(self.timeline.append_entry(&mut Entry { origin, ..entry }))
    }

    /// Makes the calling user, whose inbox is in the feed `feed`, a follower of the broadcasts of `author` here.
    #[update]
    fn follow_author(&mut self, author: PublicKey, feed: u32) -> Result<(), Error> {
        self.followers.overwrite(&(author, authorize_user()?), &feed);
        Ok(())
    }

    #[update]
    fn unfollow_author(&mut self, author: PublicKey) -> Result<(), Error> {
        self.followers.remove(&(author, authorize_user()?));
        Ok(())
    }

    /// Adds followers and their feeds from an earlier system. Only the administrator may call it.
    #[update]
    fn import_followers(&mut self, author: PublicKey, followers: Vec<(PublicKey, u32)>) -> Result<(), Error> {
        authorize_administrator(&self.administrator)?;
        followers.iter().for_each(|(follower, feed)| self.followers.overwrite(&(author, *follower), feed));
        Ok(())
    }

    /// Appends a post of the calling user, and returns before it is delivered to the inboxes of all its followers.
    #[update]
    fn broadcast_post(&mut self, id: u64, text: Bytes) -> Result<u64, Error> {
        let mut entry = Entry::new(id, authorize_user()?, text);
        let sequence = self.timeline.append_entry(&mut entry);
        self.enqueue_broadcast(entry).map(|()| sequence)
    }

    /// The timer of the broadcasts. Anyone may call it, which also restarts them after a failure.
    #[update]
    async fn continue_broadcasts(&mut self) {
        self.run_broadcasts().await;
    }

    /// Appends a broadcast to the inbox of `follower`. Only a feed may call it.
    #[update]
    fn deliver_broadcast(&mut self, follower: PublicKey, entry: Entry) -> Result<(), Error> {
        let origin = Some((authorize_service(Role::Feed)?, entry.sequence));
        let sequence = self.inbox_entry_count.update(|count| {
            *count += 1;
            *count
        });
        self.inboxes.overwrite(&(follower, sequence), &Entry { sequence, origin, ..entry });
        Ok(())
    }

    /// Returns the oldest entries of the inbox of `user` whose sequence number is at least `first_sequence`.
    #[query]
    fn get_inbox(&self, user: PublicKey, first_sequence: u64) -> Vec<Entry> {
        let entries = self.inboxes.iter_range((user, first_sequence)..=(user, u64::MAX));
        entries.with_limit(INBOX_PAGE_SIZE).map(|(_, entry)| entry).collect()
    }

    /// Returns the number of entries in all inboxes.
    #[query]
    fn count_inbox_entries(&self) -> u64 {
        self.inbox_entry_count.get().unwrap_or(0)
    }

    /// Returns the sequence number of the oldest broadcast that is not yet sent to all followers.
    #[query]
    fn get_pending_broadcast(&self) -> Option<u64> {
        self.get_oldest_broadcast().map(|broadcast| broadcast.entry.sequence)
    }

    /// Appends entries from an earlier system. Only the administrator may call it.
    #[update]
    fn import_entries(&mut self, entries: Vec<(u64, Bytes)>) -> Result<(), Error> {
        let administrator = authorize_administrator(&self.administrator)?;
        self.timeline.import_entries(administrator, entries);
        Ok(())
    }

    #[query]
    fn get_latest(&self) -> (u64, Vec<Entry>) {
        self.timeline.get_latest()
    }

    #[query]
    fn get_entry(&self, sequence: u64) -> Option<Entry> {
        self.timeline.get_entry(sequence)
    }

    #[query]
    fn get_head(&self) -> Head {
        self.timeline.get_head()
    }
}
