//! Tells a bad sector, whose data is lost, from a device that is unavailable for a time.

use std::io;

use super::{AlignedBuffer, BLOCK_SIZE, Disk, DiskFile};

/// Fills `buffer` from `file`, which is on `disk`, with zeros in place of each bad block. Returns the
/// offset of the last such block.
///
/// A block is bad if reading it fails before and after another block has been read. Any other failure
/// is an error, because the data may be intact, and the only copy.
pub(crate) fn read_around_bad_blocks(
    disk: &dyn Disk,
    file: &dyn DiskFile,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<Option<u64>> {
    match file.read_at(offset, buffer) {
        Err(error) if is_media_error(&error) => {}
        result => return result.map(|()| None),
    }
    let mut bad_offsets = Vec::new();
    for (block, offset) in buffer.chunks_mut(BLOCK_SIZE).zip((offset..).step_by(BLOCK_SIZE)) {
        let mut result = file.read_at(offset, block);
        if result.as_ref().is_err_and(is_media_error) && is_device_readable(disk)? {
            result = file.read_at(offset, block);
            if result.as_ref().is_err_and(is_media_error) {
                block.fill(0);
                bad_offsets.push(offset);
                continue;
            }
        }
        result?;
    }
    if let Some(offset) = bad_offsets.first() {
        let block_count = bad_offsets.len();
        tracing::error!(offset, block_count, "treats unreadable blocks of a file as damaged");
    }
    Ok(bad_offsets.pop())
}

/// Linux reports a medium error as `EIO` or `ENODATA`, and a failed integrity check as one of the others.
fn is_media_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::ENODATA | libc::EILSEQ | libc::EBADMSG))
}

/// Returns whether one of the first two blocks of any file can be read past the kernel's cache. Zeros
/// prove nothing, because reading a hole needs no device.
fn is_device_readable(disk: &dyn Disk) -> io::Result<bool> {
    let mut block = AlignedBuffer::new(BLOCK_SIZE);
    let names = disk.list_files()?;
    Ok(names.iter().filter_map(|name| disk.open_file(name).ok()).any(|file| {
        file.enable_direct_io();
        [0, BLOCK_SIZE as u64].into_iter().any(|offset| {
            file.read_at(offset, &mut block).is_ok() && block.iter().any(|byte| *byte != 0)
        })
    }))
}
