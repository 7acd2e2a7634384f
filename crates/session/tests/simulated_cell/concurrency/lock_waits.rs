//! Checks that no statement has passed a row lock of another transaction.

use super::checker::{Explanation, Violation};
use super::history::{History, Statement, Transaction};
use super::model::{Key, Row, Work, have_same_key};
use super::operation::{Operation, Table};

/// `explanations` begins with the committed transactions. Each has the index of its transaction.
pub fn check_lock_waits(
    history: &History,
    explanations: &[(usize, Explanation)],
) -> Result<(), Violation> {
    for (holder_index, holder) in &explanations[..history.commit_order.len()] {
        let holding = &history.transactions[*holder_index];
        let may_be_revoked = list_concurrent_transactions(history, *holder_index)
            .any(|other| list_incremented_accounts(other).next().is_some());
        let holder = Holder { transaction: holding, work: &holder.model.work, may_be_revoked };
        for (index, explanation) in explanations.iter().filter(|(index, _)| index != holder_index) {
            if let Some(key) = holder.find_missing_wait(&history.transactions[*index], explanation)
            {
                let description = format!(
                    "it did not wait for the lock of transaction {holder_index} on {key:?}"
                );
                return Err((description, *index));
            }
        }
    }
    Ok(())
}

/// Returns whether another transaction may have revoked a shared lock of the one at `index`, and the
/// row has then been deleted. That gives 40001 at both levels; see docs/transactions.md.
pub fn may_lose_incremented_row(history: &History, index: usize) -> bool {
    list_incremented_accounts(&history.transactions[index]).any(|account| {
        let is_deletion = |statement: &Statement| {
            matches!(statement.operation, Operation::DeleteAccount { id } if id == account)
                && statement.answer.is_success()
        };
        let list_others = || list_concurrent_transactions(history, index);
        list_others().any(|other| list_incremented_accounts(other).next().is_some())
            && list_others()
                .any(|other| other.is_committed() && other.statements.iter().any(is_deletion))
    })
}

fn list_concurrent_transactions(
    history: &History,
    index: usize,
) -> impl Iterator<Item = &Transaction> {
    let begins_before_end = |left: &Transaction, right: &Transaction| {
        left.statements.first().is_some_and(|first| first.time.start < right.end_time.end)
    };
    let own = &history.transactions[index];
    history.transactions.iter().filter(move |other| {
        !std::ptr::eq(*other, own) && begins_before_end(other, own) && begins_before_end(own, other)
    })
}

fn list_incremented_accounts(transaction: &Transaction) -> impl Iterator<Item = i64> {
    transaction.statements.iter().filter_map(|statement| match statement.operation {
        Operation::AddBalance { id, amount: 1.. } | Operation::InsertEntry { account: id, .. } => {
            Some(id)
        }
        _ => None,
    })
}

/// A committed transaction.
struct Holder<'a> {
    transaction: &'a Transaction,
    work: &'a Work,
    /// Only a transaction with an increment can take a shared lock from it.
    may_be_revoked: bool,
}

impl Holder<'_> {
    /// Returns whether `statement` began and ended while the holder locked `key`.
    fn is_held_during(&self, key: &Key, statement: &Statement) -> bool {
        let Some(&(_, first_index)) = self.work.locks.get(key) else { return false };
        let was_shared = matches!(
            self.transaction.statements[first_index].operation,
            Operation::AddBalance { amount: 1.., .. } | Operation::InsertEntry { .. }
        ) && key.0 == Table::Accounts;
        let index = match was_shared && self.may_be_revoked {
            true => self.work.upgrades.get(key).copied(),
            false => Some(first_index),
        };
        index.is_some_and(|index| self.transaction.statements[index].time.end < statement.time.start)
            && statement.time.end < self.transaction.end_time.start
            // The model's one row of `postings` stands for many.
            && key.0 != Table::Postings
    }

    /// Returns a row for which a statement of `waiter` had to wait, and has not.
    fn find_missing_wait(&self, waiter: &Transaction, explanation: &Explanation) -> Option<Key> {
        let is_held_during =
            |key: &Key, index: usize| self.is_held_during(key, &waiter.statements[index]);
        let Work { locks, upgrades, .. } = &explanation.model.work;
        let mut requests = locks.iter().map(|(key, (_, index))| (key, index)).chain(upgrades);
        let shared_lock = requests.find(|(key, index)| is_held_during(key, **index));
        // The outcome of an insert depends on a transaction that is removing all the keys in its way.
        let premature_conflict = explanation.conflicts.iter().find(|(statement_index, keys)| {
            let Operation::InsertCard { id, account, is_default, code, .. } =
                waiter.statements[*statement_index].operation
            else {
                return false;
            };
            let is_in_the_way = |key: &Key, row: Row| {
                key.1 == id || have_same_key([account, is_default.into(), code], row)
            };
            let statements = self.transaction.statements.iter();
            statements.filter(|statement| writes_cards(&statement.operation)).count() == 1
                && keys.iter().all(|key| {
                    is_held_during(key, *statement_index)
                        && !self.work.writes[key].is_some_and(|row| is_in_the_way(key, row))
                })
        });
        shared_lock.map(|(key, _)| *key).or(premature_conflict.map(|(_, keys)| keys[0]))
    }
}

fn writes_cards(operation: &Operation) -> bool {
    use Operation::*;
    matches!(
        operation,
        InsertCard { .. }
            | RecodeCard { .. }
            | ClearDefaultCard { .. }
            | DeleteCard { .. }
            | DeleteAccount { .. }
    )
}
