//! The extended query protocol.

use bytes::Bytes;
use celldb_postgres_wire::Format;
use celldb_postgres_wire::backend::{self, EmptyMessage};
use celldb_postgres_wire::frontend::{Bind, Parse, Target};
use celldb_protocol::session::{ByteRange, Phase, StateChange};
use celldb_sql_binder::system_catalog::parse_object_name;
use celldb_sql_executor::{CommandTag, Plan};
use celldb_sql_parser::ast::{SessionStatement, Statement};
use celldb_sql_types::{SqlResult, Type, Value, sql_error};

use super::commit::{Completion, Position};
use super::portals::{Binding, Lifetime, PortalState};
use super::statements::{Command, PreparedStatement, find_parameter_type};
use super::transaction::Status;
use super::{MessageSpan, Session};
use crate::parameters::decode_parameters;
use crate::rows::{Columns, Destination, Formats, hash_description, write_description};

/// The tag and the length of a message.
const HEADER_BYTES: u32 = 5;

const SUSPENDED: Completion = Completion::Message(EmptyMessage::PortalSuspended);

impl Session {
    pub(super) fn handle_parse(&mut self, parse: Parse<'_>) -> SqlResult<()> {
        let result = self.add_parsed_statement(parse);
        if result.is_err() && parse.name.is_empty() {
            self.statements.remove("", &mut self.output.progress.changes);
        }
        result
    }

    fn add_parsed_statement(&mut self, parse: Parse<'_>) -> SqlResult<()> {
        let command = self.attachment.engine.run_preemptible(|| Command::parse(parse.text))?;
        self.detect_reset(&command, parse.text);
        self.check_command(&command)?;
        let declared_types =
            parse.list_parameter_oids().map(find_parameter_type).collect::<SqlResult<_>>()?;
        // It may wait for DDL.
        let _timer = self.start_statement_timer();
        let statement = self.prepare_statement(parse.name, parse.text, command, declared_types)?;

        let name = ByteRange {
            offset: self.output.progress.message_offset + HEADER_BYTES,
            length: parse.name.len() as u32,
        };
        let text =
            ByteRange { offset: name.offset + name.length + 1, length: parse.text.len() as u32 };
        let change = if *statement.text == *parse.text && statement.enum_values.is_none() {
            let (parameter_oids, description_hash) =
                (statement.list_parameter_oids().collect(), statement.description_hash);
            StateChange::Parse { name, text, parameter_oids, description_hash }
        } else {
            let name = Bytes::copy_from_slice(parse.name.as_bytes());
            StateChange::Prepare { name, statement: statement.save() }
        };
        self.statements.insert(parse.name, statement)?;
        self.output.progress.changes.push(change);
        backend::write_empty(&mut self.output.buffer, EmptyMessage::ParseComplete);
        Ok(())
    }

    pub(super) fn handle_bind(&mut self, bind: Bind<'_>) -> SqlResult<()> {
        let statement = self.statements.get_statement(bind.statement)?;
        let (actual_count, expected_count) =
            (bind.parameter_count, statement.parameter_types.len());
        if actual_count != expected_count {
            return Err(sql_error!(
                PROTOCOL_VIOLATION,
                "bind message supplies {actual_count} parameters, but prepared statement \"{}\" requires {expected_count}",
                bind.statement
            ));
        }
        self.detect_reset(&statement.command, &statement.text);
        if !self.is_allowed_in_lost_block(&statement.command) {
            self.block.check_usable()?;
        }
        self.block.begin_implicit();
        let columns = self.describe_statement(&statement)?;
        let plan = statement.plan.borrow().clone();
        let parameters = statement
            .with_value_types(|types| self.decode_parameters(bind, types, plan.as_deref()))
            .inspect_err(|_| self.block.record_failed_binding())?;
        let formats = match &columns {
            Some(columns) => Formats::from_codes(bind.result_formats, columns.as_slice().len())?,
            None => Formats::All(Format::Text),
        };
        let plan = plan.filter(|_| matches!(statement.command, Command::Data));
        let roles = self.context.get_search_path().1;
        let state = PortalState::Bound(Binding { statement, plan, roles, parameters });
        self.portals.insert(bind.portal, columns, formats, state, Lifetime::Transaction)?;
        backend::write_empty(&mut self.output.buffer, EmptyMessage::BindComplete);
        Ok(())
    }

