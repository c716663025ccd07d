//! The log of a service: a ring of its latest lines in the state tree.
//!
//! Lines are written whether or not their transaction commits. A service that neither logs nor fails has no record.
//!
//! Any key can fill that ring with failed requests. So the lines about the actions of operators also go into the *audit ring*,
//! which only such lines overwrite.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ssc_types::{AuditLog, LogEntry, LogPage, MAX_LOG_LINE_COUNT, ServiceName, StateError, StateWrite, codec};

use crate::LogLine;
use crate::block::context::{BlockContext, BlockOutput};
use crate::guest::log_buffer::LogBuffer;
use crate::resources::cost::{DATA_BYTE_FUEL, LOG_LINE_FUEL};
use crate::state::keys::{Key, Table, decode_record, join_key, read_record, read_required};
use crate::state::ring_usage::RING_RECORD_OVERHEAD_BYTES;
use crate::state::ring_usage::RingUsage;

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

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LogHead {
    /// The number of lines that the service has logged.
    length: u64,
    /// What the lines count against the capacity.
    usage: RingUsage,
}

#[derive(Clone, Copy)]
enum Ring {
    /// Its records are a [`LogEntry`].
    Main,
    /// Its records are the index of a line in [`Self::Main`], and its [`LogEntry`].
    Audit,
}

impl Ring {
    fn build_head_key(self, service_id: u64) -> Key {
        match self {
            Self::Main => Table::Log.build_key(&[service_id]),
            Self::Audit => Table::Log.build_key(&[service_id, MAX_LOG_LINE_COUNT]),
        }
    }

    fn build_line_key(self, service_id: u64, index: u64) -> Key {
        join_key(&self.build_head_key(service_id), &(index % MAX_LOG_LINE_COUNT).to_be_bytes())
    }
}

impl BlockContext<'_> {
    fn read_log_head(&self, ring: Ring, service_id: u64) -> Result<LogHead, StateError> {
        Ok(read_record(self.tree, &ring.build_head_key(service_id))?.unwrap_or_default())
    }

    /// Returns what the log of a service counts against the capacity.
    pub fn measure_log(&self, service_id: u64) -> Result<u64, StateError> {
        [Ring::Main, Ring::Audit]
            .into_iter()
            .map(|ring| Ok(self.read_log_head(ring, service_id)?.usage.get_bytes()))
            .sum()
    }

    /// Appends `buffer` to the log of a service that exists, and returns the fuel of the writes.
    ///
    /// The lines are dropped if they exceed the headroom of the capacity or their part of the disks, so a log never fails a transaction.
    #[cold]
    pub fn append_log(&mut self, service_id: u64, buffer: LogBuffer) -> Result<u64, StateError> {
        self.append_to_rings(&[Ring::Main], service_id, &buffer)
    }

    /// As [`Self::append_log`], for lines about the action of an operator.
    pub fn append_audit_log(&mut self, service_id: u64, buffer: LogBuffer) -> Result<u64, StateError> {
        self.append_to_rings(&[Ring::Main, Ring::Audit], service_id, &buffer)
    }

    /// `rings` starts with [`Ring::Main`]. Either all of them get the lines, or none does.
    fn append_to_rings(&mut self, rings: &[Ring], service_id: u64, buffer: &LogBuffer) -> Result<u64, StateError> {
        let (mut heads, mut growth_bytes, mut fuel) = (Vec::new(), 0, LOG_LINE_FUEL);
        for &ring in rings {
            let head = self.read_log_head(ring, service_id)?;
            let (length, mut usage) = (head.length + buffer.dropped_count, head.usage);
            for (index, text) in (length..).zip(buffer.iter_lines()) {
                usage.add_record(index, MAX_LOG_LINE_COUNT, text.len());
            }
            growth_bytes += usage.compute_growth_bytes(&head.usage);
            heads.push(LogHead { length, usage });
        }
        let ring_bytes: u64 = buffer.iter_lines().map(|text| text.len() as u64 + RING_RECORD_OVERHEAD_BYTES).sum();
        if self.check_capacity(growth_bytes, true).is_err() || !self.reserve_log_space(rings.len() as u64 * ring_bytes)
        {
            return Ok(fuel);
        }
        self.add_group_bytes(growth_bytes);
        let first_line_index = heads[0].length;
        for (&ring, mut head) in rings.iter().zip(heads) {
            for (line_index, (text, is_failure)) in (first_line_index..).zip(&buffer.lines) {
                fuel += LOG_LINE_FUEL + text.len() as u64 * DATA_BYTE_FUEL;
                let entry = LogEntry { time: self.time, is_failure: *is_failure, text: text.clone() };
                let record = match ring {
                    Ring::Main => codec::encode(&entry),
                    Ring::Audit => codec::encode(&(line_index, entry)),
                };
                self.tree.put(&ring.build_line_key(service_id, head.length), record);
                head.length += 1;
            }
            self.tree.put(&ring.build_head_key(service_id), codec::encode(&head));
        }
        Ok(fuel)
    }

    /// Returns the first index from `start_index` on that `ring` still has, and the records from there to its end.
    fn read_ring<T: DeserializeOwned>(
        &self,
        ring: Ring,
        service_id: u64,
        start_index: u64,
    ) -> Result<(u64, Vec<T>), StateError> {
        let length = self.read_log_head(ring, service_id)?.length;
        let start_index = start_index.clamp(length.saturating_sub(MAX_LOG_LINE_COUNT), length);
        let records = (start_index..length).map(|index| {
            let key = ring.build_line_key(service_id, index);
            decode_record(&key, &read_required(self.tree, &key)?)
        });
        Ok((start_index, records.collect::<Result<_, _>>()?))
    }

    /// Returns the lines from `start_index` that the ring still has.
    pub fn read_log(&self, service_id: u64, start_index: u64) -> Result<LogPage, StateError> {
        let (start_index, entries) = self.read_ring(Ring::Main, service_id, start_index)?;
        Ok(LogPage { service_id, start_index, entries })
    }

    pub fn read_audit_log(&self, service_id: u64) -> Result<AuditLog, StateError> {
        Ok(AuditLog { service_id, entries: self.read_ring(Ring::Audit, service_id, 0)?.1 })
    }

    /// Deletes the log of a deleted service, and returns the number of its lines.
    pub fn delete_log(&mut self, service_id: u64) -> Result<u64, StateError> {
        let mut total_count = 0;
        for ring in [Ring::Main, Ring::Audit] {
            let head = self.read_log_head(ring, service_id)?;
            self.state.counters.storage_bytes -= head.usage.get_bytes();
            let line_count = head.length.min(MAX_LOG_LINE_COUNT);
            if line_count > 0 {
                (0..line_count).for_each(|index| self.tree.delete(&ring.build_line_key(service_id, index)));
                self.tree.delete(&ring.build_head_key(service_id));
            }
            total_count += line_count;
        }
        Ok(total_count)
    }
}
