//! What the client knows about one database, and the answers that this knowledge permits.
//!
//! A payment is *sent* from its first attempt, and *confirmed* once it was acknowledged or any
//! look-up returned it. A linearizable read reflects every payment that was confirmed before the
//! read started, and none that was unsent when it ended. With no payment in flight, exactly one
//! answer is valid.

use std::collections::VecDeque;

use super::dataset::{Cents, Dataset, Payment, PaymentKey, compute_balance, compute_turnover};
use super::sql::LEDGER_PAGE_SIZE;

/// A logical time. All clients of a database lock one model, so ticks follow real time.
pub type Tick = u64;

const NEVER: Tick = Tick::MAX;

/// The description of a wrong answer.
pub type Violation = String;

#[derive(Clone, Copy)]
struct PaymentTimes {
    sent: Tick,
    confirmed: Tick,
}

#[derive(Clone, Default)]
struct Account {
    /// The sum of the sent payments: an upper bound for the turnover.
    sent_turnover: i64,
    confirmed_turnover: i64,
    /// The highest turnover that a balance read has shown.
    observed_turnover: i64,
    confirmed_count: usize,
    /// Indexes of the most recently confirmed payments, at most `LEDGER_PAGE_SIZE`.
    recent_payments: VecDeque<u32>,
}

/// The lower bounds of an account at the start of a read.
#[derive(Clone, Copy)]
pub struct AccountRead {
    pub account: u32,
    start: Tick,
    min_turnover: i64,
    min_row_count: usize,
}

pub struct LedgerRow {
    pub id: i64,
    pub key: PaymentKey,
    pub amount: Cents,
}

#[derive(Clone)]
pub struct TenantModel {
    pub dataset: Dataset,
    clock: Tick,
    /// The payments after the history, in index order.
    payments: Vec<PaymentTimes>,
    accounts: Vec<Account>,
}

impl TenantModel {
    /// Creates the model of a database that holds the history of `dataset`.
    pub fn new(dataset: Dataset) -> Self {
        let accounts = vec![Account::default(); dataset.account_count as usize];
        let clock = 2 * Tick::from(dataset.history_count);
        let mut model = Self { dataset, clock, payments: Vec::new(), accounts };
        for index in 0..dataset.history_count {
            let payment = dataset.get_payment(index);
            model.count_sent(&payment);
            model.count_confirmed(&payment);
        }
        model
    }

    /// Returns the number of payments in the history or sent since.
    pub fn get_payment_count(&self) -> u32 {
        self.dataset.history_count + self.payments.len() as u32
    }

    pub fn get_confirmed_balance(&self, account: u32) -> Cents {
        compute_balance(account, self.accounts[account as usize].confirmed_turnover)
    }

    pub fn is_confirmed(&self, index: u32) -> bool {
        self.get_times(index).confirmed != NEVER
    }

    /// Returns the next payment, and records it as sent.
    pub fn start_payment(&mut self) -> Payment {
        let payment = self.dataset.get_payment(self.get_payment_count());
        let sent = self.advance_clock();
        self.payments.push(PaymentTimes { sent, confirmed: NEVER });
        if !payment.must_be_declined() {
            self.count_sent(&payment);
        }
        payment
    }

    /// Adds the payments that earlier runs have committed, as if all had been concurrent.
    pub fn adopt_payments(&mut self, payments: &[Payment]) {
        let sent = self.advance_clock();
        let confirmed = self.advance_clock();
        for payment in payments {
            let position = (payment.index - self.dataset.history_count) as usize;
            self.payments.resize(position, PaymentTimes { sent, confirmed: NEVER });
            self.payments.push(PaymentTimes { sent, confirmed });
            self.count_sent(payment);
            self.count_confirmed(payment);
        }
    }

    /// Records that the payment with `key` is committed, and returns it.
    pub fn confirm_payment(&mut self, key: PaymentKey) -> Result<Payment, Violation> {
        let payment = self.dataset.find_payment(key);
        let payment = payment
            .filter(|payment| payment.index < self.get_payment_count())
            .ok_or_else(|| format!("payment {key} exists but was never sent"))?;
        if payment.must_be_declined() {
            return Err(format!("payment {key} committed although the balance did not suffice"));
        }
        if !self.is_confirmed(payment.index) {
            let position = (payment.index - self.dataset.history_count) as usize;
            self.payments[position].confirmed = self.advance_clock();
            self.count_confirmed(&payment);
        }
        Ok(payment)
    }

