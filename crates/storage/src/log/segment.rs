//! Segment files: naming, pre-writing, recycling and reading.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use celldb_protocol::{GroupId, Record};

use super::format::{Location, SegmentHeader, SegmentNumber, decode_chunk};
use super::range_map::LsnRange;
use crate::header::Header;
use crate::{Disk, DiskFile};

const TEMPORARY_NAME: &str = "segment.tmp";
/// Pre-writing syncs this often, so that it never queues much I/O ahead of a flush.
const PREWRITE_SYNC_BYTES: u64 = 1 << 20;
const MAX_OPEN_FILE_COUNT: usize = 8;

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
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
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
        self.file.write_at(0, &self.header.encode())?;
        self.file.sync_data()?;
        disk.rename_file(current_name, &format_segment_name(self.header.number))?;
        disk.sync_directory()?;
        Ok(self)
    }
}

pub enum ChunkError {
    Damaged,
    /// A failure that says nothing about the content, which may be the only copy.
    Io(io::Error),
}

impl From<io::Error> for ChunkError {
    fn from(error: io::Error) -> ChunkError {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => ChunkError::Damaged,
            _ => ChunkError::Io(error),
        }
    }
}

/// Reads chunks through a bounded number of open files.
pub struct ChunkReader {
    disk: Arc<dyn Disk>,
    open_files: VecDeque<(SegmentNumber, Arc<dyn DiskFile>)>,
}

impl ChunkReader {
    pub fn new(disk: Arc<dyn Disk>) -> ChunkReader {
        ChunkReader { disk, open_files: VecDeque::new() }
    }

    pub fn read_chunk(
        &mut self,
        group: GroupId,
        range: LsnRange,
        location: Location,
    ) -> Result<Vec<Record>, ChunkError> {
        let file = self.open_segment(location.segment)?;
        let mut bytes = vec![0; location.length as usize];
        file.read_at(location.offset, &mut bytes)?;
        decode_chunk(&bytes, group, range).ok_or(ChunkError::Damaged)
    }

    pub fn close_segment(&mut self, number: SegmentNumber) {
        self.open_files.retain(|(open_number, _)| *open_number != number);
    }

    fn open_segment(&mut self, number: SegmentNumber) -> io::Result<Arc<dyn DiskFile>> {
        if let Some((_, file)) = self.open_files.iter().find(|entry| entry.0 == number) {
            return Ok(file.clone());
        }
        let file = self.disk.open_file(&format_segment_name(number))?;
        self.open_files.push_front((number, file.clone()));
        self.open_files.truncate(MAX_OPEN_FILE_COUNT);
        Ok(file)
    }
}
