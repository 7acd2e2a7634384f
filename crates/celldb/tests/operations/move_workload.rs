//! Clients that write through moves, and check that every acknowledged row exists exactly once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::task::JoinHandle;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, Statement};

use crate::harness::{connect, wait_until};

/// No constraint would reject a write that ran twice.
const SCHEMA: &str = "
    CREATE TABLE entries (id bigserial PRIMARY KEY, writer integer, number integer);
    CREATE TABLE filler (id integer PRIMARY KEY, update_count integer, padding text)";
/// Changes a page anywhere in the database.
const UPDATE_FILLER: &str = "UPDATE filler SET update_count = update_count + 1 WHERE id = $1";
const INSERT_ENTRY: &str = "INSERT INTO entries (writer, number) VALUES ($1, $2) RETURNING id";
const FILLER_ROWS_PER_MIB: i32 = 1024;

/// An acknowledged row: its `id`, `writer` and `number`.
type Entry = (i64, i32, i32);

pub struct Workload {
    state: Arc<SharedState>,
    writers: Vec<JoinHandle<WriterReport>>,
}

struct SharedState {
    is_stopping: AtomicBool,
    /// By writer.
    commit_counts: Vec<AtomicUsize>,
    filler_row_count: i32,
}

#[derive(Default)]
pub struct WriterReport {
    pub entries: Vec<Entry>,
    /// The longest time from the first attempt at a write until its acknowledgement.
    pub max_latency: Duration,
    pub retry_count: usize,
}

/// Creates the tables, with about `size_mib` of rows.
pub async fn create_tables(url: &str, size_mib: i32) {
    let client = connect(url).await.unwrap();
    client.batch_execute(SCHEMA).await.unwrap();
    for first_id in (0..size_mib).map(|index| index * FILLER_ROWS_PER_MIB) {
        let last_id = first_id + FILLER_ROWS_PER_MIB - 1;
        let sql = format!(
            "INSERT INTO filler SELECT n, 0, repeat('x', 980) FROM generate_series({first_id}, {last_id}) AS n"
        );
        client.batch_execute(&sql).await.unwrap();
    }
}

impl Workload {
    /// Starts one writer per URL. Each keeps one connection and its prepared statements throughout.
    pub async fn start(urls: &[String], size_mib: i32) -> Self {
        let state = Arc::new(SharedState {
            is_stopping: AtomicBool::new(false),
            commit_counts: urls.iter().map(|_| AtomicUsize::new(0)).collect(),
            filler_row_count: size_mib * FILLER_ROWS_PER_MIB,
        });
        let mut writers = Vec::new();
        for (index, url) in (0..).zip(urls) {
            let client = connect(url).await.unwrap();
            let update = client.prepare(UPDATE_FILLER).await.unwrap();
            let insert = client.prepare(INSERT_ENTRY).await.unwrap();
            let writer = Writer { index, client, update, insert, state: Arc::clone(&state) };
            writers.push(tokio::spawn(writer.run()));
        }
        Self { state, writers }
    }

    /// Waits until every writer has committed again.
    pub async fn wait_for_commits(&self) {
        for (count, writer) in self.state.commit_counts.iter().zip(&self.writers) {
            let previous_count = count.load(Ordering::Relaxed);
            wait_until("a writer commits", async || {
                assert!(!writer.is_finished(), "a writer has failed");
                count.load(Ordering::Relaxed) > previous_count + 1
            })
            .await;
        }
    }

    /// Stops the writers, and compares the database at `url` with what they were told.
    pub async fn verify(self, url: &str) -> WriterReport {
        self.state.is_stopping.store(true, Ordering::Relaxed);
        let mut total = WriterReport::default();
        for report in join_all(self.writers).await.into_iter().map(Result::unwrap) {
            total.entries.extend(report.entries);
            total.max_latency = total.max_latency.max(report.max_latency);
            total.retry_count += report.retry_count;
        }
        total.entries.sort_unstable();
        let client = connect(url).await.unwrap();
        let rows = client.query("SELECT id, writer, number FROM entries ORDER BY id", &[]).await;
        let entries: Vec<Entry> =
            rows.unwrap().iter().map(|row| (row.get(0), row.get(1), row.get(2))).collect();
        assert!(
            entries == total.entries,
            "{} rows, {} acknowledged",
            entries.len(),
            total.entries.len()
        );

        let sql = "SELECT count(*), sum(update_count), sum(length(padding)) FROM filler";
        let row = client.query_one(sql, &[]).await.unwrap();
        let row_count = i64::from(self.state.filler_row_count);
        let update_count = entries.iter().filter(|(_, writer, _)| is_interactive(*writer)).count();
        assert_eq!(
            (row.get(0), row.get(1), row.get(2)),
            (row_count, update_count as i64, row_count * 980)
        );
        total
    }
}

fn is_interactive(writer_index: i32) -> bool {
    writer_index % 2 == 1
}

struct Writer {
    index: i32,
    client: Client,
    update: Statement,
    insert: Statement,
    state: Arc<SharedState>,
}

impl Writer {
    /// Only 40001 is permitted: it says that the transaction has not committed and never will.
    async fn run(mut self) -> WriterReport {
        let mut report = WriterReport::default();
        while !self.state.is_stopping.load(Ordering::Relaxed) {
            let (number, start_time) = (report.entries.len() as i32, Instant::now());
            let id = loop {
                match self.write_entry(number).await {
                    Ok(id) => break id,
                    Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {
                        report.retry_count += 1;
                    }
                    Err(error) => panic!("writer {}: {error:?}", self.index),
                }
            };
            report.max_latency = report.max_latency.max(start_time.elapsed());
            report.entries.push((id, self.index, number));
            self.state.commit_counts[self.index as usize].fetch_add(1, Ordering::Relaxed);
        }
        report
    }

    async fn write_entry(&mut self, number: i32) -> Result<i64, Error> {
        if !is_interactive(self.index) {
            return Ok(self.client.query_one(&self.insert, &[&self.index, &number]).await?.get(0));
        }
        let position = i64::from(number) * 7919 + i64::from(self.index) * 104_729;
        let filler_id = (position % i64::from(self.state.filler_row_count)) as i32;
        let transaction = self.client.transaction().await?;
        transaction.execute(&self.update, &[&filler_id]).await?;
        let id = transaction.query_one(&self.insert, &[&self.index, &number]).await?.get(0);
        transaction.commit().await.map(|()| id)
    }
}
