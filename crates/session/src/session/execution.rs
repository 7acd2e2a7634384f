//! Planning and running of statements, for both protocols.

use std::borrow::Cow;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use celldb_engine::SessionContext;
use celldb_postgres_wire::backend::EmptyMessage;
use celldb_sql_catalog::Catalog;
use celldb_sql_executor::{CommandTag, Plan, PlanCache, ResultColumn, RowSink};
use celldb_sql_parser::ast::{SessionStatement, Statement};
use celldb_sql_types::{SqlError, SqlResult, TimeContext, Type, Value, sql_error};

use super::Session;
use super::commit::Completion;
use super::explain::get_explain_columns;
use super::portals::{Lifetime, PortalState};
use super::statements::{Command, PreparedStatement};
use super::transaction::Status;
use super::utility::get_show_columns;
use crate::attachment::StatementTimer;
use crate::enum_values::EnumValues;
use crate::reader::Backoff;
use crate::rows::{ClientSink, Columns, Destination, Formats, Overflow, hash_description};
use crate::spool::SpoolWriter;

impl Session {
    /// Checks that `command` may run, and returns the timer that enforces `statement_timeout`.
    pub(super) fn begin_statement(
        &mut self,
        command: &Command,
    ) -> SqlResult<Option<StatementTimer>> {
        self.check_command(command)?;
        self.block.begin_implicit();
        if !command.is_neutral() {
            self.block.record_statement();
        }
        self.block.has_utility_snapshot |= command.needs_unused_snapshot();
        self.block.has_utility_statement |= matches!(command, Command::Utility(_));
        self.record_progress();
        let timeout = self.context.settings.borrow().get_values().statement_timeout;
        Ok(timeout.map(|timeout| {
            let position = self.context.setval_guard.get_position();
            let elapsed = self.attachment.wait_clock.begin_statement(position);
            self.attachment.start_statement_timer(timeout.saturating_sub(elapsed))
        }))
    }

    pub(super) fn start_statement_timer(&self) -> Option<StatementTimer> {
        let timeout = self.context.settings.borrow().get_values().statement_timeout;
        timeout.map(|timeout| self.attachment.start_statement_timer(timeout))
    }

    pub(super) fn check_command(&self, command: &Command) -> SqlResult<()> {
        let is_allowed =
            matches!(command, Command::Empty) || self.is_allowed_in_lost_block(command);
        if is_allowed { Ok(()) } else { self.block.check_usable() }
    }

    /// Drivers send `RELEASE` and `DEALLOCATE` after `ROLLBACK TO SAVEPOINT`, and ignore all errors.
    /// JDBC's `autosave` sends `SAVEPOINT` even before `ROLLBACK`, which an error would skip.
    pub(super) fn is_allowed_in_lost_block(&self, command: &Command) -> bool {
        command.can_end_failure()
            || (command.accompanies_rollback() && self.block.status == Status::Explicit)
    }

    pub(super) fn get_catalog(&mut self) -> SqlResult<Arc<Catalog>> {
        let transaction = self.block.access_tracked_state(&mut self.output.gate)?;
        let catalog = transaction.get_scoped_catalog(&self.context.get_search_path())?;
        self.track_temporary_objects(&catalog);
        Ok(catalog)
    }

    /// Calls `compile`, and again if the schema has changed during the wait for the plan's lock, or
    /// if it has failed and the transaction can move to a newer schema.
    pub(super) fn compile_on_locked_schema(
        &mut self,
        mut compile: impl FnMut(&Self, &Arc<Catalog>) -> SqlResult<Arc<Plan>>,
    ) -> SqlResult<Arc<Plan>> {
        loop {
            let catalog = self.get_catalog()?;
            let result = compile(self, &catalog);
            let transaction = self.block.access_tracked_state(&mut self.output.gate)?;
            match result {
                Ok(plan) if transaction.lock_schema(&plan)? => return Ok(plan),
                Err(error) if !transaction.handle_failed_binding(&catalog)? => return Err(error),
                Ok(_) | Err(_) => {}
            }
        }
    }

    pub(super) fn get_time_context(&mut self) -> impl TimeContext + use<> {
        self.block.create_time_context(&mut self.output.gate)
    }

