//! The leader's signing attempts in one view, after ROAST (K3).
//!
//! An attempt needs a share from each of its 2f + 1 signers. A signer whose share is overdue joins no further
//! attempt until it answers, so faulty signers that stay silent stall at most f attempts in a row. A faulty signer
//! may also answer late or decline. It is then penalized: it is chosen only after a timeout, and after all others.
//! The timeout doubles per attempt, so eventually all honest signers are free at once and form an attempt.
//!
//! A signer that stalls would hold up the group for a whole timeout. So a block gets one earlier *backup* attempt without
//! the missing signers, once their shares trail the median one. It penalizes nobody.
//!
//! A member that catches up signs nothing, and so would soon have the oldest penalty. Lagging members therefore come last in the first
//! attempt, and join no backup attempt. Later attempts ignore the lag, because only a commit renews that knowledge.

use std::collections::VecDeque;
use std::time::Duration;

use ssc_crypto::{GroupKeyShare, NonceCommitment, SignatureShare, SigningPackage, ThresholdError};
use ssc_types::{Certificate, Group, Header, Height, MemberIndex, MonotonicTime, MovingAverage, Scope};

use crate::proof::build_header_statement;
use crate::signer::COMMITMENT_BATCH_SIZE;
use crate::{BlockId, SignRequest};

const MAX_ATTEMPTS_PER_BLOCK: usize = 16;
const NO_DEADLINE: MonotonicTime = MonotonicTime::MAX;
const MAX_DEBT_COUNT: usize = 4 * COMMITMENT_BATCH_SIZE;
/// The share timeout is at least this multiple of the mean time to the median share of an attempt. Faulty signers
/// cannot delay the median share, but could raise a timeout that follows the last share without limit.
const SHARE_TIME_MULTIPLE: u32 = 4;
/// A backup attempt follows the median share by the mean time to that share, and at least by this.
const MIN_BACKUP_DELAY: Duration = Duration::from_millis(3);
/// A penalty lasts this many share timeouts, which bounds the share of time that a faulty signer can waste.
const PENALTY_MULTIPLE: u32 = 100;

#[derive(Clone, Default)]
struct SignerState {
    /// Oldest first.
    commitments: VecDeque<NonceCommitment>,
    /// The attempts that the signer has not answered, with the time at which each answer is overdue.
    debts: Vec<(u64, MonotonicTime)>,
    penalty_end: MonotonicTime,
    is_excluded: bool,
    is_lagging: bool,
}

struct Attempt {
    request: SignRequest,
    start: MonotonicTime,
    /// In the order of `request.commitments`.
    shares: Vec<Option<SignatureShare>>,
    package: Option<SigningPackage>,
}

/// A block without a certificate.
struct Target {
    block: BlockId,
    /// Until it is prepared, a block gets one attempt, and no share is overdue.
    is_prepared: bool,
    /// In order of arrival.
    voters: Vec<MemberIndex>,
    /// The attempts that can still complete, oldest first.
    attempts: Vec<Attempt>,
    attempt_count: u32,
    retry_time: MonotonicTime,
    /// Set between the median share of the first attempt and the start of the second.
    backup_time: Option<MonotonicTime>,
}

pub(crate) struct Coordinator {
    own_member: MemberIndex,
    quorum_size: usize,
    min_share_timeout: Duration,
    mean_share_time: MovingAverage,
    signers: Vec<SignerState>,
    targets: Vec<Target>,
    next_attempt_id: u64,
}

impl Coordinator {
    pub fn new(own_member: MemberIndex, group: &Group, min_share_timeout: Duration) -> Self {
        Self {
            own_member,
            quorum_size: group.get_quorum_size(),
            min_share_timeout,
            mean_share_time: MovingAverage::default(),
            signers: vec![SignerState::default(); group.members.len()],
            targets: Vec::new(),
            next_attempt_id: 0,
        }
    }

    /// Debts, penalties and exclusions end with the view.
    pub fn handle_view_change(&mut self) {
        self.signers.fill(SignerState::default());
        self.targets.clear();
    }

    pub fn set_lagging_signers(&mut self, is_lagging: impl Fn(MemberIndex) -> bool) {
        (0..).zip(&mut self.signers).for_each(|(member, signer)| signer.is_lagging = is_lagging(member));
    }

    pub fn add_target(&mut self, block: BlockId, voters: Vec<MemberIndex>) {
        let retry_time = Duration::ZERO;
        self.targets.push(Target {
            block,
            is_prepared: false,
            voters,
            attempts: Vec::new(),
            attempt_count: 0,
            retry_time,
            backup_time: None,
        });
    }

    /// Adds the target for `block`, or starts the timeout of the attempt that went out with its proposal.
    pub fn handle_prepared(&mut self, now: MonotonicTime, block: BlockId, voters: Vec<MemberIndex>) {
        if self.targets.last().is_none_or(|target| target.block != block) {
            self.add_target(block, Vec::new());
        }
        let deadline = now + self.get_share_timeout();
        let target = self.targets.last_mut().expect("the block has a target");
        (target.is_prepared, target.voters) = (true, voters);
        target.retry_time = target.retry_time.min(deadline);
        target.attempts.iter_mut().for_each(|attempt| attempt.start = now);
        for (_, due_time) in self.signers.iter_mut().flat_map(|signer| &mut signer.debts) {
            if *due_time == NO_DEADLINE {
                *due_time = deadline;
            }
        }
    }

