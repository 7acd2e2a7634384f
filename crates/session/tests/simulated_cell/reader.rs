//! A client cannot tell whether the reader has answered its look-up (I10).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::EngineOptions;
use tokio::task::{JoinHandle, LocalSet, spawn_local};

use crate::cell::{SimulatedCell, simulate, simulate_with_options, sleep_millis};
use crate::client::{Client, Messages};
use crate::counters::{ANSWERED_LOOKUPS, Counters, DECLINED_LOOKUPS};

const SCHEMA: &str = "
    CREATE TABLE items (id int PRIMARY KEY, price numeric, time timestamptz);
    INSERT INTO items SELECT id, id * 1.5, '2020-01-01 00:00Z' FROM generate_series(1, 2000) id;
    CREATE SEQUENCE tickets;
    CREATE FUNCTION warn() RETURNS int STABLE LANGUAGE plpgsql
        AS $$ BEGIN RAISE WARNING 'text'; RETURN 1; END $$;
    CREATE FUNCTION draw_ticket() RETURNS bigint LANGUAGE plpgsql
        AS $$ BEGIN RETURN nextval('tickets'); EXCEPTION WHEN query_canceled THEN RETURN 0; END $$";

/// Enough for several attempts, despite the backoff.
const REPEAT_COUNT: usize = 100;

fn create_options() -> EngineOptions {
    EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() }
}

fn attach_reader(cell: &SimulatedCell) -> celldb_session::Reader {
    let owner = cell.get_owner();
    let (mut readers, sender) = owner.server.attach_readers(&owner.find_database().unwrap(), 1);
    spawn_local(sender);
    readers.remove(0)
}

fn start_reader(cell: &SimulatedCell) -> JoinHandle<()> {
    spawn_local(attach_reader(cell).run(create_options()))
}

fn spawn_thread(reader: celldb_session::Reader) -> std::thread::JoinHandle<()> {
    std::thread::spawn(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        LocalSet::new().block_on(&runtime, reader.run(create_options()));
    })
}

async fn create_schema(cell: &SimulatedCell) -> Client {
    let mut client = Client::connect(cell, 0).await;
    let answer = client.query(SCHEMA).await;
    assert!(!answer.contains("ERROR"), "{answer}");
    client
}

/// Sends `request` repeatedly, before and after `change`, with and without a reader. Asserts that the
/// answers are equal, and returns whether the reader gave any before and any after `change`.
fn compare_answers(statement: &str, request: &Messages, change: &str) -> [bool; 2] {
    let [(expected, _), (actual, is_delegated)] = [false, true].map(|has_reader| {
        let counters = Counters::default();
        counters.record(|| {
            simulate(0, None, async |cell| {
                let mut client = create_schema(&cell).await;
                has_reader.then(|| start_reader(&cell));
                let preparation = Messages::new().parse("", "SELECT 1").parse("query", statement);
                assert_eq!(client.send(preparation.sync()).await, "parsed; parsed; idle");
                let (mut answers, mut is_delegated) = (Vec::new(), [false; 2]);
                for is_delegated in &mut is_delegated {
                    let initial_count = counters.get_count(ANSWERED_LOOKUPS);
                    for _ in 0..REPEAT_COUNT {
                        answers.push(client.send(request.clone()).await);
                    }
                    *is_delegated = counters.get_count(ANSWERED_LOOKUPS) > initial_count;
                    answers.push(client.query(change).await);
                }
                (answers, is_delegated)
            })
        })
    });
    assert_eq!(actual, expected, "{statement}, {change}");
    is_delegated
}

#[test]
fn answers_only_requests_that_change_no_session_state() {
    let bind =
        |portal, format, value: &[u8]| Messages::new().bind(portal, "query", format, &[value]);
    for (index, (request, expected)) in [
        (bind("", 0, b"7").execute("", 0).sync(), true),
        (bind("", 1, &[0, 0, 0, 7]).describe(b'P', "").execute("", 0).sync(), true),
        (Messages::new().query(" select * FROM items WHERE id > 5 ORDER BY 1 LIMIT 3;"), true),
        (bind("", 0, b"7").execute("", 1).sync(), false),
        (bind("", 0, b"7").execute("", 0).flush(), false),
        (bind("", 0, b"seven").execute("", 0).sync(), false),
        (bind("named", 0, b"7").execute("", 0).sync(), false),
        (Messages::new().run_prepared("query", &["1", "2"]).sync(), false),
        (Messages::new().query("SELECT $1::int"), false),
        (Messages::new().query("SELECT 1; SELECT 2"), false),
        (Messages::new().query("SELECT 1 AS id INTO copy"), false),
    ]
    .into_iter()
    .enumerate()
    {
        let is_delegated = compare_answers("SELECT * FROM items WHERE id < $1", &request, "");
        assert_eq!(is_delegated, [expected; 2], "request {index}");
    }
}