    /// Fixes the parameter types, the result columns and the values of the literals of `command`.
    pub(super) fn prepare_statement(
        &mut self,
        name: &str,
        text: &str,
        command: Command,
        mut parameter_types: Vec<Type>,
    ) -> SqlResult<Rc<PreparedStatement>> {
        // A Parse may wait for a table lock.
        self.report_statement(text);
        self.detect_lock_release(text);
        let (mut plan, mut text) = (None, Cow::Borrowed(text));
        if let Some(query_text) = command.find_query_text(&text) {
            let plan = plan.insert(self.compile_on_locked_schema(|session, catalog| {
                session.prepare_plan(query_text, &parameter_types, catalog)
            })?);
            let catalog = Arc::clone(plan.get_catalog());
            parameter_types = plan.get_described_types().to_vec();
            if matches!(command, Command::Data) && plan.has_implicit_conversions() {
                let context = self.get_time_context();
                let write_conversions = || plan.write_conversions(&text, &context);
                text = self.attachment.engine.run_preemptible(write_conversions)?.into();
                *plan = self.prepare_plan(&text, &parameter_types, &catalog)?;
            }
        } else if let Some(index) =
            parameter_types.iter().position(|&data_type| data_type == Type::Unknown)
        {
            return Err(sql_error!(
                INDETERMINATE_DATATYPE,
                "could not determine data type of parameter ${}",
                index + 1
            ));
        }
        let description_hash = plan.as_ref().map_or(0, |plan| hash_description(plan.get_columns()));
        let plan_bytes = PlanCache::estimate_plan_bytes(&text, plan.as_deref());
        let enum_values = match (&plan, &command) {
            (Some(plan), Command::Data) if !name.is_empty() => self.find_enum_values(plan)?,
            _ => None,
        };
        let plan = RefCell::new(plan);
        Ok(Rc::new(PreparedStatement {
            text: text.into(),
            command,
            parameter_types,
            description_hash,
            enum_values,
            plan,
            plan_bytes,
            backoff: Backoff::default(),
        }))
    }

    fn prepare_plan(
        &self,
        text: &str,
        parameter_types: &[Type],
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Arc<Plan>> {
        self.attachment
            .engine
            .run_preemptible(|| self.shared.plans.prepare(text, parameter_types, catalog))
    }

    /// Returns the current plan of the statement's query, or `None` if it has no query.
    pub(super) fn find_plan(
        &mut self,
        statement: &PreparedStatement,
    ) -> SqlResult<Option<Arc<Plan>>> {
        let Some(text) = statement.command.find_query_text(&statement.text) else {
            return Ok(None);
        };
        self.detect_lock_release(&statement.text);
        let catalog = self.get_catalog()?;
        let cached_plan = statement.plan.borrow().clone();
        let kept_plan = match cached_plan {
            Some(plan) if plan.get_catalog().is_equivalent(&catalog) => return Ok(Some(plan)),
            Some(plan) => {
                self.attachment.engine.run_preemptible(|| plan.keep_enum_values(&catalog))?
            }
            None => self.restore_enum_values(statement, &catalog)?,
        };
        let plan = match kept_plan {
            Some(plan) => plan,
            None => self.prepare_plan(text, &statement.parameter_types, &catalog)?,
        };
        if hash_description(plan.get_columns()) != statement.description_hash {
            return Err(SqlError::changed_result_type());
        }
        statement.plan.replace(Some(Arc::clone(&plan)));
        self.update_enum_values(statement, &plan)?;
        Ok(Some(plan))
    }

    fn find_enum_values(&self, plan: &Plan) -> SqlResult<Option<EnumValues>> {
        self.attachment.engine.run_preemptible(|| {
            let Some(bindings) = plan.find_enum_bindings()? else { return Ok(None) };
            Ok(Some(EnumValues::new(bindings, plan.create_schema_stamp()?)))
        })
    }

    /// Returns a plan with the saved values of `statement`, or `None` if it has none, or if they are
    /// no longer valid in `catalog`.
    fn restore_enum_values(
        &self,
        statement: &PreparedStatement,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Option<Arc<Plan>>> {
        let values = statement.enum_values.as_ref();
        let Some(EnumValues { bindings, .. }) =
            values.filter(|values| values.stamp.matches_catalog(catalog))
        else {
            return Ok(None);
        };
        let (text, types) = (&statement.text, &statement.parameter_types);
        if let Some(plan) = ignore_invalid_text(self.prepare_plan(text, types, catalog))?
            && self.find_enum_values(&plan)?.is_some_and(|values| values.bindings == *bindings)
        {
            return Ok(Some(plan));
        }
        let restore = || Plan::restore_enum_values(text, types, catalog, bindings);
        Ok(ignore_invalid_text(self.attachment.engine.run_preemptible(restore))?.flatten())
    }

    /// Saves the values in the new `plan` of `statement`, which differ if its text was bound again.
    fn update_enum_values(&mut self, statement: &PreparedStatement, plan: &Plan) -> SqlResult<()> {
        let Some(old_values) = &statement.enum_values else { return Ok(()) };
        let new_values = self.find_enum_values(plan)?;
        if new_values.as_ref() != Some(old_values) {
            let changes = &mut self.output.progress.changes;
            self.statements.update_enum_values(statement, new_values, changes);
        }
        Ok(())
    }

    /// Returns the result columns, or `None` if the statement returns no rows.
    pub(super) fn describe_statement(
        &mut self,
        statement: &PreparedStatement,
    ) -> SqlResult<Option<Columns>> {
        let utility = match &statement.command {
            Command::Empty => return Ok(None),
            Command::Data => {
                return Ok(self.find_plan(statement)?.as_ref().and_then(Columns::from_plan));
            }
            Command::Utility(utility) => &**utility,
        };
        match utility {
            Statement::Session(SessionStatement::Show(name)) => {
                Ok(Some(get_show_columns(name.as_deref())))
            }
            Statement::Session(SessionStatement::Explain(explain)) => {
                Ok(Some(get_explain_columns(explain)))
            }
            Statement::Session(SessionStatement::Fetch { name, is_move: false, .. }) => {
                Ok(self.portals.find_portal(name).and_then(|portal| portal.columns.clone()))
            }
            Statement::Session(SessionStatement::Execute { name, .. }) => {
                let statement = self.get_data_statement(name)?;
                self.describe_statement(&statement)
            }
            _ => Ok(None),
        }
    }

    /// Returns the target of `EXECUTE name`. Allowing only data statements rules out recursion.
    pub(super) fn get_data_statement(&self, name: &str) -> SqlResult<Rc<PreparedStatement>> {
        let statement = self.statements.get_statement(name)?;
        match statement.command {
            Command::Data => Ok(statement),
            _ => Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "EXECUTE of a utility statement is not supported"
            )),
        }
    }

