//! Prints the conditions of policies.

use celldb_sql_catalog::{Catalog, StoredQuery, View};
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_types::{SqlError, SqlResult};

use super::view::format_without_own_aliases;

/// Returns a query of the policy's table, whose `WHERE` is [`format_policy_condition`].
pub fn format_policy_query(query: &StoredQuery, catalog: &Catalog) -> SqlResult<String> {
    let (name, columns, legacy_usage, comment) = Default::default();
    let view = View { id: 0, name, columns, query: query.clone(), legacy_usage, comment };
    format_without_own_aliases(&view, catalog)
}

/// Returns the condition of a [`Policy`](celldb_sql_catalog::Policy) in parentheses, with the
/// current names of its table and its columns.
pub fn format_policy_condition(query: &StoredQuery, catalog: &Catalog) -> SqlResult<String> {
    let text = format_policy_query(query, catalog)?;
    let mut tokens = Lexer::new(&text).flatten();
    let keyword =
        tokens.find(|token| matches!(&token.kind, TokenKind::Word(word) if word == "where"));
    let keyword = keyword.ok_or_else(|| SqlError::internal("a policy is stored without WHERE"))?;
    Ok(text[keyword.end..].trim().to_owned())
}
