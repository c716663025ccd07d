//! Translates a planned operation into a call of Beryl, and its certified outcome into a history record.

use anyhow::{Result, ensure};
use serde_bytes::ByteBuf;
use ssc_types::{CallOutcome, MethodCall};

use super::Deployment;
use super::payload::{generate_payload, is_payload_of};
use super::wire::{self, BerylError, ChatReceipt, Delivery, PostReceipt, TransferReceipt, build_call, decode_cbor};
use crate::history::{
    Detail, Effect, LATEST_ENTRY_COUNT, Outcome, Read, ReadContent, RefusalCause, Step, Update, UpdateAction,
    compute_checksum_term,
};
use crate::schedule::PlannedOperation;
use crate::workload::OperationKind;

impl Deployment {
    /// Returns the call that performs `operation`. `id` determines the payload of an update.
    pub fn build_operation_call(&self, operation: &PlannedOperation, id: u64) -> MethodCall {
        let PlannedOperation { path, page, .. } = operation;
        let service = self.get_name(path[0]);
        let get_rank = |index: usize| self.population.locate_service(path[index]).1;
        let payload = ByteBuf::from(generate_payload(id));
        match operation.kind {
            OperationKind::SetProfile => build_call(service, "set_profile", &(id, page.page, payload)),
            OperationKind::ChatDirect => build_call(service, "send_message", &(id, payload)),
            OperationKind::Chat => build_call(service, "send_chat", &(id, get_rank(1), payload)),
            OperationKind::Post => {
                build_call(service, "post", &(id, (1..path.len()).map(get_rank).collect::<Vec<_>>(), payload))
            }
            OperationKind::Transfer => {
                let recipient = self.get_user_id(operation.recipient);
                let method = if operation.uses_tail_call { "transfer" } else { "transfer_without_tail_call" };
                build_call(service, method, &(id, get_rank(1), get_rank(2), recipient, operation.amount, payload))
            }
            OperationKind::ReadProfile => build_call(service, "get_profile", &(self.get_user_id(page.user), page.page)),
            OperationKind::ReadFeed | OperationKind::ReadRoom => build_call(service, "get_latest", &[0u8; 0]),
        }
    }

    /// Returns the record of an operation with the certified `outcome`. `initial_sequence` is the sequence number of
    /// the operation's first service before the run.
    pub fn interpret_outcome(
        &self,
        operation: &PlannedOperation,
        id: u64,
        outcome: &CallOutcome,
        initial_sequence: u64,
    ) -> (Outcome, Detail) {
        let value = match outcome {
            CallOutcome::Replied(value) => value,
            CallOutcome::Rejected(_) => return describe_refusal(operation, id, RefusalCause::Rejected),
            CallOutcome::Failed(failure) if failure.has_committed => {
                return (Outcome::Refused(RefusalCause::Failed), build_detail(operation, id, Effect::Unknown));
            }
            CallOutcome::Failed(_) => return describe_refusal(operation, id, RefusalCause::Failed),
        };
        let record = match operation.kind {
            OperationKind::ReadProfile => self.interpret_page(operation, value),
            OperationKind::ReadFeed | OperationKind::ReadRoom => interpret_entries(operation, value, initial_sequence),
            _ => interpret_receipt(operation, id, value),
        };
        record.unwrap_or_else(|error| {
            let message = format!("invalid reply to {}: {error:#}", operation.kind);
            (Outcome::Refused(RefusalCause::Failed), Detail::InvalidReply { service: operation.path[0], message })
        })
    }

    fn interpret_page(&self, operation: &PlannedOperation, value: &[u8]) -> Result<(Outcome, Detail)> {
        let (sequence, page): (u64, Option<wire::Page>) = decode_cbor(value)?;
        let key = operation.page;
        match page {
            Some((_, id, data)) => {
                ensure!(is_payload_of(id, data, usize::MAX), "{key:?} is not the payload of {id:#x}")
            }
            None => ensure!(self.population.preload_bytes_per_service == 0, "the preloaded {key:?} is missing"),
        }
        let content = ReadContent::Page { key, version: page.map(|(sequence, id, _)| (sequence, id)) };
        Ok((Outcome::Completed, Detail::Read(Read { service: operation.path[0], sequence, content })))
    }

    /// Returns the public key of `user` as Beryl encodes it.
    pub fn get_user_id(&self, user: u32) -> serde_bytes::ByteArray<32> {
        self.user_keys.apply_key(user, |key| key.get_public_key().0.into())
    }
}

/// Returns the record of an operation that certainly had no effect.
pub fn describe_refusal(operation: &PlannedOperation, id: u64, cause: RefusalCause) -> (Outcome, Detail) {
    (Outcome::Refused(cause), build_detail(operation, id, Effect::NotApplied))
}

