//! Wraps SQLite's allocator, to charge the copies of large values, to yield between them, and to
//! interrupt the compiler, whose loops reach no other callback.
//!
//! An allocation may yield. With `SQLITE_CONFIG_MEMSTATUS` off, SQLite holds no mutex of the
//! process while it compiles or allocates a large block.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::{Mutex, MutexGuard, OnceLock};

use celldb_quota::WorkingMemory;
use celldb_sql_types::{BYTES_PER_STEP, count_steps, drop_in_background};
use rusqlite::ffi;

use crate::preemption::{admit_allocation, fail_statement};

/// Larger blocks are charged to a database. SQLite copies a value for each column that refers to it.
const MIN_LARGE_BLOCK_BYTES: usize = 256 << 10;
const MIN_MEMORY_PAGE_BYTES: usize = 4096;
/// Unmapping a block of this size takes longer than starting a thread.
const MIN_BACKGROUND_FREE_BYTES: c_int = 1 << 20;

/// SQLite's own allocator.
struct Allocator {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    reallocate: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    get_size: unsafe extern "C" fn(*mut c_void) -> c_int,
}

/// A block that SQLite has released. Dropping this frees it.
struct OwnedBlock(*mut c_void);

// SAFETY: nothing else refers to the block, and SQLite's allocator is thread-safe.
unsafe impl Send for OwnedBlock {}

impl Drop for OwnedBlock {
    fn drop(&mut self) {
        // SAFETY: `self` owns a live block.
        unsafe { (get_allocator().free)(self.0) };
    }
}

static ALLOCATOR: OnceLock<Allocator> = OnceLock::new();

/// Charges by address. The event loop frees the blocks of a compilation that ran on a worker.
static LARGE_BLOCKS: Mutex<BTreeMap<usize, WorkingMemory>> = Mutex::new(BTreeMap::new());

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

fn lock_large_blocks() -> MutexGuard<'static, BTreeMap<usize, WorkingMemory>> {
    LARGE_BLOCKS.lock().expect("no holder of the lock panics")
}

/// Removes and returns the charge of `block`, if it is large.
///
/// # Safety
/// `block` must be a live block of SQLite's allocator.
unsafe fn take_charge(block: *mut c_void) -> Option<WorkingMemory> {
    // SAFETY: the caller guarantees `block`.
    if (unsafe { (get_allocator().get_size)(block) } as usize) < MIN_LARGE_BLOCK_BYTES {
        return None;
    }
    lock_large_blocks().remove(&block.addr())
}

/// Calls `create` if a block of `size` bytes is allowed.
///
/// # Safety
/// `create` must return null or a block of `size` bytes.
unsafe fn create_block(size: c_int, create: impl FnOnce() -> *mut c_void) -> *mut c_void {
    let size = size as usize;
    if !admit_allocation(size) {
        return ptr::null_mut();
    } else if size < MIN_LARGE_BLOCK_BYTES {
        return create();
    }
    let mut memory = WorkingMemory::default();
    if let Err(error) = memory.resize(size) {
        fail_statement(error);
        return ptr::null_mut();
    }
    let block = create();
    if !block.is_null() {
        lock_large_blocks().insert(block.addr(), memory);
        // SAFETY: the caller guarantees the size of the block.
        unsafe { touch_pages(block.cast(), size) };
    }
    block
}

/// Causes the page faults of `block`, and yields between them. They would otherwise take most of
/// the time of SQLite's copy, which cannot yield.
///
/// # Safety
/// `block` must have `size` bytes.
unsafe fn touch_pages(block: *mut MaybeUninit<u8>, size: usize) {
    for offset in (0..size).step_by(MIN_MEMORY_PAGE_BYTES) {
        // SAFETY: the byte is within the block, and keeps its value.
        unsafe { block.add(offset).write_volatile(block.add(offset).read_volatile()) };
        // An error fails the statement at its next check.
        count_steps(MIN_MEMORY_PAGE_BYTES / BYTES_PER_STEP).ok();
    }
}

unsafe extern "C" fn allocate(size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a size that is valid for its own allocator.
    unsafe { create_block(size, || (get_allocator().allocate)(size)) }
}

unsafe extern "C" fn reallocate(block: *mut c_void, size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a live block and a valid size.
    unsafe {
        create_block(size, || {
            take_charge(block);
            (get_allocator().reallocate)(block, size)
        })
    }
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: SQLite passes a live block.
    unsafe {
        let block = OwnedBlock(block);
        if take_charge(block.0).is_some()
            && (get_allocator().get_size)(block.0) >= MIN_BACKGROUND_FREE_BYTES
        {
            drop_in_background(block);
        }
    }
}
