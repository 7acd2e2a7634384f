//! The entry points of [`RowStore`].

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, Value};

use super::Transaction;
use crate::{
    AccessPath, CatalogRead, Command, CommandKind, Cursor, Definitions, ExclusionCheck, Increment,
    KeyConflict, KeyRange, LockOutcome, LockedRow, NewIndex, RangeEstimate, Row, RowFilter, RowId,
    RowLockRequest, RowStore, Savepoint, ScanSpec, SchemaChange, SharedAccess, TableId, TableLock,
    TableSchema, WriteOutcome,
};

impl RowStore for Transaction {
    fn begin_command(
        &self,
        kind: CommandKind,
        tables: &[TableLock],
        context: &dyn Context,
    ) -> SqlResult<Command> {
        let _access = SharedAccess::begin();
        let command = self.start_command(kind, tables, context)?;
        self.record_reader_command(&command, tables);
        Ok(command)
    }

    fn join_command(&self, command: &Command, tables: &[TableLock]) -> SqlResult<()> {
        self.add_command_tables(command, tables)
    }

    fn records_reads(&self) -> bool {
        self.is_serializable() && !self.options.is_read_only
    }

    fn record_used_objects(&self, ids: &[u32]) {
        self.add_used_objects(ids);
    }

    fn record_catalog_read(&self, create_read: &dyn Fn() -> CatalogRead) {
        self.add_catalog_read(create_read);
    }

    fn record_failed_binding(&self) {
        self.definition_use.record_whole_catalog();
    }

    fn find_newest_definitions(&self) -> SqlResult<Option<Definitions>> {
        let _access = SharedAccess::begin();
        self.load_newest_definitions()
    }

    fn request_newer_catalog(&self) -> SqlResult<()> {
        self.restart_on_newer_catalog()
    }

    fn open_cursor(
        &self,
        command: &Command,
        scan: &Arc<ScanSpec>,
        filter: Option<Rc<dyn RowFilter>>,
    ) -> SqlResult<Cursor> {
        let _access = SharedAccess::begin();
        self.check_definition(scan.table.id, command.0.snapshot_version)?;
        self.check_unrecorded_read(command, &scan.table)?;
        self.definition_use.record_observation();
        let mut cursor = Cursor::new(command, scan, &self.dependencies)?;
        if self.records_reads() && command.0.kind != CommandKind::Definition {
            cursor.record_reads(&self.manager, &self.reads, filter);
        }
        Ok(cursor)
    }

    fn estimate_range(
        &self,
        table: &TableSchema,
        path: AccessPath,
        range: KeyRange<&[Value]>,
        context: &dyn Context,
    ) -> SqlResult<RangeEstimate> {
        let _access = SharedAccess::begin();
        self.estimate_entries(table, path, &range.encode(table, path, context)?, context)
    }

    fn peek_rows(
        &self,
        scan: &Arc<ScanSpec>,
        range: KeyRange<&[Value]>,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>> {
        self.read_first_rows(
            scan,
            &range.encode(&scan.table, scan.path, context)?,
            row_count,
            context,
        )
    }

    fn sample_rows(
        &self,
        table: &TableSchema,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>> {
        let _access = SharedAccess::begin();
        self.sample_table(table, row_count, context)
    }

    fn lock_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row_id: RowId,
        request: RowLockRequest,
        context: &dyn Context,
    ) -> SqlResult<LockOutcome> {
        let _access = SharedAccess::begin();
        self.lock_existing_row(command, table, row_id, request, context)
    }

    fn find_later_write(
        &self,
        command: &Command,
        table_id: TableId,
        row_id: RowId,
    ) -> Option<bool> {
        self.find_later_writer(command, table_id, row_id).map(|writer_id| writer_id == command.0.id)
    }

    fn record_limit_reached(&self, command: &Command, table_id: TableId) {
        if let Some(claim) = self.reads.borrow().find_claim(command.0.id, table_id) {
            claim.has_reached_limit.set(true);
        }
    }

    fn insert_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row: &Row,
        context: &dyn Context,
    ) -> SqlResult<WriteOutcome> {
        let _access = SharedAccess::begin();
        let outcome = self.write_row(command, table, None, row, context)?;
        if matches!(outcome, WriteOutcome::Written(_)) {
            self.manager.row_counter.count_row(table, |counts| &mut counts.inserted_count);
        }
        Ok(outcome)
    }