    /// Checks a row of the payments table, and records the payment as committed.
    pub fn check_payment_row(
        &mut self,
        key: PaymentKey,
        columns: (u32, u32, Cents),
    ) -> Result<Payment, Violation> {
        let payment = self.confirm_payment(key)?;
        let expected = (payment.payer, payment.merchant, payment.amount);
        if columns != expected {
            return Err(format!("payment {key} has columns {columns:?}, expected {expected:?}"));
        }
        Ok(payment)
    }

    /// Checks a row of the ledger, and records its payment as committed.
    pub fn check_ledger_row(
        &mut self,
        account: u32,
        key: PaymentKey,
        amount: Cents,
    ) -> Result<Payment, Violation> {
        let payment = self.confirm_payment(key)?;
        if !payment.get_ledger_entries().contains(&(account, amount)) {
            return Err(format!("payment {key} has no entry of {amount} for account {account}"));
        }
        Ok(payment)
    }

    pub fn start_read(&mut self, account: u32) -> AccountRead {
        let start = self.advance_clock();
        let state = &self.accounts[account as usize];
        AccountRead {
            account,
            start,
            min_turnover: state.confirmed_turnover.max(state.observed_turnover),
            min_row_count: state.confirmed_count.min(LEDGER_PAGE_SIZE),
        }
    }

    pub fn check_balance(&mut self, read: AccountRead, balance: Cents) -> Result<(), Violation> {
        let AccountRead { account, min_turnover, .. } = read;
        let state = &mut self.accounts[account as usize];
        let turnover = compute_turnover(account, balance);
        if !(min_turnover..=state.sent_turnover).contains(&turnover) {
            let oldest = compute_balance(account, min_turnover);
            let newest = compute_balance(account, state.sent_turnover);
            return Err(format!(
                "account {account} has balance {balance}, expected from {oldest} to {newest}"
            ));
        }
        state.observed_turnover = state.observed_turnover.max(turnover);
        Ok(())
    }

    /// Checks the last rows of an account's ledger, newest first.
    pub fn check_ledger(&mut self, read: AccountRead, rows: &[LedgerRow]) -> Result<(), Violation> {
        let AccountRead { account, start, min_row_count, .. } = read;
        if !(min_row_count..=LEDGER_PAGE_SIZE).contains(&rows.len()) {
            let row_count = rows.len();
            return Err(format!(
                "ledger of account {account} has {row_count} rows, \
                 expected from {min_row_count} to {LEDGER_PAGE_SIZE}"
            ));
        }
        if !rows.is_sorted_by(|newer, older| newer.id > older.id) {
            return Err(format!("ledger of account {account} is not in descending id order"));
        }
        let mut indexes = Vec::with_capacity(rows.len());
        let mut earliest_confirmation = NEVER;
        for LedgerRow { key, amount, .. } in rows {
            let index = self.check_ledger_row(account, *key, *amount)?.index;
            let times = self.get_times(index);
            if indexes.contains(&index) || times.sent > earliest_confirmation {
                return Err(format!("ledger of account {account} repeats or misorders {key}"));
            }
            earliest_confirmation = earliest_confirmation.min(times.confirmed);
            indexes.push(index);
        }
        // A confirmed payment may be absent only from a full page whose rows can all be newer.
        let is_missing = |index: &&u32| {
            let times = self.get_times(**index);
            let may_be_older = rows.len() == LEDGER_PAGE_SIZE && times.sent < earliest_confirmation;
            times.confirmed < start && !may_be_older && !indexes.contains(index)
        };
        match self.accounts[account as usize].recent_payments.iter().find(is_missing) {
            Some(&index) => {
                let key = self.dataset.get_payment(index).key;
                Err(format!("ledger of account {account} lacks confirmed payment {key}"))
            }
            None => Ok(()),
        }
    }

    fn advance_clock(&mut self) -> Tick {
        self.clock += 1;
        self.clock
    }

    fn get_times(&self, index: u32) -> PaymentTimes {
        match index.checked_sub(self.dataset.history_count) {
            Some(position) => self.payments[position as usize],
            None => {
                PaymentTimes { sent: 2 * Tick::from(index), confirmed: 2 * Tick::from(index) + 1 }
            }
        }
    }

