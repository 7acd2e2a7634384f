//! `DROP`, and the removal of dependent items.

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_binder::TableLockMode;
use celldb_sql_catalog::{Catalog, Composite, Dependency, Item, Object, Oid, Relation, Table};
use celldb_sql_parser::ast::{DropObjects, ObjectKind, QualifiedName};
use celldb_sql_types::{SqlError, SqlResult, Type, count_infallible_steps, count_steps, sql_error};
use celldb_transaction::SchemaChange;

use super::{SchemaEditor, create_wrong_kind_error};

impl SchemaEditor<'_> {
    pub(super) fn drop_objects(&mut self, definition: &DropObjects) -> SqlResult<()> {
        if definition.is_internal && definition.kind == ObjectKind::Table {
            return self.free_discarded_table();
        }
        let mut items = Vec::new();
        for name in &definition.names {
            count_steps(16)?;
            if definition.kind == ObjectKind::Schema && !definition.is_internal {
                self.check_schema_owner(name)?;
            }
            match self.find_dropped_item(definition.kind, name)? {
                Some(item) => items.push(item),
                None => {
                    let error = self.create_missing_error(definition.kind.get_name(), name);
                    self.skip_or_fail(definition.if_exists, error)?;
                }
            }
        }
        self.drop_items(items, definition.is_cascade)
    }

    fn find_dropped_item(&self, kind: ObjectKind, name: &QualifiedName) -> SqlResult<Option<Item>> {
        let relation = match kind {
            ObjectKind::Schema => {
                return Ok(self.find_schema(name)?.map(|schema| Item::Object(schema.id)));
            }
            ObjectKind::Type => return self.find_dropped_type(name),
            _ => self.find_relation(name)?,
        };
        let owner = match relation {
            Some(relation) if relation.get_kind() != kind => {
                return Err(create_wrong_kind_error(relation, kind));
            }
            Some(Relation::Index(_, index)) if index.constraint.is_some() => "a constraint",
            Some(Relation::Sequence(sequence)) if sequence.is_identity() => "an identity column",
            _ => return Ok(relation.map(Item::from)),
        };
        Err(create_required_error(kind, name, owner))
    }

    fn find_dropped_type(&self, name: &QualifiedName) -> SqlResult<Option<Item>> {
        let owner = match self.find_relation(name)? {
            Some(Relation::Table(_) | Relation::View(_)) => "a relation",
            _ if name.schema.is_none() && Type::from_name(&name.name).is_some() => {
                "the database system"
            }
            _ => return Ok(self.catalog.find_type(name).map(|found| Item::Object(found.get_id()))),
        };
        Err(create_required_error(ObjectKind::Type, name, owner))
    }

    /// Drops `items` and what depends on them. Without `is_cascade`, a dependent item that is not
    /// dropped automatically is 2BP01.
    pub(super) fn drop_items(&mut self, items: Vec<Item>, is_cascade: bool) -> SqlResult<()> {
        let items = self.extend_dropped_items(items, is_cascade)?;
        let all_items = find_dependents(&self.catalog, &items, |_| true);
        let automatic_items = find_dependents(&self.catalog, &items, |edge| edge.is_automatic);
        let describe = |item: &Item| {
            count_infallible_steps(8);
            self.describe_item(*item)
        };
        let cascaded_items: Vec<_> = all_items.difference(&automatic_items).map(describe).collect();
        if !is_cascade && !cascaded_items.is_empty() {
            let error = sql_error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop {} because other objects depend on it",
                items.iter().map(describe).collect::<Vec<_>>().join(", ")
            );
            return Err(error
                .with_detail(format!("Dependent objects: {}.", cascaded_items.join(", ")))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        // PostgreSQL would drop only the field.
        let named_items = BTreeSet::from_iter(&items);
        let loses_field = |composite: &Composite| {
            let (item, schema) =
                (Item::Object(composite.id), self.catalog.find_object_schema(composite.id));
            all_items.contains(&item)
                && !named_items.contains(&item)
                && schema.is_none_or(|schema| !named_items.contains(&Item::Object(schema.id)))
        };
        let objects =
            all_items.iter().filter_map(|item| self.catalog.get_object(item.get_object_id()));
        if objects.filter_map(Object::as_composite).any(loses_field) {
            return Err(SqlError::unsupported("dropping the type of a field of a composite type"));
        }
        for description in cascaded_items {
            self.send_notice(format!("drop cascades to {description}"));
        }
        for &item in &all_items {
            count_steps(16)?;
            if let Some(Object::Table(table)) = self.catalog.get_object(item.get_object_id()) {
                self.open_dependent_table(table.id, TableLockMode::AccessExclusive)?;
            }
            match item {
                Item::Object(id) => self.remove_object(id)?,
                _ if all_items.contains(&Item::Object(item.get_object_id())) => {}
                _ => self.remove_member(item)?,
            }
        }
        Ok(())
    }

    fn remove_object(&mut self, id: Oid) -> SqlResult<()> {
        if let Some(Object::Table(_)) = self.catalog.get_object(id) {
            self.open_for_row_change(id)?;
            self.drop_stored_table(id)?;
        }
        self.edit_catalog().remove_object(id);
        Ok(())
    }

    fn remove_member(&mut self, item: Item) -> SqlResult<()> {
        if let (Some(Object::Domain(domain)), Item::Check(_, id)) =
            (self.catalog.get_object(item.get_object_id()), item)
        {
            let mut domain = domain.clone();
            domain.checks.retain(|check| check.id != id);
            self.edit_catalog().put_object(Object::Domain(domain));
            return Ok(());
        }
        let mut table = self.get_table(item.get_object_id())?.clone();
        match item {
            Item::ForeignKey(_, id) => table.foreign_keys.retain(|key| key.id != id),
            Item::Check(_, id) => table.checks.retain(|check| check.id != id),
            Item::Index(_, id) => self.remove_index(&mut table, id)?,
            Item::Default(_, id) => table.get_column_mut(id)?.default = None,
            Item::Column(_, id) => self.drop_stored_column(&mut table, id)?,
            Item::Object(_) => {}
        }
        self.edit_catalog().put_object(Object::Table(table));
        Ok(())
    }

    fn remove_index(&self, table: &mut Table, id: Oid) -> SqlResult<()> {
        let Some(index) = table.indexes.extract_if(.., |index| index.id == id).next() else {
            return Ok(());
        };
        if table.is_rowid_index(&index) {
            let source = self.prepare_rewrite(table, BTreeMap::new())?;
            table.rowid_column_id = None;
            self.rewrite_table(source, table)
        } else if index.is_built() {
            self.change_schema(SchemaChange::DropIndex { table_id: table.id, index_id: id })
        } else {
            Ok(())
        }
    }

    pub(super) fn describe_item(&self, item: Item) -> String {
        let describe_relation = |relation: Relation| {
            format!("{} {}", relation.get_kind().get_name(), relation.get_name())
        };
        let description = match (self.catalog.get_object(item.get_object_id()), item) {
            (Some(Object::Enum(user_enum)), _) => {
                Some(format!("type {}", user_enum.definition.name))
            }
            (Some(Object::Function(function)), _) => Some(format!("function {}", function.name)),
            (Some(Object::Domain(domain)), Item::Check(_, id)) => {
                let check = domain.checks.iter().find(|check| check.id == id);
                check.map(|check| format!("constraint {}", check.name))
            }
            (Some(Object::Domain(domain)), _) => Some(format!("type {}", domain.name)),
            (Some(Object::Composite(composite)), _) => Some(format!("type {}", composite.name)),
            (Some(Object::PublicationMember(_)), _) => {
                Some("a column list of a publication".into())
            }
            (Some(Object::Policy(policy)), _) => Some(format!(
                "policy {} on {}",
                policy.name,
                self.catalog.describe_object(policy.table_id)
            )),
            (Some(Object::Schema(schema)), _) => Some(format!("schema {}", schema.name)),
            (Some(Object::Trigger(trigger)), _) => Some(format!("trigger {}", trigger.name)),
            (Some(Object::Extension(extension)), _) => {
                Some(format!("extension {}", extension.name))
            }
            (_, Item::Object(id) | Item::Index(_, id)) => {
                self.catalog.find_relation_by_id(id).map(describe_relation)
            }
            (Some(Object::Table(table)), Item::ForeignKey(_, id) | Item::Check(_, id)) => {
                let constraint =
                    table.get_constraints().find(|constraint| constraint.get_id() == id);
                constraint
                    .map(|found| format!("constraint {} on table {}", found.get_name(), table.name))
            }
            (Some(Object::Table(table)), Item::Default(_, id) | Item::Column(_, id)) => {
                let prefix =
                    if matches!(item, Item::Default(..)) { "default value for " } else { "" };
                let column = table.get_column(id).ok();
                column
                    .map(|column| format!("{prefix}column {} of table {}", column.name, table.name))
            }
            _ => None,
        };
        description.unwrap_or_else(|| format!("{item:?}"))
    }
}

fn create_required_error(kind: ObjectKind, name: &QualifiedName, owner: &str) -> SqlError {
    let noun = kind.get_name();
    sql_error!(
        DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop {noun} {name} because {owner} requires it"
    )
}

/// Returns `items` and everything that reaches them through the dependencies that `is_followed` accepts.
pub(super) fn find_dependents(
    catalog: &Catalog,
    items: &[Item],
    is_followed: impl Fn(&Dependency) -> bool,
) -> BTreeSet<Item> {
    let (mut dependents, mut object_ids) = (BTreeMap::<Item, Vec<Item>>::new(), BTreeSet::new());
    let (mut found_items, mut pending_items) = (BTreeSet::new(), items.to_vec());
    while let Some(item) = pending_items.pop() {
        found_items.insert(item);
        if object_ids.insert(item.get_object_id()) {
            for edge in
                catalog.list_dependencies_on(item.get_object_id()).into_iter().filter(&is_followed)
            {
                dependents.entry(edge.referenced).or_default().push(edge.dependent);
            }
        }
        count_infallible_steps(2);
        pending_items.extend(dependents.remove(&item).unwrap_or_default());
    }
    found_items
}
