use ssc_consensus::{BlockContent, PrepareCertificate, build_vote_statement};

use super::*;

/// A group of four whose members have all blocks up to height 3, and a lock on block 2.
struct Fixture {
    history: RegistryHistory,
    /// By height minus 1.
    locks: Vec<Lock>,
    reports: Vec<Report>,
}

impl Fixture {
    fn new() -> Self {
        let (registry, keys) = ssc_crypto::deal_cluster(&[4], |_| String::new(), [1; 32]);
        let (mut report, mut locks) = (Report { checkpoint_height: Some(0), ..Report::default() }, Vec::new());
        let mut parent_digest = Digest::default();
        for height in 1..=3 {
            let block =
                Block::new(BlockContent { height, parent_digest, payload: vec![0].into(), ..BlockContent::default() });
            let statement = build_vote_statement(&registry.get_scope(GroupId(0)), &block.get_id());
            let signatures = (0..3).zip(&keys[0]).map(|(member, keys)| (member, keys.identity.sign(&statement)));
            locks.push(Lock::Prepared(PrepareCertificate { block: block.get_id(), signatures: signatures.collect() }));
            parent_digest = block.get_digest();
            report.batches.insert(parent_digest, Vec::new());
            report.blocks.insert(parent_digest, block.into());
        }
        report.safety = Some(SafetyRecord { lock: locks[1].clone(), ..SafetyRecord::create_initial() });
        Self { history: registry.into(), locks, reports: vec![report; 4] }
    }

    fn get_safety_mut(&mut self, member: usize) -> &mut SafetyRecord {
        self.reports[member].safety.as_mut().unwrap()
    }

    fn compute_plan(&self) -> Result<Plan, String> {
        Plan::compute(&self.history, GroupId(0), &(0..).zip(&self.reports).collect()).map_err(|error| error.to_string())
    }
}

#[test]
fn lock_of_one_member_decides_and_the_next_view_is_unused() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.compute_plan().unwrap().chain.len(), 2);
    fixture.get_safety_mut(2).lock = fixture.locks[2].clone();
    fixture.get_safety_mut(1).view = 7;
    let plan = fixture.compute_plan().unwrap();
    assert_eq!((plan.last_block, plan.chain.len()), (fixture.locks[2].get_block(), 3));
    assert_eq!(plan.migration_block.rank, Rank { view: 9, height: 4 });

    // A stale report gives another migration block, for which its author does not vote.
    fixture.get_safety_mut(3).has_timed_out = true;
    assert_ne!(fixture.compute_plan().unwrap().migration_block.digest, plan.migration_block.digest);
}

#[test]
fn lock_without_valid_signatures_is_refused() {
    let mut fixture = Fixture::new();
    let Lock::Prepared(mut certificate) = fixture.locks[2].clone() else { unreachable!() };
    certificate.block.rank.height = 4;
    for lock in [Lock::Handover(certificate.block), Lock::Prepared(certificate)] {
        fixture.get_safety_mut(1).lock = lock;
        assert_eq!(fixture.compute_plan().err().unwrap(), "the report of replica 0.1 is invalid; add --without 0.1");
    }
}

#[test]
fn a_quorum_needs_its_safety_records_and_a_chain_from_its_checkpoints() {
    let mut fixture = Fixture::new();
    for (member, report) in fixture.reports.iter_mut().enumerate() {
        report.blocks.retain(|_, block| block.height > 1);
        report.checkpoint_height = Some(Height::from(member > 0));
    }
    assert_eq!(fixture.compute_plan().unwrap().converting_members, [1, 2, 3]);
    fixture.get_safety_mut(2).is_recovering = true;
    assert!(fixture.compute_plan().err().unwrap().contains("only the members [1, 3] have both"));
}

#[test]
fn certificate_that_conflicts_with_the_highest_lock_is_refused() {
    let (registry, keys) = ssc_crypto::deal_cluster(&[4], |_| String::new(), [1; 32]);
    // The highest lock has view 0 and height 3, and the reports have all its ancestors.
    for (height, is_ancestor) in [(1, true), (2, true), (1, false), (2, false), (3, false)] {
        let mut fixture = Fixture::new();
        fixture.get_safety_mut(0).lock = fixture.locks[2].clone();
        let ancestor = fixture.locks[height as usize - 1].get_block().unwrap();
        let block_digest = if is_ancestor { ancestor.digest } else { Digest([7; 32]) };
        let header = ssc_types::Header { height, block_digest, ..Default::default() };
        let statement =
            registry.get_scope(GroupId(0)).build_statement(ssc_types::Purpose::Header, &header.compute_digest());
        let mut certificate = ssc_types::Certificate { header, signature: Default::default() };
        fixture.reports[3].certificates.insert(block_digest, certificate.clone());
        assert!(fixture.compute_plan().is_ok(), "a forged certificate blocks the migration");
        certificate.signature = ssc_crypto::sign_with_shares(keys[0].iter().map(|keys| &keys.group_share), &statement);
        fixture.reports[3].certificates.insert(block_digest, certificate);
        let error = fixture.compute_plan().err().unwrap_or_default();
        assert_eq!(error.contains("of 0.3 conflict with the highest block (0.0)"), !is_ancestor, "{height}: {error}");
    }
}
