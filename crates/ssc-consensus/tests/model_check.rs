//! An exhaustive search of the safety rules C1 to C3, C5, R2 to R4 and M4 for a group of 4.
//!
//! The model has three honest replicas. One may lose its safety record once, in any [`DiskFault`] that it can detect.
//! The fourth signs everything, so two honest signatures make a quorum. The adversary leads every view and controls the
//! network: a replica may act on any certificate that the signatures so far can form. A leader equivocates by choosing
//! different parents, or different variants of a block with the same parent.
//!
//! Steps that only restrict a replica are merged into the step that follows them or left out: entering a view,
//! raising a lock without a share, and voting for a block that is already prepared. A share comes with shares for all
//! ancestors from the same view, which C3 allows. Visited states are stored as 128-bit hashes.
//!
//! `SSC_MODEL_BOUNDS=VIEWS,HEIGHT,VARIANTS` overrides the bounds of the search with all rules.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::FixedState;

const GENESIS: usize = 0;
const MAX_VIEW_COUNT: usize = 4;

/// View and height.
type Rank = (u8, u8);
/// One bit per block index.
type BlockSet = u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    /// C2: a block with a parent from an earlier view gets only the first vote of a view.
    FirstVote,
    /// C3: locks only increase.
    IncreasingLock,
    /// R2: a replica without its safety record signs nothing.
    Recovering,
    /// R3: only a block that is newer than the loss ends the recovery, not just any certified block.
    FreshRejoin,
    /// M4: a recovering record of an earlier epoch stays recovering.
    InheritedRecovery,
    /// M4: a record of an earlier epoch beside the key share is an old copy.
    OutdatedRecord,
    /// M4: a replica is recovering before it asks for a lost share.
    ShareRecovery,
    /// Each attempt of a key generation has its own secret, so that of a cancelled one gives no share.
    FreshSecret,
    /// R2: the log of a peer keeps the highest vote of a member in any of its locks, not only in the newest one.
    StoredPeerVote,
    /// R4: a late proof starts a recovery too.
    LateProof,
    /// A lock shows a fork only against a block with its own certificate, not against an ancestor of one.
    OwnCertificate,
}

/// The record on a disk that is empty or from an earlier epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OldRecord {
    Missing,
    Recovering,
    Intact,
}

/// What a key file has for the current epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum KeyFile {
    Share,
    CurrentSecret,
    CancelledSecret,
    NoSecret,
}

#[derive(Clone, Copy, Debug)]
#[allow(dead_code, reason = "the fields are read by Debug, in counterexamples")]
enum DiskFault {
    OldDisk(OldRecord, KeyFile),
    /// The replica is initialized again. This peer has had a lock with its vote, restarts, and answers its probe.
    Reinitialization {
        peer: usize,
    },
    /// The replica is rolled back, repeats its vote for this certified block, and then gets the proof of a lower vote.
    Rollback {
        block: usize,
    },
}

struct Block {
    rank: Rank,
    parent: usize,
    /// The variants of a block are adjacent in the list of blocks.
    variant: u8,
    /// Includes the block itself.
    ancestors: BlockSet,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct SafetyRecord {
    view: u8,
    has_timed_out: bool,
    highest_vote: Rank,
    lock: Rank,
    is_recovering: bool,
}

/// The signatures outlive a wipe, because the adversary keeps them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    safety: SafetyRecord,
    votes: BlockSet,
    shares: BlockSet,
    /// By view, the lowest lock that it signed in a timeout.
    timeouts: [Option<Rank>; MAX_VIEW_COUNT],
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    /// Replica 0 is the one that may be wiped. The others are interchangeable.
    replicas: [Replica; 3],
    has_wiped: bool,
    /// While replica 0 recovers, the blocks that existed before its wipe and so cannot carry its rejoin.
    old_blocks: BlockSet,
}

#[derive(Clone, Copy, Debug)]
#[allow(dead_code, reason = "the fields are read by Debug, in counterexamples")]
enum Step {
    Vote { replica: usize, block: usize, rank: Rank, parent: usize },
    Share { replica: usize, block: usize },
    TimeOut { replica: usize, view: u8 },
    Wipe(DiskFault),
    Rejoin { block: usize },
}

struct Model {
    view_count: u8,
    blocks: Vec<Block>,
    removed_rule: Option<Rule>,
    visited: HashSet<[u64; 2]>,
}

fn iter_blocks(mut set: BlockSet) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        index
    })
}

impl State {
    fn find_quorums(&self, get_set: impl Fn(&Replica) -> BlockSet) -> BlockSet {
        let [first, second, third] = self.replicas.each_ref().map(get_set);
        first & second | first & third | second & third
    }

