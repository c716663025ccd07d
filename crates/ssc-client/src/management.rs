//! The management of services and modules, for the owners of a namespace and the controllers of a service.

use serde::de::DeserializeOwned;
use ssc_crypto::SigningKey;
use ssc_types::{
    Action, Bytes, CallOutcome, Command, Digest, GroupId, Inspection, ModuleDescription, Rejection, RejectionReason,
    ServiceDescription, ServiceName, ServicePage, WorkerRequest,
};

use crate::{CertifiedOutcome, Client, ClientError, ReplyError};

/// A replica holds a deployment while it loads uploaded modules, which on a busy host can outlast a request's lifetime.
const MAX_DEPLOYMENT_RESEND_COUNT: u32 = 3;

/// Why an operation of one or more management requests has not succeeded.
#[derive(Debug, thiserror::Error)]
pub enum ManagementError {
    /// A request has no certified outcome.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// A request was rejected or has failed.
    #[error(transparent)]
    Reply(#[from] ReplyError),
    /// The file of an export could not be read or written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The input is invalid. Nothing was changed.
    #[error("{0}")]
    Invalid(String),
}

impl CertifiedOutcome {
    /// Returns whether the request was rejected for `expected_reason`.
    pub fn is_rejected_for(&self, expected_reason: RejectionReason) -> bool {
        matches!(self.outcome, CallOutcome::Rejected(Rejection { reason, .. }) if reason == expected_reason)
    }
}

impl Client {
    /// Returns the phase of the last scrub of `group`, after starting one if `is_new`. It needs the `key` of an operator.
    pub async fn poll_scrub(
        &self,
        key: &SigningKey,
        group: GroupId,
        is_new: bool,
    ) -> Result<ssc_types::ScrubPhase, ManagementError> {
        Ok(self.run_action(key, group, Action::Scrub { is_new }).await?.decode_reply()?)
    }

    /// Like [`Self::poll_scrub`], but omits the services that are moving to `group`, and also returns the sources of those moves.
    pub async fn poll_hosted_scrub(
        &self,
        key: &SigningKey,
        group: GroupId,
        is_new: bool,
    ) -> Result<(ssc_types::ScrubPhase, Vec<GroupId>), ManagementError> {
        Ok(self.run_action(key, group, Action::HostedScrub { is_new }).await?.decode_reply()?)
    }

    /// Runs `command` on `service` at most once.
    pub async fn manage_service(
        &self,
        key: &SigningKey,
        service: ServiceName,
        command: Command,
    ) -> Result<CertifiedOutcome, ClientError> {
        let group = self.route_service(&service);
        self.run_action(key, group, Action::Manage { service, command }).await
    }

    /// Runs the `request` of a worker at most once.
    pub async fn run_worker_request(
        &self,
        key: &SigningKey,
        request: WorkerRequest,
    ) -> Result<CertifiedOutcome, ClientError> {
        let group = self.route_service(&request.service);
        self.run_action(key, group, Action::Worker(Box::new(request))).await
    }

    /// Like [`Self::manage_service`], but any outcome other than a reply is an error.
    pub(crate) async fn require_success(
        &self,
        key: &SigningKey,
        service: ServiceName,
        command: Command,
    ) -> Result<(), ManagementError> {
        Ok(self.manage_service(key, service, command).await?.get_reply().map(drop)?)
    }

    /// Runs `action`, which the replicas hold while they load its module, and resends it after a certified expiry.
    pub(crate) async fn run_deployment(
        &self,
        key: &SigningKey,
        group: GroupId,
        action: &Action,
    ) -> Result<(CertifiedOutcome, ssc_types::RequestReference), ClientError> {
        let mut resend_count = 0;
        loop {
            let mut reference = None;
            let on_prepared = |request: &crate::PreparedRequest| reference = Some(request.get_reference());
            match self.run_observed_action(key, group, action.clone(), on_prepared).await {
                Err(ClientError::Expired { .. }) if resend_count < MAX_DEPLOYMENT_RESEND_COUNT => resend_count += 1,
                result => return Ok((result?, reference.expect("a request has an outcome"))),
            }
        }
    }

    /// Submits `action`, which names the module `wasm`. If the group of `service` lacks it, uploads it and tries again.
    /// It repeats the upload if the service moves meanwhile. The reference in an error always names a request with `action`.
    /// After a certified expiry, it sends `action` in a new request with its own timeout, up to 3 times.
    pub async fn submit_with_module(
        &self,
        key: &SigningKey,
        service: &ServiceName,
        wasm: Bytes,
        action: Action,
    ) -> Result<CertifiedOutcome, ClientError> {
        let (mut upload_group, mut hops) = (None, crate::Hops::default());
        loop {
            let group = upload_group.unwrap_or_else(|| self.route_service(service));
            let (outcome, reference) = self.run_deployment(key, group, &action).await?;
            // A service that moves does not take along a module that it does not use yet.
            if !outcome.is_rejected_for(RejectionReason::NoSuchModule)
                || upload_group == Some(outcome.group)
                || !self.wait_for_next_hop(&mut hops).await
            {
                return Ok(outcome);
            }
            let upload = self.manage_service(key, service.clone(), Command::UploadModule(wasm.clone())).await;
            let upload = upload.map_err(|error| match error {
                ClientError::Unknown { .. } | ClientError::Unavailable { .. } | ClientError::ClockSkew { .. } => {
                    let cause =
                        format!("the command never ran, because its module may not have been uploaded: {error}");
                    ClientError::Unavailable { group: outcome.group, reference, cause }
                }
                error => error,
            })?;
            if !matches!(upload.outcome, CallOutcome::Replied(_)) {
                return Ok(upload);
            }
            upload_group = Some(upload.group);
        }
    }

