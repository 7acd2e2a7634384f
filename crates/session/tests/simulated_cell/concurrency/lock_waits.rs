//! Checks that no statement has passed a row lock of another transaction.

use super::checker::{Explanation, Violation};
use super::history::{Answer, History, Statement, Transaction};
use super::model::{Key, Row, Work, have_same_key};
use super::operation::{Operation, Table};

/// `explanations` begins with the committed transactions. Each has the index of its transaction.
pub fn check_lock_waits(
    history: &History,
    explanations: &[(usize, Explanation)],
) -> Result<(), Violation> {
    for (holder_index, holder) in &explanations[..history.commit_order.len()] {
        let transaction = &history.transactions[*holder_index];
        let holder =
            Holder { history, index: *holder_index, transaction, work: &holder.model.work };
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

/// Returns whether the transaction at `index` may have lost its shared lock on `key` before `end_time`.
///
/// Only another incrementer of that row revokes the lock, by a later statement. The holder also
/// releases it while it waits for a row that it has incremented earlier.
pub fn may_lose_shared_lock(history: &History, index: usize, key: Key, end_time: u64) -> bool {
    let own = &history.transactions[index];
    let increments = Vec::from_iter(list_increments(own));
    let Some(last_index) = increments.iter().rposition(|(other_key, _)| *other_key == key) else {
        return false;
    };
    let mut others = history.transactions.iter().filter(|other| !std::ptr::eq(*other, own));
    others.any(|other| {
        increments[..=last_index].iter().any(|(own_key, own_increment)| {
            own_increment.time.start < other.end_time.end
                && list_increments(other).any(|(other_key, other_increment)| {
                    other_key == *own_key && other_increment.time.start < end_time
                })
        })
    })
}

/// Returns whether the row `key` may have been deleted between the loss of the shared lock and
/// `end_time`. That gives 40001 at both levels; see docs/transactions.md.
pub fn may_lose_incremented_row(history: &History, index: usize, key: Key, end_time: u64) -> bool {
    let own = &history.transactions[index];
    let Some((_, increment)) = list_increments(own).find(|(own_key, _)| *own_key == key) else {
        return false;
    };
    let is_deletion = |Statement { operation, answer, time }: &Statement| {
        matches!(*operation, Operation::DeleteAccount { id } if id == key.1)
            && *answer == Answer::from_count(1)
            && increment.time.start < time.end
            && may_lose_shared_lock(history, index, key, time.end)
    };
    history.transactions.iter().any(|other| {
        !std::ptr::eq(other, own)
            && other.is_committed()
            && other.end_time.start < end_time
            && other.statements.iter().any(is_deletion)
    })
}

/// Returns the row that `operation` locks in the shared mode of increments.
fn find_incremented_key(operation: &Operation) -> Option<Key> {
    match *operation {
        Operation::AddBalance { id, amount: 1.. } | Operation::InsertEntry { account: id, .. } => {
            Some((Table::Accounts, id))
        }
        _ => None,
    }
}

fn list_increments(transaction: &Transaction) -> impl Iterator<Item = (Key, &Statement)> {
    let statements = transaction.statements.iter();
    statements
        .filter_map(|statement| Some((find_incremented_key(&statement.operation)?, statement)))
}

/// A committed transaction.
struct Holder<'a> {
    history: &'a History,
    index: usize,
    transaction: &'a Transaction,
    work: &'a Work,
}

impl Holder<'_> {
    /// Returns whether `statement` began and ended while the holder locked `key`.
    fn is_held_during(&self, key: &Key, statement: &Statement) -> bool {
        let Some(&(_, first_index)) = self.work.locks.get(key) else { return false };
        let first_operation = &self.transaction.statements[first_index].operation;
        let was_shared = find_incremented_key(first_operation) == Some(*key);
        let end_time = statement.time.end;
        let index =
            match was_shared && may_lose_shared_lock(self.history, self.index, *key, end_time) {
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
