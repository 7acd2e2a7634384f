//! Queues that exceed the memory of an operator.

use celldb_sql_executor::testing::TestSession;

use crate::get_outcome;

const MEMORY_BYTES: usize = 16 << 10;

#[test]
fn cascades_along_a_long_chain_without_recursion() {
    let mut session = TestSession::new(
        "CREATE TABLE node (id int PRIMARY KEY, parent_id int UNIQUE REFERENCES node ON DELETE CASCADE);
         INSERT INTO node SELECT id, nullif(id - 1, 0) FROM generate_series(1, 20000) id",
    );
    session.limit_memory(MEMORY_BYTES);
    assert_eq!(
        get_outcome(&mut session, "DELETE FROM node WHERE id = 2; SELECT id FROM node"),
        "1"
    );
    assert!(session.space.get_spilled_bytes() > 0);
}

#[test]
fn keeps_spilled_deferred_events_across_savepoints() {
    let mut session = TestSession::new(
        "CREATE TABLE item (id int, note text);
         CREATE TABLE log (number serial, id int, note text);
         CREATE FUNCTION log_item() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO log (id, note) VALUES (NEW.*); RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER log AFTER INSERT ON item INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION log_item()",
    );
    session.limit_memory(MEMORY_BYTES);
    let [first, discarded, last] = ["1, 1000", "5001, 6000", "1001, 2000"].map(|range| {
        format!("INSERT INTO item SELECT id, md5(id::text) FROM generate_series({range}) id")
    });
    session.query_rows(&format!(
        "BEGIN; {first}; SAVEPOINT saved; {discarded}; ROLLBACK TO saved; {last}; COMMIT"
    ));
    let query = "SELECT count(*), bool_and(id = number AND note = md5(id::text)) FROM log";
    assert_eq!(session.query_rows(query), ["2000,t"]);
    assert!(session.space.get_spilled_bytes() > 0);
}
