//! Uploads to a bucket over a link of unknown speed.
//!
//! `object_store` does not report the progress of an upload, so a slow link looks like a store that never answers. Each timeout
//! therefore repeats the upload with a longer one. Only an upload that completes shows the speed of the link, and so raises the
//! first timeout of later ones.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use object_store::{ObjectStore, ObjectStoreExt};
use ssc_types::Bytes;
use tokio::time::Instant;

const TIMEOUT_FACTOR: u32 = 4;
/// An upload that exceeds a timeout of this length is not repeated.
const LAST_TIMEOUT: Duration = Duration::from_hours(24);

pub(crate) struct Uploader {
    /// They have no timeout of their own.
    objects: Arc<dyn ObjectStore>,
    first_timeout: Mutex<Duration>,
}

impl Uploader {
    pub fn new(objects: Arc<dyn ObjectStore>, first_timeout: Duration) -> Self {
        Self { objects, first_timeout: Mutex::new(first_timeout) }
    }

    pub async fn upload_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let lock_timeout = || self.first_timeout.lock().expect("no holder of the lock panics");
        let mut timeout = Duration::ZERO;
        loop {
            timeout = (TIMEOUT_FACTOR * timeout).max(*lock_timeout());
            let start_time = Instant::now();
            if let Ok(result) =
                tokio::time::timeout(timeout, self.objects.put(&name.into(), bytes.clone().into())).await
            {
                result?;
                let mut first_timeout = lock_timeout();
                *first_timeout = (*first_timeout).max(TIMEOUT_FACTOR * start_time.elapsed().min(timeout));
                return Ok(());
            }
            ensure!(
                timeout < LAST_TIMEOUT,
                "the upload of {} bytes has exceeded its timeout of {timeout:?}",
                bytes.len()
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test]
    async fn upload_completes_although_it_outlasts_the_first_timeout() {
        let config = ThrottleConfig { wait_put_per_call: Duration::from_millis(100), ..ThrottleConfig::default() };
        let uploader = Uploader::new(Arc::new(ThrottledStore::new(InMemory::new(), config)), Duration::from_millis(1));
        uploader.upload_object("name", "content".into()).await.unwrap();
        assert_eq!(uploader.objects.get(&"name".into()).await.unwrap().bytes().await.unwrap(), "content");
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_completed_upload_raises_the_timeout_of_later_ones() {
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let uploader = Uploader::new(objects.clone(), Duration::from_secs(30));
        let set_delay = |delay_s| objects.config_mut(|config| config.wait_put_per_call = Duration::from_secs(delay_s));
        // The delays of the first attempt and of the later ones, and the duration of all.
        for (first_delay_s, later_delay_s, expected_s) in [(9999, 0, 30), (9999, 0, 30), (45, 45, 75), (45, 45, 45)] {
            set_delay(first_delay_s);
            let start_time = Instant::now();
            let (result, ()) = tokio::join!(uploader.upload_object("name", "content".into()), async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                set_delay(later_delay_s);
            });
            result.unwrap();
            assert_eq!(start_time.elapsed().as_secs(), expected_s);
        }
    }
}
