//! Writes the changes of a transaction to the feed, and bounds what slots retain.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use celldb_btree::{PageId, PageSink, TreeKind, create_tree};
use celldb_postgres_wire::backend::{write_null, write_value};
use celldb_sql_binder::routine::internal::is_object_name;
use celldb_sql_catalog::Catalog;
use celldb_sql_catalog::physical::{SystemTree, TreeWriter};
use celldb_sql_types::{SqlResult, TimeZone, count_steps, write_binary, write_text};
use celldb_transaction::{CapturedChange, FeedChanges, PublishedTable, Row, SpilledChanges};

use super::FeedState;
use super::format::{
    Chunk, Entry, EntryBody, Head, StoredChange, TransactionHeader, find_binary_type, write_row,
};
use super::object_names::{ObjectNames, mark_name_columns};
use super::slots::confirm_slot;
use crate::database::DatabaseState;
use crate::pages::{CommitPages, DraftPages};
use crate::read_clock;

/// A reader holds one chunk in memory.
const CHUNK_BYTES: usize = 32 << 10;
/// The approximate sizes of the other fields of a chunk, of a change and of a column's description.
const CHUNK_OVERHEAD_BYTES: usize = 80;
const CHANGE_OVERHEAD_BYTES: usize = 6;
const COLUMN_OVERHEAD_BYTES: usize = 16;
const STEPS_PER_CHANGE: usize = 8;
/// The LSN of FEED-3 grows faster than a log can: by this much per microsecond.
const LSNS_PER_MICROSECOND: u64 = 256;
/// A slot may retain this much even in a full database.
const MIN_RETAINED_BYTES: u64 = 1 << 20;

const STALLED_COMMIT_METRIC: &str = "celldb_compute_feed_stalled_commits_total";
const LOST_SLOT_METRIC: &str = "celldb_compute_feed_lost_slots_total";

/// An alert on the increase of a counter needs its first value.
pub(crate) fn register_metrics() {
    for name in [STALLED_COMMIT_METRIC, LOST_SLOT_METRIC] {
        metrics::counter!(name).increment(0);
    }
}

/// What the owner must record if the attempt commits.
#[derive(Default)]
pub(crate) struct AppendOutcome {
    pub(super) end_lsn: u64,
    pub(super) has_appended: bool,
    pub(super) needs_trim: bool,
    stalled_slot: Option<String>,
    lost_slots: Vec<String>,
}

impl AppendOutcome {
    pub fn publish(self, database: &Rc<DatabaseState>) {
        let (feed, id) = (&database.feed, database.get_id());
        feed.end_lsn.set(Some(self.end_lsn));
        feed.has_appended.update(|has_appended| has_appended || self.has_appended);
        if self.needs_trim {
            database.start_feed_trim();
        }
        if let Some(slot) = self.stalled_slot {
            metrics::counter!(STALLED_COMMIT_METRIC).increment(1);
            if !feed.has_warned.replace(true) {
                tracing::warn!(database = %id, slot, "a replication slot retains half of its limit");
            }
        }
        for slot in self.lost_slots {
            feed.has_warned.set(false);
            feed.lost_slot_count.update(|count| count.wrapping_add(1));
            metrics::counter!(LOST_SLOT_METRIC).increment(1);
            tracing::warn!(database = %id, slot, "a replication slot has exceeded its limit and is lost");
        }
    }
}

/// Implements FEED-1.
pub(crate) fn append_changes(
    writer: &mut TreeWriter<CommitPages>,
    changes: &FeedChanges,
    feed: &FeedState,
    catalog: &Arc<Catalog>,
) -> SqlResult<Option<AppendOutcome>> {
    let Some(root) = writer.get_directory().find_system_root(SystemTree::ChangeFeed) else {
        return Ok(None);
    };
    let pages = writer.get_pages_mut();
    let (mut head, mut outcome) = (Head::read(pages, root)?, AppendOutcome::default());
    if head.list_valid_slots().next().is_none() && changes.spilled.is_none() {
        return Ok(None);
    }
    if changes.spilled.is_some() || has_deletion(&changes.changes) {
        pages.raise_size_limit()?;
    }
    outcome.needs_trim = feed.remove_ended_slots(&mut head) || !changes.advances.is_empty();
    for advance in &changes.advances {
        confirm_slot(pages, root, &mut head, &advance.slot_name, advance.lsn)?;
    }
    if !changes.changes.is_empty() || changes.spilled.is_some() {
        let max_bytes = (catalog.get_settings())
            .get_max_slot_lag_bytes()
            .unwrap_or(u64::MAX)
            .min(pages.count_available_bytes()?.max(MIN_RETAINED_BYTES));
        limit_slots(&mut head, max_bytes, &mut outcome);
        let is_needed = head.list_valid_slots().next().is_some();
        outcome.needs_trim |= !is_needed;
        // Only its entry leads to the deletion of a spilled tree.
        if is_needed || changes.spilled.is_some() {
            if !feed.has_appended.get() {
                skip_to_clock(&mut head);
            }
            append_transaction(pages, root, &mut head, changes, catalog)?;
            outcome.has_appended = true;
        }
    }
    outcome.end_lsn = head.end_lsn;
    head.write(pages, root).map(|()| Some(outcome))
}

