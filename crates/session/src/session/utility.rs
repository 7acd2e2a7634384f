//! Statements other than queries and row changes: DDL, settings, `PREPARE` and cursors.

use std::sync::Arc;

use bytes::Bytes;
use celldb_engine::SessionContext;
use celldb_postgres_wire::Format;
use celldb_protocol::session::StateChange;
use celldb_sql_executor::{CommandTag, Plan, RowSink, compile};
use celldb_sql_parser::ast::{
    self, CopyDirection, DiscardTarget, Expr, ExprKind, Literal, QualifiedName, QueryBody,
    SessionStatement, Statement, TypeName,
};
use celldb_sql_types::{CastContext, SqlError, SqlResult, Type, Value, find_cast, sql_error};

use super::Session;
use super::commit::{Completion, merge_modes};
use super::portals::Lifetime;
use super::simple::check_no_parameters;
use super::statements::Command;
use crate::rows::{Columns, Destination, Formats};
use crate::settings::{
    self, format_bool, format_isolation_level, parse_bool, parse_isolation_level,
};

impl Session {
    /// `query` is the plan and the parameters of a `DECLARE` or an `EXPLAIN`.
    pub(super) fn run_utility(
        &mut self,
        statement: &Statement,
        query: Option<(&Arc<Plan>, &[Value])>,
        destination: &mut Destination,
    ) -> SqlResult<Completion> {
        match statement {
            Statement::Transaction(statement) => return self.run_transaction_statement(statement),
            Statement::Session(statement) => {
                return self.run_session_statement(statement, query, destination);
            }
            Statement::Copy(copy) => {
                return match &copy.direction {
                    CopyDirection::In(target) => self.begin_copy_in(target, &copy.options),
                    CopyDirection::Out(query) => self.run_copy_out(query, &copy.options),
                };
            }
            Statement::Lock(_) => self.require_block("LOCK TABLE")?,
            Statement::SetConstraints { .. } => self.warn_outside_block("SET CONSTRAINTS"),
            Statement::Definition(definition) => {
                definition
                    .get_non_transactional_command()
                    .map_or(Ok(()), |command| self.forbid_block(command))?;
                let is_alone = self.is_last_statement && !self.is_in_block();
                if is_alone && matches!(**definition, ast::Definition::CreateTableAs(_)) {
                    self.block.access_database(&mut self.output.gate)?.declare_table_copy();
                }
            }
            Statement::Channel(_)
            | Statement::Call(_)
            | Statement::Query(_)
            | Statement::Insert(_)
            | Statement::Update(_)
            | Statement::Delete(_)
            | Statement::Merge(_) => {}
        }
        let plan = self.compile_statement(statement)?;
        let is_definition = matches!(statement, Statement::Definition(_));
        if is_definition && plan.always_writes() && !self.block.get_modes().is_read_only {
            self.drop_orphaned_objects()?;
        }
        let tag = self.run_plan(&plan, &[], destination)?;
        if is_definition && !plan.is_block() {
            // This notices new temporary objects before another session can see them.
            self.get_catalog()?;
        }
        Ok(Completion::Command(tag))
    }

    pub(super) fn compile_statement(&mut self, statement: &Statement) -> SqlResult<Arc<Plan>> {
        let plan = self.compile_on_locked_schema(|session, catalog| {
            session.attachment.engine.run_preemptible(|| compile(statement, &[], catalog))
        })?;
        check_no_parameters(&plan)?;
        Ok(plan)
    }

