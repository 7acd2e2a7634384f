//! Validates a transaction, commits it and adds it to the history (TXN-5).

use std::rc::Rc;

use celldb_sql_types::{Context, NoYieldGuard, SqlResult, count_steps};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Transaction;
use crate::change_images::ChangeImages;
use crate::command::CommittedState;
use crate::history::{CommittedChange, History};
use crate::read_set::{Read, TableReads};
use crate::write_set::{TableWrites, drop_rows};
use crate::{ColumnSet, Committer, Draft, LockMode, TableChanges, TableId, TableSchema, Version};

impl Transaction {
    /// Returns the new version, or `None` if the transaction has written nothing. Deferred checks and
    /// triggers must have run. Whatever the result, the caller must then drop the transaction.
    pub fn commit(
        &self,
        committer: &mut dyn Committer,
        context: &dyn Context,
    ) -> SqlResult<Option<Version>> {
        self.publish_draft(None)?;
        if !self.has_writes() {
            return self.validate_at_snapshot(context).map(|()| None);
        }
        let is_serialized_at_commit = self.has_observable_writes();
        if !is_serialized_at_commit {
            self.validate_at_snapshot(context)?;
        }
        self.drain_writers_for_global_change()?;
        let savepoint = self.mark_savepoint();
        let (total_count, applied_count) = self.increments.get_counts();
        loop {
            self.lock_incremented_rows(LockMode::Increment)?;
            while let Some(lock) = self.locks.find_revoked_commit_lock() {
                self.locks.request_lock(lock, true)?;
            }
            committer.begin_attempt()?;
            let head = self.open_head()?;
            let head_version = head.get_version();
            if is_serialized_at_commit
                && !self.validate_reads(head_version, Some(&head), context)?
            {
                return Err(self.create_conflict_error());
            }
            self.write_pending_increments(context)?;
            self.check_ignored_writers(context)?;
            self.check_later_searches(context)?;
            let changes = self.list_changes(context)?;
            committer.set_feed_changes(self.capture.find_list());
            let is_valid = || {
                self.storage.get_head_version() == head_version
                    && self.holds_increment_locks(total_count - applied_count)
                    && self.locks.find_revoked_commit_lock().is_none()
            };
            let mut draft = self.draft.borrow_mut();
            let draft_reference = draft.as_mut().map(|draft| &mut **draft as &mut dyn Draft);
            if is_valid()
                && let Some(version) =
                    committer.try_commit(draft_reference, &changes, &is_valid, context)?
            {
                // No transaction may see the commit before its history.
                let _guard = NoYieldGuard::begin();
                self.publish_keys(version, &changes, draft.is_some(), context);
                self.publish_commit(version);
                self.record_final_append();
                drop_rows(changes.iter().map(|changes| changes.rows.len()).sum(), changes);
                return Ok(Some(version));
            }
            drop(draft);
            self.undo_writes(&savepoint)?;
        }
    }

    /// Returns whether a commit would change the database.
    pub fn has_writes(&self) -> bool {
        let writes = self.writes.borrow();
        writes.draft_snapshot.is_some()
            || self.pinning.has_unpublished_change.get()
            || !writes.list_tables().is_empty()
            || self.capture.has_advance()
            || self.increments.has_pending()
    }

    fn has_observable_writes(&self) -> bool {
        let is_copy = self.definition.is_table_copy.get();
        let is_shared = |table: &TableSchema| {
            !(table.is_temporary || (is_copy && self.has_redefined_table(table.id)))
        };
        let mut tables = self.writes.borrow().list_tables().into_iter();
        tables.any(|writes| is_shared(&writes.borrow().table))
            || self.increments.has_pending()
            || (self.definition.has_changed_permanent_object.get() && !is_copy)
            || self.pinning.flushed_tables.borrow().values().any(|(table, _)| is_shared(table))
    }

