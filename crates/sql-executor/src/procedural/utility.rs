//! The statements of a body other than queries, modifications and calls.

use std::sync::Arc;

use celldb_sql_binder::deparse::format_type_descriptor;
use celldb_sql_binder::settings::{create_unknown_setting_error, get_display_name};
use celldb_sql_catalog::{Catalog, Object, ResultColumn, Table};
use celldb_sql_parser::ast::{
    CreateTableAs, Definition, Insert, SessionStatement, Statement, join_setting_values,
};
use celldb_sql_parser::{parse_generated_query, quote_identifier};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, sql_error};

use super::Interpreter;
use super::call::{CallMode, run_anonymous_block};
use super::compilation::remove_position;
use super::frame::Frame;
use super::statement::{Outcome, RowLimit};
use crate::{Plan, ddl};

impl Interpreter<'_> {
    /// `arguments` are those of `EXECUTE`, whose statement sees no variable.
    pub(super) fn run_utility(
        &mut self,
        statement: &Statement,
        arguments: Option<&Frame>,
    ) -> SqlResult<Outcome> {
        self.get_state().check_unrestricted("run a utility statement")?;
        statement.check_embeddable()?;
        self.refresh_catalog()?;
        let (state, host) = (self.get_state(), self.caller.host);
        if !self.is_volatile && !matches!(statement, Statement::Channel(_)) {
            return Err(create_non_volatile_error());
        }
        let mut outcome = Outcome::default();
        match statement {
            Statement::Channel(command) => {
                self.caller.state.add_channel_command(command.clone())?
            }
            Statement::Session(SessionStatement::Set { name, values, is_local }) => {
                let value = join_setting_values(name, values)?;
                state.set_setting(host, name, value.as_deref(), *is_local)?;
            }
            Statement::Session(SessionStatement::Reset(Some(name))) => {
                state.set_setting(host, name, None, false)?;
            }
            Statement::Session(SessionStatement::Show(Some(name))) => {
                let value = state.settings.get_setting(host, name);
                let value = value.ok_or_else(|| create_unknown_setting_error(name))?;
                let column = ResultColumn::from_type(get_display_name(name), Type::Text);
                outcome = Outcome::from_row([column].into(), vec![Value::Text(value)]);
            }
            Statement::Definition(definition) => match &**definition {
                Definition::Do(body) => {
                    run_anonymous_block(body, CallMode::Atomic, &self.create_environment())?;
                }
                Definition::CreateTableAs(table)
                    if ddl::find_skipped_temporary_table(definition, self.get_catalog())
                        .is_none() =>
                {
                    outcome.row_count = self.create_table_as(table, arguments)?;
                }
                _ => outcome.row_count = self.run_schema_change(definition)?.row_count.unwrap_or(0),
            },
            _ => {
                let plan = Plan::new(Arc::new(statement.clone()), &[], self.get_catalog());
                plan.and_then(|plan| crate::execute(&plan, &[], host, &mut Vec::new()))
                    .map_err(remove_position)?;
            }
        }
        Ok(outcome)
    }

    /// The query can read variables, so this creates an empty table and then inserts the rows.
    fn create_table_as(
        &mut self,
        definition: &CreateTableAs,
        arguments: Option<&Frame>,
    ) -> SqlResult<u64> {
        let old_catalog = Arc::clone(self.get_catalog());
        let query = Statement::Query(Box::new(definition.query.clone()));
        let compiled = self.compile_in_frame(&query, arguments.unwrap_or(&self.frame))?;
        if compiled.has_nominal_array {
            return Err(SqlError::unsupported("a column that is an array of a domain"));
        }
        let format_output = |column: &ResultColumn| {
            let type_name = format_type_descriptor(column.get_type(), &old_catalog);
            format!("NULL::{type_name} AS {}", quote_identifier(&column.name))
        };
        let outputs = Vec::from_iter(compiled.columns.iter().map(format_output)).join(", ");
        let query = parse_generated_query(&format!("SELECT {outputs}"))?;
        let empty_table = CreateTableAs { query, has_data: false, ..definition.clone() };
        self.run_schema_change(&Definition::CreateTableAs(empty_table))?;
        let new_catalog = Arc::clone(self.get_catalog());
        let table = (new_catalog.list_changed_ids(&old_catalog).into_iter())
            .filter(|&id| old_catalog.get_object(id).is_none())
            .find_map(|id| new_catalog.get_object(id)?.as_table());
        let Some(table) = table.filter(|_| definition.has_data) else { return Ok(0) };
        // Under its own name, the table could hide one that the query reads from a later schema.
        let mut catalog = Catalog::clone(&new_catalog);
        catalog.put_object(Object::Table(Table { name: String::new(), ..table.clone() }));
        let insert =
            Insert::from_query(catalog.qualify_name(table.id, ""), definition.query.clone());
        self.replace_catalog(Some(Arc::new(catalog)));
        let frame = arguments.unwrap_or(&self.frame);
        let result = (self.compile_in_frame(&Statement::Insert(Box::new(insert)), frame))
            .and_then(|compiled| self.run_compiled(&compiled, &frame.values, RowLimit::Keep(0)));
        self.replace_catalog(Some(new_catalog));
        result.map(|outcome| outcome.row_count)
    }
}

pub(super) fn create_non_volatile_error() -> SqlError {
    sql_error!(
        FEATURE_NOT_SUPPORTED,
        "a statement other than a query is not allowed in a non-volatile function"
    )
}
