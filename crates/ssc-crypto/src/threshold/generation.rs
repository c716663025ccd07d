//! Distributed key generation: the protocol of the FROST paper, with the complaints of Pedersen's protocol.
//!
//! Every message is signed and public. All members must add the same messages and close the same phases.
//!
//! | Phase | Each member sends |
//! |---|---|
//! | Announcing | One encryption key per dealer, for this key generation only |
//! | Dealing | The commitment to a random polynomial, a proof of knowledge of its constant term, and each member's value of the polynomial, encrypted with HPKE (RFC 9180) |
//! | Confirming | For each dealer whose value is invalid, the decryption key, with which anybody verifies the complaint |
//!
//! The group key is the sum of the constant terms of the dealers without a complaint. At least 2f + 1 members deal, so
//! f faulty members learn nothing about its secret. A message names the digest of all earlier phases, so members to
//! whom a relay shows different messages refuse each other's later messages.

mod dealing;
mod secret;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_types::{
    ClusterId, Digest, Domain, Epoch, GROUP_SIZES, GroupId, MemberIndex, PublicKey, Purpose, Scope, Signature,
    SignedStatement, Statement,
};

use self::dealing::{Dealing, DecryptionKey, EncryptionKey};
pub use self::secret::KeyGenerationSecret;
use super::key_share::{PublicShares, compute_threshold};
use crate::{SigningKey, verify_signature};

/// The progress of a [`KeyGeneration`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyGenerationPhase {
    /// The members publish encryption keys.
    Announcing,
    /// The members publish commitments and encrypted shares.
    Dealing,
    /// The members confirm their shares, or complain.
    Confirming,
    /// The group key exists.
    Complete,
    /// At most f dealers remain after the complaints, which takes more than f faulty members.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Body {
    /// By dealer.
    Announcement(Vec<EncryptionKey>),
    Dealing(Dealing),
    /// The complaints, by dealer.
    Confirmation(BTreeMap<MemberIndex, DecryptionKey>),
}

/// One member's signed message in one phase. It contains no secret of an honest member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGenerationMessage {
    /// The member that signed it.
    pub sender: MemberIndex,
    body: Body,
    signature: Signature,
}

impl KeyGenerationMessage {
    /// Returns the phase to which the message belongs.
    pub fn get_phase(&self) -> KeyGenerationPhase {
        match self.body {
            Body::Announcement(_) => KeyGenerationPhase::Announcing,
            Body::Dealing(_) => KeyGenerationPhase::Dealing,
            Body::Confirmation(_) => KeyGenerationPhase::Confirming,
        }
    }
}

/// Why a [`KeyGeneration`] refuses a message. The last two variants prove that the sender is faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum KeyGenerationError {
    #[error("the message of member {sender} belongs to phase {actual:?}; expected {expected:?}")]
    Phase { sender: MemberIndex, actual: KeyGenerationPhase, expected: KeyGenerationPhase },
    #[error("member {0} owes no message in this phase")]
    UnexpectedSender(MemberIndex),
    #[error("the signature of member {0} is invalid, or it covers other members or other earlier messages")]
    Signature(MemberIndex),
    #[error("member {0} signed a message with a wrong length, an invalid point or an invalid proof of knowledge")]
    Malformed(MemberIndex),
    #[error("member {sender} signed a false complaint about member {dealer}")]
    FalseComplaint { sender: MemberIndex, dealer: MemberIndex },
}

/// The public transcript of one key generation. It is a deterministic function of the calls to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGeneration {
    scope: (ClusterId, GroupId, Epoch),
    members: Vec<PublicKey>,
    phase: KeyGenerationPhase,
    /// The digest of the arguments of [`Self::new`].
    session_digest: Digest,
    /// The digest of `session_digest` and the messages of all closed phases.
    transcript_digest: Digest,
    /// An excused member has an entry without keys, which no valid message has.
    announcements: BTreeMap<MemberIndex, Vec<EncryptionKey>>,
    dealings: BTreeMap<MemberIndex, Dealing>,
    confirmed_members: BTreeSet<MemberIndex>,
    faulty_members: BTreeSet<MemberIndex>,
}

