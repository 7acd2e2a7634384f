use celldb_checker::bank::{BankTransaction, FinalState, Operation, check_history};
use celldb_checker::{AnomalyKind, Outcome, Transaction};

/// Moves 3 from account 0 to account 1.
fn build_transfer(id: u64, outcome: Outcome) -> BankTransaction {
    let body = Operation::Transfer { id, source: 0, target: 1, amount: 3 };
    Transaction { start_ns: 0, end_ns: 1, outcome, body }
}

fn build_read(balances: &[i64]) -> BankTransaction {
    let body = Operation::Read { balances: balances.to_vec() };
    Transaction { start_ns: 0, end_ns: 1, outcome: Outcome::Committed, body }
}

fn find_anomalies(
    history: &[BankTransaction],
    balances: [i64; 2],
    ids: &[u64],
) -> Vec<AnomalyKind> {
    let final_state = FinalState { balances: balances.to_vec(), transfer_ids: ids.to_vec() };
    check_history(&[10, 10], history, &final_state).iter().map(|anomaly| anomaly.kind).collect()
}

#[test]
fn accepts_unknown_transfer_with_either_result() {
    let history = [build_transfer(1, Outcome::Unknown), build_read(&[7, 13])];
    assert_eq!(find_anomalies(&history, [7, 13], &[1]), []);
    assert_eq!(find_anomalies(&history[..1], [10, 10], &[]), []);
}

#[test]
fn detects_lost_transfer() {
    let history = [build_transfer(1, Outcome::Committed)];
    assert_eq!(find_anomalies(&history, [10, 10], &[]), [AnomalyKind::LostWrite]);
}

#[test]
fn detects_commit_after_retryable_error() {
    let history = [build_transfer(1, Outcome::Aborted)];
    assert_eq!(find_anomalies(&history, [7, 13], &[1]), [AnomalyKind::AbortedRead]);
}

#[test]
fn detects_lost_update_and_repeated_transfer() {
    let history = [build_transfer(1, Outcome::Committed), build_transfer(2, Outcome::Committed)];
    assert_eq!(find_anomalies(&history, [7, 13], &[1, 2]), [AnomalyKind::WrongBalances]);
    assert_eq!(find_anomalies(&history, [1, 19], &[1, 2]), [AnomalyKind::WrongBalances]);
    assert_eq!(find_anomalies(&history, [4, 16], &[1, 2, 2]), [AnomalyKind::DuplicateWrite]);
}

#[test]
fn detects_unsent_transfer() {
    assert_eq!(find_anomalies(&[], [10, 10], &[9]), [AnomalyKind::GarbageRead]);
}

#[test]
fn detects_skewed_negative_and_partial_reads() {
    for balances in [&[7, 10][..], &[-1, 21], &[20]] {
        let anomalies = find_anomalies(&[build_read(balances)], [10, 10], &[]);
        assert_eq!(anomalies, [AnomalyKind::WrongBalances], "{balances:?}");
    }
}
