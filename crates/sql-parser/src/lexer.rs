//! Splits SQL text into tokens by PostgreSQL's rules, with `standard_conforming_strings` on.

use std::borrow::Cow;

use celldb_sql_types::{SqlError, SqlResult, count_steps, sql_error};

/// Longer identifiers are truncated, as in PostgreSQL.
pub const MAX_IDENTIFIER_BYTES: usize = 63;
/// The name of a database's read-only user is the database's with this suffix, so it may be longer.
pub const READER_SUFFIX: &str = "_readonly";

#[derive(Clone, Debug, PartialEq)]
pub struct Token<'a> {
    pub kind: TokenKind<'a>,
    /// Byte offset of the first character.
    pub start: usize,
    /// Byte offset after the last character.
    pub end: usize,
    /// 1-based character position of the first character.
    pub position: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TokenKind<'a> {
    /// A keyword or an unquoted identifier, in lowercase.
    Word(Cow<'a, str>),
    QuotedIdentifier(Cow<'a, str>),
    /// The value of a string literal of any form.
    String(Cow<'a, str>),
    /// An unsigned number as written.
    Number(&'a str),
    Parameter(u16),
    /// `!=` is `<>`.
    Operator(&'a str),
    /// `::`, `:=`, `..`, `=>` or any other single character.
    Punctuation(&'a str),
}

/// An iterator over the tokens of a text. It ends after the first error.
pub struct Lexer<'a> {
    text: &'a str,
    offset: usize,
    /// The start of the current token, in bytes and as a character position.
    token_start: usize,
    token_position: u32,
}

impl<'a> Iterator for Lexer<'a> {
    type Item = SqlResult<Token<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        let result = self.read_token().map_err(|error| {
            self.offset = self.text.len();
            error.with_position(self.token_position)
        });
        result.transpose()
    }
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, offset: 0, token_start: 0, token_position: 1 }
    }

    fn get_rest(&self) -> &'a str {
        &self.text[self.offset..]
    }

    fn peek_byte(&self, distance: usize) -> Option<u8> {
        self.text.as_bytes().get(self.offset + distance).copied()
    }

    fn take(&mut self, length: usize) -> &'a str {
        self.offset += length;
        &self.text[self.offset - length..self.offset]
    }

    /// `predicate` must give the same result for all non-ASCII bytes.
    fn take_while(&mut self, predicate: impl Fn(u8) -> bool) -> &'a str {
        self.take(self.get_rest().bytes().take_while(|&byte| predicate(byte)).count())
    }

    fn start_token(&mut self) {
        let character_count = self.text[self.token_start..self.offset].chars().count();
        self.token_position = self.token_position.saturating_add(character_count as u32);
        self.token_start = self.offset;
    }

    /// Returns 42601 about the text from the start of the token to `end`.
    fn create_error(&self, problem: &str, end: usize) -> SqlError {
        sql_error!(SYNTAX_ERROR, "{problem} at or near \"{}\"", &self.text[self.token_start..end])
    }

    fn read_token(&mut self) -> SqlResult<Option<Token<'a>>> {
        count_steps(1)?;
        self.skip_whitespace_and_comments()?;
        self.start_token();
        let kind = match self.get_rest().as_bytes() {
            [] => return Ok(None),
            [b'\'', ..] => TokenKind::String(self.read_string(Self::read_quoted_string)?),
            [b'e' | b'E', b'\'', ..] => {
                self.offset += 1;
                TokenKind::String(self.read_string(Self::read_escape_string)?)
            }
            [b'b' | b'B' | b'x' | b'X', b'\'', ..] => {
                return Err(SqlError::unsupported("a bit string literal"));
            }
            [b'n' | b'N', b'\'', ..] => {
                // `N'x'` is the typed literal `nchar 'x'`.
                self.offset += 1;
                TokenKind::Word("nchar".into())
            }
            [b'u' | b'U', b'&', b'\'' | b'"', ..] => {
                return Err(SqlError::unsupported("a U& literal or identifier"));
            }
            [b'"', ..] => self.read_quoted_identifier()?,
            [b'$', b'0'..=b'9', ..] => self.read_parameter()?,
            [b'$', ..] => self.read_dollar_string()?,
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => self.read_number()?,
            [b':', b':' | b'=', ..] | [b'.', b'.', ..] => TokenKind::Punctuation(self.take(2)),
            [byte, ..] if is_identifier_start(*byte) => self.read_word(),
            [byte, ..] if is_operator_byte(*byte) => self.read_operator(),
            _ => TokenKind::Punctuation(self.take(1)),
        };
        let (start, position) = (self.token_start, self.token_position);
        Ok(Some(Token { kind, start, end: self.offset, position }))
    }

    fn skip_whitespace_and_line_comments(&mut self) {
        self.take_while(|byte| byte.is_ascii_whitespace());
        while self.get_rest().starts_with("--") {
            self.take_while(|byte| !matches!(byte, b'\n' | b'\r'));
            self.take_while(|byte| byte.is_ascii_whitespace());
        }
    }

    fn skip_whitespace_and_comments(&mut self) -> SqlResult<()> {
        self.skip_whitespace_and_line_comments();
        while self.get_rest().starts_with("/*") {
            self.skip_block_comment()?;
            self.skip_whitespace_and_line_comments();
        }
        Ok(())
    }

    /// Block comments nest.
    fn skip_block_comment(&mut self) -> SqlResult<()> {
        self.start_token();
        let mut depth = 0;
        loop {
            let (length, depth_change) = match self.text.as_bytes()[self.offset..] {
                [] => return Err(self.create_error("unterminated /* comment", self.text.len())),
                [b'/', b'*', ..] => (2, 1),
                [b'*', b'/', ..] => (2, -1),
                _ => (1, 0),
            };
            self.offset += length;
            depth += depth_change;
            if depth == 0i64 {
                return Ok(());
            }
        }
    }

    fn read_word(&mut self) -> TokenKind<'a> {
        let word = self.take_while(|byte| is_tag_byte(byte) || byte == b'$');
        let word = truncate_identifier(word);
        let has_uppercase = word.bytes().any(|byte| byte.is_ascii_uppercase());
        TokenKind::Word(if has_uppercase { word.to_ascii_lowercase().into() } else { word.into() })
    }

    fn read_quoted_identifier(&mut self) -> SqlResult<TokenKind<'a>> {
        let name = self.read_quoted(b'"', "unterminated quoted identifier")?;
        if name.is_empty() {
            return Err(self.create_error("zero-length delimited identifier", self.offset));
        }
        Ok(TokenKind::QuotedIdentifier(match name.len() {
            ..=MAX_IDENTIFIER_BYTES => name,
            _ => truncate_identifier(&name).to_owned().into(),
        }))
    }

    /// Reads text between two `quote` characters, in which a doubled `quote` stands for one.
    fn read_quoted(&mut self, quote: u8, problem: &str) -> SqlResult<Cow<'a, str>> {
        self.offset += 1;
        let mut value = Cow::Borrowed(self.take_while(|byte| byte != quote));
        loop {
            match (self.peek_byte(0), self.peek_byte(1)) {
                (None, _) => return Err(self.create_error(problem, self.text.len())),
                (_, Some(next_byte)) if next_byte == quote => {
                    self.offset += 2;
                    value.to_mut().push(quote as char);
                    value.to_mut().push_str(self.take_while(|byte| byte != quote));
                }
                _ => {
                    self.offset += 1;
                    return Ok(value);
                }
            }
        }
    }

    /// Reads a string literal and those that continue it after a line break.
    fn read_string(
        &mut self,
        read_segment: fn(&mut Self) -> SqlResult<Cow<'a, str>>,
    ) -> SqlResult<Cow<'a, str>> {
        let mut value = read_segment(self)?;
        loop {
            let end = self.offset;
            self.skip_whitespace_and_line_comments();
            let separator = &self.text[end..self.offset];
            if self.peek_byte(0) != Some(b'\'') || !separator.contains(['\n', '\r']) {
                self.offset = end;
                return Ok(value);
            }
            value.to_mut().push_str(&read_segment(self)?);
        }
    }

    fn read_quoted_string(&mut self) -> SqlResult<Cow<'a, str>> {
        self.read_quoted(b'\'', "unterminated quoted string")
    }

    fn read_escape_string(&mut self) -> SqlResult<Cow<'a, str>> {
        self.offset += 1;
        let mut bytes = Vec::new();
        loop {
            bytes.extend(self.take_while(|byte| !matches!(byte, b'\'' | b'\\')).bytes());
            match self.get_rest().as_bytes() {
                [b'\'' | b'\\', b'\'', ..] => bytes.extend(self.take(2)[1..].bytes()),
                [b'\'', ..] => break,
                [b'\\', escape, ..] => self.read_escape(*escape, &mut bytes)?,
                _ => return Err(self.create_error("unterminated quoted string", self.text.len())),
            }
        }
        self.offset += 1;
        Ok(celldb_sql_types::decode_utf8(&bytes)?.to_owned().into())
    }

    /// Reads a backslash and the escape sequence that starts with the byte `escape`.
    fn read_escape(&mut self, escape: u8, output: &mut Vec<u8>) -> SqlResult<()> {
        if matches!(escape, b'u' | b'U') {
            let character = self.read_unicode_character()?;
            output.extend(character.encode_utf8(&mut [0; 4]).bytes());
            return Ok(());
        }
        self.offset += 1;
        if let b'0'..=b'7' = escape {
            output.push(self.read_digits(8, 3).0 as u8);
        } else if escape.is_ascii() {
            self.offset += 1;
            let has_digit = self.peek_byte(0).is_some_and(|byte| byte.is_ascii_hexdigit());
            output.push(match escape {
                b'x' if has_digit => self.read_digits(16, 2).0 as u8,
                b'b' => 0x08,
                b'f' => 0x0c,
                b'n' => b'\n',
                b'r' => b'\r',
                b't' => b'\t',
                other => other,
            });
        }
        Ok(())
    }

    /// Returns the value and the count of up to `max_count` digits.
    fn read_digits(&mut self, radix: u32, max_count: usize) -> (u32, usize) {
        let digits = self.get_rest().chars().take(max_count).map_while(|c| c.to_digit(radix));
        let (value, count) =
            digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1));
        self.offset += count;
        (value, count)
    }

    /// Reads one `\u` or `\U` escape, or two that form a surrogate pair.
    fn read_unicode_character(&mut self) -> SqlResult<char> {
        let mut code_point = self.read_unicode_escape()?;
        let has_next = self.get_rest().starts_with("\\u") || self.get_rest().starts_with("\\U");
        if (0xD800..0xDC00).contains(&code_point)
            && has_next
            && let low @ 0xDC00..0xE000 = self.read_unicode_escape()?
        {
            code_point = 0x10000 + ((code_point - 0xD800) << 10) + (low - 0xDC00);
        }
        let character = char::from_u32(code_point).filter(|&character| character != '\0');
        character.ok_or_else(|| self.create_error("invalid Unicode escape value", self.offset))
    }

    fn read_unicode_escape(&mut self) -> SqlResult<u32> {
        let expected_count = if self.take(2) == "\\u" { 4 } else { 8 };
        match self.read_digits(16, expected_count) {
            (code_point, count) if count == expected_count => Ok(code_point),
            _ => Err(sql_error!(INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape")
                .with_hint("Unicode escapes must be \\uXXXX or \\UXXXXXXXX.")),
        }
    }

    fn read_dollar_string(&mut self) -> SqlResult<TokenKind<'a>> {
        let rest = self.get_rest();
        let tag_length = rest.bytes().skip(1).take_while(|&byte| is_tag_byte(byte)).count();
        if self.peek_byte(tag_length + 1) != Some(b'$') {
            return Ok(TokenKind::Punctuation(self.take(1)));
        }
        let delimiter = self.take(tag_length + 2);
        let Some(length) = self.get_rest().find(delimiter) else {
            return Err(self.create_error("unterminated dollar-quoted string", self.text.len()));
        };
        let value = self.take(length);
        self.offset += delimiter.len();
        Ok(TokenKind::String(value.into()))
    }

    fn read_parameter(&mut self) -> SqlResult<TokenKind<'a>> {
        self.offset += 1;
        let digits = self.take_while(|byte| byte.is_ascii_digit());
        self.check_end_of_number("trailing junk after parameter")?;
        match digits.parse() {
            Ok(number @ 1..) => Ok(TokenKind::Parameter(number)),
            _ => Err(sql_error!(UNDEFINED_PARAMETER, "there is no parameter ${digits}")),
        }
    }

    fn read_number(&mut self) -> SqlResult<TokenKind<'a>> {
        self.take_while(|byte| byte.is_ascii_digit());
        if self.peek_byte(0) == Some(b'.') && self.peek_byte(1) != Some(b'.') {
            self.offset += 1;
            self.take_while(|byte| byte.is_ascii_digit());
        }
        if let [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] =
            self.get_rest().as_bytes()
        {
            self.offset += 2;
            self.take_while(|byte| byte.is_ascii_digit());
        }
        self.check_end_of_number("trailing junk after numeric literal")?;
        Ok(TokenKind::Number(&self.text[self.token_start..self.offset]))
    }

    fn check_end_of_number(&mut self, problem: &str) -> SqlResult<()> {
        match self.take_while(is_tag_byte) {
            "" => Ok(()),
            _ => Err(self.create_error(problem, self.offset)),
        }
    }

    /// An operator ends before a comment. It ends in `+` or `-` only if it contains a character
    /// that no standard operator has, so that `a=-1` is `a = -1`.
    fn read_operator(&mut self) -> TokenKind<'a> {
        let rest = self.get_rest();
        let is_part = |index: usize| match rest.as_bytes()[index..] {
            [] | [b'-', b'-', ..] | [b'/', b'*', ..] => false,
            [byte, ..] => is_operator_byte(byte),
        };
        let length = (0..MAX_IDENTIFIER_BYTES).take_while(|&index| is_part(index)).count();
        let mut operator = &rest[..length];
        if !operator.contains(['~', '!', '@', '#', '^', '&', '|', '`', '?', '%']) {
            operator = operator.trim_end_matches(['+', '-']);
        }
        match self.take(operator.len().max(1)) {
            "=>" => TokenKind::Punctuation("=>"),
            "!=" => TokenKind::Operator("<>"),
            operator => TokenKind::Operator(operator),
        }
    }
}

/// Returns the longest prefix of `name` that is a valid identifier length.
pub fn truncate_identifier(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_IDENTIFIER_BYTES)]
}

fn is_identifier_start(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

/// Returns whether `byte` may occur in the tag of a dollar quote. Identifiers also allow `$`.
fn is_tag_byte(byte: u8) -> bool {
    is_identifier_start(byte) || byte.is_ascii_digit()
}

fn is_operator_byte(byte: u8) -> bool {
    b"+-*/<>=~!@#%^&|`?".contains(&byte)
}
