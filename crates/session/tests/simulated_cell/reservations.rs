//! Interactive transactions that obtain an id, and then need a busy row.

use std::cell::Cell;
use std::rc::Rc;

use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::cell::{SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};

const SETUP: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL DEFAULT 0);
    CREATE TABLE payments (
        id serial PRIMARY KEY, token int, first int, second int, payee int REFERENCES accounts);
    INSERT INTO accounts SELECT generate_series(1, 8)";
const INSERT: &str = "INSERT INTO payments VALUES (DEFAULT, :token, :first, :second) RETURNING id";
const INSERT_REFERENCE: &str = "INSERT INTO payments (payee) VALUES (:second) RETURNING id";
const INSERT_TOKEN: &str = "INSERT INTO payments (token) VALUES (:token) RETURNING id";
const INCREMENT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = :first";
const CREDIT: &str =
    "UPDATE accounts SET balance = balance + 1 WHERE id = :first RETURNING balance";
const READ: &str = "SELECT balance FROM accounts WHERE id = :first";
const LOCK_SECOND: &str = "SELECT balance FROM accounts WHERE id = :second FOR UPDATE";
const UPSERT: &str = "INSERT INTO accounts VALUES (:first, 1) ON CONFLICT (id) \
    DO UPDATE SET balance = accounts.balance + 1 RETURNING balance";

const CLIENT_COUNT: u64 = 24;
const PAYMENTS_PER_CLIENT: u64 = 10;
/// The first three failures start the predictor, and the next one trains it.
const MAX_ATTEMPT_COUNT: u64 = 6;

#[derive(Clone, Copy, Debug)]
struct Form {
    statements: &'static [&'static str],
    account_count: u64,
    reconnects: bool,
    /// Whether each attempt has another `:token`.
    changes_token: bool,
    think_millis: u64,
}

const ONE_ROW: Form = Form {
    statements: &[INSERT, CREDIT],
    account_count: 1,
    reconnects: false,
    changes_token: false,
    think_millis: 0,
};

/// Returns the number of attempts of one payment.
async fn run_payment(cell: &SimulatedCell, client: &mut Client, form: Form) -> u64 {
    let draw_account = || cell.environment.draw_number(1..=form.account_count);
    let mut accounts = [draw_account(), draw_account()];
    accounts.sort_unstable();
    let (mut token, mut attempt_count) = (cell.environment.draw_number(1..=1 << 30), 0);
    'attempts: loop {
        attempt_count += 1;
        token += u64::from(form.changes_token);
        for statement in ["BEGIN"].iter().chain(form.statements).chain(&["COMMIT"]) {
            let text = statement
                .replace(":token", &token.to_string())
                .replace(":first", &accounts[0].to_string())
                .replace(":second", &accounts[1].to_string());
            let answer = client.query(&text).await;
            if answer.contains("ERROR") {
                let is_deadlock =
                    answer.contains("ERROR 40P01") && form.statements[0] == INSERT_REFERENCE;
                assert!(answer.contains("ERROR 40001") || is_deadlock, "{text}: {answer}");
                client.query("ROLLBACK").await;
                if form.reconnects {
                    *client = Client::connect(cell, 0).await;
                }
                continue 'attempts;
            }
            sleep_millis(form.think_millis).await;
        }
        return attempt_count;
    }
}

/// Runs the payments of all clients, and checks their attempts and the balances.
async fn check_payments(cell: &Rc<SimulatedCell>, form: Form) {
    let start_client = |_| {
        let cell = Rc::clone(cell);
        spawn_local(async move {
            let (mut client, mut counts) = (Client::connect(&cell, 0).await, Vec::new());
            for _ in 0..PAYMENTS_PER_CLIENT {
                counts.push(run_payment(&cell, &mut client, form).await);
            }
            counts
        })
    };
    let mut counts = Vec::new();
    for task in Vec::from_iter((0..CLIENT_COUNT).map(start_client)) {
        counts.extend(task.await.unwrap());
    }
    let (total_count, max_count) = (counts.iter().sum::<u64>(), *counts.iter().max().unwrap());
    assert!(
        total_count <= counts.len() as u64 * 9 / 4 && max_count <= MAX_ATTEMPT_COUNT,
        "{} payments took {total_count} attempts, and one took {max_count}: {form:?}",
        counts.len()
    );
    let audit = "SELECT count(*) = (SELECT sum(balance) FROM accounts) FROM payments";
    let answer = Client::connect(cell, 0).await.query(audit).await;
    assert!(answer.contains("(t)"), "{answer}: {form:?}");
}

