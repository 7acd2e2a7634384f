//! Transfers that obtain a value before their last lock, and the similar ledgers that must fail.

use std::cell::RefCell;
use std::rc::Rc;

use crate::harness::run_test;
use crate::postgres::compare_with_postgres;

const INSERT_PAYMENT: &str = "INSERT INTO payments DEFAULT VALUES RETURNING *";
const NEWEST_ENTRY: &str = "FROM entries WHERE wallet = $wallet ORDER BY id DESC LIMIT 1";
const POST_ENTRY: &str =
    "INSERT INTO entries (wallet, balance) VALUES ($wallet, 1 + (SELECT balance $newest))";

fn format_for_wallet(statements: &str, wallet: &str) -> String {
    statements.replace("$newest", NEWEST_ENTRY).replace("$wallet", wallet)
}

fn format_lock(wallet: &str) -> String {
    format!("SELECT id FROM wallets WHERE id = {wallet} FOR UPDATE")
}

fn format_locked_posting(statement: &str, wallet: &str) -> String {
    format!("{}; {}", format_lock(wallet), format_for_wallet(statement, wallet))
}

/// Runs a whole transaction with 2 for `$own` between the two steps of one with 1. Returns the first
/// error of that one, or else the balances of the entries of the wallet 3.
fn run_overtaken_transfer(first_step: &str, second_step: &str) -> String {
    let result = Rc::new(RefCell::new(String::new()));
    let (output, steps) = (result.clone(), [first_step, second_step].map(str::to_owned));
    run_test(move |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE wallets (id int PRIMARY KEY, owner int, balance int, updated_at timestamptz);
             INSERT INTO wallets SELECT g, g, 100 FROM generate_series(1, 3) g;
             CREATE TABLE devices (id serial PRIMARY KEY, key int UNIQUE, last_id int);
             INSERT INTO devices (key) VALUES (1), (2);
             CREATE TABLE payments (id serial PRIMARY KEY);
             CREATE TABLE entries (id serial PRIMARY KEY, wallet int, balance int, payment_id int,
                 created_at timestamptz);
             INSERT INTO entries (wallet, balance) SELECT id, 100 FROM wallets",
        );
        let [client] = fixture.begin(&format!("BEGIN; {}", steps[0].replace("$own", "1")));
        fixture
            .connect()
            .run_all(&format!("BEGIN; {}; COMMIT", steps.join(";").replace("$own", "2")));
        let statements = format!("{}; COMMIT", steps[1].replace("$own", "1"));
        let error = statements.split(';').find_map(|sql| client.try_run(sql.trim()).err());
        output.replace(error.map_or_else(
            || fixture.run("SELECT balance FROM entries WHERE wallet = 3 ORDER BY id"),
            |error| error.state.to_string(),
        ));
    });
    result.take()
}

#[test]
fn transfer_that_continues_two_running_balances_commits_only_if_it_locks_first() {
    let touch = "UPDATE wallets SET balance = balance + 1, updated_at = now() WHERE id = $wallet RETURNING *";
    for posting in [
        POST_ENTRY,
        "INSERT INTO entries (wallet, balance) SELECT $wallet, balance + 1 $newest RETURNING id",
        "INSERT INTO entries (wallet, balance)
         VALUES ($wallet, coalesce((SELECT balance $newest), 0) + 1) RETURNING id, wallet",
    ] {
        let [own, shared] = ["$own", "3"].map(|wallet| format_locked_posting(posting, wallet));
        let [own_touch, shared_touch] =
            ["$own", "3"].map(|wallet| format_for_wallet(touch, wallet));
        for (first_step, second_step) in [
            (own.clone(), shared.clone()),
            (own_touch, format!("{shared_touch}; {own}; {shared}")),
            (INSERT_PAYMENT.to_owned(), format!("{own}; {shared}")),
        ] {
            let result = run_overtaken_transfer(&first_step, &second_step);
            assert_eq!(result, "40001", "{first_step}; {second_step}");
            let steps = format!("{}; {first_step}; {second_step}", format_lock("3"));
            assert_eq!(
                run_overtaken_transfer(&format_lock("$own"), &steps),
                "100, 101, 102",
                "{steps}"
            );
        }
    }
}

