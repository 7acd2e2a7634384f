//! Random effects outside rows, under random faults and under voluntary handoffs.
//!
//! Each effect happens exactly once if its transaction succeeds, and never after a definite error.
//! A voluntary handoff fails nothing.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use celldb_session::HoldScope;
use tokio::task::spawn_local;

use crate::cell::{GROUP, SimulatedCell, get_seeds, simulate, sleep_millis};
use crate::client::{Client, Messages};
use crate::faults::{LAST_MODEL_FAULT, inject_fault};

const CLIENT_COUNT: usize = 5;
const FAULT_COUNT: usize = 20;

#[derive(Default)]
struct History {
    /// Orders all events, and makes payloads and values unique.
    clock: u64,
    /// By payload, which is the time of sending: when the sender learned of the commit.
    committed_payloads: BTreeMap<u64, u64>,
    aborted_payloads: BTreeSet<u64>,
    /// For each listening session, when it began to listen and what it has received.
    subscriptions: Vec<(u64, Vec<u64>)>,
    sequence_values: BTreeSet<u64>,
    failure_count: u64,
}

struct Workload {
    cell: Rc<SimulatedCell>,
    history: RefCell<History>,
    is_stopped: Cell<bool>,
    /// If not, the owner changes only by voluntary handoffs.
    has_faults: bool,
}

impl Workload {
    fn read_clock(&self) -> u64 {
        let clock = &mut self.history.borrow_mut().clock;
        *clock += 1;
        *clock
    }

    /// Returns whether `answer` is the `expected` one. Only a fault may cause one of the `failures`.
    fn check_answer(&self, answer: &str, expected: &str, failures: &[&str]) -> bool {
        let is_failure = self.has_faults && failures.contains(&answer);
        assert!(answer == expected || is_failure, "got {answer:?}, expected {expected:?}");
        self.history.borrow_mut().failure_count += u64::from(is_failure);
        !is_failure
    }

    async fn connect(&self) -> Client {
        Client::connect(&self.cell, self.cell.environment.choose(&[0, 1])).await
    }

    async fn pause(&self) {
        sleep_millis(self.cell.environment.choose(&[0, 0, 5, 40])).await;
    }

    async fn run_client(self: Rc<Self>, client_index: usize) {
        let mut client = self.connect().await;
        while !self.is_stopped.get() {
            match self.cell.environment.draw_number(0..=19) {
                0 => self.hold_session_state().await,
                // With one caller, no `setval` is delayed past a later one.
                1..=5 if client_index == 0 => self.set_sequence(&mut client).await,
                1..=9 => self.advance_sequence(&mut client).await,
                10..=14 => self.notify_in_block(&mut client).await,
                _ => self.notify_alone(&mut client).await,
            }
            self.pause().await;
        }
    }

    async fn notify_alone(&self, client: &mut Client) {
        let payload = self.read_clock();
        let answer = client.query(&format!("NOTIFY jobs, '{payload}'")).await;
        self.check_answer(&answer, "NOTIFY; idle", &[]);
        self.record_outcome(payload, true);
    }

    /// A setting changes together with the notification.
    async fn notify_in_block(&self, client: &mut Client) {
        let payload = self.read_clock();
        let steps = [
            ("BEGIN; SET LOCAL lock_timeout = 5000".to_owned(), "BEGIN; SET; open"),
            (format!("SET application_name = '{payload}'"), "SET; open"),
            (format!("NOTIFY jobs, '{payload}'"), "NOTIFY; open"),
            ("COMMIT".to_owned(), "COMMIT; idle"),
        ];
        let mut is_committed = true;
        for (text, expected) in steps {
            let failures = ["ERROR 40001; failed", "ERROR 40001; idle"];
            if !self.check_answer(&client.query(&text).await, expected, &failures) {
                is_committed = false;
                client.query("ROLLBACK").await;
                break;
            }
            self.pause().await;
        }
        self.record_outcome(payload, is_committed);
        let answer = client.query("SHOW application_name").await;
        assert_eq!(answer.contains(&format!("({payload})")), is_committed, "{answer}");
    }

    fn record_outcome(&self, payload: u64, is_committed: bool) {
        let (now, history) = (self.read_clock(), &mut *self.history.borrow_mut());
        match is_committed {
            true => _ = history.committed_payloads.insert(payload, now),
            false => _ = history.aborted_payloads.insert(payload),
        }
    }

    async fn set_sequence(&self, client: &mut Client) {
        let value = self.read_clock() * 1_000_000;
        let text =
            format!("DO 'BEGIN PERFORM setval(''numbers'', {value}); END'; SELECT pg_sleep(0.02)");
        let expected = "DO; <pg_sleep>; (); SELECT 1; idle";
        self.check_answer(&client.query(&text).await, expected, &["ERROR 40001; idle"]);
    }

    async fn advance_sequence(&self, client: &mut Client) {
        let answer = client.query("SELECT nextval('numbers')").await;
        let value = answer.split(['(', ')']).nth(1).and_then(|value| value.parse().ok());
        let is_new = self.history.borrow_mut().sequence_values.insert(value.expect(&answer));
        assert!(is_new, "nextval has returned a value twice: {answer}");
    }

