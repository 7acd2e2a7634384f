//! Creates a database whose content is complete before anyone else can find it.
//!
//! A *staged* database holds its name and serves its creator, who alone has its password. It is not
//! listed, moved or archived until one change of the cell map publishes it.

use anyhow::{Context, bail};
use celldb_config::RegionConfig;
use serde::{Deserialize, Serialize};

use crate::DatabaseLocation;
use crate::api::{Reply, Request};
use crate::client::send_request;

#[derive(Serialize, Deserialize)]
pub struct StagedDatabase {
    pub location: DatabaseLocation,
    /// Stays valid after the publication.
    pub url: String,
}

/// What happens if the name belongs to a staged database, whose creator may have been killed or may
/// still be running.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StagingConflict {
    /// That database is discarded, and can then never be published.
    #[default]
    Replace,
    Fail,
}

/// Stages the database `name`, lets `load` fill it, publishes it, and returns its URL.
///
/// A failure of `load` discards the database.
pub async fn create_database_atomically(
    config: &RegionConfig,
    cell_name: Option<&str>,
    name: &str,
    conflict: StagingConflict,
    load: impl AsyncFnOnce(&StagedDatabase) -> anyhow::Result<()>,
) -> anyhow::Result<String> {
    let staged = StagedDatabase::create(config, cell_name, name, conflict).await?;
    if let Err(error) = load(&staged).await {
        staged.discard(config).await.with_context(|| {
            format!("{error:#}; cannot delete the unfinished database {name:?}")
        })?;
        return Err(error);
    }
    staged.publish(config).await?;
    Ok(staged.url)
}

impl StagedDatabase {
    pub async fn create(
        config: &RegionConfig,
        cell_name: Option<&str>,
        name: &str,
        conflict: StagingConflict,
    ) -> anyhow::Result<Self> {
        let request =
            Request::Stage { name: name.to_owned(), cell: cell_name.map(str::to_owned), conflict };
        match send_request(config, request).await? {
            Reply::Staged(Some(staged)) => Ok(staged),
            _ => bail!("control sent an unexpected reply"),
        }
    }

    pub async fn find(config: &RegionConfig, name: &str) -> anyhow::Result<Option<Self>> {
        match send_request(config, Request::FindStaged { name: name.to_owned() }).await? {
            Reply::Staged(staged) => Ok(staged),
            _ => bail!("control sent an unexpected reply"),
        }
    }

    pub async fn publish(&self, config: &RegionConfig) -> anyhow::Result<()> {
        send_request(config, Request::Publish(self.location.clone())).await.map(drop)
    }

    /// Afterwards it can never be published, unless it has been already.
    pub async fn discard(&self, config: &RegionConfig) -> anyhow::Result<()> {
        send_request(config, Request::Discard(self.location.clone())).await.map(drop)
    }
}
