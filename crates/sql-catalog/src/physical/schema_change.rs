//! Creates and drops trees, and keeps the directory and its stored rows equal.

use std::sync::Arc;

use celldb_btree::{
    Cursor, Direction, FIRST_PAGE, Field, Key, PageId, PageSink, Position, clear_tree, create_tree,
    delete_entry, drop_tree,
};
use celldb_sql_types::{
    Collation, Context, SqlError, SqlResult, StoredValue, Value, encode_storage,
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
        let root = self.add_tree(tree.describe_tree())?.root;
        Arc::make_mut(&mut self.directory).system_roots[tree as usize] = Some(root);
        Ok(root)
    }

    pub fn change_schema(&mut self, change: SchemaChange, context: &dyn Context) -> SqlResult<()> {
        self.appender = None;
        match change {
            SchemaChange::CreateTable(table) => self.create_table(table),
            SchemaChange::DropTable(table_id) => {
                let trees = self.list_trees(table_id)?;
                Arc::make_mut(&mut self.directory).tables.remove(&table_id);
                trees.into_iter().try_for_each(|tree| self.remove_tree(tree))
            }
            SchemaChange::TruncateTable(table_id) => (self.list_trees(table_id)?.into_iter())
                .try_for_each(|tree| clear_tree(&mut self.pages, tree.root)),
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
                let layout = self.modify_layout(table_id)?;
                let index = layout.indexes.remove(layout.get_index_number(index_id)?);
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
        match Arc::make_mut(&mut self.directory).tables.insert(table.id, Arc::new(layout)) {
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
        let layout = self.modify_layout(table.id)?;
        let last_id = layout.slots.last().map(|slot| slot.column_id);
        let column = (table.columns.last().filter(|column| Some(column.id) > last_id))
            .ok_or_else(|| SqlError::internal(format!("table {} has no new column", table.id)))?;
        let default =
            Field::from(&encode_storage(value, column.data_type, context)?).to_owned_value()?;
        layout.slots.push(Slot { default, ..create_slot(column) });
        let (name, tree) = (&format!("t{}", table.id), layout.tree);
        let declaration = Some(&*format_table(table.id, &layout.slots, layout.row_id_slot));
        TreeDescription { name, table_name: name, declaration }.write_row(&mut self.pages, tree)
    }

    fn create_index(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        carried_columns: &[CarriedColumn],
    ) -> SqlResult<()> {
        let (index, layout) = (&table.indexes[index_number], self.directory.get_table(table.id)?);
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
            declaration: Some(&format_index(table, index, layout, &carried_slots)),
        })?;
        let layout = IndexLayout { id: index.id, tree, carried_slots, null_tree: None };
        self.modify_layout(table.id).map(|table| table.indexes.push(layout))
    }

    fn modify_layout(&mut self, table_id: TableId) -> SqlResult<&mut TableLayout> {
        Arc::make_mut(&mut self.directory).get_table_mut(table_id)
    }

    fn list_trees(&self, table_id: TableId) -> SqlResult<Vec<Tree>> {
        Ok(self.directory.get_table(table_id)?.list_trees().collect())
    }

    fn add_tree(&mut self, description: TreeDescription) -> SqlResult<Tree> {
        let mut cursor = Cursor::new(FIRST_PAGE);
        cursor.seek(&self.pages, Position::End, Direction::Backward)?;
        let last_row_id = if cursor.advance(&self.pages)? { cursor.get_rowid() } else { 0 };
        let root = create_tree(&mut self.pages, description.get_kind())?;
        let tree = Tree { root, directory_row_id: last_row_id.saturating_add(1) };
        description.write_row(&mut self.pages, tree).map(|()| tree)
    }

    fn remove_tree(&mut self, tree: Tree) -> SqlResult<()> {
        drop_tree(&mut self.pages, tree.root)?;
        delete_entry(&mut self.pages, FIRST_PAGE, Key::Rowid(tree.directory_row_id)).map(drop)
    }
}

fn create_slot(column: &ColumnSchema) -> Slot {
    let collation = column.data_type.get_collation();
    Slot { column_id: column.id, collation, default: StoredValue::Null }
}
