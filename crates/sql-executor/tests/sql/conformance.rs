//! Runs `tests/conformance` against the answers recorded from PostgreSQL. See its `compare.py`.
//!
//! `CONFORMANCE_FILE=joins` selects the files whose path contains that text.

use std::path::{Path, PathBuf};

use celldb_sql_executor::testing::{Answer, TestSession, TransactionStatus};
use celldb_sql_executor::{ResultColumn, create_context};

use celldb_sql_types::{FIRST_USER_OID, SqlResult, parse_text};
use serde_json::{Value as Json, json};

/// The session crate implements these, so they are omitted.
const SERVER_COMMANDS: [&str; 7] =
    ["COPY", "DEALLOCATE", "DECLARE", "DISCARD", "EXECUTE", "FETCH", "PREPARE"];
/// The starts of the statements whose answers depend on those commands, or on a server's session.
const SERVER_STATEMENTS: &str = include_str!("server_statements.txt");

struct Case {
    line_number: usize,

    parameters: Option<Vec<Option<String>>>,
    expected: Json,
}

fn list_files() -> Vec<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/conformance");
    let pattern = std::env::var("CONFORMANCE_FILE").unwrap_or_default();
    let mut paths: Vec<_> = [root.join("definition"), root]
        .iter()
        .flat_map(|directory| directory.read_dir().unwrap())
        .map(|entry| entry.unwrap().path().canonicalize().unwrap())
        .filter(|path| path.extension().is_some_and(|extension| extension == "sql"))
        .filter(|path| path.to_string_lossy().contains(&pattern))
        .collect();
    paths.sort();
    assert!(!paths.is_empty(), "no file matches {pattern:?}");
    paths
}

fn read_cases(path: &Path) -> Vec<Case> {
    let answers = std::fs::read_to_string(path.with_extension("sql.expected.jsonl")).unwrap();
    let mut answers = answers.lines().map(|line| serde_json::from_str(line).unwrap());
    let (mut cases, mut parameters) = (Vec::new(), None);
    for (line_number, line) in (1..).zip(std::fs::read_to_string(path).unwrap().lines()) {
        if let Some(values) = line.strip_prefix("-- parameters: ") {
            parameters = serde_json::from_str(values).unwrap();
        } else if !line.starts_with("--") && line.trim_end().ends_with(';') {
            let expected = answers.next().unwrap();
            cases.push(Case { line_number, parameters: parameters.take(), expected });
        }
    }
    assert_eq!(answers.next(), None, "{} has fewer statements than answers", path.display());
    cases
}

fn format_oids(oids: impl Iterator<Item = u32>) -> Json {
    oids.map(|oid| if oid < FIRST_USER_OID { json!(oid) } else { json!("user-defined") }).collect()
}

fn run_case(case: &Case, session: &mut TestSession, actual: &mut Json) -> SqlResult<Answer> {
    let text = case.expected["sql"].as_str().unwrap();
    let Some(parameters) = &case.parameters else { return session.run_script(text) };
    session.run_prepared(text, |plan, host| {
        actual["parameter_oids"] =
            format_oids(plan.get_described_types().iter().map(|data_type| data_type.get_oid()));
        actual["described_oids"] =
            format_oids(plan.get_columns().iter().map(ResultColumn::get_type_oid));
        let context = create_context(plan.get_catalog(), host);
        let types = plan
            .get_parameter_types()
            .iter()
            .copied()
            .chain(std::iter::repeat(celldb_sql_types::Type::Text));
        (parameters.iter().zip(types))
            .map(|(text, data_type)| {
                text.as_ref().map_or(Ok(celldb_sql_types::Value::Null), |text| {
                    parse_text(text, data_type, &context)
                })
            })
            .collect()
    })
}

fn add_result(result: &SqlResult<Answer>, session: &TestSession, actual: &mut Json) {
    actual["transaction_status"] = json!(match session.get_transaction_status() {
        TransactionStatus::Idle => "IDLE",
        TransactionStatus::InBlock => "INTRANS",
        TransactionStatus::Failed => "INERROR",
    });
    match result {
        Ok(answer) => {
            actual["command_tag"] = json!(answer.tag.to_string());
            let Some(columns) = &answer.columns else { return };
            actual["column_names"] = columns.iter().map(|column| column.name.as_str()).collect();
            actual["type_oids"] = format_oids(columns.iter().map(ResultColumn::get_type_oid));
            actual["rows"] = answer
                .rows
                .iter()
                .map(|row| row.iter().map(|value| session.format_value(value)).collect::<Json>())
                .collect();
        }
        Err(error) => {
            actual["sqlstate"] = json!(error.state.as_str());
            if let Some(name) = &error.constraint {
                actual["constraint_name"] = json!(name);
            }
        }
    }
}

fn sort_unordered_rows(answer: &mut Json) {
    let is_ordered = answer["sql"].as_str().unwrap().to_uppercase().contains("ORDER BY");
    if let (false, Some(Json::Array(rows))) = (is_ordered, answer.get_mut("rows")) {
        rows.sort_by_cached_key(Json::to_string);
    }
}

/// Returns the numbers of equal and of different answers.
pub fn check_file(path: &Path, session: &mut TestSession) -> (usize, usize) {
    let (mut equal_count, mut different_count) = (0, 0);
    for mut case in read_cases(path) {
        let text = case.expected["sql"].as_str().unwrap();
        if SERVER_COMMANDS.iter().any(|command| text.starts_with(command)) {
            continue;
        }
        let entry = format!("{}: {text}", path.file_stem().unwrap().display());
        let mut actual = json!({"sql": case.expected["sql"]});
        let result = run_case(&case, session, &mut actual);
        if SERVER_STATEMENTS.lines().any(|line| entry.starts_with(line)) {
            continue;
        }
        add_result(&result, session, &mut actual);
        [&mut actual, &mut case.expected].into_iter().for_each(sort_unordered_rows);
        if actual == case.expected {
            equal_count += 1;
            continue;
        }
        different_count += 1;
        println!("{}:{}: {}", path.display(), case.line_number, actual["sql"]);
        result.inspect_err(|error| println!("  error: {error}")).ok();
        for (key, expected) in case.expected.as_object().unwrap() {
            if actual[key] != *expected
                && (actual.get(key).is_some() || key == "sqlstate" || key == "constraint_name")
            {
                println!("  {key}: expected {expected}, actual {}", actual[key]);
            }
        }
    }
    (equal_count, different_count)
}

fn check_files(configure: fn(&mut TestSession)) {
    let check_all = move || {
        list_files()
            .iter()
            .map(|path| {
                let mut session = TestSession::new("");
                configure(&mut session);
                check_file(path, &mut session)
            })
            .collect::<(Vec<_>, Vec<_>)>()
    };
    // Statements expect the stack of a coroutine.
    let thread = std::thread::Builder::new().stack_size(8 << 20).spawn(check_all).unwrap();
    let (equal_counts, different_counts) = thread.join().unwrap();
    println!("equal answers: {}", equal_counts.iter().sum::<usize>());
    assert_eq!(different_counts.iter().sum::<usize>(), 0, "answers differ from PostgreSQL's");
}

#[test]
fn gives_recorded_answers() {
    check_files(|_| {});
}

#[test]
fn spills_without_changing_answers() {
    check_files(|session| session.limit_memory(1));
}
