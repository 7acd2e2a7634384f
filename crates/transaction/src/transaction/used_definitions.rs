//! Records what a transaction has learned from the catalog, and validates it (TXN-7).

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use celldb_sql_types::SqlResult;
use smallvec::SmallVec;

use super::Transaction;
use crate::command::CommandState;
use crate::{
    CatalogRead, Command, Definitions, RowStore, Snapshot, TableId, TableLock, UsedCode,
    UsedDefinitions,
};

/// With more reads of the system catalogs, any change of a permanent object is a conflict.
const MAX_CATALOG_READ_COUNT: usize = 1024;
/// A read that duplicates one of this many last reads is not recorded again.
const MAX_COMPARED_READ_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct DefinitionUse {
    /// Whether any result so far may depend on the snapshot.
    is_observed: Cell<bool>,
    object_ids: RefCell<SmallVec<[u32; 8]>>,
    code: Cell<UsedCode>,
    catalog_reads: RefCell<Vec<CatalogRead>>,
    /// Whether it has learned more from the catalog than `catalog_reads` can repeat.
    uses_whole_catalog: Cell<bool>,
    /// The catalog that the running statement or an open command began with, once the transaction
    /// has moved to a later one. They may still use any part of it.
    earlier_definitions: RefCell<Option<Definitions>>,
    /// The code that the running statement may use.
    statement_code: Cell<UsedCode>,
    /// The commands that have begun before the first write, and may still be open.
    reader_commands: RefCell<SmallVec<[ReaderCommand; 1]>>,
}

struct ReaderCommand {
    state: Weak<CommandState>,
    /// `None` if it may call a function, which can read any table.
    table_ids: Option<SmallVec<[TableId; 4]>>,
}

/// The state to which a restart returns a [`DefinitionUse`].
pub(super) struct DefinitionUseMark {
    is_observed: bool,
    object_count: usize,
    code: UsedCode,
    catalog_read_count: usize,
    uses_whole_catalog: bool,
    has_earlier_definitions: bool,
}

impl DefinitionUse {
    pub fn is_observed(&self) -> bool {
        self.is_observed.get()
    }

    pub fn record_observation(&self) {
        self.is_observed.set(true);
    }

    pub fn record_whole_catalog(&self) {
        self.record_observation();
        self.uses_whole_catalog.set(true);
    }

    pub fn create_mark(&self) -> DefinitionUseMark {
        DefinitionUseMark {
            is_observed: self.is_observed.get(),
            object_count: self.object_ids.borrow().len(),
            code: self.code.get(),
            catalog_read_count: self.catalog_reads.borrow().len(),
            uses_whole_catalog: self.uses_whole_catalog.get(),
            has_earlier_definitions: self.earlier_definitions.borrow().is_some(),
        }
    }

    pub fn restore_mark(&self, mark: &DefinitionUseMark, has_open_command: bool) {
        self.is_observed.set(mark.is_observed);
        self.object_ids.borrow_mut().truncate(mark.object_count);
        self.code.set(mark.code);
        self.catalog_reads.borrow_mut().truncate(mark.catalog_read_count);
        self.uses_whole_catalog.set(mark.uses_whole_catalog);
        if !mark.has_earlier_definitions && !has_open_command {
            self.earlier_definitions.take();
        }
    }
}

impl Transaction {
    /// Precedes a statement that may use `code`.
    pub fn record_used_code(&self, code: UsedCode) {
        self.definition_use.code.update(|used_code| used_code.max(code));
        self.definition_use.statement_code.set(code);
    }

    /// Records the `tables` that the new `command` can read, in case it outlives its statement.
    pub(super) fn record_reader_command(&self, command: &Command, tables: &[TableLock]) {
        if !self.records_reads() || self.is_writer.get() {
            return;
        }
        let commands = &mut *self.definition_use.reader_commands.borrow_mut();
        commands.retain(|command| command.state.strong_count() > 0);
        let table_ids = (self.definition_use.statement_code.get() < UsedCode::ViewsAndFunctions)
            .then(|| tables.iter().map(|table| table.table_id).collect());
        commands.push(ReaderCommand { state: Rc::downgrade(&command.0), table_ids });
    }

    /// Returns the tables that the open commands can read, or `None` if those are unknown.
    fn list_open_tables(&self) -> Option<Vec<TableId>> {
        let commands = self.definition_use.reader_commands.borrow();
        let open_commands = commands.iter().filter(|command| command.state.strong_count() > 0);
        let open_count: usize =
            self.command_counters.iter().map(|counter| Rc::strong_count(counter) - 1).sum();
        let table_ids = open_commands.map(|command| command.table_ids.as_deref());
        let table_ids = table_ids.collect::<Option<Vec<_>>>()?;
        (table_ids.len() == open_count).then(|| table_ids.concat())
    }