#[test]
fn declines_queries_that_need_the_session_or_fail() {
    let request = Messages::new().run_prepared("query", &[]).sync();
    for statement in [
        "SELECT nextval('tickets')",
        "SELECT draw_ticket()",
        "SELECT last_value FROM tickets",
        "SELECT warn()",
        "SELECT current_user",
        "SELECT current_setting('application_name', true)",
        "SELECT set_config('application_name', 'shop', false)",
        "SELECT pg_try_advisory_lock(1)",
        "SELECT id FROM items WHERE id = 1 FOR UPDATE",
        "SELECT 1 / (id - 3) FROM items ORDER BY id",
        "SELECT * FROM items",
        "UPDATE items SET price = price + 1 WHERE id = 1 RETURNING price",
    ] {
        assert_eq!(compare_answers(statement, &request, ""), [false; 2], "{statement}");
    }
}

#[test]
fn follows_changes_of_rows_schema_and_session() {
    let request = Messages::new().run_prepared("query", &["7"]).sync();
    for (change, expected) in [
        ("UPDATE items SET price = price + 1", true),
        ("TRUNCATE items", true),
        ("CREATE INDEX ON items (price)", true),
        (
            "UPDATE items SET price = 0;
             CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 6000)",
            true,
        ),
        ("SET TimeZone = 'Asia/Tokyo'", true),
        ("SET search_path = pg_catalog", false),
        ("ALTER TABLE items ALTER price TYPE text", false),
        ("DROP TABLE items", false),
        ("BEGIN; DELETE FROM items", false),
    ] {
        let is_delegated = compare_answers("SELECT * FROM items WHERE id = $1", &request, change);
        assert_eq!(is_delegated, [true, expected], "{change}");
    }
}

#[test]
fn simple_lookup_removes_the_unnamed_statement() {
    simulate(0, None, async |cell| {
        let mut client = create_schema(&cell).await;
        start_reader(&cell);
        for _ in 0..REPEAT_COUNT {
            client.send(Messages::new().parse("", "SELECT 1").sync()).await;
            client.query("SELECT 2").await;
            let answer = client.send(Messages::new().run_prepared("", &[]).sync()).await;
            assert_eq!(answer, "ERROR 26000; idle");
        }
    });
}

/// Updates a row and reads it back.
async fn check_own_write(client: &mut Client, price: u64) {
    client.query(&format!("UPDATE items SET price = {price} WHERE id = 7")).await;
    let answer = client.query("SELECT price FROM items WHERE id = 7").await;
    assert_eq!(answer, format!("<price>; ({price}); SELECT 1; idle"));
}

#[test]
fn event_loop_answers_if_the_reader_is_stuck_or_has_ended() {
    simulate(0, None, async |cell| {
        let mut client = create_schema(&cell).await;
        let stuck_reader = attach_reader(&cell);
        check_own_write(&mut client, 1).await;
        check_own_write(&mut client, 2).await;
        drop((stuck_reader, attach_reader(&cell)));
        check_own_write(&mut client, 3).await;
        check_own_write(&mut client, 4).await;
    });
}

#[test]
fn reader_on_its_own_thread_sees_each_commit() {
    let counters = Counters::default();
    let scenario = async |cell: Rc<SimulatedCell>| {
        let mut client = create_schema(&cell).await;
        let thread = spawn_thread(attach_reader(&cell));
        tokio::time::resume();
        for price in (0..10_000).take_while(|_| counters.get_count(ANSWERED_LOOKUPS) < 20) {
            check_own_write(&mut client, price).await;
        }
        thread
    };
    counters.record(|| simulate(0, None, scenario)).join().unwrap();
    assert!(counters.get_count(ANSWERED_LOOKUPS) >= 20);
}

const PAGE_MISSES: &str = "celldb_compute_page_misses_total";
const PAIR_COUNT: u64 = 400;

/// Runs `scenario` with about 200 pages and a cache of 16. Row `id` and row `-id` add up to zero.
fn simulate_cold_database<T>(scenario: impl AsyncFnOnce(Rc<SimulatedCell>, Client) -> T) -> T {
    let options = EngineOptions { page_cache_bytes: 64 << 10, ..create_options() };
    simulate_with_options(0, None, options, async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let schema = format!(
            "CREATE TABLE pairs (id int PRIMARY KEY, amount int, padding text);
             INSERT INTO pairs SELECT id, id, repeat('x', 900)
             FROM generate_series(-{PAIR_COUNT}, {PAIR_COUNT}) id"
        );
        assert_eq!(client.query(&schema).await, "CREATE TABLE; INSERT 0 801; idle");
        // Pages are evicted only after their commit, and only when others are added or unpacked.
        client.query("SELECT max(padding) FROM pairs").await;
        scenario(cell, client).await
    })
}

