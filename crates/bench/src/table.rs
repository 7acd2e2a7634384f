//! The parts that all printed reports share.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde::Serialize;

const LABEL_WIDTH: usize = 24;
/// Bounds the messages kept from a run in which everything fails.
const MAX_EXAMPLE_COUNT: usize = 10;

/// A count of events, with the first few descriptions.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Incidents {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Incidents {
    pub fn record(&mut self, description: String) {
        self.merge(&Self { count: 1, examples: vec![description] });
    }

    pub fn merge(&mut self, other: &Self) {
        self.count += other.count;
        let free_count = MAX_EXAMPLE_COUNT - self.examples.len();
        self.examples.extend(other.examples.iter().take(free_count).cloned());
    }
}

impl Display for Incidents {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.count)?;
        self.examples.iter().try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}

pub fn write_field(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    value: impl Display,
) -> fmt::Result {
    writeln!(formatter, "{label:<LABEL_WIDTH$}{value}")
}

/// Writes the sum of `counts`, followed by each of them.
pub fn write_counts(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    counts: &BTreeMap<String, u64>,
) -> fmt::Result {
    let parts: Vec<_> = counts.iter().map(|(name, count)| format!("{name}: {count}")).collect();
    match counts.values().sum::<u64>() {
        0 => write_field(formatter, label, 0),
        total => write_field(formatter, label, format!("{total} ({})", parts.join(", "))),
    }
}
