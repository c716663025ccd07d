//! The log lines of one transaction.

use std::collections::VecDeque;

use ssc_types::MAX_LOG_LINE_COUNT;

/// The latest lines of the running transaction.
#[derive(Debug, Default)]
pub struct LogBuffer {
    /// Each line with whether it reports a failure.
    pub lines: VecDeque<(String, bool)>,
    /// The older lines, which the ring would overwrite.
    pub dropped_count: u64,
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
