//! Finds the objects of the source that would behave differently in the copy.

use celldb_config::RegionConfig;
use serde::Deserialize;
use tokio_postgres::Client;

use super::differences::{Difference, Obstacles, describe_list};
use super::dynamic_sql::find_refusal;
use super::schema::Script;
use super::source::Source;
use super::versions::{OWN_VERSION, read_major_version};
use crate::definition_text::has_any_word;
use crate::sql_client::connect_to_database;

const OMITTED_OBJECTS: &str = include_str!("omitted_objects.sql");
const PRIVILEGES: &str = include_str!("privileges.sql");

/// The summaries of the names that those two queries return.
const DIFFERENCES: [(&str, &str); 9] = [
    ("disabled_constraints", "the source has disabled the triggers of these, and celldb cannot"),
    ("invalid_indexes", "these invalid indexes reject duplicates, and are not copied"),
    ("public_schema", "the source has dropped or renamed this schema, and celldb cannot"),
    ("large_objects", "large objects are not copied"),
    ("system_schema_objects", "these are in pg_catalog or information_schema, and are not copied"),
    ("omitted_settings", "these settings of the database or of the role are not copied"),
    ("unpopulated_views", "these read an unpopulated materialized view, and will be unpopulated"),
    ("subscriptions", "these are not copied, so their tables receive no more rows"),
    ("privileges", "the copy's URL has every privilege, but in the source"),
];
const NOTES: [(&str, &str); 4] = [
    ("publications", "these are not copied"),
    ("unfinished_indexes", "these invalid indexes are not copied"),
    ("index_methods", "these hash, BRIN or GiST indexes will be B-trees"),
    ("included_columns", "these unique indexes will not store their INCLUDE columns"),
];

const FUNCTIONS: &str =
    "SELECT oid, oid::regprocedure::text, prosrc FROM pg_proc WHERE pronamespace IN
    (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)') ORDER BY 2";

const VIEWS: &str =
    "SELECT pg_catalog.format('%I.%I', schemaname, viewname) FROM pg_catalog.pg_views
    WHERE schemaname !~ '^(pg_|information_schema$)' ORDER BY 1";
/// A view may take any time, so only its first rows may be read.
const BEGIN_VIEW_SCAN: &str = "BEGIN READ ONLY; SET LOCAL statement_timeout = '2s'";

#[derive(Deserialize)]
struct OmittedObject {
    name: String,
    description: String,
}

pub async fn list_omitted_objects(source: &mut Source) -> anyhow::Result<Vec<Difference>> {
    let mut objects: Vec<OmittedObject> = source.query_rows(OMITTED_OBJECTS).await?;
    objects.extend(source.query_rows(PRIVILEGES).await?);
    let describe = |(name, summary)| {
        let objects = objects.iter().filter(|object| object.name == name);
        describe_list(name, summary, objects.map(|object| object.description.clone()).collect())
    };
    let notes = NOTES.into_iter().filter_map(describe).map(Difference::into_note);
    Ok(DIFFERENCES.into_iter().filter_map(describe).chain(notes).collect())
}

/// Names the functions whose statements [`check_definitions`] cannot see.
pub fn list_dynamic_functions(before_data: &Script) -> Option<Difference> {
    let functions = before_data.find_statements(|statement| {
        ["CREATE FUNCTION", "CREATE PROCEDURE"].iter().any(|start| statement.starts_with(start))
            && has_any_word(statement, &["execute"])
    });
    let summary =
        "of the statements that these build for EXECUTE, only the constant parts are checked";
    describe_list("dynamic_sql", summary, functions).map(Difference::into_note)
}

/// Compiles the definitions of `target`, whose tables are still empty. That needs the keys and triggers
/// of `after_data`, which are rolled back. `load_settings` gives the application's search path.
pub async fn check_definitions(
    target: &Client,
    after_data: &Script,
    load_settings: &str,
    obstacles: &mut Obstacles<'_>,
) -> anyhow::Result<Vec<Difference>> {
    // A dry run continues after an error, and loads no rows.
    let (begin, rollback) = if obstacles.is_dry_run { ("", "") } else { ("BEGIN", "ROLLBACK") };
    target.batch_execute(begin).await?;
    after_data.run_statements(target, obstacles).await?;
    let functions = target.query(FUNCTIONS, &[]).await?;
    target.batch_execute(load_settings).await?;
    let mut problems = Vec::new();
    for function in functions {
        let (oid, name): (u32, &str) = (function.try_get(0)?, function.try_get(1)?);
        let row = target.query_one("SELECT pg_catalog.celldb_check_function($1)", &[&oid]).await?;
        let problem = match (row.try_get(0)?, function.try_get::<_, Option<&str>>(2)?) {
            (None, Some(body)) => find_refusal(target, body, !obstacles.is_dry_run).await?,
            (problem, _) => problem,
        };
        problems.extend(problem.map(|text: String| format!("{name}: {text}")));
    }
    let calls =
        target.query_one("SELECT pg_catalog.celldb_check_calls()", &[]).await?.try_get(0)?;
    target.batch_execute(rollback).await?;
    let differences = [
        describe_list(
            "function_bodies",
            "these functions have a statement that celldb cannot run",
            problems,
        ),
        describe_list("refused_calls", "these have a call that celldb refuses when it runs", calls),
    ];
    Ok(differences.into_iter().flatten().collect())
}

/// Reads each view at `url`, whose rows are loaded, to find the refusals that depend on a row. If the
/// source has another version, a value that it accepts may also be invalid in celldb.
///
/// A view's functions may end any session of the copy, so the caller must not use an earlier one.
pub async fn check_views(
    config: &RegionConfig,
    source: &mut Source,
    url: &str,
    load_settings: &str,
) -> anyhow::Result<Vec<Difference>> {
    let has_other_version = read_major_version(source).await? != OWN_VERSION;
    let (mut refusals, mut invalid_values, mut unread_views) = (Vec::new(), Vec::new(), Vec::new());
    let connect = async || {
        let target = connect_to_database(config, url).await?;
        target.batch_execute(load_settings).await.map(|()| target).map_err(anyhow::Error::from)
    };
    let mut target = connect().await?;
    for row in target.query(VIEWS, &[]).await? {
        let name: &str = row.try_get(0)?;
        let scan = format!("{BEGIN_VIEW_SCAN}; SELECT pg_catalog.count((v.*)::text) FROM {name} v");
        let error = target.batch_execute(&scan).await.err();
        if target.batch_execute("ROLLBACK").await.is_err() {
            unread_views.push(format!("view {name}: the session has ended"));
            target = connect().await?;
            continue;
        }
        let Some(error) = error.as_ref().and_then(|error| error.as_db_error()) else { continue };
        let description = format!("view {name}: {}", error.message());
        match error.code().code() {
            "0A000" => refusals.push(description),
            code if code.starts_with("22") && has_other_version => invalid_values.push(description),
            _ => unread_views.push(description),
        }
    }
    let differences = [
        describe_list("refused_calls", "these have a call that celldb refuses for a row", refusals),
        describe_list(
            "stored_values",
            "these fail on a value that the source's version may accept",
            invalid_values,
        ),
        describe_list(
            "unread_views",
            "these were not read to their end, so celldb may refuse a later row",
            unread_views,
        )
        .map(Difference::into_note),
    ];
    Ok(differences.into_iter().flatten().collect())
}
