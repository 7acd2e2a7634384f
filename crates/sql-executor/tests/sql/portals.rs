//! Suspended queries.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_executor::{Portal, RowSink};
use celldb_sql_types::{SqlResult, SqlState, Value};

struct BatchSink(Vec<Vec<Value>>, u64);

impl RowSink for BatchSink {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.0.write_row(row)
    }

    fn get_fetch_limit(&self) -> u64 {
        self.1
    }
}

fn open_portal(query: &str) -> (TestSession, Portal) {
    let mut session = TestSession::new(
        "CREATE TABLE items (id int PRIMARY KEY, name text); CREATE SEQUENCE calls;
         INSERT INTO items SELECT i, 'old' FROM generate_series(1, 4) i; COMMIT; BEGIN",
    );
    let portal = session.run_with_host(|host, catalog| {
        Portal::open(&host.get_plan_cache().prepare(query, &[], catalog)?, &[], host)
    });
    (session, portal.unwrap())
}

fn fetch_rows(
    session: &mut TestSession,
    portal: &mut Portal,
    row_count: u64,
) -> SqlResult<Vec<String>> {
    let mut sink = BatchSink(Vec::new(), row_count);
    session.run_with_host(|host, _| portal.fetch_rows(host, &mut sink))?;
    Ok(sink.0.iter().map(|row| session.format_row(row)).collect())
}

#[test]
fn computes_only_fetched_rows() {
    let (session, portal) = &mut open_portal("SELECT nextval('calls'), 6 / (4 - id) FROM items");
    assert_eq!(fetch_rows(session, portal, 2).unwrap(), ["1,2", "2,3"]);
    assert_eq!(session.query_rows("SELECT nextval('calls')"), ["3"]);
    assert_eq!(fetch_rows(session, portal, 1).unwrap(), ["4,6"]);
    assert_eq!(fetch_rows(session, portal, 1).unwrap_err().state, SqlState::DIVISION_BY_ZERO);
}

#[test]
fn keeps_snapshot_across_later_writes() {
    let (session, portal) =
        &mut open_portal("SELECT id, (SELECT name FROM items i WHERE i.id = items.id) FROM items");
    assert_eq!(fetch_rows(session, portal, 1).unwrap(), ["1,old"]);
    session.query_rows("UPDATE items SET name = 'new'; DELETE FROM items WHERE id = 3; INSERT INTO items VALUES (5)");
    assert_eq!(fetch_rows(session, portal, 9).unwrap(), ["2,old", "3,old", "4,old"]);
    assert_eq!(fetch_rows(session, portal, 9).unwrap(), [""; 0]);
}

#[test]
fn locks_only_fetched_rows() {
    let (session, portal) = &mut open_portal("SELECT id FROM items ORDER BY id FOR UPDATE");
    assert_eq!(fetch_rows(session, portal, 2).unwrap(), ["1", "2"]);
    let unlocked_ids =
        session.open_session().query_rows("SELECT id FROM items FOR UPDATE SKIP LOCKED");
    assert_eq!(unlocked_ids, ["3", "4"]);
}

#[test]
fn fetches_loop_rows_in_batches() {
    let mut session = TestSession::new(
        "CREATE SEQUENCE calls;
         CREATE FUNCTION count_calls(last_id int) RETURNS bigint LANGUAGE plpgsql AS $$
         DECLARE item record; first_value bigint := nextval('calls');
         BEGIN
             FOR item IN SELECT id, nextval('calls') FROM generate_series(1, 100) id LOOP
                 EXIT WHEN item.id = last_id;
             END LOOP;
             RETURN currval('calls') - first_value;
         END $$",
    );
    assert_eq!(
        session.query_rows("SELECT count_calls(10), count_calls(11), count_calls(0)"),
        ["10,60,100"]
    );
}
