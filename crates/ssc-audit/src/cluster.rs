//! The replica processes, created and run with the commands of `docs/deployment.md`.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use ssc_types::{GroupId, ReplicaId};

use crate::{AuditOptions, LIVENESS_TIMEOUT};

const PORT_BLOCK_SIZE: u16 = 50;
/// The open calls from one group to one service. It is small, so that bursts are refused.
pub const CREDIT_COUNT: u64 = 128;

/// A way to take a replica out of its group that leaves its data intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    Kill,
    Pause,
    /// Cuts its connections to all replicas, but not to clients.
    Partition,
}

pub struct Replica {
    pub id: ReplicaId,
    ssc: PathBuf,
    cluster_path: PathBuf,
    data_path: PathBuf,
    /// The process, and the socket that sets its partition.
    process: Option<(Child, UnixStream)>,
}

pub struct Cluster {
    pub replicas: Vec<Replica>,
    _port_reservation: TcpListener,
}

impl Cluster {
    /// Creates the files in `directory/cluster`, and starts all replicas.
    pub fn create(options: &AuditOptions, directory: &Path) -> Result<Self> {
        let (groups, member_count) = (options.groups, options.replicas);
        let port_reservation = reserve_ports().context("no block of ports in 28000..29000 is free")?;
        let credit_count = CREDIT_COUNT * u64::from(groups);
        // Small flush limits cause checkpoints, log trimming and state sync within seconds.
        let mut inventory = format!(
            "groups = {groups}\nreplicas_per_group = {member_count}\n[limits]\ncallee_credit_count = {credit_count}\n\
             flush_bytes = 262144\nflush_log_bytes = 1048576\n"
        );
        for host in 0..u16::from(member_count) {
            let port = port_reservation.local_addr()?.port() + 1 + host * groups;
            inventory += &format!(
                "[[host]]\nname = \"h{host}\"\naddress = \"127.0.0.1\"\nmax_replicas = {groups}\nbase_port = {port}\n"
            );
        }
        let (inventory_path, root) = (directory.join("inventory.toml"), directory.join("cluster"));
        fs::write(&inventory_path, inventory)?;
        run_command(
            Command::new(&options.ssc).args(["cluster", "deal"]).arg(inventory_path).arg("--output-dir").arg(&root),
        )?;

        let mut replicas = Vec::new();
        for host_path in (0..member_count).map(|host| root.join(format!("hosts/h{host}"))) {
            let cluster_path = host_path.join("cluster.toml");
            run_command(Command::new(&options.ssc).args(["node", "init", "--cluster"]).arg(&cluster_path))?;
            let ids = (0..groups)
                .flat_map(|group| (0..member_count).map(move |member| ReplicaId { group: GroupId(group), member }));
            for id in ids.filter(|id| host_path.join(format!("keys/{id}.key")).exists()) {
                let (ssc, data_path) = (options.ssc.clone(), host_path.join(format!("data/{id}")));
                replicas.push(Replica { id, ssc, cluster_path: cluster_path.clone(), data_path, process: None });
            }
        }
        replicas.sort_by_key(|replica| replica.id);
        replicas.iter_mut().try_for_each(Replica::start_process)?;
        Ok(Self { replicas, _port_reservation: port_reservation })
    }

    pub fn get_replica(&mut self, id: ReplicaId) -> &mut Replica {
        self.replicas.iter_mut().find(|replica| replica.id == id).expect("the ID is that of a replica")
    }

    /// Sends SIGKILL to every process before it waits for any.
    pub fn kill_all_processes(&mut self) -> Result<()> {
        self.ensure_no_exit()?;
        let mut processes: Vec<_> = self.replicas.iter_mut().filter_map(|replica| replica.process.take()).collect();
        processes.iter_mut().try_for_each(|(child, _)| child.kill())?;
        Ok(processes.iter_mut().try_for_each(|(child, _)| child.wait().map(drop))?)
    }

