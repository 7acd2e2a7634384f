//! Creates a database whose content is complete before anyone else can find it.
//!
//! A *staged* database holds its name and serves its creator, who alone has its password. It is not
//! listed, moved or archived until one change of the cell map publishes it.

use anyhow::{Context, bail};
use celldb_config::RegionConfig;
use celldb_event_loop::run_on_event_loop;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{DatabaseId, FormatVersion};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::api::{Reply, Request};
use crate::client::send_request;
use crate::{DatabaseLocation, Membership};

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
    /// That database is discarded, and can then never be published. The request fails instead if it
    /// is [protected](StagedDatabase::protect).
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
    staged.load_and_publish(config, load).await
}

pub(crate) const MARKER_PREFIX: &str = "celldb-protects-";

/// Returns the name of the database that [protects](StagedDatabase::protect) the database `id`.
pub(crate) fn format_marker_name(cell_name: &str, id: DatabaseId) -> String {
    let digest = digest(&SHA256, format!("{cell_name} {}", id.0).as_bytes());
    let digits = digest.as_ref()[..12].iter().map(|byte| format!("{byte:02x}"));
    MARKER_PREFIX.to_owned() + &String::from_iter(digits)
}

impl StagedDatabase {
    pub async fn create(
        config: &RegionConfig,
        cell_name: Option<&str>,
        name: &str,
        conflict: StagingConflict,
    ) -> anyhow::Result<Self> {
        Self::create_for_pages(config, cell_name, name, conflict, None).await
    }

    /// Like [`Self::create`], in a cell whose active version is at least `min_format_version`. Stored
    /// pages need that, because they do not pass the checks of SQL statements.
    pub async fn create_for_pages(
        config: &RegionConfig,
        cell_name: Option<&str>,
        name: &str,
        conflict: StagingConflict,
        min_format_version: Option<FormatVersion>,
    ) -> anyhow::Result<Self> {
        let (name, cell) = (name.to_owned(), cell_name.map(str::to_owned));
        let request = Request::Stage { name, cell, conflict, min_format_version };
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

    /// Keeps other commands from replacing this database, which is meant to outlive its creator.
    ///
    /// The mark is an empty staged database, which control discards once this one is no longer staged.
    pub async fn protect(&self, config: &RegionConfig) -> anyhow::Result<()> {
        let DatabaseLocation { cell, id, .. } = &self.location;
        let name = format_marker_name(cell, *id);
        Self::create(config, Some(cell), &name, StagingConflict::Replace).await.map(drop)
    }

    /// Returns the URL. A failure of `load` discards the database.
    pub async fn load_and_publish(
        self,
        config: &RegionConfig,
        load: impl AsyncFnOnce(&Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<String> {
        if let Err(error) = load(&self).await {
            let name = &self.location.name;
            self.discard(config).await.with_context(|| {
                format!("{error:#}; cannot delete the unfinished database {name:?}")
            })?;
            return Err(error);
        }
        self.publish(config).await?;
        Ok(self.url)
    }

    pub async fn publish(&self, config: &RegionConfig) -> anyhow::Result<()> {
        send_request(config, Request::Publish(self.location.clone())).await.map(drop)
    }

    /// Like [`Self::publish`], through the owner of the cell's map. Control discards the mark of
    /// [`Self::protect`] at its next publication in that cell.
    pub async fn publish_without_control(&self, config: &RegionConfig) -> anyhow::Result<()> {
        let (config, DatabaseLocation { cell, id, .. }) = (config.clone(), self.location.clone());
        let publish = async move || {
            let mut editor = Membership::connect(&config, config.get_cell(&cell)?)?;
            editor.change_map(MapChange::PublishDatabase(id)).await.map(drop)
        };
        run_on_event_loop(publish).await?
    }

    /// Afterwards it can never be published, unless it has been already.
    pub async fn discard(&self, config: &RegionConfig) -> anyhow::Result<()> {
        send_request(config, Request::Discard(self.location.clone())).await.map(drop)
    }
}
