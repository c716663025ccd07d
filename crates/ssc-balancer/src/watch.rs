//! Runs the [`Policy`] on a cluster.

use std::cell::RefCell;
use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde::Serialize;
use ssc_client::{Client, ClientSettings, SigningKey};
use ssc_types::{GroupId, MoveStatus, Registry};

use crate::group_load::GroupLoad;
use crate::measurement::{LoadMeter, fetch_slot_layout, list_unfinished_moves};
use crate::plan::PlanSettings;
use crate::policy::{Policy, Verdict};
use crate::slot_moves::{MoveProgress, MoveTotals, run_slot_moves};
use crate::slots::SlotMove;
use crate::weights::MIN_SCALE;

/// What a [`Balancer`] reports.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum BalancerEvent {
    /// No group has an excess that a move can reduce. It is reported once after the start and after each round.
    Balanced {
        /// The load of the busiest group, divided by the mean.
        max_load_ratio: f64,
        /// Whether each group uses less than a tenth of a core, so that the ratio is noise.
        is_idle: bool,
    },
    /// A round starts.
    Planned {
        /// The load of the busiest group, divided by the mean.
        max_load_ratio: f64,
        /// Its moves.
        moves: Vec<SlotMove>,
    },
    /// A round has ended.
    Moved {
        /// What has moved.
        moved: MoveTotals,
        /// How long that took.
        duration_s: f64,
    },
    /// A measurement or a move has failed or waits. The balancer continues.
    Warning {
        /// The cause.
        message: String,
    },
}

impl BalancerEvent {
    fn from_balanced_loads(loads: &[GroupLoad]) -> Self {
        let is_idle = loads.iter().all(|group| group.load < MIN_SCALE);
        Self::Balanced { max_load_ratio: compute_max_load_ratio(loads), is_idle }
    }
}

impl fmt::Display for BalancerEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let describe_load = |ratio| format!("the busiest group has {ratio:.2} times the mean load");
        match self {
            Self::Balanced { is_idle: true, .. } => {
                write!(formatter, "balanced: each group uses less than a tenth of a core")
            }
            Self::Balanced { max_load_ratio, .. } => write!(formatter, "balanced: {}", describe_load(max_load_ratio)),
            Self::Planned { max_load_ratio, moves } => {
                write!(formatter, "starting {} moves: {}", moves.len(), describe_load(max_load_ratio))
            }
            Self::Moved { moved, duration_s } => write!(formatter, "moved {moved} in {duration_s:.1} s"),
            Self::Warning { message } => write!(formatter, "warning: {message}"),
        }
    }
}

/// Keeps moving slots away from hot groups. It stores nothing, and may be dropped at any time.
pub struct Balancer {
    client: Client,
    key: SigningKey,
    interval: Duration,
    max_bytes_per_s: u64,
    policy: Policy,
    start_time: Instant,
    has_reported_balance: bool,
    /// An error that repeats is reported once.
    last_error: Option<String>,
    report_event: Box<dyn Fn(BalancerEvent)>,
}

impl Balancer {
    /// The default duration of one measurement.
    pub const DEFAULT_INTERVAL: Duration = Duration::from_secs(2);

    /// `key` must be an operator key, and the admin key of `client`.
    pub fn new(
        client: Client,
        key: SigningKey,
        settings: PlanSettings,
        interval: Duration,
        report_event: impl Fn(BalancerEvent) + 'static,
    ) -> Self {
        Self {
            client,
            key,
            interval,
            max_bytes_per_s: settings.max_bytes_per_s,
            policy: Policy::new(settings),
            start_time: Instant::now(),
            has_reported_balance: false,
            last_error: None,
            report_event: Box::new(report_event),
        }
    }

    /// Returns a balancer with the default settings and its own client.
    pub fn with_defaults(
        registry: Arc<Registry>,
        key: SigningKey,
        report_event: impl Fn(BalancerEvent) + 'static,
    ) -> Result<Self> {
        let settings = ClientSettings { admin_key: Some(key.clone()), max_thread_count: 1, ..Default::default() };
        Ok(Self::new(
            Client::new(registry, settings)?,
            key,
            PlanSettings::default(),
            Self::DEFAULT_INTERVAL,
            report_event,
        ))
    }

    /// Balances until the future is dropped.
    pub async fn run_forever(&mut self) -> Infallible {
        self.run_until(|_| false).await;
        unreachable!("the stop condition never holds")
    }

