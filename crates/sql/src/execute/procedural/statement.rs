//! Compiles and runs the SQL statements of a body.

use std::cell::RefCell;
use std::rc::Rc;

use celldb_sql_parser::ast::procedural::{Body, Command, Embedded, Instruction};
use celldb_sql_parser::ast::{self, Statement};
use celldb_sql_parser::{parse_query, parse_statements};
use celldb_sql_types::{
    BYTES_PER_STEP, CastContext, NO_TYPMOD, SqlError, SqlResult, Type, Value, count_steps,
    find_cast, sql_error,
};
use rustc_hash::FxHashMap;

use super::frame::Frame;
use super::{BodyKey, Interpreter, ResultKind};
use crate::bind::{Binder, Parameters, Recording, Shape, TableUse, Variable};
use crate::catalog::{Bindings, CatalogCache, Domain, TypeDescriptor};
use crate::environment::Environment;
use crate::execute::evaluate::Inputs;
use crate::execute::unfetched_rows::watch_locked_rows;
use crate::execute::{Executor, Program};
use crate::row_buffer::RowBuffer;
use crate::search_path::SearchPath;
use crate::tree::{self, Expr, QueryBody, Select, Step};
use crate::{CursorPosition, ResultColumn, RowSink};

const MAX_CACHED_STATEMENTS: usize = 256;

/// A body or a domain, and the id of a statement within it.
type StatementKey = (Option<BodyKey>, usize);

/// The statements compiled for one catalog.
#[derive(Default)]
pub(super) struct StatementCache {
    catalog_hash: u128,
    entries: FxHashMap<StatementKey, Rc<Compiled>>,
}

struct Compiled {
    /// The statement is valid while the frame has these.
    variables: Vec<Variable>,
    program: Program,
    /// The only output of a query that needs no SQLite.
    expression: Option<Expr>,
    columns: Rc<[ResultColumn]>,
    tables: TableUse,
    search_path: Rc<[String]>,
    has_effects_per_row: bool,
    locks_rows: bool,
    /// The fields of the only output, if that is a record and they are known.
    fields: Rc<[ResultColumn]>,
}

/// The result of a statement.
#[derive(Default)]
pub(super) struct Outcome {
    pub columns: Rc<[ResultColumn]>,
    pub rows: Vec<Vec<Value>>,
    pub row_count: u64,
    pub is_query: bool,
    fields: Rc<[ResultColumn]>,
    /// See [`Plan::has_effects_per_row`](crate::Plan::has_effects_per_row).
    pub has_effects_per_row: bool,
}

/// How many rows of a statement are needed.
#[derive(Clone, Copy)]
pub(super) enum RowLimit {
    /// Runs the statement to its end, and keeps this many rows.
    Keep(usize),
    /// Stops a query after this many rows, so later rows cause no side effect and no error.
    Fetch(usize),
    /// Keeps all rows for a loop, which has fetched only some of them.
    Cursor(CursorPosition),
}

/// Keeps the first rows of a statement.
struct LimitedSink {
    rows: RowBuffer,
    limit: RowLimit,
}

impl RowSink for LimitedSink {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        match self.limit {
            RowLimit::Keep(limit) | RowLimit::Fetch(limit)
                if self.rows.get_rows().len() >= limit =>
            {
                Ok(())
            }
            _ => self.rows.write_row(row),
        }
    }

    fn get_cursor_position(&self) -> Option<CursorPosition> {
        if let RowLimit::Cursor(position) = self.limit { Some(position) } else { None }
    }

    fn get_fetch_limit(&self) -> u64 {
        if let RowLimit::Fetch(limit) = self.limit { limit as u64 } else { u64::MAX }
    }
}

fn is_data_statement(statement: &Statement) -> bool {
    matches!(
        statement,
        Statement::Query(_)
            | Statement::Insert(_)
            | Statement::Update(_)
            | Statement::Delete(_)
            | Statement::Merge(_)
    )
}

