//! Advisory locks, channels and temporary objects that follow their database to the next owner.

use std::rc::Rc;

use celldb_protocol::session::MIGRATION_TIMEOUT;
use celldb_session::HoldScope;
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::cell::{
    COMPUTE_NODES, GATEWAYS, GROUP, SimulatedCell, get_seeds, run_scenario, simulate, sleep_millis,
};
use crate::client::{Client, Messages};

const TRY_LOCK: &str = "SELECT pg_try_advisory_lock(1) AS a";
const UNLOCK: &str = "SELECT pg_advisory_unlock(1) AS a";
const TRUE: &str = "<a>; (t); SELECT 1; idle";
const FALSE: &str = "<a>; (f); SELECT 1; idle";

/// Returns a session of the first gateway that holds lock 1, and a session of the second.
async fn connect_holder(cell: &SimulatedCell) -> (Client, Client) {
    let (mut holder, other) = (Client::connect(cell, 0).await, Client::connect(cell, 1).await);
    assert_eq!(holder.query(TRY_LOCK).await, TRUE);
    (holder, other)
}

#[test]
fn locks_keep_their_keys_modes_and_counts() {
    run_scenario(async |cell| {
        let (mut holder, mut other) = connect_holder(&cell).await;
        holder.query("SELECT pg_advisory_lock(1), pg_advisory_lock_shared(-2, 3)").await;
        other.query("SELECT pg_advisory_lock_shared(-2, 3)").await;
        for _ in 0..3 {
            assert!(cell.migrate_sessions().await);
            cell.fail_over(false);
            let start_time = Instant::now();
            assert_eq!(other.query(TRY_LOCK).await, FALSE);
            assert!(start_time.elapsed() < MIGRATION_TIMEOUT / 10);
        }
        sleep_millis(20_000).await;
        assert_eq!(other.query("SELECT pg_try_advisory_lock(-2, 3) AS a").await, FALSE);
        assert_eq!(holder.query("SELECT pg_advisory_unlock_shared(-2, 3) AS a").await, TRUE);
        for _ in 0..2 {
            assert_eq!(other.query(TRY_LOCK).await, FALSE);
            assert_eq!(holder.query(UNLOCK).await, TRUE);
        }
        assert_eq!(other.query(TRY_LOCK).await, TRUE);
        cell.fail_over(true);
        assert_eq!(other.receive().await, "FATAL 08006");
    });
}

#[test]
fn other_sessions_wait_for_one_that_attaches_late() {
    run_scenario(async |cell| {
        let (mut late, mut other) = connect_holder(&cell).await;
        late.query("CREATE TEMPORARY TABLE cart AS SELECT 7 AS a; LISTEN events").await;
        assert!(cell.migrate_sessions().await);
        cell.network.delay_messages(GATEWAYS[0], COMPUTE_NODES[1], MIGRATION_TIMEOUT / 25);
        cell.fail_over(false);
        assert_eq!(other.query("NOTIFY events, 'first'").await, "NOTIFY; idle");
        other.query("CREATE TABLE items (id int)").await;
        assert_eq!(other.query(TRY_LOCK).await, FALSE);
        assert!(late.receive().await.contains("first"));
        assert_eq!(late.query("SELECT a FROM cart").await, "<a>; (7); SELECT 1; idle");
    });
}

#[test]
fn the_next_owner_does_not_wait_for_a_session_whose_close_has_crossed_its_state() {
    for has_remaining_holder in [false, true] {
        run_scenario(async |cell| {
            let (mut holder, mut other) = connect_holder(&cell).await;
            if !has_remaining_holder {
                holder.query(UNLOCK).await;
            }
            let mut leaver = Client::connect(&cell, 1).await;
            leaver.query("SELECT pg_advisory_lock(2)").await;
            cell.network.delay_messages(GATEWAYS[1], COMPUTE_NODES[0], MIGRATION_TIMEOUT / 50);
            drop(leaver);
            let (server, scope) = (&cell.get_owner().server, HoldScope::Group(GROUP));
            server.migrate_sessions(scope).wait_for_confirmation().await;
            cell.get_owner().stop_serving(|_| true);
            cell.network.delay_messages(GATEWAYS[0], COMPUTE_NODES[1], MIGRATION_TIMEOUT / 25);
            cell.fail_over(false);
            let start_time = Instant::now();
            assert_eq!(
                other.query(TRY_LOCK).await,
                if has_remaining_holder { FALSE } else { TRUE }
            );
            assert!(start_time.elapsed() < MIGRATION_TIMEOUT / 10);
            assert_eq!(other.query("SELECT pg_try_advisory_lock(2) AS a").await, TRUE);
        });
    }
}

