//! Control's operations on [staged](crate::staging) databases.

use std::collections::BTreeSet;
use std::slice;

use anyhow::Context;
use celldb_protocol::FormatVersion;
use celldb_protocol::map::DatabaseEntry;
use celldb_protocol::map_service::MapChange;

use super::creation::Visibility;
use super::{Databases, Location};
use crate::staging::{MARKER_PREFIX, format_marker_name};
use crate::{ControlError, ControlErrorKind, DatabaseLocation, StagedDatabase, StagingConflict};

impl Databases {
    pub async fn stage_database(
        &self,
        cell_name: Option<&str>,
        name: &String,
        conflict: StagingConflict,
        min_format_version: Option<FormatVersion>,
    ) -> anyhow::Result<StagedDatabase> {
        let names = slice::from_ref(name);
        if let Ok([earlier]) = self.locate_any_databases(names).as_deref()
            && earlier.is_staged
            && conflict == StagingConflict::Replace
            && !self.is_protected(earlier)
        {
            self.discard_database(&self.describe_location(earlier)).await?;
        }
        let verifiers = self.generate_verifiers(1).await?;
        let min_version = min_format_version.unwrap_or(FormatVersion::OLDEST);
        self.commit_creations(cell_name, min_version, names, &verifiers, Visibility::Staged)
            .await?;
        let location = self.locate_any_databases(names)?.pop();
        let location = location
            .filter(|location| {
                location.entry.credentials.read_write.current.verifier == verifiers[0]
            })
            .with_context(|| format!("another command is creating database {name:?}"))?;
        Ok(self.describe_staged_database(&location))
    }

    pub async fn find_staged_database(
        &self,
        name: &String,
    ) -> anyhow::Result<Option<StagedDatabase>> {
        let names = slice::from_ref(name);
        match self.refresh_locations(names).await {
            Err(error) if ControlError::get_kind(&error) == ControlErrorKind::NotFound => {
                return Ok(None);
            }
            result => result?,
        }
        let location =
            self.locate_any_databases(names)?.pop().filter(|location| location.is_staged);
        Ok(location.map(|location| self.describe_staged_database(&location)))
    }

    fn describe_staged_database(&self, location: &Location) -> StagedDatabase {
        StagedDatabase { location: self.describe_location(location), url: self.build_url(location) }
    }

    pub async fn publish_database(&self, location: &DatabaseLocation) -> anyhow::Result<()> {
        self.change_cell(&location.cell, MapChange::PublishDatabase(location.id)).await?;
        self.discard_unused_markers(&location.cell).await;
        Ok(())
    }

    pub async fn discard_database(&self, location: &DatabaseLocation) -> anyhow::Result<()> {
        self.change_cell(&location.cell, MapChange::DiscardStagedDatabase(location.id)).await?;
        self.discard_unused_markers(&location.cell).await;
        Ok(())
    }

    fn is_protected(&self, location: &Location) -> bool {
        let name = format_marker_name(&self.cells[location.cell_index].config.name, location.id);
        self.locate_any_databases(&[name]).is_ok()
    }

    /// A marker that remains has no effect, and the next call discards it.
    async fn discard_unused_markers(&self, cell_name: &str) {
        let cell = self.cells.iter().find(|cell| cell.config.name == cell_name);
        let Some(map) = cell.and_then(|cell| cell.get_map()) else { return };
        let used_names = BTreeSet::from_iter(
            map.staged_databases.iter().map(|&id| format_marker_name(cell_name, id)),
        );
        for id in &map.staged_databases {
            let Some(DatabaseEntry { name, .. }) = map.databases.get(id) else { continue };
            if name.starts_with(MARKER_PREFIX)
                && !used_names.contains(name)
                && let Err(error) =
                    self.change_cell(cell_name, MapChange::DiscardStagedDatabase(*id)).await
            {
                tracing::warn!(name, "cannot discard an unused marker: {error:#}");
            }
        }
    }

    async fn change_cell(&self, cell_name: &str, change: MapChange) -> anyhow::Result<()> {
        let cell = self.cells.iter().find(|cell| cell.config.name == cell_name);
        let cell = cell.with_context(|| format!("control has no cell named {cell_name:?}"))?;
        cell.change_map(vec![change]).await
    }
}