fn find_expression(statement: &tree::Statement) -> Option<Expr> {
    let Step::Query(tree::Query { body: QueryBody::Select(select), .. }) = &statement.main else {
        return None;
    };
    let [output] = &select.outputs[..] else { return None };
    let is_bare = **select == Select { outputs: select.outputs.clone(), ..Select::default() };
    let needs_sqlite = output.has_subquery()
        || output.contains(&Expr::is_window_call)
        || !statement.stored_tables.is_empty();
    let mut expression = (is_bare && !needs_sqlite).then(|| output.clone())?;
    expression.fold_null_calls();
    Some(expression)
}

fn find_output_fields(binder: &Binder, statement: &tree::Statement) -> Rc<[ResultColumn]> {
    let Step::Query(tree::Query { body: QueryBody::Select(select), .. }) = &statement.main else {
        return Rc::default();
    };
    let [output @ Expr { data_type: Type::Record, .. }] = &select.outputs[..] else {
        return Rc::default();
    };
    binder
        .find_record_fields(output)
        .iter()
        .map(|(name, descriptor)| ResultColumn::from_type(name, *descriptor))
        .collect()
}

fn create_utility_error() -> SqlError {
    SqlError::unsupported("a statement other than SELECT, INSERT, UPDATE or DELETE in a function")
}

/// Errors in a body have no position in the client's statement.
fn remove_position(mut error: SqlError) -> SqlError {
    error.position = None;
    error
}

