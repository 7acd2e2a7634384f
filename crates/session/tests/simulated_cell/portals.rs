//! What a prepared statement or a portal keeps from the time at which it was made, and row limits.

use crate::cell::{run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

#[test]
fn a_query_that_stops_at_its_row_limit_commits_its_effects() {
    run_scenario(async |cell| {
        let (mut client, mut listener) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        listener.query("LISTEN jobs").await;
        let setup = "CREATE FUNCTION list_jobs() RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$
                BEGIN
                    EXECUTE 'SELECT add_item()';
                    PERFORM pg_notify('jobs', 'a');
                    RETURN QUERY VALUES (1), (2), (3);
                END $$;
            CREATE FUNCTION add_item() RETURNS void LANGUAGE sql AS 'INSERT INTO items VALUES (1)'";
        client.query(setup).await;
        let limit_rows = |text| Messages::new().parse("", text).bind("", "", 0, &[]).execute("", 1);
        let answer = client.send(limit_rows("SELECT * FROM list_jobs()").sync()).await;
        assert_eq!(answer, "parsed; bound; (1); suspended; idle");
        assert_eq!(client.query("SELECT id FROM items").await, "<id>; (1); SELECT 1; idle");
        assert_eq!(listener.receive().await, "notification jobs a");

        let query = "SELECT 1 / (2 - n) FROM generate_series(1, 3) n";
        let answer = client.send(limit_rows(query).sync()).await;
        assert_eq!(answer, "parsed; bound; (1); suspended; idle");
    });
}

#[test]
fn a_portal_has_the_rows_and_the_names_of_its_bind() {
    let cases = [
        ("SELECT id FROM items", "DELETE FROM items", "(1); SELECT 1; open"),
        ("SELECT id FROM items", "INSERT INTO items VALUES (2)", "(1); SELECT 1; open"),
        ("SELECT id FROM items", "SET LOCAL search_path = other", "(1); SELECT 1; open"),
        ("DELETE FROM items RETURNING id", "SET LOCAL search_path = other", "(1); DELETE 1; open"),
    ];
    for (query, statement, expected) in cases {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            let setup = "CREATE SCHEMA other; CREATE TABLE other.items AS SELECT 77 AS id;
                INSERT INTO items VALUES (1); COMMIT; BEGIN";
            client.query(setup).await;
            client.send(Messages::new().parse("", query).bind("rows", "", 0, &[]).sync()).await;
            client.query(statement).await;
            let answer = client.send(Messages::new().execute("rows", 0).sync()).await;
            assert_eq!(answer, expected, "{query} after {statement}");
        });
    }
}

#[test]
fn a_portal_does_not_show_a_commit_after_its_bind() {
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"] {
        run_scenario(async |cell| {
            let (mut client, mut writer) =
                (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
            client.query(begin).await;
            let messages =
                Messages::new().parse("", "SELECT id FROM items").bind("rows", "", 0, &[]);
            assert_eq!(client.send(messages.sync()).await, "parsed; bound; open");
            assert_eq!(writer.query("INSERT INTO items VALUES (1)").await, "INSERT 0 1; idle");
            let answer = client.send(Messages::new().execute("rows", 0).sync()).await;
            assert_eq!(answer, "SELECT 0; open", "{begin}");
        });
    }
}

const LEDGER: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE payouts (account_id int REFERENCES accounts ON DELETE CASCADE, amount int);
    INSERT INTO accounts VALUES (1, 100); INSERT INTO payouts VALUES (1, 40);
    CREATE SEQUENCE numbers; SELECT nextval('numbers'); SET app.tenant = 1;
    CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql
        AS 'UPDATE accounts SET balance = balance - $1 RETURNING balance';
    CREATE FUNCTION get_balance() RETURNS int LANGUAGE plpgsql SET search_path = public
        AS 'BEGIN RETURN (SELECT balance FROM accounts); END';
    CREATE FUNCTION get_amount() RETURNS int LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN (SELECT amount FROM payouts); END';
    CREATE FUNCTION get_limit() RETURNS int LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN get_balance(); END'";
const CHANGE_BALANCE: &str = "UPDATE accounts SET balance = 70";
const CHANGE_AMOUNT: &str = "UPDATE payouts SET amount = 5";

