//! The simple query protocol.

use std::sync::Arc;

use celldb_postgres_wire::Format;
use celldb_protocol::session::Phase;
use celldb_sql_executor::{Plan, is_data_statement};
use celldb_sql_parser::{ParsedStatement, parse_statements};
use celldb_sql_types::{SqlError, SqlResult, Value, count_infallible_steps, sql_error};

use super::Session;
use super::commit::{Completion, Position};
use super::statements::Command;
use crate::parameters::prepare_simple_statement;
use crate::rows::{Destination, Formats};

impl Session {
    pub(super) fn handle_query(&mut self, text: &str) -> SqlResult<()> {
        // A retry has found the commit of the last statement, so nothing may fail any more.
        if self.output.progress.phase == Phase::QUERY_END {
            self.write_ready_for_query();
            return Ok(());
        }
        // After a takeover or a restart, the message may be partly done.
        let first_index = match self.output.progress.phase {
            Phase::Query { statement_index } => statement_index,
            _ => 0,
        };
        self.output.progress.phase = Phase::Query { statement_index: first_index };
        self.statements.remove("", &mut self.output.progress.changes);
        self.portals.remove("");
        if self.try_run_replication_command(text)? {
            return Ok(());
        }
        self.run_query(text, first_index)
    }

    /// Runs the statements of `text` from `first_index` on, up to the end or to a `COPY FROM`.
    pub(super) fn run_query(&mut self, text: &str, first_index: u32) -> SqlResult<()> {
        self.report_statement(text);
        let commands = self.attachment.engine.run_preemptible(|| split_commands(text))?;
        self.detect_reset_query(&commands, first_index > 0);
        let count = commands.len() as u32;
        for (index, (command, command_text)) in (0..).zip(&commands).skip(first_index as usize) {
            if index > first_index {
                self.finish_step()?;
                self.set_restart_point();
            }
            self.is_multi_statement = count > 1 || self.block.has_statements();
            self.is_last_statement = index + 1 == count;
            self.detect_lock_release(command_text);
            let timer = self.begin_statement(command)?;
            let completion = self.run_recorded(command_text, |session| {
                session.run_simple_command(command, command_text, text)
            })?;
            let has_more_statements = index + 1 < count;
            if let Some(copy) = &mut self.copy {
                copy.timer = timer;
                copy.remaining_query = has_more_statements.then(|| (text.to_owned(), index + 1));
                self.output.progress.phase = Phase::CopyQuery { has_more_statements };
                return Ok(());
            }
            let phase = match self.output.progress.phase {
                Phase::CopyQuery { .. } => Phase::CopyQuery { has_more_statements },
                _ if has_more_statements => Phase::Query { statement_index: index + 1 },
                _ => Phase::QUERY_END,
            };
            let next = Position { message_offset: self.output.progress.message_offset, phase };
            self.complete_statement(completion, next, !has_more_statements)?;
        }
        self.write_ready_for_query();
        Ok(())
    }

    /// `text` is the command's part of `query_text`.
    fn run_simple_command(
        &mut self,
        command: &Command,
        text: &str,
        query_text: &str,
    ) -> SqlResult<Completion> {
        let query =
            command.find_query_text(text).map(|text| self.plan_unprepared(text)).transpose();
        let query = query.map_err(|error| shift_position(error, text, query_text))?;
        let query = query.as_ref().map(|(plan, parameters)| (plan, parameters.as_slice()));
        self.run_command(command, query, &mut Destination::new(Formats::All(Format::Text), true))
    }

    fn plan_unprepared(&mut self, text: &str) -> SqlResult<(Arc<Plan>, Vec<Value>)> {
        let (time_context, mut parameters) = (self.get_time_context(), Vec::new());
        let plan = self.compile_on_locked_schema(|session, catalog| {
            session.attachment.engine.run_preemptible(|| {
                let plan;
                (plan, parameters) =
                    prepare_simple_statement(&session.shared.plans, text, catalog, &time_context)?;
                Ok(plan)
            })
        })?;
        if parameters.is_empty() {
            check_no_parameters(&plan)?;
        }
        Ok((plan, parameters))
    }
}

pub fn check_no_parameters(plan: &Plan) -> SqlResult<()> {
    match plan.get_parameter_types() {
        [] => Ok(()),
        _ => Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter $1")),
    }
}

/// Returns at least one command, and the text of each.
fn split_commands<'a>(text: &'a str) -> SqlResult<Vec<(Command, &'a str)>> {
    if is_data_statement(text) {
        return Ok(vec![(Command::Data, text)]);
    }
    let statements = parse_statements(text)?;
    if statements.is_empty() {
        return Ok(vec![(Command::Empty, text)]);
    }
    let convert = |parsed: ParsedStatement<'a>| {
        // An error fails the caller's `run_preemptible`, once all trees have been freed.
        count_infallible_steps(parsed.text.len());
        (Command::from_statement(parsed.statement), parsed.text)
    };
    Ok(statements.into_iter().map(convert).collect())
}

/// Makes the position of an error in `text` relative to `query_text`, which contains `text`.
fn shift_position(mut error: SqlError, text: &str, query_text: &str) -> SqlError {
    let offset = text.as_ptr().addr() - query_text.as_ptr().addr();
    error.position =
        error.position.map(|position| position + query_text[..offset].chars().count() as u32);
    error
}