#[test]
fn rejects_running_balance_that_may_reach_a_row_with_the_early_id() {
    let shared = format_locked_posting(POST_ENTRY, "3");
    let own = format_locked_posting(POST_ENTRY, "$own");
    for (first_step, second_step) in [
        // The scan finds the later row instead of the transaction's own.
        ("INSERT INTO entries (wallet, balance) VALUES (3, $own)", shared.clone()),
        (&own, format!("{shared}; UPDATE entries SET wallet = 3 WHERE id = $own + 3")),
        (&own, format!("{shared}; SELECT balance FROM entries WHERE id = 8")),
        (&own, format!("{shared} RETURNING balance")),
        (
            "SELECT nextval('entries_id_seq')",
            format_locked_posting(
                "INSERT INTO entries SELECT lastval(), 3, balance + 1 $newest",
                "3",
            ),
        ),
    ] {
        assert_eq!(run_overtaken_transfer(first_step, &second_step), "40001", "{second_step}");
    }
}

#[test]
fn rejects_posting_that_can_compare_the_newest_entries_of_two_wallets() {
    let locks = format!("{}; {}", format_lock("$own"), format_lock("3"));
    let [own, shared] =
        ["$own", "3"].map(|wallet| format_for_wallet("SELECT payment_id $newest", wallet));
    let insert = "INSERT INTO entries (wallet, payment_id) VALUES";
    for statements in [
        format!("{insert} (3, greatest(({own}), ({shared}), lastval()))"),
        format!("{own}; {insert} (3, 1 + ({shared}))"),
        format!("{insert} ($own, ({own})); {insert} (3, (({shared}) < lastval())::int)"),
        format!("{insert} ($own, ({own})) RETURNING *; {insert} (3, ({shared})) RETURNING *"),
    ] {
        let result = run_overtaken_transfer(INSERT_PAYMENT, &format!("{locks}; {statements}"));
        assert_eq!(result, "40001", "{statements}");
    }
}

#[test]
fn rejects_transfer_that_stamps_a_changed_second_row() {
    compare_with_postgres();
    for new_time in ["now()", "greatest(updated_at, now())"] {
        let update = format!(
            "UPDATE wallets SET balance = balance + 1, updated_at = {new_time}
             WHERE owner = $wallet RETURNING *"
        );
        let [own, shared] = ["$own", "3"].map(|wallet| format_for_wallet(&update, wallet));
        assert_eq!(run_overtaken_transfer(&own, &shared), "40001", "{new_time}");
    }
}

const ASSIGN_BALANCES: &str = "SELECT * FROM wallets WHERE id IN ($own, 3) ORDER BY id FOR UPDATE;
    UPDATE wallets SET balance = 90 WHERE id = $own; UPDATE wallets SET balance = 90 + $own WHERE id = 3";

#[test]
fn id_that_a_conflict_has_discarded_still_freezes_the_snapshot() {
    compare_with_postgres();
    let upsert = "INSERT INTO devices (key) VALUES ($own) ON CONFLICT (key) DO";
    for first_step in [
        format!("{upsert} NOTHING"),
        format!("{upsert} UPDATE SET key = excluded.key RETURNING id"),
        format!("{upsert} UPDATE SET last_id = excluded.id RETURNING *"),
        format!("{upsert} UPDATE SET last_id = (SELECT excluded.id) RETURNING *"),
        format!("{upsert} NOTHING; SELECT lastval()"),
        format!("{upsert} NOTHING; SELECT currval('devices_id_seq')"),
        format!("SELECT nextval('devices_id_seq'); {upsert} NOTHING"),
    ] {
        assert_eq!(run_overtaken_transfer(&first_step, ASSIGN_BALANCES), "40001", "{first_step}");
    }
}

#[test]
fn rejects_sums_that_include_a_later_entry() {
    compare_with_postgres();
    let posting = "INSERT INTO entries (wallet, balance) VALUES (3, $own)";
    for condition in ["wallet IN ($own, 3)", "wallet <> 9"] {
        for order in ["", "ORDER BY wallet"] {
            let query = format!(
                "SELECT wallet, sum(balance) FROM entries WHERE {condition} GROUP BY wallet {order}"
            );
            let second_step = format!("{ASSIGN_BALANCES}; {posting}; {query}");
            assert_eq!(run_overtaken_transfer(INSERT_PAYMENT, &second_step), "40001", "{query}");
        }
    }
}

#[test]
fn rejects_posting_that_computes_its_id_from_an_early_one() {
    // The first step obtains the id 3 + $own.
    let posting = "INSERT INTO entries (id, wallet, balance)
        VALUES (least(3 + $own, nextval('entries_id_seq')), 3, 1 + (SELECT balance $newest))";
    let second_step = format_locked_posting(posting, "3");
    assert_eq!(run_overtaken_transfer("SELECT nextval('entries_id_seq')", &second_step), "40001");
}

