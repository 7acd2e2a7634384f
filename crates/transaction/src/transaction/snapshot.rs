//! Takes, advances and freezes the snapshot (TXN-4).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_sql_types::{Context, SqlResult};

use super::Transaction;
use crate::command::{CommittedState, RedefinedTables};
use crate::history::TableVersions;
use crate::read_set::TableReads;
use crate::validation::{ReadSelection, Validation};
use crate::{
    Command, CommandKind, RowStore, SharedAccess, Snapshot, TableId, TableSchema, Version,
};

/// A validation after each statement takes quadratic time in the number of a table's reads.
const MAX_EARLY_VALIDATION_READ_COUNT: usize = 256;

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
    /// Whether each statement needs the newest catalog, even if the snapshot cannot advance.
    pub follows_catalog: Cell<bool>,
    /// The earlier snapshots from which open commands may have read since the last advance.
    earlier_snapshots: RefCell<Vec<Rc<dyn Snapshot>>>,
    /// Whether the transaction has taken a lock. One that only reads keeps its first snapshot.
    may_advance: Cell<bool>,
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
        self.statement.has_taken_lock.set(true);
    }

    /// Follows a query, after which the snapshot moves only through validation. One that has only taken
    /// a lock leaves the choice of the snapshot to the next statement.
    pub fn fix_snapshot(&self) {
        if !self.statement.has_taken_lock.get() {
            self.definition_use.record_observation();
        }
    }

    /// Returns the committed state from which the running statement reads rows.
    pub fn get_row_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>> {
        let _access = SharedAccess::begin();
        Ok(self.get_committed_state()?.snapshot)
    }

    pub(super) fn find_committed_catalog_snapshot(&self) -> Option<Rc<dyn Snapshot>> {
        Some(self.snapshot.committed.borrow().as_ref()?.get_catalog_snapshot().clone())
    }

    /// Returns the state whose catalog the running statement must use.
    pub fn get_catalog_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>> {
        let _access = SharedAccess::begin();
        self.publish_draft(None)?;
        let draft_snapshot = self.writes.borrow().draft_snapshot.clone();
        if let Some(snapshot) =
            draft_snapshot.clone().filter(|_| self.snapshot.follows_catalog.get())
        {
            return Ok(snapshot);
        }
        // A draft lies on a later commit, whose catalog may be newer than the transaction may see.
        let committed = self.get_committed_state()?.get_catalog_snapshot().clone();
        Ok(draft_snapshot.filter(|_| !self.has_definition_after(&*committed)).unwrap_or(committed))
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

    /// Returns whether the snapshot may move at all. Validation then decides whether it does.
    fn is_snapshot_movable(&self) -> bool {
        let SnapshotState { is_frozen, has_conflict, may_advance, .. } = &self.snapshot;
        if is_frozen.get() || has_conflict.get() {
            return false;
        }
        if !self.is_serializable()
            || !(self.definition_use.is_observed() || self.has_open_command())
        {
            return true;
        }
        self.records_reads() && may_advance.get()
    }

    /// Returns whether the next statement may see a commit that happens before its start.
    pub fn can_advance_snapshot(&self, will_lock: bool) -> bool {
        self.is_snapshot_movable()
            || (will_lock && !self.is_snapshot_frozen() && !self.snapshot.has_conflict.get())
    }

    /// Returns whether a reader's open cursor may yet read a row that has changed since `committed`.
    /// A reader must not fail for that, so it then keeps its snapshot.
    fn may_outdate_cursor(&self, committed: &CommittedState) -> SqlResult<bool> {
        Ok(self.records_reads()
            && self.statement.has_earlier_command.get()
            && !self.is_writer.get()
            && self.has_changed_used_table(&*committed.snapshot)?)
    }

    /// Moves the snapshot to the newest commit, if the isolation level permits it.
    pub(super) fn advance_snapshot(&self, context: &dyn Context) -> SqlResult<()> {
        if !self.is_snapshot_movable() {
            return Ok(());
        }
        let old = self.get_committed_state()?;
        if old.snapshot.get_version() == self.storage.get_head_version() {
            return Ok(());
        }
        let head = self.open_head()?;
        if self.has_unrecorded_snapshot() && self.has_outdated_catalog() {
            return self.restart_on_newer_snapshot();
        }
        if self.may_outdate_cursor(&old)? {
            return Ok(());
        }
        if !self.validate_reads(head.get_version(), Some(&head), context)? {
            // An open cursor may yet stop before the changed row.
            self.snapshot.has_conflict.set(!self.has_open_command());
            return Ok(());
        }
        self.retain_definitions(&**old.get_catalog_snapshot())?;
        self.reads.borrow_mut().snapshot_version = head.get_version();
        self.snapshot.committed.replace(Some(CommittedState::new(head)));
        if self.records_reads() && self.has_open_command() {
            self.snapshot.earlier_snapshots.borrow_mut().push(old.snapshot);
        }
        self.close_earlier_snapshots();
        if !self.has_open_command() {
            self.reads.borrow_mut().newer_rows.clear();
            self.snapshot.outdated_table_ids.take();
        }
        Ok(())
    }

    /// Follows the validation of the reads from earlier snapshots, and drops those that no command has.
    fn close_earlier_snapshots(&self) {
        let snapshots = &mut *self.snapshot.earlier_snapshots.borrow_mut();
        snapshots.retain(|snapshot| Rc::strong_count(snapshot) > 1);
    }

    /// Returns whether all statements must see one state, although no read set can validate another.
    fn has_unrecorded_snapshot(&self) -> bool {
        self.is_serializable() && !self.records_reads()
    }

    /// Moves a writer whose snapshot precedes a schema change to the newest catalog.
    pub(super) fn advance_catalog(&self) -> SqlResult<()> {
        let committed = self.get_committed_state()?;
        let definition_version = self.manager.history.borrow().definition_version;
        if !self.snapshot.follows_catalog.get()
            || definition_version <= committed.get_catalog_snapshot().get_version()
        {
            return Ok(());
        }
        let snapshot = self.open_head()?;
        if !self.validate_definitions(&*snapshot)? {
            return Err(self.create_conflict_error());
        }
        self.retain_definitions(&**committed.get_catalog_snapshot())?;
        let table_ids =
            self.manager.history.borrow().list_redefined_tables(committed.snapshot.get_version());
        let redefined = Some(Rc::new(RedefinedTables { snapshot, table_ids }));
        self.snapshot.committed.replace(Some(CommittedState { redefined, ..committed }));
        Ok(())
    }

    /// Fails if `command` would read later rows of `table` than its snapshot has, with no validation.
    /// Only DDL on temporary objects gives such a transaction a later catalog.
    pub(super) fn check_unrecorded_read(
        &self,
        command: &Command,
        table: &TableSchema,
    ) -> SqlResult<()> {
        let snapshot_version = command.0.snapshot_version;
        if self.has_unrecorded_snapshot()
            && !table.is_temporary
            && command.0.kind != CommandKind::Definition
            && command.0.select_snapshot(table.id).get_version() > snapshot_version
        {
            return Err(self.create_conflict_error());
        }
        Ok(())
    }

    /// Follows a statement. Returns whether all that it has read from other states than the snapshot is
    /// the same there: redefined or flushed tables, and whatever an older command reads.
    pub(super) fn validate_other_states(&self, context: &dyn Context) -> SqlResult<bool> {
        if !self.records_reads() {
            return Ok(true);
        }
        let CommittedState { snapshot, redefined } = self.get_committed_state()?;
        if redefined.is_some()
            || self.writes.borrow().draft_snapshot.is_some()
            || !self.snapshot.earlier_snapshots.borrow().is_empty()
        {
            let selection = ReadSelection { is_table_selected: &|_| true, skips_suspended: true };
            if !self.validate_tables(snapshot.get_version(), None, selection, context)? {
                return Ok(false);
            }
            self.close_earlier_snapshots();
        }
        self.validate_earlier_definitions()
    }

    /// Follows a statement, and validates the tables of which it has read a later state than the snapshot,
    /// as a key check does. Once the history is trimmed, nothing else can tell what such a read has seen.
    /// A conflict is left to the commit.
    pub(super) fn validate_later_reads(&self, context: &dyn Context) -> SqlResult<()> {
        let is_due = |reads: &&TableReads| {
            let validated = reads.versions.validated.max(self.reads.borrow().snapshot_version);
            reads.versions.observed.min(self.get_table_versions(reads.table.id).any_row) > validated
                && reads.reads.len() + reads.probed_rows.len() <= MAX_EARLY_VALIDATION_READ_COUNT
        };
        let table_ids =
            Vec::from_iter(self.reads.borrow().tables.iter().filter(is_due).map(|it| it.table.id));
        for id in table_ids {
            let head = self.open_head()?;
            let is_table_selected = &|table_id| table_id == id;
            let selection = ReadSelection { is_table_selected, skips_suspended: true };
            self.validate_tables(head.get_version(), Some(&head), selection, context)?;
        }
        Ok(())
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
        let is_table_selected = &|table_id| table_ids.contains(&table_id);
        let selection = ReadSelection { is_table_selected, skips_suspended: false };
        match self.validate_tables(head.get_version(), Some(&head), selection, context)? {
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
        let selection = ReadSelection { is_table_selected: &|_| true, skips_suspended: false };
        self.validate_tables(version, state, selection, context)
    }

    fn validate_tables(
        &self,
        version: Version,
        state: Option<&Rc<dyn Snapshot>>,
        selection: ReadSelection,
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
        let find_earlier_snapshot = |version| {
            let snapshots = self.snapshot.earlier_snapshots.borrow();
            snapshots.iter().find(|snapshot| snapshot.get_version() == version).cloned()
        };
        self.reads.borrow_mut().validate_reads(&Validation {
            history: &self.manager.history,
            version,
            selection,
            open_states: &open_states,
            find_earlier_snapshot: &find_earlier_snapshot,
            context,
        })
    }
}
