//! Prepared statements.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::session::{SavedStatement, StateChange};
use celldb_quota::{Account, WorkingMemory};
use celldb_sql_executor::{Plan, PlanCache, is_data_statement};
use celldb_sql_parser::ast::{
    ChannelCommand, DiscardTarget, Explain, ExplainTarget, SessionStatement, Statement,
    TransactionStatement,
};
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlError, SqlResult, Type, decode_utf8, sql_error};
use rustc_hash::FxHashMap;

use super::Session;
use crate::enum_values::EnumValues;
use crate::quotas::Quotas;
use crate::reader::Backoff;

/// The limit on a session's named statements, which its gateway holds too.
const MAX_TABLE_BYTES: usize = 16 << 20;
/// What a statement costs in addition to its name and text.
const STATEMENT_OVERHEAD_BYTES: usize = 256;
/// The size up to which a statement can be exempt from quotas.
const MAX_EXEMPT_BYTES: usize = 1024;

/// One statement, parsed as far as is necessary to dispatch it.
pub enum Command {
    Empty,
    /// A query, a modification or `CALL`. The plan cache finds it by its text.
    Data,
    /// Anything else. It is checked against the catalog only when it runs.
    Utility(Box<Statement>),
}

impl Command {
    /// Parses `text`, which must hold at most one statement.
    pub fn parse(text: &str) -> SqlResult<Self> {
        if is_data_statement(text) {
            return Ok(Self::Data);
        }
        let mut statements = parse_statements(text)?;
        if statements.len() > 1 {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "cannot insert multiple commands into a prepared statement"
            ));
        }
        Ok(statements.pop().map_or(Self::Empty, |parsed| Self::from_statement(parsed.statement)))
    }

    pub fn from_statement(statement: Statement) -> Self {
        match statement {
            Statement::Query(_)
            | Statement::Insert(_)
            | Statement::Update(_)
            | Statement::Delete(_)
            | Statement::Merge(_)
            | Statement::Call(_) => Self::Data,
            statement => Self::Utility(Box::new(statement)),
        }
    }

    /// Returns whether the command can end the failed state of a transaction block.
    pub fn can_end_failure(&self) -> bool {
        use TransactionStatement::{Commit, Rollback, RollbackTo};
        match self {
            Self::Empty | Self::Data => false,
            Self::Utility(statement) => {
                matches!(
                    **statement,
                    Statement::Transaction(Commit { .. } | Rollback { .. } | RollbackTo(_))
                )
            }
        }
    }

    /// Returns whether drivers send the command before or after one that `can_end_failure`.
    pub fn accompanies_rollback(&self) -> bool {
        use SessionStatement::Deallocate;
        use TransactionStatement::{Release, Savepoint};
        matches!(self, Self::Utility(statement) if matches!(**statement,
            Statement::Transaction(Savepoint(_) | Release(_)) | Statement::Session(Deallocate(_))))
    }

    /// Returns whether the command discards a whole kind of session state, as pools do between clients.
    pub fn is_reset(&self) -> bool {
        use SessionStatement::{Discard, Reset};
        matches!(self, Self::Utility(statement) if matches!(**statement, Statement::Session(Discard(_) | Reset(None))))
    }

    /// Returns whether the command cannot run inside a transaction block.
    pub fn is_non_transactional(&self) -> bool {
        let Self::Utility(statement) = self else { return false };
        match &**statement {
            Statement::Definition(definition) => {
                definition.get_non_transactional_command().is_some()
            }
            statement => matches!(
                statement,
                Statement::Session(SessionStatement::Discard(DiscardTarget::All))
            ),
        }
    }

    /// Returns whether the command changes a setting, or discards state of the session.
    pub fn changes_only_session_state(&self) -> bool {
        use SessionStatement::{Close, Deallocate, Discard, Reset, Set, SetDefaultModes};
        let Self::Utility(statement) = self else { return matches!(self, Self::Empty) };
        matches!(
            **statement,
            Statement::Session(
                Close(_) | Deallocate(_) | Discard(_) | Reset(_) | Set { .. } | SetDefaultModes(_)
            ) | Statement::Channel(ChannelCommand::Unlisten(_))
                | Statement::Transaction(TransactionStatement::Rollback { is_chained: false })
        )
    }

    /// Returns `false` if the command changes no row that a portal of its transaction could show.
    pub fn may_change_rows(&self) -> bool {
        use SessionStatement::{Close, Deallocate, Prepare, Show};
        let is_inert = |statement: &Statement| {
            matches!(
                statement,
                Statement::Session(Close(_) | Deallocate(_) | Prepare { .. } | Show(_))
            )
        };
        !self.is_neutral()
            && !self.can_end_failure()
            && !matches!(self, Self::Utility(statement) if is_inert(statement))
    }

    /// Returns whether a transaction that has run only such commands has done nothing yet.
    pub fn is_neutral(&self) -> bool {
        match self {
            Self::Empty => true,
            Self::Data => false,
            Self::Utility(statement) => {
                matches!(**statement, Statement::Transaction(TransactionStatement::Begin { .. }))
            }
        }
    }

    /// Returns whether PostgreSQL takes a snapshot for the command, although it reads no table.
    pub fn needs_unused_snapshot(&self) -> bool {
        matches!(self, Self::Utility(statement) if matches!(**statement, Statement::Session(SessionStatement::Deallocate(_) | SessionStatement::Discard(_) | SessionStatement::Close(_))))
    }

    /// Returns the text of the query that takes the parameters. `text` is the command's own text.
    pub fn find_query_text<'a>(&'a self, text: &'a str) -> Option<&'a str> {
        match self {
            Self::Empty => None,
            Self::Data => Some(text),
            Self::Utility(statement) => match &**statement {
                Statement::Session(
                    SessionStatement::Declare { text, .. }
                    | SessionStatement::Explain(Explain {
                        target: ExplainTarget::Text(text), ..
                    }),
                ) => Some(text),
                _ => None,
            },
        }
    }
}

