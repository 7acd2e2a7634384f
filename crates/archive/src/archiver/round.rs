//! A round: reads a group's new records, stores the small batches, and then a head.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use celldb_protocol::Lsn;
use jiff::Timestamp;
use tokio::time::{Instant, sleep};

use super::cell_view::{CellView, Replicas};
use super::fork::{Lineage, compare_lineage};
use super::scan::LogScan;
use super::timeline::{Observation, merge_samples};
use super::writer::GroupWriter;
use super::{get_time_tolerance, report_gap};
use crate::format::get_current_time;
use crate::format::state::{SegmentEntry, SegmentName};

/// Every database of the group waits for a segment, so a slow upload gets a second attempt.
const SEGMENT_HEDGE_DELAY: Duration = Duration::from_secs(2);

impl GroupWriter {
    pub(super) async fn run_rounds(&self) -> anyhow::Result<Infallible> {
        // Views are more frequent while another group has no owner.
        let min_interval = self.archiver.cell.settings.get_archive_interval() / 4;
        let (mut views, mut round_time) = (self.archiver.observer.subscribe(), None::<Instant>);
        loop {
            tokio::select! {
                biased;
                view = views.wait_for_view() => {
                    let now = Instant::now();
                    if round_time.is_none_or(|time| now >= time + min_interval)
                        && self.run_round(&view).await?
                    {
                        round_time = Some(now);
                    }
                }
                () = self.head_request.notified(), if round_time.is_some() => self.store_head().await?,
            }
        }
    }

    /// Archives the commits that `view` knows of. Returns false if it says nothing about the present.
    async fn run_round(&self, view: &CellView) -> anyhow::Result<bool> {
        let history_id = self.history.id;
        ensure!(
            view.map.history_id == Some(history_id.0),
            "the cell has left history {history_id}"
        );
        let lineage = compare_lineage(self.group, &self.state.borrow(), view);
        let span = match (lineage, view.find_log_end(self.group)) {
            (Lineage::Continued, Some(span)) => span,
            (Lineage::Forked, _) => return self.archiver.leave_history(history_id).await,
            _ => return Ok(false),
        };
        self.state.borrow_mut().committed_span = span;
        let commit_lsn = span.last_lsn;
        self.wait_for_compaction().await?;
        let (replicas, mut scan) = (view.get_replicas(self.group), LogScan::default());
        self.state.borrow_mut().update_databases(self.group, &view.map, view.time);
        let last_lsn =
            replicas.iter().map(|(_, replica)| replica.last_lsn).fold(commit_lsn, Lsn::max);
        self.state.borrow_mut().advance_arrivals(&view.map, last_lsn, view.time);
        for observation in self.list_missed_observations(replicas, view.time).await {
            if !self.scan_log(&mut scan, replicas, observation).await? {
                break;
            }
        }
        while !self
            .scan_log(&mut scan, replicas, Observation { time: view.time, commit_lsn })
            .await?
        {
            self.record_gap(&mut scan, replicas, view.time)?;
        }
        self.store_scan(&mut scan).await?;
        Ok(true)
    }

    /// Makes up for the rounds before `time` that no writer ran, so that their times can be restored.
    async fn list_missed_observations(
        &self,
        replicas: &Replicas,
        time: Timestamp,
    ) -> Vec<Observation> {
        let last_time = self.state.borrow().time;
        let is_new = last_time == Timestamp::default();
        if is_new || time <= last_time + get_time_tolerance(&self.archiver.cell.settings) {
            return Vec::new();
        }
        let mut client = self.archiver.sample_client.lock().await;
        let samples = client.collect_samples(self.group, replicas, last_time).await;
        let mut observations = merge_samples(samples);
        observations.retain(|observation| last_time < observation.time && observation.time < time);
        observations
    }

    /// Reads the log up to `observation`. Returns false if the next record has been truncated.
    async fn scan_log(
        &self,
        scan: &mut LogScan,
        replicas: &Replicas,
        observation: Observation,
    ) -> anyhow::Result<bool> {
        let Observation { time, commit_lsn } = observation;
        loop {
            let first_lsn = self.state.borrow().cursor.last_lsn.next();
            if first_lsn > commit_lsn {
                scan.end_round(&mut self.state.borrow_mut(), time);
                return Ok(true);
            }
            let reader = &self.archiver.reader;
            let records = reader.read_records(self.group, replicas, first_lsn, commit_lsn).await?;
            if records.is_empty() {
                return Ok(false);
            }
            for record in records {
                scan.add_record(&mut self.state.borrow_mut(), record, time)?;
            }
            if scan.is_full() {
                self.store_scan(scan).await?;
                self.wait_for_compaction().await?;
            }
        }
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
            self.state.borrow_mut().segments.push(SegmentEntry {
                name,
                time: get_current_time(),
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
