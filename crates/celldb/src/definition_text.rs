//! Searches and edits of the statements of a dump, for imports and exports.

use std::collections::HashSet;

use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_types::{quote_identifier, quote_literal};

pub const ROLE_WORDS: &[&str] = &["current_role", "current_user", "session_user", "user"];
pub const DATABASE_WORDS: &[&str] = &["current_catalog", "current_database"];

const USER_ALIAS: &str = "$user";

/// Returns the keywords and identifiers of `statement`, with those of a function's body and of the
/// strings in it, which `EXECUTE` may run. `user` is listed only where it is the keyword.
pub fn list_words(statement: &str) -> HashSet<String> {
    let mut words = HashSet::new();
    collect_words(statement, 0, &mut words);
    words
}

/// `depth` is the number of string literals around `text`.
fn collect_words(text: &str, depth: usize, words: &mut HashSet<String>) {
    let mut previous = "";
    for token in Lexer::new(text).flatten() {
        let may_be_keyword = depth < 2 && previous != ".";
        match token.kind {
            TokenKind::Word(word) if word != "user" || may_be_keyword => {
                words.insert(word.into_owned());
            }
            TokenKind::QuotedIdentifier(name) if name != "user" => {
                words.insert(name.into_owned());
            }
            TokenKind::String(content) if depth == 1 || depth == 0 && previous == "AS" => {
                collect_words(&content, depth + 1, words);
            }
            _ => {}
        }
        previous = &text[token.start..token.end];
    }
}

pub fn has_any_word(statement: &str, expected_words: &[&str]) -> bool {
    let words = list_words(statement);
    expected_words.iter().any(|&word| words.contains(word))
}

/// What replaces `"$user"` in a search path of a copy, whose owner has another name than the source's,
/// where no setting can tell the server that name.
pub struct UserAlias {
    /// The name of the source's owner.
    pub schema: String,
    /// The alias stays before `schema`, so that other roles still find their own schemas.
    pub is_kept: bool,
}

impl UserAlias {
    /// Returns `None` if neither the owner's `old_name` nor its new name is a schema.
    pub fn for_new_owner(
        old_name: &str,
        has_old_schema: bool,
        has_new_schema: bool,
    ) -> Option<Self> {
        (has_old_schema || has_new_schema)
            .then(|| Self { schema: old_name.to_owned(), is_kept: !has_new_schema })
    }

    fn format_replacement(&self, alias: &str, schema: &str) -> String {
        if self.is_kept { format!("{alias}, {schema}") } else { schema.to_owned() }
    }

    /// `path` is a value of `search_path`.
    pub fn expand_in_path(&self, path: &str) -> String {
        let expand = |schema: &str| match schema.trim() {
            alias if alias.trim_matches('"') == USER_ALIAS => schema
                .replace(alias, &self.format_replacement(alias, &quote_identifier(&self.schema))),
            _ => schema.to_owned(),
        };
        split_path(path).map(expand).collect::<Vec<_>>().join(",")
    }

    /// Changes the clause `SET search_path TO` of `CREATE FUNCTION`.
    pub fn expand_in_function(&self, statement: &str) -> String {
        let tokens: Vec<_> = Lexer::new(statement).flatten().collect();
        let clause_index = tokens
            .windows(3)
            .position(|clause| &statement[clause[0].start..clause[2].end] == "SET search_path TO");
        let schemas = clause_index.map_or(&[][..], |index| &tokens[index + 3..]).iter();
        let (mut text, mut offset) = (String::new(), 0);
        for token in schemas.take_while(|token| !matches!(token.kind, TokenKind::Word(_))) {
            if token.kind == TokenKind::String(USER_ALIAS.into()) {
                let alias = &statement[token.start..token.end];
                text += &statement[offset..token.start];
                text += &self.format_replacement(alias, &quote_literal(&self.schema));
                offset = token.end;
            }
        }
        text + &statement[offset..]
    }
}

fn split_path(path: &str) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    path.split(move |character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    })
}

/// Returns a value of `search_path` as the list of literals that `SET` takes.
pub fn format_path_as_list(path: &str) -> String {
    let unquote = |name: &str| match name.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'))
    {
        Some(content) => content.replace("\"\"", "\""),
        None => name.to_ascii_lowercase(),
    };
    Vec::from_iter(split_path(path).map(|name| quote_literal(&unquote(name.trim())))).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_role_only_where_it_is_read() {
        for (statement, expected) in [
            ("CREATE TABLE t (owner name DEFAULT USER)", true),
            ("CREATE FUNCTION f() AS $$ BEGIN EXECUTE 'SELECT current_user'; END $$", true),
            ("CREATE TABLE public.\"user\" (kind text DEFAULT 'user')", false),
            ("CREATE FUNCTION f() AS $$ BEGIN RAISE 'no user %', NEW.user; END $$", false),
            ("COMMENT ON TABLE t IS 'By current_user'", false),
        ] {
            assert_eq!(has_any_word(statement, ROLE_WORDS), expected, "{statement}");
        }
    }

    #[test]
    fn expands_only_the_alias() {
        let create_alias = |schema: &str| UserAlias { schema: schema.to_owned(), is_kept: false };
        let path = create_alias("A b").expand_in_path("\"$user\", \"a,$user,b\",$user");
        assert_eq!(path, "\"A b\", \"a,$user,b\",\"A b\"");
        let function =
            create_alias("b").expand_in_function("SET search_path TO 'a', '$user' AS '$user'");
        assert_eq!(function, "SET search_path TO 'a', 'b' AS '$user'");
    }
}
