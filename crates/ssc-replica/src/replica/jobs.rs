//! Starts log writes and the work for clients, and passes the result of each job to the part that waits for it.

use ssc_types::Now;

use super::Replica;
use crate::action::{Action, Job, JobResult, Work, WorkResult};
use crate::dissemination::message::PeerMessage;
use crate::error::ReplicaError;
use crate::ingress::client_sink::ClientSink;
use crate::pipeline::Command;

impl Replica {
    /// Handles the result of a job.
    pub fn handle_job_result(&mut self, now: Now, result: JobResult) {
        let result = match result.0 {
            WorkResult::LogMaintenance(result) => self.log.log.handle_job_result(result).map_err(ReplicaError::from),
            WorkResult::LogWrite(result) => {
                let (size, duration) = self.log_writer.finish_write(now.monotonic);
                self.write_throttle.observe_log_write(now.monotonic, size, duration);
                self.observe_disk_wait(duration);
                self.durations.log_write.record_duration(duration);
                self.leader_monitor.observe_log_write(duration);
                self.log.log.handle_job_result(result).map_err(ReplicaError::from)
            }
            WorkResult::Tree(result) => self.send_executor_command(now, Command::FinishTreeJob(result)),
            WorkResult::Compile(result) => self.send_executor_command(now, Command::InstallModule(result)),
            WorkResult::Execute(result) => self.handle_executed_block(now, *result),
            WorkResult::VerifyBatches(verdicts) => return self.handle_verdicts(now, verdicts),
            WorkResult::BuildBatch(result) => return self.handle_own_batch(now, result),
            WorkResult::BuildReplies(frames) => {
                self.clients.reply_job_count -= 1;
                return frames.into_iter().for_each(|frame| self.outbox.send_frame(frame));
            }
            WorkResult::Backup(result) => return self.handle_backup_result(result),
            WorkResult::Sync(result) => self.handle_sync_result(now, result),
            WorkResult::MeasureDisk(required_bytes, space) => {
                self.handle_disk_measurement(now, required_bytes, space);
                Ok(())
            }
            WorkResult::Serve(peer, response) => {
                self.serve_budgets[usize::from(peer)].sync_job_count -= 1;
                self.outbox.send_member(peer, &PeerMessage::SyncResponse(response));
                Ok(())
            }
        };
        self.record_error(result);
    }

    /// Sets the number of cores that the replica may keep busy, which is 1 at first, and whether the driver runs executions
    /// on a thread other than its own. Neither affects a header.
    pub fn set_threads(&mut self, thread_count: std::num::NonZeroUsize, has_execution_thread: bool) {
        (self.thread_count, self.has_execution_thread) = (thread_count.get(), has_execution_thread);
    }

    /// Does `work` of [`crate::JobLane::Clients`] at once, unless a thread is worth it or an own batch must precede it.
    pub(super) fn start_client_work(&mut self, now: Now, work: Work) {
        let is_batch = matches!(work, Work::BuildBatch(_));
        let has_predecessor = is_batch && self.clients.batch_job_count > 0;
        *(if is_batch { &mut self.clients.batch_job_count } else { &mut self.clients.reply_job_count }) += 1;
        let job = Job(Box::new(work));
        if has_predecessor || !job.is_inline(self.thread_count) {
            self.outbox.actions.push_back(Action::RunJob(job));
        } else {
            self.handle_job_result(now, job.run());
        }
    }

    pub(super) fn start_log_jobs(&mut self, now: Now) {
        if let Some(job) = self.log.log.take_maintenance_job() {
            self.outbox.run_job(Work::LogMaintenance(job));
        }
        if let Some(job) = self.log_writer.poll_write(now.monotonic, &mut self.log) {
            self.outbox.run_job(Work::LogWrite(job));
            // The wait for the disk is the time to draw nonces.
            self.wake_at(now.monotonic);
        } else if let Some(deadline) = self.log_writer.get_next_deadline(&self.log.log) {
            self.check_due(now, deadline);
        }
    }
}
