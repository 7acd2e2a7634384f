//! The definitions of functions, triggers and extensions.

use celldb_sql_types::Volatility;
use serde::{Deserialize, Serialize};

use super::{Deferral, Expr, QualifiedName, SettingChange, TypeName};

#[derive(Clone, Debug, PartialEq)]
pub struct CreateFunction {
    /// Never [`RoutineKind::Aggregate`].
    pub kind: RoutineKind,
    pub name: QualifiedName,
    pub is_replacing: bool,
    /// The columns of `RETURNS TABLE` come last.
    pub parameters: Vec<ParameterDefinition>,
    /// `None` if the output parameters are the result.
    pub result: Option<TypeName>,
    pub returns_set: bool,
    pub options: Vec<FunctionOption>,
    pub language: Language,
    pub body: String,
    /// `body` is `SELECT` and the expression of a `RETURN` clause.
    pub has_return_clause: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RoutineKind {
    #[default]
    Function,
    Procedure,
    Aggregate,
}

impl RoutineKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Function => "function",
            Self::Procedure => "procedure",
            Self::Aggregate => "aggregate",
        }
    }
}

/// A clause of `CREATE FUNCTION`, or an action of `ALTER FUNCTION`.
#[derive(Clone, Debug, PartialEq)]
pub enum FunctionOption {
    Volatility(Volatility),
    Strict(bool),
    SecurityDefiner(bool),
    Setting(SettingChange),
    /// Only in `ALTER FUNCTION`.
    Rename(String),
    /// `COST`, `ROWS`, `PARALLEL` and the like.
    Ignored,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateAggregate {
    pub name: QualifiedName,
    pub is_replacing: bool,
    pub parameters: Vec<ParameterDefinition>,
    pub transition_function: QualifiedName,
    pub state_type: TypeName,
    pub final_function: Option<QualifiedName>,
    pub initial_state: Option<String>,
}

/// The names of `REFERENCING`. Stored in the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransitionTables {
    pub old_name: Option<String>,
    pub new_name: Option<String>,
}

impl TransitionTables {
    pub fn is_empty(&self) -> bool {
        self.old_name.is_none() && self.new_name.is_none()
    }
}

/// What a commit does to a temporary table. Stored in the catalog, so the order of the variants is
/// part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitAction {
    DeleteRows,
    Drop,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ParameterDefinition {
    /// Empty if the parameter has no name.
    pub name: String,
    pub mode: ParameterMode,
    pub type_name: TypeName,
    pub default: Option<Expr>,
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    /// A column of `RETURNS TABLE`.
    Table,
    /// An array, which a call may write as several arguments.
    Variadic,
}

impl ParameterMode {
    pub fn is_input(self) -> bool {
        matches!(self, Self::In | Self::InOut | Self::Variadic)
    }

    pub fn is_output(self) -> bool {
        !matches!(self, Self::In | Self::Variadic)
    }
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

impl Language {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Sql => "sql",
            Self::PlPgSql => "plpgsql",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTrigger {
    pub name: String,
    pub table: QualifiedName,
    pub is_replacing: bool,
    pub is_before: bool,
    pub is_per_row: bool,
    pub operations: Vec<TriggerOperation>,
    /// `UPDATE OF`.
    pub columns: Vec<String>,
    /// The source of the `WHEN` condition.
    pub condition: Option<String>,
    /// Present for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub transition_tables: TransitionTables,
    pub function: QualifiedName,
    pub arguments: Vec<String>,
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TriggerOperation {
    Insert,
    Delete,
    Update,
    Truncate,
}

impl TriggerOperation {
    pub fn get_keyword(self) -> &'static str {
        match self {
            Self::Insert => "INSERT",
            Self::Delete => "DELETE",
            Self::Update => "UPDATE",
            Self::Truncate => "TRUNCATE",
        }
    }
}

/// Identifies an existing function, trigger, extension or domain.
#[derive(Clone, Debug, PartialEq)]
pub enum CodeObject {
    /// `kind` is `None` for `ROUTINE`.
    Function {
        kind: Option<RoutineKind>,
        name: QualifiedName,
        input_types: Option<Vec<TypeName>>,
        /// A parameter is written with `IN`, `OUT`, `INOUT` or `VARIADIC`.
        has_modes: bool,
    },
    Trigger {
        name: String,
        table: QualifiedName,
    },
    Extension(String),
    Domain(QualifiedName),
}
