//! The service of the black-box audit (docs/audit.md): an account that logs everything that it does.
//!
//! It deduplicates nothing and authorizes nobody, so every guarantee in its log is the platform's.

mod schema;

use schema::{Behavior, Delivery, Entry, Event, Page, Position, Response, Transfer, VERSION_MARKER};
use ssc_sdk::{Bytes, Call, CallError, Cell, Log, Map, call, get_time_ms, join_all, send, set_timer, sleep};

static MARKER: [u8; 16] = VERSION_MARKER;

#[ssc_sdk::service]
pub struct Account {
    balance: Cell<i64>,
    position: Cell<Position>,
    entries: Log<Entry>,
    paddings: Map<u64, Bytes>,
}

#[ssc_sdk::service]
impl Account {
    #[post_upgrade]
    fn log_upgrade(&mut self, id: u64) {
        self.append_entry(id, Event::Upgraded);
    }

    /// Sends `transfers` in one transaction, and refunds those that provably had no effect.
    #[update]
    async fn run_request(
        &mut self,
        id: u64,
        transfers: Vec<Transfer>,
        behavior: Behavior,
        timer_delay_ms: Option<u64>,
        padding: Bytes,
    ) -> Result<Position, ()> {
        let position = self.append_entry(id, Event::Started);
        self.paddings.overwrite(&(id % 1009), &padding);
        if let Some(delay_ms) = timer_delay_ms {
            set_timer("log_timer", (id,), delay_ms).unwrap();
            self.append_entry(id, Event::TimerSet);
        }
        let (awaited, calls): (Vec<_>, Vec<_>) =
            transfers.into_iter().filter_map(|transfer| self.send_transfer(transfer)).unzip();
        if matches!(behavior, Behavior::ReturnError | Behavior::Trap) {
            return apply_behavior(behavior, position).await;
        }
        for (transfer, result) in awaited.into_iter().zip(join_all(calls).await) {
            let response = match result {
                Ok(Ok(position)) => Response::Replied(position),
                Ok(Err(())) => Response::ReturnedError,
                Err(CallError::Rejected(_)) => Response::Rejected,
                Err(CallError::Failed(failure)) => Response::Failed { has_committed: failure.has_committed },
                Err(_) => Response::Undecodable,
            };
            if !matches!(response, Response::Replied(_) | Response::Failed { has_committed: true }) {
                self.balance.update(|balance| *balance += transfer.amount);
            }
            self.append_entry(transfer.id, Event::Resolved(response));
        }
        apply_behavior(behavior, position).await
    }

    #[update]
    async fn receive_transfer(&mut self, id: u64, amount: i64, behavior: Behavior) -> Result<Position, ()> {
        self.balance.update(|balance| *balance += amount);
        let position = self.append_entry(id, Event::Received);
        apply_behavior(behavior, position).await
    }

    #[update]
    fn log_timer(&mut self, id: u64) {
        self.append_entry(id, Event::TimerFired);
    }

    #[query]
    fn get_position(&self) -> Result<Position, ()> {
        Ok(self.position.get().unwrap_or_default())
    }

    #[query]
    fn get_page(&self, start_index: u64) -> Page {
        Page {
            entries: self.entries.iter_range(start_index..start_index + 400).map(|(_, entry)| entry).collect(),
            length: self.entries.get_length(),
            balance: self.balance.get().unwrap_or(0),
        }
    }
}

type TransferCall = Call<Result<Position, ()>>;

impl Account {
    fn append_entry(&mut self, id: u64, event: Event) -> Position {
        let previous_digest = self.position.get().unwrap_or_default().digest;
        let digest = (previous_digest.rotate_left(23) ^ id).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let version = std::hint::black_box(&MARKER)[15];
        let position = Position { length: self.entries.append(&Entry { id, event, version, digest }) + 1, digest };
        self.position.overwrite(&position);
        position
    }

    /// Returns the call if it was accepted and has a response to await.
    fn send_transfer(&mut self, transfer: Transfer) -> Option<(Transfer, TransferCall)> {
        let Transfer { id, ref callee, amount, delivery, behavior } = transfer;
        let arguments = (id, amount, behavior);
        let reject_refused = |call: TransferCall| call.get_refusal().map_or(Ok(Some(call)), Err);
        let result = match delivery {
            Delivery::OneWay => send(callee, "receive_transfer", arguments).map(|()| None),
            Delivery::Awaited => reject_refused(call(callee, "receive_transfer", arguments)),
            Delivery::MissingMethod => reject_refused(call(callee, "missing_method", arguments)),
            Delivery::MissingService => {
                reject_refused(call(format!("{callee}-missing"), "receive_transfer", arguments))
            }
            Delivery::Deadline(delay_ms) => {
                let client = AccountClient::new(callee.as_str()).with_start_deadline_ms(get_time_ms() + delay_ms);
                reject_refused(client.receive_transfer(id, amount, behavior))
            }
        };
        let Ok(call) = result else {
            self.append_entry(id, Event::Refused);
            return None;
        };
        self.balance.update(|balance| *balance -= amount);
        self.append_entry(id, Event::Sent(transfer.clone()));
        Some((transfer, call?))
    }
}

async fn apply_behavior(behavior: Behavior, position: Position) -> Result<Position, ()> {
    if matches!(behavior, Behavior::ReplyAfterSleep | Behavior::TrapAfterSleep) {
        sleep(position.digest % 300).await.unwrap();
    }
    match behavior {
        Behavior::Reply | Behavior::ReplyAfterSleep => Ok(position),
        Behavior::ReturnError => Err(()),
        Behavior::Trap | Behavior::TrapAfterSleep => panic!("the behavior is {behavior:?}"),
    }
}
