//! One generator's use of a cluster: the setup, and then one or more runs of the workload.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use ssc_balancer::Balancer;
use ssc_client::{Client, ClientError, ClientSettings, ManagementError, SigningKey};
use ssc_types::{Registry, codec};

use super::calls::deploy_call_services;
use super::cluster::Cluster;
use super::control::{Control, SetupRecord};
use super::faults::{inject_faults, plan_faults};
use super::generator::Generator;
use super::monitor::Monitor;
use super::pacing::follow_schedule;
use super::read_back::read_back_data;
use super::warm_up::{build_warm_up, create_balancer, settle_balancer};
use crate::BenchArguments;
use crate::beryl::payload::IdSource;
use crate::beryl::{Deployment, NAMESPACE};
use crate::history::{ClassDescription, History, HistoryHeader, RunDescription, ServiceAudit, SetupTimes};
use crate::population::{REFERENCE_GROUP_COUNT, ServiceType};
use crate::report::Report;
use crate::schedule::Schedule;
use crate::tasks::start_progress;
use crate::workload::{OperationKind, Population, Workload};

/// How long after its creation a request of the workload may be accepted.
const REQUEST_LIFETIME: Duration = Duration::from_secs(10);
/// The memory for outstanding operations. Further ones count as refused.
const MAX_PENDING_BYTES: usize = 4 << 30;
const ROUTE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_AUDIT_ATTEMPT_COUNT: usize = 20;
/// Lets the tasks of a run start before its first operation is due.
const START_DELAY: Duration = Duration::from_millis(20);
/// Lets the services that generate calls receive their plans first.
const CALLS_START_DELAY: Duration = Duration::from_secs(2);

pub struct Session<'a> {
    arguments: &'a BenchArguments,
    cluster: &'a Cluster,
    /// Scaled by the number of groups and `--duration-scale`, and divided by the number of shards.
    workload: Workload,
    deployment: Arc<Deployment>,
    load_client: Client,
    setup_times: SetupTimes,
    balancer: Option<Balancer>,
}

