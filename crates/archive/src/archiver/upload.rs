//! Uploads the large batches that rounds have left pending.

use celldb_protocol::DatabaseId;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::report_gap;
use super::writer::GroupWriter;
use crate::format::batch::{Batch, BatchKind};
use crate::format::state::{DatabaseState, PendingBatch};

/// One database's share of the node's uploads.
const CONCURRENT_UPLOAD_COUNT: usize = 4;

pub(super) fn is_due(database: &DatabaseState) -> bool {
    !database.pending_batches.is_empty()
}

impl GroupWriter {
    pub(super) async fn upload_batches(&self, database: DatabaseId) -> anyhow::Result<()> {
        let head = self.wait_for_head(|_| true).await;
        let state = head.state.databases.get(&database);
        let uploads = stream::iter(state.iter().flat_map(|state| &state.pending_batches))
            .map(|batch| self.upload_batch(database, batch));
        uploads.buffer_unordered(CONCURRENT_UPLOAD_COUNT).try_collect().await
    }

    async fn upload_batch(&self, database: DatabaseId, batch: &PendingBatch) -> anyhow::Result<()> {
        let _permit = self.archiver.batch_permits.acquire().await?;
        match self.read_batch(database, batch).await? {
            Some(content) => {
                self.history.write_changes(database, &[content]).await?;
                self.update_database(database, |state| {
                    state.pending_batches.retain(|pending| pending != batch);
                });
                if batch.header.is_gap() {
                    report_gap(self.group, batch.header.span);
                }
            }
            // The records may be gone because a successor has uploaded them, so the gap must be in
            // a head before it replaces any object.
            None => {
                self.update_database(database, |state| {
                    for pending in &mut state.pending_batches {
                        if pending == batch {
                            pending.header.kind = BatchKind::Gap;
                        }
                    }
                    state.invalidate_bases();
                });
            }
        }
        Ok(())
    }

    /// Returns `None` if the log nodes have dropped any of the records.
    async fn read_batch(
        &self,
        database: DatabaseId,
        &PendingBatch { header, mut cursor }: &PendingBatch,
    ) -> anyhow::Result<Option<Batch>> {
        let (mut batch, last_lsn) = (Batch { header, records: Vec::new() }, header.span.last_lsn);
        while !header.is_gap() && cursor.last_lsn < last_lsn {
            let (reader, view) = (&self.archiver.reader, self.get_view()?);
            let (replicas, first_lsn) = (view.get_replicas(self.group), cursor.last_lsn.next());
            let records = reader.read_records(self.group, replicas, first_lsn, last_lsn).await?;
            if records.is_empty() {
                return Ok(None);
            }
            batch.records.extend(cursor.select_records(records, database)?);
        }
        Ok(Some(batch))
    }
}
