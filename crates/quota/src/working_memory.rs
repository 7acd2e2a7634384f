//! Charges for code that has no handle on its database, such as a row buffer.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use celldb_sql_types::SqlResult;

use crate::{Account, Charge};

/// Memory is charged in whole steps of this size, so that a growing buffer rarely updates its account.
pub const STEP_BYTES: usize = 64 << 10;
/// The step of a buffer below [`STEP_BYTES`].
const SMALL_STEP_BYTES: usize = 8 << 10;
/// Such buffers may exceed the limit of their database until they have this total, so that small
/// statements still run there.
const MAX_SMALL_BUFFER_BYTES: usize = 32 << 20;

static ACCOUNT_SOURCE: OnceLock<fn() -> Option<Account>> = OnceLock::new();

/// Sets the function that finds the account of the running statement, unless the process has one.
pub fn set_account_source(find_account: fn() -> Option<Account>) {
    ACCOUNT_SOURCE.get_or_init(|| find_account);
}

/// Returns the memory account of the database whose statement is running.
pub fn find_account() -> Option<Account> {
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
///
/// A session has few buffers with a given account, so each has one free step. It can have any number of
/// the others, so those are charged from [`SMALL_STEP_BYTES`] on.
#[derive(Default)]
pub struct WorkingMemory {
    charge: Option<Charge>,
    has_free_step: bool,
}

impl WorkingMemory {
    pub fn new(account: &Account) -> Self {
        Self { charge: Some(account.create_charge()), has_free_step: true }
    }

    #[inline]
    pub fn resize(&mut self, byte_count: usize) -> SqlResult<()> {
        let amount = self.round_down(byte_count);
        match &self.charge {
            Some(charge) if charge.get_amount() == amount => Ok(()),
            None if amount == 0 => Ok(()),
            _ => self.set_amount(amount),
        }
    }

    #[inline]
    pub fn shrink_to(&mut self, byte_count: usize) {
        let amount = self.round_down(byte_count);
        if self.charge.as_ref().is_some_and(|charge| charge.get_amount() > amount) {
            self.set_amount(amount).expect("shrinking a charge succeeds");
        }
    }

    fn set_amount(&mut self, amount: usize) -> SqlResult<()> {
        if self.charge.is_none() {
            self.charge = find_account().map(|account| account.create_charge());
        }
        let Some(charge) = &mut self.charge else { return Ok(()) };
        let [old_bytes, new_bytes] = [charge.get_amount(), amount]
            .map(|amount| if amount < STEP_BYTES { amount } else { 0 });
        let total_bytes = charge.get_account().get_small_buffer_bytes().load(Relaxed);
        match amount < STEP_BYTES && total_bytes < MAX_SMALL_BUFFER_BYTES {
            true => charge.force_resize(amount),
            false => charge.resize(amount)?,
        }
        let change = new_bytes.wrapping_sub(old_bytes);
        charge.get_account().get_small_buffer_bytes().fetch_add(change, Relaxed);
        Ok(())
    }

    #[inline]
    fn round_down(&self, byte_count: usize) -> usize {
        match self.has_free_step || byte_count >= STEP_BYTES {
            true => byte_count / STEP_BYTES * STEP_BYTES,
            false => byte_count / SMALL_STEP_BYTES * SMALL_STEP_BYTES,
        }
    }
}

impl Drop for WorkingMemory {
    #[inline]
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl Clone for WorkingMemory {
    /// The copy is charged when it is first resized.
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::SqlState;

    use super::*;
    use crate::{Pool, Refusal};

    #[test]
    fn small_buffers_exceed_the_limit_by_a_bounded_total() {
        let pool = Pool::new(0, Refusal { state: SqlState::OUT_OF_MEMORY, message: "", unit: "" });
        let account = pool.open_account();
        let create_buffer = |byte_count| {
            let mut memory =
                WorkingMemory { charge: Some(account.create_charge()), has_free_step: false };
            memory.resize(byte_count).ok().map(|()| memory)
        };
        assert!(create_buffer(STEP_BYTES).is_none());
        for _ in 0..2 {
            let _buffers = Vec::from_iter(std::iter::from_fn(|| create_buffer(STEP_BYTES / 2)));
            assert_eq!(pool.get_used_amount(), MAX_SMALL_BUFFER_BYTES);
        }
        assert_eq!(pool.get_used_amount(), 0);
    }
}
