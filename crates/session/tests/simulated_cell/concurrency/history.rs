//! Runs random transactions on many connections, and records what each client sends and receives.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use futures_util::future::{join_all, join3};

use super::commit_order::read_commit_order;
use super::index_builds::rebuild_indexes;
use super::operation::{Operation, TABLES, Table};
use crate::cell::{SimulatedCell, sleep_millis};
use crate::client::{Client, Messages};

const TRANSACTIONS_PER_SEED: usize = 250;

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// The rows are sorted. `count` is that of the command tag, or 0.
    Success {
        rows: Vec<Vec<i64>>,
        count: usize,
    },
    /// An error of class 23.
    Violation,
    Error(String),
}

#[derive(Debug)]
pub struct Statement {
    pub operation: Operation,
    pub answer: Answer,
    /// The logical times at which it was sent and answered.
    pub time: Range<u64>,
}

#[derive(Debug, Default)]
pub struct Transaction {
    pub is_serializable: bool,
    /// Whether the client has sent all statements in one round trip.
    pub is_pipelined: bool,
    /// Whether a takeover may have rolled it back while it was waiting for its client.
    pub may_be_lost: bool,
    pub statements: Vec<Statement>,
    /// When the client sent what ended the transaction, and when it got the answer.
    pub end_time: Range<u64>,
}

#[derive(Debug)]
pub struct History {
    /// The last one reads all tables after the others have ended.
    pub transactions: Vec<Transaction>,
    /// The indexes of the transactions that have written, in the order of their log records.
    pub commit_order: Vec<usize>,
}

impl Answer {
    pub fn from_rows(rows: impl IntoIterator<Item = Vec<i64>>) -> Self {
        let rows = Vec::from_iter(rows);
        Self::Success { count: rows.len(), rows }
    }

    pub fn from_count(count: usize) -> Self {
        Self::Success { rows: Vec::new(), count }
    }

    pub fn get_rows(&self) -> &[Vec<i64>] {
        if let Self::Success { rows, .. } = self { rows } else { &[] }
    }

    pub fn is_success(&self) -> bool {
        matches!(self, Self::Success { .. })
    }
}

impl Transaction {
    pub fn is_committed(&self) -> bool {
        self.statements.last().is_some_and(|last| {
            matches!(last.operation, Operation::Commit) && last.answer.is_success()
        })
    }
}

/// Returns the answer to each statement in a summary of [`Client::receive`].
pub fn parse_answers(summary: &str) -> Vec<Answer> {
    let (mut answers, mut rows) = (Vec::new(), Vec::<Vec<i64>>::new());
    for message in summary.split("; ") {
        if let Some(values) = message.strip_prefix('(') {
            rows.push(
                values
                    .trim_end_matches(')')
                    .split(',')
                    .map(|value| value.parse().expect(summary))
                    .collect(),
            );
        } else if let Some(state) =
            message.strip_prefix("ERROR ").or(message.strip_prefix("FATAL "))
        {
            answers.push(if state.starts_with("23") {
                Answer::Violation
            } else {
                Answer::Error(state.to_owned())
            });
        } else if message.starts_with(char::is_uppercase)
            && !message.starts_with("NOTICE")
            && !message.starts_with("WARNING")
        {
            rows.sort();
            let count = message.rsplit(' ').next().and_then(|word| word.parse().ok()).unwrap_or(0);
            answers.push(Answer::Success { rows: std::mem::take(&mut rows), count });
        }
    }
    answers
}

#[derive(Clone, Copy, PartialEq)]
pub enum Workload {
    Basic,
    /// Clients also send single queries, and readers answer them.
    Lookups,
    /// Serializable transactions also run [`Operation::HIDDEN_KINDS`], beside READ COMMITTED ones.
    HiddenWrites,
    /// The owner fails at random times.
    Failovers,
    /// Indexes are built all the time, and the clients mostly write their tables.
    IndexBuilds,
    /// The clients mostly increment, read and lock accounts.
    Increments,
}