/// A database at its size limit must still be able to delete.
fn has_deletion(changes: &[CapturedChange]) -> bool {
    changes.iter().any(|change| !matches!(change, CapturedChange::Row { new_row: Some(_), .. }))
}

/// The commit itself does not count, so that a consumer which keeps up may receive a larger one.
fn limit_slots(head: &mut Head, max_bytes: u64, outcome: &mut AppendOutcome) {
    for slot in head.slots.iter_mut().filter(|slot| !slot.is_lost) {
        let retained_bytes = head.byte_count - slot.confirmed_byte_count;
        if retained_bytes > max_bytes {
            (slot.is_lost, outcome.needs_trim) = (true, true);
            outcome.lost_slots.push(slot.name.clone());
        } else if retained_bytes > max_bytes / 2 {
            outcome.stalled_slot = Some(slot.name.clone());
        }
    }
}

/// Implements FEED-3. A transaction must follow.
pub(super) fn skip_to_clock(head: &mut Head) {
    head.end_lsn = head.end_lsn.max(read_clock().0.max(1) as u64 * LSNS_PER_MICROSECOND);
}

pub(super) fn append_transaction(
    pages: &mut dyn PageSink,
    root: PageId,
    head: &mut Head,
    FeedChanges { spilled, changes, .. }: &FeedChanges,
    catalog: &Arc<Catalog>,
) -> SqlResult<()> {
    let (chunks, byte_count) = encode_chunks(changes, catalog)?;
    let byte_count = byte_count + spilled.map_or(0, |spilled| spilled.byte_count);
    // PostgreSQL reserves the first three ids.
    head.last_transaction_id = head.last_transaction_id.wrapping_add(1).max(3);
    let transaction = TransactionHeader {
        start_lsn: head.end_lsn,
        end_lsn: head.end_lsn + byte_count,
        byte_offset: head.byte_count,
        id: head.last_transaction_id,
        commit_time: read_clock().0,
    };
    (head.end_lsn, head.byte_count) = (transaction.end_lsn, head.byte_count + byte_count);
    let (mut lsn, last_index) = (transaction.start_lsn, chunks.len() - 1);
    if let Some(spilled) = *spilled {
        lsn += spilled.change_count;
        write_row(pages, root, lsn, &Entry { transaction, body: EntryBody::Spilled(spilled) })?;
    }
    for (index, chunk) in chunks.into_iter().enumerate() {
        let (first_lsn, step_count) = (lsn + 1, chunk.changes.len());
        lsn += chunk.changes.len() as u64;
        let key = if index == last_index { transaction.end_lsn } else { lsn };
        write_row(
            pages,
            root,
            key,
            &Entry { transaction, body: EntryBody::Changes { first_lsn, chunk } },
        )?;
        count_steps(step_count)?;
    }
    Ok(())
}

/// Implements [`Draft::spill_changes`](celldb_transaction::Draft::spill_changes). Other commits write the
/// main tree meanwhile, so the draft has its own.
pub(crate) fn spill_changes(
    writer: &mut TreeWriter<DraftPages>,
    spilled: Option<SpilledChanges>,
    changes: &[CapturedChange],
    catalog: &Arc<Catalog>,
) -> SqlResult<Option<SpilledChanges>> {
    let Some(root) = writer.get_directory().find_system_root(SystemTree::ChangeFeed) else {
        return Ok(None);
    };
    let pages = writer.get_pages_mut();
    pages.set_size_limit_raised(has_deletion(changes));
    let result = write_spilled_changes(pages, root, spilled, changes, catalog);
    pages.set_size_limit_raised(false);
    result
}

