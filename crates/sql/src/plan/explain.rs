//! `EXPLAIN`: SQLite's plans for the queries of a statement, in PostgreSQL's terms and with the names
//! of the catalog. The steps under one parent are nested loops, the outermost first.

use celldb_sql_types::{SqlError, SqlResult, Type, Value, count_steps, sql_error};
use rustc_hash::FxHashMap;

use super::{Plan, PlanKind};
use crate::catalog::{Catalog, Table};
use crate::environment::Environment;
use crate::explanation::{Explanation, PlanStep};
use crate::lower::SqliteQuery;
use crate::sqlite::Cursor;
use crate::{Host, SqlConnection};

/// Each step is indented by its depth, and the text is formatted without a yield.
const MAX_TOTAL_DEPTH: usize = 100_000;

/// The start of a step of SQLite that reads no table, and its name. The first match applies.
const STEP_NAMES: &[(&str, &str)] = &[
    ("SCAN CONSTANT", "Result"),
    ("SCAN m", "Hash Probe"),
    ("SCAN", "Subquery Scan"),
    ("SEARCH", "Temporary Index Scan"),
    ("USE TEMP B-TREE FOR GROUP BY", "Sort for GROUP BY"),
    ("USE TEMP B-TREE FOR ORDER BY", "Sort"),
    ("USE TEMP B-TREE FOR LAST", "Incremental Sort"),
    ("USE TEMP B-TREE", "Temporary Index for DISTINCT or an aggregate"),
    ("CORRELATED", "SubPlan"),
    ("SCALAR SUBQUERY", "InitPlan"),
    ("LIST SUBQUERY", "InitPlan"),
    ("CO-ROUTINE", "Subquery"),
    ("MATERIALIZE", "Materialize"),
    ("MULTI-INDEX OR", "BitmapOr"),
    ("INDEX", "Alternative"),
    ("BLOOM FILTER", "Bloom Filter"),
    ("RIGHT-JOIN", "Unmatched Rows"),
];

impl Plan {
    /// The catalog of the plan must be the one in the snapshot of `connection`.
    pub fn explain(&self, connection: &SqlConnection, host: &dyn Host) -> SqlResult<Explanation> {
        let PlanKind::Program(program) = &self.kind else {
            return Err(SqlError::unsupported("EXPLAIN of this statement"));
        };
        let environment = &Environment::new(&self.catalog, host, connection);
        let mut steps = Vec::new();
        for &table_id in &self.tables.written {
            let command = if self.command == "SELECT" { "WRITE" } else { self.command };
            let node_type = format!("{}{}", &command[..1], command[1..].to_lowercase());
            let table_name = Some(self.catalog.get_table(table_id)?.name.clone());
            steps.push(PlanStep { table_name, ..PlanStep::new(&node_type, 0) });
        }
        let depth = usize::from(!steps.is_empty());
        let mut queries: Vec<_> = program.get_queries().collect();
        if let Some((output, inputs)) = program.get_hash_grouping_queries() {
            for input in inputs {
                steps.push(PlanStep::new("HashAggregate", depth));
                steps.extend(list_steps(input, depth + 1, environment)?);
            }
            queries = vec![output];
        }
        for query in queries {
            steps.extend(list_steps(query, depth, environment)?);
        }
        if steps.iter().map(|step| step.depth).sum::<usize>() > MAX_TOTAL_DEPTH {
            return Err(sql_error!(
                STATEMENT_TOO_COMPLEX,
                "the plan is too large for EXPLAIN: the depths of its {} steps add up to more than {MAX_TOTAL_DEPTH}",
                steps.len()
            ));
        }
        Ok(Explanation { steps, execution: None })
    }
}

