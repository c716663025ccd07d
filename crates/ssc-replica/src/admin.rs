//! The state of operator commands and backups.

pub(crate) mod approvals;
pub(crate) mod backup_pins;
