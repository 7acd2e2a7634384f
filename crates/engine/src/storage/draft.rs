//! The uncommitted trees of DDL or of a large transaction.

use std::any::Any;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_catalog::physical::{Directory, TreeWriter};
use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_types::{Context, SqlError, SqlResult, Value, sql_error};
use celldb_transaction::{
    CapturedChange, Draft, RowChange, RowId, RowWriter, SchemaChange, Snapshot, SpilledChanges,
    TableSchema,
};

use super::{DatabaseStorage, StoredSnapshot, downcast_snapshot};
use crate::database::DatabaseState;
use crate::memory::MemoryCharge;
use crate::pages::{DraftPages, StagingScope};
use crate::seen_lsns::SeenLsns;

pub(super) struct StoredDraft {
    database: Rc<DatabaseState>,
    seen_lsns: Rc<SeenLsns>,
    pub writer: TreeWriter<DraftPages>,
    /// The writer has this allocation for as long as it has changed neither a layout nor the catalog.
    committed_directory: Arc<Directory>,
    committed_catalog: Arc<Catalog>,
    memory: MemoryCharge,
}

pub(super) fn downcast_draft(draft: &mut dyn Draft) -> &mut StoredDraft {
    (draft as &mut dyn Any).downcast_mut().expect("the engine has created the draft")
}

/// Inserts, replaces or, without a `definition`, deletes a row of the catalog.
pub(crate) fn write_catalog_row(
    draft: &mut dyn Draft,
    id: Oid,
    definition: Option<&[u8]>,
) -> SqlResult<()> {
    let draft = downcast_draft(draft);
    if !draft.has_changed_schema() {
        draft.writer.set_directory(Arc::new(Directory::clone(&draft.committed_directory)));
    }
    draft.writer.write_catalog_row(id, definition)?;
    draft.limit_memory()
}

/// Fails if one transaction cannot hold `byte_count` bytes of changed pages.
pub(super) fn check_page_bytes(database: &DatabaseState, byte_count: usize) -> SqlResult<()> {
    let max_bytes = database.engine.options.max_transaction_bytes;
    if byte_count > max_bytes {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "the transaction changes more than {max_bytes} bytes of existing pages"
        )
        .with_hint("Split the work into several transactions."));
    }
    Ok(())
}

impl StoredDraft {
    pub fn open(storage: &DatabaseStorage) -> SqlResult<Self> {
        let (database, (head, schema)) = (storage.database.clone(), storage.open_head()?);
        let pages = DraftPages::open(head.pages, &database.engine.options)?;
        storage.observe_database();
        Ok(Self {
            memory: MemoryCharge::new(&database.memory),
            database,
            seen_lsns: storage.seen_lsns.clone(),
            writer: TreeWriter::new(pages, head.directory.clone()),
            committed_directory: head.directory,
            committed_catalog: schema.catalog.clone(),
        })
    }

    pub fn has_changed_schema(&self) -> bool {
        !Arc::ptr_eq(self.writer.get_directory(), &self.committed_directory)
    }

    /// Fails if the draft's directory would undo a change of `head_directory`, such as a new tree.
    pub fn check_base(&self, head_directory: &Directory) -> SqlResult<()> {
        (self.committed_directory.roots == head_directory.roots).then_some(()).ok_or_else(|| {
            SqlError::internal("another commit has changed the trees under the maintenance lock")
        })
    }

    pub fn create_stored_snapshot(&mut self) -> StoredSnapshot {
        let pages = self.writer.get_pages_mut().create_view();
        let directory = self.writer.get_directory().clone();
        StoredSnapshot { version: pages.get_lsn().0, pages, directory }
    }

    fn limit_memory(&mut self) -> SqlResult<()> {
        self.writer.get_pages_mut().stage_pages(StagingScope::Settled)?;
        let byte_count = self.writer.get_pages().get_memory_bytes();
        check_page_bytes(&self.database, byte_count)?;
        self.memory.resize(byte_count)
    }
}

impl RowWriter for StoredDraft {
    fn write_row(
        &mut self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        self.writer.get_pages_mut().set_size_limit_raised(change.new_row.is_none());
        let result = self.writer.write_row(table, change, context);
        self.writer.get_pages_mut().set_size_limit_raised(false);
        result.and_then(|()| self.limit_memory())
    }
}

impl Draft for StoredDraft {
    fn change_schema(&mut self, change: SchemaChange<'_>, context: &dyn Context) -> SqlResult<()> {
        self.writer.change_schema(change, context)?;
        self.limit_memory()
    }

    fn load_index_entry(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let is_unique = self.writer.load_index_entry(table, index_number, row_id, row, context)?;
        self.limit_memory().map(|()| is_unique)
    }

    fn prefetch_writes(
        &self,
        table: &TableSchema,
        changes: &[RowChange],
        context: &dyn Context,
    ) -> SqlResult<()> {
        self.writer.prefetch_writes(table, changes, context)
    }

    fn spill_changes(
        &mut self,
        spilled: Option<SpilledChanges>,
        changes: &[CapturedChange],
    ) -> SqlResult<Option<SpilledChanges>> {
        let catalog = match self.has_changed_schema() && crate::feed::has_object_names(changes) {
            true => {
                let snapshot = self.create_stored_snapshot();
                self.database.engine.schemas.catalogs.load(&snapshot)?
            }
            false => self.committed_catalog.clone(),
        };
        let spilled = crate::feed::spill_changes(&mut self.writer, spilled, changes, &catalog)?;
        self.limit_memory().map(|()| spilled)
    }

    fn create_snapshot(&mut self) -> SqlResult<Rc<dyn Snapshot>> {
        Ok(Rc::new(self.create_stored_snapshot()))
    }

    fn restore_snapshot(&mut self, snapshot: Option<&Rc<dyn Snapshot>>) -> SqlResult<()> {
        let snapshot = snapshot.map(|snapshot| downcast_snapshot(&**snapshot));
        let directory = snapshot.map_or(&self.committed_directory, |snapshot| &snapshot.directory);
        self.writer.set_directory(directory.clone());
        self.writer.get_pages_mut().restore_view(snapshot.map(|snapshot| &snapshot.pages));
        self.memory.resize(self.writer.get_pages().get_memory_bytes())
    }

    fn advance_to_head(&mut self) -> SqlResult<()> {
        self.writer.get_pages_mut().advance_to_head();
        self.seen_lsns.record_dependency(self.database.last_lsn.get());
        Ok(())
    }
}
