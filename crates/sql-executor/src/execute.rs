//! The entry points that run a [`Plan`].

use std::borrow::Cow;
use std::sync::Arc;

use celldb_sql_binder::routine::internal::{convert_value, is_object_name};
use celldb_sql_catalog::Catalog;
use celldb_sql_parser::ast::{Definition, Explain};
use celldb_sql_planner::Explanation;
use celldb_sql_types::{SqlError, SqlResult, Type, Value, encode_storage, sql_error};
use celldb_transaction::TableLockMode;

use crate::environment::Environment;
use crate::plan::{Plan, PlanKind};
use crate::procedural::{CallMode, CallOutcome, Continuation};
use crate::statement::SuspendedQuery;
use crate::{CommandTag, Host, ResultColumn, RowSink, ddl, procedural, write};

/// Runs `plan`, whose catalog must be that of the transaction, and passes its rows to `sink` as they
/// are produced.
///
/// It opens no transaction or savepoint. After an error, the caller must roll back what the
/// statement has written, restore the [`TransactionState`](crate::TransactionState), and discard the rows.
pub fn execute(
    plan: &Plan,
    parameters: &[Value],
    host: &dyn Host,
    sink: &mut dyn RowSink,
) -> SqlResult<CommandTag> {
    execute_with_search_path(plan, None, parameters, host, sink)
}

/// The functions that `plan` calls look their names up through `search_path`, instead of the path
/// with which it was compiled, and do not share its exemption from privileges.
pub(crate) fn execute_with_search_path(
    plan: &Plan,
    search_path: Option<&[String]>,
    parameters: &[Value],
    host: &dyn Host,
    sink: &mut dyn RowSink,
) -> SqlResult<CommandTag> {
    let restricted_plan = restrict_new_enum_labels(plan, host)?;
    let plan = restricted_plan.as_deref().unwrap_or(plan);
    let catalog = search_path.map(|path| {
        let mut catalog = plan
            .get_catalog()
            .replace_search_path(path)
            .unwrap_or_else(|| Catalog::clone(plan.get_catalog()));
        catalog.set_table_exemption(false);
        Arc::new(catalog)
    });
    let environment = &Environment::new(catalog.as_ref().unwrap_or(plan.get_catalog()), host);
    let mut row_count = None;
    match plan.get_kind() {
        PlanKind::Data(statement) => {
            let parameters = check_parameters(parameters, plan.get_parameter_types(), environment)?;
            row_count = Some(run_with_object_names(plan, environment, sink, |sink| {
                statement.run(&parameters, environment, sink)
            })?);
        }
        PlanKind::Definition(definition) if !plan.is_block() => {
            return procedural::run_definition(definition, environment);
        }
        PlanKind::Definition(_) | PlanKind::Call { .. } => {
            run_block(plan, parameters, CallMode::Atomic, environment, sink)?;
        }
        PlanKind::Channel(command) => environment.state.add_channel_command(command.clone())?,
        PlanKind::SetConstraints { constraint_ids, is_deferred } => {
            write::set_constraints(constraint_ids.as_deref(), *is_deferred, environment)?;
        }
        PlanKind::LockTables { should_wait } => {
            ddl::lock_tables_explicitly(plan.get_table_locks(), *should_wait, environment)?;
        }
    }
    Ok(CommandTag { command: plan.get_command(), row_count })
}

/// The outcome of the part of `CALL` or `DO` that belongs to one transaction.
pub enum Segment {
    Finished(CommandTag),
    /// The caller ends the transaction as [`Continuation::end`] says, and resumes in a new one.
    Suspended(Box<Continuation>),
}

/// Like [`execute`], for `CALL` or `DO` outside a transaction block. It runs from the start or from
/// `continuation`, up to the end or to the next `COMMIT` or `ROLLBACK`. After a rollback, the same
/// segment can run again.
pub fn execute_segment(
    plan: &Plan,
    parameters: &[Value],
    continuation: Option<&Continuation>,
    host: &dyn Host,
    sink: &mut dyn RowSink,
) -> SqlResult<Segment> {
    let catalog = match continuation {
        Some(_) => &host.load_catalog()?.with_search_path(&host.get_search_path()),
        None => plan.get_catalog(),
    };
    let environment = &Environment::new(catalog, host);
    let mode = continuation.map_or(CallMode::NonAtomic, CallMode::Resumed);
    Ok(match run_block(plan, parameters, mode, environment, sink)? {
        Some(continuation) => Segment::Suspended(continuation),
        None => Segment::Finished(CommandTag { command: plan.get_command(), row_count: None }),
    })
}

