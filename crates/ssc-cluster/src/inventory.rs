//! The inventory of hosts, and the placement of replicas on them.
//!
//! A placement is valid if no failure domain holds more than f members of a group. With G groups, a domain can
//! therefore hold f * G replicas. [`Inventory::place_replicas`] fills the hosts evenly under that limit, lists their
//! slots domain by domain, and gives slot k to group k mod G. Any f * G consecutive slots hold at most f members of a
//! group, so it finds a valid placement whenever one exists.

mod growth;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::path::Path;

use serde::Deserialize;
use ssc_client::{FileError, load_toml_file};
use ssc_types::{
    ClusterId, GROUP_SIZES, Group, GroupId, Limits, MAX_GROUP_COUNT, MemberIndex, Operators, PROTOCOL_VERSION,
    PublicKey, Registry, RegistryError, ReplicaId,
};
use unicode_normalization::UnicodeNormalization;

use self::growth::Occupancy;
use crate::DEVELOPER_NAMESPACES;

/// The description of a cluster on several hosts.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    /// The number of groups.
    pub groups: usize,
    /// The size of each group.
    #[serde(default = "get_default_group_size")]
    pub replicas_per_group: usize,
    /// The port of the first replica of each host. Further replicas get the following ports.
    #[serde(default = "get_default_base_port")]
    pub base_port: u16,
    /// The namespaces that the developer keys own.
    #[serde(default = "list_default_namespaces")]
    pub namespaces: Vec<String>,
    /// The keys that may deploy.
    #[serde(default)]
    pub developer_keys: Vec<PublicKey>,
    /// The keys of which a majority signs registry updates.
    #[serde(default)]
    pub operator_keys: Vec<PublicKey>,
    /// The keys that may read the details of every replica.
    #[serde(default)]
    pub monitor_keys: Vec<PublicKey>,
    /// The keys that may read all data for a backup.
    #[serde(default)]
    pub backup_keys: Vec<PublicKey>,
    /// By host name: the key with which the host takes part in the key generation.
    #[serde(default)]
    pub host_keys: BTreeMap<String, PublicKey>,
    /// The limits that determine execution.
    #[serde(default)]
    pub limits: Limits,
    /// The hosts.
    #[serde(default, rename = "host")]
    pub hosts: Vec<Host>,
    /// The registry of the backup that the cluster restores.
    #[serde(skip)]
    pub origin: Option<Registry>,
}

/// One machine of an [`Inventory`].
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// The name of its directory, and its default address and failure domain.
    pub name: String,
    /// The host name or IP address at which replicas and clients reach it.
    pub address: Option<String>,
    /// Hosts with the same failure domain can fail together.
    pub failure_domain: Option<String>,
    /// The maximum number of its replicas.
    #[serde(default = "get_default_max_replicas")]
    pub max_replicas: usize,
    /// Overrides the `base_port` of the inventory.
    pub base_port: Option<u16>,
}

fn get_default_group_size() -> usize {
    7
}

fn get_default_base_port() -> u16 {
    7400
}

fn get_default_max_replicas() -> usize {
    1
}

fn list_default_namespaces() -> Vec<String> {
    DEVELOPER_NAMESPACES.map(String::from).into()
}

impl Host {
    /// Returns the failure domain, which is the name of the host by default, as lower-case words joined by `-`.
    pub fn get_failure_domain(&self) -> String {
        let name = String::from_iter(self.failure_domain.as_ref().unwrap_or(&self.name).nfkc()).to_lowercase();
        let words = name.split(|character: char| !character.is_alphanumeric());
        Vec::from_iter(words.filter(|word| !word.is_empty())).join("-")
    }

    fn get_address(&self) -> &str {
        self.address.as_deref().unwrap_or(&self.name)
    }

    fn validate(&self) -> Result<(), InventoryError> {
        let is_name = |text: &str| {
            text.starts_with(|character: char| character.is_ascii_alphanumeric())
                && text.len() <= 253
                && text.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character))
        };
        if !is_name(&self.name) {
            return Err(InventoryError::HostName(self.name.clone()));
        }
        let address = self.get_address();
        if !is_name(address) && address.parse::<std::net::Ipv6Addr>().is_err() {
            return Err(InventoryError::Address { host: self.name.clone(), address: address.into() });
        }
        if self.get_failure_domain().is_empty() {
            return Err(InventoryError::EmptyFailureDomain(self.name.clone()));
        }
        Ok(())
    }
}

