//! Random transactions under random faults. Every client must learn the true outcome of each.
//!
//! `CELLDB_SEEDS=1000..2000` runs other seeds than the default ones.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::NodeId;
use tokio::task::spawn_local;

use crate::cell::{
    COMPUTE_NODES, GATEWAYS, Mutation, SimulatedCell, get_seeds, simulate, sleep_millis,
};
use crate::client::{Client, Messages};
use crate::counters::{ANSWERED_LOOKUPS, Counters, DECLINED_LOOKUPS};
use crate::replicated_log::ReplicatedLog;

const CLIENT_COUNT: usize = 6;
const FAULT_COUNT: usize = 25;

/// A broken promise, or an answer that the client cannot explain.
type Violation = String;

/// What the clients have been told. Each transaction inserts numbers that no other one uses.
#[derive(Debug, Default, PartialEq)]
struct History {
    last_number: u64,
    /// Numbers that were acknowledged to their writer or shown to a reader.
    visible_numbers: BTreeSet<u64>,
    committed_numbers: BTreeSet<u64>,
    abort_count: u64,
}

struct Worker {
    client: Client,
    cell: Rc<SimulatedCell>,
    history: Rc<RefCell<History>>,
    has_proxy: bool,
}

impl Worker {
    async fn run(mut self, is_stopped: Rc<Cell<bool>>) -> Result<(), Violation> {
        while !is_stopped.get() {
            match self.cell.environment.draw_number(0..=9) {
                0 => self.run_autocommit().await?,
                1 => self.run_pipeline().await?,
                2 => self.run_two_commits().await?,
                3 => self.run_interactive().await?,
                4 => self.run_large_result().await?,
                5 => self.run_copy().await?,
                6 => self.reconnect().await?,
                _ => _ = read_numbers(&mut self.client, &self.history).await?,
            }
            sleep_millis(self.cell.environment.choose(&[0, 0, 5, 40, 200])).await;
        }
        Ok(())
    }

    /// Closes the session, so that only a fence can stop its delayed requests.
    async fn reconnect(&mut self) -> Result<(), Violation> {
        let gateway_index = self.cell.environment.choose(&[0, 1]);
        self.client = match self.has_proxy {
            true => Client::connect_through_proxy(&self.cell, gateway_index).await,
            false => Client::open(&self.cell, gateway_index, &[]),
        };
        self.client.proxy.iter().for_each(|proxy| proxy.start_random_switches(&self.cell));
        check_answer(&self.client.send(create_preparation()).await, "parsed; parsed; parsed; idle")
    }

    async fn run_autocommit(&mut self) -> Result<(), Violation> {
        let [number] = self.allocate_numbers();
        let answer =
            self.client.query(&format!("INSERT INTO numbers VALUES ({number}) RETURNING *")).await;
        self.record_commit(&answer, &format!("<number>; ({number}); INSERT 0 1; idle"), &[number])
    }

    async fn run_pipeline(&mut self) -> Result<(), Violation> {
        let numbers = self.allocate_numbers::<2>();
        let add_insert = |messages: Messages, number: &u64| {
            messages.run_prepared("insert", &[&number.to_string()])
        };
        let messages = numbers.iter().fold(Messages::new().run_prepared("begin", &[]), add_insert);
        let answer = self.client.send(messages.run_prepared("commit", &[]).sync()).await;
        self.record_commit(
            &answer,
            "bound; BEGIN; bound; INSERT 0 1; bound; INSERT 0 1; bound; COMMIT; idle",
            &numbers,
        )
    }

    async fn run_two_commits(&mut self) -> Result<(), Violation> {
        let [first, second] = self.allocate_numbers();
        let text = format!(
            "BEGIN; INSERT INTO numbers VALUES ({first}); COMMIT; INSERT INTO numbers VALUES ({second})"
        );
        let answer = self.client.query(&text).await;
        self.record_commit(&answer, "BEGIN; INSERT 0 1; COMMIT; INSERT 0 1; idle", &[first, second])
    }

