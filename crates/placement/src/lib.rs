//! Pure functions that create and change the cell map, and choose owners by load.
//!
//! Every function is deterministic, so nodes that start from the same input agree on the result.

mod archive;
pub mod balance;
pub mod busiest_database;
pub mod capacity;
mod change;
mod layout;
mod map_group;
mod moves;
mod quarantine;
mod rebalance;
mod regroup;
mod removal;
mod repair;
pub mod retention;
mod rollback;
pub mod utilization;

pub use change::{apply_change, validate_database_name};
pub use layout::{create_map, place_map_group};
pub use map_group::{MapGroupHealth, plan_map_members};
pub use rebalance::{count_unbalanced_groups, plan_automatic_rebalance, plan_rebalance};
pub use regroup::{is_group_oversized, select_database_to_regroup};
pub use removal::{plan_evacuation, validate_removal};
pub use repair::plan_repair;
pub use rollback::allocates_database_ids;

/// Log replicas of a data group in each of the three zones.
const MEMBERS_PER_ZONE: usize = 2;
