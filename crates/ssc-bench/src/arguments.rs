//! The command lines of `ssc bench` and `ssc check`.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::str::FromStr;

use clap::builder::TypedValueParser;
use clap::{Args, value_parser};
use ssc_types::{GROUP_SIZES, MAX_GROUP_COUNT};

const MAX_SHARD_COUNT: u32 = 1024;

/// The arguments of `ssc bench`.
#[derive(Clone, Debug, Args)]
pub struct BenchArguments {
    /// The workload file
    #[arg(value_name = "WORKLOAD.toml")]
    pub workload: PathBuf,
    /// The number of groups of the local cluster; counts and rates scale by N/60 [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=MAX_GROUP_COUNT as i64).map(usize::from))]
    pub groups: Option<usize>,
    /// The number of replicas per group of the local cluster [default: 7]
    #[arg(long, value_name = "N", value_parser = parse_group_size)]
    pub replicas: Option<usize>,
    /// Multiplies the rates
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = parse_scale)]
    pub rate_scale: f64,
    /// Multiplies the durations of the phases and the times of the faults
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = parse_scale)]
    pub duration_scale: f64,
    /// Replaces the seed of the workload
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// The longest warm-up in which the balancer of the local cluster settles; with 0, it settles during the run
    #[arg(long, value_name = "S", default_value_t = 40, conflicts_with_all = ["cluster", "no_balancer"])]
    #[arg(value_parser = value_parser!(u32).range(..=86_400))]
    pub warm_up_s: u32,
    /// Runs the local cluster without a balancer and without a warm-up
    #[arg(long, conflicts_with = "cluster")]
    pub no_balancer: bool,
    /// Confines the replicas to these cores, such as 0-6,8, and the generator to the others
    #[arg(long, value_name = "LIST")]
    pub replica_cores: Option<CoreList>,
    /// The number of replicas of the group that hosts the top-ranked room
    #[arg(long, value_name = "N", value_parser = parse_group_size, conflicts_with = "cluster")]
    pub hot_group_replicas: Option<usize>,
    /// Pins each replica of that group to one of these cores
    #[arg(long, value_name = "LIST", requires = "replica_cores", conflicts_with = "cluster")]
    pub hot_group_cores: Option<CoreList>,
    /// The size of the state cache of each replica
    #[arg(long, value_name = "BYTES", conflicts_with = "cluster")]
    pub cache_bytes: Option<usize>,
    /// Models disks without a page cache, which serve 32 reads at once with this latency
    #[arg(long, value_name = "US", conflicts_with = "cluster")]
    pub read_latency_us: Option<u32>,
    /// The highest rate at which a replica fetches state files from its peers
    #[arg(long, value_name = "BYTES", conflicts_with = "cluster")]
    pub sync_bytes_per_s: Option<NonZeroU64>,
    /// The directory in which the local cluster's temporary directory is created
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    pub data_dir: Option<PathBuf>,
    /// Keeps that directory, with the state and the logs of the replicas
    #[arg(long, conflicts_with = "cluster")]
    pub keep_data: bool,
    /// The first port of the local cluster; 0 means any free ports
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    pub base_port: u16,
    /// Uses this running cluster instead of starting one
    #[arg(long, value_name = "CLUSTER.toml")]
    pub cluster: Option<PathBuf>,
    /// A key that owns the beryl namespace [default: developer.key beside the cluster file]
    #[arg(long, value_name = "FILE", requires = "cluster")]
    pub key: Option<PathBuf>,
    /// Leaves the modules of an earlier run's services as they are, for example to measure `ssc deploy` under load
    #[arg(long, requires = "cluster", conflicts_with = "shard")]
    pub keep_modules: bool,
    /// Runs as generator I, counted from 0, of N that share the run
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub shard: Shard,
    /// How long to wait for the next outstanding reply after the last phase
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = value_parser!(u64).range(1..=86_400))]
    pub drain_timeout_s: u64,
    /// Repeats the workload to find the highest --rate-scale within the latency objective
    #[arg(long)]
    pub find_capacity: bool,
    /// Writes the history to this file, for `ssc check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Fails if the latency objective is missed or the run is invalid
    #[arg(long)]
    pub require_objective: bool,
    /// Prints the report as one JSON object on the last line
    #[arg(long)]
    pub json: bool,
}

/// The arguments of `ssc check`.
#[derive(Clone, Debug, Args)]
pub struct CheckArguments {
    /// The history files of one run, one per generator
    #[arg(value_name = "HISTORY", required = true)]
    pub histories: Vec<PathBuf>,
    /// Fails if the latency objective is missed or the run is invalid
    #[arg(long)]
    pub require_objective: bool,
    /// Prints the report as one JSON object on the last line
    #[arg(long)]
    pub json: bool,
}

fn parse_group_size(text: &str) -> Result<usize, String> {
    text.parse()
        .ok()
        .filter(|size| GROUP_SIZES.contains(size))
        .ok_or_else(|| format!("expected one of {GROUP_SIZES:?}"))
}

fn parse_scale(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|scale| *scale > 0.0 && *scale <= 1e6)
        .ok_or("expected a number above 0 and at most 1000000")
}

/// One of several generators that share a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_shard =
            |(index, count): (&str, &str)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? });
        let shard = text.split_once('/').and_then(parse_shard);
        shard
            .filter(|shard| shard.index < shard.count && shard.count <= MAX_SHARD_COUNT)
            .ok_or_else(|| format!("expected I/N with 0 <= I < N <= {MAX_SHARD_COUNT}, such as 0/2 and 1/2"))
    }
}

/// Core indices, written as in `taskset`: `0-6,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoreList(pub Vec<usize>);

impl FromStr for CoreList {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (u16, u16) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
            (first <= last).then_some(usize::from(first)..=usize::from(last))
        };
        let ranges: Option<Vec<_>> = text.split(',').map(parse_range).collect();
        Ok(Self(ranges.ok_or("expected cores and increasing ranges, such as 0-6,8")?.into_iter().flatten().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn core_lists_and_shards_are_validated() {
        assert_eq!("0-2,8".parse(), Ok(CoreList(vec![0, 1, 2, 8])));
        assert!(["", "3-1", "1,", "a", "1-2-3"].iter().all(|text| text.parse::<CoreList>().is_err()));
        assert_eq!("1/2".parse(), Ok(Shard { index: 1, count: 2 }));
        assert!(["2/2", "0/0", "1", "-1/2"].iter().all(|text| text.parse::<Shard>().is_err()));
    }
}