impl Interpreter<'_> {
    pub(super) fn create_environment(&self) -> Environment<'_> {
        Environment::new(self.get_catalog(), self.caller.host, self.caller.connection)
    }

    fn compile(
        &self,
        statement: &Statement,
        parameter_types: &[Type],
        variables: &[Variable],
        bindings: Option<&Rc<Bindings>>,
    ) -> SqlResult<Compiled> {
        let catalog = self.get_catalog();
        let mut binder = Binder::new(catalog, Parameters::new(parameter_types));
        binder.bindings = bindings.cloned().unwrap_or_default();
        let bound = binder
            .bind_with_variables(statement, variables, self.name_priority)
            .map_err(remove_position)?;
        binder.parameters.check_declared(parameter_types.len())?;
        if !self.is_volatile
            && (binder.findings.locks_rows || !binder.findings.tables.written.is_empty())
        {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "writing or locking rows is not allowed in a non-volatile function"
            ));
        }
        Ok(Compiled {
            variables: variables.to_vec(),
            expression: find_expression(&bound),
            fields: find_output_fields(&binder, &bound),
            locks_rows: binder.findings.locks_rows,
            columns: bound.main.get_columns().into(),
            program: Program::new(bound, Vec::new(), catalog)?,
            tables: binder.findings.tables,
            search_path: Rc::clone(catalog.get_search_path()),
            has_effects_per_row: binder.findings.has_effects_per_row,
        })
    }

    fn find_or_compile(&self, embedded: &Embedded) -> SqlResult<Rc<Compiled>> {
        let variables = &self.frame.variables;
        self.find_or_insert((self.cache_key, embedded.id), variables, || {
            let bindings = self.bindings.as_ref();
            self.compile(&embedded.statement, &self.list_input_types(), variables, bindings)
        })
    }

    /// Returns the types of the variables that have a number.
    fn list_input_types(&self) -> Vec<Type> {
        let get_type = |input: &Variable| match input.shape {
            Shape::Scalar(descriptor) => descriptor.data_type,
            Shape::Row { .. } => Type::Record,
        };
        self.frame.variables[..self.frame.numbered_count].iter().map(get_type).collect()
    }

    pub(super) fn record_bindings(&self, query: &Embedded) -> SqlResult<Recording> {
        let parameters = Parameters::new(&self.list_input_types());
        Recording::create(self.get_catalog(), parameters, |binder| {
            binder.bind_with_variables(&query.statement, &self.frame.variables, self.name_priority)
        })
    }

    /// Fails unless `value`, which has the base type, satisfies the constraints of `domain`.
    pub(super) fn check_domain(&self, value: &Value, domain: &Domain) -> SqlResult<()> {
        let compiled = self.find_or_insert((Some((domain.id, 0)), 0), &[], || {
            let query = parse_query(&format!(
                "SELECT $1::{}",
                self.get_catalog().qualify_name(domain.id, &domain.name).quote()
            ))?;
            self.compile(&Statement::Query(Box::new(query)), &[domain.data_type], &[], None)
        })?;
        self.run_compiled(&compiled, std::slice::from_ref(value), RowLimit::Keep(0)).map(drop)
    }

    fn find_or_insert(
        &self,
        key: StatementKey,
        variables: &[Variable],
        compile: impl FnOnce() -> SqlResult<Compiled>,
    ) -> SqlResult<Rc<Compiled>> {
        let catalog = self.get_catalog();
        let is_shared = self.cache_key.is_some() && !catalog.is_edited();
        let cache: &RefCell<_> =
            if is_shared { &self.get_state().statements } else { &self.own_statements };

        let cached = Some(cache.borrow())
            .filter(|cache| cache.catalog_hash == catalog.get_hash())
            .and_then(|cache| cache.entries.get(&key).cloned());
        if let Some(compiled) = cached.filter(|compiled| {
            compiled.variables == *variables && compiled.search_path == *catalog.get_search_path()
        }) {
            return Ok(compiled);
        }
        let compiled = Rc::new(compile()?);
        let cache = &mut *cache.borrow_mut();
        if cache.catalog_hash != catalog.get_hash() || cache.entries.len() >= MAX_CACHED_STATEMENTS
        {
            *cache =
                StatementCache { catalog_hash: catalog.get_hash(), ..StatementCache::default() };
        }
        cache.entries.insert(key, Rc::clone(&compiled));
        Ok(compiled)
    }

    fn run_compiled(
        &self,
        compiled: &Compiled,
        parameters: &[Value],
        row_limit: RowLimit,
    ) -> SqlResult<Outcome> {
        let Compiled { program, expression, columns, tables, .. } = compiled;
        let state = self.get_state();
        if program.writes_rows() || compiled.locks_rows {
            let command = "a statement that writes or locks rows";
            match tables.changes_only_temporary_tables(self.caller.catalog) {
                true => self.caller.host.check_temporary_write(command)?,
                false => self.caller.host.check_writable(command)?,
            }
            state.check_write_allowed()?;
        }
        if program.writes_rows() && state.is_committing.get() {
            return Err(SqlError::unsupported("writing rows in a deferred trigger"));
        }
        if self.needs_new_snapshots()
            && !(tables.scanned.is_empty() && tables.scanned_by_arguments.is_empty())
        {
            self.caller.host.refresh_snapshot()?;
        }
        state.access.borrow_mut().add_reads(tables);
        let environment = &self.create_environment().with_tables(tables);
        let executor = Executor { connection: environment.connection, environment };
        executor.log_reads(program, tables, parameters);
        let mut sink = LimitedSink { rows: RowBuffer::default(), limit: row_limit };
        let row_count = match expression {
            Some(expression) => {
                let value = state.restrict_calls(&program.call_restrictions, || {
                    executor.evaluate(expression, &Inputs { parameters, ..Inputs::default() })
                })?;
                count_steps(value.get_size() / BYTES_PER_STEP)?;
                sink.write_row(std::slice::from_ref(&value)).map(|()| 1)?
            }
            None => watch_locked_rows(program, executor, &mut sink, |sink| {
                program.run(executor, parameters, sink)
            })?,
        };
        Ok(Outcome {
            columns: Rc::clone(columns),
            rows: sink.rows.into_rows(),
            row_count,
            is_query: !program.writes_rows(),
            fields: Rc::clone(&compiled.fields),
            has_effects_per_row: compiled.has_effects_per_row && !program.writes_rows(),
        })
    }

    pub(super) fn run_embedded(
        &mut self,
        embedded: &Embedded,
        row_limit: RowLimit,
    ) -> SqlResult<Outcome> {
        if !is_data_statement(&embedded.statement) {
            return self.run_utility(&embedded.statement);
        }
        self.run_compiled(&*self.find_or_compile(embedded)?, &self.frame.values, row_limit)
    }

    pub(super) fn run_command(
        &mut self,
        command: &Command,
        row_limit: RowLimit,
    ) -> SqlResult<Outcome> {
        let (text, arguments) = match command {
            Command::Static(embedded) => return self.run_embedded(embedded, row_limit),
            Command::Dynamic { text, arguments } => (text, arguments),
        };
        let Value::Text(text) = self.evaluate_as(text, Type::Text)? else {
            return Err(sql_error!(
                NULL_VALUE_NOT_ALLOWED,
                "query string argument of EXECUTE is null"
            ));
        };
        let (mut frame, mut types) = (Frame::default(), Vec::new());
        for argument in arguments {
            let (value, descriptor) = self.evaluate(argument)?;
            frame.declare_value("", descriptor, value);
            types.push(descriptor.data_type);
        }
        let mut outcome = Outcome::default();
        for parsed in parse_statements(&text).map_err(remove_position)? {
            outcome = match &parsed.statement {
                statement if is_data_statement(statement) => self.run_compiled(
                    &self.compile(statement, &types, &frame.variables, None)?,
                    &frame.values,
                    row_limit,
                )?,
                statement => self.run_utility(statement)?,
            };
        }
        Ok(outcome)
    }

    /// Runs a statement of `DO` that may change the schema.
    fn run_utility(&mut self, statement: &Statement) -> SqlResult<Outcome> {
        if let Statement::Channel(command) = statement {
            return self
                .caller
                .connection
                .add_channel_command(command.clone())
                .map(|()| Outcome::default());
        }
        if self.cache_key.is_some() {
            return Err(create_utility_error());
        }
        statement.check_embeddable()?;
        if let Statement::Definition(definition) = statement
            && let Some(command) = definition.get_non_transactional_command()
        {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "{command} cannot be executed from a function"
            ));
        }
        let Environment { connection, host, .. } = *self.caller;
        let catalog =
            self.new_catalog.clone().unwrap_or_else(|| Rc::new(self.caller.catalog.clone()));
        let plan = crate::compile(statement, &[], &catalog).map_err(remove_position)?;
        if plan.always_writes() {
            host.check_writable(plan.get_command())?;
        }
        let tag = self
            .get_state()
            .undo_log
            .watch_schema(connection, || {
                crate::execute(&plan, connection, &[], host, &mut Vec::new())
            })
            .map_err(remove_position)?;
        let catalog = CatalogCache::default()
            .load(connection.get_sqlite())?
            .with_search_path(&SearchPath::from_host(host));
        let new_labels = &connection.transaction_state.borrow().new_enum_labels;
        self.new_catalog = Some(if new_labels.is_empty() {
            catalog
        } else {
            Rc::new(catalog.restrict_enum_labels(new_labels))
        });
        self.own_statements.take();
        self.check_row_shapes()?;
        Ok(Outcome { row_count: tag.row_count.unwrap_or_default(), ..Outcome::default() })
    }

    /// Returns the value and the type of an expression.
    pub(super) fn evaluate(&mut self, expression: &Embedded) -> SqlResult<(Value, TypeDescriptor)> {
        self.evaluate_with_fields(expression).map(|(value, descriptor, _)| (value, descriptor))
    }

    /// Also returns the fields of a record, or none if they are unknown.
    pub(super) fn evaluate_with_fields(
        &mut self,
        expression: &Embedded,
    ) -> SqlResult<(Value, TypeDescriptor, Rc<[ResultColumn]>)> {
        let Outcome { columns, mut rows, row_count, fields, .. } =
            self.run_embedded(expression, RowLimit::Fetch(2))?;
        let [column] = &*columns else {
            return Err(sql_error!(SYNTAX_ERROR, "query returned {} columns", columns.len()));
        };
        if row_count > 1 {
            return Err(sql_error!(CARDINALITY_VIOLATION, "query returned more than one row"));
        }
        Ok((
            rows.pop().and_then(|mut row| row.pop()).unwrap_or(Value::Null),
            column.get_type(),
            fields,
        ))
    }

    pub(super) fn evaluate_as(
        &mut self,
        expression: &Embedded,
        target: impl Into<TypeDescriptor>,
    ) -> SqlResult<Value> {
        let (value, source) = self.evaluate(expression)?;
        self.convert(value, source, target.into())
    }

    pub(super) fn test(&mut self, condition: &Embedded) -> SqlResult<bool> {
        Ok(self.evaluate_as(condition, Type::Bool)? == Value::Bool(true))
    }

    /// Returns the index of the row variable that is all of `expression`.
    pub(super) fn find_row_variable(&self, expression: &Embedded) -> Option<usize> {
        let Statement::Query(query) = &expression.statement else { return None };
        let ast::QueryBody::Select(select) = &query.body else { return None };
        let [ast::SelectItem::Expr { expr, .. }] = &select.items[..] else { return None };
        let ast::ExprKind::Column { table: None, name } = &expr.kind else { return None };
        self.frame
            .find_variable(name)
            .filter(|&index| select.from.is_empty() && self.frame.get_row(index).is_some())
    }

    /// Checks that rows with `columns` can be the result. PL/pgSQL converts none of their values.
    pub(super) fn check_result_columns(&self, columns: &[ResultColumn]) -> SqlResult<()> {
        let is_accepted = |(actual, expected): (&ResultColumn, &ResultColumn)| match self.is_sql {
            true => find_cast(actual.data_type, expected.data_type)
                .is_some_and(|cast| cast.context <= CastContext::Assignment),
            false => {
                actual.get_type().get_oid() == expected.get_type().get_oid()
                    && [NO_TYPMOD, actual.type_modifier].contains(&expected.type_modifier)
            }
        };
        match (columns, self.is_sql) {
            _ if columns.len() == self.result_columns.len()
                && columns.iter().zip(&*self.result_columns).all(is_accepted) =>
            {
                Ok(())
            }
            ([ResultColumn { data_type: Type::Record, .. }], true) => {
                Err(SqlError::unsupported("a row as the only output of a function's last query"))
            }
            (_, true) => Err(sql_error!(
                INVALID_FUNCTION_DEFINITION,
                "the function's last statement does not match its return type"
            )),
            (_, false) => Err(sql_error!(
                DATATYPE_MISMATCH,
                "structure of query does not match function result type"
            )),
        }
    }

    /// Returns the columns of a statement of a function, without running it.
    pub(super) fn describe_embedded(&self, embedded: &Embedded) -> SqlResult<Rc<[ResultColumn]>> {
        match &embedded.statement {
            Statement::Channel(_) => Ok(Rc::default()),
            statement if is_data_statement(statement) => {
                Ok(Rc::clone(&self.find_or_compile(embedded)?.columns))
            }
            _ => Err(create_utility_error()),
        }
    }

    pub(super) fn check_sql_body(&self, body: &Body) -> SqlResult<()> {
        let mut columns = Rc::default();
        for instruction in &body.block.instructions {
            if let Instruction::Perform(embedded)
            | Instruction::ReturnQuery(Command::Static(embedded)) = instruction
            {
                if !is_data_statement(&embedded.statement) {
                    return Err(create_utility_error());
                }
                columns = Rc::clone(&self.find_or_compile(embedded)?.columns);
            }
        }
        if self.result_kind == ResultKind::Nothing {
            Ok(())
        } else {
            self.check_result_columns(&columns)
        }
    }
}
