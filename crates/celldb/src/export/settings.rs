//! The statements that give the database that loads a dump the settings of the exported one.

use std::collections::BTreeMap;

use anyhow::Context;
use celldb_sql_types::quote_literal;
use tokio_postgres::Client;

use super::{queries, query_catalog, user_schema};
use crate::access_statements::format_reader_name;
use crate::definition_text::UserAlias;
use crate::stored_settings::{
    DEFAULT_SEARCH_PATH, OWNER_NAME, USER_SCHEMA_SETTING, format_alias_expansion,
    format_stored_setting,
};

const CASE_MAPPING_SETTING: &str = "celldb.case_mapping";
const TRANSACTION_ID_SETTING: &str = "celldb.transaction_id_offset";

/// The defaults that PostgreSQL may not share.
const DEFAULTS: [(&str, &str); 2] =
    [("default_transaction_isolation", "serializable"), ("timezone", "UTC")];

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
    pub user_alias: Option<UserAlias>,
    /// It follows the creation of the schemas, if there is a `user_alias`.
    pub user_schema_setup: Option<String>,
    /// The settings under which checks are evaluated, for the transaction that loads the dump.
    pub load_settings: Vec<String>,
    pub before_schema: Vec<String>,
    /// These may name roles.
    pub after_schema: Vec<String>,
    transaction_id_offset: Option<String>,
}

type Values = BTreeMap<String, String>;

/// Returns the stored settings of the role `role_name`, or those of the database if that is empty.
async fn read_values(client: &Client, role_name: &str) -> anyhow::Result<Values> {
    let query =
        "SELECT unnest(setconfig) FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole
        WHERE CASE setrole WHEN 0 THEN '' ELSE rolname::text END = $1";
    let mut values = Values::new();
    for row in client.query(query, &[&role_name]).await? {
        let assignment = row.try_get::<_, &str>(0)?.split_once('=');
        values
            .extend(assignment.map(|(name, value)| (name.to_ascii_lowercase(), value.to_owned())));
    }
    // Earlier releases stored these, but they have never had an effect.
    values.retain(|name, _| !name.starts_with("plpgsql."));
    // The access statements have these, with the role's name in the copy.
    values.retain(|name, _| !["role", "session_authorization"].contains(&name.as_str()));
    Ok(values)
}

/// `name` is that of the database and of its owner. The access statements have other roles' settings.
pub async fn read_settings(client: &Client, name: &str) -> anyhow::Result<Settings> {
    let mut values =
        Values::from(DEFAULTS.map(|(name, value)| (name.to_owned(), value.to_owned())));
    values.extend(read_values(client, "").await?);
    let is_unicode = values.remove(CASE_MAPPING_SETTING).is_some_and(|value| value == "unicode");
    let transaction_id_offset = values.remove(TRANSACTION_ID_SETTING);
    let user_schema = values.remove(USER_SCHEMA_SETTING).unwrap_or_else(|| name.to_owned());
    let reader_name = format!("{name}_readonly");
    let (owner_values, reader_values) =
        (read_values(client, name).await?, read_values(client, &reader_name).await?);
    let get_path = |role_values: &Values| {
        let path = role_values.get("search_path").or(values.get("search_path"));
        path.map_or(DEFAULT_SEARCH_PATH, String::as_str).to_owned()
    };

    let mut after_schema = Vec::new();
    for (role_name, values) in [(None, &values), (Some(OWNER_NAME), &owner_values)] {
        let format_setting =
            |(name, value): (&String, &String)| format_stored_setting(role_name, name, value);
        after_schema.extend(values.iter().map(format_setting));
    }
    let row =
        query_catalog(client, queries::USER_SCHEMAS).await?.pop().context("expected a row")?;
    let (has_schemas, is_kept, has_reader_schema) =
        (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
    let has_setting = user_schema::format_setting_test();
    if has_schemas {
        after_schema.push(format_alias_expansion(
            OWNER_NAME,
            &user_schema,
            &get_path(&owner_values),
            &has_setting,
        ));
    }
    if has_reader_schema {
        let path = get_path(&reader_values);
        let schema = format!("{user_schema}_readonly");
        after_schema.push(format_alias_expansion(
            &format_reader_name(name),
            &schema,
            &path,
            &has_setting,
        ));
    }
    after_schema.retain(|statement| !statement.is_empty());

    let alias = UserAlias { schema: user_schema, is_kept };
    let load_path = user_schema::format_load_path(&alias.expand_in_path(&get_path(&owner_values)));
    let user_alias = has_schemas.then_some(alias);
    let user_schema_setup = match &user_alias {
        Some(alias) => {
            Some(user_schema::format_setup(client, alias, &get_path(&owner_values)).await?)
        }
        None => None,
    };
    values.extend(owner_values);
    let load_settings = (values.iter())
        .filter(|(name, _)| name.contains('.') || ["intervalstyle", "timezone"].contains(&&***name))
        .map(|(name, value)| format_local_assignment(name, value))
        .chain([format_local_assignment("search_path", &load_path)]);
    Ok(Settings {
        user_alias,
        user_schema_setup,
        load_settings: load_settings.collect(),
        before_schema: is_unicode.then(|| REQUIRE_UNICODE.to_owned()).into_iter().collect(),
        after_schema,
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