    async fn run_interactive(&mut self) -> Result<(), Violation> {
        check_answer(&self.client.query("BEGIN").await, "BEGIN; open")?;
        let numbers = self.allocate_numbers::<2>();
        for number in numbers {
            sleep_millis(self.cell.environment.choose(&[0, 30])).await;
            let answer = self.client.query(&format!("INSERT INTO numbers VALUES ({number})")).await;
            if self.record_abort(&answer, "ERROR 40001; failed") {
                let answer = self.client.query("INSERT INTO numbers VALUES (0); COMMIT").await;
                check_answer(&answer, "ERROR 25P02; failed")?;
                return check_answer(&self.client.query("COMMIT").await, "ERROR 40001; idle");
            }
            check_answer(&answer, "INSERT 0 1; open")?;
        }
        let answer = self.client.query("COMMIT").await;
        if self.record_abort(&answer, "ERROR 40001; idle") {
            return Ok(());
        }
        self.record_commit(&answer, "COMMIT; idle", &numbers)
    }

    /// The result exceeds a receipt, so it reaches the client before the commit.
    async fn run_large_result(&mut self) -> Result<(), Violation> {
        let [first, second] = self.allocate_numbers();
        let messages = Messages::new().run_prepared("insert", &[&first.to_string()]).sync();
        let text = format!("INSERT INTO numbers VALUES ({second}) RETURNING repeat('x', 70000)");
        let answer = self.client.send(messages.query(&text)).await;
        let prefix = "bound; INSERT 0 1; idle; <repeat>; (70000 bytes)";
        let abort_answer = format!("{prefix}; ERROR 40001; idle");
        if self.record_abort(&answer, &abort_answer) {
            return self.record_commit(&answer, &abort_answer, &[first]);
        }
        self.record_commit(&answer, &format!("{prefix}; INSERT 0 1; idle"), &[first, second])
    }

    async fn run_copy(&mut self) -> Result<(), Violation> {
        check_answer(&self.client.query("COPY numbers FROM STDIN").await, "copy in")?;
        let numbers = self.allocate_numbers::<2>();
        let [first, second] =
            numbers.map(|number| Messages::new().copy_data(format!("{number}\n").as_bytes()));
        let answer = self.client.send(first).await + &self.client.send(second.copy_done()).await;
        if self.record_abort(&answer, "ERROR 40001; idle") {
            return Ok(());
        }
        self.record_commit(&answer, "COPY 2; idle", &numbers)
    }

    fn allocate_numbers<const COUNT: usize>(&self) -> [u64; COUNT] {
        let mut history = self.history.borrow_mut();
        history.last_number += COUNT as u64;
        std::array::from_fn(|index| history.last_number - index as u64)
    }

    fn record_commit(
        &self,
        answer: &str,
        expected: &str,
        numbers: &[u64],
    ) -> Result<(), Violation> {
        check_answer(answer, expected)?;
        let mut history = self.history.borrow_mut();
        history.visible_numbers.extend(numbers);
        history.committed_numbers.extend(numbers);
        Ok(())
    }

    fn record_abort(&self, answer: &str, abort_answer: &str) -> bool {
        let is_aborted = answer == abort_answer;
        self.history.borrow_mut().abort_count += u64::from(is_aborted);
        is_aborted
    }
}

fn create_preparation() -> Messages {
    Messages::new()
        .parse("begin", "BEGIN")
        .parse("insert", "INSERT INTO numbers VALUES ($1)")
        .parse("commit", "COMMIT")
        .sync()
}

fn check_answer(actual: &str, expected: &str) -> Result<(), Violation> {
    if actual == expected {
        Ok(())
    } else {
        Err(format!("unexpected answer: {actual:?}, expected {expected:?}"))
    }
}

/// Reads the table, which must hold everything that was visible before the read began.
async fn read_numbers(
    client: &mut Client,
    history: &RefCell<History>,
) -> Result<BTreeSet<u64>, Violation> {
    let expected_numbers = history.borrow().visible_numbers.clone();
    let answer = client.query("SELECT number FROM numbers").await;
    let rows: Vec<u64> = answer
        .split("; ")
        .filter_map(|row| row.strip_prefix('(')?.strip_suffix(')')?.parse().ok())
        .collect();
    if !answer.ends_with(&format!("; SELECT {}; idle", rows.len())) {
        return Err(format!("unexpected answer: {answer:?}"));
    }
    let numbers = BTreeSet::from_iter(rows.iter().copied());
    if numbers.len() != rows.len() {
        return Err("duplicate commit".to_owned());
    }
    if let Some(number) = expected_numbers.difference(&numbers).next() {
        return Err(format!("missing row: {number}"));
    }
    history.borrow_mut().visible_numbers.extend(&numbers);
    Ok(numbers)
}

