//! The kinds of stream messages, which their first byte distinguishes.

use ssc_types::ROUTE_PAGE_TAG;

/// The discriminant of each kind is the first byte of its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum MessageKind {
    /// Items that start with [`Item::Receiver`](crate::calls::wire::Item::Receiver).
    Responses = 3,
    /// Items that start with [`Item::Block`](crate::calls::wire::Item::Block).
    Calls = 5,
    /// A step of the protocol of [`call_windows`](crate::block::call_windows).
    Window = 0x7c,
    RoutePage = ROUTE_PAGE_TAG,
    /// A fragment of a message of a move.
    Move = 0x7f,
}

impl MessageKind {
    /// Returns the kind of `message`. Any other first byte gives [`Self::Responses`], whose items end at the first malformed one.
    pub fn classify_message(message: &[u8]) -> Self {
        let mut kinds = [Self::Calls, Self::Window, Self::RoutePage, Self::Move].into_iter();
        kinds.find(|kind| message.first() == Some(&(*kind as u8))).unwrap_or(Self::Responses)
    }
}
