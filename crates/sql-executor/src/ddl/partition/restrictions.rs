//! What other statements must lock, include or refuse because a table has partitions or is one.

use std::collections::BTreeSet;

use celldb_sql_binder::partition::get_key;
use celldb_sql_catalog::{
    Catalog, Column, ColumnDefault, Constraint, Item, Object, Oid, Relation, Table,
};
use celldb_sql_parser::ast::{AlterAction, ColumnChange, Definition, ObjectKind, PartitionAction};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transaction::{TableLock, TableLockMode};

use crate::ddl::SchemaEditor;
use crate::ddl::drop::find_dependents;

/// Adds the tables that `definition` changes through those of `locks`. Each follows its parent,
/// which is also the order in which other statements lock them.
pub(in crate::ddl) fn extend_locks(
    definition: &Definition,
    mut locks: Vec<TableLock>,
    catalog: &Catalog,
) -> Vec<TableLock> {
    let (changes_bounds, is_recursive) = match definition {
        Definition::CreateTable(table) => {
            let parent = table.partitioning.parent.as_ref();
            let parent = parent.and_then(|parent| catalog.find_relation(&parent.table));
            let mode = TableLockMode::AccessExclusive;
            locks.extend(parent.map(|parent| TableLock { table_id: parent.get_id(), mode }));
            (true, false)
        }
        Definition::Alter { actions, .. }
            if let [AlterAction::Partition(action)] = &actions[..] =>
        {
            (matches!(action, PartitionAction::DetachTable { .. }), false)
        }
        Definition::Drop(drop) => (drop.kind == ObjectKind::Table, true),
        _ => (false, true),
    };
    let mut all_locks = Vec::new();
    for lock in locks {
        let table = catalog.get_object(lock.table_id).and_then(Object::as_table);
        let mut tables = Vec::new();
        if let Some(table) = table.filter(|_| changes_bounds) {
            tables.extend(catalog.list_ancestors(table).skip(1).map(|table| table.id));
            tables.reverse();
        }
        tables.push(lock.table_id);
        if is_recursive && table.is_some_and(Table::is_partitioned) {
            tables.extend(catalog.list_descendants(lock.table_id).iter().map(|table| table.id));
        }
        all_locks.extend(tables.into_iter().map(|table_id| TableLock { table_id, ..lock }));
    }
    all_locks
}

fn has_same_type(left: &Column, right: &Column) -> bool {
    (left.data_type, left.type_modifier, left.domain_id)
        == (right.data_type, right.type_modifier, right.domain_id)
}

/// Checks that `table` has the columns of `parent` (PARTITION-1).
pub(super) fn check_attached_table(table: &Table, parent: &Table) -> SqlResult<()> {
    let (table_name, create_error) =
        (&table.name, |text| Err(sql_error!(DATATYPE_MISMATCH, "{text}")));
    if let Some(Column { name, .. }) =
        table.columns.iter().find(|own| parent.find_column(&own.name).is_none())
    {
        return create_error(format!(
            "table \"{table_name}\" contains column \"{name}\" not found in parent \"{}\"",
            parent.name
        ));
    }
    let get_generation = |column: &'_ Column| match &column.default {
        Some(ColumnDefault::Generated(stored)) => Some(stored.text.clone()),
        _ => None,
    };
    for column @ Column { name, .. } in &parent.columns {
        return create_error(match table.find_column(name) {
            None => format!("child table is missing column \"{name}\""),
            Some(own) if !has_same_type(own, column) => {
                format!("child table \"{table_name}\" has different type for column \"{name}\"")
            }
            Some(own) if column.is_not_null && !own.is_not_null => {
                format!("column \"{name}\" in child table must be marked NOT NULL")
            }
            Some(own) if get_generation(own) != get_generation(column) => {
                format!("column \"{name}\" in child table must be generated as in its parent")
            }
            Some(_) => continue,
        });
    }
    if table.columns.iter().zip(&parent.columns).any(|(own, column)| own.name != column.name) {
        let error = SqlError::unsupported(
            "a partition whose columns are in another order than its parent's",
        );
        return Err(error.with_hint("Copy its rows to a table that is created with LIKE."));
    }
    Ok(())
}

