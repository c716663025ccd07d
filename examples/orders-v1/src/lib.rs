//! A service for the tests of timers, discarded calls and refused upgrades. It has no authorization.

mod ledgers;
mod statements;
mod transfers;
mod wallets;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use ssc_sdk::{Bytes, CallError, Cell, Log, Map, ModuleDigest, Refusal, ServiceName};

use self::ledgers::{Plan, Pockets, Subscription, TagCounts};
use self::statements::Statement;
use self::transfers::{
    Audience, ItemIds, Items, NewItem, OldReceipt, Payee, Priority, Quantity, Receipt, Reminder, Status, Transfer,
};
use self::wallets::{Holdings, OpaqueHoldings, Wallet};

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
pub enum Payment {
    Cash,
    Cheque,
    Card { number: Option<String> },
}

#[derive(Serialize, Deserialize)]
pub struct Settings {
    limit: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Invoice {
    payment: Payment,
    comment: String,
}

#[derive(Serialize, Deserialize)]
pub struct Account {
    points: u64,
    #[serde(flatten)]
    counters: BTreeMap<String, u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Recipient {
    Address(String),
    UserId(u64),
}

#[derive(Serialize, Deserialize)]
pub struct Refund {
    amount: u64,
    item_ids: Vec<u32>,
}

const DAY_MS: u64 = 86_400_000;

#[ssc_sdk::service]
pub struct Orders {
    next_id: Cell<u64>,
    settings: Cell<Settings>,
    payments: Map<u64, Payment>,
    quantities: Log<u32>,
    expired_ids: Log<u64>,
    invoice: Cell<Invoice>,
    statement: Cell<Statement>,
    account: Cell<Account>,
    wallet: Cell<Wallet>,
    holdings: Cell<Holdings>,
    opaque_holdings: Cell<OpaqueHoldings>,
    transfers: Map<u64, Transfer>,
    audiences: Map<u64, Audience>,
    payees: Map<u64, Payee>,
    statuses: Map<u64, Vec<Status>>,
    documents: Map<u64, (Status, Priority, Bytes, Option<Reminder>)>,
    carts: Map<u64, (ItemIds, Items, Quantity)>,
    receipts: Cell<Vec<Receipt>>,
    pockets: Map<u64, Pockets>,
    tag_counts: Map<u64, TagCounts>,
    subscription: Cell<Subscription>,
}

#[ssc_sdk::service]
impl Orders {
    #[update]
    fn allocate_id(&mut self) {
        self.next_id.update(|id| *id += 1);
    }

    #[update]
    fn set_limit(&mut self, limit: Option<u32>) {
        self.settings.set(&Settings { limit });
    }

    #[update]
    fn set_payments(&mut self, start_id: u64, end_id: u64, payment: Payment) {
        (start_id..end_id).for_each(|id| self.payments.overwrite(&id, &payment));
    }

    #[update]
    fn add_quantity(&mut self, quantity: u32) {
        self.quantities.append(&quantity);
    }

    #[update]
    fn schedule_method(&self, method: String, id: u64, delay_ms: u64) -> Result<(), Refusal> {
        ssc_sdk::set_timer(&method, (id,), delay_ms)
    }

    #[update]
    fn create_invoice(&mut self, comment: String) {
        self.invoice.set(&Invoice { payment: Payment::Cash, comment });
    }

    #[update]
    fn set_receipts(&mut self, transfers: Vec<Transfer>) {
        let references = [None, Some("reference")].into_iter().cycle();
        let build_receipt = |(transfer, reference): (Transfer, Option<&str>)| {
            Receipt::Old(OldReceipt { reference: reference.map(String::from), transfer })
        };
        self.receipts.set(&transfers.into_iter().zip(references).map(build_receipt).collect());
    }

    #[update]
    fn set_pockets(&mut self, id: u64, pockets: Pockets) {
        self.pockets.overwrite(&id, &pockets);
    }

    #[update]
    fn set_tag_counts(&mut self, id: u64, tag_counts: TagCounts) {
        self.tag_counts.overwrite(&id, &tag_counts);
    }

    #[update]
    fn set_plan(&mut self, plan: Plan) {
        self.subscription.set(&Subscription::Active { plan });
    }

    #[update]
    fn set_subscription(&mut self, subscription: Subscription) {
        self.subscription.set(&subscription);
    }

    #[update]
    fn set_account(&mut self, account: Account) {
        self.account.set(&account);
    }

