//! Memory for direct I/O.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use super::BLOCK_SIZE;

/// A buffer whose address and length are multiples of an alignment, 4 KiB by default.
pub struct AlignedBuffer {
    allocation: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Returns at least `length` zero bytes.
    pub fn new(length: usize) -> AlignedBuffer {
        AlignedBuffer::with_alignment(length, BLOCK_SIZE)
    }

    /// Like [`Self::new`]. `alignment` is a power of two.
    pub fn with_alignment(length: usize, alignment: usize) -> AlignedBuffer {
        let length = length.next_multiple_of(alignment);
        let mut allocation = vec![0; length + alignment];
        let start = allocation.as_ptr().addr().wrapping_neg() % alignment;
        allocation.truncate(start + length);
        AlignedBuffer { allocation, start }
    }

    /// Returns `bytes`, padded with zeros.
    pub fn from_slice(bytes: &[u8]) -> AlignedBuffer {
        let mut buffer = AlignedBuffer::new(bytes.len());
        buffer[..bytes.len()].copy_from_slice(bytes);
        buffer
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.allocation).split_off(self.start)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.start..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..]
    }
}