/// Refuses a statement after which the partition `table` lacks a definition of `parent`.
pub(super) fn check_inherited_definitions(
    table: &Table,
    parent: &Table,
    is_only: bool,
) -> SqlResult<()> {
    for (own, column) in table.columns.iter().zip(&parent.columns) {
        let name = &column.name;
        let problem = match own {
            _ if own.name != *name => format!("cannot rename inherited column \"{name}\""),
            _ if !has_same_type(own, column) => format!("cannot alter inherited column \"{name}\""),
            _ if own.is_not_null || !column.is_not_null => continue,
            _ if is_only => "constraint must be added to child tables too".to_owned(),
            _ => format!("column \"{name}\" is marked NOT NULL in parent table"),
        };
        return Err(sql_error!(INVALID_TABLE_DEFINITION, "{problem}"));
    }
    if let Some(check) =
        parent.checks.iter().find(|check| table.checks.iter().all(|own| own.name != check.name))
    {
        return Err(sql_error!(
            INVALID_TABLE_DEFINITION,
            "cannot rename inherited constraint \"{}\"",
            check.name
        ));
    }
    for key in &table.foreign_keys {
        if let Some(Item::ForeignKey(_, source_id)) =
            table.find_parent_item(Item::ForeignKey(table.id, key.id))
            && parent
                .foreign_keys
                .iter()
                .any(|source| source.id == source_id && source.deferral != key.deferral)
        {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot alter constraint \"{}\" on relation \"{}\"",
                key.name,
                table.name
            ));
        }
    }
    Ok(())
}

/// Refuses the definitions that the partitions of `table` could not enforce separately.
pub(super) fn check_partitioned_table(table: &Table) -> SqlResult<()> {
    let key_ids = get_key(table)?.to_index().get_column_ids();
    for index in table.indexes.iter().filter(|index| index.is_unique || index.is_deferrable_key()) {
        let has_column = |&id| index.keys.iter().any(|key| key.get_column_id() == Some(id));
        if !key_ids.as_ref().is_some_and(|ids| ids.iter().all(has_column)) {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "unique constraint on partitioned table must include all partitioning columns"
            ));
        }
    }
    if table.indexes.iter().any(|index| index.is_declared_exclusion()) {
        return Err(SqlError::unsupported("an exclusion constraint on a partitioned table"));
    }
    if table.foreign_keys.iter().any(|key| !key.is_validated) {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "cannot add NOT VALID foreign key on partitioned table \"{}\"",
            table.name
        ));
    }
    Ok(())
}

/// Refuses the `actions` that would give the partition `table` other columns or values than its parent
/// can have. A rewrite to the same type leaves no trace in the catalog.
fn check_partition_actions(table: &Table, actions: &[AlterAction]) -> SqlResult<()> {
    actions.iter().try_for_each(|action| match action {
        AlterAction::AddColumn { .. } => {
            Err(sql_error!(WRONG_OBJECT_TYPE, "cannot add column to a partition"))
        }
        AlterAction::AlterColumn { name, change: ColumnChange::SetType { .. } }
            if table.find_column(name).is_some() =>
        {
            Err(sql_error!(INVALID_TABLE_DEFINITION, "cannot alter inherited column \"{name}\""))
        }
        _ => Ok(()),
    })
}

fn is_key_column(table: &Table, name: &str) -> bool {
    let ids =
        table.partitioning.key.as_ref().map(|key| table.get_index_column_ids(&key.to_index()));
    table.find_column(name).zip(ids).is_some_and(|(column, ids)| ids.contains(&column.id))
}

