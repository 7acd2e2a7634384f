//! Counts the bytes that requests have allocated and that no thread has freed yet.
//!
//! The gateways and the log of a simulated cell allocate outside requests, so they do not count.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use celldb_session::{CountingAllocator, find_running_request};

pub static REQUEST_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Appends a byte to each allocation, which tells whether [`REQUEST_BYTES`] includes it.
struct TaggingAllocator;

fn add_tag_byte(layout: Layout) -> Layout {
    Layout::from_size_align(layout.size() + 1, layout.align()).unwrap()
}

// SAFETY: each block is one byte larger than the caller's, which never accesses that byte.
unsafe impl GlobalAlloc for TaggingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let is_counted = find_running_request().is_some();
        REQUEST_BYTES.fetch_add(usize::from(is_counted) * layout.size(), Relaxed);
        // SAFETY: the size is positive, and the tag is the last byte of the block.
        unsafe {
            let address = System.alloc(add_tag_byte(layout));
            if !address.is_null() {
                address.add(layout.size()).write(is_counted.into());
            }
            address
        }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        // SAFETY: `alloc` has returned `address` for `layout`.
        unsafe {
            let tag = address.add(layout.size()).read();
            REQUEST_BYTES.fetch_sub(usize::from(tag) * layout.size(), Relaxed);
            System.dealloc(address, add_tag_byte(layout));
        }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator<TaggingAllocator> = CountingAllocator(TaggingAllocator);
