//! Creates and drops trees, and keeps the directory and its stored rows equal.

use std::sync::Arc;

use celldb_btree::{
    FIRST_PAGE, Field, Key, PageId, PageSink, clear_tree, create_tree, delete_entry, drop_tree,
    shrink_tree,
};
use celldb_sql_types::{
    Collation, Context, SqlError, SqlResult, StoredValue, Value, encode_storage, sql_error,
};
use celldb_transaction::{CarriedColumn, ColumnSchema, SchemaChange, TableId, TableSchema};

use super::declaration::{format_index, format_table};
use super::directory::TreeDescription;
use super::layout::{CarriedSlot, IndexLayout, Slot, TableLayout, Tree};
use super::{SystemTree, TreeWriter};

impl<P: PageSink> TreeWriter<P> {
    /// Returns the root of `tree`, which it creates if necessary.
    pub fn open_system_tree(&mut self, tree: SystemTree) -> SqlResult<PageId> {
        if let Some(root) = self.directory.find_system_root(tree) {
            return Ok(root);
        }
        let new_tree = self.add_tree(tree.describe_tree())?;
        Arc::make_mut(&mut self.directory).set_system_tree(tree, new_tree);
        Ok(self.directory.get_root(new_tree))
    }

    pub fn change_schema(&mut self, change: SchemaChange, context: &dyn Context) -> SqlResult<()> {
        self.appender = None;
        match change {
            SchemaChange::CreateTable(table) => self.create_table(table),
            SchemaChange::DropTable(table_id) => {
                let trees = self.list_trees(table_id)?;
                Arc::make_mut(&mut self.directory).replace_table(table_id, None);
                trees.into_iter().try_for_each(|tree| self.remove_tree(tree))
            }
            SchemaChange::ShrinkTable { table_id, page_count } => {
                self.shrink_table(table_id, page_count.get()).map(|count| page_count.set(count))
            }
            SchemaChange::TruncateTable(table_id) => (self.list_trees(table_id)?.into_iter())
                .try_for_each(|tree| clear_tree(&mut self.pages, self.directory.get_root(tree))),
            SchemaChange::AddColumn { table, value } => self.add_column(table, value, context),
            // The slot stays, and each later write of a row sets it to null.
            SchemaChange::DropColumn { .. } => Ok(()),
            SchemaChange::CreateIndex { table, index_number, carried_columns } => {
                self.create_index(table, index_number, carried_columns)
            }
            SchemaChange::UnloadIndexEntry { table, index_number, row_id, row } => {
                self.unload_index_entry(table, index_number, row_id, row, context)
            }
            SchemaChange::DropIndex { table_id, index_id } => {
                let mut layout = self.copy_layout(table_id)?;
                let index = layout.indexes.remove(layout.get_index_number(index_id)?);
                self.set_layout(table_id, layout);
                index.list_trees().try_for_each(|tree| self.remove_tree(tree))
            }
        }
    }

    fn create_table(&mut self, table: &TableSchema) -> SqlResult<()> {
        let mut slots = Vec::from_iter(table.columns.iter().map(create_slot));
        // A record needs a field, and no column has the id 0.
        if slots.is_empty() {
            slots.push(Slot {
                column_id: 0,
                collation: Collation::Binary,
                default: StoredValue::Null,
            });
        }
        let (name, row_id_slot) = (&format!("t{}", table.id), table.row_id_column);
        let declaration = Some(&*format_table(table.id, &slots, row_id_slot));
        let tree = self.add_tree(TreeDescription { name, table_name: name, declaration })?;
        let layout = TableLayout { tree, slots, row_id_slot, indexes: Vec::new() };
        match Arc::make_mut(&mut self.directory).replace_table(table.id, Some(layout)) {
            Some(_) => Err(SqlError::internal(format!("table {} already has a tree", table.id))),
            None => Ok(()),
        }
    }

