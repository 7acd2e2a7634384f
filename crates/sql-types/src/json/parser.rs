//! The parser of RFC 8259 JSON.

use super::{Jsonb, MAX_DEPTH, create_depth_error};
use crate::codec::text::split_while;
use crate::value::check_value_size;
use crate::{NoYieldGuard, Numeric, SqlError, SqlResult, count_steps};

/// A member of an object with its key, or an element of an array.
pub(super) type Child<T> = (Option<String>, T);

impl Jsonb {
    pub fn parse(text: &str) -> SqlResult<Self> {
        Parser::run(text, Parser::parse_value)
    }

    /// For a short `text` without exponents or long numbers.
    pub(super) fn parse_without_yield(text: &str) -> SqlResult<Self> {
        let _guard = NoYieldGuard::begin();
        Parser::run(text, |parser| {
            parser.counts_steps = false;
            parser.parse_value()
        })
    }
}

/// Checks the syntax of a `json` value, and returns it.
pub(crate) fn validate(text: &str) -> SqlResult<&str> {
    Parser::run(text, Parser::skip_value).map(|_| text)
}

/// Returns the unchanged text of each child of an array or an object. A scalar has none.
pub(super) fn split_children(text: &str) -> SqlResult<Vec<Child<&str>>> {
    if !trim_whitespace(text).starts_with(['[', '{']) {
        return Ok(Vec::new());
    }
    let mut children = Vec::new();
    Parser::run(text, |parser| {
        parser.visit_children(|parser, key| {
            children.push((key.map(unescape).transpose()?, parser.skip_value()?));
            Ok(())
        })
    })?;
    Ok(children)
}

pub(super) fn trim_whitespace(text: &str) -> &str {
    text.trim_matches([' ', '\t', '\n', '\r'])
}

fn create_syntax_error(detail: impl Into<String>) -> SqlError {
    sql_error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .with_detail(detail)
}

/// `input` never starts or ends with whitespace.
struct Parser<'a> {
    input: &'a str,
    depth: usize,
    /// The length, written out, of the numbers so far that have an exponent.
    expanded_bytes: usize,
    counts_steps: bool,
}

impl<'a> Parser<'a> {
    fn run<T>(text: &'a str, parse: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let mut parser =
            Self { input: trim_whitespace(text), depth: 0, expanded_bytes: 0, counts_steps: true };
        let result = parse(&mut parser)?;
        if parser.input.is_empty() { Ok(result) } else { Err(parser.create_token_error()) }
    }

    fn create_token_error(&self) -> SqlError {
        match &self.input[..self.input.floor_char_boundary(20)] {
            "" => create_syntax_error("The input string ended unexpectedly."),
            excerpt => create_syntax_error(format!("Unexpected input at \"{excerpt}\".")),
        }
    }

