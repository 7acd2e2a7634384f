//! A session reset either succeeds or ends the session.
//!
//! Pools ignore the error of a reset, and would give the remaining state to their next client.

use celldb_postgres_wire::{is_cleanup_text, is_transient_state};
use celldb_sql_types::{SqlError, SqlResult, SqlState};

use super::Session;
use super::statements::Command;
use super::transaction::Status;
use crate::attachment::create_unknown_outcome_error;

impl Session {
    /// Records whether `command`, of the extended protocol, begins a transaction with a reset.
    pub(super) fn detect_reset(&mut self, command: &Command) {
        self.is_resetting =
            command.is_reset() && self.is_outside_block() && !self.block.has_statements();
    }

    /// Records whether the `commands` of a Query message reset the session, and change nothing but
    /// its state. With `is_resumed`, some of them have already run.
    pub(super) fn detect_reset_query(&mut self, commands: &[(Command, &str)], is_resumed: bool) {
        let begins_transaction = (self.is_outside_block()
            && (is_resumed || !self.block.has_statements()))
            || commands.first().is_some_and(|(command, _)| command.can_end_failure());
        self.is_resetting = commands.iter().any(|(command, _)| command.is_reset())
            && begins_transaction
            && commands.iter().all(|(command, text)| {
                command.is_reset() || command.is_setting_change() || is_cleanup_text(text)
            });
    }

    fn is_outside_block(&self) -> bool {
        matches!(self.block.status, Status::Idle | Status::Implicit)
    }

    /// Fails if `error`, in the message with `tag`, must end the session. The transient error of
    /// any other cleanup does too, because it would deny the preceding commit (I4).
    pub(super) fn check_failed_reset(
        &self,
        error: &SqlError,
        tag: u8,
        is_cleanup: bool,
    ) -> SqlResult<()> {
        let is_transient = is_transient_state(error.state.as_str().as_bytes());
        // Such a message is invalid in itself, as with a duplicate name, and has requested no reset yet.
        let is_invalid_message = matches!(tag, b'P' | b'B')
            && !is_transient
            && error.state != SqlState::PROGRAM_LIMIT_EXCEEDED;
        if (self.is_resetting && !is_invalid_message) || (is_cleanup && is_transient) {
            let detail = format!("The session cannot be reset: {}.", error.message);
            return Err(create_unknown_outcome_error(&detail));
        }
        Ok(())
    }
}