pub struct PreparedStatement {
    pub text: Arc<str>,
    pub command: Command,
    /// See [`Plan::get_described_types`].
    pub parameter_types: Vec<Type>,
    pub description_hash: u64,
    pub enum_values: Option<EnumValues>,
    /// The last plan. It is current while the catalog does not change.
    pub plan: RefCell<Option<Arc<Plan>>>,
    /// The estimated size of a plan.
    pub plan_bytes: usize,
    pub backoff: Backoff,
}

impl PreparedStatement {
    pub fn list_parameter_oids(&self) -> impl ExactSizeIterator<Item = u32> {
        self.parameter_types.iter().map(|data_type| data_type.get_oid())
    }

    /// Calls `decode` with the types of the parameters' values. The plan must be current.
    pub fn with_value_types<T>(&self, decode: impl FnOnce(&[Type]) -> T) -> T {
        let plan = self.plan.borrow().clone();
        decode(plan.as_ref().map_or(&self.parameter_types, |plan| plan.get_parameter_types()))
    }

    /// Returns whether the statement is a query that neither writes nor locks rows.
    pub fn is_plain_query(&self) -> bool {
        matches!(self.command, Command::Data)
            && self.plan.borrow().as_ref().is_some_and(|plan| plan.is_read_only())
    }

    /// Returns whether no quota may refuse this as the unnamed statement or portal, of which a
    /// session has one each. Drivers ignore errors of a rollback to a savepoint.
    pub fn is_exempt_from_quotas(&self) -> bool {
        (self.command.can_end_failure() || self.command.accompanies_rollback())
            && self.parameter_types.is_empty()
            && self.text.len() <= MAX_EXEMPT_BYTES
    }

    /// Returns what the saved text has after `text`.
    pub fn get_text_suffix(&self) -> &str {
        self.enum_values.as_ref().map_or("", EnumValues::get_comment)
    }

