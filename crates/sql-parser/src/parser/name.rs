//! Identifiers and qualified names.

use celldb_sql_types::{KeywordCategory, SqlResult, get_keyword_category};

use super::Parser;
use crate::ast::{Collation, ColumnName, Position, QualifiedName};
use crate::lexer::TokenKind;

const ASCII_COLLATIONS: [&str; 3] = ["C", "POSIX", "ucs_basic"];

impl Parser<'_> {
    /// Returns the category of a word or a quoted identifier.
    pub(super) fn peek_category(&self, distance: usize) -> Option<KeywordCategory> {
        match self.peek(distance)? {
            TokenKind::Word(word) => Some(get_keyword_category(word)),
            TokenKind::QuotedIdentifier(_) => Some(KeywordCategory::Unreserved),
            _ => None,
        }
    }

    pub(super) fn is_at_identifier(&self) -> bool {
        matches!(
            self.peek_category(0),
            Some(KeywordCategory::Unreserved | KeywordCategory::ColumnName)
        )
    }

    pub(super) fn is_at_function_name(&self) -> bool {
        matches!(
            self.peek_category(0),
            Some(KeywordCategory::Unreserved | KeywordCategory::FunctionName)
        )
    }

    /// Parses any word, including a reserved one, or a quoted identifier.
    pub(crate) fn parse_label(&mut self) -> SqlResult<String> {
        let Some(TokenKind::Word(name) | TokenKind::QuotedIdentifier(name)) = self.peek(0) else {
            return Err(self.create_syntax_error());
        };
        let name = name.to_string();
        self.advance();
        Ok(name)
    }

    /// Parses the name of a column, table or similar object.
    pub(super) fn parse_identifier(&mut self) -> SqlResult<String> {
        if self.is_at_identifier() { self.parse_label() } else { Err(self.create_syntax_error()) }
    }

    pub(super) fn parse_optional_identifier(&mut self) -> SqlResult<Option<String>> {
        self.is_at_identifier().then(|| self.parse_label()).transpose()
    }

    pub(super) fn parse_function_name(&mut self) -> SqlResult<String> {
        if self.is_at_function_name() {
            self.parse_label()
        } else {
            Err(self.create_syntax_error())
        }
    }

    /// Parses the name of a column that a statement writes.
    pub(super) fn parse_target_column(&mut self) -> SqlResult<ColumnName> {
        let position = self.get_position();
        let name = self.parse_identifier()?;
        self.refuse(&["["], "a subscript in a list of target columns")?;
        self.refuse(&["."], "a field in a list of target columns")?;
        Ok(ColumnName { name, position })
    }

    pub(super) fn parse_name(&mut self) -> SqlResult<QualifiedName> {
        self.parse_name_from(Self::parse_identifier)
    }

    /// Parses a qualified name whose first part `parse_first` accepts.
    pub(crate) fn parse_name_from(
        &mut self,
        parse_first: fn(&mut Self) -> SqlResult<String>,
    ) -> SqlResult<QualifiedName> {
        let position = self.get_position();
        let parts = self.parse_name_parts(parse_first)?;
        self.create_name(parts, position)
    }

    /// Parses names that are separated by dots, and stops before `.*`.
    pub(super) fn parse_name_parts(
        &mut self,
        parse_first: fn(&mut Self) -> SqlResult<String>,
    ) -> SqlResult<Vec<String>> {
        let mut parts = vec![parse_first(self)?];
        while self.peek_symbol(1) != "*" && self.accept(".") {
            parts.push(self.parse_label()?);
        }
        Ok(parts)
    }

    pub(super) fn create_name(
        &self,
        mut parts: Vec<String>,
        position: Position,
    ) -> SqlResult<QualifiedName> {
        let name = parts.pop().ok_or_else(|| self.create_syntax_error())?;
        if parts.len() > 1 {
            let error = self.create_unsupported_error("a name that is qualified with a database");
            return Err(error.with_position(position.0));
        }
        Ok(QualifiedName { schema: parts.pop(), name, position, is_only: false })
    }

    /// Parses `table.column`, where the table may have a schema.
    pub(super) fn parse_qualified_column(&mut self) -> SqlResult<(QualifiedName, String)> {
        let position = self.get_position();
        let mut parts = self.parse_name_parts(Self::parse_identifier)?;
        let column = parts.pop().unwrap_or_default();
        Ok((self.create_name(parts, position)?, column))
    }

    /// Parses a table name with an optional `ONLY` or `*`.
    pub(super) fn parse_table_name(&mut self) -> SqlResult<QualifiedName> {
        if self.accept("only") {
            let is_parenthesized = self.is_at("(");
            let parse = Self::parse_name;
            let name = if is_parenthesized { self.parse_parenthesized(parse) } else { parse(self) };
            return Ok(QualifiedName { is_only: true, ..name? });
        }
        let name = self.parse_name()?;
        self.accept("*");
        Ok(name)
    }

    /// Parses the name after `COLLATE`, and refuses a collation that does not compare bytes.
    pub(super) fn parse_collation(&mut self) -> SqlResult<Collation> {
        let collation = self.parse_name()?;
        match collation.name.as_str() {
            "default" => return Ok(Collation::Default),
            name if ASCII_COLLATIONS.contains(&name) => return Ok(Collation::Ascii),
            _ => {}
        }
        let error = self.create_unsupported_error(format!("collation \"{collation}\""));
        Err(error.with_position(collation.position.0))
    }
}

/// Returns the name of an object in `pg_catalog`, which special syntax refers to.
pub(super) fn create_system_name(name: &str, position: Position) -> QualifiedName {
    QualifiedName { schema: Some("pg_catalog".to_owned()), position, ..QualifiedName::new(name) }
}
