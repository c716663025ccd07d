//! `ssc registry set-namespace`.
//!
//! A controller or a worker lapses with the owner that has added it, so that a leaked key leaves none behind. The command
//! therefore removes an owner only if all groups certify that it has no such grant, or if the operator asks for the revocation.
//! `ssc registry submit` repeats that check, because an owner can add grants while the operators sign.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use ssc_client::{Client, SigningKey};
use ssc_types::{PublicKey, Registry, RegistryChange, ServiceName};

use super::submission::{SubmitOptions, UpdateOptions};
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
    #[command(flatten)]
    grants: GrantOptions,
    #[command(flatten)]
    options: UpdateOptions,
}

#[derive(Args)]
pub struct GrantOptions {
    /// Remove owners although the controllers and the workers that they have added lapse, as for a leaked key
    #[arg(long)]
    revoke_grants: bool,
    /// The key of an owner, for that check without an operator key [default: developer.key beside the cluster file]
    #[arg(long, env = "SSC_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
}

pub async fn set_namespace(arguments: NamespaceArguments, printer: Printer) -> Result<ExitStatus> {
    let NamespaceArguments { namespace, keys, grants, options } = arguments;
    let session = options.connect_session().await?;
    let registry = session.get_registry();
    if keys.is_empty() && !registry.namespaces.contains_key(&namespace) {
        print_diagnostic(format_args!("the registry has no namespace {namespace} to remove"));
    }
    let owners = registry.namespaces.get(&namespace).map_or(&[][..], Vec::as_slice);
    let changes = Vec::from_iter((owners != keys).then_some(RegistryChange::SetNamespace { namespace, keys }));
    grants.check_changes(&session.client, &registry, &changes, options.find_admin_key(), &options.submit).await?;
    options.run_plan(session, &registry, changes, Vec::new(), printer).await
}

impl GrantOptions {
    /// Fails if `changes` of `registry` remove an owner that has grants, unless `--revoke-grants` is set.
    pub(super) async fn check_changes(
        &self,
        client: &Client,
        registry: &Registry,
        changes: &[RegistryChange],
        admin_key: Option<SigningKey>,
        options: &SubmitOptions,
    ) -> Result<()> {
        for change in changes {
            let RegistryChange::SetNamespace { namespace, keys } = change else { continue };
            let owners = registry.namespaces.get(namespace).into_iter().flatten();
            for owner in owners.filter(|owner| !self.revoke_grants && !keys.contains(owner)) {
                let names = list_grants(client, options, admin_key.clone(), &self.key, namespace, *owner).await;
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
        }
        Ok(())
    }
}

async fn list_grants(
    client: &Client,
    options: &SubmitOptions,
    admin_key: Option<SigningKey>,
    key_path: &Option<PathBuf>,
    namespace: &str,
    owner: PublicKey,
) -> Result<Vec<ServiceName>> {
    let registry = client.get_current_registry();
    ensure!(
        registry.iter_active_groups().all(|(id, _)| registry.get_group_version(id) >= FIRST_LISTING_VERSION),
        "the check needs protocol version {FIRST_LISTING_VERSION} in all groups"
    );
    let key = match admin_key.filter(|key| registry.operators.keys.contains(&key.get_public_key())) {
        Some(key) => key,
        None => (options.cluster.find_key(key_path)?)
            .filter(|key| registry.is_namespace_owner(namespace, &key.get_public_key()))
            .context("the check needs the key of an operator or of an owner; see --operator-key and --key")?,
    };
    let timeout = Duration::from_secs(options.timeout_s.into());
    let result = tokio::time::timeout(timeout, client.list_grants(&key, namespace, owner)).await;
    Ok(result.with_context(|| format!("not all groups have answered within {timeout:?}; see `ssc status`"))??)
}
