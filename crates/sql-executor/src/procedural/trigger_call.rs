//! Calls of trigger functions.

use std::sync::Arc;

use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::{SqlResult, Type, Value};

use super::{Interpreter, ResultKind};
use crate::ResultColumn;
use crate::environment::Environment;
use celldb_sql_binder::bind::Shape;
use celldb_sql_catalog::{Column, Oid, Trigger};

/// One reason to fire a trigger. The rows are absent for a statement.
#[derive(Clone, Copy)]
pub(crate) struct TriggerEvent<'a> {
    pub operation: TriggerOperation,
    pub old_row: Option<&'a [Value]>,
    pub new_row: Option<&'a [Value]>,
}

impl Interpreter<'_> {
    fn declare_rows(&mut self, table_id: Oid, columns: &Arc<[ResultColumn]>, event: &TriggerEvent) {
        for (name, row) in [("old", &event.old_row), ("new", &event.new_row)] {
            let index = self.frame.declare(
                name,
                Shape::Row { columns: Arc::clone(columns), relation_id: Some(table_id) },
            );
            self.frame.set_row(index, columns, row.map(<[_]>::to_vec));
        }
    }
}

/// Returns whether the trigger has no `WHEN` condition, or one that is true.
pub(crate) fn test_trigger_condition(
    trigger: &Trigger,
    event: &TriggerEvent,
    environment: &Environment,
) -> SqlResult<bool> {
    let Some(condition) = &trigger.condition else { return Ok(true) };
    let Some(query) = condition.find_query() else { return Ok(true) };
    let mut interpreter = Interpreter {
        bindings: condition.bindings.clone(),
        ..Interpreter::new(environment, &condition.tree, Some((trigger.id, trigger.table_id)))
    };
    interpreter.declare_rows(
        trigger.table_id,
        &environment.catalog.get_row_columns(trigger.table_id).into(),
        event,
    );
    environment.state.procedural.enter_call(|| interpreter.test(query))
}

/// Returns an interpreter that has the variables of the trigger's function.
pub(super) fn prepare_trigger_call<'a>(
    trigger: &Trigger,
    event: &TriggerEvent,
    environment: &'a Environment<'a>,
) -> SqlResult<Interpreter<'a>> {
    let catalog = environment.catalog;
    let (function, table) =
        (catalog.get_function(trigger.function_id)?, catalog.get_table(trigger.table_id)?);
    let columns: Arc<[_]> = catalog.get_row_columns(table.id).into();
    let mut interpreter = Interpreter {
        result_kind: ResultKind::Row,
        result_columns: Arc::clone(&columns),
        ..Interpreter::from_attributes(environment, function, table.id)
    };
    if trigger.is_before && table.columns.iter().any(Column::is_generated) {
        // Generated columns are computed after the `BEFORE` triggers, so `NEW` has nulls in them.
        let mut new_row = event.new_row.map(<[_]>::to_vec);
        for (value, column) in new_row.iter_mut().flatten().zip(&table.columns) {
            if column.is_generated() {
                *value = Value::Null;
            }
        }
        interpreter.declare_rows(
            table.id,
            &columns,
            &TriggerEvent { new_row: new_row.as_deref(), ..*event },
        );
    } else {
        interpreter.declare_rows(table.id, &columns, event);
    }
    let arguments = || trigger.arguments.iter().map(|argument| argument.as_str().into()).collect();
    let variables: [(_, _, &dyn Fn() -> Value); _] = [
        ("tg_name", Type::Name, &|| trigger.name.as_str().into()),
        ("tg_when", Type::Text, &|| if trigger.is_before { "BEFORE" } else { "AFTER" }.into()),
        ("tg_level", Type::Text, &|| if trigger.is_per_row { "ROW" } else { "STATEMENT" }.into()),
        ("tg_op", Type::Text, &|| event.operation.get_keyword().into()),
        ("tg_relid", Type::Oid, &|| Value::Int(table.id.into())),
        ("tg_relname", Type::Name, &|| table.name.as_str().into()),
        ("tg_table_name", Type::Name, &|| table.name.as_str().into()),
        ("tg_table_schema", Type::Name, &|| catalog.get_schema_name(table.id).into()),
        ("tg_nargs", Type::Int4, &|| Value::Int(trigger.arguments.len() as i64)),
        ("tg_argv", Type::TEXT_ARRAY, &|| {
            if trigger.arguments.is_empty() { Value::Null } else { Value::Array(arguments()) }
        }),
    ];
    for (name, data_type, get_value) in variables {
        interpreter.frame.declare_value(name, data_type, get_value());
    }
    Ok(interpreter)
}

/// Calls the trigger's function, and returns the row that it returns.
pub(crate) fn fire_trigger(
    trigger: &Trigger,
    event: &TriggerEvent,
    environment: &Environment,
) -> SqlResult<Option<Vec<Value>>> {
    let function = environment.catalog.get_function(trigger.function_id)?;
    let interpreter = prepare_trigger_call(trigger, event, environment)?;
    let state = &environment.state.procedural;
    let rows = state.enter_trigger(|| state.enter_call(|| interpreter.run_function(function)))?;
    Ok(rows.into_rows().pop())
}
