//! Tests of both halves of streams, on groups whose consensus is a fixed delay.

mod exchange;
mod group;
mod induction;
mod lingering;
mod network;
mod rollback;
mod slow_links;