    pub fn remove_targets(&mut self, certified_height: Height) {
        self.targets.retain(|target| target.block.rank.height > certified_height);
    }

    pub fn add_commitments(&mut self, member: MemberIndex, commitments: &[NonceCommitment]) {
        let queue = &mut self.signers[usize::from(member)].commitments;
        queue.extend(commitments);
        queue.drain(..queue.len().saturating_sub(2 * COMMITMENT_BATCH_SIZE));
    }

    /// Forgets the commitments and debts of a signer that has lost its connection or has timed out.
    ///
    /// Open debts earn a penalty. Otherwise faulty signers could end attempt after attempt by reconnecting in turn.
    pub fn reset_signer(&mut self, now: MonotonicTime, member: MemberIndex) {
        let penalty_end = self.compute_penalty_end(now);
        let signer = &mut self.signers[usize::from(member)];
        if !signer.debts.is_empty() {
            signer.penalty_end = penalty_end;
        }
        signer.commitments.clear();
        signer.debts.clear();
        for target in &mut self.targets {
            target.attempts.retain(|attempt| !attempt.awaits_share(member));
        }
    }

    /// Iterates over the signers that have no commitment and from which no answer will bring one.
    pub fn iter_signers_without_commitments(&self) -> impl Iterator<Item = MemberIndex> {
        let signers = (0..).zip(&self.signers);
        signers
            .filter(|(_, signer)| signer.commitments.is_empty() && signer.debts.is_empty() && !signer.is_excluded)
            .map(|(member, _)| member)
    }

    pub fn iter_deadlines(&self) -> impl Iterator<Item = MonotonicTime> {
        self.targets
            .iter()
            .filter(|target| target.is_prepared)
            .flat_map(|target| target.backup_time.into_iter().chain([target.retry_time]))
    }

    pub fn cache_package(&mut self, attempt_id: u64, package: SigningPackage) {
        let mut attempts = self.targets.iter_mut().flat_map(|target| &mut target.attempts);
        if let Some(attempt) = attempts.find(|attempt| attempt.request.attempt_id == attempt_id) {
            attempt.package = Some(package);
        }
    }

    /// The leader has executed `block`. The other signers need about as long, so their timeouts restart.
    pub fn handle_executed(&mut self, now: MonotonicTime, block: BlockId) {
        let deadline = now + self.get_share_timeout();
        for target in self.targets.iter_mut().filter(|target| target.block.rank >= block.rank) {
            for attempt in &mut target.attempts {
                attempt.start = now;
                target.retry_time = target.retry_time.max(deadline);
                let debts = self.signers.iter_mut().flat_map(|signer| &mut signer.debts);
                for (_, due_time) in debts.filter(|(id, _)| *id == attempt.request.attempt_id) {
                    *due_time = deadline.max(*due_time);
                }
            }
        }
    }

    /// Postpones all deadlines after the leader has executed a block for `duration`.
    pub fn exclude_execution(&mut self, duration: Duration) {
        for target in &mut self.targets {
            target.retry_time = target.retry_time.saturating_add(duration);
            target.attempts.iter_mut().for_each(|attempt| attempt.start += duration);
        }
        for (_, due_time) in self.signers.iter_mut().flat_map(|signer| &mut signer.debts) {
            *due_time = due_time.saturating_add(duration);
        }
    }

    /// Records the answer of `member`. An answer without a share ends its attempt.
    pub fn handle_share(
        &mut self,
        now: MonotonicTime,
        member: MemberIndex,
        attempt_id: u64,
        share: Option<SignatureShare>,
    ) {
        let penalty_end = self.compute_penalty_end(now);
        let signer = &mut self.signers[usize::from(member)];
        let Some(debt_index) = signer.debts.iter().position(|(id, _)| *id == attempt_id) else { return };
        if signer.debts.remove(debt_index).1 <= now {
            signer.penalty_end = penalty_end;
        }
        for target in &mut self.targets {
            let index = target.attempts.iter().position(|attempt| attempt.request.attempt_id == attempt_id);
            match (index, share) {
                (Some(index), Some(share)) => {
                    let attempt = &mut target.attempts[index];
                    attempt.set_share(member, share);
                    if attempt.shares.iter().flatten().count() == self.quorum_size / 2 + 1 {
                        self.mean_share_time.add_sample(now.saturating_sub(attempt.start));
                        let backup_time = now + self.mean_share_time.get_mean().max(MIN_BACKUP_DELAY);
                        target.backup_time = (target.attempt_count == 1).then_some(backup_time);
                    }
                }
                (Some(index), None) => {
                    target.attempts.remove(index);
                    signer.penalty_end = penalty_end;
                }
                (None, _) => {}
            }
        }
    }