    pub fn save(&self) -> SavedStatement {
        SavedStatement {
            text: [&*self.text, self.get_text_suffix()].concat().into(),
            parameter_oids: self.list_parameter_oids().collect(),
            description_hash: self.description_hash,
        }
    }
}

/// The OID 0 asks for inference.
pub fn find_parameter_type(oid: u32) -> SqlResult<Type> {
    match oid {
        0 => Ok(Type::Unknown),
        _ => Type::from_oid(oid)
            .ok_or_else(|| SqlError::unsupported(format!("the parameter type with OID {oid}"))),
    }
}

pub struct StatementTable {
    statements: FxHashMap<Box<str>, Rc<PreparedStatement>>,
    named_bytes: usize,
    unnamed_bytes: usize,
    memory: WorkingMemory,
    /// The size that the plans of all statements would have.
    plan_bytes: usize,
    plan_memory: WorkingMemory,
    /// The entries that the current request has replaced, so that a restart can put them back.
    history: Vec<(Box<str>, Option<Rc<PreparedStatement>>)>,
}

impl Session {
    /// Returns whether the prepared statement `name` exists, and `predicate` accepts its text.
    pub fn has_prepared_text(&self, name: &str, predicate: impl Fn(&str) -> bool) -> bool {
        self.statements.get_statement(name).is_ok_and(|statement| predicate(&statement.text))
    }
}

impl StatementTable {
    pub fn new(accounts: &Quotas<Account>) -> Self {
        Self {
            statements: FxHashMap::default(),
            named_bytes: 0,
            unnamed_bytes: 0,
            memory: WorkingMemory::new(&accounts.memory),
            plan_bytes: 0,
            plan_memory: WorkingMemory::new(&accounts.plans),
            history: Vec::new(),
        }
    }

    /// Adopts the statements of an earlier attachment. Each is planned when it is first used.
    pub fn restore(
        &mut self,
        statements: BTreeMap<Bytes, SavedStatement>,
        engine: &celldb_engine::Session,
    ) -> SqlResult<()> {
        for (name, saved) in statements {
            // This yields. A cancellation is for the next statement to report.
            let _ = engine.check_interrupt();
            let (text, enum_values) = EnumValues::split_saved_text(decode_utf8(&saved.text)?);
            let statement = PreparedStatement {
                text: text.into(),
                command: Command::parse(text)?,
                parameter_types: saved
                    .parameter_oids
                    .into_iter()
                    .map(find_parameter_type)
                    .collect::<SqlResult<_>>()?,
                description_hash: saved.description_hash,
                enum_values,
                plan: RefCell::default(),
                plan_bytes: PlanCache::estimate_plan_bytes(text, None),
                backoff: Backoff::default(),
            };
            self.replace_entry(decode_utf8(&name)?, Some(Rc::new(statement)));
        }
        Ok(())
    }

    pub fn get_statement(&self, name: &str) -> SqlResult<Rc<PreparedStatement>> {
        self.statements.get(name).cloned().ok_or_else(|| match name {
            "" => {
                sql_error!(INVALID_SQL_STATEMENT_NAME, "unnamed prepared statement does not exist")
            }
            _ => sql_error!(
                INVALID_SQL_STATEMENT_NAME,
                "prepared statement \"{name}\" does not exist"
            ),
        })
    }