async fn check_pair(client: &mut Client, id: u64) {
    let query = format!(
        "SELECT (SELECT amount FROM pairs WHERE id = {id})
            + (SELECT amount FROM pairs WHERE id = -{id}) AS sum"
    );
    assert_eq!(client.query(&query).await, "<sum>; (0); SELECT 1; idle", "pair {id}");
}

#[test]
fn reader_fetches_missing_pages() {
    let counters = Counters::default();
    let scenario = async |cell: Rc<SimulatedCell>, mut client: Client| {
        start_reader(&cell);
        let initial_miss_count = counters.get_count(PAGE_MISSES);
        for id in (1..=PAIR_COUNT).step_by(10) {
            check_pair(&mut client, id).await;
        }
        counters.get_count(PAGE_MISSES) - initial_miss_count
    };
    let miss_count = counters.record(|| simulate_cold_database(scenario));
    assert!(miss_count >= 40, "{miss_count} misses");
    let counts = [ANSWERED_LOOKUPS, DECLINED_LOOKUPS].map(|name| counters.get_count(name));
    assert_eq!(counts, [40, 0]);
}

#[test]
fn lookup_waits_for_a_slow_fetch_on_a_live_reader_unless_it_is_interrupted() {
    for (timeout, is_cancelled, expected_answer, expected_decline_count) in [
        (0, false, "<amount>; (7); SELECT 1; idle", 0),
        (0, true, "ERROR 57014; idle", 1),
        (100, false, "ERROR 57014; idle", 1),
    ] {
        let counters = Counters::default();
        let scenario = async |cell: Rc<SimulatedCell>, mut client: Client| {
            let mut other_client = Client::connect(&cell, 0).await;
            client.query(&format!("SET statement_timeout = {timeout}")).await;
            start_reader(&cell);
            cell.get_log().set_fetches_paused(true);
            client.submit(Messages::new().query("SELECT amount FROM pairs WHERE id = 7"));
            let end_time = tokio::time::Instant::now() + Duration::from_millis(300);
            while tokio::time::Instant::now() < end_time {
                other_client.query("SELECT 1").await;
                is_cancelled.then(|| client.cancel());
                sleep_millis(1).await;
            }
            cell.get_log().set_fetches_paused(false);
            client.receive().await
        };
        let answer = counters.record(|| simulate_cold_database(scenario));
        assert!(answer.ends_with(expected_answer), "{answer}");
        assert_eq!(counters.get_count(DECLINED_LOOKUPS), expected_decline_count, "{answer}");
    }
}

#[test]
fn threads_read_consistent_snapshots_during_commits_and_evictions() {
    const ANSWER_COUNT: u64 = 1000;
    let counters = Counters::default();
    let scenario = async |cell: Rc<SimulatedCell>, _| {
        let owner = cell.get_owner();
        let (readers, sender) = owner.server.attach_readers(&owner.find_database().unwrap(), 3);
        spawn_local(sender);
        let threads = Vec::from_iter(readers.into_iter().map(spawn_thread));
        let is_finished = Rc::new(Cell::new(false));
        let mut tasks = Vec::new();
        for index in 0..24 {
            let (mut client, is_finished) = (Client::connect(&cell, 0).await, is_finished.clone());
            tasks.push(async move {
                for step in (0..).take_while(|_| !is_finished.get()) {
                    let id = 1 + (step * 37 + index / 3) % PAIR_COUNT;
                    let transfer = format!(
                        "UPDATE pairs SET amount = amount + 1 WHERE id = {id};
                         UPDATE pairs SET amount = amount - 1 WHERE id = -{id}"
                    );
                    match index % 3 {
                        0 => assert_eq!(client.query(&transfer).await, "UPDATE 1; UPDATE 1; idle"),
                        _ => check_pair(&mut client, id).await,
                    }
                }
            });
        }
        tokio::time::resume();
        let mut tasks = tasks.into_iter().map(spawn_local).collect::<Vec<_>>();
        while counters.get_count(ANSWERED_LOOKUPS) < ANSWER_COUNT
            && !tasks.iter().any(JoinHandle::is_finished)
            && !threads.iter().all(std::thread::JoinHandle::is_finished)
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        is_finished.set(true);
        for task in &mut tasks {
            task.await.unwrap();
        }
        threads
    };
    let threads = counters.record(|| simulate_cold_database(scenario));
    threads.into_iter().for_each(|thread| thread.join().unwrap());
    assert!(counters.get_count(ANSWERED_LOOKUPS) >= ANSWER_COUNT);
}
