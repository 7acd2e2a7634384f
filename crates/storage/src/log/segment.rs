//! Segment files: naming, pre-writing, recycling and reading. They bypass the kernel's cache.

use std::io;
use std::sync::Arc;

use super::format::{FIRST_FRAME_OFFSET, Frame, SegmentHeader, SegmentNumber};
use crate::disk::{AlignedBuffer, BLOCK_SIZE, read_around_bad_blocks};
use crate::header::Header;
use crate::{Disk, DiskFile, StorageError};

const TEMPORARY_NAME: &str = "segment.tmp";
/// Pre-writing syncs this often, so that it never queues much I/O ahead of a flush.
const PREWRITE_SYNC_BYTES: u64 = 1 << 20;
/// A whole segment is read in pieces of this size, for the same reason.
const SCAN_BYTES: usize = 1 << 20;

pub fn format_segment_name(number: SegmentNumber) -> String {
    format!("{number:010}.segment")
}

pub fn parse_segment_name(name: &str) -> Option<SegmentNumber> {
    name.strip_suffix(".segment")?.parse().ok()
}

/// A segment that frames can be written to.
#[derive(Clone)]
pub struct WritableSegment {
    pub header: SegmentHeader,
    pub file: Arc<dyn DiskFile>,
}

impl WritableSegment {
    /// Writes every block of a new file, so that a flush changes no file system metadata. On a full
    /// disk the file stays sparse instead, and each flush takes only the blocks that it needs.
    pub fn create(disk: &dyn Disk, header: SegmentHeader) -> io::Result<WritableSegment> {
        let file = disk.create_file(TEMPORARY_NAME)?;
        for offset in (0..header.length).step_by(PREWRITE_SYNC_BYTES as usize) {
            match file.write_zeros(offset, PREWRITE_SYNC_BYTES.min(header.length - offset)) {
                Ok(()) => file.sync_data()?,
                Err(error) if crate::is_out_of_space(&error) => {
                    file.set_length(0)?;
                    file.set_length(header.length)?;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        WritableSegment { header, file }.publish(disk, TEMPORARY_NAME)
    }

    /// Reuses the file of the released segment `old_number`, or returns `None` if it is too short.
    pub fn recycle(
        disk: &dyn Disk,
        old_number: SegmentNumber,
        header: SegmentHeader,
    ) -> io::Result<Option<WritableSegment>> {
        let old_name = format_segment_name(old_number);
        let file = match disk.open_file(&old_name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        if file.get_length()? < header.length {
            disk.remove_file(&old_name)?;
            return Ok(None);
        }
        WritableSegment { header, file }.publish(disk, &old_name).map(Some)
    }

    /// Gives the file its name only once its header is durable: a segment with a bad header is
    /// therefore always damaged, never torn.
    fn publish(self, disk: &dyn Disk, current_name: &str) -> io::Result<WritableSegment> {
        self.file.enable_direct_io();
        self.file.write_at(0, &AlignedBuffer::from_slice(&self.header.encode()))?;
        self.file.sync_data()?;
        disk.rename_file(current_name, &format_segment_name(self.header.number))?;
        disk.sync_directory()?;
        Ok(self)
    }
}

/// Returns `None` if a file is absent or shorter than expected.
pub fn ignore_missing_file<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => Ok(None),
        _ => Err(error),
    })
}

/// A segment that can be read at any offset.
pub struct SegmentFile {
    pub number: SegmentNumber,
    pub file: Arc<dyn DiskFile>,
    pub length: u64,
}

impl SegmentFile {
    /// Returns `None` if the file does not exist.
    pub fn open(disk: &dyn Disk, number: SegmentNumber) -> io::Result<Option<SegmentFile>> {
        let Some(file) = ignore_missing_file(disk.open_file(&format_segment_name(number)))? else {
            return Ok(None);
        };
        let length = file.get_length()?;
        // Only damage leaves a partial block.
        if length.is_multiple_of(BLOCK_SIZE as u64) {
            file.enable_direct_io();
        }
        Ok(Some(SegmentFile { number, file, length }))
    }

    /// Fills the part of `output` that the file has. Returns the offset of its last bad block.
    pub fn read_at(
        &self,
        disk: &dyn Disk,
        offset: u64,
        output: &mut [u8],
    ) -> io::Result<Option<u64>> {
        let end = self.length.min(offset + output.len() as u64);
        if offset >= end {
            return Ok(None);
        }
        let start = offset - offset % BLOCK_SIZE as u64;
        let mut blocks = AlignedBuffer::new((end - start) as usize);
        let stored_length = blocks.len().min((self.length - start) as usize);
        let bad_offset =
            read_around_bad_blocks(disk, &*self.file, start, &mut blocks[..stored_length])?;
        let bytes = &blocks[(offset - start) as usize..(end - start) as usize];
        output[..bytes.len()].copy_from_slice(bytes);
        Ok(bad_offset)
    }
}

/// A segment file, and its first bytes or all of them.
pub struct SegmentContent {
    pub source: SegmentFile,
    pub bytes: Vec<u8>,
    /// `None` if the header is damaged.
    pub header: Option<SegmentHeader>,
    /// The last block after the header that could not be read.
    pub last_bad_offset: Option<u64>,
}

impl SegmentContent {
    /// Reads the whole segment `number`, if its file exists.
    pub fn read(disk: &dyn Disk, number: SegmentNumber) -> Result<Option<Self>, StorageError> {
        let Some(mut content) = Self::read_header(disk, number)? else { return Ok(None) };
        content.read_frames(disk)?;
        Ok(Some(content))
    }

    pub fn read_header(
        disk: &dyn Disk,
        number: SegmentNumber,
    ) -> Result<Option<Self>, StorageError> {
        let name = format_segment_name(number);
        let Some(source) = SegmentFile::open(disk, number)? else { return Ok(None) };
        let mut bytes = vec![0; source.length.min(FIRST_FRAME_OFFSET) as usize];
        source.read_at(disk, 0, &mut bytes)?;
        let header = SegmentHeader::decode(&name, &bytes)?.filter(|header| header.number == number);
        Ok(Some(SegmentContent { source, bytes, header, last_bad_offset: None }))
    }

    pub fn read_frames(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let start = self.bytes.len();
        self.bytes.resize(self.source.length as usize, 0);
        let pieces = self.bytes[start..].chunks_mut(SCAN_BYTES);
        for (piece, offset) in pieces.zip((start as u64..).step_by(SCAN_BYTES)) {
            let bad_offset = self.source.read_at(disk, offset, piece)?;
            self.last_bad_offset = self.last_bad_offset.max(bad_offset);
        }
        Ok(())
    }

    pub fn decode_frame(&self, offset: u64) -> Option<Frame> {
        self.header?.decode_frame(&self.bytes, offset)
    }

    pub fn find_later_frame(&self, offset: u64) -> Option<u64> {
        self.header?.find_later_frame(&self.bytes, offset)
    }

    /// Iterates over the intact frames.
    pub fn list_frames(&self) -> impl Iterator<Item = Frame> {
        let mut offset = FIRST_FRAME_OFFSET;
        std::iter::from_fn(move || {
            loop {
                match self.decode_frame(offset) {
                    Some(frame) => {
                        offset = frame.end_offset;
                        return Some(frame);
                    }
                    None => offset = self.find_later_frame(offset)?,
                }
            }
        })
    }
}
