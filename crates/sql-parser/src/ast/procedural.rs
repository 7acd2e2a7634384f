//! The body of a function or of `DO`. A body in the language `sql` uses the same tree as PL/pgSQL.

use celldb_sql_types::{Cost, SqlError, SqlResult, SqlState, drop_in_background, sql_error};

use super::{QualifiedName, SessionStatement, Statement, TypeName};

#[derive(Debug, Default, PartialEq)]
pub struct Body {
    pub block: Block,
    pub name_priority: NamePriority,
    /// The only fields in which the row that a trigger returns can differ from `NEW` or `OLD`, or
    /// `None` if any can.
    pub assigned_fields: Option<Vec<String>>,
    /// A static statement has a modification or a locking clause.
    pub writes_rows: bool,
    /// The body has `EXECUTE`.
    pub has_dynamic_statement: bool,
    /// The first variable that is assigned although it is `CONSTANT`. A stored body may have one.
    pub assigned_constant: Option<String>,
    /// Syntax in the text that commit 84ff84c6 refuses. It could not load a catalog with this body.
    pub new_syntax: Option<&'static str>,
    /// The approximate memory of `block`.
    pub byte_count: usize,
}

impl Body {
    /// Refuses a new body for an error that its own handlers could catch at run time.
    pub fn check_assignments(&self) -> SqlResult<()> {
        self.assigned_constant.as_ref().map_or(Ok(()), |name| {
            Err(sql_error!(ERROR_IN_ASSIGNMENT, "variable \"{name}\" is declared CONSTANT"))
        })
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        if Cost::of_copied_bytes(self.byte_count).is_high() {
            drop_in_background(std::mem::take(&mut self.block));
        }
    }
}

/// What a name means if both a column and a variable have it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NamePriority {
    #[default]
    Ambiguous,
    Column,
    Variable,
    /// The language `sql`: like `Column`, and the name of the function hides a row parameter as a qualifier.
    SqlFunction,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Block {
    pub label: Option<String>,
    pub declarations: Vec<Declaration>,
    pub instructions: Vec<Instruction>,
    pub handlers: Vec<Handler>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Declaration {
    pub name: String,
    pub declared_type: DeclaredType,
    pub is_constant: bool,
    pub is_not_null: bool,
    pub default: Option<Embedded>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum DeclaredType {
    Named(TypeName),
    /// `table%ROWTYPE`.
    Row(QualifiedName),
    /// `table.column%TYPE`, or `variable%TYPE` if there is no table.
    Copied {
        table: Option<QualifiedName>,
        name: String,
    },
    /// The type of the default.
    Inferred,
}

/// `WHEN conditions THEN instructions`, after `EXCEPTION`.
#[derive(Clone, Debug, PartialEq)]
pub struct Handler {
    /// Codes of errors or of their classes.
    pub states: Vec<SqlState>,
    pub catches_others: bool,
    pub instructions: Vec<Instruction>,
}

/// A SQL statement inside a body. An expression is the query `SELECT expression`.
#[derive(Clone, Debug, PartialEq)]
pub struct Embedded {
    /// Unique within the body.
    pub id: usize,
    pub statement: Statement,
}

impl Statement {
    /// Refuses the statements that only a session can run.
    pub fn check_embeddable(&self) -> SqlResult<()> {
        let feature = match self {
            Self::Copy(_) => "COPY",
            Self::Transaction(_) => "this form of transaction control",
            Self::Session(
                SessionStatement::Set { .. }
                | SessionStatement::Reset(Some(_))
                | SessionStatement::Show(Some(_)),
            ) => return Ok(()),
            Self::Session(_) => "a command on all settings, cursors or prepared statements",
            _ => return Ok(()),
        };
        Err(SqlError::unsupported(format_args!("{feature} in a function or in DO")))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    Static(Embedded),
    /// `EXECUTE text USING arguments`.
    Dynamic {
        text: Embedded,
        arguments: Vec<Embedded>,
    },
}

/// A variable, or a field of one.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub variable: String,
    pub field: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Instruction {
    Block(Block),
    Assign {
        target: Target,
        value: Embedded,
    },
    AssignElement {
        target: Target,
        subscripts: Vec<Embedded>,
        value: Embedded,
    },
    /// `IF` or `CASE`. Without `otherwise`, a branch must match.
    Branch {
        branches: Vec<(Embedded, Vec<Instruction>)>,
        otherwise: Option<Vec<Instruction>>,
    },
    Loop {
        label: Option<String>,
        kind: Box<LoopKind>,
        instructions: Vec<Instruction>,
    },
    /// `EXIT` or `CONTINUE`.
    Exit {
        is_continue: bool,
        label: Option<String>,
        condition: Option<Embedded>,
    },
    Return(Option<Embedded>),
    ReturnNext(Option<Embedded>),
    /// Also the last statement of a body in the language `sql`.
    ReturnQuery(Command),
    Raise(Raise),
    Assert {
        condition: Embedded,
        message: Option<Embedded>,
    },
    /// `targets` is empty without `INTO`.
    Run {
        command: Command,
        targets: Vec<Target>,
        is_strict: bool,
    },
    /// Runs a statement and discards its rows.
    Perform(Embedded),
    GetDiagnostics(Vec<(Target, Diagnostic)>),
    EndTransaction(TransactionEnd),
}

/// `COMMIT` or `ROLLBACK`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransactionEnd {
    pub is_commit: bool,
    pub is_chained: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LoopKind {
    Endless,
    While(Embedded),
    Integers {
        variable: String,
        is_reverse: bool,
        first: Embedded,
        last: Embedded,
        step: Option<Embedded>,
    },
    Rows {
        targets: Vec<Target>,
        command: Command,
    },
    Elements {
        target: Target,
        array: Embedded,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Raise {
    pub level: RaiseLevel,
    /// A format with one `%` for each argument.
    pub format: Option<String>,
    pub arguments: Vec<Embedded>,
    /// The name or the code of the error.
    pub condition: Option<String>,
    pub options: Vec<(Diagnostic, Embedded)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RaiseLevel {
    /// `DEBUG` and `LOG`, which clients do not receive.
    Log,
    Info,
    Notice,
    Warning,
    Exception,
}

/// An item of `GET DIAGNOSTICS`, or an option of `RAISE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diagnostic {
    RowCount,
    State,
    Message,
    Detail,
    Hint,
    Constraint,
    Table,
    Column,
}
