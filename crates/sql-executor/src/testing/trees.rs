//! Stores the rows of a test database in B-trees whose pages are in memory.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_btree::MemoryPages;
use celldb_sql_catalog::Catalog;
use celldb_sql_catalog::physical::{Directory, TreeSnapshot, TreeWriter};
use celldb_sql_types::{Context, ContextSnapshot, SqlError, SqlResult, Value};
use celldb_transaction::memory::NonBlockingHost;
use celldb_transaction::{
    Committer, Draft, Isolation, RowChange, RowId, RowWriter, SchemaChange, Snapshot, Storage,
    TableChanges, TableId, TableSchema, Transaction, TransactionManager, TransactionOptions,
    Version,
};

pub(super) type PageSnapshot = TreeSnapshot<MemoryPages>;

/// The commits since a draft was created, which it applies to its own pages.
type CommitLog = RefCell<BTreeMap<Version, (Vec<TableChanges>, ContextSnapshot)>>;

pub(super) struct TreeDatabase {
    manager: Rc<TransactionManager>,
    head: RefCell<Rc<PageSnapshot>>,
    /// That of the last commit.
    catalog: RefCell<Arc<Catalog>>,
    draft_log: RefCell<Weak<CommitLog>>,
}

struct TreeDraft {
    base: Rc<PageSnapshot>,
    writer: TreeWriter<MemoryPages>,
    version: Version,
    log: Rc<CommitLog>,
}

pub(super) struct TreeCommitter<'a> {
    pub database: &'a TreeDatabase,
    pub catalog: &'a Arc<Catalog>,
}

impl TreeDatabase {
    pub fn new(pages: MemoryPages) -> SqlResult<Rc<Self>> {
        let head =
            TreeSnapshot { directory: Arc::new(Directory::load(&pages)?), pages, version: 0 };
        Ok(Rc::new(Self {
            manager: Rc::default(),
            head: Rc::new(head).into(),
            catalog: RefCell::default(),
            draft_log: RefCell::default(),
        }))
    }

    pub fn get_head(&self) -> Rc<PageSnapshot> {
        self.head.borrow().clone()
    }

    pub fn begin(self: &Rc<Self>, isolation: Isolation) -> Transaction {
        let options = TransactionOptions { isolation, is_read_only: false };
        Transaction::new(
            self.manager.clone(),
            self.clone(),
            Rc::new(NonBlockingHost::default()),
            options,
        )
    }
}

fn create_writer(snapshot: &PageSnapshot) -> TreeWriter<MemoryPages> {
    TreeWriter::new(snapshot.pages.clone(), snapshot.directory.clone())
}

fn copy_state(writer: &TreeWriter<MemoryPages>, version: Version) -> Rc<PageSnapshot> {
    Rc::new(TreeSnapshot {
        pages: writer.get_pages().clone(),
        directory: writer.get_directory().clone(),
        version,
    })
}

fn apply_changes(
    writer: &mut dyn RowWriter,
    changes: &[TableChanges],
    context: &dyn Context,
) -> SqlResult<()> {
    changes.iter().try_for_each(|TableChanges { table, rows }| {
        rows.iter().try_for_each(|change| writer.write_row(table, change, context))
    })
}

impl Storage for TreeDatabase {
    fn get_head_version(&self) -> Version {
        self.head.borrow().version
    }

    fn open_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>> {
        Ok(self.get_head())
    }

    fn get_newest_schema(&self, table_id: TableId) -> SqlResult<Arc<TableSchema>> {
        let catalog = self.catalog.borrow();
        crate::create_table_schema(catalog.get_table(table_id)?, &catalog)
    }

    fn create_draft(&self) -> SqlResult<Box<dyn Draft>> {
        let (base, log) = (self.get_head(), Rc::default());
        self.draft_log.replace(Rc::downgrade(&log));
        Ok(Box::new(TreeDraft { writer: create_writer(&base), version: base.version, base, log }))
    }
}

impl Committer for TreeCommitter<'_> {
    fn try_commit(
        &mut self,
        draft: Option<&mut dyn Draft>,
        changes: &[TableChanges],
        is_valid: &dyn Fn() -> bool,
        context: &dyn Context,
    ) -> SqlResult<Option<Version>> {
        if !is_valid() {
            return Ok(None);
        }
        let version = self.database.get_head_version() + 1;
        let mut writer = match draft {
            Some(draft) => {
                draft.advance_to_head()?;
                create_writer(get_pages(&*draft.create_snapshot()?)?)
            }
            None => create_writer(&self.database.get_head()),
        };
        apply_changes(&mut writer, changes, context)?;
        self.database.head.replace(copy_state(&writer, version));
        self.database.catalog.replace(self.catalog.clone());
        if let Some(log) = self.database.draft_log.borrow().upgrade() {
            log.borrow_mut().insert(version, (changes.to_vec(), context.create_snapshot()));
        }
        Ok(Some(version))
    }
}

fn get_pages(snapshot: &dyn Snapshot) -> SqlResult<&PageSnapshot> {
    (snapshot as &dyn Any)
        .downcast_ref()
        .ok_or_else(|| SqlError::internal("the snapshot belongs to another storage"))
}

impl RowWriter for TreeDraft {
    fn write_row(
        &mut self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        self.writer.write_row(table, change, context)
    }
}

impl Draft for TreeDraft {
    fn change_schema(&mut self, change: SchemaChange<'_>, context: &dyn Context) -> SqlResult<()> {
        self.writer.change_schema(change, context)
    }

    fn load_index_entry(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        self.writer.load_index_entry(table, index_number, row_id, row, context)
    }

    fn create_snapshot(&mut self) -> SqlResult<Rc<dyn Snapshot>> {
        Ok(copy_state(&self.writer, self.version))
    }

    fn restore_snapshot(&mut self, snapshot: Option<&Rc<dyn Snapshot>>) -> SqlResult<()> {
        let snapshot = snapshot.map_or(Ok(&*self.base), |snapshot| get_pages(&**snapshot))?;
        (self.writer, self.version) = (create_writer(snapshot), snapshot.version);
        self.advance_to_head()
    }

    fn advance_to_head(&mut self) -> SqlResult<()> {
        for (&version, (changes, context)) in self.log.borrow().range(self.version + 1..) {
            // A commit does not reach the indexes that the draft has added.
            let mut writer =
                TreeWriter::new(self.writer.get_pages().clone(), self.base.directory.clone());
            apply_changes(&mut writer, changes, context)?;
            self.writer = TreeWriter::new(writer.into_pages(), self.writer.get_directory().clone());
            self.version = version;
        }
        Ok(())
    }
}
