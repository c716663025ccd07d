//! The log of a service: a ring of its latest lines in the state tree.
//!
//! Lines are written whether or not their transaction commits. A service that neither logs nor fails has no record.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use ssc_types::{LogEntry, LogPage, MAX_LOG_LINE_COUNT, ServiceName, StateError, StateWrite, codec};

use crate::LogLine;
use crate::capacity::RingUsage;
use crate::context::{BlockContext, BlockOutput};
use crate::cost::{DATA_BYTE_FUEL, LOG_LINE_FUEL, RING_RECORD_OVERHEAD_BYTES};
use crate::keys::{Key, Table, decode_record, read_record, read_required};

/// The number of lines that a block returns to its driver.
const MAX_OUTPUT_LINE_COUNT: usize = 256;

impl BlockOutput {
    /// Passes a line to the driver, also one that the ring does not get: that of a public query or a failed `init`.
    pub fn push_log_line(&mut self, service: &ServiceName, message: &str) {
        if self.logs.len() < MAX_OUTPUT_LINE_COUNT {
            self.logs.push(LogLine { service: service.clone(), message: message.to_owned() });
        }
    }
}

/// The latest lines of the running transaction.
#[derive(Debug, Default)]
pub struct LogBuffer {
    /// Each line with whether it reports a failure.
    lines: VecDeque<(String, bool)>,
    /// The older lines, which the ring would overwrite.
    dropped_count: u64,
}

impl LogBuffer {
    pub fn push_line(&mut self, text: String, is_failure: bool) {
        if self.lines.len() as u64 == MAX_LOG_LINE_COUNT {
            self.lines.pop_front();
            self.dropped_count += 1;
        }
        self.lines.push_back((text, is_failure));
    }

    pub fn iter_lines(&self) -> impl Iterator<Item = &str> {
        self.lines.iter().map(|(text, _)| text.as_str())
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct LogHead {
    /// The number of lines that the service has logged.
    length: u64,
    /// What the lines count against the capacity.
    usage: RingUsage,
}

fn build_line_key(service_id: u64, index: u64) -> Key {
    Table::Log.build_key(&[service_id, index % MAX_LOG_LINE_COUNT])
}

impl BlockContext<'_> {
    fn read_log_head(&self, service_id: u64) -> Result<LogHead, StateError> {
        Ok(read_record(self.tree, &Table::Log.build_key(&[service_id]))?.unwrap_or_default())
    }

    /// Returns what the log of a service counts against the capacity.
    pub fn measure_log(&self, service_id: u64) -> Result<u64, StateError> {
        Ok(self.read_log_head(service_id)?.usage.get_bytes())
    }

    /// Appends `buffer` to the log of a service that exists, and returns the fuel of the writes.
    ///
    /// The lines are dropped if they exceed the headroom of the capacity or their part of the disks, so a log never fails a transaction.
    #[cold]
    pub fn append_log(&mut self, service_id: u64, buffer: LogBuffer) -> Result<u64, StateError> {
        let head = self.read_log_head(service_id)?;
        let (mut length, mut usage, mut fuel) = (head.length + buffer.dropped_count, head.usage, LOG_LINE_FUEL);
        for (index, (text, _)) in (length..).zip(&buffer.lines) {
            usage.add_record(index, MAX_LOG_LINE_COUNT, text.len());
        }
        let growth_bytes = usage.compute_growth_bytes(&head.usage);
        let written_bytes = buffer.iter_lines().map(|text| text.len() as u64 + RING_RECORD_OVERHEAD_BYTES).sum();
        if self.check_capacity(growth_bytes, true).is_err() || !self.reserve_log_space(written_bytes) {
            return Ok(fuel);
        }
        self.add_group_bytes(growth_bytes);
        for (text, is_failure) in buffer.lines {
            fuel += LOG_LINE_FUEL + text.len() as u64 * DATA_BYTE_FUEL;
            let entry = LogEntry { time: self.time, is_failure, text };
            self.tree.put(&build_line_key(service_id, length), codec::encode(&entry));
            length += 1;
        }
        self.tree.put(&Table::Log.build_key(&[service_id]), codec::encode(&LogHead { length, usage }));
        Ok(fuel)
    }

    /// Returns the lines from `start_index` that the ring still has.
    pub fn read_log(&self, service_id: u64, start_index: u64) -> Result<LogPage, StateError> {
        let length = self.read_log_head(service_id)?.length;
        let start_index = start_index.clamp(length.saturating_sub(MAX_LOG_LINE_COUNT), length);
        let entries = (start_index..length).map(|index| {
            let key = build_line_key(service_id, index);
            decode_record(&key, &read_required(self.tree, &key)?)
        });
        Ok(LogPage { service_id, start_index, entries: entries.collect::<Result<_, _>>()? })
    }

    /// Deletes the log of a deleted service, and returns the number of its lines.
    pub fn delete_log(&mut self, service_id: u64) -> Result<u64, StateError> {
        let head = self.read_log_head(service_id)?;
        self.state.counters.storage_bytes -= head.usage.get_bytes();
        let line_count = head.length.min(MAX_LOG_LINE_COUNT);
        if line_count > 0 {
            (0..line_count).for_each(|index| self.tree.delete(&build_line_key(service_id, index)));
            self.tree.delete(&Table::Log.build_key(&[service_id]));
        }
        Ok(line_count)
    }
}
