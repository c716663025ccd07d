//! The messages of an initialization, and their verification. The coordinator and each host run the same checks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use ssc_crypto::{KeyGeneration, KeyGenerationError, KeyGenerationMessage, SigningKey, verify_signature};
use ssc_types::{
    Digest, Domain, GroupId, MemberIndex, PublicKey, Purpose, Registry, RegistryError, ReplicaId, Signature,
    SignedStatement, Statement,
};

use super::{ClusterPlan, compute_fingerprint};

/// What a host signs with its host key. A list has one entry per replica of the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum HostStatement {
    Enrollment(Vec<PublicKey>),
    Attestation(Vec<GroupResult>),
    Completion { fingerprint: Digest },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GroupResult {
    pub key: PublicKey,
    /// Exposes a host that has shown one identity key to its group and another to the rest of the cluster.
    pub members_digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Message {
    Host { index: usize, statement: HostStatement, signature: Signature },
    KeyGeneration(GroupId, Box<KeyGenerationMessage>),
}

/// Why an initialization refuses a message or cannot finish.
#[derive(Debug, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum InitializationError {
    #[error("the other side has another inventory or another release; use the same ones on all machines")]
    PlanMismatch,
    #[error("a message does not decode, or names a host or a group that does not take part in this step")]
    UnexpectedMessage,
    #[error("a message of host {0} does not have the signature of its key in [host_keys]")]
    Signature(String),
    #[error("host {0} signed a message that is malformed, premature, or contradicts an earlier message")]
    Contradiction(String),
    #[error("key generation of group {0}: {1}")]
    KeyGeneration(GroupId, KeyGenerationError),
    #[error("host {0} dealt an invalid share; replace it in the inventory and start again")]
    FaultyHost(String),
    #[error(transparent)]
    Registry(#[from] RegistryError),
}

/// The verified messages. A host gets the key generation messages of its own groups only.
pub(super) struct Transcript<'a> {
    pub plan: &'a ClusterPlan,
    identities: BTreeMap<ReplicaId, PublicKey>,
    generations: BTreeMap<GroupId, KeyGeneration>,
    group_keys: BTreeMap<GroupId, PublicKey>,
    attested_hosts: BTreeSet<usize>,
    completed_hosts: BTreeSet<usize>,
    /// With its fingerprint.
    registry: Option<(Registry, Digest)>,
}

impl<'a> Transcript<'a> {
    pub fn new(plan: &'a ClusterPlan) -> Self {
        Self {
            plan,
            identities: BTreeMap::new(),
            generations: BTreeMap::new(),
            group_keys: BTreeMap::new(),
            attested_hosts: BTreeSet::new(),
            completed_hosts: BTreeSet::new(),
            registry: None,
        }
    }

    /// Returns the key generation of `group` once all its members are enrolled.
    pub fn get_generation(&self, group: GroupId) -> Option<&KeyGeneration> {
        self.generations.get(&group)
    }

    /// Returns the registry once all hosts have attested their groups.
    pub fn get_registry(&self) -> Option<&Registry> {
        self.registry.as_ref().map(|(registry, _)| registry)
    }

    pub fn has_completed(&self, host_index: usize) -> bool {
        self.completed_hosts.contains(&host_index)
    }

