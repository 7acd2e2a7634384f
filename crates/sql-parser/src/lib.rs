//! Lexer, parser and syntax tree for the supported subset of PostgreSQL SQL.
//!
//! Malformed SQL is 42601, valid SQL outside the subset is 0A000 with the name of the feature, and
//! a tree deeper than [`MAX_NESTING_DEPTH`] is 54001. Every error has a position.

pub mod ast;
mod keyword;
pub mod lexer;
mod parser;

use celldb_sql_types::SqlResult;
pub use celldb_sql_types::quote_identifier;

pub use keyword::quote_literal;
use parser::Parser;

/// Bounds the height of a syntax tree, and with it the stack of every pass over the tree. A chain
/// of binary operators, joins or set operations counts once per link; `AND` and `OR` chains and
/// lists do not count.
pub const MAX_NESTING_DEPTH: usize = 400;

/// Bounds the memory of the tokens and the syntax trees of one text.
pub const MAX_TOKEN_COUNT: usize = 5_000_000;

/// A statement and its source text, without the terminating semicolon.
#[derive(Clone, Debug, PartialEq)]
pub struct ParsedStatement<'a> {
    pub statement: ast::Statement,
    pub text: &'a str,
}

/// Parses statements that are separated by semicolons. Empty statements are omitted.
pub fn parse_statements(text: &str) -> SqlResult<Vec<ParsedStatement<'_>>> {
    Parser::parse_all(text, Parser::parse_statements)
}

/// Parses the body of a function.
pub fn parse_body(text: &str, language: ast::Language) -> SqlResult<ast::procedural::Body> {
    let parse = match language {
        ast::Language::Sql => Parser::parse_sql_body,
        ast::Language::PlPgSql => Parser::parse_procedural_body,
    };
    // A position would refer to `text`, not to the statement that contains it.
    Parser::parse_all(text, parse).map_err(|mut error| {
        error.position = None;
        error
    })
}

pub fn parse_expression(text: &str) -> SqlResult<ast::Expr> {
    Parser::parse_all(text, Parser::parse_expression)
}

pub fn parse_query(text: &str) -> SqlResult<ast::Query> {
    Parser::parse_all(text, Parser::parse_query)
}

/// Parses a query that the server has generated. Its names have no position, so the binder does not
/// take them for a role's own text.
pub fn parse_generated_query(text: &str) -> SqlResult<ast::Query> {
    Parser::parse_all(text, |parser| {
        parser.clear_positions();
        parser.parse_query()
    })
}

pub fn parse_type_name(text: &str) -> SqlResult<ast::TypeName> {
    Parser::parse_all(text, Parser::parse_type_name)
}

/// Parses the text form of a `regclass`, in which keywords need no quotes.
pub fn parse_relation_name(text: &str) -> SqlResult<ast::QualifiedName> {
    Parser::parse_all(text, |parser| parser.parse_name_from(Parser::parse_label))
}
