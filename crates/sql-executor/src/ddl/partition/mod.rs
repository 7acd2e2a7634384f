//! Creates, attaches and detaches partitions.
//!
//! A statement changes only the table that it names. [`SchemaEditor::update_partitions`] then brings
//! the partitions into line with their parents.

mod bound;
mod discard;
mod inheritance;
mod restrictions;

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_binder::TableLockMode::{AccessExclusive, ShareRowExclusive};
use celldb_sql_binder::partition::{MAX_LEAF_COUNT, is_hashable, list_key_types};
use celldb_sql_catalog::{Item, Object, Oid, PartitionKey, PartitionParent, Relation, Table};
use celldb_sql_parser::ast::{
    ColumnDefinition, LikeProperty, PartitionAction, PartitionBoundDefinition, PartitionClauses,
    PartitionKeyDefinition, PartitionOf, PartitionStrategy, QualifiedName,
};
use celldb_sql_types::{SqlError, SqlResult, SqlState, sql_error};

pub(super) use self::restrictions::extend_locks;
use super::SchemaEditor;
use super::naming::find_duplicate;

impl SchemaEditor<'_> {
    /// Returns the columns of a new partition.
    pub(super) fn list_inherited_columns(
        &self,
        parent: &PartitionOf,
    ) -> SqlResult<Vec<ColumnDefinition>> {
        let mut columns = self.copy_inherited_columns(self.resolve_table(&parent.table)?)?;
        if let Some(name) = find_duplicate(parent.column_options.iter().map(|column| &column.name))
        {
            return Err(sql_error!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once"));
        }
        for ColumnDefinition { name, is_nullable, default, .. } in &parent.column_options {
            let column = columns.iter_mut().find(|column| column.name == *name);
            let column = column
                .ok_or_else(|| sql_error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"))?;
            if *is_nullable == Some(false) {
                column.is_nullable = Some(false);
            }
            match default {
                Some(celldb_sql_parser::ast::ColumnDefault::Expression(_)) => {
                    column.default.clone_from(default)
                }
                Some(_) => {
                    return Err(SqlError::unsupported(
                        "an identity or generated column of a partition",
                    ));
                }
                None => {}
            }
        }
        Ok(columns)
    }

    fn copy_inherited_columns(&self, parent: &Table) -> SqlResult<Vec<ColumnDefinition>> {
        self.copy_columns(parent, &[LikeProperty::Defaults, LikeProperty::Generated])
    }

    /// Applies `clauses` to a new table. `parent_id` is the table that `PARTITION OF` names.
    pub(super) fn define_partitioning(
        &mut self,
        table_id: Oid,
        clauses: &PartitionClauses,
        parent_id: Option<Oid>,
    ) -> SqlResult<()> {
        if let Some(key) = &clauses.key {
            self.define_partition_key(table_id, key)?;
        }
        match parent_id.zip(clauses.parent.as_ref()) {
            Some((parent_id, parent)) => self.link_partition(table_id, parent_id, &parent.bound),
            None => Ok(()),
        }
    }

    fn define_partition_key(
        &mut self,
        table_id: Oid,
        definition: &PartitionKeyDefinition,
    ) -> SqlResult<()> {
        let (table, strategy) = (self.get_table(table_id)?, definition.strategy);
        let create_error = |message: &str| Err(sql_error!(INVALID_OBJECT_DEFINITION, "{message}"));
        if strategy == PartitionStrategy::List && definition.keys.len() > 1 {
            return create_error(
                "cannot use \"list\" partition strategy with more than one column",
            );
        }
        let keys = definition.keys.iter().map(|key| self.create_index_key(table, key));
        let key = PartitionKey { strategy, keys: keys.collect::<SqlResult<_>>()? };
        let index = key.to_index();
        self.check_index(table, &index)?;
        if index.get_expressions().any(|expression| expression.column_names.is_empty()) {
            return create_error("cannot use constant expression as partition key");
        }
        let column_ids = table.get_index_column_ids(&index);
        let uses_row = index.get_expressions().any(|stored| table.is_whole_row_used(stored));
        if table
            .columns
            .iter()
            .any(|column| column.is_generated() && (uses_row || column_ids.contains(&column.id)))
        {
            return create_error("cannot use generated column in partition key");
        }
        self.edit_catalog().update_table(table_id, |table| {
            table.partitioning.key = Some(key);
            Ok(())
        })?;
        let types = list_key_types(self.get_table(table_id)?, &self.catalog)?;
        match types.iter().find(|(data_type, _)| !is_hashable(*data_type)) {
            Some((data_type, _)) if strategy == PartitionStrategy::Hash => {
                Err(SqlError::unsupported(format!("partitioning by the hash of type {data_type}")))
            }
            _ => Ok(()),
        }
    }

    fn link_partition(
        &mut self,
        table_id: Oid,
        parent_id: Oid,
        bound: &PartitionBoundDefinition,
    ) -> SqlResult<()> {
        let (table, parent) = (self.get_table(table_id)?, self.get_table(parent_id)?);
        check_partitioned(parent)?;
        if self.catalog.is_temporary(table_id) != self.catalog.is_temporary(parent_id) {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "table \"{}\" and its partition \"{}\" must both be temporary or both be permanent",
                parent.name,
                table.name
            ));
        }
        let bound = self.create_bound(bound, parent, &table.name)?;
        let root_id = self.catalog.list_ancestors(parent).last().unwrap_or(parent).id;
        self.edit_catalog().update_table(table_id, |table| {
            let inherited_items = BTreeMap::new();
            table.partitioning.is_freed_later = true;
            table.partitioning.parent =
                Some(PartitionParent { table_id: parent_id, bound, inherited_items });
            Ok(())
        })?;
        if self.catalog.list_leaves(root_id).len() > MAX_LEAF_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a table can have at most {MAX_LEAF_COUNT} partitions"
            ));
        }
        Ok(())
    }

    /// `id` is the table or the index that the statement names.
    pub(super) fn run_partition_action(
        &mut self,
        id: Oid,
        action: &PartitionAction,
    ) -> SqlResult<()> {
        match action {
            PartitionAction::AttachTable { name, bound } => self.attach_table(id, name, bound),
            PartitionAction::DetachTable { name, is_concurrent } => {
                self.detach_table(id, name, *is_concurrent)
            }
            PartitionAction::AttachIndex(name) => self.attach_index(id, name),
        }
    }

    fn resolve_parent(&self, id: Oid) -> SqlResult<&Table> {
        let table = self.catalog.get_object(id).and_then(Object::as_table);
        let table =
            table.ok_or_else(|| sql_error!(WRONG_OBJECT_TYPE, "only a table has partitions"))?;
        check_partitioned(table).map(|()| table)
    }

    fn lock_hierarchy(&self, table_id: Oid) -> SqlResult<()> {
        self.catalog.list_subtree_ids(table_id).into_iter().try_for_each(|id| {
            self.lock_table(id, AccessExclusive)?;
            self.check_no_deferred_checks(id)
        })
    }

    fn attach_table(
        &mut self,
        parent_id: Oid,
        name: &QualifiedName,
        bound: &PartitionBoundDefinition,
    ) -> SqlResult<()> {
        let (parent, table) = (self.resolve_parent(parent_id)?, self.resolve_table(name)?);
        let table_id = table.id;
        self.lock_hierarchy(table_id)?;
        if table.get_parent_id().is_some() {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "\"{}\" is already a partition", table.name));
        }
        if self.catalog.list_ancestors(parent).any(|ancestor| ancestor.id == table_id) {
            return Err(sql_error!(DUPLICATE_TABLE, "circular inheritance not allowed"));
        }
        restrictions::check_attached_table(table, parent)?;
        self.link_partition(table_id, parent_id, bound)?;
        let mut table = self.get_table(table_id)?.clone();
        if table.rowid_column_id.is_some() {
            // PARTITION-3.
            let source = self.prepare_rewrite(&table, BTreeMap::new())?;
            table.rowid_column_id = None;
            self.rewrite_table(source, &table)?;
            self.edit_catalog().put_object(Object::Table(table));
        }
        if !self.has_only_valid_rows(table_id)? {
            let error = sql_error!(
                CHECK_VIOLATION,
                "partition constraint of relation \"{}\" is violated by some row",
                name.name
            );
            return Err(error.with_table(self.catalog.get_schema_name(table_id), &name.name));
        }
        Ok(())
    }

    fn detach_table(
        &mut self,
        parent_id: Oid,
        name: &QualifiedName,
        is_concurrent: bool,
    ) -> SqlResult<()> {
        let (parent, table) = (self.resolve_parent(parent_id)?, self.resolve_table(name)?);
        let Some(link) =
            table.partitioning.parent.clone().filter(|link| link.table_id == parent_id)
        else {
            return Err(sql_error!(
                UNDEFINED_TABLE,
                "relation \"{}\" is not a partition of relation \"{}\"",
                table.name,
                parent.name
            ));
        };
        if is_concurrent && self.find_default_partition(parent_id).is_some() {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot detach partitions concurrently when a default partition exists"
            ));
        }
        let table_id = table.id;
        self.lock_hierarchy(table_id)?;
        // The deferred check of a removed referenced row would no longer search this partition.
        (self.catalog.list_ancestors(parent).flat_map(|table| &table.foreign_keys))
            .try_for_each(|key| self.check_not_pending(key.id, key.referenced_table_id))?;
        self.edit_catalog().update_table(table_id, |table| {
            table.partitioning.parent = None;
            Ok(())
        })?;
        let triggers =
            link.inherited_items.into_keys().filter(|item| matches!(item, Item::Object(_)));
        let triggers =
            triggers.filter(|item| self.catalog.get_object(item.get_object_id()).is_some());
        self.drop_items(triggers.collect(), false)?;
        for (referencing, key) in self.catalog.get_referencing_keys(parent_id) {
            self.open_dependent_table(referencing.id, ShareRowExclusive)?;
            self.check_unreferenced(self.get_table(table_id)?, referencing, key)?;
        }
        Ok(())
    }

    fn attach_index(&mut self, parent_index_id: Oid, name: &QualifiedName) -> SqlResult<()> {
        let relations =
            (self.catalog.find_relation_by_id(parent_index_id), self.resolve_relation(name)?);
        let (Some(Relation::Index(parent, parent_index)), Relation::Index(table, index)) =
            relations
        else {
            return Err(sql_error!(INVALID_OBJECT_DEFINITION, "\"{name}\" is not an index"));
        };
        if !parent.is_partitioned() {
            return Err(sql_error!(
                WRONG_OBJECT_TYPE,
                "\"{}\" is not a partitioned index",
                parent_index.name
            ));
        }
        let (item, parent_item) =
            (Item::Index(table.id, index.id), Item::Index(parent.id, parent_index_id));
        let (state, problem) =
            match (table.find_parent_item(item), table.find_inherited_item(parent_item)) {
                (Some(source), _) if source == parent_item => return Ok(()),
                _ if table.get_parent_id() != Some(parent.id) => (
                    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "Its table is not a partition of the table of that index.",
                ),
                (Some(_), _) | (_, Some(_)) => (
                    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "One of the indexes is already attached to another.",
                ),
                _ if !inheritance::can_inherit_index((table, index), (parent, parent_index)) => {
                    (SqlState::INVALID_OBJECT_DEFINITION, "The index definitions do not match.")
                }
                _ => return self.record_inheritance(table.id, item, parent_item),
            };
        let message = format!(
            "cannot attach index \"{}\" as a partition of index \"{}\"",
            index.name, parent_index.name
        );
        Err(SqlError::new(state, message).with_detail(problem))
    }

    /// Follows a statement that has added or removed partitions of the tables `parent_ids`. Their
    /// writers wait only from here on.
    fn finish_bound_changes(&self, parent_ids: BTreeMap<Oid, bool>) -> SqlResult<()> {
        let mut locked_ids = BTreeSet::new();
        for (parent_id, has_new_bound) in parent_ids {
            let Some(parent) = self.catalog.get_object(parent_id).and_then(Object::as_table) else {
                continue;
            };
            let ancestors = Vec::from_iter(self.catalog.list_ancestors(parent));
            for ancestor in ancestors.iter().rev().filter(|table| locked_ids.insert(table.id)) {
                self.lock_table(ancestor.id, AccessExclusive)?;
                self.check_no_deferred_checks(ancestor.id)?;
            }
            let Some(default) = self.find_default_partition(parent_id) else { continue };
            self.lock_hierarchy(default.id)?;
            if has_new_bound && !self.has_only_valid_rows(default.id)? {
                let error = sql_error!(
                    CHECK_VIOLATION,
                    "updated partition constraint for default partition \"{}\" would be violated by some row",
                    default.name
                );
                return Err(
                    error.with_table(self.catalog.get_schema_name(default.id), &default.name)
                );
            }
        }
        Ok(())
    }
}

fn check_partitioned(table: &Table) -> SqlResult<()> {
    match table.is_partitioned() {
        true => Ok(()),
        false => Err(sql_error!(
            INVALID_OBJECT_DEFINITION,
            "table \"{}\" is not partitioned",
            table.name
        )),
    }
}
