//! Finds the text for `EXECUTE` that celldb cannot run, as far as a function's constants show it.

use std::collections::BTreeSet;

use celldb_sql_parser::lexer::{Lexer, Token, TokenKind};
use celldb_sql_types::{list_functions, quote_identifier};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

const USER_NAMES: &str = "SELECT relname::text FROM pg_catalog.pg_class
    UNION ALL SELECT proname::text FROM pg_catalog.pg_proc";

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
    names.retain(|name| list_functions().iter().all(|function| function.name != name));
    // A function that celldb refuses by name gives 0A000 whatever its arguments are.
    let calls = names.iter().map(|name| format!("SELECT pg_catalog.{}()", quote_identifier(name)));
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

/// Returns each statement of the strings that are the whole argument of an `EXECUTE`.
fn list_constant_statements(tokens: &[Token]) -> Vec<String> {
    let mut statements = Vec::new();
    for [keyword, argument, next] in tokens.array_windows() {
        let is_complete = next.kind == TokenKind::Punctuation(";")
            || ["into", "using", "loop"].iter().any(|word| is_word(next, word));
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

/// Returns the names that directly precede a parenthesis in a string, apart from messages.
fn list_called_names(tokens: &[Token]) -> BTreeSet<String> {
    let statements = tokens.split(|token| token.kind == TokenKind::Punctuation(";"));
    let tokens =
        statements.flat_map(|part| part.iter().take_while(|token| !is_word(token, "raise")));
    let mut names = BTreeSet::new();
    for token in tokens {
        let TokenKind::String(text) = &token.kind else { continue };
        for [name, next] in Vec::from_iter(Lexer::new(text).flatten()).array_windows() {
            if let (TokenKind::Word(word), TokenKind::Punctuation("(")) = (&name.kind, &next.kind)
                && name.end == next.start
            {
                names.insert(word.to_string());
            }
        }
    }
    names
}
