//! Transactions that have obtained a sequence value, a time or a transaction id.

use crate::harness::{Fixture, run_test};
use crate::postgres::compare_with_postgres;

const CREDIT: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = 1";
const POST_ENTRY: &str = "INSERT INTO entries (balance)
    VALUES (1 + (SELECT balance FROM entries ORDER BY position DESC LIMIT 1))";
const LIST_BALANCES: &str = "SELECT balance FROM entries ORDER BY position";

/// Creates a ledger whose rows are ordered by the value of `position_expression`.
fn create_ledger(fixture: &Fixture, position_expression: &str) {
    fixture.connect().run_all(&format!(
        "CREATE SEQUENCE positions;
         CREATE TABLE entries (position numeric DEFAULT {position_expression}, balance int);
         INSERT INTO entries VALUES (0, 0)"
    ));
}

#[test]
fn rejects_posting_that_combines_an_old_position_with_a_newer_row() {
    for position_expression in [
        "nextval('positions')",
        "txid_current()",
        "extract(epoch FROM clock_timestamp())",
        "extract(epoch FROM statement_timestamp())",
        "extract(epoch FROM now())",
    ] {
        run_test(move |fixture| {
            create_ledger(&fixture, position_expression);
            let [client] = fixture.begin(&format!("BEGIN; {POST_ENTRY}"));
            fixture.connect().run_all(POST_ENTRY);
            assert_eq!(client.run("COMMIT"), "40001", "{position_expression}");
            assert_eq!(fixture.run(LIST_BALANCES), "0, 1");
        });
    }
}

#[test]
fn compares_the_writes_of_functions_common_tables_and_earlier_statements() {
    for statements in [
        "SELECT post_entry()",
        "WITH moved AS (DELETE FROM entries RETURNING balance)
         INSERT INTO entries (balance) SELECT sum(balance) FROM moved",
        "INSERT INTO entries SELECT -1, sum(balance) FROM entries;
         UPDATE entries SET position = DEFAULT WHERE position = -1",
        "SELECT post_entry(); SAVEPOINT",
    ] {
        run_test(move |fixture| {
            create_ledger(&fixture, "nextval('positions')");
            fixture.connect().run_all(&format!(
                "CREATE FUNCTION post_entry() RETURNS void LANGUAGE sql AS $$ {POST_ENTRY} $$"
            ));
            let [client] = fixture.begin(&format!("BEGIN; {statements}"));
            fixture.connect().run_all("INSERT INTO entries (balance) VALUES (7)");
            if statements.ends_with("SAVEPOINT") {
                client.run_all("CREATE TABLE drafts (id int)");
            }
            assert_eq!(client.run("COMMIT"), "40001", "{statements}");
        });
    }
}

#[test]
fn accepts_a_concurrent_insert_that_no_filter_matches() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let posting = POST_ENTRY.replace("ORDER BY", "WHERE position = 0 ORDER BY");
        let [client] = fixture.begin(&format!(
            "BEGIN; {posting}; UPDATE entries SET balance = (SELECT 5) FROM accounts
             WHERE position = 1 AND id = 2; {CREDIT}"
        ));
        fixture.connect().run_all(&format!("INSERT INTO entries VALUES (-1, 9); {CREDIT}"));
        client.run_all("COMMIT");
        assert_eq!(fixture.run(LIST_BALANCES), "9, 0, 5");
        assert_eq!(fixture.get_balances(), "120, 100, 100");
    });
}

#[test]
fn rejects_a_changed_source_of_an_insert_without_an_ordered_input() {
    run_test(|fixture| {
        create_ledger(&fixture, "0");
        let [client] =
            fixture.begin("BEGIN; INSERT INTO entries SELECT 1, sum(balance) FROM accounts");
        fixture.connect().run_all(CREDIT);
        assert_eq!([client.run("COMMIT"), fixture.run(LIST_BALANCES)], ["40001", "0"]);
    });
}

#[test]
fn update_of_an_account_orders_its_later_sequence_values() {
    for statement in [POST_ENTRY, "INSERT INTO entries (balance) VALUES (1)"] {
        run_test(move |fixture| {
            create_ledger(&fixture, "nextval('positions')");
            let [first, second] = fixture.begin(&format!("BEGIN; {CREDIT}"));
            first.run_all(statement);
            let insert = second.start_blocked(statement);
            first.run_all("COMMIT");
            assert_eq!(insert.finish(), "INSERT 0 1");
            second.run_all("COMMIT");
            let expected = if statement == POST_ENTRY { "0, 1, 2" } else { "0, 1, 1" };
            assert_eq!(fixture.run(LIST_BALANCES), expected);
        });
    }
}

#[test]
fn rejects_the_commit_again_after_a_rollback_to_a_later_savepoint() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let [client] = fixture.begin(&format!("BEGIN; {POST_ENTRY}; SAVEPOINT"));
        fixture.connect().run_all(&format!("{POST_ENTRY}; {CREDIT}"));
        assert_eq!(client.run("DELETE FROM accounts WHERE id = 1 RETURNING balance"), "40001");
        client.run_all("ROLLBACK TO");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

const POSITION_COLUMNS: [&str; 4] = [
    "bigserial",
    "bigint DEFAULT txid_current()",
    "timestamptz DEFAULT clock_timestamp()",
    "timestamptz DEFAULT now()",
];
/// Each returns the last balance of the account `$account`.
const BALANCE_QUERIES: [&str; 5] = [
    "SELECT balance FROM postings WHERE account = $account ORDER BY position DESC LIMIT 1",
    "SELECT balance FROM postings WHERE account = $account
     AND position = (SELECT max(position) FROM postings WHERE account = $account)",
    "SELECT balance FROM all_postings WHERE account = $account ORDER BY position DESC LIMIT 1",
    "SELECT (SELECT balance FROM postings WHERE account = id ORDER BY position DESC LIMIT 1)
     FROM accounts WHERE id = $account",
    "SELECT get_balance($account)",
];

fn create_postings(fixture: &Fixture, position_column: &str) {
    fixture.connect().run_all(&format!(
        "CREATE TABLE postings (position {position_column}, account int, balance int);
         INSERT INTO postings (account, balance) VALUES (1, 100), (2, 100);
         CREATE VIEW all_postings AS TABLE postings;
         CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql AS '{}'",
        BALANCE_QUERIES[0].replace("$account", "$1")
    ));
}

fn format_posting(balance_query: &str, account: i32, amount: i32) -> String {
    format!(
        "INSERT INTO postings (account, balance) VALUES ($account, {amount} + ({balance_query}))"
    )
    .replace("$account", &account.to_string())
}

