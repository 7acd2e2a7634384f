//! `COPY FROM`, whose rows arrive in separate executions but form one statement.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_executor::{compile_row_insert, compile_row_insert_completion, execute};
use celldb_sql_parser::ast::{CopyDirection, Statement};
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlResult, SqlState, Value};

const SCHEMA: &str = "
    CREATE TABLE node (id int PRIMARY KEY, parent_id int REFERENCES node);
    CREATE FUNCTION report_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RAISE NOTICE '% %', tg_name, (SELECT count(*) FROM node); RETURN NEW; END $$;
    CREATE TRIGGER start BEFORE INSERT ON node EXECUTE FUNCTION report_count();
    CREATE TRIGGER before BEFORE INSERT ON node FOR EACH ROW EXECUTE FUNCTION report_count();
    CREATE TRIGGER after AFTER INSERT ON node FOR EACH ROW EXECUTE FUNCTION report_count();
    CREATE TRIGGER finish AFTER INSERT ON node EXECUTE FUNCTION report_count()";

/// Returns the notices.
fn copy_rows(session: &mut TestSession, text: &str, rows: &[[i64; 2]]) -> SqlResult<Vec<String>> {
    let Statement::Copy(copy) = parse_statements(text)?.remove(0).statement else {
        panic!("{text} is no COPY")
    };
    let CopyDirection::In(target) = &copy.direction else { panic!("{text} has no FROM") };
    session.query_rows("BEGIN");
    let plan = session.run_with_host(|_, catalog| compile_row_insert(target, catalog))?;
    for row in rows {
        session
            .run_with_host(|host, _| execute(&plan, &row.map(Value::Int), host, &mut Vec::new()))?;
    }
    let completion = compile_row_insert_completion(&plan)?;
    session.run_with_host(|host, _| execute(&completion, &[], host, &mut Vec::new()))?;
    session.query_rows("COMMIT");
    Ok(session.notices.take())
}

#[test]
fn fires_after_triggers_and_checks_keys_at_the_end() {
    let rows = [[1, 2], [0, 9], [2, 1]];
    let notices =
        copy_rows(&mut TestSession::new(SCHEMA), "COPY node FROM STDIN WHERE id > 0", &rows);
    assert_eq!(
        notices.unwrap(),
        ["start 0", "before 0", "before 1", "after 2", "after 2", "finish 2"]
    );
    let result = copy_rows(&mut TestSession::new(SCHEMA), "COPY node FROM STDIN", &rows);
    assert_eq!(result.unwrap_err().state, SqlState::FOREIGN_KEY_VIOLATION);
}

#[test]
fn fires_statement_triggers_without_rows() {
    let notices = copy_rows(&mut TestSession::new(SCHEMA), "COPY node FROM STDIN", &[]);
    assert_eq!(notices.unwrap(), ["start 0", "finish 0"]);
}

#[test]
fn stable_function_sees_no_copied_row() {
    let mut session = TestSession::new(&SCHEMA.replace("LANGUAGE", "STABLE LANGUAGE"));
    let notices = copy_rows(&mut session, "COPY node FROM STDIN", &[[1, 2], [2, 1]]);
    assert_eq!(
        notices.unwrap(),
        ["start 0", "before 0", "before 0", "after 0", "after 0", "finish 0"]
    );
}