    /// Balances until `should_stop`. That is called between rounds, with whether the cluster is balanced.
    pub async fn run_until(&mut self, mut should_stop: impl FnMut(bool) -> bool) {
        self.policy.discard_intervals();
        let mut meter = LoadMeter::start(&self.client).await;
        loop {
            let result = self.run_interval(&mut meter).await.map_err(|error| format!("{error:#}"));
            if let Err(message) = &result {
                self.policy.discard_intervals();
                if self.last_error.as_ref() != Some(message) {
                    (self.report_event)(BalancerEvent::Warning { message: message.clone() });
                }
            }
            let is_balanced = result == Ok(true);
            self.last_error = result.err();
            if should_stop(is_balanced) {
                return;
            }
        }
    }

    /// Returns whether the cluster is balanced.
    async fn run_interval(&mut self, meter: &mut LoadMeter) -> Result<bool> {
        let loads = meter.measure_interval(&self.client, self.interval).await?;
        let max_load_ratio = compute_max_load_ratio(&loads);
        let balanced_event = BalancerEvent::from_balanced_loads(&loads);
        match self.policy.observe_loads(self.start_time.elapsed(), loads) {
            Verdict::Balanced => {
                if !std::mem::replace(&mut self.has_reported_balance, true) {
                    (self.report_event)(balanced_event);
                }
                return Ok(true);
            }
            Verdict::Undecided => {}
            Verdict::Hot(hot_groups) => {
                self.run_round(meter.get_groups(), &hot_groups, max_load_ratio).await?;
                *meter = LoadMeter::start(&self.client).await;
            }
        }
        Ok(false)
    }

    /// The policy and `hot_groups` name a group by its index in `groups`.
    async fn run_round(&mut self, groups: &[GroupId], hot_groups: &[GroupId], max_load_ratio: f64) -> Result<()> {
        let Self { client, key, policy, report_event, .. } = self;
        // The measurements do not cover what another command is moving.
        if let Some(MoveStatus { source, destination, .. }) = list_unfinished_moves(client, key).await?.pop() {
            bail!("a round is postponed, because a move from group {source} to group {destination} is unfinished");
        }
        let layout = fetch_slot_layout(client, key, groups, |group| hot_groups.contains(&group)).await?;
        let round_time = self.start_time.elapsed();
        let planned_moves = Vec::from_iter(policy.plan_round(round_time, layout).iter().map(|planned| planned.slots));
        let moves = Vec::from_iter(planned_moves.iter().map(|slots| slots.map_groups(groups)));
        if moves.is_empty() {
            return Ok(());
        }
        self.has_reported_balance = false;
        report_event(BalancerEvent::Planned { max_load_ratio, moves: moves.clone() });
        let failed_parts = RefCell::new(Vec::new());
        let result = run_slot_moves(client, key, &moves, self.max_bytes_per_s, |progress| {
            if let MoveProgress::Failed(slots, _) = progress {
                let [source, destination] = [slots.source, slots.destination]
                    .map(|id| GroupId(groups.partition_point(|other| *other < id) as u16));
                failed_parts.borrow_mut().push(SlotMove { source, destination, ..slots });
            }
            if !matches!(progress, MoveProgress::Moved(_)) {
                report_event(BalancerEvent::Warning { message: progress.to_string() });
            }
        })
        .await;
        let now = self.start_time.elapsed();
        policy.finish_round(now, &planned_moves, &failed_parts.into_inner());
        report_event(BalancerEvent::Moved { moved: result?, duration_s: (now - round_time).as_secs_f64() });
        Ok(())
    }
}

fn compute_max_load_ratio(loads: &[GroupLoad]) -> f64 {
    let (total, max) = loads.iter().fold((0.0, 0.0), |(total, max), group| (total + group.load, group.load.max(max)));
    if total > 0.0 { max * loads.len() as f64 / total } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_cluster_is_reported_without_a_load_ratio() {
        let describe_loads = |loads: [f64; 2]| {
            BalancerEvent::from_balanced_loads(&loads.map(|load| GroupLoad {
                load,
                hot_services: Vec::new(),
                storage_bytes: 0.0,
                free_bytes: 0.0,
            }))
            .to_string()
        };
        assert_eq!(describe_loads([1e4, 0.0]), "balanced: each group uses less than a tenth of a core");
        assert_eq!(describe_loads([510e6, 490e6]), "balanced: the busiest group has 1.02 times the mean load");
    }
}
