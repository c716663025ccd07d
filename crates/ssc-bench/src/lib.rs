//! The load generator and the history checker behind `ssc bench` and `ssc check`.

pub mod check;
pub mod history;
pub mod population;
pub mod report;
pub mod schedule;
pub mod workload;