#[test]
fn rejects_posting_behind_later_ones_of_its_account_even_if_the_balance_is_equal() {
    for (position_column, query) in
        POSITION_COLUMNS.into_iter().flat_map(|column| BALANCE_QUERIES.map(|query| (column, query)))
    {
        run_test(move |fixture| {
            create_postings(&fixture, position_column);
            for (other_account, expected) in [(2, "COMMIT"), (1, "40001")] {
                let [client] = fixture.begin(&format!("BEGIN; {}", format_posting(query, 1, -8)));
                for amount in [50, -50] {
                    fixture.connect().run_all(&format_posting(query, other_account, amount));
                }
                assert_eq!(client.run("COMMIT"), expected, "{position_column}, {query}");
            }
        });
    }
}

#[test]
fn rejects_posting_whose_position_precedes_a_lock_or_ddl() {
    for middle_statement in ["DELETE FROM accounts WHERE id = 1", "CREATE TABLE drafts (id int)"] {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial");
            let [client] = fixture.begin("BEGIN; SELECT nextval('postings_position_seq')");
            fixture
                .connect()
                .run_all(&format!("{}; {CREDIT}", format_posting(BALANCE_QUERIES[0], 1, 5)));
            client.run_all(middle_statement);
            client.run_all("INSERT INTO postings VALUES (lastval(), 1, get_balance(1) - 80)");
            assert_eq!(client.run("COMMIT"), "40001", "{middle_statement}");
        });
    }
}

#[test]
fn accepts_a_concurrent_insert_after_a_deletion_of_the_last_row() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let [client] = fixture.begin("BEGIN");
        let block = "DO $$ BEGIN UPDATE entries SET balance = 1 WHERE position = 0;
            DELETE FROM entries WHERE position = 0; INSERT INTO entries (balance) VALUES (2); END $$";
        assert_eq!(client.run(block), "DO");
        fixture.connect().run_all("INSERT INTO entries (balance) VALUES (3)");
        assert_eq!(client.run("COMMIT"), "COMMIT");
    });
}

#[test]
fn transfer_that_locks_its_accounts_in_order_commits_beside_others() {
    for condition in ["id IN (1, 2)", "id = ANY (ARRAY[1, 2])"] {
        run_test(move |fixture| {
            let record_transfer = "INSERT INTO transfers VALUES (nextval('transfer_ids'))";
            fixture
                .connect()
                .run_all("CREATE SEQUENCE transfer_ids; CREATE TABLE transfers (id int)");
            let [client] = fixture.begin(&format!(
                "BEGIN; SELECT * FROM accounts WHERE {condition} ORDER BY id FOR UPDATE;
                 {CREDIT}; {record_transfer}"
            ));
            fixture.connect().run_all("UPDATE accounts SET balance = 5 WHERE id = 3");
            fixture.connect().run_all(record_transfer);
            assert_eq!(client.run("COMMIT"), "COMMIT", "{condition}");
        });
    }
}

#[test]
fn takes_no_own_row_for_that_of_a_concurrent_commit() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE entries (id serial)");
        let [client] = fixture.begin(
            "BEGIN; INSERT INTO entries DEFAULT VALUES; INSERT INTO entries VALUES (100);
             SELECT setval('entries_id_seq', (SELECT max(id) FROM entries))",
        );
        assert_eq!(client.run("COMMIT"), "COMMIT");
    });
}

/// Each is the definition of `position`, and the sort key that puts the newest row first.
const DERIVED_POSITIONS: [(&str, &str); 5] = [
    ("bigserial", "position + 0 DESC"),
    ("numeric DEFAULT nextval('ascending')", "position DESC"),
    ("bigint DEFAULT nextval('descending')", "position"),
    ("text DEFAULT 'P' || to_char(nextval('ascending'), 'FM0000')", "position DESC"),
    ("float8 DEFAULT extract(epoch FROM now())", "position DESC"),
];
/// Each computes the balance of the account `$account` from the rows in the order `$order`.
const DERIVED_QUERIES: [&str; 11] = [
    "SELECT balance FROM postings WHERE account = $account ORDER BY $order LIMIT 1",
    "SELECT balance FROM postings WHERE account = $account ORDER BY $order LIMIT 1 FOR SHARE",
    "SELECT balance FROM (SELECT DISTINCT ON (account) * FROM postings ORDER BY account, $order) p
     WHERE account = $account",
    "SELECT balance FROM (SELECT *, rank() OVER (PARTITION BY account ORDER BY $order) FROM postings) p
     WHERE rank = 1 AND account = $account",
    "SELECT (array_agg(balance ORDER BY $order))[1] FROM postings WHERE account IN ($account, 9)",
    "SELECT balance FROM (TABLE postings UNION ALL TABLE postings) p WHERE account = $account
     ORDER BY $order LIMIT 1",
    "WITH p AS (SELECT * FROM postings WHERE account = $account) SELECT balance FROM p
     ORDER BY $order LIMIT 1",
    "SELECT p.balance FROM accounts JOIN postings p ON account = id WHERE id + 0 = $account
     ORDER BY $order LIMIT 1",
    "SELECT p.balance FROM accounts LEFT JOIN postings p ON account = id WHERE id = $account
     ORDER BY $order LIMIT 1",
    "SELECT p.balance FROM accounts, LATERAL (SELECT balance FROM postings WHERE account = id
     ORDER BY $order LIMIT 1) p WHERE id = $account",
    "SELECT balance FROM postings WHERE account = (SELECT id FROM accounts WHERE id = $account)
     ORDER BY $order LIMIT 1",
];

fn create_derived_postings(fixture: &Fixture, position_column: &str) {
    fixture.connect().run_all("CREATE SEQUENCE ascending; CREATE SEQUENCE descending INCREMENT -1");
    create_postings(fixture, position_column);
}

#[test]
fn rejects_posting_behind_later_ones_in_any_order_and_only_in_its_account() {
    for (column, order) in DERIVED_POSITIONS {
        for query in DERIVED_QUERIES {
            run_test(move |fixture| {
                create_derived_postings(&fixture, column);
                let query = query.replace("$order", order);
                for (other_account, expected) in [(2, "COMMIT"), (1, "40001")] {
                    let [client] =
                        fixture.begin(&format!("BEGIN; {}", format_posting(&query, 1, -8)));
                    for amount in [50, -50] {
                        fixture.connect().run_all(&format_posting(&query, other_account, amount));
                    }
                    assert_eq!(client.run("COMMIT"), expected, "{column}, {query}");
                }
            });
        }
    }
}

