//! Copies the batches of a group's segments into objects of their own databases. A restore then
//! reads little of its neighbours' data, and no database keeps another's from expiring.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::writer::GroupWriter;
use crate::format::state::{GroupState, SegmentEntry, SegmentName};
use crate::store::{StoreError, StoreResult};

/// Segments are compacted once they reach either limit, which bounds what a restore reads of them.
const COMPACTION_BYTES: usize = 16 << 20;
const COMPACTION_SEGMENT_COUNT: usize = 64;
/// Rounds wait while there is more. That bounds the size of a head and the memory of a check.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
const MAX_BACKLOG_SEGMENT_COUNT: usize = 1024;
/// This many segments that could not be read do not count as backlog. The head keeps every segment
/// that the store lists, because that may yet return it.
const MAX_FAILED_SEGMENT_COUNT: usize = 256;
/// The longest delay before the next read of a failed segment, while rounds wait.
const BACKLOG_RETRY_INTERVAL: Duration = Duration::from_mins(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const CONCURRENT_UPLOAD_COUNT: usize = 8;

/// When a compaction last failed to read each segment.
pub(super) type FailedSegments = BTreeMap<SegmentName, Instant>;

impl GroupWriter {
    pub(super) async fn run_compaction(&self) -> Infallible {
        let max_age = self.archiver.cell.settings.get_archive_check_interval();
        let list_due = |state: &GroupState| {
            let retry_interval = match self.is_backlog_full(state) {
                true => max_age.min(BACKLOG_RETRY_INTERVAL),
                false => max_age,
            };
            let mut segments = self.list_backlog(state, retry_interval);
            segments.truncate(count_due_segments(&segments, state.time - max_age));
            segments
        };
        loop {
            let head = self.wait_for_head(|state| !list_due(state).is_empty()).await;
            if let Err(error) = self.compact_segments(&list_due(&head.state)).await {
                warn!(group = %self.group, "cannot compact the archive: {error}");
                sleep(RETRY_INTERVAL).await;
            }
            self.wait_until_stored().await;
        }
    }

    /// Must be called by the round, between two scans, because it stores heads in its place.
    pub(super) async fn wait_for_compaction(&self) -> anyhow::Result<()> {
        while self.is_backlog_full(&self.state.borrow()) {
            self.store_head().await?;
            timeout(BACKLOG_RETRY_INTERVAL, self.head_request.notified()).await.ok();
        }
        Ok(())
    }

    fn is_backlog_full(&self, state: &GroupState) -> bool {
        let failed_segments = self.failed_segments.borrow();
        let mut exempt_count = 0;
        let backlog = state.segments.iter().filter(|entry| {
            let is_exempt = exempt_count < MAX_FAILED_SEGMENT_COUNT
                && failed_segments.contains_key(&entry.name);
            exempt_count += usize::from(is_exempt);
            !is_exempt
        });
        let sizes = Vec::from_iter(backlog.map(|entry| entry.byte_count));
        sizes.iter().sum::<usize>() > MAX_BACKLOG_BYTES || sizes.len() > MAX_BACKLOG_SEGMENT_COUNT
    }

    /// Returns the segments of `state`, without those that have failed within `retry_interval`.
    fn list_backlog(&self, state: &GroupState, retry_interval: Duration) -> Vec<SegmentEntry> {
        let failed_segments = self.failed_segments.borrow();
        let is_due = |entry: &&SegmentEntry| {
            failed_segments.get(&entry.name).is_none_or(|time| time.elapsed() >= retry_interval)
        };
        state.segments.iter().filter(is_due).cloned().collect()
    }

    /// Expiry deletes the objects later, when no restore is about to read them.
    async fn compact_segments(&self, entries: &[SegmentEntry]) -> StoreResult {
        let content = self.history.read_segments(self.group, entries).await?;
        // A store that returns no object at all has lost none.
        if !content.damage.is_empty() {
            self.verify_store().await?;
        }
        let uploads = stream::iter(&content.batches)
            .map(|(&database, batches)| self.history.write_changes(database, batches));
        uploads.buffer_unordered(CONCURRENT_UPLOAD_COUNT).try_collect::<()>().await?;
        let (mut state, mut failed_segments) =
            (self.state.borrow_mut(), self.failed_segments.borrow_mut());
        let is_failed = |name| content.damage.iter().any(|(other, _)| *other == name);
        let cutoff = state.time - self.archiver.cell.settings.get_restore_window();
        state.segments.retain(|entry| {
            !entries.contains(entry) || (is_failed(entry.name) && entry.time >= cutoff)
        });
        for (name, _) in &content.damage {
            if failed_segments.insert(*name, Instant::now()).is_none() {
                self.check_request.notify_one();
            }
        }
        failed_segments.retain(|name, _| state.segments.iter().any(|entry| entry.name == *name));
        let missing_segments =
            content.damage.iter().filter(|(_, error)| matches!(error, StoreError::Missing(_)));
        let excess_count = failed_segments.len().saturating_sub(MAX_FAILED_SEGMENT_COUNT);
        for (name, _) in missing_segments.take(excess_count) {
            failed_segments.remove(name);
            state.segments.retain(|entry| entry.name != *name);
        }
        Ok(())
    }
}

/// Returns how many of the oldest `segments` to compact now.
fn count_due_segments(segments: &[SegmentEntry], min_time: Timestamp) -> usize {
    let mut byte_count = 0;
    for (count, segment) in (1..).zip(segments) {
        byte_count += segment.byte_count;
        if byte_count >= COMPACTION_BYTES || count == COMPACTION_SEGMENT_COUNT {
            return count;
        }
    }
    if segments.first().is_some_and(|oldest| oldest.time < min_time) { segments.len() } else { 0 }
}
