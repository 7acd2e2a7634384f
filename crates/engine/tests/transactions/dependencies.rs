//! Which commits must be durable before the result of a statement may leave.

use celldb_engine::DatabaseLog;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{BEGIN_READ_COMMITTED, Client, Fixture, run_test};

const SCHEMA: &str = "
    CREATE TABLE items (
        id int PRIMARY KEY, account_id int REFERENCES accounts, name text UNIQUE, price numeric, count int);
    CREATE INDEX ON items (account_id, count DESC);
    CREATE INDEX ON items (price, count);
    CREATE INDEX ON items (count, upper(name)) WHERE price > 3;
    CREATE TABLE events (item_id int, weight float8);
    CREATE INDEX ON events (item_id, weight);
    CREATE VIEW stocked_items AS SELECT * FROM items WHERE count > 0;
    INSERT INTO items SELECT id, 1 + id % 3, id, id % 7, id % 5 FROM generate_series(2, 300, 2) AS id;
    INSERT INTO events SELECT id, id % 3 FROM generate_series(1, 300) AS id";

fn has_pending_dependency(fixture: &Fixture, client: &Client) -> bool {
    client.session.get_dependency_lsn() > fixture.log.get_committed_lsn()
}

#[test]
fn statement_depends_only_on_the_commits_that_have_changed_its_rows_and_columns() {
    run_test(|fixture| {
        fixture.connect().run_all(SCHEMA);
        let [_open_transaction] = fixture.begin("BEGIN; SELECT count(*) FROM accounts");
        fixture.log.set_commits_paused(true);
        fixture.connect().run_all(
            "UPDATE accounts SET balance = 0 WHERE id = 1;
             INSERT INTO items VALUES (1, 2, 'new', 1, 1); DELETE FROM items WHERE id = 4",
        );
        for (sql, is_dependent) in [
            ("SELECT balance FROM accounts WHERE id = 1", true),
            ("SELECT balance FROM accounts WHERE id = 2", false),
            ("SELECT sum(balance) FROM accounts", true),
            ("SELECT count(*) FROM accounts", false),
            ("SELECT id FROM accounts WHERE id = 1 FOR UPDATE", true),
            ("UPDATE accounts SET balance = balance + 1 WHERE id = 1", false),
            ("UPDATE accounts SET balance = balance + 2147483600 WHERE id = 1", true),
            ("UPDATE accounts SET balance = balance + 1 WHERE id = 2", false),
            ("UPDATE accounts SET balance = balance - 1 WHERE id = 1 AND balance > 0", true),
            ("SELECT id FROM items WHERE name = '4'", true),
            ("SELECT id FROM items WHERE name = '6'", false),
            ("INSERT INTO items VALUES (3, 1, 'other')", false),
            ("INSERT INTO items VALUES (4, 1, 'other')", true),
            ("INSERT INTO items VALUES (3, 1, '4')", true),
            ("SELECT pg_relation_size('events') > 0", true),
        ] {
            for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
                let [client] = fixture.begin(&format!("{begin}; {sql}"));
                assert_eq!(
                    has_pending_dependency(&fixture, &client),
                    is_dependent,
                    "{begin}; {sql}"
                );
            }
        }
    });
}

#[test]
fn increment_depends_on_pending_commits_unless_it_succeeds_on_each_version() {
    const SET_MAXIMUM: &str = "UPDATE accounts SET balance = 2147483647 WHERE id = 1";
    const RESET: &str = "UPDATE accounts SET balance = 0 WHERE id = 1";
    const INCREMENT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
    let other_updates =
        vec!["UPDATE accounts SET balance = balance + 1 WHERE id > 1"; 200].join(";");
    for (pending_statements, is_dependent) in [
        ([INCREMENT; 16].join(";"), false),
        ([INCREMENT; 17].join(";"), true),
        (format!("{SET_MAXIMUM}; {RESET}"), true),
        (format!("{SET_MAXIMUM}; {RESET}; {other_updates}"), true),
        ("DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, 0)".to_owned(), true),
    ] {
        run_test(move |fixture| {
            let [_open_transaction] = fixture.begin("BEGIN; SELECT count(*) FROM accounts");
            fixture.log.set_commits_paused(true);
            fixture.connect().run_all(&pending_statements);
            for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
                let [client] = fixture.begin(&format!("{begin}; {INCREMENT}"));
                let has_dependency = has_pending_dependency(&fixture, &client);
                assert_eq!(has_dependency, is_dependent, "{begin}: {pending_statements:.200}");
            }
        });
    }
}

