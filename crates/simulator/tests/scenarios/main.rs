//! Named fault scenarios. Besides their own assertions, all run under the simulator's safety checks.

mod harness;
mod incidents;
mod known_mistakes;
mod leases;
mod outages;
mod safety_rules;
mod slow_nodes;
