//! An order that sets a reminder after an await. The upgraded module lacks the lines that end with `// removed`.
use serde::{Deserialize, Serialize};
use ssc_sdk::Log;

#[derive(Serialize, Deserialize)]
pub struct Reminder {
    id: String,
    channel: String, // removed
}

#[ssc_sdk::service]
pub struct Orders {
    journal: Log<String>,
}

#[ssc_sdk::service]
impl Orders {
    #[update]
    async fn place_order(&mut self, id: String, delay_ms: u64) {
        self.journal.append(&format!("debited {id}"));
        ssc_sdk::sleep(delay_ms).await.unwrap();
        self.journal.append(&format!("shipped {id}"));
        let reminder = Reminder {
            id,
            channel: "mail".into(), // removed
        };
        ssc_sdk::set_timer("send_reminder", (reminder,), 100).unwrap();
    }

    #[update]
    fn send_reminder(&mut self, reminder: Reminder) {
        self.journal.append(&format!("reminded {}", reminder.id));
    }

    #[query]
    fn list_entries(&self, start_index: u64) -> Vec<String> {
        self.journal.iter_range(start_index..start_index + 1000).map(|(_, entry)| entry).collect()
    }
}
