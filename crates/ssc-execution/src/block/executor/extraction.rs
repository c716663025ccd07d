//! The export of a service from a state that no group runs on, such as that of a backup.
//!
//! It takes an ordinary snapshot in a block that is never finished, so it has the content and the conditions of any export.

use ssc_store::BlockInfo;
use ssc_types::{Bytes, CallOutcome, ServiceName, SnapshotDescription, SnapshotPage};

use super::Executor;
use crate::ExecutionError;
use crate::block::context::{BlockContext, BlockOutput};
use crate::lifecycle::{CommandError, read_snapshot, start_extraction};

/// Why a service cannot be extracted.
#[derive(Debug, thiserror::Error)]
pub enum ExtractionError {
    /// It does not exist, or an export could not contain all of it.
    #[error("{0}")]
    Refused(String),
    /// The state cannot be read.
    #[error(transparent)]
    Execution(ExecutionError),
}

impl From<CommandError> for ExtractionError {
    fn from(error: CommandError) -> Self {
        match error {
            CommandError::Outcome(CallOutcome::Rejected(rejection)) => Self::Refused(rejection.message),
            CommandError::Outcome(outcome) => Self::Refused(format!("{outcome:?}")),
            CommandError::Local(error) => Self::Execution(error),
        }
    }
}

/// An export in progress.
pub struct Extraction {
    /// The snapshot.
    pub snapshot: SnapshotDescription,
    /// The module of the service.
    pub wasm: Bytes,
    executor: Executor,
    service: ServiceName,
    next_cursor: Option<Bytes>,
}

impl Executor {
    /// Starts to export `service` as of the newest executed block. The executor must be [ready](Self::is_ready_for_block).
    pub fn extract_service(
        mut self,
        service: ServiceName,
        allows_incomplete: bool,
    ) -> Result<Extraction, ExtractionError> {
        let (height, time) = (self.header.height + 1, self.clock.served_time);
        self.tree.begin_block(BlockInfo { height, time, log_bytes: 0, executes_nothing: false });
        let (snapshot, wasm) =
            self.run_in_open_block(|context| start_extraction(context, &service, allows_incomplete))?;
        Ok(Extraction { snapshot, wasm, executor: self, service, next_cursor: Some(Bytes::new()) })
    }

    fn run_in_open_block<T>(&mut self, run: impl FnOnce(&mut BlockContext) -> T) -> T {
        let Self { group, tree, modules, state, history, clock, .. } = self;
        let (registry, state) = (history.get_registry(), state.as_mut().expect("the last block has succeeded"));
        let (group, time, output) = (*group, clock.block_time, &mut BlockOutput::default());
        run(&mut BlockContext { registry, limits: &registry.limits, group, time, tree, state, modules, output })
    }
}

impl Extraction {
    /// Returns the encoded entries of the next page, or `None` after the last one.
    pub fn read_page(&mut self) -> Result<Option<Bytes>, ExtractionError> {
        let Some(cursor) = &self.next_cursor else { return Ok(None) };
        let read_page = |context: &mut BlockContext| read_snapshot(context, &self.service, self.snapshot.id, cursor);
        let (SnapshotPage { entries, next }, _) = self.executor.run_in_open_block(read_page)?;
        self.next_cursor = next;
        Ok(Some(entries))
    }
}
