//! Marks the code that may change what transactions share: locks, the history and the storage.
//!
//! A panic there may leave that state inconsistent, so the process must not continue after it.

use std::cell::Cell;

thread_local! {
    static IS_ACTIVE: Cell<bool> = const { Cell::new(false) };
}

/// Dropping it restores the previous mark of the thread.
#[must_use]
pub struct SharedAccess {
    was_active: bool,
}

impl SharedAccess {
    #[inline]
    pub fn begin() -> Self {
        Self { was_active: IS_ACTIVE.replace(true) }
    }

    /// Precedes a wait, or a call back into a statement, at a point where the state is consistent.
    #[inline]
    pub fn suspend() -> Self {
        Self { was_active: IS_ACTIVE.replace(false) }
    }

    pub fn is_active() -> bool {
        IS_ACTIVE.get()
    }
}

impl Drop for SharedAccess {
    #[inline]
    fn drop(&mut self) {
        IS_ACTIVE.set(self.was_active);
    }
}
