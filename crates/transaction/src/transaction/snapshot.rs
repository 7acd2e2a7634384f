//! Takes, advances and freezes the snapshot (TXN-4).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_sql_types::{Context, SqlResult};

use super::Transaction;
use crate::command::{CommittedState, RedefinedTables};
use crate::history::TableVersions;
use crate::validation::Validation;
use crate::{RowStore, SharedAccess, Snapshot, TableId, UsedCode, UsedDefinitions, Version};

#[derive(Default)]
pub(super) struct SnapshotState {
    committed: RefCell<Option<CommittedState>>,
    /// The last result of [`Transaction::open_head`] in this statement.
    head: RefCell<Option<Rc<dyn Snapshot>>>,
    /// The version after which the history keeps its changes for this transaction.
    retained_version: Cell<Option<Version>>,
    pub is_frozen: Cell<bool>,
    /// Whether a read conflicts with a later commit, so that no attempt to advance can succeed.
    pub has_conflict: Cell<bool>,
    pub has_opened_cursor: Cell<bool>,
    /// Whether the transaction has taken a lock. One that only reads keeps its first snapshot.
    may_advance: Cell<bool>,
    used_code: Cell<UsedCode>,
    /// The tables in which the transaction has locked a row that has changed since the snapshot.
    outdated_table_ids: RefCell<Vec<TableId>>,
}

