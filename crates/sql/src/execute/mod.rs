//! Execution of plans.
//!
//! A query is one SQLite statement. A modification reads its source rows with a query, computes
//! and checks each new row in Rust, and writes it with a statement that addresses one rowid.

mod access_analysis;
mod evaluate;
mod foreign_key;
mod hash_grouping;
mod key_lookup;
mod merge;
mod notification;
mod procedural;
mod program;
mod search;
mod subplan;
mod table_access;
mod table_writer;
mod transaction_state;
mod trigger;
mod unfetched_rows;
mod write;

use std::borrow::Cow;
use std::rc::Rc;

use celldb_sql_parser::ast::Definition;
use celldb_sql_types::{SqlResult, Type, Value, encode_storage, sql_error};

pub(crate) use foreign_key::ForeignKeyState;
pub(crate) use hash_grouping::GroupTable;
pub(crate) use procedural::{
    CallHistory, ProceduralState, SessionAccess, SessionKey, StoredRows, call_for_rows,
    call_for_value, check_sql_function, record_return_clause,
};
pub(crate) use program::Program;
pub(crate) use subplan::SubplanRuns;
pub use table_access::{ColumnMask, RowProbe, ScanKind, TableScan, TableWrite};
pub(crate) use transaction_state::SequenceChange;
pub use transaction_state::TransactionState;
pub(crate) use trigger::run_with_truncate_triggers;

use crate::environment::Environment;
use crate::host_boundary::TrackedHost;
use crate::plan::{Plan, PlanKind};
use crate::routine::internal::{convert_value, is_object_name};
use crate::{CommandTag, CursorPosition, Host, ResultColumn, RowSink, SqlConnection, ddl};

/// What every part of a running statement needs.
#[derive(Clone, Copy)]
struct Executor<'a> {
    connection: &'a SqlConnection,
    environment: &'a Environment<'a>,
}

/// Runs `plan`, whose catalog must be the one in the snapshot of `connection`, and passes its rows
/// to `sink` as they are produced.
///
/// It opens no transaction or savepoint. After an error, the caller must roll back what the
/// statement has written, and discard its rows.
pub fn execute(
    plan: &Plan,
    connection: &SqlConnection,
    parameters: &[Value],
    host: &dyn Host,
    sink: &mut dyn RowSink,
) -> SqlResult<CommandTag> {
    execute_with_search_path(plan, None, connection, parameters, &TrackedHost(host), sink)
}

/// The functions that `plan` calls look their names up through `search_path`, instead of the path
/// with which it was compiled.
pub(crate) fn execute_with_search_path(
    plan: &Plan,
    search_path: Option<&[String]>,
    connection: &SqlConnection,
    parameters: &[Value],
    host: &dyn Host,
    sink: &mut dyn RowSink,
) -> SqlResult<CommandTag> {
    let restricted_plan = restrict_new_enum_labels(plan, connection)?;
    let plan = restricted_plan.as_deref().unwrap_or(plan);
    let catalog =
        search_path.and_then(|path| plan.get_catalog().replace_search_path(path)).map(Rc::new);
    let catalog = catalog.as_ref().unwrap_or(plan.get_catalog());
    let environment = &Environment::new(catalog, host, connection).with_tables(plan.get_tables());
    let executor = Executor { connection, environment };
    let row_count = match plan.get_kind() {
        PlanKind::Program(program) => {
            let parameters = check_parameters(parameters, plan.get_parameter_types(), environment)?;
            let row_count = unfetched_rows::watch_locked_rows(program, executor, sink, |sink| {
                if plan.get_columns().iter().any(|column| is_object_name(column.data_type)) {
                    program.run(executor, &parameters, &mut NamingSink { plan, environment, sink })
                } else {
                    program.run(executor, &parameters, sink)
                }
            })?;
            Some(row_count)
        }
        PlanKind::Definition(definition) if let Definition::Do(body) = &**definition => {
            procedural::run_anonymous_block(body, environment)?;
            None
        }
        PlanKind::Definition(definition) => {
            return connection.with_context(catalog, host, || {
                ddl::execute(definition, connection, catalog, host)
            });
        }
        PlanKind::Channel(command) => {
            connection.add_channel_command(command.clone()).map(|()| None)?
        }
        PlanKind::SetConstraints { constraint_ids, is_deferred } => {
            // This plan also ends a `COPY`.
            connection.transaction_state.borrow_mut().copy_access = Default::default();
            foreign_key::set_constraints(executor, constraint_ids.as_deref(), *is_deferred)?;
            trigger::fire_deferred_triggers(executor, false)?;
            None
        }
        PlanKind::LockTables { should_wait } => {
            ddl::lock_tables_explicitly(plan.get_table_locks(), *should_wait, environment)?;
            None
        }
    };
    Ok(CommandTag { command: plan.get_command(), row_count })
}

/// Returns a plan that cannot use the enum labels that the transaction has added, if there are any.
fn restrict_new_enum_labels(
    plan: &Plan,
    connection: &SqlConnection,
) -> SqlResult<Option<Rc<Plan>>> {
    let labels = &connection.transaction_state.borrow().new_enum_labels;
    let recompile = || plan.recompile(&Rc::new(plan.get_catalog().restrict_enum_labels(labels)));
    (!labels.is_empty()).then(recompile).transpose()
}

/// Completes the input of the parameter types that the wire codecs cannot read without a catalog.
fn check_parameters<'a>(
    values: &'a [Value],
    types: &[Type],
    environment: &Environment,
) -> SqlResult<Cow<'a, [Value]>> {
    if values.len() != types.len() {
        let (actual, expected) = (values.len(), types.len());
        return Err(sql_error!(
            PROTOCOL_VIOLATION,
            "{actual} parameters supplied, but the statement requires {expected}"
        ));
    }
    let mut checked_values = Cow::Borrowed(values);
    for (index, (value, &data_type)) in values.iter().zip(types).enumerate() {
        if matches!(data_type.get_element_type().unwrap_or(data_type), Type::Enum(_)) {
            encode_storage(value, data_type, environment)?;
        } else if is_object_name(data_type) {
            let source =
                if matches!(value, Value::Array(_)) { Type::TEXT_ARRAY } else { Type::Text };
            checked_values.to_mut()[index] =
                convert_value(value.clone(), source, data_type, environment)?;
        }
    }
    Ok(checked_values)
}

/// Replaces the OIDs in `regclass` and similar result columns with names.
struct NamingSink<'a> {
    plan: &'a Plan,
    environment: &'a Environment<'a>,
    sink: &'a mut dyn RowSink,
}

impl RowSink for NamingSink<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        let convert = |(value, column): (&Value, &ResultColumn)| {
            let target = match column.data_type {
                data_type if !is_object_name(data_type) => data_type,
                Type::Array(_) => Type::TEXT_ARRAY,
                _ => Type::Text,
            };
            convert_value(value.clone(), column.data_type, target, self.environment)
        };
        let row =
            row.iter().zip(self.plan.get_columns()).map(convert).collect::<SqlResult<Vec<_>>>()?;
        self.sink.write_row(&row)
    }

    fn get_fetch_limit(&self) -> u64 {
        self.sink.get_fetch_limit()
    }

    fn get_cursor_position(&self) -> Option<CursorPosition> {
        self.sink.get_cursor_position()
    }
}