/// Binds `query` at READ COMMITTED, runs `statement`, and fetches. `expected` is PostgreSQL's value.
fn check_late_fetch(query: &str, statement: &str, is_other_session: bool, expected: &str) {
    run_scenario(async |cell| {
        let (mut client, mut other) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        assert!(client.query(LEDGER).await.ends_with("CREATE FUNCTION; idle"));
        client.query("BEGIN ISOLATION LEVEL READ COMMITTED").await;
        let messages = Messages::new().parse("", query).bind("rows", "", 0, &[]).sync();
        assert_eq!(client.send(messages).await, "parsed; bound; open", "{query}");
        let answer = if is_other_session { &mut other } else { &mut client }.query(statement).await;
        assert!(!answer.contains("ERROR"), "{statement}: {answer}");
        let answer = client.send(Messages::new().execute("rows", 0).sync()).await;
        assert_eq!(answer, format!("({expected}); SELECT 1; open"), "{query} after {statement}");
    });
}

#[test]
fn a_portal_has_the_session_state_of_its_first_fetch() {
    let read_tenant = "SELECT current_setting('app.tenant') FROM payouts";
    let change_both = &format!("SET app.tenant = 2; {CHANGE_AMOUNT}");
    let cases = [
        (read_tenant, "SET LOCAL app.tenant = 2", "2"),
        (read_tenant, "SELECT set_config('app.tenant', '2', true)", "2"),
        (read_tenant, CHANGE_AMOUNT, "1"),
        ("SELECT current_setting('app.region')", "SET LOCAL app.region = 2", "2"),
        (read_tenant, change_both, "2"),
        ("SELECT amount FROM payouts", change_both, "40"),
        ("SELECT amount + get_balance() FROM payouts", change_both, "140"),
        ("SELECT currval('numbers')", "SELECT nextval('numbers')", "2"),
        (
            "SELECT extract(hour FROM to_timestamp(amount)) FROM payouts",
            "SET TimeZone = 'Asia/Tokyo'",
            "9",
        ),
    ];
    for (query, statement, expected) in cases {
        check_late_fetch(query, statement, false, expected);
    }
}

#[test]
fn only_the_volatile_functions_of_a_portal_see_changes_after_its_bind() {
    let cases = [
        ("SELECT get_balance() FROM payouts", CHANGE_BALANCE, "70"),
        ("SELECT get_amount()", CHANGE_AMOUNT, "40"),
        ("SELECT get_limit()", CHANGE_BALANCE, "70"),
        ("SELECT get_amount() + get_balance()", CHANGE_BALANCE, "110"),
        ("SELECT get_amount() + get_balance()", CHANGE_AMOUNT, "140"),
        ("SELECT 60 / (100 - get_balance())", CHANGE_BALANCE, "2"),
        ("SELECT get_balance() + (SELECT amount FROM payouts)", CHANGE_AMOUNT, "140"),
        ("SELECT pay(amount) FROM payouts", CHANGE_BALANCE, "30"),
        ("SELECT pay(amount) FROM payouts", "UPDATE payouts SET amount = 5 WHERE false", "60"),
        ("SELECT pay(get_amount())", "SELECT 1", "60"),
        ("SELECT pay(amount) FROM payouts", CHANGE_AMOUNT, "60"),
        ("SELECT pay(amount) FROM payouts", "DELETE FROM accounts", "NULL"),
        ("SELECT pay(get_amount())", CHANGE_AMOUNT, "60"),
        ("SELECT nextval('numbers') + amount FROM payouts", CHANGE_AMOUNT, "42"),
    ];
    for (query, statement, expected) in cases {
        for is_other_session in [false, true] {
            check_late_fetch(query, statement, is_other_session, expected);
        }
    }
    let query = "SELECT balance + get_balance() FROM accounts";
    check_late_fetch(query, CHANGE_BALANCE, false, "170");
    let query = "SELECT pay(amount) FROM payouts";
    // PostgreSQL refuses this TRUNCATE with 55006.
    check_late_fetch(query, "TRUNCATE payouts", false, "60");
    check_late_fetch(query, "CREATE TABLE notes (id int)", false, "60");
}

#[test]
fn a_portal_raises_the_error_of_its_query_at_its_first_fetch() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let query = "SELECT 1 / (id - 1) FROM items";
        let bind_query = || Messages::new().parse("", query).bind("rows", "", 0, &[]).sync();
        client.query("BEGIN; INSERT INTO items VALUES (1)").await;
        assert_eq!(client.send(bind_query()).await, "parsed; bound; open");
        assert_eq!(client.query("COMMIT").await, "COMMIT; idle");

        client.query("BEGIN").await;
        assert_eq!(client.send(bind_query()).await, "parsed; bound; open");
        assert_eq!(client.query("DELETE FROM items").await, "DELETE 1; open");
        let answer = client.send(Messages::new().execute("rows", 0).sync()).await;
        assert_eq!(answer, "ERROR 22012; failed");
    });
}

