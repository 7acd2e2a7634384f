//! A database in memory, for tests of this crate and of the executor. It runs the real
//! [`Transaction`] on sorted maps instead of pages.

mod state;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_sql_types::{Context, SqlResult, Value};

use crate::locks::{LockOwner, LockTarget, LockWaiter};
use crate::{
    Committer, Draft, Isolation, Limits, RowChange, RowId, RowWriter, SchemaChange, Snapshot,
    Storage, TableChanges, TableId, TableSchema, Transaction, TransactionHost, TransactionManager,
    TransactionOptions, Version,
};
use state::MemoryState;

/// A cloneable handle.
#[derive(Clone, Default)]
pub struct MemoryDatabase {
    manager: Rc<TransactionManager>,
    head: Rc<RefCell<Rc<MemoryState>>>,
}

impl MemoryDatabase {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn with_limits(limits: Limits) -> Self {
        Self { manager: Rc::new(TransactionManager::new(limits)), ..Self::default() }
    }

    pub fn get_manager(&self) -> &TransactionManager {
        &self.manager
    }

    /// Begins a transaction whose waits for locks time out at once, with 55P03.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        let options = TransactionOptions { isolation, is_read_only: false };
        self.begin_with_host(options, Rc::new(NonBlockingHost::default()))
    }

    pub fn begin_with_host(
        &self,
        options: TransactionOptions,
        host: Rc<dyn TransactionHost>,
    ) -> Transaction {
        Transaction::new(self.manager.clone(), Rc::new(self.clone()), host, options)
    }

    /// Returns the new version, or `None` if `transaction` has written nothing.
    pub fn commit(
        &self,
        transaction: Transaction,
        context: &dyn Context,
    ) -> SqlResult<Option<Version>> {
        transaction.commit(&mut self.clone(), context)
    }

    fn copy_head(&self) -> MemoryState {
        MemoryState::clone(&self.head.borrow())
    }
}

impl Storage for MemoryDatabase {
    fn get_head_version(&self) -> Version {
        self.head.borrow().version
    }

    fn open_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>> {
        Ok(self.head.borrow().clone())
    }

    fn get_newest_schema(&self, table_id: TableId) -> SqlResult<Arc<TableSchema>> {
        self.head.borrow().get_schema(table_id)
    }

    fn create_draft(&self) -> SqlResult<Box<dyn Draft>> {
        Ok(Box::new(MemoryDraft { database: self.clone(), state: self.copy_head() }))
    }
}

impl Committer for MemoryDatabase {
    fn try_commit(
        &mut self,
        draft: Option<&mut dyn Draft>,
        changes: &[TableChanges],
        is_valid: &dyn Fn() -> bool,
        context: &dyn Context,
    ) -> SqlResult<Option<Version>> {
        let mut state = self.copy_head();
        if let Some(draft) = draft {
            state.copy_changed_tables(MemoryState::from_snapshot(&draft.create_snapshot()?));
        }
        for TableChanges { table, rows } in changes {
            rows.iter().try_for_each(|change| state.write_row(table, change, context))?;
        }
        Ok(is_valid().then(|| {
            state.finish_commit();
            self.head.replace(Rc::new(state));
            self.get_head_version()
        }))
    }
}

struct MemoryDraft {
    database: MemoryDatabase,
    state: MemoryState,
}

impl RowWriter for MemoryDraft {
    fn write_row(
        &mut self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        self.state.write_row(table, change, context)
    }
}

impl Draft for MemoryDraft {
    fn change_schema(&mut self, change: SchemaChange<'_>, _: &dyn Context) -> SqlResult<()> {
        self.state.change_schema(change)
    }

    fn load_index_entry(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        self.state.load_index_entry(table, index_number, row_id, row, context)
    }

    fn create_snapshot(&mut self) -> SqlResult<Rc<dyn Snapshot>> {
        Ok(Rc::new(self.state.clone()))
    }

    fn restore_snapshot(&mut self, snapshot: Option<&Rc<dyn Snapshot>>) -> SqlResult<()> {
        self.state = snapshot.map(MemoryState::from_snapshot).cloned().unwrap_or_default();
        self.advance_to_head()
    }

    fn advance_to_head(&mut self) -> SqlResult<()> {
        let changed = std::mem::replace(&mut self.state, self.database.copy_head());
        self.state.copy_changed_tables(&changed);
        Ok(())
    }
}

/// The host of a transaction that no other one can run beside. Time passes only while it waits.
#[derive(Default)]
pub struct NonBlockingHost {
    owner: Rc<LockOwner>,
    time: Cell<Duration>,
}

impl LockWaiter for NonBlockingHost {
    fn get_monotonic_time(&self) -> Duration {
        self.time.get()
    }

    fn suspend_session(&self, _: &LockOwner, timeout: Duration) -> SqlResult<()> {
        self.time.update(|time| time + timeout);
        Ok(())
    }
}

impl TransactionHost for NonBlockingHost {
    fn get_lock_owner(&self) -> Rc<LockOwner> {
        self.owner.clone()
    }

    fn begin_lock_wait(&self, _: LockTarget) -> Option<Duration> {
        Some(Duration::ZERO)
    }
}
