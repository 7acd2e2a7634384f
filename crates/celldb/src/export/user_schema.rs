//! Keeps the meaning of `"$user"` for the role that loads a dump, which may have another name than the
//! exported database's owner.
//!
//! celldb has a setting for that. Elsewhere the dump writes the owner's schema into the search paths,
//! where other roles search it too, so the load fails if that could give them another object.

use celldb_sql_types::quote_literal;
use tokio_postgres::Client;

use super::queries;
use crate::access_statements::quote_with_dollars;
use crate::definition_text::UserAlias;
use crate::stored_settings::{
    READS_USER_SCHEMA, USER_SCHEMA_SETTING, format_block, format_command,
};

/// A setting of the load's transaction.
const FLAG_NAME: &str = "celldb_dump.has_user_schema";

/// Returns an expression for whether the load has stored [`USER_SCHEMA_SETTING`].
pub fn format_setting_test() -> String {
    format!("pg_catalog.current_setting('{FLAG_NAME}', true) = 'on'")
}

/// Returns the `search_path` of the load. The dump qualifies the user's objects, so only the bodies of
/// functions need `owner_path`.
pub fn format_load_path(owner_path: &str) -> String {
    format!("pg_catalog, {}", if owner_path.trim().is_empty() { "\"\"" } else { owner_path })
}

/// Returns the block that follows `CREATE SCHEMA`. `owner_path` is the owner's `search_path`.
pub async fn format_setup(
    client: &Client,
    alias: &UserAlias,
    owner_path: &str,
) -> anyhow::Result<String> {
    let schema = quote_literal(&alias.schema);
    let query = format!("{} {}", queries::COMMON_TABLES, queries::SHADOWING_NAME);
    let has_schema = |names: &str| {
        format!("EXISTS (SELECT FROM pg_catalog.pg_namespace WHERE nspname::text IN ({names}))")
    };
    let format_refusal = |cause: &str| {
        let message = format!("{cause}; load this dump as a role named {}", alias.schema);
        format!("RAISE EXCEPTION USING MESSAGE = {};", quote_literal(&message))
    };
    let refusal = match client.query_opt(&query, &[&alias.schema, &owner_path]).await? {
        Some(row) => format_refusal(&format!(
            "\"$user\" would let other roles than the owner find {}",
            row.try_get::<_, &str>(0)?
        )),
        None if alias.is_kept => format!(
            "IF {} THEN {} END IF;",
            has_schema("session_user::text"),
            format_refusal(
                "\"$user\" would stand for the schema with the name of the loading role"
            )
        ),
        None => String::new(),
    };
    // The load has begun with the expanded path, which the functions of other roles would search too.
    let load_path = quote_literal(&format_load_path(owner_path));
    let restore_alias = format!("PERFORM pg_catalog.set_config('search_path', {load_path}, true);");
    Ok(format_block(&format!(
        "
    IF session_user::text = {schema} THEN {restore_alias} RETURN; END IF;
    IF {READS_USER_SCHEMA} AND session_user = pg_catalog.current_database()
        AND {} THEN
        BEGIN
            {}
            PERFORM pg_catalog.set_config('{FLAG_NAME}', 'on', true);
            {restore_alias} RETURN;
        EXCEPTION WHEN feature_not_supported THEN NULL; END;
    END IF;
    {refusal}\n",
        has_schema(&format!(
            "{schema}, {schema} || '_readonly', session_user::text, session_user::text || '_readonly'"
        )),
        format_command(None, USER_SCHEMA_SETTING, &alias.schema),
    )))
}

/// If `statement` creates a function with `"$user"` in its path, appends a block that expands the alias.
pub fn append_alias_expansion(statement: &mut String, alias: &UserAlias) {
    let expanded = alias.expand_in_function(statement);
    if expanded != *statement {
        let (test, expanded) = (format_setting_test(), quote_with_dollars(&expanded, "expanded"));
        let block =
            format_block(&format!("IF ({test}) IS NOT TRUE THEN EXECUTE {expanded}; END IF;"));
        *statement += &format!(";\n\n{block}");
    }
}
