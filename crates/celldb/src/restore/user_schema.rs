//! Keeps the meaning of `"$user"` in the search paths of a database that gets another name, and with
//! it another owner.

use celldb_config::RegionConfig;

use crate::definition_text::{expand_user_in_function, expand_user_in_path};
use crate::sql_client::connect_to_database;

/// Overrides the database's settings.
const PREPARE_SESSION: &str = "SET statement_timeout = 0; SET lock_timeout = 0;
    SET idle_in_transaction_session_timeout = 0; SET default_transaction_read_only = off;
    SET check_function_bodies = off; SET search_path = pg_catalog";
const HAS_USER_SCHEMA: &str =
    "SELECT count(*) > 0 FROM pg_namespace WHERE nspname::text IN ($1, $2)";
const LIST_FUNCTIONS: &str = "
    SELECT pg_get_functiondef(p.oid) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE strpos(proconfig::text, '$user') > 0 AND nspname !~ '^pg_'";
const STORE_DEFAULT_PATH: &str = "DO $$ BEGIN
    EXECUTE format('ALTER DATABASE %I SET search_path FROM CURRENT', current_database()); END $$";

/// Replaces the alias by `source_name` in the database `name` at `url`, if either is a schema.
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
    let default_path: String = client.query_one("SHOW search_path", &[]).await?.get(0);
    client.batch_execute(PREPARE_SESSION).await?;
    if !client.query_one(HAS_USER_SCHEMA, &[&source_name, &name]).await?.get::<_, bool>(0) {
        return Ok(());
    }
    for row in client.query(LIST_FUNCTIONS, &[]).await? {
        client.batch_execute(&expand_user_in_function(row.get(0), source_name)).await?;
    }
    let path = expand_user_in_path(&default_path, source_name);
    if path != default_path {
        client.execute("SELECT set_config('search_path', $1, false)", &[&path]).await?;
        client.batch_execute(STORE_DEFAULT_PATH).await?;
    }
    Ok(())
}
