//! Compares what the sources of generated calls counted with what their callee ran.

use super::ViolationKind;
use crate::history::{CallRecord, SourceTotals};
use crate::workload::CallKind;

/// Returns the first contradiction in `record`.
pub(super) fn find_call_violation(record: &CallRecord) -> Option<(ViolationKind, String)> {
    let (executed_count, replied_count) = (record.executed_count, record.sum_sources(|source| source.replied_count));
    let (failed_count, unanswered_count) =
        (record.sum_sources(|source| source.failed_count), record.sum_sources(SourceTotals::count_unanswered));
    let counts = format!(
        "the callee ran {executed_count}; {replied_count} replied, {failed_count} failed, {unanswered_count} unanswered"
    );
    // A cycle commits before it awaits, so it may have run although it failed.
    let uncertain_count =
        unanswered_count.saturating_add(if record.kind == CallKind::Cycle { failed_count } else { 0 });
    let expected_sum = u128::from(executed_count) * (u128::from(executed_count) + 1) / 2;
    let kind = if record.sources.iter().any(|source| source.count_finished() > source.offered_count) {
        ViolationKind::ResponseCount
    } else if executed_count < replied_count {
        ViolationKind::LostUpdate
    } else if executed_count - replied_count > uncertain_count {
        ViolationKind::ExtraExecution
    } else if executed_count == replied_count
        && u128::from(record.sum_sources(|source| source.sequence_sum)) != expected_sum
    {
        ViolationKind::WrongChecksum
    } else if record.sources.iter().any(|source| source.misordered_count > 0) {
        ViolationKind::CallOrder
    } else {
        return None;
    };
    Some((kind, format!("{} calls of phase {}: {counts}", record.kind, record.phase_index + 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_contradiction_is_found() {
        let valid = SourceTotals {
            offered_count: 5,
            refused_count: 2,
            replied_count: 3,
            sequence_sum: 6,
            ..Default::default()
        };
        for (executed_count, source, expected) in [
            (3, valid, None),
            (4, SourceTotals { offered_count: 6, ..valid }, None),
            (2, valid, Some(ViolationKind::LostUpdate)),
            (4, valid, Some(ViolationKind::ExtraExecution)),
            (3, SourceTotals { sequence_sum: 5, ..valid }, Some(ViolationKind::WrongChecksum)),
            (3, SourceTotals { failed_count: 1, ..valid }, Some(ViolationKind::ResponseCount)),
            (3, SourceTotals { misordered_count: 1, ..valid }, Some(ViolationKind::CallOrder)),
        ] {
            let record =
                CallRecord { phase_index: 0, kind: CallKind::Room, name: None, executed_count, sources: vec![source] };
            assert_eq!(find_call_violation(&record).map(|(kind, _)| kind), expected, "{record:?}");
        }
    }
}
