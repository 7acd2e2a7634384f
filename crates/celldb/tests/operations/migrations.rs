//! Advisory locks, listeners and temporary tables that follow their database in a drain or a move.

use std::cell::Cell;
use std::future::poll_fn;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio_postgres::{AsyncMessage, Client, NoTls};

use crate::harness::{TestRegion, connect, wait_until};

/// Returns a session that listens on `events`, and the payloads that it receives.
async fn connect_listener(url: &str) -> (Client, UnboundedReceiver<String>) {
    let (client, mut connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    let (sender, receiver) = unbounded_channel();
    tokio::spawn(async move {
        while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
            if let AsyncMessage::Notification(notification) = message {
                sender.send(notification.payload().to_owned()).ok();
            }
        }
    });
    client.batch_execute("LISTEN events").await.unwrap();
    (client, receiver)
}

async fn query_boolean(client: &Client, sql: &str) -> bool {
    client.query_one(sql, &[]).await.unwrap().get(0)
}

/// Runs `commands` beside a holder of a lock, its waiter, a listener and a temporary table.
async fn check_sessions(cell_count: u16, commands: &[&str]) {
    let region = TestRegion::start_with(cell_count, |config, _| {
        // A pause of the machine must not count as a failure, which does end these sessions.
        config.cells.iter_mut().for_each(|cell| cell.settings.failure_timeout_ms = 3000);
    })
    .await;
    let url = region.create_database("--cell cell1 shop").await;
    let (_listener, mut payloads) = connect_listener(&url).await;
    let connect_client = async || connect(&url).await.unwrap();
    let (holder, waiter) = (connect_client().await, connect_client().await);
    let (shopper, notifier) = (connect_client().await, connect_client().await);
    holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    shopper.batch_execute("CREATE TEMPORARY TABLE cart AS SELECT true AS is_kept").await.unwrap();
    let wait =
        tokio::spawn(async move { waiter.batch_execute("SELECT pg_advisory_lock(1)").await });
    let has_waiter = "SELECT count(*) = 1 FROM pg_locks WHERE NOT granted";
    wait_until("a session waits", async || query_boolean(&notifier, has_waiter).await).await;

    let is_done = Cell::new(false);
    let run_commands = async {
        for command in commands {
            region.run(command).await.unwrap();
        }
        is_done.set(true);
    };
    let send_notifications = async {
        for index in 0.. {
            let is_last = is_done.get();
            notifier.batch_execute(&format!("NOTIFY events, '{index}'")).await.unwrap();
            assert!(!query_boolean(&notifier, "SELECT pg_try_advisory_lock(1)").await);
            let payload = tokio::time::timeout(Duration::from_secs(60), payloads.recv()).await;
            assert_eq!(payload.unwrap(), Some(index.to_string()));
            if is_last {
                break;
            }
        }
    };
    tokio::join!(run_commands, send_notifications);

    // A schema change drops the temporary objects of the sessions that have ended.
    notifier.batch_execute("CREATE TABLE item (id int)").await.unwrap();
    assert!(query_boolean(&shopper, "SELECT is_kept FROM cart").await);
    assert!(!wait.is_finished());
    assert!(query_boolean(&holder, "SELECT pg_advisory_unlock(1)").await);
    wait.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drain_keeps_locks_listeners_and_temporary_tables() {
    let commands = [
        "drain cell1-compute-a1 cell1-compute-b1",
        "undrain cell1-compute-a1",
        "drain cell1-compute-c1",
    ];
    check_sessions(1, &commands).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn move_keeps_locks_listeners_and_temporary_tables() {
    check_sessions(2, &["db move --cell cell2 shop"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn move_keeps_the_lock_and_the_output_of_a_client_that_does_not_read() {
    // Their size exceeds the buffers of the socket.
    const NOTIFICATION_COUNT: usize = 900;
    let region = TestRegion::start_with(2, |config, _| {
        config.cells.iter_mut().for_each(|cell| cell.settings.failure_timeout_ms = 3000);
    })
    .await;
    let url = region.create_database("--cell cell1 shop").await;
    let other = connect(&url).await.unwrap();
    let (holder, mut connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
    tokio::select! {
        result = holder.batch_execute("SELECT pg_advisory_lock(1); LISTEN events") => result.unwrap(),
        result = &mut connection => panic!("the connection has ended with {result:?}"),
    }
    let notify = format!(
        "SELECT pg_notify('events', lpad(n::text, 7000)) FROM generate_series(1, {NOTIFICATION_COUNT}) n"
    );
    other.batch_execute(&notify).await.unwrap();
    region.run("db move --cell cell2 shop").await.unwrap();
    assert!(!query_boolean(&other, "SELECT pg_try_advisory_lock(1)").await);

    other.batch_execute(&format!("NOTIFY events, '{}'", NOTIFICATION_COUNT + 1)).await.unwrap();
    for number in 1..=NOTIFICATION_COUNT + 1 {
        let message = poll_fn(|context| connection.poll_message(context));
        match tokio::time::timeout(Duration::from_secs(60), message).await.unwrap() {
            Some(Ok(AsyncMessage::Notification(notification))) => {
                assert_eq!(notification.payload().trim_start(), number.to_string())
            }
            message => panic!("expected notification {number}, got {message:?}"),
        }
    }
    tokio::spawn(connection);
    assert!(query_boolean(&holder, "SELECT pg_advisory_unlock(1)").await);
}
