//! The limits on the memory of one database's transactions and running statements.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_protocol::DatabaseId;
use celldb_quota::{Account, Pool, Refusal, STEP_BYTES, WorkingMemory};
use celldb_sql_types::{SqlResult, SqlState, sql_error};

use crate::Engine;

/// What the running statements of a database may hold when its transactions are at their limit.
const MIN_WORKING_BYTES: usize = 1 << 30;

pub(crate) fn create_memory_pool(capacity_bytes: usize) -> Pool {
    let message = "the compute node is nearly out of memory";
    Pool::new(capacity_bytes, Refusal { state: SqlState::OUT_OF_MEMORY, message, unit: "bytes" })
}

impl Engine {
    /// Returns the memory that all databases share for their transactions and running statements.
    pub fn get_memory_pool(&self) -> &Pool {
        &self.0.memory
    }

    /// Returns the size of the caches of the plans of functions and foreign keys.
    pub fn get_cached_plan_bytes(&self) -> usize {
        self.0.function_plans.get_byte_count()
    }
}

pub(crate) fn open_memory_account(
    pool: &Pool,
    database: DatabaseId,
    max_transaction_bytes: usize,
) -> Account {
    pool.open_owned_account(database.0, max_transaction_bytes.saturating_add(MIN_WORKING_BYTES))
}

/// The memory that all transactions of one database hold together.
pub(crate) struct MemoryBudget {
    max_bytes: usize,
    used_bytes: Cell<usize>,
    node_memory: RefCell<WorkingMemory>,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize, account: &Account) -> Rc<Self> {
        let node_memory = RefCell::new(WorkingMemory::new(account));
        Rc::new(Self { max_bytes, used_bytes: Cell::new(0), node_memory })
    }

    /// Also updates the charge to the node's memory.
    fn check_limits(&self) -> SqlResult<()> {
        let Self { max_bytes, used_bytes, node_memory } = self;
        node_memory.borrow_mut().resize(used_bytes.get())?;
        if used_bytes.get() > *max_bytes {
            return Err(sql_error!(
                OUT_OF_MEMORY,
                "the open transactions of the database hold more than {max_bytes} bytes of memory"
            )
            .with_hint("Run fewer large transactions at the same time."));
        }
        Ok(())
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
    #[inline]
    pub fn resize(&self, byte_count: usize) -> SqlResult<()> {
        let (budget, old_total) = (&*self.budget, self.budget.used_bytes.get());
        let new_total = old_total - self.byte_count.replace(byte_count) + byte_count;
        budget.used_bytes.set(new_total);
        if new_total / STEP_BYTES == old_total / STEP_BYTES && new_total <= budget.max_bytes {
            return Ok(());
        }
        budget
            .check_limits()
            .or_else(|error| if new_total > old_total { Err(error) } else { Ok(()) })
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.resize(0).expect("shrinking a charge succeeds");
    }
}
