//! What a database has used since its current owner opened it.

use std::time::Duration;

use celldb_sql_types::Timestamp;

/// The name of the extension that turns on the statistics of statements, and of its view.
pub const STATEMENT_STATISTICS: &str = "pg_stat_statements";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DatabaseUsage {
    pub start_time: Timestamp,
    pub commit_count: u64,
    pub rollback_count: u64,
    /// Inserted, updated and deleted rows.
    pub row_counts: [u64; 3],
    /// The time for which its statements have had the event loop.
    pub running_time: Duration,
    pub fetched_page_count: u64,
    pub log_bytes: u64,
    /// The size of all pages, including free ones.
    pub stored_bytes: u64,
}

/// The executions of statements that differ only in their literals.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StatementUsage {
    pub user_id: u32,
    pub query_id: i64,
    pub text: String,
    pub call_count: u64,
    pub row_count: u64,
    pub total_time: Duration,
    pub min_time: Duration,
    pub max_time: Duration,
    /// In square milliseconds.
    pub squared_time_sum: f64,
}
