//! The result of the calls that services generate.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::history::{CallRecord, SourceTotals};
use crate::workload::CallKind;

/// The result of one `[[phase.calls]]` entry.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are the documented JSON format")]
pub struct CallReport {
    pub kind: CallKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    pub source_count: usize,
    pub offered: u64,
    pub refused: u64,
    pub replied: u64,
    pub failed: u64,
    pub unanswered: u64,
    pub answered_per_s: f64,
    pub min_source_share: f64,
    pub max_ms: u64,
}

impl CallReport {
    pub(super) fn build(record: &CallRecord, duration_s: f64) -> Self {
        let (source_count, timely_count) = (record.sources.len(), record.sum_sources(|source| source.timely_count));
        let min_timely_count = record.sources.iter().map(|source| source.timely_count).min().unwrap_or(0);
        Self {
            kind: record.kind,
            name: record.name.clone(),
            source_count,
            offered: record.sum_sources(|source| source.offered_count),
            refused: record.sum_sources(|source| source.refused_count),
            replied: record.sum_sources(|source| source.replied_count),
            failed: record.sum_sources(|source| source.failed_count),
            unanswered: record.sum_sources(SourceTotals::count_unanswered),
            answered_per_s: timely_count as f64 / duration_s,
            min_source_share: min_timely_count as f64 * source_count as f64 / timely_count.max(1) as f64,
            max_ms: record.sources.iter().map(|source| source.max_latency_ms).max().unwrap_or(0),
        }
    }
}

impl Display for CallReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { source_count, offered, refused, replied, failed, unanswered, .. } = self;
        let name = self.name.clone().unwrap_or_else(|| self.kind.to_string());
        writeln!(
            formatter,
            "  {name} calls from {source_count} groups: {offered} offered, {refused} refused, {replied} replied, \
             {failed} failed, {unanswered} unanswered"
        )?;
        writeln!(
            formatter,
            "    {:.0} answered/s, smallest share {:.2} of the mean, longest wait {} ms",
            self.answered_per_s, self.min_source_share, self.max_ms
        )
    }
}
