//! A wallet with one entry per registered device. The removal of that entry revokes the device.
use ssc_sdk::{Cell, Map, PublicKey, get_device};

#[ssc_sdk::service]
pub struct Wallet {
    /// The amount that each registered device has spent.
    devices: Map<PublicKey, u64>,
    lost_devices: Map<PublicKey, ()>,
    balance: Cell<u64>,
    vouchers: Cell<Vec<String>>,
    likes: Map<u64, Option<PublicKey>>,
}

impl Wallet {
    fn subtract_amount(&mut self, amount: u64) -> Result<u64, String> {
        let balance = self.balance.get().unwrap_or(0).checked_sub(amount).ok_or("InsufficientFunds")?;
        self.balance.overwrite(&balance);
        Ok(balance)
    }
}

#[ssc_sdk::service]
impl Wallet {
    #[update]
    fn initialize_wallet(&mut self, devices: Vec<PublicKey>) {
        for device in devices {
            self.devices.overwrite(&device, &0);
        }
        self.balance.overwrite(&100);
        self.vouchers.overwrite(&vec!["secret-code".to_string()]);
    }

    #[update]
    fn revoke_device(&mut self, device: PublicKey) {
        self.devices.remove(&device);
        self.lost_devices.overwrite(&device, &());
    }

    /// Admits only registered devices.
    #[update]
    fn buy_code(&mut self, amount: u64, records_spending: bool) -> Result<String, String> {
        let device = get_device().ok_or("NotARegisteredDevice")?;
        let spent_amount = self.devices.get(&device).ok_or("NotARegisteredDevice")?;
        if records_spending {
            self.devices.overwrite(&device, &(spent_amount + amount));
        }
        Ok(format!("secret-code-{}", self.subtract_amount(amount)?))
    }

    /// Admits the account key and registered devices.
    #[update]
    fn withdraw_amount(&mut self, amount: u64, records_spending: bool) -> Result<u64, String> {
        let entry = match get_device() {
            Some(device) => Some((device, self.devices.get(&device).ok_or("NotARegisteredDevice")?)),
            None => None,
        };
        let balance = self.subtract_amount(amount)?;
        if let (Some((device, spent_amount)), true) = (entry, records_spending) {
            self.devices.overwrite(&device, &(spent_amount + amount));
        }
        Ok(balance)
    }

    /// Admits the account key and registered devices.
    #[update]
    fn redeem_voucher(&mut self, records_spending: bool) -> Option<String> {
        let (device, mut vouchers) = (get_device(), self.vouchers.get()?);
        if let Some(device) = device {
            let spent_amount = self.devices.get(&device)?;
            if records_spending {
                self.devices.overwrite(&device, &(spent_amount + 1));
            }
        }
        let code = vouchers.pop()?;
        self.vouchers.overwrite(&vouchers);
        Some(code)
    }

    /// Admits every signer, and records the device. Returns whether the like is new.
    #[update]
    fn add_like(&mut self, post: u64) -> bool {
        let device = get_device();
        if self.likes.contains_key(&post) {
            return false;
        }
        self.likes.overwrite(&post, &device);
        true
    }

    /// As `add_like`, but returns the number of new likes.
    #[update]
    fn add_counted_like(&mut self, post: u64) -> u64 {
        self.add_like(post).into()
    }
}