#[test]
fn rejects_posting_that_has_seen_a_row_with_a_later_position() {
    compare_with_postgres();
    for (column, order) in DERIVED_POSITIONS {
        // The last two leave the order to the client, and to a comparison of two rows.
        let other_queries = [
            "SELECT * FROM postings",
            "SELECT a.balance FROM postings a LEFT JOIN postings b ON b.position > a.position
             WHERE b.position IS NULL",
        ];
        for query in DERIVED_QUERIES.into_iter().chain(other_queries) {
            for returning in ["RETURNING position", ""] {
                run_test(move |fixture| {
                    create_derived_postings(&fixture, column);
                    let query = query.replace("$order", order).replace("$account", "1");
                    let insert = format!("INSERT INTO postings (account) VALUES (3) {returning}");
                    let [client] = fixture.begin(&format!("BEGIN; {insert}"));
                    fixture.connect().run_all("INSERT INTO postings (account) VALUES (1)");
                    fixture.connect().run_all(CREDIT);
                    client.run_all(&format!("SELECT FROM accounts FOR UPDATE; {query}"));

                    assert_eq!(client.run("COMMIT"), "40001", "{column}, {insert}, {query}");
                });
            }
        }
    }
}

#[test]
fn rejects_posting_if_either_position_is_from_an_update_or_a_pinned_transaction() {
    let query = "SELECT balance FROM postings ORDER BY position DESC LIMIT 1";
    let update = format!(
        "UPDATE postings SET position = DEFAULT, balance = ({query}) - 8 WHERE account = 1"
    );
    let insert = format_posting(query, 1, -8);
    let neutral_insert = format_posting(query, 2, 0);
    let late_insert = format!("INSERT INTO postings VALUES (lastval(), 1, ({query}) - 8)");
    let draw_position = "SELECT nextval('postings_position_seq')".to_owned();
    let pin = "CREATE TABLE drafts (id int)";
    for (first_statement, other_statements, last_statements) in [
        (update, neutral_insert.clone(), "SELECT".to_owned()),
        (
            insert,
            "UPDATE postings SET position = DEFAULT WHERE account = 2".into(),
            "SELECT".into(),
        ),
        (
            draw_position.clone(),
            format!("BEGIN; {pin}; {neutral_insert}; COMMIT"),
            late_insert.clone(),
        ),
        (draw_position, neutral_insert, format!("{pin}; {late_insert}")),
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial");
            let [client] = fixture.begin(&format!("BEGIN; {first_statement}"));
            fixture.connect().run_all(&other_statements);
            client.run_all(&last_statements);
            assert_eq!(client.run("COMMIT"), "40001", "{first_statement}, {other_statements}");
        });
    }
}

#[test]
fn posting_that_has_waited_for_its_account_gets_a_later_time_and_id() {
    for column in [
        "timestamptz DEFAULT now()",
        "timestamptz DEFAULT statement_timestamp()",
        "bigint DEFAULT txid_current()",
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, column);
            let [first, second] = fixture.begin("BEGIN; SELECT 1");
            second.run_all("SELECT FROM accounts WHERE id = 1 FOR UPDATE");
            // Its discarded run has obtained a position.
            let posting = first.start_blocked(
                "WITH draft AS (INSERT INTO postings (account) VALUES (3) RETURNING account)
                 UPDATE accounts SET balance = 0 FROM draft WHERE id = account - 2",
            );
            let second_posting = format_posting(BALANCE_QUERIES[0], 1, 50);
            second.run_all(&format!("{second_posting}; {CREDIT}; COMMIT"));
            assert_eq!(posting.finish(), "UPDATE 1");
            first.run_all(&format!("{}; COMMIT", format_posting(BALANCE_QUERIES[0], 1, -80)));
            assert_eq!(fixture.run("SELECT get_balance(1)"), "70", "{column}");
        });
    }
}

#[test]
fn keeps_the_transaction_time_once_it_is_obtained() {
    for begin in ["BEGIN; SELECT clock_timestamp()", crate::harness::BEGIN_READ_COMMITTED] {
        run_test(move |fixture| {
            let [client] = fixture.begin(begin);
            let later_time = fixture.run("UPDATE accounts SET balance = 1 RETURNING now()");
            client.run_all("SELECT FROM accounts FOR UPDATE");
            let time = later_time.split(", ").next().unwrap();
            assert_eq!(client.run(&format!("SELECT now() <= '{time}'")), "t", "{begin}");
        });
    }
}

#[test]
fn rejects_query_that_returns_or_counts_a_later_row() {
    compare_with_postgres();
    const RECORD_REQUEST: &str = "INSERT INTO requests DEFAULT VALUES";
    const LOCK_ACCOUNT: &str = "UPDATE accounts SET balance = balance - 1 WHERE id = 1";
    for query in [
        "SELECT sum(balance), count(*) FROM postings WHERE account = 1 AND balance IS DISTINCT FROM 0",
        "SELECT * FROM postings WHERE account = 1 ORDER BY position DESC LIMIT 1",
        "SELECT * FROM postings WHERE account = 1 ORDER BY position DESC LIMIT 1 FOR UPDATE",
        "SELECT * FROM postings WHERE position = 3",
    ] {
        run_test(move |fixture| {
            create_postings(
                &fixture,
                "bigserial PRIMARY KEY, created_at timestamptz DEFAULT now()",
            );
            fixture
                .connect()
                .run_all("CREATE TABLE requests (id serial, time timestamptz DEFAULT now())");
            let [first, second] = fixture.begin(&format!("BEGIN; {RECORD_REQUEST}"));
            for (client, expected) in [(second, "COMMIT"), (first, "40001")] {
                client.run_all(&format!(
                    "{LOCK_ACCOUNT}; {query}; INSERT INTO postings (account) VALUES (1)"
                ));
                assert_eq!(client.run("COMMIT"), expected, "{query}");
            }
        });
    }
}

#[test]
fn accepts_later_rows_that_a_lock_or_a_filter_has_not_reached() {
    for query in [
        "SELECT * FROM jobs WHERE id IN (1, 2) ORDER BY updated_at FOR UPDATE",
        "SELECT * FROM jobs ORDER BY updated_at LIMIT 1 FOR UPDATE SKIP LOCKED",
        "SELECT * FROM jobs WHERE id < 3 ORDER BY updated_at DESC",
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE jobs (id serial PRIMARY KEY, updated_at timestamptz DEFAULT now());
                 INSERT INTO jobs SELECT FROM generate_series(1, 3)",
            );
            let touch = "UPDATE jobs SET updated_at = now() WHERE id =";
            let [client] = fixture.begin(&format!("BEGIN; {query}; {touch} 1"));
            fixture.connect().run_all(&format!("{touch} 3; INSERT INTO jobs DEFAULT VALUES"));
            assert_eq!(client.run("COMMIT"), "COMMIT", "{query}");
        });
    }
}