    pub(super) fn run_prepared(
        &mut self,
        statement: &PreparedStatement,
        parameters: &[Value],
        destination: &mut Destination,
    ) -> SqlResult<Completion> {
        let plan = self.find_plan(statement)?;
        self.run_command(
            &statement.command,
            plan.as_ref().map(|plan| (plan, parameters)),
            destination,
        )
    }

    /// `query` is the plan for [`Command::find_query_text`] and its parameters.
    pub(super) fn run_command(
        &mut self,
        command: &Command,
        query: Option<(&Arc<Plan>, &[Value])>,
        destination: &mut Destination,
    ) -> SqlResult<Completion> {
        // A portal shows the rows as of its Bind.
        let is_query =
            matches!(command, Command::Data) && query.is_some_and(|(plan, _)| !plan.writes_rows());
        if !is_query && command.may_change_rows() {
            self.preserve_snapshots()?;
        }
        match (command, query) {
            (Command::Utility(statement), _) => self.run_utility(statement, query, destination),
            (_, Some((plan, parameters))) => {
                self.run_plan(plan, parameters, destination).map(Completion::Command)
            }
            (_, None) => Ok(Completion::Message(EmptyMessage::EmptyQueryResponse)),
        }
    }

    pub(super) fn run_plan(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        destination: &mut Destination,
    ) -> SqlResult<CommandTag> {
        if plan.is_block() && !self.is_in_block() {
            return self.run_non_atomic_call(plan, parameters, destination);
        }
        let is_explicit = self.block.status == Status::Explicit;
        let transaction = self.block.access_tracked_state(&mut self.output.gate)?;
        if is_explicit {
            let timeout = self.context.settings.borrow().get_values().statement_timeout;
            transaction.reserve_rows(plan, parameters, timeout)?;
        }
        self.output.gate.record_plan(plan);
        if self.attachment.engine.take_live_read() {
            self.output.gate.record_live_read();
        }
        let columns = plan.returns_rows().then(|| plan.get_columns());
        let mut sink =
            destination.open_sink(&mut self.output, columns, self.context.get_time_zone());
        let result = transaction.execute(plan, parameters, &mut sink);
        if self.context.take_time_zone_change() && result.is_ok() {
            check_independent_of_time_zone(plan)?;
        }
        let result = result.inspect(|_| sink.write_pending_description());
        // A replaced owner cannot commit a write, so its locks and sequence values need no round.
        match (plan.always_writes(), result.is_ok() && transaction.has_writes()) {
            (true, true) => _ = self.attachment.engine.take_live_read(),
            (true, false) => self.output.gate.record_live_read(),
            (false, _) => {}
        }
        if result.is_ok() && plan.always_writes() {
            self.output.gate.record_write();
        }
        if transaction.take_nested_schema_change() && result.is_ok() {
            // This notices new temporary objects before another session can see them.
            self.get_catalog()?;
        }
        result
    }

