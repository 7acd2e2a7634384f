//! The index file of a sealed segment. With it, a restart need not read the segment, and memory
//! holds one entry per *span*, which is a group's consecutive chunks of one revision.
//!
//! ```text
//! index = directory chunk_table*
//! ```
//!
//! The file is derived from its segment. Where it is missing or damaged, the segment is scanned.

use std::collections::BTreeMap;

use celldb_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::format::{Location, Revision, SegmentHeader, SegmentNumber};
use super::index::{Extent, StoredRecords};
use super::range_map::LsnRange;
use super::segment::{SegmentContent, ignore_missing_file};
use crate::disk::{BLOCK_SIZE, read_around_bad_blocks};
use crate::header::Header;
use crate::{Disk, StorageError};

/// The offsets of its chunk tables count from its own end.
#[derive(Serialize, Deserialize)]
struct Directory {
    segment: SegmentHeader,
    spans: Vec<StoredRecords>,
}

impl Header for Directory {
    const MAGIC: [u8; 8] = *b"celldbLI";
}

/// The chunks of one span, in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub struct ChunkTable(pub Vec<(LsnRange, Location)>);

impl Header for ChunkTable {
    const MAGIC: [u8; 8] = *b"celldbLT";
}

pub fn format_index_name(number: SegmentNumber) -> String {
    format!("{number:010}.index")
}

pub fn parse_index_name(name: &str) -> Option<SegmentNumber> {
    name.strip_suffix(".index")?.parse().ok()
}

/// Indexes the sealed segment `number`, and returns its spans, or `None` if the disk is full.
pub fn write_index(
    disk: &dyn Disk,
    number: SegmentNumber,
) -> Result<Option<Vec<StoredRecords>>, StorageError> {
    let Some(content) = SegmentContent::read(disk, number)? else { return Ok(Some(Vec::new())) };
    let Some(segment) = content.header else { return Ok(Some(Vec::new())) };
    let (mut directory, mut tables) = (Directory { segment, spans: Vec::new() }, Vec::new());
    for ((group, revision), ChunkTable(chunks)) in collect_chunks(&content) {
        for chunks in chunks.chunk_by(|(left, _), (right, _)| left.last.next() == right.first) {
            let bytes = ChunkTable(chunks.to_vec()).encode();
            let (length, offset) = (bytes.len() as u32, tables.len() as u64);
            tables.extend(bytes);
            let extent = Extent::Span {
                table: Location { segment: number, length, offset },
                byte_count: chunks
                    .iter()
                    .map(|(_, chunk)| chunk.length)
                    .fold(0, u32::saturating_add),
            };
            let range =
                LsnRange { first: chunks[0].0.first, last: chunks[chunks.len() - 1].0.last };
            directory.spans.push(StoredRecords { group, revision, range, extent });
        }
    }
    let (name, prefix) = (format_index_name(number), directory.encode());
    let file = disk.create_file(&name)?;
    match file.try_write_at(0, &[prefix, tables].concat()) {
        Err(error) if crate::is_out_of_space(&error) => {
            disk.remove_file(&name)?;
            return Ok(None);
        }
        result => result.and_then(|()| file.sync_data())?,
    }
    Ok(Some(directory.into_spans()))
}

/// Returns the spans of `segment`, or `None` if it has no intact index.
pub fn read_spans(
    disk: &dyn Disk,
    segment: SegmentHeader,
) -> Result<Option<Vec<StoredRecords>>, StorageError> {
    let name = format_index_name(segment.number);
    let Some(file) = ignore_missing_file(disk.open_file(&name))? else { return Ok(None) };
    let file_length = file.get_length()? as usize;
    // One block holds about 150 spans.
    for length in [BLOCK_SIZE, 16 * BLOCK_SIZE, file_length] {
        let mut bytes = vec![0; length.min(file_length)];
        read_around_bad_blocks(disk, &*file, 0, &mut bytes)?;
        if let Some(directory) = Directory::decode(&name, &bytes)? {
            return Ok((directory.segment == segment).then(|| directory.into_spans()));
        }
    }
    Ok(None)
}

impl Directory {
    fn into_spans(mut self) -> Vec<StoredRecords> {
        let directory_length = self.encode().len() as u64;
        for span in &mut self.spans {
            if let Extent::Span { table, .. } = &mut span.extent {
                table.offset += directory_length;
            }
        }
        self.spans
    }
}

impl ChunkTable {
    /// Reads the table at `location` in an index file. If that is damaged, the result has all
    /// chunks of `group` and `revision` that are in intact frames of the segment.
    pub fn read(
        disk: &dyn Disk,
        location: Location,
        group: GroupId,
        revision: Revision,
    ) -> Result<ChunkTable, StorageError> {
        let name = format_index_name(location.segment);
        let mut bytes = vec![0; location.length as usize];
        let file = disk.open_file(&name);
        ignore_missing_file(
            file.and_then(|file| read_around_bad_blocks(disk, &*file, location.offset, &mut bytes)),
        )?;
        if let Some(table) = ChunkTable::decode(&name, &bytes)? {
            return Ok(table);
        }
        let content = SegmentContent::read(disk, location.segment)?;
        let table = content.and_then(|content| collect_chunks(&content).remove(&(group, revision)));
        Ok(table.unwrap_or_default())
    }
}

fn collect_chunks(content: &SegmentContent) -> BTreeMap<(GroupId, Revision), ChunkTable> {
    let mut tables = BTreeMap::<_, ChunkTable>::new();
    for (entry, location) in content.list_frames().flat_map(|frame| frame.entries) {
        if let Some(chunk) = StoredRecords::from_entry(&entry, location) {
            tables
                .entry((chunk.group, chunk.revision))
                .or_default()
                .0
                .push((chunk.range, location));
        }
    }
    tables.values_mut().for_each(|table| table.0.sort_by_key(|(range, _)| range.first));
    tables
}
