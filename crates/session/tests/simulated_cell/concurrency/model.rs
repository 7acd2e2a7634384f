//! What each statement does to a database that no other transaction changes. It shares no logic with
//! the engine: a constraint is checked by looking at every row.

use std::collections::{BTreeMap, BTreeSet};

use super::history::Answer;
use super::operation::Table::{self, *};
use super::operation::{MAX_ITEM_ID, Operation};

const MAX_CHARGE_SUM: i64 = 10;

pub type Key = (Table, i64);
/// The columns of [`Operation::Scan`] after the id. 0 stands for null.
pub type Row = [i64; 3];
pub type Database = BTreeMap<Key, Row>;

/// The part of a transaction that a savepoint restores.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Work {
    pub writes: BTreeMap<Key, Option<Row>>,
    /// The committed version of each locked row, and the index of the statement that locked it.
    pub locks: BTreeMap<Key, (Option<Row>, usize)>,
    /// The rows that only shared increments have locked, and that other increments may change too.
    pub incremented_keys: BTreeSet<Key>,
    /// The rows whose locks were shared first, with the statement that has made each exclusive.
    pub upgrades: BTreeMap<Key, usize>,
    /// The accounts for which `check_charges` is pending.
    unchecked_accounts: BTreeSet<i64>,
    are_constraints_immediate: bool,
    card_setting: i64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransactionModel {
    pub work: Work,
    savepoint: Work,
    has_session_lock: bool,
}

/// One statement on one snapshot.
pub struct Execution<'a> {
    pub snapshot: &'a Database,
    /// The earlier versions in which the statement may have found a unique key taken.
    pub earlier_versions: &'a [Database],
    /// The later versions in which a foreign key may have found its account, or a debit its funds.
    pub later_versions: &'a [Database],
    pub transaction: TransactionModel,
    pub statement_index: usize,
    /// The committed rows whose unique keys have kept the statement from writing.
    pub conflicts: Vec<Key>,
    /// Whether `SKIP LOCKED` has left out a row.
    pub has_skipped_row: bool,
}