/// What runs beside the load.
enum Balancing<'a> {
    Disabled,
    /// The load ends when the balancer has settled.
    UntilSettled(&'a mut Balancer),
    Continuous(&'a mut Balancer),
}

impl<'a> Session<'a> {
    /// Derives the keys, and does its part of the setup that an earlier run has not done.
    pub async fn open(arguments: &'a BenchArguments, workload: Workload, cluster: &'a Cluster) -> Result<Self> {
        let registry = &cluster.registry;
        let workload = scale_workload(workload, arguments, registry.list_open_groups().len());
        let name_prefix = choose_name_prefix(registry, &workload.population, arguments.cluster.is_some());
        let client = Client::new(
            registry.clone(),
            ClientSettings { admin_key: Some(cluster.administrator.clone()), ..ClientSettings::default() },
        )?;
        learn_routes(&client, &cluster.administrator).await?;
        let deployment =
            Arc::new(Deployment::new(client, cluster.administrator.clone(), workload.population, &name_prefix)?);
        Schedule::new(&workload, &deployment.service_groups, 0)?;
        let load_settings = ClientSettings {
            request_lifetime: REQUEST_LIFETIME,
            // The drain timeout ends the wait for an accepted operation.
            timeout: Duration::from_secs(1 << 24),
            fail_fast: true,
            max_pending_bytes: MAX_PENDING_BYTES,
            ..ClientSettings::default()
        };
        let load_client = Client::new(registry.clone(), load_settings)?;
        learn_routes(&load_client, &cluster.administrator).await?;
        let setup_times =
            SetupTimes { cluster_start_s: cluster.start_time.elapsed().as_secs_f64(), ..SetupTimes::default() };
        let balancer = create_balancer(arguments, &workload, cluster)?;
        let mut session = Self { arguments, cluster, workload, deployment, load_client, setup_times, balancer };

        let (start, deployment, progress) =
            (Instant::now(), session.deployment.clone(), start_progress("deriving keys"));
        tokio::task::spawn_blocking(move || deployment.user_keys.derive_cached_keys()).await?;
        session.setup_times.key_derivation_s = start.elapsed().as_secs_f64();
        drop(progress);
        session.set_up_services().await?;
        Ok(session)
    }

    async fn set_up_services(&mut self) -> Result<()> {
        let (deployment, start) = (&self.deployment, Instant::now());
        let shard = self.arguments.shard;
        let control = Control::new(deployment, shard.index, shard.count, [0; 32])?;
        let preload =
            async || deployment.preload_services(shard.index, shard.count, &start_progress("preloading")).await;
        if shard.index > 0 {
            let is_preloaded = control.wait_for_deployment().await?.is_preloaded;
            return if is_preloaded { Ok(()) } else { control.preload_part(preload).await };
        }
        let population = deployment.population;
        let mut setup = control.read_setup().await?.unwrap_or(SetupRecord { population, ..SetupRecord::default() });
        ensure!(
            setup.population == population,
            "the services under {} hold another population",
            deployment.name_prefix
        );
        let keeps_modules = self.arguments.keep_modules && setup.modules != SetupRecord::default().modules;
        if setup.modules != Deployment::compute_module_digests() && !keeps_modules {
            let progress = start_progress("deploying");
            deployment.upload_modules().await?;
            control.deploy_service().await?;
            deployment.deploy_services(&progress).await?;
            setup.modules = Deployment::compute_module_digests();
            control.write_setup(&setup).await?;
        }
        let deployed = Instant::now();
        if !std::mem::replace(&mut setup.is_preloaded, true) {
            control.preload_part(preload).await?;
        }
        let mut classes = self.workload.phases.iter().flat_map(|phase| &phase.classes);
        if classes.any(|class| class.kind == OperationKind::Transfer) && !std::mem::replace(&mut setup.is_minted, true)
        {
            deployment.mint_balances(&start_progress("minting")).await?;
        }
        control.write_setup(&setup).await?;
        self.setup_times.deploy_s = (deployed - start).as_secs_f64();
        self.setup_times.preload_s = deployed.elapsed().as_secs_f64();
        Ok(())
    }

    /// Lets the balancer settle under the mix of the first phase. Returns that run if it has a violation or lacks an answer.
    pub async fn warm_up(&mut self) -> Result<Option<(History, Report)>> {
        let BenchArguments { warm_up_s, rate_scale, .. } = *self.arguments;
        let Some(mut balancer) = self.balancer.take_if(|_| warm_up_s > 0) else { return Ok(None) };
        let workload = build_warm_up(&self.workload, warm_up_s);
        let (history, report) = self.run_workload(workload, rate_scale, Balancing::UntilSettled(&mut balancer)).await?;
        if report.violation_count > 0 || report.unanswered_count > 0 {
            return Ok(Some((history, report)));
        }
        self.balancer = Some(balancer);
        for client in [&self.deployment.client, &self.load_client] {
            learn_routes(client, &self.cluster.administrator).await?;
        }
        Arc::get_mut(&mut self.deployment).context("a task has outlived the warm-up")?.update_service_groups();
        Ok(None)
    }

    /// Runs all phases at `rate_scale`.
    pub async fn run_phases(&mut self, rate_scale: f64) -> Result<(History, Report)> {
        // The checks of faults need the group of each service.
        let mut balancer = self.balancer.take().filter(|_| self.workload.faults.is_empty());
        let balancing = balancer.as_mut().map_or(Balancing::Disabled, Balancing::Continuous);
        let result = self.run_workload(self.workload.clone(), rate_scale, balancing).await;
        self.balancer = balancer;
        result
    }

    /// Runs `workload` at `rate_scale`, between two audits.
    async fn run_workload(
        &self,
        mut workload: Workload,
        rate_scale: f64,
        balancing: Balancing<'_>,
    ) -> Result<(History, Report)> {
        let (shard, drain_timeout) = (self.arguments.shard, Duration::from_secs(self.arguments.drain_timeout_s));
        for phase in &mut workload.phases {
            phase.rate *= rate_scale;
            phase.calls.iter_mut().for_each(|class| class.rate *= rate_scale);
        }
        let settings_digest = blake3::hash(format!("{workload:?} {}", shard.count).as_bytes()).into();
        let mut control = Control::new(&self.deployment, shard.index, shard.count, settings_digest)?;
        // Asking for the statuses opens the connections before the first operation needs them.
        Monitor::new(self.load_client.clone(), Vec::new()).take_usage().await;

        if shard.count > 1 {
            eprintln!("waiting for the other shards");
        }
        let (initial_state, audit_duration) = if shard.index == 0 {
            let audit = self.audit_initial_state().await?;
            control.start_run().await.map(|()| audit)?
        } else {
            control.join_run(async || self.audit_initial_state().await).await?
        };
        let run = self.describe_run(&workload, control.get_run_id());
        let header = HistoryHeader {
            run,
            shard_index: shard.index,
            initial_state,
            setup: self.setup_times,
            ..Default::default()
        };
        let (mut history, start) = self.generate_load(&workload, header, balancing).await?;

        if let Err(error) = control.finish_run(2 * drain_timeout).await {
            eprintln!("warning: {error:#}; the final audit may miss its updates");
        }
        let audit_start = Instant::now();
        let audits = self.deployment.audit_services(&start_progress("auditing")).await?;
        if let Some(error) = audits.iter().find_map(|audit| audit.as_ref().err()) {
            eprintln!("warning: the final audit is incomplete: {error:#}");
        }
        history.header.final_state = audits.into_iter().map(Result::ok).collect();
        read_back_data(&self.deployment, &mut history, start, &start_progress("reading back")).await?;
        history.header.setup.audit_s = (audit_duration + audit_start.elapsed()).as_secs_f64();

        let _progress = start_progress("checking");
        let build_report = move || Report::build(std::slice::from_ref(&history)).map(|report| (history, report));
        tokio::task::spawn_blocking(build_report).await?
    }

    /// On a shared cluster it repeats the audit until nothing changes, because calls of an aborted run may still run.
    async fn audit_initial_state(&self) -> Result<(Vec<ServiceAudit>, Duration)> {
        let (start, mut previous_state) = (Instant::now(), None);
        for _ in 0..MAX_AUDIT_ATTEMPT_COUNT {
            let audits = self.deployment.audit_services(&start_progress("auditing")).await?;
            let state = audits.into_iter().collect::<Result<Vec<_>>>().context("cannot audit the initial state")?;
            let is_exclusive = self.arguments.cluster.is_none() || self.arguments.shard.index > 0;
            if is_exclusive || previous_state.as_ref() == Some(&state) {
                return Ok((state, start.elapsed()));
            }
            previous_state = Some(state);
        }
        anyhow::bail!("the services under {} keep changing; another run is using them", self.deployment.name_prefix)
    }

    /// Returns the history without its final state, and the start of the first phase.
    async fn generate_load(
        &self,
        workload: &Workload,
        mut header: HistoryHeader,
        balancing: Balancing<'_>,
    ) -> Result<(History, Instant)> {
        let (shard, drain_timeout) = (self.arguments.shard, Duration::from_secs(self.arguments.drain_timeout_s));
        let schedule = Schedule::new(workload, &self.deployment.service_groups, shard.index.into())?;
        let faults = plan_faults(workload, &self.deployment, &self.cluster.registry)?;
        let call_services = match shard.index {
            0 => deploy_call_services(&self.deployment, workload, header.run.id).await?,
            _ => Vec::new(),
        };
        let monitor = Monitor::new(self.deployment.client.clone(), self.cluster.list_data_paths());
        monitor.take_usage().await;

        let has_calls = workload.phases.iter().any(|phase| !phase.calls.is_empty());
        let start_delay = if has_calls { CALLS_START_DELAY } else { START_DELAY };
        let (start, phase_ends_us) = (Instant::now() + start_delay, header.run.compute_phase_ends_us());
        header.start_unix_ms = (SystemTime::now() + start_delay).duration_since(UNIX_EPOCH)?.as_millis() as u64;
        try_join_all(call_services.iter().map(|services| services.start_sources(start))).await?;
        let end = start + Duration::from_micros(phase_ends_us.last().copied().unwrap_or(0));
        let ids = IdSource::new(header.run.id, shard.index, shard.count);
        let generator =
            Generator::new(self.deployment.clone(), self.load_client.clone(), ids, header.initial_state.clone(), start);
        let cancellation = CancelOnDrop(Arc::default());
        let (pacing_generator, is_cancelled) = (generator.clone(), cancellation.0.clone());
        let should_stop = Arc::new(AtomicBool::new(false));
        let stop_flag = should_stop.clone();
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        let pacing = tokio::task::spawn_blocking(move || {
            let is_cancelled = || is_cancelled.load(Ordering::Relaxed);
            let should_stop = || should_stop.load(Ordering::Relaxed);
            follow_schedule(&pacing_generator, schedule, start, thread_count, drain_timeout, should_stop, is_cancelled);
        });
        let usage = tokio::spawn(monitor.clone().measure_phases(start, phase_ends_us));
        let load = async {
            header.phase_usage = match balancing {
                Balancing::Disabled => usage.await?,
                Balancing::UntilSettled(balancer) => {
                    usage.abort();
                    settle_balancer(balancer, self.arguments.warm_up_s).await;
                    stop_flag.store(true, Ordering::Relaxed);
                    vec![Default::default()]
                }
                Balancing::Continuous(balancer) => tokio::select! {
                    usage = usage => usage?,
                    never = balancer.run_forever() => match never {},
                },
            };
            pacing.await?;
            header.setup.drain_s = end.elapsed().as_secs_f64();
            Ok(())
        };
        let faults = inject_faults(faults, self.cluster, &monitor, start..end, drain_timeout);
        header.faults = tokio::select! {
            result = async { tokio::try_join!(load, faults) } => result?.1,
            () = display_progress(&generator, start, end) => unreachable!("the display runs until it is dropped"),
        };
        header.calls =
            try_join_all(call_services.iter().map(|services| services.collect_record(drain_timeout))).await?;
        let operations =
            generator.finish_records(REQUEST_LIFETIME + drain_timeout, &start_progress("looking up")).await?;
        monitor.take_usage().await;
        header.unanswered_causes = generator.take_unanswered_causes();
        header.max_replica_rss_bytes = monitor.get_max_rss_bytes();
        (header.rss_bytes_by_second, header.peak_queues) =
            (monitor.list_rss_by_second(start, end), monitor.get_peak_queues());
        Ok((History { header, operations }, start))
    }

    fn describe_run(&self, workload: &Workload, id: u64) -> RunDescription {
        let phases = &workload.phases;
        let classes = phases.iter().enumerate().flat_map(|(phase_index, phase)| {
            phase.classes.iter().map(move |class| ClassDescription {
                phase_index,
                kind: class.kind,
                name: class.name.clone(),
            })
        });
        RunDescription {
            id,
            shard_count: self.arguments.shard.count,
            group_sizes: self.cluster.registry.groups.iter().map(|group| group.members.len() as u8).collect(),
            population: self.deployment.population,
            name_prefix: self.deployment.name_prefix.clone(),
            service_groups: self.deployment.service_groups.clone(),
            phase_durations_us: phases.iter().map(|phase| (phase.duration_s * 1e6).ceil() as u64).collect(),
            classes: classes.collect(),
        }
    }
}

/// Stops the thread that follows the schedule when a run ends early.
struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Shows the rate every second on a terminal, and every 10 seconds elsewhere.
async fn display_progress(generator: &Generator, start: Instant, end: Instant) {
    let (progress, duration_s) = (start_progress("running"), (end - start).as_secs_f64().ceil() as u64);
    progress.set_length(duration_s);
    let (interval_s, mut previous_count) = (if progress.is_hidden() { 10 } else { 1 }, 0);
    for second in (interval_s..).step_by(interval_s as usize) {
        tokio::time::sleep_until((start + Duration::from_secs(second)).into()).await;
        let counts = generator.get_counts();
        let rate =
            (counts.completed_count - std::mem::replace(&mut previous_count, counts.completed_count)) / interval_s;
        let outstanding_count = counts.started_count - counts.ended_count;
        let message = format!("{rate} completed/s, {} refused, {outstanding_count} outstanding", counts.refused_count);
        if progress.is_hidden() {
            eprintln!("  {second}/{duration_s} s: {message}");
        }
        progress.set_position(second.min(duration_s));
        progress.set_message(message);
    }
}

fn scale_workload(mut workload: Workload, arguments: &BenchArguments, group_count: usize) -> Workload {
    workload.population = workload.population.scale_to_groups(group_count);
    for phase in &mut workload.phases {
        phase.rate *= group_count as f64 / REFERENCE_GROUP_COUNT / f64::from(arguments.shard.count);
        phase.calls.iter_mut().for_each(|class| class.rate *= group_count as f64 / REFERENCE_GROUP_COUNT);
        phase.duration_s *= arguments.duration_scale;
    }
    for fault in &mut workload.faults {
        fault.at_s *= arguments.duration_scale;
        fault.duration_s *= arguments.duration_scale;
    }
    workload
}

/// Reads the routes of all groups, because the registry does not say which names have moved.
async fn learn_routes(client: &Client, administrator: &SigningKey) -> Result<()> {
    // The client of the load waits for no outage by itself, and the setup must outlast a short one.
    let deadline = Instant::now() + ClientSettings::default().timeout;
    loop {
        match client.run_in_all_groups(|group| client.list_hosted_names(administrator, group)).await {
            Err(ManagementError::Client(ClientError::Unavailable { .. }))
                if client.get_settings().fail_fast && Instant::now() < deadline =>
            {
                tokio::time::sleep(ROUTE_RETRY_INTERVAL).await;
            }
            result => return Ok(result.map(drop)?),
        }
    }
}

/// Returns a prefix under which the top-ranked room is in a group of the largest size. On a shared cluster it also
/// depends on the population, so that workloads do not disturb each other's services or those named `beryl/ROLE/N`.
fn choose_name_prefix(registry: &Registry, population: &Population, is_shared: bool) -> String {
    let hashed_prefixes = (0u32..).map(|salt| {
        let digest = blake3::hash(&codec::encode(&(population, salt)));
        // Three characters keep most names within the 23 bytes that a `ServiceName` holds without an allocation.
        let characters = digest.as_bytes()[..3].iter().filter_map(|byte| char::from_digit(u32::from(*byte) % 36, 36));
        format!("{NAMESPACE}/{}", characters.collect::<String>())
    });
    let max_size = registry.groups.iter().map(|group| group.members.len()).max();
    let mut prefixes = (!is_shared).then(|| NAMESPACE.to_string()).into_iter().chain(hashed_prefixes).take(100_000);
    let has_hot_room_in_largest_group = |prefix: &String| {
        let room = ServiceType::Room.format_name(prefix, 0).parse().expect("the segments are valid");
        registry.get_group(registry.route_service(&room)).map(|group| group.members.len()) == max_size
    };
    prefixes.find(has_hot_room_in_largest_group).unwrap_or_else(|| format!("{NAMESPACE}/bench"))
}

#[cfg(test)]
#[allow(dead_code, reason = "the tests of the client use the other behaviours")]
#[path = "../../../ssc-client/tests/mock/mod.rs"]
mod mock;

#[cfg(test)]
mod tests {
    use ssc_types::{Bytes, CallOutcome, DeclineReason, RequestOutcome};

    use super::mock::{Behaviour, start_cluster};
    use super::*;

    const EMPTY_CBOR_ARRAY: [u8; 1] = [0x80];

    #[tokio::test]
    async fn routes_are_learned_although_a_group_declines_at_first() {
        let (registry, groups) = start_cluster(&[1], Duration::from_millis(1));
        let routes = RequestOutcome::Completed(CallOutcome::Replied(Bytes::from_static(&EMPTY_CBOR_ARRAY)));
        groups[0].lock_script().behaviours.fill(Behaviour::Certify(routes));
        groups[0].lock_script().next_behaviours = vec![Behaviour::Decline(DeclineReason::Unavailable); 5];
        let client = Client::new(registry.into(), ClientSettings { fail_fast: true, ..Default::default() }).unwrap();
        learn_routes(&client, &SigningKey::from_seed([1; 32])).await.unwrap();
    }
}
