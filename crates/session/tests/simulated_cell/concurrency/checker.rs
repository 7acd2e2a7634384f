//! Checks a history against the model.
//!
//! The log only proposes an order. The checker replays the commits in that order, and so
//! gets every version of the database. Each statement, also of a transaction that did not commit,
//! must have the model's answer on a version that real time permits:
//! - A serializable transaction has one version for all statements: the one that it commits on.
//! - At READ COMMITTED versions advance, and a row must not change while the transaction locks it.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use super::history::{Answer, History, Statement, Transaction};
use super::lock_waits::{check_lock_waits, may_lose_incremented_row};
use super::model::{Database, Execution, Key, Row, TransactionModel};
use super::operation::Operation;
use super::table_locks::check_table_locks;

/// A description, and the transaction that it is about.
pub type Violation = (String, usize);

/// One way to explain the statements of a transaction so far.
#[derive(Clone, Default)]
pub struct Explanation {
    pub model: TransactionModel,
    version: usize,
    /// By statement index, the [`Execution::conflicts`].
    pub conflicts: Vec<(usize, Vec<Key>)>,
}

struct Checker<'a> {
    history: &'a History,
    /// Element `n` is the database after `n` commits.
    versions: Vec<Database>,
}

pub fn check_history(history: &History) -> Result<(), Violation> {
    check_outcomes(history)?;
    check_table_locks(history)?;
    let mut checker = Checker { history, versions: vec![Database::new()] };
    let mut explanations = Vec::new();
    for &index in &history.commit_order {
        let explanation = checker.explain_transaction(index, true)?;
        let mut database = checker.versions[explanation.version].clone();
        for (&key, &row) in &explanation.model.work.writes {
            match row {
                Some(row) => database.insert(key, row),
                None => database.remove(&key),
            };
        }
        checker.versions.push(database);
        explanations.push((index, explanation));
    }
    for index in
        (0..history.transactions.len()).filter(|index| !history.commit_order.contains(index))
    {
        explanations.push((index, checker.explain_transaction(index, false)?));
    }
    check_lock_waits(history, &explanations)
}

/// Checks what needs no model: atomicity, the kinds of errors, and that tickets are unique.
fn check_outcomes(history: &History) -> Result<(), Violation> {
    let mut tickets = BTreeSet::new();
    for (index, transaction) in history.transactions.iter().enumerate() {
        let mut expected_count = 0;
        for Statement { operation, answer, .. } in &transaction.statements {
            let is_valid = match (operation, answer) {
                // As in PostgreSQL, a table with a pending check cannot be altered.
                (Operation::Alter(_), Answer::Error(state)) if state == "55006" => transaction
                    .statements
                    .iter()
                    .any(|other| matches!(other.operation, Operation::DeleteAccount { .. })),
                // `explain_statement` checks its cause.
                (_, Answer::Error(state)) if state == "40001" => true,
                (_, Answer::Error(state)) => state == "40P01" && !is_reader(transaction),
                (Operation::DrawTicket, _) => tickets.insert(answer.get_rows()),
                _ => true,
            };
            if !is_valid {
                return Err((format!("{operation:?} must not return {answer:?}"), index));
            }
            expected_count += usize::from(
                matches!(operation, Operation::RecordCommit { .. }) && transaction.is_committed(),
            );
        }
        let row_count =
            history.commit_order.iter().filter(|committed| **committed == index).count();
        if row_count != expected_count {
            return Err((
                format!("it has {row_count} rows in commits, expected {expected_count}"),
                index,
            ));
        }
    }
    Ok(())
}

