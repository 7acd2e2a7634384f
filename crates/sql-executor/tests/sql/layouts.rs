//! Runs the conformance files and the recorded cases with partitioned and with wide tables, and compares
//! each answer with that for ordinary tables, which other tests compare with PostgreSQL's.
//!
//! A table keeps its ordinary layout if a statement on it meets a restriction of the other one.

use std::collections::BTreeSet;
use std::path::Path;

use celldb_sql_executor::testing::{LayoutRewriter, TableLayout, TestSession};
use celldb_sql_types::{SqlError, Value};

/// Parts of the statements that inspect the layout, and so are not compared.
const LAYOUT_QUERIES: [&str; 6] =
    ["pg_", "information_schema", "ctid", "tableoid", "EXPLAIN", "col_description"];
/// Each line has layouts, a script, the tables whose answers depend on those layouts, and the reason.
const EXCEPTIONS: &str = include_str!("layout_exceptions.txt");

/// Keeps the restrictions from excluding most tables unnoticed.
const MIN_TABLE_COUNT: usize = 200;

struct Script {
    name: String,
    requests: Vec<String>,
}

/// The command tag and the sorted rows.
type Outcome = Result<(String, Vec<String>), SqlError>;

fn list_scripts() -> Vec<Script> {
    let (root, mut scripts) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests"), Vec::new());
    for directory in ["conformance", "conformance/definition"] {
        for path in root.join(directory).read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            let file_name = path.file_name().unwrap().to_str().unwrap();
            let Some(name) = file_name.strip_suffix(".sql.expected.jsonl") else { continue };
            let get_text = |line| {
                let answer: serde_json::Value = serde_json::from_str(line).unwrap();
                answer["sql"].as_str().unwrap().to_owned()
            };
            let requests = std::fs::read_to_string(&path).unwrap().lines().map(get_text).collect();
            scripts.push(Script { name: format!("{directory}/{name}"), requests });
        }
    }
    for name in ["recorded/constraints", "recorded/triggers"] {
        let content = std::fs::read_to_string(root.join(format!("{name}.sql"))).unwrap();
        let (mut schema, mut check) = ("", "");
        for block in content.split("\n\n") {
            match block.lines().next() {
                Some("-- schema") => (schema, check) = (block, ""),
                Some("-- check") => check = block,
                Some("-- errors: full") => {}
                _ => {
                    let lines = Vec::from_iter(block.lines());
                    let steps = lines.split(|line| line.starts_with("-- =>"));
                    let steps = (steps.filter(|step| !step.is_empty()))
                        .map(|step| format!("{}\n;{check}", step.join("\n")));
                    let requests = [schema.to_owned()].into_iter().chain(steps).collect();
                    scripts.push(Script { name: name.to_owned(), requests });
                }
            }
        }
    }
    scripts.sort_by(|left, right| left.name.cmp(&right.name));
    scripts
}

fn run_request(text: &str, session: &mut TestSession) -> Outcome {
    let answer = session.run_script(text)?;
    let format_row = |row: &Vec<Value>| {
        let values = row.iter().zip(answer.columns.iter().flatten());
        let values =
            values.filter(|(_, column)| !column.name.starts_with(LayoutRewriter::PADDING_PREFIX));
        session.format_row(&Vec::from_iter(values.map(|(value, _)| value.clone())))
    };
    let mut rows = Vec::from_iter(
        answer.rows.iter().map(|row| LayoutRewriter::restore_table_names(&format_row(row))),
    );
    if !text.contains("ORDER BY") {
        rows.sort();
    }
    // The rewritten statement may end with another command.
    Ok((answer.tag.to_string().replace("ALTER TABLE", "CREATE TABLE"), rows))
}

/// Returns whether `outcome` is a documented refusal of `layout`, or shows the added columns.
fn is_restriction(outcome: &Outcome, layout: TableLayout) -> bool {
    let has_part = |text: &str, parts: &[&str]| parts.iter().any(|part| text.contains(part));
    match outcome {
        // Some syntax, such as `ROW` and the `INSERT` of `MERGE`, still addresses columns by position.
        Err(error) if layout == TableLayout::Wide => {
            ["22P02", "23502", "42601", "42703", "42804", "42846"].contains(&error.state.as_str())
                || error.message.contains(LayoutRewriter::PADDING_PREFIX)
        }
        Ok((_, rows)) if layout == TableLayout::Wide => rows.iter().any(|row| {
            has_part(row, &[LayoutRewriter::PADDING_PREFIX, &",".repeat(100), &"NULL,".repeat(100)])
        }),
        Err(error) => {
            error.state.as_str() != "XX000"
                && has_part(
                    &error.message,
                    &["partition", "inherited", "child table", "parent table"],
                )
        }
        Ok(_) => false,
    }
}