/// Runs `CALL` or `DO`.
fn run_block(
    plan: &Plan,
    parameters: &[Value],
    mode: CallMode,
    environment: &Environment,
    sink: &mut dyn RowSink,
) -> SqlResult<Option<Box<Continuation>>> {
    let outcome = match plan.get_kind() {
        PlanKind::Call { procedure_id, arguments } => {
            let compute_inputs = || {
                let types = plan.get_parameter_types();
                let (parameters, mut rows) =
                    (check_parameters(parameters, types, environment)?, Vec::new());
                arguments.run(&parameters, environment, &mut rows)?;
                Ok((*procedure_id, rows.pop().unwrap_or_default()))
            };
            procedural::run_procedure(compute_inputs, mode, environment)?
        }
        PlanKind::Definition(definition) if let Definition::Do(body) = &**definition => {
            procedural::run_anonymous_block(body, mode, environment)?
        }
        _ => return Err(SqlError::internal("the plan is neither CALL nor DO")),
    };
    match outcome {
        CallOutcome::Suspended(continuation) => Ok(Some(continuation)),
        CallOutcome::Finished(_) if !plan.returns_rows() => Ok(None),
        CallOutcome::Finished(outputs) => {
            let write_outputs = |sink: &mut dyn RowSink| sink.write_row(&outputs).map(|()| 1);
            run_with_object_names(plan, environment, sink, write_outputs).map(|_| None)
        }
    }
}

/// Runs the deferred checks and triggers of the transaction, as its last statement before the commit.
pub fn run_deferred_constraints(catalog: &Arc<Catalog>, host: &dyn Host) -> SqlResult<()> {
    write::fire_deferred_events(&Environment::new(catalog, host))
}

/// Returns the physical plan that `plan` has with `parameters`. `ANALYZE` also runs it.
pub fn explain(
    plan: &Plan,
    parameters: &[Value],
    request: &Explain,
    host: &dyn Host,
) -> SqlResult<Explanation> {
    let PlanKind::Data(statement) = plan.get_kind() else {
        return Err(SqlError::unsupported("EXPLAIN of this statement"));
    };
    let environment = &Environment::new(plan.get_catalog(), host);
    let parameters = check_parameters(parameters, plan.get_parameter_types(), environment)?;
    statement.explain(&parameters, request, environment)
}

/// A query that computes each row when it is fetched. It owns its operators and its snapshot, and must
/// be dropped when its transaction ends, or rolls back to an earlier savepoint.
pub struct Portal {
    plan: Arc<Plan>,
    query: SuspendedQuery,
}

impl Portal {
    /// Starts `plan`, for which [`Plan::is_suspendable`] must hold.
    pub fn open(plan: &Arc<Plan>, parameters: &[Value], host: &dyn Host) -> SqlResult<Self> {
        let plan = restrict_new_enum_labels(plan, host)?.unwrap_or_else(|| Arc::clone(plan));
        let (PlanKind::Data(statement), true) = (plan.get_kind(), plan.is_suspendable()) else {
            return Err(SqlError::internal("only a query that writes no rows can be suspended"));
        };
        let environment = &Environment::new(plan.get_catalog(), host);
        let parameters = check_parameters(parameters, plan.get_parameter_types(), environment)?;
        Ok(Self { query: statement.open_query(&parameters, environment)?, plan })
    }

    /// Returns the number of rows, which is below the fetch limit of `sink` only at the end.
    pub fn fetch_rows(&mut self, host: &dyn Host, sink: &mut dyn RowSink) -> SqlResult<u64> {
        let mut catalog = Arc::clone(self.plan.get_catalog());
        if self.plan.locks_rows() {
            self.check_locked_tables(&*host.load_catalog()?)?;
        }
        // A function must maintain the indexes and constraints that exist now.
        if self.plan.may_run_functions() {
            catalog = host.load_catalog()?.with_search_path(&host.get_search_path());
        }
        let environment = &Environment::new(&catalog, host);
        run_with_object_names(&self.plan, environment, sink, |sink| {
            self.query.fetch_rows(environment, sink)
        })
    }

    /// A lock reads the newest version of its row, which must have the columns of the plan.
    fn check_locked_tables(&self, catalog: &Catalog) -> SqlResult<()> {
        let locks = self.plan.get_table_locks().iter();
        for lock in locks.filter(|lock| lock.mode == TableLockMode::RowShare) {
            let Ok(table) = self.plan.get_catalog().get_table(lock.table_id) else { continue };
            if !catalog.get_table(table.id).is_ok_and(|new| new.columns == table.columns) {
                let name = &table.name;
                return Err(sql_error!(
                    OBJECT_IN_USE,
                    "table \"{name}\" has been altered or dropped while a cursor was locking its rows"
                ));
            }
        }
        Ok(())
    }
}

/// Returns a plan that cannot use the enum labels that the transaction has added, if there are any.
fn restrict_new_enum_labels(plan: &Plan, host: &dyn Host) -> SqlResult<Option<Arc<Plan>>> {
    let labels = &host.get_executor_state().transaction_state.borrow().new_enum_labels;
    let recompile = || plan.recompile(&Arc::new(plan.get_catalog().restrict_enum_labels(labels)));
    (!labels.is_empty()).then(recompile).transpose()
}

fn run_with_object_names(
    plan: &Plan,
    environment: &Environment,
    sink: &mut dyn RowSink,
    run: impl FnOnce(&mut dyn RowSink) -> SqlResult<u64>,
) -> SqlResult<u64> {
    if plan.get_columns().iter().any(|column| is_object_name(column.data_type)) {
        run(&mut NamingSink { plan, environment, sink })
    } else {
        run(sink)
    }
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
}
