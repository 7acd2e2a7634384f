//! Statement dispatch and transaction control.

use celldb_sql_types::SqlResult;

use super::Parser;
use crate::ParsedStatement;
use crate::ast::{
    ChannelCommand, Definition, IsolationLevel, Lock, LockMode, Statement, TransactionModes,
    TransactionStatement,
};

#[rustfmt::skip]
const UNSUPPORTED_COMMANDS: &[&str] = &[
    "checkpoint", "cluster",  "import", "load",
      "security",
];

const ISOLATION_LEVELS: &[(&[&str], IsolationLevel)] = &[
    (&["read", "uncommitted"], IsolationLevel::ReadUncommitted),
    (&["read", "committed"], IsolationLevel::ReadCommitted),
    (&["repeatable", "read"], IsolationLevel::RepeatableRead),
    (&["serializable"], IsolationLevel::Serializable),
];

const LOCK_MODES: &[(&[&str], LockMode)] = &[
    (&["access", "share"], LockMode::AccessShare),
    (&["access", "exclusive"], LockMode::AccessExclusive),
    (&["row", "share"], LockMode::RowShare),
    (&["row", "exclusive"], LockMode::RowExclusive),
    (&["share", "update", "exclusive"], LockMode::ShareUpdateExclusive),
    (&["share", "row", "exclusive"], LockMode::ShareRowExclusive),
    (&["share"], LockMode::Share),
    (&["exclusive"], LockMode::Exclusive),
];

impl<'a> Parser<'a> {
    pub(crate) fn parse_statements(&mut self) -> SqlResult<Vec<ParsedStatement<'a>>> {
        let mut statements = Vec::new();
        loop {
            if !self.is_at_statement_end() {
                let (statement, text) = self.parse_with_text(Self::parse_statement)?;
                statements.push(ParsedStatement { statement, text });
            }
            if !self.accept(";") {
                return Ok(statements);
            }
        }
    }

    pub(super) fn parse_statement(&mut self) -> SqlResult<Statement> {
        self.refuse_keywords("", UNSUPPORTED_COMMANDS)?;
        match (self.peek_symbol(0), self.peek_symbol(1)) {
            ("commit" | "rollback", "prepared") | ("prepare", "transaction") => {
                Err(self.create_unsupported_error("two-phase commit"))
            }
            ("begin" | "start" | "commit" | "end" | "rollback" | "abort", _)
            | ("savepoint" | "release", _) => {
                self.parse_transaction_statement().map(Statement::Transaction)
            }
            _ if self.is_at_access_command() => {
                let command = Box::new(self.parse_access_command()?);
                Ok(Statement::Definition(Box::new(Definition::Access(command))))
            }
            ("set", _) => self.parse_set(),
            ("show" | "reset" | "discard" | "prepare" | "execute" | "deallocate", _)
            | ("declare" | "fetch" | "move" | "close", _) => {
                self.parse_session_statement().map(Statement::Session)
            }
            ("create" | "alter" | "drop" | "truncate" | "comment" | "do" | "reindex", _)
            | ("refresh" | "vacuum" | "analyze" | "analyse", _) => self
                .parse_definition()
                .map(|definition| Statement::Definition(Box::new(definition))),
            ("listen" | "unlisten" | "notify", _) => {
                self.parse_channel_command().map(Statement::Channel)
            }
            ("call", _) => self.parse_procedure_call().map(Statement::Call),
            ("explain", _) => self.parse_explain().map(Statement::Session),
            ("copy", _) => self.parse_copy().map(|copy| Statement::Copy(Box::new(copy))),
            ("lock", _) => self.parse_lock().map(Statement::Lock),
            _ => self.parse_data_statement(),
        }
    }

    fn parse_transaction_statement(&mut self) -> SqlResult<TransactionStatement> {
        let command = self.parse_label()?;
        match command.as_str() {
            "savepoint" => return self.parse_identifier().map(TransactionStatement::Savepoint),
            "release" => return self.parse_savepoint_name().map(TransactionStatement::Release),
            "start" => self.expect("transaction")?,
            _ => _ = self.accept_any(&["work", "transaction"]),
        }
        Ok(match command.as_str() {
            "begin" | "start" => {
                let modes = self.parse_transaction_modes()?;
                TransactionStatement::Begin { modes, is_start: command == "start" }
            }
            "commit" | "end" => TransactionStatement::Commit { is_chained: self.parse_chaining() },
            "rollback" if self.accept("to") => {
                TransactionStatement::RollbackTo(self.parse_savepoint_name()?)
            }
            _ => TransactionStatement::Rollback { is_chained: self.parse_chaining() },
        })
    }

    fn parse_savepoint_name(&mut self) -> SqlResult<String> {
        if self.peek_category(1).is_some() {
            self.accept("savepoint");
        }
        self.parse_identifier()
    }

    pub(super) fn parse_chaining(&mut self) -> bool {
        !self.accept_sequence(&["and", "no", "chain"]) && self.accept_sequence(&["and", "chain"])
    }

    pub(super) fn parse_transaction_modes(&mut self) -> SqlResult<TransactionModes> {
        let mut modes = TransactionModes::default();
        while !self.is_at_statement_end() {
            if modes != TransactionModes::default() {
                self.accept(",");
            }
            if self.accept_sequence(&["isolation", "level"]) {
                modes.isolation_level = Some(self.expect_choice(ISOLATION_LEVELS)?);
            } else if self.accept("read") {
                modes.is_read_only =
                    Some(self.expect_choice(&[(&["only"], true), (&["write"], false)])?);
            } else {
                let choices: &[(&[&str], bool)] =
                    &[(&["deferrable"], true), (&["not", "deferrable"], false)];
                modes.is_deferrable = Some(self.expect_choice(choices)?);
            }
        }
        Ok(modes)
    }

    fn parse_channel_command(&mut self) -> SqlResult<ChannelCommand> {
        Ok(match self.parse_label()?.as_str() {
            "listen" => ChannelCommand::Listen(self.parse_identifier()?),
            "unlisten" if self.accept("*") => ChannelCommand::Unlisten(None),
            "unlisten" => ChannelCommand::Unlisten(Some(self.parse_identifier()?)),
            _ => ChannelCommand::Notify {
                channel: self.parse_identifier()?,
                payload: self.parse_clause(&[","], Self::parse_string)?.unwrap_or_default(),
            },
        })
    }

    fn parse_lock(&mut self) -> SqlResult<Lock> {
        self.expect("lock")?;
        self.accept("table");
        let tables = self.parse_list(Self::parse_table_name)?;
        let mut mode = LockMode::AccessExclusive;
        if self.accept("in") {
            mode = self.expect_choice(LOCK_MODES)?;
            self.expect("mode")?;
        }
        Ok(Lock { tables, mode, is_nowait: self.accept("nowait") })
    }
}
