//! `ssc cluster rebalance`: measures the groups and their slots, and proposes or runs moves, once or continuously.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use indicatif::HumanBytes;
use serde_json::{Value, json};
use ssc_balancer::{Balancer, LoadMeter, PlanSettings, PlannedMove, Usage, fetch_slot_layout, plan_rebalance};
use ssc_client::{Client, ClientSettings, SigningKey};

use super::slot_moves::{RateArguments, complete_slot_moves, wait_for_unfinished_moves};
use crate::cluster::ClusterArguments;
use crate::output::{ExitStatus, Printer, print_diagnostic};
use crate::signal::StopSignals;

const DEFAULT_MEASUREMENT_DURATION: Duration = Duration::from_secs(10);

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
    /// Keep measuring, and move slots whenever the load of a group stays too high
    #[arg(long)]
    watch: bool,
    /// How long one measurement lasts [default: 10, and 2 with --watch]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    measure_s: Option<u32>,
    /// By how much the load and the size of a group may exceed the mean
    #[arg(long, value_name = "PERCENT", default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    tolerance: u16,
    /// The highest number of moves, or that of each round of --watch. Each adds up to two routes
    #[arg(long, value_name = "COUNT", default_value_t = PlanSettings::default().max_move_count)]
    max_moves: usize,
    #[command(flatten)]
    rate: RateArguments,
}

impl RebalanceArguments {
    fn build_settings(&self) -> PlanSettings {
        let tolerance = f64::from(self.tolerance) / 100.0;
        PlanSettings { tolerance, max_move_count: self.max_moves, max_bytes_per_s: self.rate.get_bytes_per_s() }
    }

    fn get_duration(&self, default: Duration) -> Duration {
        self.measure_s.map_or(default, |seconds| Duration::from_secs(seconds.into()))
    }
}

pub async fn run_rebalance(arguments: RebalanceArguments, printer: Printer) -> Result<ExitStatus> {
    let key = arguments.cluster.load_operator_key(arguments.operator_key.as_ref())?;
    let client =
        arguments.cluster.create_client(ClientSettings { admin_key: Some(key.clone()), ..Default::default() })?;
    let public_key = key.get_public_key();
    ensure!(client.fetch_registry().await.operators.keys.contains(&public_key), "key {public_key} is no operator");
    if arguments.watch {
        let (mut signals, interval) = (StopSignals::install()?, arguments.get_duration(Balancer::DEFAULT_INTERVAL));
        let print_event = move |event| printer.print_result(&event, &event);
        let mut balancer = Balancer::new(client, key, arguments.build_settings(), interval, print_event);
        tokio::select! {
            never = balancer.run_forever() => match never {},
            () = signals.wait_for_signal() => {}
        }
    } else {
        rebalance_once(&client, &key, &arguments, printer).await?;
    }
    Ok(ExitStatus::Success)
}

async fn rebalance_once(
    client: &Client,
    key: &SigningKey,
    arguments: &RebalanceArguments,
    printer: Printer,
) -> Result<()> {
    wait_for_unfinished_moves(client, key).await?;
    let duration = arguments.get_duration(DEFAULT_MEASUREMENT_DURATION);
    print_diagnostic(format_args!("measuring the load for {duration:?}"));
    let mut meter = LoadMeter::start(client).await;
    let loads = meter.measure_interval(client, duration).await?;
    let layout = fetch_slot_layout(client, key, meter.get_groups(), |_| true).await?;
    let (measured_usages, mut planned_moves) = plan_rebalance(&loads, layout, arguments.build_settings());
    let mut expected_usages = measured_usages.clone();
    planned_moves.iter().for_each(|planned| planned.update_usages(&mut expected_usages));
    planned_moves.iter_mut().for_each(|planned| planned.slots = planned.slots.map_groups(meter.get_groups()));

    let mut groups = Vec::new();
    for (group, (measured, expected)) in meter.get_groups().iter().zip(measured_usages.iter().zip(&expected_usages)) {
        printer.print_text(format_args!(
            "group {group}: {}; afterwards {}",
            format_usage(measured),
            format_usage(expected)
        ));
        groups.push(
            json!({ "group": group, "measured": describe_usage(measured), "expected": describe_usage(expected) }),
        );
    }
    for PlannedMove { slots, usage } in &planned_moves {
        printer.print_text(format_args!("move {slots}: {}", format_usage(usage)));
    }
    let moves = Vec::from_iter(planned_moves.iter().map(|planned| planned.slots));
    let totals =
        if arguments.apply { Some(complete_slot_moves(client, key, &moves, &arguments.rate).await?) } else { None };
    let text = match totals {
        _ if moves.is_empty() => "no move of slots improves the balance".into(),
        Some(totals) => format!("moved {totals}"),
        None => "nothing was moved; add --apply to measure again and run the moves".into(),
    };
    printer.print_result(&json!({ "groups": groups, "moves": moves, "moved": totals }), text);
    Ok(())
}

fn format_usage(&[load_per_s, bytes]: &Usage) -> String {
    format!("a load of {:.3} cores and {}", load_per_s.max(0.0) / 1e9, HumanBytes(bytes as u64))
}

fn describe_usage(&[load_per_s, bytes]: &Usage) -> Value {
    json!({ "fuel_per_s": load_per_s as u64, "bytes": bytes as u64 })
}
