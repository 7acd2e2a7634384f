//! The statements of a section of a dump.

use std::collections::BTreeMap;

use anyhow::anyhow;
use celldb_sql_parser::lexer::{Lexer, Token, TokenKind};
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlError, SqlResult};
use serde::Deserialize;
use tokio_postgres::Client;

use super::differences::{Difference, Obstacles, describe_list};
use super::source::Source;
use crate::access_statements::{ACCESS_STATEMENTS, AccessStatement, insert_before_refreshes};
use crate::progress::ProgressReporter;

const ENTRY_SEPARATOR: &str = "\n--\n-- Name: ";

/// The start of the statement with which `pg_dump` adds each unique index and foreign key, oldest first.
const KEYS: &str = r"SELECT prefix, is_foreign FROM (
        SELECT format(E'ALTER TABLE %s%s\n    ADD CONSTRAINT %I ',
                CASE WHEN contype <> 'f' OR relkind <> 'p' THEN 'ONLY ' END, conrelid::regclass, conname),
            contype = 'f', CASE contype WHEN 'f' THEN k.oid ELSE conindid END
        FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid WHERE contype IN ('f', 'p', 'u')
        UNION ALL
        SELECT format('CREATE UNIQUE INDEX %I ON %s ', relname, indrelid::regclass), false, oid
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisunique
    ) AS keys (prefix, is_foreign, oid) ORDER BY oid";

/// The settings of other roles than the URL's that are copied, besides those with a dot in their name.
#[rustfmt::skip]
const ROLE_SETTINGS: &[&str] = &[
    "default_transaction_isolation", "default_transaction_read_only",
    "idle_in_transaction_session_timeout", "idle_session_timeout", "lock_timeout", "role",
    "row_security", "search_path", "statement_timeout", "timezone",
];

#[derive(Deserialize)]
struct Key {
    prefix: String,
    is_foreign: bool,
}

/// The groups of statements that follow the rows, in the order in which they run.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Position {
    UniqueKey(usize),
    Other,
    ForeignKey(usize),
    Comment,
}

