//! Expressions and queries that are stored as text, so that the disk format does not depend on the
//! syntax tree.

use celldb_sql_parser::ast::{Expr, ExprKind, Literal, Query};
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_parser::{parse_expression, parse_query, parse_relation_name};
use celldb_sql_types::SqlError;
use serde::{Deserialize, Serialize};

/// An expression in the canonical form of `pg_get_expr`: every constant has a type and every cast
/// is explicit, so its meaning does not depend on the session that wrote it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StoredExpr {
    pub text: String,
    pub expr: Expr,
    /// Distinct, in order of first use.
    pub references: Vec<Reference>,
}

/// The current name of something that an expression uses.
#[derive(Clone, Debug, PartialEq)]
pub enum Reference {
    Column(String),
    /// The target of a cast, unless it is a keyword such as `integer`.
    Type(String),
    /// A `regclass` constant.
    Relation(String),
}

impl Reference {
    /// Returns what the node `expr` refers to, without looking at its operands.
    pub(crate) fn from_node(expr: &Expr) -> Option<Self> {
        match &expr.kind {
            ExprKind::Column { name, .. } => Some(Self::Column(name.clone())),
            ExprKind::Cast { operand, type_name } => match (&operand.kind, &*type_name.name.name) {
                (ExprKind::Literal(Literal::String(text)), "regclass") => {
                    parse_relation_name(text).ok().map(|name| Self::Relation(name.name))
                }
                (_, name) => type_name.name.schema.is_none().then(|| Self::Type(name.to_owned())),
            },
            _ => None,
        }
    }
}

impl TryFrom<String> for StoredExpr {
    type Error = SqlError;

    fn try_from(text: String) -> Result<Self, SqlError> {
        let mut expr = parse_expression(&text)?;
        let mut references = Vec::new();
        expr.visit_mut(&mut |node| {
            let reference = Reference::from_node(node);
            references.extend(reference.filter(|reference| !references.contains(reference)));
        });
        Ok(Self { text, expr, references })
    }
}

impl From<StoredExpr> for String {
    fn from(stored: StoredExpr) -> Self {
        stored.text
    }
}

/// A query in the user's formatting, with its stars, natural joins and column names expanded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StoredQuery {
    pub text: String,
    pub query: Box<Query>,
}

impl StoredQuery {
    /// Returns false only if a column called `name` cannot change the meaning of the query.
    pub(crate) fn may_resolve_name(&self, name: &str) -> bool {
        Lexer::new(&self.text).flatten().any(|token| match token.kind {
            TokenKind::Word(word) => word == name || word == "natural",
            TokenKind::QuotedIdentifier(word) => word == name,
            _ => false,
        })
    }
}

impl TryFrom<String> for StoredQuery {
    type Error = SqlError;

    fn try_from(text: String) -> Result<Self, SqlError> {
        Ok(Self { query: Box::new(parse_query(&text)?), text })
    }
}

impl From<StoredQuery> for String {
    fn from(stored: StoredQuery) -> Self {
        stored.text
    }
}
