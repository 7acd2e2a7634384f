//! The SQL inside PL/pgSQL. As in PostgreSQL, its end is found first, and its tokens then go to the
//! SQL parser, after `SELECT` if they are an expression.

use celldb_sql_types::SqlResult;

use super::BodyParser;
use crate::ast::procedural::{Command, Embedded, Instruction, Target};

use crate::lexer::{Token, TokenKind};
use crate::parser::Parser;

impl<'a> BodyParser<'_, 'a> {
    /// Returns the distance to the first of `terminators` outside brackets, or else to the first
    /// semicolon.
    pub(super) fn find_terminator(&self, terminators: &[&str]) -> usize {
        let mut depth = 0usize;
        let is_terminator = |&distance: &usize| {
            let symbol = self.sql.peek_symbol(distance);
            let is_end = symbol == ";" || (depth == 0 && terminators.contains(&symbol));
            match symbol {
                "(" | "[" | "case" => depth += 1,
                ")" | "]" | "end" => depth = depth.saturating_sub(1),
                _ => {}
            }
            is_end
        };
        let remaining_count = self.sql.tokens.len() - self.sql.index;
        (0..remaining_count).find(is_terminator).unwrap_or(remaining_count)
    }

    fn take_tokens(&mut self, terminators: &[&str]) -> SqlResult<Vec<Token<'a>>> {
        let (start, length) = (self.sql.index, self.find_terminator(terminators));
        if length == 0 {
            return Err(self.sql.create_syntax_error());
        }
        self.sql.index += length;
        Ok(self.sql.tokens[start..start + length].to_vec())
    }

    fn parse_tokens(&mut self, tokens: Vec<Token<'a>>) -> SqlResult<Embedded> {
        let Parser { text, depth, deepest, .. } = *self.sql;
        // Computing the position after the last token scans the rest of `text`.
        let text = &text[..tokens.iter().map(|token| token.end).max().unwrap_or(0)];
        let mut parser =
            Parser { text, tokens, index: 0, depth, deepest, writes_rows: false, new_syntax: None };
        let statement = parser.parse_statement()?;
        if parser.peek(0).is_some() {
            return Err(parser.create_syntax_error());
        }
        statement.check_embeddable()?;
        self.sql.writes_rows |= parser.writes_rows;
        self.sql.new_syntax = self.sql.new_syntax.or(parser.new_syntax);
        self.embedded_count += 1;
        Ok(Embedded { id: self.embedded_count, statement })
    }

    pub(super) fn parse_expression(&mut self, terminators: &[&str]) -> SqlResult<Embedded> {
        let mut tokens = self.take_tokens(terminators)?;
        tokens.insert(0, Token { kind: TokenKind::Word("select".into()), ..tokens[0] });
        self.parse_tokens(tokens)
    }

    /// Parses the values after `WHEN` as `variable IN (values)`.
    pub(super) fn parse_membership_test(&mut self, variable: &'a str) -> SqlResult<Embedded> {
        let values = self.take_tokens(&["then"])?;
        let Token { start, end, position, .. } = values[0];
        let create_token = |kind| Token { kind, start, end, position };
        let prefix = [
            TokenKind::Word("select".into()),
            TokenKind::QuotedIdentifier(variable.into()),
            TokenKind::Word("in".into()),
            TokenKind::Punctuation("("),
        ];
        let tokens = prefix
            .map(create_token)
            .into_iter()
            .chain(values)
            .chain([create_token(TokenKind::Punctuation(")"))]);
        self.parse_tokens(tokens.collect())
    }

    /// Parses a statement without `INTO`, or `EXECUTE`.
    pub(super) fn parse_command(&mut self, terminators: &[&str]) -> SqlResult<Command> {
        if !self.sql.accept("execute") {
            let tokens = self.take_tokens(terminators)?;
            return self.parse_tokens(tokens).map(Command::Static);
        }
        self.has_dynamic_statement = true;
        let text = self.parse_expression(&["using", "loop"])?;
        Ok(Command::Dynamic { text, arguments: self.parse_using()? })
    }

    fn parse_using(&mut self) -> SqlResult<Vec<Embedded>> {
        let mut arguments = Vec::new();
        while self.sql.accept(if arguments.is_empty() { "using" } else { "," }) {
            arguments.push(self.parse_expression(&[",", "into", "loop"])?);
        }
        Ok(arguments)
    }

    /// Returns the targets, and whether the clause has `STRICT`.
    fn parse_into(&mut self) -> SqlResult<Option<(Vec<Target>, bool)>> {
        if !self.sql.accept("into") {
            return Ok(None);
        }
        let is_strict = self.sql.accept("strict");
        Ok(Some((self.parse_targets()?, is_strict)))
    }

    /// Parses a statement or `EXECUTE`, which may have `INTO`.
    pub(super) fn parse_run(&mut self) -> SqlResult<Instruction> {
        let mut into = None;
        let command = if self.sql.accept("execute") {
            self.has_dynamic_statement = true;
            let text = self.parse_expression(&["into", "using"])?;
            into = self.parse_into()?;
            let arguments = self.parse_using()?;
            into = into.or(self.parse_into()?);
            Command::Dynamic { text, arguments }
        } else {
            let mut tokens = self.take_tokens(&["into"])?;
            while !self.sql.is_at_statement_end() {
                if matches!(tokens.last(), Some(Token { kind: TokenKind::Word(word), .. }) if word == "insert" || word == "merge")
                {
                    tokens.push(self.sql.tokens[self.sql.index].clone());
                    self.sql.advance();
                } else if into.replace(self.parse_into()?.unwrap_or_default()).is_some() {
                    return Err(self.sql.create_syntax_error());
                }
                if !self.sql.is_at_statement_end() {
                    tokens.extend(self.take_tokens(&["into"])?);
                }
            }
            Command::Static(self.parse_tokens(tokens)?)
        };
        let (targets, is_strict) = into.unwrap_or_default();
        Ok(Instruction::Run { command, targets, is_strict })
    }
}
