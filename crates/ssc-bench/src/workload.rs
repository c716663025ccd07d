//! The workload file: its format and its validation.

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// The largest payload of an operation.
pub const MAX_OPERATION_PAYLOAD_BYTES: u32 = 512 << 10;
/// The largest payload of a generated call, which leaves room for its CBOR framing in an argument of 1 MiB.
const MAX_CALL_PAYLOAD_BYTES: u32 = (1 << 20) - 64;
const MAX_SERVICE_COUNT: u32 = 1_000_000;
const MAX_USER_COUNT: u32 = 200_000_000;
const MAX_CLASS_COUNT: usize = 4096;
const MAX_PRELOAD_BYTES_PER_SERVICE: u64 = 1 << 40;
const MAX_DURATION_S: f64 = 1e6;

/// A workload as it is written, with counts and rates at 60 groups.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Seeds all choices.
    #[serde(default)]
    pub seed: u64,
    /// The users and services.
    pub population: Population,
    /// The phases, in the order in which they run.
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    /// The faults to inject.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

/// The numbers of users and services.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Population {
    /// The number of users, each with a distinct key.
    pub users: u32,
    /// The number of profile services.
    #[serde(default)]
    pub profiles: u32,
    /// The number of feed services.
    #[serde(default)]
    pub feeds: u32,
    /// The number of room services.
    #[serde(default)]
    pub rooms: u32,
    /// The number of payments services.
    #[serde(default)]
    pub payments: u32,
    /// The size of the incompressible data that each service holds before the first phase.
    #[serde(default)]
    pub preload_bytes_per_service: u64,
}

/// A period with a constant rate and mix.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// The length of the phase.
    pub duration_s: f64,
    /// The rate of the Poisson arrivals, in operations per second.
    pub rate: f64,
    /// The mix.
    #[serde(default, rename = "operation")]
    pub classes: Vec<OperationClass>,
    /// The calls that services generate meanwhile.
    #[serde(default)]
    pub calls: Vec<CallClass>,
}

/// Calls from one service in each other group to one service in the group of the top-ranked room.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallClass {
    /// What the callee does.
    pub kind: CallKind,
    /// The calls per second of all sources together.
    pub rate: f64,
    /// The size of the message or of the echoed payload.
    #[serde(default)]
    pub payload_bytes: u32,
    /// Names the class in the report.
    pub name: Option<String>,
}

/// The callees of generated calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallKind {
    /// A Beryl room appends a message.
    Room,
    /// The callee runs out of fuel.
    Burn,
    /// The callee replies with its argument.
    Echo,
    /// The callee and the source call each other back, and wait for credit to do so.
    Cycle,
}

/// One entry of a mix. Its latency is reported separately.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperationClass {
    /// What the operations do.
    pub kind: OperationKind,
    /// The share of the phase's rate, relative to the other weights.
    pub weight: f64,
    /// The exponent of the Zipf distribution over the services to which skew applies.
    #[serde(default)]
    pub zipf: f64,
    /// The share that is sent to the top-ranked service.
    #[serde(default)]
    pub hot_fraction: f64,
    /// The log-uniform range of the payload size.
    pub payload_bytes: Option<Range>,
    /// The log-uniform range of the number of feeds to which a post is delivered.
    pub fanout: Option<Range>,
    /// Restricts the services to which skew applies.
    #[serde(default)]
    pub placement: Placement,
    /// Whether the payments service forwards a transfer with a tail call, which is the default, or awaits its credit.
    pub tail_call: Option<bool>,
    /// Names the class in the report.
    pub name: Option<String>,
}

/// An inclusive range, written as `[MIN, MAX]` or as one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Range {
    /// The smallest value.
    pub min: u32,
    /// The largest value.
    pub max: u32,
}

impl TryFrom<toml::Value> for Range {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let parse_bound = |bound: &toml::Value| u32::try_from(bound.as_integer()?).ok();
        let bounds = match value.as_array().map(Vec::as_slice) {
            Some([min, max]) => parse_bound(min).zip(parse_bound(max)),
            Some(_) => None,
            None => parse_bound(&value).map(|bound| (bound, bound)),
        };
        match bounds {
            Some((min, max)) if min <= max => Ok(Self { min, max }),
            _ => Err(format!("invalid range {value}: expected [MIN, MAX] with integers 0 <= MIN <= MAX")),
        }
    }
}

