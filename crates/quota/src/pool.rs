//! The rule by which databases share a resource.
//!
//! A database may hold half of what the others leave. The last eighth of a pool is only for
//! databases that hold little.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use celldb_sql_types::{SqlError, SqlResult, SqlState};

/// This part of a pool is its reserve.
const RESERVE_DIVISOR: usize = 8;
/// A database that holds at most this part of a pool may use the reserve.
const MINIMUM_DIVISOR: usize = 512;
const NO_OWNER_ID: u64 = u64::MAX;

/// The error for a database that has reached its limit.
#[derive(Clone, Copy, Debug)]
pub struct Refusal {
    pub state: SqlState,
    pub message: &'static str,
    /// What the pool counts.
    pub unit: &'static str,
}

#[derive(Clone)]
pub struct Pool(Arc<PoolState>);

struct PoolState {
    capacity: usize,
    used_amount: AtomicUsize,
    refusal: Refusal,
    /// See [`Pool::set_blocked_owner`].
    blocked_owner_id: AtomicU64,
}

#[derive(Clone)]
pub struct Account(Arc<AccountState>);

struct AccountState {
    pool: Pool,
    owner_id: u64,
    max_amount: usize,
    used_amount: AtomicUsize,
    /// The total of its [`FileCharge`](crate::FileCharge)s, which the pool does not count.
    file_bytes: AtomicU64,
    /// The part of `used_amount` that small [`WorkingMemory`](crate::WorkingMemory) buffers hold.
    small_buffer_bytes: AtomicUsize,
}

/// A part of an account, which is released when this is dropped, on any thread.
pub struct Charge {
    account: Account,
    amount: usize,
}

impl Pool {
    pub fn new(capacity: usize, refusal: Refusal) -> Self {
        let (used_amount, blocked_owner_id) = (AtomicUsize::new(0), AtomicU64::new(NO_OWNER_ID));
        Self(Arc::new(PoolState { capacity, used_amount, refusal, blocked_owner_id }))
    }

    pub fn get_used_amount(&self) -> usize {
        self.0.used_amount.load(Relaxed)
    }

    pub fn open_account(&self) -> Account {
        self.open_limited_account(usize::MAX)
    }

    pub fn open_limited_account(&self, max_amount: usize) -> Account {
        self.open_owned_account(NO_OWNER_ID, max_amount)
    }

    /// Until the next call, no account of `owner_id` grows. Any thread may call it.
    pub fn set_blocked_owner(&self, owner_id: Option<u64>) {
        self.0.blocked_owner_id.store(owner_id.unwrap_or(NO_OWNER_ID), Relaxed);
    }

    pub fn open_owned_account(&self, owner_id: u64, max_amount: usize) -> Account {
        Account(Arc::new(AccountState {
            pool: self.clone(),
            owner_id,
            max_amount,
            used_amount: AtomicUsize::new(0),
            file_bytes: AtomicU64::new(0),
            small_buffer_bytes: AtomicUsize::new(0),
        }))
    }
}

impl Account {
    pub fn create_charge(&self) -> Charge {
        Charge { account: self.clone(), amount: 0 }
    }

    pub fn charge(&self, amount: usize) -> SqlResult<Charge> {
        let mut charge = self.create_charge();
        charge.resize(amount).map(|()| charge)
    }

    /// Returns the amount by which the account could grow at present.
    pub fn get_available_amount(&self) -> usize {
        let (used_amount, limit) = self.get_usage_and_limit();
        limit.saturating_sub(used_amount)
    }

    pub(crate) fn get_small_buffer_bytes(&self) -> &AtomicUsize {
        &self.0.small_buffer_bytes
    }

    pub(crate) fn get_file_bytes(&self) -> &AtomicU64 {
        &self.0.file_bytes
    }

    #[inline]
    fn get_usage_and_limit(&self) -> (usize, usize) {
        let (pool, used_amount) = (&self.0.pool.0, self.0.used_amount.load(Relaxed));
        if self.0.owner_id != NO_OWNER_ID && self.0.owner_id == pool.blocked_owner_id.load(Relaxed)
        {
            return (used_amount, used_amount);
        }
        let other_amount = pool.used_amount.load(Relaxed).saturating_sub(used_amount);
        (used_amount, compute_share(pool.capacity, other_amount).min(self.0.max_amount))
    }