    #[update]
    fn set_payees(&mut self, start_id: u64, end_id: u64, payee: Payee) {
        (start_id..end_id).for_each(|id| self.payees.overwrite(&id, &payee));
    }

    #[update]
    fn set_audience(&mut self, id: u64, member_count: u32) {
        let (owner, title, member_ids) = ("owner".into(), "title".into(), (0..member_count).collect());
        self.audiences.overwrite(&id, &Audience { owner, member_ids, title, time_ms: 1, is_public: true });
    }

    /// Sets one timer for `set_transfer` per ID.
    #[update]
    fn schedule_transfers(&self, start_id: u64, end_id: u64, transfer: Transfer) {
        for id in start_id..end_id {
            OrdersClient::schedule_after_ms(DAY_MS).set_transfer(id, &transfer).expect("the timer is accepted");
        }
    }

    /// A test renames `transfer_index` by patching the module.
    #[update]
    fn set_transfer(&mut self, transfer_index: u64, transfer: Transfer) {
        self.transfers.overwrite(&transfer_index, &transfer);
    }

    #[update]
    fn time_out_transfer(&mut self, transfer_index: u64) {
        self.expired_ids.append(&transfer_index);
    }

    /// Sets a timer for `set_transfer`, or without a `transfer` for `time_out_transfer`.
    #[update]
    fn start_transfer(&self, id: u64, transfer: Option<Transfer>, is_named: bool) -> Result<(), Refusal> {
        #[derive(Serialize, Deserialize)]
        struct NamedArgument {
            transfer_index: u64,
            #[serde(skip_serializing_if = "Option::is_none")]
            transfer: Option<Transfer>,
        }
        let method = if transfer.is_some() { "set_transfer" } else { "time_out_transfer" };
        match transfer {
            _ if is_named => ssc_sdk::set_timer(method, NamedArgument { transfer_index: id, transfer }, 20_000),
            Some(transfer) => ssc_sdk::set_timer(method, (id, transfer), 20_000),
            None => ssc_sdk::set_timer(method, (id,), 20_000),
        }
    }

    /// Reads a transfer after an await, by its key or in a scan, and stores it under `target_id`.
    #[update]
    async fn copy_transfer(&mut self, source_id: u64, target_id: u64, is_scan: bool) {
        ssc_sdk::sleep(10_000).await.expect("the sleep is accepted");
        let transfer = match is_scan {
            true => self.transfers.iter_range(source_id..).next().map(|(_, transfer)| transfer),
            false => self.transfers.get(&source_id),
        };
        self.transfers.overwrite(&target_id, &transfer.expect("the transfer exists"));
    }

    /// Decodes and removes a transfer after an await.
    #[update]
    async fn remove_transfer(&mut self, id: u64) {
        ssc_sdk::sleep(10_000).await.expect("the sleep is accepted");
        self.transfers.get(&id).expect("the transfer exists");
        self.transfers.remove(&id);
    }

    #[update]
    fn set_statement(&mut self, encoded: Bytes) {
        self.statement.set(&ssc_sdk::cbor::decode(&encoded).expect("`encoded` is a statement"));
    }

    /// Decodes the statement after an await.
    #[update]
    async fn read_statement(&self) {
        ssc_sdk::sleep(10_000).await.expect("the sleep is accepted");
        self.statement.get().expect("the statement exists");
    }

    /// `wallet` is encoded, so that all versions have the same parameters.
    #[update]
    fn set_wallet(&mut self, wallet: Bytes) {
        self.wallet.overwrite(&ssc_sdk::cbor::decode(&wallet).expect("wallet decodes"));
    }

    #[update]
    fn set_holdings(&mut self, holdings: Bytes, is_opaque: bool) {
        let holdings = ssc_sdk::cbor::decode(&holdings).expect("holdings decodes");
        match is_opaque {
            true => self.opaque_holdings.overwrite(&OpaqueHoldings::Active { holdings }),
            false => self.holdings.overwrite(&holdings),
        }
    }

    /// Decodes and removes the holdings after an await.
    #[update]
    async fn clear_holdings(&mut self) {
        ssc_sdk::sleep(10_000).await.expect("the sleep is accepted");
        drop((self.holdings.get(), self.opaque_holdings.get()));
        self.holdings.clear();
        self.opaque_holdings.clear();
    }

    /// Decodes all transfers after an await.
    #[update]
    async fn count_transfers(&self) -> usize {
        ssc_sdk::sleep(10_000).await.expect("the sleep is accepted");
        self.transfers.iter().count()
    }

