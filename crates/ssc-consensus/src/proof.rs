//! Signed statements, the certificates that a quorum of them forms, and their verification.

use serde::{Deserialize, Serialize};
use ssc_crypto::{verify_signature, verify_signatures};
use ssc_types::{
    Certificate, Digest, Domain, Group, Header, Height, MemberIndex, PublicKey, Purpose, Scope, Signature,
    SignedStatement, Statement, View,
};

use crate::{BlockId, MessageError, PastEpoch, Rank, Rejoin};

/// A replica's signed vote for a block (C2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// The block.
    pub block: BlockId,
    /// The signature over [`build_vote_statement`].
    pub signature: Signature,
}

/// A quorum of votes for one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrepareCertificate {
    /// The prepared block.
    pub block: BlockId,
    /// The signatures of 2f + 1 voters, by increasing member index.
    pub signatures: Vec<(MemberIndex, Signature)>,
}

/// A prepared block with the proof that it is prepared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lock {
    /// The genesis needs no proof.
    #[default]
    Genesis,
    /// A quorum voted for the block.
    Prepared(PrepareCertificate),
    /// The block is certified, which implies that it is prepared.
    Certified(Box<Certificate>),
    /// The epoch starts from this handover or migration block, which all its members know.
    Handover(BlockId),
}

impl Lock {
    /// Returns the block, or `None` for the genesis.
    pub fn get_block(&self) -> Option<BlockId> {
        match self {
            Self::Genesis => None,
            Self::Prepared(certificate) => Some(certificate.block),
            Self::Certified(certificate) => Some((&certificate.header).into()),
            Self::Handover(block) => Some(*block),
        }
    }

    /// Returns the rank of the block.
    pub fn get_rank(&self) -> Rank {
        self.get_block().unwrap_or_default().rank
    }
}

/// One replica's entry in a [`TimeoutCertificate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedTimeout {
    /// The replica that timed out.
    pub member: MemberIndex,
    /// The rank of its lock.
    pub lock_rank: Rank,
    /// The signature over [`build_timeout_statement`].
    pub signature: Signature,
}

/// A quorum of timeouts of one view (C5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeoutCertificate {
    /// The view that has ended.
    pub view: View,
    /// The timeouts of 2f + 1 replicas, by increasing member index.
    pub timeouts: Vec<SignedTimeout>,
}

impl TimeoutCertificate {
    /// Returns the lowest rank that the parent of the next view's first block may have (C1).
    pub fn get_highest_lock_rank(&self) -> Rank {
        self.timeouts.iter().map(|timeout| timeout.lock_rank).max().unwrap_or_default()
    }
}

/// Returns the bytes that a voter for `block` signs.
pub fn build_vote_statement(scope: &Scope, block: &BlockId) -> Statement {
    scope.build_statement(Purpose::Vote, &Digest::hash_value(Domain::ConsensusStatement, block))
}

/// Returns the bytes that a replica signs when it times out of `view` with a lock of `lock_rank`.
pub fn build_timeout_statement(scope: &Scope, view: View, lock_rank: Rank) -> Statement {
    scope.build_statement(Purpose::Timeout, &Digest::hash_value(Domain::ConsensusStatement, &(view, lock_rank)))
}

/// Returns the bytes that a recovering replica signs in a [`Rejoin`].
pub fn build_rejoin_statement(scope: &Scope, nonce: &[u8; 16], height: Height) -> Statement {
    scope.build_statement(Purpose::Rejoin, &Digest::hash_value(Domain::ConsensusStatement, &(nonce, height)))
}

pub(crate) fn build_header_statement(scope: &Scope, header: &Header) -> Statement {
    scope.build_statement(Purpose::Header, &header.compute_digest())
}

/// Verifies statements against the keys of one group in one epoch.
pub(crate) struct Verifier {
    pub scope: Scope,
    pub group: Group,
    pub past_epochs: Vec<PastEpoch>,
    /// Set if the replica has started from the block of an offline migration.
    pub migration_block: Option<BlockId>,
}

impl Verifier {
    /// Returns the certificate that ended the previous epoch.
    pub fn get_handover_certificate(&self) -> Option<&Certificate> {
        self.past_epochs.last().map(|past| &past.certificate)
    }

    /// Returns the handover block from which the epoch starts, or a later migration block.
    pub fn get_start_block(&self) -> Option<BlockId> {
        let handover = self.get_handover_certificate().and_then(|certificate| certificate.header.handover.as_ref());
        handover.map(BlockId::from).into_iter().chain(self.migration_block).max_by_key(|block| block.rank)
    }

