//! Transaction control, session state and `COPY`.

use celldb_sql_types::{SqlResult, quote_identifier, sql_error};

use super::{ColumnName, Expr, QualifiedName, Query, Statement, TypeName};

#[derive(Clone, Debug, PartialEq)]
pub enum TransactionStatement {
    /// `is_start` distinguishes the command tags `START TRANSACTION` and `BEGIN`.
    Begin {
        modes: TransactionModes,
        is_start: bool,
    },
    /// `SET TRANSACTION SNAPSHOT`.
    SetSnapshot(String),
    /// `COMMIT` or `END`.
    Commit {
        is_chained: bool,
    },
    /// `ROLLBACK` or `ABORT`.
    Rollback {
        is_chained: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// `SET TRANSACTION`.
    SetModes(TransactionModes),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionModes {
    pub isolation_level: Option<IsolationLevel>,
    pub is_read_only: Option<bool>,
    pub is_deferrable: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IsolationLevel {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// A statement that reads or changes the state of the session.
///
/// Special syntax is rewritten to setting names: `TIME ZONE` is `timezone`, `NAMES` is
/// `client_encoding`, `SCHEMA` is `search_path`, `TRANSACTION ISOLATION LEVEL` is
/// `transaction_isolation`, `SESSION AUTHORIZATION` is `session_authorization`, and `ROLE` is
/// `role`. Setting names are in lowercase.
#[derive(Clone, Debug, PartialEq)]
pub enum SessionStatement {
    /// `values` holds the comma-separated values without quotes, and is empty for `DEFAULT`.
    Set {
        name: String,
        values: Vec<String>,
        is_local: bool,
    },
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION`.
    SetDefaultModes(TransactionModes),
    /// `None` means `ALL`.
    Reset(Option<String>),
    /// `None` means `ALL`.
    Show(Option<String>),
    /// `text` is the source of `statement`.
    Prepare {
        name: String,
        parameter_types: Vec<TypeName>,
        statement: Box<Statement>,
        text: String,
    },
    Execute {
        name: String,
        arguments: Vec<Expr>,
    },
    /// `None` means `ALL`.
    Deallocate(Option<String>),
    Discard(DiscardTarget),
    /// A forward-only cursor. `text` is the source of `query`.
    Declare {
        name: String,
        is_binary: bool,
        is_holdable: bool,
        query: Box<Query>,
        text: String,
    },
    Explain(Explain),
    /// `FETCH` or `MOVE`, forward. A `row_count` of `None` means `ALL`; it is never zero.
    Fetch {
        name: String,
        row_count: Option<u64>,
        is_move: bool,
    },
    /// `None` means `ALL`.
    Close(Option<String>),
}

/// A command that takes effect when its transaction commits.
#[derive(Clone, Debug, PartialEq)]
pub enum ChannelCommand {
    Listen(String),
    /// `None` means all channels.
    Unlisten(Option<String>),
    Notify {
        channel: String,
        payload: String,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Explain {
    pub target: ExplainTarget,
    /// Whether the statement also runs.
    pub is_analyzed: bool,
    pub is_json: bool,
    pub options: ExplainOptions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExplainOptions {
    pub shows_costs: bool,
    pub shows_timing: bool,
    pub shows_buffers: bool,
    /// Lists the output of each operator.
    pub is_verbose: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ExplainTarget {
    /// The source of a query or a modification.
    Text(String),
    Execute {
        name: String,
        arguments: Vec<Expr>,
    },
}

/// Returns the text that `SET name TO values` assigns, or `None` for `DEFAULT`.
pub fn join_setting_values(name: &str, values: &[String]) -> SqlResult<Option<String>> {
    match (name, values) {
        (_, []) => Ok(None),
        ("search_path", _) => {
            let schemas: Vec<_> = values.iter().map(|value| quote_identifier(value)).collect();
            Ok(Some(schemas.join(", ")))
        }
        ("datestyle", _) | (_, [_]) => Ok(Some(values.join(", "))),
        _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "SET {name} takes only one argument")),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiscardTarget {
    All,
    Plans,
    Sequences,
    Temporary,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyStatement {
    pub direction: CopyDirection,
    /// The old option syntax is rewritten to the new: `CSV` is the option `format` with `csv`.
    pub options: Vec<CopyOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CopyDirection {
    In(CopyTarget),
    /// `COPY ... TO STDOUT`. `COPY table (columns)` is `SELECT columns FROM table`.
    Out(Statement),
}

/// `COPY table (columns) FROM STDIN WHERE filter`.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyTarget {
    pub table: QualifiedName,
    /// Empty for all columns.
    pub columns: Vec<ColumnName>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyOption {
    pub name: String,
    pub value: CopyOptionValue,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CopyOptionValue {
    None,
    /// A word, string or number.
    Text(String),
    Star,
    Columns(Vec<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Lock {
    pub tables: Vec<QualifiedName>,
    pub mode: LockMode,
    pub is_nowait: bool,
}

/// Table lock modes, in PostgreSQL's order of strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LockMode {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}
