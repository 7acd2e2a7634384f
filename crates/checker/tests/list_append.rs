use std::collections::BTreeMap;

use celldb_checker::list_append::{ListTransaction, Operation, check_history};
use celldb_checker::{AnomalyKind, Outcome, Transaction};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Parses transactions such as `ok 0-9: a1=5 r1=4,5`: an outcome, a time range, an append of 5 to
/// key 1, and a read of key 1 as `[4, 5]`.
fn parse_history(lines: &[&str]) -> Vec<ListTransaction> {
    let parse_operation = |text: &str| {
        let (key, values) = text[1..].split_once('=').unwrap();
        let elements: Vec<u64> =
            values.split_terminator(',').map(|value| value.parse().unwrap()).collect();
        match &text[..1] {
            "a" => Operation::Append { key: key.parse().unwrap(), element: elements[0] },
            _ => Operation::Read { key: key.parse().unwrap(), elements },
        }
    };
    let parse_transaction = |line: &&str| {
        let (header, operations) = line.split_once(": ").unwrap();
        let fields: Vec<_> = header.split([' ', '-']).collect();
        let outcome = match fields[0] {
            "ok" => Outcome::Committed,
            "aborted" => Outcome::Aborted,
            _ => Outcome::Unknown,
        };
        let [start_ns, end_ns] = [1, 2].map(|index| fields[index].parse().unwrap());
        Transaction {
            start_ns,
            end_ns,
            outcome,
            body: operations.split(' ').map(parse_operation).collect(),
        }
    };
    lines.iter().map(parse_transaction).collect()
}

#[track_caller]
fn assert_anomalies(lines: &[&str], expected: &[AnomalyKind]) {
    let anomalies = check_history(&parse_history(lines));
    let kinds: Vec<_> = anomalies.iter().map(|anomaly| anomaly.kind).collect();
    assert_eq!(kinds, expected, "{anomalies:#?}");
}

#[test]
fn accepts_either_order_of_concurrent_transactions() {
    assert_anomalies(&["ok 0-5: a1=1", "ok 1-6: r1=", "ok 1-2: r1=1", "ok 7-8: r1=1"], &[]);
}

#[test]
fn accepts_unknown_transaction_that_commits_late_or_never() {
    assert_anomalies(
        &["unknown 0-1: a1=1", "unknown 0-1: a1=2", "ok 2-3: r1=", "ok 4-5: r1=1"],
        &[],
    );
}

#[test]
fn accepts_stale_read_of_aborted_transaction() {
    assert_anomalies(&["ok 0-1: a1=1", "aborted 2-3: a1=2 r1=2", "ok 4-5: r1=1"], &[]);
}

#[test]
fn detects_garbage_read() {
    assert_anomalies(&["ok 0-1: r1=9"], &[AnomalyKind::GarbageRead]);
}

#[test]
fn detects_write_applied_twice() {
    assert_anomalies(&["ok 0-1: a1=1", "ok 2-3: r1=1,1"], &[AnomalyKind::DuplicateWrite]);
}

#[test]
fn detects_commit_after_retryable_error() {
    assert_anomalies(&["aborted 0-1: a1=1", "ok 2-3: r1=1"], &[AnomalyKind::AbortedRead]);
}

#[test]
fn detects_uncommitted_data_in_aborted_reader() {
    assert_anomalies(&["aborted 0-3: a1=1", "aborted 1-2: r1=1"], &[AnomalyKind::AbortedRead]);
}

#[test]
fn detects_partial_writes_to_one_key() {
    assert_anomalies(&["ok 0-3: a1=1 a1=2", "ok 1-2: r1=1"], &[AnomalyKind::IntermediateRead]);
    assert_anomalies(&["ok 0-3: a1=1 a1=2", "ok 1-2: r1=2"], &[AnomalyKind::IntermediateRead]);
}

#[test]
fn detects_missing_and_premature_own_writes() {
    assert_anomalies(&["ok 0-1: a1=1 r1="], &[AnomalyKind::InternalInconsistency]);
    assert_anomalies(&["ok 0-1: r1=1 a1=1"], &[AnomalyKind::InternalInconsistency]);
}

#[test]
fn detects_write_of_fenced_owner_that_disappears() {
    let history = ["unknown 0-1: a1=1", "ok 2-3: r1=1", "ok 4-5: a1=2", "ok 6-7: r1=2"];
    assert_anomalies(&history, &[AnomalyKind::IncompatibleOrder]);
}