impl Transaction {
    /// Must precede the first sequence value, time or transaction id. Only a restart of the running
    /// statement undoes it.
    pub fn freeze_snapshot(&self) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        if self.is_serializable() && !self.is_snapshot_frozen() {
            self.get_committed_state()?;
            self.snapshot.is_frozen.set(true);
        }
        Ok(())
    }

    /// Makes `snapshot` the only state that a read-only transaction sees.
    pub fn adopt_snapshot(&self, snapshot: Rc<dyn Snapshot>) {
        self.snapshot.committed.replace(Some(CommittedState::new(snapshot)));
        self.snapshot.is_frozen.set(true);
    }

    /// Precedes a sequence value or a time, which must exceed those of the previous holders of the
    /// incremented rows. An expression without a table begins no command that would lock them.
    pub fn follow_increments(&self, context: &dyn Context) -> SqlResult<()> {
        if self.has_open_increment_command() {
            return Ok(());
        }
        self.apply_shared_increments(context)?;
        self.advance_snapshot(context)
    }

    pub fn has_shared_increments(&self) -> bool {
        self.increments.has_pending()
    }

    pub fn is_snapshot_frozen(&self) -> bool {
        self.snapshot.is_frozen.get()
    }

    /// Follows a lock, so that later commands can see what its previous holder has committed.
    pub fn allow_snapshot_advance(&self) {
        self.snapshot.may_advance.set(true);
    }

    /// Returns the state whose catalog the running statement must use.
    pub fn get_catalog_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>> {
        let _access = SharedAccess::begin();
        self.publish_draft(None)?;
        match &self.writes.borrow().draft_snapshot {
            Some(snapshot) => Ok(snapshot.clone()),
            None => Ok(self.get_committed_state()?.get_catalog_snapshot().clone()),
        }
    }

    pub(super) fn get_committed_state(&self) -> SqlResult<CommittedState> {
        if let Some(committed) = &*self.snapshot.committed.borrow() {
            return Ok(committed.clone());
        }
        if self.records_reads() && self.snapshot.retained_version.get().is_none() {
            let version = self.storage.get_head_version();
            self.manager.history.borrow_mut().add_reader(version);
            self.snapshot.retained_version.set(Some(version));
        }
        let committed = CommittedState::new(self.open_head()?);
        Ok(self.snapshot.committed.borrow_mut().insert(committed).clone())
    }

    pub(super) fn stop_retaining_history(&self) {
        if let Some(version) = self.snapshot.retained_version.take() {
            self.manager.history.borrow_mut().remove_reader(version);
        }
    }

    /// Returns the state after the newest commit.
    pub(super) fn open_head(&self) -> SqlResult<Rc<dyn Snapshot>> {
        if let Some(head) = &*self.snapshot.head.borrow()
            && head.get_version() == self.storage.get_head_version()
        {
            return Ok(head.clone());
        }
        let head = self.storage.open_snapshot()?;
        self.snapshot.head.replace(Some(head.clone()));
        Ok(head)
    }

    /// Returns the state that has the newest stored rows of `table_id`.
    pub(super) fn open_newest_state(&self, table_id: TableId) -> SqlResult<Rc<dyn Snapshot>> {
        let draft_snapshot = self.writes.borrow().find_draft_snapshot(table_id).cloned();
        draft_snapshot.map_or_else(|| self.open_head(), Ok)
    }

    /// Follows a statement, so that an idle transaction keeps no page version that it cannot need.
    pub(super) fn close_unneeded_snapshots(&self) {
        self.snapshot.head.take();
        if !self.is_serializable() {
            self.snapshot.committed.take();
        }
    }

    pub(super) fn get_table_versions(&self, table_id: TableId) -> TableVersions {
        self.manager.history.borrow().get_versions(table_id)
    }

    /// Moves the snapshot to the newest commit, if the isolation level permits it.
    pub(super) fn advance_snapshot(&self, context: &dyn Context) -> SqlResult<()> {
        let SnapshotState { committed, is_frozen, has_conflict, .. } = &self.snapshot;
        // An open command may still read the old snapshot, which only validation can reconcile.
        let is_fixed = self.is_serializable()
            && (self.snapshot.has_opened_cursor.get() || self.has_open_command())
            && !(self.records_reads() && self.snapshot.may_advance.get());
        if is_fixed
            || is_frozen.get()
            || has_conflict.get()
            || self.get_committed_state()?.snapshot.get_version() == self.storage.get_head_version()
        {
            return Ok(());
        }
        let head = self.open_head()?;
        if self.validate_reads(head.get_version(), Some(&head), context)? {
            committed.replace(Some(CommittedState::new(head)));
            if !self.has_open_command() {
                self.reads.borrow_mut().newer_rows.clear();
                self.snapshot.outdated_table_ids.take();
            }
        } else {
            // An open cursor may yet stop before the changed row.
            has_conflict.set(!self.has_open_command());
        }
        Ok(())
    }

    /// Moves a writer whose snapshot precedes a schema change to the newest catalog.
    pub(super) fn advance_catalog(&self) -> SqlResult<()> {
        let committed = self.get_committed_state()?;
        let definition_version = self.manager.history.borrow().definition_version;
        if !self.is_writer.get()
            || definition_version <= committed.get_catalog_snapshot().get_version()
        {
            return Ok(());
        }
        let snapshot = self.open_head()?;
        if !self.validate_definitions(&*snapshot)? {
            return Err(self.create_conflict_error());
        }
        let table_ids =
            self.manager.history.borrow().list_redefined_tables(committed.snapshot.get_version());
        let redefined = Some(Rc::new(RedefinedTables { snapshot, table_ids }));
        self.snapshot.committed.replace(Some(CommittedState { redefined, ..committed }));
        Ok(())
    }

    /// Follows a statement that has used `code`.
    pub fn record_used_code(&self, code: UsedCode) {
        self.snapshot.used_code.update(|used_code| used_code.max(code));
    }

    /// Returns whether DDL up to `state` has left the meaning of the earlier statements unchanged.
    fn validate_definitions(&self, state: &dyn Snapshot) -> SqlResult<bool> {
        let definition_version = self.manager.history.borrow().definition_version;
        let Some(committed) = &*self.snapshot.committed.borrow() else { return Ok(true) };
        let old_state = committed.get_catalog_snapshot();
        if !self.records_reads()
            || definition_version.min(state.get_version()) <= old_state.get_version()
        {
            return Ok(true);
        }
        let tables = self.reads.borrow().list_used_columns();
        let probed_table_ids = self.reads.borrow().probed_table_ids.iter().copied().collect();
        let used =
            UsedDefinitions { tables, probed_table_ids, code: self.snapshot.used_code.get() };
        self.storage.has_equal_definitions([&**old_state, state], &used)
    }

    /// Follows the lock of a row of `table_id` that has changed, but in no column used so far.
    pub(super) fn record_outdated_lock(&self, table_id: TableId) {
        let table_ids = &mut *self.snapshot.outdated_table_ids.borrow_mut();
        if !table_ids.contains(&table_id) {
            table_ids.push(table_id);
        }
    }

    pub(super) fn has_outdated_lock(&self) -> bool {
        !self.snapshot.outdated_table_ids.borrow().is_empty()
    }

    /// Follows a statement, and fails if it may have read the old version of a locked row.
    pub(super) fn validate_locked_rows(&self, context: &dyn Context) -> SqlResult<()> {
        if !self.has_outdated_lock() {
            return Ok(());
        }
        let (head, table_ids) =
            (self.open_head()?, self.snapshot.outdated_table_ids.borrow().clone());
        let is_selected = |table_id| table_ids.contains(&table_id);
        match self.validate_tables(head.get_version(), Some(&head), &is_selected, context)? {
            true => Ok(()),
            false => Err(self.create_conflict_error()),
        }
    }

    /// Returns whether no commit up to `version` conflicts with a read. `state` is the state at
    /// `version`, unless that is the snapshot.
    pub(super) fn validate_reads(
        &self,
        version: Version,
        state: Option<&Rc<dyn Snapshot>>,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        self.validate_tables(version, state, &|_| true, context)
    }

    fn validate_tables(
        &self,
        version: Version,
        state: Option<&Rc<dyn Snapshot>>,
        is_selected: &dyn Fn(TableId) -> bool,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        if let Some(state) = state
            && !self.validate_definitions(&**state)?
        {
            return Ok(false);
        }
        let open_states = |table_id, first_version| {
            let snapshot = self.get_committed_state()?.snapshot;
            let state = state.cloned().map_or_else(|| self.open_head(), Ok)?;
            let is_redefined = self.has_redefined_table(table_id)
                || self.get_table_versions(table_id).definition > first_version;
            Ok((!is_redefined).then_some([snapshot, state]))
        };
        let history = &self.manager.history;
        let validation = Validation { history, version, open_states: &open_states, context };
        self.reads.borrow_mut().validate_reads(&validation, is_selected)
    }
}
