//! Copies a cell's committed records to its archive, in rounds.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, ensure};
use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{GroupId, Lsn, Record, RecordKind};
use celldb_transport::spawn_event_loop;
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use metrics::gauge;
use object_store::ObjectStore;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tracing::warn;

use crate::cell_reader::{CellReader, Replicas};
use crate::state::{ArchiveState, GroupState, Segment, get_current_time};
use crate::store::{Archive, get_segment_key, open_store};

/// A segment ends with the first commit that takes it past this size.
const SEGMENT_BYTES: usize = 8 << 20;
const CONCURRENT_GROUP_COUNT: usize = 16;
/// Fewer replicas may be cut off from the owner, and then say nothing about the present.
const MIN_REPLICA_COUNT: usize = 3;

pub(crate) struct Archiver {
    pub cell: CellConfig,
    pub reader: CellReader,
    pub archive: Archive,
    pub state: RefCell<ArchiveState>,
}

/// Starts one thread for each cell that has an archive. A thread retries every failure forever.
pub fn start_archivers(config: &Arc<RegionConfig>) -> anyhow::Result<()> {
    for cell in &config.cells {
        let Some(location) = &cell.archive else { continue };
        let (config, cell, store) = (Arc::clone(config), cell.clone(), open_store(location)?);
        gauge!("celldb_archive_time_seconds", "cell" => cell.name.clone()).set(0);
        spawn_event_loop("archiver", async move || {
            loop {
                let Err(error) = run_archiver(&config, &cell, Arc::clone(&store)).await;
                warn!(cell = cell.name, "cannot start to archive: {error:#}");
                sleep(cell.settings.get_archive_interval()).await;
            }
        })?;
    }
    Ok(())
}

async fn run_archiver(
    config: &RegionConfig,
    cell: &CellConfig,
    store: Arc<dyn ObjectStore>,
) -> anyhow::Result<Infallible> {
    let reader = CellReader::connect(config, &cell.name)?;
    let map = reader.change_map(MapChange::NameHistory(rand::random())).await?;
    let archive = Archive::new(store, map.history_id.context("the cell map has no history_id")?);
    let state = archive.read_state().await?.into();
    let archiver = Archiver { cell: cell.clone(), reader, archive, state };
    tokio::select! {
        result = archiver.run_rounds(map.history_id) => result,
        never = archiver.run_bases() => Ok(never),
    }
}

impl Archiver {
    /// Returns only if the cell has been replaced by one with another history.
    async fn run_rounds(&self, history_id: Option<u64>) -> anyhow::Result<Infallible> {
        let mut timer = interval(self.cell.settings.get_archive_interval());
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            timer.tick().await;
            let groups = self.reader.list_replicas().await;
            let time = get_current_time();
            let result = match self.reader.change_map(MapChange::ReadVersion).await {
                Ok(map) => {
                    ensure!(map.history_id == history_id, "the cell has been rebuilt");
                    self.state.borrow_mut().update_databases(&map, time);
                    self.archive_groups(groups.into_iter(), time).await
                }
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                warn!(cell = self.cell.name, "cannot archive the log: {error:#}");
            }
        }
    }

    /// A group that fails does not hold the others back.
    async fn archive_groups(
        &self,
        groups: impl Iterator<Item = (GroupId, Replicas)>,
        time: Timestamp,
    ) -> anyhow::Result<()> {
        let tasks =
            groups.map(async |(group, replicas)| self.archive_group(group, replicas, time).await);
        let results: Vec<_> =
            stream::iter(tasks).buffer_unordered(CONCURRENT_GROUP_COUNT).collect().await;
        let state = self.state.borrow().clone();
        self.archive.write_state(&state).await?;
        let oldest_time = state.groups.values().map(|group| group.time).min().unwrap_or_default();
        gauge!("celldb_archive_time_seconds", "cell" => self.cell.name.clone())
            .set(oldest_time.as_second() as f64);
        results.into_iter().collect()
    }

    /// Archives the commits that `replicas` knew of at `time`.
    async fn archive_group(
        &self,
        group: GroupId,
        mut replicas: Replicas,
        time: Timestamp,
    ) -> anyhow::Result<()> {
        let live_count = replicas.iter().filter(|(_, replica)| replica.is_owner_live).count();
        ensure!(live_count >= MIN_REPLICA_COUNT, "group {group} has no owner");
        let commit_lsn =
            replicas.iter().map(|(_, replica)| replica.commit_lsn).max().unwrap_or_default();
        // Tail replicas come first, because they serve no page fetches.
        replicas.sort_by_key(|(_, replica)| {
            (replica.commit_lsn < commit_lsn, replica.applied_lsn.is_some())
        });

        let mut state = self.state.borrow().groups.get(&group).copied().unwrap_or_default();
        while state.last_lsn < commit_lsn {
            let first_lsn = state.last_lsn.next();
            let records = self.read_commits(group, &replicas, first_lsn, commit_lsn).await?;
            let last_lsn = match &records {
                Some(records) => match records.last() {
                    Some(record) => record.lsn,
                    None => break,
                },
                None => find_gap_end(&replicas, first_lsn)
                    .with_context(|| format!("group {group} lacks record {first_lsn}"))?,
            };
            let is_gap = records.is_none();
            let segment =
                Segment { first_lsn, last_lsn, start_time: state.time, end_time: time, is_gap };
            self.archive
                .write_object(&get_segment_key(group, &segment), &records.unwrap_or_default())
                .await?;
            if is_gap {
                warn!(cell = self.cell.name, %group, %first_lsn, %last_lsn, "the archive has a gap");
                state.gap_end_lsn = last_lsn;
            }
            state.last_lsn = last_lsn;
            self.state.borrow_mut().groups.insert(group, state);
        }
        self.state.borrow_mut().groups.insert(group, GroupState { time, ..state });
        Ok(())
    }

    /// Returns the whole commits for one segment, or `None` if no replica has the first commit.
    async fn read_commits(
        &self,
        group: GroupId,
        replicas: &Replicas,
        first_lsn: Lsn,
        commit_lsn: Lsn,
    ) -> anyhow::Result<Option<Vec<Record>>> {
        let (mut records, mut byte_count, mut whole_count) = (Vec::<Record>::new(), 0, 0);
        let mut next_lsn = first_lsn;
        while next_lsn <= commit_lsn && (byte_count < SEGMENT_BYTES || whole_count == 0) {
            let batch = self.reader.read_records(group, replicas, next_lsn, commit_lsn).await?;
            match batch.last() {
                Some(record) => next_lsn = record.lsn.next(),
                None if whole_count == 0 => return Ok(None),
                None => break,
            }
            for record in batch {
                byte_count += record.payload.len();
                whole_count = if record.kind == RecordKind::Partial {
                    whole_count
                } else {
                    records.len() + 1
                };
                records.push(record);
            }
        }
        records.truncate(whole_count);
        Ok(Some(records))
    }
}

/// Returns where the archive resumes if `first_lsn` has been truncated. The position of a replica's
/// pages is always between two commits.
fn find_gap_end(replicas: &Replicas, first_lsn: Lsn) -> Option<Lsn> {
    let is_truncated = replicas.iter().any(|(_, replica)| replica.truncate_lsn >= first_lsn);
    let applied_lsn = replicas.iter().filter_map(|(_, replica)| replica.applied_lsn).max();
    applied_lsn.filter(|&lsn| is_truncated && lsn >= first_lsn)
}
