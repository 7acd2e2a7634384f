//! Raising and catching errors.

use celldb_sql_parser::ast::procedural::{
    Block, Diagnostic, Embedded, Handler, Raise, RaiseLevel, Target,
};
use celldb_sql_types::{
    SqlError, SqlResult, SqlState, Type, Value, check_value_size, is_unknown_label_error, sql_error,
};

use super::Interpreter;
use super::call::ResumePoint;
use super::control::Flow;
use super::subtransaction::Subtransaction;
use celldb_sql_binder::bind::create_object_field_error;
use celldb_sql_binder::routine::internal::is_object_name;

/// The server's errors of these classes end the statement whatever the handlers say: it must be retried or
/// stopped, or it uses a feature that PostgreSQL would have run without an error.
const UNCATCHABLE_CLASSES: [&str; 8] = ["08", "0A", "40", "53", "54", "57", "58", "XX"];

fn is_caught(error: &SqlError, handler: &Handler) -> bool {
    (handler.catches_others && error.state != SqlState::ASSERT_FAILURE)
        || handler.states.iter().any(|&named_state| error.state.is_covered_by(named_state))
}

fn has_class(error: &SqlError, classes: &[&str]) -> bool {
    classes.iter().any(|class| error.state.as_str().starts_with(class))
}

fn create_no_handler_error(instruction: &str) -> SqlError {
    sql_error!(
        STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
        "{instruction} cannot be used outside an exception handler"
    )
}