    /// The caller reports the change to the gateway.
    pub fn insert(&mut self, name: &str, statement: Rc<PreparedStatement>) -> SqlResult<()> {
        if !name.is_empty() && self.statements.contains_key(name) {
            return Err(sql_error!(
                DUPLICATE_PREPARED_STATEMENT,
                "prepared statement \"{name}\" already exists"
            ));
        }
        let new_bytes = self.named_bytes + get_entry_bytes(name, &statement);
        if !name.is_empty() && new_bytes > MAX_TABLE_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the prepared statements of the session exceed the limit of {MAX_TABLE_BYTES} bytes"
            ));
        }
        if !(name.is_empty() && statement.is_exempt_from_quotas()) {
            self.memory.resize(new_bytes + if name.is_empty() { 0 } else { self.unnamed_bytes })?;
        }
        self.limit_plans();
        let previous = self.replace_entry(name, Some(statement));
        self.history.push((name.into(), previous));
        Ok(())
    }

    /// Removes the statement if it exists, and adds that to `changes`.
    pub fn remove(&mut self, name: &str, changes: &mut Vec<StateChange>) {
        if let Some(previous) = self.replace_entry(name, None) {
            self.history.push((name.into(), Some(previous)));
            changes.push(StateChange::Deallocate { name: Bytes::copy_from_slice(name.as_bytes()) });
        }
    }

    /// Gives the entry that holds `statement` other `enum_values`, and adds that to `changes`.
    pub fn update_enum_values(
        &mut self,
        statement: &PreparedStatement,
        enum_values: Option<EnumValues>,
        changes: &mut Vec<StateChange>,
    ) {
        let mut entries = self.statements.iter();
        let entry = entries.find(|(_, other)| std::ptr::eq(&***other, statement));
        let Some(name) = entry.map(|(name, _)| name.clone()) else { return };
        let updated = PreparedStatement {
            text: Arc::clone(&statement.text),
            command: Command::Data,
            parameter_types: statement.parameter_types.clone(),
            enum_values,
            plan: statement.plan.clone(),
            backoff: Backoff::default(),
            ..*statement
        };
        let saved_name = Bytes::copy_from_slice(name.as_bytes());
        changes.push(StateChange::Prepare { name: saved_name, statement: updated.save() });
        let previous = self.replace_entry(&name, Some(Rc::new(updated)));
        self.history.push((name, previous));
    }

    pub fn remove_all_named(&mut self, changes: &mut Vec<StateChange>) {
        let names: Vec<_> =
            self.statements.keys().filter(|name| !name.is_empty()).cloned().collect();
        for name in names {
            let previous = self.replace_entry(&name, None);
            self.history.push((name, previous));
        }
        changes.push(StateChange::DeallocateAll);
    }

    pub fn get_version(&self) -> usize {
        self.history.len()
    }

    pub fn roll_back(&mut self, version: usize) {
        for (name, statement) in self.history.split_off(version).into_iter().rev() {
            self.replace_entry(&name, statement);
        }
    }

    pub fn finish_request(&mut self) {
        self.history = Vec::new();
        // Only exempt statements and restored ones, which their gateway limits, can be refused here.
        let _ = self.memory.resize(self.named_bytes + self.unnamed_bytes);
        self.limit_plans();
    }

    /// Leaves all plans to the plan cache, if the database has no room for them.
    fn limit_plans(&mut self) {
        if self.plan_memory.resize(self.plan_bytes).is_err() {
            self.plan_memory.shrink_to(0);
            self.statements.values().for_each(|statement| drop(statement.plan.take()));
        }
    }

    fn replace_entry(
        &mut self,
        name: &str,
        statement: Option<Rc<PreparedStatement>>,
    ) -> Option<Rc<PreparedStatement>> {
        if let Some(statement) = &statement {
            self.update_sizes(name, statement, usize::strict_add);
        }
        let previous = match statement {
            Some(statement) => self.statements.insert(name.into(), statement),
            None => self.statements.remove(name),
        };
        previous.inspect(|previous| self.update_sizes(name, previous, usize::strict_sub))
    }

    fn update_sizes(
        &mut self,
        name: &str,
        statement: &PreparedStatement,
        apply: fn(usize, usize) -> usize,
    ) {
        let total = if name.is_empty() { &mut self.unnamed_bytes } else { &mut self.named_bytes };
        *total = apply(*total, get_entry_bytes(name, statement));
        self.plan_bytes = apply(self.plan_bytes, statement.plan_bytes);
    }
}

fn get_entry_bytes(name: &str, statement: &PreparedStatement) -> usize {
    STATEMENT_OVERHEAD_BYTES
        + name.len()
        + statement.text.len()
        + statement.get_text_suffix().len()
        + size_of_val(&*statement.parameter_types)
}
