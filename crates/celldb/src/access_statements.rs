//! The statements with which `db import` and `db export` copy roles, owners, privileges and policies.

use celldb_sql_types::quote_literal;
use serde::Deserialize;

/// Returns the fields of [`AccessStatement`]. Its statements follow all other definitions.
pub const ACCESS_STATEMENTS: &str = include_str!("access_statements.sql");

#[derive(Deserialize)]
pub struct AccessStatement {
    pub kind: String,
    /// The name of the role or of the setting, for those kinds.
    pub subject: String,
    pub statement: String,
}

impl AccessStatement {
    /// The roles of a PostgreSQL server are shared by its databases, so a dump reuses an existing one.
    pub fn format_statement(&self, may_reuse_role: bool) -> String {
        let (subject, statement) = (quote_literal(&self.subject), quote_literal(&self.statement));
        let body = match self.kind.as_str() {
            "database" => {
                format!("EXECUTE pg_catalog.format({statement}, pg_catalog.current_database());")
            }
            "role" if may_reuse_role => format!(
                "IF NOT EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = {subject}) \
                 THEN EXECUTE {statement}; END IF;"
            ),
            _ => return self.statement.clone(),
        };
        format!("DO {}", quote_with_dollars(&format!(" BEGIN {body} END "), "role"))
    }
}

pub fn quote_with_dollars(text: &str, label: &str) -> String {
    let mut tag = format!("${label}");
    while text.contains(&tag) {
        tag.push('x');
    }
    format!("{tag}${text}{tag}$")
}

/// A materialized view gets the rows that its owner may see, so it is filled last.
pub fn insert_before_refreshes(
    statements: &mut Vec<String>,
    added: impl IntoIterator<Item = String>,
) {
    statements.extend(added);
    statements.sort_by_key(|statement| statement.starts_with("REFRESH "));
}