impl KeyGeneration {
    /// Starts a key generation among the identity keys `members`. `context` tells attempts in one `scope` apart.
    ///
    /// # Panics
    ///
    /// If the length of `members` is not one of [`GROUP_SIZES`].
    pub fn new(scope: Scope, context: Digest, members: Vec<PublicKey>) -> Self {
        assert!(GROUP_SIZES.contains(&members.len()), "{} members; expected one of {GROUP_SIZES:?}", members.len());
        let scope = (scope.cluster, scope.group, scope.epoch);
        let session_digest = Digest::hash_value(Domain::KeyGeneration, &("session", scope, context, &members));
        Self {
            scope,
            members,
            phase: KeyGenerationPhase::Announcing,
            session_digest,
            transcript_digest: session_digest,
            announcements: BTreeMap::new(),
            dealings: BTreeMap::new(),
            confirmed_members: BTreeSet::new(),
            faulty_members: BTreeSet::new(),
        }
    }

    /// Returns the new key generation without `excused_members`, which send no message and get no share.
    ///
    /// # Panics
    ///
    /// If a member has sent a message, or fewer than 2f + 1 members remain.
    pub fn with_excused_members(mut self, excused_members: &BTreeSet<MemberIndex>) -> Self {
        assert!(self.announcements.is_empty(), "{} members have announced", self.announcements.len());
        self.announcements.extend(excused_members.iter().map(|member| (*member, Vec::new())));
        let remaining_count = self.list_missing_members().len();
        assert!(remaining_count >= compute_threshold(self.members.len()), "only {remaining_count} members remain");
        self
    }

    /// Iterates over the argument of [`Self::with_excused_members`].
    pub fn iter_excused_members(&self) -> impl Iterator<Item = &MemberIndex> {
        self.announcements.iter().filter_map(|(member, keys)| keys.is_empty().then_some(member))
    }

    /// Returns the current phase.
    pub fn get_phase(&self) -> KeyGenerationPhase {
        self.phase
    }

    /// Returns the identity keys of the members.
    pub fn get_members(&self) -> &[PublicKey] {
        &self.members
    }

    /// Returns the members that owe a message in the current phase.
    pub fn list_missing_members(&self) -> Vec<MemberIndex> {
        (0..self.members.len() as MemberIndex).filter(|member| self.is_missing(*member)).collect()
    }

    /// Returns the dealers with a verified complaint. Their polynomials are no part of the key.
    pub fn list_faulty_members(&self) -> Vec<MemberIndex> {
        self.faulty_members.iter().copied().collect()
    }

    /// Returns the group key once the phase is [`KeyGenerationPhase::Complete`].
    pub fn get_group_key(&self) -> Option<PublicKey> {
        (self.phase == KeyGenerationPhase::Complete)
            .then(|| dealing::compute_group_key(self.iter_qualified_dealings().map(|(_, dealing)| dealing)))
    }

    /// Returns what [`Self::add_message`] would return, and changes nothing.
    pub fn check_message(&self, message: &KeyGenerationMessage) -> Result<(), KeyGenerationError> {
        let KeyGenerationMessage { sender, ref body, signature } = *message;
        if message.get_phase() != self.phase {
            return Err(KeyGenerationError::Phase { sender, actual: message.get_phase(), expected: self.phase });
        }
        if !self.is_missing(sender) {
            return Err(KeyGenerationError::UnexpectedSender(sender));
        }
        let (key, statement) = (self.members[usize::from(sender)], self.build_statement(sender, body));
        if !verify_signature(&SignedStatement { key, statement, signature }) {
            return Err(KeyGenerationError::Signature(sender));
        }
        match body {
            Body::Announcement(keys) if keys.len() == self.members.len() => Ok(()),
            Body::Dealing(dealing) if dealing.is_valid(sender, self.members.len()) => Ok(()),
            Body::Announcement(_) | Body::Dealing(_) => Err(KeyGenerationError::Malformed(sender)),
            Body::Confirmation(complaints) => {
                let false_complaint =
                    complaints.iter().find(|(dealer, key)| !self.is_valid_complaint(sender, **dealer, key));
                false_complaint
                    .map_or(Ok(()), |(&dealer, _)| Err(KeyGenerationError::FalseComplaint { sender, dealer }))
            }
        }
    }

