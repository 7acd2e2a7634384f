//! Copies the pages of each database to the archive while it is being written.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::page::get_page_lsn;
use celldb_protocol::{DatabaseId, GroupId, Lsn};
use futures_util::{StreamExt, stream};

use tokio::time::sleep;

use crate::archiver::Archiver;
use crate::cell_reader::Replicas;
use crate::state::{Base, get_current_time};
use crate::store::BaseName;

/// 4 MiB per object.
pub(crate) const CHUNK_PAGE_COUNT: u32 = 1024;
/// Bounds the load on the log nodes, which also serve the owners' fetches.
const CONCURRENT_BASE_COUNT: usize = 4;
/// After this many bases, the list is computed again, so that new databases go first.
const BASES_PER_BATCH: usize = 256;
/// A restore window that is shorter than this is the limit instead.
const MAX_BASE_AGE: Duration = Duration::from_hours(24);

impl Archiver {
    pub async fn run_bases(&self) -> Infallible {
        let max_age = MAX_BASE_AGE.min(self.cell.settings.get_restore_window());
        loop {
            let mut databases = self.state.borrow().list_due_bases(get_current_time(), max_age);
            metrics::gauge!("celldb_archive_due_bases", "cell" => self.cell.name.clone())
                .set(databases.len() as f64);
            databases.truncate(BASES_PER_BATCH);
            let result = self.take_bases(&databases).await;
            if let Err(error) = &result {
                tracing::warn!(cell = self.cell.name, "cannot archive a database: {error:#}");
            }
            if result.is_err() || databases.is_empty() {
                sleep(self.cell.settings.get_archive_interval() / 2).await;
            }
        }
    }

    async fn take_bases(&self, databases: &[DatabaseId]) -> anyhow::Result<()> {
        if databases.is_empty() {
            return Ok(());
        }
        let groups = self.reader.list_replicas().await;
        let tasks = databases.iter().map(|&database| self.take_base(&groups, database));
        let results: Vec<_> =
            stream::iter(tasks).buffer_unordered(CONCURRENT_BASE_COUNT).collect().await;
        results.into_iter().collect()
    }

    async fn take_base(
        &self,
        groups: &BTreeMap<GroupId, Replicas>,
        database: DatabaseId,
    ) -> anyhow::Result<()> {
        let (group, start_lsn) = {
            let state = self.state.borrow();
            let group = state
                .databases
                .get(&database)
                .with_context(|| format!("database {database} is not in the archive state"))?
                .group;
            (group, state.groups[&group].last_lsn)
        };
        let replicas =
            groups.get(&group).with_context(|| format!("no replica of group {group} answers"))?;
        let name = BaseName::new(database, start_lsn, get_current_time());
        let (mut page_count, mut max_page_lsn, mut first_page) = (None, Lsn::ZERO, 0_u32);
        while page_count.is_none_or(|count| first_page < count) {
            let range = first_page..first_page.saturating_add(CHUNK_PAGE_COUNT);
            let reply = self
                .reader
                .fetch_pages(group, replicas, database, range.clone(), start_lsn)
                .await?;
            let is_moved = reply.pages[0]
                .as_ref()
                .is_some_and(|page| first_page == 0 && MovedTo::from_page(page).is_some());
            ensure!(
                !is_moved && Some(reply.page_count) >= page_count,
                "database {database} has left the cell"
            );
            // The log has every page that is added after the first fetch.
            page_count.get_or_insert(reply.page_count);
            let pages: Vec<Bytes> = reply.pages.into_iter().flatten().collect();
            if pages.is_empty() {
                // A deleted database has no pages either, and must not be archived as an empty one.
                let map = self.reader.change_map(MapChange::ReadVersion).await?;
                ensure!(
                    map.databases.contains_key(&database),
                    "database {database} has been deleted"
                );
            }
            let lsns = pages.iter().filter_map(|page| page.as_array().map(get_page_lsn));
            max_page_lsn = lsns.fold(max_page_lsn, Lsn::max);
            if page_count != Some(0) {
                self.archive.write_object(&name.get_chunk_key(first_page), &pages).await?;
            }
            first_page = range.end;
        }
        let base = Base {
            start_lsn,
            max_page_lsn,
            page_count: page_count.unwrap_or(0),
            time: get_current_time(),
        };
        self.archive.write_object(&name.get_manifest_key(), &base).await?;
        self.state
            .borrow_mut()
            .databases
            .entry(database)
            .and_modify(|entry| entry.last_base = Some(base));
        Ok(())
    }
}
