//! The commands and the stream of a replication connection.
//!
//! A stream is a sequence of short requests: the consumer's status messages, and the polls of its
//! gateway. The gateway has the command and the position, so that the next owner continues the stream.

use std::rc::Rc;
use std::time::Duration;

use celldb_engine::{ChangeStream, ExportedSnapshot, OutputOptions, SessionContext, read_clock};
use celldb_postgres_wire::Format;
use celldb_postgres_wire::backend::{self, EmptyMessage};
use celldb_postgres_wire::frontend::FrontendMessage;
use celldb_postgres_wire::replication::{self, REPLICATION_SETTING, StreamRequest};
use celldb_protocol::session::{Phase, STREAM_COMMAND_SETTING, StreamPosition};
use celldb_sql_executor::RowSink;
use celldb_sql_types::{SqlError, SqlResult, SqlState, Value, sql_error};
use tokio::time::Instant;

use super::Session;
use super::transaction::Status;
use crate::replication_command::{ReplicationCommand, SnapshotAction};
use crate::rows::{Columns, Destination, Formats};

/// Well below the timeouts of consumers, which default to a minute.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// The ids of a stream's publications, a semicolon, and its command. An owner of an earlier release
/// starts a stream without replacing this, so the ids count only for an equal command.
const PUBLICATIONS_SETTING: &str = "celldb.replication_publications";

#[derive(Default)]
pub struct ReplicationState {
    stream: Option<Box<OpenStream>>,
    /// That of the last command.
    snapshot: Option<Rc<ExportedSnapshot>>,
}

struct OpenStream {
    changes: ChangeStream,
    keepalive_time: Instant,
}

impl Session {
    /// Runs `text` if it is a replication command on a replication connection, and returns whether it is.
    pub(super) fn try_run_replication_command(&mut self, text: &str) -> SqlResult<bool> {
        self.replication.snapshot = None;
        if !ReplicationCommand::is_command(text)
            || self.context.get_setting(REPLICATION_SETTING).is_none()
        {
            return Ok(false);
        }
        self.report_statement(text);
        self.restart_point = None;
        let command = ReplicationCommand::parse(text)?;
        self.block.check_usable()?;
        self.check_replication_privilege()?;
        let tag = match command {
            ReplicationCommand::IdentifySystem => {
                let system_id = self.attachment.database.get_id().0.to_string();
                let lsn = self.attachment.engine.read_feed_end()?.to_string();
                let values = [system_id, "1".to_owned(), lsn, self.context.get_database_name()];
                self.write_result(["systemid", "timeline", "xlogpos", "dbname"], values.map(Some))?;
                "IDENTIFY_SYSTEM"
            }
            ReplicationCommand::CreateSlot { name, is_temporary, plugin, snapshot } => self
                .create_slot(name, is_temporary, plugin, snapshot)
                .map(|()| "CREATE_REPLICATION_SLOT")?,
            ReplicationCommand::DropSlot { name, should_wait } => self
                .attachment
                .engine
                .drop_slot(&name, should_wait)
                .map(|()| "DROP_REPLICATION_SLOT")?,
            ReplicationCommand::Start { .. } => return self.start_stream(text).map(|()| true),
        };
        self.finish_replication_command(tag);
        Ok(true)
    }

    fn check_replication_privilege(&mut self) -> SqlResult<()> {
        let catalog = self.get_catalog();
        self.block.release_unused_snapshot();
        self.attachment.engine.check_replication_privilege(&*catalog?)
    }

    fn finish_replication_command(&mut self, tag: &str) {
        backend::write_command_complete(&mut self.output.buffer, tag, None);
        self.write_ready_for_query();
    }

    fn write_result(&mut self, names: [&str; 4], values: [Option<String>; 4]) -> SqlResult<()> {
        let (columns, time_zone) = (Columns::from_text_names(&names), self.context.get_time_zone());
        let mut destination = Destination::new(Formats::All(Format::Text), true);
        let mut sink = destination.open_sink(&mut self.output, Some(columns.as_slice()), time_zone);
        sink.write_row(&values.map(|value| value.map_or(Value::Null, Value::Text)))
    }

