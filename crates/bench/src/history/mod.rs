//! Clients that record a history of contended transactions for `celldb-checker`.
//!
//! Unlike the sale, these clients never retry: each attempt is one transaction of the history, so
//! the checker can also prove that a transaction with a definite error never committed.

mod bank;
mod database;
mod list_append;
mod options;
mod report;
mod transaction;

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use database::Database;
pub use database::DatabaseHistory;
use futures_util::future::try_join_all;
pub use options::{HistoryOptions, Isolation};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub use report::HistoryReport;
use tokio::task::JoinSet;

use crate::postgres::DatabaseUrl;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Running clients. They need a `LocalSet`, and stop when this is dropped.
pub struct HistoryRun {
    databases: Vec<Rc<Database>>,
    clients: JoinSet<()>,
}

impl HistoryRun {
    /// Replaces the `verify_*` tables in every database of `urls`, and starts the clients.
    pub async fn start(options: &HistoryOptions, urls: &[DatabaseUrl]) -> anyhow::Result<Self> {
        options.validate()?;
        let create_database = async |url: &DatabaseUrl| {
            let database = Database::create(url, options).await;
            database
                .map(Rc::new)
                .with_context(|| format!("cannot prepare database {:?}", url.database))
        };
        let databases = try_join_all(urls.iter().map(create_database)).await?;
        let mut seeds = SmallRng::seed_from_u64(options.seed);
        let mut clients = JoinSet::new();
        for database in &databases {
            for client_index in 0..options.clients {
                let random = SmallRng::seed_from_u64(seeds.random());
                clients.spawn_local(database.clone().run_client(client_index.into(), random));
            }
        }
        Ok(Self { databases, clients })
    }

    /// Waits until every database has committed a write that started after this call, and returns
    /// the time that this took.
    pub async fn wait_until_writable(&self, timeout: Duration) -> anyhow::Result<Duration> {
        let start = Instant::now();
        while let Some(database) =
            self.databases.iter().find(|database| !database.has_write_since(start))
        {
            if start.elapsed() > timeout {
                bail!("database {:?} committed no write within {timeout:?}", database.get_name());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(start.elapsed())
    }

    /// Lets each client finish its transaction, then reads the final state of every database.
    pub async fn finish(self) -> anyhow::Result<Vec<DatabaseHistory>> {
        self.databases.iter().for_each(|database| database.stop_clients());
        self.clients.join_all().await;
        let finish_database = async |database: &Rc<Database>| {
            let context =
                || format!("cannot read the final state of database {:?}", database.get_name());
            database.finish().await.with_context(context)
        };
        try_join_all(self.databases.iter().map(finish_database)).await
    }
}
