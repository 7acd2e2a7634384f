//! Bounds on what requests hold of a compute node, and on how long they wait.

use std::time::Duration;

use celldb_protocol::session::OPERATOR_APPLICATION_NAME;
use celldb_session::HoldScope;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::cell::{GROUP, SimulatedCell, run_scenario, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

#[test]
fn requests_beyond_the_coroutine_limit_wait_and_are_refused() {
    run_scenario(async |cell| {
        let mut open = connect_with_table(&cell).await;
        open.query("BEGIN; TABLE items").await;
        let mut clients = Vec::new();
        for _ in 0..8 {
            clients.push(Client::connect(&cell, 0).await);
        }
        cell.get_owner().server.set_max_coroutine_count(4);
        for client in &clients {
            client.submit(Messages::new().query("SELECT pg_sleep(2)"));
            sleep_millis(10).await;
        }
        assert_eq!(open.query("COMMIT").await, "COMMIT; idle");
        for (index, client) in clients.iter_mut().enumerate() {
            let expected = if index < 3 { "<pg_sleep>; (); SELECT 1" } else { "ERROR 53000" };
            assert_eq!(client.receive().await, format!("{expected}; idle"));
        }
    });
}

/// Returns sleeping clients, until whose end no transaction of the owner is admitted.
async fn fill_owner(cell: &SimulatedCell) -> Vec<Client> {
    let mut sleepers = Vec::new();
    for _ in 0..6 {
        sleepers.push(Client::connect(cell, 0).await);
    }
    cell.get_owner().server.set_max_coroutine_count(8);
    for (sleeper, seconds) in sleepers.iter().zip([4, 60, 60, 60, 60, 60]) {
        sleeper.submit(Messages::new().query(&format!("SELECT pg_sleep({seconds})")));
        sleep_millis(10).await;
    }
    sleepers
}

#[test]
fn one_request_of_an_operator_at_a_time_skips_the_queue() {
    run_scenario(async |cell| {
        let settings = [("application_name", OPERATOR_APPLICATION_NAME)];
        let [mut first, mut second] = [(); 2].map(|()| Client::open(&cell, 0, &settings));
        for operator in [&mut first, &mut second] {
            operator.send(Messages::new().sync()).await;
        }
        let _sleepers = fill_owner(&cell).await;
        first.submit(Messages::new().query("SELECT pg_sleep(1)"));
        sleep_millis(10).await;
        assert_eq!(second.query("SELECT 1 AS a").await, "ERROR 53000; idle");
        assert_eq!(first.receive().await, "<pg_sleep>; (); SELECT 1; idle");
        assert_eq!(second.query("SELECT 1 AS a").await, "<a>; (1); SELECT 1; idle");
    });
}

#[test]
fn request_of_an_operator_skips_the_queue_after_a_hold() {
    run_scenario(async |cell| {
        let mut operator =
            Client::open(&cell, 0, &[("application_name", OPERATOR_APPLICATION_NAME)]);
        operator.send(Messages::new().sync()).await;
        let _sleepers = fill_owner(&cell).await;
        for hold_ms in [100, 900] {
            let hold = cell.get_owner().server.hold_requests(HoldScope::Group(GROUP));
            operator.submit(Messages::new().query("SELECT 1 AS a"));
            sleep_millis(hold_ms).await;
            assert_eq!(operator.count_unread_replies(), 0);
            drop(hold);
            assert_eq!(operator.receive().await, "<a>; (1); SELECT 1; idle");
        }
    });
}

#[test]
fn delayed_refusals_delay_no_login_and_the_retry_goes_first() {
    run_scenario(async |cell| {
        let mut clients = vec![connect_with_table(&cell).await];
        for _ in 0..900 {
            clients.push(Client::connect(&cell, 0).await);
        }
        let _sleepers = fill_owner(&cell).await;
        // This allows 25 refusals per tick.
        cell.get_owner().server.set_speed(0.25);
        let start_time = Instant::now();
        for client in &clients {
            client.submit(Messages::new().query("SELECT pg_sleep(60)"));
        }
        Client::connect(&cell, 0).await;
        assert!(start_time.elapsed() < Duration::from_secs(1));

        // The first sleeper ends 0.3 s after this refusal. The first insert then takes the key.
        let [retrying, .., last] = &mut clients[750..] else { unreachable!() };
        assert_eq!(retrying.receive().await, "ERROR 53000; idle");
        assert!(start_time.elapsed() > Duration::from_secs(3));
        assert_eq!(last.count_unread_replies(), 0);
        retrying.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
        sleep_millis(10).await;
        clients[0].receive().await;
        clients[0].submit(Messages::new().query("INSERT INTO items VALUES (1)"));
        assert_eq!(clients[750].receive().await, "INSERT 0 1; idle");
    });
}

#[test]
fn refusal_is_not_delayed_beyond_the_statement_timeout() {
    run_scenario(async |cell| {
        let mut clients = Vec::new();
        for _ in 0..900 {
            clients.push(Client::connect(&cell, 0).await);
        }
        clients[898].query("SET statement_timeout = 300").await;
        clients[899].query("SET statement_timeout = 1500").await;
        let _sleepers = fill_owner(&cell).await;
        cell.get_owner().server.set_speed(0.25);
        let start_time = Instant::now();
        for client in &clients {
            client.submit(Messages::new().query("SELECT pg_sleep(60)"));
        }
        for (index, expected_millis) in [(898, 500..800), (899, 1500..1800), (750, 3000..5200)] {
            assert_eq!(clients[index].receive().await, "ERROR 53000; idle");
            let millis = start_time.elapsed().as_millis();
            assert!(expected_millis.contains(&millis), "client {index} waited for {millis} ms");
        }
    });
}

#[test]
fn a_request_ends_after_30_seconds_without_a_quorum_whatever_it_waits_for() {
    run_scenario(async |cell| {
        let (mut holder, mut waiter) =
            (connect_with_table(&cell).await, Client::connect(&cell, 0).await);
        holder.query("BEGIN; INSERT INTO items VALUES (1)").await;
        waiter.submit(Messages::new().query("INSERT INTO items VALUES (1)"));
        sleep_millis(60_000).await;
        assert_eq!(waiter.count_unread_replies(), 0);
        cell.get_log().set_stalled(true);
        let start_time = Instant::now();
        assert_eq!(waiter.receive().await, "FATAL 57P03");
        let expected = Duration::from_secs(29)..Duration::from_secs(32);
        assert!(
            expected.contains(&start_time.elapsed()),
            "{:?} of virtual time",
            start_time.elapsed()
        );
    });
}

#[test]
fn the_notifications_of_a_commit_travel_together_and_in_order() {
    run_scenario(async |cell| {
        let mut sender = Client::connect(&cell, 0).await;
        let mut listeners = Vec::new();
        for script in ["LISTEN c0", "LISTEN c2; LISTEN c0; LISTEN other"] {
            listeners.push(Client::connect(&cell, 1).await);
            listeners.last_mut().unwrap().query(script).await;
        }
        let text = "SELECT count(pg_notify('c' || n % 3, n::text)) FROM generate_series(1, 9000) n";
        sender.query(text).await;
        sleep_millis(1000).await;
        for (listener, remainders) in listeners.iter_mut().zip([&[0][..], &[0, 2]]) {
            assert!(listener.count_unread_replies() < 10);
            let mut answers = Vec::new();
            while listener.count_unread_replies() > 0 {
                answers.push(listener.receive().await);
            }
            let numbers = (1..=9000).filter(|number| remainders.contains(&(number % 3)));
            let expected = numbers.map(|number| format!("notification c{} {number}", number % 3));
            assert!(answers.join("; ") == Vec::from_iter(expected).join("; "));
        }
    });
}

#[test]
fn an_upload_ends_with_its_session() {
    run_scenario(async |cell| {
        let client = Client::connect(&cell, 0).await;
        client.submit(Messages::new().query(&" ".repeat(5_000_000)));
        sleep_millis(200).await;
        let server = &cell.get_owner().server;
        assert!(server.count_upload_bytes() > 0);
        drop(client);
        sleep_millis(200).await;
        assert_eq!(server.count_upload_bytes(), 0);
    });
}

#[test]
fn a_statement_fails_after_30_seconds_without_its_pages() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        cell.fail_over(true);
        cell.get_log().set_fetches_paused(true);
        assert_eq!(client.query("TABLE items").await, "ERROR 57P03; idle");
        cell.get_log().set_fetches_paused(false);
        assert_eq!(client.query("TABLE items").await, "<id,name>; SELECT 0; idle");
    });
}