#[test]
fn a_waiter_keeps_waiting_on_the_next_owner() {
    run_scenario(async |cell| {
        let (mut holder, mut waiter) = connect_holder(&cell).await;
        waiter.submit(Messages::new().query("SELECT pg_advisory_lock(1)"));
        for _ in 0..3 {
            sleep_millis(500).await;
            assert!(cell.migrate_sessions().await);
            cell.fail_over_to_new_process(false);
        }
        sleep_millis(500).await;
        assert_eq!(waiter.count_unread_replies(), 0);
        assert_eq!(holder.query(UNLOCK).await, TRUE);
        assert!(waiter.receive().await.ends_with("SELECT 1; idle"));
    });
}

#[test]
fn a_waiter_keeps_the_state_that_it_had_before_its_request() {
    run_scenario(async |cell| {
        let (mut holder, mut waiter) = connect_holder(&cell).await;
        waiter.query("CREATE TEMPORARY TABLE cart AS SELECT 7 AS a; LISTEN events").await;
        waiter.query("SELECT pg_advisory_lock(2)").await;
        let query = "SELECT pg_advisory_lock(2), pg_advisory_lock(3); SELECT pg_advisory_lock(1)";
        waiter.submit(Messages::new().query(query));
        for index in 0..3 {
            sleep_millis(500).await;
            holder.query(&format!("NOTIFY events, '{index}'")).await;
            assert!(cell.migrate_sessions().await, "migration {index}");
            cell.fail_over_to_new_process(false);
            let start_time = Instant::now();
            assert_eq!(holder.query("SELECT pg_try_advisory_lock(2) AS a").await, FALSE);
            assert!(start_time.elapsed() < MIGRATION_TIMEOUT / 10);
            assert_eq!(waiter.count_unread_replies(), 1);
            assert_eq!(waiter.receive().await, format!("notification events {index}"));
        }
        assert_eq!(holder.query(UNLOCK).await, TRUE);
        assert!(waiter.receive().await.ends_with("SELECT 1; idle"));
        for key in [2, 2, 3] {
            let unlock = format!("SELECT pg_advisory_unlock({key}) AS a");
            assert_eq!(waiter.query(&unlock).await, TRUE);
        }
        let try_locks = "SELECT pg_try_advisory_lock(2) AND pg_try_advisory_lock(3) AS a";
        assert_eq!(holder.query(try_locks).await, TRUE);
        assert_eq!(waiter.query("SELECT a FROM cart").await, "<a>; (7); SELECT 1; idle");
    });
}

#[test]
fn a_waiter_does_not_migrate_if_its_request_has_changed_its_earlier_state() {
    for statement in [
        "SELECT pg_advisory_unlock(2)",
        "SELECT pg_advisory_unlock(2), pg_advisory_lock(2)",
        "SELECT pg_advisory_unlock_all()",
        "UNLISTEN events",
        "LISTEN other_events",
        "DISCARD ALL",
    ] {
        run_scenario(async |cell| {
            let (_holder, mut waiter) = connect_holder(&cell).await;
            waiter.query("LISTEN events").await;
            if statement.starts_with("SELECT") {
                waiter.query("SELECT pg_advisory_lock(2)").await;
            }
            waiter.submit(Messages::new().query(statement).query("SELECT pg_advisory_lock(1)"));
            sleep_millis(500).await;
            assert!(!cell.migrate_sessions().await, "{statement}");
        });
    }
}

#[test]
fn a_hold_lets_a_listener_end_the_block_that_delays_its_notifications() {
    run_scenario(async |cell| {
        let (mut notifier, mut listener) = connect_holder(&cell).await;
        listener.query("LISTEN events").await;
        listener.query("BEGIN").await;
        notifier.query("NOTIFY events").await;
        let finish_block = async {
            sleep_millis(5).await;
            assert_eq!(listener.query("SELECT 1 AS a").await, "<a>; (1); SELECT 1; open");
            assert_eq!(listener.query("COMMIT").await, "COMMIT; idle");
            assert_eq!(listener.receive().await, "notification events");
        };
        tokio::join!(async { assert!(cell.migrate_sessions().await) }, finish_block);
    });
}

