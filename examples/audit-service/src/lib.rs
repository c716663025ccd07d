//! The service of the black-box audit (clients/typescript/audit): an account that logs everything that it does.
//!
//! It deduplicates nothing and refuses only one device, so every guarantee in its log is the platform's.

mod schema;

use schema::{Behavior, Delivery, Entry, EntryKind, Outcome, Page, Plan, Position, Response, Transfer};
use ssc_sdk::{
    Bytes, Call, CallError, Caller, Cell, Map, ModuleDigest, PublicKey, Refusal, TailCall, Value, call, create_service,
    emit_event, get_caller, get_device, get_time_ms, join_all, revoke_subscriptions, send, set_timer, sleep,
    upgrade_service,
};

/// Its last byte is the version of the module. The audit patches that byte to create other versions.
static VERSION_MARKER: [u8; 16] = *b"audit-version-=\0";
const PAGE_LENGTH: u32 = 1000;
/// The first bytes of the public key whose secret key is 32 zero bytes.
const REFUSED_DEVICE_PREFIX: [u8; 8] = 0x3b6a_27bc_ceb6_a42d_u64.to_be_bytes();

#[ssc_sdk::service]
pub struct Account {
    balance: Cell<i32>,
    position: Cell<Position>,
    entries: Map<u32, Entry>,
    paddings: Map<u32, Bytes>,
    last_revoked_ticket: Cell<u32>,
}

#[ssc_sdk::service]
impl Account {
    #[authorize]
    fn authorize(&self) -> bool {
        get_device().is_none_or(|device| !device.0.starts_with(&REFUSED_DEVICE_PREFIX))
    }

    #[post_upgrade]
    fn log_upgrade(&mut self, id: u32) {
        self.append_entry(build_entry(id, EntryKind::Upgraded));
    }

    /// Sends the transfers of `plan` in one transaction, and refunds those that provably had no effect.
    #[update]
    async fn run_plan(&mut self, plan: Plan, padding: Bytes) -> Result<Position, ()> {
        let Plan { id, transfers, behavior, timer_delay_ms } = plan;
        let position = self.append_entry(Entry { caller: describe_caller(), ..build_entry(id, EntryKind::Started) });
        self.paddings.overwrite(&(id % 1009), &padding);
        if let Some(delay_ms) = timer_delay_ms {
            set_timer("log_timer", (id,), delay_ms.into()).unwrap();
            self.append_entry(build_entry(id, EntryKind::TimerSet));
        }
        let (mut direct_calls, mut forwarded_calls) = (Vec::new(), Vec::new());
        for (id, transfer) in (id + 1..).zip(transfers) {
            let Transfer { ref callee, ref forwarder, amount, delivery, behavior } = transfer;
            let result = match (forwarder, delivery) {
                (_, Delivery::OneWay) => send(callee, "receive_transfer", (id, amount, behavior)),
                (Some(forwarder), _) => push_accepted_call(
                    &mut forwarded_calls,
                    (id, amount),
                    call(forwarder, "forward_transfer", (id, &transfer)),
                ),
                (None, _) => push_accepted_call(&mut direct_calls, (id, amount), start_transfer(id, &transfer)),
            };
            if result.is_ok() {
                self.balance.update(|balance| *balance -= amount);
                self.append_entry(Entry { transfer: Some(transfer), ..build_entry(id, EntryKind::Sent) });
            } else {
                self.append_entry(build_entry(id, EntryKind::Refused));
            }
        }
        if matches!(behavior, Behavior::ReturnError | Behavior::Trap) {
            return apply_behavior(behavior, position).await;
        }
        let mut responses = join_responses(direct_calls, build_response).await;
        responses.extend(join_responses(forwarded_calls, build_forwarded_response).await);
        for ((id, amount), response) in responses {
            if !matches!(response.outcome, Outcome::Replied | Outcome::FailedAfterCommit) {
                self.balance.update(|balance| *balance += amount);
            }
            self.append_entry(Entry { response: Some(response), ..build_entry(id, EntryKind::Resolved) });
        }
        apply_behavior(behavior, position).await
    }

    #[update]
    async fn receive_transfer(&mut self, id: u32, amount: i32, behavior: Behavior) -> Result<Position, ()> {
        self.balance.update(|balance| *balance += amount);
        let position = self.append_entry(Entry { caller: describe_caller(), ..build_entry(id, EntryKind::Received) });
        apply_behavior(behavior, position).await
    }

    #[update]
    fn forward_transfer(&mut self, id: u32, transfer: Transfer) -> TailCall<Position, TransferReply> {
        let call = start_transfer(id, &transfer);
        let response = call.get_refusal().map(|refusal| build_response(Err(refusal.into())));
        let entry = Entry { caller: describe_caller(), response, ..build_entry(id, EntryKind::Forwarded) };
        TailCall::new(self.append_entry(entry), call)
    }

    #[update]
    fn log_timer(&mut self, id: u32) {
        self.append_entry(build_entry(id, EntryKind::TimerFired));
    }

    /// Creates the account `name`, which this service then controls.
    #[update]
    async fn create_account(&mut self, name: String, module: ModuleDigest) -> Outcome {
        create_service(name, module, ()).await.map_or_else(classify_error, |_| Outcome::Replied)
    }

    /// Upgrades the account `name`, which logs that under `id`.
    #[update]
    async fn upgrade_account(&mut self, name: String, module: ModuleDigest, id: u32) -> Outcome {
        let result = match upgrade_service(&name, module, (id,)).await {
            Err(CallError::Rejected(rejection)) if rejection.message.contains("already runs the module") => {
                ssc_sdk::force_upgrade_service(name, module, (id,)).await
            }
            result => result,
        };
        result.map_or_else(classify_error, |_| Outcome::Replied)
    }