    /// Starts an attempt for the lowest block that needs one and for which signers are available.
    pub fn start_attempt(&mut self, now: MonotonicTime) -> Option<SignRequest> {
        let (target_index, members) = self
            .targets
            .iter()
            .enumerate()
            .find_map(|(index, target)| Some((index, self.choose_signers(now, target)?)))?;
        let share_timeout = self.get_share_timeout();
        let target = &mut self.targets[target_index];
        let attempt_id = self.next_attempt_id;
        self.next_attempt_id += 1;
        let timeout = share_timeout * (1 << target.attempt_count.min(10));
        target.retry_time = if target.is_prepared { now + timeout } else { NO_DEADLINE };
        (target.attempt_count, target.backup_time) = (target.attempt_count + 1, None);
        let take_commitment = |member: MemberIndex| {
            let signer = &mut self.signers[usize::from(member)];
            signer.debts.push((attempt_id, target.retry_time));
            (member, signer.commitments.pop_back().expect("a chosen signer has a commitment"))
        };
        let commitments = members.into_iter().map(take_commitment).collect();
        let request = SignRequest { attempt_id, block: target.block, commitments };
        if target.attempts.len() == MAX_ATTEMPTS_PER_BLOCK {
            target.attempts.remove(0);
        }
        let shares = vec![None; self.quorum_size];
        target.attempts.push(Attempt { request: request.clone(), start: now, shares, package: None });
        Some(request)
    }

    /// Aggregates the complete attempts of the lowest block, and returns its certificate if one is valid.
    ///
    /// Blocks are certified in order, because only a block's own certificate proves its replies to clients.
    pub fn aggregate_shares<'a>(
        &mut self,
        scope: &Scope,
        key_share: &GroupKeyShare,
        get_header: impl Fn(&BlockId) -> Option<&'a Header>,
    ) -> Option<Certificate> {
        let target = self.targets.first_mut()?;
        let header = get_header(&target.block)?;
        for attempt in target.attempts.extract_if(.., |attempt| attempt.is_complete()) {
            let package = attempt.package.unwrap_or_else(|| {
                let statement = build_header_statement(scope, header);
                key_share.build_package(&statement, &attempt.request.commitments).expect("validated on arrival")
            });
            let shares: Vec<_> = attempt.shares.into_iter().flatten().collect();
            match key_share.aggregate_shares(&package, &shares) {
                Ok(signature) => return Some(Certificate { header: header.clone(), signature }),
                Err(ThresholdError::InvalidShares(members)) => {
                    members.into_iter().for_each(|member| self.signers[usize::from(member)].is_excluded = true);
                }
                Err(error) => unreachable!("aggregation fails only for invalid shares: {error}"),
            }
        }
        None
    }

    fn compute_penalty_end(&self, now: MonotonicTime) -> MonotonicTime {
        now + self.get_share_timeout() * PENALTY_MULTIPLE
    }

    fn get_share_timeout(&self) -> Duration {
        self.min_share_timeout.max(self.mean_share_time.get_mean() * SHARE_TIME_MULTIPLE)
    }

    /// Prefers signers without a lag or a penalty, then the leader, which has to execute the block anyway, then early voters.
    fn choose_signers(&self, now: MonotonicTime, target: &Target) -> Option<Vec<MemberIndex>> {
        let is_due = target.retry_time <= now;
        let is_backup = !is_due && target.backup_time.is_some_and(|time| time <= now);
        if (!is_due && !is_backup && (!target.is_prepared || !target.attempts.is_empty()))
            || target.attempts.iter().any(Attempt::is_complete)
        {
            return None;
        }
        let candidates = (0..).zip(&self.signers).filter(|&(member, signer)| {
            let is_overdue = signer.debts.len() >= MAX_DEBT_COUNT || signer.debts.iter().any(|debt| debt.1 <= now);
            !signer.is_excluded
                && !signer.commitments.is_empty()
                && !is_overdue
                && (is_due || is_backup || signer.penalty_end <= now)
                && !(is_backup && signer.is_lagging)
                && !(is_backup && target.attempts.iter().any(|attempt| attempt.awaits_share(member)))
        });
        let mut members: Vec<MemberIndex> = candidates.map(|(member, _)| member).collect();
        if members.len() < self.quorum_size {
            return None;
        }
        members.sort_by_key(|&member| {
            let vote_index = target.voters.iter().position(|voter| *voter == member).unwrap_or(usize::MAX);
            let signer = &self.signers[usize::from(member)];
            (
                signer.is_lagging && target.attempt_count == 0,
                signer.penalty_end.max(now),
                member != self.own_member,
                vote_index,
            )
        });
        members.truncate(self.quorum_size);
        members.sort_unstable();
        Some(members)
    }
}

impl Attempt {
    fn is_complete(&self) -> bool {
        self.shares.iter().all(Option::is_some)
    }

    fn awaits_share(&self, member: MemberIndex) -> bool {
        self.request.commitments.iter().zip(&self.shares).any(|(signer, share)| signer.0 == member && share.is_none())
    }

    fn set_share(&mut self, member: MemberIndex, share: SignatureShare) {
        let index = self.request.commitments.iter().position(|signer| signer.0 == member);
        self.shares[index.expect("only the signers of an attempt have a debt for it")] = Some(share);
    }
}
