//! The statements that store the settings of a copy's database and roles, in celldb or PostgreSQL.

use celldb_sql_types::{quote_identifier, quote_literal};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::access_statements::quote_with_dollars;
use crate::definition_text::{UserAlias, format_path_as_list};

pub const DEFAULT_SEARCH_PATH: &str = "\"$user\", public";
/// The schema that `"$user"` stands for in the paths of a celldb database's owner.
pub const USER_SCHEMA_SETTING: &str = "celldb.user_schema";
/// Whether the server reads [`USER_SCHEMA_SETTING`]. An earlier release would store and ignore it, and is
/// recognized by a setting that it lacks too.
pub const READS_USER_SCHEMA: &str = "pg_catalog.version() LIKE '%celldb%' \
    AND pg_catalog.current_setting('max_function_args', true) IS NOT NULL";
/// An expression for the name of the role that runs the statements.
pub const OWNER_NAME: &str = "session_user::text";

/// Stores a default of the current database: for the role whose name the expression `role_name`
/// gives, or else for all. `value` has the form that `SHOW` prints.
pub fn format_stored_setting(role_name: Option<&str>, name: &str, value: &str) -> String {
    format_block(&format_command(role_name, name, value))
}

/// Stores [`USER_SCHEMA_SETTING`]. Returns `false` if the cell's upgrade is not finished.
pub async fn try_store_user_schema(client: &Client, schema: &str) -> anyhow::Result<bool> {
    if !client.query_one(&format!("SELECT {READS_USER_SCHEMA}"), &[]).await?.try_get(0)? {
        return Ok(false);
    }
    match client.batch_execute(&format_stored_setting(None, USER_SCHEMA_SETTING, schema)).await {
        Err(error) if error.code() == Some(&SqlState::FEATURE_NOT_SUPPORTED) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Keeps the meaning of `"$user"` in the search path `path` of a role that was named `old_name`, and
/// whose name the expression `role_name` gives. The database's default stays, because the alias
/// stands for another schema for every other role.
/// The block does nothing if the expression `is_unneeded` is true.
pub fn format_alias_expansion(
    role_name: &str,
    old_name: &str,
    path: &str,
    is_unneeded: &str,
) -> String {
    let format_assignment = |is_kept| {
        let path = UserAlias { schema: old_name.to_owned(), is_kept }.expand_in_path(path);
        format_command(Some(role_name), "search_path", &path)
    };
    if format_assignment(true) == format_assignment(false) {
        return String::new();
    }
    let has_schema =
        |name: &str| format!("{name} IN (SELECT nspname::text FROM pg_catalog.pg_namespace)");
    let old_name = quote_literal(old_name);
    format_block(&format!(
        "IF {role_name} = {old_name} OR {is_unneeded} THEN NULL;\n    ELSIF {} THEN {}\n    ELSIF {} THEN {}\n    END IF;",
        has_schema(role_name),
        format_assignment(false),
        has_schema(&old_name),
        format_assignment(true),
    ))
}

pub fn format_command(role_name: Option<&str>, name: &str, value: &str) -> String {
    let value = match name {
        "search_path" => format_path_as_list(value),
        _ => quote_literal(value),
    };
    let assignment = quote_literal(&format!("{} = {value}", quote_identifier(name)));
    let target = match role_name {
        Some(role_name) => format!("'ALTER ROLE %I IN DATABASE %I SET %s', {role_name}"),
        None => "'ALTER DATABASE %I SET %s'".to_owned(),
    };
    format!(
        "EXECUTE pg_catalog.format({target}, pg_catalog.current_database(), {assignment}::text);"
    )
}

pub fn format_block(statement: &str) -> String {
    format!("DO {}", quote_with_dollars(&format!(" BEGIN {statement} END "), "setting"))
}