pub async fn record_history(cell: &SimulatedCell, workload: Workload) -> History {
    let (has_lookups, has_hidden_writes) =
        (workload == Workload::Lookups, workload == Workload::HiddenWrites);
    let environment = &cell.environment;
    let mut client = Client::connect(cell, 0).await;
    let summary = client.query(include_str!("schema.sql")).await;
    assert!(!summary.contains("ERROR"), "{summary}");
    // A seed uses only some kinds of statement, so that those meet often.
    let percent = environment.choose(&[25, 50, 100]);
    let kinds = Operation::KINDS
        .filter(|_| environment.draw_number(1..=100) <= percent)
        .chain([3, 20])
        .chain(Operation::HIDDEN_KINDS.repeat(if has_hidden_writes { 2 } else { 0 }))
        .chain(match workload {
            Workload::IndexBuilds => Operation::INDEXED_KINDS.repeat(16),
            Workload::Increments => Operation::ACCOUNT_KINDS.repeat(4),
            _ => Vec::new(),
        })
        // A takeover ends a session that has a session-level lock.
        .filter(|&kind| workload != Workload::Failovers || kind != Operation::SESSION_LOCK_KIND)
        .collect();
    if has_lookups {
        cell.start_readers();
    }
    let recorder = Recorder {
        cell,
        lookups_per_transaction: if has_lookups { 2 } else { 0 },
        kinds,
        serializable_percent: environment.choose(if has_hidden_writes {
            &[50]
        } else {
            &[0, 50, 100]
        }),
        clock: Cell::new(0),
        failover_count: Cell::new(0),
        transactions: RefCell::default(),
    };
    let clients = (0..environment.draw_number(2..=10)).map(|_| recorder.run_client());
    let has_index_builds = environment.choose(&[false, true]) || workload == Workload::IndexBuilds;
    let index_builds = rebuild_indexes(cell, || !has_index_builds || recorder.is_finished());
    let failovers = async {
        while workload == Workload::Failovers && !recorder.is_finished() {
            sleep_millis(environment.draw_number(50..=1500)).await;
            cell.fail_over(environment.choose(&[false, true]));
            recorder.failover_count.update(|count| count + 1);
        }
    };
    join3(join_all(clients), index_builds, failovers).await;

    let tables = TABLES.into_iter().chain([Table::Postings]);
    let scans = tables.map(Operation::Scan).chain([Operation::Commit]).collect();
    let mut audit = Transaction::default();
    recorder.run_pipelined(&mut client, &mut audit, scans).await;
    let mut transactions = recorder.transactions.take();
    transactions.push(audit);
    let commit_order = read_commit_order(environment.replicated_records.take()).await;
    History { transactions, commit_order }
}

struct Recorder<'a> {
    cell: &'a SimulatedCell,
    lookups_per_transaction: usize,
    kinds: Vec<u64>,
    serializable_percent: u64,
    clock: Cell<u64>,
    failover_count: Cell<u64>,
    transactions: RefCell<Vec<Transaction>>,
}

