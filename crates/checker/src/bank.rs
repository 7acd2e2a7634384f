//! Transfers between accounts, each of which also inserts its id into a table of transfers.
//!
//! The final table shows which transfers committed, including those of unknown outcome.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Anomaly, AnomalyKind, Outcome, Transaction};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// `id` is unique. `source` and `target` are account indexes.
    Transfer { id: u64, source: usize, target: usize, amount: i64 },
    /// The balances of all accounts. Reads that did not finish are left out of the history.
    Read { balances: Vec<i64> },
}

pub type BankTransaction = Transaction<Operation>;

/// The tables after the last transaction, read in one snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FinalState {
    pub balances: Vec<i64>,
    pub transfer_ids: Vec<u64>,
}

/// Returns the anomalies of `history`.
///
/// # Panics
/// Panics if a transfer names an account that is not an index of `initial_balances`.
pub fn check_history(
    initial_balances: &[i64],
    history: &[BankTransaction],
    final_state: &FinalState,
) -> Vec<Anomaly> {
    let mut anomalies = Vec::new();
    let mut report = |kind, description| anomalies.push(Anomaly { kind, description });
    let mut unmatched_ids = BTreeSet::new();
    for id in &final_state.transfer_ids {
        if !unmatched_ids.insert(*id) {
            report(AnomalyKind::DuplicateWrite, format!("transfer {id} is stored twice"));
        }
    }
    let mut expected_balances = initial_balances.to_vec();
    for (index, transaction) in history.iter().enumerate() {
        match (&transaction.body, transaction.outcome) {
            (Operation::Read { balances }, Outcome::Committed)
                if !are_valid(balances, initial_balances) =>
            {
                report(AnomalyKind::WrongBalances, format!("T{index} read {balances:?}"));
            }
            (Operation::Read { .. }, _) => {}
            (&Operation::Transfer { id, source, target, amount }, outcome)
                if unmatched_ids.remove(&id) =>
            {
                expected_balances[source] -= amount;
                expected_balances[target] += amount;
                if outcome == Outcome::Aborted {
                    report(
                        AnomalyKind::AbortedRead,
                        format!("T{index} aborted, but transfer {id} is stored"),
                    );
                }
            }
            (Operation::Transfer { id, .. }, Outcome::Committed) => {
                report(
                    AnomalyKind::LostWrite,
                    format!("T{index} committed, but transfer {id} is missing"),
                );
            }
            (Operation::Transfer { .. }, _) => {}
        }
    }
    for id in unmatched_ids {
        report(AnomalyKind::GarbageRead, format!("transfer {id} is stored but was never sent"));
    }
    let balances = &final_state.balances;
    if *balances != expected_balances || !are_valid(balances, initial_balances) {
        let description = format!(
            "the final balances are {balances:?}; the transfers give {expected_balances:?}"
        );
        report(AnomalyKind::WrongBalances, description);
    }
    anomalies
}

fn are_valid(balances: &[i64], initial_balances: &[i64]) -> bool {
    let get_total =
        |balances: &[i64]| balances.iter().map(|balance| i128::from(*balance)).sum::<i128>();
    balances.len() == initial_balances.len()
        && balances.iter().all(|balance| *balance >= 0)
        && get_total(balances) == get_total(initial_balances)
}
