//! The statements that create the objects of a dump, each after the objects that it uses.

use std::collections::{HashMap, HashSet};

use anyhow::bail;
use tokio_postgres::types::Oid;
use tokio_postgres::{Client, Row};

use super::checks::adapt_checks;
use super::settings::Settings;
use super::user_schema::append_alias_expansion;
use super::{queries, query_catalog};
use crate::definition_text::list_words;

/// A statement that creates the object `oid`.
pub struct Definition {
    pub oid: Oid,
    pub statement: String,
    required_oids: Vec<Oid>,
}

pub struct Schema {
    pub before_data: Vec<String>,
    pub after_data: Vec<String>,
    pub refreshes: Vec<String>,
    /// The materialized views whose refresh may be subject to row security.
    pub filtered_views: Vec<String>,
}

pub async fn read_schema(client: &Client, settings: &Settings) -> anyhow::Result<Schema> {
    let mut dependencies: HashMap<Oid, Vec<Oid>> = HashMap::new();
    for row in query_catalog(client, queries::DEPENDENCIES).await? {
        dependencies.entry(row.try_get(0)?).or_default().push(row.try_get(1)?);
    }
    let get_dependencies =
        |row: &Row| Ok(dependencies.get(&row.try_get(1)?).cloned().unwrap_or_default());
    let mut objects = read_definitions(client, queries::OBJECTS, get_dependencies).await?;
    let mut code = read_definitions(client, queries::CODE, get_dependencies).await?;
    let mut indexes = read_definitions(client, queries::KEYS_AND_INDEXES, get_dependencies).await?;
    let mut checks = read_definitions(client, queries::CHECKS, get_dependencies).await?;
    let stubs = read_definitions(client, queries::STUBS, |row| Ok(row.try_get(2)?)).await?;
    if let Some(alias) = &settings.user_alias {
        for Definition { statement, .. } in &mut code {
            append_alias_expansion(statement, alias);
        }
    }
    let names = read_definitions(client, &[queries::CODE_NAMES], |_| Ok(Vec::new())).await?;
    let refreshes = list_refreshes(client, &code, &names).await?;
    let filtered_views = list_filtered_views(client, &code, &names).await?;
    // The oldest unique index reports a row that violates several.
    indexes.sort_by_key(|index| index.oid);
    code.extend(indexes);

    // PostgreSQL cannot add a check to a domain that a view uses inside a row type. So views follow
    // those checks, and with them the data, unless a check or a value may need them.
    let mut domain_checks: Vec<_> =
        checks.extract_if(.., |check| check.statement.starts_with("ALTER DOMAIN")).collect();
    if query_catalog(client, queries::OBJECT_NAME_COLUMNS).await?.is_empty() {
        let required_oids = find_required_oids(&objects, &domain_checks, &code, &names);
        objects.extend(code.extract_if(.., |definition| required_oids.contains(&definition.oid)));
    } else {
        objects.append(&mut code);
    }

    let load_settings = settings.load_settings.join(";");
    adapt_checks(client, &load_settings, domain_checks.iter_mut().chain(&mut checks)).await?;
    let into_statements =
        |checks: Vec<Definition>| checks.into_iter().map(|check| check.statement).collect();
    let after_data =
        [into_statements(domain_checks), sort_definitions(code, &stubs)?, into_statements(checks)];
    let mut before_data = sort_definitions(objects, &stubs)?;
    let index = before_data.iter().take_while(|text| text.starts_with("CREATE SCHEMA ")).count();
    before_data.splice(index..index, settings.user_schema_setup.clone());
    Ok(Schema { before_data, after_data: after_data.concat(), refreshes, filtered_views })
}

