//! The lists in requests. Only they can take much more memory than their encoding, so every holder of a request counts them.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::{Action, Command, DiagnosticQuery, Inspection, Request, WorkerCommand, codec};

/// A request with a longer list does not decode, which bounds the memory that it takes before it is counted.
pub const MAX_LIST_LENGTH: usize = 1 << 16;
/// The maximum [`Request::measure_list_bytes`] of a valid request.
pub const MAX_LIST_BYTES: usize = 1 << 20;
/// What an element takes at most beside its encoded content: half for itself, and half for the overhead of its allocations.
pub(crate) const ELEMENT_BYTES: usize = 128;

struct ListVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a list of at most {MAX_LIST_LENGTH} elements")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut elements = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(MAX_LIST_LENGTH));
        while let Some(element) = sequence.next_element()? {
            if elements.len() == MAX_LIST_LENGTH {
                return Err(A::Error::invalid_length(MAX_LIST_LENGTH + 1, &self));
            }
            elements.push(element);
        }
        Ok(elements)
    }
}

/// Decodes a list of at most [`MAX_LIST_LENGTH`] elements.
pub(crate) fn deserialize_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(input: D) -> Result<Vec<T>, D::Error> {
    const { assert!(2 * size_of::<T>() <= ELEMENT_BYTES) };
    input.deserialize_seq(ListVisitor(PhantomData))
}

impl Command {
    /// Like [`Request::measure_list_bytes`].
    pub(crate) fn measure_list_bytes(&self) -> usize {
        ELEMENT_BYTES
            * match self {
                Self::Create { controllers, .. } => controllers.len(),
                Self::Upgrade(upgrade) | Self::ForceDeploy(upgrade) | Self::Undo { upgrade, .. } => {
                    upgrade.unchecked_fields.len()
                }
                Self::StartImport(plan) => plan.formats.len(),
                Self::UploadModule(_)
                | Self::Pause
                | Self::Resume
                | Self::SetController { .. }
                | Self::SetWorker { .. }
                | Self::StartExport { .. }
                | Self::FinishExport(_)
                | Self::ImportPage { .. }
                | Self::FinishImport { .. }
                | Self::CancelImport
                | Self::ForceDelete
                | Self::ForceImport { .. } => 0,
            }
    }
}

impl Request {
    /// Returns the memory that the lists of the decoded request take beside their encoded size.
    pub fn measure_list_bytes(&self) -> usize {
        match &self.action {
            Action::Manage { command, .. } => command.measure_list_bytes(),
            Action::Diagnose(DiagnosticQuery::Trace { origins, .. }) => ELEMENT_BYTES * origins.len(),
            Action::Inspect(Inspection::FindBrokenStream(heads)) => ELEMENT_BYTES * heads.len(),
            Action::Worker(request) if let WorkerCommand::Report(attempts) = &request.command => {
                ELEMENT_BYTES * attempts.len()
            }
            _ => 0,
        }
    }

    /// Returns what the decoded request counts against the size of a queue.
    pub fn measure_queued_bytes(&self) -> usize {
        codec::compute_encoded_size(self) + self.measure_list_bytes()
    }
}