    fn create_slot(
        &mut self,
        name: String,
        is_temporary: bool,
        plugin: String,
        action: SnapshotAction,
    ) -> SqlResult<()> {
        let is_in_block = self.block.status != Status::Idle;
        let problem = match action {
            SnapshotAction::Export if is_in_block => {
                Some("inside a transaction if it exports its snapshot")
            }
            SnapshotAction::Use if !is_in_block => {
                Some("outside a transaction if it uses its snapshot")
            }
            _ => self.block.has_writes().then_some("after a write"),
        };
        if let Some(problem) = problem {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "CREATE_REPLICATION_SLOT must not be called {problem}"
            ));
        } else if action == SnapshotAction::Use {
            self.block.access_database(&mut self.output.gate)?.check_snapshot_import()?;
        }
        let (lsn, snapshot) = self.attachment.engine.create_slot(&name, &plugin, is_temporary)?;
        let snapshot_name =
            (action == SnapshotAction::Export).then(|| snapshot.get_name().to_owned());
        match action {
            SnapshotAction::Export => self.replication.snapshot = Some(snapshot),
            SnapshotAction::Use => self.import_snapshot(&snapshot)?,
            SnapshotAction::Nothing => {}
        }
        let values = [Some(name), Some(lsn.to_string()), snapshot_name, Some(plugin)];
        self.write_result(
            ["slot_name", "consistent_point", "snapshot_name", "output_plugin"],
            values,
        )
    }

    /// Implements `SET TRANSACTION SNAPSHOT`.
    pub(super) fn import_snapshot(&mut self, snapshot: &ExportedSnapshot) -> SqlResult<()> {
        self.block.record_statement();
        self.block.access_database(&mut self.output.gate)?.import_snapshot(snapshot)?;
        let mut modes = self.block.get_modes();
        modes.is_read_only = true;
        self.block.set_modes(modes)
    }

    fn start_stream(&mut self, text: &str) -> SqlResult<()> {
        if self.block.status != Status::Idle {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "START_REPLICATION cannot run inside a transaction block"
            ));
        } else if self.context.has_proxy() {
            return Err(SqlError::unsupported("START_REPLICATION through celldb proxy")
                .with_hint("Connect to a gateway or a router."));
        }
        let stream = self.open_stream(text, None)?;
        let mut settings = self.context.settings.borrow_mut();
        settings.set_value(STREAM_COMMAND_SETTING, Some(text), false)?;
        let ids = Vec::from_iter(stream.changes.get_publication_ids().iter().map(u32::to_string));
        settings.set_value(
            PUBLICATIONS_SETTING,
            Some(&format!("{};{text}", ids.join(","))),
            false,
        )?;
        settings.commit();
        replication::write_copy_both_response(&mut self.output.buffer);
        self.output.progress.phase = Phase::Streaming(stream.changes.get_position());
        self.replication.stream = Some(stream);
        Ok(())
    }

    fn open_stream(
        &self,
        text: &str,
        position: Option<StreamPosition>,
    ) -> SqlResult<Box<OpenStream>> {
        let ReplicationCommand::Start { slot_name, lsn, options } =
            ReplicationCommand::parse(text)?
        else {
            return Err(SqlError::internal("a stream has no START_REPLICATION"));
        };
        let mut options = OutputOptions::parse(&options)?;
        if let Some(value) = position.and(self.context.get_setting(PUBLICATIONS_SETTING))
            && let Some((ids, _)) = value.split_once(';').filter(|(_, command)| *command == text)
        {
            options.publication_ids = ids.split(',').flat_map(str::parse).collect();
        }
        let changes = self.attachment.engine.open_stream(&slot_name, lsn, options, position)?;
        Ok(Box::new(OpenStream { changes, keepalive_time: Instant::now() }))
    }

    /// An error ends the stream, unless the next owner has to answer.
    pub(super) fn handle_stream_message(
        &mut self,
        message: FrontendMessage<'_>,
        position: StreamPosition,
    ) -> SqlResult<()> {
        let stream = self.replication.stream.take();
        let request = match message {
            FrontendMessage::CopyData(body) => StreamRequest::decode(body)?,
            FrontendMessage::CopyDone => {
                backend::write_empty(&mut self.output.buffer, EmptyMessage::CopyDone);
                backend::write_command_complete(&mut self.output.buffer, "COPY", Some(0));
                self.finish_replication_command("START_REPLICATION");
                return Ok(());
            }
            _ => {
                return Err(sql_error!(
                    PROTOCOL_VIOLATION,
                    "unexpected message type in a replication stream"
                ));
            }
        };
        let result = self.continue_stream(stream, request, position);
        self.output.finish_transaction(true);
        if result.as_ref().is_err_and(|error| error.state == SqlState::SERIALIZATION_FAILURE) {
            self.attachment.check_open()?;
            self.attachment.detach();
        }
        result.map(|stream| self.replication.stream = Some(stream))
    }

    fn continue_stream(
        &mut self,
        stream: Option<Box<OpenStream>>,
        request: StreamRequest,
        position: StreamPosition,
    ) -> SqlResult<Box<OpenStream>> {
        let get_command = || self.context.get_setting(STREAM_COMMAND_SETTING).unwrap_or_default();
        let mut stream =
            stream.map_or_else(|| self.open_stream(&get_command(), Some(position)), Ok)?;
        let (time, mut needs_keepalive) = (read_clock().0, Instant::now() >= stream.keepalive_time);
        match request {
            // An overloaded node delays the stream.
            StreamRequest::Poll if !stream.changes.is_at_end() && self.block.refusal.is_none() => {
                self.check_replication_privilege()?;
                for message in stream.changes.read_batch()? {
                    let lsn = if message.is_description { 0 } else { message.lsn };
                    replication::write_stream_data(
                        &mut self.output.buffer,
                        lsn,
                        time,
                        &message.data,
                    );
                }
                needs_keepalive |= stream.changes.get_position() != position;
            }
            StreamRequest::Status { flush_lsn, needs_reply } => {
                match stream.changes.confirm_position(flush_lsn) {
                    // The consumer repeats its position, so a stream can continue on a full disk.
                    Err(error) if error.state == SqlState::DISK_FULL => {}
                    result => result?,
                }
                needs_keepalive |= needs_reply;
            }
            // This reports a cancellation.
            StreamRequest::Poll | StreamRequest::StandbyFeedback => {
                self.attachment.engine.check_interrupt()?
            }
        }
        let position = stream.changes.get_position();
        if needs_keepalive {
            let needs_reply =
                Instant::now() >= stream.keepalive_time && stream.changes.has_unconfirmed_changes();
            replication::write_keepalive(&mut self.output.buffer, position.lsn, time, needs_reply);
            stream.keepalive_time = Instant::now() + KEEPALIVE_INTERVAL;
        }
        self.output.progress.phase = Phase::Streaming(position);
        Ok(stream)
    }
}
