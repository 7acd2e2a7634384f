//! The counters of one database. They start at zero in each ownership epoch.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::time::Duration;

use celldb_protocol::PAGE_SIZE;
use celldb_sql_binder::{DatabaseUsage, StatementUsage};
use celldb_sql_types::{SharedCell, Timestamp};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::database::DatabaseState;
use crate::{Database, read_clock};

/// Beyond this, the statements with the fewest calls are removed until half remain.
const MAX_STATEMENT_BYTES: usize = 256 << 10;

/// The stored prefix of a statement.
pub const MAX_TEXT_BYTES: usize = 2048;

pub(crate) struct Usage {
    start_time: Timestamp,
    pub commit_count: Cell<u64>,
    pub rollback_count: Cell<u64>,
    pub statements: SharedCell<StatementTable>,
    reported: Cell<Option<DatabaseUsage>>,
    /// The current second, and the lines that the database has logged in it.
    log_window: Cell<(i64, u32)>,
}

#[derive(Default)]
pub(crate) struct StatementTable {
    /// By the hash of the user and the text.
    entries: FxHashMap<u64, StatementUsage>,
    byte_count: usize,
}

impl Default for Usage {
    fn default() -> Self {
        let (commit_count, rollback_count, statements, reported, log_window) = Default::default();
        Self {
            start_time: read_clock(),
            commit_count,
            rollback_count,
            statements,
            reported,
            log_window,
        }
    }
}

fn measure_entry(entry: &StatementUsage) -> usize {
    size_of::<StatementUsage>() + entry.text.len()
}

impl StatementTable {
    fn add_call(&mut self, user_id: u32, text: &str, time: Duration, row_count: u64) {
        if self.byte_count > MAX_STATEMENT_BYTES {
            let mut entries = Vec::from_iter(self.entries.drain());
            entries
                .sort_unstable_by_key(|(key, entry)| (std::cmp::Reverse(entry.call_count), *key));
            entries.truncate(entries.len() / 2);
            self.byte_count = entries.iter().map(|(_, entry)| measure_entry(entry)).sum();
            self.entries.extend(entries);
        }
        let entry =
            self.entries.entry(FxBuildHasher.hash_one((user_id, text))).or_insert_with(|| {
                let entry = StatementUsage {
                    user_id,
                    query_id: FxBuildHasher.hash_one(text) as i64,
                    text: text[..text.floor_char_boundary(MAX_TEXT_BYTES)].to_owned(),
                    min_time: time,
                    ..StatementUsage::default()
                };
                self.byte_count += measure_entry(&entry);
                entry
            });
        entry.call_count += 1;
        entry.row_count += row_count;
        entry.total_time += time;
        (entry.min_time, entry.max_time) = (entry.min_time.min(time), entry.max_time.max(time));
        entry.squared_time_sum += (time.as_secs_f64() * 1000.0).powi(2);
    }

    pub fn list_entries(&self) -> Vec<StatementUsage> {
        self.entries.values().cloned().collect()
    }
}

impl DatabaseState {
    pub fn describe_usage(&self) -> DatabaseUsage {
        let (rows, traffic) =
            (self.transactions.row_counter.get_total_counts(), self.log.get_traffic());
        DatabaseUsage {
            start_time: self.usage.start_time,
            commit_count: self.usage.commit_count.get(),
            rollback_count: self.usage.rollback_count.get(),
            row_counts: [rows.inserted_count, rows.updated_count, rows.deleted_count],
            running_time: self.tenant.total_running_time.get(),
            fetched_page_count: traffic.fetched_page_count,
            log_bytes: traffic.appended_bytes,
            stored_bytes: u64::from(self.store.get_head().page_count) * PAGE_SIZE as u64,
        }
    }
}

impl Database {
    pub fn describe_usage(&self) -> DatabaseUsage {
        self.0.describe_usage()
    }

    /// Returns the increase of the counters since the last call.
    pub fn take_unreported_usage(&self) -> DatabaseUsage {
        let usage = self.describe_usage();
        let Some(old) = self.0.usage.reported.replace(Some(usage)) else { return usage };
        DatabaseUsage {
            commit_count: usage.commit_count - old.commit_count,
            rollback_count: usage.rollback_count - old.rollback_count,
            row_counts: std::array::from_fn(|index| {
                usage.row_counts[index] - old.row_counts[index]
            }),
            running_time: usage.running_time - old.running_time,
            fetched_page_count: usage.fetched_page_count - old.fetched_page_count,
            log_bytes: usage.log_bytes - old.log_bytes,
            ..usage
        }
    }

    /// Returns the `running_time` that [`take_unreported_usage`](Self::take_unreported_usage) would.
    pub fn get_unreported_running_time(&self) -> Duration {
        let reported_time = self.0.usage.reported.get().map(|usage| usage.running_time);
        self.describe_usage().running_time - reported_time.unwrap_or_default()
    }

    /// Returns whether the database may add a line to the node's log, which all databases share.
    pub fn admit_log_line(&self) -> bool {
        const MAX_LINES_PER_SECOND: u32 = 10;
        let (second, (window, line_count)) =
            (read_clock().0 / 1_000_000, self.0.usage.log_window.get());
        let line_count = if second == window { line_count.saturating_add(1) } else { 1 };
        self.0.usage.log_window.set((second, line_count));
        line_count <= MAX_LINES_PER_SECOND
    }

    /// Counts a transaction that has run outside this thread.
    pub fn record_commit(&self) {
        self.0.usage.commit_count.update(|count| count + 1);
    }

    /// Returns whether the newest commit has the extension `pg_stat_statements`.
    pub fn tracks_statements(&self) -> bool {
        let schema = self.0.schema.borrow();
        let catalog = schema.as_ref().map(|schema| &schema.catalog);
        catalog.is_some_and(|catalog| {
            catalog.find_extension_id(celldb_sql_binder::STATEMENT_STATISTICS).is_some()
        })
    }

    /// `text` has parameters in place of its literals.
    pub fn record_statement(&self, user_id: u32, text: &str, time: Duration, row_count: u64) {
        self.0.usage.statements.borrow_mut().add_call(user_id, text, time, row_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_frequent_statement_within_memory_limit() {
        let mut table = StatementTable::default();
        for index in 0..10_000 {
            table.add_call(10, "SELECT $1", Duration::from_millis(1 + index % 2), 1);
            table.add_call(10, &format!("SELECT a{index} FROM payments"), Duration::ZERO, 0);
        }
        let entries = table.list_entries();
        assert!(
            entries.iter().map(measure_entry).sum::<usize>() < MAX_STATEMENT_BYTES + MAX_TEXT_BYTES
        );
        let frequent = entries.iter().find(|entry| entry.text == "SELECT $1").unwrap();
        assert_eq!((frequent.call_count, frequent.total_time), (10_000, Duration::from_secs(15)));
    }
}
