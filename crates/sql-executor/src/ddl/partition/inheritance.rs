//! Passes the columns, indexes, constraints and row triggers of a table on to its partitions.
//!
//! The changes follow from the catalogs before and after a statement, so no action can omit them.
//! What a statement drops needs no step here, because inherited items depend on their sources.

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_binder::TableLockMode::ShareRowExclusive;
use celldb_sql_binder::deparse::{PrintStoredExpr, format_trigger_condition};
use celldb_sql_catalog::{
    Catalog, Check, ColumnDefault, ColumnId, ForeignKey, Index, IndexKey, IndexKeyValue, Item,
    Object, Oid, Table, Trigger,
};
use celldb_sql_parser::ast::{ColumnChange, ConstraintDefinition, ConstraintKind, Definition};
use celldb_sql_types::{SqlError, SqlResult, count_steps, sql_error};

use super::restrictions::{check_inherited_definitions, check_partitioned_table};
use crate::ddl::SchemaEditor;

/// A partitioned table and one of its partitions.
struct Link<'a> {
    parent: &'a Table,
    /// The parent before the statement. `None` if the partition is new, and inherits everything.
    old_parent: Option<&'a Table>,
    table_id: Oid,
    previous: &'a Catalog,
    /// The statement has `ONLY`.
    is_only: bool,
}

/// What a statement has changed itself, before any inheritance.
#[derive(Default)]
struct HierarchyChanges {
    /// By the id of their parent, in ascending order.
    partition_ids: BTreeMap<Oid, Vec<Oid>>,
    has_trigger: bool,
}

type Step<'e> = fn(&mut SchemaEditor<'e>, &Link) -> SqlResult<()>;

fn find_table(catalog: &Catalog, id: Oid) -> Option<&Table> {
    catalog.get_object(id)?.as_table()
}

impl<'e> SchemaEditor<'e> {
    /// Follows each statement. `previous` is the catalog before it.
    pub(in crate::ddl) fn update_partitions(
        &mut self,
        definition: &Definition,
        previous: &Catalog,
    ) -> SqlResult<()> {
        let (mut root_ids, mut parent_ids) = (BTreeSet::new(), BTreeMap::new());
        let mut changes = HierarchyChanges::default();
        for id in self.catalog.list_changed_ids(previous) {
            count_steps(8)?;
            let [old_parent_id, parent_id] =
                [previous, &self.catalog].map(|catalog| find_table(catalog, id)?.get_parent_id());
            if old_parent_id != parent_id {
                old_parent_id.into_iter().for_each(|id| _ = parent_ids.entry(id).or_insert(false));
                parent_ids.extend(parent_id.map(|id| (id, true)));
            }
            if let Some(parent_id) = parent_id {
                changes.partition_ids.entry(parent_id).or_default().push(id);
            }
            let trigger = self.catalog.get_object(id).and_then(Object::as_trigger);
            changes.has_trigger |= trigger.is_some();
            for id in
                [trigger.map_or(id, |trigger| trigger.table_id)].into_iter().chain(old_parent_id)
            {
                let table = find_table(&self.catalog, id);
                let root = table.and_then(|table| self.catalog.list_ancestors(table).last());
                root_ids.extend(root.filter(|root| root.is_partitioned()).map(|root| root.id));
            }
        }
        let is_only = definition.get_object_names().iter().any(|name| name.is_only);
        for root_id in root_ids {
            self.update_hierarchy(root_id, previous, &changes, is_only)?;
        }
        self.finish_bound_changes(parent_ids)
    }

    fn update_hierarchy(
        &mut self,
        root_id: Oid,
        previous: &Catalog,
        changes: &HierarchyChanges,
        is_only: bool,
    ) -> SqlResult<()> {
        let descendants = self.catalog.list_descendants(root_id).into_iter();
        let descendants = descendants.filter(|table| table.is_partitioned()).map(|table| table.id);
        let parent_ids = Vec::from_iter([root_id].into_iter().chain(descendants));
        // A validation may read any table, so all of them first get their columns and keys.
        let steps: [Step<'e>; 6] = [
            Self::inherit_columns,
            Self::inherit_checks,
            Self::inherit_indexes,
            Self::inherit_triggers,
            Self::inherit_foreign_keys,
            |editor, link| {
                check_inherited_definitions(
                    editor.get_table(link.table_id)?,
                    link.parent,
                    link.is_only,
                )
            },
        ];
        for step in steps {
            for &parent_id in &parent_ids {
                let parent = self.get_table(parent_id)?;
                check_partitioned_table(parent)?;
                let is_unchanged = !changes.has_trigger
                    && find_table(previous, parent_id).is_some_and(|old| std::ptr::eq(old, parent));
                // An unchanged partition has nothing to inherit from an unchanged parent.
                let partition_ids = match is_unchanged {
                    true => changes.partition_ids.get(&parent_id).cloned().unwrap_or_default(),
                    false => {
                        self.catalog.list_partitions(parent_id).map(|table| table.id).collect()
                    }
                };
                if partition_ids.is_empty() {
                    continue;
                }
                let parent = &parent.clone();
                for table_id in partition_ids {
                    let old_parent_id =
                        find_table(previous, table_id).and_then(Table::get_parent_id);
                    let old_parent = old_parent_id.and_then(|id| find_table(previous, id));
                    let is_only = is_only && old_parent.is_some();
                    step(self, &Link { parent, old_parent, table_id, previous, is_only })?;
                }
            }
        }
        parent_ids.into_iter().rev().try_for_each(|id| self.update_index_validity(id))
    }

