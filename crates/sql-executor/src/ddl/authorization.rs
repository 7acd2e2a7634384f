//! The privileges that DDL needs.
//!
//! The objects that a statement names are checked before it takes a lock. Whatever else it has
//! changed is checked at its end, so that a step without a check of its own fails.

use std::collections::BTreeSet;

use celldb_sql_catalog::{
    Catalog, DATABASE_ID, ForeignKey, Item, Object, Oid, Relation, TEMPORARY_SCHEMA, Table,
    parse_temporary_schema,
};
use celldb_sql_parser::ast::{
    AccessCommand, AlterAction, CodeObject, ColumnChange, CommentTarget, ConstraintDefinition,
    ConstraintKind, Definition, ObjectKind, PartitionAction, Privileges, QualifiedName,
    TableElement,
};
use celldb_sql_types::{SqlResult, sql_error};

use super::SchemaEditor;
use super::column::has_sequence;

impl SchemaEditor<'_> {
    /// Returns the relation or the type `name`. An index stands for its table. The statement itself
    /// reports a missing one.
    fn find_named_object(&self, name: &QualifiedName, is_type: bool) -> SqlResult<Option<Oid>> {
        let relation_id = self.catalog.find_relation(name).map(|relation| relation.get_object_id());
        let type_id = self.catalog.find_type(name).map(Object::get_id);
        let id = if is_type { type_id.or(relation_id) } else { relation_id.or(type_id) };
        id.map(|id| self.catalog.check_schema_usage(id).map(|()| id)).transpose()
    }

    fn check_named_ownership(&self, name: &QualifiedName, is_type: bool) -> SqlResult<()> {
        self.find_named_object(name, is_type)?.map_or(Ok(()), |id| self.catalog.check_ownership(id))
    }

    fn check_named_privilege(&self, name: &QualifiedName, privilege: Privileges) -> SqlResult<()> {
        let id = self.find_named_object(name, false)?;
        id.map_or(Ok(()), |id| self.catalog.check_privilege(id, privilege))
    }

    /// Returns the object whose owner may change `object`.
    fn find_code_owner(&self, object: &CodeObject) -> Option<Oid> {
        let id = self.resolve_code_object(object).ok()?;
        Some(self.catalog.get_object(id)?.as_trigger().map_or(id, |trigger| trigger.table_id))
    }

    /// The owner of a schema may drop its members.
    fn check_drop(&self, id: Oid) -> SqlResult<()> {
        let is_member =
            self.catalog.find_object_class(id).is_some() && !self.catalog.is_temporary(id);
        match is_member && self.catalog.owns_object(self.catalog.get_schema_id(id)) {
            true => Ok(()),
            false => self.catalog.check_ownership(id),
        }
    }

    fn check_schema_ownership(&self, name: &QualifiedName) -> SqlResult<()> {
        self.catalog
            .find_schema_id(&name.name)
            .map_or(Ok(()), |id| self.catalog.check_ownership(id))
    }

    /// The owner of a partitioned table may read and change all of its rows, whoever owns the partitions.
    pub(super) fn check_hierarchy_ownership(&self, id: Oid) -> SqlResult<()> {
        let catalog = self.previous;
        let table = catalog.get_object(id).and_then(Object::as_table);
        let mut ancestors = table.into_iter().flat_map(|table| catalog.list_ancestors(table));
        if ancestors.any(|table| catalog.owns_object(table.id)) {
            return Ok(());
        }
        catalog.check_ownership(id)
    }

    /// Checks what the `actions` of `ALTER` need besides the ownership of the relation `name`.
    fn authorize_actions(&self, name: &QualifiedName, actions: &[AlterAction]) -> SqlResult<()> {
        let (catalog, Some(relation)) = (&self.catalog, self.catalog.find_relation(name)) else {
            return Ok(());
        };
        if actions.iter().any(creates_relation_name) {
            self.check_creation(catalog.get_schema_name(relation.get_object_id()))?;
        }
        if let Relation::Table(table) = relation
            && !name.is_only
            && actions.iter().any(|action| alters_partitions(action, table))
        {
            let descendants = catalog.list_descendants(table.id);
            descendants.iter().try_for_each(|partition| catalog.check_ownership(partition.id))?;
        }
        actions.iter().try_for_each(|action| match action {
            AlterAction::Partition(
                PartitionAction::AttachTable { name, .. }
                | PartitionAction::DetachTable { name, .. }
                | PartitionAction::AttachIndex(name),
            ) => self.check_named_ownership(name, false),
            _ => Ok(()),
        })
    }

    /// Precedes the locks of `definition`.
    pub(super) fn authorize_definition(&self, definition: &Definition) -> SqlResult<()> {
        let catalog = &self.catalog;
        if catalog.is_unrestricted() {
            return Ok(());
        }
        self.check_qualifiers(definition)?;
        let names = definition.get_object_names();
        match definition {
            Definition::Access(command)
                if let AccessCommand::ChangePolicy { table, .. } = &**command =>
            {
                self.check_named_ownership(table, false)
            }
            // These check their privileges themselves, or create an object. See `check_creation`.
            Definition::Access(_)
            | Definition::Maintain { .. }
            | Definition::CreateTableAs(_)
            | Definition::CreateSequence { .. }
            | Definition::CreateView(_)
            | Definition::CreateMaterializedView { .. }
            | Definition::CreateEnum { .. }
            | Definition::CreateComposite { .. }
            | Definition::CreateDomain { .. }
            | Definition::CreateAggregate(_)
            | Definition::CreateFunction(_) => Ok(()),
            Definition::CreateTable(table) => {
                if let Some(parent) = &table.partitioning.parent {
                    self.check_named_ownership(&parent.table, false)?;
                }
                table.elements.iter().try_for_each(|element| match element {
                    TableElement::Like { source, .. }
                        if catalog.find_relation(source).is_some() =>
                    {
                        self.check_named_privilege(source, Privileges::SELECT)
                    }
                    _ => Ok(()),
                })
            }
            Definition::CreateSchema { .. } | Definition::CreateExtension { .. } => {
                catalog.check_privilege(DATABASE_ID, Privileges::CREATE)
            }
            Definition::CreateIndex(index) => {
                self.check_named_ownership(&index.table, false)?;
                let table_id = self.find_named_object(&index.table, false)?;
                table_id.map_or(Ok(()), |id| self.check_creation(catalog.get_schema_name(id)))
            }
            Definition::CreateTrigger(trigger) => {
                self.check_named_privilege(&trigger.table, Privileges::TRIGGER)?;
                let table = catalog.find_relation(&trigger.table).filter(|_| trigger.is_per_row);
                (table.into_iter().flat_map(|table| catalog.list_descendants(table.get_id())))
                    .try_for_each(|table| catalog.check_privilege(table.id, Privileges::TRIGGER))?;
                let function = self.resolve_function(&trigger.function, Some(&[])).ok();
                function.map_or(Ok(()), |function| {
                    catalog.check_privilege(function.id, Privileges::EXECUTE)
                })
            }
            Definition::Truncate { tables, restarts_identity, is_cascade } => {
                self.find_truncated_tables(tables, *restarts_identity, *is_cascade).map(drop)
            }
            Definition::Drop(drop) if drop.is_internal => Ok(()),
            Definition::Drop(drop) => drop.names.iter().try_for_each(|name| match drop.kind {
                ObjectKind::Schema => self.check_schema_ownership(name),
                kind => self
                    .find_named_object(name, kind == ObjectKind::Type)?
                    .map_or(Ok(()), |id| self.check_drop(id)),
            }),
            Definition::DropCode { objects, .. } => {
                objects.iter().try_for_each(|object| match (object, self.find_code_owner(object)) {
                    (_, None) => Ok(()),
                    (CodeObject::Trigger { .. }, Some(id)) => catalog.check_ownership(id),
                    (_, Some(id)) => self.check_drop(id),
                })
            }
            Definition::SetCodeOwner(object, _)
            | Definition::AlterFunction { function: object, .. }
            | Definition::Comment { target: CommentTarget::Code(object), .. } => {
                self.find_code_owner(object).map_or(Ok(()), |id| catalog.check_ownership(id))
            }
            Definition::Alter { kind: ObjectKind::Schema, name, .. }
            | Definition::Comment {
                target: CommentTarget::Object(ObjectKind::Schema, name), ..
            } => self.check_schema_ownership(name),
            Definition::Alter { kind: ObjectKind::Type, name, .. }
            | Definition::AddDomainCheck { name, .. }
            | Definition::Comment {
                target: CommentTarget::Object(ObjectKind::Type, name), ..
            } => self.check_named_ownership(name, true),
            Definition::Alter { name, actions, .. } => {
                self.check_named_ownership(name, false)?;
                self.authorize_actions(name, actions)
            }
            _ if !names.is_empty() => {
                names.iter().try_for_each(|name| self.check_named_ownership(name, false))
            }
            _ if catalog.is_database_owner() => Ok(()),
            _ => Err(sql_error!(INSUFFICIENT_PRIVILEGE, "must be owner of the database")),
        }
    }

    /// Fails unless the current role may create an object in the schema `name`.
    pub(super) fn check_creation(&self, name: &str) -> SqlResult<()> {
        match self.catalog.find_schema_id(name) {
            _ if self.catalog.is_database_owner() => Ok(()),
            _ if name == TEMPORARY_SCHEMA || parse_temporary_schema(name).is_some() => {
                self.catalog.check_privilege(DATABASE_ID, Privileges::TEMPORARY)
            }
            id => id.map_or(Ok(()), |id| self.catalog.check_privilege(id, Privileges::CREATE)),
        }
    }

    /// Precedes the validation of `key`, whose outcome tells which values the referenced table has.
    pub(super) fn check_references(&self, key: &ForeignKey) -> SqlResult<()> {
        let (catalog, column_ids) = (&self.catalog, &key.referenced_column_ids);
        let (role_id, table_id) = (catalog.get_role_id(), key.referenced_table_id);
        if catalog.is_unrestricted()
            || catalog.has_column_privilege(role_id, table_id, Privileges::REFERENCES, column_ids)
        {
            return catalog.check_schema_usage(table_id);
        }
        Err(catalog.create_privilege_error(table_id))
    }

    /// Logs `definition`, with the permanent objects that it has changed in `previous`.
    pub(super) fn log_definition(&self, definition: &Definition, previous: &Catalog) {
        const MAX_LOGGED_OBJECT_COUNT: usize = 20;
        let describe = |id| {
            celldb_sql_types::count_infallible_steps(16);
            let (old, new) = (previous.get_object(id), self.catalog.get_object(id));
            let catalog = if new.is_some() { &*self.catalog } else { previous };
            let id = match new.or(old).filter(|_| old != new)? {
                Object::Role(role) => {
                    return Some(format!(
                        "role {}",
                        catalog.format_role_name(role.id, &self.host.get_database_name())
                    ));
                }
                Object::Schema(schema)
                    if old.and(new).is_some() || parse_temporary_schema(&schema.name).is_some() =>
                {
                    return None;
                }
                Object::Security(security) => security.object_id,
                Object::Policy(policy) => policy.table_id,
                Object::Trigger(trigger) => trigger.table_id,
                _ => id,
            };
            let catalog =
                if self.catalog.get_object(id).is_some() { &*self.catalog } else { previous };
            (!catalog.is_temporary(id)).then(|| catalog.describe_object(id))
        };
        let mut objects = BTreeSet::from_iter(
            self.catalog.list_changed_ids(previous).into_iter().filter_map(describe),
        );
        if let Definition::Truncate { tables, .. } = definition {
            let ids = tables
                .iter()
                .filter_map(|name| previous.find_relation(name))
                .map(|table| table.get_id());
            objects.extend(
                ids.filter(|&id| !previous.is_temporary(id)).map(|id| previous.describe_object(id)),
            );
        }
        if !objects.is_empty() {
            let (role, objects) = (
                self.format_role(previous.get_role_id()),
                objects.into_iter().take(MAX_LOGGED_OBJECT_COUNT),
            );
            self.host.log_definition(
                &role,
                super::get_command(definition),
                &Vec::from_iter(objects).join(", "),
            );
        }
    }

    /// Checks the objects that `definition` has changed in `previous` without naming them.
    pub(super) fn authorize_changes(
        &self,
        definition: &Definition,
        previous: &Catalog,
    ) -> SqlResult<()> {
        if self.catalog.is_database_owner() {
            return Ok(());
        }
        let may_cascade = may_reach_other_owners(definition);
        for id in self.catalog.list_changed_ids(previous) {
            let (old, new) = (previous.get_object(id), self.catalog.get_object(id));
            self.check_type_usage(old, new)?;
            let (old_table, new_table) =
                (old.and_then(Object::as_table), new.and_then(Object::as_table));
            if let Some(table) = new_table {
                let is_new = |key: &&ForeignKey| {
                    old_table
                        .is_none_or(|old| old.foreign_keys.iter().all(|other| other.id != key.id))
                };
                (table.foreign_keys.iter().filter(is_new))
                    .filter(|key| table.find_parent_item(Item::ForeignKey(id, key.id)).is_none())
                    .try_for_each(|key| self.check_references(key))?;
                let parent_ids =
                    [old_table.and_then(|old| old.get_parent_id()), table.get_parent_id()];
                if parent_ids[0] != parent_ids[1] {
                    let mut ids = parent_ids.into_iter().flatten().chain([id]);
                    ids.try_for_each(|id| self.catalog.check_ownership(id))?;
                }
            }
            let owned_id = match new.or(old) {
                _ if old == new || may_cascade => continue,
                Some(Object::Security(security)) => security.object_id,
                Some(Object::Schema(_)) => continue,
                _ => id,
            };
            if previous.find_object_class(owned_id).is_some() {
                self.check_hierarchy_ownership(owned_id)?;
            }
        }
        Ok(())
    }
}

