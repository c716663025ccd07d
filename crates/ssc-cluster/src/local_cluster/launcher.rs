//! The thread that starts replica processes.
//!
//! Linux delivers the parent-death signal when the *thread* that started a child exits, so a thread that lives as long
//! as the cluster starts them all. Children also inherit its core affinity, from their first instruction on.

use std::io;
use std::process::{Child, Command};
use std::sync::mpsc;

use ssc_node::{get_thread_affinity, set_thread_affinity};

struct Launch {
    command: Command,
    cores: Option<Vec<usize>>,
    responder: mpsc::SyncSender<io::Result<Child>>,
}

pub(super) struct Launcher(mpsc::SyncSender<Launch>);

impl Launcher {
    pub(super) fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel::<Launch>(1);
        std::thread::Builder::new().name("ssc-launcher".into()).spawn(move || {
            let default_cores = get_thread_affinity();
            for Launch { mut command, cores, responder } in receiver {
                let cores = cores.or_else(|| default_cores.clone());
                let _ =
                    responder.send(cores.as_deref().map_or(Ok(()), set_thread_affinity).and_then(|()| command.spawn()));
            }
        })?;
        Ok(Self(sender))
    }

    /// Starts `command` on `cores`, or on those of the thread that started the launcher.
    pub(super) fn spawn_process(&self, command: Command, cores: Option<Vec<usize>>) -> io::Result<Child> {
        let (responder, response) = mpsc::sync_channel(1);
        let _ = self.0.send(Launch { command, cores, responder });
        response.recv().map_err(|_| io::Error::other("the launcher thread has stopped"))?
    }
}
