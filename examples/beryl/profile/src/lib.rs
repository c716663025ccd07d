//! Holds the profile pages and the accounts of many users, and acts for them towards rooms and payments.

mod accounts;

use accounts::{BalanceSum, Credit, TransferReceipt};
use beryl_common::{
    Delivery, Directory, Error, Head, ProfileApi, Role, RoomApiClient, Transfer, authorize_administrator,
    authorize_service, authorize_user, set_administrator,
};
use ssc_sdk::{Bytes, Cell, Map, PublicKey, Value};

#[ssc_sdk::service]
pub struct Profile {
    administrator: Cell<PublicKey>,
    head: Cell<Head>,
    /// By user and page index.
    pages: Map<(PublicKey, u32), Page>,
    balances: Map<PublicKey, u64>,
    /// The transfers that are debited and neither known to be credited nor refunded, by sequence number.
    unsettled: Map<u64, Transfer>,
    /// The incoming transfers, by the sender's profile and sequence number. `None` marks a cancelled one.
    credits: Map<(u32, u64), Option<Credit>>,
    /// The payments service of each unsettled transfer.
    unsettled_payments: Map<u64, u32>,
    /// The amount of each credited order, by its top-up service, user and ID.
    top_ups: Map<(u32, PublicKey, u64), u64>,
}

/// A public part of a user's profile.
#[derive(Value)]
#[value(array)]
pub struct Page {
    /// The number of the update that wrote it, or 0 if it was imported.
    sequence: u64,
    id: u64,
    data: Bytes,
}

/// The result of `send_chat`.
#[derive(Value)]
pub struct ChatReceipt {
    sequence: u64,
    room: Delivery,
}

#[ssc_sdk::service(implements(ProfileApi))]
impl Profile {
    #[init]
    fn initialize(&mut self) {
        set_administrator(&mut self.administrator);
    }

    /// Overwrites a page of the calling user, and returns the sequence number of the update.
    #[update]
    fn set_profile(&mut self, id: u64, page: u32, data: Bytes) -> Result<u64, Error> {
        let user = authorize_user()?;
        let sequence = self.head.update(|head| head.add_update(id));
        self.pages.overwrite(&(user, page), &Page { sequence, id, data });
        Ok(sequence)
    }

    /// Sends a message of the calling user to the room with the index `room`, and waits for it.
    #[update]
    async fn send_chat(&mut self, id: u64, room: u32, text: Bytes) -> Result<ChatReceipt, Error> {
        let user = authorize_user()?;
        let sequence = self.head.update(|head| head.add_update(id));
        let call = RoomApiClient::new(Directory::open().build_name(Role::Room, room)).append_message(id, user, text);
        Ok(ChatReceipt { sequence, room: call.await.into() })
    }

    /// Moves `amount` from the calling user to `recipient`, through the payments service with the index `payments`.
    /// The money has moved if the receipt's `recipient` is `Applied`, is unsettled if it is `Unknown`, and is refunded
    /// otherwise.
    #[update]
    async fn transfer(
        &mut self,
        id: u64,
        payments: u32,
        recipient_profile: u32,
        recipient: PublicKey,
        amount: u64,
        memo: Bytes,
    ) -> Result<TransferReceipt, Error> {
        let sender = authorize_user()?;
        let sequence = self.head.update(|head| head.add_update(id));
        let transfer = Transfer { id, sequence, sender, recipient_profile, recipient, amount };
        self.send_transfer(payments, transfer, memo, true).await
    }

    /// Like `transfer`, but the payments service awaits the credit, which takes one more block.
    #[update]
    async fn transfer_without_tail_call(
        &mut self,
        id: u64,
        payments: u32,
        recipient_profile: u32,
        recipient: PublicKey,
        amount: u64,
        memo: Bytes,
    ) -> Result<TransferReceipt, Error> {
        let sender = authorize_user()?;
        let sequence = self.head.update(|head| head.add_update(id));
        let transfer = Transfer { id, sequence, sender, recipient_profile, recipient, amount };
        self.send_transfer(payments, transfer, memo, false).await
    }

    /// Completes or refunds an unsettled transfer of the calling user.
    #[update]
    async fn settle_transfer(&mut self, sequence: u64) -> Result<Delivery, Error> {
        let transfer = self.unsettled.get(&sequence).ok_or(Error::InvalidArgument)?;
        if authorize_user()? != transfer.sender {
            authorize_administrator(&self.administrator)?;
        }
        Ok(self.resolve_transfer(sequence, transfer.recipient_profile).await)
    }

    #[update]
    fn credit_transfer(&mut self, sender_profile: u32, transfer: Transfer, memo: Bytes) -> Result<u64, Error> {
        authorize_service(Role::Payments)?;
        self.apply_credit(sender_profile, transfer, memo)
    }

    #[update]
    fn cancel_transfer(&mut self, sequence: u64) -> Result<Option<u64>, Error> {
        let key = (authorize_service(Role::Profile)?, sequence);
        Ok(self.credits.update(&key, |credit| credit.as_ref().map(|credit| credit.sequence)))
    }

    #[update]
    fn credit_top_up(&mut self, user: PublicKey, id: u64, amount: u64) -> Result<(), Error> {
        let key = (authorize_service(Role::TopUp)?, user, id);
        if self.top_ups.contains_key(&key) {
            return Ok(());
        }
        self.top_ups.overwrite(&key, &amount);
        self.add_to_balance(&user, amount)
    }

    /// Creates `amount` for each of `users`, and their accounts. Only the administrator may call it.
    #[update]
    fn mint(&mut self, users: Vec<PublicKey>, amount: u64) -> Result<(), Error> {
        authorize_administrator(&self.administrator)?;
        users.iter().try_for_each(|user| self.add_to_balance(user, amount))
    }

    /// Stores pages (user, page index, ID, data) from an earlier system. Only the administrator may call it.
    #[update]
    fn import_pages(&mut self, pages: Vec<(PublicKey, u32, u64, Bytes)>) -> Result<(), Error> {
        authorize_administrator(&self.administrator)?;
        for (user, page, id, data) in pages {
            self.pages.overwrite(&(user, page), &Page { sequence: 0, id, data });
        }
        Ok(())
    }

    /// Returns the sequence number of the service's latest update, and the page.
    #[query]
    fn get_profile(&self, user: PublicKey, page: u32) -> (u64, Option<Page>) {
        (self.get_head().sequence, self.pages.get(&(user, page)))
    }

    #[query]
    fn get_balance(&self, user: PublicKey) -> u64 {
        self.balances.get(&user).unwrap_or(0)
    }

    /// Returns whether `user` can receive transfers.
    #[query]
    fn has_account(&self, user: PublicKey) -> bool {
        self.balances.get(&user).is_some()
    }

    /// Sums a bounded number of balances, from `first_user` on.
    #[query]
    fn sum_balances(&self, first_user: Option<PublicKey>) -> BalanceSum {
        self.compute_balance_sum(first_user.unwrap_or_default())
    }

    #[query]
    fn get_head(&self) -> Head {
        self.head.get().unwrap_or_default()
    }
}
