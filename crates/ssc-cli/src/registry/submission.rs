//! The options with which a command signs, proposes or submits an update of the registry.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use ssc_client::load_signing_key;
use ssc_crypto::{RecordError, verify_partial_update};
use ssc_types::{
    Group, GroupId, MAX_RECORD_BYTES, Registry, RegistryChange, RegistryRecord, RegistryUpdate, SignedUpdate, codec,
};

use super::membership::{check_new_addresses, find_group};
use super::namespace::GrantOptions;
use super::proposal::{describe_update, load_proposal, save_proposal, sign_update};
use super::session::{HandoverGoal, Session};
use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer};

#[derive(Args, Clone)]
pub struct SubmitOptions {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// How long to wait until the update takes effect
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    pub timeout_s: u32,
}

impl SubmitOptions {
    pub async fn submit_proposal(
        &self,
        signed: SignedUpdate,
        key_path: Option<PathBuf>,
        grants: &GrantOptions,
        printer: Printer,
    ) -> Result<ExitStatus> {
        let admin_key =
            key_path.map(load_signing_key).transpose()?.or_else(|| self.cluster.load_operator_key(None).ok());
        let session = Session::connect_with_key(&self.cluster, admin_key.clone()).await?;
        let mut history = session.client.get_history();
        let registry = history.get_registry().clone();
        // An update that the registry has already, or that is invalid, revokes nothing.
        if history.add_record(RegistryRecord::Update(signed.clone()))? {
            grants.check_changes(&session.client, &registry, &signed.update.changes, admin_key, self).await?;
        }
        self.submit_update(session, Some(signed), Vec::new(), printer).await
    }

    async fn submit_update(
        &self,
        mut session: Session,
        signed: Option<SignedUpdate>,
        mut goals: Vec<HandoverGoal>,
        printer: Printer,
    ) -> Result<ExitStatus> {
        let mut history = session.client.get_history();
        let version = signed.as_ref().map_or(history.get_registry().version, |signed| signed.update.version);
        if let Some(signed) = signed {
            let update = signed.update.clone();
            if history.add_record(RegistryRecord::Update(signed))? {
                session.check_signed_handovers(&update).await?;
                session.client.merge_history(&history);
            }
            ensure!(
                history.find_update(version).is_some_and(|known| known.update == update),
                "the registry has reached version {version} by another update; propose the change again"
            );
            for change in &update.changes {
                if let RegistryChange::CancelReplacement { group, epoch } = *change {
                    session.expect_cancellation(group, epoch);
                }
            }
            goals.extend(update.changes.iter().filter_map(RegistryChange::find_member_change).map(HandoverGoal::from));
        }
        session.wait_for_effect(version, &goals, Duration::from_secs(self.timeout_s.into()), printer).await
    }
}

#[derive(Args, Clone)]
pub struct UpdateOptions {
    /// The key file of an operator; repeatable [default without --propose: operator.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    operator_key: Vec<PathBuf>,
    /// Write the update to this file for `ssc registry sign` and `ssc registry submit`, and change nothing
    #[arg(long, value_name = "FILE")]
    propose: Option<PathBuf>,
    /// Check and print the update, and neither sign nor change anything
    #[arg(long, conflicts_with = "propose")]
    pub dry_run: bool,
    #[command(flatten)]
    pub submit: SubmitOptions,
}

impl UpdateOptions {
    /// Returns whether the update is only written to a file.
    pub fn is_proposal(&self) -> bool {
        self.propose.is_some()
    }

    /// Returns the first operator key, or `None` if the update is only proposed.
    pub fn load_first_key(&self) -> Result<Option<ssc_client::SigningKey>> {
        self.propose.is_none().then(|| self.submit.cluster.load_operator_key(self.operator_key.first())).transpose()
    }

    /// Returns the first operator key. An update that needs that key reports if it cannot be loaded.
    pub fn find_admin_key(&self) -> Option<ssc_client::SigningKey> {
        self.submit.cluster.load_operator_key(self.operator_key.first()).ok()
    }

    pub async fn connect_session(&self) -> Result<Session> {
        Session::connect_with_key(&self.submit.cluster, self.find_admin_key()).await
    }

    /// Makes the changes that `build_changes` returns for the newest registry. It must leave out those that are made.
    pub async fn run_update(
        self,
        printer: Printer,
        build_changes: impl FnOnce(&Registry) -> Result<Vec<RegistryChange>>,
    ) -> Result<ExitStatus> {
        self.run_handover(printer, |registry| Ok((build_changes(registry)?, Vec::new()))).await
    }

