//! Calls of trigger functions.

use std::sync::Arc;

use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::{SqlResult, Type, Value};

use celldb_sql_binder::bind::Shape;
use celldb_sql_catalog::{Function, Oid, StoredBody, Table, Trigger};

use super::activation::{CallKey, run_call};
use super::{Interpreter, ResultKind};
use crate::environment::Environment;

/// These follow `old` and `new` in the frame.
const SPECIAL_VARIABLES: [(&str, Type); 10] = [
    ("tg_name", Type::Name),
    ("tg_when", Type::Text),
    ("tg_level", Type::Text),
    ("tg_op", Type::Text),
    ("tg_relid", Type::Oid),
    ("tg_relname", Type::Name),
    ("tg_table_name", Type::Name),
    ("tg_table_schema", Type::Name),
    ("tg_nargs", Type::Int4),
    ("tg_argv", Type::TEXT_ARRAY),
];

/// One reason to fire a trigger. The rows are absent for a statement.
#[derive(Clone, Copy)]
pub(crate) struct TriggerEvent<'a> {
    pub operation: TriggerOperation,
    pub old_row: Option<&'a [Value]>,
    pub new_row: Option<&'a [Value]>,
}

impl<'a> Interpreter<'a> {
    pub(super) fn for_trigger(
        caller: &'a Environment<'a>,
        function: &Function,
        trigger: &Trigger,
    ) -> Self {
        let trigger_id = (!trigger.transition_tables.is_empty()).then_some(trigger.id);
        let table_id = trigger.table_id;
        let mut interpreter =
            Self::from_attributes(caller, function, trigger_id.unwrap_or(table_id));
        interpreter.trigger_id = trigger_id;
        interpreter.result_kind = ResultKind::Row;
        interpreter.declare_rows(table_id);
        // A name can also be written with Unicode escapes.
        let text = function.body.text.to_ascii_lowercase();
        for (name, data_type) in SPECIAL_VARIABLES {
            if text.contains(name) || text.contains("u&") {
                interpreter.frame.declare_value(name, data_type, Value::Null);
            }
        }
        interpreter.frame.declare_found();
        interpreter
    }

    pub(super) fn for_condition(
        caller: &'a Environment<'a>,
        trigger: &Trigger,
        condition: &StoredBody,
    ) -> Self {
        let mut interpreter =
            Self::new(caller, &condition.tree, Some((trigger.id, trigger.table_id)));
        interpreter.bindings = condition.bindings.clone();
        interpreter.declare_rows(trigger.table_id);
        interpreter
    }

    fn declare_rows(&mut self, table_id: Oid) {
        self.result_columns = self.caller.catalog.get_row_columns(table_id).into();
        for name in ["old", "new"] {
            let columns = Arc::clone(&self.result_columns);
            self.frame.declare(name, Shape::Row { columns, relation_id: Some(table_id) });
        }
    }

    fn assign_rows(&mut self, event: &TriggerEvent) {
        for (index, row) in [event.old_row, event.new_row].into_iter().enumerate() {
            self.frame.set_value(index, Value::Bool(row.is_none()));
            let fields = self.frame.get_fields_mut(index).iter_mut();
            fields.zip(row.unwrap_or_default()).for_each(|(field, value)| field.assign(value));
        }
    }

    fn assign_special_variables(&mut self, trigger: &Trigger, table: &Table, event: &TriggerEvent) {
        for index in 0..self.frame.variables.len() {
            let value = match self.frame.variables[index].name.as_str() {
                "tg_name" => trigger.name.as_str().into(),
                "tg_when" => if trigger.is_before { "BEFORE" } else { "AFTER" }.into(),
                "tg_level" => if trigger.is_per_row { "ROW" } else { "STATEMENT" }.into(),
                "tg_op" => event.operation.get_keyword().into(),
                "tg_relid" => Value::Int(table.id.into()),
                "tg_relname" | "tg_table_name" => table.name.as_str().into(),
                "tg_table_schema" => self.caller.catalog.get_schema_name(table.id).into(),
                "tg_nargs" => Value::Int(trigger.arguments.len() as i64),
                "tg_argv" if !trigger.arguments.is_empty() => Value::Array(
                    trigger.arguments.iter().map(|text| text.as_str().into()).collect(),
                ),
                _ => continue,
            };
            self.frame.set_value(index, value);
        }
    }
}

/// Returns whether the trigger has no `WHEN` condition, or one that is true.
pub(crate) fn test_trigger_condition(
    trigger: &Trigger,
    event: &TriggerEvent,
    environment: &Environment,
) -> SqlResult<bool> {
    if environment.host.is_replica_session() {
        return Ok(false);
    }
    let Some(condition) = &trigger.condition else { return Ok(true) };
    let Some(query) = condition.find_query() else { return Ok(true) };
    let create = || Interpreter::for_condition(environment, trigger, condition);
    run_call(CallKey::TriggerCondition(trigger.id), environment, create, |interpreter| {
        interpreter.assign_rows(event);
        interpreter.test(query)
    })
}

/// Calls the trigger's function, and returns the row that it returns.
pub(crate) fn fire_trigger(
    trigger: &Trigger,
    event: &TriggerEvent,
    environment: &Environment,
) -> SqlResult<Option<Vec<Value>>> {
    let function = environment.catalog.get_function(trigger.function_id)?;
    let table = environment.catalog.get_table(trigger.table_id)?;
    let create = || Interpreter::for_trigger(environment, function, trigger);
    run_call(CallKey::Trigger(trigger.id), environment, create, |interpreter| {
        interpreter.assign_rows(event);
        interpreter.assign_special_variables(trigger, table, event);
        // Generated columns are computed after the `BEFORE` triggers, so `NEW` has nulls in them.
        for (field, column) in interpreter.frame.get_fields_mut(1).iter_mut().zip(&table.columns) {
            if trigger.is_before && column.is_generated() {
                *field = Value::Null;
            }
        }
        let rows =
            environment.state.procedural.enter_trigger(|| interpreter.compute_rows(function));
        Ok(rows?.into_rows().pop())
    })
}