    fn run_session_statement(
        &mut self,
        statement: &SessionStatement,
        query: Option<(&Arc<Plan>, &[Value])>,
        destination: &mut Destination,
    ) -> SqlResult<Completion> {
        let command = match statement {
            SessionStatement::Set { name, values, is_local } => {
                self.set_setting(name, values, *is_local).map(|()| "SET")?
            }
            SessionStatement::SetDefaultModes(modes) => {
                self.set_default_modes(*modes).map(|()| "SET")?
            }
            SessionStatement::Reset(Some(name)) => {
                self.set_setting(name, &[], false).map(|()| "RESET")?
            }
            SessionStatement::Reset(None) => {
                self.context.settings.borrow_mut().reset_values(true).map(|()| "RESET")?
            }
            SessionStatement::Show(name) => {
                self.show_settings(name.as_deref(), destination).map(|()| "SHOW")?
            }
            SessionStatement::Prepare { name, parameter_types, text, .. } => {
                self.prepare_named(name, parameter_types, text).map(|()| "PREPARE")?
            }
            SessionStatement::Execute { name, arguments } => {
                let statement = self.get_data_statement(name)?;
                self.describe_statement(&statement)?;
                let parameters = statement
                    .with_value_types(|types| self.evaluate_arguments(name, arguments, types))?;
                return self.run_prepared(&statement, &parameters, destination);
            }
            SessionStatement::Deallocate(Some(name)) => {
                self.statements.get_statement(name)?;
                self.statements.remove(name, &mut self.output.progress.changes);
                "DEALLOCATE"
            }
            SessionStatement::Deallocate(None) => {
                self.statements.remove_all_named(&mut self.output.progress.changes);
                "DEALLOCATE ALL"
            }
            SessionStatement::Discard(target) => self.discard_state(*target)?,
            SessionStatement::Declare { name, is_binary, is_holdable, .. } => {
                let query = query.ok_or_else(|| SqlError::internal("DECLARE has no plan"))?;
                self.declare_cursor(name, *is_binary, *is_holdable, query)
                    .map(|()| "DECLARE CURSOR")?
            }
            SessionStatement::Explain(explain) => {
                self.run_explain(explain, query, destination).map(|()| "EXPLAIN")?
            }
            SessionStatement::Fetch { name, row_count, is_move } => {
                return self.fetch_from_cursor(
                    name,
                    *row_count,
                    Some(destination).filter(|_| !is_move),
                );
            }
            SessionStatement::Close(name) => self.close_cursors(name.as_deref())?,
        };
        Ok(Completion::from_command(command))
    }

