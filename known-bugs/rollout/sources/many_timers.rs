use serde::{Deserialize, Serialize};
use ssc_sdk::Cell;

#[derive(Serialize, Deserialize)]
#[cfg_attr(not(feature = "control"), serde(tag = "type"))]
pub enum Job {
    Remind { text: String, user_ids: Vec<u64> },
}

#[ssc_sdk::service]
pub struct Calendar {
    job_count: Cell<u64>,
}

#[ssc_sdk::service]
impl Calendar {
    #[update]
    fn schedule_jobs(&mut self, first_id: u64, job_count: u64, user_count: u64) {
        for id in first_id..first_id + job_count {
            let job = Job::Remind { text: format!("meeting {id}"), user_ids: (id..id + user_count).collect() };
            CalendarClient::schedule_after_ms(86_400_000).run_job(job).expect("the timer is accepted");
        }
    }

    #[update]
    fn run_job(&mut self, _job: Job) {
        self.job_count.update(|count| *count += 1);
    }

    #[query]
    fn get_version(&self) -> u32 {
        if cfg!(feature = "v1") { 1 } else { 2 }
    }
}