#[test]
fn a_payment_to_a_busy_account_takes_few_attempts() {
    let several_rows = Form { account_count: 3, ..ONE_ROW };
    let hidden_row = Form { statements: &[INSERT_TOKEN, CREDIT], ..several_rows };
    for form in [
        ONE_ROW,
        Form { statements: &[INSERT, INCREMENT, READ], ..ONE_ROW },
        Form { statements: &[READ, INSERT, INCREMENT], ..ONE_ROW },
        Form { statements: &[INSERT, UPSERT], ..ONE_ROW },
        Form { statements: &[INSERT_REFERENCE, LOCK_SECOND, INCREMENT], ..ONE_ROW },
        Form { think_millis: 60, ..ONE_ROW },
        Form { reconnects: true, changes_token: true, ..several_rows },
        Form { statements: &[INSERT, CREDIT, LOCK_SECOND], ..several_rows },
        Form { reconnects: true, ..hidden_row },
        Form { changes_token: true, ..hidden_row },
    ] {
        run_scenario(async |cell| {
            Client::connect(&cell, 0).await.query(SETUP).await;
            check_payments(&cell, form).await;
        });
    }
}

/// Increments account 1 on four connections, until the result is dropped. Returns their count.
async fn start_increments(cell: &SimulatedCell) -> Rc<Cell<u64>> {
    let count = Rc::new(Cell::new(0));
    for _ in 0..4 {
        let (mut client, count) = (Client::connect(cell, 1).await, Rc::downgrade(&count));
        spawn_local(async move {
            while count.upgrade().inspect(|count| count.update(|count| count + 1)).is_some() {
                client.query(&INCREMENT.replace(":first", "1")).await;
            }
        });
    }
    count
}

#[test]
fn a_stream_of_increments_starves_no_payment() {
    run_scenario(async |cell| {
        Client::connect(&cell, 0).await.query(SETUP).await;
        let _increments = start_increments(&cell).await;
        let mut client = Client::connect(&cell, 0).await;
        for _ in 0..6 {
            let form = Form { think_millis: 20, changes_token: true, ..ONE_ROW };
            let payment = run_payment(&cell, &mut client, form);
            let count = tokio::time::timeout(std::time::Duration::from_secs(5), payment).await;
            assert!(count.is_ok_and(|count| count <= MAX_ATTEMPT_COUNT), "{form:?}");
        }
    });
}

/// Repeats a block with a pause between `statements`, beside increments. Returns the percentage of
/// their rate that remains, and the number of commits, both in the last 6 of 12 attempts.
async fn measure_slow_client(
    cell: &SimulatedCell,
    statements: [&str; 2],
    pause_millis: u64,
) -> (u64, u64) {
    let mut client = Client::connect(cell, 0).await;
    client.query(SETUP).await;
    let increment_count = start_increments(cell).await;
    sleep_millis(200).await;
    let (base_count, mut start_time, mut commit_count) = (increment_count.get(), Instant::now(), 0);
    for index in 0..12 {
        if index == 6 {
            increment_count.set(0);
            (start_time, commit_count) = (Instant::now(), 0);
        }
        client.query(&format!("BEGIN; {}", statements[0])).await;
        sleep_millis(pause_millis).await;
        let answers = client.query(statements[1]).await + &client.query("COMMIT").await;
        commit_count += u64::from(!answers.contains("ERROR"));
    }
    let expected_count = base_count * start_time.elapsed().as_millis() as u64 / 200;
    (increment_count.get() * 100 / expected_count, commit_count)
}

