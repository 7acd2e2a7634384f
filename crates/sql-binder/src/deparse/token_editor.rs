//! Edits SQL text token by token, and keeps its layout and its comments.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use celldb_sql_parser::lexer::{Lexer, Token, TokenKind};
use celldb_sql_types::{SqlError, SqlResult, quote_identifier};

pub(super) struct TokenEditor<'a> {
    text: &'a str,
    tokens: Vec<Token<'a>>,
    /// By token index.
    edits: BTreeMap<usize, Edit>,
}

#[derive(Default)]
struct Edit {
    prefix: String,
    replacement: Option<String>,
    suffix: String,
    alias: String,
    /// The token is omitted, together with all insertions around it.
    is_removed: bool,
}

impl<'a> TokenEditor<'a> {
    pub fn new(text: &'a str) -> SqlResult<Self> {
        let tokens = Lexer::new(text).collect::<SqlResult<_>>()?;
        Ok(Self { text, tokens, edits: BTreeMap::new() })
    }

    /// Returns the index of the token that starts at the character `position`.
    pub fn find_token(&self, position: u32) -> SqlResult<usize> {
        let index = self.tokens.binary_search_by_key(&position, |token| token.position);
        index.map_err(|_| {
            SqlError::internal(format!("the definition has no token at position {position}"))
        })
    }

    /// Returns the keyword, operator or punctuation at `index`, or an empty string.
    pub fn get_symbol(&self, index: usize) -> &str {
        match self.tokens.get(index).map(|token| &token.kind) {
            Some(TokenKind::Word(word)) => word,
            Some(TokenKind::Operator(symbol) | TokenKind::Punctuation(symbol)) => symbol,
            _ => "",
        }
    }

    pub fn get_identifier(&self, index: usize) -> Option<&str> {
        match &self.tokens.get(index)?.kind {
            TokenKind::Word(name) | TokenKind::QuotedIdentifier(name) => Some(name),
            _ => None,
        }
    }

    pub fn count_tokens(&self) -> usize {
        self.tokens.len()
    }

    /// Returns the text of the tokens `indexes`, without the edits.
    pub fn get_text(&self, indexes: RangeInclusive<usize>) -> &str {
        &self.text[self.tokens[*indexes.start()].start..self.tokens[*indexes.end()].end]
    }

    pub fn list_identifiers(&self) -> impl Iterator<Item = &str> {
        (0..self.tokens.len()).filter_map(|index| self.get_identifier(index))
    }

    /// Returns the index of the last part of the qualified name that starts at `index`.
    pub fn find_name_end(&self, mut index: usize) -> usize {
        while self.get_symbol(index + 1) == "." {
            index += 2;
        }
        index
    }

    /// Returns the tokens of each item of the list whose `(` is at `open_index`. The last item ends
    /// at the `)`, and is empty if the list is.
    pub fn split_list(&self, open_index: usize) -> Vec<Range<usize>> {
        let (mut items, mut start, mut depth) = (Vec::new(), open_index + 1, 0);
        for index in open_index + 1..self.tokens.len() {
            match (self.get_symbol(index), depth) {
                (symbol @ ("," | ")"), 0) => {
                    items.push(start..index);
                    start = index + 1;
                    if symbol == ")" {
                        break;
                    }
                }
                ("(" | "[", _) => depth += 1,
                (")" | "]", _) => depth -= 1,
                _ => {}
            }
        }
        items
    }

    /// Returns the index of the `)` of the list that follows the token `index`, or else `index`.
    pub fn skip_list(&self, index: usize) -> usize {
        let items = (self.get_symbol(index + 1) == "(").then(|| self.split_list(index + 1));
        items.and_then(|mut items| items.pop()).map_or(index, |last_item| last_item.end)
    }

    pub fn replace_tokens(&mut self, indexes: RangeInclusive<usize>, mut text: String) {
        for index in indexes {
            self.edits.entry(index).or_default().replacement = Some(std::mem::take(&mut text));
        }
    }

    /// Puts `schema` before the name that starts at `index`, unless that has one.
    pub fn qualify_name(&mut self, index: usize, schema: Option<String>) {
        if let Some(schema) = schema.filter(|_| self.find_name_end(index) == index) {
            self.insert_before(index, &format!("{}.", quote_identifier(&schema)));
        }
    }

    /// Removes the schema from each `schema.table.column` whose table is the name at `table_index`.
    /// Skips the names that are already replaced.
    pub fn remove_schema_qualifiers(&mut self, table_index: usize) {
        for index in 2..self.tokens.len() {
            if self.get_identifier(index) == self.get_identifier(table_index)
                && [index - 1, index + 1].iter().all(|&dot| self.get_symbol(dot) == ".")
                && self.edits.get(&index).is_none_or(|edit| edit.replacement.is_none())
            {
                self.replace_tokens(index - 2..=index - 1, String::new());
            }
        }
    }

    pub fn remove_tokens(&mut self, indexes: Range<usize>) {
        indexes.for_each(|index| self.edits.entry(index).or_default().is_removed = true);
    }

    /// Returns the content of the token `index`, if that is a string literal.
    pub fn get_string(&self, index: usize) -> Option<&str> {
        if let TokenKind::String(text) = &self.tokens.get(index)?.kind { Some(text) } else { None }
    }

    pub fn insert_before(&mut self, index: usize, text: &str) {
        self.edits.entry(index).or_default().prefix += text;
    }

    pub fn insert_after(&mut self, index: usize, text: &str) {
        self.edits.entry(index).or_default().suffix += text;
    }

    /// Puts `text` after the token `index` and after all other insertions there.
    pub fn insert_alias(&mut self, index: usize, text: String) {
        self.edits.entry(index).or_default().alias = text;
    }

    pub fn apply_edits(self) -> String {
        let (mut output, mut copied_length) = (String::new(), 0);
        for (&index, Edit { prefix, replacement, suffix, alias, is_removed }) in &self.edits {
            let Token { start, end, .. } = self.tokens[index];
            let token_text = replacement.as_deref().unwrap_or(&self.text[start..end]);
            append_separated(&mut output, &self.text[copied_length..start]);
            for part in [prefix, token_text, suffix, alias].into_iter().filter(|_| !is_removed) {
                append_separated(&mut output, part);
            }
            copied_length = end;
        }
        append_separated(&mut output, &self.text[copied_length..]);
        output
    }
}

/// Keeps two words apart, such as those around the list that replaces the star of `SELECT*FROM t`.
fn append_separated(output: &mut String, part: &str) {
    let is_word_character =
        |character: char| character.is_alphanumeric() || "_\"".contains(character);
    if output.ends_with(is_word_character) && part.starts_with(is_word_character) {
        output.push(' ');
    }
    *output += part;
}
