//! What a replica process tells its operators: metrics, health, logs and a divergence. See `docs/monitoring.md`.

mod divergence;
mod log_queue;
mod logging;
mod metrics;
mod server;
mod token;

pub(crate) use divergence::{has_diverged, record_divergence, serve_diverged};
pub use log_queue::{flush_log, queue_log_line};
pub use logging::initialize_logging;
pub use logging::is_log_format_json;
pub(crate) use server::{DetailsRequests, start_monitoring_server};
pub use server::{MonitoredProcess, serve_monitoring};
pub use token::BearerToken;
