//! The database that holds the API's tokens and idempotency keys, since control has no state.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_control::{StagingConflict, create_database_atomically, find_url};
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Row};

use crate::sql_client::{connect_to_database, connect_with_heartbeats};

pub const API_DATABASE: &str = "celldb_api";
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const SCHEMA: &str = "
    CREATE TABLE tokens (
        name text PRIMARY KEY, permissions text NOT NULL, signature text NOT NULL,
        created_at timestamptz NOT NULL DEFAULT now());
    CREATE TABLE requests (
        token_name text, key text, digest text NOT NULL, fingerprint text,
        is_complete boolean NOT NULL DEFAULT false, created_at timestamptz NOT NULL DEFAULT now(),
        PRIMARY KEY (token_name, key));
    CREATE INDEX ON requests (created_at)";
const PREPARE_SESSION: &str = "SET default_transaction_isolation = 'read committed'";

pub struct Store {
    config: Arc<RegionConfig>,
    client: Mutex<Option<Arc<Client>>>,
}

impl Store {
    pub fn new(config: Arc<RegionConfig>) -> Self {
        Self { config, client: Mutex::default() }
    }

    /// Creates the database unless it exists.
    pub async fn create_database(&self) -> anyhow::Result<()> {
        let config = &*self.config;
        if find_url(config, API_DATABASE).await?.is_some() {
            return Ok(());
        }
        let creation = create_database_atomically(
            config,
            None,
            API_DATABASE,
            StagingConflict::Replace,
            async |staged| {
                Ok(connect_to_database(config, &staged.url).await?.batch_execute(SCHEMA).await?)
            },
        );
        creation.await.map(drop)
    }

    /// Runs `sql` as a transaction of its own. It returns no row if the database does not exist.
    pub async fn query(&self, sql: &str, parameters: &[&str]) -> anyhow::Result<Vec<Row>> {
        let query = async {
            let Some(client) = self.get_client().await? else { return Ok(Vec::new()) };
            let parameters =
                parameters.iter().map(|text| (text as &(dyn ToSql + Sync), Type::TEXT));
            anyhow::Ok(client.query_typed(sql, &Vec::from_iter(parameters)).await?)
        };
        let result = timeout(QUERY_TIMEOUT, query).await.map_err(anyhow::Error::new).flatten();
        if result.is_err()
            && let Ok(mut client) = self.client.try_lock()
        {
            *client = None;
        }
        result.with_context(|| format!("cannot use the database {API_DATABASE}"))
    }

    async fn get_client(&self) -> anyhow::Result<Option<Arc<Client>>> {
        let mut client = self.client.lock().await;
        if client.as_ref().is_none_or(|client| client.is_closed()) {
            let Some(url) = find_url(&self.config, API_DATABASE).await? else { return Ok(None) };
            let new_client = connect_with_heartbeats(&self.config, &url).await?;
            new_client.batch_execute(PREPARE_SESSION).await?;
            *client = Some(Arc::new(new_client));
        }
        Ok(client.clone())
    }
}
