//! Keeps a prune from deleting files that a backup in progress relies on.
//!
//! A command writes its lock and then lists the others, so of two conflicting commands at least one sees the other. Ages
//! come from the clock of the store. A command that has failed to renew its lock stops before the lock expires.

use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use ssc_types::Bytes;

use crate::BackupStore;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// The time since the start of the last successful renewal at which a command stops.
const HOLD_DURATION: Duration = Duration::from_secs(90);
/// The age at which a lock is ignored.
const EXPIRY_MS: i64 = 120_000;

/// Commands of one kind may run at the same time.
#[derive(Clone, Copy, Debug)]
pub enum LockKind {
    /// Adds files, and relies on existing ones.
    Create,
    /// Deletes files.
    Prune,
}

impl BackupStore {
    /// Runs `command` under a lock. `report_wait` is called once if a command of the other kind has to end first.
    pub async fn run_locked<T>(
        &self,
        kind: LockKind,
        report_wait: impl FnOnce(),
        command: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let prefix = format!("locks/{kind:?}-").to_lowercase();
        let (name, mut report_wait) = (format!("{prefix}{:016x}", rand::random::<u64>()), Some(report_wait));
        loop {
            let start_time = SystemTime::now();
            if self.try_lock(&prefix, &name).await? {
                let result = self.hold_lock(&name, start_time, command).await;
                // A lock that stays expires. Until then no backup relies on a file whose deletion is on its way.
                if !self.has_open_deletions() {
                    let _ = self.delete_object(&name).await;
                }
                return result;
            }
            self.delete_object(&name).await?;
            if let Some(report_wait) = report_wait.take() {
                report_wait();
            }
            tokio::time::sleep(Duration::from_millis(rand::random_range(500..2000))).await;
        }
    }

    async fn try_lock(&self, prefix: &str, name: &str) -> Result<bool> {
        self.write_object(name, Bytes::new()).await?;
        let locks = self.list_objects("locks").await?;
        let own_lock = locks.iter().find(|lock| lock.location.as_ref() == name);
        let now = own_lock.context("the store does not list an object that was just written")?.last_modified;
        for lock in &locks {
            if (now - lock.last_modified).num_milliseconds() > EXPIRY_MS {
                // A store may forbid deletions.
                let _ = self.delete_object(lock.location.as_ref()).await;
            } else if !lock.location.as_ref().starts_with(prefix) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn hold_lock<T>(
        &self,
        name: &str,
        start_time: SystemTime,
        command: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        // The wall clock also advances while the host is suspended.
        let (renewal_time, mut command) = (std::cell::Cell::new(start_time), pin!(command));
        let guarded_command = std::future::poll_fn(|context| match renewal_time.get().elapsed() {
            Ok(age) if age > HOLD_DURATION => {
                Poll::Ready(Err(anyhow!("the lock in the store was not renewed for {age:.0?}; repeat the command")))
            }
            _ => command.as_mut().poll(context),
        });
        let renewals = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let time = SystemTime::now();
                if self.write_object(name, Bytes::new()).await.is_ok() {
                    renewal_time.set(time);
                }
            }
        };
        tokio::select! {
            biased;
            result = guarded_command => result,
            result = renewals => result,
        }
    }
}
