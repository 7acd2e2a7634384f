//! The statements with which `db import` and `db export` copy roles, owners, privileges and policies.

use celldb_sql_types::quote_literal;
use serde::Deserialize;

/// Returns the fields of [`AccessStatement`]. Its statements follow all other definitions.
pub const ACCESS_STATEMENTS: &str = include_str!("access_statements.sql");
const READER_PLACEHOLDER: &str = "celldb_read_only_user_5f0c91d7";
const IS_CELLDB: &str = "pg_catalog.version() LIKE '%celldb%'";

#[derive(Deserialize)]
pub struct AccessStatement {
    pub kind: String,
    /// The name of the role or of the setting, for those kinds.
    pub subject: String,
    pub statement: String,
}

impl AccessStatement {
    /// The roles of a PostgreSQL server are shared by its databases, so a dump reuses an existing one.
    /// `source_name` is the name of the database that has returned the statement.
    pub fn format_statement(&self, may_reuse_role: bool, source_name: &str) -> String {
        let (mut subject, mut statement) =
            (quote_literal(&self.subject), quote_literal(&self.statement));
        let has_reader = self.statement.contains(READER_PLACEHOLDER);
        if has_reader {
            subject = format_reader_name(source_name);
            statement = format!(
                "pg_catalog.replace({statement}, '{READER_PLACEHOLDER}', pg_catalog.quote_ident({subject}))"
            );
        }
        let body = match self.kind.as_str() {
            "database" => {
                format!("EXECUTE pg_catalog.format({statement}, pg_catalog.current_database());")
            }
            "role_selection" => format!(
                "EXECUTE pg_catalog.format({statement}, session_user, pg_catalog.current_database());"
            ),
            // In PostgreSQL, the user who loads a dump may have privileges beyond its database.
            "owner_membership" => format!(
                "IF {IS_CELLDB} THEN EXECUTE pg_catalog.format({statement}, session_user); \
                 ELSE RAISE WARNING 'the role % was a member of the database''s owner', {subject}; END IF;"
            ),
            // In celldb, the owner and the read-only user must not take the place of another role.
            "role" if may_reuse_role && !has_reader => format!(
                "IF NOT EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = {subject} \
                 AND (oid >= 16384 OR NOT {IS_CELLDB})) THEN EXECUTE {statement}; END IF;"
            ),
            "role" if has_reader => format!(
                "IF NOT EXISTS (SELECT FROM pg_catalog.pg_roles WHERE rolname = {subject}) \
                 THEN EXECUTE {statement}; END IF;"
            ),
            _ if has_reader => format!("EXECUTE {statement};"),
            _ => return self.statement.clone(),
        };
        format!("DO {}", quote_with_dollars(&format!(" BEGIN {body} END "), "role"))
    }
}

/// Returns an expression for the role that replaces the read-only user of the database `source_name`.
pub fn format_reader_name(source_name: &str) -> String {
    let source_name = quote_literal(source_name);
    format!(
        "((CASE WHEN {IS_CELLDB} THEN pg_catalog.current_database()::text ELSE {source_name} END) \
         || '_readonly')"
    )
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
