//! The statements that give the database that loads a dump the settings of the exported one.

use std::collections::BTreeMap;

use celldb_sql_types::quote_literal;
use tokio_postgres::Client;

use super::{generate_statements, queries};
use crate::definition_text::expand_user_in_path;

const CASE_MAPPING_SETTING: &str = "celldb.case_mapping";
const TRANSACTION_ID_SETTING: &str = "celldb.transaction_id_offset";

/// The defaults that PostgreSQL may not share.
const DEFAULTS: [(&str, &str); 2] =
    [("default_transaction_isolation", "serializable"), ("timezone", "UTC")];
const DEFAULT_SEARCH_PATH: &str = "\"$user\", public";

/// PostgreSQL fixes the case mapping when it creates a database, so there it can only be checked.
const REQUIRE_UNICODE: &str = "DO $$ BEGIN
    IF version() LIKE '%celldb%' THEN
        EXECUTE format('ALTER DATABASE %I SET celldb.case_mapping = unicode', current_database());
    ELSIF lower('É') <> 'é' THEN
        RAISE 'this dump needs a database with LC_CTYPE ''C.UTF-8''';
    END IF;
END $$";

pub struct Settings {
    /// What `"$user"` stands for, if the role that loads the dump could change its meaning.
    pub user_schema: Option<String>,
    /// The settings under which checks are evaluated, for the transaction that loads the dump.
    pub load_settings: Vec<String>,
    pub before_schema: Vec<String>,
    /// These also change the loading transaction, so they come last.
    pub after_schema: Vec<String>,
    transaction_id_offset: Option<String>,
}

pub async fn read_settings(client: &Client) -> anyhow::Result<Settings> {
    let query = "SELECT unnest(setconfig) FROM pg_db_role_setting";
    let assignments = generate_statements(client, &[query]).await?;
    let stored_values = assignments.iter().filter_map(|assignment| assignment.split_once('='));
    let mut values: BTreeMap<_, _> = (DEFAULTS.into_iter().chain(stored_values))
        .map(|(name, value)| (name.to_ascii_lowercase(), value.to_owned()))
        .collect();
    // Earlier releases stored these, but they have never had an effect.
    values.retain(|name, _| !name.starts_with("plpgsql."));

    let user_schema = generate_statements(client, &[queries::USER_SCHEMA]).await?.pop();
    let mut path = values.get("search_path").map_or(DEFAULT_SEARCH_PATH, String::as_str).to_owned();
    if let Some(user) = &user_schema {
        path = expand_user_in_path(&path, user);
        values.insert("search_path".to_owned(), path.clone());
    }
    let is_unicode = values.remove(CASE_MAPPING_SETTING).is_some_and(|value| value == "unicode");
    let transaction_id_offset = values.remove(TRANSACTION_ID_SETTING);

    // The dump qualifies the user's objects, so only the bodies of functions need `path`.
    let path = if path.trim().is_empty() { "\"\"" } else { &path };
    let load_settings = (values.iter())
        .filter(|(name, _)| name.contains('.') || ["intervalstyle", "timezone"].contains(&&***name))
        .map(|(name, value)| format_local_assignment(name, value))
        .chain([format_local_assignment("search_path", &format!("pg_catalog, {path}"))]);
    Ok(Settings {
        user_schema,
        load_settings: load_settings.collect(),
        before_schema: is_unicode.then(|| REQUIRE_UNICODE.to_owned()).into_iter().collect(),
        after_schema: values.iter().map(|(name, value)| format_assignment(name, value)).collect(),
        transaction_id_offset,
    })
}

impl Settings {
    /// Makes `txid_current` of a celldb copy continue after `last_id`, or keeps the stored offset.
    pub fn continue_transaction_ids(&mut self, last_id: Option<String>) {
        self.before_schema.extend(last_id.or(self.transaction_id_offset.take()).map(|offset| {
            let command = format!("ALTER DATABASE %I SET {TRANSACTION_ID_SETTING} = %L");
            let (command, offset) = (quote_literal(&command), quote_literal(&offset));
            let body = format!(
                "BEGIN IF version() LIKE '%celldb%' THEN \
                 EXECUTE format({command}, current_database(), greatest({offset}, \
                 current_setting('{TRANSACTION_ID_SETTING}', true)::bigint)); END IF; END"
            );
            format!("DO {}", quote_literal(&body))
        }));
    }
}

/// Unlike `SET`, `set_config` takes a list in the form in which it is stored.
fn format_local_assignment(name: &str, value: &str) -> String {
    format!("SELECT pg_catalog.set_config({}, {}, true)", quote_literal(name), quote_literal(value))
}

fn format_assignment(name: &str, value: &str) -> String {
    let body = format!(
        "BEGIN EXECUTE pg_catalog.format('ALTER DATABASE %I SET %I FROM CURRENT', \
         pg_catalog.current_database(), {}); END",
        quote_literal(name)
    );
    format!("{};\nDO {}", format_local_assignment(name, value), quote_literal(&body))
}
