//! Frees the trees of a large partition after its `DROP` has committed.
//!
//! Freeing a tree reads all its pages, during which the `DROP` would keep the parent locked.

use std::cell::Cell;

use celldb_sql_catalog::{Object, Oid};
use celldb_sql_types::SqlResult;
use celldb_transaction::{AccessPath, KeyRange, SchemaChange};

use crate::ddl::SchemaEditor;

/// A smaller table is freed within about a millisecond.
const MIN_DISCARDED_ROW_COUNT: f64 = 10_000.0;
/// Other DDL waits for the step that is running.
const PAGES_PER_STEP: usize = 2048;

impl SchemaEditor<'_> {
    /// Frees the trees of the table `table_id`, or lists them for [`Self::free_discarded_table`].
    pub(in crate::ddl) fn drop_stored_table(&mut self, table_id: Oid) -> SqlResult<()> {
        if !self.should_discard(table_id)? {
            return self.change_schema(SchemaChange::DropTable(table_id));
        }
        let mut settings = self.catalog.get_settings().clone();
        settings.discarded_table_ids.push(table_id);
        self.edit_catalog().put_object(Object::Settings(settings));
        Ok(())
    }

    fn should_discard(&self, table_id: Oid) -> SqlResult<bool> {
        let table = self.get_table(table_id)?;
        if !table.partitioning.is_freed_later || self.catalog.is_temporary(table_id) {
            return Ok(false);
        }
        let (schema, context) = (self.describe_columns(table)?, &self.create_environment());
        let estimate =
            self.store.estimate_range(&schema, AccessPath::Table, KeyRange::ALL, context)?;
        Ok(estimate.entry_count >= MIN_DISCARDED_ROW_COUNT)
    }

    /// Implements the internal `DROP TABLE` without names, which frees a bounded part of one table.
    pub(in crate::ddl) fn free_discarded_table(&mut self) -> SqlResult<()> {
        let mut settings = self.catalog.get_settings().clone();
        let Some(table_id) = settings.discarded_table_ids.pop() else { return Ok(()) };
        let page_count = &Cell::new(PAGES_PER_STEP);
        self.change_schema(SchemaChange::ShrinkTable { table_id, page_count })?;
        if page_count.get() == 0 {
            return Ok(());
        }
        self.change_schema(SchemaChange::DropTable(table_id))?;
        self.edit_catalog().put_object(Object::Settings(settings));
        Ok(())
    }
}
