//! An I/O thread, which owns the connections and sessions of its groups.
//!
//! A lone request wakes the thread and is written at once. While many operations are in progress, the thread instead
//! pauses between rounds for a small fraction of their latency, so that requests and replies share one wake-up. It then
//! also keeps a longer interval between two writes to one group, so that its requests share one packet.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ssc_transport::{Endpoint, EndpointSettings, Remote, TransportError, Waker};
use ssc_types::{GroupId, Registry, ReplicaId};
use tokio::sync::oneshot;

use crate::ClientSettings;
use crate::capacity::{AdmissionQueue, Capacity};
use crate::group_health::HealthTable;
use crate::session::{Session, StatusRequest, Submission};
use crate::shared_history::SharedHistory;

/// The number of operations in progress from which the thread pauses between rounds.
const COALESCING_OPERATION_COUNT: usize = 32;
/// The least interval between two searches for the members of an unreachable group.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The pause is the shortest write interval of a busy group divided by this.
const ROUNDS_PER_WRITE_INTERVAL: u32 = 4;

pub(crate) enum Command {
    Submit(Submission),
    GetStatus(ReplicaId, Box<StatusRequest>),
    /// Closes the channel at this time.
    DropAt(Instant, oneshot::Sender<()>),
}

/// The commands for one thread. Each belongs to a future or a queue entry of a caller.
#[derive(Default)]
struct Inbox {
    commands: Vec<Command>,
    /// Whether the thread may block, so that the next command must wake it.
    needs_wake: bool,
    is_closed: bool,
}

struct ThreadWaker(Arc<Waker>);

impl std::task::Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        // If this fails, the thread finds its permit at the next sweep.
        let _ = self.0.wake();
    }
}

/// The client's side of an I/O thread. Dropping it stops the thread.
pub(crate) struct WorkerHandle {
    inbox: Arc<Mutex<Inbox>>,
    waker: Arc<Waker>,
    is_saturated: Arc<AtomicBool>,
}

impl WorkerHandle {
    /// `history` must start at `registry`.
    pub(crate) fn spawn(
        registry: Arc<Registry>,
        history: SharedHistory,
        settings: ClientSettings,
        capacity: Capacity,
        health: HealthTable,
    ) -> Result<Self, TransportError> {
        let endpoint_settings = EndpointSettings { client_key: settings.admin_key.clone(), ..Default::default() };
        let endpoint = Endpoint::new(registry.clone(), None, endpoint_settings)?;
        let handle = Self { inbox: Arc::default(), waker: endpoint.get_waker(), is_saturated: Arc::default() };
        let (inbox, settings) = (handle.inbox.clone(), Arc::new(settings));
        let worker = Worker {
            registry,
            history,
            merged_change_count: 0,
            health,
            next_probe_time: Instant::now(),
            admission: AdmissionQueue::new(
                capacity,
                settings.clone(),
                Arc::new(ThreadWaker(endpoint.get_waker())).into(),
            ),
            is_saturated: handle.is_saturated.clone(),
            settings,
            endpoint,
            inbox,
            sessions: foldhash::HashMap::default(),
            sleepers: Vec::new(),
        };
        std::thread::Builder::new().name("ssc-client".into()).spawn(move || {
            if let Err(error) = worker.run() {
                tracing::error!("the I/O thread of the client cannot poll its sockets: {error}");
            }
        })?;
        Ok(handle)
    }

    /// Returns whether submissions keep arriving faster than the thread completes them.
    pub(crate) fn is_saturated(&self) -> bool {
        self.is_saturated.load(Ordering::Relaxed)
    }

    pub(crate) fn has_stopped(&self) -> bool {
        lock_inbox(&self.inbox).is_closed
    }

    /// Queues `commands`. If the thread has stopped, their responders are dropped.
    pub(crate) fn send_commands(&self, commands: impl IntoIterator<Item = Command>) {
        let mut inbox = lock_inbox(&self.inbox);
        if !inbox.is_closed {
            inbox.commands.extend(commands);
        }
        let needs_wake = std::mem::take(&mut inbox.needs_wake);
        drop(inbox);
        if needs_wake {
            // If this fails, the thread finds the command at its next keep-alive tick.
            let _ = self.waker.wake();
        }
    }

    pub(crate) fn stop_thread(&self) {
        lock_inbox(&self.inbox).is_closed = true;
        let _ = self.waker.wake();
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        self.stop_thread();
    }
}

fn lock_inbox(inbox: &Mutex<Inbox>) -> std::sync::MutexGuard<'_, Inbox> {
    inbox.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Worker {
    /// The current registry of the endpoint.
    registry: Arc<Registry>,
    history: SharedHistory,
    /// The changes of `history` that the endpoint has.
    merged_change_count: u64,
    health: HealthTable,
    next_probe_time: Instant,
    settings: Arc<ClientSettings>,
    admission: AdmissionQueue,
    is_saturated: Arc<AtomicBool>,
    endpoint: Endpoint,
    inbox: Arc<Mutex<Inbox>>,
    sessions: foldhash::HashMap<GroupId, Session>,
    sleepers: Vec<(Instant, oneshot::Sender<()>)>,
}

