//! Copies a cell's committed records to its archive, in rounds.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, ensure};
use celldb_config::{CellConfig, RegionConfig};
use celldb_event_loop::spawn_event_loop;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{GroupId, Lsn, Record, RecordKind};
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use metrics::{counter, gauge};
use object_store::ObjectStore;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tracing::warn;

use crate::cell_reader::{CellReader, Replicas};
use crate::state::{ArchiveState, GroupState, MAX_ROUND_DELAY, Segment, get_current_time};
use crate::store::{Archive, get_segment_key, open_store};
use crate::timeline::{MIN_REPLICA_COUNT, Observation, Samples, SamplesByGroup, merge_samples};

/// A segment ends with the first commit that takes it past this size.
const SEGMENT_BYTES: usize = 8 << 20;
const CONCURRENT_GROUP_COUNT: usize = 16;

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
        counter!("celldb_archive_gaps_total", "cell" => cell.name.clone()).increment(0);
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
        never = archiver.run_expiry() => Ok(never),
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
        let mut samples = self.collect_missed_samples(time).await;
        let tasks = groups.map(|(group, replicas)| {
            self.archive_group(group, replicas, samples.remove(&group).unwrap_or_default(), time)
        });
        let results: Vec<_> =
            stream::iter(tasks).buffer_unordered(CONCURRENT_GROUP_COUNT).collect().await;
        let state = self.state.borrow().clone();
        self.archive.write_state(&state).await?;
        let positions = state.groups.iter().map(|(&group, state)| (group, state.last_lsn));
        self.reader.confirm_archived(positions.collect());
        gauge!("celldb_archive_time_seconds", "cell" => self.cell.name.clone())
            .set(state.get_complete_time().unwrap_or_default().as_second() as f64);
        results.into_iter().collect()
    }

    /// Returns no samples unless the round at `time` is so late that restores would refuse some of
    /// the times since the previous one.
    async fn collect_missed_samples(&self, time: Timestamp) -> SamplesByGroup {
        let tolerance = self.cell.settings.get_archive_interval() + MAX_ROUND_DELAY;
        let complete_time = self.state.borrow().get_complete_time();
        match complete_time.filter(|&complete_time| complete_time + tolerance < time) {
            Some(complete_time) => self.reader.collect_samples(complete_time).await,
            None => SamplesByGroup::new(),
        }
    }

    /// Archives the commits that `replicas` knew of at `time`. It first makes up for the rounds that
    /// `samples` describe, so that their times can be restored.
    async fn archive_group(
        &self,
        group: GroupId,
        mut replicas: Replicas,
        samples: Samples,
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

        for observation in merge_samples(samples) {
            let is_missed =
                self.get_group_state(group).time < observation.time && observation.time < time;
            if is_missed && !self.archive_commits(group, &replicas, observation).await? {
                break;
            }
        }
        while !self.archive_commits(group, &replicas, Observation { time, commit_lsn }).await? {
            self.record_gap(group, &replicas, time).await?;
        }
        Ok(())
    }

    /// Archives the log up to `observation`. Returns false if the next commit has been truncated.
    async fn archive_commits(
        &self,
        group: GroupId,
        replicas: &Replicas,
        Observation { time, commit_lsn }: Observation,
    ) -> anyhow::Result<bool> {
        loop {
            let state = self.get_group_state(group);
            let first_lsn = state.last_lsn.next();
            let Some(records) = self.read_commits(group, replicas, first_lsn, commit_lsn).await?
            else {
                return Ok(false);
            };
            let Some(&Record { lsn: last_lsn, .. }) = records.last() else {
                self.state.borrow_mut().groups.insert(group, GroupState { time, ..state });
                return Ok(true);
            };
            let segment = Segment {
                first_lsn,
                last_lsn,
                start_time: state.time,
                end_time: time,
                is_gap: false,
            };
            self.archive.write_object(&get_segment_key(group, &segment), &records).await?;
            self.state.borrow_mut().groups.insert(group, GroupState { last_lsn, ..state });
        }
    }

    /// Skips to a position from which the archive can resume. That makes new bases due.
    async fn record_gap(
        &self,
        group: GroupId,
        replicas: &Replicas,
        time: Timestamp,
    ) -> anyhow::Result<()> {
        let state = self.get_group_state(group);
        let first_lsn = state.last_lsn.next();
        let last_lsn = find_gap_end(replicas, first_lsn)
            .with_context(|| format!("group {group} lacks record {first_lsn}"))?;
        let segment =
            Segment { first_lsn, last_lsn, start_time: state.time, end_time: time, is_gap: true };
        self.archive.write_object(&get_segment_key(group, &segment), &[] as &[Record]).await?;
        warn!(cell = self.cell.name, %group, %first_lsn, %last_lsn, "the archive has a gap");
        counter!("celldb_archive_gaps_total", "cell" => self.cell.name.clone()).increment(1);
        let state = GroupState { gap_end_lsn: last_lsn, last_lsn, ..state };
        self.state.borrow_mut().groups.insert(group, state);
        Ok(())
    }

    fn get_group_state(&self, group: GroupId) -> GroupState {
        self.state.borrow().groups.get(&group).copied().unwrap_or_default()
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