/// A request whose answer differs.
struct Difference {
    request_index: usize,
    actual: Outcome,
    /// The rewritten tables that the request names, or else all.
    table_names: Vec<String>,
}

fn find_difference(
    script: &Script,
    expected: &[Outcome],
    rewriter: &mut LayoutRewriter,
) -> Option<Difference> {
    let mut session = TestSession::new("");
    for (request_index, (text, expected)) in script.requests.iter().zip(expected).enumerate() {
        let actual = run_request(&rewriter.rewrite_script(text), &mut session);
        let [expected_answer, actual_answer] =
            [expected, &actual].map(|outcome| outcome.as_ref().map_err(|error| error.state));
        let inspects_layout = LAYOUT_QUERIES.iter().any(|part| text.contains(part));
        if actual_answer == expected_answer
            || (inspects_layout && actual.is_ok() == expected.is_ok())
        {
            continue;
        }
        let words = Vec::from_iter(
            text.split(|character: char| !character.is_alphanumeric() && character != '_'),
        );
        let mut table_names = Vec::from_iter(rewriter.tables.keys().cloned());
        if table_names.iter().any(|name| words.contains(&name.as_str())) {
            table_names.retain(|name| words.contains(&name.as_str()));
        }
        return Some(Difference { request_index, actual, table_names });
    }
    None
}

/// Returns the number of rewritten tables, or else a description of the first difference.
fn check_script(script: &Script, layout: TableLayout) -> Result<usize, String> {
    let mut session = TestSession::new("");
    let expected =
        Vec::from_iter(script.requests.iter().map(|text| run_request(text, &mut session)));
    let mut skipped_names = BTreeSet::new();
    for line in EXCEPTIONS.lines() {
        let mut words = line.split(':').next().unwrap().split(' ');
        let has_layout = words.next().unwrap().split(',').any(|name| name == format!("{layout:?}"));
        if has_layout && words.next() == Some(&script.name) {
            skipped_names.extend(words.map(str::to_owned));
        }
    }
    loop {
        let mut rewriter = LayoutRewriter::new(layout, skipped_names.clone());
        let Some(Difference { request_index, actual, table_names }) =
            find_difference(script, &expected, &mut rewriter)
        else {
            return Ok(rewriter.tables.len());
        };
        if table_names.is_empty() || !is_restriction(&actual, layout) {
            return Err(format!(
                "{layout:?} {} {}: {}\n  expected {:?}\n  actual   {actual:?}",
                script.name,
                table_names.join(" "),
                script.requests[request_index],
                expected[request_index]
            ));
        }
        skipped_names.extend(table_names);
    }
}

fn check_layout(layout: TableLayout) {
    let check_all = move || {
        let (mut table_count, mut differences) = (0, Vec::new());
        for script in list_scripts() {
            match check_script(&script, layout) {
                Ok(count) => table_count += count,
                Err(difference) => differences.push(difference),
            }
        }
        println!("{layout:?}: {table_count} tables");
        assert!(
            differences.is_empty(),
            "{}\nIf PostgreSQL differs too, add the table to layout_exceptions.txt.",
            differences.join("\n")
        );
        assert!(table_count >= MIN_TABLE_COUNT, "only {table_count} tables had the layout");
    };
    // Statements expect the stack of a coroutine.
    std::thread::Builder::new().stack_size(8 << 20).spawn(check_all).unwrap().join().unwrap();
}

#[test]
fn partitioning_into_one_leaf_changes_no_answer() {
    check_layout(TableLayout::SingleLeaf);
}

#[test]
fn partitioning_into_several_leaves_changes_no_answer() {
    check_layout(TableLayout::SeveralLeaves);
}

#[test]
fn attaching_to_a_parent_changes_no_answer() {
    check_layout(TableLayout::Partition);
}

#[test]
fn widening_changes_no_answer() {
    check_layout(TableLayout::Wide);
}
