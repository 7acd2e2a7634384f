//! Estimates of row counts and costs.

pub(crate) mod cost;
mod probe;
mod selectivity;

pub(crate) use probe::{Measure, Observation, Probe};
