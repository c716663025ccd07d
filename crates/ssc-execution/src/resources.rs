//! What work costs, and the bounds on fuel, storage and disk space.
//!
#![doc = include_str!("resources/shares.md")]

pub(crate) mod cost;
pub(crate) mod disk_meter;
pub(crate) mod disk_report;
pub(crate) mod reported_costs;
pub(crate) mod scrub;
pub(crate) mod service_load;
pub(crate) mod service_meter;
pub(crate) mod suspension_limit;
pub(crate) mod warm_meter;
pub(crate) mod work_limits;