    pub(super) fn decode_parameters(
        &mut self,
        bind: Bind<'_>,
        types: &[Type],
        plan: Option<&Plan>,
    ) -> SqlResult<Vec<Value>> {
        if types.is_empty() {
            return Ok(Vec::new());
        }
        let (time_context, engine) = (self.get_time_context(), self.attachment.engine.clone());
        let find_object = |name: &str, data_type| {
            let catalog = self.get_catalog()?;
            let oid = parse_object_name(name, data_type, &catalog)?;
            let transaction = self.block.access_tracked_state(&mut self.output.gate)?;
            transaction.record_name_lookup(name, data_type, &catalog);
            Ok(oid)
        };
        engine.run_preemptible(|| decode_parameters(bind, types, plan, &time_context, find_object))
    }

    pub(super) fn handle_describe(&mut self, target: Target<'_>) -> SqlResult<()> {
        let (columns, formats) = match target {
            Target::Statement(name) => {
                let statement = self.statements.get_statement(name)?;
                let columns = match self.block.check_usable() {
                    Ok(()) => self.describe_statement(&statement)?,
                    Err(_) if self.is_known_rowless(&statement) => None,
                    Err(error) => return Err(error),
                };
                backend::write_parameter_description(
                    &mut self.output.buffer,
                    statement.list_parameter_oids(),
                );
                (columns, Formats::All(Format::Text))
            }
            Target::Portal(name) => self.describe_portal(name)?,
        };
        match columns {
            Some(columns) => {
                write_description(&mut self.output.buffer, columns.as_slice(), &formats)
            }
            None => backend::write_empty(&mut self.output.buffer, EmptyMessage::NoData),
        }
        Ok(())
    }

    /// Returns whether the statement returns no rows, without consulting the catalog.
    fn is_known_rowless(&mut self, statement: &PreparedStatement) -> bool {
        match &statement.command {
            Command::Data => statement.description_hash == hash_description(&[]),
            Command::Utility(utility)
                if matches!(**utility, Statement::Session(SessionStatement::Execute { .. })) =>
            {
                false
            }
            _ => matches!(self.describe_statement(statement), Ok(None)),
        }
    }

    fn describe_portal(&mut self, name: &str) -> SqlResult<(Option<Columns>, Formats)> {
        // A takeover loses the portals together with their transaction.
        let portal = self.portals.get_portal("portal", name);
        let portal = portal.map_err(|error| self.block.check_not_lost().err().unwrap_or(error))?;
        if portal.columns.is_some() {
            self.block.check_usable()?;
        }
        Ok((portal.columns.clone(), portal.formats.clone()))
    }

    pub(super) fn handle_execute(
        &mut self,
        name: &str,
        row_limit: Option<u64>,
        span: MessageSpan,
    ) -> SqlResult<()> {
        self.is_multi_statement = self.block.has_statements();
        self.is_last_statement = span.is_before_sync;
        let (columns, formats) = self.describe_portal(name)?;
        let row_limit = row_limit.filter(|_| columns.is_some());
        let is_last = span.is_before_sync
            && !self.block.has_statements()
            && self.block.status == Status::Implicit;
        let mut bound = self.portals.get_portal("portal", name)?.take_binding();
        if let Some(Binding { statement, .. }) = &bound {
            self.report_statement(&statement.text);
            self.detect_lock_release(&statement.text);
            self.detect_reset(&statement.command, &statement.text);
        }
        let timer = self.begin_statement(
            bound.as_ref().map_or(&Command::Data, |binding| &binding.statement.command),
        )?;
        // As in PostgreSQL, such a statement commits without waiting for the Sync.
        let should_commit =
            bound.as_ref().is_some_and(|binding| binding.statement.command.is_non_transactional());
        if let Some(binding) = bound.take_if(|binding| {
            row_limit.is_some()
                && binding.is_suspendable()
                && !(is_last && binding.statement.is_plain_query())
        }) {
            self.suspend_portal(name, &binding)?;
        }
        let completion = match bound {
            Some(binding) => {
                let destination = match row_limit {
                    None => Destination::new(formats, false),
                    // The Sync will close the portal, so nobody can fetch further rows.
                    Some(row_limit) if is_last && binding.statement.is_plain_query() => {
                        Destination {
                            remaining_count: row_limit,
                            ..Destination::new(formats, false)
                        }
                    }
                    Some(row_limit) => self.create_spooling_destination(formats, row_limit),
                };
                self.start_portal(name, &binding, destination)?
            }
            None => match self.fetch_rows(
                name,
                row_limit,
                Some(&mut Destination::new(formats, false)),
            )? {
                (_, row_count) if Some(row_count) == row_limit => SUSPENDED,
                ("SHOW", _) => Completion::from_command("SHOW"),
                (command, row_count) => {
                    Completion::Command(CommandTag { command, row_count: Some(row_count) })
                }
            },
        };
        if let Some(copy) = &mut self.copy {
            copy.timer = timer;
            self.output.progress.phase = Phase::CopyExecute;
            return Ok(());
        }
        self.complete_statement(
            completion,
            Position { message_offset: span.next_offset, phase: Phase::Ready },
            // Some drivers take the last tag before a Sync for the outcome, so the commit comes first.
            should_commit || span.is_before_sync,
        )
    }

