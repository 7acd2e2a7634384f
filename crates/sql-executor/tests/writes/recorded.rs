//! Runs the cases of `tests/recorded`, whose `record.py` describes their format.

use std::path::Path;

use celldb_sql_executor::testing::TestSession;

const OUTCOME_PREFIX: &str = "-- =>";

#[derive(Default)]
struct Directives<'a> {
    schema: &'a str,
    check: &'a str,
    has_full_errors: bool,
}

fn run_step(text: &str, directives: &Directives, session: &mut TestSession) -> String {
    match session.run_script(&format!("{text}\n;{}", directives.check)) {
        Ok(answer) if answer.rows.first().is_none_or(Vec::is_empty) => answer.tag.to_string(),
        Ok(answer) => {
            Vec::from_iter(answer.rows.iter().map(|row| session.format_row(row))).join(" ")
        }
        Err(error) if directives.has_full_errors => {
            let fields = [&error.detail, &error.table, &error.column, &error.constraint];
            let fields =
                String::from_iter(fields.into_iter().flatten().flat_map(|field| [" | ", field]));
            format!("ERROR {} | {}{fields}", error.state.as_str(), error.message)
        }
        Err(error) => format!("ERROR {}", error.state.as_str()),
    }
}

/// Returns a description of the first step whose outcome is not listed.
fn find_difference(case: &str, directives: &Directives, memory_bytes: usize) -> Option<String> {
    let mut session = TestSession::new(directives.schema);
    session.limit_memory(memory_bytes);
    let lines = Vec::from_iter(case.lines());
    let is_outcome = |line: &str| line.starts_with(OUTCOME_PREFIX);
    let mut groups = lines.chunk_by(|left, right| is_outcome(left) == is_outcome(right));
    while let Some((text, outcomes)) = groups.next().zip(groups.next()) {
        let (text, expected) = (
            text.join("\n"),
            Vec::from_iter(outcomes.iter().map(|line| line[OUTCOME_PREFIX.len()..].trim())),
        );
        let actual = run_step(&text, directives, &mut session);
        let is_expected = match expected[..] {
            ["?"] => !actual.starts_with("ERROR"),
            // A known difference must show, so that its fix removes the line.
            [.., last] if let Some(difference) = last.strip_prefix("celldb: ") => {
                difference == actual.trim()
            }
            _ => expected.contains(&actual.trim()),
        };
        if !is_expected {
            return Some(format!("{text}\n  expected {expected:?}, actual {actual:?}"));
        }
    }
    None
}

fn check_file(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/recorded").join(name);
    let content = std::fs::read_to_string(path).unwrap();
    let (mut directives, mut differences) = (Directives::default(), Vec::new());
    for block in content.split("\n\n") {
        match block.lines().next() {
            Some("-- schema") => (directives.schema, directives.check) = (block, ""),
            Some("-- check") => directives.check = block,
            Some("-- errors: full") => directives.has_full_errors = true,
            _ => {
                assert!(block.contains(OUTCOME_PREFIX), "a case of {name} has no outcome: {block}");
                // The second run spills all queues and operators.
                differences.extend(
                    [32 << 20, 1]
                        .into_iter()
                        .find_map(|bytes| find_difference(block, &directives, bytes)),
                );
            }
        }
    }
    assert!(
        differences.is_empty(),
        "{} cases differ:\n{}",
        differences.len(),
        differences.join("\n")
    );
}

#[test]
fn enforces_constraints_with_recorded_errors() {
    check_file("constraints.sql");
}

#[test]
fn fires_triggers_in_recorded_order() {
    check_file("triggers.sql");
}

#[test]
fn interleaves_functions_with_operators() {
    check_file("evaluation_order.sql");
}

#[test]
fn interleaves_sources_with_their_readers() {
    check_file("call_order.sql");
}

#[test]
fn has_recorded_side_effects() {
    check_file("side_effects.sql");
}