impl Worker {
    fn run(mut self) -> std::io::Result<()> {
        let mut commands = Vec::new();
        let mut deadline: Option<Instant> = None;
        loop {
            let has_commands = {
                let mut inbox = lock_inbox(&self.inbox);
                inbox.needs_wake = inbox.commands.is_empty();
                !inbox.needs_wake
            };
            let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let has_unread_input = self.endpoint.has_pending_work();
            self.endpoint.wait(if has_commands || self.admission.has_backlog() {
                Some(Duration::ZERO)
            } else {
                timeout
            })?;
            let now = Instant::now();
            {
                let mut inbox = lock_inbox(&self.inbox);
                if inbox.is_closed {
                    return Ok(());
                }
                inbox.needs_wake = false;
                std::mem::swap(&mut inbox.commands, &mut commands);
            }
            // It is read after the commands, which may name a group that only another thread has learned of.
            let change_count = self.history.get_change_count();
            if std::mem::replace(&mut self.merged_change_count, change_count) != change_count {
                self.endpoint.merge_history(&self.history.get_history());
            }
            while let Some(event) = self.endpoint.poll_event() {
                self.follow_registry(now);
                if let Remote::Replica(replica) = event.remote
                    && let Some(session) = self.sessions.get_mut(&replica.group)
                {
                    session.handle_event(now, &mut self.endpoint, replica.member.into(), event.kind);
                    if session.is_unreachable(now) {
                        self.probe_registry(now, replica.group);
                    }
                }
            }
            self.follow_registry(now);
            self.sessions.values_mut().for_each(Session::wake_queues);
            for command in commands.drain(..) {
                self.handle_command(now, command);
            }
            self.admission.remove_expired(now);
            for submission in self.admission.admit_submissions(now, has_unread_input) {
                self.get_session(now, submission.request.get_group()).push_submission(submission);
            }
            self.is_saturated.store(self.admission.is_saturated(now), Ordering::Relaxed);
            let is_busy =
                self.sessions.values().map(Session::get_operation_count).sum::<usize>() >= COALESCING_OPERATION_COUNT;
            let sessions = self.sessions.values_mut();
            deadline = sessions.filter_map(|session| session.advance(now, &mut self.endpoint, is_busy)).min();
            let is_blocked = |session: &Session| session.is_unreachable(now) && session.has_waiters();
            if let Some((&group, _)) = self.sessions.iter().find(|(_, session)| is_blocked(session)) {
                self.probe_registry(now, group);
            }
            self.sleepers.retain(|(time, responder)| *time > now && !responder.is_closed());
            deadline = self
                .sleepers
                .iter()
                .map(|(time, _)| *time)
                .chain(deadline)
                .chain(self.admission.get_sweep_time())
                .min();
            self.endpoint.flush();
            if is_busy && !self.endpoint.has_pending_work() && !self.admission.has_backlog() {
                std::thread::sleep(self.compute_pause().saturating_sub(now.elapsed()));
            }
        }
    }

    /// Asks another group for its records, because all members of the unreachable `group` may have new addresses.
    fn probe_registry(&mut self, now: Instant, group: GroupId) {
        if self.registry.groups.len() > 1 && now >= self.next_probe_time {
            self.next_probe_time = now + PROBE_INTERVAL;
            self.endpoint.probe_registry(ReplicaId { group, member: 0 });
        }
    }

    fn get_session(&mut self, now: Instant, group: GroupId) -> &mut Session {
        self.sessions.entry(group).or_insert_with(|| {
            let mut session =
                Session::new(self.registry.clone(), self.settings.clone(), self.health.clone(), group, now);
            session.record_upgrade(now, self.endpoint.get_history());
            session
        })
    }

    fn follow_registry(&mut self, now: Instant) {
        if self.endpoint.take_history_change() {
            self.history.merge_history(self.endpoint.get_history());
            self.registry = self.endpoint.get_history().get_registry().clone();
            for session in self.sessions.values_mut() {
                session.set_registry(now, &mut self.endpoint, self.registry.clone());
            }
        }
    }

    fn handle_command(&mut self, now: Instant, command: Command) {
        match command {
            Command::DropAt(time, responder) => self.sleepers.push((time, responder)),
            Command::Submit(submission) => self.admission.push_submission(submission),
            Command::GetStatus(replica, request) => {
                self.get_session(now, replica.group);
                let session = self.sessions.get_mut(&replica.group).expect("the session was just created");
                session.request_status(now, &mut self.endpoint, replica.member.into(), *request);
            }
        }
    }

    fn compute_pause(&self) -> Duration {
        let busy_sessions = self.sessions.values().filter(|session| session.get_operation_count() > 0);
        busy_sessions.map(Session::get_write_interval).min().unwrap_or_default() / ROUNDS_PER_WRITE_INTERVAL
    }
}

impl Drop for Worker {
    /// Fails the queued and later commands, also after a panic.
    fn drop(&mut self) {
        let mut inbox = lock_inbox(&self.inbox);
        inbox.is_closed = true;
        inbox.commands.clear();
    }
}
