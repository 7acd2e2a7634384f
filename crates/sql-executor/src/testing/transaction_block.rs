//! Transaction blocks and savepoints of a test session.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_binder::SessionHost;
use celldb_sql_binder::settings::parse_timeout;
use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_parser::ast::{IsolationLevel, TransactionModes, TransactionStatement};
use celldb_sql_types::{SqlResult, Timestamp, sql_error};
use celldb_transaction::{Isolation, RowStore, Savepoint, Transaction};

use super::host::{TestHost, read_clock};
use super::timeout::run_with_timeout;
use super::trees::TreeCommitter;
use super::{Answer, TestSession};
use crate::{
    ExecutorState, Host, Segment, TransactionState, compile, create_context, execute,
    execute_segment, list_commit_statements, run_deferred_constraints,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    InBlock,
    Failed,
}

pub(super) struct Block {
    /// `Idle` for the implicit transaction of one request.
    status: TransactionStatus,
    pub transaction: Transaction,
    pub state: ExecutorState,
    pub changes: Rc<RefCell<Changes>>,
    pub start_time: Timestamp,
    pub id: OnceCell<i64>,
    savepoints: Vec<(String, Savepoint, TransactionState, Changes)>,
}

/// What a rollback undoes besides rows.
#[derive(Clone, Default)]
pub(super) struct Changes {
    pub catalog_rows: Option<Rc<BTreeMap<Oid, Vec<u8>>>>,
    /// The current settings, and those that remain after a commit.
    pub settings: [BTreeMap<String, String>; 2],
}

impl TestSession {
    pub fn get_transaction_status(&self) -> TransactionStatus {
        self.block.as_ref().map_or(TransactionStatus::Idle, |block| block.status)
    }

    /// Ends the implicit transaction after `run`, or marks a block as failed.
    pub(super) fn run_request<T>(
        &mut self,
        run: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let result = run(self);
        match (self.get_transaction_status(), &mut self.block) {
            (TransactionStatus::Idle, _) if result.is_ok() => self.commit_block()?,
            (TransactionStatus::Idle, block) => *block = None,
            (_, Some(block)) if result.is_err() => block.status = TransactionStatus::Failed,
            _ => {}
        }
        result
    }

    fn open_block(&mut self) -> &mut Block {
        self.block.get_or_insert_with(|| Block {
            status: TransactionStatus::Idle,
            transaction: self.database.rows.begin(Isolation::Serializable),
            state: ExecutorState::new(Rc::clone(&self.space)),
            changes: Rc::new(RefCell::new(Changes {
                catalog_rows: None,
                settings: [(); 2].map(|()| self.settings.clone()),
            })),
            start_time: read_clock(),
            id: OnceCell::new(),
            savepoints: Vec::new(),
        })
    }

    fn check_not_failed(&self) -> SqlResult<()> {
        if self.get_transaction_status() == TransactionStatus::Failed {
            return Err(sql_error!(IN_FAILED_SQL_TRANSACTION, "current transaction is aborted"));
        }
        Ok(())
    }

    pub(super) fn run_in_block<T>(
        &mut self,
        mut run: impl FnMut(&dyn Host, &Arc<Catalog>) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.check_not_failed()?;
        self.open_block();
        let block = self.block.as_ref().expect("the block has been opened");
        let host = &TestHost { session: self, block, statement_time: read_clock() };
        let (catalog, state) = (
            &host.load_catalog()?.with_search_path(&host.get_search_path()),
            block.state.get_transaction_state(),
        );
        block.transaction.run_statement(&create_context(catalog, host), || {
            block.state.restore_transaction_state(&state);
            let timeout =
                host.get_setting("statement_timeout").and_then(|text| parse_timeout(&text));
            run_with_timeout(timeout, || run(host, catalog))
        })
    }

    /// Runs `CALL` or `DO`, which may end transactions.
    pub(super) fn run_non_atomic_call(&mut self, text: &str) -> SqlResult<Answer> {
        let mut continuation = None;
        let plan =
            self.run_in_block(|host, catalog| host.get_plan_cache().prepare(text, &[], catalog))?;
        loop {
            let mut rows = Vec::new();
            let segment = self.run_in_block(|host, catalog| {
                let plan = if continuation.is_some() {
                    Arc::clone(&plan)
                } else {
                    plan.recompile(catalog)?
                };
                execute_segment(&plan, &[], continuation.as_deref(), host, &mut rows)
            })?;
            match segment {
                Segment::Finished(tag) => {
                    let columns = plan.returns_rows().then(|| plan.get_columns().to_vec());
                    return Ok(Answer { columns, rows, tag });
                }
                Segment::Suspended(next) if continuation.insert(next.clone()).end.is_commit => {
                    self.commit_block()?
                }
                Segment::Suspended(_) => self.block = None,
            }
        }
    }