#[test]
fn detects_write_cycle() {
    let history = ["ok 0-1: a1=1 a2=1", "ok 0-1: a1=2 a2=2", "ok 2-3: r1=1,2 r2=2,1"];
    assert_anomalies(&history, &[AnomalyKind::WriteCycle]);
}

#[test]
fn detects_circular_information_flow() {
    assert_anomalies(
        &["ok 0-1: a1=1 r2=1", "ok 0-1: a2=1 r1=1"],
        &[AnomalyKind::CircularInformationFlow],
    );
}

#[test]
fn detects_lost_update() {
    let history = ["ok 0-1: r1= a1=1", "ok 0-1: r1= a1=2", "ok 2-3: r1=1,2"];
    assert_anomalies(&history, &[AnomalyKind::SingleAntiDependency]);
}

#[test]
fn detects_non_repeatable_read() {
    assert_anomalies(&["ok 0-3: r1= r1=1", "ok 1-2: a1=1"], &[AnomalyKind::SingleAntiDependency]);
}

#[test]
fn detects_half_applied_unknown_transaction() {
    assert_anomalies(
        &["unknown 0-1: a1=1 a2=1", "ok 2-3: r1=1 r2="],
        &[AnomalyKind::SingleAntiDependency],
    );
}

#[test]
fn detects_write_skew() {
    assert_anomalies(
        &["ok 0-1: r1= a2=1", "ok 0-1: r2= a1=1"],
        &[AnomalyKind::AntiDependencyCycle],
    );
}

#[test]
fn detects_long_fork() {
    let history = ["ok 0-9: a1=1", "ok 0-9: a2=1", "ok 0-9: r1=1 r2=", "ok 0-9: r1= r2=1"];
    assert_anomalies(&history, &[AnomalyKind::AntiDependencyCycle]);
}

#[test]
fn detects_stale_read_and_describes_cycle() {
    let history = parse_history(&["ok 0-1: a1=1", "ok 1-2: a2=1", "ok 3-4: r1=", "ok 5-6: r1=1"]);
    let anomalies: Vec<_> = check_history(&history).iter().map(ToString::to_string).collect();
    assert_eq!(anomalies, ["RealTimeCycle: T0 -[real time]-> T2 -[rw 1]-> T0"]);
}

#[test]
fn detects_lost_acknowledged_write() {
    assert_anomalies(
        &["ok 0-1: a1=1", "ok 2-3: a1=2", "ok 4-5: r1=2"],
        &[AnomalyKind::RealTimeCycle],
    );
}

#[test]
fn detects_read_of_future_write() {
    assert_anomalies(&["ok 0-1: r1=1", "ok 2-3: a1=1"], &[AnomalyKind::RealTimeCycle]);
}

/// Executes random transactions serially, each at a point within its overlapping time range.
fn generate_valid_history(random: &mut SmallRng) -> Vec<ListTransaction> {
    let mut lists = BTreeMap::<u64, Vec<u64>>::new();
    let generate_transaction = |index: u64| {
        let mut state = lists.clone();
        let generate_operation = |position| {
            let (key, element) = (index / 50 + random.random_range(0..3), index * 4 + position);
            let elements = state.entry(key).or_default();
            if random.random() {
                return Operation::Read { key, elements: elements.clone() };
            }
            elements.push(element);
            Operation::Append { key, element }
        };
        let body = (0..=index % 4).map(generate_operation).collect();
        let outcome = [Outcome::Aborted, Outcome::Unknown, Outcome::Committed]
            [random.random_range(0..6).min(2)];
        if outcome == Outcome::Committed || (outcome == Outcome::Unknown && random.random()) {
            lists = state;
        }
        let [before, after] = [(); 2].map(|()| random.random_range(0..10));
        Transaction { start_ns: 10 + index - before, end_ns: 10 + index + after, outcome, body }
    };
    (0..500).map(generate_transaction).collect()
}

#[test]
fn accepts_random_serial_histories_and_rejects_them_with_one_late_read() {
    for seed in 0..50 {
        let mut history = generate_valid_history(&mut SmallRng::seed_from_u64(seed));
        assert_eq!(check_history(&history), [], "seed {seed}");
        let is_committed_read = |entry: &&mut ListTransaction| {
            entry.outcome == Outcome::Committed
                && matches!(entry.body[..], [Operation::Read { .. }])
        };
        let read = history.iter_mut().find(is_committed_read).unwrap();
        (read.start_ns, read.end_ns) = (1000, 1001);
        let kinds: Vec<_> = check_history(&history).iter().map(|anomaly| anomaly.kind).collect();
        assert_eq!(kinds, [AnomalyKind::RealTimeCycle], "seed {seed}");
    }
}
