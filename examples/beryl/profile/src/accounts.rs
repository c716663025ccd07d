//! Transfers that conserve money whatever happens to their calls.
//!
//! The debit, the `unsettled` record and the call to payments commit together. The record is removed when the credit
//! is known to have happened, or together with the refund when it is known never to happen. If the payments service
//! fails after it has committed, neither is known. The sender's profile then asks the recipient's, which either
//! reports the credit or records that it must deny it. Until that succeeds the record stays, and `settle_transfer`
//! tries again. If the recipient's profile does not exist, the payments service confirms that no credit is on its way.

use beryl_common::{Delivery, Directory, Error, PaymentsApiClient, ProfileApiClient, Role, Transfer};
use ssc_sdk::{Bytes, CallError, PublicKey, Value};

use crate::Profile;

/// The number of balances that one `sum_balances` reads.
const BALANCE_PAGE_SIZE: u32 = 2000;

/// An incoming transfer.
#[derive(Value)]
#[value(array)]
pub struct Credit {
    pub sequence: u64,
    transfer: Transfer,
    memo: Bytes,
}

/// The result of `transfer`.
#[derive(Value)]
pub struct TransferReceipt {
    sequence: u64,
    payments: Delivery,
    recipient: Delivery,
}

/// The result of `sum_balances`.
#[derive(Value)]
pub struct BalanceSum {
    balance: u64,
    /// The sum of the unsettled transfers, on the last page only.
    unsettled_amount: u64,
    /// The first user of the next page.
    next_user: Option<PublicKey>,
}

impl Profile {
    pub(crate) fn add_to_balance(&mut self, user: &PublicKey, amount: u64) -> Result<(), Error> {
        let balance = self.get_balance(*user).checked_add(amount).ok_or(Error::InvalidArgument)?;
        self.balances.overwrite(user, &balance);
        Ok(())
    }

    /// An error is returned before the first await, so it discards the transaction.
    pub(crate) async fn send_transfer(
        &mut self,
        payments: u32,
        transfer: Transfer,
        memo: Bytes,
        uses_tail_call: bool,
    ) -> Result<TransferReceipt, Error> {
        let Transfer { sequence, sender, recipient_profile, amount, .. } = transfer;
        if amount == 0 {
            return Err(Error::InvalidArgument);
        }
        let balance = self.get_balance(sender).checked_sub(amount).ok_or(Error::InsufficientFunds)?;
        self.balances.overwrite(&sender, &balance);
        self.unsettled.overwrite(&sequence, &transfer);
        self.unsettled_payments.overwrite(&sequence, &payments);
        let call = {
            let client = PaymentsApiClient::new(Directory::open().build_name(Role::Payments, payments));
            if uses_tail_call {
                client.forward_transfer(transfer, memo)
            } else {
                client.forward_without_tail_call(transfer, memo)
            }
        };
        let (payments, mut recipient) = match call.await {
            Ok(Ok(forwarded)) => {
                let (payments_sequence, credit) = forwarded.into_parts();
                (Delivery::Applied(payments_sequence), credit.into())
            }
            Ok(Err(_)) => (Delivery::Denied, Delivery::NotSent),
            Err(error) if error.may_have_committed() => (Delivery::Unknown, Delivery::Unknown),
            Err(error) => (error.into(), Delivery::NotSent),
        };
        if recipient == Delivery::Unknown {
            recipient = self.resolve_transfer(sequence, recipient_profile).await;
        } else {
            self.finish_transfer(sequence, recipient);
        }
        Ok(TransferReceipt { sequence, payments, recipient })
    }

    /// Asks the recipient's profile to report or cancel the credit.
    pub(crate) async fn resolve_transfer(&mut self, sequence: u64, recipient_profile: u32) -> Delivery {
        let call = ProfileApiClient::new(Directory::open().build_name(Role::Profile, recipient_profile))
            .cancel_transfer(sequence);
        let credit = match call.await {
            Ok(Ok(credit_sequence)) => credit_sequence.map_or(Delivery::Denied, Delivery::Applied),
            Err(CallError::Rejected(_)) if self.is_credit_rejected(sequence, recipient_profile).await => {
                Delivery::Rejected
            }
            _ => return Delivery::Unknown,
        };
        self.finish_transfer(sequence, credit);
        credit
    }

    /// A profile that is missing now could be created before the credit arrives. So this asks on the path of the credit, which keeps its order.
    async fn is_credit_rejected(&self, sequence: u64, recipient_profile: u32) -> bool {
        let Some(payments) = self.unsettled_payments.get(&sequence) else { return false };
        let payments = PaymentsApiClient::new(Directory::open().build_name(Role::Payments, payments));
        matches!(payments.is_profile_missing(recipient_profile).await, Ok(Ok(true)))
    }

    /// Settles a transfer whose `credit` is known, unless another invocation has done so during the await.
    fn finish_transfer(&mut self, sequence: u64, credit: Delivery) {
        if !matches!(credit, Delivery::Applied(_))
            && let Some(transfer) = self.unsettled.get(&sequence)
        {
            self.add_to_balance(&transfer.sender, transfer.amount).expect("the refund overflows the balance");
        }
        self.unsettled.remove(&sequence);
        self.unsettled_payments.remove(&sequence);
    }

    pub(crate) fn apply_credit(&mut self, sender_profile: u32, transfer: Transfer, memo: Bytes) -> Result<u64, Error> {
        let key = (sender_profile, transfer.sequence);
        if matches!(self.credits.get(&key), Some(None)) {
            return Err(Error::Cancelled);
        }
        // Nobody could spend what a mistyped key receives.
        let balance = self.balances.get(&transfer.recipient).ok_or(Error::NoSuchUser)?;
        let balance = balance.checked_add(transfer.amount).ok_or(Error::InvalidArgument)?;
        self.balances.overwrite(&transfer.recipient, &balance);
        let sequence = self.head.update(|head| head.add_update(transfer.id));
        self.credits.overwrite(&key, &Some(Credit { sequence, transfer, memo }));
        Ok(sequence)
    }

    pub(crate) fn compute_balance_sum(&self, first_user: PublicKey) -> BalanceSum {
        let mut balances = self.balances.iter_range(first_user..).with_limit(BALANCE_PAGE_SIZE + 1);
        let page = balances.by_ref().take(BALANCE_PAGE_SIZE as usize);
        let balance = page.map(|(_, balance)| balance).fold(0, u64::saturating_add);
        let next_user = balances.next().map(|(user, _)| user);
        let unsettled = self.unsettled.iter().with_limit(if next_user.is_some() { 0 } else { u32::MAX });
        let unsettled_amount = unsettled.map(|(_, transfer)| transfer.amount).fold(0, u64::saturating_add);
        BalanceSum { balance, unsettled_amount, next_user }
    }
}