fn list_steps(
    query: &SqliteQuery,
    depth: usize,
    environment: &Environment,
) -> SqlResult<Vec<PlanStep>> {
    let tables = find_aliases(query.text.as_str(), environment.catalog);
    let text = query.text.create_variant(format!("EXPLAIN QUERY PLAN {}", query.text.as_str()));
    let mut cursor = Cursor::open(&text, environment.connection, environment)?;
    let (mut steps, mut row, mut ancestor_ids) = (Vec::new(), Vec::new(), Vec::new());
    while cursor.advance()? {
        count_steps(1)?;
        cursor.read_row(&[Type::Int8, Type::Int8, Type::Int8, Type::Text], &mut row)?;
        let [Value::Int(id), Value::Int(parent_id), _, Value::Text(detail)] = &row[..] else {
            return Err(SqlError::internal(format!("SQLite's plan has the row {row:?}")));
        };
        while ancestor_ids.pop_if(|id| id != parent_id).is_some() {}
        steps.push(translate_step(detail, depth + ancestor_ids.len(), &tables));
        ancestor_ids.push(*id);
    }
    Ok(steps)
}

/// Returns the table for each alias in `text`, which lowering writes as `t<id> AS <alias>`.
fn find_aliases<'a>(text: &'a str, catalog: &'a Catalog) -> FxHashMap<&'a str, &'a Table> {
    let words: Vec<_> = text.split(|character: char| !character.is_ascii_alphanumeric()).collect();
    let find_alias = |words: &[&'a str]| {
        let table_id = words[0].strip_prefix('t').filter(|_| words[1] == "AS")?.parse().ok()?;
        Some((words[2], catalog.get_object(table_id)?.as_table()?))
    };
    words.windows(3).filter_map(find_alias).collect()
}

fn translate_step(detail: &str, depth: usize, tables: &FxHashMap<&str, &Table>) -> PlanStep {
    let mut words = detail.split(' ');
    if let (Some("SCAN" | "SEARCH"), Some(table)) =
        (words.next(), words.next().and_then(|alias| tables.get(alias)))
    {
        return describe_access(detail, depth, table);
    }
    match STEP_NAMES.iter().find(|(start, _)| detail.starts_with(start)) {
        Some(("SCAN", _)) if detail.contains("VIRTUAL TABLE") => {
            PlanStep::new("Function Scan", depth)
        }
        step => PlanStep::new(step.map_or(detail, |(_, name)| name), depth),
    }
}

/// Translates a step such as `SEARCH s2 USING COVERING INDEX i16390 (c2=? AND c1>?)`.
fn describe_access(detail: &str, depth: usize, table: &Table) -> PlanStep {
    let (method, condition) = detail.split_once(" (").unwrap_or((detail, ""));
    // SQLite reports each `min` and `max` as a search without a condition, even if it reads all rows.
    let is_rowid_search = !condition.is_empty() && !method.contains("INDEX");
    let index = table.indexes.iter().find(|index| {
        let is_name = |word: &str| word.get(1..) == Some(&index.id.to_string());
        method.split(' ').skip(2).any(is_name) || (is_rowid_search && table.is_rowid_index(index))
    });
    let node_type = match index {
        Some(_) if method.contains("COVERING") => "Index Only Scan",
        Some(_) => "Index Scan",
        None if method.contains("AUTOMATIC") => "Temporary Index Scan",
        None if is_rowid_search => "Tid Scan",
        None => "Seq Scan",
    };
    let format_condition = |(text, _)| format!("({})", rename_columns(text, table));
    PlanStep {
        index_name: index.map(|index| index.name.clone()),
        table_name: Some(table.name.clone()),
        index_condition: condition.rsplit_once(')').map(format_condition),
        ..PlanStep::new(node_type, depth)
    }
}

fn rename_columns(condition: &str, table: &Table) -> String {
    let is_separator = |character: char| !character.is_ascii_alphanumeric();
    let rename = |part: &str| {
        let word = part.trim_end_matches(is_separator);
        let column_id = match word {
            "rowid" => table.rowid_column_id,
            _ => word.strip_prefix('c').and_then(|id| id.parse().ok()),
        };
        let column = column_id.and_then(|id| table.get_column(id).ok());
        [column.map_or(word, |column| &column.name), &part[word.len()..]].concat()
    };
    condition.split_inclusive(is_separator).map(rename).collect()
}
