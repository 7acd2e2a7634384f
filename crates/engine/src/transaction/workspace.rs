//! A snapshot with a transaction's private writes on top, held in one SQLite connection.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::{CommandTag, Plan, RowSink, TableLock};
use celldb_sql_types::{SqlResult, Value};

use super::TransactionContext;
use super::history::{ReadSet, SavepointCommand};
use super::inputs::Inputs;
use super::lock_set::LockSet;
use super::ordered_values::OrderedValues;
use super::output::RunOutput;
use super::row_changes::{InsertedRows, RowChange, apply_changes, capture_changes, hash_writes};
use super::run::{FinishedRun, Run, RunFindings, RunKind};
use crate::connection::Connection;
use crate::pages::Snapshot;
use crate::preemption::run_preemptible;
use crate::session::SessionState;
use crate::vfs::RowWrite;

/// What the history needs to know of one run of a statement.
pub(super) struct StatementTrace {
    pub output_hash: u64,
    /// Empty after an original run in a pinned transaction.
    pub writes: Vec<RowWrite>,
    pub has_changes: bool,
    pub findings: RunFindings,
    pub check_count: u64,
}

impl StatementTrace {
    /// Returns `None` unless the run, on the version `lsn`, has done nothing but read.
    pub fn find_read_set(&self, lsn: Lsn) -> Option<ReadSet> {
        let RunFindings { table_ids, has_effects, .. } = &self.findings;
        (!has_effects && !self.has_changes).then(|| ReadSet { table_ids: table_ids.clone(), lsn })
    }
}

pub(super) struct Workspace {
    pub connection: Box<Connection>,
    /// In a pinned transaction, the first of its snapshots.
    snapshot_lsn: Cell<Lsn>,
    /// Whether the running READ COMMITTED statement has skipped its rebase. Its run counts only if the
    /// commits since the snapshot cannot affect it.
    pub is_outdated: bool,
    /// Whether a kept run has changed a row or the schema, even if it was rolled back.
    pub has_changes: bool,
    /// Whether the overlay has exactly the effects of the transaction's history.
    pub is_valid: bool,
    /// Whether the running statement has begun DDL.
    pub runs_definition: Cell<bool>,
    pub inserted_rows: InsertedRows,
    /// The length of `inserted_rows` at each open savepoint.
    savepoints: Vec<usize>,
    /// Those of the transaction, which must learn of each new snapshot.
    ordered_values: Rc<RefCell<OrderedValues>>,
}

impl Workspace {
    /// Opens an empty workspace on the newest version.
    pub fn open(transaction: &TransactionContext) -> SqlResult<Self> {
        let TransactionContext { session, ordered_values, .. } = transaction;
        let connection = session.database.acquire_connection(session.interrupt.clone());
        session.observe_database();
        let connection = connection?;
        let snapshot_lsn = connection.get_view().get_snapshot_lsn();
        ordered_values.borrow_mut().advance_snapshot(snapshot_lsn);
        Ok(Self {
            snapshot_lsn: Cell::new(snapshot_lsn),
            ordered_values: ordered_values.clone(),
            is_outdated: false,
            connection,
            has_changes: false,
            is_valid: true,
            runs_definition: Cell::new(false),
            inserted_rows: InsertedRows::default(),
            savepoints: Vec::new(),
        })
    }

    /// Discards the overlay and moves to the newest version. The workspace is left invalid.
    pub fn reset(&mut self, session: &SessionState) -> SqlResult<()> {
        let database = &session.database;
        self.is_valid = false;
        self.attach_head(session)?;
        self.inserted_rows = InsertedRows::default();
        self.savepoints.clear();
        let schema = Some(database.header.borrow().schema);
        if self.connection.schema != schema {
            self.connection.schema = None;
            database.engine.pool.load_catalog(&mut self.connection)?;
            self.connection.schema = schema;
        }
        Ok(())
    }

    /// Discards the overlay and its savepoints.
    fn attach_head(&self, session: &SessionState) -> SqlResult<()> {
        let store = &session.database.store;
        self.connection.roll_back()?;
        self.connection.get_view().attach(store.open_snapshot(), session.interrupt.clone());
        self.snapshot_lsn.set(store.get_head().lsn);
        self.ordered_values.borrow_mut().advance_snapshot(self.get_snapshot_lsn());
        session.observe_database();
        Ok(())
    }

    /// Moves a running block that has written nothing to the newest version. SQLite must be idle, and
    /// the schema unchanged.
    pub fn advance_reader(&self, session: &SessionState) -> SqlResult<()> {
        self.attach_head(session)?;
        self.savepoints.iter().try_for_each(|_| self.connection.create_savepoint())?;
        self.connection.begin_writing()
    }

    /// Returns whether SQLite is in the middle of a query, which depends on the current pages.
    pub fn is_scanning(&self) -> bool {
        self.connection.sql.get_sqlite().is_busy()
    }

    pub fn get_snapshot_lsn(&self) -> Lsn {
        self.snapshot_lsn.get()
    }

    /// Moves the overlay of a pinned transaction to the newest version. A running statement must have
    /// locked the pages of the tables that it is reading.
    pub fn advance(&self, session: &SessionState) -> SqlResult<()> {
        let store = &session.database.store;
        match self.connection.get_view().get_snapshot_lsn() == store.get_head().lsn {
            true => Ok(()),
            false => self.advance_to(store.open_snapshot(), session),
        }
    }

    pub fn advance_to(&self, snapshot: Rc<Snapshot>, session: &SessionState) -> SqlResult<()> {
        let locks = session.transaction_locks.borrow().upgrade();
        locks.map_or(Ok(()), |locks| locks.check_pages_held())?;
        // This drops the unchanged pages in SQLite's cache.
        self.connection.use_sqlite(rusqlite::Connection::release_memory)?;
        self.connection.get_view().replace_snapshot(snapshot);
        let lsn = self.connection.get_view().get_snapshot_lsn();
        self.ordered_values.borrow_mut().advance_snapshot(lsn);
        session.observe_database();
        Ok(())
    }