    /// Fails if the reads of a transaction that nobody can observe have seen different states. One
    /// that has locked a changed row, or used a later catalog, must follow that commit as a writer does.
    fn validate_at_snapshot(&self, context: &dyn Context) -> SqlResult<()> {
        if self.reads.borrow().tables.is_empty() {
            return Ok(());
        }
        let CommittedState { snapshot, redefined } = self.get_committed_state()?;
        let has_later_view = self.has_outdated_lock() || redefined.is_some();
        let head = has_later_view.then(|| self.open_head()).transpose()?;
        let version = head.as_ref().unwrap_or(&snapshot).get_version();
        match self.validate_reads(version, head.as_ref(), context)? {
            true => Ok(()),
            false => Err(self.create_conflict_error()),
        }
    }

    /// Returns the final images, under the schemas of the newest commit.
    fn list_changes(&self, context: &dyn Context) -> SqlResult<Vec<TableChanges>> {
        let tables = self.writes.borrow().list_tables();
        let mut changes = Vec::with_capacity(tables.len());
        for writes in tables {
            let table_id = writes.borrow().table.id;
            self.adopt_newest_schema(table_id, context)?;
            let writes = writes.borrow();
            let mut rows = Vec::with_capacity(writes.get_row_count());
            for write in writes.list_final_writes() {
                count_steps(1)?;
                rows.extend(write.create_change());
            }
            changes.push(TableChanges { table: writes.table.clone(), rows });
        }
        Ok(changes)
    }

    /// Fails if a transaction whose rows `SKIP LOCKED` has ignored has read what this one writes. It
    /// would have to come both before and after this one.
    fn check_ignored_writers(&self, context: &dyn Context) -> SqlResult<()> {
        let (reads, write_set) = (self.reads.borrow(), self.writes.borrow());
        let mut reads_by_table = FxHashMap::<_, Vec<_>>::default();
        for table_reads in reads.ignored_writers.iter().flat_map(|reads| reads.iter()) {
            reads_by_table.entry(table_reads.table.id).or_default().push(table_reads);
        }
        for (table_id, reads) in reads_by_table {
            if write_set.find_draft_snapshot(table_id).is_some()
                || self.affects_reads(table_id, reads, |_| true, context)?
            {
                return Err(self.create_conflict_error());
            }
        }
        Ok(())
    }

