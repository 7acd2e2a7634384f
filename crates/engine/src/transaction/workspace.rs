//! A snapshot with a transaction's private writes on top, held in one SQLite connection.

use std::cell::{Cell, RefCell};

use celldb_protocol::Lsn;
use celldb_sql::{Host, Plan, RowSink};
use celldb_sql_types::{SqlResult, Value};

use super::TransactionContext;
use super::history::{HashingSink, Outcome, SavepointCommand};
use super::host::{RunMode, StatementHost};
use super::inputs::Inputs;
use super::row_changes::{InsertedRows, RowChange, apply_changes, capture_changes};
use crate::connection::Connection;
use crate::preemption::run_preemptible;
use crate::session::SessionState;
use crate::vfs::RowWrite;

/// The result of one run of a statement.
pub(super) struct Run {
    pub outcome: Outcome,
    pub writes: Vec<RowWrite>,
    /// The statement has locked something that changed after the snapshot.
    pub is_stale: bool,
}

pub(super) struct Workspace {
    pub connection: Box<Connection>,
    pub snapshot_lsn: Lsn,
    /// Whether a statement has changed a row or the schema, even if it was rolled back.
    pub has_changes: bool,
    /// Whether the overlay has exactly the effects of the transaction's history.
    pub is_valid: bool,
    pub inserted_rows: InsertedRows,
    /// The length of `inserted_rows` at each open savepoint.
    savepoints: Vec<usize>,
}

impl Workspace {
    /// Opens an empty workspace on the newest version.
    pub fn open(session: &SessionState) -> SqlResult<Self> {
        let connection = session.database.acquire_connection(session.interrupt.clone());
        session.observe_database();
        let connection = connection?;
        Ok(Self {
            snapshot_lsn: connection.get_view().get_snapshot_lsn(),
            connection,
            has_changes: false,
            is_valid: true,
            inserted_rows: InsertedRows::default(),
            savepoints: Vec::new(),
        })
    }

    /// Discards the overlay and moves to the newest version. The workspace is left invalid.
    pub fn reset(&mut self, session: &SessionState) -> SqlResult<()> {
        let database = &session.database;
        self.is_valid = false;
        self.connection.roll_back()?;
        self.inserted_rows = InsertedRows::default();
        self.savepoints.clear();
        self.connection
            .get_view()
            .attach(database.store.open_snapshot(), session.interrupt.clone());
        self.snapshot_lsn = database.store.get_head().lsn;
        session.observe_database();
        let schema = Some(database.header.borrow().schema);
        if self.connection.schema != schema {
            self.connection.schema = None;
            database.engine.pool.load_catalog(&mut self.connection)?;
            self.connection.schema = schema;
        }
        Ok(())
    }

    /// Calls `function` with a host. Returns its result, and whether it locked something stale.
    pub fn use_host<T>(
        &self,
        transaction: &TransactionContext,
        mode: RunMode,
        inputs: &mut Inputs,
        function: impl FnOnce(&dyn Host) -> SqlResult<T>,
    ) -> (SqlResult<T>, bool) {
        inputs.rewind();
        let host = StatementHost {
            transaction,
            mode,
            connection: &self.connection,
            inputs: RefCell::new(inputs),
            inserted_rows: &self.inserted_rows,
            snapshot_lsn: self.snapshot_lsn,
            vfs: &self.connection.vfs,
            is_stale: Cell::new(false),
            last_wait: Cell::new(None),
            new_time_zone: RefCell::default(),
        };
        host.prepare_staging();
        let result = run_preemptible(&transaction.session.interrupt, || function(&host));
        (self.connection.check_result(result), host.is_stale.get())
    }

    pub fn run_statement(
        &mut self,
        transaction: &TransactionContext,
        mode: RunMode,
        (plan, parameters): (&Plan, &[Value]),
        inputs: &mut Inputs,
        output: Option<&mut dyn RowSink>,
    ) -> SqlResult<Run> {
        if plan.is_ddl() {
            self.connection.schema = None;
        }
        let connection = &self.connection;
        if plan.writes_rows() {
            connection.begin_writing()?;
            if !transaction.locks.is_exclusive() || mode != RunMode::Original {
                connection.vfs.start_recording();
            }
        }

        let change_count = connection.sql.get_sqlite().total_changes();
        let mut sink = HashingSink::new(output, inputs.fetch_limit);
        let (result, is_stale) = self.use_host(transaction, mode, inputs, |host| {
            celldb_sql::execute(plan, &connection.sql, parameters, host, &mut sink)
        });
        self.has_changes |=
            plan.is_ddl() || connection.sql.get_sqlite().total_changes() != change_count;

        let outcome = Outcome { result, row_hash: sink.get_row_hash() };
        Ok(Run { outcome, writes: connection.vfs.stop_recording(), is_stale })
    }

    pub fn capture_changes(&mut self, writes: &[RowWrite]) -> SqlResult<Vec<RowChange>> {
        self.connection
            .use_sqlite(|sqlite| capture_changes(sqlite, writes, &mut self.inserted_rows))
    }

    pub fn apply_changes(
        &mut self,
        transaction: &TransactionContext,
        changes: &[RowChange],
    ) -> SqlResult<()> {
        self.connection.begin_writing()?;
        let mut inserted_rows = std::mem::take(&mut self.inserted_rows);
        let connection = &self.connection;
        // Index expressions call functions that need the catalog.
        let (result, _) =
            self.use_host(transaction, RunMode::Replay, &mut transaction.create_inputs(), |host| {
                connection.sql.with_context(&connection.catalog, host, || {
                    connection
                        .use_sqlite(|sqlite| apply_changes(sqlite, changes, &mut inserted_rows))
                })
            });
        self.inserted_rows = inserted_rows;
        result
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