/// Refreshes each populated materialized view after those that it reads, which are emptied again if
/// they are not populated.
async fn list_refreshes(
    client: &Client,
    code: &[Definition],
    names: &[Definition],
) -> anyhow::Result<Vec<String>> {
    let code: HashMap<_, _> = code.iter().map(|definition| (definition.oid, definition)).collect();
    let mut views = HashMap::<Oid, (String, bool)>::new();
    // A depth-first search. The flag says whether the object's inputs have been visited.
    let mut stack = Vec::new();
    for row in query_catalog(client, queries::REFRESH_TARGETS).await?.iter().rev() {
        let (oid, is_populated) = (row.try_get(1)?, row.try_get(2)?);
        views.insert(oid, (row.try_get(0)?, is_populated));
        stack.extend(Some((oid, false)).filter(|_| is_populated));
    }
    let (mut visited_oids, mut refreshes, mut resets) = (HashSet::new(), Vec::new(), Vec::new());
    while let Some((oid, has_visited_inputs)) = stack.pop() {
        if has_visited_inputs {
            let Some((name, is_populated)) = views.get(&oid) else { continue };
            let statement = format!("REFRESH MATERIALIZED VIEW {name}");
            resets.extend((!is_populated).then(|| format!("{statement} WITH NO DATA")));
            refreshes.push(statement);
        } else if let Some(definition) = code.get(&oid).filter(|_| visited_oids.insert(oid)) {
            stack.push((oid, true));
            stack.extend(definition.required_oids.iter().map(|&oid| (oid, false)));
            if definition.statement.starts_with("CREATE OR REPLACE FUNCTION") {
                let words = list_words(&definition.statement);
                let named_objects = names.iter().filter(|name| words.contains(&name.statement));
                stack.extend(named_objects.map(|name| (name.oid, false)));
            }
        }
    }
    Ok([refreshes, resets].concat())
}

/// A view is taken to read each table that is a word of its definition or of the code that it needs, and
/// any table if that code builds statements.
async fn list_filtered_views(
    client: &Client,
    code: &[Definition],
    names: &[Definition],
) -> anyhow::Result<Vec<String>> {
    let mut tables: Vec<(String, Vec<Oid>)> = Vec::new();
    for row in query_catalog(client, queries::TABLES_WITH_POLICIES).await? {
        tables.push((row.try_get(0)?, row.try_get(1)?));
    }
    let mut view_names = Vec::new();
    if tables.is_empty() {
        return Ok(view_names);
    }
    for row in query_catalog(client, queries::READABLE_MATERIALIZED_VIEWS).await? {
        let oid = row.try_get(1)?;
        let user = Definition { oid, statement: String::new(), required_oids: vec![oid] };
        let oids = find_required_oids(&[user], &[], code, names);
        let parts = code.iter().filter(|part| oids.contains(&part.oid));
        let words: HashSet<_> = parts.flat_map(|part| list_words(&part.statement)).collect();
        let is_filtered = |(table_name, subject_oids): &(String, Vec<Oid>)| {
            (words.contains(table_name) || words.contains("execute"))
                && subject_oids.iter().any(|oid| oids.contains(oid))
        };
        if tables.iter().any(is_filtered) {
            view_names.push(row.try_get(0)?);
        }
    }
    Ok(view_names)
}

/// Returns what `objects` and `checks` need among `code`. The body of a function has no
/// dependencies, so it is taken to need every object whose entry in `names` is one of its words.
fn find_required_oids(
    objects: &[Definition],
    checks: &[Definition],
    code: &[Definition],
    names: &[Definition],
) -> HashSet<Oid> {
    let code: HashMap<_, _> = code.iter().map(|definition| (definition.oid, definition)).collect();
    let users = objects.iter().chain(checks);
    let mut pending_oids: Vec<_> = users.flat_map(|user| user.required_oids.clone()).collect();
    let mut required_oids = HashSet::new();
    while let Some(oid) = pending_oids.pop() {
        if let Some(definition) = code.get(&oid).filter(|_| required_oids.insert(oid)) {
            let words = list_words(&definition.statement);
            let named_objects = names.iter().filter(|name| words.contains(&name.statement));
            pending_oids.extend(named_objects.map(|name| name.oid));
            pending_oids.extend(&definition.required_oids);
        }
    }
    required_oids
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
