//! Makes SQLite use the program's global allocator instead of the C library's.

use std::alloc::{self, Layout};
use std::ffi::{c_int, c_void};
use std::ptr;

use rusqlite::ffi;

/// Each allocation starts with its size. This is also the alignment that SQLite requires.
const PREFIX_SIZE: usize = size_of::<u64>();

pub(super) const METHODS: ffi::sqlite3_mem_methods = ffi::sqlite3_mem_methods {
    xMalloc: Some(allocate),
    xFree: Some(deallocate),
    xRealloc: Some(reallocate),
    xSize: Some(get_size),
    xRoundup: Some(round_up),
    xInit: Some(initialize),
    xShutdown: None,
    pAppData: ptr::null_mut(),
};

fn get_layout(size: c_int) -> Layout {
    Layout::from_size_align(PREFIX_SIZE + size as usize, PREFIX_SIZE).expect("sizes are below 2^31")
}

/// # Safety
/// `start` is null or an allocation of `get_layout(size)`.
unsafe fn write_prefix(start: *mut u8, size: c_int) -> *mut c_void {
    if start.is_null() {
        return ptr::null_mut();
    }
    // SAFETY: the allocation is aligned and longer than the prefix.
    unsafe {
        start.cast::<c_int>().write(size);
        start.add(PREFIX_SIZE).cast()
    }
}

extern "C" fn allocate(size: c_int) -> *mut c_void {
    // SAFETY: the layout is not empty.
    unsafe { write_prefix(alloc::alloc(get_layout(size)), size) }
}

unsafe extern "C" fn deallocate(address: *mut c_void) {
    // SAFETY: SQLite passes a live address from this module.
    unsafe { alloc::dealloc(address.byte_sub(PREFIX_SIZE).cast(), get_layout(get_size(address))) }
}

unsafe extern "C" fn reallocate(address: *mut c_void, size: c_int) -> *mut c_void {
    // SAFETY: as in `deallocate`.
    unsafe {
        let (start, layout) = (address.byte_sub(PREFIX_SIZE).cast(), get_layout(get_size(address)));
        write_prefix(alloc::realloc(start, layout, get_layout(size).size()), size)
    }
}

unsafe extern "C" fn get_size(address: *mut c_void) -> c_int {
    // SAFETY: as in `deallocate`.
    unsafe { address.byte_sub(PREFIX_SIZE).cast::<c_int>().read() }
}

extern "C" fn round_up(size: c_int) -> c_int {
    (size as usize).next_multiple_of(PREFIX_SIZE) as c_int
}

extern "C" fn initialize(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
