//! Makes the checks of a dump load, although rows can stop passing a check that reads the clock, a
//! setting or a table, or whose function has been replaced.

use std::collections::{BTreeMap, HashMap};

use celldb_sql_types::quote_literal;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Oid;

use super::definitions::Definition;
use super::{queries, query_catalog};
use crate::access_statements::quote_with_dollars;
use crate::definition_text::{DATABASE_WORDS, ROLE_WORDS, has_any_word, list_words};

#[rustfmt::skip]
const CLOCK_WORDS: &[&str] = &[
    "age", "clock_timestamp", "current_date", "current_time", "current_timestamp", "localtime",
    "localtimestamp", "now", "statement_timestamp", "transaction_timestamp",
];

/// The classes of the errors that say nothing about a row.
const SERVER_ERROR_CLASSES: [&str; 6] = ["08", "40", "53", "57", "58", "XX"];

/// A validated check. That of a domain can apply to several tables.
struct Check {
    name: String,
    /// Each query has a row if its table violates the check.
    searches: Vec<String>,
    /// Its result may be another when the dump is loaded.
    is_unstable: bool,
}

/// Adds a violated check as `NOT VALID`, so that it loads and still checks new rows. `load_settings`
/// are the statements that set up the session which loads the dump.
pub async fn adapt_checks(
    client: &Client,
    load_settings: &str,
    members: impl Iterator<Item = &mut Definition>,
) -> anyhow::Result<()> {
    let mut checks = HashMap::<Oid, Check>::new();
    let mut conditions_by_table = BTreeMap::<String, Vec<(Oid, String)>>::new();
    for row in query_catalog(client, queries::CHECK_CONDITIONS).await? {
        let (oid, source, condition): (Oid, String, String) =
            (row.try_get(0)?, row.try_get(2)?, row.try_get(3)?);
        // The export's session has every privilege, so it runs no code that a role may have written,
        // and no function that acts on sessions or settings.
        let is_untrusted =
            row.try_get(4)? || list_words(&condition).iter().any(|word| is_session_function(word));
        let is_unstable = is_untrusted
            || has_any_word(&condition, &[CLOCK_WORDS, ROLE_WORDS, DATABASE_WORDS].concat());
        let check = Check { name: row.try_get(1)?, searches: Vec::new(), is_unstable };
        checks.entry(oid).or_insert(check).searches.push(format_search(&source, &condition));
        if !is_untrusted {
            conditions_by_table.entry(source).or_default().push((oid, condition));
        }
    }

    client.batch_execute("SAVEPOINT search").await?;
    let mut violated_oids = Vec::new();
    for (source, conditions) in &conditions_by_table {
        let texts: Vec<_> = conditions.iter().map(|(_, text)| format!("({text})")).collect();
        if find_violation(client, load_settings, source, &texts.join(" AND ")).await? != Some(false)
        {
            for (oid, condition) in conditions {
                match find_violation(client, load_settings, source, condition).await? {
                    Some(true) => violated_oids.push(*oid),
                    Some(false) => {}
                    None => drop(checks.entry(*oid).and_modify(|check| check.is_unstable = true)),
                }
            }
        }
    }

    for member in members {
        let Some(check) = checks.get(&member.oid) else { continue };
        if violated_oids.contains(&member.oid) {
            eprintln!(
                "warning: the check {} fails on existing rows, so the dump has it as NOT VALID",
                check.name
            );
            member.statement += " NOT VALID";
        } else if check.is_unstable {
            member.statement = check.format_conditional_validation(&member.statement);
        }
    }
    Ok(())
}

/// Rows that were written under `session_replication_role = replica` can violate a validated key. The
/// load then adds it as `NOT VALID`.
pub async fn list_foreign_keys(client: &Client) -> anyhow::Result<Vec<String>> {
    let mut statements = Vec::new();
    for row in query_catalog(client, queries::FOREIGN_KEYS).await? {
        let (statement, name): (String, _) = (row.try_get(0)?, quote_literal(row.try_get(1)?));
        let body = format!(
            " BEGIN
    {statement};
EXCEPTION WHEN foreign_key_violation THEN
    {statement} NOT VALID;
    RAISE WARNING 'the foreign key % fails on existing rows', {name};
END "
        );
        let block = format!("DO {}", quote_with_dollars(&body, "key"));
        statements.push(if row.try_get(2)? { block } else { statement });
    }
    Ok(statements)
}

fn is_session_function(name: &str) -> bool {
    name.starts_with("pg_") && name != "pg_catalog" || name == "set_config"
}

fn format_search(source: &str, condition: &str) -> String {
    format!("SELECT FROM {source} WHERE NOT ({condition}) LIMIT 1")
}

/// Returns `None` if `condition` locks or writes, which the export's transaction cannot.
async fn find_violation(
    client: &Client,
    load_settings: &str,
    source: &str,
    condition: &str,
) -> anyhow::Result<Option<bool>> {
    client.batch_execute(load_settings).await?;
    let is_violated = match client.query(&format_search(source, condition), &[]).await {
        Ok(rows) => Some(!rows.is_empty()),
        // A function may reject a row by raising an error.
        Err(error) => match error.code() {
            Some(&SqlState::READ_ONLY_SQL_TRANSACTION) => None,
            Some(state) if !SERVER_ERROR_CLASSES.contains(&&state.code()[..2]) => Some(true),
            _ => return Err(error.into()),
        },
    };
    client.batch_execute("ROLLBACK TO search").await?;
    Ok(is_violated)
}

impl Check {
    /// Returns a block that runs `statement`, with `NOT VALID` if a row then violates the check.
    fn format_conditional_validation(&self, statement: &str) -> String {
        let tests: Vec<_> = self.searches.iter().map(|query| format!("EXISTS ({query})")).collect();
        let test = quote_with_dollars(&format!("SELECT {}", tests.join(" OR ")), "test");
        let (statement, name) = (quote_with_dollars(statement, "add"), quote_literal(&self.name));
        let body = format!(
            "
DECLARE is_violated boolean := true;
BEGIN
    BEGIN EXECUTE {test} INTO is_violated;
    EXCEPTION WHEN OTHERS THEN NULL; END;
    EXECUTE {statement}
        || CASE WHEN is_violated THEN ' NOT VALID' ELSE '' END;
    IF is_violated THEN RAISE WARNING 'the check % fails on existing rows', {name}; END IF;
END "
        );
        format!("DO {}", quote_with_dollars(&body, "check"))
    }
}
