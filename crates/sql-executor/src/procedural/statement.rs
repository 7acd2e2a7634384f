//! Runs the SQL statements and expressions of a body.

use std::sync::Arc;

use celldb_sql_binder::routine::Callee;
use celldb_sql_catalog::{Domain, ResultColumn, TypeDescriptor};
use celldb_sql_parser::ast::procedural::{Command, Embedded};
use celldb_sql_parser::ast::{self, Statement};
use celldb_sql_parser::{ParsedStatement, parse_generated_query, parse_statements};
use celldb_sql_types::{SqlResult, Type, Value, sql_error};

use super::Interpreter;
use super::activation::Activation;
use super::compilation::{
    Compiled, MAX_PREPARED_COUNT, Prepared, is_data_statement, remove_position,
};
use super::enum_labels::list_label_renames;
use super::frame::Frame;
use crate::RowSink;
use crate::environment::Environment;
use crate::registers::RowSize;
use crate::rows::RowBuffer;
use crate::statement::SuspendedQuery;

/// The result of a statement.
#[derive(Default)]
pub(super) struct Outcome {
    pub columns: Arc<[ResultColumn]>,
    pub rows: Vec<Vec<Value>>,
    pub row_count: u64,
    pub is_query: bool,
    /// The query of [`RowLimit::Cursor`], whose rows have yet to be fetched.
    pub query: Option<SuspendedQuery>,
}

impl Outcome {
    pub fn from_row(columns: Arc<[ResultColumn]>, row: Vec<Value>) -> Self {
        Self { columns, rows: vec![row], row_count: 1, is_query: true, query: None }
    }
}

/// How many rows of a statement are needed.
#[derive(Clone, Copy)]
pub(super) enum RowLimit {
    /// Runs the statement to its end, and keeps this many rows.
    Keep(usize),
    /// Stops a query after this many rows, so later rows cause no side effect and no error.
    Fetch(usize),
    /// Only starts a query. Keeps all rows of a modification.
    Cursor,
}

/// Keeps the first rows of a statement.
pub(super) struct LimitedSink {
    pub rows: RowBuffer,
    pub limit: RowLimit,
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

    fn get_fetch_limit(&self) -> u64 {
        if let RowLimit::Fetch(limit) = self.limit { limit as u64 } else { u64::MAX }
    }
}