#[test]
fn a_slow_payment_leaves_most_of_the_time_to_increments() {
    run_scenario(async |cell| {
        let (percentage, commit_count) =
            measure_slow_client(&cell, [INSERT_FIRST, LOCK_FIRST], 200).await;
        assert!(percentage >= 50 && commit_count == 6, "{percentage}%, {commit_count} commits");
    });
}

/// Repeats a payment with a pause on each of `client_count` connections, which first lock their own
/// rows of `payers`, until the result is dropped. Returns the number of commits.
async fn start_slow_payments(
    cell: &SimulatedCell,
    client_count: u64,
    pause_millis: u64,
) -> Rc<Cell<u64>> {
    let setup = "CREATE TABLE payers (id int PRIMARY KEY, note int);
        INSERT INTO payers SELECT generate_series(0, 99)";
    Client::connect(cell, 0).await.query(setup).await;
    let commit_count = Rc::new(Cell::new(0));
    for index in 0..client_count {
        let (mut client, count) = (Client::connect(cell, 0).await, Rc::downgrade(&commit_count));
        spawn_local(async move {
            while count.strong_count() > 0 {
                client
                    .query(&format!("BEGIN; SELECT FROM payers WHERE id = {index} FOR UPDATE"))
                    .await;
                client.query(INSERT_FIRST).await;
                sleep_millis(pause_millis).await;
                let answers = client.query(LOCK_FIRST).await + &client.query("COMMIT").await;
                let increase = u64::from(!answers.contains("ERROR"));
                count.upgrade().inspect(|count| count.update(|count| count + increase));
            }
        });
    }
    commit_count
}

#[test]
fn any_number_of_slow_payments_leaves_most_of_the_time_to_increments() {
    for (client_count, pause_millis) in [(16, 200), (8, 30)] {
        run_scenario(async |cell| {
            Client::connect(&cell, 0).await.query(SETUP).await;
            let increment_count = start_increments(&cell).await;
            sleep_millis(200).await;
            let expected_count = increment_count.get() * 12;
            let commit_count = start_slow_payments(&cell, client_count, pause_millis).await;
            sleep_millis(1500).await;
            increment_count.set(0);
            commit_count.set(0);
            sleep_millis(2400).await;
            let (percentage, commit_count) =
                (increment_count.get() * 100 / expected_count, commit_count.get());
            assert!(
                percentage >= 40 && commit_count >= 480 / pause_millis,
                "client_count={client_count}: {percentage}%, {commit_count} commits"
            );
        });
    }
}

#[test]
fn a_wait_for_a_reservation_fails_no_request_for_another_lock() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query(SETUP).await;
        let _increments = start_increments(&cell).await;
        let _payments = start_slow_payments(&cell, 16, 200).await;
        sleep_millis(1500).await;
        // Without a reservation, each of these would wait for at most one pause.
        for (index, timeout_millis) in [300, 0, 300, 2000].into_iter().enumerate() {
            client.query(&format!("SET lock_timeout = {timeout_millis}")).await;
            let update = format!("UPDATE payers SET note = 1 WHERE id = {index}");
            for text in [&update, "BEGIN; LOCK payers; COMMIT"] {
                let wait_millis = time_query(&mut client, text).await;
                assert!(wait_millis < 1000, "{text}: wait_millis={wait_millis}");
            }
        }
    });
}

#[test]
fn a_payment_that_outlasts_every_lease_reserves_nothing() {
    run_scenario(async |cell| {
        let (percentage, _) = measure_slow_client(&cell, [INSERT_FIRST, LOCK_FIRST], 1100).await;
        assert!(percentage >= 85, "{percentage}% of the increments remain");
    });
}