    /// Returns a destination that sends `row_limit` rows to the client and spools the rest.
    pub(super) fn create_spooling_destination(
        &mut self,
        formats: Formats,
        row_limit: u64,
    ) -> Destination {
        let overflow = Overflow::Spool(Box::new(SpoolWriter::new(&self.accounts)));
        Destination { formats, is_simple: false, remaining_count: row_limit, overflow }
    }

    /// Sends up to `row_limit` unfetched rows of the open portal `name` to `destination`, or skips
    /// them if there is none. Returns the start of the portal's tag, and the number of rows.
    pub(super) fn fetch_rows(
        &mut self,
        name: &str,
        row_limit: Option<u64>,
        destination: Option<&mut Destination>,
    ) -> SqlResult<(&'static str, u64)> {
        let portal = self.portals.get_portal("cursor", name)?;
        match std::mem::replace(&mut portal.state, PortalState::Running) {
            PortalState::Suspended(query) => {
                return self.continue_query(name, query, row_limit, destination);
            }
            state => portal.state = state,
        }
        let (PortalState::Open { command, rows }, Some(columns)) =
            (&mut portal.state, &portal.columns)
        else {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "portal \"{name}\" cannot be run"
            ));
        };
        if portal.lifetime == Lifetime::Held {
            // The cursor moves outside the transaction.
            self.restart_point = None;
        }
        // After an error the client discards the rows, so the portal must not continue behind them.
        let (command, mut rows) = (*command, rows.take());
        portal.state = PortalState::Running;
        let (columns, time_zone) = (columns.as_slice(), self.context.get_time_zone());
        let mut sink = destination
            .map(|destination| destination.open_sink(&mut self.output, Some(columns), time_zone));
        sink.iter_mut().for_each(ClientSink::write_pending_description);
        let mut row_count = 0;
        while Some(row_count) != row_limit
            && let Some(spool) = &mut rows
        {
            self.attachment.engine.check_interrupt()?;
            match self.attachment.engine.run_preemptible(|| spool.read_row(columns.len()))? {
                Some(row) => {
                    if let Some(sink) = &mut sink {
                        self.attachment.engine.run_preemptible(|| sink.write_row(&row))?;
                    }
                    row_count += 1;
                }
                None => rows = None,
            }
        }
        portal.state = PortalState::Open { command, rows };
        Ok((command, row_count))
    }
}

/// Returns `None` for an error about a literal, a name or a type. A cancellation remains an error.
fn ignore_invalid_text<T>(result: SqlResult<T>) -> SqlResult<Option<T>> {
    match result {
        Err(error) if matches!(&error.state.as_str()[..2], "22" | "42") => Ok(None),
        result => result.map(Some),
    }
}

/// Rows are formatted in the time zone that the session had at the start of their statement, and
/// literals are read in the current one. In PostgreSQL it is the reverse.
pub(super) fn check_independent_of_time_zone(plan: &Plan) -> SqlResult<()> {
    if plan.has_time_literals() {
        return Err(SqlError::unsupported(
            "a literal that depends on TimeZone in a statement that changes it",
        ));
    }
    let is_zoned = |ResultColumn { data_type, .. }: &ResultColumn| {
        matches!(
            data_type.get_element_type().unwrap_or(*data_type),
            Type::Timestamptz | Type::Record
        )
    };
    if plan.get_columns().iter().any(is_zoned) {
        return Err(SqlError::unsupported(
            "returning a timestamptz or a record from a statement that changes TimeZone",
        ));
    }
    Ok(())
}
