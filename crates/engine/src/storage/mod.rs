//! The stored rows of a database, as one transaction reads, drafts and commits them.

mod commit;
mod definitions;
mod draft;
mod schema;

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_btree::{PageId, PageSource};
use celldb_protocol::{Lsn, PAGE_SIZE};
use celldb_quota::Charge;
use celldb_sql_catalog::physical::{KeySearch, TreeSnapshot};
use celldb_sql_catalog::{Catalog, CatalogWriter, Oid};
use celldb_sql_executor::PageReads;
use celldb_sql_types::SqlResult;
use celldb_transaction::{Definitions, Draft, Snapshot, Storage, TableId, TableSchema, Version};
use smallvec::SmallVec;

pub(crate) use commit::StorageCommitter;
pub(crate) use definitions::{has_equal_definitions, list_permanent_changes};
use draft::StoredDraft;
pub(crate) use draft::write_catalog_row;
pub(crate) use schema::{Schema, SchemaCache, SchemaFingerprint};

use crate::database::DatabaseState;
use crate::interrupt::Interrupt;
use crate::pages::{PageReader, PageView};
use crate::seen_lsns::SeenLsns;
use crate::{ReceiptStatus, receipts};

/// Ends a prefetch whose pages are evicted as fast as they arrive.
const MAX_ROUND_TRIP_COUNT: usize = 8;

pub(crate) type StoredSnapshot = TreeSnapshot<PageView>;

pub(crate) fn downcast_snapshot(snapshot: &dyn Snapshot) -> &StoredSnapshot {
    (snapshot as &dyn Any).downcast_ref().expect("the engine has created the snapshot")
}

/// After the transaction has committed, none of its snapshots can be read.
pub(crate) struct DatabaseStorage {
    database: Rc<DatabaseState>,
    reader: Rc<PageReader>,
    seen_lsns: Rc<SeenLsns>,
    transaction_slot: OnceCell<Charge>,
    newest_snapshot: RefCell<Weak<StoredSnapshot>>,
    /// Keeps the catalog of the draft in the cache.
    saved_catalog: Cell<Option<Arc<Catalog>>>,
}

impl DatabaseStorage {
    pub fn new(
        database: Rc<DatabaseState>,
        interrupt: Rc<Interrupt>,
        seen_lsns: Rc<SeenLsns>,
    ) -> Self {
        Self {
            reader: PageReader::new(database.store.clone(), interrupt),
            database,
            seen_lsns,
            transaction_slot: OnceCell::new(),
            newest_snapshot: RefCell::default(),
            saved_catalog: Cell::default(),
        }
    }

    /// Blocks until the database accepts one more transaction. It must precede the first lock.
    pub fn admit_transaction(&self) -> SqlResult<()> {
        if self.transaction_slot.get().is_none() {
            self.database.wait_until_usable(&self.reader.interrupt)?;
            let slot = self.database.transaction_slots.charge(1)?;
            self.transaction_slot.get_or_init(|| slot);
        }
        Ok(())
    }

    /// Returns the catalog of a snapshot from this storage or from its draft.
    pub fn load_catalog(&self, snapshot: &dyn Snapshot) -> SqlResult<Arc<Catalog>> {
        let snapshot = downcast_snapshot(snapshot);
        let newest_schema = self.database.schema.borrow().clone();
        match newest_schema.filter(|schema| Arc::ptr_eq(&schema.directory, &snapshot.directory)) {
            Some(schema) => Ok(schema.catalog.clone()),
            None => self.database.engine.schemas.load_catalog(snapshot, &self.reader.interrupt),
        }
    }

    pub fn read_catalog_row(&self, snapshot: &dyn Snapshot, id: Oid) -> SqlResult<Option<Vec<u8>>> {
        celldb_sql_catalog::CatalogReader::read_catalog_row(downcast_snapshot(snapshot), id)
    }

    /// Replaces `stored` with `edited` through `writer`, which changes the draft.
    pub fn save_catalog(
        &self,
        edited: &Catalog,
        stored: &Catalog,
        writer: &dyn CatalogWriter,
    ) -> SqlResult<()> {
        let catalog = self.database.engine.schemas.catalogs.save(edited, stored, writer)?;
        self.saved_catalog.set(Some(catalog));
        Ok(())
    }

    /// Returns the bytes of a table or an index, or without `relation_id` those of the database.
    pub fn measure_size(
        &self,
        snapshot: &dyn Snapshot,
        relation_id: Option<Oid>,
    ) -> SqlResult<i64> {
        self.observe_database();
        let page_count = match relation_id {
            Some(id) => downcast_snapshot(snapshot).count_relation_pages(id)?,
            None => self.database.store.get_head().page_count as usize,
        };
        Ok((page_count * PAGE_SIZE) as i64)
    }

    pub fn get_oldest_lsn(&self) -> Lsn {
        self.reader.get_oldest_lsn()
    }

    pub fn count_page_reads(&self) -> PageReads {
        PageReads {
            cached_count: self.reader.cached_read_count.get(),
            fetched_count: self.reader.fetched_read_count.get(),
        }
    }

    /// Blocks until the pages of `searches` are cached, and with `will_commit` the roots of the receipts.
    /// It needs no admission, and does nothing if the node does not have the schema yet.
    pub fn prefetch_searches(&self, searches: &[KeySearch], will_commit: bool) -> SqlResult<()> {
        let Some(schema) = self.database.find_newest_schema() else { return Ok(()) };
        let limit = self.database.store.get_prefetch_limit();
        let mut searches: SmallVec<[_; 16]> = searches.iter().take(limit).collect();
        self.fetch_in_rounds(&schema, |head, page_ids| {
            searches.retain(|search| {
                head.find_missing_page(search).inspect(|&page_id| page_ids.push(page_id)).is_some()
            });
            let roots = receipts::find_roots(&head.directory).filter(|_| will_commit);
            let is_missing = |&root: &PageId| head.pages.find_page(root).is_none();
            page_ids.extend(roots.into_iter().flatten().filter(is_missing));
            Ok(())
        })
    }