    /// Threads that check at the same time may each exceed the limit by their own `growth`.
    #[inline]
    fn check_growth(&self, growth: usize) -> SqlResult<()> {
        let (used_amount, limit) = self.get_usage_and_limit();
        if used_amount + growth <= limit {
            Ok(())
        } else {
            Err(self.0.pool.0.refusal.create_error(used_amount, limit))
        }
    }
}

impl Refusal {
    #[cold]
    fn create_error(&self, used_amount: usize, limit: usize) -> SqlError {
        let Self { state, message, unit } = *self;
        SqlError::new(state, message).with_detail(format!(
            "The database holds {used_amount} {unit}, and may hold {limit} at present."
        ))
    }
}

#[inline]
fn compute_share(capacity: usize, other_amount: usize) -> usize {
    let available = capacity.saturating_sub(other_amount);
    let unreserved = available.saturating_sub(capacity / RESERVE_DIVISOR);
    let minimum = capacity.div_ceil(MINIMUM_DIVISOR).min(available);
    available.div_ceil(2).min(unreserved).max(minimum)
}

impl Charge {
    #[inline]
    pub(crate) fn get_amount(&self) -> usize {
        self.amount
    }

    pub(crate) fn get_account(&self) -> &Account {
        &self.account
    }

    /// Fails, and changes nothing, if growing to `amount` would exceed the database's limit.
    #[inline]
    pub fn resize(&mut self, amount: usize) -> SqlResult<()> {
        if amount > self.amount {
            self.account.check_growth(amount - self.amount)?;
        }
        self.force_resize(amount);
        Ok(())
    }

    /// Like [`resize`](Self::resize), for memory that already exists. It may exceed the limit.
    #[inline]
    pub fn force_resize(&mut self, amount: usize) {
        if amount > self.amount {
            let growth = amount - self.amount;
            self.list_counters().iter().for_each(|counter| _ = counter.fetch_add(growth, Relaxed));
            self.amount = amount;
        }
        self.shrink_to(amount);
    }

    /// Releases what the charge holds beyond `amount`.
    #[inline]
    pub fn shrink_to(&mut self, amount: usize) {
        if amount < self.amount {
            let excess = self.amount - amount;
            self.list_counters().iter().for_each(|counter| _ = counter.fetch_sub(excess, Relaxed));
            self.amount = amount;
        }
    }

    fn list_counters(&self) -> [&AtomicUsize; 2] {
        [&self.account.0.used_amount, &self.account.0.pool.0.used_amount]
    }
}

impl std::fmt::Debug for Charge {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Charge").field(&self.amount).finish()
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REFUSAL: Refusal = Refusal { state: SqlState::OUT_OF_MEMORY, message: "", unit: "" };

    fn charge_until_refused(account: &Account) -> Vec<Charge> {
        std::iter::from_fn(|| account.charge(1).ok()).collect()
    }

    #[test]
    fn greedy_databases_leave_a_reserve_and_stay_within_the_capacity() {
        let pool = Pool::new(8192, REFUSAL);
        let charges: Vec<_> = (0..70).map(|_| charge_until_refused(&pool.open_account())).collect();
        let expected = [&[4096, 2048, 1024][..], &[16; 64], &[0; 3]].concat();
        assert_eq!(charges.iter().map(Vec::len).collect::<Vec<_>>(), expected);
        drop(charges);
        assert_eq!(charge_until_refused(&pool.open_account()).len(), 4096);
    }

    #[test]
    fn only_the_blocked_owner_cannot_grow() {
        let pool = Pool::new(1000, REFUSAL);
        let accounts = [1, 2].map(|owner_id| pool.open_owned_account(owner_id, usize::MAX));
        pool.set_blocked_owner(Some(1));
        assert_eq!(accounts.each_ref().map(|account| account.charge(1).is_ok()), [false, true]);
        pool.set_blocked_owner(None);
        assert!(accounts[0].charge(1).is_ok());
    }

    #[test]
    fn refused_growth_changes_nothing_and_shrinking_always_succeeds() {
        let pool = Pool::new(1000, REFUSAL);
        let account = pool.open_limited_account(400);
        let mut charge = account.charge(400).unwrap();
        assert_eq!(charge.resize(401).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        let other_charges = charge_until_refused(&pool.open_account());
        assert_eq!(other_charges.len(), 300);
        assert_eq!(charge.resize(390), Ok(()));
        assert!(account.charge(1).is_err());
    }
}
