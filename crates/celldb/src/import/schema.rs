//! The statements of a section of a dump.

use anyhow::{Context, anyhow};
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlError, SqlResult};
use tokio_postgres::Client;

use crate::progress::ProgressReporter;

pub struct Script {
    statements: Vec<String>,
    /// The clauses that have been removed from `statements`.
    pub collations: Vec<CollateClause>,
}

pub struct CollateClause {
    pub collation: String,
    /// The first line of the statement, and the line of the clause.
    pub location: String,
}

impl Script {
    /// Refuses unsupported syntax, so that most refusals precede the copying of rows.
    pub fn parse(dump: &str) -> anyhow::Result<Self> {
        let dump = remove_restrict_commands(dump);
        let (text, collations) =
            remove_collations(&dump).map_err(|error| locate_error(&error, &dump))?;
        let statements = parse_statements(&text).map_err(|error| locate_error(&error, &text))?;
        let statements = statements.iter().map(|parsed| parsed.text.to_owned()).collect();
        Ok(Self { statements, collations })
    }

    pub async fn run_statements(&self, target: &Client) -> anyhow::Result<()> {
        let (mut progress, count) = (ProgressReporter::new(), self.statements.len());
        for (number, statement) in (1..).zip(&self.statements) {
            progress
                .report(format_args!("statement {number} of {count}: {}", get_line(statement, 0)));
            target
                .batch_execute(statement)
                .await
                .with_context(|| format!("cannot run {statement}"))?;
        }
        Ok(target.batch_execute("RESET search_path").await?)
    }
}

/// Removes the pair of psql commands, with a random key, that encloses a dump.
fn remove_restrict_commands(dump: &str) -> String {
    let first_command = dump.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
    match first_command.and_then(|line| line.strip_prefix("\\restrict ")) {
        Some(key) => dump
            .replace(&format!("\\restrict {key}"), "")
            .replace(&format!("\\unrestrict {key}"), ""),
        None => dump.to_owned(),
    }
}

fn remove_collations(dump: &str) -> SqlResult<(String, Vec<CollateClause>)> {
    use TokenKind::{Punctuation, QuotedIdentifier, Word};
    let tokens: Vec<_> = Lexer::new(dump).collect::<SqlResult<_>>()?;
    let (mut text, mut clauses, mut offset) = (String::new(), Vec::new(), 0);
    for statement in tokens.split(|token| token.kind == Punctuation(";")) {
        for clause in statement.windows(4) {
            let (keyword, name) = (&clause[0], &clause[3]);
            if let Word(collation) | QuotedIdentifier(collation) = &name.kind
                && &dump[keyword.start..name.start] == "COLLATE pg_catalog."
            {
                let mut lines =
                    vec![get_line(dump, statement[0].start), get_line(dump, name.start)];
                lines.dedup();
                clauses.push(CollateClause {
                    collation: collation.to_string(),
                    location: lines.join(" ... "),
                });
                text += &dump[offset..keyword.start];
                offset = name.end;
            }
        }
    }
    Ok((text + &dump[offset..], clauses))
}

/// Returns the line of `text` that contains the byte `offset`.
fn get_line(text: &str, offset: usize) -> &str {
    let start = text[..offset].rfind('\n').map_or(0, |index| index + 1);
    text[start..].lines().next().unwrap_or_default().trim()
}

fn locate_error(error: &SqlError, text: &str) -> anyhow::Error {
    let index = error.position.unwrap_or(1).saturating_sub(1) as usize;
    let offset = text.char_indices().nth(index).map_or(text.len(), |(offset, _)| offset);
    anyhow!("{}: {}", error.message, get_line(text, offset))
}
