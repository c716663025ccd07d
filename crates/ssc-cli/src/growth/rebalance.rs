//! `ssc cluster rebalance`: measures the groups and their slots, and proposes or runs moves.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use serde_json::{Value, json};
use ssc_client::{Client, ClientSettings, SigningKey};
use ssc_types::{GroupId, Inspection, SlotUsage, SlotUsagePage};

use super::balance::{Measurement, Usage};
use super::slot_moves::{RateArguments, SLOT_COUNT, SlotMove, fetch_slot_hosts, run_slot_moves};
use crate::cluster::ClusterArguments;
use crate::health::{GroupReport, Inspector};
use crate::output::{ExitStatus, Printer, print_diagnostic};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct RebalanceArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The key file of one operator [default: operator.key beside the cluster file]
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,
    /// Run the moves
    #[arg(long)]
    apply: bool,
    /// How long the load is measured
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    measure_s: u32,
    /// By how much the load and the size of a group may exceed the mean
    #[arg(long, value_name = "PERCENT", default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    tolerance: u16,
    /// The highest number of moves. Each adds up to two routes
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    max_moves: usize,
    #[command(flatten)]
    rate: RateArguments,
}

pub async fn run_rebalance(arguments: RebalanceArguments, printer: Printer) -> Result<ExitStatus> {
    let key = arguments.cluster.load_operator_key(arguments.operator_key.as_ref())?;
    let client =
        arguments.cluster.create_client(ClientSettings { admin_key: Some(key.clone()), ..Default::default() })?;
    let mut measurement = measure_cluster(&client, &key, Duration::from_secs(arguments.measure_s.into())).await?;
    let measured_groups = measurement.groups.clone();
    let steps = std::iter::from_fn(|| measurement.take_next_move(f64::from(arguments.tolerance) / 100.0));
    let (moves, usages): (Vec<_>, Vec<_>) = steps.take(arguments.max_moves).unzip();

    let mut groups = Vec::new();
    for (group, (measured, expected)) in measured_groups.iter().zip(&measurement.groups).enumerate() {
        printer.print_text(format_args!(
            "group {group}: {}; afterwards {}",
            format_usage(measured),
            format_usage(expected)
        ));
        groups.push(
            json!({ "group": group, "measured": describe_usage(measured), "expected": describe_usage(expected) }),
        );
    }
    for (SlotMove { source, destination, first_slot, last_slot }, usage) in moves.iter().zip(&usages) {
        printer.print_text(format_args!(
            "move slots {first_slot} to {last_slot} from group {source} to group {destination}: {}",
            format_usage(usage)
        ));
    }
    let totals =
        if arguments.apply { Some(run_slot_moves(&client, &key, &moves, &arguments.rate).await?) } else { None };
    let text = match totals {
        _ if moves.is_empty() => "no move of slots improves the balance".into(),
        Some(totals) => format!("moved {totals}"),
        None => "nothing was moved; add --apply to measure again and run the moves".into(),
    };
    printer.print_result(&json!({ "groups": groups, "moves": moves, "moved": totals }), text);
    Ok(ExitStatus::Success)
}

fn format_usage(&[fuel_per_s, bytes]: &Usage) -> String {
    format!("{} fuel/s and {}", HumanCount(fuel_per_s as u64), HumanBytes(bytes as u64))
}

fn describe_usage(&[fuel_per_s, bytes]: &Usage) -> Value {
    json!({ "fuel_per_s": fuel_per_s as u64, "bytes": bytes as u64 })
}

/// Sizes are certified. The load of the busiest services counts for their slots, and the rest equally for all services.
async fn measure_cluster(client: &Client, key: &SigningKey, duration: Duration) -> Result<Measurement> {
    let hosts = fetch_slot_hosts(client, key).await?;
    let usages = client.run_in_all_groups(|group| fetch_slot_usages(client, key, group)).await?;
    print_diagnostic(format_args!("measuring the load for {duration:?}"));
    let inspector = Inspector::new(client.clone(), true);
    let (first_report, _) = inspector.collect_report(STATUS_TIMEOUT).await?;
    tokio::time::sleep(duration).await;
    let (last_report, _) = inspector.collect_report(STATUS_TIMEOUT).await?;

    let (mut groups, mut slots) = (Vec::new(), vec![[0.0; 2]; SLOT_COUNT]);
    for ((first, last), usages) in first_report.groups.iter().zip(&last_report.groups).zip(usages) {
        let (group, fuel_per_s) = (last.group, compute_fuel_rate(first, last)?);
        let details = last.find_details().with_context(|| format!("no replica of group {group} has a state"))?;
        let mut remaining_fuel_per_s = fuel_per_s;
        for load in &details.hot_services {
            let rate = remaining_fuel_per_s.min(1e3 * load.fuel as f64 / load.duration_ms.max(1) as f64);
            let index = usize::from(load.service.compute_slot());
            slots[index][0] += if hosts[index] == group { rate } else { 0.0 };
            remaining_fuel_per_s -= rate;
        }
        let service_count: f64 = usages.iter().map(|(_, usage)| usage.service_count as f64).sum();
        for &(index, usage) in usages.iter().filter(|(index, _)| hosts[*index] == group) {
            slots[index][0] += remaining_fuel_per_s * usage.service_count as f64 / service_count.max(1.0);
            slots[index][1] += usage.bytes as f64;
        }
        groups.push([fuel_per_s, usages.iter().map(|(_, usage)| usage.bytes as f64).sum()]);
    }
    Ok(Measurement { groups, hosts, slots })
}

/// Returns the usage with the index of each slot that has services. A slot may occur several times.
async fn fetch_slot_usages(client: &Client, key: &SigningKey, group: GroupId) -> Result<Vec<(usize, SlotUsage)>> {
    let (mut usages, mut start) = (Vec::new(), None);
    loop {
        let page: SlotUsagePage = client.run_inspection(key, group, Inspection::MeasureSlots(start)).await?;
        usages.extend(page.slots.into_iter().map(|(slot, usage)| (slot.into(), usage)));
        start = page.next;
        if start.is_none() {
            return Ok(usages);
        }
    }
}

/// Returns the median of at least 2f + 1 replicas, which faulty ones cannot move beyond the honest values.
fn compute_fuel_rate(first: &GroupReport, last: &GroupReport) -> Result<f64> {
    let mut rates = Vec::from_iter(first.replicas.iter().zip(&last.replicas).filter_map(|(first, last)| {
        let (first, last) = (first.details.as_ref()?, last.details.as_ref()?);
        let fuel = last.counters.fuel_used.checked_sub(first.counters.fuel_used)?;
        Some(1e3 * fuel as f64 / last.status.time.get_ms_since(first.status.time).max(1) as f64)
    }));
    ensure!(rates.len() >= last.quorum_size, "no quorum of group {} reports its load; see `ssc status`", last.group);
    rates.sort_by(f64::total_cmp);
    Ok(rates[rates.len() / 2])
}