    pub(super) fn record_inheritance(
        &mut self,
        table_id: Oid,
        item: Item,
        source: Item,
    ) -> SqlResult<()> {
        self.edit_catalog().update_table(table_id, |table| {
            let links = table.partitioning.parent.iter_mut();
            links.for_each(|link| _ = link.inherited_items.insert(item, source));
            Ok(())
        })
    }

    /// Defines the column that the parent of the partition `table_id` has just got.
    pub(in crate::ddl) fn inherit_last_column(&mut self, table_id: Oid) -> SqlResult<()> {
        let parent_id = self.get_table(table_id)?.get_parent_id();
        let parent = self.get_table(parent_id.ok_or_else(create_missing_copy_error)?)?;
        let column = parent.get_column(parent.last_column_id)?;
        if matches!(column.default, Some(ColumnDefault::Identity { .. })) {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "cannot recursively add identity column to table that has child tables"
            ));
        }
        let source = Item::Column(parent.id, column.id);
        let definition = self.copy_inherited_columns(parent)?.pop();
        self.define_last_column(table_id, &definition.ok_or_else(create_missing_copy_error)?)?;
        let item = Item::Column(table_id, self.get_table(table_id)?.last_column_id);
        self.record_inheritance(table_id, item, source)
    }

    fn inherit_columns(&mut self, link: &Link) -> SqlResult<()> {
        let Link { parent, table_id, .. } = *link;
        for (index, column) in parent.columns.iter().enumerate() {
            match link.old_parent.map(|old_parent| old_parent.get_column(column.id)) {
                Some(Ok(old_column)) => {
                    if old_column.name != column.name && !link.is_only {
                        let change = ColumnChange::Rename(column.name.clone());
                        self.alter_column(table_id, &old_column.name, &change)?;
                    } else if column.is_not_null && !old_column.is_not_null && !link.is_only {
                        self.alter_column(table_id, &column.name, &ColumnChange::SetNotNull(true))?;
                    }
                    continue;
                }
                // `inherit_last_column` has added it, but a later action may have changed it.
                Some(Err(_)) if column.is_not_null => {
                    self.alter_column(table_id, &column.name, &ColumnChange::SetNotNull(true))?;
                    continue;
                }
                Some(Err(_)) => continue,
                None => {}
            }
            let item = Item::Column(table_id, self.get_table(table_id)?.columns[index].id);
            self.record_inheritance(table_id, item, Item::Column(parent.id, column.id))?;
        }
        Ok(())
    }

    fn inherit_checks(&mut self, link: &Link) -> SqlResult<()> {
        let Link { parent, table_id, .. } = *link;
        for check in &parent.checks {
            let old_checks = link.old_parent.map_or(&[][..], |old_parent| &old_parent.checks);
            match old_checks.iter().find(|old_check| old_check.id == check.id) {
                Some(old_check) if link.is_only => {
                    if (&old_check.name, old_check.is_validated)
                        != (&check.name, check.is_validated)
                    {
                        return Err(create_only_error("constraint"));
                    }
                }
                Some(old_check) => {
                    if old_check.name != check.name {
                        self.rename_constraint(table_id, &old_check.name, &check.name)?;
                    }
                    if check.is_validated && !old_check.is_validated {
                        self.validate_constraint(table_id, &check.name)?;
                    }
                }
                None if link.is_only => return Err(create_only_error("constraint")),
                None => self.inherit_check(check, link)?,
            }
        }
        Ok(())
    }

    fn inherit_check(&mut self, check: &Check, link: &Link) -> SqlResult<()> {
        let (table_id, name) = (link.table_id, &check.name);
        let find_check = |table: &Table| table.checks.iter().find(|own| own.name == *name).cloned();
        let is_attached = link.old_parent.is_none() && link.previous.get_object(table_id).is_some();
        match find_check(self.get_table(table_id)?) {
            Some(own) if own.condition.text != check.condition.text => {
                return Err(sql_error!(
                    DATATYPE_MISMATCH,
                    "child table \"{}\" has different definition for check constraint \"{name}\"",
                    self.get_table(table_id)?.name
                ));
            }
            Some(own) if check.is_validated && !own.is_validated => {
                self.validate_constraint(table_id, name)?
            }
            Some(_) => {}
            None if is_attached => {
                return Err(sql_error!(
                    DATATYPE_MISMATCH,
                    "child table is missing constraint \"{name}\""
                ));
            }
            None => {
                let kind = ConstraintKind::Check(check.condition.create_syntax(&self.catalog)?);
                let is_not_valid = !check.is_validated && link.old_parent.is_some();
                self.add_constraint(
                    table_id,
                    &ConstraintDefinition { name: Some(name.clone()), kind, is_not_valid },
                )?;
            }
        }
        let own = find_check(self.get_table(table_id)?).ok_or_else(create_missing_copy_error)?;
        self.record_inheritance(
            table_id,
            Item::Check(table_id, own.id),
            Item::Check(link.parent.id, check.id),
        )
    }

    fn inherit_indexes(&mut self, link: &Link) -> SqlResult<()> {
        let Link { parent, table_id, .. } = *link;
        let old_indexes = link.old_parent.map_or(&[][..], |old_parent| &old_parent.indexes);
        let is_new =
            |index: &&Index| !link.is_only && old_indexes.iter().all(|old| old.id != index.id);
        for index in parent.indexes.iter().filter(is_new) {
            let table = self.get_table(table_id)?;
            let matching_index = table.indexes.iter().find(|own| {
                table.find_parent_item(Item::Index(table_id, own.id)).is_none()
                    && can_inherit_index((table, own), (parent, index))
            });
            let own_id = match matching_index {
                Some(own) => own.id,
                None => {
                    self.copy_index(table_id, parent, index)?;
                    self.get_table(table_id)?
                        .indexes
                        .last()
                        .ok_or_else(create_missing_copy_error)?
                        .id
                }
            };
            self.record_inheritance(
                table_id,
                Item::Index(table_id, own_id),
                Item::Index(parent.id, index.id),
            )?;
        }
        Ok(())
    }

    fn update_index_validity(&mut self, table_id: Oid) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        let is_invalid = |&index_id: &Oid| {
            self.catalog.list_partitions(table_id).any(|partition| {
                let own_id = self.catalog.find_inherited_index(partition, index_id);
                own_id.is_none_or(|id| partition.partitioning.invalid_index_ids.contains(&id))
            })
        };
        let invalid_ids =
            BTreeSet::from_iter(table.indexes.iter().map(|index| index.id).filter(is_invalid));
        if invalid_ids == table.partitioning.invalid_index_ids {
            return Ok(());
        }
        self.edit_catalog().update_table(table_id, |table| {
            table.partitioning.invalid_index_ids = invalid_ids;
            Ok(())
        })
    }

    fn inherit_triggers(&mut self, link: &Link) -> SqlResult<()> {
        let Link { parent, table_id, .. } = *link;
        let triggers =
            [parent.id, table_id].into_iter().flat_map(|id| self.catalog.list_table_triggers(id));
        if triggers
            .filter(|trigger| trigger.is_per_row)
            .any(|trigger| !trigger.transition_tables.is_empty())
        {
            return Err(SqlError::unsupported(
                "a row trigger with a transition table on a partition",
            ));
        }
        let get_old = |id| link.old_parent.and(link.previous.get_object(id)?.as_trigger());
        let is_changed =
            |trigger: &&Trigger| trigger.is_per_row && get_old(trigger.id) != Some(trigger);
        let triggers = self.catalog.list_table_triggers(parent.id).filter(is_changed).cloned();
        for source in Vec::from_iter(triggers) {
            let table = self.get_table(table_id)?;
            let column_ids = map_column_ids(&source.column_ids, parent, table)?;
            let own = self.catalog.find_trigger(table_id, &source.name);
            let (id, comment, is_enabled) =
                match (table.find_inherited_item(Item::Object(source.id)), own) {
                    (Some(item), own) => (
                        item.get_object_id(),
                        own.and_then(|own| own.comment.clone()),
                        own.map_or(source.is_enabled, |own| own.is_enabled),
                    ),
                    (None, Some(_)) => {
                        return Err(sql_error!(
                            DUPLICATE_OBJECT,
                            "trigger \"{}\" for relation \"{}\" already exists",
                            source.name,
                            table.name
                        ));
                    }
                    (None, None) => (self.edit_catalog().allocate_id()?, None, source.is_enabled),
                };
            let mut trigger =
                Trigger { id, table_id, column_ids, comment, is_enabled, ..source.clone() };
            if let Some(text) = format_trigger_condition(&source, &self.catalog)? {
                // The text has the parentheses that storing it adds.
                let text =
                    text.strip_prefix('(').and_then(|text| text.strip_suffix(')')).unwrap_or(&text);
                trigger.condition = Some(self.store_trigger_condition(&trigger, text)?);
            }
            self.edit_catalog().put_object(Object::Trigger(trigger));
            self.record_inheritance(table_id, Item::Object(id), Item::Object(source.id))?;
        }
        Ok(())
    }

    fn inherit_foreign_keys(&mut self, link: &Link) -> SqlResult<()> {
        let Link { parent, table_id, .. } = *link;
        let old_keys = link.old_parent.map_or(&[][..], |old_parent| &old_parent.foreign_keys);
        for key in &parent.foreign_keys {
            let source = Item::ForeignKey(parent.id, key.id);
            match old_keys.iter().find(|old_key| old_key.id == key.id) {
                Some(old_key) if old_key.deferral == key.deferral => {}
                Some(_) => {
                    let own_item = self.get_table(table_id)?.find_inherited_item(source);
                    self.edit_catalog().update_table(table_id, |table| {
                        let keys = table.foreign_keys.iter_mut();
                        let own_keys =
                            keys.filter(|own| Some(Item::ForeignKey(table_id, own.id)) == own_item);
                        own_keys.for_each(|own| own.deferral = key.deferral);
                        Ok(())
                    })?;
                }
                None if link.is_only => {
                    return Err(sql_error!(
                        WRONG_OBJECT_TYPE,
                        "cannot use ONLY for foreign key on partitioned table \"{}\"",
                        parent.name
                    ));
                }
                None => {
                    let own_id = self.inherit_foreign_key(key, link)?;
                    self.record_inheritance(table_id, Item::ForeignKey(table_id, own_id), source)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the id of an equal key of the partition, which is created if necessary.
    fn inherit_foreign_key(&mut self, source: &ForeignKey, link: &Link) -> SqlResult<Oid> {
        let id = self.edit_catalog().allocate_id()?;
        let table = self.get_table(link.table_id)?;
        let column_ids = map_column_ids(&source.column_ids, link.parent, table)?;
        let mut key = ForeignKey { id, column_ids, comment: None, ..source.clone() };
        let is_equal = |own: &&ForeignKey| {
            table.find_parent_item(Item::ForeignKey(table.id, own.id)).is_none()
                && key == ForeignKey { id, name: key.name.clone(), comment: None, ..(*own).clone() }
        };
        if let Some(own) = table.foreign_keys.iter().find(is_equal) {
            return Ok(own.id);
        }
        if table.find_constraint(&key.name).is_some() {
            key.name = self.generate_name(table, &table.get_column_names(&key.column_ids)?, "fkey");
        }
        if self.has_rows(table)? {
            self.lock_with_partitions(key.referenced_table_id, ShareRowExclusive)?;
            self.validate_foreign_key(table, &key)?;
        }
        self.edit_catalog().update_table(link.table_id, |table| {
            table.foreign_keys.push(key);
            Ok(())
        })?;
        Ok(id)
    }
}

pub(super) fn create_only_error(noun: &str) -> SqlError {
    sql_error!(INVALID_TABLE_DEFINITION, "{noun} must be added to child tables too")
}

fn create_missing_copy_error() -> SqlError {
    SqlError::internal("a partition lacks the item that it has just inherited")
}

/// Returns the columns of `target` that correspond to the columns `ids` of `source`.
fn map_column_ids(ids: &[ColumnId], source: &Table, target: &Table) -> SqlResult<Vec<ColumnId>> {
    ids.iter().map(|&id| Ok(target.columns[source.get_column_index(id)?].id)).collect()
}

/// Returns whether the index `own` of a partition can serve as its part of the index `source`.
pub(super) fn can_inherit_index(own: (&Table, &Index), source: (&Table, &Index)) -> bool {
    let [own_form, source_form] = [own, source].map(|(table, index)| {
        let describe_key = |key: &IndexKey| {
            let text = match &key.value {
                IndexKeyValue::Column(id) => {
                    table.get_column(*id).ok().map(|column| column.name.clone())
                }
                IndexKeyValue::Expression(stored) => Some(format!("({})", stored.text)),
            };
            (text, key.is_descending, key.is_nulls_first, key.operator_class.clone())
        };
        (
            (index.is_unique, index.options, index.find_exclusion()),
            Vec::from_iter(index.keys.iter().map(describe_key)),
            table.get_column_names(&index.included_column_ids).ok(),
            index.predicate.as_ref().map(|predicate| &predicate.text),
        )
    });
    own_form == source_form && (own.1.constraint.is_some() || source.1.constraint.is_none())
}
