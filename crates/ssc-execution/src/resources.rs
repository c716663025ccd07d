//! What work costs, and the bounds on fuel, storage and disk space.

pub(crate) mod cost;
pub(crate) mod disk_report;
pub(crate) mod read_cost;
pub(crate) mod scrub;
pub(crate) mod service_load;
pub(crate) mod suspension_limit;
pub(crate) mod work_limits;
