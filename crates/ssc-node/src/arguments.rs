//! The command line of `ssc node run`.

use std::net::IpAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;

use ssc_types::{GroupId, ReplicaId};

/// Selects the replicas of a host, with their files and listeners.
#[derive(Clone, Debug, clap::Args)]
pub struct HostArguments {
    /// Only this replica [default: all that have a key in keys/ beside the cluster file]
    #[arg(long, value_name = "GROUP.MEMBER", value_parser = parse_replica_id)]
    pub replica: Option<ReplicaId>,
    /// Its data directory, or without --replica their parent [default: data/GROUP.MEMBER beside the cluster file]
    #[arg(long, value_name = "DIRECTORY")]
    pub data_dir: Option<PathBuf>,
    /// Its key file [default: keys/GROUP.MEMBER.key beside the cluster file]
    #[arg(long, value_name = "FILE", requires = "replica")]
    pub key_file: Option<PathBuf>,
    /// The address to listen at [default: its address in the cluster file, which is loopback in a generated cluster]
    #[arg(long, value_name = "HOST:PORT", requires = "replica")]
    pub listen: Option<String>,
    /// The IP address to listen at, such as 0.0.0.0, with the port from the cluster file
    #[arg(long, value_name = "IP", conflicts_with = "listen")]
    pub listen_ip: Option<IpAddr>,
}

/// Runs the replicas of a host, or one of them, until SIGINT or SIGTERM.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeArguments {
    /// The cluster file
    #[arg(long, env = "SSC_CLUSTER", value_name = "FILE")]
    pub cluster: PathBuf,
    /// The replicas to run.
    #[command(flatten)]
    pub host: HostArguments,
    /// Serve /metrics, /healthz and /readyz at this port; without --replica, each further replica takes the next one
    #[arg(long, value_name = "PORT")]
    pub metrics_port: Option<u16>,
    /// The IP address of that listener
    #[arg(long, value_name = "IP", default_value = "127.0.0.1", requires = "metrics_port")]
    pub metrics_ip: IpAddr,
    /// The bearer token of /metrics, which is created if it is missing [default: metrics.token beside the cluster file]
    #[arg(long, value_name = "FILE", requires = "metrics_port")]
    pub metrics_token_file: Option<PathBuf>,
    /// The memory from which a replica sizes its caches [default: its share of the memory of the host or the cgroup]
    #[arg(long, value_name = "BYTES")]
    pub memory_bytes: Option<u64>,
    /// The size of the state cache of a replica [default: about a quarter of its memory, up to 1 GiB]
    #[arg(long, value_name = "BYTES")]
    pub cache_bytes: Option<usize>,
    /// The number of cores that a replica keeps busy [default: its share of the cores of the host or the cgroup, up to 8]
    #[arg(long, env = "SSC_THREADS", value_name = "COUNT", value_parser = parse_thread_count)]
    pub threads: Option<NonZeroUsize>,
    /// Send votes to all members, which saves half a round trip per block and costs more messages
    #[arg(long, env = "SSC_BROADCAST_VOTES")]
    pub broadcast_votes: bool,
    /// The highest rate at which the replica fetches state files from its peers [default: no limit]
    #[arg(long, value_name = "BYTES")]
    pub sync_bytes_per_s: Option<NonZeroU64>,
    /// Delay each read of the data directory by this time, as on a slow disk without a page cache
    #[arg(long, hide = true)]
    pub read_latency_us: Option<u32>,
    /// The directory with the binary ssc-vN of each later protocol version N [default: that of this binary]
    #[arg(long, env = "SSC_RELEASE_DIR", value_name = "DIRECTORY")]
    pub release_dir: Option<PathBuf>,
    /// Let the parent process cut the connections, through standard input
    #[arg(long, hide = true)]
    pub enable_partitions: bool,
    /// Exit when the parent process, which has this ID, exits
    #[arg(long, hide = true)]
    pub parent_pid: Option<u32>,
}

fn parse_thread_count(text: &str) -> Result<NonZeroUsize, String> {
    const MAX_THREAD_COUNT: usize = 64;
    let count = text.parse::<NonZeroUsize>().ok().filter(|count| count.get() <= MAX_THREAD_COUNT);
    count.ok_or_else(|| format!("expected a number from 1 to {MAX_THREAD_COUNT}"))
}

/// Parses `GROUP.MEMBER`.
pub fn parse_replica_id(text: &str) -> Result<ReplicaId, String> {
    let parse_parts = |(group, member): (&str, &str)| {
        Some(ReplicaId { group: GroupId(group.parse().ok()?), member: member.parse().ok()? })
    };
    let replica = text.split_once('.').and_then(parse_parts);
    replica.ok_or_else(|| format!("invalid replica {text:?}: expected GROUP.MEMBER, such as 0.3"))
}
