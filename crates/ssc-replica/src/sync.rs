//! Catching up with the group, and serving the members that do.

pub(crate) mod catch_up;
pub(crate) mod idle_time;
pub(crate) mod serve_budget;
