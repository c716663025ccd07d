//! The export and import of the state of one service, in requests of bounded size.

use std::io::{Read, Seek, Write};

use ssc_crypto::SigningKey;
use ssc_types::{
    Action, Bytes, Command, Digest, FieldFormat, ImportPlan, ImportProgress, Inspection, RejectionReason, ServiceName,
    SnapshotDescription, SnapshotPage, extend_export_checksum,
};

use crate::export_file::{ExportReader, ExportWriter};
use crate::{Client, ExportHeader, ManagementError};

/// How many blocks an export tries, to find an instant without queued calls and suspended invocations.
const SNAPSHOT_ATTEMPT_COUNT: u32 = 50;
/// The first protocol version that accepts [`FieldFormat::ARGUMENT_CHECK_MARKER`].
const FIRST_CHECKING_VERSION: u32 = 5;

/// The options of [`Client::import_service`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    /// Whether to delete an existing service of that name, in the same step in which the import takes its place.
    pub may_replace: bool,
    /// Whether to replace it even if it has unfinished work, if it was imported from the same export, or if the export is
    /// that of another service.
    pub is_forced: bool,
    /// Whether the service starts paused.
    pub is_paused: bool,
}

impl Client {
    /// Writes the module and the state that `service` had at one instant to `output`. The service keeps running.
    ///
    /// An export cannot contain queued calls and suspended invocations, so it is rejected if there always are some,
    /// unless `allows_incomplete` is set. Returns the header and the checksum.
    pub async fn export_service(
        &self,
        key: &SigningKey,
        service: ServiceName,
        allows_incomplete: bool,
        output: impl Write,
    ) -> Result<(ExportHeader, Digest), ManagementError> {
        let mut attempt_count = 0;
        let snapshot: SnapshotDescription = loop {
            let outcome = self.manage_service(key, service.clone(), Command::StartExport { allows_incomplete }).await?;
            attempt_count += 1;
            if attempt_count == SNAPSHOT_ATTEMPT_COUNT || !outcome.is_rejected_for(RejectionReason::Conflict) {
                break outcome.decode_reply()?;
            }
        };
        let (group, id) = (self.route_service(&service), snapshot.id);
        let wasm = self.run_inspection(key, group, Inspection::ReadModule(service.clone(), snapshot.module)).await?;
        let header = ExportHeader { service: service.clone(), snapshot, wasm };
        let mut writer = ExportWriter::start(output, &header)?;
        let mut next_cursor = Some(Bytes::new());
        while let Some(cursor) = next_cursor {
            let inspection = Inspection::ReadSnapshot { service: service.clone(), id, cursor };
            let page: SnapshotPage = self.run_inspection(key, group, inspection).await?;
            writer.write_frame(&page.entries)?;
            next_cursor = page.next;
        }
        let checksum = writer.finish()?;
        // The file is complete, and the snapshot expires by itself.
        if let Err(error) = self.manage_service(key, service, Command::FinishExport(id)).await {
            tracing::warn!("cannot release snapshot {id}: {error}");
        }
        Ok((header, checksum))
    }

    /// Creates `service` from an export, without running `init`. Until the last request, nothing of it is visible.
    ///
    /// It verifies `input` before the first request. After an error, the same call continues where it stopped. Returns
    /// the header, and how far an earlier call had come.
    pub async fn import_service(
        &self,
        key: &SigningKey,
        service: ServiceName,
        ImportOptions { may_replace, is_forced, is_paused }: ImportOptions,
        mut input: impl Read + Seek,
    ) -> Result<(ExportHeader, ImportProgress), ManagementError> {
        let (mut reader, header) = ExportReader::start(&mut input)?;
        let (initial_checksum, mut checksum) = (reader.checksum, reader.checksum);
        while let Some(entries) = reader.read_page()? {
            checksum = extend_export_checksum(&checksum, &entries);
        }
        let file_checksum = reader.checksum;
        let SnapshotDescription { module, formats, .. } = header.snapshot.clone();
        let plan = ImportPlan { module, formats, initial_checksum, checksum, may_replace };
        let start_import = |checksum, may_replace| {
            let command = Command::StartImport(ImportPlan { checksum, may_replace, ..plan.clone() });
            let action = Action::Manage { service: service.clone(), command };
            self.submit_with_module(key, &service, header.wasm.clone(), action)
        };
        // Only a plan without `may_replace` is answered with `ImportProgress::Finished`.
        let mut outcome = start_import(checksum, may_replace && is_forced).await?;
        // Version 1 recorded a completed import under the checksum of the file, which omits the added head page.
        if file_checksum != checksum
            && outcome.is_rejected_for(RejectionReason::Conflict)
            && let earlier_outcome = start_import(file_checksum, false).await?
            && !earlier_outcome.is_rejected_for(RejectionReason::Conflict)
            && earlier_outcome.decode_reply::<ImportProgress>()? == ImportProgress::Finished
        {
            return Ok((header, ImportProgress::Finished));
        }
        if may_replace && outcome.is_rejected_for(RejectionReason::Conflict) {
            outcome = start_import(checksum, true).await?;
        }
        if outcome.is_rejected_for(RejectionReason::InvalidRequest) {
            self.check_importing_version(&service, &plan).await?;
        }
        let progress = outcome.decode_reply()?;
        let ImportProgress::Staged(staged_count) = progress else { return Ok((header, progress)) };
        input.rewind()?;
        let (mut reader, _) = ExportReader::start(&mut input)?;
        for index in 0.. {
            let Some(entries) = reader.read_page()? else { break };
            if index >= staged_count {
                self.require_success(key, service.clone(), Command::ImportPage { checksum, index, entries }).await?;
            }
        }
        let command = match may_replace && is_forced {
            true => Command::ForceImport { checksum, is_paused },
            false => Command::FinishImport { checksum, may_replace, is_paused },
        };
        self.require_success(key, service, command).await?;
        Ok((header, progress))
    }

    /// Returns the cause if the group of `service` refuses `plan` for its protocol version, which its rejection does not name.
    async fn check_importing_version(&self, service: &ServiceName, plan: &ImportPlan) -> Result<(), ManagementError> {
        if !plan.formats.ends_with(&[FieldFormat::ARGUMENT_CHECK_MARKER]) {
            return Ok(());
        }
        // The cluster file may precede an upgrade.
        self.fetch_registry().await;
        let group = self.route_service(service);
        match self.get_history().get_registry().get_group_version(group) {
            FIRST_CHECKING_VERSION.. => Ok(()),
            version => Err(ManagementError::Invalid(format!(
                "the service rejects arguments with withdrawn members, but group {group} has protocol version {version}, which \
                 would truncate them; import it after `ssc cluster upgrade {FIRST_CHECKING_VERSION}`"
            ))),
        }
    }
}