#[test]
fn sessions_with_much_state_attach_in_turn_and_do_not_fill_their_link() {
    run_scenario(async |cell| {
        let (mut neighbor, mut clients) = (connect_with_table(&cell).await, Vec::new());
        for _ in 0..40 {
            let mut client = Client::connect(&cell, 0).await;
            client.query("SELECT length(set_config('app.data', repeat('x', 500000), false))").await;
            clients.push(client);
        }
        cell.fail_over(true);
        neighbor.query("BEGIN; INSERT INTO items VALUES (1)").await;
        clients.iter().for_each(|client| client.submit(Messages::new().query("")));
        neighbor.submit(Messages::new().query("COMMIT"));
        // The link carries 5 of the 20 MB in this time.
        sleep_millis(500).await;
        assert_eq!(neighbor.count_unread_replies(), 1);
        assert_eq!(neighbor.receive().await, "COMMIT; idle");
        for client in &mut clients {
            assert_eq!(client.receive().await, "empty; idle");
        }
    });
}

#[test]
fn a_partial_request_restarts_the_idle_timer() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        client.query("SET idle_in_transaction_session_timeout = '1s'; BEGIN; TABLE items").await;
        for _ in 0..5 {
            cell.gateways[0].update(|multiplexer| multiplexer.report_partial_request(client.id));
            sleep_millis(900).await;
            assert_eq!(client.count_unread_replies(), 0);
        }
        assert_eq!(client.receive().await, "FATAL 25P03");
    });
}

