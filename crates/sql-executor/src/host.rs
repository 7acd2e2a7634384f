//! The interfaces through which a statement reaches its transaction, its session and its client.

use celldb_sql_binder::SessionHost;
use celldb_sql_catalog::physical::KeySearch;
use celldb_sql_catalog::{Catalog, Oid};
pub use celldb_sql_parser::ast::procedural::RaiseLevel;
use celldb_sql_planner::PlanOptions;
use celldb_sql_types::{SqlError, SqlResult, Timestamp, Value};
use celldb_transaction::RowStore;
use std::rc::Rc;
use std::sync::Arc;

use crate::{ExecutorState, PlanCache};

/// Any method may block. An error that a method returns ends the statement and reaches the caller
/// of [`execute`](crate::execute) unchanged.
pub trait Host: SessionHost {
    fn get_row_store(&self) -> &dyn RowStore;
    fn get_executor_state(&self) -> &ExecutorState;
    /// Returns the cache that keeps the statements of functions.
    fn get_plan_cache(&self) -> &PlanCache;

    /// Returns the catalog with the transaction's changes, and the default search path.
    fn load_catalog(&self) -> SqlResult<Arc<Catalog>>;
    /// Replaces `stored` with `edited`. The change belongs to the row store's transaction and savepoints.
    fn save_catalog(&self, edited: &Catalog, stored: &Catalog) -> SqlResult<()>;

    /// Records that the transaction depends on `ids`, a result of [`Catalog::list_read_ids`].
    fn record_read_ids(&self, _ids: &[Oid]) {}

    /// Stores the password of a role, or removes it. The change belongs to the transaction.
    fn save_role_password(&self, role_id: Oid, password: Option<&str>) -> SqlResult<()>;

    /// Adds a line to the audit log. `role` has run `command`, which has changed `objects`.
    fn log_definition(&self, _role: &str, _command: &str, _objects: &str) {}

    fn save_settings(&self) -> SqlResult<Rc<dyn SavedSettings>>;

    /// Returns `false` for the read-only user.
    fn is_owner(&self) -> bool;

    /// Returns whether [`prefetch_searches`](Self::prefetch_searches) is likely to find missing pages.
    fn should_prefetch(&self) -> bool {
        false
    }
    /// Blocks to fetch the pages of all `searches` together.
    fn prefetch_searches(&self, _searches: &[KeySearch]) -> SqlResult<()> {
        Ok(())
    }

    /// Sends the `message` of `RAISE` to the client with the severity `level`.
    fn send_raised(&self, level: RaiseLevel, message: SqlError);
    /// Returns the bytes of the table or index `relation_id`, or of the database if that is `None`.
    fn measure_size(&self, relation_id: Option<Oid>) -> SqlResult<i64>;

    /// Returns the approximate time, for the planner. Unlike the other times, it freezes no snapshot.
    fn estimate_time(&self) -> Timestamp;

    /// Returns counters that never decrease during a statement, for `EXPLAIN (BUFFERS)`.
    fn count_page_reads(&self) -> PageReads {
        PageReads::default()
    }

    /// Returns whether `session_replication_role` switches off triggers and foreign keys.
    fn is_replica_session(&self) -> bool {
        false
    }

    fn get_plan_options(&self) -> PlanOptions {
        PlanOptions::default()
    }
}

/// A copy of all settings of a session, with both their session and their `SET LOCAL` values.
pub trait SavedSettings {
    /// Returns the memory that the copy keeps once the session has changed a setting.
    fn measure_bytes(&self) -> usize;
    /// Undoes all later changes, like a rollback to a savepoint.
    fn roll_back(&self);
    /// Undoes all later changes of discarded work, which leaves no custom setting behind.
    fn restore(&self);
    /// Ends a function's `SET` clause for the lowercase setting `name`. As in PostgreSQL, a later
    /// `SET` without `LOCAL` outlasts the clause.
    fn end_clause(&self, name: &str) -> SqlResult<()>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PageReads {
    pub cached_count: u64,
    pub fetched_count: u64,
}

/// Receives the result rows of a statement. It may block, and an error ends the statement.
pub trait RowSink {
    /// `row` has one value for each of [`Plan::get_columns`](crate::Plan::get_columns).
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()>;

    /// Returns the number of rows after which a query stops. A modification runs to its end.
    fn get_fetch_limit(&self) -> u64 {
        u64::MAX
    }
}

impl RowSink for Vec<Vec<Value>> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.push(row.to_vec());
        Ok(())
    }
}
