//! The views of a dump.
//!
//! The catalogs hold a view's query as it was written, and list none of its dependencies.

use anyhow::{Context, ensure};
use tokio_postgres::Client;

const VIEWS: &str = "
    SELECT relname::text, pg_get_viewdef(c.oid), ARRAY(
        SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = c.oid ORDER BY attnum)
    FROM pg_catalog.pg_class c
    WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace ORDER BY c.oid";

/// With one of these, a further column can change which rows a query returns.
const ROW_COMPARING_KEYWORDS: [&str; 4] = ["distinct", "except", "intersect", "union"];

struct View {
    name: String,
    query: String,
    columns: Vec<String>,
}

pub async fn generate_statements(client: &Client) -> anyhow::Result<Vec<String>> {
    let mut views = Vec::new();
    for row in client.query(VIEWS, &[]).await? {
        let query = row.try_get::<_, &str>(1)?.trim().trim_end_matches(';').to_owned();
        views.push(View { name: row.try_get(0)?, query, columns: row.try_get(2)? });
    }
    let mut statements = Vec::new();
    while !views.is_empty() {
        let view = views.remove(find_independent_view(&views));
        statements.push(generate_statement(client, &view).await.with_context(|| {
            format!("cannot export the view {:?}; drop it and create it again", view.name)
        })?);
    }
    Ok(statements)
}

/// Returns the index of the oldest view whose query names no other one of `views`, or else of the
/// oldest view. Only `CREATE OR REPLACE` makes a view depend on a newer one.
fn find_independent_view(views: &[View]) -> usize {
    let is_independent = |view: &View| {
        let query = view.query.to_lowercase();
        let mut others = views.iter().filter(|other| other.name != view.name);
        !others.any(|other| contains_word(&query, &other.name.to_lowercase()))
    };
    views.iter().position(is_independent).unwrap_or(0)
}

/// A `*` in the query now also stands for the columns that were added after the view was created.
/// An outer query removes them.
async fn generate_statement(client: &Client, view: &View) -> anyhow::Result<String> {
    let View { name, query, columns } = view;
    let name = quote_identifier(name);
    let column_list =
        columns.iter().map(|name| quote_identifier(name)).collect::<Vec<_>>().join(", ");
    let lowercase_query = query.to_lowercase();
    ensure!(
        !has_hidden_column_list(&lowercase_query),
        "its rows depend on which columns its tables had; replace NATURAL or the nested * by column names"
    );
    let statement = client.prepare(query).await?;
    if statement.columns().len() == columns.len() {
        let aliases = if columns.is_empty() { String::new() } else { format!(" ({column_list})") };
        return Ok(format!("CREATE VIEW public.{name}{aliases} AS\n{query}"));
    }
    let result_names = statement.columns().iter().map(|column| column.name());
    ensure!(
        result_names.filter(|name| columns.iter().any(|column| column == name)).eq(columns)
            && !compares_rows(&lowercase_query),
        "its query has another meaning since columns were added to its tables"
    );
    Ok(format!("CREATE VIEW public.{name} AS\nSELECT {column_list} FROM ({query}) AS {name}"))
}

/// Returns whether an added column could change the rows of `query` without changing its columns.
/// It errs towards true.
fn has_hidden_column_list(query: &str) -> bool {
    let has_nested_star = query.match_indices('*').any(|(index, _)| {
        let prefix = query[..index].trim_end();
        let is_nested = prefix.matches('(').count() > prefix.matches(')').count();
        is_nested
            && ["select", "distinct", "all", ",", "."].iter().any(|token| prefix.ends_with(token))
    });
    contains_word(query, "natural") || (has_nested_star && compares_rows(query))
}

fn compares_rows(query: &str) -> bool {
    ROW_COMPARING_KEYWORDS.iter().any(|word| contains_word(query, word))
}

fn contains_word(text: &str, word: &str) -> bool {
    let is_word_character = |character: char| character.is_alphanumeric() || character == '_';
    text.match_indices(word).any(|(index, _)| {
        !text[..index].ends_with(is_word_character)
            && !text[index + word.len()..].starts_with(is_word_character)
    })
}

fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_queries_whose_rows_depend_on_unnamed_columns() {
        assert!(has_hidden_column_list("select a from t natural join u"));
        assert!(has_hidden_column_list("select count(*) from (select distinct * from t) as s"));
        assert!(!has_hidden_column_list("select distinct * from t"));
        assert!(!has_hidden_column_list("select count(distinct a), sum(a * 2), count(*) from t"));
    }
}
