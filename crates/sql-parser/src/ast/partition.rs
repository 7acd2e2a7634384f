//! The clauses of partitioned tables.

use serde::{Deserialize, Serialize};

use super::{ColumnDefinition, Expr, IndexKeyDefinition, QualifiedName};

/// The clauses of `CREATE TABLE` that concern partitions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PartitionClauses {
    pub key: Option<PartitionKeyDefinition>,
    pub parent: Option<PartitionOf>,
}

/// `PARTITION BY`.
#[derive(Clone, Debug, PartialEq)]
pub struct PartitionKeyDefinition {
    pub strategy: PartitionStrategy,
    pub keys: Vec<IndexKeyDefinition>,
}

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionStrategy {
    Range,
    List,
    Hash,
}

impl PartitionStrategy {
    /// Returns the keyword in lowercase.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Range => "range",
            Self::List => "list",
            Self::Hash => "hash",
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct PartitionOf {
    pub table: QualifiedName,
    /// The defaults and `NOT NULL` clauses of inherited columns. Their `type_name` has no meaning.
    pub column_options: Vec<ColumnDefinition>,
    pub bound: PartitionBoundDefinition,
}

#[derive(Clone, Debug, PartialEq)]
pub enum PartitionBoundDefinition {
    Default,
    /// `MINVALUE` and `MAXVALUE` are column references.
    Range {
        lower: Vec<Expr>,
        upper: Vec<Expr>,
    },
    List(Vec<Expr>),
    Hash {
        modulus: u32,
        remainder: u32,
    },
}

/// An action of `ALTER TABLE` or `ALTER INDEX`. It is the only one of its statement.
#[derive(Clone, Debug, PartialEq)]
pub enum PartitionAction {
    AttachTable { name: QualifiedName, bound: PartitionBoundDefinition },
    DetachTable { name: QualifiedName, is_concurrent: bool },
    AttachIndex(QualifiedName),
}