/// No reservation covers such a transaction, so a busy row can fail each of its attempts.
#[test]
fn known_issue_transaction_without_a_reservation_starves() {
    for (statements, pause_millis) in [
        ([READ_FIRST, INSERT_FIRST], 20),
        (["SELECT sum(balance) FROM accounts", INSERT_FIRST], 20),
        ([INSERT_FIRST, LOCK_FIRST], 1100),
    ] {
        run_scenario(async |cell| {
            let (_, commit_count) = measure_slow_client(&cell, statements, pause_millis).await;
            assert_eq!(commit_count, 0, "{statements:?}");
        });
    }
}

#[test]
fn a_row_that_is_only_read_is_not_reserved() {
    for statements in [[READ_FIRST, INSERT_FIRST], [INSERT_FIRST, READ_FIRST]] {
        run_scenario(async |cell| {
            let (percentage, _) = measure_slow_client(&cell, statements, 100).await;
            assert!(percentage >= 85, "{percentage}% of the increments remain: {statements:?}");
        });
    }
}

const INSERT_FIRST: &str = "INSERT INTO payments VALUES (DEFAULT, 1, 1, 1) RETURNING id";
const READ_FIRST: &str = "SELECT balance FROM accounts WHERE id = 1";
const LOCK_FIRST: &str = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";
const BEGIN_PAYMENT: &str = "BEGIN; INSERT INTO payments VALUES (DEFAULT, 1, 1, 1) RETURNING id";
const CREDIT_FIRST: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING id";
const CREDIT_SECOND: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 2 RETURNING id";

/// Runs `scenario` once [`BEGIN_PAYMENT`] reserves account 1.
fn run_trained_scenario(scenario: impl AsyncFnOnce(&SimulatedCell, [Client; 3])) {
    run_scenario(async |cell| {
        Client::connect(&cell, 0).await.query(SETUP).await;
        check_payments(&cell, ONE_ROW).await;
        let connect = || Client::connect(&cell, 0);
        scenario(&cell, [connect().await, connect().await, connect().await]).await;
    });
}

/// Runs `text`, which must succeed. Returns the virtual milliseconds that it has taken.
async fn time_query(client: &mut Client, text: &str) -> u128 {
    let start_time = Instant::now();
    let answer = client.query(text).await;
    assert!(!answer.contains("ERROR"), "{text}: {answer}");
    start_time.elapsed().as_millis()
}

#[test]
fn an_idle_transaction_loses_its_reservation() {
    run_trained_scenario(async |_, [mut idle, mut writer, _]| {
        idle.query(BEGIN_PAYMENT).await;
        assert!(time_query(&mut writer, CREDIT_SECOND).await < 50);
        let wait_millis = time_query(&mut writer, CREDIT_FIRST).await;
        assert!((50..=200).contains(&wait_millis), "wait_millis={wait_millis}");
        let answer = idle.query("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE").await;
        assert!(answer.contains("ERROR 40001"), "{answer}");
    });
}

#[test]
fn a_reservation_stops_waiting_for_an_idle_holder() {
    for (setting, expected_millis) in [
        ("lock_timeout = 0", 1000..1100),
        ("lock_timeout = 200", 200..300),
        ("statement_timeout = 600", 300..400),
    ] {
        run_trained_scenario(async |_, [mut holder, mut payer, _]| {
            holder.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
            payer.query(&format!("SET {setting}")).await;
            let wait_millis = time_query(&mut payer, BEGIN_PAYMENT).await;
            assert!(expected_millis.contains(&wait_millis), "{setting}: wait_millis={wait_millis}");
        });
    }
}

#[test]
fn a_reservation_fails_no_request_for_its_row() {
    const LOCK: &str = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE";
    for text in [
        format!("{LOCK} NOWAIT"),
        format!("{LOCK} SKIP LOCKED"),
        format!("SET lock_timeout = 10; {LOCK}"),
    ] {
        run_trained_scenario(async |_, [mut holder, waiter, mut locker]| {
            holder.query(BEGIN_PAYMENT).await;
            waiter.submit(Messages::new().query(BEGIN_PAYMENT));
            sleep_millis(20).await;
            assert_eq!(waiter.count_unread_replies(), 0, "the second payment must wait");
            let answer = locker.query(&text).await;
            assert!(answer.ends_with("(1); SELECT 1; idle"), "{text}: {answer}");
        });
    }
}

