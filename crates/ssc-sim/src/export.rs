//! The export of a permanent service under load, its import over another service, and the examination of that copy.
//!
//! The copy stays paused until it is deleted, so its timers never reach the permanent services.

use std::time::Duration;

use ssc_types::{
    Action, Bytes, Command, Digest, IdempotencyKey, ImportPlan, Inspection, ServiceName, SnapshotDescription,
    SnapshotPage, extend_export_checksum,
};

use crate::guest::{Invocation, ServiceIndex, build_call, build_subscription, compute_module_digest};
use crate::simulation::Simulation;
use crate::workload::Operation;

/// How many keyed updates are sent again to a copy.
const MAX_RETRY_COUNT: usize = 8;

/// One request of an export or its import.
#[derive(Clone, Debug)]
pub struct ExportStep {
    /// The index of the [`Operation::StartExport`] to which it belongs.
    pub export: usize,
    pub service: ServiceName,
    pub purpose: Purpose,
    pub action: Action,
}

/// What the checker learns from an [`ExportStep`].
#[derive(Clone, Debug)]
pub enum Purpose {
    ReadPage,
    ManageCopy,
    /// A keyed update of the service that the import replaces.
    UpdateReplaced(Invocation),
    ListJournal,
    ListEvents,
    /// A keyed update of the exported or the replaced service, sent again to the copy.
    Retry(Invocation),
}

impl ExportStep {
    pub fn get_idempotency_key(&self) -> Option<IdempotencyKey> {
        let (Purpose::UpdateReplaced(invocation) | Purpose::Retry(invocation)) = &self.purpose else { return None };
        Some(invocation.build_idempotency_key())
    }
}

/// An export in progress.
pub struct Export {
    source: ServiceIndex,
    snapshot_id: u64,
    pages: Vec<Bytes>,
    /// The steps after the last page, each of which starts when the previous one is answered.
    steps: Vec<ExportStep>,
    next_step_index: usize,
}

pub fn decode_cbor<T: serde::de::DeserializeOwned>(reply: &[u8]) -> T {
    ssc_value::cbor::decode(reply).expect("a certified reply has its documented type")
}

impl Simulation {
    pub fn start_export(&mut self, export: usize, source: ServiceIndex, reply: &[u8]) {
        let snapshot_id = decode_cbor::<SnapshotDescription>(reply).id;
        self.workload
            .exports
            .insert(export, Export { source, snapshot_id, pages: Vec::new(), steps: Vec::new(), next_step_index: 0 });
        self.schedule_page(export, Bytes::new());
    }

    /// Starts the step after the answered `step`. An export ends early if a later one has replaced its snapshot.
    pub fn continue_export(&mut self, step: &ExportStep, reply: Option<&Bytes>) {
        if let (Purpose::ReadPage, Some(reply)) = (&step.purpose, reply) {
            let page: SnapshotPage = decode_cbor(reply);
            self.get_export(step.export).pages.push(page.entries);
            match page.next {
                Some(cursor) => self.schedule_page(step.export, cursor),
                None => self.plan_import(step.export),
            }
        }
        let is_unfinished = reply.is_none()
            && matches!(
                step.action,
                Action::Manage { command: Command::ImportPage { .. } | Command::ForceImport { .. }, .. }
            );
        // A move of the slot of the copy cancels its import, which must then start again.
        let must_restart = is_unfinished && self.scenario.moves.moves_slots;
        let export = self.get_export(step.export);
        if must_restart {
            let is_start =
                |step: &ExportStep| matches!(step.action, Action::Manage { command: Command::StartImport(_), .. });
            export.next_step_index = export.steps.iter().position(is_start).expect("an import has a start");
        }
        if let Some(next_step) = export.steps.get(export.next_step_index).cloned() {
            export.next_step_index += 1;
            self.schedule_operation(Duration::ZERO, Operation::ExportStep(Box::new(next_step)));
        }
    }

    fn get_export(&mut self, export: usize) -> &mut Export {
        self.workload.exports.get_mut(&export).expect("the export has started")
    }

    fn schedule_page(&mut self, export: usize, cursor: Bytes) {
        let Export { source, snapshot_id: id, .. } = *self.get_export(export);
        let service = self.scenario.services[source].clone();
        let action = Action::Inspect(Inspection::ReadSnapshot { service: service.clone(), id, cursor });
        let step = ExportStep { export, service, purpose: Purpose::ReadPage, action };
        let delay = self.random.draw_duration_ms(1, 500);
        self.schedule_operation(delay, Operation::ExportStep(Box::new(step)));
    }

    fn plan_import(&mut self, export: usize) {
        let (source, pages) = (self.get_export(export).source, std::mem::take(&mut self.get_export(export).pages));
        let copy: ServiceName = format!("sim/copy/{export}").parse().expect("the name is valid");
        let (module, initial_checksum) = (compute_module_digest(0), Digest::default());
        let checksum = pages.iter().fold(initial_checksum, |checksum, page| extend_export_checksum(&checksum, page));
        let plan = ImportPlan { module, formats: Vec::new(), initial_checksum, checksum, may_replace: true };
        let replaced_update = self.workload.create_invocation(source);
        let build_command = |command| (Purpose::ManageCopy, Action::Manage { service: copy.clone(), command });
        let build_update = |invocation: &Invocation| {
            Action::Update(build_call(&copy, "run", invocation.encode_argument(&self.scenario.services)))
        };
        let mut steps = vec![
            (Purpose::ManageCopy, Action::Deploy { service: copy.clone(), module, argument: Bytes::new() }),
            (Purpose::UpdateReplaced(replaced_update.clone()), build_update(&replaced_update)),
            build_command(Command::StartImport(plan)),
        ];
        steps.extend(
            (0..).zip(pages).map(|(index, entries)| build_command(Command::ImportPage { checksum, index, entries })),
        );
        steps.extend([
            build_command(Command::ForceImport { checksum, is_paused: true }),
            (Purpose::ListJournal, Action::Query(build_call(&copy, "list", Vec::new()))),
            (Purpose::ListEvents, build_subscription(&copy, Some(0))),
        ]);
        let keyed_updates = self.workload.keyed_updates.iter().filter(|invocation| invocation.service == source);
        let retries = keyed_updates.take(MAX_RETRY_COUNT).chain([&replaced_update]);
        steps.extend(retries.map(|invocation| (Purpose::Retry(invocation.clone()), build_update(invocation))));
        steps.push(build_command(Command::ForceDelete));
        let steps =
            steps.into_iter().map(|(purpose, action)| ExportStep { export, service: copy.clone(), purpose, action });
        self.get_export(export).steps = steps.collect();
    }
}
