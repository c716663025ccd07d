//! When blocks are proposed, and which members lead and carry load.

pub(crate) mod leader_monitor;
pub(crate) mod leader_streams;
mod link_delay;
pub(crate) mod load_balancer;
pub(crate) mod pacer;
mod packet_loss;
pub(crate) mod step_detector;