#[test]
fn a_large_condition_restricts_its_scan() {
    for (value_count, account, expected) in
        [(100, 2, "COMMIT"), (30_000, 2, "COMMIT"), (30_000, 29_999, "40001")]
    {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial");
            let values = Vec::from_iter((3..value_count).map(|value| value.to_string())).join(",");
            let query =
                format!("SELECT max(balance) FROM all_postings WHERE account IN (1, {values})");
            let [client] = fixture.begin(&format!("BEGIN; {}", format_posting(&query, 1, 0)));
            fixture.connect().run_all(&format!(
                "INSERT INTO postings (account, balance) VALUES ({account}, 900)"
            ));
            assert_eq!(client.run("COMMIT"), expected);
        });
    }
}

#[test]
fn an_early_value_counts_as_a_bound_and_in_the_serial_column_of_another_sequence() {
    compare_with_postgres();
    for (statement, expected) in [
        ("SELECT sum(balance) FROM postings WHERE position < currval('requests_id_seq')", "40001"),
        (
            "SELECT FROM postings, requests WHERE position < id AND id = 1 FOR SHARE OF postings",
            "40001",
        ),
        ("SELECT balance FROM postings ORDER BY position DESC LIMIT 1", "40001"),
        ("SELECT * FROM accounts WHERE id = 1 OR id = 2 FOR UPDATE", "40001"),
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial");
            fixture.connect().run_all("CREATE TABLE requests (id serial)");
            let post = "INSERT INTO postings VALUES (lastval(), 1, 0)";
            let debit = "UPDATE accounts SET balance = balance - 1 WHERE id = 1";
            let [first, second] = fixture.begin("BEGIN; INSERT INTO requests DEFAULT VALUES");
            second.run_all(&format!("{debit}; {post}; COMMIT"));
            assert_eq!(
                first.commit_after(&format!("{debit}; {statement}; {post}")),
                expected,
                "{statement}"
            );
        });
    }
}

/// Returns those of `statements` with which a payment fails behind one that has a later id. Each finds
/// the account 1, whose balance the payment then assigns.
fn list_failing_payments(statements: &[&'static str]) -> Vec<&'static str> {
    let failures = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    for &statement in statements {
        let failures = failures.clone();
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE wallets (id int PRIMARY KEY, tenant int, number int, owner int,
                     email text, status text, deleted_at date, balance int, UNIQUE (tenant, number));
                 CREATE UNIQUE INDEX ON wallets (lower(email));
                 CREATE UNIQUE INDEX ON wallets (owner) WHERE deleted_at IS NULL;
                 CREATE UNIQUE INDEX ON wallets (number) WHERE status = 'open';
                 CREATE TABLE cards (id int PRIMARY KEY, wallet_id int);
                 CREATE TABLE payments (id serial); INSERT INTO cards VALUES (1, 1);
                 INSERT INTO wallets VALUES (1, 1, 1, 1, 'A', 'open', NULL, 100)",
            );
            let [first, second] = fixture.begin("BEGIN; INSERT INTO payments DEFAULT VALUES");
            let debit = "UPDATE wallets SET balance = greatest(balance - 1, 0) WHERE id = 1";
            second.run_all(&format!("{debit}; COMMIT"));
            let result = first.commit_after(&format!(
                "SELECT FROM wallets WHERE id = 1 FOR UPDATE; {statement}; {debit}"
            ));
            failures.borrow_mut().extend((result == "40001").then_some(statement));
        });
    }
    failures.take()
}

#[test]
fn rejects_payment_that_finds_its_changed_account_by_any_unique_key() {
    compare_with_postgres();
    let lookups = [
        "SELECT * FROM wallets WHERE id = 1 OR id = 2 FOR UPDATE",
        "SELECT * FROM wallets WHERE id = 2 OR lower(email) = 'a' FOR UPDATE",
        "SELECT * FROM wallets WHERE id = ANY ('{1,2}'::int[]) FOR UPDATE",
        "SELECT * FROM wallets WHERE (tenant, number) = (1, 1) FOR UPDATE",
        "SELECT * FROM wallets WHERE (tenant, number) IN ((1, 1), (1, 2)) FOR UPDATE",
        "SELECT * FROM wallets WHERE (tenant, number) IN (VALUES (1, 1), (1, 2)) FOR UPDATE",
        "SELECT * FROM wallets WHERE lower(email) = lower('A') FOR UPDATE",
        "SELECT * FROM wallets WHERE owner = 1 AND deleted_at IS NULL FOR UPDATE",
        "SELECT * FROM wallets WHERE number = 1 AND status = lower('OPEN') FOR UPDATE",
        "SELECT * FROM wallets WHERE number = 1 AND status = 'open' FOR UPDATE",
        "SELECT * FROM wallets w JOIN cards c ON w.id = wallet_id WHERE c.id = 1 FOR UPDATE",
        "SELECT * FROM cards c LEFT JOIN wallets w ON w.id = wallet_id WHERE c.id = 1",
        "SELECT (SELECT balance FROM wallets WHERE id = wallet_id) FROM cards WHERE id = 1",
        "SELECT * FROM wallets WHERE id IN (SELECT wallet_id FROM cards WHERE id = 1) FOR UPDATE",
        "WITH v (id) AS (VALUES (1)) SELECT * FROM wallets JOIN v USING (id)",
        "WITH v AS (SELECT id FROM wallets WHERE id IN (1, 2) ORDER BY id FOR UPDATE)
         SELECT * FROM wallets WHERE id IN (TABLE v)",
        "WITH v AS (INSERT INTO cards VALUES (2, 1) RETURNING *)
         SELECT * FROM wallets w, v WHERE w.id = wallet_id",
        "WITH v AS (DELETE FROM cards WHERE id = 1 RETURNING *)
         SELECT * FROM wallets w, v WHERE w.id = wallet_id",
        "SELECT * FROM unnest(ARRAY[1, 2]) v JOIN wallets ON id = v FOR UPDATE OF wallets",
        "UPDATE wallets w SET balance = balance - amount FROM (VALUES (1, 1), (2, -1)) v (id, amount)
         WHERE w.id = v.id AND balance >= amount",
        "MERGE INTO wallets w USING (SELECT 1 AS id, 1 AS amount) v ON w.id = v.id
         WHEN MATCHED AND balance >= amount THEN UPDATE SET balance = balance - amount",
        "MERGE INTO wallets w USING (SELECT * FROM cards WHERE id = 1) c ON w.id = wallet_id
         WHEN MATCHED THEN UPDATE SET balance = balance - 1
         WHEN NOT MATCHED THEN INSERT (id) VALUES (wallet_id)",
    ];
    assert_eq!(list_failing_payments(&lookups), lookups);
}