    /// Returns whether a write to `table_id` conflicts with a selected one of `reads` of that table.
    fn affects_reads(
        &self,
        table_id: TableId,
        reads: Vec<&TableReads>,
        is_selected: fn(&Read) -> bool,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let Some(writes) = self.writes.borrow().find_table(table_id) else { return Ok(false) };
        let mut changes = Vec::new();
        for change in create_history_changes(&writes.borrow(), 0, Rc::default()) {
            count_steps(2)?;
            changes.push(Rc::new(change));
        }
        let mut images = ChangeImages::new(&changes);
        for table_reads in reads {
            if table_reads.is_affected_by(&mut images, is_selected, context)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails a frozen transaction that searches and writes a table, if a later commit has done so too
    /// and has missed one of its rows. A search below the transaction's own id excludes exactly the
    /// later rows, so validation finds no conflict. All partitions of a table count as that table.
    fn check_later_searches(&self, context: &dyn Context) -> SqlResult<()> {
        if !self.is_snapshot_frozen() {
            return Ok(());
        }
        let committed = self.get_committed_state()?;
        let version = committed.snapshot.get_version();
        if version == self.storage.get_head_version() {
            return Ok(());
        }
        let reads = self.reads.borrow();
        let has_search = |table: &&TableReads| table.reads.iter().any(|(_, read)| read.is_search);
        let mut checked_ids = FxHashSet::default();
        for table_id in reads.tables.iter().filter(has_search).map(|reads| reads.table.id) {
            if checked_ids.contains(&table_id) {
                continue;
            }
            let state = &**committed.get_catalog_snapshot();
            let table_ids = self.storage.list_partition_tree(state, table_id)?;
            if self.has_later_search(&table_ids, version, context)? {
                return Err(self.create_conflict_error());
            }
            checked_ids.extend(table_ids);
        }
        Ok(())
    }

    /// Returns whether a commit after `version` that has written one of `table_ids` may have searched
    /// one of them for a row that this transaction writes.
    fn has_later_search(
        &self,
        table_ids: &[TableId],
        version: Version,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let (mut has_change, mut has_unknown_change) = (false, false);
        for versions in table_ids.iter().map(|&table_id| self.get_table_versions(table_id)) {
            has_change |= versions.any_row > version;
            has_unknown_change |= versions.unknown_rows > version;
        }
        if !has_change {
            return Ok(false);
        }
        let mut reads_by_table = FxHashMap::<_, Vec<_>>::default();
        for &table_id in table_ids {
            let writes = self.writes.borrow().find_table(table_id);
            if self.pinning.flushed_tables.borrow().contains_key(&table_id)
                || (writes.is_some() && has_unknown_change)
            {
                return Ok(true);
            }
            reads_by_table.extend(writes.map(|_| (table_id, Vec::new())));
        }
        if reads_by_table.is_empty() {
            return Ok(false);
        }
        let mut writers = Vec::new();
        for &table_id in table_ids {
            let history = self.manager.history.borrow();
            let later_changes = history.list_changes(table_id, version);
            writers.extend(later_changes.map(|change| change.writer_reads.clone()));
        }
        writers.dedup_by(|left, right| Rc::ptr_eq(left, right));
        for later_reads in writers.iter().flat_map(|reads| reads.iter()) {
            reads_by_table.entry(later_reads.table.id).and_modify(|all| all.push(later_reads));
        }
        for (table_id, reads) in reads_by_table.into_iter().filter(|(_, all)| !all.is_empty()) {
            if self.affects_reads(table_id, reads, |read| read.is_search, context)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn publish_keys(
        &self,
        version: Version,
        changes: &[TableChanges],
        has_draft: bool,
        context: &dyn Context,
    ) {
        let keys = &mut *self.manager.recent_keys.borrow_mut();
        match has_draft || !self.manager.has_concurrent_transactions() {
            true => keys.add_unknown_commit(version),
            false => keys.add_commit(version, changes, self.storage.get_durable_version(), context),
        }
    }

    fn publish_commit(&self, version: Version) {
        self.stop_retaining_history();
        let history = &mut *self.manager.history.borrow_mut();
        let writer_reads = history.has_readers().then(|| {
            let tables = self.writes.borrow().list_tables();
            let write_count = tables.iter().map(|writes| writes.borrow().get_row_count()).sum();
            self.reads.borrow_mut().take_summary(write_count)
        });
        let writer_reads = writer_reads.map(Rc::new);
        for writes in self.writes.borrow().list_tables() {
            let writes = writes.borrow();
            if let Some(rows) = &mut history.changed_rows
                && rows.table_id == writes.table.id
            {
                rows.versions
                    .extend(writes.iterate_final_writes().map(|write| (write.row_id, version)));
            }
            match writer_reads.clone() {
                Some(_)
                    if !History::can_keep(
                        writes.get_row_count(),
                        self.manager.limits.history_bytes,
                    ) =>
                {
                    history.add_omitted_changes(writes.table.id, version, may_remove_key(&writes))
                }
                Some(reads) => create_history_changes(&writes, version, reads)
                    .for_each(|change| history.add_change(change)),
                None => history.add_unknown_changes(writes.table.id, version),
            }
        }
        for &table_id in self.pinning.flushed_tables.borrow().keys() {
            history.add_unknown_changes(table_id, version);
        }
        history.row_moves.append_commit(version, self.row_moves.take());
        self.publish_definitions(history, version);
        history.trim_changes(self.manager.limits.history_bytes);
    }
}

fn may_remove_key(writes: &TableWrites) -> bool {
    writes.list_writes_from(0).any(|write| write.stored_row.is_some())
}

fn create_history_changes(
    writes: &TableWrites,
    version: Version,
    writer_reads: Rc<Vec<TableReads>>,
) -> impl Iterator<Item = CommittedChange> {
    writes.iterate_final_writes().filter_map(move |write| {
        let images = write.stored_row.as_ref().zip(write.new_row.as_ref());
        Some(CommittedChange {
            version,
            table: writes.table.clone(),
            row: write.create_change()?,
            updated_columns: images.map(|(old, new)| ColumnSet::from_difference(old, new)),
            claim_time: write.claim_time,
            writer_reads: writer_reads.clone(),
            key_hashes: Default::default(),
        })
    })
}
