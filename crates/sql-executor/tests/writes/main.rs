//! Tests of modifications, constraints and triggers, on a database in memory.

mod concurrency;
mod copy;
mod error_fields;
mod interleaving;
mod large_statements;
mod parameters;
mod recorded;

use celldb_sql_executor::testing::TestSession;

/// Returns the rows of the last statement with spaces between them, or the SQLSTATE of an error.
fn get_outcome(session: &mut TestSession, text: &str) -> String {
    match session.run_sql(text) {
        Ok(rows) => rows.join(" "),
        Err(error) => error.state.as_str().to_owned(),
    }
}
