//! Pins the encodings that are written to disk or signed. A change here needs a new format version.

use ssc_consensus::*;
use ssc_types::{Bytes, ClusterId, Digest, GroupId, Scope, Timestamp, codec};

const RANK: Rank = Rank { view: 2, height: 3 };
const BLOCK: BlockId = BlockId { rank: RANK, digest: Digest([9; 32]) };

#[test]
fn block_encoding_is_stable() {
    let block = Block::new(BlockContent {
        epoch: 1,
        view: 2,
        height: 3,
        parent_view: 1,
        parent_digest: Digest([9; 32]),
        time: Timestamp(4),
        executes_nothing: true,
        rejoins: vec![Rejoin { member: 5, nonce: [6; 16], height: 2, signature: [7; 64].into() }],
        payload: Bytes::from_static(&[8]),
    });
    let expected = [&[1, 2, 3, 1][..], &[9; 32], &[4, 1, 1, 5], &[6; 16], &[2], &[7; 64], &[1, 8]].concat();
    assert_eq!(codec::encode(&block), expected);
    assert_eq!(block.get_digest(), Digest::hash_parts(ssc_types::Domain::Block, &[&expected]));
    assert_eq!(codec::decode(&expected), Ok(block));
}

#[test]
fn safety_record_encoding_is_stable() {
    let timeouts = vec![SignedTimeout { member: 5, lock_rank: RANK, signature: [7; 64].into() }];
    let record = SafetyRecord {
        epoch: 1,
        view: 4,
        has_timed_out: true,
        timeout_certificate: Some(TimeoutCertificate { view: 3, timeouts }),
        highest_vote: RANK,
        lock: Lock::Prepared(PrepareCertificate { block: BLOCK, signatures: vec![(6, [8; 64].into())] }),
        is_recovering: false,
    };
    let expected = [&[1, 4, 1, 1, 3, 1, 5, 2, 3][..], &[7; 64], &[2, 3, 1, 2, 3], &[9; 32], &[1, 6], &[8; 64], &[0]];
    assert_eq!(codec::encode(&record), expected.concat());
}

#[test]
fn every_statement_names_its_cluster_group_and_epoch() {
    let build_statements = |cluster, group, epoch| {
        let scope = Scope { cluster: ClusterId([cluster; 16]), group: GroupId(group), epoch };
        [
            build_vote_statement(&scope, &BLOCK),
            build_timeout_statement(&scope, 2, RANK),
            build_rejoin_statement(&scope, &[6; 16], 3),
        ]
    };
    let statements = [(0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1)]
        .map(|(cluster, group, epoch)| build_statements(cluster, group, epoch));
    assert_eq!(
        statements
            .as_flattened()
            .iter()
            .map(|statement| statement.to_vec())
            .collect::<std::collections::BTreeSet<_>>()
            .len(),
        12
    );
}
