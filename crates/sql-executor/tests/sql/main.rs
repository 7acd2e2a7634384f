//! Tests of the binder, the planner and the executor together, on a database in memory.

mod binding;
mod conformance;
mod layouts;
mod memory;
mod operators;
mod plan_cache;
mod portals;
mod refusals;
mod refused_calls;
mod repeated_calls;
mod resources;