fn create_key_column_error(verb: &str, table: &Table, name: &str) -> SqlError {
    sql_error!(
        INVALID_TABLE_DEFINITION,
        "cannot {verb} column \"{name}\" because it is part of the partition key of relation \"{}\"",
        table.name
    )
}

impl SchemaEditor<'_> {
    pub(in crate::ddl) fn lock_with_partitions(
        &self,
        table_id: Oid,
        mode: TableLockMode,
    ) -> SqlResult<()> {
        self.catalog
            .list_subtree_ids(table_id)
            .into_iter()
            .try_for_each(|id| self.lock_table(id, mode))
    }

    /// Precedes each statement, and refuses the forms that do not apply to a partitioned table or to a
    /// partition.
    pub(in crate::ddl) fn check_partition_restrictions(
        &self,
        definition: &Definition,
    ) -> SqlResult<()> {
        for name in definition.get_object_names() {
            let Some(Relation::Table(table) | Relation::Index(table, _)) =
                self.catalog.find_relation(name)
            else {
                continue;
            };
            if let (Definition::Alter { kind: ObjectKind::Table, actions, .. }, Some(_)) =
                (definition, table.get_parent_id())
            {
                check_partition_actions(table, actions)?;
            }
            match definition {
                _ if !table.is_partitioned() => {}
                Definition::CreateIndex(index) if index.is_concurrent => {
                    return Err(SqlError::unsupported(
                        "CREATE INDEX CONCURRENTLY on a partitioned table",
                    ));
                }
                Definition::Drop(drop) if drop.is_concurrent => {
                    return Err(SqlError::unsupported(
                        "DROP INDEX CONCURRENTLY on a partitioned table",
                    ));
                }
                Definition::Truncate { .. } if name.is_only => {
                    return Err(sql_error!(
                        WRONG_OBJECT_TYPE,
                        "cannot truncate only a partitioned table"
                    ));
                }
                Definition::Alter { actions, .. } => {
                    self.check_parent_actions(table.id, actions, name.is_only)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn check_parent_actions(
        &self,
        table_id: Oid,
        actions: &[AlterAction],
        is_only: bool,
    ) -> SqlResult<()> {
        let (table, descendants) =
            (self.get_table(table_id)?, self.catalog.list_descendants(table_id));
        for action in actions {
            match action {
                AlterAction::DropColumn { .. }
                | AlterAction::DropConstraint { .. }
                | AlterAction::AlterColumn {
                    change: ColumnChange::SetType { .. } | ColumnChange::SetNotNull(false),
                    ..
                } if is_only && !descendants.is_empty() => {
                    return Err(sql_error!(
                        INVALID_TABLE_DEFINITION,
                        "cannot apply this action to only the partitioned table when partitions exist"
                    ));
                }
                AlterAction::AlterColumn { name, change: ColumnChange::SetType { .. } } => {
                    let mut tables = [table].into_iter().chain(descendants.iter().copied());
                    if let Some(table) = tables.find(|table| is_key_column(table, name)) {
                        return Err(create_key_column_error("alter", table, name));
                    }
                    let column_id = table.find_column(name).map(|column| column.id);
                    let keys = self.catalog.get_referencing_keys(table_id).into_iter();
                    if keys
                        .flat_map(|(_, key)| &key.referenced_column_ids)
                        .any(|&id| Some(id) == column_id)
                    {
                        return Err(SqlError::unsupported(
                            "changing the type of a referenced column of a partitioned table",
                        ));
                    }
                }
                AlterAction::AddColumn { column, .. }
                    if is_only
                        && !descendants.is_empty()
                        && table.find_column(&column.name).is_none() =>
                {
                    return Err(super::inheritance::create_only_error("column"));
                }
                AlterAction::AddConstraint(constraint)
                    if matches!(
                        constraint.kind,
                        celldb_sql_parser::ast::ConstraintKind::KeyUsingIndex { .. }
                    ) =>
                {
                    return Err(SqlError::unsupported(
                        "ADD CONSTRAINT USING INDEX on a partitioned table",
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Refuses to drop `items` if a partition needs one. Adds the foreign keys that `is_cascade` drops
    /// with a partition of their referenced table.
    pub(in crate::ddl) fn extend_dropped_items(
        &self,
        mut items: Vec<Item>,
        is_cascade: bool,
    ) -> SqlResult<Vec<Item>> {
        let find_items = |items: &[Item]| {
            find_dependents(&self.catalog, items, |edge| is_cascade || edge.is_automatic)
        };
        let mut all_items = find_items(&items);
        for table in self.list_tables_without_key_type(&all_items) {
            self.send_notice(format!("drop cascades to {}", self.describe_item(table)));
            items.push(table);
            all_items.extend(find_items(&[table]));
        }
        let mut referencing_keys = BTreeSet::new();
        for &item in &all_items {
            celldb_sql_types::count_steps(4)?;
            let object = self.catalog.get_object(item.get_object_id());
            let table_id = object
                .and_then(Object::as_trigger)
                .map_or(item.get_object_id(), |trigger| trigger.table_id);
            let Some(table) = self.catalog.get_object(table_id).and_then(Object::as_table) else {
                continue;
            };
            if item == Item::Object(table_id) {
                let keys = self.catalog.get_referencing_keys(table_id).into_iter();
                let keys = keys
                    .filter(|(_, key)| !all_items.contains(&Item::Object(key.referenced_table_id)));
                referencing_keys
                    .extend(keys.map(|(table, key)| Item::ForeignKey(table.id, key.id)));
            } else if !all_items.contains(&Item::Object(table_id)) {
                self.check_droppable(item, table, &all_items)?;
            }
        }
        if let Some(&key) = referencing_keys.difference(&all_items).next().filter(|_| !is_cascade) {
            let error = sql_error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop a partition because {} depends on it",
                self.describe_item(key)
            );
            return Err(error.with_hint("Detach the partition first."));
        }
        items.extend(referencing_keys);
        Ok(items)
    }

    /// Returns the remaining tables that lose a column of their partition key, together with its type.
    fn list_tables_without_key_type(&self, all_items: &BTreeSet<Item>) -> BTreeSet<Item> {
        let find_table = |item: &Item| {
            let Item::Column(table_id, column_id) = *item else { return None };
            let table = self.catalog.get_object(table_id)?.as_table()?;
            let column = table.get_column(column_id).ok()?;
            let data_type = column.data_type.get_element_type().unwrap_or(column.data_type);
            let mut type_ids = column.domain_id.into_iter().chain([data_type.get_oid()]);
            let is_lost = is_key_column(table, &column.name)
                && type_ids.any(|id| all_items.contains(&Item::Object(id)));
            Some(Item::Object(table_id)).filter(|table| is_lost && !all_items.contains(table))
        };
        all_items.iter().filter_map(find_table).collect()
    }

    fn check_droppable(
        &self,
        item: Item,
        table: &Table,
        all_items: &BTreeSet<Item>,
    ) -> SqlResult<()> {
        if let Some(source) =
            table.find_parent_item(item).filter(|source| !all_items.contains(source))
        {
            let is_key = |constraint| matches!(constraint, Constraint::Key(index, _) if item == Item::Index(table.id, index.id));
            let description = self.describe_item(item);
            return Err(match item {
                Item::Object(_) | Item::Index(..) if !table.get_constraints().any(is_key) => {
                    sql_error!(
                        DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop {description} because {} requires it",
                        self.describe_item(source)
                    )
                }
                _ => sql_error!(INVALID_TABLE_DEFINITION, "cannot drop inherited {description}"),
            });
        }
        match item {
            Item::Column(_, id)
                if let Column { name, .. } = table.get_column(id)?
                    && is_key_column(table, name) =>
            {
                Err(create_key_column_error("drop", table, name))
            }
            _ => Ok(()),
        }
    }
}
