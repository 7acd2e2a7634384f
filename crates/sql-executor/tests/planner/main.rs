//! Tests of the planner that run its plans.

mod equivalence;
mod generator;
