//! Expressions and queries that are stored as text, so that the disk format does not depend on the
//! syntax tree. Loading a catalog parses them, so the parser must accept whatever an earlier release
//! has stored: a new refusal belongs in the binder.

use std::sync::Arc;

use celldb_sql_parser::ast::{Expr, ExprKind, Query};
use celldb_sql_parser::{parse_expression, parse_query};
use celldb_sql_types::SqlError;
use serde::{Deserialize, Serialize};

use super::Bindings;

/// An expression in the canonical form of `pg_get_expr`: every constant has a type, every cast is
/// explicit, and every name is current.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StoredExpr {
    pub text: String,
    pub expr: Expr,
    /// The columns that the expression uses, in order of first use.
    pub column_names: Vec<String>,
    pub bindings: Arc<Bindings>,
}

impl TryFrom<String> for StoredExpr {
    type Error = SqlError;

    fn try_from(text: String) -> Result<Self, SqlError> {
        let mut expr = parse_expression(&text)?;
        let mut column_names = Vec::new();
        expr.visit_mut(&mut |node| {
            if let ExprKind::Column { name, .. } = &node.kind
                && !column_names.contains(name)
            {
                column_names.push(name.clone());
            }
        });
        Ok(Self { text, expr, column_names, bindings: Arc::default() })
    }
}

impl From<StoredExpr> for String {
    fn from(stored: StoredExpr) -> Self {
        stored.text
    }
}

/// A query as the user wrote it. Its names may no longer be current.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StoredQuery {
    pub text: String,
    pub query: Box<Query>,
    pub bindings: Arc<Bindings>,
}

impl TryFrom<String> for StoredQuery {
    type Error = SqlError;

    fn try_from(text: String) -> Result<Self, SqlError> {
        Ok(Self { query: Box::new(parse_query(&text)?), text, bindings: Arc::default() })
    }
}

impl From<StoredQuery> for String {
    fn from(stored: StoredQuery) -> Self {
        stored.text
    }
}