impl Checker<'_> {
    /// `is_next_commit` says that the transaction commits on the last of the versions so far.
    fn explain_transaction(
        &self,
        index: usize,
        is_next_commit: bool,
    ) -> Result<Explanation, Violation> {
        let transaction = &self.history.transactions[index];
        let mut explanations = vec![Explanation::default()];
        for (statement_index, statement) in transaction.statements.iter().enumerate() {
            let (mut successors, mut expected_answers) = (Vec::<Explanation>::new(), Vec::new());
            for previous in &explanations {
                for version in self.list_versions(
                    transaction,
                    statement_index,
                    previous.version,
                    is_next_commit,
                ) {
                    match self.explain_statement(index, statement_index, previous, version) {
                        // At READ COMMITTED, the earliest version leaves the most choices.
                        Ok(next)
                            if !transaction.is_serializable
                                && successors.iter().any(|other| {
                                    other.version <= version
                                        && other.model == next.model
                                        && other.conflicts == next.conflicts
                                }) => {}
                        Ok(next) => successors.push(next),
                        Err(reason) => {
                            expected_answers.push(format!("version {version}: {reason}"))
                        }
                    }
                }
            }
            if successors.is_empty() {
                return Err((
                    format!("no version explains {statement:?}\n{}", expected_answers.join("\n")),
                    index,
                ));
            }
            explanations = successors;
        }
        // A conflict proves a missing wait only if every explanation has it.
        let mut explanation = explanations.pop().expect("each statement has left one");
        explanation
            .conflicts
            .retain(|conflict| explanations.iter().all(|other| other.conflicts.contains(conflict)));
        explanation.model.work.locks.retain(|key, lock| {
            explanations.iter().all(|other| other.model.work.locks.get(key) == Some(lock))
        });
        explanation.model.work.upgrades.retain(|key, index| {
            explanations.iter().all(|other| other.model.work.upgrades.get(key) == Some(index))
        });
        Ok(explanation)
    }

    fn list_versions(
        &self,
        transaction: &Transaction,
        statement_index: usize,
        previous_version: usize,
        is_next_commit: bool,
    ) -> RangeInclusive<usize> {
        let Statement { operation, time, .. } = &transaction.statements[statement_index];
        // A block that a takeover has rolled back accepts these, and fails its next statement.
        if transaction.may_be_lost
            && !transaction.is_committed()
            && statement_index > 0
            && matches!(operation, Operation::Savepoint | Operation::RollbackToSavepoint)
        {
            return previous_version..=previous_version;
        }
        if transaction.is_serializable
            && statement_index > 0
            && !may_check_newer_version(transaction, statement_index)
        {
            return previous_version..=previous_version;
        }
        let end_time =
            if transaction.is_serializable { transaction.end_time.end } else { time.end };
        let newest = self.versions.len() - 1;
        let (first, last) = self.list_versions_during(time.start..end_time).into_inner();
        let is_on_newest = is_next_commit
            && (transaction.is_serializable || matches!(operation, Operation::Commit));
        if transaction.is_serializable && statement_index > 0 {
            return previous_version..=last;
        }
        first.max(if is_on_newest { newest } else { previous_version })..=last
    }

    fn explain_statement(
        &self,
        index: usize,
        statement_index: usize,
        previous: &Explanation,
        version: usize,
    ) -> Result<Explanation, String> {
        let Statement { operation, answer, time } =
            &self.history.transactions[index].statements[statement_index];
        let may_lose_row =
            |key: &Key| may_lose_incremented_row(self.history, index, *key, time.end);
        if let Answer::Error(state) = answer {
            if state == "40001"
                && !may_conflict(&self.history.transactions[index])
                && !previous.model.work.incremented_keys.iter().any(may_lose_row)
            {
                return Err("40001 without a conflict, a takeover or a deleted row".to_owned());
            }
            // The error of a takeover shows no version.
            let is_lost = self.history.transactions[index].may_be_lost && statement_index > 0;
            let version = if is_lost { previous.version } else { version };
            return Ok(Explanation { version, ..previous.clone() });
        }
        let snapshot = &self.versions[version];
        let [earlier_versions, later_versions] =
            self.list_key_versions(index, statement_index, version);
        let mut execution = Execution {
            snapshot,
            earlier_versions,
            later_versions,
            transaction: previous.model.clone(),
            statement_index,
            conflicts: Vec::new(),
            has_skipped_row: false,
        };
        let expected = execution.run(operation, answer);
        if expected != *answer {
            return Err(format!("{expected:?}"));
        }
        let model =
            if answer.is_success() { execution.transaction } else { previous.model.clone() };
        let is_changed = |key: &Key, row: Option<Row>| {
            if !model.work.incremented_keys.contains(key) {
                return snapshot.get(key) != row.as_ref();
            }
            // Other increments may change such a row. Its deletion needs the loss of the lock, and
            // fails the upgrade or the commit.
            let is_commit = matches!(operation, Operation::Commit) && answer.is_success();
            !snapshot.contains_key(key) && (is_commit || !may_lose_row(key))
        };
        if let Some((key, _)) =
            model.work.locks.iter().find(|(key, (row, _))| is_changed(key, *row))
        {
            return Err(format!("another transaction has changed the locked row {key:?}"));
        }
        if let Operation::ClaimJobs { queue } = *operation
            && execution.has_skipped_row
            && !self.may_be_locked(queue, time, index)
        {
            return Err("SKIP LOCKED has left out a row that nobody locks".to_owned());
        }
        let mut conflicts = previous.conflicts.clone();
        conflicts.extend(
            (!execution.conflicts.is_empty()).then_some((statement_index, execution.conflicts)),
        );
        let transaction = &self.history.transactions[index];
        let version = match may_check_newer_version(transaction, statement_index) {
            true => previous.version,
            false => version,
        };
        Ok(Explanation { model, version, conflicts })
    }

    /// As in PostgreSQL, each key is checked on the version that is the newest at that moment. That
    /// must not make a difference to a serializable transaction that commits.
    fn list_key_versions(
        &self,
        index: usize,
        statement_index: usize,
        version: usize,
    ) -> [&[Database]; 2] {
        let transaction = &self.history.transactions[index];
        let Statement { answer, time, .. } = &transaction.statements[statement_index];
        let (first, last) = self.list_versions_during(time.clone()).into_inner();
        match transaction.is_serializable {
            false => [&self.versions[first.min(version)..version], &[]],
            true if answer.is_success() && !transaction.is_committed() => {
                [&[], &self.versions[version..=last.max(version)]]
            }
            true => [&[], &[]],
        }
    }

    /// Returns the versions that can have been the newest at some moment of `time`.
    fn list_versions_during(&self, time: Range<u64>) -> RangeInclusive<usize> {
        let commit_times = || {
            let indexes = self.history.commit_order.iter();
            indexes.map(|index| &self.history.transactions[*index].end_time)
        };
        let first = commit_times().rposition(|commit| commit.end < time.start);
        let last = commit_times().take_while(|commit| commit.start < time.end).count();
        first.map_or(0, |position| position + 1)..=last.min(self.versions.len() - 1)
    }

    /// Returns whether a transaction other than `own_index` can have locked a job of `queue` in `time`.
    fn may_be_locked(&self, queue: i64, time: &Range<u64>, own_index: usize) -> bool {
        // A serializable transaction takes effect at its commit.
        let own = &self.history.transactions[own_index];
        let time = time.start..if own.is_serializable { own.end_time.end } else { time.end };
        let is_locking = |statement: &Statement| {
            statement.time.start < time.end
                && matches!(statement.operation, Operation::ClaimJobs { queue: other } | Operation::DeleteJobs { queue: other } if other == queue)
        };
        self.history.transactions.iter().enumerate().any(|(index, transaction)| {
            index != own_index
                && transaction.end_time.end > time.start
                && transaction.statements.iter().any(is_locking)
        })
    }
}

fn is_reader(transaction: &Transaction) -> bool {
    let mut operations = transaction.statements.iter().map(|statement| &statement.operation);
    operations.all(|operation| operation.is_query() || matches!(operation, Operation::Commit))
}

/// Returns whether any statement of `transaction` may get 40001.
fn may_conflict(transaction: &Transaction) -> bool {
    transaction.may_be_lost
        || (transaction.is_serializable && !transaction.is_pipelined && !is_reader(transaction))
}

/// As in PostgreSQL, a constraint is checked on the newest version. A serializable transaction in
/// which that makes a difference must not commit.
fn may_check_newer_version(transaction: &Transaction, statement_index: usize) -> bool {
    transaction.is_serializable
        && !transaction.is_committed()
        && statement_index > 0
        && transaction.statements[statement_index].answer == Answer::Violation
}
