//! The storage of messages after their acknowledgement.
//!
//! A destination may decline a part of a message, and says so in the reverse stream. Its acknowledgement is a field of the
//! head and can overtake that reply. So a segment is deleted only when the reverse stream has been inducted up to the end of a
//! head that acknowledges the segment. A slice that reaches its head does both at once. The owner of the stream *pins* a
//! declined message until it has copied it, which keeps only that segment.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::StreamIndex;
use crate::segment::SegmentSummary;

/// The fields of a head of the peer that release segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Acknowledgement {
    pub ack_index: StreamIndex,
    pub end_index: StreamIndex,
}

/// It is stored unless it is the default, which it is only while no acknowledged segment is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// The highest `ack_index` of a head whose messages are all inducted.
    pub confirmed_index: StreamIndex,
    /// The next head to confirm. Later heads do not replace it, so segments are also released during a lasting backlog.
    unconfirmed: Option<Acknowledgement>,
}

impl Retention {
    /// Removes and returns the confirmed ones among the acknowledged `segments`. `latest` is the highest acknowledgement, and
    /// `inducted_index` the end of the inducted messages.
    pub fn confirm_segments<'a>(
        &mut self,
        segments: &'a mut VecDeque<SegmentSummary>,
        latest: Acknowledgement,
        inducted_index: StreamIndex,
    ) -> impl Iterator<Item = SegmentSummary> + 'a {
        let heads = self.unconfirmed.into_iter().chain([latest]);
        let confirmed_heads = heads.clone().filter(|head| head.end_index <= inducted_index);
        self.confirmed_index = confirmed_heads.map(|head| head.ack_index).fold(self.confirmed_index, StreamIndex::max);
        self.unconfirmed = heads.into_iter().find(|head| head.ack_index > self.confirmed_index);
        segments.drain(..segments.partition_point(|segment| segment.end_index <= self.confirmed_index))
    }
}
