//! The statements that give the database that loads a dump the settings of the exported one.

use celldb_sql_types::quote_literal;
use tokio_postgres::Client;

const CASE_MAPPING_SETTING: &str = "celldb.case_mapping";

/// PostgreSQL fixes the case mapping when it creates a database, so there it can only be checked.
const REQUIRE_UNICODE: &str = "DO $$ BEGIN
    IF version() LIKE '%celldb%' THEN
        EXECUTE format('ALTER DATABASE %I SET celldb.case_mapping = unicode', current_database());
    ELSIF lower('É') <> 'é' THEN
        RAISE 'this dump needs a database with LC_CTYPE ''C.UTF-8''';
    END IF;
END $$";

#[derive(Default)]
pub struct Settings {
    pub before_schema: Vec<String>,
    /// These also change the loading transaction, so they come last.
    pub after_schema: Vec<String>,
}

pub async fn read_settings(client: &Client) -> anyhow::Result<Settings> {
    let query = "SELECT unnest(setconfig) FROM pg_db_role_setting";
    let assignments = super::generate_statements(client, &[query]).await?;
    let mut settings = Settings::default();
    for assignment in assignments.iter().filter_map(|assignment| assignment.split_once('=')) {
        match assignment {
            (CASE_MAPPING_SETTING, "unicode") => {
                settings.before_schema.push(REQUIRE_UNICODE.into())
            }
            (CASE_MAPPING_SETTING, _) => {}
            (name, value) => settings.after_schema.push(format_assignment(name, value)),
        }
    }
    Ok(settings)
}

/// Unlike `SET`, `set_config` takes a list in the form in which it is stored.
fn format_assignment(name: &str, value: &str) -> String {
    let (name, value) = (quote_literal(name), quote_literal(value));
    let command = "'ALTER DATABASE %I SET %I FROM CURRENT'";
    let body = format!("BEGIN EXECUTE format({command}, current_database(), {name}); END");
    format!("SELECT set_config({name}, {value}, true);\nDO {}", quote_literal(&body))
}