    pub fn ensure_no_exit(&mut self) -> Result<()> {
        self.replicas.iter_mut().try_for_each(Replica::ensure_no_exit)
    }
}

impl Replica {
    pub fn start_process(&mut self) -> Result<()> {
        let (socket, child_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(LIVENESS_TIMEOUT))?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.cluster_path.with_file_name(format!("{}.log", self.id)))?;
        let child = Command::new(&self.ssc)
            .args(["node", "run", "--replica", &self.id.to_string(), "--enable-partitions"])
            .args(["--parent-pid", &std::process::id().to_string(), "--cluster"])
            .arg(&self.cluster_path)
            .stdin(OwnedFd::from(child_socket.try_clone()?))
            .stdout(OwnedFd::from(child_socket))
            .stderr(log)
            // In the audit's process group, a paused replica would get SIGHUP when the shell that started it exits.
            .process_group(0)
            .spawn()?;
        self.process = Some((child, socket));
        Ok(())
    }

    /// Returns when `interruption` is in effect.
    pub fn start_interruption(&mut self, interruption: Interruption) -> Result<()> {
        self.ensure_no_exit()?;
        match interruption {
            Interruption::Kill => self.kill_process(),
            Interruption::Pause => {
                let pid = self.send_signal(Signal::STOP)?;
                waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
                Ok(())
            }
            Interruption::Partition => self.set_partition(true),
        }
    }

    pub fn end_interruption(&mut self, interruption: Interruption) -> Result<()> {
        match interruption {
            Interruption::Kill => self.start_process(),
            Interruption::Pause => self.send_signal(Signal::CONT).map(drop),
            Interruption::Partition => self.set_partition(false),
        }
    }

    /// Copies the data directory while the process is paused, as a snapshot of its disk would.
    pub fn create_snapshot(&mut self) -> Result<()> {
        self.start_interruption(Interruption::Pause)?;
        run_command(Command::new("cp").arg("-a").arg(&self.data_path).arg(self.get_snapshot_path()))?;
        self.end_interruption(Interruption::Pause)
    }

    /// Replaces the data directory of a killed replica with its snapshot, or deletes it if there is none.
    pub fn discard_data(&mut self) -> Result<()> {
        fs::remove_dir_all(&self.data_path)?;
        if self.get_snapshot_path().exists() {
            fs::rename(self.get_snapshot_path(), &self.data_path)?;
        }
        Ok(())
    }

    fn get_snapshot_path(&self) -> PathBuf {
        self.data_path.with_file_name(format!("{}.snapshot", self.id))
    }

    fn ensure_no_exit(&mut self) -> Result<()> {
        if let Some(status) = self.process.as_mut().map(|(child, _)| child.try_wait()).transpose()?.flatten() {
            bail!("replica {} exited by itself with {status}", self.id);
        }
        Ok(())
    }

    fn kill_process(&mut self) -> Result<()> {
        if let Some((mut child, _)) = self.process.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    fn send_signal(&self, signal: Signal) -> Result<Pid> {
        let pid = Pid::from_child(&self.process.as_ref().context("the replica has no process")?.0);
        kill_process(pid, signal)?;
        Ok(pid)
    }

    /// The replica echoes the byte once it has cut or restored its connections.
    fn set_partition(&mut self, is_partitioned: bool) -> Result<()> {
        let (_, socket) = self.process.as_mut().context("the replica has no process")?;
        socket.write_all(&[is_partitioned.into()])?;
        Ok(socket.read_exact(&mut [0])?)
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        if let Err(error) = self.kill_process() {
            eprintln!("cannot kill replica {}: {error}", self.id);
        }
    }
}

/// Returns a listener at the first port of a free block. It excludes concurrent audits from that block.
fn reserve_ports() -> Option<TcpListener> {
    let bind_port = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    (28_000..29_000).step_by(PORT_BLOCK_SIZE.into()).find_map(|first_port| {
        bind_port(first_port).filter(|_| (1..PORT_BLOCK_SIZE).all(|offset| bind_port(first_port + offset).is_some()))
    })
}

fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
