//! The table locks of DDL and of `LOCK TABLE`.
//!
//! A statement first locks the relations that it names, in PostgreSQL's mode, so that it upgrades no
//! lock. At its end, it locks whatever else differs in its catalog, so that no step can omit a lock.

use std::collections::BTreeSet;

use celldb_sql_binder::TableLockMode::{
    AccessExclusive, Share, ShareRowExclusive, ShareUpdateExclusive,
};
use celldb_sql_catalog::{Bindings, Catalog, Item, Object, Oid, Relation, TEMPORARY_SCHEMA};
use celldb_sql_parser::ast::{
    self, AlterAction, ConstraintKind, Definition, Privileges, SecurityOption,
};
use celldb_sql_types::{SqlResult, count_steps, sql_error};
use celldb_transaction::{TableLock, TableLockMode};

use super::SchemaEditor;
use crate::environment::Environment;

/// The cost of locking a table, in the steps of [`count_steps`].
const STEPS_PER_LOCK: usize = 32;

/// Returns the mode in which `definition` locks the existing relations that it changes.
pub(super) fn select_mode(definition: &Definition) -> TableLockMode {
    match definition {
        Definition::Comment { .. } => ShareUpdateExclusive,
        Definition::CreateIndex(index) if index.is_concurrent => ShareUpdateExclusive,
        Definition::CreateIndex(_) => Share,
        Definition::Refresh { is_concurrent: true, .. } => TableLockMode::Exclusive,
        Definition::CreateTrigger(_) => ShareRowExclusive,
        Definition::Alter { actions, .. } => {
            actions.iter().map(select_action_mode).max().unwrap_or(AccessExclusive)
        }
        _ => AccessExclusive,
    }
}

fn select_action_mode(action: &AlterAction) -> TableLockMode {
    match action {
        AlterAction::ValidateConstraint(_) | AlterAction::SetStorageParameters => {
            ShareUpdateExclusive
        }
        // The parent is locked exclusively only after the rows have been checked.
        AlterAction::Partition(ast::PartitionAction::AttachTable { .. }) => ShareUpdateExclusive,
        AlterAction::SetTriggerEnabled { .. } | AlterAction::SetSequenceOptions(_) => {
            ShareRowExclusive
        }
        AlterAction::AddConstraint(constraint)
            if matches!(constraint.kind, ConstraintKind::ForeignKey(_)) =>
        {
            ShareRowExclusive
        }
        _ => AccessExclusive,
    }
}

/// Returns the locks on the existing relations that `definition` names. An index stands for its table.
pub(crate) fn list_named_locks(definition: &Definition, catalog: &Catalog) -> Vec<TableLock> {
    let names = match definition {
        Definition::Alter { .. }
        | Definition::CreateIndex(_)
        | Definition::CreateTrigger(_)
        | Definition::Drop(_)
        | Definition::Refresh { .. }
        | Definition::Truncate { .. } => definition.get_object_names(),
        Definition::Access(command)
            if let ast::AccessCommand::ChangePolicy { table, .. } = &**command =>
        {
            std::slice::from_ref(table)
        }
        _ => &[],
    };
    let relations = names.iter().filter_map(|name| catalog.resolve_relation(name).ok());
    let table_ids = relations.map(|relation| Item::from(relation).get_object_id());
    table_ids.map(|table_id| TableLock { table_id, mode: select_mode(definition) }).collect()
}

/// Returns whether `definition` names only objects that no other session can see.
pub(super) fn is_temporary(definition: &Definition, catalog: &Catalog) -> bool {
    let is_in_temporary_schema =
        |name: &ast::QualifiedName| name.schema.as_deref() == Some(TEMPORARY_SCHEMA);
    let (names, locks) = (definition.get_object_names(), list_named_locks(definition, catalog));
    match definition {
        Definition::Drop(drop) if drop.is_internal => true,
        _ if names.is_empty() => false,
        _ if locks.len() == names.len() => {
            locks.iter().all(|lock| catalog.is_temporary(lock.table_id))
        }
        _ => names.iter().all(is_in_temporary_schema),
    }
}

/// Returns the privileges of which `LOCK TABLE` needs one.
fn select_lock_privileges(mode: TableLockMode) -> Privileges {
    let changes = Privileges::UPDATE | Privileges::DELETE | Privileges::TRUNCATE;
    match mode {
        TableLockMode::AccessShare => Privileges::SELECT,
        TableLockMode::RowExclusive => Privileges::INSERT | changes,
        _ => changes,
    }
}

