//! A round: reads a group's new records, stores the small batches, and then a head.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use celldb_protocol::Lsn;
use celldb_protocol::history::EpochSpan;
use jiff::Timestamp;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::cell_view::{CellView, Replicas};
use super::clock::MAX_CLOCK_ERROR;
use super::fork::{Lineage, compare_lineage};
use super::scan::LogScan;
use super::timeline::Observation;
use super::writer::GroupWriter;
use super::{get_time_tolerance, report_gap};
use crate::format::state::{SegmentEntry, SegmentName};

/// Every database of the group waits for a segment, so a slow upload gets a second attempt.
const SEGMENT_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// What one round keeps for the next.
#[derive(Default)]
struct RoundContext {
    /// The oldest observation whose tail was neither committed nor discarded.
    undecided_observation: Option<Observation>,
    is_lineage_verified: bool,
}

impl GroupWriter {
    pub(super) async fn run_rounds(&self) -> anyhow::Result<Infallible> {
        // Views are more frequent while another group has no owner.
        let min_interval = self.archiver.cell.settings.get_archive_interval() / 4;
        let (mut views, mut round_time) = (self.archiver.observer.subscribe(), None::<Instant>);
        let mut context = RoundContext::default();
        loop {
            tokio::select! {
                biased;
                view = views.wait_for_view() => {
                    let now = Instant::now();
                    if round_time.is_none_or(|time| now >= time + min_interval)
                        && self.run_round(&view, &mut context).await?
                    {
                        round_time = Some(now);
                    }
                }
                () = self.head_request.notified(), if round_time.is_some() => self.store_head().await?,
            }
        }
    }

    /// Archives the commits that `view` knows of. Returns false if it proves nothing about a time.
    async fn run_round(&self, view: &CellView, context: &mut RoundContext) -> anyhow::Result<bool> {
        let history_id = self.history.id;
        ensure!(
            view.map.history_id == Some(history_id.0),
            "the cell has left history {history_id}"
        );
        let lineage = if context.is_lineage_verified {
            compare_lineage(self.group, &self.state.borrow(), view)
        } else {
            let state = self.state.borrow().clone();
            self.archiver.compare_records(self.group, &state, view).await
        };
        let span = match (lineage, view.find_committed_span(self.group)) {
            (Lineage::Continued, Some(span)) => span,
            (Lineage::Forked, _) => return self.archiver.leave_history(history_id).await,
            _ => return Ok(false),
        };
        context.is_lineage_verified = true;
        if !self.accept_time(view.time, context).await? {
            return Ok(false);
        }
        let observations = self.list_observations(view, span, context).await;
        if observations.is_empty() {
            return Ok(false);
        }
        if self.state.borrow().time == Timestamp::default() {
            self.state.borrow_mut().record_start_time(view.time);
        }
        self.state.borrow_mut().committed_span = span;
        self.wait_for_compaction().await?;
        let (replicas, mut scan) = (view.get_replicas(self.group), LogScan::default());
        self.state.borrow_mut().update_databases(self.group, &view.map, view.time);
        for observation in observations {
            while !self.scan_log(&mut scan, replicas, observation, span.last_lsn).await? {
                self.record_gap(&mut scan, replicas, view.clock.get_current_time())?;
            }
        }
        let tolerance = get_time_tolerance(&self.archiver.cell.settings);
        self.state.borrow_mut().tolerances.insert(tolerance, view.time);
        self.state.borrow_mut().advance_arrivals(&view.map, view.time);
        self.store_scan(&mut scan).await?;
        Ok(true)
    }

    /// Returns false while the cell's clocks are behind both the archive's time and the store's.
    /// Samples make up for those rounds. If instead the archive's time was wrong, no restore may
    /// rely on the times that are about to repeat.
    async fn accept_time(
        &self,
        now: Timestamp,
        context: &mut RoundContext,
    ) -> anyhow::Result<bool> {
        let archive_time = self.state.borrow().time;
        if now + MAX_CLOCK_ERROR >= archive_time {
            return Ok(true);
        }
        warn!(group = %self.group, %now, %archive_time, "most log nodes' clocks have gone back");
        context.undecided_observation = None;
        self.store_head().await?;
        let store_time = self.wait_for_head(|_| true).await.store_time;
        if store_time.duration_since(now) > archive_time.duration_since(store_time) {
            return Ok(false);
        }
        let mut state = self.state.borrow_mut();
        let start_time = now - get_time_tolerance(&self.archiver.cell.settings);
        state.repeated_times.push(start_time..=archive_time + MAX_CLOCK_ERROR);
        state.time = start_time;
        Ok(true)
    }

