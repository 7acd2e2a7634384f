//! Limits of a node that its databases share, in such a way that no few databases can use one up.
//!
//! A [`Pool`] is one resource of a node, an [`Account`] is one database's use of it, and a [`Charge`]
//! is the part that one buffer or transaction holds. See `journal/shared-limits.md`.

mod file_charge;
mod measurement;
mod pool;
mod working_memory;

pub use file_charge::FileCharge;
pub use measurement::{
    charge_measured_allocations, count_allocations, measure_allocations, record_allocation,
    suspend_measurement, take_allocations,
};
pub use pool::{Account, Charge, Pool, Refusal};
pub use working_memory::{
    STEP_BYTES, WorkingMemory, charge_running_database, find_account, get_available_bytes,
    set_account_source,
};