#[test]
fn a_hold_after_a_drain_admits_the_holder_for_which_an_open_transaction_waits() {
    run_scenario(async |cell| {
        let (mut holder, mut waiter) = connect_holder(&cell).await;
        waiter.query("CREATE TABLE items (id int)").await;
        waiter.query("BEGIN; INSERT INTO items VALUES (1)").await;
        waiter.submit(Messages::new().query("SELECT pg_advisory_lock(1); COMMIT"));
        sleep_millis(500).await;
        let server = &cell.get_owner().server;
        let hold = server.drain_and_hold_requests(HoldScope::Group(GROUP)).await;
        holder.submit(Messages::new().query(UNLOCK));
        assert!(hold.wait_until_migratable().await);
        assert_eq!(holder.receive().await, TRUE);
        assert!(waiter.receive().await.ends_with("COMMIT; idle"));
    });
}

#[test]
fn a_forced_migration_ends_transactions_and_keeps_only_the_locks_of_idle_sessions() {
    run_scenario(async |cell| {
        let (mut holder, mut busy) = connect_holder(&cell).await;
        holder.query("BEGIN; SELECT pg_advisory_xact_lock(2)").await;
        busy.query("SELECT pg_advisory_lock(3)").await;
        busy.submit(Messages::new().query("SELECT pg_sleep(10)"));
        let mut listener = Client::connect(&cell, 1).await;
        listener.query("LISTEN events").await;
        listener.query("BEGIN").await;
        let mut other = Client::connect(&cell, 1).await;
        other.query("NOTIFY events").await;
        assert!(!cell.migrate_sessions().await);
        cell.fail_over(false);
        assert_eq!(busy.receive().await, "FATAL 08007");
        assert_eq!(listener.receive().await, "FATAL 08006");
        assert_eq!(other.query(TRY_LOCK).await, FALSE);
        assert_eq!(other.query("SELECT pg_try_advisory_lock(2) AS a").await, TRUE);
        assert_eq!(holder.query("COMMIT").await, "ERROR 40001; idle");
        assert_eq!(holder.query(UNLOCK).await, TRUE);
    });
}

#[test]
fn an_idle_holder_that_cannot_attach_ends_before_its_lock_is_granted() {
    run_scenario(async |cell| {
        let (mut holder, mut other) = connect_holder(&cell).await;
        assert!(cell.migrate_sessions().await);
        // The gateway does not learn of the next owner, and its other links keep it in service.
        cell.network.delay_messages(COMPUTE_NODES[1], GATEWAYS[0], 2 * MIGRATION_TIMEOUT);
        cell.network.set_cut(GATEWAYS[0], GATEWAYS[1], true);
        cell.change_owner(COMPUTE_NODES[1], 0);
        assert_eq!(other.query(TRY_LOCK).await, TRUE);
        assert_eq!(holder.count_unread_replies(), 1);
        assert!(holder.receive().await.starts_with("FATAL"));
    });
}

#[test]
fn an_idle_holder_ends_if_no_owner_appears() {
    run_scenario(async |cell| {
        let (mut holder, _) = connect_holder(&cell).await;
        cell.compute_nodes.iter().for_each(|node| node.set_coverage_source(|| true));
        assert!(cell.migrate_sessions().await);
        let start_time = Instant::now();
        assert_eq!(holder.receive().await, "FATAL 08006");
        assert!(start_time.elapsed() <= MIGRATION_TIMEOUT);
    });
}

#[test]
fn a_migration_is_valid_until_a_statement_has_run() {
    for (has_run, expected) in [(false, TRUE), (true, "FATAL 08007")] {
        run_scenario(async |cell| {
            let (mut holder, _) = connect_holder(&cell).await;
            assert!(cell.migrate_sessions().await);
            holder.submit(
                Messages::new().query(&format!("DO 'BEGIN PERFORM pg_sleep(2); END'; {UNLOCK}")),
            );
            cell.fail_over(false);
            if has_run {
                sleep_millis(1000).await;
            }
            cell.fail_over(false);
            assert!(holder.receive().await.ends_with(expected));
        });
    }
}

