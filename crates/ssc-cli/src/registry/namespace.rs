//! `ssc registry set-namespace`.
//!
//! A controller or a worker lapses with the owner that has added it, so that a leaked key leaves none behind. The command
//! therefore removes an owner only if all groups certify that it has no such grant, or if the operator asks for the revocation.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use ssc_client::Client;
use ssc_types::{PublicKey, RegistryChange, ServiceName};

use super::submission::UpdateOptions;
use super::upgrade::format_list;
use crate::output::{ExitStatus, Printer, print_diagnostic};

/// The first protocol version with [`ssc_types::Inspection::ListGrants`].
const FIRST_LISTING_VERSION: u32 = 5;

#[derive(Args)]
pub struct NamespaceArguments {
    /// The namespace
    namespace: String,
    /// All its public keys; without any, the namespace is removed
    keys: Vec<PublicKey>,
    /// Remove owners although the controllers and the workers that they have added lapse, as for a leaked key
    #[arg(long)]
    revoke_grants: bool,
    /// The key of an owner, for that check without an operator key [default: developer.key beside the cluster file]
    #[arg(long, env = "SSC_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    options: UpdateOptions,
}

pub async fn set_namespace(arguments: NamespaceArguments, printer: Printer) -> Result<ExitStatus> {
    let NamespaceArguments { namespace, keys, revoke_grants, key, options } = arguments;
    let session = options.connect_session().await?;
    let registry = session.get_registry();
    if keys.is_empty() && !registry.namespaces.contains_key(&namespace) {
        print_diagnostic(format_args!("the registry has no namespace {namespace} to remove"));
    }
    let owners = registry.namespaces.get(&namespace).map_or(&[][..], Vec::as_slice);
    for owner in owners.iter().filter(|owner| !revoke_grants && !keys.contains(owner)) {
        let names = list_grants(&session.client, &options, &key, &namespace, *owner).await;
        let names = names.with_context(|| {
            format!(
                "cannot check whether controllers or workers in {namespace:?} lapse with the owner {owner}; add \
                 --revoke-grants to remove that key without the check"
            )
        })?;
        ensure!(
            names.is_empty(),
            "the controllers and the workers that {owner} has added to {} would lapse with that key, and those workers would \
             send no external calls; first add them again with an owner that stays, or add --revoke-grants if the key has leaked",
            format_list(&Vec::from_iter(names.iter().map(ServiceName::to_string)), ", ")
        );
    }
    let change = (owners != keys).then_some(RegistryChange::SetNamespace { namespace, keys });
    options.run_plan(session, &registry, Vec::from_iter(change), Vec::new(), printer).await
}

async fn list_grants(
    client: &Client,
    options: &UpdateOptions,
    key_path: &Option<PathBuf>,
    namespace: &str,
    owner: PublicKey,
) -> Result<Vec<ServiceName>> {
    let registry = client.get_current_registry();
    ensure!(
        registry.iter_active_groups().all(|(id, _)| registry.get_group_version(id) >= FIRST_LISTING_VERSION),
        "the check needs protocol version {FIRST_LISTING_VERSION} in all groups"
    );
    let key = match options.find_admin_key().filter(|key| registry.operators.keys.contains(&key.get_public_key())) {
        Some(key) => key,
        None => (options.submit.cluster.find_key(key_path)?)
            .filter(|key| registry.is_namespace_owner(namespace, &key.get_public_key()))
            .context("the check needs the key of an operator or of an owner; see --operator-key and --key")?,
    };
    let timeout = Duration::from_secs(options.submit.timeout_s.into());
    let result = tokio::time::timeout(timeout, client.list_grants(&key, namespace, owner)).await;
    Ok(result.with_context(|| format!("not all groups have answered within {timeout:?}; see `ssc status`"))??)
}
