//! Named fault scenarios. Besides their own assertions, all run under the simulator's safety checks.

mod cold_starts;
mod dark_zones;
mod forks;
mod gray_zones;
mod harness;
mod incidents;
mod known_mistakes;
mod leases;
mod map_membership;
mod outages;
mod page_lag;
mod page_sources;
mod partial_failures;
mod placement;
mod safety_rules;
mod slow_nodes;