    /// Ends the subscriptions with tickets up to `id`.
    #[update]
    fn revoke_ticket(&mut self, id: u32) -> Result<Position, ()> {
        self.last_revoked_ticket.overwrite(&id);
        revoke_subscriptions();
        Ok(self.append_entry(build_entry(id, EntryKind::Revoked)))
    }

    /// Removes up to one page of the entries below `end_index`, and returns whether there were any.
    #[update]
    fn trim_log(&mut self, end_index: u32) -> bool {
        let entries = self.entries.iter_range(..end_index).take(PAGE_LENGTH as usize);
        let indices: Vec<u32> = entries.map(|(index, _)| index).collect();
        indices.iter().for_each(|index| self.entries.remove(index));
        !indices.is_empty()
    }

    #[query]
    fn authorize_subscription(&self, ticket: Option<u32>) -> bool {
        ticket.is_none() || ticket > self.last_revoked_ticket.get()
    }

    #[query]
    fn get_position(&self) -> Position {
        self.position.get().unwrap_or_default()
    }

    #[query]
    fn get_page(&self, start_index: u32) -> Page {
        Page {
            entries: self.entries.iter_range(start_index..start_index + PAGE_LENGTH).map(|(_, entry)| entry).collect(),
            position: self.get_position(),
            balance: self.balance.get().unwrap_or(0),
        }
    }
}

type TransferReply = Result<Position, ()>;
/// The ID and the amount of a transfer.
type Debit = (u32, i32);

impl Account {
    /// Also emits the new digest, so the event with each index describes the entry with that index.
    fn append_entry(&mut self, entry: Entry) -> Position {
        let Position { length, digest } = self.get_position();
        let digest = (digest.rotate_left(13) ^ entry.id).wrapping_mul(0x9e37_79b1);
        self.entries.overwrite(&length, &Entry { digest, ..entry });
        emit_event(&digest);
        let position = Position { length: length + 1, digest };
        self.position.overwrite(&position);
        position
    }
}

/// Sends `transfer` to its callee.
fn start_transfer(id: u32, transfer: &Transfer) -> Call<TransferReply> {
    let &Transfer { ref callee, amount, delivery, behavior, .. } = transfer;
    let arguments = (id, amount, behavior);
    match delivery {
        Delivery::Awaited | Delivery::OneWay => call(callee, "receive_transfer", arguments),
        Delivery::MissingMethod => call(callee, "missing_method", arguments),
        Delivery::MissingService => call(format!("{callee}-missing"), "receive_transfer", arguments),
        Delivery::Deadline => {
            let deadline_ms = get_time_ms() + amount as u64 % 100;
            AccountClient::new(callee.as_str())
                .with_start_deadline_ms(deadline_ms)
                .receive_transfer(id, amount, behavior)
        }
    }
}

fn push_accepted_call<T>(calls: &mut Vec<(Debit, Call<T>)>, debit: Debit, call: Call<T>) -> Result<(), Refusal> {
    call.get_refusal().map_or(Ok(()), Err).map(|()| calls.push((debit, call)))
}

async fn join_responses<T: Value>(
    calls: Vec<(Debit, Call<T>)>,
    build_response: fn(Result<T, CallError>) -> Response,
) -> Vec<(Debit, Response)> {
    let (debits, calls): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
    debits.into_iter().zip(join_all(calls).await.into_iter().map(build_response)).collect()
}

fn build_response(result: Result<TransferReply, CallError>) -> Response {
    let (outcome, position) = match result {
        Ok(Ok(position)) => (Outcome::Replied, Some(position)),
        Ok(Err(())) => (Outcome::ReturnedError, None),
        Err(error) => (classify_error(error), None),
    };
    Response { outcome, position, forwarder_position: None }
}

fn build_forwarded_response(result: Result<TailCall<Position, TransferReply>, CallError>) -> Response {
    match result.map(TailCall::into_parts) {
        Ok((position, result)) => Response { forwarder_position: Some(position), ..build_response(result) },
        Err(error) => build_response(Err(error)),
    }
}

fn build_entry(id: u32, kind: EntryKind) -> Entry {
    let version = std::hint::black_box(&VERSION_MARKER)[15];
    Entry { id, kind, version, digest: 0, caller: None, transfer: None, response: None }
}

fn describe_caller() -> Option<String> {
    let abbreviate_key = |key: PublicKey| key.to_string()[..8].to_string();
    match get_caller() {
        Caller::User(account) => Some(abbreviate_key(account) + &get_device().map(abbreviate_key).unwrap_or_default()),
        Caller::Service(name) => Some(name.to_string()),
        Caller::Anonymous => None,
    }
}

fn classify_error(error: CallError) -> Outcome {
    match error {
        CallError::Refused(_) => Outcome::Refused,
        CallError::Rejected(_) => Outcome::Rejected,
        CallError::Failed(failure) if failure.has_committed => Outcome::FailedAfterCommit,
        CallError::Failed(_) => Outcome::Failed,
        CallError::InvalidReply(_) => Outcome::InvalidReply,
    }
}

async fn apply_behavior(behavior: Behavior, position: Position) -> Result<Position, ()> {
    if matches!(behavior, Behavior::ReplyAfterSleep | Behavior::TrapAfterSleep) {
        sleep((position.digest % 300).into()).await.unwrap();
    }
    match behavior {
        Behavior::Reply | Behavior::ReplyAfterSleep => Ok(position),
        Behavior::ReturnError => Err(()),
        Behavior::Trap | Behavior::TrapAfterSleep => panic!("the behavior is {behavior:?}"),
    }
}