/// Returns whether `definition` may change objects of other roles, by a cascade or by a new name in
/// their stored text. Triggers, roles and grants have their own checks.
fn may_reach_other_owners(definition: &Definition) -> bool {
    let is_drop_or_rename = |action: &AlterAction| {
        matches!(
            action,
            AlterAction::Rename(_)
                | AlterAction::RenameConstraint { .. }
                | AlterAction::RenameEnumLabel { .. }
                | AlterAction::DropColumn { .. }
                | AlterAction::DropConstraint { .. }
                | AlterAction::AlterColumn {
                    change: ColumnChange::Rename(_) | ColumnChange::DropIdentity { .. },
                    ..
                }
                // It can make the indexes of all ancestors valid.
                | AlterAction::Partition(_)
        )
    };
    match definition {
        Definition::Alter { actions, .. } => actions.iter().any(is_drop_or_rename),
        Definition::Drop(_)
        | Definition::DropCode { .. }
        | Definition::AlterFunction { .. }
        | Definition::CreateTrigger(_)
        | Definition::Access(_) => true,
        _ => false,
    }
}

/// Returns whether `action` adds a name to the relations of a schema.
fn creates_relation_name(action: &AlterAction) -> bool {
    let has_index = |constraint: &ConstraintDefinition| {
        matches!(constraint.kind, ConstraintKind::Key { .. } | ConstraintKind::Exclusion(_))
    };
    match action {
        AlterAction::Rename(_)
        | AlterAction::AlterColumn { change: ColumnChange::AddIdentity(_), .. } => true,
        AlterAction::AddConstraint(constraint) => has_index(constraint),
        AlterAction::AddColumn { column, constraints, .. } => {
            has_sequence(column) || constraints.iter().any(has_index)
        }
        _ => false,
    }
}

/// Returns whether PostgreSQL repeats `action` on each partition of `table`, which needs its ownership.
fn alters_partitions(action: &AlterAction, table: &Table) -> bool {
    match action {
        AlterAction::AddColumn { .. } | AlterAction::DropColumn { .. } => true,
        AlterAction::AlterColumn { name, change } => match change {
            ColumnChange::SetNotNull(true) => {
                table.find_column(name).is_some_and(|column| !column.is_not_null)
            }
            ColumnChange::AddIdentity(_)
            | ColumnChange::SetIdentity { .. }
            | ColumnChange::DropIdentity { .. } => false,
            _ => true,
        },
        AlterAction::AddConstraint(constraint) => {
            matches!(constraint.kind, ConstraintKind::Check(_))
        }
        AlterAction::DropConstraint { name, .. } | AlterAction::RenameConstraint { name, .. } => {
            table.checks.iter().any(|check| check.name == *name)
        }
        _ => false,
    }
}
