//! Detects the changes between the binding of a query and its first fetch.
//!
//! In PostgreSQL the query and its stable functions read the snapshot of the binding. Its volatile
//! functions, its settings and `currval` have the state at the fetch. A run here sees one state, so
//! it gives that result only if one of these two groups of inputs is unchanged.

use std::cell::RefCell;
use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_protocol::sequence_values::SequenceValues;
use celldb_sql::catalog::Oid;
use celldb_sql::{Plan, TableLock};
use celldb_sql_types::{SqlError, SqlResult};
use rustc_hash::{FxHashMap, FxHashSet};

use super::run::Run;
use super::{Isolation, Savepoint, Transaction, is_transient};

/// The tables that have changed since a point in a transaction.
#[derive(Clone)]
pub struct TableWatch {
    lsn: Lsn,
    /// By the transaction itself.
    written_ids: RefCell<FxHashSet<Oid>>,
}

/// The inputs of one query.
#[derive(Default)]
pub struct QueryReads {
    /// The tables that PostgreSQL reads on the snapshot of the binding.
    snapshot_table_ids: FxHashSet<Oid>,
    /// The tables that it reads at the fetch.
    volatile_table_ids: FxHashSet<Oid>,
    /// Each with its value after the run, which has restored the `SET` clauses of functions.
    settings: FxHashMap<String, Option<String>>,
    sequence_values: Option<SequenceValues>,
}

impl Transaction {
    pub fn watch_tables(&mut self) -> SqlResult<Rc<TableWatch>> {
        // The database remembers which tables its commits have written only while a snapshot is open.
        self.get_catalog()?;
        let lsn = self.context.session.database.store.get_head().lsn;
        let watch = Rc::new(TableWatch { lsn, written_ids: RefCell::default() });
        self.table_watches.retain(|watch| watch.strong_count() > 0);
        self.table_watches.push(Rc::downgrade(&watch));
        Ok(watch)
    }

    pub(super) fn notify_table_watches(&self, written_ids: &[Oid]) {
        for watch in self.table_watches.iter().filter_map(|watch| watch.upgrade()) {
            watch.written_ids.borrow_mut().extend(written_ids);
        }
    }

    pub fn start_recording_reads(&self) {
        self.context.query_reads.replace(Some(Box::default()));
    }

    pub fn stop_recording_reads(&self) -> QueryReads {
        let mut reads = *self.context.query_reads.take().unwrap_or_default();
        for (name, value) in &mut reads.settings {
            *value = self.context.session.context.get_setting(name);
        }
        reads
    }

    /// Releases the `savepoint` that precedes the early run of a query, and returns the error of its
    /// `result` that the first fetch must raise. Fails with an error that the query has not caused.
    pub fn finish_early_run<T>(
        &mut self,
        savepoint: Savepoint,
        result: SqlResult<T>,
    ) -> SqlResult<Option<SqlError>> {
        let error = match result {
            Ok(_) => None,
            Err(error) if is_transient(&error) => return Err(error),
            Err(error) => self.rollback_to_savepoint(savepoint).map(|()| Some(error))?,
        };
        self.release_savepoint(savepoint).map(|()| error)
    }

    /// Fails unless a run with `reads` has the rows that it would have had at the start of `watch`.
    pub fn check_snapshot_reads(&self, watch: &TableWatch, reads: &QueryReads) -> SqlResult<()> {
        let table_ids = &reads.snapshot_table_ids;
        if watch.has_written_table(table_ids) || self.has_committed_change(watch, table_ids) {
            return Err(SqlError::unsupported(
                "fetching from a portal whose query has side effects or other changed inputs, after a table that it reads has changed since its Bind,",
            )
            .with_hint("Fetch from the portal directly after the Bind."));
        }
        Ok(())
    }

    /// Returns whether a query that had `reads` at the start of `watch` must run again for its first
    /// fetch. Fails if neither run would have PostgreSQL's result.
    pub fn needs_second_run(&self, watch: &TableWatch, reads: &QueryReads) -> SqlResult<bool> {
        let session = &self.context.session;
        let has_changed_input = watch.has_written_table(&reads.volatile_table_ids)
            || (reads.settings.iter())
                .any(|(name, value)| session.context.get_setting(name) != *value)
            || (reads.sequence_values.iter())
                .any(|values| session.sequence_values.borrow().find_change(values).is_some());
        let snapshot_check = self.check_snapshot_reads(watch, reads);
        if has_changed_input {
            return snapshot_check.map(|()| true);
        }
        // As in any statement, a volatile function may miss the commits after the query's snapshot.
        Ok(snapshot_check.is_ok() && self.has_committed_change(watch, &reads.volatile_table_ids))
    }

    /// All statements of a serializable transaction see the same commits.
    fn has_committed_change(&self, watch: &TableWatch, table_ids: &FxHashSet<Oid>) -> bool {
        self.context.options.isolation == Isolation::ReadCommitted
            && table_ids.iter().any(|&id| self.context.locks.is_table_stale(id, watch.lsn))
    }
}

impl TableWatch {
    fn has_written_table(&self, table_ids: &FxHashSet<Oid>) -> bool {
        !self.written_ids.borrow().is_disjoint(table_ids)
    }
}

impl QueryReads {
    /// Returns the reads that are known before `plan` runs.
    pub fn from_plan(plan: &Plan) -> Self {
        let table_ids = plan.get_table_locks().iter().map(|table| table.table_id);
        Self { snapshot_table_ids: table_ids.collect(), ..Self::default() }
    }
}

impl Run<'_> {
    fn record_read(&self, record: impl FnOnce(&mut QueryReads)) {
        if let Some(reads) = &mut *self.transaction.query_reads.borrow_mut()
            && self.is_original()
        {
            record(reads);
        }
    }

    pub fn record_table_reads(&self, tables: &[TableLock]) {
        self.record_read(|reads| {
            let table_ids = match self.workspace.connection.sql.is_in_volatile_call() {
                true => &mut reads.volatile_table_ids,
                false => &mut reads.snapshot_table_ids,
            };
            table_ids.extend(tables.iter().map(|table| table.table_id));
        });
    }

    pub fn record_setting_read(&self, name: &str) {
        self.record_read(|reads| {
            if !reads.settings.contains_key(name) {
                reads.settings.insert(name.to_owned(), None);
            }
        });
    }

    pub fn record_sequence_value_read(&self) {
        let values = &self.transaction.session.sequence_values;
        self.record_read(|reads| reads.sequence_values = Some(values.borrow().clone()));
    }
}
