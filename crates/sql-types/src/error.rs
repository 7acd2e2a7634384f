//! The error that every SQL layer returns and that the client receives as an ErrorResponse.

use std::fmt;
use std::ops::{Deref, DerefMut};

use crate::{Category, SqlState, Type};

pub type SqlResult<T> = Result<T, SqlError>;

/// A PostgreSQL error. It dereferences to its [`ErrorFields`], which are boxed so that a
/// [`SqlResult`] is no larger than its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErrorFields {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    pub constraint: Option<String>,
    /// The schema of `table` or of `data_type`.
    pub schema: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub data_type: Option<String>,
    /// The function of PostgreSQL that reports this error, if drivers depend on it.
    pub routine: Option<String>,
    /// One-based character index into the statement text.
    pub position: Option<u32>,
}

/// Builds a [`SqlError`] from the name of a [`SqlState`] constant and format arguments:
/// `sql_error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")`.
#[macro_export]
macro_rules! sql_error {
    ($state:ident, $($message:tt)+) => {
        $crate::SqlError::new($crate::SqlState::$state, format!($($message)+))
    };
}

impl SqlError {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(ErrorFields {
            state,
            message: message.into(),
            detail: None,
            hint: None,
            constraint: None,
            schema: None,
            table: None,
            column: None,
            data_type: None,
            routine: None,
            position: None,
        }))
    }

    /// Returns 0A000 with the message "`feature` is not supported".
    pub fn unsupported(feature: impl fmt::Display) -> Self {
        sql_error!(FEATURE_NOT_SUPPORTED, "{feature} is not supported")
    }

    /// Returns the error of a prepared statement whose result columns have changed. JDBC and
    /// asyncpg recognize it by its routine, and prepare the statement again.
    pub fn changed_result_type() -> Self {
        let mut error =
            sql_error!(FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
        error.routine = Some("RevalidateCachedQuery".to_owned());
        error
    }

    /// Returns XX000, for a state that only a bug can produce.
    pub fn internal(message: impl fmt::Display) -> Self {
        sql_error!(INTERNAL_ERROR, "{message}")
    }

    /// Returns the error of a type's input function for malformed `text`.
    pub(crate) fn invalid_input(data_type: Type, text: &str) -> Self {
        let state = match data_type.get_category() {
            Category::DateTime | Category::Timespan => SqlState::INVALID_DATETIME_FORMAT,
            _ => SqlState::INVALID_TEXT_REPRESENTATION,
        };
        Self::new(state, format!("invalid input syntax for type {data_type}: \"{text}\""))
    }

    pub(crate) fn division_by_zero() -> Self {
        sql_error!(DIVISION_BY_ZERO, "division by zero")
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.detail = Some(detail.into());
        self
    }

    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(hint.into());
        self
    }

    pub fn with_constraint(mut self, constraint: impl Into<String>) -> Self {
        self.constraint = Some(constraint.into());
        self
    }

    pub fn with_table(mut self, schema: &str, table: &str) -> Self {
        (self.schema, self.table) = (Some(schema.to_owned()), Some(table.to_owned()));
        self
    }

    pub fn with_data_type(mut self, schema: &str, data_type: &str) -> Self {
        (self.schema, self.data_type) = (Some(schema.to_owned()), Some(data_type.to_owned()));
        self
    }

    pub fn with_column(mut self, column: impl Into<String>) -> Self {
        self.column = Some(column.into());
        self
    }

    pub fn with_position(mut self, position: u32) -> Self {
        self.position = Some(position);
        self
    }
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for SqlError {}
