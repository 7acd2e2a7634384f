//! Finds the text for `EXECUTE` that celldb cannot run, as far as a function's constants show it.

use std::collections::BTreeSet;

use celldb_sql_parser::lexer::{Lexer, Token, TokenKind};
use celldb_sql_types::{Type, list_functions, quote_identifier};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

const USER_NAMES: &str = "SELECT relname::text FROM pg_catalog.pg_class
    UNION ALL SELECT proname::text FROM pg_catalog.pg_proc";
const CLAUSES_OF_EXECUTE: &[&str] = &["into", "using", "loop"];
/// The target of an assignment follows one of these, unless it is the first word after a semicolon.
const WORDS_BEFORE_TARGET: &[&str] =
    &["begin", "declare", "else", "into", "loop", "strict", "then"];
/// In `INSERT INTO area(id)` and the like, the name is that of a table or an alias.
const WORDS_BEFORE_TABLE: &[&str] = &["copy", "exists", "into", "references", "table", "with"];

/// Returns the first refusal among the statements that `body` builds. `is_in_transaction` says whether
/// `target` needs a savepoint to survive an error.
pub async fn find_refusal(
    target: &Client,
    body: &str,
    is_in_transaction: bool,
) -> anyhow::Result<Option<String>> {
    let tokens = Vec::from_iter(Lexer::new(body).flatten());
    if !tokens.iter().any(|token| is_word(token, "execute")) {
        return Ok(None);
    }
    let mut names = list_called_names(&tokens);
    for row in target.query(USER_NAMES, &[]).await? {
        names.remove(row.try_get::<_, &str>(0)?);
    }
    // Keywords and types also precede parentheses, as in `= ANY($1)` and `timestamptz(3)`.
    names.retain(|name| quote_identifier(name) == *name && Type::from_name(name).is_none());
    names.retain(|name| list_functions().iter().all(|function| function.name != name));
    // A function that celldb refuses by name gives 0A000 whatever its arguments are.
    let calls = names.iter().map(|name| format!("SELECT pg_catalog.{name}()"));
    for statement in list_constant_statements(&tokens).into_iter().chain(calls) {
        let (save, undo) = match is_in_transaction {
            true => ("SAVEPOINT probe", "ROLLBACK TO probe; RELEASE probe"),
            false => ("", ""),
        };
        target.batch_execute(save).await?;
        let error = target.prepare(&statement).await.err();
        target.batch_execute(undo).await?;
        // Other errors may come from the types of parameters, or from tables that exist only later.
        if let Some(error) = error.as_ref().and_then(|error| error.as_db_error())
            && *error.code() == SqlState::FEATURE_NOT_SUPPORTED
        {
            return Ok(Some(format!("in the text for EXECUTE, {}", error.message())));
        }
    }
    Ok(None)
}

fn is_word(token: &Token, expected: &str) -> bool {
    matches!(&token.kind, TokenKind::Word(word) if word == expected)
}

fn is_any_word(token: &Token, expected: &[&str]) -> bool {
    expected.iter().any(|word| is_word(token, word))
}

/// Returns each statement of the strings that are the whole argument of an `EXECUTE`.
fn list_constant_statements(tokens: &[Token]) -> Vec<String> {
    let mut statements = Vec::new();
    for [keyword, argument, next] in tokens.array_windows() {
        let is_complete =
            next.kind == TokenKind::Punctuation(";") || is_any_word(next, CLAUSES_OF_EXECUTE);
        if let TokenKind::String(text) = &argument.kind
            && is_word(keyword, "execute")
            && is_complete
        {
            let tokens = Vec::from_iter(Lexer::new(text).flatten());
            for part in tokens.split(|token| token.kind == TokenKind::Punctuation(";")) {
                let range = part.first().zip(part.last());
                statements
                    .extend(range.map(|(first, last)| text[first.start..last.end].to_owned()));
            }
        }
    }
    statements
}

/// Returns the tokens of each argument of an `EXECUTE`, and of the assignments to the variables that
/// those use.
fn list_command_tokens<'a>(tokens: &'a [Token<'a>]) -> Vec<&'a Token<'a>> {
    let mut statements =
        Vec::from_iter(tokens.split(|token| token.kind == TokenKind::Punctuation(";")));
    let mut found = Vec::new();
    statements.retain(|statement| {
        let Some(index) = statement.iter().position(|token| is_word(token, "execute")) else {
            return true;
        };
        let argument = statement[index + 1..].iter();
        found.extend(argument.take_while(|token| !is_any_word(token, CLAUSES_OF_EXECUTE)));
        false
    });
    let mut index = 0;
    while let Some(&variable) = found.get(index) {
        index += 1;
        let is_assignment = |statement: &mut &[Token]| {
            let later_targets = statement.array_windows().filter_map(|[previous, token]| {
                is_any_word(previous, WORDS_BEFORE_TARGET).then_some(token)
            });
            statement
                .first()
                .into_iter()
                .chain(later_targets)
                .any(|token| token.kind == variable.kind)
        };
        if matches!(&variable.kind, TokenKind::Word(word) if quote_identifier(word) == *word) {
            found.extend(statements.extract_if(.., is_assignment).flatten());
        }
    }
    found
}

/// Returns the names that directly precede a parenthesis in the text for an `EXECUTE`.
fn list_called_names(tokens: &[Token]) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for token in list_command_tokens(tokens) {
        let TokenKind::String(text) = &token.kind else { continue };
        let parts = Vec::from_iter(Lexer::new(text).flatten());
        for (index, [name, next]) in parts.array_windows().enumerate() {
            if let (TokenKind::Word(word), TokenKind::Punctuation("(")) = (&name.kind, &next.kind)
                && name.end == next.start
                && !parts[..index].last().is_some_and(|word| is_any_word(word, WORDS_BEFORE_TABLE))
            {
                names.insert(word.to_string());
            }
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_calls_only_in_text_that_reaches_execute() {
        let body = "DECLARE prefix text := 'SELECT a(1)'; command text; BEGIN
            INSERT INTO notes VALUES ('x(s)'); RAISE NOTICE 'x(s) of %', command;
            IF true THEN command := prefix || ', b(2)'; END IF; SELECT 'c(3)' INTO STRICT suffix;
            EXECUTE 'INSERT INTO x(id) ' || command || suffix || 'd($1)' USING 'x(s)'; END";
        let names = list_called_names(&Vec::from_iter(Lexer::new(body).flatten()));
        assert_eq!(Vec::from_iter(names), ["a", "b", "c", "d"]);
    }
}
