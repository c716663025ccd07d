//! A payer that replies `None` without an effect if it lacks funds.
use ssc_sdk::Cell;

#[ssc_sdk::service]
pub struct Payer {
    balance: Cell<u64>,
}

#[ssc_sdk::service]
impl Payer {
    #[update]
    fn add_amount(&mut self, amount: u64) -> u64 {
        self.balance.overwrite(&(self.get_balance() + amount));
        self.get_balance()
    }

    #[query]
    fn get_balance(&self) -> u64 {
        self.balance.get().unwrap_or(0)
    }

    #[update]
    async fn send_payment(&mut self, payee: String, amount: u64) -> Option<u64> {
        self.balance.overwrite(&self.get_balance().checked_sub(amount)?);
        Some(ssc_sdk::call::<u64>(&payee, "add_amount", (amount,)).await.unwrap())
    }
}
