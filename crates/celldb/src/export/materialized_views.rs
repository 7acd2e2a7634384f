//! Makes the load of a dump fail if row security gives a materialized view other rows than it had.
//!
//! Policies can depend on the role and the settings of the session that refreshed the view, which no
//! catalog records, and no statement stores given rows in a materialized view.

use celldb_sql_types::quote_literal;
use tokio_postgres::Client;

use crate::access_statements::quote_with_dollars;

/// The settings under which the export's session prints values.
const OUTPUT_SETTINGS: &str = "SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres; \
    SET LOCAL TimeZone = 'UTC'; SET LOCAL bytea_output = hex; SET LOCAL extra_float_digits = 1; \
    SET LOCAL search_path = pg_catalog";
const ACCEPT_SETTING: &str = "celldb_dump.accept_other_rows";

/// Returns a query for the number of rows of `view_name` and a checksum that ignores their order.
fn format_digest_query(view_name: &str) -> String {
    format!(
        "SELECT count(*) || ' rows with the checksum ' || coalesce(sum(((get_byte(hash, 0)::bigint * 256 \
         + get_byte(hash, 1)) * 256 + get_byte(hash, 2)) * 256 + get_byte(hash, 3)), 0) \
         FROM (SELECT decode(md5(ROW(copied.*)::text), 'hex') AS hash FROM {view_name} copied OFFSET 0) hashes"
    )
}

/// Returns the statements that compare the refreshed views `view_names` with the exported ones.
pub async fn list_row_checks(
    client: &Client,
    view_names: &[String],
) -> anyhow::Result<Vec<String>> {
    let mut statements = Vec::from_iter(view_names.first().map(|_| OUTPUT_SETTINGS.to_owned()));
    for name in view_names {
        eprintln!(
            "warning: row security applies to the materialized view {name}, so the load fails \
             unless its refresh gives the present rows"
        );
        let query = format_digest_query(name);
        let expected: String = client.query_one(&query, &[]).await?.try_get(0)?;
        let body = format!(
            " DECLARE actual text := ({query}); BEGIN
    IF actual <> '{expected}' AND current_setting('{ACCEPT_SETTING}', true) IS DISTINCT FROM 'on' THEN
        RAISE EXCEPTION 'the materialized view % has % in place of {expected}; it was outdated, or row security depends on the role or the settings of its refresh',
            {}, actual
            USING HINT = 'Put the settings that its policies read into PGOPTIONS, or -c {ACCEPT_SETTING}=on.';
    END IF;
END ",
            quote_literal(name)
        );
        statements.push(format!("DO {}", quote_with_dollars(&body, "rows")));
    }
    Ok(statements)
}