#[test]
fn a_queued_reservation_does_not_extend_the_timeout_for_an_idle_holder() {
    run_trained_scenario(async |_, [mut holder, payer, mut writer]| {
        holder.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
        payer.submit(Messages::new().query(BEGIN_PAYMENT));
        sleep_millis(20).await;
        let start_time = Instant::now();
        let answer = writer.query(&format!("SET lock_timeout = 200; {LOCK_FIRST}")).await;
        let wait_millis = start_time.elapsed().as_millis();
        assert!(answer.contains("ERROR 55P03") && wait_millis < 300, "{answer}: {wait_millis} ms");
    });
}

#[test]
fn a_held_reservation_causes_no_deadlock() {
    run_trained_scenario(async |_, [mut payer, mut other, _]| {
        other.query("BEGIN; SELECT id FROM accounts WHERE id = 2 FOR UPDATE").await;
        payer.query(BEGIN_PAYMENT).await;
        payer.submit(Messages::new().query(CREDIT_SECOND));
        sleep_millis(10).await;
        assert!(time_query(&mut other, &format!("{CREDIT_FIRST}; COMMIT")).await < 50);
        assert!(payer.receive().await.ends_with("UPDATE 1; open"));
    });
}

#[test]
fn an_awaited_reservation_causes_no_deadlock() {
    run_trained_scenario(async |_, [mut payer, mut other, _]| {
        other.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
        payer.query("BEGIN; SELECT id FROM accounts WHERE id = 2 FOR UPDATE").await;
        payer.submit(Messages::new().query(BEGIN_PAYMENT.trim_start_matches("BEGIN; ")));
        sleep_millis(20).await;
        assert_eq!(payer.count_unread_replies(), 0, "the payment must wait");
        other.submit(Messages::new().query(CREDIT_SECOND));
        sleep_millis(50).await;
        assert_eq!(payer.count_unread_replies(), 1, "the payment must continue");
        assert!(payer.receive().await.ends_with("INSERT 0 1; open"));
        payer.query("COMMIT").await;
        assert!(other.receive().await.ends_with("UPDATE 1; open"));
    });
}

/// Each admitted payment would join the deadlock, which would then never end.
#[test]
fn a_deadlock_of_upgrades_admits_no_further_payment() {
    const SHARE: &str = "SELECT id FROM accounts WHERE id = 1 FOR KEY SHARE";
    run_trained_scenario(async |_, [mut payer, mut other, waiter]| {
        other.query(&format!("BEGIN; {SHARE}")).await;
        payer.query(&format!("{BEGIN_PAYMENT}; {SHARE}")).await;
        waiter.submit(Messages::new().query(BEGIN_PAYMENT));
        sleep_millis(5).await;
        for client in [&payer, &other] {
            client.submit(Messages::new().query("SELECT id FROM accounts WHERE id = 1 FOR UPDATE"));
        }
        sleep_millis(200).await;
        assert_eq!([&payer, &other, &waiter].map(Client::count_unread_replies), [1, 1, 0]);
    });
}

#[test]
fn only_a_serializable_block_reserves_and_only_during_contention() {
    run_trained_scenario(async |_, [mut holder, mut payer, _]| {
        let insert = BEGIN_PAYMENT.trim_start_matches("BEGIN; ");
        holder.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
        assert!(time_query(&mut payer, insert).await < 50);
        let text = format!("BEGIN ISOLATION LEVEL READ COMMITTED; {insert}; COMMIT");
        assert!(time_query(&mut payer, &text).await < 50);
        sleep_millis(20_000).await;
        assert!(time_query(&mut payer, BEGIN_PAYMENT).await < 50);
    });
}

#[test]
fn payments_that_only_increment_stop_reserving() {
    run_trained_scenario(async |cell, [mut holder, mut payer, _]| {
        for _ in 0..4 {
            run_payment(cell, &mut payer, Form { statements: &[INSERT, INCREMENT], ..ONE_ROW })
                .await;
        }
        holder.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
        assert!(time_query(&mut payer, BEGIN_PAYMENT).await < 50);
    });
}

