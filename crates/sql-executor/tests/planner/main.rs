//! Tests of the planner that run its plans.

mod equivalence;
mod explain;
mod generator;
mod grouping_sets;
mod increments;
mod index_use;
mod inlining;
mod large_statements;
mod read_rows;
mod side_effects;
mod variants;
mod view_joins;
