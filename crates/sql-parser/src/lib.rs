//! Lexer, parser and syntax tree for the supported subset of PostgreSQL SQL.

pub mod ast;
