//! A recursive-descent parser. This file has the token cursor, and the others have the grammar.
//!
//! The parser backtracks only over a type name, so its time is linear in the input for a bounded
//! nesting depth.

mod access;
mod alter;
mod call;
mod copy;
mod definition;
mod exclusion;
mod explain;
mod from;
mod grouping;
mod materialized_view;
mod merge;
mod modification;
mod name;
mod operator;
mod partition;
mod primary;
mod procedural;
mod publication;
mod query;
mod routine;
mod session;
mod statement;
mod table;
mod trigger;
mod type_name;

use std::fmt::Display;
use std::str::FromStr;

use celldb_quota::WorkingMemory;
use celldb_sql_types::{
    Cost, SqlError, SqlResult, SqlState, count_steps, fail_statement, run_with_cost, sql_error,
};

use crate::ast::Position;
use crate::lexer::{Lexer, Token, TokenKind};
use crate::{MAX_NESTING_DEPTH, MAX_TOKEN_COUNT};

/// The approximate memory of a token and of its part of the syntax tree.
const BYTES_PER_TOKEN: usize = 128;
/// Likewise for a statement, a subquery or an expression of PL/pgSQL, apart from its tokens.
const BYTES_PER_STATEMENT: usize = 1024;

pub(crate) struct Parser<'a> {
    text: &'a str,
    tokens: Vec<Token<'a>>,
    /// The index of the next token.
    index: usize,
    /// The depth of the node that is being parsed.
    depth: usize,
    /// An upper bound on the depth of any descendant of that node so far.
    deepest: usize,
    /// A modification or a locking clause has been parsed.
    writes_rows: bool,
    /// See [`Body::new_syntax`](crate::ast::procedural::Body::new_syntax).
    new_syntax: Option<&'static str>,
}

impl<'a> Parser<'a> {
    /// Applies `parse` to `text`, all of which it must consume.
    pub(crate) fn parse_all<T: Send>(
        text: &'a str,
        parse: impl FnOnce(&mut Self) -> SqlResult<T> + Send,
    ) -> SqlResult<T> {
        // A worker also frees the tokens, and the tree after an error.
        let cost = Cost::of_bytes(text.len());
        run_with_cost(cost, || Self::parse_text(text, parse)).inspect_err(|error| {
            if error.state == SqlState::OUT_OF_MEMORY {
                fail_statement(error);
            }
        })
    }

    pub(crate) fn clear_positions(&mut self) {
        self.tokens.iter_mut().for_each(|token| token.position = 0);
    }

    fn parse_text<T>(text: &'a str, parse: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let tokens: Vec<_> =
            Lexer::new(text).take(MAX_TOKEN_COUNT + 1).collect::<SqlResult<_>>()?;
        if tokens.len() > MAX_TOKEN_COUNT {
            let error = sql_error!(
                STATEMENT_TOO_COMPLEX,
                "the query has more than {MAX_TOKEN_COUNT} tokens"
            );
            return Err(error
                .with_hint("Split the query, or pass its data with COPY or in array parameters.")
                .with_position(1));
        }
        let mut parser = Self {
            text,
            tokens,
            index: 0,
            depth: 0,
            deepest: 0,
            writes_rows: false,
            new_syntax: None,
        };
        let mut memory = WorkingMemory::default();
        memory.resize(parser.estimate_tree_bytes())?;
        let result = parse(&mut parser)?;
        match parser.peek(0) {
            None => Ok(result),
            Some(_) => Err(parser.create_syntax_error()),
        }
    }

    /// Returns the approximate memory of the tokens and of the syntax trees that they become.
    fn estimate_tree_bytes(&self) -> usize {
        let is_statement = |token: &&Token| match &token.kind {
            TokenKind::Word(word) => word == "select",
            kind => matches!(kind, TokenKind::Punctuation(";")),
        };
        let statement_count = self.tokens.iter().filter(is_statement).count();
        self.tokens.len() * BYTES_PER_TOKEN + statement_count * BYTES_PER_STATEMENT
    }