#[test]
fn a_prepared_call_does_not_convert_an_argument_to_a_former_parameter_type() {
    for (column_type, parameter_type, argument) in
        [("int", "bigint", "amount"), ("numeric", "real", "10.4900001")]
    {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let create_function = |data_type| {
                format!("CREATE FUNCTION book(value {data_type}) RETURNS text RETURN value::text")
            };
            let setup = format!(
                "CREATE TABLE invoices (amount {column_type}); {};
                PREPARE book_all AS SELECT book({argument}) FROM invoices;
                ALTER TABLE invoices ALTER amount TYPE numeric; DROP FUNCTION book; {};
                INSERT INTO invoices VALUES (10.4900001)",
                create_function(parameter_type),
                create_function("numeric")
            );
            assert!(client.query(&setup).await.ends_with("INSERT 0 1; idle"));
            let answer = client.query("EXECUTE book_all").await;
            assert_eq!(answer, "<book>; (10.4900001); SELECT 1; idle");
        });
    }
}

#[test]
fn a_later_error_in_a_pipeline_keeps_a_concurrent_index() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query("CREATE TABLE keys (id int)").await;
        for (statement, expected_count) in [
            ("CREATE UNIQUE INDEX CONCURRENTLY unique_id ON keys (id)", 1),
            ("DROP INDEX CONCURRENTLY unique_id", 0),
        ] {
            let messages = Messages::new().run(statement).run("TABLE missing").sync();
            assert!(client.send(messages).await.ends_with("ERROR 42P01; idle"));
            let answer = client.query("SELECT count(*) FROM pg_indexes WHERE tablename = 'keys'");
            assert_eq!(answer.await, format!("<count>; ({expected_count}); SELECT 1; idle"));
        }
    });
}

/// pg-cursor ignores an error at the Sync that follows its Close.
#[test]
fn closing_a_lost_cursor_of_pg_cursor_succeeds_or_ends_the_session() {
    for (portal, text, expected) in [
        ("C_1", "TABLE payments", "closed; idle"),
        ("C_1", "INSERT INTO payments VALUES (2) RETURNING id", "FATAL 40001"),
        ("C_1", "TABLE payments FOR UPDATE", "FATAL 40001"),
        ("C_1", "SELECT add_payment()", "FATAL 40001"),
        ("C_1", "SELECT pg_notify('paid', '')", "FATAL 40001"),
        ("C_1", "SELECT pg_advisory_xact_lock(1)", "FATAL 40001"),
        ("C_1", "SELECT nextval('payments_id_seq')", "FATAL 40001"),
        ("C_1", "SELECT set_config('app.tenant', 'a', false)", "FATAL 40001"),
        ("other", "TABLE payments", "closed; idle"),
    ] {
        run_scenario(async |cell| {
            let mut client = Client::connect(&cell, 0).await;
            let setup = "CREATE TABLE payments (id serial); INSERT INTO payments VALUES (1);
                CREATE FUNCTION add_payment() RETURNS int LANGUAGE sql
                AS 'INSERT INTO payments VALUES (2) RETURNING id'";
            client.query(setup).await;
            let bind = Messages::new().parse("", text).bind(portal, "", 0, &[]);
            client.send(bind.flush()).await;
            client.send(Messages::new().execute(portal, 10).flush()).await;
            cell.fail_over(true);
            let close = Messages::new().add_message(b'C', &[b"P", portal.as_bytes(), b"\0"]);
            assert_eq!(client.send(close.sync()).await, expected, "{text}");
        });
    }
}