    /// Empty `values` reset the setting.
    fn set_setting(&mut self, name: &str, values: &[String], is_local: bool) -> SqlResult<()> {
        if is_local {
            self.warn_outside_block("SET LOCAL");
        }
        let value = ast::join_setting_values(name, values)?;
        let create_error = |value| {
            sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"{name}\": \"{value}\""
            )
        };
        let mut modes = self.block.get_modes();
        match (name, value.as_deref()) {
            ("transaction_isolation", Some(value)) => {
                modes.isolation_level =
                    parse_isolation_level(value).ok_or_else(|| create_error(value))?;
            }
            ("transaction_read_only", Some(value)) => {
                modes.is_read_only = parse_bool(value).ok_or_else(|| create_error(value))?
            }
            ("transaction_deferrable", Some(value)) => {
                modes.is_deferrable = parse_bool(value).ok_or_else(|| create_error(value))?
            }
            (_, value) => {
                let id_setting = self.check_setting_privilege(name, value)?;
                let mut settings = self.context.settings.borrow_mut();
                settings.set_value(name, value, is_local)?;
                return id_setting
                    .map_or(Ok(()), |(name, id)| settings.set_value(name, Some(&id), is_local));
            }
        }
        self.block.set_modes(modes)
    }

    fn set_default_modes(&mut self, changes: ast::TransactionModes) -> SqlResult<()> {
        let mut settings = self.context.settings.borrow_mut();
        let modes = merge_modes(settings.get_values().default_modes, changes);
        settings.set_value(
            "default_transaction_isolation",
            Some(format_isolation_level(modes.isolation_level)),
            false,
        )?;
        if let Some(is_deferrable) = changes.is_deferrable {
            let value = format_bool(is_deferrable);
            settings.set_value("default_transaction_deferrable", Some(&value), false)?;
        }
        settings.set_value(
            "default_transaction_read_only",
            Some(&format_bool(modes.is_read_only)),
            false,
        )
    }

    /// Shows the setting `name`, or all settings.
    fn show_settings(
        &mut self,
        name: Option<&str>,
        destination: &mut Destination,
    ) -> SqlResult<()> {
        let rows: Vec<Vec<String>> = match name {
            Some(name) => vec![vec![
                self.context
                    .get_setting(name)
                    .ok_or_else(|| settings::create_unknown_setting_error(name))?,
            ]],
            None => {
                let values = self.context.settings.borrow().list_values();
                values
                    .into_iter()
                    .map(|(name, value)| vec![name.to_owned(), value, String::new()])
                    .collect()
            }
        };
        let columns = get_show_columns(name);
        let mut sink = destination.open_sink(
            &mut self.output,
            Some(columns.as_slice()),
            self.context.get_time_zone(),
        );
        rows.into_iter().try_for_each(|row| {
            sink.write_row(&row.into_iter().map(Value::Text).collect::<Vec<_>>())
        })
    }

    fn prepare_named(&mut self, name: &str, type_names: &[TypeName], text: &str) -> SqlResult<()> {
        let catalog = self.get_catalog()?;
        type_names.iter().try_for_each(|type_name| catalog.check_qualifier(&type_name.name))?;
        let types = type_names
            .iter()
            .map(|type_name| Ok(catalog.resolve_type(type_name)?.0))
            .collect::<SqlResult<_>>()?;
        let statement =
            self.prepare_statement(name, text, Command::Data, types).map_err(|mut error| {
                // The position counts from the start of `text`, which the client cannot tell.
                error.position = None;
                error
            })?;
        let change = StateChange::Prepare {
            name: Bytes::copy_from_slice(name.as_bytes()),
            statement: statement.save(),
        };
        self.statements.insert(name, statement)?;
        self.output.progress.changes.push(change);
        Ok(())
    }

    /// Evaluates the arguments of `EXECUTE name` as one `VALUES` row.
    pub(super) fn evaluate_arguments(
        &mut self,
        name: &str,
        arguments: &[Expr],
        types: &[Type],
    ) -> SqlResult<Vec<Value>> {
        if types.is_empty() {
            return Ok(Vec::new());
        }
        if arguments.len() != types.len() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "wrong number of parameters for prepared statement \"{name}\""
            )
            .with_detail(format!(
                "Expected {} parameters but got {}.",
                types.len(),
                arguments.len()
            )));
        }
        self.check_argument_types(arguments, types)?;
        let catalog = self.get_catalog()?;
        let cast_argument = |(argument, &data_type): (&Expr, &Type)| {
            let element_type = data_type.get_element_type();
            let base_type = element_type.unwrap_or(data_type);
            let name = match catalog.find_enum(base_type.get_oid()) {
                Some(enum_type) => catalog.qualify_name(base_type.get_oid(), &enum_type.name),
                None => QualifiedName::new(base_type.get_name()),
            };
            let type_name =
                TypeName { name, modifiers: Vec::new(), is_array: element_type.is_some() };
            let kind = ExprKind::Cast {
                operand: Box::new(argument.clone()),
                type_name: Box::new(type_name),
            };
            Expr { kind, position: argument.position }
        };
        let row = arguments.iter().zip(types).map(cast_argument).collect();
        let plan = self
            .compile_statement(&Statement::Query(Box::new(QueryBody::Values(vec![row]).into())))?;
        let mut rows = Vec::new();
        self.block.access_database(&mut self.output.gate)?.execute(&plan, &[], &mut rows)?;
        rows.pop().ok_or_else(|| SqlError::internal("VALUES returned no row"))
    }

    /// Checks that an assignment cast converts each of `arguments` to its parameter's type.
    fn check_argument_types(&mut self, arguments: &[Expr], types: &[Type]) -> SqlResult<()> {
        let row = QueryBody::Values(vec![arguments.to_vec()]);
        let plan = self.compile_statement(&Statement::Query(Box::new(row.into())))?;
        for (index, (column, &target)) in plan.get_columns().iter().zip(types).enumerate() {
            let (source, number) = (column.data_type, index + 1);
            let is_untyped = matches!(
                arguments[index].kind,
                ExprKind::Literal(Literal::String(_) | Literal::Null)
            );
            if !is_untyped
                && find_cast(source, target)
                    .is_none_or(|cast| cast.context > CastContext::Assignment)
            {
                return Err(sql_error!(
                    DATATYPE_MISMATCH,
                    "parameter ${number} of type {source} cannot be coerced to the expected type {target}"
                ));
            }
        }
        Ok(())
    }

    fn discard_state(&mut self, target: DiscardTarget) -> SqlResult<&'static str> {
        match target {
            DiscardTarget::Plans => Ok("DISCARD PLANS"),
            DiscardTarget::Temporary => self.drop_temporary_objects().map(|()| "DISCARD TEMP"),
            DiscardTarget::Sequences => {
                // A restart could not restore them.
                self.restart_point = None;
                self.attachment.engine.discard_sequence_values();
                Ok("DISCARD SEQUENCES")
            }
            DiscardTarget::All => {
                self.forbid_block("DISCARD ALL")?;
                self.restart_point = None;
                self.close_cursors(None)?;
                self.context.settings.borrow_mut().reset_values(false)?;
                self.statements.remove_all_named(&mut self.output.progress.changes);
                self.attachment.engine.reset();
                self.attachment.record_channel_change();
                self.listener = None;
                self.drop_temporary_objects()?;
                Ok("DISCARD ALL")
            }
        }
    }

    fn declare_cursor(
        &mut self,
        name: &str,
        is_binary: bool,
        is_holdable: bool,
        (plan, parameters): (&Arc<Plan>, &[Value]),
    ) -> SqlResult<()> {
        if !is_holdable {
            self.require_block("DECLARE CURSOR")?;
        }
        if plan.always_writes() {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "DECLARE CURSOR must not contain data-modifying statements in WITH"
            ));
        }
        self.portals.check_new_name(name)?;
        let formats = Formats::All(if is_binary { Format::Binary } else { Format::Text });
        let state = self.suspend_query(plan, parameters)?;
        let lifetime = if is_holdable { Lifetime::Holdable } else { Lifetime::Transaction };
        self.portals.insert(name, Columns::from_plan(plan), formats, state, lifetime)
    }

    /// Implements `FETCH`, or `MOVE` if there is no `destination`.
    fn fetch_from_cursor(
        &mut self,
        name: &str,
        row_limit: Option<u64>,
        mut destination: Option<&mut Destination>,
    ) -> SqlResult<Completion> {
        let formats = self.portals.get_portal("cursor", name)?.formats.clone();
        // A portal that a Bind message made is a cursor too.
        self.spool_portal(name)?;
        if let Some(destination) = destination.as_mut().filter(|destination| destination.is_simple)
        {
            destination.formats = formats;
        }
        let command = if destination.is_some() { "FETCH" } else { "MOVE" };
        let (_, row_count) = self.fetch_rows(name, row_limit, destination)?;
        Ok(Completion::Command(CommandTag { command, row_count: Some(row_count) }))
    }

    /// Closes the cursor `name`, or all cursors.
    fn close_cursors(&mut self, name: Option<&str>) -> SqlResult<&'static str> {
        let held_count = self.portals.count_held_cursors();
        match name {
            Some(name) => {
                self.portals.get_portal("cursor", name)?;
                self.portals.remove(name);
            }
            None => self.portals.remove_all(),
        }
        // A restart declares the transaction's own cursors again, but no earlier ones.
        if self.portals.count_held_cursors() < held_count {
            self.restart_point = None;
        }
        Ok(if name.is_some() { "CLOSE CURSOR" } else { "CLOSE CURSOR ALL" })
    }
}

pub fn get_show_columns(name: Option<&str>) -> Columns {
    match name {
        Some(name) => Columns::from_text_names(&[settings::get_display_name(name)]),
        None => Columns::from_text_names(&["name", "setting", "description"]),
    }
}