fn generate_write(random: &mut StdRng) -> String {
    let [id, other_id] = [(); 2].map(|()| random.random_range(1..12));
    let (account_id, count) = (random.random_range(1..=3), random.random_range(0..5));
    let statements = [
        format!("UPDATE accounts SET balance = balance + 30 WHERE id = {account_id}"),
        format!("UPDATE items SET count = count + 2147483645 WHERE id = {id}"),
        format!("UPDATE accounts SET balance = balance - 110 WHERE id = {account_id}"),
        format!("INSERT INTO items VALUES ({id}, {account_id}, {other_id}, {id}.0, {count})"),
        format!("INSERT INTO items (id, name) VALUES ({id}, {other_id}) ON CONFLICT DO NOTHING"),
        format!(
            "INSERT INTO items (id) VALUES ({id}) ON CONFLICT (id) DO UPDATE SET price = 5 RETURNING *"
        ),
        format!("UPDATE items SET count = {count} WHERE id = {id} RETURNING *"),
        format!("UPDATE items SET count = count + 1 WHERE name = '{id}'"),
        format!("UPDATE items SET account_id = {account_id}, price = {id} WHERE name = '{id}'"),
        format!("UPDATE items SET id = {other_id} WHERE id = {id}"),
        format!("UPDATE items SET name = NULL WHERE id = {id} RETURNING count"),
        format!("DELETE FROM items WHERE name = '{id}' RETURNING *"),
        format!("INSERT INTO events VALUES ({id}, {count})"),
        format!("DELETE FROM events WHERE item_id = {id}"),
    ];
    statements.choose(random).unwrap().clone()
}

fn generate_statement(random: &mut StdRng) -> String {
    let (id, account_id) = (random.random_range(1..12), random.random_range(1..=3));
    let count = random.random_range(0..5);
    let statements = [
        format!("SELECT balance FROM accounts WHERE id = {account_id}"),
        format!("SELECT * FROM items WHERE id = {id} FOR KEY SHARE"),
        format!("SELECT * FROM stocked_items WHERE name = '{id}'"),
        format!("SELECT count(*) FROM items WHERE id BETWEEN {id} AND {id} + 2"),
        "SELECT count(*) FROM items WHERE name IS NULL".to_owned(),
        format!("SELECT sum(price) FROM items WHERE account_id = {account_id} AND count = {count}"),
        format!("SELECT sum(id) FROM items WHERE account_id = {account_id} AND count > {count}"),
        format!("SELECT sum(id) FROM items WHERE price = {id} AND count = {count}"),
        format!(
            "SELECT id FROM items WHERE price > 3 AND count = {count} AND upper(name) = '{id}'"
        ),
        format!("SELECT count(*) FROM events WHERE item_id = {id} AND weight = {count}"),
        format!(
            "SELECT sum(balance + weight) FROM accounts JOIN items ON account_id = accounts.id
             JOIN events ON item_id = items.id WHERE name = '{id}'"
        ),
        "SELECT count(*) FROM events".to_owned(),
    ];
    if random.random() {
        generate_write(random)
    } else {
        statements.choose(random).unwrap().clone()
    }
}

/// One database has commits that are not durable, and the other lacks them.
#[test]
fn result_without_a_pending_dependency_equals_that_of_the_durable_state() {
    run_test(|fixture| {
        let (durable, random) = (Fixture::create(&fixture.engine), &mut StdRng::seed_from_u64(1));
        [&fixture, &durable].iter().for_each(|fixture| fixture.connect().run_all(SCHEMA));
        let [_open_transaction] = fixture.begin("BEGIN; SELECT count(*) FROM accounts");
        let (mut independent_count, mut different_count) = (0, 0);
        for _ in 0..400 {
            fixture.log.set_commits_paused(true);
            let writes = [(); 3].map(|()| generate_write(random));
            writes.iter().for_each(|sql| drop(fixture.run(sql)));
            for begin in ["BEGIN", BEGIN_READ_COMMITTED].repeat(8) {
                let ([client], [durable_client]) = (fixture.begin(begin), durable.begin(begin));
                for sql in [(); 3].map(|()| generate_statement(random)) {
                    let (result, durable_result) = (client.run(&sql), durable_client.run(&sql));
                    if has_pending_dependency(&fixture, &client) {
                        different_count += usize::from(result != durable_result);
                        break;
                    }
                    assert_eq!(result, durable_result, "{sql} after {writes:?}");
                    independent_count += 1;
                }
            }
            fixture.log.set_commits_paused(false);
            writes.iter().for_each(|sql| drop(durable.run(sql)));
        }
        assert!(independent_count > 5000, "{independent_count} results had no dependency");
        assert!(different_count > 100, "{different_count} results differed");
    });
}