impl Execution<'_> {
    /// Returns the expected answer. `actual` supplies what the model cannot know: sequence values, and
    /// which rows other transactions have locked.
    pub fn run(&mut self, operation: &Operation, actual: &Answer) -> Answer {
        self.rebase_increments();
        if self.makes_increments_exclusive(operation) {
            self.upgrade_increments();
        }
        let answer = self.apply(operation, actual.get_rows());
        // A rollback to a savepoint may have made a lock shared again.
        self.rebase_increments();
        let is_due = self.transaction.work.are_constraints_immediate
            || matches!(operation, Operation::Commit);
        if self.check_immediate_constraints() && (!is_due || self.check_deferred_constraints()) {
            answer
        } else {
            Answer::Violation
        }
    }

    /// Any command does, other than a shared increment or an insert into a table without keys.
    fn makes_increments_exclusive(&self, operation: &Operation) -> bool {
        use Operation::*;
        match operation {
            AddBalance { amount, .. } => *amount < 0,
            RecordCommit { .. } => false,
            // These read no table, or only the pending checks and triggers of theirs do.
            Savepoint | RollbackToSavepoint | LockTable { .. } | LockAdvisory { .. } => false,
            ReadSession | Alter(_) | RestartTickets { .. } | CheckConstraints | Commit => false,
            _ => true,
        }
    }

    fn upgrade_increments(&mut self) {
        let Work { incremented_keys, upgrades, .. } = &mut self.transaction.work;
        let keys = std::mem::take(incremented_keys);
        upgrades.extend(keys.into_iter().map(|key| (key, self.statement_index)));
    }

    /// Returns whether the account `id` has no negative balance with the transaction's changes. A debit
    /// is an increment, so it applies to the newest version.
    fn has_funds(&self, id: i64) -> bool {
        let key = (Accounts, id);
        let Some([balance, ..]) = self.find_row(key) else { return true };
        let Some((Some(old), _)) = self.transaction.work.locks.get(&key) else {
            return balance >= 0;
        };
        let mut versions = [self.snapshot].into_iter().chain(self.later_versions);
        versions.any(|version| version.get(&key).unwrap_or(old)[0] + balance - old[0] >= 0)
    }

    /// Applies the shared increments to the rows of the snapshot.
    fn rebase_increments(&mut self) {
        let Work { writes, locks, incremented_keys, .. } = &mut self.transaction.work;
        for key in &*incremented_keys {
            if let (Some((Some(old), _)), Some(Some(row)), Some(&new)) =
                (locks.get_mut(key), writes.get_mut(key), self.snapshot.get(key))
            {
                (*row, *old) =
                    (std::array::from_fn(|index| new[index] + row[index] - old[index]), new);
            }
        }
    }

    fn apply(&mut self, operation: &Operation, actual_rows: &[Vec<i64>]) -> Answer {
        let list_ids =
            |rows: Vec<(i64, Row)>| Answer::from_rows(rows.into_iter().map(|(id, _)| vec![id]));
        match *operation {
            Operation::Scan(table) => Answer::from_rows(
                self.select(table, |_, _| true)
                    .into_iter()
                    .map(|(id, row)| [&[id], &row[..]].concat()),
            ),
            Operation::SumItems { ref values } => {
                let items = self.select(Items, |_, [value, ..]| values.contains(&value));
                Answer::from_rows([vec![items.iter().map(|(id, _)| id).sum()]])
            }
            Operation::ListEntries { account } => {
                list_ids(self.select(Entries, |_, row| row[0] == account))
            }
            Operation::UpsertAccount { id, amount } => {
                let [balance, stamp, entry_count] =
                    self.find_row((Accounts, id)).unwrap_or_default();
                self.write_row((Accounts, id), Some([balance + amount, stamp, entry_count]));
                Answer::from_rows([vec![balance + amount]])
            }
            // A debit can fail the check on the balance, so it shares no lock.
            Operation::AddBalance { id, amount } => {
                let row_count = self.increment_account(id, [amount, 0, 0], amount > 0);
                match amount > 0 || self.has_funds(id) {
                    true => Answer::from_count(row_count),
                    false => Answer::Violation,
                }
            }
            Operation::StampAccount { id } => {
                let stamp = actual_rows.first().map_or(0, |row| row[0]);
                let rows = self.update(Accounts, |key, _| key == id, |row| row[1] = stamp);
                Answer::from_rows(rows.into_iter().map(|(_, row)| vec![row[1]]))
            }
            Operation::LockAccount { id } => {
                Answer::from_rows(self.lock_row((Accounts, id)).map(|row| vec![row[0]]))
            }
            Operation::DeleteAccount { id } => {
                self.update(Cards, |_, row| row[0] == id, |row| row[0] = 0);
                self.delete(Entries, |_, row| row[0] == id);
                Answer::from_count(self.delete(Accounts, |key, _| key == id).len())
            }
            Operation::InsertCard { id, account, is_default, code, ignores_conflict } => {
                let card = [account, is_default.into(), code];
                let conflicts =
                    self.select(Cards, |key, other| key == id || have_same_key(card, other));
                if conflicts.is_empty() {
                    return self.insert((Cards, id), card);
                }
                self.conflicts = conflicts.into_iter().map(|(id, _)| (Cards, id)).collect();
                if ignores_conflict { Answer::from_count(0) } else { Answer::Violation }
            }
            Operation::RecodeCard { id, code } => Answer::from_count(
                self.update(Cards, |key, _| key == id, |row| row[2] = code).len(),
            ),
            Operation::ClearDefaultCard { account } => {
                let cards = self.update(Cards, |_, row| row[..2] == [account, 1], |row| row[1] = 0);
                if let [(id, _)] = cards[..] {
                    (self.transaction.work.card_setting, self.transaction.has_session_lock) =
                        (id, true);
                }
                list_ids(cards)
            }
            Operation::ReadSession => {
                let had_lock = std::mem::take(&mut self.transaction.has_session_lock);
                Answer::from_rows([vec![self.transaction.work.card_setting, had_lock.into()]])
            }
            Operation::DeleteCard { id } => {
                Answer::from_count(self.delete(Cards, |key, _| key == id).len())
            }
            Operation::InsertEntry { id, account } => {
                self.increment_account(account, [0, 0, 1], true);
                self.insert((Entries, id), [account, 0, 0])
            }
            Operation::InsertCharge { id, account, amount } => {
                self.transaction.work.unchecked_accounts.insert(account);
                self.insert((Charges, id), [account, amount, 0])
            }
            Operation::DeleteCharges { account } => {
                list_ids(self.delete(Charges, |_, row| row[0] == account))
            }
            Operation::InsertJob { id, queue } => self.insert((Jobs, id), [queue, 0, 0]),
            Operation::ClaimJobs { queue } => {
                let (claimed, skipped): (Vec<_>, Vec<_>) =
                    self.select(Jobs, |_, row| row[0] == queue).into_iter().partition(|(id, _)| {
                        actual_rows.contains(&vec![*id])
                            || self.transaction.work.locks.contains_key(&(Jobs, *id))
                    });
                self.has_skipped_row = !skipped.is_empty();
                claimed.iter().for_each(|(id, _)| self.lock_key((Jobs, *id)));
                list_ids(claimed)
            }
            Operation::DeleteJobs { queue } => {
                list_ids(self.delete(Jobs, |_, row| row[0] == queue))
            }
            Operation::CopyItems { ref ids } => {
                let has_duplicate =
                    ids.clone().any(|id| self.insert((Items, id), [0; 3]) == Answer::Violation);
                if has_duplicate {
                    Answer::Violation
                } else {
                    Answer::from_count(ids.clone().count())
                }
            }
            Operation::InsertItems { ref ids } => {
                let inserted = ids.clone().filter(|&id| {
                    (actual_rows.contains(&vec![id])
                        || !self.may_find_key(self.earlier_versions, (Items, id)))
                        && self.insert((Items, id), [0; 3]) != Answer::Violation
                });
                Answer::from_rows(inserted.map(|id| vec![id]))
            }
            Operation::UpdateItems { ref ids } => {
                let items = self.update(Items, |id, _| ids.contains(&id), |row| row[0] += 1);
                Answer::from_rows(items.into_iter().map(|(id, row)| vec![id, row[0]]))
            }
            Operation::DeleteItems { ref ids } => {
                list_ids(self.delete(Items, |id, _| ids.contains(&id)))
            }
            Operation::RaiseItems { ref ids } => {
                self.update(Items, |id, _| ids.contains(&id), |row| row[0] += 1);
                Answer::from_rows([vec![0]])
            }
            Operation::InsertPosting { amount } => {
                let total = self.find_row((Postings, 1)).unwrap_or_default()[0] + amount;
                self.write_row((Postings, 1), Some([total, total, 0]));
                Answer::from_count(1)
            }
            Operation::DrawTicket => {
                Answer::from_rows([actual_rows.first().cloned().unwrap_or_default()])
            }
            Operation::LockAdvisory { key } => {
                self.lock_key((AdvisoryLocks, key));
                Answer::from_rows([vec![0]])
            }
            Operation::Commit if self.has_decreased_stamp() => {
                Answer::Error("a stamp must not decrease".to_owned())
            }
            Operation::RecordCommit { .. } => Answer::from_count(1),
            _ => {
                self.apply_utility(operation);
                Answer::from_count(0)
            }
        }
    }

    /// Returns the number of changed rows.
    fn increment_account(&mut self, id: i64, amounts: Row, may_share: bool) -> usize {
        let (work, key) = (&self.transaction.work, (Accounts, id));
        let is_shared =
            may_share && (work.incremented_keys.contains(&key) || !work.locks.contains_key(&key));
        if is_shared {
            self.transaction.work.incremented_keys.remove(&key);
        }
        let add_amounts =
            |row: &mut Row| *row = std::array::from_fn(|index| row[index] + amounts[index]);
        let row_count = self.update(Accounts, |key, _| key == id, add_amounts).len();
        if is_shared && row_count > 0 {
            self.transaction.work.incremented_keys.insert(key);
        }
        row_count
    }

    /// Returns whether a check of `key` may have found a row that the snapshot lacks.
    fn may_find_key(&self, versions: &[Database], key: Key) -> bool {
        !self.transaction.work.writes.contains_key(&key)
            && versions.iter().any(|version| version.contains_key(&key))
    }

    fn apply_utility(&mut self, operation: &Operation) {
        let TransactionModel { work, savepoint, .. } = &mut self.transaction;
        match operation {
            Operation::Savepoint => savepoint.clone_from(work),
            Operation::RollbackToSavepoint => work.clone_from(savepoint),
            Operation::CheckConstraints => work.are_constraints_immediate = true,
            // It locks absent keys too, which rules out the versions from before its wait.
            Operation::TruncateItems => {
                (1..=MAX_ITEM_ID).for_each(|id| self.write_row((Items, id), None))
            }
            _ => {}
        }
    }

    /// A stamp is drawn under the row's lock, so it exceeds the one that it replaces.
    fn has_decreased_stamp(&self) -> bool {
        let is_decreased = |id, [_, stamp, _]: Row| {
            self.snapshot.get(&(Accounts, id)).is_some_and(|old| (1..old[1]).contains(&stamp))
        };
        !self.select(Accounts, is_decreased).is_empty()
    }

    fn check_immediate_constraints(&self) -> bool {
        let cards = self.select(Cards, |_, _| true);
        let is_duplicate = |(id, card): &(i64, Row)| {
            cards.iter().any(|other| other.0 != *id && have_same_key(*card, other.1))
        };
        !cards.iter().any(is_duplicate)
            && [Cards, Entries].into_iter().all(|table| self.check_foreign_key(table))
    }

    fn check_deferred_constraints(&mut self) -> bool {
        self.check_foreign_key(Charges)
            && std::mem::take(&mut self.transaction.work.unchecked_accounts).into_iter().all(
                |account| {
                    self.upgrade_increments();
                    self.lock_row((Accounts, account));
                    let charges = self.select(Charges, |_, row| row[0] == account);
                    charges.iter().map(|(_, row)| row[1]).sum::<i64>() <= MAX_CHARGE_SUM
                },
            )
    }

    fn check_foreign_key(&self, table: Table) -> bool {
        self.select(table, |_, [account, ..]| {
            account != 0
                && self.find_row((Accounts, account)).is_none()
                && !self.may_find_key(self.later_versions, (Accounts, account))
        })
        .is_empty()
    }

    fn find_row(&self, key: Key) -> Option<Row> {
        self.transaction
            .work
            .writes
            .get(&key)
            .copied()
            .unwrap_or_else(|| self.snapshot.get(&key).copied())
    }

    fn select(&self, table: Table, is_selected: impl Fn(i64, Row) -> bool) -> Vec<(i64, Row)> {
        let range = (table, 0)..=(table, i64::MAX);
        let written_keys = self.transaction.work.writes.range(range.clone()).map(|(key, _)| *key);
        let keys: BTreeSet<_> =
            self.snapshot.range(range).map(|(key, _)| *key).chain(written_keys).collect();
        let rows = keys.into_iter().filter_map(|key| Some((key.1, self.find_row(key)?)));
        rows.filter(|(id, row)| is_selected(*id, *row)).collect()
    }

    fn insert(&mut self, key: Key, row: Row) -> Answer {
        if self.find_row(key).is_some() {
            return Answer::Violation;
        }
        self.write_row(key, Some(row));
        Answer::from_count(1)
    }

    fn update(
        &mut self,
        table: Table,
        is_selected: impl Fn(i64, Row) -> bool,
        change: impl Fn(&mut Row),
    ) -> Vec<(i64, Row)> {
        let mut rows = self.select(table, is_selected);
        for (id, row) in &mut rows {
            change(row);
            self.write_row((table, *id), Some(*row));
        }
        rows
    }

    fn delete(&mut self, table: Table, is_selected: impl Fn(i64, Row) -> bool) -> Vec<(i64, Row)> {
        let rows = self.select(table, is_selected);
        rows.iter().for_each(|(id, _)| self.write_row((table, *id), None));
        rows
    }

    fn write_row(&mut self, key: Key, row: Option<Row>) {
        self.lock_key(key);
        self.transaction.work.writes.insert(key, row);
    }

    fn lock_row(&mut self, key: Key) -> Option<Row> {
        self.find_row(key).inspect(|_| self.lock_key(key))
    }

    fn lock_key(&mut self, key: Key) {
        if self.transaction.work.incremented_keys.contains(&key) {
            self.upgrade_increments();
        }
        self.transaction
            .work
            .locks
            .entry(key)
            .or_insert((self.snapshot.get(&key).copied(), self.statement_index));
    }
}

/// Returns whether two cards collide in the partial or in the expression index.
pub fn have_same_key([account, is_default, code]: Row, other: Row) -> bool {
    code == other[2] || (account != 0 && is_default == 1 && other[..2] == [account, 1])
}