/// The operations on Beryl.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    /// client → profile.
    SetProfile,
    /// client → room.
    ChatDirect,
    /// client → profile → room.
    Chat,
    /// client → feed → other feeds.
    Post,
    /// client → profile → payments → recipient's profile.
    Transfer,
    /// A certified read of one profile.
    ReadProfile,
    /// A certified read of the latest entries of a feed.
    ReadFeed,
    /// A certified read of the latest entries of a room.
    ReadRoom,
}

impl OperationKind {
    /// Returns whether the operation is a certified read.
    pub fn is_read(self) -> bool {
        matches!(self, Self::ReadProfile | Self::ReadFeed | Self::ReadRoom)
    }

    /// Returns the p99 latency that the objective allows.
    pub const fn get_latency_objective_us(self) -> u64 {
        if matches!(self, Self::Post) { 1_000_000 } else { 250_000 }
    }
}

/// The services among which a class chooses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// All services of the type.
    #[default]
    Any,
    /// The services in the group of the top-ranked room, except that room.
    HotGroup,
    /// The services in all other groups.
    OtherGroups,
}

/// A fault that the benchmark injects and later repairs.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The start, from the start of the first phase.
    pub at_s: f64,
    /// The time until the restart or repair.
    pub duration_s: f64,
    /// What happens to the replicas.
    pub kind: FaultKind,
    /// Which replicas of each affected group fail.
    pub scope: FaultScope,
    /// Which groups are affected.
    #[serde(default)]
    pub groups: FaultGroups,
    /// The fraction of the packets or of the CPU time that is lost.
    pub fraction: Option<f64>,
    /// Which packets are lost.
    #[serde(default)]
    pub direction: LossDirection,
    /// The log-uniform range of the duration of one stall of a slow CPU.
    pub stall_ms: Option<Range>,
}

/// What happens to a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Its process is killed.
    Kill,
    /// Its process is suspended.
    Pause,
    /// Its process is killed and its data directory is deleted.
    Wipe,
    /// Its connections are cut.
    Partition,
    /// Its process is killed and its data and keys are deleted. The repair replaces it by a new member.
    Replace,
    /// It loses a fraction of its packets. All packets of one direction make a one-way cut.
    PacketLoss,
    /// Its process is suspended at random times, for a fraction of all time.
    SlowCpu,
}

/// The packets that a replica loses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LossDirection {
    /// Inbound and outbound ones.
    #[default]
    Both,
    /// Those from replicas and clients.
    Inbound,
    /// Those to replicas.
    Outbound,
}

impl FaultKind {
    /// Returns whether the replica keeps running with a part of its resources.
    pub fn is_partial(self) -> bool {
        matches!(self, Self::PacketLoss | Self::SlowCpu)
    }

    /// Returns whether the replica counts as one of the f faults until it serves again.
    pub fn loses_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Replace)
    }
}

/// Which replicas of a group fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultScope {
    /// The current leader.
    Leader,
    /// f replicas, the leader included.
    FReplicas,
    /// f + 1 replicas, the leader included.
    Quorum,
    /// All replicas.
    Group,
    /// The follower that would lead last.
    Follower,
    /// One replica, chosen by the seed.
    AnyReplica,
}

impl FaultScope {
    /// Returns the number of replicas that fail in a group that tolerates `fault_tolerance` faults.
    pub fn get_replica_count(self, fault_tolerance: usize) -> usize {
        match self {
            Self::Leader | Self::Follower | Self::AnyReplica => 1,
            Self::FReplicas => fault_tolerance,
            Self::Quorum => fault_tolerance + 1,
            Self::Group => 3 * fault_tolerance + 1,
        }
    }
}

