//! The syntax tree.
//!
//! The tree holds only supported syntax, so a consumer that matches it exhaustively ignores no
//! clause. Identifiers are already case-folded, unquoted and truncated to 63 bytes.

mod access;
mod definition;
mod expression;
mod modification;
mod partition;
pub mod procedural;
mod publication;
mod query;
mod routine;
mod utility;

use std::fmt;

pub use access::*;
pub use definition::*;
pub use expression::*;
pub use modification::*;
pub use partition::*;
pub use publication::*;
pub use query::*;
pub use routine::*;
pub use utility::*;

/// One SQL statement.
#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    /// `SELECT`, `VALUES` or `TABLE`.
    Query(Box<Query>),
    Insert(Box<Insert>),
    Update(Box<Update>),
    Delete(Box<Delete>),
    Merge(Box<Merge>),
    /// `CALL`.
    Call(Box<FunctionCall>),
    Definition(Box<Definition>),
    Copy(Box<CopyStatement>),
    Transaction(TransactionStatement),
    Session(SessionStatement),
    Channel(ChannelCommand),
    /// `SET CONSTRAINTS`. An empty `names` means `ALL`.
    SetConstraints {
        names: Vec<QualifiedName>,
        is_deferred: bool,
    },
    /// `LOCK TABLE`.
    Lock(Lock),
}

/// The 1-based character position of a token in the source text, as error messages report it.
///
/// All positions compare equal, so that `==` on trees compares their structure.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position(pub u32);

impl PartialEq for Position {
    fn eq(&self, _other: &Self) -> bool {
        true
    }
}

/// The name of a relation, type, function or constraint, with an optional schema.
#[derive(Clone, Debug, PartialEq)]
pub struct QualifiedName {
    pub schema: Option<String>,
    pub name: String,
    pub position: Position,
    /// `ONLY` precedes the name, which excludes the partitions of a table.
    pub is_only: bool,
}

impl QualifiedName {
    /// Returns a name without a schema or a source position.
    pub fn new(name: impl Into<String>) -> Self {
        Self { schema: None, name: name.into(), position: Position::default(), is_only: false }
    }

    /// Returns the name as SQL text.
    pub fn quote(&self) -> String {
        let parts = self.schema.iter().chain([&self.name]);
        parts.map(|part| crate::quote_identifier(part)).collect::<Vec<_>>().join(".")
    }
}

impl fmt::Display for QualifiedName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.schema {
            Some(schema) => write!(formatter, "{schema}.{}", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}

/// A type as written in a cast or a column definition.
///
/// SQL-standard spellings are replaced with their `pg_catalog` names: `integer` is
/// `pg_catalog.int4`, `char` is `pg_catalog.bpchar` with the modifier 1, and
/// `timestamp with time zone` is `pg_catalog.timestamptz`.
#[derive(Clone, Debug, PartialEq)]
pub struct TypeName {
    pub name: QualifiedName,
    /// The parenthesized length, precision or scale.
    pub modifiers: Vec<i32>,
    pub is_array: bool,
}

impl TypeName {
    pub fn is_bit_string(&self) -> bool {
        self.name.name == "bit"
            && self.name.schema.as_deref() == Some("pg_catalog")
            && !self.is_array
    }
}