impl Interpreter<'_> {
    pub(super) fn run_with_handlers<'b>(&mut self, block: &'b Block) -> SqlResult<Flow<'b>> {
        if let Some(ResumePoint::Handler(index, error)) = self.resume_points.pop() {
            return self.run_handler(block, index, *error);
        }
        let subtransaction = Subtransaction::begin(self.caller)?;
        let was_in_subtransaction = std::mem::replace(&mut self.is_in_subtransaction, true);
        let result = self.run_instructions(&block.instructions);
        self.is_in_subtransaction = was_in_subtransaction;
        let error = match result {
            Err(error) if self.is_catchable(&error) => error,
            _ => return result,
        };
        let Some(index) = block.handlers.iter().position(|handler| is_caught(&error, handler))
        else {
            return Err(error);
        };
        if is_unknown_label_error(&error) {
            self.caller.store.record_failed_binding();
        }
        subtransaction.roll_back().map_err(|failure| failure.with_detail(error.to_string()))?;
        self.run_handler(block, index, error)
    }

    fn run_handler<'b>(
        &mut self,
        block: &'b Block,
        index: usize,
        error: SqlError,
    ) -> SqlResult<Flow<'b>> {
        let outer_error = self.caught_error.replace(error.clone());
        let result = self.run_in_scope(|interpreter| {
            if !interpreter.is_resuming() {
                let frame = &mut interpreter.frame;
                frame.declare_value("sqlstate", Type::Text, error.state.as_str().into());
                frame.declare_value("sqlerrm", Type::Text, error.message.as_str().into());
            }
            interpreter.run_instructions(&block.handlers[index].instructions)
        });
        self.caught_error = outer_error;
        Ok(self.pass_flow(result?, || ResumePoint::Handler(index, Box::new(error))))
    }

    pub(super) fn run_raise(&mut self, raise: &Raise) -> SqlResult<()> {
        let Raise { level, format, arguments, condition, options } = raise;
        if format.is_none() && condition.is_none() && options.is_empty() {
            return Err(self
                .caught_error
                .clone()
                .unwrap_or_else(|| create_no_handler_error("RAISE without parameters")));
        }
        let mut message =
            format.as_ref().map(|format| self.format_message(format, arguments)).transpose()?;
        let (mut condition, mut error) =
            (condition.clone(), SqlError::new(SqlState::RAISE_EXCEPTION, ""));
        for (option, value) in options {
            let text = self.evaluate_text(value)?.ok_or_else(|| {
                sql_error!(NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null")
            })?;
            let field = match option {
                Diagnostic::State => &mut condition,
                Diagnostic::Message | Diagnostic::RowCount => &mut message,
                Diagnostic::Detail => &mut error.detail,
                Diagnostic::Hint => &mut error.hint,
                Diagnostic::Constraint => &mut error.constraint,
                Diagnostic::Table => &mut error.table,
                Diagnostic::Column => &mut error.column,
            };
            if field.replace(text).is_some() {
                return Err(sql_error!(SYNTAX_ERROR, "RAISE option already specified"));
            }
        }
        error.state = match (level, &condition) {
            (_, Some(condition)) => SqlState::from_condition(condition)?,
            (RaiseLevel::Warning, None) => SqlState::WARNING,
            (RaiseLevel::Exception, None) => SqlState::RAISE_EXCEPTION,
            (_, None) => SqlState::SUCCESSFUL_COMPLETION,
        };
        error.message = message.or(condition).unwrap_or_else(|| error.state.to_string());
        match level {
            RaiseLevel::Exception => return Err(self.prepare_raised_error(error)),
            RaiseLevel::Log => {}
            level => self.caller.host.send_raised(*level, error),
        }
        Ok(())
    }

    /// The session and the gateway act on the errors of some classes, so only the server raises them.
    fn prepare_raised_error(&self, error: SqlError) -> SqlError {
        if has_class(&error, &["00", "08", "40", "57", "58", "XX"]) {
            return SqlError::unsupported(format!("raising SQLSTATE {}", error.state))
                .with_detail(&error.message);
        }
        if has_class(&error, &UNCATCHABLE_CLASSES) {
            self.get_state().raised_error.replace(Some(error.clone()));
        }
        error
    }

    fn is_catchable(&self, error: &SqlError) -> bool {
        !has_class(error, &UNCATCHABLE_CLASSES)
            || self.get_state().raised_error.borrow().as_ref() == Some(error)
    }

    fn evaluate_text(&mut self, expression: &Embedded) -> SqlResult<Option<String>> {
        let (mut value, source, fields) = self.evaluate_with_fields(expression)?;
        if fields.iter().any(|field| is_object_name(field.data_type)) {
            return Err(create_object_field_error());
        }
        if is_object_name(source.data_type) {
            value = self.convert(value, source, Type::Text.into())?;
        }
        Ok((!value.is_null()).then(|| self.format_value(&value)))
    }

    fn format_message(&mut self, format: &str, arguments: &[Embedded]) -> SqlResult<String> {
        let (mut message, mut arguments) = (String::new(), arguments.iter());
        let mut characters = format.chars().peekable();
        while let Some(character) = characters.next() {
            if character == '%'
                && characters.next_if_eq(&'%').is_none()
                && let Some(argument) = arguments.next()
            {
                message += self.evaluate_text(argument)?.as_deref().unwrap_or("<NULL>");
                check_value_size(message.len())?;
            } else {
                message.push(character);
            }
        }
        Ok(message)
    }

    pub(super) fn run_assert(
        &mut self,
        condition: &Embedded,
        message: Option<&Embedded>,
    ) -> SqlResult<()> {
        if self.test(condition)? {
            return Ok(());
        }
        let message = message.map(|message| self.evaluate_text(message)).transpose()?.flatten();
        Err(SqlError::new(
            SqlState::ASSERT_FAILURE,
            message.as_deref().unwrap_or("assertion failed"),
        ))
    }

    pub(super) fn run_get_diagnostics(&mut self, items: &[(Target, Diagnostic)]) -> SqlResult<()> {
        for (target, item) in items {
            let text = match (item, &self.caught_error) {
                (Diagnostic::RowCount, _) => Some(self.row_count.to_string()),
                (_, None) => return Err(create_no_handler_error("GET STACKED DIAGNOSTICS")),
                (Diagnostic::State, Some(error)) => Some(error.state.to_string()),
                (Diagnostic::Message, Some(error)) => Some(error.message.clone()),
                (Diagnostic::Detail, Some(error)) => error.detail.clone(),
                (Diagnostic::Hint, Some(error)) => error.hint.clone(),
                (Diagnostic::Constraint, Some(error)) => error.constraint.clone(),
                (Diagnostic::Table, Some(error)) => error.table.clone(),
                (Diagnostic::Column, Some(error)) => error.column.clone(),
            };
            self.assign_target(target, Value::Text(text.unwrap_or_default()), Type::Text.into())?;
        }
        Ok(())
    }
}
