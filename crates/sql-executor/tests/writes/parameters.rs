//! Parameters fail where PostgreSQL's custom plans fail.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlState;

#[test]
fn invalid_parameter_consumes_no_sequence_value() {
    let mut session = TestSession::new("CREATE TABLE item (id serial, name varchar(2))");
    for rows in ["($1)", "('ok'), ($1)"] {
        let text = format!("INSERT INTO item (name) VALUES {rows}");
        let result = session.run_prepared(&text, |_, _| Ok(vec!["long".into()]));
        assert_eq!(result.unwrap_err().state, SqlState::STRING_DATA_RIGHT_TRUNCATION);
    }
    assert_eq!(session.query_rows("INSERT INTO item DEFAULT VALUES RETURNING id"), ["1"]);
}