    pub fn is_on_head(&self, session: &SessionState) -> bool {
        self.get_snapshot_lsn() == session.database.store.get_head().lsn
    }

    /// Returns whether a commit since the snapshot may have changed one of `tables`.
    pub fn has_stale_table(&self, locks: &LockSet, tables: &[TableLock]) -> bool {
        tables.iter().any(|table| locks.is_table_stale(table.table_id, self.get_snapshot_lsn()))
    }

    pub fn has_newest_schema(&self, session: &SessionState) -> bool {
        self.connection.schema == Some(session.database.header.borrow().schema)
    }

    /// Calls `function` as one run. This is the only way to evaluate SQL in the workspace.
    pub fn run_function<T>(
        &self,
        transaction: &TransactionContext,
        kind: RunKind,
        plan: Option<&Plan>,
        inputs: &Inputs,
        function: impl FnOnce(&Run) -> SqlResult<T>,
    ) -> FinishedRun<T> {
        let run = Run::new(transaction, self, kind, plan, inputs);
        let result = run_preemptible(&transaction.session.interrupt, || function(&run));
        run.finish(self.connection.check_result(result))
    }

    /// `client` is `None` in a replay.
    pub fn run_statement(
        &self,
        transaction: &TransactionContext,
        kind: RunKind,
        (plan, parameters): (&Plan, &[Value]),
        inputs: &Inputs,
        client: Option<&mut dyn RowSink>,
    ) -> (FinishedRun<CommandTag>, StatementTrace) {
        let Connection { sql, vfs, .. } = &*self.connection;
        let (change_count, mut output_hash) = (sql.get_sqlite().total_changes(), 0);
        let mut findings = RunFindings::default();
        let first_check_count = transaction.session.interrupt.get_check_count();
        let count_channel_commands = || sql.get_transaction_state().count_channel_commands();
        let channel_command_count = count_channel_commands();
        if !transaction.locks.is_pinned() || client.is_none() {
            vfs.start_recording();
        }
        let run = self.run_function(transaction, kind, Some(plan), inputs, |run| {
            if run.is_original() {
                transaction.session.interrupt.check()?;
            }
            if plan.writes_rows() {
                self.connection.begin_writing()?;
            }
            let mut output = RunOutput::new(run, client.map(|client| client as _));
            let result = celldb_sql::execute(plan, sql, parameters, run, &mut output);
            output_hash = output.finish_hash();
            findings = run.findings.take();
            // A row that the statement has not found may exist on the newest version.
            let row_count = result.as_ref().ok().and_then(|tag| tag.row_count);
            if self.is_outdated && row_count < plan.find_self_locking_row_count() {
                run.mark_stale();
            }
            result
        });
        let has_changes =
            self.runs_definition.get() || sql.get_sqlite().total_changes() != change_count;
        findings.has_hidden_reads |= plan.may_hide_reads();
        findings.has_effects |=
            !plan.is_data_statement() || count_channel_commands() != channel_command_count;
        let check_count = transaction.session.interrupt.get_check_count() - first_check_count;
        let writes = vfs.stop_recording();
        (run, StatementTrace { output_hash, writes, has_changes, findings, check_count })
    }

    /// Returns a hash of the rows that a statement has just written, unless its locks and its row
    /// count determine them. `inserted_rows` must not have the statement's rows yet.
    pub fn hash_hidden_writes(&self, trace: &StatementTrace) -> SqlResult<Option<u64>> {
        if !trace.findings.has_hidden_reads || trace.writes.is_empty() {
            return Ok(None);
        }
        let hash = |sqlite: &_| hash_writes(sqlite, &trace.writes, &self.inserted_rows);
        self.connection.use_sqlite(hash).map(Some)
    }

    pub fn capture_changes(&mut self, trace: &StatementTrace) -> SqlResult<Vec<RowChange>> {
        let StatementTrace { writes, findings, .. } = trace;
        self.connection.use_sqlite(|sqlite| {
            capture_changes(sqlite, writes, &findings.row_hashes, &mut self.inserted_rows)
        })
    }

    pub fn apply_changes(
        &mut self,
        transaction: &TransactionContext,
        changes: &[RowChange],
    ) -> SqlResult<FinishedRun<()>> {
        self.connection.begin_writing()?;
        let mut inserted_rows = std::mem::take(&mut self.inserted_rows);
        let connection = &self.connection;
        // Index expressions call functions that need the catalog.
        let inputs = transaction.create_inputs();
        let run = self.run_function(transaction, RunKind::Replay, None, &inputs, |run| {
            connection.sql.with_context(&connection.catalog, run, || {
                connection
                    .use_sqlite(|sqlite| apply_changes(sqlite, changes, &mut inserted_rows))?
            })
        });
        self.inserted_rows = inserted_rows;
        Ok(run)
    }

    pub fn apply_savepoint_command(&mut self, command: &SavepointCommand) -> SqlResult<()> {
        match *command {
            SavepointCommand::Create => {
                self.connection.create_savepoint()?;
                self.savepoints.push(self.inserted_rows.len());
            }
            SavepointCommand::Release { depth } => {
                self.connection.release_savepoints(depth);
                self.savepoints.truncate(depth);
            }
            SavepointCommand::RollBack { depth } => {
                self.connection.roll_back_to_savepoint(depth)?;
                self.savepoints.truncate(depth + 1);
                self.inserted_rows.truncate(self.savepoints[depth]);
            }
        }
        Ok(())
    }
}