    fn run_commit_actions(&mut self) -> SqlResult<()> {
        for statement in self.run_in_block(|_, catalog| list_commit_statements(catalog))? {
            self.run_in_block(|host, catalog| {
                execute(&*compile(&statement, &[], catalog)?, &[], host, &mut Vec::new())
            })?;
        }
        Ok(())
    }

    fn commit_block(&mut self) -> SqlResult<()> {
        self.run_commit_actions().inspect_err(|_| self.block = None)?;
        let context = self.run_in_block(|host, catalog| {
            run_deferred_constraints(catalog, host).map(|()| Arc::clone(catalog))
        });
        let (Some(block), catalog) = (self.block.take(), context?) else { return Ok(()) };
        let committer = &mut TreeCommitter { database: &self.database.rows, catalog: &catalog };
        block.transaction.commit(committer, &celldb_sql_binder::CompileContext::new(&catalog))?;
        let Changes { catalog_rows, settings: [_, settings] } = block.changes.take();
        if let Some(rows) = catalog_rows {
            self.database.catalog_rows.replace(rows);
        }
        self.settings = settings;
        Ok(())
    }

    /// Returns the command tag.
    pub(super) fn run_transaction_statement(
        &mut self,
        statement: &TransactionStatement,
    ) -> SqlResult<&'static str> {
        use TransactionStatement::*;
        if !matches!(statement, Commit { .. } | Rollback { .. } | RollbackTo(_)) {
            self.check_not_failed()?;
        }
        let block = self.open_block();
        if block.status == TransactionStatus::Idle
            && matches!(statement, Savepoint(_) | Release(_) | RollbackTo(_))
        {
            return Err(sql_error!(
                NO_ACTIVE_SQL_TRANSACTION,
                "savepoints need a transaction block"
            ));
        }
        match statement {
            Begin { modes, is_start } => {
                block.status = TransactionStatus::InBlock;
                self.set_modes(modes);
                Ok(if *is_start { "START TRANSACTION" } else { "BEGIN" })
            }
            TransactionStatement::SetSnapshot(_) => {
                Err(celldb_sql_types::SqlError::unsupported("SET TRANSACTION SNAPSHOT"))
            }
            SetModes(modes) => {
                self.set_modes(modes);
                Ok("SET")
            }
            Commit { .. } if block.status != TransactionStatus::Failed => {
                self.commit_block().map(|()| "COMMIT")
            }
            Commit { .. } | Rollback { .. } => {
                self.block = None;
                Ok("ROLLBACK")
            }
            Savepoint(name) => {
                let (state, changes) =
                    (block.state.get_transaction_state(), block.changes.borrow_mut().clone());
                block.savepoints.push((
                    name.clone(),
                    block.transaction.create_savepoint()?,
                    state,
                    changes,
                ));
                Ok("SAVEPOINT")
            }
            Release(name) => {
                block.savepoints.truncate(block.find_savepoint(name)?);
                Ok("RELEASE")
            }
            RollbackTo(name) => {
                let index = block.find_savepoint(name)?;
                block.savepoints.truncate(index + 1);
                let (_, savepoint, state, changes) = &block.savepoints[index];
                block.state.restore_transaction_state(state);
                (block.status, *block.changes.borrow_mut()) =
                    (TransactionStatus::InBlock, changes.clone());
                block.transaction.roll_back_to(savepoint).map(|()| "ROLLBACK")
            }
        }
    }

    /// An isolation level must precede the transaction's first statement.
    fn set_modes(&mut self, modes: &TransactionModes) {
        if modes.isolation_level == Some(IsolationLevel::ReadCommitted) {
            self.open_block().transaction = self.database.rows.begin(Isolation::ReadCommitted);
        }
        if let Some(is_read_only) = modes.is_read_only {
            let [settings, _] = &mut self.open_block().changes.borrow_mut().settings;
            settings.insert(
                "transaction_read_only".to_owned(),
                celldb_sql_binder::settings::format_bool(is_read_only),
            );
        }
    }
}

impl Block {
    fn find_savepoint(&self, name: &str) -> SqlResult<usize> {
        let index = self.savepoints.iter().rposition(|savepoint| savepoint.0 == name);
        index.ok_or_else(|| {
            sql_error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"{name}\" does not exist")
        })
    }
}
