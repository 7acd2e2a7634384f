//! Reuses the small blocks that a thread has freed last, which are still in its CPU cache.
//!
//! mimalloc hands out all free blocks of one of its pages before any that was freed since. A request
//! that allocates a thousand short-lived blocks therefore touches a thousand cold cache lines. See
//! `journal/native-engine-cost.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{copy_nonoverlapping, null_mut};

/// The alignment of a cached block, and the difference between the sizes of two classes.
const CLASS_STEP: usize = 16;
const CLASS_COUNT: usize = 64;
/// A thread keeps at most 2 MiB.
const MAX_BLOCKS_PER_CLASS: usize = 64;

/// Each block starts with the address of the next.
struct FreeList {
    first_block: Cell<*mut u8>,
    free_capacity: Cell<usize>,
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { first_block: Cell::new(null_mut()), free_capacity: Cell::new(0) } };
            CLASS_COUNT]
    };
}

/// Makes [`BlockCache`] keep blocks for the calling thread, which leaks them if it ends before the
/// process. Call it once.
pub fn enable_block_cache() {
    FREE_LISTS.with(|it| it.iter().for_each(|list| list.free_capacity.set(MAX_BLOCKS_PER_CLASS)));
}

/// An allocator that passes on what the calling thread has not cached.
pub struct BlockCache<A>(pub A);

/// Returns the index of the class of `layout`, if it has one, and the layout for the inner allocator.
#[inline]
fn classify_layout(layout: Layout) -> (Option<usize>, Layout) {
    let index = layout.size().wrapping_sub(1) / CLASS_STEP;
    if index >= CLASS_COUNT || layout.align() > CLASS_STEP {
        return (None, layout);
    }
    // SAFETY: the alignment is a power of two, and the size is small.
    (Some(index), unsafe {
        Layout::from_size_align_unchecked((index + 1) * CLASS_STEP, CLASS_STEP)
    })
}

// SAFETY: all threads allocate and free the blocks of one class with one layout, which fits each request
// of that class. A block is in a list only between its `dealloc` and its next `alloc`.
unsafe impl<A: GlobalAlloc> GlobalAlloc for BlockCache<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = classify_layout(layout);
        let take_block = |list: &FreeList| {
            let block = Some(list.first_block.get()).filter(|block| !block.is_null())?;
            // SAFETY: `dealloc` has written this address.
            list.first_block.set(unsafe { block.cast::<*mut u8>().read() });
            list.free_capacity.update(|capacity| capacity + 1);
            Some(block)
        };
        let block = class.and_then(|index| FREE_LISTS.with(|lists| take_block(&lists[index])));
        // SAFETY: the size is not zero.
        block.unwrap_or_else(|| unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the size is not zero.
        unsafe { self.0.alloc_zeroed(classify_layout(layout).1) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(|layout| classify_layout(layout).0) {
                [None, None] => return self.0.realloc(block, layout, new_size),
                [class, new_class] if class == new_class => return block,
                _ => {}
            }
            let new_block = self.alloc(new_layout);
            if !new_block.is_null() {
                copy_nonoverlapping(block, new_block, new_size.min(layout.size()));
                self.dealloc(block, layout);
            }
            new_block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = classify_layout(layout);
        let add_block = |list: &FreeList| {
            list.free_capacity.set(list.free_capacity.get().checked_sub(1)?);
            // SAFETY: the block is unused, and its class has the size and alignment of an address.
            unsafe { block.cast::<*mut u8>().write(list.first_block.replace(block)) };
            Some(())
        };
        if class.and_then(|index| FREE_LISTS.with(|lists| add_block(&lists[index]))).is_none() {
            // SAFETY: the inner allocator has returned the block for this layout.
            unsafe { self.0.dealloc(block, layout) }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::collections::BTreeMap;
    use std::sync::Mutex;

    use super::*;

    /// Checks that each block is freed once, with the layout of its allocation.
    #[derive(Default)]
    struct CheckedAllocator(Mutex<BTreeMap<usize, Layout>>);

    // SAFETY: every call is passed on unchanged.
    unsafe impl GlobalAlloc for CheckedAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: the caller upholds the same contract.
            let block = unsafe { System.alloc(layout) };
            self.0.lock().unwrap().insert(block.addr(), layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.lock().unwrap().remove(&block.addr()), Some(layout));
            // SAFETY: the caller upholds the same contract.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn keeps_contents_and_layouts_and_a_bounded_number_of_blocks() {
        const SIZES: [usize; 8] = [1, 16, 17, 32, 1023, 1024, 1025, 5000];
        let allocator = BlockCache(CheckedAllocator::default());
        let count_blocks = || allocator.0.0.lock().unwrap().len();
        let resize_blocks = || {
            let cases = (0..100 * 64).map(|it| (SIZES[it % 8], SIZES[it / 8 % 8], 1 << (it % 7)));
            // SAFETY: each block is used within its size, and freed with its last layout.
            let blocks = cases.enumerate().map(|(index, (size, new_size, alignment))| unsafe {
                let layout = Layout::from_size_align(size, alignment).unwrap();
                let block = allocator.alloc(layout);
                block.write_bytes(index as u8, size);
                let block = allocator.realloc(block, layout, new_size);
                assert!(block.addr().is_multiple_of(alignment));
                block
                    .add(size.min(new_size))
                    .write_bytes(index as u8, new_size.saturating_sub(size));
                (block, Layout::from_size_align(new_size, alignment).unwrap(), index as u8)
            });
            for (block, layout, byte) in Vec::from_iter(blocks) {
                // SAFETY: as above.
                unsafe {
                    assert!((0..layout.size()).all(|offset| block.add(offset).read() == byte));
                    allocator.dealloc(block, layout);
                }
            }
        };
        resize_blocks();
        assert_eq!(count_blocks(), 0);
        enable_block_cache();
        for _ in 0..2 {
            resize_blocks();
            assert_eq!(count_blocks(), 3 * MAX_BLOCKS_PER_CLASS);
        }
    }
}