    fn add_column(
        &mut self,
        table: &TableSchema,
        value: &Value,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let mut layout = self.copy_layout(table.id)?;
        let last_id = layout.slots.last().map(|slot| slot.column_id);
        let column = (table.columns.last().filter(|column| Some(column.id) > last_id))
            .ok_or_else(|| SqlError::internal(format!("table {} has no new column", table.id)))?;
        let default =
            Field::from(&encode_storage(value, column.data_type, context)?).to_owned_value()?;
        layout.slots.push(Slot { default, ..create_slot(column) });
        let (name, tree) = (&format!("t{}", table.id), layout.tree);
        let declaration = Some(&*format_table(table.id, &layout.slots, layout.row_id_slot));
        self.set_layout(table.id, layout);
        let root = self.directory.get_root(tree);
        TreeDescription { name, table_name: name, declaration }.write_row(
            &mut self.pages,
            tree,
            root,
        )
    }

    fn create_index(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        carried_columns: &[CarriedColumn],
    ) -> SqlResult<()> {
        let (index, mut layout) = (&table.indexes[index_number], self.copy_layout(table.id)?);
        if layout.get_index(index.id).is_ok() {
            return Err(SqlError::internal(format!("index {} already has a tree", index.id)));
        }
        let find_slot = |&CarriedColumn { column_index, may_be_long }| {
            let slot_index = layout.get_slot_index(table.columns[column_index].id)?;
            Ok(CarriedSlot { slot_index, may_be_long })
        };
        let carried_slots = carried_columns.iter().map(find_slot).collect::<SqlResult<Vec<_>>>()?;
        let tree = self.add_tree(TreeDescription {
            name: &format!("i{}", index.id),
            table_name: &format!("t{}", table.id),
            declaration: Some(&format_index(table, index, &layout, &carried_slots)),
        })?;
        layout.indexes.push(IndexLayout { id: index.id, tree, carried_slots, null_tree: None });
        self.set_layout(table.id, layout);
        Ok(())
    }

    fn copy_layout(&self, table_id: TableId) -> SqlResult<TableLayout> {
        Ok(TableLayout::clone(self.directory.get_table(table_id)?))
    }

    fn set_layout(&mut self, table_id: TableId, layout: TableLayout) {
        Arc::make_mut(&mut self.directory).replace_table(table_id, Some(layout));
    }

    /// Returns the part of `page_count` that it has not found.
    fn shrink_table(&mut self, table_id: TableId, mut page_count: usize) -> SqlResult<usize> {
        for tree in self.list_trees(table_id)? {
            if page_count > 0 {
                shrink_tree(&mut self.pages, self.directory.get_root(tree), &mut page_count)?;
            }
        }
        Ok(page_count)
    }

    fn list_trees(&self, table_id: TableId) -> SqlResult<Vec<Tree>> {
        Ok(self.directory.get_table(table_id)?.list_trees().collect())
    }

    fn add_tree(&mut self, description: TreeDescription) -> SqlResult<Tree> {
        let tree = self.directory.roots.get_last_tree().checked_add(1).ok_or_else(|| {
            sql_error!(PROGRAM_LIMIT_EXCEEDED, "the database has used all tree numbers")
        })?;
        let root = create_tree(&mut self.pages, description.get_kind())?;
        Arc::make_mut(&mut Arc::make_mut(&mut self.directory).roots).add_root(tree, root);
        description.write_row(&mut self.pages, tree, root).map(|()| tree)
    }

    fn remove_tree(&mut self, tree: Tree) -> SqlResult<()> {
        drop_tree(&mut self.pages, self.directory.get_root(tree))?;
        Arc::make_mut(&mut Arc::make_mut(&mut self.directory).roots).remove_root(tree);
        delete_entry(&mut self.pages, FIRST_PAGE, Key::Rowid(tree.into())).map(drop)
    }
}

fn create_slot(column: &ColumnSchema) -> Slot {
    let collation = column.data_type.get_collation();
    Slot { column_id: column.id, collation, default: StoredValue::Null }
}