fn write_spilled_changes(
    pages: &mut DraftPages,
    root: PageId,
    spilled: Option<SpilledChanges>,
    changes: &[CapturedChange],
    catalog: &Arc<Catalog>,
) -> SqlResult<Option<SpilledChanges>> {
    let mut spilled = match spilled {
        Some(spilled) => spilled,
        None if Head::read(pages, root)?.list_valid_slots().next().is_none() => return Ok(None),
        None => SpilledChanges { root: create_tree(pages, TreeKind::Table)?, ..Default::default() },
    };
    let (chunks, byte_count) = encode_chunks(changes, catalog)?;
    spilled.byte_count += byte_count;
    for chunk in chunks {
        spilled.change_count += chunk.changes.len() as u64;
        write_row(pages, spilled.root, spilled.change_count, &chunk)?;
    }
    Ok(Some(spilled))
}

/// Returns at least one chunk, and their size, which exceeds the number of changes by more than one.
fn encode_chunks(
    changes: &[CapturedChange],
    catalog: &Arc<Catalog>,
) -> SqlResult<(Vec<Chunk>, u64)> {
    let names = ObjectNames::new(catalog);
    let (mut chunks, mut total_bytes, mut builder) = (Vec::new(), 0, ChunkBuilder::default());
    for change in changes {
        if builder.byte_count >= CHUNK_BYTES {
            total_bytes += builder.byte_count;
            chunks.push(std::mem::take(&mut builder).into_chunk());
        }
        count_steps(STEPS_PER_CHANGE)?;
        builder.add_change(change, &names)?;
    }
    total_bytes += builder.byte_count;
    chunks.push(builder.into_chunk());
    let byte_count = total_bytes + chunks.len() * CHUNK_OVERHEAD_BYTES;
    Ok((chunks, byte_count as u64))
}

#[derive(Default)]
struct ChunkBuilder {
    chunk: Chunk,
    byte_count: usize,
}

impl ChunkBuilder {
    fn into_chunk(mut self) -> Chunk {
        self.chunk.tables.iter_mut().for_each(mark_name_columns);
        self.chunk
    }

    fn add_change(&mut self, change: &CapturedChange, names: &ObjectNames) -> SqlResult<()> {
        let change = match change {
            CapturedChange::Row { table, old_row, new_row } => {
                let list_keys = || table.columns.iter().filter(|column| column.is_key);
                let is_needed = |old_row: &&Row| {
                    new_row.as_ref().is_none_or(|new_row| {
                        table.has_full_identity()
                            || list_keys().any(|key| old_row[key.index] != new_row[key.index])
                    })
                };
                let is_update = old_row.is_some() && new_row.is_some();
                let old_row = old_row.as_ref().filter(is_needed);
                StoredChange::Row {
                    table_index: self.add_table(table),
                    is_update,
                    old_row: old_row
                        .map(|row| self.encode_row(table, row, true, names))
                        .transpose()?,
                    new_row: new_row
                        .as_ref()
                        .map(|row| self.encode_row(table, row, false, names))
                        .transpose()?,
                }
            }
            &CapturedChange::Truncate { ref tables, is_cascade, restarts_identity } => {
                let table_indexes = tables.iter().map(|table| self.add_table(table)).collect();
                StoredChange::Truncate { table_indexes, is_cascade, restarts_identity }
            }
        };
        self.byte_count += CHANGE_OVERHEAD_BYTES;
        self.chunk.changes.push(change);
        Ok(())
    }

    fn add_table(&mut self, table: &Arc<PublishedTable>) -> usize {
        let tables = &mut self.chunk.tables;
        tables.iter().rposition(|other| other == table).unwrap_or_else(|| {
            let sizes =
                table.columns.iter().map(|column| column.name.len() + COLUMN_OVERHEAD_BYTES);
            self.byte_count += sizes.sum::<usize>();
            tables.push(table.clone());
            tables.len() - 1
        })
    }

    fn encode_row(
        &mut self,
        table: &PublishedTable,
        row: &Row,
        is_identity: bool,
        names: &ObjectNames,
    ) -> SqlResult<Bytes> {
        let mut output = Vec::new();
        for column in &table.columns {
            let value = &row[column.index];
            if value.is_null() || (is_identity && !column.is_key) {
                write_null(&mut output);
            } else {
                write_value(&mut output, |output| match find_binary_type(column) {
                    Some(data_type) if is_object_name(data_type) => {
                        write_text(
                            &names.convert_value(value, data_type)?,
                            &TimeZone::default(),
                            output,
                        );
                        Ok(())
                    }
                    Some(data_type) => write_binary(value, data_type, output),
                    None => {
                        write_text(value, &TimeZone::default(), output);
                        Ok(())
                    }
                })?;
            }
        }
        self.byte_count += output.len();
        Ok(output.into())
    }
}
