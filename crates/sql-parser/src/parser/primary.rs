//! Expressions that have no operator at the top: literals, columns, `CASE`, subqueries and so on.

use celldb_sql_types::{KeywordCategory, SqlResult};

use super::Parser;
use super::operator::create_number;
use crate::ast::{CaseBranch, Expr, ExprKind, Literal, TypeName, ValueFunction};
use crate::lexer::TokenKind;

const VALUE_FUNCTIONS: [ValueFunction; 11] = [
    ValueFunction::CurrentDate,
    ValueFunction::CurrentTime,
    ValueFunction::CurrentTimestamp,
    ValueFunction::LocalTime,
    ValueFunction::LocalTimestamp,
    ValueFunction::CurrentRole,
    ValueFunction::CurrentUser,
    ValueFunction::SessionUser,
    ValueFunction::User,
    ValueFunction::CurrentCatalog,
    ValueFunction::CurrentSchema,
];

impl Parser<'_> {
    pub(super) fn parse_primary(&mut self) -> SqlResult<Expr> {
        self.refuse(&["collation", "for", "("], "COLLATION FOR")?;
        let position = self.get_position();
        let kind = match self.peek(0) {
            Some(&TokenKind::Number(text)) => {
                self.advance();
                create_number(text)
            }
            Some(TokenKind::String(_)) => ExprKind::Literal(Literal::String(self.parse_string()?)),
            Some(&TokenKind::Parameter(number)) => {
                self.advance();
                return self
                    .parse_indirection(Expr { kind: ExprKind::Parameter(number), position });
            }
            Some(TokenKind::Punctuation("(")) => return self.parse_parenthesized_primary(),
            _ => match self.parse_keyword_primary()? {
                Some(kind) => kind,
                None => return self.parse_named_primary(),
            },
        };
        Ok(Expr { kind, position })
    }

    fn parse_parenthesized_primary(&mut self) -> SqlResult<Expr> {
        let position = self.get_position();
        if self.is_at_subquery() {
            let kind = ExprKind::Subquery(self.parse_subquery()?);
            return self.parse_indirection(Expr { kind, position });
        }
        match <[Expr; 1]>::try_from(self.parse_parenthesized_list(Self::parse_expression)?) {
            Ok([operand]) => self.parse_indirection(operand),
            Err(fields) => Ok(Expr { kind: ExprKind::Row(fields), position }),
        }
    }

    /// Parses any subscripts and field selections that follow `operand`.
    fn parse_indirection(&mut self, mut operand: Expr) -> SqlResult<Expr> {
        while self.is_at_any(&["[", "."]) {
            self.increase_height()?;

            let mut position = operand.position;
            let kind = if self.accept_sequence(&[".", "*"]) {
                ExprKind::AllFields(Box::new(operand))
            } else if self.accept(".") {
                position = self.get_position();
                ExprKind::Field { operand: Box::new(operand), name: self.parse_label()? }
            } else {
                self.parse_subscript(Box::new(operand))?
            };
            operand = Expr { kind, position };
        }
        Ok(operand)
    }

    fn parse_subscript(&mut self, operand: Box<Expr>) -> SqlResult<ExprKind> {
        let parse_bound = |parser: &mut Self| match parser.peek_symbol(0) {
            ":" | "]" => Ok(None),
            _ => parser.parse_expression().map(Box::new).map(Some),
        };
        self.expect("[")?;
        let kind = match (parse_bound(self)?, self.accept(":")) {
            (lower, true) => {
                let upper = parse_bound(self)?;
                ExprKind::Slice {
                    operand,
                    lower,
                    upper,
                    has_next_dimension: self.peek_symbol(1) == "[",
                }
            }
            (Some(index), false) => ExprKind::Subscript { operand, index },
            (None, false) => return Err(self.create_syntax_error()),
        };
        self.expect("]")?;
        Ok(kind)
    }

    /// Parses an expression that starts with a keyword, if there is one.
    fn parse_keyword_primary(&mut self) -> SqlResult<Option<ExprKind>> {
        if self.peek_category(0) == Some(KeywordCategory::Unreserved) && !self.is_at("double") {
            return Ok(None);
        }
        let constant = self.accept_choice(&[
            (&["null"], ExprKind::Literal(Literal::Null)),
            (&["true"], ExprKind::Literal(Literal::Boolean(true))),
            (&["false"], ExprKind::Literal(Literal::Boolean(false))),
            (&["default"], ExprKind::Default),
        ]);
        if constant.is_some() {
            return Ok(constant);
        }
        match (self.peek_symbol(0), self.peek_symbol(1)) {
            ("case", _) => self.parse_case().map(Some),
            ("array", _) => self.parse_array().map(Some),
            ("current_schema", "(") => Ok(None),
            (keyword, _) => match VALUE_FUNCTIONS.into_iter().find(|f| f.get_name() == keyword) {
                Some(function) => self.parse_value_function(function).map(Some),
                None => match self.parse_special_call()? {
                    Some(call) => Ok(Some(call)),
                    None => self.parse_standard_typed_literal(),
                },
            },
        }
    }

    fn parse_case(&mut self) -> SqlResult<ExprKind> {
        self.expect("case")?;
        let operand = (!self.is_at("when")).then(|| self.parse_expression()).transpose()?;
        let mut branches = Vec::new();
        while branches.is_empty() || self.is_at("when") {
            self.expect("when")?;
            let condition = self.parse_expression()?;
            self.expect("then")?;
            branches.push(CaseBranch { condition, result: self.parse_expression()? });
        }
        let otherwise = self.parse_clause(&["else"], Self::parse_expression)?.map(Box::new);
        self.expect("end")?;
        Ok(ExprKind::Case { operand: operand.map(Box::new), branches, otherwise })
    }

    fn parse_array(&mut self) -> SqlResult<ExprKind> {
        self.expect("array")?;
        if !self.accept("[") {
            return self.parse_subquery().map(ExprKind::ArrayQuery);
        }
        self.refuse(&["["], "a multidimensional array")?;
        self.parse_list_until("]", Self::parse_expression).map(ExprKind::Array)
    }

    fn parse_value_function(&mut self, function: ValueFunction) -> SqlResult<ExprKind> {
        self.advance();
        let has_precision = function.get_name().contains("time") && self.is_at("(");
        let precision =
            has_precision.then(|| self.parse_parenthesized(Self::parse_integer)).transpose()?;
        Ok(ExprKind::ValueFunction { function, precision })
    }

    /// Parses a column reference, a function call or a typed literal such as `date '2024-01-01'`.
    fn parse_named_primary(&mut self) -> SqlResult<Expr> {
        let position = self.get_position();
        let is_function_or_type =
            self.peek_symbol(1) == "(" || matches!(self.peek(1), Some(TokenKind::String(_)));
        let mut parts = self.parse_name_parts(match is_function_or_type {
            true => Self::parse_function_name,
            false => Self::parse_identifier,
        })?;
        let kind = if self.is_at("(") {
            let name = self.create_name(parts, position)?;
            ExprKind::Function(self.parse_call(name)?)
        } else if self.is_at_string() {
            let name = self.create_name(parts, position)?;
            self.parse_typed_literal(TypeName { name, modifiers: Vec::new(), is_array: false })?
        } else if self.accept_sequence(&[".", "*"]) {
            ExprKind::WholeRow(self.create_name(parts, position)?)
        } else {
            let name = parts.pop().unwrap_or_default();
            let table =
                (!parts.is_empty()).then(|| self.create_name(parts, position)).transpose()?;
            return self
                .parse_indirection(Expr { kind: ExprKind::Column { table, name }, position });
        };
        Ok(Expr { kind, position })
    }
}
