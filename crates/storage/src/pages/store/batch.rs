//! The stored records of several pages: located, then read together, then decoded.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::{Lsn, PAGE_SIZE};
use itertools::Itertools;

use super::StoreFiles;
use super::index::IndexEntry;
use super::record::{RecordSeed, apply_payload};
use super::table::{EncodedTable, Table, TableBuilder};
use crate::pages::change::{Change, PageKey};
use crate::pages::device::{Device, ReadError, Requester};

pub(super) enum Location {
    /// The reference keeps the table's extent from being reused (PAGE-3).
    Record(Arc<Table>, IndexEntry),
    /// The offset of a page in a file of format 1.
    Legacy(u64),
    /// The page is in the key range of a table whose index is damaged. Only
    /// [`RecordBatch::replace_page`] gives it bytes.
    Lost,
}

impl Location {
    /// Returns whether older records do not matter.
    pub fn is_image(&self) -> bool {
        !matches!(self, Location::Record(_, entry) if !entry.is_image)
    }

    fn get_table_range(&self) -> Option<Range<u64>> {
        let Location::Record(table, entry) = self else { return None };
        Some(table.get_record_range(*entry))
    }

    fn get_legacy_range(&self) -> Option<Range<u64>> {
        let Location::Legacy(offset) = *self else { return None };
        Some(offset..offset + PAGE_SIZE as u64)
    }
}

struct BatchRecord {
    key: PageKey,
    location: Location,
    /// Empty until it has been read.
    bytes: Bytes,
}

impl BatchRecord {
    fn verify_payload(&self) -> Option<&[u8]> {
        match &self.location {
            Location::Record(table, _) => {
                RecordSeed::new(self.key, table.max_lsn).verify_record(&self.bytes)
            }
            Location::Legacy(_) | Location::Lost => {
                Some(&self.bytes[..]).filter(|page| page.len() == PAGE_SIZE)
            }
        }
    }
}

/// The records of each page are adjacent, and go from the newest back to an image.
#[derive(Default)]
pub struct RecordBatch(Vec<BatchRecord>);

impl RecordBatch {
    pub fn get_record_count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn add_record(&mut self, key: PageKey, location: Location) {
        self.0.push(BatchRecord { key, location, bytes: Bytes::new() });
    }

    /// After an error, the records that could not be read count as damaged.
    pub async fn read_records(
        &mut self,
        device: &Device,
        files: &StoreFiles,
        requester: Requester,
    ) -> Result<(), ReadError> {
        type GetRange = fn(&Location) -> Option<Range<u64>>;
        let mut outcome = Ok(());
        let table_source = (&files.tables, Location::get_table_range as GetRange);
        let legacy_source = files.legacy.iter().map(|file| (file, Location::get_legacy_range as _));
        for (file, get_range) in legacy_source.chain([table_source]) {
            let (ranges, records): (Vec<_>, Vec<_>) = (self.0.iter_mut())
                .filter_map(|record| Some((get_range(&record.location)?, record)))
                .unzip();
            let results = device.read_ranges(file, &ranges, requester).await;
            for (record, result) in records.into_iter().zip(results) {
                outcome = outcome.and(result.map(|bytes| record.bytes = bytes));
            }
        }
        outcome
    }

    /// Returns the pages with a record that [`Self::read_records`] has left empty.
    pub fn list_unreadable_pages(&self) -> Vec<PageKey> {
        let records = self.0.iter().filter(|record| record.bytes.is_empty());
        records.map(|record| record.key).dedup().collect()
    }

    /// Replaces the records of `key` with the whole `page`. The keys must ascend.
    pub fn replace_page(&mut self, key: PageKey, page: Bytes) {
        let start = self.0.partition_point(|record| record.key < key);
        let end = self.0.partition_point(|record| record.key <= key);
        self.0.splice(start..end, [BatchRecord { key, location: Location::Lost, bytes: page }]);
    }

    /// Returns the effect of `records`, which are those of one page. If one of them is damaged, the
    /// result is an image that fails verification.
    pub fn decode_change(&self, records: Range<usize>) -> Change {
        decode_change(&self.0[records])
    }

    /// Returns a table with one record per page. The keys must ascend. If `is_oldest`, no older
    /// record exists to which a patch could apply.
    pub fn merge_records(&self, max_lsn: Lsn, is_oldest: bool) -> Option<EncodedTable> {
        let mut builder = TableBuilder::new(max_lsn);
        for records in self.0.chunk_by(|left, right| left.key == right.key) {
            let newest = &records[0];
            if matches!(newest.location, Location::Record(_, entry) if entry.is_image)
                && let Some(payload) = newest.verify_payload()
            {
                builder.add_payload(newest.key, payload, true);
            } else if is_oldest {
                builder.add_change(newest.key, &Change::Image(decode_change(records).build_page()));
            } else {
                builder.add_change(newest.key, &decode_change(records));
            }
        }
        builder.finish()
    }
}

fn decode_change(records: &[BatchRecord]) -> Change {
    let mut change = Change::default();
    let result = records.iter().rev().try_for_each(|record| {
        apply_payload(record.verify_payload()?, record.location.is_image(), &mut change)
    });
    result.map_or_else(|| Change::from_page(&[0; PAGE_SIZE]), |()| change)
}
