//! Measures the groups of a cluster, and moves ranges of slots between them. It is an ordinary client with one operator key.
//!
//! `group_load`, `weights`, `plan`, `policy` and `shares` decide without I/O. `measurement` and `slot_moves` talk to the
//! cluster, and [`Balancer`] joins both. `journal/balancer.md` has the reasons.

mod group_load;
mod measurement;
mod plan;
mod policy;
mod shares;
mod slot_moves;
mod slots;
mod watch;
mod weights;

pub use group_load::GroupLoad;
pub use measurement::{LoadMeter, fetch_slot_hosts, fetch_slot_layout, list_unfinished_moves};
pub use plan::{PlanSettings, PlannedMove, Usage, plan_rebalance};
pub use shares::{plan_evacuation, plan_shares};
pub use slot_moves::{MoveProgress, MoveTotals, run_slot_moves};
pub use slots::{SlotLayout, SlotMove};
pub use watch::{Balancer, BalancerEvent};
