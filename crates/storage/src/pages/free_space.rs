//! Keeps flushes from using up the reserve of the file system, which the log and merges need.
//!
//! Only a flush makes the stored pages grow, whether its changes come from commits, a copy or
//! repairs. A merge frees at least as much as it writes.

use super::group::SharedGroup;

/// The state of the file system that holds the page files.
#[derive(Clone, Copy, Debug)]
pub struct PageSpace {
    /// Includes the reserve.
    pub free_bytes: u64,
    pub reserve_bytes: u64,
}

impl PageSpace {
    pub const UNLIMITED: PageSpace = PageSpace { free_bytes: u64::MAX, reserve_bytes: 0 };

    pub fn is_below_reserve(self) -> bool {
        self.free_bytes < self.reserve_bytes
    }

    /// A flush of one table may go deeper into the reserve, so that a load in one group leaves space
    /// for the checkpoints of the others.
    fn get_min_free_bytes(self, table_count: usize) -> u64 {
        self.reserve_bytes / if table_count > 1 { 2 } else { 4 }
    }
}

/// Waits until `count_bytes()` are free for one of the `table_count` tables of a flush, and takes them.
pub async fn reserve_flush_space(
    group: &SharedGroup,
    table_count: usize,
    mut count_bytes: impl FnMut() -> u64,
) {
    let context = group.borrow().context.clone();
    loop {
        let (space, byte_count) = (context.space.get(), count_bytes());
        if byte_count == 0 || space.free_bytes >= space.get_min_free_bytes(table_count) + byte_count
        {
            let free_bytes = space.free_bytes - byte_count;
            return context.space.set(PageSpace { free_bytes, ..space });
        }
        group.borrow_mut().waiting_table_count += 1;
        context.wait_for_tick().await;
        group.borrow_mut().waiting_table_count -= 1;
    }
}