    fn peek(&self, distance: usize) -> Option<&TokenKind<'a>> {
        self.tokens.get(self.index + distance).map(|token| &token.kind)
    }

    /// Returns the text of a keyword, operator or punctuation token, and "" for any other token.
    fn peek_symbol(&self, distance: usize) -> &str {
        match self.peek(distance) {
            Some(TokenKind::Word(word)) => word,
            Some(TokenKind::Operator(symbol) | TokenKind::Punctuation(symbol)) => symbol,
            _ => "",
        }
    }

    fn is_at(&self, symbol: &str) -> bool {
        self.peek_symbol(0) == symbol
    }

    fn is_at_any(&self, symbols: &[&str]) -> bool {
        symbols.contains(&self.peek_symbol(0))
    }

    fn is_at_sequence(&self, symbols: &[&str]) -> bool {
        symbols.iter().enumerate().all(|(distance, &symbol)| self.peek_symbol(distance) == symbol)
    }

    fn is_at_statement_end(&self) -> bool {
        self.peek(0).is_none() || self.is_at(";")
    }

    fn advance(&mut self) {
        self.index += 1;
    }

    fn accept(&mut self, symbol: &str) -> bool {
        self.accept_any(&[symbol])
    }

    fn accept_any(&mut self, symbols: &[&str]) -> bool {
        let is_match = self.is_at_any(symbols);
        self.index += usize::from(is_match);
        is_match
    }

    /// Consumes all of `symbols` or none.
    fn accept_sequence(&mut self, symbols: &[&str]) -> bool {
        let is_match = self.is_at_sequence(symbols);
        if is_match {
            self.index += symbols.len();
        }
        is_match
    }

    /// Consumes the first of `choices` that matches, and returns its value.
    fn accept_choice<T: Clone>(&mut self, choices: &[(&[&str], T)]) -> Option<T> {
        let (_, value) = choices.iter().find(|(symbols, _)| self.accept_sequence(symbols))?;
        Some(value.clone())
    }

    fn expect(&mut self, symbol: &str) -> SqlResult<()> {
        if self.accept(symbol) { Ok(()) } else { Err(self.create_syntax_error()) }
    }

    fn expect_sequence(&mut self, symbols: &[&str]) -> SqlResult<()> {
        symbols.iter().try_for_each(|symbol| self.expect(symbol))
    }

    fn expect_choice<T: Clone>(&mut self, choices: &[(&[&str], T)]) -> SqlResult<T> {
        self.accept_choice(choices).ok_or_else(|| self.create_syntax_error())
    }

    /// Returns 0A000 about `feature` if the next tokens are `symbols`.
    fn refuse(&self, symbols: &[&str], feature: &str) -> SqlResult<()> {
        if self.is_at_sequence(symbols) {
            Err(self.create_unsupported_error(feature))
        } else {
            Ok(())
        }
    }

    /// Returns 0A000 about `prefix` and the next keyword if that is one of `keywords`.
    fn refuse_keywords(&self, prefix: &str, keywords: &[&str]) -> SqlResult<()> {
        if !self.is_at_any(keywords) {
            return Ok(());
        }
        let keyword = self.peek_symbol(0).to_ascii_uppercase();
        Err(self.create_unsupported_error(format!("{prefix} {keyword}").trim_start()))
    }

    fn get_position(&self) -> Position {
        Position(match self.tokens.get(self.index) {
            Some(token) => token.position,
            None => {
                let (position, start) =
                    self.tokens.last().map_or((1, 0), |token| (token.position, token.start));
                position + self.text[start..].chars().count() as u32
            }
        })
    }

    fn create_syntax_error(&self) -> SqlError {
        let error = match self.tokens.get(self.index) {
            Some(token) => {
                let token_text = &self.text[token.start..token.end];
                sql_error!(SYNTAX_ERROR, "syntax error at or near \"{token_text}\"")
            }
            None => sql_error!(SYNTAX_ERROR, "syntax error at end of input"),
        };
        self.locate_error(error)
    }

    fn create_unsupported_error(&self, feature: impl Display) -> SqlError {
        self.locate_error(SqlError::unsupported(feature))
    }

    fn locate_error(&self, error: SqlError) -> SqlError {
        error.with_position(self.get_position().0)
    }

    /// Applies `parse` one level deeper in the tree. Every recursive rule passes through here.
    fn parse_nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let outer_deepest = std::mem::replace(&mut self.deepest, self.depth);
        self.increase_height()?;
        self.depth += 1;
        let result = parse(self);
        self.depth -= 1;
        self.deepest = self.deepest.max(outer_deepest);
        result
    }

    /// Accounts for a node that a loop puts above the subtree parsed so far.
    fn increase_height(&mut self) -> SqlResult<()> {
        count_steps(1)?;
        self.deepest += 1;
        if self.deepest <= MAX_NESTING_DEPTH {
            return Ok(());
        }
        Err(self.locate_error(sql_error!(
            STATEMENT_TOO_COMPLEX,
            "statement is nested more than {MAX_NESTING_DEPTH} levels deep"
        )))
    }

    /// Parses one or more comma-separated items.
    fn parse_list<T>(
        &mut self,
        mut parse_item: impl FnMut(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Vec<T>> {
        let mut items = vec![parse_item(self)?];
        while self.accept(",") {
            items.push(parse_item(self)?);
        }
        Ok(items)
    }

    /// Parses zero or more comma-separated items and the symbol `terminator`.
    fn parse_list_until<T>(
        &mut self,
        terminator: &str,
        parse_item: impl FnMut(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Vec<T>> {
        let items = if self.is_at(terminator) { Vec::new() } else { self.parse_list(parse_item)? };
        self.expect(terminator)?;
        Ok(items)
    }

    fn parse_parenthesized<T>(
        &mut self,
        parse: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.expect("(")?;
        let result = parse(self)?;
        self.expect(")")?;
        Ok(result)
    }

    fn parse_parenthesized_list<T>(
        &mut self,
        parse_item: impl FnMut(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Vec<T>> {
        self.parse_parenthesized(|parser| parser.parse_list(parse_item))
    }

    /// Parses a parenthesized list if there is one.
    fn parse_optional_list<T>(
        &mut self,
        parse_item: impl FnMut(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Vec<T>> {
        if self.is_at("(") { self.parse_parenthesized_list(parse_item) } else { Ok(Vec::new()) }
    }

    /// Parses a clause that starts with `keywords` if there is one.
    fn parse_clause<T>(
        &mut self,
        keywords: &[&str],
        parse: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Option<T>> {
        if self.accept_sequence(keywords) { parse(self).map(Some) } else { Ok(None) }
    }

    /// Parses `keywords` and a comma-separated list, or returns an empty list.
    fn parse_list_clause<T>(
        &mut self,
        keywords: &[&str],
        parse_item: impl FnMut(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<Vec<T>> {
        Ok(self.parse_clause(keywords, |parser| parser.parse_list(parse_item))?.unwrap_or_default())
    }

    /// Returns the result of `parse`, which consumes at least one token, and the consumed text.
    fn parse_with_text<T>(
        &mut self,
        parse: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(T, &'a str)> {
        let first_index = self.index;
        let result = parse(self)?;
        Ok((result, &self.text[self.tokens[first_index].start..self.tokens[self.index - 1].end]))
    }

    fn is_at_string(&self) -> bool {
        matches!(self.peek(0), Some(TokenKind::String(_)))
    }

    fn parse_string(&mut self) -> SqlResult<String> {
        let Some(TokenKind::String(value)) = self.peek(0) else {
            return Err(self.create_syntax_error());
        };
        let value = value.to_string();
        self.advance();
        Ok(value)
    }

    fn is_at_signed_number(&self) -> bool {
        let distance = usize::from(self.is_at_any(&["+", "-"]));
        matches!(self.peek(distance), Some(TokenKind::Number(_)))
    }

    fn parse_signed_number(&mut self) -> SqlResult<String> {
        let sign = self.accept_choice(&[(&["+"], ""), (&["-"], "-")]).unwrap_or_default();
        let Some(&TokenKind::Number(digits)) = self.peek(0) else {
            return Err(self.create_syntax_error());
        };
        self.advance();
        Ok(format!("{sign}{digits}"))
    }

    fn parse_integer<T: FromStr>(&mut self) -> SqlResult<T> {
        let position = self.get_position().0;
        let number = self.parse_signed_number()?;
        number.parse().map_err(|_| {
            let error = if number.contains(['.', 'e', 'E']) {
                sql_error!(INVALID_TEXT_REPRESENTATION, "\"{number}\" is not an integer")
            } else {
                sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{number}\" is out of range")
            };
            error.with_position(position)
        })
    }
}