#[test]
fn search_that_resembles_a_lookup_by_key_is_checked() {
    let searches = [
        "SELECT * FROM wallets WHERE id = 2 OR tenant = 1",
        "SELECT * FROM wallets WHERE tenant = 1 OR number = 1",
        "SELECT * FROM wallets WHERE upper(email) = 'A'",
        "SELECT * FROM wallets WHERE owner = 1",
        "SELECT * FROM wallets WHERE owner = 1 AND (deleted_at IS NULL OR tenant = 1)",
        "SELECT * FROM wallets WHERE number = 1 AND status <> lower('CLOSED')",
        "SELECT * FROM wallets w JOIN cards ON w.id = wallet_id",
        "SELECT * FROM wallets w JOIN cards c ON w.id = wallet_id AND c.id = w.number",
        "SELECT * FROM wallets w LEFT JOIN cards c ON w.id = wallet_id AND c.id = 1",
        "SELECT * FROM wallets WHERE id IN (SELECT wallet_id FROM cards)",
        "SELECT * FROM wallets WHERE id = ANY (ARRAY(SELECT wallet_id FROM cards))",
        "SELECT * FROM wallets WHERE id IN (SELECT generate_series(1, 9))",
        "WITH v AS (DELETE FROM cards RETURNING *) SELECT * FROM wallets w, v WHERE w.id = wallet_id",
        "WITH RECURSIVE v (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM v WHERE id < 9)
         SELECT * FROM wallets JOIN v USING (id)",
        "MERGE INTO wallets w USING (SELECT 1 AS tenant) v ON w.tenant = v.tenant
         WHEN MATCHED THEN UPDATE SET balance = balance - 1",
    ];
    assert_eq!(list_failing_payments(&searches), searches);
}

#[test]
fn rejects_posting_that_orders_the_rows_whose_keys_a_subquery_has_found() {
    run_test(|fixture| {
        create_postings(&fixture, "timestamptz DEFAULT now(), id serial PRIMARY KEY");
        let query = "SELECT balance FROM postings WHERE id IN
            (SELECT id FROM postings WHERE account = 1) ORDER BY position DESC LIMIT 1";
        let post =
            format!("SELECT FROM accounts FOR UPDATE; {CREDIT}; {}", format_posting(query, 1, -8));
        let [first, second] = fixture.begin("BEGIN; SELECT now()");
        second.run_all(&format!("{post}; COMMIT"));
        assert_eq!(first.commit_after(&post), "40001");
    });
}

#[test]
fn rejects_posting_whose_client_writes_its_position_as_a_constant_bound() {
    for query in [
        "SELECT balance FROM postings WHERE account = 1 AND position < 3 ORDER BY position DESC LIMIT 1",
        "SELECT sum(balance) FROM postings WHERE account = 1 AND position BETWEEN 1 AND 2",
    ] {
        // A later posting that has read nothing has missed nothing.
        for (has_later_search, expected) in [(true, "40001"), (false, "COMMIT")] {
            run_test(move |fixture| {
                create_postings(&fixture, "bigserial");
                let insert = "INSERT INTO postings (account) VALUES (1) RETURNING position";
                let [client] = fixture.begin("BEGIN");
                assert_eq!(client.run(insert), "3");
                client.run_all(query);
                let [later] = fixture.begin("BEGIN");
                assert_eq!(later.run(insert), "4");
                if has_later_search {
                    later.run_all(&query.replace("< 3", "< 4").replace("AND 2", "AND 3"));
                }
                later.run_all("COMMIT");
                assert_eq!(client.run("COMMIT"), expected, "{query}");
            });
        }
    }
}

#[test]
fn posting_queues_behind_an_update_that_stores_a_time() {
    const TOUCH: &str = "UPDATE wallets SET updated_at = now() WHERE id = 1";
    run_test(|fixture| {
        create_postings(&fixture, "timestamptz DEFAULT now()");
        fixture.connect().run_all(
            "CREATE TABLE wallets (id int PRIMARY KEY, updated_at timestamptz);
             INSERT INTO wallets VALUES (1)",
        );
        let post = format!("{}; COMMIT", format_posting(BALANCE_QUERIES[0], 1, -8));
        let [first, second] = fixture.begin("BEGIN");
        second.run_all(TOUCH);
        let update = first.start_blocked(TOUCH);
        second.run_all(&post);
        assert_eq!(update.finish(), "UPDATE 1");
        first.run_all(&post);
        let query = "SELECT balance FROM postings, wallets WHERE position = updated_at";
        assert_eq!([fixture.run(query), fixture.run("SELECT get_balance(1)")], ["84"; 2]);
    });
}

#[test]
fn rejects_posting_that_orders_the_rows_whose_keys_another_row_stores() {
    for rows in [
        "heads, unnest(positions) p JOIN postings ON position = p WHERE id = 1",
        "heads JOIN postings ON position IN (positions[1], positions[2]) WHERE id = 1",
        "postings WHERE position IN (SELECT unnest(positions) FROM heads WHERE id = 1)",
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial PRIMARY KEY");
            fixture.connect().run_all(
                "CREATE TABLE heads (id int PRIMARY KEY, positions bigint[]);
                 INSERT INTO heads VALUES (1, '{1}')",
            );
            let post = format!(
                "SELECT FROM heads WHERE id = 1 FOR UPDATE;
                 INSERT INTO postings SELECT lastval(), 1, balance - 8 FROM {rows}
                 ORDER BY position DESC LIMIT 1;
                 UPDATE heads SET positions = positions || lastval() WHERE id = 1"
            );
            let [first, second] = fixture.begin("BEGIN; SELECT nextval('postings_position_seq')");
            second.run_all(&format!("{post}; COMMIT"));
            assert_eq!(first.commit_after(&post), "40001", "{rows}");
        });
    }
}

/// Runs `statements` in two transactions that have each run `first_statement` before, the second one
/// first. Returns the result of the other one's commit.
fn commit_behind_later_transaction(
    fixture: &Fixture,
    first_statement: &str,
    statements: &str,
) -> String {
    let [first, second] = fixture.begin(&format!("BEGIN; {first_statement}"));
    second.run_all(&format!("{statements}; COMMIT"));
    first.commit_after(statements)
}

const DEBIT: &str = "UPDATE accounts SET balance = balance - 1 WHERE id = 1";

