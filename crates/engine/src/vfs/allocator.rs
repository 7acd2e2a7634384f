//! Wraps SQLite's allocator, to limit the copies of large values and to interrupt the compiler,
//! whose loops reach no other callback.
//!
//! An allocation may yield. With `SQLITE_CONFIG_MEMSTATUS` off, the compiler holds no mutex of the
//! process while it allocates.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::OnceLock;

use rusqlite::ffi;

use crate::preemption::admit_allocation;

const MIN_LARGE_BLOCK_BYTES: usize = 1 << 20;
/// Limits the large blocks of a thread. SQLite copies a value for each column that refers to it.
const MAX_LARGE_BYTES: usize = 1 << 30;

/// SQLite's own allocator.
struct Allocator {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    reallocate: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    get_size: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static ALLOCATOR: OnceLock<Allocator> = OnceLock::new();

thread_local! {
    static LARGE_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Does nothing if SQLite is already in use.
pub(super) fn install_allocator() {
    let mut methods = MaybeUninit::<ffi::sqlite3_mem_methods>::uninit();
    // SAFETY: both options take a pointer to the methods. The first fills them if it succeeds, and
    // the second copies them.
    unsafe {
        if ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, methods.as_mut_ptr()) != ffi::SQLITE_OK
        {
            return;
        }
        let mut methods = methods.assume_init();
        if let (Some(allocate), Some(reallocate), Some(free), Some(get_size)) = (
            methods.xMalloc.replace(allocate),
            methods.xRealloc.replace(reallocate),
            methods.xFree.replace(free),
            methods.xSize,
        ) {
            ALLOCATOR.get_or_init(|| Allocator { allocate, reallocate, free, get_size });
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const methods);
        }
    }
}

fn get_allocator() -> &'static Allocator {
    ALLOCATOR.get().expect("the allocator is set before its wrappers are installed")
}

/// Returns the size of `block` if it is large, and otherwise 0.
///
/// # Safety
/// `block` must be a live block of SQLite's allocator.
unsafe fn get_large_bytes(block: *mut c_void) -> usize {
    // SAFETY: the caller guarantees `block`.
    let size = unsafe { (get_allocator().get_size)(block) } as usize;
    if size >= MIN_LARGE_BLOCK_BYTES { size } else { 0 }
}

/// Calls `create` if a block of `size` bytes is allowed in place of `released_bytes` large ones.
///
/// # Safety
/// `create` must return null or a live block of SQLite's allocator.
unsafe fn create_block(
    size: c_int,
    released_bytes: usize,
    create: impl FnOnce() -> *mut c_void,
) -> *mut c_void {
    let size = size as usize;
    let get_other_bytes = || LARGE_BYTES.get().saturating_sub(released_bytes);
    if !admit_allocation(size)
        || size >= MIN_LARGE_BLOCK_BYTES && get_other_bytes() + size > MAX_LARGE_BYTES
    {
        return ptr::null_mut();
    }
    let block = create();
    if !block.is_null() {
        // SAFETY: the caller guarantees `block`.
        LARGE_BYTES.set(get_other_bytes() + unsafe { get_large_bytes(block) });
    }
    block
}

unsafe extern "C" fn allocate(size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a size that is valid for its own allocator.
    unsafe { create_block(size, 0, || (get_allocator().allocate)(size)) }
}

unsafe extern "C" fn reallocate(block: *mut c_void, size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a live block and a valid size.
    unsafe {
        create_block(size, get_large_bytes(block), || (get_allocator().reallocate)(block, size))
    }
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: SQLite passes a live block.
    unsafe {
        LARGE_BYTES.set(LARGE_BYTES.get().saturating_sub(get_large_bytes(block)));
        (get_allocator().free)(block);
    }
}
