//! Charges for code that has no handle on its database, such as a row buffer.

use std::sync::OnceLock;

use celldb_sql_types::SqlResult;

use crate::{Account, Charge};

/// Memory is charged in whole steps of this size, so that a small statement touches no account.
pub const STEP_BYTES: usize = 64 << 10;

static ACCOUNT_SOURCE: OnceLock<fn() -> Option<Account>> = OnceLock::new();

/// Sets the function that finds the account of the running statement, unless the process has one.
pub fn set_account_source(find_account: fn() -> Option<Account>) {
    ACCOUNT_SOURCE.get_or_init(|| find_account);
}

fn find_account() -> Option<Account> {
    ACCOUNT_SOURCE.get().and_then(|find_account| find_account())
}

/// Returns the memory that the database of the running statement could still charge.
pub fn get_available_bytes() -> usize {
    find_account().map_or(usize::MAX, |account| account.get_available_amount())
}

/// Charges exactly `byte_count` bytes to the database of the running statement, if there is one.
pub fn charge_running_database(byte_count: usize) -> SqlResult<Option<Charge>> {
    find_account().map(|account| account.charge(byte_count)).transpose()
}

/// The memory of one buffer, which is charged to the database whose statement makes it grow.
#[derive(Default)]
pub struct WorkingMemory(Option<Charge>);

impl WorkingMemory {
    pub fn new(account: &Account) -> Self {
        Self(Some(account.create_charge()))
    }

    #[inline]
    pub fn resize(&mut self, byte_count: usize) -> SqlResult<()> {
        if self.0.is_none() && byte_count >= STEP_BYTES {
            self.0 = find_account().map(|account| account.create_charge());
        }
        self.0.as_mut().map_or(Ok(()), |charge| charge.resize(round_down(byte_count)))
    }

    #[inline]
    pub fn shrink_to(&mut self, byte_count: usize) {
        if let Some(charge) = &mut self.0 {
            charge.shrink_to(round_down(byte_count));
        }
    }
}

fn round_down(byte_count: usize) -> usize {
    byte_count / STEP_BYTES * STEP_BYTES
}

impl Clone for WorkingMemory {
    /// The copy is charged when it is first resized.
    fn clone(&self) -> Self {
        Self::default()
    }
}
