//! Spill files for sorts, index builds, temporary B-trees and statement journals.
//!
//! SQLite's sorter calls no progress handler. With a small sort buffer it reads or writes one of
//! these files every few milliseconds, and those calls are where it yields and is cancelled.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::View;

const CHUNK_BYTES: usize = 64 << 10;
/// For all temporary files of a node. A temporary index reads a random page for each probe, and a
/// system call for each would take a third of a join's time.
const MAX_MEMORY_CHUNK_COUNT: usize = (64 << 20) / CHUNK_BYTES;

thread_local! {
    static MEMORY_CHUNK_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// A file whose first chunks are in memory.
pub(super) struct TemporaryFile {
    view: Rc<View>,
    /// Does not grow once `file` exists.
    chunks: Vec<Box<[u8]>>,
    /// Holds the bytes after `chunks`, at their own offsets. It has no name, so the operating
    /// system deletes it when it is closed.
    file: Option<File>,
    size: u64,
}

impl TemporaryFile {
    pub fn new(view: Rc<View>) -> Self {
        Self { view, chunks: Vec::new(), file: None, size: 0 }
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Fills `buffer`, with zeros past the end. Returns whether the file had all the bytes.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> SqlResult<bool> {
        self.view.check_interrupt()?;
        let length = self.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        for (offset, range) in split_at_chunks(offset, length) {
            let (part, start) = (&mut buffer[range], offset as usize % CHUNK_BYTES);
            match (self.chunks.get(offset as usize / CHUNK_BYTES), &self.file) {
                (Some(chunk), _) => part.copy_from_slice(&chunk[start..][..part.len()]),
                (None, Some(file)) => file.read_exact_at(part, offset).map_err(convert_error)?,
                (None, None) => part.fill(0),
            }
        }
        buffer[length..].fill(0);
        Ok(length == buffer.len())
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> SqlResult<()> {
        self.view.check_interrupt()?;
        self.set_size(self.size.max(offset + bytes.len() as u64));
        let limit = self.view.options.max_temporary_bytes.max(self.view.get_size());
        if self.view.temporary_bytes.get() > limit {
            return Err(sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "temporary file size exceeds the limit of {limit} bytes"
            ));
        }
        self.allocate_storage().map_err(convert_error)?;
        for (offset, range) in split_at_chunks(offset, bytes.len()) {
            let (part, start) = (&bytes[range], offset as usize % CHUNK_BYTES);
            if let Some(chunk) = self.chunks.get_mut(offset as usize / CHUNK_BYTES) {
                chunk[start..][..part.len()].copy_from_slice(part);
            } else if let Some(file) = &self.file {
                file.write_all_at(part, offset).map_err(convert_error)?;
            }
        }
        Ok(())
    }

    pub fn truncate(&mut self, size: u64) -> SqlResult<()> {
        let removed_length = self.size.saturating_sub(size) as usize;
        for (offset, _) in split_at_chunks(size, removed_length) {
            let Some(chunk) = self.chunks.get_mut(offset as usize / CHUNK_BYTES) else { break };
            chunk[offset as usize % CHUNK_BYTES..].fill(0);
        }
        self.set_size(size);
        self.file.as_ref().map_or(Ok(()), |file| file.set_len(size).map_err(convert_error))
    }

    /// Makes `chunks` and `file` cover `size` bytes.
    fn allocate_storage(&mut self) -> io::Result<()> {
        while self.file.is_none() && ((self.chunks.len() * CHUNK_BYTES) as u64) < self.size {
            if MEMORY_CHUNK_COUNT.get() < MAX_MEMORY_CHUNK_COUNT {
                MEMORY_CHUNK_COUNT.set(MEMORY_CHUNK_COUNT.get() + 1);
                self.chunks.push(vec![0; CHUNK_BYTES].into());
            } else {
                let file = tempfile::tempfile_in(&self.view.options.temporary_directory)?;
                file.set_len(self.size)?;
                self.file = Some(file);
            }
        }
        Ok(())
    }

    fn set_size(&mut self, size: u64) {
        self.view.temporary_bytes.update(|total| total - self.size + size);
        self.size = size;
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        self.set_size(0);
        self.file.take().into_iter().for_each(crate::drop_in_background);
        MEMORY_CHUNK_COUNT.set(MEMORY_CHUNK_COUNT.get() - self.chunks.len());
    }
}

/// Divides `length` bytes from `offset` into parts that lie within one chunk. Returns the offset of
/// each in the file, and its range in the bytes.
fn split_at_chunks(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, part_offset) = (end, offset + end as u64);
        end = length.min(start + CHUNK_BYTES - part_offset as usize % CHUNK_BYTES);
        (start < end).then_some((part_offset, start..end))
    })
}

fn convert_error(error: io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::StorageFull => {
            sql_error!(DISK_FULL, "could not write to temporary file: {error}")
        }
        _ => sql_error!(IO_ERROR, "could not access temporary file: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, RngCore, SeedableRng};

    use super::*;

    #[test]
    fn behaves_as_a_file_in_memory_and_on_disk() {
        for free_chunk_count in [0, 2, 100] {
            MEMORY_CHUNK_COUNT.set(MAX_MEMORY_CHUNK_COUNT - free_chunk_count);
            let mut file = TemporaryFile::new(Rc::new(View::new(Rc::default())));
            let (mut random, mut expected) = (StdRng::seed_from_u64(1), Vec::new());
            for _ in 0..200 {
                let offset = random.random_range(0..4 * CHUNK_BYTES);
                let mut bytes = vec![0; random.random_range(1..2 * CHUNK_BYTES)];
                random.fill_bytes(&mut bytes);
                if random.random_bool(0.2) {
                    expected.resize(offset, 0);
                    file.truncate(offset as u64).unwrap();
                } else {
                    expected.resize(expected.len().max(offset + bytes.len()), 0);
                    expected[offset..][..bytes.len()].copy_from_slice(&bytes);
                    file.write(&bytes, offset as u64).unwrap();
                }
                let mut actual = vec![1; expected.len() + 1];
                assert!(!file.read(&mut actual, 0).unwrap());
                assert!(actual.pop() == Some(0) && actual == expected);
            }
            drop(file);
            assert_eq!(MEMORY_CHUNK_COUNT.get(), MAX_MEMORY_CHUNK_COUNT - free_chunk_count);
        }
    }
}