    /// Cancels the replacement in `group`. Without one, it waits until an earlier cancellation is final, or fails
    /// if the last replacement has ended with a handover.
    pub async fn run_cancellation(self, group: GroupId, printer: Printer) -> Result<ExitStatus> {
        let mut session = self.connect_session().await?;
        let registry = session.get_registry();
        let Group { epoch, ref next_members, .. } = *find_group(&registry, group)?;
        if next_members.is_none() {
            printer.print_text(format_args!("group {group} is in epoch {epoch}, and has no pending replacement"));
        }
        let cancellation = RegistryChange::CancelReplacement { group, epoch };
        let is_cancelled = session.client.get_history().get_records().iter().any(
            |record| matches!(&**record, RegistryRecord::Update(signed) if signed.update.changes.contains(&cancellation)),
        );
        let has_handed_over = next_members.is_none() && !is_cancelled && epoch > 0;
        session.expect_cancellation(group, if has_handed_over { epoch - 1 } else { epoch });
        let change = next_members.is_some().then_some(cancellation);
        self.run_plan(session, &registry, Vec::from_iter(change), Vec::new(), printer).await
    }

    /// Like [`Self::run_update`]. `build_plan` also returns the goals of the replacements that are already submitted.
    pub async fn run_handover(
        self,
        printer: Printer,
        build_plan: impl FnOnce(&Registry) -> Result<(Vec<RegistryChange>, Vec<HandoverGoal>)>,
    ) -> Result<ExitStatus> {
        let session = self.connect_session().await?;
        let registry = session.get_registry();
        let (changes, goals) = build_plan(&registry)?;
        self.run_plan(session, &registry, changes, goals, printer).await
    }

    pub(super) async fn run_plan(
        mut self,
        session: Session,
        registry: &Registry,
        changes: Vec<RegistryChange>,
        goals: Vec<HandoverGoal>,
        printer: Printer,
    ) -> Result<ExitStatus> {
        if changes.is_empty() && self.dry_run {
            printer.print_result(&json!({ "update": null }), "the registry has this change already");
            return Ok(ExitStatus::Success);
        }
        if changes.is_empty() {
            ensure!(self.propose.is_none(), "the registry has this change already");
            return self.submit.submit_update(session, None, goals, printer).await;
        }
        let mut signed = SignedUpdate { update: RegistryUpdate::new(registry, changes), signatures: BTreeMap::new() };
        signed.update.check_changes(registry)?;
        check_new_addresses(registry, &signed, &session.list_silent_keys())?;
        verify_partial_update(registry, &signed)?;
        // The record also holds the signatures.
        let max_bytes = MAX_RECORD_BYTES - 2 - 96 * registry.operators.keys.len();
        let size = codec::compute_encoded_size(&signed.update);
        ensure!(size <= max_bytes, "the update has {size} bytes; the limit is {max_bytes} bytes, so split the change");
        session.check_handovers(&signed.update).await?;
        if self.dry_run {
            describe_update(&signed.update).iter().for_each(|line| printer.print_text(line));
            printer.print_json(&json!({ "update": signed.update }));
            return Ok(ExitStatus::Success);
        }
        self.check_keys(registry)?;
        if let Some(path) = self.propose.as_ref().filter(|path| path.exists()) {
            let existing = load_proposal(path).ok().filter(|existing| existing.update == signed.update);
            signed = existing.with_context(|| format!("{} exists and is not this proposal", path.display()))?;
        }
        sign_update(&mut signed, &self.operator_key)?;
        describe_update(&signed.update).iter().for_each(|line| printer.print_text(line));
        let Some(path) = &self.propose else {
            return self.submit.submit_update(session, Some(signed), goals, printer).await;
        };
        save_proposal(path, &signed)?;
        let (signature_count, threshold) = (signed.signatures.len(), registry.operators.threshold);
        printer.print_result(
            &json!({ "version": signed.update.version, "signature_count": signature_count, "threshold": threshold }),
            format_args!("wrote {} with {signature_count} of {threshold} signatures", path.display()),
        );
        Ok(ExitStatus::Success)
    }

    /// Applies the default key, and checks the keys. Runs before anything is signed, because a key signs only one update of a version.
    pub fn check_keys(&mut self, registry: &Registry) -> Result<()> {
        if self.operator_key.is_empty() && self.propose.is_none() {
            self.operator_key.push(self.submit.cluster.get_path().with_file_name(ssc_cluster::OPERATOR_KEY_FILE));
        }
        let mut keys = std::collections::BTreeSet::new();
        for path in &self.operator_key {
            let key =
                load_signing_key(path).context("cannot load an operator key; see --operator-key")?.get_public_key();
            ensure!(
                registry.operators.keys.contains(&key),
                "{}: {}",
                path.display(),
                RecordError::UnknownOperator(key)
            );
            keys.insert(key);
        }
        let (actual, threshold) = (keys.len(), registry.operators.threshold.into());
        ensure!(
            self.propose.is_some() || actual >= threshold,
            "{}; repeat --operator-key, or collect signatures with --propose",
            RecordError::BelowThreshold { actual, threshold }
        );
        Ok(())
    }
}