/// The kinds of fault up to this one affect only the links between gateways and compute nodes.
const LAST_LINK_FAULT: u64 = 3;
pub const LAST_MODEL_FAULT: u64 = 7;

pub fn inject_fault(cell: &Rc<SimulatedCell>, owner: NodeId, last_kind: u64) {
    let environment = &cell.environment;
    let gateway = environment.choose(&GATEWAYS);
    let (source, target) =
        environment.choose(&[(gateway, owner), (gateway, owner), (owner, gateway)]);
    let milliseconds = environment.choose(&[20, 150, 400, 1200]);
    let (network, log) = (Rc::clone(&cell.network), cell.get_log());
    match environment.draw_number(0..=last_kind) {
        0 => network.delay_messages(source, target, Duration::from_millis(milliseconds)),
        1 => network.reset_connection(source, target, true),
        // A request stays in the old connection while its retry uses a new one.
        2 => {
            network.delay_messages(gateway, owner, Duration::from_millis(milliseconds));
            run_later(15, move || network.reset_connection(gateway, owner, false));
        }
        3 => {
            network.set_cut(source, target, true);
            run_later(milliseconds, move || network.set_cut(source, target, false));
        }
        // Requests that attach their sessions are delayed while their retries run elsewhere.
        4 | 5 => {
            cell.change_owner(owner, 0);
            cell.gateways.iter().for_each(|gateway| cell.announce_owner(gateway));
            network.delay_messages(gateway, owner, Duration::from_millis(milliseconds));
            let (first_cell, second_cell) = (Rc::clone(cell), Rc::clone(cell));
            if environment.choose(&[true, false]) {
                run_later(15, move || network.reset_connection(gateway, owner, false));
            } else {
                run_later(15, move || first_cell.fail_over(true));
                run_later(100, move || second_cell.fail_over(true));
            }
        }
        // The owner may lose contact with its replicas shortly before it is replaced.
        _ => {
            let cell = Rc::clone(cell);
            log.set_stalled(environment.choose(&[true, false]));
            run_later(milliseconds + 20, move || log.set_stalled(false));
            run_later(environment.choose(&[0, 10]), move || change_owner(&cell));
        }
    }
}

fn change_owner(cell: &SimulatedCell) {
    let adopted_count = cell.environment.draw_number(0..=cell.get_log().get_tail_length() as u64);
    cell.change_owner(cell.environment.choose(&COMPUTE_NODES), adopted_count as usize);
    cell.announce_owner(&cell.gateways[cell.environment.choose(&[0, 1])]);
}

fn run_later(milliseconds: u64, action: impl FnOnce() + 'static) {
    spawn_local(async move {
        sleep_millis(milliseconds).await;
        action();
    });
}

fn run_seed(seed: u64, mutation: Option<Mutation>) -> Result<History, Violation> {
    simulate(seed, mutation, async |cell| run_on_model_log(cell, false).await)
}

/// Like [`run_seed`] for two seeds in four, and otherwise like [`run_replicated_seed`]. Each client has
/// a proxy that keeps leaving its gateway.
fn run_proxy_seed(seed: u64, mutation: Option<Mutation>) -> Result<History, Violation> {
    simulate(seed, mutation, async |cell| match seed % 4 < 2 {
        true => run_on_model_log(cell, true).await,
        false => run_on_real_log(cell, seed, true).await,
    })
}

async fn run_on_model_log(cell: Rc<SimulatedCell>, has_proxy: bool) -> Result<History, Violation> {
    let inject_faults = async {
        for _ in 0..FAULT_COUNT {
            sleep_millis(cell.environment.draw_number(1..=250)).await;
            inject_fault(&cell, cell.get_owner_id(), LAST_MODEL_FAULT);
        }
    };
    run_clients(&cell, has_proxy, inject_faults).await
}

/// Like [`run_seed`], with the real log under the simulator's faults. Odd seeds use read leases.
fn run_replicated_seed(seed: u64, mutation: Option<Mutation>) -> Result<History, Violation> {
    simulate(seed, mutation, async |cell| run_on_real_log(cell, seed, false).await)
}

