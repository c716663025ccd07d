//! Proposal files, and signing with operator keys.
//!
//! Two updates of one version would split the groups between two registries. The threshold is a majority, so such
//! updates have a common signer, and a key refuses to sign the second: its last proposal is stored beside it.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use ssc_client::{load_signing_key, load_toml_file, replace_file};
use ssc_types::{MemberChange, PublicKey, RegistryChange, RegistryUpdate, SignedUpdate};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProposalFile {
    update: RegistryUpdate,
    signatures: BTreeMap<PublicKey, HexSignature>,
}

#[derive(Serialize, Deserialize)]
struct HexSignature(#[serde(with = "hex")] [u8; 64]);

pub fn load_proposal(path: &Path) -> Result<SignedUpdate> {
    let ProposalFile { update, signatures } = load_toml_file(path)?;
    Ok(SignedUpdate { update, signatures: signatures.into_iter().map(|(key, hex)| (key, hex.0.into())).collect() })
}

pub fn save_proposal(path: &Path, signed: &SignedUpdate) -> Result<()> {
    let signatures = signed.signatures.iter().map(|(key, signature)| (*key, HexSignature(signature.to_bytes())));
    let file = ProposalFile { update: signed.update.clone(), signatures: signatures.collect() };
    Ok(replace_file(path, toml::to_string(&file)?.as_bytes())?)
}

/// Adds the signatures of the keys at `key_paths`, unless one has signed another update of this or a later version.
pub fn sign_update(signed: &mut SignedUpdate, key_paths: &[PathBuf]) -> Result<()> {
    let (mut signers, update) = (BTreeMap::new(), signed.update.clone());
    for path in key_paths {
        let key = load_signing_key(path)?;
        let path = path.canonicalize().with_context(|| format!("cannot resolve {}", path.display()))?;
        signers.insert(path, key);
    }
    let (mut locks, mut record_paths) = (Vec::new(), Vec::new());
    for (path, key) in signers {
        let lock = File::open(&path).and_then(|file| file.lock().map(|()| file));
        locks.push(lock.with_context(|| format!("cannot lock {}", path.display()))?);
        let record_path = path.with_added_extension(format!("{}.signed", &update.cluster.to_string()[..8]));
        if record_path.exists()
            && let previous = load_proposal(&record_path)?.update
            && previous.version >= update.version
            && previous != update
        {
            bail!(
                "the key {} has signed another update, of version {}, so it does not sign this one of version {}; \
                 complete that update with `ssc registry submit {}`, or delete that file if the update has too few \
                 signatures and will get no more",
                path.display(),
                previous.version,
                update.version,
                record_path.display()
            );
        }
        signed.signatures.insert(key.get_public_key(), key.sign(&update.build_statement()));
        record_paths.push(record_path);
    }
    record_paths.iter().try_for_each(|path| save_proposal(path, signed))
}

fn describe_member_change(change: MemberChange) -> String {
    let MemberChange { group, epoch, member_count, replacements, excused_members } = change;
    let size = member_count.map(|count| format!(", with {count} members"));
    let members = replacements
        .iter()
        .map(|entry| format!(", with {} at {:?} as {group}.{}", entry.member.key, entry.member.address, entry.index));
    let excusals = excused_members.iter().map(|member| format!(", without a key share for {group}.{member}"));
    format!("end epoch {epoch} of group {group}{}", String::from_iter(size.into_iter().chain(members).chain(excusals)))
}

/// Returns the lines that tell an operator what `update` does.
pub fn describe_update(update: &RegistryUpdate) -> Vec<String> {
    let join_keys = |keys: &mut dyn Iterator<Item = &PublicKey>| {
        format!("[{}]", Vec::from_iter(keys.map(PublicKey::to_string)).join(", "))
    };
    let describe_change = |change: &RegistryChange| match change {
        RegistryChange::SetNamespace { namespace, keys } => {
            format!("set the keys of namespace {namespace:?} to {}", join_keys(&mut keys.iter()))
        }
        RegistryChange::SetOperators(operators) => {
            format!("set the operators to {} of {}", operators.threshold, join_keys(&mut operators.keys.iter()))
        }
        RegistryChange::AddGroup { group, key, members } => {
            let members =
                Vec::from_iter(members.iter().map(|member| format!("{} at {:?}", member.key, member.address)));
            format!("add group {group} with key {key} and the members [{}]", members.join(", "))
        }
        RegistryChange::SetLimit { name, value } => format!("set the limit {name:?} to {value}"),
        RegistryChange::RepairStreams { group, peers } => {
            let peers = Vec::from_iter(peers.iter().map(ToString::to_string)).join(", ");
            format!(
                "restart the streams between group {group} and groups [{peers}], and end their open calls with an \
                 unknown outcome"
            )
        }
        RegistryChange::SetBackupKeys { keys } => {
            format!("let these keys read all data for backups: {}", join_keys(&mut keys.iter()))
        }
        RegistryChange::SetMonitors { keys } => format!("set the monitors to {}", join_keys(&mut keys.iter())),
        RegistryChange::SetAddress { group, key, address, .. } => {
            format!("set the address of member {key} of group {group} to {address:?}")
        }
        RegistryChange::ReplaceMembers { .. } | RegistryChange::ChangeMembers(_) => {
            describe_member_change(change.find_member_change().expect("both variants name members"))
        }
        RegistryChange::CancelReplacement { group, epoch } => {
            format!("cancel the handover that ends epoch {epoch} of group {group}")
        }
        RegistryChange::UpgradeGroup { group, release, .. } => format!("let group {group} continue in {release}"),
        RegistryChange::CloseGroup { group, successor } => {
            format!("close group {group} for good, with group {successor} as its successor")
        }
        RegistryChange::RetireGroup { group, retirement, .. } => {
            let destinations = Vec::from_iter(retirement.destinations.iter().map(ToString::to_string)).join(", ");
            format!(
                "retire group {group} and discard its state; it has moved names to groups [{destinations}], and has run no \
                 request that expires after {} ms",
                retirement.max_request_expiry.0
            )
        }
        RegistryChange::ActivateProtocol { version } => {
            format!("record that all groups run protocol version {version}")
        }
    };
    let title = format!("update to version {} of cluster {}:", update.version, update.cluster);
    std::iter::once(title).chain(update.changes.iter().map(|change| format!("  {}", describe_change(change)))).collect()
}
