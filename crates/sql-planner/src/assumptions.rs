//! What a plan has assumed about its parameters and its database.

use celldb_sql_types::Value;

use crate::estimate::{Measure, Observation, Probe};
use crate::plan::Scalar;
use crate::{PlanRequest, SAMPLE_ROW_COUNT};

/// Every plan is fast if no table has more rows than this.
pub(crate) const MAX_SMALL_ROW_COUNT: f64 = 200.0;
/// Estimates within this factor of each other get the same plan.
const TOLERATED_RATIO: f64 = 4.0;

#[derive(Clone, Debug, Default)]
pub struct Assumptions {
    /// Conditions on the parameters, with the values that they must have for the plan to be correct.
    pub(crate) guards: Vec<(Scalar, Value)>,
    /// These decide only whether the plan is fast.
    pub(crate) observations: Vec<Observation>,
}

impl Assumptions {
    /// Returns whether the plan suits all parameters and all databases that have its catalog.
    pub fn is_empty(&self) -> bool {
        self.guards.is_empty() && self.observations.is_empty()
    }

    /// Returns whether the plan gives the right result for the parameters of `request`.
    pub fn allows_parameters(&self, request: &PlanRequest) -> bool {
        let evaluator = request.create_evaluator();
        self.guards.iter().all(|(condition, expected)| {
            evaluator.evaluate(condition).is_ok_and(|value| value == *expected)
        })
    }
}

impl Observation {
    /// Returns whether the probe reads at most the pages at the ends of a table.
    pub(crate) fn is_cheap(&self) -> bool {
        matches!(self.probe, Probe::Size(_) | Probe::Table(_, Measure::RowCount))
    }

    pub(crate) fn is_similar(&self, answer: Option<f64>) -> bool {
        let (Some(expected), Some(actual)) = (self.answer, answer) else { return answer.is_none() };
        // Differences below the floor change no plan much.
        let floor = match self.probe {
            Probe::Table(_, Measure::RowCount) => MAX_SMALL_ROW_COUNT / 2.0,
            Probe::Table(_, Measure::EntryCount { .. }) | Probe::Size(_) => 16.0,
            Probe::Table(_, Measure::Selectivity(_) | Measure::FrequentMatches(_)) => {
                1.0 / SAMPLE_ROW_COUNT as f64
            }
            Probe::Table(_, Measure::DistinctCount { .. }) => 1.0,
            Probe::Table(_, Measure::Clustering { .. }) => {
                return (expected - actual).abs() < 0.3;
            }
        };
        expected.max(actual) <= expected.min(actual).max(floor) * TOLERATED_RATIO
    }
}
