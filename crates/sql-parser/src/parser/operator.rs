//! Prefix, infix and postfix operators, by precedence climbing.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use super::call::create_system_call;
use crate::ast::{Expr, ExprKind, IsTest, Literal, Position, Quantifier};
use crate::lexer::TokenKind;

/// PostgreSQL's precedence levels, from the loosest to the tightest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Lowest,
    Or,
    And,
    Not,
    Is,
    Comparison,
    /// `BETWEEN`, `IN`, `LIKE`, `ILIKE` and `SIMILAR TO`.
    Predicate,
    OtherOperator,
    Addition,
    Multiplication,
    Exponentiation,
    AtTimeZone,
    Collate,
    Sign,
    Cast,
}

/// Which operators an expression may have outside parentheses.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Grammar {
    Full,
    /// No keyword operators, for contexts in which `AND`, `IN`, `NOT` or `COLLATE` may follow.
    Restricted,
}

impl Parser<'_> {
    pub(crate) fn parse_expression(&mut self) -> SqlResult<Expr> {
        self.parse_operand(Precedence::Lowest, Grammar::Full)
    }

    pub(super) fn parse_restricted_expression(&mut self) -> SqlResult<Expr> {
        self.parse_operand(Precedence::Lowest, Grammar::Restricted)
    }

    /// Parses an expression whose operators bind tighter than `floor`.
    fn parse_operand(&mut self, floor: Precedence, grammar: Grammar) -> SqlResult<Expr> {
        self.parse_nested(|parser| {
            let mut left = parser.parse_prefix(grammar)?;
            while let Some(precedence) = parser.peek_precedence(grammar).filter(|&p| p > floor) {
                parser.increase_height()?;
                let position = parser.get_position();
                left = Expr { kind: parser.parse_infix(left, precedence, grammar)?, position };
            }
            Ok(left)
        })
    }

    /// Parses the right operand of an operator of `precedence`. Some levels do not associate:
    /// `a < b < c` is an error.
    fn parse_right_operand(&mut self, precedence: Precedence, grammar: Grammar) -> SqlResult<Expr> {
        let operand = self.parse_operand(precedence, grammar)?;
        let is_associative = !(Precedence::Is..=Precedence::Predicate).contains(&precedence);
        if !is_associative && self.peek_precedence(grammar) == Some(precedence) {
            return Err(self.create_syntax_error());
        }
        Ok(operand)
    }

    /// Returns the precedence of the next token as an infix or postfix operator.
    fn peek_precedence(&self, grammar: Grammar) -> Option<Precedence> {
        Some(match (self.peek_symbol(0), self.peek_symbol(1)) {
            ("::", _) => Precedence::Cast,
            ("=" | "<" | ">" | "<=" | ">=" | "<>", _) => Precedence::Comparison,
            ("+" | "-", _) => Precedence::Addition,
            ("*" | "/" | "%", _) => Precedence::Multiplication,
            ("^", _) => Precedence::Exponentiation,
            ("operator", "(") => Precedence::OtherOperator,
            _ if matches!(self.peek(0), Some(TokenKind::Operator(_))) => Precedence::OtherOperator,
            _ if grammar == Grammar::Restricted => return None,
            ("or", _) => Precedence::Or,
            ("and", _) => Precedence::And,
            ("is" | "isnull" | "notnull", _) => Precedence::Is,
            ("between" | "in" | "like" | "ilike" | "overlaps", _)
            | ("similar", "to")
            | ("not", "between" | "in" | "like" | "ilike" | "similar") => Precedence::Predicate,
            ("at", "time") => Precedence::AtTimeZone,
            ("collate", _) => Precedence::Collate,
            _ => return None,
        })
    }

    fn parse_prefix(&mut self, grammar: Grammar) -> SqlResult<Expr> {
        let position = self.get_position();
        if grammar == Grammar::Full && self.accept("not") {
            let operand = Box::new(self.parse_operand(Precedence::Not, grammar)?);
            return Ok(Expr { kind: ExprKind::Not(operand), position });
        }
        let precedence = match self.peek_precedence(Grammar::Restricted) {
            Some(Precedence::Addition) => Precedence::Sign,
            Some(Precedence::OtherOperator) => Precedence::OtherOperator,
            _ => return self.parse_primary(),
        };
        let operator = self.parse_operator()?;
        let operand = self.parse_operand(precedence, grammar)?;
        let kind = match (operator.as_str(), &operand.kind) {
            ("-", ExprKind::Literal(Literal::Integer(value))) => negate_number(&value.to_string()),
            ("-", ExprKind::Literal(Literal::Numeric(text))) => negate_number(text),
            _ => ExprKind::Unary { operator, operand: Box::new(operand) },
        };
        Ok(Expr { kind, position })
    }

    /// Parses an operator symbol or `OPERATOR(schema.symbol)`. Extensions' operators are in `public`.
    fn parse_operator(&mut self) -> SqlResult<String> {
        let is_qualified = self.accept_sequence(&["operator", "("]);
        if is_qualified
            && let Some(TokenKind::Word(schema) | TokenKind::QuotedIdentifier(schema)) =
                self.peek(0)
            && matches!(&**schema, "pg_catalog" | "public")
        {
            self.advance();
            self.expect(".")?;
        }
        let Some(&TokenKind::Operator(symbol)) = self.peek(0) else {
            return Err(self.create_syntax_error());
        };
        self.advance();
        if is_qualified {
            self.expect(")")?;
        }
        Ok(symbol.to_owned())
    }

    fn parse_infix(
        &mut self,
        left: Expr,
        precedence: Precedence,
        grammar: Grammar,
    ) -> SqlResult<ExprKind> {
        match precedence {
            Precedence::Or => self.parse_chain(left, "or", precedence).map(ExprKind::Or),
            Precedence::And => self.parse_chain(left, "and", precedence).map(ExprKind::And),
            Precedence::Is => self.parse_is_test(Box::new(left)),
            Precedence::Predicate => self.parse_predicate(Box::new(left)),
            Precedence::AtTimeZone => {
                let position = self.get_position();
                self.expect_sequence(&["at", "time", "zone"])?;
                let zone = self.parse_right_operand(precedence, grammar)?;
                Ok(create_system_call("timezone", vec![zone, left], position))
            }
            Precedence::Collate => {
                self.advance();
                Ok(ExprKind::Collate(Box::new(left), self.parse_collation()?))
            }
            Precedence::Cast => {
                self.advance();
                let type_name = Box::new(self.parse_type_name()?);
                Ok(ExprKind::Cast { operand: Box::new(left), type_name })
            }
            _ => {
                let (left, operator) = (Box::new(left), self.parse_operator()?);
                if let Some(quantifier) = self.accept_quantifier() {
                    return self.parse_quantified(left, operator, quantifier);
                }
                let right = Box::new(self.parse_right_operand(precedence, grammar)?);
                Ok(ExprKind::Binary { operator, left, right })
            }
        }
    }

    fn parse_chain(
        &mut self,
        first: Expr,
        keyword: &str,
        precedence: Precedence,
    ) -> SqlResult<Vec<Expr>> {
        // ORMs write `((a OR b) OR c)`, which is the same chain.
        let mut operands = match (first.kind, precedence) {
            (ExprKind::Or(operands), Precedence::Or) => operands,
            (ExprKind::And(operands), Precedence::And) => operands,
            (kind, _) => vec![Expr { kind, position: first.position }],
        };
        while self.accept(keyword) {
            operands.push(self.parse_operand(precedence, Grammar::Full)?);
        }
        Ok(operands)
    }

    fn parse_is_test(&mut self, operand: Box<Expr>) -> SqlResult<ExprKind> {
        if let Some(is_negated) = self.accept_choice(&[(&["isnull"], false), (&["notnull"], true)])
        {
            return Ok(ExprKind::Is { operand, test: IsTest::Null, is_negated });
        }
        self.expect("is")?;
        let is_negated = self.accept("not");
        if self.accept_sequence(&["distinct", "from"]) {
            let right = Box::new(self.parse_right_operand(Precedence::Is, Grammar::Full)?);
            return Ok(ExprKind::IsDistinct { left: operand, right, is_negated });
        }
        let unsupported_tests = ["document", "json", "normalized", "nfc", "nfd", "nfkc", "nfkd"];
        self.refuse_keywords("IS", &unsupported_tests)?;
        let test = self.expect_choice(&[
            (&["null"], IsTest::Null),
            (&["true"], IsTest::True),
            (&["false"], IsTest::False),
            (&["unknown"], IsTest::Unknown),
        ])?;
        Ok(ExprKind::Is { operand, test, is_negated })
    }

    fn parse_predicate(&mut self, operand: Box<Expr>) -> SqlResult<ExprKind> {
        let position = self.get_position();
        if self.accept("overlaps") {
            let right = self.parse_right_operand(Precedence::Predicate, Grammar::Full)?;
            return create_overlaps(*operand, right, position);
        }
        let is_negated = self.accept("not");
        if self.accept("in") {
            return self.parse_in(operand, is_negated, position);
        }
        if !self.accept("between") {
            return self.parse_pattern_match(operand, is_negated, position);
        }
        let is_symmetric = !self.accept("asymmetric") && self.accept("symmetric");
        let low = Box::new(self.parse_restricted_expression()?);
        self.expect("and")?;
        let high = Box::new(self.parse_right_operand(Precedence::Predicate, Grammar::Full)?);
        Ok(ExprKind::Between { operand, low, high, is_negated, is_symmetric })
    }

    fn parse_in(
        &mut self,
        operand: Box<Expr>,
        is_negated: bool,
        position: Position,
    ) -> SqlResult<ExprKind> {
        if !self.is_at_subquery() {
            let list = self.parse_parenthesized_list(Self::parse_expression)?;
            return Ok(ExprKind::InList { operand, list, is_negated });
        }
        let kind = self.parse_quantified(operand, "=".to_owned(), Quantifier::Any)?;
        Ok(if is_negated { ExprKind::Not(Box::new(Expr { kind, position })) } else { kind })
    }

    fn parse_pattern_match(
        &mut self,
        left: Box<Expr>,
        is_negated: bool,
        position: Position,
    ) -> SqlResult<ExprKind> {
        let is_similar = self.is_at("similar");
        let symbol = self.expect_choice(&[
            (&["like"], "~~"),
            (&["ilike"], "~~*"),
            (&["similar", "to"], "~"),
        ])?;
        let operator = format!("{}{symbol}", if is_negated { "!" } else { "" });
        if !is_similar && let Some(quantifier) = self.accept_quantifier() {
            return self.parse_quantified(left, operator, quantifier);
        }
        let parse_argument =
            |parser: &mut Self| parser.parse_right_operand(Precedence::Predicate, Grammar::Full);
        let mut pattern = parse_argument(self)?;
        let escape = self.parse_clause(&["escape"], parse_argument)?;
        if is_similar || escape.is_some() {
            let name = if is_similar { "similar_to_escape" } else { "like_escape" };
            let arguments = [pattern].into_iter().chain(escape).collect();
            pattern = Expr { kind: create_system_call(name, arguments, position), position };
        }
        Ok(ExprKind::Binary { operator, left, right: Box::new(pattern) })
    }

    fn accept_quantifier(&mut self) -> Option<Quantifier> {
        self.accept_choice(&[
            (&["any"], Quantifier::Any),
            (&["some"], Quantifier::Any),
            (&["all"], Quantifier::All),
        ])
    }

    fn parse_quantified(
        &mut self,
        left: Box<Expr>,
        operator: String,
        quantifier: Quantifier,
    ) -> SqlResult<ExprKind> {
        Ok(if self.is_at_subquery() {
            ExprKind::QuantifiedQuery { operator, quantifier, left, query: self.parse_subquery()? }
        } else {
            let array = Box::new(self.parse_parenthesized(Self::parse_expression)?);
            ExprKind::QuantifiedArray { operator, quantifier, left, array }
        })
    }
}

pub(super) fn create_number(text: &str) -> ExprKind {
    let literal = text.parse().map_or_else(|_| Literal::Numeric(text.to_owned()), Literal::Integer);
    ExprKind::Literal(literal)
}

/// The sign is part of the literal, so that -2147483648 is an `integer`.
fn negate_number(text: &str) -> ExprKind {
    match text.strip_prefix('-') {
        Some(magnitude) => create_number(magnitude),
        None => create_number(&format!("-{text}")),
    }
}

fn create_overlaps(left: Expr, right: Expr, position: Position) -> SqlResult<ExprKind> {
    match (left.kind, right.kind) {
        (ExprKind::Row(left), ExprKind::Row(right)) if left.len() == 2 && right.len() == 2 => {
            Ok(create_system_call("overlaps", left.into_iter().chain(right).collect(), position))
        }
        _ => Err(sql_error!(SYNTAX_ERROR, "each side of OVERLAPS must be a row of two values")),
    }
}
