//! Rebases of transactions that have obtained a sequence value, a time or a transaction id.

use crate::harness::{Fixture, run_test};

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
fn rejects_replay_that_combines_an_old_position_with_a_newer_row() {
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
        // The rebase that pins the transaction compares them too.
        "SELECT post_entry(); SAVEPOINT",
    ] {
        run_test(move |fixture| {
            create_ledger(&fixture, "nextval('positions')");
            fixture.connect().run_all(&format!(
                "CREATE FUNCTION post_entry() RETURNS void LANGUAGE sql AS $$ {POST_ENTRY} $$"
            ));
            let [client] = fixture.begin(&format!("BEGIN; {statements}"));
            fixture.connect().run_all("INSERT INTO entries (balance) VALUES (7)");
            let is_pinning = statements.ends_with("SAVEPOINT");
            let last = if is_pinning { "CREATE TABLE drafts (id int)" } else { "COMMIT" };
            assert_eq!(client.run(last), "40001", "{statements}");
        });
    }
}

#[test]
fn accepts_replay_with_equal_writes_under_other_rowids() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let [client] = fixture.begin(&format!(
            "BEGIN; {POST_ENTRY}; UPDATE entries SET balance = (SELECT 5) FROM accounts
             WHERE position = 1 AND id = 2; {CREDIT}"
        ));
        fixture.connect().run_all(&format!("INSERT INTO entries VALUES (-1, 9); {CREDIT}"));
        client.run_all("COMMIT");
        assert_eq!(fixture.run(LIST_BALANCES), "9, 0, 5");
        assert_eq!(fixture.get_balances(), "120, 100, 100");
    });
}

#[test]
fn accepts_replay_with_other_writes_if_it_has_no_ordered_input() {
    run_test(|fixture| {
        create_ledger(&fixture, "0");
        let [client] =
            fixture.begin("BEGIN; INSERT INTO entries SELECT 1, sum(balance) FROM accounts");
        fixture.connect().run_all(CREDIT);
        client.run_all("COMMIT");
        assert_eq!(fixture.run(LIST_BALANCES), "0, 310");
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
fn rejects_the_replay_again_after_a_rollback_to_a_later_savepoint() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let [client] = fixture.begin(&format!("BEGIN; {POST_ENTRY}; SAVEPOINT"));
        fixture.connect().run_all(&format!("{POST_ENTRY}; {CREDIT}"));
        assert_eq!(client.run("DELETE FROM accounts WHERE id = 1"), "40001");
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
fn rejects_posting_whose_position_precedes_a_rebase() {
    for rebasing_statement in ["DELETE FROM accounts WHERE id = 1", "CREATE TABLE drafts (id int)"]
    {
        run_test(move |fixture| {
            create_postings(&fixture, "bigserial");
            let [client] = fixture.begin("BEGIN; SELECT nextval('postings_position_seq')");
            fixture
                .connect()
                .run_all(&format!("{}; {CREDIT}", format_posting(BALANCE_QUERIES[0], 1, 5)));
            client.run_all(rebasing_statement);
            client.run_all("INSERT INTO postings VALUES (lastval(), 1, get_balance(1) - 80)");
            assert_eq!(client.run("COMMIT"), "40001", "{rebasing_statement}");
        });
    }
}

#[test]
fn accepts_replay_in_which_an_insert_no_longer_reuses_a_deleted_rowid() {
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