    /// Starts the query of the portal `name` unless it has started. A modification keeps all its rows.
    pub(super) fn spool_portal(&mut self, name: &str) -> SqlResult<()> {
        let portal = self.portals.get_portal("cursor", name)?;
        if portal.is_suspendable() {
            self.preserve_snapshot(name)?;
        } else if portal.is_bound_to_query()
            && let Some(binding) = portal.take_binding()
        {
            let formats = portal.formats.clone();
            let destination = self.create_spooling_destination(formats, 0);
            self.start_portal(name, &binding, destination)?;
        }
        Ok(())
    }

    /// Once the client has the reply to the Bind of a query, that must not show a later commit.
    pub(super) fn suspend_bound_queries(&mut self) -> SqlResult<()> {
        while let Some(name) = self.portals.find_bound_query()
            && self.block.check_usable().is_ok()
        {
            let _timer = self.begin_statement(&Command::Data)?;
            self.preserve_snapshot(&name)?;
        }
        Ok(())
    }

    /// Runs the statement of the portal `name`, which keeps any rows that `destination` spools.
    pub(super) fn start_portal(
        &mut self,
        name: &str,
        Binding { statement, plan, roles, parameters }: &Binding,
        mut destination: Destination,
    ) -> SqlResult<Completion> {
        // The privileges of a modification are those of the role at its Execute.
        let plan = plan.as_ref().filter(|_| *roles == self.context.get_search_path().1);
        let completion = self.run_recorded(&statement.text, |session| match plan {
            Some(plan) => {
                session.run_command(&Command::Data, Some((plan, parameters)), &mut destination)
            }
            None => session.run_prepared(statement, parameters, &mut destination),
        })?;
        let rows = destination.overflow.finish_spool()?;
        if let Some(portal) = self.portals.find_portal(name) {
            portal.state = match (completion, &portal.columns) {
                (Completion::Command(tag), Some(_)) => {
                    PortalState::Open { command: tag.command, rows }
                }
                _ => PortalState::Finished,
            };
        }
        // Like PostgreSQL, suspend at the limit even if no row follows.
        Ok(if destination.remaining_count == 0 { SUSPENDED } else { completion })
    }

    pub(super) fn handle_close(&mut self, target: Target<'_>) {
        match target {
            Target::Statement(name) => {
                self.statements.remove(name, &mut self.output.progress.changes)
            }
            Target::Portal(name) => self.portals.remove(name),
        }
        backend::write_empty(&mut self.output.buffer, EmptyMessage::CloseComplete);
    }

    pub(super) fn handle_sync(&mut self) -> SqlResult<()> {
        if self.block.status == Status::Explicit {
            self.suspend_bound_queries()?;
        }
        // A retry that finds the commit's receipt runs this Sync again, to no effect but its reply.
        let next =
            Position { message_offset: self.output.progress.message_offset, phase: Phase::Ready };
        self.complete_statement(Completion::Silent, next, true)?;
        self.write_ready_for_query();
        Ok(())
    }
}
