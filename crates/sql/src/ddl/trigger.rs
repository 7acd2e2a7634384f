//! `CREATE TRIGGER`, and the changes of a table that concern its triggers.

use celldb_sql_parser::ast::{CreateTrigger, Language, TriggerOperation};
use celldb_sql_parser::parse_expression;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;
use super::column::resolve_column_ids;
use crate::bind::{Binder, Parameters};
use crate::catalog::{ColumnId, FunctionResult, Object, Oid, Relation, Table, Trigger};

impl SchemaEditor<'_> {
    pub(super) fn create_trigger(&mut self, definition: &CreateTrigger) -> SqlResult<()> {
        let CreateTrigger { ref name, is_before, is_per_row, ref operations, deferral, .. } =
            *definition;
        if let Relation::View(_) = self.resolve_relation(&definition.table)? {
            return Err(SqlError::unsupported("a trigger on a view"));
        }
        let new_id = self.catalog.allocate_id()?;
        let table = self.resolve_table(&definition.table)?;
        if is_per_row && operations.contains(&TriggerOperation::Truncate) {
            return Err(SqlError::unsupported("a TRUNCATE trigger with FOR EACH ROW"));
        }
        let function = self.resolve_function(&definition.function, Some(&[]))?;
        if function.result != FunctionResult::Trigger {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "function {} must return type trigger",
                function.name
            ));
        }
        let (id, comment) = match self.catalog.find_trigger(table.id, name) {
            None => (new_id, None),
            Some(old) if definition.is_replacing && old.deferral.or(deferral).is_none() => {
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
            condition_column_ids: Vec::new(),
            condition_object_ids: Vec::new(),
            deferral,
            function_id: function.id,
            arguments: definition.arguments.clone(),
            is_enabled: true,
            comment,
        };
        if let Some(condition) = &definition.condition {
            self.set_trigger_condition(&mut trigger, table, condition)?;
        }
        self.catalog.put_object(Object::Trigger(trigger));
        Ok(())
    }

    fn set_trigger_condition(
        &self,
        trigger: &mut Trigger,
        table: &Table,
        text: &str,
    ) -> SqlResult<()> {
        let has_row = |missing_in| trigger.is_per_row && !trigger.operations.contains(&missing_in);
        let rows = [
            ("old", has_row(TriggerOperation::Insert)),
            ("new", has_row(TriggerOperation::Delete)),
        ];
        let mut binder = Binder::new(&self.catalog, Parameters::default());
        binder.check_trigger_condition(&parse_expression(text)?, table, rows).map_err(
            |mut error| {
                error.position = None;
                error
            },
        )?;
        let usage = binder.findings.usage;
        trigger.condition_column_ids = usage.table_columns.into_iter().map(|(_, id)| id).collect();
        trigger.condition_object_ids = Vec::from_iter(usage.object_ids);
        trigger.condition =
            Some((Language::Sql, format!("{}({text})", Trigger::CONDITION_PREFIX)).try_into()?);
        Ok(())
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

    /// Changes the trigger `name`, or every trigger of the table if that is `None`.
    pub(super) fn set_triggers_enabled(
        &mut self,
        table_id: Oid,
        name: Option<&str>,
        is_enabled: bool,
    ) -> SqlResult<()> {
        let triggers = match name {
            Some(name) => vec![self.resolve_trigger(self.get_table(table_id)?, name)?.clone()],
            None => self
                .catalog
                .get_triggers()
                .filter(|trigger| trigger.table_id == table_id)
                .cloned()
                .collect(),
        };
        for trigger in triggers {
            self.catalog.put_object(Object::Trigger(Trigger { is_enabled, ..trigger }));
        }
        Ok(())
    }

    /// Refuses `operation` on a column that a `WHEN` condition names, because that is stored as text.
    pub(super) fn check_unused_by_triggers(
        &self,
        table_id: Oid,
        column_id: ColumnId,
        operation: &str,
    ) -> SqlResult<()> {
        let trigger = self.catalog.get_triggers().find(|trigger| {
            trigger.table_id == table_id && trigger.condition_column_ids.contains(&column_id)
        });
        trigger.map_or(Ok(()), |Trigger { name, .. }| {
            Err(SqlError::unsupported(format!(
                "{operation} that the condition of trigger \"{name}\" uses"
            )))
        })
    }
}