    fn update_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        old_row: &LockedRow,
        new_row: &Row,
        context: &dyn Context,
    ) -> SqlResult<WriteOutcome> {
        let _access = SharedAccess::begin();
        self.manager.row_counter.count_row(table, |counts| &mut counts.updated_count);
        self.write_row(command, table, Some(old_row), new_row, context)
    }

    fn delete_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        old_row: &LockedRow,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        self.manager.row_counter.count_row(table, |counts| &mut counts.deleted_count);
        self.remove_row(command, table, old_row, context)
    }

    fn record_partition_move(&self, table_id: TableId, old_row_id: RowId) {
        let row_move = crate::row_moves::RowMove { table_id, old_row_id, new_row_id: None };
        self.row_moves.borrow_mut().add_move(self.next_write_number.get(), row_move);
    }

    fn find_conflict(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        arbiter: AccessPath,
        row: &[Value],
        request: Option<RowLockRequest>,
        context: &dyn Context,
    ) -> SqlResult<Option<KeyConflict>> {
        let _access = SharedAccess::begin();
        self.find_key_conflict(command, table, arbiter, row, request, context)
    }

    fn check_exclusion(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        check: ExclusionCheck<'_>,
        context: &dyn Context,
    ) -> SqlResult<Option<RowId>> {
        let _access = SharedAccess::begin();
        let search_row = &|| {
            let _suspension = SharedAccess::suspend();
            (check.search_row)()
        };
        self.find_excluding_row(command, table, ExclusionCheck { search_row, ..check }, context)
    }

    fn increment_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row_id: RowId,
        increment: Rc<dyn Increment>,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let _access = SharedAccess::begin();
        self.manager.row_counter.count_row(table, |counts| &mut counts.updated_count);
        self.add_increment(command, table, row_id, increment, context)
    }

    fn capture_change(&self, change: crate::CapturedChange) {
        self.capture.add_change(change);
    }

    fn create_savepoint(&self) -> SqlResult<Savepoint> {
        let _access = SharedAccess::begin();
        self.publish_draft(None).map(|()| self.mark_savepoint())
    }

    fn roll_back_to(&self, savepoint: &Savepoint) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        self.convert_writes_to_reads(savepoint)?;
        self.undo_writes(savepoint)?;
        self.release_locks_in_batches(savepoint.lock_count);
        self.locks.release_later_locks(savepoint.lock_count);
        self.report_memory_usage()
    }

    fn lock_table(&self, lock: TableLock, should_wait: bool) -> SqlResult<bool> {
        let _access = SharedAccess::begin();
        self.lock_relation(lock, should_wait)
    }

    fn begin_definition(&self, table_locks: &[TableLock], is_temporary: bool) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        self.start_definition(table_locks, is_temporary)
    }

    fn lock_database(&self) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        self.lock_global_objects()
    }

    fn record_code_change(&self) {
        self.record_global_change();
    }

    fn change_schema(&self, change: SchemaChange<'_>, context: &dyn Context) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        if let SchemaChange::DropTable(table_id) = change {
            self.manager.row_counter.remove_table(table_id);
        }
        self.change_trees(change, context)
    }

    fn flush_all_writes(&self, context: &dyn Context) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        self.flush_tables(context)
    }

    fn build_index_concurrently(
        &self,
        index: NewIndex<'_>,
        load_entries: &dyn Fn() -> SqlResult<bool>,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let _access = SharedAccess::begin();
        let load_entries = || {
            let _suspension = SharedAccess::suspend();
            load_entries()
        };
        self.build_index(index, &load_entries, context)
    }

    fn load_index_entry(
        &self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let _access = SharedAccess::begin();
        self.modify_draft(|draft| draft.load_index_entry(table, index_number, row_id, row, context))
    }
}
