//! Batches entries into frames, and keeps the newest frames in memory.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::encoding::encode_into;

use super::format::{
    Entry, FIRST_FRAME_OFFSET, FRAME_HEADER_SIZE, Location, SegmentHeader, SegmentNumber,
};
use super::segment::WritableSegment;
use crate::DiskFile;
use crate::disk::{AlignedBuffer, BLOCK_SIZE};

/// One write and one `fdatasync`. Pass its result to [`LogStore::finish_flush`](super::LogStore::finish_flush).
pub struct FlushJob {
    file: Arc<dyn DiskFile>,
    offset: u64,
    frame: Bytes,
}

#[must_use]
#[derive(Debug)]
pub struct FlushResult(pub(super) io::Result<()>);

impl FlushJob {
    pub fn run(self) -> FlushResult {
        let result = self.file.write_at(self.offset, &AlignedBuffer::from_slice(&self.frame));
        FlushResult(result.and_then(|()| self.file.sync_data()))
    }
}

struct SealedFrame {
    segment: SegmentNumber,
    offset: u64,
    bytes: Bytes,
}

pub struct FrameWriter {
    active: WritableSegment,
    /// The next segment. While there is none, frames extend the active segment's file, so a
    /// flush never waits for pre-writing.
    pub spare: Option<WritableSegment>,
    /// Makes the next frame start the spare segment even if the active one has space.
    pub is_rotation_requested: bool,
    /// The offset of `open_frame` in the active segment.
    offset: u64,
    open_frame: Vec<u8>,
    /// Always includes the frame that is being flushed.
    recent_frames: VecDeque<SealedFrame>,
    recent_bytes: usize,
    max_recent_bytes: usize,
}

impl FrameWriter {
    pub fn new(active: WritableSegment, max_recent_bytes: usize) -> FrameWriter {
        FrameWriter {
            active,
            spare: None,
            is_rotation_requested: false,
            offset: FIRST_FRAME_OFFSET,
            open_frame: Vec::new(),
            recent_frames: VecDeque::new(),
            recent_bytes: 0,
            max_recent_bytes,
        }
    }

    pub fn get_active_header(&self) -> SegmentHeader {
        self.active.header
    }

    /// Returns the current length of the active segment's file.
    pub fn get_active_length(&self) -> u64 {
        self.active.header.length.max(self.offset)
    }

    pub fn get_open_frame_length(&self) -> usize {
        self.open_frame.len()
    }

    pub fn is_first_frame(&self) -> bool {
        self.offset == FIRST_FRAME_OFFSET
    }

    /// Switches to the spare segment if it is time to, and returns the previous segment's number
    /// and length. Frames never move once they have an entry, because the index points into them.
    pub fn rotate_segment(&mut self) -> Option<(SegmentNumber, u64)> {
        let length = self.active.header.length;
        let is_due = self.is_rotation_requested || self.offset >= length - length / 16;
        if !is_due || !self.open_frame.is_empty() || self.is_first_frame() {
            return None;
        }
        let previous_segment = (self.active.header.number, self.get_active_length());
        self.active = self.spare.take()?;
        self.offset = FIRST_FRAME_OFFSET;
        self.is_rotation_requested = false;
        Some(previous_segment)
    }

    pub fn append_entry(&mut self, entry: &Entry<'_>) -> Location {
        if self.open_frame.is_empty() {
            self.open_frame.reserve(BLOCK_SIZE);
            self.open_frame.resize(FRAME_HEADER_SIZE, 0);
        }
        let start = self.open_frame.len();
        encode_into(entry, &mut self.open_frame);
        Location {
            segment: self.active.header.number,
            length: (self.open_frame.len() - start) as u32,
            offset: self.offset + start as u64,
        }
    }

    /// Closes the open frame, which must have an entry. The previous frame must be on disk.
    pub fn seal_frame(&mut self) -> FlushJob {
        let (segment, offset) = (self.active.header.number, self.offset);
        self.active.header.seal_frame(offset, &mut self.open_frame);
        let bytes = Bytes::from(std::mem::take(&mut self.open_frame));
        self.offset += bytes.len() as u64;
        self.recent_bytes += bytes.len();
        while self.recent_bytes > self.max_recent_bytes
            && let Some(frame) = self.recent_frames.pop_front()
        {
            self.recent_bytes -= frame.bytes.len();
        }
        self.recent_frames.push_back(SealedFrame { segment, offset, bytes: bytes.clone() });
        FlushJob { file: self.active.file.clone(), offset, frame: bytes }
    }

    /// Returns the entry at `location` if it is in memory. If not, it is durable.
    pub fn get_recent_entry(&self, location: Location) -> Option<&[u8]> {
        let key = (location.segment, location.offset);
        let (offset, bytes) = if key >= (self.active.header.number, self.offset) {
            (self.offset, &self.open_frame[..])
        } else {
            let count =
                self.recent_frames.partition_point(|frame| (frame.segment, frame.offset) <= key);
            let frame = &self.recent_frames[count.checked_sub(1)?];
            (frame.offset, &frame.bytes[..])
        };
        bytes.get((location.offset - offset) as usize..)?.get(..location.length as usize)
    }
}