/// Returns the locks of `LOCK TABLE`, which extend from a view to the relations behind it.
pub(crate) fn list_explicit_locks(
    lock: &ast::Lock,
    catalog: &Catalog,
) -> SqlResult<Vec<TableLock>> {
    let is_lockable =
        |id| matches!(catalog.get_object(id), Some(Object::Table(_) | Object::View(_)));
    let mut table_ids = Vec::new();
    for name in &lock.tables {
        match catalog.resolve_relation(name)?.get_id() {
            id if is_lockable(id) => {
                catalog.check_schema_usage(id)?;
                catalog.check_privilege(id, select_lock_privileges(lock.mode))?;
                table_ids.push(id)
            }
            _ => return Err(sql_error!(WRONG_OBJECT_TYPE, "cannot lock relation \"{name}\"")),
        }
    }
    let named_ids =
        table_ids.clone().into_iter().zip(&lock.tables).filter(|(_, name)| !name.is_only);
    let list_descendant_ids = |id| catalog.list_descendants(id).into_iter().map(|table| table.id);
    table_ids.extend(named_ids.flat_map(|(id, _)| list_descendant_ids(id)));
    let (mut listed_ids, mut index) = (BTreeSet::from_iter(table_ids.iter().copied()), 0);
    while let Some(&id) = table_ids.get(index) {
        index += 1;
        let Some(Object::View(view)) = catalog.get_object(id) else { continue };
        let role_id = match catalog.has_security_option(id, SecurityOption::Invoker) {
            true => catalog.get_role_id(),
            false => catalog.get_owner_id(id),
        };
        // A function in `FROM` has a range too, but no dependency on the relation of its row type.
        let Bindings { ranges, dependencies, .. } = &*view.query.bindings;
        // As in PostgreSQL, the lock does not extend to a materialized view.
        let is_materialized =
            |id| catalog.get_table(id).is_ok_and(|table| table.materialization.is_some());
        let used_ids =
            ranges.values().map(|range| range.relation_id).filter(|&id| !is_materialized(id));
        for id in used_ids.filter(|&id| is_lockable(id) && dependencies.contains(&Item::Object(id)))
        {
            if !catalog.has_privilege(role_id, id, select_lock_privileges(lock.mode)) {
                return Err(catalog.create_privilege_error(id));
            }
            let ids = [id].into_iter().chain(list_descendant_ids(id));
            table_ids.extend(ids.filter(|&id| listed_ids.insert(id)));
        }
    }
    Ok(table_ids.into_iter().map(|table_id| TableLock { table_id, mode: lock.mode }).collect())
}

/// Runs `LOCK TABLE`.
pub(crate) fn lock_tables_explicitly(
    locks: &[TableLock],
    should_wait: bool,
    environment: &Environment,
) -> SqlResult<()> {
    for &lock in locks {
        count_steps(STEPS_PER_LOCK)?;
        if lock.mode != TableLockMode::AccessShare && !environment.host.is_owner() {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "a read-only user can lock a table only in ACCESS SHARE mode"
            ));
        }
        if !environment.store.lock_table(lock, should_wait)? {
            let relation = environment.catalog.find_relation_by_id(lock.table_id);
            let name = relation.map_or("", Relation::get_name);
            return Err(sql_error!(
                LOCK_NOT_AVAILABLE,
                "could not obtain lock on relation \"{name}\""
            ));
        }
    }
    Ok(())
}

impl SchemaEditor<'_> {
    pub(super) fn lock_table(&self, table_id: Oid, mode: TableLockMode) -> SqlResult<()> {
        count_steps(STEPS_PER_LOCK)?;
        self.store.lock_table(TableLock { table_id, mode }, true).map(drop)
    }

    /// Locks what `definition` has changed in `previous`.
    pub(super) fn lock_changed_objects(
        &self,
        definition: &Definition,
        previous: &Catalog,
    ) -> SqlResult<()> {
        let (mode, changed_ids) =
            (select_mode(definition), self.catalog.list_changed_ids(previous));
        for object in changed_ids.iter().filter_map(|&id| previous.get_object(id)) {
            let edited = self.catalog.get_object(object.get_id());
            match object {
                _ if edited == Some(object) => {}
                Object::Table(_) | Object::Sequence(_) => self.lock_table(object.get_id(), mode)?,
                Object::Trigger(trigger) => self.lock_table(trigger.table_id, mode)?,
                Object::Policy(policy) => self.lock_table(policy.table_id, mode)?,
                // As in PostgreSQL, a change of privileges waits for no transaction.
                Object::Role(_) | Object::Security(_) | Object::Settings(_) | Object::Schema(_) => {
                }
                // Its table is locked, or else the database.
                Object::PublicationMember(_) => {}
                _ if previous.is_temporary(object.get_id()) => {}
                _ if matches!(definition, Definition::Comment { .. }) => {}
                // Statements do not lock the views, functions and types that they use.
                Object::View(_) | Object::Function(_) => self.store.record_code_change(),
                // A new name changes no value. An open writer could not decode a new label.
                Object::Enum(old)
                    if let Some(Object::Enum(new)) = edited
                        && new.definition.get_labels() == old.definition.get_labels() =>
                {
                    self.store.record_code_change()
                }
                // The tables that have used it are locked.
                Object::Enum(_)
                | Object::Domain(_)
                | Object::Composite(_)
                | Object::Extension(_)
                    if edited.is_none() =>
                {
                    self.store.record_code_change()
                }
                _ => self.store.lock_database()?,
            }
        }
        (changed_ids.iter().filter_map(|&id| self.catalog.get_object(id)?.as_trigger()))
            .filter(|trigger| previous.get_object(trigger.id).is_none())
            .try_for_each(|trigger| self.lock_table(trigger.table_id, mode))
    }
}