    /// The second list of `cart` has the IDs of items with a comment.
    #[update]
    fn set_carts(&mut self, start_id: u64, end_id: u64, cart: (ItemIds, Vec<u64>, Quantity)) {
        let items = cart.1.into_iter().map(|id| NewItem { id, comment: Some("comment".into()) });
        let cart = (cart.0, Items::Old(items.collect()), cart.2);
        (start_id..end_id).for_each(|id| self.carts.overwrite(&id, &cart));
    }

    /// Sets one timer for `set_carts` per ID.
    #[update]
    fn schedule_carts(&self, start_id: u64, end_id: u64, cart: (ItemIds, Vec<u64>, Quantity)) {
        for id in start_id..end_id {
            OrdersClient::schedule_after_ms(DAY_MS).set_carts(id, id + 1, &cart).expect("the timer is accepted");
        }
    }

    /// Sets one timer for `reserve_items` per ID.
    #[update]
    fn schedule_quantities(&self, start_id: u64, end_id: u64, item_ids: Vec<u32>, quantity: Quantity) {
        for id in start_id..end_id {
            let client = OrdersClient::schedule_after_ms(DAY_MS);
            client.reserve_items(id, &item_ids, &quantity).expect("the timer is accepted");
        }
    }

    #[update]
    fn reserve_items(&self, _id: u64, _item_ids: Vec<u32>, _quantity: Quantity) {}

    #[update]
    fn change_quantity(&mut self, id: u64, quantity: Quantity) {
        self.carts.update_existing(&id, |cart| cart.2 = quantity);
    }

    #[query]
    fn get_cart(&self, id: u64) -> Option<(ItemIds, Items, Quantity)> {
        self.carts.get(&id)
    }

    #[update]
    fn set_statuses(&mut self, id: u64, statuses: Vec<Status>) {
        self.statuses.overwrite(&id, &statuses);
    }

    #[update]
    fn set_document(
        &mut self,
        id: u64,
        status: Status,
        priority: Priority,
        byte_count: usize,
        reminder: Option<Reminder>,
    ) {
        self.documents.overwrite(&id, &(status, priority, Bytes(vec![0; byte_count]), reminder));
    }

    /// Decodes all documents after an await.
    #[update]
    async fn sum_document_bytes(&self) -> usize {
        ssc_sdk::sleep(10_000).await.expect("the sleep is accepted");
        self.documents.iter().map(|(_, (_, _, content, _))| content.len()).sum()
    }

    /// After an await, tests each of `tested_ids` for presence and decodes the entries of each scan: its direction and count.
    #[update]
    async fn scan_statuses(&self, tested_ids: Vec<u64>, scans: Vec<(bool, usize)>) -> usize {
        ssc_sdk::sleep(10_000).await.expect("the sleep is accepted");
        let count_entries = |(is_reverse, count)| match is_reverse {
            true => self.statuses.iter().rev().take(count).count(),
            false => self.statuses.iter().take(count).count(),
        };
        let entry_count: usize = scans.into_iter().map(count_entries).sum();
        entry_count + tested_ids.iter().filter(|id| self.statuses.contains_key(id)).count()
    }

    /// Sets a timer for `ship_order` once `peer` has replied.
    #[update]
    async fn ship_after_call(&self, peer: ServiceName, id: u64) {
        OrdersClient::new(peer).audit_order(id).await.expect("the call succeeds");
        ssc_sdk::set_timer("ship_order", (id,), DAY_MS).expect("the timer is accepted");
    }

    #[query]
    fn get_transfer(&self, id: u64) -> Option<Transfer> {
        self.transfers.get(&id)
    }

    /// Writes two values and sets a timer after an await, during which the service may be upgraded.
    #[update]
    async fn pay_later(&mut self, payment: Payment, quantity: u32, id: u64, delay_ms: u64) {
        ssc_sdk::sleep(1000).await.expect("the sleep is accepted");
        self.payments.overwrite(&id, &payment);
        self.quantities.append(&quantity);
        ssc_sdk::set_timer("ship_order", (id,), delay_ms).expect("the timer is accepted");
    }

    #[update]
    fn schedule_mails(&self, recipients: Vec<Recipient>, start_id: u64, end_id: u64) {
        for id in start_id..end_id {
            OrdersClient::schedule_after_ms(DAY_MS).send_mail(&recipients, id).expect("the timer is accepted");
        }
    }