/// Returns the detail of an operation without a reply, which has `effect` on all its services.
pub fn build_detail(operation: &PlannedOperation, id: u64, effect: Effect) -> Detail {
    if operation.kind.is_read() {
        return Detail::NoResult(operation.path[0]);
    }
    Detail::Update(build_update(operation, id, std::iter::repeat(effect), None))
}

fn build_update(
    operation: &PlannedOperation,
    id: u64,
    effects: impl Iterator<Item = Effect>,
    reported_count: Option<u32>,
) -> Update {
    let action = match operation.kind {
        OperationKind::SetProfile => UpdateAction::SetProfile(operation.page),
        OperationKind::Post => UpdateAction::Post { reported_count },
        OperationKind::Transfer => UpdateAction::Transfer(operation.amount),
        _ => UpdateAction::Chat,
    };
    let steps = operation.path.iter().zip(effects).map(|(service, effect)| Step { service: *service, effect });
    Update { id, action, steps: steps.collect() }
}

fn interpret_receipt(operation: &PlannedOperation, id: u64, value: &[u8]) -> Result<(Outcome, Detail)> {
    type Reply<T> = Result<T, BerylError>;
    let mut reported_count = None;
    let deliveries = match operation.kind {
        OperationKind::Chat => decode_cbor::<Reply<ChatReceipt>>(value)?
            .map(|receipt| vec![Delivery::Applied(receipt.sequence), receipt.room]),
        OperationKind::Transfer => decode_cbor::<Reply<TransferReceipt>>(value)?
            .map(|receipt| vec![Delivery::Applied(receipt.sequence), receipt.payments, receipt.recipient]),
        OperationKind::Post => decode_cbor::<Reply<PostReceipt>>(value)?.map(|receipt| {
            reported_count = Some((receipt.delivered.len() + receipt.refused.len()) as u32);
            list_post_deliveries(receipt, operation.path.len() - 1)
        }),
        _ => decode_cbor::<Reply<u64>>(value)?.map(|sequence| vec![Delivery::Applied(sequence)]),
    };
    let Ok(deliveries) = deliveries else { return Ok(describe_refusal(operation, id, RefusalCause::ApplicationError)) };
    let refusal_cause = deliveries.iter().find_map(|delivery| match delivery {
        Delivery::Applied(_) => None,
        Delivery::Refused | Delivery::NotSent => Some(RefusalCause::CallRefused),
        Delivery::Rejected => Some(RefusalCause::Rejected),
        Delivery::Failed | Delivery::Unknown => Some(RefusalCause::Failed),
        Delivery::Denied => Some(RefusalCause::ApplicationError),
    });
    let effects = deliveries.iter().map(|delivery| match delivery {
        Delivery::Applied(sequence) => Effect::Applied(*sequence),
        Delivery::Unknown => Effect::Unknown,
        _ => Effect::NotApplied,
    });
    let detail = Detail::Update(build_update(operation, id, effects, reported_count));
    Ok((refusal_cause.map_or(Outcome::Completed, Outcome::Refused), detail))
}

/// Returns the author's own entry, followed by one delivery per target.
fn list_post_deliveries(receipt: PostReceipt, fanout: usize) -> Vec<Delivery> {
    let (mut delivered, mut refused) = (receipt.delivered.into_iter(), receipt.refused.into_iter().peekable());
    let deliveries = (0..fanout).map(|target| match refused.next_if(|(index, _)| *index as usize == target) {
        Some((_, delivery)) => delivery,
        None => delivered.next().map_or(Delivery::Unknown, Delivery::Applied),
    });
    std::iter::once(Delivery::Applied(receipt.sequence)).chain(deliveries).collect()
}

fn interpret_entries(operation: &PlannedOperation, value: &[u8], initial_sequence: u64) -> Result<(Outcome, Detail)> {
    let (sequence, entries): (u64, Vec<wire::Entry>) = decode_cbor(value)?;
    let expected_count = sequence.min(LATEST_ENTRY_COUNT);
    ensure!(entries.len() as u64 == expected_count, "found {} entries; expected {expected_count}", entries.len());
    let (mut count, mut checksum) = (0, 0u64);
    for (expected_sequence, (entry_sequence, id, _, _, _, text)) in (sequence - expected_count + 1..).zip(entries) {
        ensure!(entry_sequence == expected_sequence, "found entry {entry_sequence}; expected {expected_sequence}");
        ensure!(is_payload_of(id, text, wire::PREVIEW_BYTES), "entry {entry_sequence} is not the payload of {id:#x}");
        if entry_sequence > initial_sequence {
            count += 1;
            checksum = checksum.wrapping_add(compute_checksum_term(entry_sequence, id));
        }
    }
    let content = ReadContent::Entries { count, checksum };
    Ok((Outcome::Completed, Detail::Read(Read { service: operation.path[0], sequence, content })))
}
