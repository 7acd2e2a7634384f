//! Expands the text of a view, so that it keeps its meaning when its tables gain columns: `*` and
//! `NATURAL` become lists of columns, and column names get qualifiers. All other text is kept.

use std::collections::BTreeMap;

use celldb_sql_parser::lexer::{Lexer, Token, TokenKind};
use celldb_sql_types::{SqlError, SqlResult, quote_identifier};

use crate::bind::{Binder, NameUse, Parameters, QualifiedColumn};
use crate::catalog::{Catalog, View};

/// Replacement texts, by the index of the token that each replaces.
type Edits = BTreeMap<usize, String>;

/// Returns the expanded query of `view`. Expanding it again changes nothing.
pub(crate) fn expand_view_query(view: &View, catalog: &Catalog) -> SqlResult<String> {
    let mut binder = Binder::new(catalog, Parameters::default());
    binder.last_column_ids.clone_from(&view.last_column_ids);
    binder.findings.usage.names = Some(BTreeMap::new());
    binder.bind_typed_query(&view.query.query)?;

    let text = &view.query.text;
    let tokens: Vec<_> = Lexer::new(text).collect::<SqlResult<_>>()?;
    let mut editor =
        TokenEditor { text, tokens: &tokens, edits: Edits::new(), conditions: Vec::new() };
    for (position, name_use) in binder.findings.usage.names.unwrap_or_default() {
        let index = editor.find_token(position)?;
        match name_use {
            NameUse::Column(column) if column.range_name.is_some() => {
                editor.replace_token(index, format_column(&column))
            }
            NameUse::Column(_) => {}
            NameUse::Star(columns) => editor.expand_star(index, &columns),
            NameUse::NaturalJoin { end, column_names } => {
                editor.replace_token(index, String::new());
                editor
                    .conditions
                    .push((editor.find_token(end.0)?, format_join_condition(&column_names)));
            }
        }
    }
    Ok(editor.apply_edits())
}

/// Returns the result of `pg_get_viewdef`.
pub(crate) fn format_view(view: &View, catalog: &Catalog) -> SqlResult<String> {
    // Earlier releases stored the text as it was written.
    Ok(format!(" {};", expand_view_query(view, catalog)?))
}

fn format_column(column: &QualifiedColumn) -> String {
    let names = column.range_name.iter().chain([&column.name]);
    names.map(|name| quote_identifier(name)).collect::<Vec<_>>().join(".")
}

fn format_join_condition(column_names: &[String]) -> String {
    let names: Vec<_> = column_names.iter().map(|name| quote_identifier(name)).collect();
    if names.is_empty() { " ON true".to_owned() } else { format!(" USING ({})", names.join(", ")) }
}

struct TokenEditor<'a> {
    text: &'a str,
    tokens: &'a [Token<'a>],
    edits: Edits,
    /// Join conditions, each with the index of the token that it follows.
    conditions: Vec<(usize, String)>,
}

impl TokenEditor<'_> {
    fn find_token(&self, position: u32) -> SqlResult<usize> {
        let index = self.tokens.binary_search_by_key(&position, |token| token.position);
        index.map_err(|_| {
            SqlError::internal(format!("the view has no token at position {position}"))
        })
    }

    fn replace_token(&mut self, index: usize, text: String) {
        self.edits.insert(index, text);
    }

    /// `index` is the first token of `*` or `range.*`, or the name in `TABLE name`.
    fn expand_star(&mut self, index: usize, columns: &[QualifiedColumn]) {
        // Only a subquery can repeat a name, and its columns never change.
        if columns.is_empty() || columns.iter().any(|column| column.is_ambiguous) {
            return;
        }
        let list = columns.iter().map(format_column).collect::<Vec<_>>().join(", ");
        let is_word =
            |index: &usize, word: &str| self.tokens[*index].kind == TokenKind::Word(word.into());
        let keyword_index = (0..index).rev().find(|index| !is_word(index, "only"));
        if let Some(keyword_index) = keyword_index.filter(|index| is_word(index, "table")) {
            return self.replace_token(keyword_index, format!("SELECT {list} FROM"));
        }
        let qualifier_length = self.tokens[index..]
            .iter()
            .take_while(|token| token.kind != TokenKind::Operator("*"))
            .count();
        (index..index + qualifier_length)
            .for_each(|index| self.replace_token(index, String::new()));
        self.replace_token(index + qualifier_length, list);
    }

    fn apply_edits(self) -> String {
        let (mut output, mut copied_length) = (String::new(), 0);
        for (index, token) in self.tokens.iter().enumerate() {
            output += &self.text[copied_length..token.start];
            copied_length = token.end;
            let original = &self.text[token.start..token.end];
            let replacement = self.edits.get(&index).map_or(original, String::as_str);
            // `SELECT*FROM t` needs spaces around the list.
            let is_word_character =
                |character: char| character.is_alphanumeric() || "_\"".contains(character);
            let is_list = original == "*" && replacement != original;
            if is_list && output.ends_with(is_word_character) {
                output.push(' ');
            }
            output += replacement;
            if is_list && self.text[token.end..].starts_with(is_word_character) {
                output.push(' ');
            }
            output.extend(
                self.conditions
                    .iter()
                    .filter(|(end, _)| *end == index)
                    .map(|(_, text)| text.as_str()),
            );
        }
        output
    }
}