    /// Erases what no later step reads: who formed a quorum, and the highest vote in a view that has ended.
    fn canonicalize(mut self) -> Self {
        let prepared = self.find_quorums(|replica| replica.votes);
        let certified = self.find_quorums(|replica| replica.shares);
        for Replica { safety, votes, shares, .. } in &mut self.replicas {
            *votes |= prepared;
            *shares |= certified;
            if safety.has_timed_out || safety.highest_vote.0 < safety.view {
                safety.highest_vote = (0, 0);
            }
        }
        self.replicas[1..].sort_unstable();
        self
    }

    fn get_voted_blocks(&self) -> BlockSet {
        self.replicas.iter().fold(0, |set, replica| set | replica.votes)
    }

    /// Returns the lowest possible highest lock of a timeout certificate for the view before `view`.
    fn find_min_parent_rank(&self, view: u8) -> Option<Rank> {
        let mut locks = self.replicas.map(|replica| replica.timeouts[usize::from(view.checked_sub(1)?)]);
        locks.sort_by_key(|lock| (lock.is_none(), *lock));
        locks[1]
    }

    /// Returns the state in which `replica` is in `view` and may sign there.
    fn enter_view(mut self, replica: usize, view: u8) -> Option<Self> {
        let is_view_proved = view == 0 || self.find_min_parent_rank(view).is_some();
        let safety = &mut self.replicas[replica].safety;
        if view > safety.view && is_view_proved {
            (safety.view, safety.has_timed_out) = (view, false);
        }
        (safety.view == view && !safety.has_timed_out && !safety.is_recovering).then_some(self)
    }

    fn sign_timeout(&mut self, replica: usize) {
        let Replica { safety, timeouts, .. } = &mut self.replicas[replica];
        safety.has_timed_out = true;
        let timeout = &mut timeouts[usize::from(safety.view)];
        *timeout = Some(timeout.map_or(safety.lock, |lock| lock.min(safety.lock)));
    }
}