    fn advance(&mut self, length: usize) -> &'a str {
        let (token, rest) = self.input.split_at(length);
        self.input = trim_whitespace(rest);
        token
    }

    fn consume(&mut self, punctuation: char) -> bool {
        self.input.starts_with(punctuation) && !self.advance(1).is_empty()
    }

    fn expect(&mut self, punctuation: char) -> SqlResult<()> {
        if self.consume(punctuation) { Ok(()) } else { Err(self.create_token_error()) }
    }

    fn parse_number(&mut self, text: &str) -> SqlResult<Numeric> {
        let number = Numeric::parse(text)?;
        if let Some((_, exponent)) = text.split_once(['e', 'E']) {
            let digit_count = exponent.parse().map_or(0, isize::unsigned_abs);
            self.expanded_bytes += digit_count;
            check_value_size(self.expanded_bytes)?;
            count_steps(digit_count)?;
        }
        Ok(number)
    }

    fn parse_value(&mut self) -> SqlResult<Jsonb> {
        if self.counts_steps {
            count_steps(1)?;
        }
        if self.input.starts_with('"') {
            return unescape(self.read_string()?).map(Jsonb::String);
        } else if !self.input.starts_with(['[', '{']) {
            return Ok(match self.read_word()? {
                "null" => Jsonb::Null,
                "true" => Jsonb::Bool(true),
                "false" => Jsonb::Bool(false),
                number => Jsonb::Number(self.parse_number(number)?),
            });
        }
        let is_array = self.input.starts_with('[');
        let (mut elements, mut members) = (Vec::new(), Vec::new());
        self.visit_children(|parser, key| {
            match key {
                Some(key) => members.push((unescape(key)?, parser.parse_value()?)),
                None => elements.push(parser.parse_value()?),
            }
            Ok(())
        })?;
        Ok(if is_array { Jsonb::Array(elements) } else { Jsonb::from_members(members) })
    }

    /// Checks one value, and returns its text.
    fn skip_value(&mut self) -> SqlResult<&'a str> {
        count_steps(1)?;

        let start = self.input;
        match start.bytes().next() {
            Some(b'"') => self.read_string().map(drop),
            Some(b'[' | b'{') => self.visit_children(|parser, _| parser.skip_value().map(drop)),
            _ => self.read_word().map(drop),
        }?;
        Ok(trim_whitespace(&start[..start.len() - self.input.len()]))
    }

    /// Reads an array or an object. `visit` gets each escaped key, and must read the value.
    fn visit_children(
        &mut self,
        mut visit: impl FnMut(&mut Self, Option<&'a str>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let closing = if self.advance(1) == "[" { ']' } else { '}' };
        if self.depth == MAX_DEPTH {
            return Err(create_depth_error());
        }
        self.depth += 1;
        let mut has_child = !self.input.starts_with(closing);
        while has_child {
            let key = (closing == '}').then(|| self.read_string()).transpose()?;
            if key.is_some() {
                self.expect(':')?;
            }
            visit(self, key)?;
            has_child = self.consume(',');
        }
        self.depth -= 1;
        self.expect(closing)
    }

    /// Reads a number, `true`, `false` or `null`.
    fn read_word(&mut self) -> SqlResult<&'a str> {
        let (word, _) = split_while(self.input, |c| c.is_alphanumeric() || "+-._".contains(c));
        if matches!(word, "true" | "false" | "null") || is_number(word) {
            Ok(self.advance(word.len()))
        } else {
            Err(self.create_token_error())
        }
    }

    /// Returns the text between the quotes, with its escapes checked but not replaced.
    fn read_string(&mut self) -> SqlResult<&'a str> {
        let bytes = self.input.as_bytes();
        let mut index = 1;
        while bytes.first() == Some(&b'"') {
            index += match bytes[index..] {
                [b'"', ..] => return Ok(&self.advance(index + 1)[1..index]),
                [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
                [b'\\', b'u', a, b, c, d, ..] if [a, b, c, d].iter().all(u8::is_ascii_hexdigit) => {
                    6
                }
                [] | [b'\\' | 0..0x20, ..] => break,
                _ => 1,
            };
        }
        Err(self.create_token_error())
    }
}

fn is_number(word: &str) -> bool {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let word = word.strip_prefix('-').unwrap_or(word);
    let (mantissa, exponent) = word.split_once(['e', 'E']).unwrap_or((word, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, "0"));
    [integer, fraction, exponent.strip_prefix(['+', '-']).unwrap_or(exponent)]
        .into_iter()
        .all(is_digits)
        && (integer == "0" || !integer.starts_with('0'))
}

/// Replaces the escapes of a string that `read_string` has checked.
fn unescape(mut escaped: &str) -> SqlResult<String> {
    let mut output = String::with_capacity(escaped.len());
    while let Some(offset) = escaped.find('\\') {
        output += &escaped[..offset];
        escaped = &escaped[offset..];
        let mut code_units = Vec::new();
        while let Some(digits) = escaped.strip_prefix("\\u") {
            code_units.extend(u16::from_str_radix(&digits[..4], 16));
            escaped = &digits[4..];
        }
        if code_units.contains(&0) {
            return Err(sql_error!(
                UNTRANSLATABLE_CHARACTER,
                "\\u0000 cannot be converted to text"
            ));
        } else if code_units.is_empty() {
            output.push(match escaped.as_bytes()[1] {
                b'b' => '\x08',
                b'f' => '\x0c',
                b'n' => '\n',
                b'r' => '\r',
                b't' => '\t',
                byte => byte.into(),
            });
            escaped = &escaped[2..];
        }
        output += &String::from_utf16(&code_units)
            .map_err(|_| create_syntax_error("A Unicode surrogate is not part of a pair."))?;
    }
    Ok(output + escaped)
}
