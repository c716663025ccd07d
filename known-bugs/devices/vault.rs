//! Methods that admit only registered devices. Each checks first, and refuses at once with an error of its own.
use ssc_sdk::{Cell, Map, PublicKey, get_device};

#[ssc_sdk::service]
pub struct Vault {
    device_list: Cell<Vec<PublicKey>>,
    /// Whether each device is active, and the time of its last use.
    sessions: Map<PublicKey, (bool, u64)>,
    code_count: Cell<u64>,
}

const REFUSAL: &str = "NotARegisteredDevice";

impl Vault {
    fn create_code(&mut self) -> String {
        let index = self.code_count.get().unwrap_or(0) + 1;
        self.code_count.overwrite(&index);
        format!("secret-code-{index}")
    }
}

#[ssc_sdk::service]
impl Vault {
    #[update]
    fn set_device(&mut self, device: PublicKey, is_active: bool) {
        self.device_list.overwrite(&Vec::from_iter(is_active.then_some(device)));
        self.sessions.overwrite(&device, &(is_active, 0));
    }

    #[update]
    fn issue_code_by_list(&mut self) -> Result<String, String> {
        let device = get_device().ok_or(REFUSAL)?;
        if !self.device_list.get().unwrap_or_default().contains(&device) {
            return Err(REFUSAL.into());
        }
        Ok(self.create_code())
    }

    #[update]
    fn issue_code_by_session(&mut self, records_time: bool) -> Result<String, String> {
        let device = get_device().ok_or(REFUSAL)?;
        let (is_active, _) = self.sessions.get(&device).ok_or(REFUSAL)?;
        if records_time {
            self.sessions.overwrite(&device, &(is_active, ssc_sdk::get_time_ms()));
        }
        if !is_active {
            return Err(REFUSAL.into());
        }
        Ok(self.create_code())
    }
}