#[derive(Default)]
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
    pub fn parse(dump: &str, obstacles: &mut Obstacles) -> anyhow::Result<Self> {
        let dump = remove_restrict_commands(dump);
        let error = match Self::parse_text(&dump) {
            Err(error) if obstacles.is_dry_run => error,
            result => return result,
        };
        // A string may contain the separator of entries, so only a dump that has failed is split.
        let (mut script, mut errors) = (Self::default(), Vec::new());
        for entry in dump.split(ENTRY_SEPARATOR) {
            match Self::parse_text(&format!("--{entry}")) {
                Ok(Self { statements, collations }) => {
                    script.statements.extend(statements);
                    script.collations.extend(collations);
                }
                Err(error) => errors.push(error),
            }
        }
        errors.extend(errors.is_empty().then_some(error));
        errors.into_iter().try_for_each(|error| obstacles.record(error)).map(|()| script)
    }

    fn parse_text(dump: &str) -> anyhow::Result<Self> {
        let (text, collations) =
            remove_collations(dump).map_err(|error| locate_error(&error, dump))?;
        let statements = parse_statements(&text).map_err(|error| locate_error(&error, &text))?;
        let statements = statements.iter().map(|parsed| parsed.text.to_owned()).collect();
        Ok(Self { statements, collations })
    }

    /// Adds the roles, owners and privileges of the source, and replaces the policies of the dump,
    /// in which the copy's owner has another name. Returns what the roles lose.
    pub async fn add_access_statements(
        &mut self,
        source: &mut Source,
    ) -> anyhow::Result<Vec<Difference>> {
        let mut rows: Vec<AccessStatement> = source.query_rows(ACCESS_STATEMENTS).await?;
        let is_unsupported = |row: &mut AccessStatement| {
            let name = row.subject.to_ascii_lowercase();
            row.kind == "setting" && !name.contains('.') && !ROLE_SETTINGS.contains(&&*name)
        };
        let settings = rows.extract_if(.., is_unsupported).map(|row| row.statement).collect();
        let members = rows.extract_if(.., |row| row.kind == "owner_membership");
        let members = members.map(|row| row.subject).collect();
        let source_name = source.run_statements("SELECT current_database()").await?;
        let roles =
            rows.iter().filter(|row| row.kind == "role").map(|row| row.subject.clone()).collect();
        self.statements.retain(|statement| !statement.starts_with("CREATE POLICY "));
        let statements = rows.iter().map(|row| row.format_statement(false, &source_name));
        insert_before_refreshes(&mut self.statements, statements);
        let notes = [
            describe_list("roles", "these are copied without their passwords", roles),
            describe_list("omitted_role_settings", "these are not copied", settings),
        ];
        let summary = "these lose their membership in the URL's role or in a superuser";
        let memberships = describe_list("owner_memberships", summary, members);
        Ok(notes.into_iter().flatten().map(Difference::into_note).chain(memberships).collect())
    }

    /// Unique indexes are checked, and the actions of foreign keys run, in the order of their
    /// creation. `pg_dump` sorts them by name.
    pub async fn restore_key_order(&mut self, source: &mut Source) -> anyhow::Result<()> {
        let keys: Vec<Key> = source.query_rows(KEYS).await?;
        let ranks: BTreeMap<_, _> = keys.iter().map(|key| key.prefix.as_str()).zip(0..).collect();
        self.statements.sort_by_cached_key(|statement| {
            // No prefix is the start of another.
            let candidate = ranks.range(..=statement.as_str()).next_back();
            match candidate.filter(|(prefix, _)| statement.starts_with(**prefix)) {
                Some((_, &rank)) if keys[rank].is_foreign => Position::ForeignKey(rank),
                Some((_, &rank)) => Position::UniqueKey(rank),
                None if statement.starts_with("COMMENT") => Position::Comment,
                None => Position::Other,
            }
        });
        Ok(())
    }

    /// Removes the statements that fill materialized views, which need the rows.
    pub fn take_refreshes(&mut self) -> Vec<String> {
        self.statements.extract_if(.., |statement| statement.starts_with("REFRESH ")).collect()
    }

    /// Returns the first line of each statement that `is_match` accepts, apart from comments.
    pub fn find_statements(&self, is_match: impl Fn(&str) -> bool) -> Vec<String> {
        let statements = self
            .statements
            .iter()
            .filter(|statement| !statement.starts_with("COMMENT") && is_match(statement));
        statements.map(|statement| get_line(statement, 0).to_owned()).collect()
    }

    /// A section of a dump empties `search_path` for the session.
    pub async fn run_statements(
        &self,
        target: &Client,
        obstacles: &mut Obstacles<'_>,
    ) -> anyhow::Result<()> {
        let (mut progress, count) = (ProgressReporter::new(), self.statements.len());
        for (number, statement) in (1..).zip(&self.statements) {
            progress
                .report(format_args!("statement {number} of {count}: {}", get_line(statement, 0)));
            if let Err(error) = target.batch_execute(statement).await {
                obstacles.record(anyhow!(error).context(format!("cannot run {statement}")))?;
            }
        }
        Ok(())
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

/// Extended statistics only tune PostgreSQL's planner.
fn is_about_statistics(statement: &[Token]) -> bool {
    let get_word = |index: usize| match statement.get(index).map(|token| &token.kind) {
        Some(TokenKind::Word(word)) => &**word,
        _ => "",
    };
    matches!(
        [0, 1, 2].map(get_word),
        ["create" | "alter", "statistics", _] | ["comment", "on", "statistics"]
    )
}

/// Also removes the statements about extended statistics.
fn remove_collations(dump: &str) -> SqlResult<(String, Vec<CollateClause>)> {
    use TokenKind::{Punctuation, QuotedIdentifier, Word};
    let tokens: Vec<_> = Lexer::new(dump).collect::<SqlResult<_>>()?;
    let (mut text, mut clauses, mut offset) = (String::new(), Vec::new(), 0);
    for statement in tokens.split(|token| token.kind == Punctuation(";")) {
        if let ([first, .., last], true) = (statement, is_about_statistics(statement)) {
            text += &dump[offset..first.start];
            offset = last.end;
            continue;
        }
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