    /// Fetches the pages that `list_missing_pages` adds to its argument, until it adds none.
    fn fetch_in_rounds(
        &self,
        schema: &Schema,
        mut list_missing_pages: impl FnMut(&StoredSnapshot, &mut Vec<PageId>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let had_announced_pages = self.reader.has_announced_pages.get();
        for _ in 0..MAX_ROUND_TRIP_COUNT {
            let (head, mut page_ids) = (schema.attach_pages(self.reader.open_head()), Vec::new());
            if self.database.header.borrow().schema == schema.fingerprint {
                list_missing_pages(&head, &mut page_ids)?;
            }
            if page_ids.is_empty() {
                self.reader.has_announced_pages.set(had_announced_pages);
                break;
            }
            page_ids.sort_unstable();
            page_ids.dedup();
            head.pages.announce_pages(&page_ids);
            page_ids.into_iter().try_for_each(|page_id| head.pages.read_page(page_id).map(drop))?;
        }
        Ok(())
    }

    /// See [`Database::find_receipt`](crate::Database::find_receipt). A refusal would turn a known
    /// outcome into an unknown one, so the limit on transactions does not apply.
    pub fn find_receipt(
        &self,
        session: u128,
        sequence: u64,
        sent_after: Lsn,
    ) -> SqlResult<ReceiptStatus> {
        self.database.wait_until_usable(&self.reader.interrupt)?;
        let (head, _) = self.open_head()?;
        receipts::find_roots(&head.directory).map_or(Ok(ReceiptStatus::NotCommitted), |roots| {
            receipts::find_receipt(&head.pages, roots, session, sequence, sent_after)
        })
    }

    /// Returns the state that another transaction has exported.
    pub fn adopt_snapshot(&self, exported: &crate::ExportedSnapshot) -> Rc<dyn Snapshot> {
        self.observe_database();
        let (pages, directory) =
            (self.reader.adopt_snapshot(&exported.pages), exported.directory.clone());
        Rc::new(StoredSnapshot { version: pages.get_lsn().0, pages, directory })
    }

    pub fn open_head(&self) -> SqlResult<(StoredSnapshot, Rc<Schema>)> {
        self.observe_database();
        self.open_tracked_head()
    }

    /// Like [`open_head`](Self::open_head), for a reader that reports the dependencies of its reads.
    fn open_tracked_head(&self) -> SqlResult<(StoredSnapshot, Rc<Schema>)> {
        self.seen_lsns.record_snapshot(self.database.last_lsn.get());
        let pages = self.reader.open_head();
        let schema = self.database.load_newest_schema(&pages, &self.reader.interrupt)?;
        Ok((schema.attach_pages(pages), schema))
    }

    fn observe_database(&self) {
        self.seen_lsns.record_dependency(self.database.last_lsn.get());
    }
}

impl Storage for DatabaseStorage {
    fn get_head_version(&self) -> Version {
        self.database.store.get_head().lsn.0
    }

    fn get_durable_version(&self) -> Version {
        self.database.log.get_committed_lsn().0
    }

    fn record_dependency(&self, version: Version) {
        self.seen_lsns.record_dependency(Lsn(version).min(self.database.last_lsn.get()));
    }

    fn open_snapshot(&self) -> SqlResult<Rc<dyn Snapshot>> {
        let newest = self.newest_snapshot.borrow().upgrade();
        if let Some(snapshot) = newest.filter(|newest| newest.version == self.get_head_version()) {
            return Ok(snapshot);
        }
        self.admit_transaction()?;
        let snapshot = Rc::new(self.open_tracked_head()?.0);
        self.newest_snapshot.replace(Rc::downgrade(&snapshot));
        Ok(snapshot)
    }

    fn get_newest_schema(&self, table_id: TableId) -> SqlResult<Arc<TableSchema>> {
        let catalog = &self.open_head()?.1.catalog;
        celldb_sql_executor::create_table_schema(catalog.get_table(table_id)?, catalog)
    }

    fn load_definitions(&self, state: &dyn Snapshot) -> SqlResult<Option<Definitions>> {
        Ok(Some(self.load_catalog(state)?))
    }

    fn list_partition_tree(
        &self,
        state: &dyn Snapshot,
        table_id: TableId,
    ) -> SqlResult<Vec<TableId>> {
        let catalog = self.load_catalog(state)?;
        let table = catalog.get_table(table_id).ok();
        let root = table.and_then(|table| catalog.list_ancestors(table).last());
        Ok(match root.filter(|root| root.is_partitioned()) {
            Some(root) => {
                let tables = catalog.list_descendants(root.id).into_iter().chain([root]);
                tables.map(|table| table.id).collect()
            }
            None => vec![table_id],
        })
    }

    fn create_draft(&self) -> SqlResult<Box<dyn Draft>> {
        self.admit_transaction()?;
        // A draft must be the only writer of the list of trees.
        if self.database.header.borrow().schema == SchemaFingerprint::default() {
            StorageCommitter::new(self, None, &|| Ok(())).create_system_trees()?;
        }
        Ok(Box::new(StoredDraft::open(self)?))
    }
}
