//! Estimates of row counts and costs.

pub(crate) mod cost;
mod frequencies;
mod probe;
mod selectivity;

pub(crate) use frequencies::FrequentKeys;
pub(crate) use probe::{Measure, Observation, Probe};