#[test]
fn time_freezes_the_snapshot_whether_or_not_the_client_has_seen_it() {
    compare_with_postgres();
    for first_statement in [
        "INSERT INTO requests DEFAULT VALUES RETURNING id",
        "UPDATE wallets SET updated_at = now() WHERE id = 1 RETURNING id",
        "INSERT INTO requests DEFAULT VALUES RETURNING created_at",
        "INSERT INTO requests DEFAULT VALUES; SELECT created_at FROM requests",
        "INSERT INTO requests VALUES (DEFAULT, clock_timestamp())",
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, "timestamptz DEFAULT now()");
            fixture.connect().run_all(
                "CREATE TABLE requests (id serial, created_at timestamptz DEFAULT now());
                 CREATE TABLE wallets (id int PRIMARY KEY, updated_at timestamptz);
                 INSERT INTO wallets VALUES (1)",
            );
            let post = format!("{DEBIT}; {}", format_posting(BALANCE_QUERIES[0], 1, -8));
            let [client] = fixture.begin(&format!("BEGIN; {first_statement}"));
            fixture.connect().run_all(&format!("BEGIN; {post}; COMMIT"));
            client.run_all(&post);
            assert_eq!(client.run("COMMIT"), "40001", "{first_statement}");
        });
    }
}

#[test]
fn rejects_posting_behind_one_whose_position_is_from_another_transaction() {
    for position in ["nextval('positions')", "extract(epoch FROM clock_timestamp())"] {
        run_test(move |fixture| {
            create_ledger(&fixture, position);
            let post = |position: &str| {
                format!(
                    "{DEBIT}; {LIST_BALANCES}; INSERT INTO entries VALUES ({position}, 1); COMMIT"
                )
            };
            let [client] = fixture.begin("BEGIN");
            let early_position = client.run(&format!("SELECT {position}"));
            let late_position = fixture.run(&format!("SELECT {position}"));
            fixture.connect().run_all(&format!("BEGIN; {}", post(&late_position)));
            client.run_all(post(&early_position).trim_end_matches("; COMMIT"));
            assert_eq!(client.run("COMMIT"), "40001", "{position}");
        });
    }
}

#[test]
fn rejects_posting_below_a_checkpoint_that_has_replaced_the_later_ones() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let [client] = fixture.begin("BEGIN; SELECT nextval('positions')");
        fixture
            .connect()
            .run_all("UPDATE accounts SET balance = nextval('positions') WHERE id = 1");
        assert_eq!(client.run("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE"), "40001");
    });
}

#[test]
fn rejects_payments_that_lock_a_changed_row_after_their_id() {
    compare_with_postgres();
    const LOCK: &str = "SELECT * FROM wallets WHERE id = 1 FOR UPDATE";
    const ASSIGN: &str = "UPDATE wallets SET balance = 7, updated_at = now() WHERE id = 1";
    const POST: &str = "INSERT INTO postings (account, balance) VALUES (1, lastval())";
    for statements in [
        "WITH locked AS (SELECT * FROM wallets WHERE id = 1 FOR UPDATE)
         UPDATE wallets w SET balance = locked.balance - 1 FROM locked
         WHERE w.id = locked.id AND w.balance >= locked.balance"
            .to_owned(),
        format!("{LOCK}; SELECT * FROM wallets WHERE id = 1; {ASSIGN} RETURNING *; {POST}"),
        format!(
            "SELECT * FROM wallets WHERE id IN (1, 2) ORDER BY id FOR UPDATE; {ASSIGN};
             UPDATE wallets SET balance = 9, updated_at = now() WHERE id = 2 AND balance >= 5; {POST}"
        ),
        format!(
            "INSERT INTO wallets VALUES (3, 0), (4, 0) ON CONFLICT DO NOTHING;
             SELECT * FROM wallets WHERE id IN (3, 4) ORDER BY id FOR UPDATE; {POST}"
        ),
        format!("{LOCK}; {ASSIGN}; SELECT * FROM payments WHERE id = lastval(); {POST}"),
        format!("{LOCK}; {ASSIGN}; {}", format_posting(BALANCE_QUERIES[0], 1, -8)),
        format!("{LOCK}; {ASSIGN}; SELECT sum(balance) FROM postings WHERE account = 1 AND balance < 0; {POST}"),
        format!("{LOCK}; {ASSIGN}; SELECT * FROM items WHERE payment_id = 0; INSERT INTO items VALUES (lastval(), 'paid')"),
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial");
            fixture.connect().run_all(
                "CREATE TABLE wallets (id int PRIMARY KEY, balance int, updated_at timestamptz);
                 CREATE TABLE payments (id serial PRIMARY KEY, created_at timestamptz DEFAULT now());
                 CREATE TABLE items (payment_id int, status text);
                 INSERT INTO wallets VALUES (1, 100), (2, 100)",
            );
            let record_payment = "INSERT INTO payments DEFAULT VALUES RETURNING *";
            let result = commit_behind_later_transaction(&fixture, record_payment, &statements);
            assert_eq!(result, "40001", "{statements}");
        });
    }
}

#[test]
fn rejects_sorted_locks_of_rows_that_a_later_trigger_has_changed() {
    compare_with_postgres();
    const SET_TIME: &str = "NEW.updated_at = now()";
    const SET_ROW: &str = "SELECT NEW.id, NEW.number, NEW.balance, now() INTO NEW";
    const SUBTRACT: &str = "balance = balance - 1";
    for (trigger_statement, look_up, assignment) in [
        (SET_TIME, "id IN (1, 2) ORDER BY id", SUBTRACT),
        (SET_TIME, "id = 1 ORDER BY id LIMIT 1", SUBTRACT),
        (SET_TIME, "number IN (1, 2) ORDER BY id", SUBTRACT),
        (SET_ROW, "id = ANY (ARRAY[1, 2]) ORDER BY id", SUBTRACT),
        ("NULL", "number IN (1, 2) ORDER BY number", "number = 1, balance = 9"),
        (SET_TIME, "id IN (1, 2) ORDER BY updated_at", SUBTRACT),
        (SET_ROW, "id IN (1, 2) ORDER BY updated_at", SUBTRACT),
        ("NULL", "id IN (1, 2) ORDER BY number", "number = lastval() + 10"),
    ] {
        run_test(move |fixture| {
            let client = fixture.connect();
            client.run_all(
                "CREATE TABLE wallets (id int PRIMARY KEY, number int UNIQUE, balance int, updated_at timestamptz);
                 CREATE TABLE payments (id serial PRIMARY KEY, created_at timestamptz DEFAULT now());
                 INSERT INTO wallets VALUES (1, 1, 100), (2, 2, 100)",
            );
            let function = format!(
                "CREATE FUNCTION change_row() RETURNS trigger LANGUAGE plpgsql
                 AS $$ BEGIN {trigger_statement}; RETURN NEW; END $$"
            );
            assert_eq!(client.run(&function), "CREATE FUNCTION");
            client.run_all("CREATE TRIGGER change_row BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION change_row()");
            let statements = format!(
                "SELECT * FROM wallets WHERE {look_up} FOR UPDATE; UPDATE wallets SET {assignment} WHERE id = 1"
            );
            let record_payment = "INSERT INTO payments DEFAULT VALUES RETURNING *";
            let result = commit_behind_later_transaction(&fixture, record_payment, &statements);
            assert_eq!(result, "40001", "{trigger_statement}; {statements}");
        });
    }
}

