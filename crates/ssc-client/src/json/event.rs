//! The JSON form of an event.

use serde::Serialize;
use serde_json::value::RawValue;
use ssc_types::EventIndex;

use super::convert_to_json;
use crate::CertifiedEvent;

/// A [`CertifiedEvent`] as the command line and the gateway print it.
#[derive(Debug, Serialize)]
pub struct JsonEvent {
    /// The index of the event.
    pub index: EventIndex,
    /// The time of the block that emitted it.
    pub time_ms: u64,
    /// Its value.
    pub value: Box<RawValue>,
}

impl From<&CertifiedEvent> for JsonEvent {
    fn from(event: &CertifiedEvent) -> Self {
        Self { index: event.index, time_ms: event.time.0, value: convert_to_json(&event.value) }
    }
}
