//! Overload refuses no release of an advisory lock, and every other statement of its holder that
//! has not been cancelled.

use crate::cell::{SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const UNLOCK: &str = "SELECT pg_advisory_unlock(1)";
const CREATE_FUNCTIONS: &str = "
    CREATE FUNCTION unlock_job(id int) RETURNS bool LANGUAGE sql AS 'SELECT pg_advisory_unlock(id)';
    CREATE FUNCTION finish_job(id int) RETURNS void LANGUAGE plpgsql
        AS 'BEGIN DELETE FROM items; PERFORM unlock_job(id); END';
    CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM items';
    CREATE VIEW unlocked AS SELECT pg_advisory_unlock(1) AS is_unlocked;
    CREATE VIEW old_name AS SELECT unlock_job(1) AS is_unlocked;
    CREATE VIEW \"Renamed\" AS TABLE old_name;
    CREATE VIEW \"Lock Release\" AS TABLE unlocked;
    CREATE VIEW lock$release AS TABLE unlocked;
    ALTER VIEW old_name RENAME TO new_name;
    CREATE TABLE queues (id int PRIMARY KEY);
    CREATE TABLE jobs (id int, queue_id int REFERENCES queues ON DELETE CASCADE);
    INSERT INTO queues VALUES (1);
    INSERT INTO jobs VALUES (1, 1);
    CREATE FUNCTION unlock_row() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_unlock(OLD.id); RETURN NULL; END';
    CREATE TRIGGER unlock_row AFTER DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION unlock_row()";

/// Returns the holder of lock 1 and the clients that overload its node for 5 s.
async fn overload_holder(cell: &SimulatedCell) -> (Client, Vec<Client>) {
    let mut holder = connect_with_table(cell).await;
    let reply = holder.query(CREATE_FUNCTIONS).await;
    assert!(!reply.contains("ERROR"), "{reply}");
    holder.query(&format!("SELECT pg_advisory_lock(1); PREPARE unlock AS {UNLOCK}")).await;
    let mut busy_clients = Vec::new();
    for _ in 0..3 {
        let busy_client = Client::connect(cell, 0).await;
        busy_client.submit(Messages::new().query("SELECT pg_sleep(5)"));
        busy_clients.push(busy_client);
    }
    sleep_millis(100).await;
    cell.get_owner().server.set_max_coroutine_count(4);
    (holder, busy_clients)
}

#[test]
fn overload_refuses_no_release() {
    let query = |text: &str| Messages::new().query(text);
    let parse = || Messages::new().parse("", "SELECT pg_advisory_unlock($1::bigint)");
    let derived_key = "/* job */ SELECT pg_catalog.pg_advisory_unlock(
        hashtext(substr(md5('job'), 1, 16))::bigint * 0 + 1) AS unlocked;";
    for requests in [
        vec![query(UNLOCK)],
        vec![query(derived_key)],
        vec![query("EXECUTE unlock")],
        vec![query("/* pool */ SELECT pg_advisory_unlock_all()")],
        vec![Messages::new().run(UNLOCK).sync()],
        vec![parse().sync(), Messages::new().run_prepared("", &["1"]).sync()],
        vec![query("BEGIN"), query(UNLOCK), query("COMMIT")],
        vec![query("SELECT finish_job(1)")],
        vec![query("TABLE unlocked")],
        vec![query("TABLE \"Renamed\"")],
        vec![query("TABLE \"Lock Release\"")],
        vec![query("DO $$ BEGIN PERFORM is_unlocked FROM lock$release; END $$")],
        vec![query("DELETE FROM jobs")],
        vec![query("DELETE FROM queues")],
        vec![query("DO $$ BEGIN PERFORM pg_advisory_unlock(1); END $$")],
        vec![query("SELECT pg_advisory_unlock(count(*) * 0 + 1) FROM items")],
        vec![
            Messages::new().parse("", "SELECT unlock_job($1)").sync(),
            Messages::new().run_prepared("", &["1"]).sync(),
        ],
    ] {
        run_scenario(async |cell| {
            let (mut holder, _busy_clients) = overload_holder(&cell).await;
            for request in requests {
                let reply = holder.send(request).await;
                assert!(!reply.contains("ERROR") && !reply.contains("FATAL"), "{reply}");
            }
            assert_eq!(holder.query("TABLE items").await, "ERROR 53000; idle");
            sleep_millis(6000).await;
            let mut other = Client::connect(&cell, 1).await;
            let reply = other.query("SELECT pg_try_advisory_lock(1)").await;
            assert!(reply.contains("(t)"), "{reply}");
        });
    }
}

#[test]
fn a_release_admits_no_other_work() {
    for requests in [
        &["SELECT pg_advisory_unlock(2), pg_sleep(0.01)"; 4][..],
        &["SELECT pg_advisory_unlock((SELECT count(*) FROM items))"; 4],
        &["SELECT finish_job(2), pg_advisory_lock(3)"; 4],
        &["SELECT count_items()"],
        &["TABLE jobs"],
        &["DELETE FROM jobs WHERE id = 2"; 4],
        &["SELECT pg_advisory_unlock(2); INSERT INTO items VALUES (1)"],
        &["BEGIN", "SELECT pg_advisory_unlock(2)", "INSERT INTO items VALUES (1)"],
        &[UNLOCK, UNLOCK],
    ] {
        run_scenario(async |cell| {
            let (mut holder, _busy_clients) = overload_holder(&cell).await;
            for (index, request) in requests.iter().enumerate() {
                let reply = holder.query(request).await;
                assert_eq!(reply.contains("ERROR 53000"), index + 1 == requests.len(), "{reply}");
            }
        });
    }
}

#[test]
fn known_issue_overload_refuses_a_release_by_a_computed_name() {
    run_scenario(async |cell| {
        let (mut holder, _busy_clients) = overload_holder(&cell).await;
        let text = "DO $$ BEGIN EXECUTE 'SELECT pg_advisory_' || 'unlock(1)'; END $$";
        assert_eq!(holder.query(text).await, "ERROR 53000; idle");
    });
}

#[test]
fn a_queued_request_that_is_cancelled_reports_the_cancellation() {
    for messages in [
        Messages::new().query("INSERT INTO items VALUES (1)"),
        Messages::new().run("INSERT INTO items VALUES (1)").sync(),
    ] {
        run_scenario(async |cell| {
            let (mut client, _busy_clients) = overload_holder(&cell).await;
            client.submit(messages);
            sleep_millis(100).await;
            client.cancel();
            assert_eq!(client.receive().await, "ERROR 57014; idle");
            assert_eq!(client.query("TABLE items").await, "ERROR 53000; idle");
            sleep_millis(6000).await;
            assert_eq!(client.query("TABLE items").await, "<id,name>; SELECT 0; idle");
        });
    }
}
