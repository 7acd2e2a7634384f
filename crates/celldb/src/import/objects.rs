//! Finds the objects of the source that would behave differently in the copy.

use serde::Deserialize;
use tokio_postgres::Client;

use super::differences::{Difference, describe_list};
use super::schema::Script;
use super::source::Source;

const OMITTED_OBJECTS: &str = include_str!("omitted_objects.sql");

const FUNCTIONS: &str = "SELECT oid, oid::regprocedure::text FROM pg_proc WHERE pronamespace IN
    (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)') ORDER BY 2";

#[derive(Deserialize)]
struct OmittedObject {
    name: String,
    description: String,
}

pub async fn list_omitted_objects(source: &mut Source) -> anyhow::Result<Vec<Difference>> {
    let objects: Vec<OmittedObject> = source.query_rows(OMITTED_OBJECTS).await?;
    let summaries = [
        (
            "disabled_constraints",
            "the source has disabled the triggers of these, and celldb cannot",
        ),
        ("invalid_indexes", "these invalid indexes reject duplicates, and are not copied"),
        ("public_schema", "the source has dropped or renamed this schema, and celldb cannot"),
    ];
    let describe = |(name, summary)| {
        let objects = objects.iter().filter(|object| object.name == name);
        describe_list(name, summary, objects.map(|object| object.description.clone()).collect())
    };
    Ok(summaries.into_iter().filter_map(describe).collect())
}

/// Compiles the functions of `target`, whose tables are still empty. That needs the keys and triggers
/// of `after_data`, which are rolled back. `load_settings` gives the application's search path.
pub async fn check_function_bodies(
    target: &Client,
    after_data: &Script,
    load_settings: &str,
) -> anyhow::Result<Option<Difference>> {
    target.batch_execute("BEGIN").await?;
    after_data.run_statements(target).await?;
    let functions = target.query(FUNCTIONS, &[]).await?;
    target.batch_execute(load_settings).await?;
    let mut problems = Vec::new();
    for function in functions {
        let (oid, name): (u32, &str) = (function.try_get(0)?, function.try_get(1)?);
        let row = target.query_one("SELECT pg_catalog.celldb_check_function($1)", &[&oid]).await?;
        problems.extend(row.try_get::<_, Option<&str>>(0)?.map(|text| format!("{name}: {text}")));
    }
    target.batch_execute("ROLLBACK").await?;
    let summary = "these functions will fail when they reach a statement that celldb lacks";
    Ok(describe_list("function_bodies", summary, problems))
}