/// Where one replica runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// An index into [`Inventory::hosts`].
    pub host_index: usize,
    /// Its `HOST:PORT`.
    pub address: String,
}

/// An inventory that describes no valid cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum InventoryError {
    #[error(
        "host {host:?} has the address {address:?}, which a resolver may read as an IPv4 address; write it as four decimal \
         numbers without leading zeros"
    )]
    AmbiguousAddress { host: String, address: String },
    #[error("groups is {0}; expected 1 to {MAX_GROUP_COUNT}")]
    GroupCount(usize),
    #[error("replicas_per_group is {0}; expected one of {GROUP_SIZES:?}")]
    GroupSize(usize),
    #[error("groups must be {0}, as in the backup")]
    BackupGroupCount(usize),
    #[error(
        "a restored cluster has the limits of its backup; remove [limits], and use `ssc registry set-limits` later"
    )]
    BackupLimits,
    #[error("invalid host name {0:?}: expected a letter or digit, followed by letters, digits, '-', '_' and '.'")]
    HostName(String),
    #[error("host {host} has address {address:?}; expected a host name or an IP address, without a port")]
    Address { host: String, address: String },
    #[error("the failure_domain of host {0} has no letter or digit")]
    EmptyFailureDomain(String),
    #[error("hosts {first_host} and {second_host} have the address {address}, but different failure domains")]
    SplitMachine { first_host: String, second_host: String, address: String },
    #[error("groups is {requested}, but the cluster already has {current}")]
    NoGrowth { requested: usize, current: usize },
    #[error("no host has the address of replica {0}, {1}; list all hosts of the cluster")]
    UnlistedHost(ReplicaId, String),
    #[error("two hosts have the name {0}")]
    DuplicateHost(String),
    #[error("hosts {first_host} and {second_host} both use {address}; change the address or base_port of one")]
    DuplicateAddress { first_host: String, second_host: String, address: String },
    #[error("host {host} needs {count} ports from base_port {base_port}; expected ports from 1 to 65535")]
    Ports { host: String, base_port: u16, count: usize },
    #[error("the hosts have room for {capacity} of the {replica_count} replicas; add hosts or raise max_replicas")]
    Capacity { capacity: usize, replica_count: usize },
    #[error(
        "only {placed_count} of the {replica_count} replicas fit into the {domain_count} failure domains, because a \
         domain may hold at most {member_limit} of the {group_size} members of a group and {full_domain} is at that \
         limit for every group; add hosts in other failure domains"
    )]
    FailureDomains {
        placed_count: usize,
        replica_count: usize,
        domain_count: usize,
        member_limit: usize,
        group_size: usize,
        full_domain: String,
    },
    #[error("{0} is empty; create a key with `ssc key generate FILE`, and list its public key there")]
    MissingKeys(&'static str),
    #[error("[host_keys] has no key of host {0}; run `ssc node keygen --host {0}` on it, and add the output")]
    MissingHostKey(String),
    #[error("hosts {first_host} and {second_host} have the same key in [host_keys]; each host must create its own")]
    DuplicateHostKey { first_host: String, second_host: String },
    #[error(transparent)]
    Registry(#[from] RegistryError),
}

impl Inventory {
    /// Reads an inventory file.
    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        load_toml_file(path)
    }

    /// Assigns a host and a port to every replica. The result depends only on the inventory.
    pub fn place_replicas(&self) -> Result<BTreeMap<ReplicaId, Placement>, InventoryError> {
        self.validate()?;
        self.place_groups(&Occupancy { replica_counts: vec![0; self.hosts.len()], ..Occupancy::default() })
    }

    /// Places the groups that `occupancy` lacks.
    fn place_groups(&self, occupancy: &Occupancy) -> Result<BTreeMap<ReplicaId, Placement>, InventoryError> {
        let is_retired = |id: &GroupId| self.origin.as_ref().is_some_and(|origin| origin.is_retired(*id));
        let groups = (occupancy.group_count..self.groups).map(|index| GroupId(index as u16));
        let groups = Vec::from_iter(groups.filter(|id| !is_retired(id)));
        let group_count = groups.len();
        let replica_counts = self.count_replicas_per_host(group_count, &occupancy.replica_counts)?;
        let mut first_indices = BTreeMap::new();
        for (index, host) in self.hosts.iter().enumerate() {
            first_indices.entry(host.get_failure_domain()).or_insert(index);
        }
        let mut host_indices = Vec::from_iter(0..self.hosts.len());
        host_indices.sort_by_key(|index| first_indices[&self.hosts[*index].get_failure_domain()]);

        let (mut placements, mut address_owners) = (BTreeMap::new(), BTreeMap::new());
        for host_index in host_indices {
            let host = &self.hosts[host_index];
            for address in self.list_addresses(host, replica_counts[host_index], &occupancy.addresses)? {
                if let Some(first_host) = address_owners.insert(address.to_ascii_lowercase(), &host.name) {
                    let (first_host, second_host) = (first_host.clone(), host.name.clone());
                    return Err(InventoryError::DuplicateAddress { first_host, second_host, address });
                }
                let (group, member) = (groups[placements.len() % group_count], placements.len() / group_count);
                let replica = ReplicaId { group, member: member as MemberIndex };
                placements.insert(replica, Placement { host_index, address });
            }
        }
        self.check_shared_addresses()?;
        Ok(placements)
    }

    /// Hosts with one address fail together. A loopback address is exempt, because it describes a trial on one machine.
    fn check_shared_addresses(&self) -> Result<(), InventoryError> {
        let mut first_hosts = BTreeMap::new();
        for host in &self.hosts {
            let name = host.get_address().trim_end_matches('.').to_ascii_lowercase();
            let ip = name.parse::<std::net::IpAddr>().ok().map(|ip| ip.to_canonical());
            if ip.is_none() && is_numeric_name(&name) {
                return Err(InventoryError::AmbiguousAddress { host: host.name.clone(), address: name });
            }
            let is_loopback = name == "localhost" || ip.is_some_and(|ip| ip.is_loopback());
            let address = ip.map_or(name, |ip| ip.to_string());
            let first_host = *first_hosts.entry(address.clone()).or_insert(host);
            if !is_loopback && first_host.get_failure_domain() != host.get_failure_domain() {
                let (first_host, second_host) = (first_host.name.clone(), host.name.clone());
                return Err(InventoryError::SplitMachine { first_host, second_host, address });
            }
        }
        Ok(())
    }

    /// Returns the first registry of the cluster that has `groups`.
    pub fn build_registry(&self, cluster: ClusterId, groups: Vec<Group>) -> Result<Registry, InventoryError> {
        let registry = Registry {
            cluster,
            version: 1,
            update_digest: Default::default(),
            protocol_version: PROTOCOL_VERSION,
            activated_version: None,
            operators: Operators::new(self.operator_keys.iter().copied()),
            monitors: self.monitor_keys.clone(),
            backup_keys: self.backup_keys.clone(),
            restored_from: None,
            namespaces: self.namespaces.iter().map(|name| (name.clone(), self.developer_keys.clone())).collect(),
            limits: self.limits.clone(),
            groups,
        };
        let registry = match &self.origin {
            None => registry,
            Some(origin) if origin.groups.len() != self.groups => {
                return Err(InventoryError::BackupGroupCount(origin.groups.len()));
            }
            Some(origin) if self.limits != Limits::default() && self.limits != origin.limits => {
                return Err(InventoryError::BackupLimits);
            }
            Some(origin) => origin.build_restored_genesis(registry),
        };
        registry.validate()?;
        Ok(registry)
    }

    fn validate(&self) -> Result<(), InventoryError> {
        if !(1..=MAX_GROUP_COUNT).contains(&self.groups) {
            return Err(InventoryError::GroupCount(self.groups));
        }
        if !GROUP_SIZES.contains(&self.replicas_per_group) {
            return Err(InventoryError::GroupSize(self.replicas_per_group));
        }
        self.hosts.iter().try_for_each(Host::validate)?;
        let user_keys =
            [&self.developer_keys, &self.operator_keys, &self.monitor_keys, &self.backup_keys].into_iter().flatten();
        user_keys.chain(self.host_keys.values()).try_for_each(PublicKey::check_order).map_err(RegistryError::from)?;
        // Host names are directory names, and some file systems ignore case.
        let mut names = BTreeSet::new();
        if let Some(host) = self.hosts.iter().find(|host| !names.insert(host.name.to_ascii_lowercase())) {
            return Err(InventoryError::DuplicateHost(host.name.clone()));
        }
        Ok(())
    }

    /// Gives each new replica to the host that is then least full, among those whose failure domain has room.
    fn count_replicas_per_host(&self, group_count: usize, old_counts: &[usize]) -> Result<Vec<usize>, InventoryError> {
        // A group of one tolerates no failure, and still needs a host.
        let member_limit = ((self.replicas_per_group - 1) / 3).max(1);
        let (domain_limit, replica_count) = (member_limit * group_count, group_count * self.replicas_per_group);
        let free_counts =
            self.hosts.iter().zip(old_counts).map(|(host, count)| host.max_replicas.saturating_sub(*count));
        let capacity = free_counts.fold(0, usize::saturating_add);
        if capacity < replica_count {
            return Err(InventoryError::Capacity { capacity, replica_count });
        }
        let build_candidate = |index: usize, count: usize| {
            let (count, max_count) = (old_counts[index] + count, self.hosts[index].max_replicas);
            (count < max_count).then(|| Reverse((((count as u64 + 1) << 32) / max_count as u64, index)))
        };
        let mut candidates = BinaryHeap::from_iter((0..self.hosts.len()).filter_map(|index| build_candidate(index, 0)));
        let (mut host_counts, mut domain_counts) = (vec![0; self.hosts.len()], BTreeMap::<String, usize>::new());
        let (mut placed_count, mut full_domain) = (0, String::new());
        while let Some(Reverse((_, index))) = candidates.pop().filter(|_| placed_count < replica_count) {
            let domain = self.hosts[index].get_failure_domain();
            let domain_count = domain_counts.entry(domain.clone()).or_default();
            if *domain_count == domain_limit {
                full_domain = domain;
                continue;
            }
            *domain_count += 1;
            host_counts[index] += 1;
            placed_count += 1;
            candidates.extend(build_candidate(index, host_counts[index]));
        }
        if placed_count < replica_count {
            return Err(InventoryError::FailureDomains {
                placed_count,
                replica_count,
                domain_count: domain_counts.len(),
                member_limit,
                group_size: self.replicas_per_group,
                full_domain: format!("{full_domain:?}"),
            });
        }
        Ok(host_counts)
    }

    fn list_addresses(
        &self,
        host: &Host,
        count: usize,
        used_addresses: &BTreeSet<String>,
    ) -> Result<Vec<String>, InventoryError> {
        let (base_port, address) = (host.base_port.unwrap_or(self.base_port), host.get_address());
        let address = if address.contains(':') { format!("[{address}]") } else { address.into() };
        let addresses = (base_port..=u16::MAX).map(|port| format!("{address}:{port}"));
        let addresses = Vec::from_iter(
            addresses.filter(|address| !used_addresses.contains(&address.to_ascii_lowercase())).take(count),
        );
        if base_port == 0 || addresses.len() < count {
            return Err(InventoryError::Ports { host: host.name.clone(), base_port, count });
        }
        Ok(addresses)
    }
}

/// Returns whether the lowercase `name` has only decimal, octal or hexadecimal labels, which `inet_aton` reads as an address.
fn is_numeric_name(name: &str) -> bool {
    name.split('.').all(|label| match label.strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|digit| digit.is_ascii_hexdigit()),
        None => !label.is_empty() && label.bytes().all(|digit| digit.is_ascii_digit()),
    })
}

#[cfg(test)]
mod tests;
