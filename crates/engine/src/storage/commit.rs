//! Applies the changes of a transaction to the head, and appends the changed pages to the log.
//!
//! An attempt that waits for a page may be overtaken. It is then discarded, and the next one finds the
//! page cached. A commit that is large or has often been overtaken stops the others until it is done.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use celldb_btree::PageSource;
use celldb_protocol::PageNumber;
use celldb_sql_catalog::Catalog;
use celldb_sql_catalog::physical::{SystemTree, TreeWriter};
use celldb_sql_types::{Context, NoYieldGuard, SqlError, SqlResult, Value, sql_error};
use celldb_transaction::{Committer, Draft, FeedChanges, RowWriter, TableChanges, Version};

use super::draft::{StoredDraft, check_page_bytes, downcast_draft};
use super::{DatabaseStorage, Schema, SchemaFingerprint};
use crate::memory::MemoryCharge;
use crate::pages::{CommitPages, StagingScope};
use crate::{CommitKind, LogError, MAX_RECEIPT_RESULT_SIZE, Receipt, receipts};

/// A commit yields after this many rows, so other commits would overtake it.
const ROWS_PER_INTERRUPT_CHECK: usize = 128;
/// A commit of this many rows searches for missing pages even if no write has announced one.
const MIN_PREFETCHED_ROW_COUNT: usize = 16;
/// A commit with fewer changes and bytes than these never waits for a lagging page replica.
const MIN_BULK_CHANGE_COUNT: usize = 32;
const MIN_BULK_ROW_BYTES: usize = 16 << 10;

pub(crate) struct StorageCommitter<'a> {
    storage: &'a DatabaseStorage,
    receipt: Option<&'a Receipt>,
    /// Called directly before the append, which its error prevents. It must not block.
    confirm: &'a dyn Fn() -> SqlResult<()>,
    attempt_count: u32,
    has_prefetched_rows: bool,
    has_awaited_page_replicas: bool,
    /// An error does not apply to a commit that frees pages.
    capacity: Result<(), LogError>,
    kind: CommitKind,
    ends_transaction: bool,
    feed_changes: Option<Rc<RefCell<FeedChanges>>>,
}

impl<'a> StorageCommitter<'a> {
    pub fn new(
        storage: &'a DatabaseStorage,
        receipt: Option<&'a Receipt>,
        confirm: &'a dyn Fn() -> SqlResult<()>,
    ) -> Self {
        Self {
            storage,
            receipt,
            confirm,
            attempt_count: 0,
            has_prefetched_rows: false,
            has_awaited_page_replicas: false,
            capacity: Ok(()),
            kind: CommitKind::Ordinary,
            ends_transaction: true,
            feed_changes: None,
        }
    }

    /// Unless `kind` is ordinary, the commit may use the budget that nearly full disks have for freeing pages.
    pub fn with_kind(mut self, kind: CommitKind) -> Self {
        self.kind = kind;
        self
    }

    /// Commits only the receipt, for a transaction that has written nothing.
    pub fn commit_receipt(&mut self) -> SqlResult<()> {
        self.commit_system_change(|_| Ok(()))
    }

