//! Transaction control statements, and the end of statements and transactions.

use std::rc::Rc;

use celldb_engine::Receipt;
use celldb_postgres_wire::backend::{self, EmptyMessage, Severity};
use celldb_protocol::session::{
    IsolationLevel, Phase, StateChange, TransactionModes, TransactionState,
};
use celldb_sql_executor::CommandTag;
use celldb_sql_parser::ast::{self, ChannelCommand, TransactionStatement};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::Session;
use super::procedure::create_partial_call_error;
use super::transaction::{SessionMark, Status, create_takeover_error};
use crate::receipt;

/// How a statement has ended. The client learns of it only after any commit that follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    Command(CommandTag),
    /// A `COPY TO`. Some drivers take its CopyDone for the outcome.
    CopyOut {
        row_count: Option<u64>,
    },
    Message(EmptyMessage),
    /// A `COMMIT` that is still to be carried out.
    Commit {
        is_chained: bool,
    },
    /// A procedure's own `COMMIT`. Only its receipt has the reply, which is the error for a failover
    /// before the end of the call. No output can be sent after the call's first commit.
    PartialCall {
        is_first: bool,
    },
    /// Nothing is sent: this is a Sync, or a `COPY FROM` that awaits its data.
    Silent,
}

impl Completion {
    pub const fn from_command(command: &'static str) -> Self {
        Self::Command(CommandTag { command, row_count: None })
    }

    fn write_message(self, output: &mut Vec<u8>) {
        match self {
            Self::Command(tag) => {
                backend::write_command_complete(output, tag.command, tag.row_count)
            }
            Self::CopyOut { row_count } => {
                backend::write_empty(output, EmptyMessage::CopyDone);
                backend::write_command_complete(output, "COPY", row_count)
            }
            Self::Message(message) => backend::write_empty(output, message),
            Self::Commit { .. } => backend::write_command_complete(output, "COMMIT", None),
            Self::PartialCall { .. } => {
                let error = create_partial_call_error(&create_takeover_error());
                backend::write_error(output, Severity::Error, &error);
            }
            Self::Silent => {}
        }
    }
}

/// The place in a request that follows a statement.
#[derive(Clone, Copy)]
pub struct Position {
    pub message_offset: u32,
    pub phase: Phase,
}

impl Session {
    pub(super) fn run_transaction_statement(
        &mut self,
        statement: &TransactionStatement,
    ) -> SqlResult<Completion> {
        let command = match statement {
            TransactionStatement::Begin { modes, is_start } => {
                self.begin_block(*modes)?;
                if *is_start { "START TRANSACTION" } else { "BEGIN" }
            }
            &TransactionStatement::Commit { is_chained } if self.block.status != Status::Failed => {
                self.check_block_end("COMMIT", is_chained)?;
                return Ok(Completion::Commit { is_chained });
            }
            &(TransactionStatement::Commit { is_chained }
            | TransactionStatement::Rollback { is_chained }) => {
                if matches!(statement, TransactionStatement::Commit { .. }) {
                    self.block.check_failed_commit()?;
                }
                self.check_block_end("ROLLBACK", is_chained)?;
                let modes = self.block.get_outermost_modes();
                self.roll_back_transaction();
                if is_chained {
                    self.block.begin_explicit(modes, &mut self.output.gate);
                }
                "ROLLBACK"
            }
            TransactionStatement::Savepoint(name) => {
                self.require_explicit_block("SAVEPOINT")?;
                let session_mark = SessionMark {
                    last_portal_id: self.portals.get_last_id(),
                    has_temporary_objects: self.has_temporary_objects
                        && !self.has_dropped_temporary_objects,
                };
                self.block.create_savepoint(name, session_mark, &mut self.output.gate)?;
                "SAVEPOINT"
            }
            TransactionStatement::Release(name) => {
                self.require_explicit_block("RELEASE SAVEPOINT")?;
                self.block.release_savepoint(name, &mut self.output.gate)?;
                "RELEASE"
            }
            TransactionStatement::RollbackTo(name) => {
                self.require_explicit_block("ROLLBACK TO SAVEPOINT")?;
                let session_mark =
                    self.block.roll_back_to_savepoint(name, &mut self.output.gate)?;
                self.portals.remove_after(session_mark.last_portal_id);
                self.has_dropped_temporary_objects =
                    self.has_temporary_objects && !session_mark.has_temporary_objects;
                "ROLLBACK"
            }
            TransactionStatement::SetSnapshot(name) => {
                self.warn_outside_block("SET TRANSACTION");
                self.block.access_database(&mut self.output.gate)?.check_snapshot_import()?;
                self.import_snapshot(&*self.attachment.engine.find_exported_snapshot(name)?)?;
                "SET"
            }
            TransactionStatement::SetModes(modes) => {
                self.warn_outside_block("SET TRANSACTION");
                self.block.set_modes(merge_modes(self.block.get_modes(), *modes))?;
                "SET"
            }
        };
        Ok(Completion::from_command(command))
    }

