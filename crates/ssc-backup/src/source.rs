//! The members of one group as a source of data, at a bounded rate.

use std::cell::{Cell, RefCell};
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ssc_crypto::RegistryHistory;
use ssc_types::{
    BackupCommand, BrokenStream, Bytes, Digest, GroupId, Header, HeaderSummary, MemberIndex, MonotonicTime, ReplicaId,
};

/// A connection to a cluster with a backup key, and a clock.
#[expect(async_fn_in_trait, reason = "a backup runs on one thread")]
pub trait ClusterAccess {
    /// Returns the reading of a monotonic clock.
    fn get_time(&self) -> MonotonicTime;

    /// Waits until that clock reads `time`.
    async fn sleep_until(&self, time: MonotonicTime);

    /// Returns the verified records that the connected replicas know, from the genesis on.
    fn get_history(&self) -> RegistryHistory;

    /// Returns the header of a certified block that `group` has proposed after this call began.
    async fn certify_new_block(&self, group: GroupId) -> Result<HeaderSummary>;

    /// Returns the unverified broken streams in the status of `replica`, or an error after a timeout.
    async fn list_broken_streams(&self, replica: ReplicaId) -> Result<Vec<BrokenStream>>;

    /// Returns the certified answer of `group` to [`ssc_types::Inspection::HasReceivedFrom`] for `peer`. Without that answer, a
    /// backup needs a quorum in every group.
    async fn has_received_from(&self, _group: GroupId, _peer: GroupId) -> Result<bool> {
        Ok(true)
    }

    /// Returns the certified answer of `group` to [`ssc_types::Inspection::ListStreamHeads`].
    async fn list_stream_heads(&self, group: GroupId) -> Result<Vec<(GroupId, Bytes)>>;

    /// Returns the certified answer of `group` to [`ssc_types::Inspection::FindBrokenStream`] for `heads`.
    async fn find_broken_stream(&self, group: GroupId, heads: Vec<(GroupId, Bytes)>) -> Result<Option<GroupId>>;

    /// Returns the unverified answer of `replica`, or an error after a timeout.
    async fn run_command(&self, replica: ReplicaId, command: BackupCommand) -> Result<Bytes>;
}

/// A failure after which another attempt can succeed, with a new cut and another pinning member in that group.
#[derive(Debug, thiserror::Error)]
#[error("no member of group {0} serves its data")]
pub(crate) struct SourceFailure(pub GroupId);

#[derive(Debug, thiserror::Error)]
#[error(
    "the streams between groups {0} and {1} are broken, so a backup would not restore; run `ssc stream repair` first"
)]
pub(crate) struct BrokenStreams(pub GroupId, pub GroupId);

pub(crate) struct GroupSource<'a, C> {
    pub cluster: &'a C,
    pub group: GroupId,
    pub member_count: usize,
    /// It is set for an added group that has never started. The backup then has its empty state, and asks no member.
    pub genesis_header: Option<Header>,
    /// The files of the pinned checkpoint that the store has, in the order of their release.
    pub released_files: RefCell<Vec<Digest>>,
    /// The size of the tables that the store lacked when their copy began.
    pub missing_bytes: Cell<Option<u64>>,
    max_bytes_per_s: NonZeroU64,
    /// When the rate allows the next request.
    next_request_time: Cell<MonotonicTime>,
}

impl<'a, C: ClusterAccess> GroupSource<'a, C> {
    pub fn new(cluster: &'a C, group: GroupId, member_count: usize, max_bytes_per_s: NonZeroU64) -> Self {
        Self {
            cluster,
            group,
            member_count,
            genesis_header: None,
            released_files: RefCell::default(),
            missing_bytes: Cell::default(),
            max_bytes_per_s,
            next_request_time: Cell::default(),
        }
    }

    /// Returns the member at `rotation` modulo their number.
    pub fn get_replica(&self, rotation: usize) -> ReplicaId {
        ReplicaId { group: self.group, member: (rotation % self.member_count) as MemberIndex }
    }

    /// Counts `bytes` against the rate, and returns the time from which they may be requested.
    pub fn charge_bytes(&self, bytes: u64) -> MonotonicTime {
        let start_time = self.next_request_time.get().max(self.cluster.get_time());
        self.next_request_time.set(start_time + Duration::from_nanos(bytes * 1_000_000_000 / self.max_bytes_per_s));
        start_time
    }

    /// Sends `command` to the member at `rotation`, once the rate allows an answer of `expected_bytes`.
    pub async fn run_command(&self, rotation: usize, command: BackupCommand, expected_bytes: u64) -> Result<Bytes> {
        self.cluster.sleep_until(self.charge_bytes(expected_bytes)).await;
        self.cluster.run_command(self.get_replica(rotation), command).await
    }

    /// Fails if f + 1 members report a broken stream before f + 1 report none. Its two ends agree in no cut.
    pub async fn check_streams(&self) -> Result<()> {
        let requests = (0..self.member_count).map(|index| self.cluster.list_broken_streams(self.get_replica(index)));
        let (mut answers, witness_count) = (FuturesUnordered::from_iter(requests), self.member_count.div_ceil(3));
        let (group, mut intact_count, mut broken_count) = (self.group, 0, 0);
        while let Some(answer) = answers.next().await {
            match answer.as_deref() {
                Ok([]) => intact_count += 1,
                Ok([BrokenStream { peer, .. }, ..]) => {
                    broken_count += 1;
                    ensure!(broken_count < witness_count, BrokenStreams(group, *peer));
                }
                Err(_) => {}
            }
            if intact_count == witness_count {
                return Ok(());
            }
        }
        Err(anyhow!("fewer than {witness_count} members report the same state of its streams")
            .context(SourceFailure(group)))
    }

    /// Returns whether the group was retired at the start of this attempt.
    pub fn is_retired(&self) -> bool {
        self.member_count == 0
    }

    /// Runs `attempt` for one member after the other, from `rotation` on, which it leaves at the one that succeeds.
    pub async fn try_members<T>(
        &self,
        rotation: &mut usize,
        mut attempt: impl AsyncFnMut(usize) -> Result<T>,
    ) -> Result<T> {
        /// The pauses after the rounds in which all members fail. A member can lag behind a certificate.
        const PAUSES_MS: [u64; 4] = [5, 50, 500, 0];
        let mut causes = Vec::new();
        for pause_ms in PAUSES_MS {
            causes.clear();
            for _ in 0..self.member_count {
                match attempt(*rotation).await {
                    Ok(value) => return Ok(value),
                    Err(error) => causes.push(format!("{}: {error:#}", self.get_replica(*rotation))),
                }
                *rotation += 1;
            }
            self.cluster.sleep_until(self.cluster.get_time() + Duration::from_millis(pause_ms)).await;
        }
        Err(anyhow::Error::msg(causes.join("; ")).context(SourceFailure(self.group)))
    }
}