#[test]
fn rejects_posting_that_selects_the_newest_of_listed_groups() {
    let groups = "FROM entries WHERE payment_id IN (1, 2) GROUP BY payment_id ORDER BY payment_id";
    let insert = "INSERT INTO entries (wallet, payment_id, balance)";
    for statements in [
        format!(
            "{insert} SELECT 3, $own, coalesce((SELECT sum(balance) {groups} DESC LIMIT 1), 0)"
        ),
        format!("SELECT sum(balance) {groups} DESC; {insert} VALUES (3, $own, 1)"),
        format!("SELECT sum(balance) {groups} OFFSET 1; {insert} VALUES (3, $own, 1)"),
    ] {
        let second_step = format_locked_posting(&statements, "3");
        assert_eq!(run_overtaken_transfer(INSERT_PAYMENT, &second_step), "40001", "{statements}");
    }
}

/// Each stores `$position` in the column by which it finds the newest entry.
const POSTINGS_WITH_POSITION: [&str; 8] = [
    "INSERT INTO entries VALUES ($position, $wallet, 1 + (SELECT balance $newest))",
    "INSERT INTO entries SELECT $position, $wallet, balance + 1 $newest",
    "INSERT INTO entries (balance, wallet, id) SELECT balance + 1, $wallet, $position $newest RETURNING id",
    "INSERT INTO entries SELECT $position, $wallet, 1 + (SELECT balance $newest)",
    "INSERT INTO entries SELECT * FROM (SELECT $position, $wallet AS w, balance + 1 $newest) entry",
    "INSERT INTO entries SELECT * FROM (VALUES ($position, $wallet, 1 + (SELECT balance $newest))) entry",
    "WITH entry AS (SELECT balance $newest) INSERT INTO entries SELECT $position, $wallet, balance + 1 FROM entry",
    "INSERT INTO entries (SELECT $position, $wallet, balance + 1 $newest) UNION ALL SELECT $position, 9, 0 WHERE false",
];

fn format_posting_with_position(posting: &str, position: &str, wallet: &str) -> String {
    format_locked_posting(&posting.replace("$position", position), wallet)
}

#[test]
fn posting_commits_only_if_its_lock_precedes_its_first_id() {
    for posting in POSTINGS_WITH_POSITION {
        for position in ["nextval('entries_id_seq')", "nextval('entries_id_seq'::regclass)::int"] {
            let [own, shared] =
                ["$own", "3"].map(|wallet| format_posting_with_position(posting, position, wallet));
            for (first_step, expected) in [
                (INSERT_PAYMENT, "40001"),
                (&own, "40001"),
                (&format_lock("$own"), "100, 101, 102"),
            ] {
                assert_eq!(
                    run_overtaken_transfer(first_step, &shared),
                    expected,
                    "{first_step}; {shared}"
                );
            }
        }
    }
}

#[test]
fn rejects_posting_that_selects_an_early_position() {
    // Each first step obtains the id 3 + $own.
    for first_step in ["SELECT nextval('entries_id_seq')", "SELECT 3 + nextval('payments_id_seq')"]
    {
        for posting in &POSTINGS_WITH_POSITION[1..] {
            for position in ["3 + $own", "least(3 + $own, 9 + nextval('entries_id_seq'))"] {
                let second_step = format_posting_with_position(posting, position, "3");
                let result = run_overtaken_transfer(first_step, &second_step);
                assert_eq!(result, "40001", "{first_step}; {second_step}");
            }
        }
        let union = "INSERT INTO entries SELECT nextval('entries_id_seq'), 9, 0 WHERE false
            UNION ALL (SELECT 3 + $own, 3, balance + 1 $newest)";
        assert_eq!(run_overtaken_transfer(first_step, &format_locked_posting(union, "3")), "40001");
    }
}

#[test]
fn posting_that_selects_a_time_commits_unless_a_value_precedes_its_lock() {
    let posting = "INSERT INTO entries (wallet, balance, created_at) SELECT 3, balance + 1, now()
        FROM entries WHERE wallet = 3 ORDER BY created_at DESC NULLS LAST LIMIT 1";
    let second_step = format_locked_posting(posting, "3");
    for (first_step, expected) in
        [("SELECT 1", "100, 101, 102"), (INSERT_PAYMENT, "40001"), ("SELECT now()", "40001")]
    {
        assert_eq!(run_overtaken_transfer(first_step, &second_step), expected, "{first_step}");
    }
}

#[test]
fn rejects_posting_that_calls_nextval_before_its_lock() {
    for posting in POSTINGS_WITH_POSITION {
        let first_step =
            format_for_wallet(posting, "3").replace("$position", "nextval('entries_id_seq')");
        assert_eq!(run_overtaken_transfer(&first_step, &format_lock("3")), "40001", "{first_step}");
    }
}