    /// Returns the observations since the last round that `span` decides, oldest first.
    async fn list_observations(
        &self,
        view: &CellView,
        span: EpochSpan,
        context: &mut RoundContext,
    ) -> Vec<Observation> {
        let observations = context.undecided_observation.into_iter();
        let (observations, undecided): (Vec<_>, Vec<_>) = observations
            .chain(view.get_observation(self.group))
            .partition(|observation| observation.is_decided(span));
        context.undecided_observation = undecided.first().copied();
        self.add_missed_observations(view, span, observations).await
    }

    /// Reads the log, which is committed up to `commit_lsn`, up to the end of `observation`. Returns
    /// false if the next record has been truncated.
    async fn scan_log(
        &self,
        scan: &mut LogScan,
        replicas: &Replicas,
        observation: Observation,
        commit_lsn: Lsn,
    ) -> anyhow::Result<bool> {
        // A later epoch has written other records at the LSNs of the observed tail.
        if observation.log_end.marker_lsn < self.state.borrow().marker_lsn {
            return Ok(true);
        }
        let last_lsn = observation.log_end.tail_lsn.min(commit_lsn);
        'reads: loop {
            let first_lsn = self.state.borrow().cursor.last_lsn.next();
            if first_lsn > last_lsn {
                break;
            }
            let reader = &self.archiver.reader;
            let records = reader.read_records(self.group, replicas, first_lsn, last_lsn).await?;
            if records.is_empty() {
                return Ok(false);
            }
            for record in records {
                if observation.is_ended_by(&record) {
                    break 'reads;
                }
                scan.add_record(&mut self.state.borrow_mut(), record, observation.end_time)?;
            }
            if scan.is_full() {
                self.store_scan(scan).await?;
                self.wait_for_compaction().await?;
            }
        }
        scan.end_round(&mut self.state.borrow_mut(), observation.start_time);
        Ok(true)
    }

    /// Skips to a position from which the archive can resume. That makes new bases due.
    fn record_gap(
        &self,
        scan: &mut LogScan,
        replicas: &Replicas,
        time: Timestamp,
    ) -> anyhow::Result<()> {
        let (group, mut state) = (self.group, self.state.borrow_mut());
        let first_lsn = state.cursor.last_lsn.next();
        let last_lsn = find_gap_end(replicas, first_lsn)
            .with_context(|| format!("group {group} lacks record {first_lsn}"))?;
        scan.add_gap(&mut state, last_lsn, time);
        Ok(())
    }

    async fn store_scan(&self, scan: &mut LogScan) -> anyhow::Result<()> {
        let scan = std::mem::take(scan).finish(&mut self.state.borrow_mut());
        if !scan.segment.is_empty() {
            let sequence = self.state.borrow().sequence + 1;
            let name = SegmentName { sequence, nonce: rand::random() };
            let (store, key) = (self.history.open_segments(self.group), name.format_key());
            let write_after = async |delay| {
                sleep(delay).await;
                store.write_object(&key, &scan.segment).await
            };
            tokio::select! {
                result = write_after(Duration::ZERO) => result?,
                result = write_after(SEGMENT_HEDGE_DELAY) => result?,
            }
            let time = self.get_view()?.time;
            self.state.borrow_mut().segments.push(SegmentEntry {
                name,
                time,
                byte_count: scan.segment_bytes,
                databases: scan.segment.iter().map(|&(database, _)| database).collect(),
            });
        }
        self.store_head().await?;
        // A fenced writer also finds records truncated, but it does not get this far.
        scan.gaps.into_iter().for_each(|span| report_gap(self.group, span));
        Ok(())
    }
}

/// Returns where the archive resumes if `first_lsn` has been truncated. The position of a replica's
/// pages is always between two commits.
fn find_gap_end(replicas: &Replicas, first_lsn: Lsn) -> Option<Lsn> {
    let applied_lsn = replicas.iter().filter_map(|(_, replica)| replica.applied_lsn).max();
    applied_lsn.filter(|&lsn| lsn >= first_lsn)
}