    fn begin_block(&mut self, requested_modes: ast::TransactionModes) -> SqlResult<()> {
        let modes = merge_modes(self.block.get_modes(), requested_modes);
        if self.block.status == Status::Explicit {
            let warning =
                sql_error!(ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
            self.context.add_notice(Severity::Warning, warning);
        } else if !self.block.has_statements() {
            self.block.begin_explicit(modes, &mut self.output.gate);
        }
        if modes != self.block.get_modes() {
            self.block.set_modes(modes)?;
        }
        self.block.status = Status::Explicit;
        Ok(())
    }

    fn check_block_end(&self, command: &str, is_chained: bool) -> SqlResult<()> {
        if is_chained {
            return self.require_explicit_block(&format!("{command} AND CHAIN"));
        }
        if self.block.status == Status::Implicit {
            let warning =
                sql_error!(NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
            self.context.add_notice(Severity::Warning, warning);
        }
        Ok(())
    }

    fn require_explicit_block(&self, command: &str) -> SqlResult<()> {
        if self.block.status == Status::Implicit {
            Err(create_no_block_error(command))
        } else {
            Ok(())
        }
    }

    /// Returns whether the statement is in a transaction block, or shares an implicit one.
    pub(super) fn is_in_block(&self) -> bool {
        self.block.status != Status::Implicit || self.is_multi_statement
    }

    pub(super) fn require_block(&self, command: &str) -> SqlResult<()> {
        if self.is_in_block() { Ok(()) } else { Err(create_no_block_error(command)) }
    }

    pub(super) fn warn_outside_block(&self, command: &str) {
        if let Err(warning) = self.require_block(command) {
            self.context.add_notice(Severity::Warning, warning);
        }
    }

    pub(super) fn forbid_block(&self, command: &str) -> SqlResult<()> {
        if !self.is_in_block() {
            return Ok(());
        }
        Err(sql_error!(ACTIVE_SQL_TRANSACTION, "{command} cannot run inside a transaction block"))
    }

    /// Reports `completion` and advances to `next`. First commits if the statement is a `COMMIT`,
    /// or if it `is_last` in an implicit transaction.
    pub(super) fn complete_statement(
        &mut self,
        completion: Completion,
        next: Position,
        is_last: bool,
    ) -> SqlResult<()> {
        self.context.write_notices(&mut self.output.buffer);
        let is_chained = match completion {
            Completion::Commit { is_chained } => is_chained,
            _ if is_last && self.block.status == Status::Implicit => false,
            _ => {
                self.advance_position(completion, next);
                return Ok(());
            }
        };
        let chained_modes = is_chained.then(|| self.block.get_modes());
        // A failed commit ends the block too. The restart point stays, so that it can run again.
        self.commit_transaction(completion, next, chained_modes)
            .inspect_err(|_| self.block.status = Status::Implicit)?;
        // Deferred triggers have run after the command tag was written.
        self.context.write_notices(&mut self.output.buffer);
        self.finish_commit();
        if let Some(modes) = chained_modes {
            self.block.begin_explicit(modes, &mut self.output.gate);
        }
        Ok(())
    }

    pub(super) fn finish_commit(&mut self) {
        self.context.settings.borrow_mut().commit();
        self.portals.commit();
        self.attachment.engine.finish_sequence_creations(true);
        self.output.finish_transaction(true);
        self.finish_temporary_changes(true);
        self.block.finish();
        self.restart_point = None;
    }

    fn advance_position(&mut self, completion: Completion, next: Position) {
        completion.write_message(&mut self.output.buffer);
        self.output.progress.message_offset = next.message_offset;
        self.output.progress.phase = next.phase;
    }

    /// Writes the reply as it will be after the commit, and commits it as the receipt.
    pub(super) fn commit_transaction(
        &mut self,
        completion: Completion,
        next: Position,
        chained_modes: Option<TransactionModes>,
    ) -> SqlResult<()> {
        self.block.check_not_lost()?;
        self.spool_holdable_cursors()?;
        self.context.write_notices(&mut self.output.buffer);
        self.run_commit_actions()?;
        self.context.write_notices(&mut self.output.buffer);
        let channel_commands = self.block.list_channel_commands();
        self.prepare_listener(&channel_commands)?;
        let is_notify = |command: &Rc<_>| matches!(**command, ChannelCommand::Notify { .. });
        let needs_receipt = self.block.has_writes()
            || self.context.setval_guard.has_call.get()
            || channel_commands.iter().any(is_notify);
        let (mark, receipt) = loop {
            self.record_progress();
            let mark = self.output.create_mark();
            let has_earlier_output = !self.output.buffer.is_empty()
                || !self.output.progress.changes.is_empty()
                || self.output.find_settings_change().is_some();
            self.advance_position(completion, next);
            self.output.progress.transaction =
                chained_modes.map_or(TransactionState::Idle, TransactionState::Begun);
            self.output.settings = Rc::clone(self.context.settings.borrow().get_values());
            self.output.record_sequence_values(true);
            if !needs_receipt {
                break (mark, None);
            }
            let mut reply = receipt::encode_reply(&self.output);
            // The pending progress gets this change only after the commit, which may still fail.
            if (self.has_dropped_temporary_objects || self.has_only_uncommitted_temporary_objects)
                && !self.has_locks_or_listener()
            {
                let change = StateChange::SessionLocks(
                    self.has_temporary_objects && !self.has_dropped_temporary_objects,
                );
                reply = reply.and_then(|reply| receipt::append_change(&reply, change));
            }
            if reply.is_some()
                || !has_earlier_output
                || completion == (Completion::PartialCall { is_first: false })
            {
                break (mark, Some(receipt::create_receipt(self.key, self.sequence, reply)));
            }
            // Earlier output makes the receipt too large, so that output goes first.
            self.output.roll_back(mark);
            if self.flush_earlier_output(true)? {
                continue;
            }
            self.exclude_parse_from_restart();
            if !self.flush_earlier_output(true)? {
                self.output.flush(true)?;
            }
        };
        let result = self.commit_in_engine(receipt);
        if result.is_err() || matches!(completion, Completion::PartialCall { .. }) {
            self.output.roll_back(mark);
        }
        let channel_commands = result?;
        // A deferred trigger may have run other commands, and it is too late to refuse them.
        let _ = self.prepare_listener(&channel_commands);
        self.run_channel_commands(&channel_commands);
        Ok(())
    }

    /// Returns the channel commands that have committed.
    fn commit_in_engine(&mut self, receipt: Option<Receipt>) -> SqlResult<Vec<Rc<ChannelCommand>>> {
        if receipt.is_some() {
            self.attachment.wait_for_acknowledgement(self.output.reply_count, true)?;
            self.context.receipt_settings.set(Some(Rc::clone(&self.output.settings)));
            self.context.receipt_sequence_values.replace(self.output.sequence_values.clone());
            self.attachment.record_possible_commit();
            self.attachment.record_irreversible_effect();
        }
        match self.block.take_transaction() {
            Some(transaction) => Ok(transaction.commit(receipt.as_ref())?.list_channel_commands()),
            None => Ok(Vec::new()),
        }
    }

    pub(super) fn roll_back_transaction(&mut self) {
        self.context.settings.borrow_mut().roll_back();
        self.portals.roll_back();
        self.remove_empty_listener();
        self.attachment.engine.finish_sequence_creations(false);
        self.output.finish_transaction(false);
        self.finish_temporary_changes(false);
        self.block.finish();
        self.restart_point = None;
    }

    /// Applies an error: an explicit block fails, and anything else rolls back.
    pub(super) fn fail_transaction(&mut self, error: &SqlError) {
        self.restart_point = None;
        match self.block.status {
            Status::Idle | Status::Implicit => self.roll_back_transaction(),
            Status::Explicit | Status::Failed => self.block.fail(error),
        }
    }
}

pub fn merge_modes(modes: TransactionModes, changes: ast::TransactionModes) -> TransactionModes {
    let isolation_level = match changes.isolation_level {
        None => modes.isolation_level,
        Some(ast::IsolationLevel::ReadUncommitted) => IsolationLevel::ReadUncommitted,
        Some(ast::IsolationLevel::ReadCommitted) => IsolationLevel::ReadCommitted,
        Some(ast::IsolationLevel::RepeatableRead) => IsolationLevel::RepeatableRead,
        Some(ast::IsolationLevel::Serializable) => IsolationLevel::Serializable,
    };
    TransactionModes {
        isolation_level,
        is_read_only: changes.is_read_only.unwrap_or(modes.is_read_only),
        is_deferrable: changes.is_deferrable.unwrap_or(modes.is_deferrable),
    }
}

fn create_no_block_error(command: &str) -> SqlError {
    sql_error!(NO_ACTIVE_SQL_TRANSACTION, "{command} can only be used in transaction blocks")
}
