//! A round: reads a group's new records, stores the small batches, and then a head.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use celldb_protocol::clock::MAX_CLOCK_ERROR;
use celldb_protocol::{FormatVersion, Lsn};
use jiff::Timestamp;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::cell_view::{CellView, Replicas};
use super::fork::{Lineage, compare_lineage};
use super::scan::LogScan;
use super::writer::GroupWriter;
use super::{get_time_tolerance, report_gap};
use crate::format::dating::RoundTimes;
use crate::format::state::{SegmentEntry, SegmentName};

/// Every database of the group waits for a segment, so a slow upload gets a second attempt.
const SEGMENT_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// What one round keeps for the next.
#[derive(Default)]
struct RoundContext {
    is_lineage_verified: bool,
    recorded_format_version: Option<FormatVersion>,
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

    /// Archives the commits that `view` knows of. Returns false if it shows too little of the log.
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
        if context.recorded_format_version < Some(view.map.format_version) {
            self.history.record_format_version(self.group, view.map.format_version).await?;
            context.recorded_format_version = Some(view.map.format_version);
        }
        if self.state.borrow().time == Timestamp::default() {
            self.state.borrow_mut().record_start_time(view.time);
        }
        self.state.borrow_mut().committed_span = span;
        self.wait_for_compaction().await?;
        let (replicas, mut scan) = (view.get_replicas(self.group), LogScan::default());
        let end_time = view.time.max(self.state.borrow().get_min_event_time());
        let tolerance = get_time_tolerance(&self.archiver.cell.settings);
        let times = RoundTimes { start_time: view.get_start_time(), end_time, tolerance };
        let (previous_lsn, previous_doubt) = {
            let mut state = self.state.borrow_mut();
            state.update_databases(self.group, &view.map, end_time);
            (state.cursor.last_lsn, state.find_doubt_start())
        };
        while !self.scan_log(&mut scan, replicas, times, span.last_lsn).await? {
            self.record_gap(&mut scan, replicas, end_time)?;
        }
        {
            let mut state = self.state.borrow_mut();
            if let Some(start_time) = state.find_doubt_start() {
                if previous_doubt != Some(start_time) {
                    warn!(group = %self.group, %start_time, "the times of the log are doubtful");
                }
                // Backups still make progress. The times that this skips are doubtful, too.
                if state.cursor.last_lsn > previous_lsn {
                    state.time = state.time.max(times.start_time - MAX_CLOCK_ERROR);
                }
            }
            state.tolerances.insert(tolerance, end_time);
            state.advance_arrivals(&view.map, end_time);
        }
        self.store_scan(&mut scan).await?;
        Ok(true)
    }

    /// Reads the log up to `commit_lsn`. Returns false if the next record has been truncated.
    async fn scan_log(
        &self,
        scan: &mut LogScan,
        replicas: &Replicas,
        times: RoundTimes,
        commit_lsn: Lsn,
    ) -> anyhow::Result<bool> {
        loop {
            let first_lsn = self.state.borrow().cursor.last_lsn.next();
            if first_lsn > commit_lsn {
                return Ok(true);
            }
            let reader = &self.archiver.reader;
            let records = reader.read_records(self.group, replicas, first_lsn, commit_lsn).await?;
            if records.is_empty() {
                return Ok(false);
            }
            for record in records {
                scan.add_record(&mut self.state.borrow_mut(), record, times)?;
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
