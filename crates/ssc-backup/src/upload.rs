//! Uploads to a bucket over a link of unknown speed.
//!
//! `object_store` does not report the progress of an upload, so a slow link looks like a store that never answers. Each timeout
//! therefore repeats the upload, and raises the timeout of all later ones.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use object_store::{ObjectStore, ObjectStoreExt};
use ssc_types::Bytes;

const TIMEOUT_FACTOR: u32 = 4;
/// An upload that exceeds a timeout of this length is not repeated.
const LAST_TIMEOUT: Duration = Duration::from_hours(24);

pub(crate) struct Uploader {
    /// They have no timeout of their own.
    objects: Arc<dyn ObjectStore>,
    timeout: Mutex<Duration>,
}

impl Uploader {
    pub fn new(objects: Arc<dyn ObjectStore>, first_timeout: Duration) -> Self {
        Self { objects, timeout: Mutex::new(first_timeout) }
    }

    pub async fn upload_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        let lock_timeout = || self.timeout.lock().expect("no holder of the lock panics");
        loop {
            let timeout = *lock_timeout();
            if let Ok(result) =
                tokio::time::timeout(timeout, self.objects.put(&name.into(), bytes.clone().into())).await
            {
                return Ok(result.map(drop)?);
            }
            ensure!(
                timeout < LAST_TIMEOUT,
                "the upload of {} bytes has exceeded its timeout of {timeout:?}",
                bytes.len()
            );
            let mut shared_timeout = lock_timeout();
            *shared_timeout = (*shared_timeout).max(TIMEOUT_FACTOR * timeout);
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
}