/// Returns the number of refusals of clients that repeat `query` for 8 s, while another runs `setup`.
fn count_refusals(client_count: usize, setup: &str, query: &'static str) -> usize {
    let mut refusal_count = 0;
    run_scenario(async |cell| {
        let mut other = connect_with_table(&cell).await;
        other.query("INSERT INTO items VALUES (1)").await;
        other.query(setup).await;
        let (mut clients, mut tasks) = (Vec::new(), JoinSet::new());
        for _ in 0..client_count {
            clients.push(Client::connect(&cell, 0).await);
        }
        let deadline = Instant::now() + Duration::from_secs(8);
        for mut client in clients {
            tasks.spawn_local(async move {
                let mut refusal_count = 0;
                while Instant::now() < deadline {
                    let reply = client.query(query).await;
                    let is_refused = reply == "ERROR 53000; idle";
                    assert!(is_refused || !reply.contains("ERROR"), "{reply}");
                    refusal_count += usize::from(is_refused);
                }
                refusal_count
            });
        }
        tokio::time::sleep_until(deadline).await;
        other.query("ROLLBACK").await;
        refusal_count = tasks.join_all().await.into_iter().sum();
    });
    refusal_count
}

#[test]
fn only_a_standing_queue_beyond_an_ordinary_pool_is_refused() {
    let lock_row = "SELECT FROM items FOR UPDATE; SELECT pg_sleep(0.01)";
    assert!(count_refusals(240, "", lock_row) > 100);
    assert_eq!(count_refusals(100, "", lock_row), 0);
    assert_eq!(count_refusals(240, "BEGIN; SELECT FROM items FOR UPDATE", lock_row), 0);
    assert_eq!(count_refusals(240, "", "SELECT pg_advisory_xact_lock(1), pg_sleep(0.01)"), 0);
    assert_eq!(count_refusals(600, "", "SELECT pg_sleep(random())"), 0);
}