#[test]
fn portal_returns_no_locked_row_that_its_transaction_has_changed() {
    for isolation in ["SERIALIZABLE", "READ COMMITTED"] {
        run_scenario(async |cell| {
            let (mut client, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
            client
                .query(
                    "CREATE TABLE jobs AS SELECT id FROM generate_series(1, 30) id;
                CREATE TABLE events (id int)",
                )
                .await;
            client.query(&format!("BEGIN ISOLATION LEVEL {isolation}")).await;
            let parse = Messages::new().parse("", "TABLE jobs ORDER BY id FOR UPDATE");
            client.send(parse.bind("pending", "", 0, &[]).execute("pending", 1).sync()).await;
            for (deleted_id, expected_start) in [(1, "(2)"), (3, "(4)")] {
                client.query(&format!("DELETE FROM jobs WHERE id = {deleted_id}")).await;
                // The transaction's next statement may move it to a new snapshot.
                other.query("INSERT INTO events VALUES (1)").await;
                client.query("INSERT INTO events VALUES (2)").await;
                let reply = client.send(Messages::new().execute("pending", 1).sync()).await;
                assert!(reply.starts_with(expected_start), "{isolation}: {reply}");
            }
        });
    }
}

/// asyncpg's `fetchrow` sets a row limit.
#[test]
fn the_first_fetch_restarts_after_a_wait_for_a_changed_row() {
    run_scenario(async |cell| {
        let (mut client, mut holder) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        client.query("INSERT INTO items VALUES (1); COMMIT; BEGIN").await;
        holder.query("BEGIN; UPDATE items SET id = 2").await;
        let bind =
            Messages::new().parse("", "SELECT id FROM items FOR UPDATE").bind("", "", 0, &[]);
        client.submit(bind.execute("", 1).sync());
        sleep_millis(100).await;
        holder.query("COMMIT").await;
        assert_eq!(client.receive().await, "parsed; bound; (2); suspended; open");
        assert_eq!(client.query("DELETE FROM items; COMMIT").await, "DELETE 1; COMMIT; idle");
    });
}

/// PostgreSQL refuses the second statement with 55006 instead.
#[test]
fn a_cursor_locks_no_row_of_a_table_that_has_been_altered() {
    for statement in ["ALTER TABLE items ALTER id TYPE text", "DROP TABLE items"] {
        run_scenario(async |cell| {
            let mut client = connect_with_table(&cell).await;
            client.query("INSERT INTO items VALUES (1); COMMIT; BEGIN").await;
            client.query("DECLARE plain CURSOR FOR TABLE items").await;
            client.query("DECLARE locking CURSOR FOR TABLE items FOR UPDATE").await;
            assert!(client.query(statement).await.ends_with("TABLE; open"));
            client
                .check_queries(&[
                    ("FETCH ALL plain", "<id,name>; (1,NULL); FETCH 1; open"),
                    ("FETCH ALL locking", "<id,name>; ERROR 55006; failed"),
                ])
                .await;
        });
    }
}

#[test]
fn a_cursor_locks_its_partition_again_after_a_rollback_to_a_savepoint() {
    run_scenario(async |cell| {
        let (mut worker, mut other) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 1).await);
        let setup = "CREATE TABLE jobs (id int) PARTITION BY LIST (id);
            CREATE TABLE other_jobs PARTITION OF jobs DEFAULT; INSERT INTO jobs VALUES (1), (2)";
        worker.query(setup).await;
        let start = "BEGIN; DECLARE due CURSOR FOR SELECT id FROM jobs FOR UPDATE;
            SAVEPOINT item; FETCH due; ROLLBACK TO item";
        worker.query(start).await;
        assert_eq!(worker.query("FETCH due").await, "<id>; (2); FETCH 1; open");
        let answer = other.query("BEGIN; LOCK TABLE other_jobs IN EXCLUSIVE MODE NOWAIT").await;
        assert!(answer.contains("55P03"), "{answer}");
    });
}

#[test]
fn a_cursor_keeps_the_snapshot_of_a_statement_that_locks_and_then_reads() {
    run_scenario(async |cell| {
        let [mut reader, mut writer] =
            [Client::connect(&cell, 0).await, Client::connect(&cell, 1).await];
        writer
            .query("CREATE TABLE balances AS SELECT 1 AS amount; CREATE TABLE tasks (id int)")
            .await;
        reader.query("BEGIN; DECLARE rows CURSOR FOR TABLE balances").await;
        writer.query("UPDATE balances SET amount = 2").await;
        reader
            .query("DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); PERFORM FROM tasks; END $$")
            .await;
        let answer = reader.query("TABLE balances; FETCH rows; COMMIT").await;
        assert!(answer.matches("(1)").count() == 2 && answer.ends_with("COMMIT; idle"), "{answer}");
    });
}

/// Only a range remains of the oldest changed keys, and it covers the cursor's row.
#[test]
fn known_issue_locking_cursor_fails_between_many_changed_keys() {
    for (change_count, expected) in [(1000, "(5)"), (18_000, "ERROR 40001")] {
        run_scenario(async |cell| {
            let [mut reader, mut writer] =
                [Client::connect(&cell, 0).await, Client::connect(&cell, 1).await];
            writer.query("CREATE TABLE jobs (id int PRIMARY KEY, attempts int)").await;
            writer
                .query(&format!("INSERT INTO jobs SELECT generate_series(0, {change_count}), 0"))
                .await;
            reader.query("BEGIN ISOLATION LEVEL READ COMMITTED").await;
            reader
                .query("DECLARE due CURSOR FOR SELECT id FROM jobs WHERE id IN (0, 5) FOR UPDATE; FETCH due")
                .await;
            writer.query("UPDATE jobs SET attempts = 1 WHERE id = 5").await;
            for id in (1000..=change_count).step_by(1000) {
                let condition = format!("id BETWEEN 1 AND {id} AND id <> 5");
                writer.query(&format!("UPDATE jobs SET id = -id WHERE {condition}")).await;
            }
            let answer = reader.query("FETCH due").await;
            assert!(answer.contains(expected), "{change_count} changes: {answer}");
        });
    }
}