    /// `member` must be an index into the group.
    pub fn attach_key(&self, member: MemberIndex, statement: Statement, signature: Signature) -> SignedStatement {
        SignedStatement { key: self.group.members[usize::from(member)].key, statement, signature }
    }

    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<(), MessageError> {
        let is_current = certificate.header.epoch == self.scope.epoch;
        require_signature(is_current && self.is_signed_by(self.group.key, certificate), "certificate")
    }

    /// Verifies a certificate of an earlier epoch. The key of that epoch proves nothing above its handover block.
    pub fn verify_past_certificate(&self, certificate: &Certificate) -> Result<(), MessageError> {
        let Header { epoch, height, .. } = certificate.header;
        let past = self.past_epochs.iter().find(|PastEpoch { certificate: Certificate { header, .. }, .. }| {
            header.epoch == epoch && header.handover.as_ref().is_some_and(|handover| height <= handover.height)
        });
        require_signature(past.is_some_and(|past| self.is_signed_by(past.key, certificate)), "past certificate")
    }

    fn is_signed_by(&self, key: PublicKey, Certificate { header, signature }: &Certificate) -> bool {
        let statement = build_header_statement(&Scope { epoch: header.epoch, ..self.scope }, header);
        verify_signature(&SignedStatement { key, statement, signature: *signature })
    }

    /// `own_vote` was signed by this replica, and is not verified again.
    pub fn verify_prepare_certificate(
        &self,
        certificate: &PrepareCertificate,
        own_vote: Option<(MemberIndex, Vote)>,
    ) -> Result<(), MessageError> {
        self.check_quorum(certificate.signatures.iter().map(|(member, _)| *member), "prepare certificate")?;
        let block = certificate.block;
        let statement = build_vote_statement(&self.scope, &block);
        let statements: Vec<_> = (certificate.signatures.iter())
            .filter(|&&(member, signature)| own_vote != Some((member, Vote { block, signature })))
            .map(|&(member, signature)| self.attach_key(member, statement, signature))
            .collect();
        require_signature(verify_signatures(&statements), "prepare certificate")
    }

    pub fn verify_lock(&self, lock: &Lock) -> Result<(), MessageError> {
        match lock {
            Lock::Genesis => Ok(()),
            Lock::Prepared(certificate) => self.verify_prepare_certificate(certificate, None),
            Lock::Certified(certificate) => self.verify_certificate(certificate),
            Lock::Handover(block) => require_signature(self.get_start_block() == Some(*block), "handover lock"),
        }
    }

    pub fn verify_timeout_certificate(&self, certificate: &TimeoutCertificate) -> Result<(), MessageError> {
        self.check_quorum(certificate.timeouts.iter().map(|timeout| timeout.member), "timeout certificate")?;
        let statements: Vec<_> =
            certificate.timeouts.iter().map(|timeout| self.expand_timeout(certificate.view, timeout)).collect();
        require_signature(verify_signatures(&statements), "timeout certificate")
    }

    pub fn verify_timeout(&self, view: View, timeout: &SignedTimeout) -> Result<(), MessageError> {
        require_signature(verify_signature(&self.expand_timeout(view, timeout)), "timeout")
    }

    pub fn verify_vote(&self, member: MemberIndex, vote: &Vote) -> bool {
        verify_signature(&self.attach_key(member, build_vote_statement(&self.scope, &vote.block), vote.signature))
    }

    pub fn verify_rejoin(&self, rejoin: &Rejoin) -> Result<(), MessageError> {
        self.check_member(rejoin.member)?;
        let statement = build_rejoin_statement(&self.scope, &rejoin.nonce, rejoin.height);
        require_signature(verify_signature(&self.attach_key(rejoin.member, statement, rejoin.signature)), "rejoin")
    }

    pub fn check_member(&self, member: MemberIndex) -> Result<(), MessageError> {
        let member_count = self.group.members.len();
        if usize::from(member) < member_count {
            Ok(())
        } else {
            Err(MessageError::UnknownMember { member, member_count })
        }
    }

    fn expand_timeout(&self, view: View, timeout: &SignedTimeout) -> SignedStatement {
        let statement = build_timeout_statement(&self.scope, view, timeout.lock_rank);
        self.attach_key(timeout.member, statement, timeout.signature)
    }

    fn check_quorum(
        &self,
        mut members: impl ExactSizeIterator<Item = MemberIndex> + Clone,
        kind: &'static str,
    ) -> Result<(), MessageError> {
        let quorum_size = self.group.get_quorum_size();
        if members.len() != quorum_size || !members.clone().is_sorted_by(|left, right| left < right) {
            return Err(MessageError::NoQuorum { kind, signer_count: members.len(), quorum_size });
        }
        members.try_for_each(|member| self.check_member(member))
    }
}

fn require_signature(is_valid: bool, kind: &'static str) -> Result<(), MessageError> {
    if is_valid { Ok(()) } else { Err(MessageError::InvalidSignature { kind }) }
}