    pub(super) fn add_used_objects(&self, ids: &[u32]) {
        if ids.is_empty() {
            return;
        }
        self.definition_use.record_observation();
        if self.records_reads() {
            let used_ids = &mut *self.definition_use.object_ids.borrow_mut();
            for id in ids {
                if !used_ids.contains(id) {
                    used_ids.push(*id);
                }
            }
        }
    }

    pub(super) fn add_catalog_read(&self, create_read: &dyn Fn() -> CatalogRead) {
        self.definition_use.record_observation();
        let reads = &mut *self.definition_use.catalog_reads.borrow_mut();
        if reads.len() == MAX_CATALOG_READ_COUNT {
            self.definition_use.record_whole_catalog();
        } else if self.records_reads() {
            let read = create_read();
            let mut last_reads = reads.iter().rev().take(MAX_COMPARED_READ_COUNT);
            if !last_reads.any(|other| other.is_duplicate(&*read)) {
                reads.push(read);
            }
        }
    }

    /// Returns whether a commit after `state` has DDL, or may have changed a table that an open command
    /// can read.
    pub(super) fn has_changed_used_table(&self, state: &dyn Snapshot) -> SqlResult<bool> {
        let table_ids = self.list_open_tables().filter(|_| !self.has_definition_after(state));
        let Some(table_ids) = table_ids else { return Ok(true) };
        for id in table_ids {
            let is_changed =
                |&table_id: &u32| self.get_table_versions(table_id).any_row > state.get_version();
            if self.storage.list_partition_tree(state, id)?.iter().any(is_changed) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn has_definition_after(&self, state: &dyn Snapshot) -> bool {
        self.manager.history.borrow().definition_version > state.get_version()
    }

    /// Precedes a move from the catalog of `state` to that of the newest commit.
    pub(super) fn retain_definitions(&self, state: &dyn Snapshot) -> SqlResult<()> {
        let earlier_definitions = &self.definition_use.earlier_definitions;
        if self.records_reads()
            && self.has_definition_after(state)
            && (self.is_statement_running() || self.has_open_command())
            && earlier_definitions.borrow().is_none()
        {
            earlier_definitions.replace(self.storage.load_definitions(state)?);
        }
        Ok(())
    }

    /// Returns whether DDL up to `state` has left the meaning of the statements so far unchanged.
    pub(super) fn validate_definitions(&self, state: &dyn Snapshot) -> SqlResult<bool> {
        let Some(old_state) = self.find_committed_catalog_snapshot() else { return Ok(true) };
        if !self.records_reads()
            || !self.has_definition_after(&*old_state)
            || state.get_version() <= old_state.get_version()
        {
            return Ok(true);
        }
        let old = self.storage.load_definitions(&*old_state)?;
        let new = self.storage.load_definitions(state)?;
        Ok(old.zip(new).is_none_or(|(old, new)| self.has_equal_definitions([&old, &new])))
    }

    /// Follows a statement. Returns whether what it has used of an earlier catalog has the same
    /// meaning in the transaction's.
    pub(super) fn validate_earlier_definitions(&self) -> SqlResult<bool> {
        let earlier_definitions = &self.definition_use.earlier_definitions;
        let Some(old) = earlier_definitions.borrow().clone() else { return Ok(true) };
        let committed = self.get_committed_state()?;
        let new = self.storage.load_definitions(&**committed.get_catalog_snapshot())?;
        let is_valid = new.is_some_and(|new| self.has_equal_definitions([&old, &new]));
        if is_valid && !self.has_open_command() {
            earlier_definitions.take();
        }
        Ok(is_valid)
    }

    fn has_equal_definitions(&self, definitions: [&Definitions; 2]) -> bool {
        let DefinitionUse {
            is_observed, object_ids, code, catalog_reads, uses_whole_catalog, ..
        } = &self.definition_use;
        if !is_observed.get() && self.reads.borrow().tables.is_empty() {
            return true;
        }
        let used = UsedDefinitions {
            object_ids: object_ids.borrow().to_vec(),
            tables: self.reads.borrow().list_used_columns(),
            probed_table_ids: self.reads.borrow().probed_table_ids.iter().copied().collect(),
            code: code.get(),
            has_earlier_writes: self.is_writer.get()
                && self.first_write_version.get()
                    < self.manager.history.borrow().global_definition_version,
            catalog_reads: (!uses_whole_catalog.get()).then(|| catalog_reads.borrow().clone()),
        };
        self.host.has_equal_definitions(definitions, &used)
    }

    pub(super) fn load_newest_definitions(&self) -> SqlResult<Option<Definitions>> {
        // A transaction with DDL has excluded all other DDL since it moved to the newest catalog.
        if self.has_changed_catalog()
            || !(self.has_outdated_catalog() || self.statement.has_earlier_command.get())
        {
            return Ok(None);
        }
        let version = self.manager.history.borrow().definition_version;
        self.storage.record_dependency(version);
        self.storage.load_definitions(&*self.open_head()?)
    }
}
