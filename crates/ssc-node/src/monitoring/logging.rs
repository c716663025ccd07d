//! The log on standard error, as text or as one JSON object per line.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::fmt;
use std::panic::PanicHookInfo;

use ssc_types::ReplicaId;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::{Format, Json, JsonFields, Writer};
use tracing_subscriber::fmt::{FmtContext, FormatEvent, layer};
use tracing_subscriber::prelude::*;
use tracing_subscriber::registry::LookupSpan;

use super::log_queue::{QueueWriter, flush_log, queue_log_line, start_log_thread};
use crate::NodeError;

const FORMAT_VARIABLE: &str = "SSC_LOG_FORMAT";

/// Returns whether every line that a node writes to standard error must be a JSON object.
pub fn is_log_format_json() -> bool {
    std::env::var_os(FORMAT_VARIABLE).is_some_and(|format| format == "json")
}

/// Installs the subscriber of the process of `replica`, or of a supervisor, unless the caller has installed one. Call
/// [`flush_log`] before the process exits.
pub fn initialize_logging(replica: Option<ReplicaId>) -> Result<(), NodeError> {
    let filter = match std::env::var("SSC_LOG") {
        Ok(text) if !text.is_empty() => {
            text.parse().map_err(|error| NodeError::LogSetting(format!("SSC_LOG {text:?}: {error}")))?
        }
        _ => Targets::new().with_default(LevelFilter::WARN).with_target("ssc", LevelFilter::INFO),
    };
    let layer = layer().with_ansi(false).with_writer(|| QueueWriter);
    let layer = match std::env::var(FORMAT_VARIABLE).unwrap_or_default().as_str() {
        "" | "text" => layer.boxed(),
        "json" => {
            let format = Format::default().json().flatten_event(true).with_span_list(false);
            layer.fmt_fields(JsonFields::new()).event_format(ReplicaFormat { replica, format }).boxed()
        }
        other => return Err(NodeError::LogSetting(format!("{FORMAT_VARIABLE} {other:?}: expected text or json"))),
    };
    start_log_thread().map_err(|cause| NodeError::from_system("start the log thread", cause))?;
    std::panic::set_hook(Box::new(log_panic));
    let _ = tracing_subscriber::registry().with(layer).with(filter).try_init();
    Ok(())
}

/// The default hook would block on a full standard error, and the process would not end.
fn log_panic(panic: &PanicHookInfo) {
    if is_log_format_json() {
        tracing::error!("{panic}");
    } else {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let frames =
            if backtrace.status() == BacktraceStatus::Captured { backtrace.to_string() } else { String::new() };
        queue_log_line(format!("thread '{}' {panic}\n{frames}", thread.name().unwrap_or("<unnamed>")).into_bytes());
    }
    flush_log();
}

/// Adds the field `replica` to each object. A span would cover only one thread.
struct ReplicaFormat {
    replica: Option<ReplicaId>,
    format: Format<Json>,
}

impl<S: Subscriber + for<'a> LookupSpan<'a>> FormatEvent<S, JsonFields> for ReplicaFormat {
    fn format_event(&self, context: &FmtContext<S, JsonFields>, mut writer: Writer, event: &Event) -> fmt::Result {
        let Some(replica) = self.replica else { return self.format.format_event(context, writer, event) };
        let mut object = String::new();
        self.format.format_event(context, Writer::new(&mut object), event)?;
        write!(writer, r#"{{"replica":"{replica}",{}"#, object.strip_prefix('{').ok_or(fmt::Error)?)
    }
}
