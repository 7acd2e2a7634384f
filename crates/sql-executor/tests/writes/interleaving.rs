//! Another transaction commits after a statement has taken its snapshot, and before it locks a row.

use std::cell::Cell;

use celldb_sql_executor::testing::TestSession;

use crate::get_outcome;

const SCHEMA: &str = "
    CREATE FUNCTION pause_statement() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RAISE NOTICE 'paused'; RETURN NULL; END $$;
    CREATE TABLE parent (id int PRIMARY KEY);
    CREATE TABLE item (id int PRIMARY KEY, size int,
        parent_id int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
    INSERT INTO parent VALUES (1);
    INSERT INTO item VALUES (1, 10, 1), (2, 10, 1);
    CREATE TRIGGER pause BEFORE UPDATE OR DELETE ON item EXECUTE FUNCTION pause_statement()";
const MERGE: &str = "MERGE INTO item USING (VALUES (2)) source (key) ON id = key AND size < 50
    WHEN MATCHED AND size = 10 THEN DELETE WHEN MATCHED THEN UPDATE SET size = size * 2
    WHEN NOT MATCHED THEN INSERT VALUES (7, 0)";
const UPSERT: &str =
    "INSERT INTO item VALUES (2, 0), (3, 0) ON CONFLICT (id) DO UPDATE SET size = item.size * 2";
const GROWTH: &str = "UPDATE item SET size = 20 WHERE id = 2";
const DELETION: &str = "DELETE FROM item WHERE id = 2";
const RENUMBERING: &str = "UPDATE item SET id = 3 WHERE id = 2";

/// Each has a statement, and one that commits inside it. The result must be as if that ran first.
const CASES: [(&str, &str); 12] = [
    ("UPDATE item SET size = size * 2", GROWTH),
    ("UPDATE item SET size = 0 WHERE size = 10", GROWTH),
    ("UPDATE item SET size = 0", DELETION),
    ("DELETE FROM item USING parent WHERE size = parent.id * 10", GROWTH),
    (MERGE, GROWTH),
    (MERGE, DELETION),
    (MERGE, "UPDATE item SET size = 60 WHERE id = 2"),
    (UPSERT, GROWTH),
    (UPSERT, DELETION),
    (UPSERT, "INSERT INTO item VALUES (3, 4)"),
    ("DELETE FROM parent", RENUMBERING),
    ("UPDATE parent SET id = 5", RENUMBERING),
];
const QUERY: &str = "TABLE item ORDER BY id";

fn create_interleaved_session(inner_text: &'static str, may_restart: bool) -> TestSession {
    let mut session = TestSession::new(SCHEMA);
    let other = Cell::new(Some(session.open_session()));
    session.raise_hook = Some(Box::new(move || {
        if let Some(mut other) = other.take() {
            other.query_rows(inner_text);
        }
        may_restart
    }));
    session
}

fn run_interleaved(
    level: &str,
    (text, inner_text): (&str, &'static str),
    may_restart: bool,
) -> String {
    let mut session = create_interleaved_session(inner_text, may_restart);
    get_outcome(&mut session, &format!("BEGIN ISOLATION LEVEL {level}; {text}; COMMIT; {QUERY}"))
}

fn assert_serial_outcomes(level: &str, may_restart: bool) {
    for case @ (text, inner_text) in CASES {
        let expected =
            TestSession::new(SCHEMA).query_rows(&format!("{inner_text}; {text}; {QUERY}"));
        assert_eq!(
            run_interleaved(level, case, may_restart),
            expected.join(" "),
            "{level}: {case:?}"
        );
    }
}

#[test]
fn restarts_on_a_changed_row() {
    assert_serial_outcomes("SERIALIZABLE", true);
    assert_serial_outcomes("READ COMMITTED", true);
}

#[test]
fn read_committed_rechecks_the_row_if_it_cannot_restart() {
    assert_serial_outcomes("READ COMMITTED", false);
}

#[test]
fn serializable_fails_if_it_cannot_restart() {
    for case in CASES {
        assert_eq!(run_interleaved("SERIALIZABLE", case, false), "40001", "{case:?}");
    }
}

/// Each query returns the first item before it locks the second, which has grown meanwhile.
const LOCKING_QUERIES: [&str; 8] = [
    "SELECT id FROM (SELECT * FROM item WHERE size = 10) small",
    "SELECT id FROM (SELECT * FROM (SELECT id, size * 2 AS total FROM item) a WHERE total < 30) b",
    "SELECT total FROM (SELECT id, size * 2 AS total FROM item) doubled",
    "SELECT id FROM (SELECT item.id FROM item JOIN parent ON size = parent.id * 10) joined",
    "SELECT size + 1, id FROM item ORDER BY 1, 2",
    "SELECT item.id, parent.id FROM item LEFT JOIN parent ON size = parent.id * 10",
    "SELECT item.id, flag FROM (SELECT id, true AS flag FROM parent) flagged RIGHT JOIN item ON size = 10",
    "SELECT item.id FROM item LEFT JOIN parent ON size = 10 WHERE coalesce(parent.id, 0) = 1",
];

#[test]
fn read_committed_repeats_the_conditions_and_outputs_above_a_changed_row() {
    for query in LOCKING_QUERIES {
        let target = if query.contains("FROM item LEFT") || query.contains("RIGHT") {
            "OF item"
        } else {
            ""
        };
        let text = format!(
            "CREATE TEMP TABLE seen (value text); DO $$ DECLARE found_row record; BEGIN
                FOR found_row IN {query} FOR UPDATE {target} LOOP
                    RAISE NOTICE 'paused'; INSERT INTO seen VALUES (found_row::text);
                END LOOP; END $$"
        );
        // With nine earlier rows, the first item ends the loop's first batch.
        let script = format!(
            "BEGIN; INSERT INTO item SELECT generate_series(-9, -1), 10, 1; COMMIT;
            BEGIN ISOLATION LEVEL READ COMMITTED; {text}; COMMIT; TABLE seen ORDER BY 1"
        );
        let expected = TestSession::new(SCHEMA).query_rows(&format!("{GROWTH}; COMMIT; {script}"));
        let mut session = create_interleaved_session(GROWTH, false);
        assert_eq!(get_outcome(&mut session, &script), expected.join(" "), "{query}");
    }
}