    /// Verifies and records `message`, and closes the phase if no member is missing. An error changes nothing.
    pub fn add_message(&mut self, message: &KeyGenerationMessage) -> Result<(), KeyGenerationError> {
        self.check_message(message)?;
        match &message.body {
            Body::Announcement(keys) => drop(self.announcements.insert(message.sender, keys.clone())),
            Body::Dealing(dealing) => drop(self.dealings.insert(message.sender, dealing.clone())),
            Body::Confirmation(complaints) => {
                self.confirmed_members.insert(message.sender);
                self.faulty_members.extend(complaints.keys());
            }
        }
        if self.list_missing_members().is_empty() {
            self.close_phase();
        }
        Ok(())
    }

    /// Continues without the missing members if 2f + 1 have sent their message, and returns whether it did.
    ///
    /// A member that misses the first phase gets no share. One that misses the last phase gets none if a dealer has
    /// sent it an invalid value. Such a member is one of the f faults of the new key.
    pub fn close_phase(&mut self) -> bool {
        let threshold = compute_threshold(self.members.len());
        let announcement_count = self.announcements.len() - self.iter_excused_members().count();
        self.phase = match self.phase {
            KeyGenerationPhase::Announcing if announcement_count >= threshold => KeyGenerationPhase::Dealing,
            KeyGenerationPhase::Dealing if self.dealings.len() >= threshold => KeyGenerationPhase::Confirming,
            KeyGenerationPhase::Confirming if self.confirmed_members.len() >= threshold => {
                let has_honest_dealer = self.iter_qualified_dealings().count() > threshold / 2;
                if has_honest_dealer { KeyGenerationPhase::Complete } else { KeyGenerationPhase::Failed }
            }
            _ => return false,
        };
        let transcript = ("transcript", self.session_digest, &self.announcements, &self.dealings);
        self.transcript_digest = Digest::hash_value(Domain::KeyGeneration, &transcript);
        true
    }

    /// Returns the verifying shares once the phase is [`KeyGenerationPhase::Complete`].
    pub(super) fn compute_public_shares(&self) -> Option<std::sync::Arc<PublicShares>> {
        let dealings = self.iter_qualified_dealings().map(|(_, dealing)| dealing);
        (self.phase == KeyGenerationPhase::Complete)
            .then(|| dealing::compute_public_shares(dealings, self.members.len()))
    }

    fn get_scope(&self) -> Scope {
        let (cluster, group, epoch) = self.scope;
        Scope { cluster, group, epoch }
    }

    fn is_missing(&self, member: MemberIndex) -> bool {
        let announcement = self.announcements.get(&member);
        let has_announced = announcement.is_some_and(|keys| !keys.is_empty());
        match self.phase {
            KeyGenerationPhase::Announcing => usize::from(member) < self.members.len() && announcement.is_none(),
            KeyGenerationPhase::Dealing => has_announced && !self.dealings.contains_key(&member),
            KeyGenerationPhase::Confirming => has_announced && !self.confirmed_members.contains(&member),
            KeyGenerationPhase::Complete | KeyGenerationPhase::Failed => false,
        }
    }

    fn is_valid_complaint(&self, sender: MemberIndex, dealer: MemberIndex, key: &DecryptionKey) -> bool {
        self.dealings.get(&dealer).is_some_and(|dealing| {
            key.compute_encryption_key() == self.announcements[&sender][usize::from(dealer)]
                && dealing.decrypt_share(&self.session_digest, dealer, sender, key).is_none()
        })
    }

    fn iter_qualified_dealings(&self) -> impl Iterator<Item = (MemberIndex, &Dealing)> {
        let dealings = self.dealings.iter().map(|(dealer, dealing)| (*dealer, dealing));
        dealings.filter(|(dealer, _)| !self.faulty_members.contains(dealer))
    }

    fn build_statement(&self, sender: MemberIndex, body: &Body) -> Statement {
        let digest = Digest::hash_value(Domain::KeyGeneration, &("message", self.transcript_digest, sender, body));
        self.get_scope().build_statement(Purpose::KeyGeneration, &digest)
    }

    fn sign_body(&self, sender: MemberIndex, body: Body, identity: &SigningKey) -> KeyGenerationMessage {
        KeyGenerationMessage { sender, signature: identity.sign(&self.build_statement(sender, &body)), body }
    }
}
