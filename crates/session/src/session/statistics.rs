//! Records finished statements for `pg_stat_statements` and for the log of slow statements.

use std::time::Instant;

use celldb_engine::{MAX_TEXT_BYTES, SessionContext};
use celldb_sql_executor::redact_literals;
use celldb_sql_types::SqlResult;

use super::Session;
use super::commit::Completion;

impl Session {
    /// Returns whether statements are timed.
    pub(super) fn records_statements(&self) -> bool {
        self.context.settings.borrow().get_values().slow_statement_threshold.is_some()
            || self.attachment.database.tracks_statements()
    }

    /// Calls `run`, which executes the statement `text`.
    pub(super) fn run_recorded(
        &mut self,
        text: &str,
        run: impl FnOnce(&mut Self) -> SqlResult<Completion>,
    ) -> SqlResult<Completion> {
        if !self.records_statements() {
            return run(self);
        }
        let start_time = Instant::now();
        let result = run(self);
        let (time, user) = (start_time.elapsed(), self.context.get_user_name());
        let text =
            redact_literals(&text[..text.floor_char_boundary(4 * MAX_TEXT_BYTES)], MAX_TEXT_BYTES);
        let database = &self.attachment.database;
        if let (Ok(completion), true) = (&result, database.tracks_statements()) {
            let row_count =
                if let Completion::Command(tag) = completion { tag.row_count } else { None };
            database.record_statement(
                self.context.get_login_role_id(),
                &text,
                time,
                row_count.unwrap_or(0),
            );
        }
        let threshold = self.context.settings.borrow().get_values().slow_statement_threshold;
        if threshold.is_some_and(|threshold| time >= threshold) && database.admit_log_line() {
            let (database, milliseconds) = (self.context.get_database_name(), time.as_millis());
            let state = result.as_ref().err().map(|error| error.state.as_str());
            tracing::info!(database, user, milliseconds, state, text, "a statement was slow");
        }
        result
    }
}