impl Recorder<'_> {
    fn is_finished(&self) -> bool {
        self.transactions.borrow().len()
            >= TRANSACTIONS_PER_SEED * (1 + self.lookups_per_transaction)
    }

    async fn run_client(&self) {
        let environment = &self.cell.environment;
        let mut client = Client::connect(self.cell, environment.choose(&[0, 1])).await;
        while !self.is_finished() {
            for _ in 0..self.lookups_per_transaction {
                self.run_lookup(&mut client).await;
            }
            let index = self.transactions.borrow().len();
            self.transactions.borrow_mut().push(Transaction::default());
            let is_serializable = environment.draw_number(1..=100) <= self.serializable_percent;
            let mut transaction = Transaction { is_serializable, ..Transaction::default() };
            let mut operations = self.draw_operations(index);
            if !is_serializable {
                operations =
                    operations.into_iter().map(Operation::adapt_to_read_committed).collect();
            }
            let has_copy =
                operations.iter().any(|operation| matches!(operation, Operation::CopyItems { .. }));
            if has_copy || environment.choose(&[false, true, true]) {
                let failover_count = self.failover_count.get();
                self.run_interactive(&mut client, &mut transaction, operations).await;
                transaction.may_be_lost = self.failover_count.get() > failover_count;
            } else {
                self.run_pipelined(&mut client, &mut transaction, operations).await;
            }
            if !transaction.is_committed() {
                client.query("ROLLBACK; SELECT pg_advisory_unlock_all()").await;
                transaction.end_time.end = self.advance_clock();
            }
            self.transactions.borrow_mut()[index] = transaction;
        }
    }

    async fn run_lookup(&self, client: &mut Client) {
        let environment = &self.cell.environment;
        let draw = || Operation::draw(environment, environment.draw_number(Operation::KINDS), 0);
        let operation = std::iter::repeat_with(draw).flatten().find(Operation::is_query).unwrap();
        let mut messages = Messages::new().query(&operation.format_sql());
        let is_prepared = environment.choose(&[false, true]);
        if is_prepared {
            client.send(Messages::new().parse("", &operation.format_sql()).sync()).await;
            messages = Messages::new().run_prepared("", &[]).sync();
        }
        let start_time = self.advance_clock();
        let answer = parse_answers(&client.send(messages).await).remove(0);
        // As in PostgreSQL, `ALTER COLUMN TYPE` invalidates a statement of an earlier request.
        if !(is_prepared && answer == Answer::Error("0A000".into())) {
            let end_time = start_time..self.advance_clock();
            let statements = vec![Statement { operation, answer, time: end_time.clone() }];
            self.transactions.borrow_mut().push(Transaction {
                is_serializable: true,
                is_pipelined: true,
                may_be_lost: false,
                statements,
                end_time,
            });
        }
    }

    fn draw_operations(&self, transaction_index: usize) -> Vec<Operation> {
        let environment = &self.cell.environment;
        let draw = || {
            Operation::draw(
                environment,
                environment.choose(&self.kinds),
                self.advance_clock() as i64,
            )
        };
        let mut operations = Vec::new();
        for _ in 0..environment.draw_number(1..=4) {
            operations.extend(match environment.draw_number(0..=7) {
                0 => [
                    vec![Operation::Savepoint],
                    draw(),
                    draw(),
                    vec![Operation::RollbackToSavepoint],
                ]
                .concat(),
                1 => [vec![Operation::Savepoint], draw()].concat(),
                _ => draw(),
            });
        }
        if !operations.iter().all(Operation::is_query) {
            operations.insert(
                environment.choose(&[0, operations.len()]),
                Operation::RecordCommit { transaction_index },
            );
        }
        operations.extend((environment.draw_number(0..=9) > 0).then_some(Operation::Commit));
        operations
    }

    async fn run_pipelined(
        &self,
        client: &mut Client,
        transaction: &mut Transaction,
        operations: Vec<Operation>,
    ) {
        transaction.is_pipelined = true;
        let texts = [format_begin(transaction)]
            .into_iter()
            .chain(operations.iter().map(Operation::format_sql));
        let messages = match self.cell.environment.choose(&[false, true]) {
            true => Messages::new().query(&Vec::from_iter(texts).join("; ")),
            false => texts.fold(Messages::new(), |messages, text| messages.run(&text)).sync(),
        };
        let start_time = self.advance_clock();
        let answers = parse_answers(&client.send(messages).await);
        transaction.end_time = start_time..self.advance_clock();
        for (operation, answer) in operations.into_iter().zip(answers.into_iter().skip(1)) {
            transaction.statements.push(Statement {
                operation,
                answer,
                time: transaction.end_time.clone(),
            });
        }
    }

    /// After an error, the client continues only if a rollback to the last savepoint is planned.
    async fn run_interactive(
        &self,
        client: &mut Client,
        transaction: &mut Transaction,
        operations: Vec<Operation>,
    ) {
        client.query(&format_begin(transaction)).await;
        let mut has_failed = false;
        for operation in operations {
            match operation {
                Operation::Savepoint if has_failed => break,
                Operation::RollbackToSavepoint => {}
                _ if has_failed => continue,
                _ => {}
            }
            sleep_millis(self.cell.environment.choose(&[0, 0, 3, 30])).await;
            let start_time = self.advance_clock();
            let mut summary = client.query(&operation.format_sql()).await;
            if let (Operation::CopyItems { ids }, "copy in") = (&operation, summary.as_str()) {
                let data: String = ids.clone().map(|id| format!("{id}\t0\n")).collect();
                summary = client.send(Messages::new().copy_data(data.as_bytes()).copy_done()).await;
            }
            let (answer, time) =
                (parse_answers(&summary).remove(0), start_time..self.advance_clock());
            (has_failed, transaction.end_time) = (!answer.is_success(), time.clone());
            transaction.statements.push(Statement { operation, answer, time });
        }
    }

    fn advance_clock(&self) -> u64 {
        self.clock.update(|time| time + 1);
        self.clock.get()
    }
}

fn format_begin(transaction: &Transaction) -> String {
    format!(
        "BEGIN ISOLATION LEVEL {}",
        if transaction.is_serializable { "SERIALIZABLE" } else { "READ COMMITTED" }
    )
}