/// Which groups a fault affects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultGroups {
    /// One group, chosen by the seed.
    #[default]
    One,
    /// Every group.
    All,
    /// The group that receives the most messages, calls included.
    Hottest,
    /// A third of the groups, rounded up, chosen by the seed.
    Third,
}

macro_rules! display_as_in_workload {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}
display_as_in_workload!(OperationKind, CallKind, FaultKind, FaultScope);

impl Workload {
    /// Reads and validates the workload file at `path`.
    pub fn load_file(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the workload file {} as UTF-8 text", path.display()))?;
        Self::parse_text(&text).with_context(|| format!("invalid workload file {}", path.display()))
    }

    /// Parses and validates the text of a workload file.
    pub fn parse_text(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.population.validate().context("in [population]")?;
        ensure!(!workload.phases.is_empty(), "the workload has no [[phase]]");
        let class_count: usize = workload.phases.iter().map(|phase| phase.classes.len() + phase.calls.len()).sum();
        ensure!(
            class_count <= MAX_CLASS_COUNT,
            "found {class_count} operation entries; expected at most {MAX_CLASS_COUNT}"
        );
        for (index, phase) in workload.phases.iter().enumerate() {
            phase.validate().with_context(|| format!("in [[phase]] {}", index + 1))?;
        }
        let duration_s = workload.phases.iter().map(|phase| phase.duration_s).sum();
        for (index, fault) in workload.faults.iter().enumerate() {
            fault.validate(duration_s).with_context(|| format!("in [[fault]] {}", index + 1))?;
        }
        Ok(workload)
    }
}

fn ensure_in_range(key: &str, value: f64, max: f64) -> Result<()> {
    ensure!((0.0..=max).contains(&value), "{key} = {value}; expected a number from 0 to {max}");
    Ok(())
}

impl Population {
    fn validate(&self) -> Result<()> {
        ensure!((1..=MAX_USER_COUNT).contains(&self.users), "users = {}; expected 1 to {MAX_USER_COUNT}", self.users);
        for (key, count) in
            [("profiles", self.profiles), ("feeds", self.feeds), ("rooms", self.rooms), ("payments", self.payments)]
        {
            ensure_in_range(key, count.into(), MAX_SERVICE_COUNT.into())?;
        }
        let preload_bytes = self.preload_bytes_per_service as f64;
        ensure_in_range("preload_bytes_per_service", preload_bytes, MAX_PRELOAD_BYTES_PER_SERVICE as f64)
    }
}

impl Phase {
    /// Returns the approximate mean size of the payload of an operation.
    pub fn compute_mean_payload_bytes(&self) -> f64 {
        let compute_weighted_mean = |class: &OperationClass| {
            let Range { min, max } = class.payload_bytes.filter(|_| !class.kind.is_read())?;
            let (min, max) = (f64::from(min) + 1.0, f64::from(max) + 2.0);
            Some(class.weight * (max - min) / (max / min).ln())
        };
        let total_weight: f64 = self.classes.iter().map(|class| class.weight).sum();
        self.classes.iter().filter_map(compute_weighted_mean).sum::<f64>() / total_weight.max(f64::MIN_POSITIVE)
    }

    fn validate(&self) -> Result<()> {
        ensure_in_range("duration_s", self.duration_s, MAX_DURATION_S)?;
        ensure!(self.duration_s > 0.0, "duration_s = 0; expected a positive number");
        ensure_in_range("rate", self.rate, 1e9)?;
        for (index, class) in self.classes.iter().enumerate() {
            class.validate().with_context(|| format!("in [[phase.operation]] {} ({})", index + 1, class.kind))?;
        }
        for (index, class) in self.calls.iter().enumerate() {
            ensure_in_range("rate", class.rate, 1e9)
                .and(ensure_in_range("payload_bytes", class.payload_bytes.into(), MAX_CALL_PAYLOAD_BYTES.into()))
                .with_context(|| format!("in [[phase.calls]] {} ({})", index + 1, class.kind))?;
        }
        ensure!(
            self.rate == 0.0 || self.classes.iter().any(|class| class.weight > 0.0),
            "rate = {} needs a [[phase.operation]] with a positive weight",
            self.rate
        );
        Ok(())
    }
}

