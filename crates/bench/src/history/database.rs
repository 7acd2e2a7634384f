//! The clients and the history of one database.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use celldb_checker::bank::{self as bank_checker, BankTransaction, FinalState};
use celldb_checker::list_append::{self as list_checker, ListTransaction};
use celldb_checker::{Anomaly, Outcome, Transaction};
use rand::Rng;
use rand::rngs::SmallRng;
use serde::Serialize;

use super::transaction::TransactionSender;
use super::{HistoryOptions, bank, list_append};
use crate::postgres::{
    CHECK_VIOLATION, Client, ClientOptions, Connection, DatabaseUrl, QueryError, Statement,
};
use crate::table::Incidents;

const STATEMENTS: &[Statement] = &[
    list_append::APPEND,
    list_append::READ,
    bank::READ_BALANCE,
    bank::SET_BALANCE,
    bank::ADD_BALANCE,
    bank::INSERT_TRANSFER,
];
/// A client returns to its first host after this many attempts, so that a gateway that has
/// recovered gets load again.
const ATTEMPTS_PER_CONNECTION: usize = 200;
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// Everything that the clients of one database sent and received.
#[derive(Default, Serialize)]
pub struct DatabaseHistory {
    pub database: String,
    /// Ends with a read of every list.
    pub lists: Vec<ListTransaction>,
    pub bank: Vec<BankTransaction>,
    pub final_bank_state: FinalState,
    /// Transient errors by SQLSTATE or cause.
    pub errors: BTreeMap<String, u64>,
    /// Malformed answers, and errors that no fault explains.
    pub unexpected_errors: Incidents,
}

impl DatabaseHistory {
    /// Returns each anomaly with the name of its workload.
    pub fn find_anomalies(&self) -> Vec<(&'static str, Anomaly)> {
        let lists = list_checker::check_history(&self.lists);
        let bank = bank_checker::check_history(
            &bank::INITIAL_BALANCES,
            &self.bank,
            &self.final_bank_state,
        );
        let label =
            |name, anomalies: Vec<_>| anomalies.into_iter().map(move |anomaly| (name, anomaly));
        label("lists", lists).chain(label("bank", bank)).collect()
    }
}

pub struct Database {
    url: DatabaseUrl,
    client_options: ClientOptions,
    pause: Duration,
    /// The zero of the history's clock.
    origin: Instant,
    history: RefCell<DatabaseHistory>,
    list_generator: RefCell<list_append::Generator>,
    transfer_count: Cell<u64>,
    /// The latest start of a committed write.
    last_write_start: Cell<Option<Instant>>,
    is_stopping: Cell<bool>,
}

impl Database {
    pub async fn create(url: &DatabaseUrl, options: &HistoryOptions) -> Result<Self, QueryError> {
        let mut client = Client::new(url, 0, ClientOptions::default());
        let schema = [list_append::CREATE_SCHEMA, bank::CREATE_SCHEMA].concat();
        client.run_with_retries(async |connection| connection.query(&schema).await).await?;
        Ok(Self {
            url: url.clone(),
            client_options: ClientOptions {
                connect_timeout: Duration::from_secs(1),
                response_timeout: options.response_timeout,
                uses_keepalive: false,
                statements: STATEMENTS,
                settings: options.isolation.get_settings(),
            },
            pause: options.pause,
            origin: Instant::now(),
            history: RefCell::new(DatabaseHistory {
                database: url.database.clone(),
                ..Default::default()
            }),
            list_generator: RefCell::default(),
            transfer_count: Cell::new(0),
            last_write_start: Cell::new(None),
            is_stopping: Cell::new(false),
        })
    }

    pub fn get_name(&self) -> &str {
        &self.url.database
    }

    pub fn has_write_since(&self, time: Instant) -> bool {
        self.last_write_start.get() >= Some(time)
    }

    pub fn stop_clients(&self) {
        self.is_stopping.set(true);
    }

    pub async fn run_client(self: Rc<Self>, client_index: usize, mut random: SmallRng) {
        loop {
            let mut client = Client::new(&self.url, client_index, self.client_options);
            for _ in 0..ATTEMPTS_PER_CONNECTION {
                if self.is_stopping.get() {
                    return;
                }
                let mut pause = self.pause.mul_f64(random.random_range(0.0..2.0));
                let result = match client.connect().await {
                    Ok(connection) => {
                        self.run_transaction(TransactionSender::new(connection, &mut random)).await
                    }
                    Err(error) => {
                        pause += RECONNECT_DELAY;
                        Err(error)
                    }
                };
                if let Err(error) = result {
                    self.record_error(&error, &mut client);
                }
                tokio::time::sleep(pause).await;
            }
        }
    }

    async fn run_transaction(&self, mut sender: TransactionSender<'_>) -> Result<(), QueryError> {
        let start = Instant::now();
        let (result, is_write);
        if sender.random.random_ratio(2, 3) {
            let mut operations =
                self.list_generator.borrow_mut().generate_operations(sender.random);
            result = list_append::run_transaction(&mut sender, &mut operations).await;
            is_write = operations
                .iter()
                .any(|operation| matches!(operation, list_checker::Operation::Append { .. }));
            self.history.borrow_mut().lists.push(self.build_entry(
                start,
                sender.outcome,
                operations,
            ));
        } else {
            self.transfer_count.update(|count| count + 1);
            let mut operation = bank::generate_operation(self.transfer_count.get(), sender.random);
            result = bank::run_transaction(&mut sender, &mut operation).await;
            is_write = matches!(operation, bank_checker::Operation::Transfer { .. });
            self.history.borrow_mut().bank.push(self.build_entry(start, sender.outcome, operation));
        }
        if is_write && sender.outcome == Outcome::Committed {
            self.last_write_start.update(|last| last.max(Some(start)));
        }
        result
    }

    /// Returns the history entry of a transaction that ends now.
    fn build_entry<Body>(&self, start: Instant, outcome: Outcome, body: Body) -> Transaction<Body> {
        let [start_ns, end_ns] =
            [start, Instant::now()].map(|time| (time - self.origin).as_nanos() as u64);
        Transaction { start_ns, end_ns, outcome, body }
    }

    fn record_error(&self, error: &QueryError, client: &mut Client) {
        let mut history = self.history.borrow_mut();
        if error.is_transient() || error.get_sqlstate() == Some(CHECK_VIOLATION) {
            *history.errors.entry(error.get_label().to_owned()).or_default() += 1;
        } else {
            history.unexpected_errors.record(format!("{}: {error}", self.get_name()));
            client.disconnect();
        }
    }

    /// Reads the final state and returns the history. The clients must have stopped.
    pub async fn finish(&self) -> Result<DatabaseHistory, QueryError> {
        let settings = super::Isolation::Serializable.get_settings();
        let mut client =
            Client::new(&self.url, 0, ClientOptions { settings, ..ClientOptions::default() });
        let (start, key_count) = (Instant::now(), self.list_generator.borrow().get_key_count());
        let read_tables = async |connection: &mut Connection| {
            let lists = list_append::read_all_lists(connection, key_count).await?;
            Ok((lists, bank::read_final_state(connection).await?))
        };
        let (reads, final_bank_state) = client.run_with_retries(read_tables).await?;
        let mut history = DatabaseHistory { final_bank_state, ..self.history.take() };
        history.lists.push(self.build_entry(start, Outcome::Committed, reads));
        Ok(history)
    }
}
