//! Wraps SQLite's allocator, to charge the copies of large values and to interrupt the compiler,
//! whose loops reach no other callback.
//!
//! An allocation may yield. With `SQLITE_CONFIG_MEMSTATUS` off, the compiler holds no mutex of the
//! process while it allocates.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::OnceLock;

use celldb_quota::WorkingMemory;
use rusqlite::ffi;
use rustc_hash::FxHashMap;

use crate::preemption::{admit_allocation, fail_statement};

/// Larger blocks are charged to a database. SQLite copies a value for each column that refers to it.
const MIN_LARGE_BLOCK_BYTES: usize = 256 << 10;

/// SQLite's own allocator.
struct Allocator {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    reallocate: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    get_size: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static ALLOCATOR: OnceLock<Allocator> = OnceLock::new();

thread_local! {
    static LARGE_BLOCKS: RefCell<FxHashMap<*mut c_void, WorkingMemory>> = RefCell::default();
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

/// Removes and returns the charge of `block`, if it is large.
///
/// # Safety
/// `block` must be a live block of SQLite's allocator.
unsafe fn take_charge(block: *mut c_void) -> Option<WorkingMemory> {
    // SAFETY: the caller guarantees `block`.
    if (unsafe { (get_allocator().get_size)(block) } as usize) < MIN_LARGE_BLOCK_BYTES {
        return None;
    }
    LARGE_BLOCKS.try_with(|blocks| blocks.borrow_mut().remove(&block)).ok()?
}

/// Calls `create`, which returns null or a block of `size` bytes, if such a block is allowed.
fn create_block(size: c_int, create: impl FnOnce() -> *mut c_void) -> *mut c_void {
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
        LARGE_BLOCKS.with_borrow_mut(|blocks| blocks.insert(block, memory));
    }
    block
}

unsafe extern "C" fn allocate(size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a size that is valid for its own allocator.
    create_block(size, || unsafe { (get_allocator().allocate)(size) })
}

unsafe extern "C" fn reallocate(block: *mut c_void, size: c_int) -> *mut c_void {
    // SAFETY: SQLite passes a live block and a valid size.
    create_block(size, || unsafe {
        take_charge(block);
        (get_allocator().reallocate)(block, size)
    })
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: SQLite passes a live block.
    unsafe {
        take_charge(block);
        (get_allocator().free)(block);
    }
}