    /// Runs `inspection` in `group` as a certified read, and decodes the reply that its variant documents.
    pub async fn run_inspection<T: DeserializeOwned>(
        &self,
        key: &SigningKey,
        group: GroupId,
        inspection: Inspection,
    ) -> Result<T, ManagementError> {
        Ok(self.run_read(Some(key), group, Action::Inspect(inspection)).await?.decode_reply()?)
    }

    /// Returns the state of `service`.
    pub async fn describe_service(
        &self,
        key: &SigningKey,
        service: ServiceName,
    ) -> Result<ServiceDescription, ManagementError> {
        self.run_inspection(key, self.route_service(&service), Inspection::DescribeService(service)).await
    }

    /// Returns, in the order of their names, the services that start with `prefix` and that `key` may manage.
    pub async fn list_services(
        &self,
        key: &SigningKey,
        prefix: &str,
    ) -> Result<Vec<ServiceDescription>, ManagementError> {
        let build_inspection = |start| Inspection::ListServices { prefix: prefix.into(), start };
        let mut services: Vec<ServiceDescription> = self.collect_service_pages(key, build_inspection).await?;
        services.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(services)
    }

    /// Returns, in order, the services of `namespace` with a controller or a worker that lapses with `owner`. It needs the `key`
    /// of an operator or of an owner of `namespace`, and protocol version 5 in all groups.
    pub async fn list_grants(
        &self,
        key: &SigningKey,
        namespace: &str,
        owner: ssc_types::PublicKey,
    ) -> Result<Vec<ServiceName>, ManagementError> {
        let build_inspection = |start| Inspection::ListGrants { namespace: namespace.into(), owner, start };
        let mut names: Vec<ServiceName> = self.collect_service_pages(key, build_inspection).await?;
        names.sort_unstable();
        Ok(names)
    }

    /// Returns the entries of all pages of all groups. `build_inspection` takes the start of a page.
    async fn collect_service_pages<T: DeserializeOwned>(
        &self,
        key: &SigningKey,
        build_inspection: impl Fn(Option<ServiceName>) -> Inspection,
    ) -> Result<Vec<T>, ManagementError> {
        let list_group = async |group| {
            let (mut services, mut start, mut checksums) = (Vec::new(), None, std::collections::BTreeSet::new());
            loop {
                let page: ServicePage<T> = self.run_inspection(key, group, build_inspection(start)).await?;
                services.extend(page.services);
                start = page.next;
                checksums.insert(page.host_checksum);
                if start.is_none() {
                    return Ok::<_, ManagementError>((services, checksums));
                }
            }
        };
        let mut hops = crate::Hops::default();
        // A service that is handed off between two pages would be missing or appear twice.
        while self.wait_for_next_hop(&mut hops).await {
            let lists = self.run_in_all_groups(list_group).await?;
            let checksums = Vec::from_iter(lists.iter().flat_map(|(_, checksums)| checksums));
            // Each group must host the same names on all its pages, and those sets must partition all names.
            if checksums.len() == lists.len()
                && checksums.iter().fold(0, |sum, checksum| checksum.wrapping_add(sum)) == 0
            {
                return Ok(Vec::from_iter(lists.into_iter().flat_map(|(services, _)| services)));
            }
        }
        Err(ManagementError::Invalid(
            "the list is incomplete, because services are between two groups; try again".into(),
        ))
    }

    /// Returns the modules of each group, in the order of the groups.
    pub async fn list_modules(&self, key: &SigningKey) -> Result<Vec<Vec<ModuleDescription>>, ManagementError> {
        let list_group = async |group| {
            let mut modules = Vec::<ModuleDescription>::new();
            loop {
                let inspection = Inspection::ListModules(modules.last().map(|last| last.module));
                let page: Vec<ModuleDescription> = self.run_inspection(key, group, inspection).await?;
                if page.is_empty() {
                    return Ok(modules);
                }
                modules.extend(page);
            }
        };
        self.run_in_all_groups(list_group).await
    }

    /// Stores `wasm` in every group and pins it for `namespace`, so that services can create services from it.
    pub async fn pin_module(&self, key: &SigningKey, namespace: &str, wasm: Bytes) -> Result<Digest, ManagementError> {
        let module = Self::compute_module_digest(&wasm);
        let pin_in_group = async |group| {
            let upload = Action::UploadNamespaceModule { namespace: namespace.into(), wasm: wasm.clone() };
            self.run_action(key, group, upload).await?.get_reply()?;
            let action = Action::PinModule { module, namespace: namespace.into(), is_pinned: true };
            self.run_action(key, group, action).await?.get_reply()?;
            Ok::<_, ManagementError>(())
        };
        self.run_in_all_groups(pin_in_group).await.map(|_| module)
    }

    /// Removes the pin of `namespace` in every group. It is an error if no group has `module`.
    pub async fn unpin_module(&self, key: &SigningKey, namespace: &str, module: Digest) -> Result<(), ManagementError> {
        let action = Action::PinModule { module, namespace: namespace.into(), is_pinned: false };
        let unpin_in_group = |group| self.run_action(key, group, action.clone());
        let outcomes = self.run_in_all_groups(unpin_in_group).await?;
        let is_missing = |outcome: &CertifiedOutcome| outcome.is_rejected_for(RejectionReason::NoSuchModule);
        let is_missing_everywhere = outcomes.iter().all(is_missing);
        for outcome in outcomes.iter().filter(|outcome| is_missing_everywhere || !is_missing(outcome)) {
            outcome.get_reply()?;
        }
        Ok(())
    }
}
