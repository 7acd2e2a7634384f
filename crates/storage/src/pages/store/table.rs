//! An immutable extent with the records of some pages, in key order.
//!
//! ```text
//! table = index record* index padding
//! ```
//!
//! The index is stored twice, because without it every page in the table's key range is lost.

use std::ops::Range;

use celldb_protocol::Lsn;
use celldb_protocol::encoding::{decode, encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::index::{IndexEntry, TableIndex};
use super::record::{RecordSeed, encode_payload};
use super::usage::Usage;
use crate::disk::BLOCK_SIZE;
use crate::pages::change::{Change, PageKey};

/// Bounds the size of an index, which is read whole.
pub const MAX_RECORD_COUNT: usize = 4096;
/// A record of scattered pages has a descriptor and a page offset, of about 2 bytes each.
const INDEX_BYTES_PER_RECORD: u64 = 4;

/// A table's entry in the manifest.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Table {
    pub first_key: PageKey,
    pub last_key: PageKey,
    pub offset: u64,
    index_length: u64,
    pub index_checksum: u64,
    /// No record has a change after this LSN.
    pub max_lsn: Lsn,
    pub usage: Usage,
}

impl Table {
    pub fn get_extent(&self) -> Range<u64> {
        self.offset..self.offset + self.usage.extent_bytes
    }

    /// Returns `usage`. For a table from a manifest, `patch_count` follows from the size of the index.
    pub(super) fn estimate_usage(&self) -> Usage {
        let mut usage = self.usage;
        if usage.patch_count == 0 && usage.patch_bytes > 0 {
            let record_count = self.index_length / INDEX_BYTES_PER_RECORD;
            usage.patch_count = record_count.saturating_sub(usage.image_count);
        }
        usage
    }

    pub fn list_index_ranges(&self) -> [Range<u64>; 2] {
        let record_bytes = self.usage.image_bytes + self.usage.patch_bytes;
        [self.offset, self.offset + self.index_length + record_bytes]
            .map(|start| start..start + self.index_length)
    }

    pub fn get_record_range(&self, entry: IndexEntry) -> Range<u64> {
        let start = self.offset + self.index_length + u64::from(entry.offset);
        start..start + u64::from(entry.length)
    }

    pub fn decode_index(&self, bytes: &[u8]) -> Option<TableIndex> {
        (xxh3_64(bytes) == self.index_checksum).then(|| decode(bytes).ok())?
    }
}

/// A table that has no extent yet.
pub struct EncodedTable {
    pub(super) table: Table,
    pub(super) index: TableIndex,
    pub(super) bytes: Vec<u8>,
}

/// Keys must ascend.
#[derive(Default)]
pub struct TableBuilder {
    table: Table,
    index: TableIndex,
    records: Vec<u8>,
}

impl TableBuilder {
    pub fn new(max_lsn: Lsn) -> TableBuilder {
        TableBuilder { table: Table { max_lsn, ..Table::default() }, ..TableBuilder::default() }
    }

    pub fn add_change(&mut self, key: PageKey, change: &Change) {
        self.add_payload(key, &encode_payload(change), change.is_image());
    }

    pub(super) fn add_payload(&mut self, key: PageKey, payload: &[u8], is_image: bool) {
        let (table, start) = (&mut self.table, self.records.len());
        if start == 0 {
            table.first_key = key;
        }
        table.last_key = key;
        RecordSeed::new(key, table.max_lsn).encode_record(payload, &mut self.records);
        self.index.add_record(key, self.records.len() - start, is_image);
        table.usage.add_record((self.records.len() - start) as u64, is_image);
    }

    /// Returns `None` without records.
    pub fn finish(self) -> Option<EncodedTable> {
        let TableBuilder { mut table, mut index, records } = self;
        let index_bytes = encode(&index);
        let bytes = [&index_bytes[..], &records, &index_bytes].concat();
        table.index_length = index_bytes.len() as u64;
        table.index_checksum = xxh3_64(&index_bytes);
        table.usage.extent_bytes = bytes.len().next_multiple_of(BLOCK_SIZE) as u64;
        index.shrink_to_fit();
        (!records.is_empty()).then_some(EncodedTable { table, index, bytes })
    }
}