impl OperationClass {
    fn validate(&self) -> Result<()> {
        ensure_in_range("weight", self.weight, 1e12)?;
        ensure_in_range("zipf", self.zipf, 100.0)?;
        ensure_in_range("hot_fraction", self.hot_fraction, 1.0)?;
        if let Some(Range { min, max }) = self.payload_bytes.filter(|_| !self.kind.is_read()) {
            ensure!(
                max <= MAX_OPERATION_PAYLOAD_BYTES,
                "payload_bytes = [{min}, {max}]; expected at most {MAX_OPERATION_PAYLOAD_BYTES} (512 KiB)"
            );
        }
        Ok(())
    }
}

impl Fault {
    fn validate(&self, workload_duration_s: f64) -> Result<()> {
        ensure_in_range("at_s", self.at_s, workload_duration_s)?;
        match self.fraction {
            Some(fraction) => ensure_in_range("fraction", fraction, 1.0)?,
            None => ensure!(!self.kind.is_partial(), "kind = \"{}\" needs a fraction from 0 to 1", self.kind),
        }
        ensure!(self.stall_ms.is_none_or(|range| range.min > 0), "stall_ms starts at 0; expected at least 1");
        ensure_in_range("duration_s", self.duration_s, MAX_DURATION_S)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = r#"
        seed = 1
        [population]
        users = 100
        [[phase]]
        duration_s = 10
        rate = 50.5
        [[phase.operation]]
        kind = "post"
        weight = 1
        zipf = 0.8
        payload_bytes = [32, 64]
        fanout = 3
        [[phase.calls]]
        kind = "echo"
        rate = 2
        payload_bytes = 1000
        [[fault]]
        at_s = 5
        duration_s = 2
        kind = "kill"
        scope = "f_replicas"
        groups = "hottest"
    "#;

    #[test]
    fn committed_workloads_are_valid() {
        let mut paths = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")];
        while let Some(path) = paths.pop() {
            match std::fs::read_dir(&path) {
                Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
                Err(_) => drop(Workload::load_file(&path).unwrap()),
            }
        }
    }

    #[test]
    fn byte_order_mark_and_crlf_do_not_change_the_result() {
        let expected = Workload::parse_text(SAMPLE).unwrap();
        assert_eq!(expected.phases[0].classes[0].fanout, Some(Range { min: 3, max: 3 }));
        assert_eq!(Workload::parse_text(&format!("\u{feff}{}", SAMPLE.replace('\n', "\r\n"))).unwrap(), expected);
    }

    #[test]
    fn errors_name_the_key_and_the_value() {
        for (original, replacement, expected) in [
            ("zipf = 0.8", "zipf_exponent = 0.8", "unknown field `zipf_exponent`"),
            ("zipf = 0.8", "zipf = nan", "in [[phase.operation]] 1 (post): zipf = NaN"),
            ("zipf = 0.8", "hot_fraction = 1.5", "hot_fraction = 1.5; expected a number from 0 to 1"),
            ("\"post\"", "\"like\"", "unknown variant `like`"),
            ("[32, 64]", "[64, 32]", "invalid range [64, 32]"),
            ("[32, 64]", "[32, 600000]", "expected at most 524288"),
            ("weight = 1", "weight = 0", "needs a [[phase.operation]] with a positive weight"),
            ("rate = 50.5", "rate = -1", "in [[phase]] 1: rate = -1"),
            ("= 1000", "= 1048576", "in [[phase.calls]] 1 (echo): payload_bytes = 1048576"),
            ("users = 100", "users = 0", "in [population]: users = 0"),
            ("\"kill\"", "\"slow_cpu\"", "kind = \"slow_cpu\" needs a fraction"),
            ("at_s = 5", "at_s = 5\nfraction = 5", "fraction = 5; expected a number from 0 to 1"),
            ("at_s = 5", "at_s = 11", "in [[fault]] 1: at_s = 11; expected a number from 0 to 10"),
        ] {
            let error = format!("{:#}", Workload::parse_text(&SAMPLE.replace(original, replacement)).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