impl Model {
    fn new([view_count, max_height, variant_count]: [u8; 3], removed_rule: Option<Rule>) -> Self {
        let mut blocks = vec![Block { rank: (0, 0), parent: GENESIS, variant: 0, ancestors: 1 }];
        let mut parent = GENESIS;
        while parent < blocks.len() && blocks[parent].rank.1 < max_height {
            let (parent_view, parent_height) = blocks[parent].rank;
            for (view, variant) in
                (parent_view..view_count).flat_map(|view| (0..variant_count).map(move |variant| (view, variant)))
            {
                assert!(blocks.len() < BlockSet::BITS as usize, "the bounds allow more than 128 blocks");
                let ancestors = blocks[parent].ancestors | 1 << blocks.len();
                blocks.push(Block { rank: (view, parent_height + 1), parent, variant, ancestors });
            }
            parent += 1;
        }
        assert!(usize::from(view_count) <= MAX_VIEW_COUNT, "view_count is {view_count}");
        Self { view_count, blocks, removed_rule, visited: HashSet::default() }
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn cast_vote(&self, state: &State, replica: usize, block: usize) -> Option<State> {
        let Block { rank, parent, .. } = self.blocks[block];
        let parent_rank = self.blocks[parent].rank;
        let highest_vote = state.replicas[replica].safety.highest_vote;
        let is_first_vote = highest_vote.0 < rank.0 || !self.has_rule(Rule::FirstVote);
        let is_justified =
            || is_first_vote && state.find_min_parent_rank(rank.0).is_some_and(|lock| lock <= parent_rank);
        if rank <= highest_vote || (parent_rank.0 < rank.0 && !is_justified()) {
            return None;
        }
        let mut next = state.enter_view(replica, rank.0)?;
        next.replicas[replica].safety.highest_vote = rank;
        next.replicas[replica].votes |= 1 << block;
        Some(next)
    }

    fn sign_share(&self, state: &State, replica: usize, block: usize) -> Option<State> {
        let rank = self.blocks[block].rank;
        let mut next = state.enter_view(replica, rank.0)?;
        let Replica { safety, shares, .. } = &mut next.replicas[replica];
        safety.lock = if self.has_rule(Rule::IncreasingLock) { safety.lock.max(rank) } else { rank };
        let ancestors = iter_blocks(self.blocks[block].ancestors & !1);
        *shares |=
            ancestors.filter(|&index| self.blocks[index].rank.0 == rank.0).fold(0, |set, index| set | 1 << index);
        Some(next)
    }

    /// Returns whether a replica is recovering by the time at which it has its share (M4).
    fn detects_old_disk(&self, record: OldRecord, key_file: KeyFile) -> bool {
        let shows_loss = match record {
            OldRecord::Missing => self.has_rule(Rule::Recovering),
            OldRecord::Recovering => self.has_rule(Rule::InheritedRecovery),
            OldRecord::Intact => false,
        };
        shows_loss
            || match key_file {
                KeyFile::Share => self.has_rule(Rule::OutdatedRecord),
                KeyFile::CurrentSecret => false,
                KeyFile::CancelledSecret => self.has_rule(Rule::FreshSecret) && self.has_rule(Rule::ShareRecovery),
                KeyFile::NoSecret => self.has_rule(Rule::ShareRecovery),
            }
    }

    /// Returns each distinct record with which replica 0 can continue after a fault, with one such fault.
    fn collect_disk_faults(&self, state: &State) -> BTreeMap<SafetyRecord, DiskFault> {
        let mut faults = BTreeMap::new();
        let mut add_fault = |fault, is_detected: bool, record| {
            let record = if is_detected { SafetyRecord { is_recovering: true, ..Default::default() } } else { record };
            faults.entry(record).or_insert(fault);
        };
        for record in [OldRecord::Missing, OldRecord::Recovering, OldRecord::Intact] {
            for key_file in [KeyFile::Share, KeyFile::CurrentSecret, KeyFile::CancelledSecret, KeyFile::NoSecret] {
                // These are the files of a member that was down during the handover, so such a copy counts as the one fault.
                if (record, key_file) != (OldRecord::Intact, KeyFile::CurrentSecret) {
                    let is_detected = self.detects_old_disk(record, key_file);
                    add_fault(DiskFault::OldDisk(record, key_file), is_detected, SafetyRecord::default());
                }
            }
        }
        let own_votes = state.replicas[0].votes;
        for peer in (1..3).filter(|peer| state.replicas[*peer].shares & own_votes != 0) {
            let lock = state.replicas[peer].safety.lock;
            let is_in_newest_lock = iter_blocks(own_votes).any(|block| self.blocks[block].rank == lock);
            let is_detected = is_in_newest_lock || self.has_rule(Rule::StoredPeerVote);
            add_fault(DiskFault::Reinitialization { peer }, is_detected, SafetyRecord::default());
        }
        for block in iter_blocks(own_votes & state.find_quorums(|replica| replica.shares)) {
            let rank = self.blocks[block].rank;
            if iter_blocks(own_votes).any(|vote| self.blocks[vote].rank < rank) {
                let record = SafetyRecord { view: rank.0, highest_vote: rank, lock: rank, ..Default::default() };
                add_fault(DiskFault::Rollback { block }, self.has_rule(Rule::LateProof), record);
            }
        }
        faults
    }

    fn wipe_disk(&self, mut state: State, record: SafetyRecord) -> State {
        state.replicas[0].safety = record;
        State { has_wiped: true, old_blocks: state.get_voted_blocks(), ..state }
    }

    fn finish_recovery(&self, mut state: State, block: usize) -> State {
        let lock = self.blocks[block].rank;
        state.replicas[0].safety =
            SafetyRecord { view: lock.0, highest_vote: (lock.0, u8::MAX), lock, ..Default::default() };
        state.sign_timeout(0);
        State { old_blocks: 0, ..state }
    }

    fn collect_successors(&self, state: &State) -> Vec<(Step, State)> {
        let (prepared, voted) = (state.find_quorums(|replica| replica.votes), state.get_voted_blocks());
        let proposals: Vec<_> = (1..self.blocks.len())
            .filter(|&block| self.blocks[block].parent == GENESIS || prepared >> self.blocks[block].parent & 1 == 1)
            .filter(|&block| prepared >> block & 1 == 0)
            .filter(|&block| self.blocks[block].variant == 0 || voted >> (block - 1) & 1 == 1)
            .collect();
        let mut successors = Vec::new();
        for replica in 0..3 {
            for &block in &proposals {
                let step =
                    Step::Vote { replica, block, rank: self.blocks[block].rank, parent: self.blocks[block].parent };
                successors.extend(self.cast_vote(state, replica, block).map(|next| (step, next)));
            }
            for block in iter_blocks(prepared) {
                successors
                    .extend(self.sign_share(state, replica, block).map(|next| (Step::Share { replica, block }, next)));
            }
            for view in 0..self.view_count - 1 {
                let Some(mut next) = state.enter_view(replica, view) else { continue };
                next.sign_timeout(replica);
                successors.push((Step::TimeOut { replica, view }, next));
            }
        }
        if !state.has_wiped {
            let faults = self.collect_disk_faults(state).into_iter();
            successors.extend(faults.map(|(record, fault)| (Step::Wipe(fault), self.wipe_disk(*state, record))));
        } else if state.replicas[0].safety.is_recovering {
            let old_blocks = if self.has_rule(Rule::FreshRejoin) { state.old_blocks } else { 0 };
            let blocks = iter_blocks(state.find_quorums(|replica| replica.shares) & !old_blocks);
            successors.extend(blocks.map(|block| (Step::Rejoin { block }, self.finish_recovery(*state, block))));
        }
        successors
    }

    /// Ancestors precede their descendants in the list of blocks, so the last certified block must have all others.
    fn has_fork(&self, state: &State) -> bool {
        let certified = state.find_quorums(|replica| replica.shares);
        iter_blocks(certified).last().is_some_and(|last| certified & !self.blocks[last].ancestors != 0)
    }

    /// Returns whether the comparison of histories on a new connection can report the lock of an honest replica.
    fn reports_fork(&self, state: &State) -> bool {
        let mut committed = state.find_quorums(|replica| replica.shares);
        if !self.has_rule(Rule::OwnCertificate) {
            committed = iter_blocks(committed).fold(0, |set, block| set | self.blocks[block].ancestors);
        }
        let iter_ranks = |set| iter_blocks(set).map(|block| self.blocks[block].rank);
        iter_ranks(state.find_quorums(|replica| replica.votes))
            .any(|lock| iter_ranks(committed).any(|(view, height)| lock.0 > view && lock.1 <= height))
    }

    /// A share in the last view disables no other step, so a replica that is in that view signs all that it can at once.
    fn sign_last_view_shares(&self, mut state: State) -> State {
        let last_view = self.view_count - 1;
        for block in iter_blocks(state.find_quorums(|replica| replica.votes)) {
            for replica in 0..3 {
                if state.replicas[replica].safety.view == last_view {
                    state = self.sign_share(&state, replica, block).unwrap_or(state);
                }
            }
        }
        state
    }

    /// Searches depth first, and returns the steps to a fork in reverse order.
    fn find_fork(&mut self, state: &State) -> Option<Vec<Step>> {
        let canonical = state.canonicalize();
        if !self.visited.insert([1, 2].map(|seed| FixedState::with_seed(seed).hash_one(canonical))) {
            return None;
        }
        if self.has_fork(state)
            || (self.removed_rule.is_none_or(|rule| rule == Rule::OwnCertificate) && self.reports_fork(state))
        {
            return Some(Vec::new());
        }
        self.collect_successors(state).into_iter().find_map(|(step, next)| {
            let mut steps = self.find_fork(&self.sign_last_view_shares(next))?;
            steps.push(step);
            Some(steps)
        })
    }
}

#[test]
fn no_reachable_state_has_a_fork() {
    let bounds_list = std::env::var("SSC_MODEL_BOUNDS").unwrap_or_else(|_| "2,2,2 2,3,1 3,1,1 1,3,2".into());
    for bounds in bounds_list.split(' ') {
        let values: Vec<u8> = bounds.split(',').map(|value| value.parse().unwrap()).collect();
        let mut model = Model::new(values.try_into().expect("bounds have the form VIEWS,HEIGHT,VARIANTS"), None);
        let reversed_steps = model.find_fork(&State::default());
        assert!(reversed_steps.is_none(), "fork, last step first: {reversed_steps:#?}");
        println!("bounds {bounds}: {} states", model.visited.len());
    }
}

#[test]
fn removing_any_one_rule_forks_the_log() {
    use Rule::*;
    let epoch_rules = [Recovering, InheritedRecovery, OutdatedRecord, ShareRecovery, FreshSecret];
    for rule in [FirstVote, IncreasingLock, FreshRejoin, StoredPeerVote, LateProof].into_iter().chain(epoch_rules) {
        // A late proof needs two blocks, and the fork is above them.
        let bounds = if rule == LateProof { [1, 3, 2] } else { [2, 2, 1] };
        let mut steps = Model::new(bounds, Some(rule)).find_fork(&State::default()).expect("the log forks");
        steps.reverse();
        println!("without {rule:?}: {steps:?}");
    }
}

#[test]
fn comparing_a_lock_with_an_ancestor_of_a_certified_block_reports_a_false_fork() {
    assert!(Model::new([3, 2, 1], Some(Rule::OwnCertificate)).find_fork(&State::default()).is_some());
}
