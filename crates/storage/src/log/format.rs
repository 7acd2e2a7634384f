//! The bytes of a segment: one header block, then frames.
//!
//! ```text
//! frame = header_checksum:u64 body_checksum:u64 body_length:u64 entry* padding
//! ```
//!
//! A frame is what one flush writes. It starts on a block boundary, so tearing it cannot damage
//! the frame before it.

use std::borrow::Cow;

use bytes::{Buf, Bytes};
use celldb_protocol::{GroupId, Lsn, Record};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::range_map::LsnRange;
use crate::disk::BLOCK_SIZE;
use crate::header::Header;

pub const FIRST_FRAME_OFFSET: u64 = BLOCK_SIZE as u64;
pub const FRAME_HEADER_SIZE: usize = 24;

/// Segments are numbered consecutively from 1. A recycled file gets a new number.
pub type SegmentNumber = u32;

/// Distinguishes the records that a group has held at one LSN at different times. A group gets a
/// new revision whenever it loses a record, so (group, LSN, revision) names one record.
pub type Revision = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentHeader {
    pub number: SegmentNumber,
    /// The pre-written length. Frames may extend the file, but a shorter file is damaged.
    pub length: u64,
    /// Seeds the frame checksums, so that neither a frame from the file's previous use nor a
    /// client's data that imitates a frame is accepted.
    pub salt: u64,
}

impl Header for SegmentHeader {
    const MAGIC: [u8; 8] = *b"celldbLS";
    /// Version 2 adds records with times.
    const VERSION: u32 = 2;
    const MIN_VERSION: u32 = 1;
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry<'a> {
    /// A chunk: consecutive records of one group.
    Records {
        group: GroupId,
        revision: Revision,
        records: Cow<'a, [Record]>,
    },
    Metadata {
        group: GroupId,
        metadata: Bytes,
    },
    CommitLsn {
        group: GroupId,
        commit_lsn: Lsn,
    },
    RemoveRecords {
        group: GroupId,
        range: LsnRange,
    },
    RemoveGroup {
        group: GroupId,
    },
    /// The state of every group after this frame. It ends the first frame of each segment.
    Summary(Vec<GroupSummary>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GroupSummary {
    pub group: GroupId,
    pub metadata: Option<Bytes>,
    pub commit_lsn: Lsn,
    pub revisions: Vec<(LsnRange, Revision)>,
}

/// Where an encoded [`Entry`] is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub segment: SegmentNumber,
    pub length: u32,
    pub offset: u64,
}

/// A verified frame, with the location of each entry.
pub struct Frame {
    pub entries: Vec<(Entry<'static>, Location)>,
    pub end_offset: u64,
}

impl SegmentHeader {
    /// Fills in the header of `frame`, which will be written at `offset`, and pads the frame.
    pub fn seal_frame(&self, offset: u64, frame: &mut Vec<u8>) {
        let (header, body) = frame.split_at_mut(FRAME_HEADER_SIZE);
        header[8..16].copy_from_slice(&xxh3_64(body).to_le_bytes());
        header[16..].copy_from_slice(&(body.len() as u64).to_le_bytes());
        let header_checksum = self.compute_header_checksum(offset, &header[8..]);
        header[..8].copy_from_slice(&header_checksum.to_le_bytes());
        frame.resize(frame.len().next_multiple_of(BLOCK_SIZE), 0);
    }

    /// Decodes the frame at `offset` of the segment's `content`, if it is intact.
    pub fn decode_frame(&self, content: &[u8], offset: u64) -> Option<Frame> {
        let (body_checksum, body_length) = self.decode_frame_header(content, offset)?;
        let mut body = content[offset as usize + FRAME_HEADER_SIZE..].get(..body_length)?;
        if xxh3_64(body) != body_checksum {
            return None;
        }
        let mut entries = Vec::new();
        let mut offset = offset + FRAME_HEADER_SIZE as u64;
        while !body.is_empty() {
            let (entry, rest) = postcard::take_from_bytes(body).ok()?;
            let length = (body.len() - rest.len()) as u32;
            entries.push((entry, Location { segment: self.number, length, offset }));
            offset += u64::from(length);
            body = rest;
        }
        Some(Frame { entries, end_offset: offset.next_multiple_of(BLOCK_SIZE as u64) })
    }

    /// Returns the offset of the first intact frame header after `offset`.
    pub fn find_later_frame(&self, content: &[u8], offset: u64) -> Option<u64> {
        (offset..content.len() as u64)
            .step_by(BLOCK_SIZE)
            .skip(1)
            .find(|offset| self.decode_frame_header(content, *offset).is_some())
    }

    fn decode_frame_header(&self, content: &[u8], offset: u64) -> Option<(u64, usize)> {
        let mut header = content.get(offset as usize..)?.get(..FRAME_HEADER_SIZE)?;
        let is_intact = header.get_u64_le() == self.compute_header_checksum(offset, header);
        is_intact.then(|| (header.get_u64_le(), header.get_u64_le() as usize))
    }

    fn compute_header_checksum(&self, offset: u64, fields: &[u8]) -> u64 {
        xxh3_64_with_seed(fields, self.salt ^ offset ^ (u64::from(self.number) << 40))
    }
}

/// Decodes the records in `range` from an encoded chunk, if all of them are there and intact.
pub fn decode_chunk(bytes: &[u8], group: GroupId, range: LsnRange) -> Option<Vec<Record>> {
    let Ok(Entry::Records { records, .. }) = postcard::from_bytes(bytes) else { return None };
    let mut records = records.into_owned();
    records.retain(|record| range.contains(record.lsn));
    let is_complete = records.iter().map(|record| record.lsn.0).eq(range.first.0..=range.last.0);
    let is_intact = records.iter().all(|record| record.has_valid_checksum(group));
    (is_complete && is_intact).then_some(records)
}