    /// Commits a `change` of trees that no transaction reads. It is called for each attempt, and may
    /// add a tree only under the maintenance lock.
    pub fn commit_system_change(
        &mut self,
        mut change: impl FnMut(&mut TreeWriter<CommitPages>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        loop {
            self.begin_attempt()?;
            if self.try_append(None, &mut change, &|| true)?.is_some() {
                return Ok(());
            }
        }
    }

    /// Commits the first pages of a database, while the transaction continues.
    pub(super) fn create_system_trees(mut self) -> SqlResult<()> {
        self.ends_transaction = false;
        self.commit_receipt()
    }

    fn stop_other_commits(&self) -> SqlResult<()> {
        self.storage.database.store.commit_lock.acquire(&self.storage.reader.interrupt)
    }

    /// Fetches the paths to the receipt and to the entries of `changes`, with one round trip per level and batch.
    fn prefetch_changes(&self, changes: &[TableChanges], context: &dyn Context) -> SqlResult<()> {
        let (head, schema) = self.storage.open_head()?;
        let rows = changes
            .iter()
            .flat_map(|changes| changes.rows.iter().map(|row| (&*changes.table, row)));
        let rows = Vec::from_iter(rows);
        let mut batches = rows.chunks(head.pages.get_prefetch_limit().max(1));
        for batch in [batches.next().unwrap_or_default()].into_iter().chain(batches) {
            self.storage.reader.interrupt.check()?;
            self.storage.fetch_in_rounds(&schema, |head, page_ids| {
                for (table, change) in batch {
                    // The write reports the error, unless a change of the schema has caused it.
                    page_ids.extend(
                        head.list_missing_pages(table, change, context).unwrap_or_default(),
                    );
                }
                if let Some((receipt, roots)) =
                    self.receipt.zip(receipts::find_roots(&head.directory))
                {
                    page_ids.extend(receipts::list_missing_pages(
                        &head.pages,
                        roots,
                        receipt.session,
                    ));
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Implements [`Committer::try_commit`]. `write_rows` applies the changes that follow `draft`.
    fn try_append(
        &self,
        draft: Option<&mut StoredDraft>,
        write_rows: impl FnOnce(&mut TreeWriter<CommitPages>) -> SqlResult<()>,
        is_valid: &dyn Fn() -> bool,
    ) -> SqlResult<Option<Version>> {
        let DatabaseStorage { database, reader, .. } = self.storage;
        let (head, schema) = self.storage.open_head()?;
        // The changes must not meet a version that they were not validated for.
        if !is_valid() {
            return Ok(None);
        }
        let pages = CommitPages::new(head.pages, database.engine.options.max_database_bytes);
        let (mut writer, mut new_catalog) = (TreeWriter::new(pages, head.directory), None);
        if let Some(draft) = draft {
            draft.check_base(writer.get_directory())?;
            draft.writer.get_pages().copy_to_commit(writer.get_pages_mut())?;
            writer.set_directory(draft.writer.get_directory().clone());
            if draft.has_changed_schema() {
                new_catalog = Some(self.storage.load_catalog(&draft.create_stored_snapshot())?);
            }
        } else if schema.fingerprint == SchemaFingerprint::default() {
            for tree in SystemTree::ALL {
                writer.open_system_tree(tree)?;
            }
            new_catalog = Some(schema.catalog.clone());
        }
        let tree_count = writer.get_directory().roots.count_trees();
        writer.get_pages_mut().start_size_check()?;
        write_rows(&mut writer)?;
        if writer.get_directory().roots.count_trees() != tree_count {
            new_catalog.get_or_insert_with(|| schema.catalog.clone());
        }
        let append_changes = |changes: &Rc<RefCell<FeedChanges>>| {
            let catalog = new_catalog.as_ref().unwrap_or(&schema.catalog);
            crate::feed::append_changes(&mut writer, &changes.borrow(), &database.feed, catalog)
        };
        let feed_outcome = self.feed_changes.as_ref().map_or(Ok(None), append_changes)?;
        writer.get_pages_mut().finish_size_check()?;
        self.write_receipt(&mut writer)?;
        let new_schema = new_catalog.map(|catalog| self.finish_schema(&mut writer, catalog));
        let new_schema = new_schema.transpose()?;
        if !is_valid() {
            return Ok(None);
        }
        let commit = writer.into_pages().prepare_commit(self.kind)?;

        let _guard = NoYieldGuard::begin();
        reader.interrupt.check_cancellation()?;
        (self.confirm)()?;
        if !commit.is_on_head() || !is_valid() {
            return Ok(None);
        }
        self.capacity.or_else(|error| if commit.is_freeing() { Ok(()) } else { Err(error) })?;
        let header = new_schema.as_ref().map(|(schema, extension_pages)| {
            database.header.borrow().with_schema(schema, extension_pages)
        });
        let encoded_header = header.as_ref().map(|header| header.encode_with_extensions());
        let lsn = commit.append_commit(encoded_header.as_ref(), self.ends_transaction)?;
        if let Some((header, (schema, _))) = header.zip(new_schema) {
            database.schema.replace(Some(schema));
            database.header.replace(header);
            database.header_lsn.set(lsn);
        }
        database.last_lsn.set(lsn);
        feed_outcome.into_iter().for_each(|outcome| outcome.publish(database));
        self.storage.observe_database();
        database.engine.commit_count.update(|count| count + u64::from(self.ends_transaction));
        database.start_freeing_tables();
        database.store.start_due_reclamation(&database.tenant);
        database.resume_feed_trim(&schema.directory);
        Ok(Some(lsn.0))
    }

    fn write_receipt(&self, writer: &mut TreeWriter<CommitPages>) -> SqlResult<()> {
        let Some(receipt) = self.receipt else { return Ok(()) };
        let size = receipt.result.len();
        if size > MAX_RECEIPT_RESULT_SIZE {
            let message =
                format!("receipt of {size} bytes exceeds {MAX_RECEIPT_RESULT_SIZE} bytes");
            return Err(SqlError::internal(message));
        }
        let roots = receipts::find_roots(writer.get_directory())
            .ok_or_else(|| sql_error!(DATA_CORRUPTED, "the database has no table of receipts"))?;
        let lsn = self.storage.database.log.get_next_lsn();
        receipts::write_receipt(writer.get_pages_mut(), roots, receipt, lsn)
    }

    /// Returns the schema that `writer` has produced, and the pages added for its sequences.
    fn finish_schema(
        &self,
        writer: &mut TreeWriter<CommitPages>,
        catalog: Arc<Catalog>,
    ) -> SqlResult<(Rc<Schema>, Vec<PageNumber>)> {
        let page_count = self.storage.database.header.borrow().count_missing_extensions(&catalog);
        let pages = (0..page_count).map(|_| writer.get_pages_mut().add_extension_page());
        let pages = pages.collect::<SqlResult<_>>()?;
        let schemas = &self.storage.database.engine.schemas;
        Ok((schemas.add_schema(catalog, writer.get_directory(), None), pages))
    }
}

impl Committer for StorageCommitter<'_> {
    fn begin_attempt(&mut self) -> SqlResult<()> {
        let DatabaseStorage { database, reader, .. } = self.storage;
        if self.attempt_count == 0 {
            self.storage.admit_transaction()?;
            self.capacity = reader.interrupt.wait(database.log.wait_for_capacity())?;
        } else {
            database.engine.repeated_commit_count.update(|count| count + 1);
        }
        self.attempt_count += 1;
        match self.attempt_count > database.engine.options.escalation.attempt_count {
            true => self.stop_other_commits(),
            false => database.store.commit_lock.wait_until_allowed(&reader.interrupt),
        }
    }

    fn set_feed_changes(&mut self, changes: Option<Rc<RefCell<FeedChanges>>>) {
        self.feed_changes = changes;
    }

    fn try_commit(
        &mut self,
        draft: Option<&mut dyn Draft>,
        changes: &[TableChanges],
        is_valid: &dyn Fn() -> bool,
        context: &dyn Context,
    ) -> SqlResult<Option<Version>> {
        let DatabaseStorage { database, reader, .. } = self.storage;
        let mut draft = draft.map(downcast_draft);
        if let Some(draft) = &mut draft {
            draft.writer.get_pages_mut().stage_pages(StagingScope::All)?;
        }
        let row_count: usize = changes.iter().map(|changes| changes.rows.len()).sum();
        // A transaction may have changed one row many times.
        let change_count = self.feed_changes.as_ref().map_or(0, |list| list.borrow().changes.len());
        // The wait must precede `stop_other_commits`, or it would delay the small commits too.
        if !std::mem::replace(&mut self.has_awaited_page_replicas, true)
            && self.attempt_count <= database.engine.options.escalation.attempt_count
            && (draft.is_some()
                || row_count.max(change_count) >= MIN_BULK_CHANGE_COUNT
                || count_new_row_bytes(changes) >= MIN_BULK_ROW_BYTES)
        {
            reader.interrupt.wait(database.log.wait_for_page_replicas())?;
        }
        // The first writes have announced their missing pages. A second attempt does not rely on that.
        let may_miss_rows = reader.has_announced_pages.get()
            || row_count >= MIN_PREFETCHED_ROW_COUNT
            || draft.is_some()
            || self.attempt_count > 1;
        if !self.has_prefetched_rows && database.store.is_cold() {
            self.has_prefetched_rows = may_miss_rows;
            self.prefetch_changes(if may_miss_rows { changes } else { &[] }, context)?;
        }
        if draft.is_some() || row_count.max(change_count) >= ROWS_PER_INTERRUPT_CHECK {
            self.stop_other_commits()?;
        }
        let memory = MemoryCharge::new(&database.memory);
        let mut row_changes = changes.iter().flat_map(|changes| &changes.rows);
        let has_only_deletions = row_count > 0 && row_changes.all(|row| row.new_row.is_none());
        let write_rows = |writer: &mut TreeWriter<CommitPages>| {
            if has_only_deletions {
                writer.get_pages_mut().remove_size_limit();
            }
            let (draft_bytes, mut written_count) = (writer.get_pages().get_memory_bytes(), 0_usize);
            let mut row_bytes = 0;
            for TableChanges { table, rows } in changes {
                for (index, change) in rows.iter().enumerate() {
                    // The cache may not have kept all pages of `prefetch_changes`.
                    if row_count >= ROWS_PER_INTERRUPT_CHECK
                        && index.is_multiple_of(ROWS_PER_INTERRUPT_CHECK)
                    {
                        let end = rows.len().min(index + ROWS_PER_INTERRUPT_CHECK);
                        writer.prefetch_writes(table, &rows[index..end], context)?;
                    }
                    writer.write_row(table, change, context)?;
                    let values = change.new_row.iter().flat_map(|row| row.iter());
                    row_bytes += values.map(Value::get_size).sum::<usize>();
                    let page_bytes = writer.get_pages().get_memory_bytes() - draft_bytes;
                    check_page_bytes(database, page_bytes)?;
                    // The write set has charged the rows that move to these pages.
                    memory.resize(page_bytes.saturating_sub(row_bytes))?;
                    written_count += 1;
                    if written_count.is_multiple_of(ROWS_PER_INTERRUPT_CHECK) {
                        reader.interrupt.check()?;
                    }
                }
            }
            Ok(())
        };
        self.try_append(draft, write_rows, is_valid)
    }
}

fn count_new_row_bytes(changes: &[TableChanges]) -> usize {
    let rows = changes.iter().flat_map(|changes| &changes.rows).flat_map(|change| &change.new_row);
    rows.flat_map(|row| row.iter()).map(Value::get_size).sum()
}

impl Drop for StorageCommitter<'_> {
    fn drop(&mut self) {
        self.storage.database.store.commit_lock.release(&self.storage.reader.interrupt);
    }
}