#[test]
fn readers_and_payments_to_other_accounts_do_not_wait() {
    run_scenario(async |cell| {
        let (mut holder, mut client) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 0).await);
        holder.query(SETUP).await;
        check_payments(&cell, Form { statements: &[READ, INSERT, CREDIT], ..ONE_ROW }).await;
        holder.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
        for text in [
            READ_FIRST,
            "SELECT balance FROM accounts WHERE id = 7",
            "INSERT INTO payments VALUES (DEFAULT, 1, 7, 7) RETURNING id",
        ] {
            let wait_millis = time_query(&mut client, &format!("BEGIN; {text}; COMMIT")).await;
            assert!(wait_millis < 50, "{text}: wait_millis={wait_millis}");
        }
    });
}

#[test]
fn a_role_reserves_no_row_that_only_other_roles_have_locked() {
    run_trained_scenario(async |_, [mut clerk, mut writer, _]| {
        let setup = "CREATE ROLE clerk; GRANT ALL ON payments TO clerk;
            GRANT ALL ON SEQUENCE payments_id_seq TO clerk; SET ROLE clerk";
        time_query(&mut clerk, setup).await;
        time_query(&mut clerk, BEGIN_PAYMENT).await;
        assert!(time_query(&mut writer, CREDIT_FIRST).await < 50);
    });
}

#[test]
fn further_statements_do_not_extend_a_lease() {
    run_scenario(async |cell| {
        let (mut batch, mut writer) =
            (Client::connect(&cell, 0).await, Client::connect(&cell, 0).await);
        batch.query(SETUP).await;
        check_payments(&cell, Form { statements: &[INSERT_TOKEN, CREDIT], ..ONE_ROW }).await;
        batch.query("BEGIN").await;
        // An explicit id does not freeze the snapshot, so each statement could reserve the row.
        let create_insert = |id| format!("INSERT INTO payments (id) VALUES ({id}) RETURNING id");
        batch.query(&create_insert(1000)).await;
        writer.submit(Messages::new().query(CREDIT_FIRST));
        for id in 1001..1010 {
            sleep_millis(30).await;
            assert!(id > 1001 || writer.count_unread_replies() == 0, "the row must be reserved");
            batch.query(&create_insert(id)).await;
        }
        assert_eq!(writer.count_unread_replies(), 1, "the lease must have expired");
        assert!(writer.receive().await.ends_with("UPDATE 1; idle"));
        assert!(time_query(&mut writer, CREDIT_FIRST).await < 50);
    });
}

#[test]
fn a_nonblocking_lock_waits_for_no_reservation() {
    for wait_policy in ["NOWAIT", "SKIP LOCKED"] {
        run_scenario(async |cell| {
            let (mut worker, mut other) =
                (Client::connect(&cell, 0).await, Client::connect(&cell, 0).await);
            worker.query(SETUP).await;
            let claim =
                format!("BEGIN; SELECT now() FROM accounts WHERE id = 2 FOR UPDATE {wait_policy}");
            for _ in 0..7 {
                worker.query(&claim).await;
                other.query(CREDIT_FIRST).await;
                let answer = worker.query(LOCK_FIRST).await;
                assert!(answer.contains("ERROR 40001"), "{answer}");
                worker.query("ROLLBACK").await;
            }
            other.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
            assert!(time_query(&mut worker, &claim).await < 50, "{wait_policy}");
        });
    }
}

#[test]
fn payments_that_roll_back_stop_reserving() {
    run_trained_scenario(async |_, [mut holder, mut payer, _]| {
        for _ in 0..4 {
            time_query(&mut payer, &format!("{BEGIN_PAYMENT}; {LOCK_FIRST}")).await;
            payer.query("ROLLBACK").await;
        }
        holder.query(&format!("BEGIN; {CREDIT_FIRST}")).await;
        assert!(time_query(&mut payer, BEGIN_PAYMENT).await < 50);
    });
}
