//! The statements that create the objects of a dump, each after the objects that it uses.

use std::collections::{HashMap, HashSet};

use anyhow::bail;
use tokio_postgres::types::Oid;
use tokio_postgres::{Client, Row};

use super::{queries, query_catalog};

/// A statement that creates the object `oid`.
struct Definition {
    oid: Oid,
    statement: String,
    required_oids: Vec<Oid>,
}

pub struct Schema {
    pub before_data: Vec<String>,
    /// The keys, checks and indexes that no other object needs.
    pub after_data: Vec<String>,
}

pub async fn read_schema(client: &Client) -> anyhow::Result<Schema> {
    let mut dependencies: HashMap<Oid, Vec<Oid>> = HashMap::new();
    for row in query_catalog(client, queries::DEPENDENCIES).await? {
        dependencies.entry(row.try_get(0)?).or_default().push(row.try_get(1)?);
    }
    let get_dependencies =
        |row: &Row| Ok(dependencies.get(&row.try_get(1)?).cloned().unwrap_or_default());
    let mut objects = read_definitions(client, queries::OBJECTS, get_dependencies).await?;
    let mut members = read_definitions(client, queries::TABLE_MEMBERS, get_dependencies).await?;
    mark_violated_checks(client, &mut members).await?;
    let stubs = read_definitions(client, queries::STUBS, |row| Ok(row.try_get(2)?)).await?;

    let required_oids: HashSet<_> =
        objects.iter().chain(&members).flat_map(|user| user.required_oids.clone()).collect();
    let (required_members, other_members): (Vec<_>, Vec<_>) =
        members.into_iter().partition(|member| required_oids.contains(&member.oid));
    objects.extend(required_members);
    Ok(Schema {
        before_data: sort_definitions(objects, &stubs)?,
        after_data: other_members.into_iter().map(|member| member.statement).collect(),
    })
}

/// A row can stop passing a check whose function reads a table or has been replaced. The dump adds
/// such a check as `NOT VALID`, so that it loads and still checks new rows.
async fn mark_violated_checks(client: &Client, members: &mut [Definition]) -> anyhow::Result<()> {
    let mut violated_oids = HashSet::<Oid>::new();
    client.batch_execute("SAVEPOINT search").await?;
    for row in query_catalog(client, queries::VIOLATION_SEARCHES).await? {
        let (query, name): (&str, &str) = (row.try_get(0)?, row.try_get(2)?);
        // A function may reject a row by raising an error.
        let is_valid = client.query(query, &[]).await.is_ok_and(|rows| rows.is_empty());
        client.batch_execute("ROLLBACK TO search").await?;
        if !is_valid && violated_oids.insert(row.try_get(1)?) {
            eprintln!(
                "warning: the check {name} fails on existing rows, so the dump has it as NOT VALID"
            );
        }
    }
    for member in members.iter_mut().filter(|member| violated_oids.contains(&member.oid)) {
        member.statement += " NOT VALID";
    }
    Ok(())
}

async fn read_definitions(
    client: &Client,
    queries: &[&str],
    get_required_oids: impl Fn(&Row) -> anyhow::Result<Vec<Oid>>,
) -> anyhow::Result<Vec<Definition>> {
    let mut definitions = Vec::new();
    for &query in queries {
        for row in query_catalog(client, query).await? {
            let (statement, oid) = (row.try_get(0)?, row.try_get(1)?);
            definitions.push(Definition {
                oid,
                statement,
                required_oids: get_required_oids(&row)?,
            });
        }
    }
    Ok(definitions)
}

/// Sorts `pending` topologically. `CREATE OR REPLACE` can make views and functions depend on each
/// other. Such a cycle is broken with one of `stubs`, which the full definition later replaces.
fn sort_definitions(
    mut pending: Vec<Definition>,
    stubs: &[Definition],
) -> anyhow::Result<Vec<String>> {
    let mut missing_oids: HashSet<_> = pending.iter().map(|definition| definition.oid).collect();
    let mut statements = Vec::new();
    while !pending.is_empty() {
        let pending_count = pending.len();
        pending
            .retain(|definition| !definition.append_if_ready(&mut missing_oids, &mut statements));
        let has_progress = pending.len() < pending_count
            || stubs.iter().any(|stub| {
                missing_oids.contains(&stub.oid)
                    && stub.append_if_ready(&mut missing_oids, &mut statements)
            });
        if !has_progress {
            let lines = pending.iter().filter_map(|definition| definition.statement.lines().next());
            bail!(
                "no order of statements creates these objects, which depend on each other:\n{}",
                lines.collect::<Vec<_>>().join("\n")
            );
        }
    }
    Ok(statements)
}

impl Definition {
    /// Returns false if the statement needs one of `missing_oids`.
    fn append_if_ready(
        &self,
        missing_oids: &mut HashSet<Oid>,
        statements: &mut Vec<String>,
    ) -> bool {
        let is_ready = !self.required_oids.iter().any(|oid| missing_oids.contains(oid));
        if is_ready {
            missing_oids.remove(&self.oid);
            statements.push(self.statement.clone());
        }
        is_ready
    }
}