/// Like [`run_seed`] for two seeds in four, and otherwise like [`run_replicated_seed`]. Readers
/// answer the clients' reads.
fn run_reader_seed(seed: u64, mutation: Option<Mutation>) -> Result<History, Violation> {
    simulate(seed, mutation, async |cell| {
        cell.start_readers();
        match seed % 4 < 2 {
            true => run_on_model_log(cell, false).await,
            false => run_on_real_log(cell, seed, false).await,
        }
    })
}

async fn run_on_real_log(
    cell: Rc<SimulatedCell>,
    seed: u64,
    has_proxy: bool,
) -> Result<History, Violation> {
    let log = ReplicatedLog::start(&cell, seed, seed % 2 == 1);
    let inject_faults = async {
        log.start_faults();
        for _ in 0..FAULT_COUNT {
            sleep_millis(cell.environment.draw_number(1..=500)).await;
            inject_fault(&cell, cell.environment.choose(&COMPUTE_NODES), LAST_LINK_FAULT);
        }
        log.end_faults();
    };
    run_clients(&cell, has_proxy, inject_faults).await
}

/// Reads through an idle owner that has been replaced. Random runs miss this case, because there a
/// replaced owner has an uncommitted write, for which its reads wait.
fn read_from_replaced_owner(seed: u64, mutation: Option<Mutation>) -> Result<History, Violation> {
    simulate(seed, mutation, async |cell| {
        let log = ReplicatedLog::start(&cell, seed, seed % 2 == 1);
        let (mut reader, history) = (Client::open(&cell, 0, &[]), RefCell::<History>::default());
        let answer = reader.query("CREATE TABLE numbers (number bigint)").await;
        check_answer(&answer, "CREATE TABLE; idle")?;
        read_numbers(&mut reader, &history).await?;

        let old_index = usize::from(log.is_owner(1));
        let (network, new_index) = (Rc::clone(&cell.network), 1 - old_index);
        let cuts =
            [(GATEWAYS[0], COMPUTE_NODES[new_index]), (GATEWAYS[1], COMPUTE_NODES[old_index])];
        cuts.into_iter().for_each(|(gateway, node)| network.set_cut(gateway, node, true));
        let end_isolation = Rc::clone(&log).isolate_node(old_index);
        while !log.is_owner(new_index) {
            sleep_millis(10).await;
        }
        let answer = Client::open(&cell, 1, &[]).query("INSERT INTO numbers VALUES (1)").await;
        check_answer(&answer, "INSERT 0 1; idle")?;
        history.borrow_mut().visible_numbers.insert(1);
        run_later(1000, move || {
            cuts.into_iter().for_each(|(gateway, node)| network.set_cut(gateway, node, false));
            end_isolation();
        });
        read_numbers(&mut reader, &history).await?;
        Ok(history.take())
    })
}

async fn run_clients(
    cell: &Rc<SimulatedCell>,
    has_proxy: bool,
    inject_faults: impl Future<Output = ()>,
) -> Result<History, Violation> {
    let mut client = match has_proxy {
        true => Client::connect_through_proxy(cell, 0).await,
        false => Client::connect(cell, 0).await,
    };
    check_answer(
        &client.query("CREATE TABLE numbers (number bigint)").await,
        "CREATE TABLE; idle",
    )?;
    let (history, is_stopped) = (Rc::<RefCell<History>>::default(), Rc::new(Cell::new(false)));
    let mut workers = Vec::new();
    for _ in 0..CLIENT_COUNT {
        let mut worker = Worker {
            client: Client::open(cell, 0, &[]),
            cell: Rc::clone(cell),
            history: Rc::clone(&history),
            has_proxy,
        };
        worker.reconnect().await?;
        workers.push(spawn_local(worker.run(Rc::clone(&is_stopped))));
    }
    inject_faults.await;
    is_stopped.set(true);
    for worker in workers {
        worker.await.unwrap()?;
    }
    // Every delayed message arrives before the final read.
    sleep_millis(3000).await;
    let numbers = read_numbers(&mut client, &history).await?;
    let history = history.take();
    match numbers.difference(&history.committed_numbers).next() {
        Some(number) => Err(format!("aborted transaction committed: {number}")),
        None => Ok(history),
    }
}

type RunSeed = fn(u64, Option<Mutation>) -> Result<History, Violation>;

