//! Keeps tokens from copying a suspended database, also after they have deleted it.

use anyhow::ensure;
use celldb_archive::Timestamp;
use celldb_control::{find_url, is_suspended};

use super::Api;
use super::error::SuspendedSource;

/// The first such deletion creates the table, which the API's database of an earlier release lacks.
const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS suspended_deletions (
    name text PRIMARY KEY, end_time timestamptz NOT NULL)";
const FIND_TABLE: &str = "SELECT 1 WHERE to_regclass('suspended_deletions') IS NOT NULL";
/// The deletion follows this statement within control's timeout.
const RECORD_DELETION: &str =
    "INSERT INTO suspended_deletions VALUES ($1, now() + interval '3 minutes')
    ON CONFLICT (name) DO UPDATE SET end_time = excluded.end_time";
const FIND_END_SECOND: &str =
    "SELECT extract(epoch FROM end_time)::bigint FROM suspended_deletions WHERE name = $1";

impl Api {
    /// Call it before the deletion of the database `name`, after which no cell map has its suspension.
    pub async fn record_suspension(&self, name: &str) -> anyhow::Result<()> {
        if is_suspended(&self.config, name).await? {
            self.store.query(CREATE_TABLE, &[]).await?;
            self.store.query(RECORD_DELETION, &[name]).await?;
        }
        Ok(())
    }

    /// Fails if the state of `source` at `time`, or else its last one, may be that of a suspended database.
    pub async fn check_not_suspended(
        &self,
        source: &str,
        time: Option<Timestamp>,
    ) -> anyhow::Result<()> {
        let create_error = || SuspendedSource(source.to_owned());
        ensure!(!is_suspended(&self.config, source).await?, create_error());
        if !self.store.query(FIND_TABLE, &[]).await?.is_empty()
            && let Some(row) = self.store.query(FIND_END_SECOND, &[source]).await?.pop()
        {
            let is_later = time.is_none_or(|time| time.as_second() > row.get(0));
            ensure!(is_later && find_url(&self.config, source).await?.is_some(), create_error());
        }
        Ok(())
    }
}