    /// The session has its lock or its cursor until it is told otherwise.
    async fn hold_session_state(&self) {
        let (mut client, key) = (self.connect().await, self.read_clock());
        let endings = ["FATAL 08006", "FATAL 08007"];
        if self.cell.environment.choose(&[true, false]) {
            let answer = client.query(&format!("SELECT pg_try_advisory_lock({key}) AS done")).await;
            self.check_answer(&answer, "<done>; (t); SELECT 1; idle", &[]);
            self.pause().await;
            let text = format!("SELECT pg_sleep(0.02), pg_advisory_unlock({key}) AS done");
            let expected = "<pg_sleep,done>; (,t); SELECT 1; idle";
            self.check_answer(&client.query(&text).await, expected, &endings);
            return;
        }
        client.query("DECLARE rows CURSOR WITH HOLD FOR SELECT generate_series(1, 3) AS n").await;
        for number in 1..=3 {
            self.pause().await;
            let expected = format!("<n>; ({number}); FETCH 1; idle");
            let answer = client.query("FETCH rows").await;
            if !self.check_answer(&answer, &expected, &["ERROR 34000; idle"]) {
                return;
            }
        }
    }

    /// Listens with one session after another, each for up to a second.
    async fn run_listener(self: Rc<Self>) {
        while !self.is_stopped.get() {
            let mut client = self.connect().await;
            client.check_queries(&[("LISTEN jobs", "LISTEN; idle")]).await;
            let (start_time, mut payloads) = (self.read_clock(), Vec::new());
            sleep_millis(self.cell.environment.draw_number(1..=1000)).await;
            client.submit(Messages::new().query("UNLISTEN jobs"));
            let answer = loop {
                let answer = client.receive().await;
                let Some(payload) = answer.strip_prefix("notification jobs ") else { break answer };
                payloads.push(payload.parse().unwrap());
            };
            self.check_answer(&answer, "UNLISTEN; idle", &["FATAL 08006", "FATAL 08007"]);
            self.history.borrow_mut().subscriptions.push((start_time, payloads));
            sleep_millis(if self.has_faults { 0 } else { 500 }).await;
        }
    }

    /// Returns whether the owner has changed.
    async fn try_hand_off(&self) -> bool {
        let server = &self.cell.get_owner().server;
        let hold = server.hold_requests(HoldScope::Group(GROUP));
        if !hold.wait_until_idle().await || server.has_session_state(GROUP) {
            return false;
        }
        hold.keep_until_group_drop();
        // The successor's quorum round takes longer than the replies that are on their way.
        sleep_millis(5).await;
        let former_owner = self.cell.get_owner();
        self.cell.fail_over(true);
        former_owner.stop_serving(|_| true);
        true
    }
}

impl History {
    fn check_notifications(&self) {
        let mut received_payloads = BTreeSet::new();
        for (start_time, payloads) in &self.subscriptions {
            for payload in payloads {
                assert!(received_payloads.insert(*payload), "{payload} has arrived twice");
                assert!(!self.aborted_payloads.contains(payload), "{payload} was rolled back");
            }
            // These have committed between the `LISTEN` and a notification that has arrived.
            let last_payload = payloads.iter().max().unwrap_or(&0);
            let later_payloads = self.committed_payloads.range(start_time..);
            for (payload, _) in later_payloads.filter(|(_, time)| *time < last_payload) {
                assert!(payloads.contains(payload), "{payload} has not arrived");
            }
        }
        assert!(!received_payloads.is_empty());
    }
}

/// Returns the numbers of failed requests and of voluntary handoffs.
fn run_seed(seed: u64, has_faults: bool) -> (u64, u64) {
    println!("seed {seed}");
    simulate(seed, None, async |cell| {
        Client::connect(&cell, 0).await.query("CREATE SEQUENCE numbers").await;
        let (history, is_stopped) = Default::default();
        let workload =
            Rc::new(Workload { cell: Rc::clone(&cell), history, is_stopped, has_faults });
        let mut tasks = vec![spawn_local(Rc::clone(&workload).run_listener())];
        tasks.extend(
            (0..CLIENT_COUNT).map(|index| spawn_local(Rc::clone(&workload).run_client(index))),
        );
        let mut handoff_count = 0;
        for _ in 0..FAULT_COUNT {
            sleep_millis(cell.environment.draw_number(1..=500)).await;
            match has_faults {
                true => inject_fault(&cell, cell.get_owner_id(), LAST_MODEL_FAULT),
                false => handoff_count += u64::from(workload.try_hand_off().await),
            }
        }
        workload.is_stopped.set(true);
        for task in tasks {
            task.await.unwrap();
        }
        let history = workload.history.take();
        history.check_notifications();
        (history.failure_count, handoff_count)
    })
}

#[test]
fn each_effect_happens_once_or_is_reported_as_failed() {
    assert!(get_seeds(0..40).map(|seed| run_seed(seed, true).0).sum::<u64>() > 0);
}

#[test]
fn a_voluntary_handoff_fails_nothing() {
    assert!(get_seeds(0..40).map(|seed| run_seed(seed, false).1).sum::<u64>() > 0);
}