#[test]
fn rejects_posting_that_orders_rows_through_a_sum_or_an_equality() {
    const SERIES: &str = "generate_series(1::bigint, 9) n";
    for query in [
        "SELECT sum(balance) FROM postings GROUP BY position ORDER BY sum(position) DESC LIMIT 1",
        "SELECT avg(position), sum(balance) FROM all_postings GROUP BY position",
        "SELECT sum(balance) FROM postings GROUP BY position HAVING sum(position) > 2",
        "SELECT balance FROM $series JOIN postings ON position = n ORDER BY n DESC LIMIT 1",
        "SELECT balance FROM $series LEFT JOIN all_postings ON n = position ORDER BY n LIMIT 1",
        "SELECT n FROM $series, postings WHERE n IN (position, 0)",
        "SELECT max(n) FROM $series WHERE EXISTS (SELECT FROM postings WHERE position = n)",
        "SELECT n, (SELECT sum(balance) FROM postings WHERE position = n) FROM $series",
        "SELECT balance FROM numbers JOIN postings USING (position)
         ORDER BY numbers.position DESC LIMIT 1",
        "SELECT balance FROM unnest('{1,2,3,4}'::bigint[]) WITH ORDINALITY u (n, rank), postings
         WHERE position = n ORDER BY rank DESC LIMIT 1",
        "SELECT balance FROM $series, numbers a, numbers b, numbers c, numbers d, numbers e,
             numbers f, postings p
         WHERE n = a.position AND a.position = b.position AND b.position = c.position
             AND c.position = d.position AND d.position = e.position AND e.position = f.position
             AND f.position = p.position ORDER BY n DESC LIMIT 1",
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial");
            fixture.connect().run_all(&format!(
                "CREATE TABLE numbers (position bigint); INSERT INTO numbers SELECT * FROM {SERIES}"
            ));
            let query = query.replace("$series", SERIES);
            let statements =
                format!("{DEBIT}; {query}; INSERT INTO postings VALUES (lastval(), 1, 0)");
            let take_position = "SELECT nextval('postings_position_seq')";
            let result = commit_behind_later_transaction(&fixture, take_position, &statements);
            assert_eq!(result, "40001", "{query}");
        });
    }
}

#[test]
fn rejects_payment_that_joins_its_accounts_to_later_sums() {
    compare_with_postgres();
    for query in [
        "SELECT id, sum(p.balance) FROM accounts JOIN postings p ON account = id
         WHERE id IN (1, 2) GROUP BY id ORDER BY id",
        "SELECT id, (SELECT sum(balance) FROM postings WHERE account = id) FROM accounts
         WHERE id IN (1, 2) ORDER BY id FOR UPDATE",
        "WITH locked AS (SELECT id FROM accounts WHERE id IN (1, 2) FOR UPDATE)
         SELECT id, sum(balance) FROM locked LEFT JOIN all_postings ON account = id GROUP BY id",
        "SELECT count(position), sum(balance) >= 10 FROM postings WHERE account = 1",
        "SELECT FROM postings GROUP BY account HAVING sum(balance) < 10",
    ] {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial PRIMARY KEY");
            fixture.connect().run_all("CREATE TABLE payments (id serial)");
            let statements =
                format!("{DEBIT}; {query}; INSERT INTO postings (account, balance) VALUES (1, 5)");
            let record_payment = "INSERT INTO payments DEFAULT VALUES";
            let result = commit_behind_later_transaction(&fixture, record_payment, &statements);
            assert_eq!(result, "40001", "{query}");
        });
    }
}

#[test]
fn rejects_early_position_with_changed_locked_rows() {
    compare_with_postgres();
    const TAKE_POSITION: &str = "SELECT nextval('positions')";
    const LOCK_BOTH: &str = "SELECT * FROM slots WHERE id IN (1, 2) FOR UPDATE";
    const LOCK_EACH: &str =
        "SELECT * FROM slots WHERE id = 1 FOR UPDATE; SELECT * FROM slots WHERE id = 2 FOR UPDATE";
    const RECORD_PAYMENT: &str = "SELECT nextval('positions'); INSERT INTO payments VALUES (7)";
    for (first_statement, look_up, assignment) in [
        (TAKE_POSITION, LOCK_BOTH, "position = lastval()"),
        (TAKE_POSITION, LOCK_EACH, "position = 7"),
        ("SELECT txid_current()", LOCK_BOTH, "position = txid_current()"),
        (TAKE_POSITION, LOCK_BOTH, "balance = balance - 1"),
        (TAKE_POSITION, "SELECT * FROM slots WHERE id = 1 FOR UPDATE", "balance = 7"),
        (RECORD_PAYMENT, LOCK_BOTH, "balance = 7"),
        ("SELECT now()", LOCK_BOTH, "balance = 7"),
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE SEQUENCE positions; CREATE TABLE payments (id bigint);
                 CREATE TABLE slots (id int PRIMARY KEY, position bigint, balance int);
                 INSERT INTO slots VALUES (1, -1, 100), (2, 0, 100)",
            );
            let statements = format!("{look_up}; UPDATE slots SET {assignment} WHERE id = 1");
            let result = commit_behind_later_transaction(&fixture, first_statement, &statements);
            assert_eq!(result, "40001", "{first_statement}; {statements}");
        });
    }
}

const DELETE_EXPIRED_HOLDS: &str = "DELETE FROM holds WHERE expires_at < now()";
const RECORD_REQUEST: &str = "INSERT INTO requests DEFAULT VALUES RETURNING created_at";
/// The hold expires after the time of each transaction that has begun.
const ADD_HOLD: &str = "INSERT INTO holds VALUES (clock_timestamp())";

