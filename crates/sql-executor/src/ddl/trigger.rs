//! `CREATE TRIGGER`, and the changes of a table that concern its triggers.

use celldb_sql_binder::schema_support::record_trigger_condition;
use celldb_sql_catalog::{FunctionResult, Item, Object, Oid, Relation, StoredBody, Table, Trigger};
use celldb_sql_parser::ast::{CreateTrigger, Language, TransitionTables, TriggerOperation};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;
use super::column::resolve_column_ids;

/// PostgreSQL's own trigger functions.
const BUILT_IN_FUNCTIONS: [&str; 3] = [
    "suppress_redundant_updates_trigger",
    "tsvector_update_trigger",
    "tsvector_update_trigger_column",
];

impl SchemaEditor<'_> {
    pub(super) fn create_trigger(&mut self, definition: &CreateTrigger) -> SqlResult<()> {
        let CreateTrigger { ref name, is_before, is_per_row, ref operations, deferral, .. } =
            *definition;
        if let Relation::View(_) = self.resolve_relation(&definition.table)? {
            return Err(SqlError::unsupported("a trigger on a view"));
        }
        let new_id = self.edit_catalog().allocate_id()?;
        let table = self.resolve_table(&definition.table)?;
        if is_per_row && operations.contains(&TriggerOperation::Truncate) {
            return Err(SqlError::unsupported("a TRUNCATE trigger with FOR EACH ROW"));
        }
        check_transition_tables(definition)?;
        let function = self.resolve_function(&definition.function, Some(&[])).map_err(|error| {
            match BUILT_IN_FUNCTIONS.contains(&definition.function.name.as_str()) {
                true => SqlError::unsupported(format!("the function {}", definition.function)),
                false => error,
            }
        })?;
        if function.result != FunctionResult::Trigger {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "function {} must return type trigger",
                function.name
            ));
        }
        let (id, comment) = match self.catalog.find_trigger(table.id, name) {
            None => (new_id, None),
            Some(old)
                if definition.is_replacing
                    && old.deferral.or(deferral).is_none()
                    && table.find_parent_item(Item::Object(old.id)).is_none() =>
            {
                (old.id, old.comment.clone())
            }
            Some(_) => {
                return Err(sql_error!(
                    DUPLICATE_OBJECT,
                    "trigger \"{name}\" for relation \"{}\" already exists",
                    table.name
                ));
            }
        };
        let mut trigger = Trigger {
            id,
            name: name.clone(),
            table_id: table.id,
            is_before,
            is_per_row,
            operations: operations.clone(),
            column_ids: resolve_column_ids(table, &definition.columns)?,
            condition: None,
            legacy_usage: Default::default(),
            deferral,
            function_id: function.id,
            arguments: definition.arguments.clone(),
            is_enabled: true,
            transition_tables: definition.transition_tables.clone(),
            comment,
        };
        if let Some(condition) = &definition.condition {
            trigger.condition = Some(self.store_trigger_condition(&trigger, condition)?);
        }
        self.edit_catalog().put_object(Object::Trigger(trigger.clone()));
        if definition.is_replacing && is_per_row {
            self.replace_partition_triggers(&trigger)?;
        }
        Ok(())
    }

    pub(super) fn store_trigger_condition(
        &self,
        trigger: &Trigger,
        text: &str,
    ) -> SqlResult<StoredBody> {
        let text = format!("{}({text})", StoredBody::EXPRESSION_PREFIX);
        let mut condition = StoredBody::try_from((Language::Sql, text))?;
        let recording = record_trigger_condition(trigger, &condition, &self.catalog);
        condition.bindings = Some(self.finish_body_recording(recording)?);
        Ok(condition)
    }

    pub(super) fn resolve_trigger(&self, table: &Table, name: &str) -> SqlResult<&Trigger> {
        self.catalog.find_trigger(table.id, name).ok_or_else(|| {
            sql_error!(
                UNDEFINED_OBJECT,
                "trigger \"{name}\" for table \"{}\" does not exist",
                table.name
            )
        })
    }

    /// Changes the trigger `name`, or every trigger of the table if that is `None`, and unless
    /// `is_only` their copies in the partitions.
    pub(super) fn set_triggers_enabled(
        &mut self,
        table_id: Oid,
        name: Option<&str>,
        is_enabled: bool,
        is_only: bool,
    ) -> SqlResult<()> {
        let mut triggers = match name {
            Some(name) => vec![self.resolve_trigger(self.get_table(table_id)?, name)?.clone()],
            None => self.catalog.list_table_triggers(table_id).cloned().collect(),
        };
        let copies = (triggers.iter().filter(|_| !is_only))
            .flat_map(|trigger| {
                self.catalog.list_inherited_items(table_id, Item::Object(trigger.id))
            })
            .filter_map(|(_, item)| self.catalog.get_object(item.get_object_id())?.as_trigger());
        triggers.extend(Vec::from_iter(copies.cloned()));
        for trigger in triggers {
            self.edit_catalog().put_object(Object::Trigger(Trigger { is_enabled, ..trigger }));
        }
        Ok(())
    }

    /// Applies `OR REPLACE` to the partitions of the table of the row trigger `trigger`. Their copies
    /// are enabled again, and their own triggers with its name give way to new copies.
    fn replace_partition_triggers(&mut self, trigger: &Trigger) -> SqlResult<()> {
        self.set_triggers_enabled(trigger.table_id, Some(&trigger.name), true, false)?;
        let mut own_items = Vec::new();
        for table in self.catalog.list_descendants(trigger.table_id) {
            let own = self.catalog.find_trigger(table.id, &trigger.name);
            let item = own.filter(|own| own.deferral.is_none()).map(|own| Item::Object(own.id));
            own_items.extend(item.filter(|&item| table.find_parent_item(item).is_none()));
        }
        self.drop_items(own_items, false)
    }
}

fn check_transition_tables(definition: &CreateTrigger) -> SqlResult<()> {
    let TransitionTables { old_name, new_name } = &definition.transition_tables;
    let problem = match definition.operations[..] {
        _ if definition.transition_tables.is_empty() => return Ok(()),
        _ if definition.is_before => {
            "a transition table can only be specified for an AFTER trigger"
        }
        [TriggerOperation::Truncate] | [_, _, ..] => {
            return Err(SqlError::unsupported(
                "a transition table for TRUNCATE or for more than one event",
            ));
        }
        _ if !definition.columns.is_empty() => {
            return Err(SqlError::unsupported(
                "a transition table for a trigger with a column list",
            ));
        }
        [TriggerOperation::Insert] if old_name.is_some() => {
            "OLD TABLE can only be specified for a DELETE or UPDATE trigger"
        }
        [TriggerOperation::Delete] if new_name.is_some() => {
            "NEW TABLE can only be specified for an INSERT or UPDATE trigger"
        }
        _ if old_name == new_name => "OLD TABLE name and NEW TABLE name cannot be the same",
        _ => return Ok(()),
    };
    Err(sql_error!(INVALID_OBJECT_DEFINITION, "{problem}"))
}
