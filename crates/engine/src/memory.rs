//! The limit on the memory that all transactions of one database hold together.

use std::cell::Cell;
use std::rc::Rc;

use celldb_sql_types::{SqlResult, sql_error};

pub(crate) struct MemoryBudget {
    max_bytes: usize,
    used_bytes: Cell<usize>,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize) -> Rc<Self> {
        Rc::new(Self { max_bytes, used_bytes: Cell::new(0) })
    }
}

/// One buffer's part of a budget, which is released when this is dropped.
pub(crate) struct MemoryCharge {
    budget: Rc<MemoryBudget>,
    byte_count: Cell<usize>,
}

impl MemoryCharge {
    pub fn new(budget: &Rc<MemoryBudget>) -> Self {
        Self { budget: Rc::clone(budget), byte_count: Cell::new(0) }
    }

    /// Sets the size of the buffer. Fails with 53200 if it has grown and the budget is exceeded.
    pub fn resize(&self, byte_count: usize) -> SqlResult<()> {
        let MemoryBudget { max_bytes, used_bytes } = &*self.budget;
        let previous_count = self.byte_count.replace(byte_count);
        used_bytes.update(|used| used - previous_count + byte_count);
        if byte_count > previous_count && used_bytes.get() > *max_bytes {
            return Err(sql_error!(
                OUT_OF_MEMORY,
                "the open transactions of the database hold more than {max_bytes} bytes of memory"
            )
            .with_hint("Run fewer large transactions at the same time."));
        }
        Ok(())
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.budget.used_bytes.update(|used| used - self.byte_count.get());
    }
}