fn create_holds(fixture: &Fixture) {
    create_postings(fixture, "timestamptz DEFAULT now()");
    fixture.connect().run_all(
        "CREATE TABLE holds (expires_at timestamptz); INSERT INTO holds VALUES ('infinity');
         CREATE TABLE requests (created_at timestamptz DEFAULT now())",
    );
}

#[test]
fn frozen_transaction_keeps_its_time_and_takes_no_further_lock() {
    compare_with_postgres();
    run_test(|fixture| {
        create_holds(&fixture);
        let [client] = fixture.begin(&format!("BEGIN; {DELETE_EXPIRED_HOLDS}"));
        fixture.connect().run_all(&format!("{ADD_HOLD}; {CREDIT}"));
        client.run_all(DEBIT);
        assert_eq!(fixture.run("SELECT 1 FROM holds FOR UPDATE NOWAIT"), "1, 1");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn frozen_transaction_neither_waits_nor_forgets_a_later_posting() {
    run_test(|fixture| {
        create_holds(&fixture);
        let begin = format!("BEGIN; {DELETE_EXPIRED_HOLDS}; {RECORD_REQUEST}");
        let [first] = fixture.begin(&begin);
        fixture.connect().run_all(ADD_HOLD);
        let [second] = fixture.begin(&begin);
        fixture.connect().run_all(CREDIT);
        first.run_all(DEBIT);
        second.run_all(&format!("{}; COMMIT", format_posting(BALANCE_QUERIES[0], 1, -15)));
        first.run_all(&format_posting(BALANCE_QUERIES[0], 1, -80));
        assert_eq!(first.run("COMMIT"), "40001");
    });
}

#[test]
fn commit_detects_later_postings_that_a_read_before_the_time_would_find() {
    run_test(|fixture| {
        create_holds(&fixture);
        let [client] = fixture.begin(&format!(
            "BEGIN; SELECT balance FROM postings WHERE account = 1 ORDER BY position DESC LIMIT 1; {RECORD_REQUEST}"
        ));
        for amount in [50, -50] {
            fixture.connect().run_all(&format_posting(BALANCE_QUERIES[0], 1, amount));
        }
        fixture.connect().run_all(CREDIT);
        client.run_all(&format!("{DEBIT}; INSERT INTO postings (account, balance) VALUES (1, 20)"));
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn frozen_transaction_sees_no_later_deletion() {
    for first_statement in ["SELECT nextval('positions')", "SELECT now()", "SELECT txid_current()"]
    {
        for (statement, expected) in [
            ("SELECT count(*) FROM accounts WHERE balance = 100", "3"),
            ("SELECT id FROM accounts WHERE balance = 100 FOR UPDATE", "40001"),
            ("SELECT id FROM accounts WHERE balance = 100 FOR UPDATE SKIP LOCKED", "40001"),
            ("UPDATE accounts SET balance = balance + 1 WHERE id = 3", "40001"),
            ("DELETE FROM accounts WHERE id = 3", "40001"),
            ("INSERT INTO accounts VALUES (3, 0)", "40001"),
            ("INSERT INTO accounts VALUES (3, 0) ON CONFLICT DO NOTHING", "40001"),
            ("UPDATE accounts SET id = 3 WHERE id = 2", "40001"),
        ] {
            run_test(move |fixture| {
                create_ledger(&fixture, "0");
                let [client] = fixture.begin(&format!("BEGIN; {first_statement}"));
                fixture.connect().run_all("DELETE FROM accounts WHERE id = 3");
                client.run_all("INSERT INTO entries VALUES (1, 1); SAVEPOINT");
                assert_eq!(client.run(statement), expected, "{first_statement}; {statement}");
                client.run_all("ROLLBACK TO");
                if expected != "40001" {
                    assert_eq!(client.run("COMMIT"), "40001", "{first_statement}; {statement}");
                }
            });
        }
    }
}

#[test]
fn transaction_that_has_locked_a_changed_row_returns_no_outdated_value() {
    for (statement, expected) in [
        ("SELECT balance FROM accounts WHERE id = 1", ["40001", "25P02"]),
        ("SELECT balance FROM accounts WHERE id = 2", ["100", "COMMIT"]),
        ("SELECT count(*) FROM entries", ["1", "40001"]),
    ] {
        run_test(move |fixture| {
            create_ledger(&fixture, "0");
            let [client] = fixture.begin("BEGIN; SELECT now()");
            fixture.connect().run_all(&format!("BEGIN; {CREDIT}; {POST_ENTRY}; COMMIT"));
            client.run_all("SELECT FROM accounts WHERE id = 1 FOR UPDATE");
            assert_eq!([client.run(statement), client.run("COMMIT")], expected, "{statement}");
        });
    }
}

#[test]
fn value_that_follows_an_increment_waits_for_the_previous_holder() {
    for statement in
        ["SELECT nextval('positions')", "DO $$ BEGIN PERFORM nextval('positions'); END $$"]
    {
        run_test(move |fixture| {
            create_ledger(&fixture, "lastval()");
            let [first, second] = fixture.begin(&format!("BEGIN; {CREDIT}"));
            first.try_run(statement).unwrap();
            let position = second.start_blocked(statement);
            first.run_all(&format!("{POST_ENTRY}; COMMIT"));
            position.finish();
            second.run_all(&format!("{POST_ENTRY}; COMMIT"));
            assert_eq!(fixture.run(LIST_BALANCES), "0, 1, 2");
        });
    }
}

#[test]
fn batches_of_postings_to_different_accounts_both_commit() {
    run_test(|fixture| {
        create_postings(&fixture, "bigserial");
        let clients = fixture.begin::<2>("BEGIN");
        for (client, first_account) in clients.iter().zip([100, 200]) {
            for account in first_account..first_account + 40 {
                client.run_all(&format_posting("SELECT get_balance($account)", account, 1));
            }
        }
        assert_eq!(clients.each_ref().map(|client| client.run("COMMIT")), ["COMMIT"; 2]);
    });
}

#[test]
fn second_value_that_follows_an_increment_waits_for_the_previous_holder() {
    for begin in ["BEGIN", crate::harness::BEGIN_READ_COMMITTED] {
        for query in ["SELECT nextval('positions')", "SELECT clock_timestamp()"] {
            run_test(move |fixture| {
                create_ledger(&fixture, "0");
                let [first, second] = fixture.begin(&format!("{begin}; SELECT now(); {CREDIT}"));
                first.run_all(query);
                let value = second.start_blocked(query);
                first.run_all("COMMIT");
                assert_ne!(value.finish(), "40001");
                second.run_all("COMMIT");
                assert_eq!(fixture.get_balances(), "120, 100, 100");
            });
        }
    }
}
