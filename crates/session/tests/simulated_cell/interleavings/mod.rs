//! Scripts of interleaved sessions, with PostgreSQL's answers at READ COMMITTED.
//! `tests/differential/check_interleavings.py` runs the same files on PostgreSQL.
//!
//! | Line | Meaning |
//! |---|---|
//! | `== name` | Starts a script on a new database. It runs at both isolation levels. |
//! | `== name (read committed)` | Starts a script that runs only at that level. |
//! | `A: sql` | Session `A` runs `sql`, which must succeed without waiting. |
//! | `A: sql => answer` | The answer is the error, or else all rows, or else the last command tag. |
//! | `A: sql => waits` | `sql` must not have finished. |
//! | `A: => answer` | The answer to the statement that was waiting. |

use std::collections::HashMap;

use celldb_sql_executor::testing::TableLayout;

use crate::cell::{run_scenario, sleep_millis};
use crate::client::{Client, Messages, set_table_layout};

/// The virtual time after which a statement counts as waiting.
const WAIT_MILLIS: u64 = 300;

fn summarize_answer(messages: &str) -> String {
    let messages: Vec<_> = messages.split("; ").collect();
    let select =
        |prefix| messages.iter().copied().filter(move |message| message.starts_with(prefix));
    let rows: Vec<_> = select("(").collect();
    match select("ERROR").next() {
        Some(error) => error.to_owned(),
        None if rows.is_empty() => messages[messages.len() - 2].to_owned(),
        None => rows.join(" "),
    }
}

fn run_script(name: &str, steps: &str, isolation_level: &str) -> Result<(), String> {
    let mut result = Ok(());
    run_scenario(async |cell| {
        let mut clients = HashMap::new();
        for step in steps.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
            let (request, expected) = step.split_once(" => ").unwrap_or((step, ""));
            let (session, sql) = request.split_once(':').unwrap();
            let settings = [("default_transaction_isolation", isolation_level)];
            let client =
                clients.entry(session).or_insert_with(|| Client::open(&cell, 0, &settings));
            if !sql.is_empty() {
                client.submit(Messages::new().query(sql));
            }
            sleep_millis(WAIT_MILLIS).await;
            let actual = match client.count_unread_replies() {
                0 => "waits".to_owned(),
                _ => summarize_answer(&client.receive().await),
            };
            let has_succeeded = actual != "waits" && !actual.starts_with("ERROR");
            if actual != expected && !(expected.is_empty() && has_succeeded) {
                result = Err(format!("{name}, at {isolation_level}\n  {step}\n  actual: {actual}"));
                return;
            }
        }
    });
    result
}

fn list_failures(text: &str) -> Vec<String> {
    let mut failures = Vec::new();
    for script in text.split("== ").skip(1) {
        let (name, steps) = script.split_once('\n').unwrap();
        failures.extend(run_script(name, steps, "read committed").err());
        if !name.ends_with("(read committed)") {
            failures.extend(run_script(name, steps, "serializable").err());
        }
    }
    failures
}

/// Also runs the scripts with other table layouts, up to a statement that such a table refuses.
fn run_scripts(text: &str) {
    const REFUSALS: [&str; 3] =
        ["actual: ERROR 0A000", "actual: ERROR 42809", "actual: ERROR 42P16"];
    let mut failures = list_failures(text);
    for layout in [TableLayout::SeveralLeaves, TableLayout::Partition] {
        set_table_layout(layout, &[]);
        let depends_on_layout = |failure: &String| {
            REFUSALS.iter().any(|refusal| failure.ends_with(refusal))
                || ["pg_relation_size", "A concurrent index build"]
                    .iter()
                    .any(|part| failure.contains(part))
        };
        let other_failures =
            list_failures(text).into_iter().filter(|failure| !depends_on_layout(failure));
        failures.extend(other_failures.map(|failure| format!("{layout:?}: {failure}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn escalation_loses_no_write() {
    run_scripts(include_str!("escalation.txt"));
}

#[test]
fn discarded_runs_leave_no_effect() {
    run_scripts(include_str!("discarded_runs.txt"));
}

#[test]
fn locks_protect_rows_keys_and_sequences() {
    run_scripts(include_str!("locks.txt"));
}

#[test]
fn savepoints_restore_the_whole_state() {
    run_scripts(include_str!("savepoints.txt"));
}

#[test]
fn table_locks_delay_only_their_tables() {
    run_scripts(include_str!("table_locks.txt"));
}

#[test]
fn sessions_see_and_stop_each_other() {
    run_scripts(include_str!("activity.txt"));
}

#[test]
fn cursors_compute_each_row_when_it_is_fetched() {
    run_scripts(include_str!("cursors.txt"));
}