    fn count_sent(&mut self, payment: &Payment) {
        for account in [payment.payer, payment.merchant] {
            self.accounts[account as usize].sent_turnover += payment.amount.0;
        }
    }

    fn count_confirmed(&mut self, payment: &Payment) {
        for account in [payment.payer, payment.merchant] {
            let state = &mut self.accounts[account as usize];
            state.confirmed_turnover += payment.amount.0;
            state.confirmed_count += 1;
            if state.recent_payments.len() == LEDGER_PAGE_SIZE {
                state.recent_payments.pop_front();
            }
            state.recent_payments.push_back(payment.index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::dataset::tests::DATASET;
    use super::*;

    const MERCHANT: u32 = 0;

    fn create_model() -> TenantModel {
        TenantModel::new(Dataset { has_single_merchant: true, ..DATASET })
    }

    fn build_rows(model: &TenantModel, indexes: impl Iterator<Item = u32>) -> Vec<LedgerRow> {
        let build_row = |(position, index): (i64, u32)| {
            let Payment { key, amount, .. } = model.dataset.get_payment(index);
            LedgerRow { id: -position, key, amount }
        };
        (0..).zip(indexes).map(build_row).collect()
    }

    fn check_ledger(
        model: &mut TenantModel,
        indexes: impl Iterator<Item = u32>,
    ) -> Result<(), Violation> {
        let (read, rows) = (model.start_read(MERCHANT), build_rows(model, indexes));
        model.check_ledger(read, &rows)
    }

    fn check_balance(model: &mut TenantModel, balance: Cents) -> Result<(), Violation> {
        let read = model.start_read(MERCHANT);
        model.check_balance(read, balance)
    }

    #[test]
    fn rejects_balance_without_acknowledged_payment() {
        let mut model = create_model();
        let old = model.get_confirmed_balance(MERCHANT);
        let payment = model.start_payment();
        let concurrent_read = model.start_read(MERCHANT);
        model.confirm_payment(payment.key).unwrap();
        let new = Cents(old.0 + payment.amount.0);
        assert_eq!(model.check_balance(concurrent_read, old), Ok(()));
        let expected = format!("account 0 has balance {old}, expected from {new} to {new}");
        assert_eq!(check_balance(&mut model, old), Err(expected));
    }

    #[test]
    fn rejects_balance_that_moves_backwards_or_beyond_sent_payments() {
        let mut model = create_model();
        let old = model.get_confirmed_balance(MERCHANT);
        let new = Cents(old.0 + model.start_payment().amount.0);
        assert_eq!(check_balance(&mut model, new), Ok(()));
        for balance in [old, Cents(new.0 + 1)] {
            let expected = format!("account 0 has balance {balance}, expected from {new} to {new}");
            assert_eq!(check_balance(&mut model, balance), Err(expected));
        }
    }

    #[test]
    fn accepts_ledger_without_pending_payment_until_it_was_seen() {
        let mut model = create_model();
        let key = model.start_payment().key;
        assert_eq!(check_ledger(&mut model, (80..100).rev()), Ok(()));
        assert_eq!(check_ledger(&mut model, (81..101).rev()), Ok(()));
        let expected = format!("ledger of account 0 lacks confirmed payment {key}");
        assert_eq!(check_ledger(&mut model, (80..100).rev()), Err(expected));
    }

    #[test]
    fn rejects_short_misordered_and_invented_ledgers() {
        let mut model = create_model();
        let [second_key, unsent_key] = [81, 100].map(|index| model.dataset.get_payment(index).key);
        assert_eq!(
            check_ledger(&mut model, (81..100).rev()),
            Err("ledger of account 0 has 19 rows, expected from 20 to 20".into())
        );
        assert_eq!(
            check_ledger(&mut model, 80..100),
            Err(format!("ledger of account 0 repeats or misorders {second_key}"))
        );
        assert_eq!(
            check_ledger(&mut model, (81..101).rev()),
            Err(format!("payment {unsent_key} exists but was never sent"))
        );
    }

    #[test]
    fn rejects_commit_of_payment_above_balance() {
        let mut model = create_model();
        let payments = std::iter::repeat_with(|| model.start_payment());
        let key = { payments }.find(Payment::must_be_declined).unwrap().key;
        let expected = format!("payment {key} committed although the balance did not suffice");
        assert_eq!(model.confirm_payment(key).unwrap_err(), expected);
    }
}
