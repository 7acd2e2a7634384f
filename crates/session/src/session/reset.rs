//! A session reset either succeeds or ends the session.
//!
//! Pools ignore the error of a reset, and would give the remaining state to their next client.

use celldb_postgres_wire::is_transient_state;
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_types::{SqlError, SqlResult, SqlState};

use super::Session;
use super::statements::Command;
use super::transaction::Status;
use crate::attachment::create_unknown_outcome_error;

/// What the statements of a transaction in the extended protocol have done so far.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PipelineKind {
    /// They have changed nothing but the session's state.
    StateChange,
    /// So have these, and one of them is a reset.
    Reset,
    Other,
}

impl Session {
    /// Records whether `command`, of the extended protocol, is part of a reset.
    pub(super) fn detect_reset(&mut self, command: &Command, text: &str) {
        use PipelineKind::{Other, Reset, StateChange};
        let kind = if self.block.has_statements() { self.pipeline_kind } else { StateChange };
        self.pipeline_kind = match kind {
            StateChange | Reset if command.is_reset() => Reset,
            _ if command.changes_only_session_state() => kind,
            Reset if is_unlock_query(text) => Reset,
            _ => Other,
        };
        self.is_resetting = self.pipeline_kind == Reset && self.is_outside_block();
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
                command.changes_only_session_state() || is_unlock_query(text)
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

fn is_unlock_query(text: &str) -> bool {
    let list_tokens = |text| {
        let tokens = Lexer::new(text).map(|token| token.ok().map(|token| token.kind));
        tokens.filter(|token| *token != Some(TokenKind::Punctuation(";")))
    };
    ["SELECT pg_advisory_unlock_all()", "SELECT pg_catalog.pg_advisory_unlock_all()"]
        .into_iter()
        .any(|query| list_tokens(text).eq(list_tokens(query)))
}
