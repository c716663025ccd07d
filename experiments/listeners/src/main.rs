//! Measures gateways with many subscribers and under overload. The README has the commands.

mod cluster;
mod histogram;
mod overload;
mod subscribers;
mod subscriptions;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Subscribers of one service
    FanOut(subscriptions::FanOutOptions),
    /// More pairs of a service and a gateway than a replica has leases
    Leases(subscriptions::LeaseOptions),
    /// Requests at fixed rates through one gateway
    Overload(overload::OverloadOptions),
    /// Holds the connections to one gateway, because the descriptors of a process are limited
    #[command(hide = true)]
    Subscribe(subscribers::SubscriberOptions),
}

fn main() -> anyhow::Result<()> {
    let runtime = || tokio::runtime::Builder::new_multi_thread().worker_threads(8).enable_all().build();
    match Command::parse() {
        Command::FanOut(options) => runtime()?.block_on(subscriptions::measure_fan_out(options)),
        Command::Leases(options) => runtime()?.block_on(subscriptions::measure_leases(options)),
        Command::Overload(options) => runtime()?.block_on(overload::measure_overload(options)),
        Command::Subscribe(options) => subscribers::run_subscribers(options),
    }
}