impl Interpreter<'_> {
    pub(super) fn create_environment(&self) -> Environment<'_> {
        let command = self.caller.command.filter(|_| !self.is_volatile);
        let (catalog, catalog_version) = (self.get_catalog(), self.catalog_version);
        Environment { catalog, catalog_version, command, ..*self.caller }
    }

    /// Fails unless `value`, which has the base type, satisfies the constraints of `domain`.
    pub(super) fn check_domain(&self, value: &Value, domain: &Domain) -> SqlResult<()> {
        let compiled = self.find_or_insert((Some((domain.id, 0)), 0), &[], || {
            let query = parse_generated_query(&format!(
                "SELECT $1::{}",
                self.get_catalog().qualify_name(domain.id, &domain.name).quote()
            ))?;
            self.compile(&Statement::Query(Box::new(query)), &[domain.data_type], &[], None)
        })?;
        self.run_compiled(&compiled, std::slice::from_ref(value), RowLimit::Keep(0)).map(drop)
    }

    pub(super) fn run_compiled(
        &self,
        compiled: &Compiled,
        parameters: &[Value],
        row_limit: RowLimit,
    ) -> SqlResult<Outcome> {
        let Compiled { statement, columns, tables, .. } = compiled;
        let (environment, is_query) = (&self.create_environment(), !statement.writes_rows());
        if !is_query || compiled.locks_rows {
            self.get_state().check_unrestricted("write or lock rows")?;
            let command = "a statement that writes or locks rows";
            match tables.changes_only_temporary_tables(environment.catalog) {
                true => environment.host.check_temporary_write(command)?,
                false => environment.host.check_writable(command)?,
            }
        }
        environment.state.check_table_access(&statement.table_locks, environment.catalog)?;
        let mut sink = LimitedSink { rows: RowBuffer::default(), limit: row_limit };
        let (query, row_count) = match row_limit {
            RowLimit::Cursor if is_query => {
                (Some(statement.open_query(parameters, environment)?), 0)
            }
            _ => (None, statement.run(parameters, environment, &mut sink)?),
        };
        let columns = Arc::clone(columns);
        Ok(Outcome { columns, rows: sink.rows.into_rows(), row_count, is_query, query })
    }

    /// Like [`run_compiled`](Self::run_compiled), and also runs the procedure of `CALL`.
    fn run_with_procedure(
        &self,
        compiled: &Compiled,
        parameters: &[Value],
        row_limit: RowLimit,
    ) -> SqlResult<Outcome> {
        match compiled.procedure_id {
            Some(id) => {
                self.call_for_row(id, self.run_compiled(compiled, parameters, RowLimit::Keep(1))?)
            }
            None => self.run_compiled(compiled, parameters, row_limit),
        }
    }

    pub(super) fn run_embedded(
        &mut self,
        embedded: &Embedded,
        row_limit: RowLimit,
    ) -> SqlResult<Outcome> {
        if !is_data_statement(&embedded.statement) {
            return self.run_utility(&embedded.statement, None);
        }
        let compiled = Arc::clone(&self.prepare_statement(embedded)?.compiled);
        match self.evaluate_directly(embedded)? {
            Some((value, _)) => Ok(Outcome::from_row(Arc::clone(&compiled.columns), vec![value])),
            None => self.run_with_procedure(&compiled, &self.frame.values, row_limit),
        }
    }

    /// Returns the value and the type of a query that is a [`Compiled::expression`].
    #[inline(always)]
    pub(super) fn evaluate_directly(
        &mut self,
        query: &Embedded,
    ) -> SqlResult<Option<(Value, TypeDescriptor)>> {
        self.prepare_statement(query)?;
        let Activation { prepared, frame, new_catalog, .. } = &mut *self.activation;
        let Some(Prepared { compiled, registers, .. }) =
            &mut prepared[query.id % MAX_PREPARED_COUNT]
        else {
            return Ok(None);
        };
        let Some(expression) = &compiled.expression else { return Ok(None) };
        let catalog = new_catalog.as_ref().unwrap_or(self.caller.catalog);
        let value = expression.evaluate_in_place(
            registers,
            &mut frame.values,
            &Environment { catalog, ..*self.caller },
        )?;
        Ok(Some((value, compiled.columns[0].get_type())))
    }

    /// Returns the function and the element, if `query` appends one to the array at `value_index`.
    pub(super) fn evaluate_appended_element(
        &mut self,
        query: &Embedded,
        value_index: usize,
    ) -> SqlResult<Option<(Arc<Callee>, Value)>> {
        self.prepare_statement(query)?;
        let Activation { prepared, frame, new_catalog, .. } = &mut *self.activation;
        let Some(Prepared { compiled, registers, .. }) =
            &mut prepared[query.id % MAX_PREPARED_COUNT]
        else {
            return Ok(None);
        };
        let Some(expression) = &compiled.expression else { return Ok(None) };
        let Some((callee, _)) = expression.find_append().filter(|append| append.1 == value_index)
        else {
            return Ok(None);
        };
        let catalog = new_catalog.as_ref().unwrap_or(self.caller.catalog);
        let environment = &Environment { catalog, ..*self.caller };
        let element =
            expression.evaluate_appended_element(registers, &mut frame.values, environment)?;
        Ok(Some((Arc::clone(callee), element)))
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
        let mut frame = Frame::default();
        // An argument or a statement may rename a label of an earlier argument.
        let mut label_catalog = Arc::clone(self.get_catalog());
        let mut update_labels = |frame: &mut Frame, catalog: &Arc<celldb_sql_catalog::Catalog>| {
            frame.update_labels(&list_label_renames(&label_catalog, catalog));
            label_catalog = Arc::clone(catalog);
        };
        let mut size = RowSize::default();
        for argument in arguments {
            let (value, descriptor) = self.evaluate(argument)?;
            size.add_value(&value)?;
            update_labels(&mut frame, self.get_catalog());
            frame.declare_value("", descriptor, value);
        }
        frame.numbered_count = arguments.len();
        let mut outcome = Outcome::default();
        for ParsedStatement { statement, .. } in parse_statements(&text).map_err(remove_position)? {
            self.refresh_catalog()?;
            update_labels(&mut frame, self.get_catalog());
            outcome = if is_data_statement(&statement) {
                self.run_with_procedure(
                    &self.compile_in_frame(&statement, &frame)?,
                    &frame.values,
                    row_limit,
                )?
            } else {
                self.run_utility(&statement, Some(&frame))?
            };
        }
        Ok(outcome)
    }

    /// Returns the value and the type of an expression.
    pub(super) fn evaluate(&mut self, expression: &Embedded) -> SqlResult<(Value, TypeDescriptor)> {
        match self.evaluate_directly(expression)? {
            Some(result) => Ok(result),
            None => self.evaluate_query(expression),
        }
    }

    #[inline(never)]
    fn evaluate_query(&mut self, expression: &Embedded) -> SqlResult<(Value, TypeDescriptor)> {
        let Outcome { columns, mut rows, row_count, .. } =
            self.run_embedded(expression, RowLimit::Fetch(2))?;
        let [column] = &*columns else {
            return Err(sql_error!(SYNTAX_ERROR, "query returned {} columns", columns.len()));
        };
        if row_count > 1 {
            return Err(sql_error!(CARDINALITY_VIOLATION, "query returned more than one row"));
        }
        Ok((rows.pop().and_then(|mut row| row.pop()).unwrap_or(Value::Null), column.get_type()))
    }

    /// Also returns the fields of a record, or none if they are unknown.
    pub(super) fn evaluate_with_fields(
        &mut self,
        expression: &Embedded,
    ) -> SqlResult<(Value, TypeDescriptor, Arc<[ResultColumn]>)> {
        let (value, descriptor) = self.evaluate(expression)?;
        Ok((value, descriptor, Arc::clone(&self.prepare_statement(expression)?.compiled.fields)))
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
        match self.evaluate(condition)? {
            (Value::Bool(is_true), _) => Ok(is_true),
            (value, source) => {
                Ok(self.convert(value, source, Type::Bool.into())? == Value::Bool(true))
            }
        }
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
}
