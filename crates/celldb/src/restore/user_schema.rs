//! Keeps the meaning of `"$user"` in the search paths of a database that gets another name, and with
//! it another owner.

use celldb_config::RegionConfig;
use celldb_sql_types::quote_literal;
use tokio_postgres::Client;

use crate::definition_text::UserAlias;
use crate::sql_client::connect_to_database;
use crate::stored_settings::{
    DEFAULT_SEARCH_PATH, USER_SCHEMA_SETTING, format_alias_expansion, try_store_user_schema,
};

const PREPARE_SESSION: &str = "SET check_function_bodies = off; SET search_path = pg_catalog";
const HAS_SCHEMAS: &str =
    "SELECT bool_or(nspname::text = $1), bool_or(nspname::text = $2) FROM pg_namespace";
const HAS_USER_SCHEMA: &str = "
    SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname::text IN ($1, $2, $1 || '_readonly', $2 || '_readonly'))";
const LIST_FUNCTIONS: &str = "
    SELECT pg_get_functiondef(p.oid) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE strpos(proconfig::text, '$user') > 0 AND nspname !~ '^pg_'
        AND (NOT prosecdef OR pg_get_userbyid(proowner) = session_user)";
/// Returns the new and the old name of each renamed role, and its stored search path. A role that had
/// the copy's name has its OID as a suffix.
const LIST_RENAMED_ROLES: &str = "
    SELECT rolname::text, old_name, (
        SELECT substr(assignment, strpos(assignment, '=') + 1)
        FROM pg_db_role_setting, unnest(setconfig) assignment
        WHERE setrole IN (0, r.oid) AND starts_with(assignment, 'search_path=')
        ORDER BY setrole DESC LIMIT 1)
    FROM pg_roles r, (VALUES (''), ('_readonly')) AS users (suffix), LATERAL (VALUES
        ($2::text || suffix, $1::text || suffix), (left($2 || suffix, 40) || '_' || r.oid, $2 || suffix)
    ) AS names (new_name, old_name)
    WHERE rolname::text = new_name";

/// Makes the alias stand for the schemas that it named before the database at `url` was renamed from
/// `source_name` to `name`.
pub async fn replace_user_alias(
    config: &RegionConfig,
    url: &str,
    source_name: &str,
    name: &str,
) -> anyhow::Result<()> {
    if source_name == name {
        return Ok(());
    }
    let client = connect_to_database(config, url).await?;
    client.batch_execute(PREPARE_SESSION).await?;
    let row = client.query_one(HAS_SCHEMAS, &[&source_name, &name]).await?;
    let has_setting = store_user_schema(&client, source_name, name).await?;
    if let Some(alias) = UserAlias::for_new_owner(source_name, row.get(0), row.get(1))
        && !has_setting
    {
        for row in client.query(LIST_FUNCTIONS, &[]).await? {
            client.batch_execute(&alias.expand_in_function(row.get(0))).await?;
        }
    }
    for row in client.query(LIST_RENAMED_ROLES, &[&source_name, &name]).await? {
        if has_setting && [name, &format!("{name}_readonly")].contains(&row.get(0)) {
            continue;
        }
        let role_name = format!("{}::text", quote_literal(row.get(0)));
        let path = row.get::<_, Option<&str>>(2).unwrap_or(DEFAULT_SEARCH_PATH);
        client
            .batch_execute(&format_alias_expansion(&role_name, row.get(1), path, "false"))
            .await?;
    }
    Ok(())
}

/// Returns whether [`USER_SCHEMA_SETTING`] keeps the schemas of the owner and the read-only user. A cell
/// refuses it until its upgrade is finished, and their stored paths must then name those schemas.
async fn store_user_schema(client: &Client, source_name: &str, name: &str) -> anyhow::Result<bool> {
    let query = "SELECT current_setting($1, true) IS NOT NULL";
    if client.query_one(query, &[&USER_SCHEMA_SETTING]).await?.get(0) {
        return Ok(true);
    }
    if !client.query_one(HAS_USER_SCHEMA, &[&source_name, &name]).await?.get::<_, bool>(0) {
        return Ok(false);
    }
    try_store_user_schema(client, source_name).await
}
