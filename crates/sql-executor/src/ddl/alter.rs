//! Dispatches the actions of `ALTER`.

use celldb_sql_catalog::{Item, Oid, Relation};
use celldb_sql_parser::ast::{
    AlterAction, ColumnChange, ConstraintDefinition, ConstraintKind, ObjectKind, QualifiedName,
};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::column::resolve_column;
use super::{SchemaEditor, create_wrong_kind_error};

/// PostgreSQL runs the actions of one statement in this order, whatever their order in the text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Drop,
    SetType,
    AddColumn,
    SetNotNull,
    AddKey,
    Other,
}

impl SchemaEditor<'_> {
    pub(super) fn alter_object(
        &mut self,
        kind: ObjectKind,
        name: &QualifiedName,
        if_exists: bool,
        actions: &[AlterAction],
    ) -> SqlResult<()> {
        match kind {
            ObjectKind::Schema
                if self.catalog.has_schema(&name.name)
                    && matches!(actions, [AlterAction::Security(_)]) =>
            {
                return Ok(());
            }
            ObjectKind::Schema => return Err(SqlError::unsupported("ALTER SCHEMA")),
            ObjectKind::Type => {
                return actions.iter().try_for_each(|action| match action {
                    AlterAction::AddField { .. }
                    | AlterAction::DropColumn { .. }
                    | AlterAction::AlterColumn { .. } => self.alter_composite(name, action),
                    _ => self.alter_enum(name, action),
                });
            }
            _ => {}
        }
        let Some(relation) = self.find_relation(name)? else {
            return self.skip_or_fail(if_exists, self.create_missing_error("relation", name));
        };
        // `ALTER TABLE` and `ALTER INDEX ... RENAME` accept relations of every kind.
        let is_index_rename =
            matches!((kind, actions), (ObjectKind::Index, [AlterAction::Rename(_)]));
        if kind != relation.get_kind() && kind != ObjectKind::Table && !is_index_rename {
            return Err(create_wrong_kind_error(relation, kind));
        }
        match (relation, actions) {
            (_, [AlterAction::Rename(new_name)]) => {
                self.rename_relation(relation.get_id(), new_name)
            }
            (_, [AlterAction::Security(_) | AlterAction::SetStorageParameters]) => Ok(()),
            (_, [AlterAction::Partition(action)]) => {
                self.run_partition_action(relation.get_id(), action)
            }
            (Relation::Table(table), _)
                if table.materialization.is_none()
                    || matches!(
                        actions,
                        [AlterAction::AlterColumn { change: ColumnChange::Rename(_), .. }]
                    ) =>
            {
                self.alter_table(table.id, actions, name.is_only)
            }
            (Relation::Sequence(sequence), [AlterAction::SetSequenceOptions(options)]) => {
                self.alter_sequence(sequence.id, options)
            }
            (Relation::View(view), [AlterAction::AlterColumn { name, change }]) => match change {
                ColumnChange::Rename(new_name) => {
                    self.rename_view_column(view.clone(), name, new_name)
                }
                _ => Err(SqlError::unsupported("ALTER COLUMN on a view")),
            },
            _ => Err(create_wrong_kind_error(relation, ObjectKind::Table)),
        }
    }

    fn alter_table(
        &mut self,
        table_id: Oid,
        actions: &[AlterAction],
        is_only: bool,
    ) -> SqlResult<()> {
        let table_ids =
            &if is_only { vec![table_id] } else { self.catalog.list_subtree_ids(table_id) };
        if !matches!(
            actions,
            [AlterAction::AlterColumn { change: ColumnChange::Rename(_), .. }
                | AlterAction::RenameConstraint { .. }]
        ) {
            table_ids.iter().try_for_each(|&id| self.check_no_deferred_checks(id))?;
        }
        let type_changes = table_ids.iter().map(|&id| self.bind_type_changes(id, actions));
        let type_changes = type_changes.collect::<SqlResult<_>>()?;
        for action in actions.iter().filter(|action| get_phase(action) == Phase::Drop) {
            self.run_table_action(table_ids, action.clone())?;
        }
        self.apply_type_changes(type_changes)?;
        let mut pending_actions = actions.to_vec();
        pending_actions.retain(|action| get_phase(action) > Phase::SetType);
        while let Some(index) =
            (0..pending_actions.len()).min_by_key(|&i| get_phase(&pending_actions[i]))
        {
            let constraints = self.run_table_action(table_ids, pending_actions.remove(index))?;
            pending_actions
                .splice(index..index, constraints.into_iter().map(AlterAction::AddConstraint));
        }
        Ok(())
    }

    /// Returns the constraints of a new column, which belong to later phases. `table_ids` are the named
    /// table and the partitions that the statement includes. A partition can override its defaults and
    /// the states of its triggers, so those actions apply to it even if they leave the parent unchanged.
    fn run_table_action(
        &mut self,
        table_ids: &[Oid],
        action: AlterAction,
    ) -> SqlResult<Vec<ConstraintDefinition>> {
        let table_id = table_ids[0];
        match action {
            AlterAction::AddColumn { column, constraints, if_not_exists } => {
                if self.add_column(table_id, &column, if_not_exists)? {
                    return Ok(constraints);
                }
            }
            AlterAction::DropColumn { name, if_exists, is_cascade } => {
                match resolve_column(self.get_table(table_id)?, &name) {
                    Ok(column) => {
                        self.drop_items(vec![Item::Column(table_id, column.id)], is_cascade)?
                    }
                    Err(error) => self.skip_or_fail(if_exists, error)?,
                }
            }
            AlterAction::AlterColumn {
                name,
                change: change @ (ColumnChange::SetDefault(_) | ColumnChange::SetNotNull(false)),
            } => table_ids.iter().try_for_each(|&id| self.alter_column(id, &name, &change))?,
            AlterAction::AlterColumn { name, change } => {
                self.alter_column(table_id, &name, &change)?
            }
            AlterAction::AddConstraint(constraint) => self.add_constraint(table_id, &constraint)?,
            AlterAction::DropConstraint { name, if_exists, is_cascade } => {
                self.drop_constraint(table_id, &name, if_exists, is_cascade)?;
            }
            AlterAction::RenameConstraint { name, new_name } => {
                self.rename_constraint(table_id, &name, &new_name)?;
            }
            AlterAction::SetTriggerEnabled { name, is_enabled } => self.set_triggers_enabled(
                table_id,
                name.as_deref(),
                is_enabled,
                table_ids.len() == 1,
            )?,
            AlterAction::SetReplicaIdentity(identity) => {
                self.set_replica_identity(table_id, &identity)?
            }
            AlterAction::ValidateConstraint(name) => self.validate_constraint(table_id, &name)?,
            AlterAction::SetConstraintDeferral { name, deferral } => {
                self.set_constraint_deferral(table_id, &name, deferral)?;
            }
            AlterAction::Security(_) | AlterAction::SetStorageParameters => {}
            AlterAction::Partition(_)
            | AlterAction::Rename(_)
            | AlterAction::SetSequenceOptions(_)
            | AlterAction::AddField { .. }
            | AlterAction::AddEnumLabel { .. }
            | AlterAction::RenameEnumLabel { .. } => {
                return Err(sql_error!(WRONG_OBJECT_TYPE, "this action does not apply to a table"));
            }
        }
        Ok(Vec::new())
    }
}

fn get_phase(action: &AlterAction) -> Phase {
    match action {
        AlterAction::DropColumn { .. } | AlterAction::DropConstraint { .. } => Phase::Drop,
        AlterAction::AlterColumn { change, .. } => match change {
            ColumnChange::SetDefault(None)
            | ColumnChange::SetNotNull(false)
            | ColumnChange::DropIdentity { .. } => Phase::Drop,
            ColumnChange::SetType { .. } => Phase::SetType,
            ColumnChange::SetNotNull(true) => Phase::SetNotNull,
            _ => Phase::Other,
        },
        AlterAction::AddColumn { .. } => Phase::AddColumn,
        AlterAction::AddConstraint(constraint) => match constraint.kind {
            ConstraintKind::Exclusion(_)
            | ConstraintKind::Key { .. }
            | ConstraintKind::KeyUsingIndex { .. } => Phase::AddKey,
            _ => Phase::Other,
        },
        _ => Phase::Other,
    }
}