    #[update]
    fn send_mail(&self, _recipients: Vec<Recipient>, _id: u64) {}

    #[update]
    fn schedule_refunds(&self, refund_count: u64, item_count: usize) {
        for amount in 1..=refund_count {
            let refund = Refund { amount, item_ids: vec![0; item_count] };
            OrdersClient::schedule_after_ms(DAY_MS).refund_order(refund).expect("the timer is accepted");
        }
    }

    /// Uses all its fuel, which the check of an upgrade must not depend on.
    #[update]
    fn refund_order(&self, refund: Refund) {
        while std::hint::black_box(refund.amount) > 0 {}
    }

    #[update]
    fn schedule_move(&self) {
        OrdersClient::schedule_after_ms(DAY_MS).move_order(1u64, 2u64).expect("the timer is accepted");
    }

    #[update]
    fn move_order(&self, _source: u64, _target: u64) {}

    /// Sets the timeout of each order, or cancels it if the delay is `None`. Returns whether each change succeeded.
    #[update]
    fn change_timeouts(&self, changes: Vec<(u64, Option<u64>)>, should_commit: bool) -> Result<Vec<bool>, ()> {
        let apply_change = |(id, delay_ms): (u64, Option<u64>)| match (format!("expire/{id}"), delay_ms) {
            (name, Some(delay_ms)) => {
                OrdersClient::schedule_after_ms(delay_ms).with_timer_name(name).expire_order(id).is_ok()
            }
            (name, None) => ssc_sdk::cancel_timer(name),
        };
        should_commit.then_some(changes.into_iter().map(apply_change).collect()).ok_or(())
    }

    /// Calls `ship_order` per ID, and drops the calls at once or after `delay_ms`.
    #[update]
    async fn drop_calls(&self, peer: ServiceName, ids: Vec<u64>, delay_ms: Option<u64>) {
        let calls = Vec::from_iter(ids.iter().map(|id| OrdersClient::new(&peer).ship_order(id)));
        if let Some(delay_ms) = delay_ms {
            ssc_sdk::sleep(delay_ms).await.expect("the sleep is accepted");
        }
        drop(calls);
    }

    #[update]
    async fn await_call(&self, peer: ServiceName, id: u64) -> bool {
        OrdersClient::new(peer).ship_order(id).await.is_ok()
    }

    #[update]
    fn send_one_way(&self, peer: ServiceName, id: u64) -> bool {
        OrdersClient::new(peer).into_one_way().ship_order(id).is_ok()
    }

    #[update]
    async fn expire_with_credit(
        &self,
        peer: ServiceName,
        id: u64,
        is_one_way: bool,
        timeout_ms: u64,
    ) -> Result<(), CallError> {
        match is_one_way {
            true => {
                Ok(OrdersClient::new(peer).into_one_way().with_credit_timeout_ms(timeout_ms).expire_order(id).await?)
            }
            false => OrdersClient::new(peer).with_credit_timeout_ms(timeout_ms).expire_order(id).await,
        }
    }

    #[update]
    fn drop_unsent_call(&self, peer: ServiceName) {
        drop(OrdersClient::new(peer).with_credit_timeout_ms(1000).expire_order(0u64));
    }

    #[update]
    fn expire_order(&mut self, id: u64) {
        self.expired_ids.append(&id);
    }

    /// Panics for the ID 0, and returns an error for the ID 1.
    #[update]
    fn ship_order(&self, id: u64) -> Result<(), String> {
        assert!(id != 0, "{:-<200}", "planned panic");
        if id == 1 { Err("planned error".into()) } else { Ok(()) }
    }

    #[update]
    fn audit_order(&self, _id: u64) {}

    /// Upgrades `name` to `module`, or deletes it if there is none.
    #[update]
    async fn manage_service(
        &self,
        name: ServiceName,
        module: Option<ModuleDigest>,
        is_forced: bool,
    ) -> Result<(), CallError> {
        match (module, is_forced) {
            (Some(module), false) => ssc_sdk::upgrade_service(name, module, ()).await.map(drop),
            (Some(module), true) => ssc_sdk::force_upgrade_service(name, module, ()).await.map(drop),
            (None, false) => ssc_sdk::delete_service(name).await,
            (None, true) => ssc_sdk::force_delete_service(name).await,
        }
    }

    #[query]
    fn list_expired_ids(&self) -> Vec<u64> {
        self.expired_ids.iter().map(|(_, id)| id).collect()
    }
}
