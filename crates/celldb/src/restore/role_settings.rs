//! Keeps the meaning of the stored settings that name a role, in a database that gets another name.

use celldb_config::RegionConfig;

use crate::sql_client::connect_to_database;

/// `$1` and `$2` are the old and the new name of the database. Its owner and its read-only user follow
/// that name, and a role that would have the name of either has its OID as a suffix.
const LIST_STATEMENTS: &str = "
    WITH renamed_roles AS (
        SELECT old_name, new_name
        FROM pg_roles r, (VALUES (''), ('_readonly')) AS users (suffix), LATERAL (VALUES
            ($1::text || suffix, $2::text || suffix),
            ($2 || suffix, left($2 || suffix, 40) || '_' || r.oid),
            (left($1 || suffix, 40) || '_' || r.oid, $1 || suffix)
        ) AS names (old_name, new_name)
        WHERE rolname::text = new_name
    ), assignments (target, assignment) AS (
        SELECT CASE setrole WHEN 0 THEN format('DATABASE %I', current_database())
            ELSE format('ROLE %I', pg_get_userbyid(setrole)) END, unnest(setconfig)
        FROM pg_db_role_setting
        UNION ALL SELECT 'ROUTINE ' || oid::regprocedure::text, unnest(proconfig) FROM pg_proc
        WHERE pronamespace IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_')
    )
    SELECT format('ALTER %s SET %s = %L', target, name, new_name)
    FROM assignments, renamed_roles, (VALUES ('role'), ('session_authorization')) AS settings (name)
    WHERE assignment = name || '=' || old_name";

/// Gives each such setting of the database at `url` the name that its role has there.
pub async fn rename_selected_roles(
    config: &RegionConfig,
    url: &str,
    source_name: &str,
    name: &str,
) -> anyhow::Result<()> {
    if source_name == name {
        return Ok(());
    }
    let client = connect_to_database(config, url).await?;
    client.batch_execute("SET search_path = pg_catalog").await?;
    for row in client.query(LIST_STATEMENTS, &[&source_name, &name]).await? {
        client.batch_execute(row.get(0)).await?;
    }
    Ok(())
}