fn check_seeds(run_seed: RunSeed) {
    let (mut commit_count, mut abort_count) = (0, 0);
    for seed in get_seeds(0..60) {
        let history =
            run_seed(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        commit_count += history.committed_numbers.len();
        abort_count += history.abort_count;
    }
    println!("{commit_count} rows committed, {abort_count} transactions aborted");
    assert!(commit_count > 0 && abort_count > 0);
}

#[test]
fn every_client_learns_the_true_outcome() {
    check_seeds(run_seed);
}

#[test]
fn every_client_learns_the_true_outcome_on_the_real_log() {
    check_seeds(run_replicated_seed);
}

#[test]
fn every_client_learns_the_true_outcome_with_readers() {
    let counters = Counters::default();
    counters.record(|| check_seeds(run_reader_seed));
    counters.assert_reached(&[ANSWERED_LOOKUPS, DECLINED_LOOKUPS]);
}

#[test]
fn every_client_learns_the_true_outcome_through_a_proxy() {
    check_seeds(run_proxy_seed);
}

#[test]
fn an_attachment_must_wait_for_the_confirmation_of_its_proxy() {
    assert_violation_in(run_proxy_seed, Mutation::ConfirmWithoutProxy, "duplicate commit");
}

#[test]
fn a_resumption_must_close_the_attachment_of_the_earlier_gateway() {
    assert_violation_in(run_proxy_seed, Mutation::IgnoreEarlierGateway, "duplicate commit");
}

#[test]
fn a_commit_must_wait_until_the_proxy_has_the_earlier_replies() {
    assert_violation_in(run_proxy_seed, Mutation::AcknowledgeWithoutProxy, "unexpected answer");
}

#[test]
fn a_seed_repeats_its_run() {
    assert_eq!(run_reader_seed(1, None), run_reader_seed(1, None));
    assert_eq!(run_replicated_seed(1, None), run_replicated_seed(1, None));
    assert_eq!(run_seed(1, None), run_seed(1, None));
}

/// Asserts that `mutation` leads to a violation that starts with `expected`.
fn assert_violation(mutation: Mutation, expected: &str) {
    assert_violation_in(run_seed, mutation, expected);
}

fn assert_violation_in(run_seed: RunSeed, mutation: Mutation, expected: &str) {
    let is_failing = |&seed: &u64| {
        run_seed(seed, Some(mutation)).is_err_and(|violation| violation.starts_with(expected))
    };
    let seed = (0..1000)
        .find(is_failing)
        .unwrap_or_else(|| panic!("{mutation:?} did not cause {expected:?}"));
    assert_eq!(run_seed(seed, None).err(), None, "seed {seed} without the mutation");
    println!("{mutation:?}: {expected} at seed {seed}");
}

#[test]
fn a_retry_must_look_for_a_receipt() {
    assert_violation(Mutation::SkipReceiptLookup, "duplicate commit");
}

#[test]
fn a_new_link_must_fence_the_old_one() {
    assert_violation(Mutation::IgnoreLinkGeneration, "duplicate commit");
}

#[test]
fn a_request_must_run_only_in_its_epoch() {
    assert_violation(Mutation::IgnoreEpoch, "duplicate commit");
}

#[test]
fn an_open_transaction_must_fail_after_a_takeover() {
    assert_violation(Mutation::ForgetOpenTransaction, "unexpected answer");
}

#[test]
fn a_retry_must_continue_after_the_delivered_replies() {
    assert_violation(Mutation::ForgetDeliveredReplies, "unexpected answer");
}

#[test]
fn the_gate_must_wait_for_durability() {
    assert_violation(Mutation::SkipDurabilityWait, "missing row");
}

#[test]
fn the_gate_must_wait_for_a_round_sent_after_the_request() {
    assert_violation(Mutation::AcceptEarlierRound, "missing row");
}

#[test]
fn the_real_log_also_needs_the_durability_wait_and_receipts() {
    assert_violation_in(run_replicated_seed, Mutation::SkipDurabilityWait, "missing row");
    assert_violation_in(run_replicated_seed, Mutation::SkipReceiptLookup, "duplicate commit");
}

#[test]
fn the_real_log_also_needs_a_round_sent_after_the_request() {
    for seed in get_seeds(0..60) {
        assert_eq!(read_from_replaced_owner(seed, None).err(), None, "seed {seed}");
    }
    assert_violation_in(read_from_replaced_owner, Mutation::AcceptEarlierRound, "missing row");
}
