//! DDL where PostgreSQL fails or has no equal. `tests/conformance/definition/opened_tables.sql` has the rest.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlState;

const LEDGER: &str = "
    CREATE TABLE ledger (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
    CREATE TABLE first PARTITION OF ledger FOR VALUES IN (1);
    CREATE TABLE other PARTITION OF ledger DEFAULT PARTITION BY LIST (id);
    CREATE TABLE second PARTITION OF other FOR VALUES IN (2);
    CREATE TABLE third PARTITION OF other DEFAULT;
    INSERT INTO ledger VALUES (1, 10), (2, 20), (3, 30);
    CREATE FUNCTION run_text(command text) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN EXECUTE command; RETURN 1; END';
    CREATE FUNCTION try_text(command text) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN EXECUTE command; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END'";

fn assert_fails(session: &mut TestSession, text: &str, expected_state: SqlState) {
    assert_eq!(session.run_sql(text).map_err(|error| error.state), Err(expected_state), "{text}");
}

#[test]
fn function_in_rewrite_sees_old_rows_of_all_partitions() {
    for operator_memory_bytes in [1, 1 << 20] {
        let mut session = TestSession::new(LEDGER);
        session.limit_memory(operator_memory_bytes);
        session.query_rows(
            "CREATE FUNCTION find_amount(int) RETURNS bigint STABLE LANGUAGE sql
                AS 'SELECT amount FROM ledger WHERE id = $1';
            CREATE FUNCTION count_unfilled() RETURNS bigint LANGUAGE plpgsql
                AS 'BEGIN RETURN (SELECT count(*) FROM ledger WHERE unfilled IS NULL); END';
            ALTER TABLE ledger ALTER amount TYPE numeric USING find_amount(id % 3 + 1);
            ALTER TABLE ledger ADD unfilled bigint NOT NULL DEFAULT count_unfilled()",
        );
        let rows = session.query_rows("SELECT * FROM ledger ORDER BY id");
        assert_eq!(rows, ["1,20,3", "2,30,3", "3,10,3"]);
    }
}

#[test]
fn function_cannot_write_table_that_its_ddl_has_read() {
    let mut session = TestSession::new(LEDGER);
    session.query_rows(
        "CREATE TABLE lines (id int REFERENCES ledger ON DELETE CASCADE); INSERT INTO lines VALUES (1)",
    );
    for text in [
        "ALTER TABLE ledger ADD CHECK (run_text('UPDATE first SET amount = -1') < amount)",
        "ALTER TABLE third ADD CHECK (run_text('UPDATE ledger SET amount = -1') < amount)",
        "ALTER TABLE ledger ALTER amount TYPE int USING run_text('DELETE FROM second')",
        "ALTER TABLE lines ADD flag int DEFAULT try_text('INSERT INTO lines VALUES (2)')",
        "ALTER TABLE lines ADD flag int DEFAULT run_text('DELETE FROM ledger')",
    ] {
        assert_fails(&mut session, text, SqlState::FEATURE_NOT_SUPPORTED);
    }
    session.query_rows(
        "ALTER TABLE ledger ADD flag int DEFAULT run_text('INSERT INTO lines VALUES (2)')",
    );
    assert_eq!(session.query_rows("SELECT count(*) FROM lines"), ["4"]);
}

#[test]
fn refresh_cannot_read_its_own_view() {
    let mut session = TestSession::new(
        "CREATE FUNCTION get_previous() RETURNS int STABLE LANGUAGE sql AS 'SELECT 7';
        CREATE MATERIALIZED VIEW totals AS SELECT get_previous() AS total;
        CREATE UNIQUE INDEX ON totals (total);
        CREATE OR REPLACE FUNCTION get_previous() RETURNS int STABLE LANGUAGE sql
            AS 'SELECT total FROM totals'",
    );
    for option in ["", "CONCURRENTLY"] {
        let text = format!("REFRESH MATERIALIZED VIEW {option} totals");
        assert_fails(&mut session, &text, SqlState::FEATURE_NOT_SUPPORTED);
    }
    assert_eq!(session.query_rows("SELECT total FROM totals"), ["7"]);
}

#[test]
fn running_write_of_partition_protects_tables_that_refer_to_its_root() {
    let mut session = TestSession::new(LEDGER);
    session.query_rows("CREATE TABLE lines (id int REFERENCES ledger ON DELETE CASCADE)");
    let text = "DELETE FROM third WHERE run_text('CREATE INDEX ON lines (id)') = 1";
    assert_fails(&mut session, text, SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn row_move_inside_referenced_partition_is_an_update() {
    let mut session = TestSession::new(LEDGER);
    session.query_rows(
        "CREATE TABLE lines (id int REFERENCES other ON UPDATE CASCADE ON DELETE CASCADE);
        INSERT INTO lines VALUES (2);
        UPDATE ledger SET id = 4 WHERE id = 2",
    );
    assert_eq!(session.query_rows("SELECT id FROM lines"), ["4"]);
    session.query_rows(
        "MERGE INTO ledger USING (SELECT) AS one ON id = 4 WHEN MATCHED THEN UPDATE SET id = 2",
    );
    assert_eq!(session.query_rows("SELECT id FROM lines"), ["2"]);
}

#[test]
fn partition_key_expression_fixes_the_case_mapping() {
    let mut session =
        TestSession::new("CREATE TABLE payees (name text) PARTITION BY LIST (lower(name))");
    let database_name = session.query_rows("SELECT current_database()").remove(0);
    let text = format!("ALTER DATABASE {database_name} SET celldb.case_mapping = 'unicode'");
    assert_fails(&mut session, &text, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
    session.query_rows(&format!("DROP TABLE payees; {text}"));
}

#[test]
fn later_action_on_new_column_reaches_partitions() {
    let mut session = TestSession::new(LEDGER);
    session.query_rows("ALTER TABLE ledger ADD fee int DEFAULT 1, ALTER fee SET NOT NULL");
    assert_fails(&mut session, "UPDATE third SET fee = NULL", SqlState::NOT_NULL_VIOLATION);
}

#[test]
fn refuses_changes_of_the_meaning_of_a_whole_row() {
    let mut session = TestSession::new(
        "CREATE TABLE drafts (payer int, payee int); CREATE INDEX ON drafts ((drafts IS NULL));
        CREATE TABLE forms (payer int, CHECK (forms IS NOT NULL))",
    );
    for text in [
        "ALTER TABLE drafts ADD note text",
        "ALTER TABLE drafts DROP payee",
        "ALTER TABLE forms ADD forms text",
        "ALTER TABLE forms RENAME payer TO forms",
        "ALTER TABLE forms RENAME TO payer",
    ] {
        assert_fails(&mut session, text, SqlState::FEATURE_NOT_SUPPORTED);
    }
}

#[test]
fn pending_events_prevent_detach_and_cascading_drop_of_column() {
    let mut session = TestSession::new(LEDGER);
    session.query_rows(
        "CREATE TYPE status AS ENUM ('open');
        CREATE TABLE amounts (amount int PRIMARY KEY, state status);
        INSERT INTO amounts VALUES (10), (20), (30);
        ALTER TABLE ledger ADD FOREIGN KEY (amount) REFERENCES amounts INITIALLY DEFERRED",
    );
    let run_with_pending_check = |session: &mut TestSession, text| {
        session.query_rows("BEGIN; DELETE FROM amounts WHERE amount = 20");
        let result = session.run_sql(&format!("{text}; SET CONSTRAINTS ALL IMMEDIATE"));
        session.query_rows("ROLLBACK");
        result.unwrap_err().state
    };
    let state = run_with_pending_check(&mut session, "ALTER TABLE other DETACH PARTITION second");
    assert_eq!(state, SqlState::OBJECT_IN_USE);
    // Only a trigger's event has the whole row.
    let state = run_with_pending_check(&mut session, "DROP TYPE status CASCADE");
    assert_eq!(state, SqlState::FOREIGN_KEY_VIOLATION);
    session.query_rows(
        "CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER ignored AFTER DELETE ON amounts INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION ignore_row()",
    );
    let state = run_with_pending_check(&mut session, "DROP TYPE status CASCADE");
    assert_eq!(state, SqlState::OBJECT_IN_USE);
}
