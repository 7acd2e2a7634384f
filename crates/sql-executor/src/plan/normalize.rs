//! Lexical analysis of unprepared statements, which spares most of them the parser.

use std::borrow::Cow;
use std::fmt::Write;

use celldb_sql_parser::lexer::{Lexer, Token, TokenKind};
use celldb_sql_types::{Cost, Type, run_with_cost};

use celldb_sql_binder::bind::UNTYPED_LITERAL;

/// A statement with more literals is a bulk statement, whose shape seldom repeats.
const MAX_LITERAL_COUNT: usize = 2000;

/// A statement in which parameters replace literals.
///
/// A parameter declared with a literal's type resolves as the literal does. Where the grammar needs
/// the literal itself, the text does not compile, and the caller falls back to the original. Only
/// the numbers of outputs would compile with another meaning, so they are never replaced.
pub(crate) struct Normalized<'a> {
    pub text: String,
    pub types: Vec<Type>,
    pub literals: Vec<Cow<'a, str>>,
}

fn starts_data_statement(token: &TokenKind) -> bool {
    matches!(token, TokenKind::Word(word) if matches!(&**word, "select" | "insert" | "update" | "delete" | "merge" | "with" | "values"))
}

/// Returns whether `text` is exactly one query, `INSERT`, `UPDATE` or `DELETE`, judging by its
/// first word and its semicolons.
pub fn is_data_statement(text: &str) -> bool {
    run_with_cost(Cost::of_bytes(text.len()), || scan_data_statement(text))
}

fn scan_data_statement(text: &str) -> bool {
    let mut tokens = Lexer::new(text);
    if !tokens
        .next()
        .is_some_and(|token| token.is_ok_and(|token| starts_data_statement(&token.kind)))
    {
        return false;
    }
    let is_semicolon = |token: &Result<Token, _>| {
        matches!(token, Ok(Token { kind: TokenKind::Punctuation(";"), .. }))
    };
    !text.trim_end().trim_end_matches(';').contains(';')
        || tokens.skip_while(|token| !is_semicolon(token)).all(|token| is_semicolon(&token))
}

/// Returns `None` unless `text` starts a data statement and has no parameters.
pub(crate) fn normalize_literals(text: &str) -> Option<Normalized<'_>> {
    run_with_cost(Cost::of_bytes(text.len()), || replace_literals(text))
}

fn replace_literals(text: &str) -> Option<Normalized<'_>> {
    let mut tokens = Lexer::new(text);
    let mut previous = tokens.next()?.ok().filter(|token| starts_data_statement(&token.kind))?.kind;
    let mut normalized = Normalized {
        text: String::with_capacity(text.len() + 16),
        types: Vec::new(),
        literals: Vec::new(),
    };
    let (mut copied_length, mut may_number_output, mut is_in_type_modifier) = (0, false, false);
    let mut may_begin_key = false;
    for token in tokens {
        let Token { kind, start, end, .. } = token.ok()?;
        let literal = match &kind {
            TokenKind::Parameter(_) => return None,
            TokenKind::Word(word) => {
                may_number_output |= word == "by" || word == "distinct";
                None
            }
            TokenKind::Punctuation(symbol @ ("(" | ")")) => {
                is_in_type_modifier = *symbol == "(" && takes_type_modifier(&previous);
                None
            }
            _ if is_in_type_modifier || !precedes_expression(&previous) => None,
            TokenKind::Number(_)
                if may_number_output
                    && matches!(previous, TokenKind::Punctuation(_) | TokenKind::Operator("-")) =>
            {
                None
            }
            TokenKind::String(_) if may_number_output && may_begin_key => None,
            TokenKind::Number(digits) if is_needed_constant(&previous, digits) => None,
            TokenKind::Number(digits) => {
                classify_number(digits).map(|data_type| (Cow::Borrowed(*digits), data_type))
            }
            TokenKind::String(value) => Some((value.clone(), UNTYPED_LITERAL)),
            _ => None,
        };
        if let Some((literal, data_type)) = literal {
            if normalized.literals.len() == MAX_LITERAL_COUNT {
                return None;
            }
            normalized.literals.push(literal);
            normalized.types.push(data_type);
            write!(normalized.text, "{} ${} ", &text[copied_length..start], normalized.types.len())
                .ok()?;
            copied_length = end;
        }
        may_begin_key = match &kind {
            TokenKind::Punctuation("(") => may_begin_key,
            TokenKind::Word(word) => word == "by",
            kind => *kind == TokenKind::Punctuation(","),
        };
        previous = kind;
    }
    normalized.text.push_str(&text[copied_length..]);
    Some(normalized)
}

/// Returns whether a literal after `token` is an ordinary expression, unlike that in `DATE 'x'`.
fn precedes_expression(token: &TokenKind) -> bool {
    match token {
        TokenKind::Operator(_) | TokenKind::Punctuation("(" | "," | "[") => true,
        TokenKind::Word(word) => {
            matches!(
                &**word,
                "select"
                    | "between"
                    | "and"
                    | "when"
                    | "then"
                    | "else"
                    | "like"
                    | "ilike"
                    | "limit"
                    | "offset"
            )
        }
        _ => false,
    }
}

/// Returns whether `digits` is the 1 of `LIMIT 1` or the 0 of `< 0`, with which the access analysis
/// proves that a statement does not order its rows.
fn is_needed_constant(previous: &TokenKind, digits: &str) -> bool {
    match previous {
        TokenKind::Word(word) => word == "limit" && digits == "1",
        TokenKind::Operator("<" | "<=" | ">" | ">=") => digits == "0",
        _ => false,
    }
}

fn takes_type_modifier(token: &TokenKind) -> bool {
    let TokenKind::Word(word) = token else { return false };
    matches!(
        &**word,
        "numeric"
            | "decimal"
            | "varchar"
            | "char"
            | "character"
            | "varying"
            | "timestamp"
            | "timestamptz"
    )
}

/// Returns the type of an unsigned number, or `None` if a minus sign before it would change that.
fn classify_number(digits: &str) -> Option<Type> {
    const INT4_LIMIT: u64 = 1 << 31;
    const INT8_LIMIT: u64 = 1 << 63;
    match digits.parse::<u64>() {
        Ok(INT4_LIMIT | INT8_LIMIT) => None,
        Ok(..INT4_LIMIT) => Some(Type::Int4),
        Ok(..INT8_LIMIT) => Some(Type::Int8),
        _ => digits
            .bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'.')
            .then_some(Type::Numeric),
    }
}
