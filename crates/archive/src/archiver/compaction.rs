//! Copies the batches of a group's segments into objects of their own databases. A restore then
//! reads little of its neighbours' data, and no database keeps another's from expiring.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use tokio::time::sleep;
use tracing::warn;

use super::writer::GroupWriter;
use crate::format::state::SegmentEntry;
use crate::store::StoreResult;

/// Segments are compacted once they reach either limit, which bounds what a restore reads of them.
const COMPACTION_BYTES: usize = 16 << 20;
const COMPACTION_SEGMENT_COUNT: usize = 64;
/// Rounds wait while there is more. That bounds the size of a head and the memory of a check.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
const MAX_BACKLOG_SEGMENT_COUNT: usize = 1024;
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const CONCURRENT_UPLOAD_COUNT: usize = 8;

impl GroupWriter {
    pub(super) async fn run_compaction(&self) -> Infallible {
        let max_age = self.archiver.cell.settings.get_archive_check_interval();
        let count_due = |segments: &_| count_due_segments(segments, Timestamp::now() - max_age);
        loop {
            let head = self.wait_for_head(|state| count_due(&state.segments) > 0).await;
            let segments = &head.state.segments;
            if let Err(error) = self.compact_segments(&segments[..count_due(segments)]).await {
                warn!(group = %self.group, "cannot compact the archive: {error}");
                sleep(RETRY_INTERVAL).await;
            }
            self.wait_until_stored().await;
        }
    }

    /// Must be called by the round, between two scans, because it stores heads in its place.
    pub(super) async fn wait_for_compaction(&self) -> anyhow::Result<()> {
        while is_backlog_full(&self.state.borrow().segments) {
            self.store_head().await?;
            self.head_request.notified().await;
        }
        Ok(())
    }

    /// Expiry deletes the objects later, when no restore is about to read them.
    async fn compact_segments(&self, entries: &[SegmentEntry]) -> StoreResult {
        let content = self.history.read_segments(self.group, entries).await?;
        let uploads = stream::iter(&content.batches)
            .map(|(&database, batches)| self.history.write_changes(database, batches));
        uploads.buffer_unordered(CONCURRENT_UPLOAD_COUNT).try_collect::<()>().await?;
        self.state.borrow_mut().segments.retain(|entry| !entries.contains(entry));
        if content.damage.is_some() {
            self.check_request.notify_one();
        }
        Ok(())
    }
}

fn is_backlog_full(segments: &[SegmentEntry]) -> bool {
    let byte_count: usize = segments.iter().map(|segment| segment.byte_count).sum();
    byte_count > MAX_BACKLOG_BYTES || segments.len() > MAX_BACKLOG_SEGMENT_COUNT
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
