//! Fixes the meaning of a statement at the time when a session prepares it.

use celldb_sql_types::{SqlResult, TimeContext};

use super::{Plan, PlanSource};
use crate::bind::{Parameters, Recording};
use crate::deparse::make_explicit;

impl Plan {
    /// Returns whether a literal gets its value from the time or the time zone of each execution.
    pub fn has_time_literals(&self) -> bool {
        self.has_time_literals
    }

    /// Returns whether another time, time zone or overload could give the statement's text another
    /// meaning, by changing the value of a literal or the conversion of an argument.
    pub fn has_implicit_conversions(&self) -> bool {
        self.has_time_literals || self.has_converted_arguments
    }

    /// Returns `text`, from which the plan is compiled, with the conversions that it has in the
    /// session `context` written out. Plans hold nothing of a session, and a prepared statement
    /// outlives its plan and its node, so only its text can keep them.
    pub fn write_conversions(&self, text: &str, context: &dyn TimeContext) -> SqlResult<String> {
        let PlanSource::Statement(statement) = &self.source else { return Ok(text.to_owned()) };
        let recording = match self.recording.get() {
            Some(recording) => recording,
            None => {
                let parameters =
                    Parameters::new(&self.described_types).resolve_domains(&self.catalog);
                // Binding may yield to another session that prepares the same statement.
                let recording = Recording::create(&self.catalog, parameters, |binder| {
                    binder.bind_statement(statement)
                })?;
                self.recording.get_or_init(|| Box::new(recording))
            }
        };
        make_explicit(text, &recording.evaluate_time_literals(context)?, &self.catalog)
    }
}