/// Takes lock 1 and checks that nobody else has written while it was held. Returns if the session ends.
async fn run_lock_rounds(cell: Rc<SimulatedCell>, gateway_index: usize) -> Result<(), String> {
    let mut client = Client::connect(&cell, gateway_index).await;
    for _ in 0..20 {
        let steps = [
            ("SELECT pg_advisory_lock(1)", "SELECT 1; idle"),
            ("UPDATE holders SET count = count + 1 RETURNING count", "(1); UPDATE 1; idle"),
            ("NOTIFY events", "NOTIFY; idle"),
            ("UPDATE holders SET count = count - 1 RETURNING count", "(0); UPDATE 1; idle"),
            (UNLOCK, TRUE),
        ];
        for (statement, expected) in steps {
            let answer = client.query(statement).await;
            if !answer.ends_with(expected) {
                return Err(format!("{statement}: {answer}"));
            }
            sleep_millis(cell.environment.choose(&[0, 0, 5, 60])).await;
        }
    }
    Ok(())
}

#[test]
fn repeated_migrations_keep_mutual_exclusion_and_every_notification() {
    for seed in get_seeds(0..20) {
        simulate(seed, None, async |cell| {
            let mut listener = Client::connect(&cell, 0).await;
            listener.query("CREATE TABLE holders AS SELECT 0 AS count; LISTEN events").await;
            let tasks =
                [0, 1, 0].map(|index| spawn_local(run_lock_rounds(Rc::clone(&cell), index)));
            while !tasks.iter().all(|task| task.is_finished()) {
                sleep_millis(cell.environment.draw_number(200..=500)).await;
                assert!(cell.migrate_sessions().await, "seed {seed}");
                cell.change_owner(cell.environment.choose(&COMPUTE_NODES), 0);
            }
            for task in tasks {
                assert_eq!(task.await.unwrap(), Ok(()), "seed {seed}");
            }
            assert_eq!(listener.count_unread_replies(), 60, "seed {seed}");
        });
    }
}

#[test]
fn a_waiter_keeps_the_elapsed_time_of_its_timeouts() {
    const LOCK: &str = "SELECT pg_advisory_lock(1)";
    for (setting, state) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
        for is_extended in [false, true] {
            run_scenario(async |cell| {
                let (_holder, mut waiter) = connect_holder(&cell).await;
                waiter.query(&format!("SET {setting} = '10s'")).await;
                // The second request has the whole timeout again.
                for migration_count in [3, 0] {
                    let start_time = Instant::now();
                    waiter.submit(match is_extended {
                        true => Messages::new().run(LOCK).sync(),
                        false => Messages::new().query(LOCK),
                    });
                    for _ in 0..migration_count {
                        sleep_millis(2500).await;
                        assert!(cell.migrate_sessions().await);
                        cell.fail_over_to_new_process(false);
                    }
                    assert!(waiter.receive().await.ends_with(&format!("ERROR {state}; idle")));
                    assert_eq!(start_time.elapsed().as_secs(), 10, "{setting}, in virtual time");
                }
            });
        }
    }
}

#[test]
fn elapsed_time_applies_only_to_the_statement_and_the_lock_that_have_waited() {
    // The retry waits 7 s for lock 2, and then the remaining 4.5 s for lock 1.
    for (setting, separator, state) in
        [("lock_timeout", ",", "55P03"), ("statement_timeout", "; SELECT", "57014")]
    {
        run_scenario(async |cell| {
            let (mut holder, mut waiter) = connect_holder(&cell).await;
            waiter.query(&format!("SET {setting} = '10s'")).await;
            waiter.submit(Messages::new().query(&format!(
                "SELECT pg_advisory_lock(2), pg_advisory_unlock(2){separator} pg_advisory_lock(1)"
            )));
            sleep_millis(5500).await;
            holder.query("SELECT pg_advisory_lock(2)").await;
            assert!(cell.migrate_sessions().await);
            cell.fail_over_to_new_process(false);
            sleep_millis(7000).await;
            holder.query("SELECT pg_advisory_unlock(2)").await;
            let start_time = Instant::now();
            assert!(waiter.receive().await.ends_with(&format!("ERROR {state}; idle")));
            assert_eq!(start_time.elapsed().as_secs(), 4, "{setting}, in virtual time");
        });
    }
}

#[test]
fn a_hold_for_a_migration_lasts_while_requests_keep_ending() {
    run_scenario(async |cell| {
        let mut clients = Vec::new();
        for _ in 0..8 {
            clients.push(Client::connect(&cell, 0).await);
        }
        for (index, client) in (1..).zip(&clients) {
            client.submit(Messages::new().query(&format!("SELECT pg_sleep({index} * 0.06)")));
        }
        sleep_millis(10).await;
        let hold = cell.get_owner().server.hold_requests(HoldScope::Group(GROUP));
        assert!(hold.wait_until_migratable().await);
    });
}