    /// Returns the hosts that owe a message for the earliest step that is unfinished.
    pub fn list_awaited_hosts(&self) -> Vec<&'a str> {
        let has_message_due = |id: &ReplicaId| {
            self.get_generation(id.group)
                .is_some_and(|generation| generation.list_missing_members().contains(&id.member))
        };
        let hosts = &self.plan.hosts;
        let steps: [&dyn Fn(usize) -> bool; 4] = [
            &|index| !self.identities.contains_key(&hosts[index].replicas[0]),
            &|index| hosts[index].replicas.iter().any(has_message_due),
            &|index| !self.attested_hosts.contains(&index),
            &|index| !self.has_completed(index),
        ];
        let mut names = steps.into_iter().map(|is_awaited| {
            Vec::from_iter((0..hosts.len()).filter(|index| is_awaited(*index)).map(|index| &*hosts[index].name))
        });
        names.find(|names| !names.is_empty()).unwrap_or_default()
    }

    pub fn sign_statement(&self, index: usize, statement: HostStatement, host_key: &SigningKey) -> Message {
        Message::Host { index, signature: host_key.sign(&self.build_statement(index, &statement)), statement }
    }

    fn build_statement(&self, index: usize, statement: &HostStatement) -> Statement {
        let digest = Digest::hash_value(Domain::KeyGeneration, &("host", self.plan.digest, index, statement));
        self.plan.get_host_scope().build_statement(Purpose::KeyGeneration, &digest)
    }

    /// Verifies and records `message`. Only [`InitializationError::FaultyHost`] and
    /// [`InitializationError::Registry`] change the transcript, and they are final.
    pub fn add_message(&mut self, message: &Message) -> Result<(), InitializationError> {
        match message {
            Message::Host { index, statement, signature } => {
                let host = self.plan.hosts.get(*index).ok_or(InitializationError::UnexpectedMessage)?;
                let (key, signature) = (host.key, *signature);
                if !verify_signature(&SignedStatement {
                    key,
                    statement: self.build_statement(*index, statement),
                    signature,
                }) {
                    return Err(InitializationError::Signature(host.name.clone()));
                }
                let is_consistent = match statement {
                    HostStatement::Enrollment(keys) => self.add_enrollment(&host.replicas, keys),
                    HostStatement::Attestation(results) => self.add_attestation(*index, results)?,
                    HostStatement::Completion { fingerprint } => {
                        self.registry.as_ref().is_some_and(|(_, expected)| expected == fingerprint)
                            && self.completed_hosts.insert(*index)
                    }
                };
                is_consistent.then_some(()).ok_or_else(|| InitializationError::Contradiction(host.name.clone()))
            }
            &Message::KeyGeneration(group, ref message) => {
                let generation = self.generations.get_mut(&group).ok_or(InitializationError::UnexpectedMessage)?;
                generation.add_message(message).map_err(|error| InitializationError::KeyGeneration(group, error))?;
                // A cluster must not start with a member that is known to be faulty.
                let faulty_member = generation.list_faulty_members().pop();
                let faulty_host = faulty_member.map(|member| self.plan.get_host_name(ReplicaId { group, member }));
                faulty_host.map_or(Ok(()), |name| Err(InitializationError::FaultyHost(name)))
            }
        }
    }

    fn add_enrollment(&mut self, replicas: &[ReplicaId], keys: &[PublicKey]) -> bool {
        if keys.len() != replicas.len() || self.identities.contains_key(&replicas[0]) {
            return false;
        }
        self.identities.extend(replicas.iter().zip(keys));
        for &ReplicaId { group, .. } in replicas {
            let member_count = self.plan.registry.groups[group.to_index()].members.len() as MemberIndex;
            let keys = (0..member_count).map(|member| self.identities.get(&ReplicaId { group, member }).copied());
            if let Some(keys) = keys.collect() {
                self.generations
                    .insert(group, KeyGeneration::new(self.plan.registry.get_scope(group), self.plan.digest, keys));
            }
        }
        true
    }

    /// Returns the result of `group`, if this transcript holds its whole key generation.
    pub fn compute_group_result(&self, group: GroupId) -> Option<GroupResult> {
        let generation = self.get_generation(group)?;
        Some(GroupResult { key: generation.get_group_key()?, members_digest: compute_members_digest(generation) })
    }

    fn add_attestation(&mut self, index: usize, results: &[GroupResult]) -> Result<bool, RegistryError> {
        let replicas = &self.plan.hosts[index].replicas;
        let mut keys = BTreeMap::new();
        let is_consistent = |(id, result): (&ReplicaId, &GroupResult)| {
            self.get_generation(id.group).is_some_and(|generation| {
                let known_key = self.group_keys.get(&id.group).copied().or_else(|| generation.get_group_key());
                result.members_digest == compute_members_digest(generation)
                    && *keys.entry(id.group).or_insert(known_key.unwrap_or(result.key)) == result.key
            })
        };
        if results.len() != replicas.len()
            || !replicas.iter().zip(results).all(is_consistent)
            || !self.attested_hosts.insert(index)
        {
            return Ok(false);
        }
        self.group_keys.extend(keys);
        if self.attested_hosts.len() == self.plan.hosts.len() {
            let mut registry = self.plan.registry.clone();
            for (id, key) in &self.identities {
                let group = &mut registry.groups[id.group.to_index()];
                (group.key, group.members[usize::from(id.member)].key) = (self.group_keys[&id.group], *key);
            }
            registry.validate()?;
            let fingerprint = compute_fingerprint(&registry);
            self.registry = Some((registry, fingerprint));
        }
        Ok(true)
    }
}

fn compute_members_digest(generation: &KeyGeneration) -> Digest {
    Digest::hash_value(Domain::KeyGeneration, &("members", generation.get_members()))
}
