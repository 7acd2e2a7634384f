//! Keeps a serializable transaction from storing a row behind newer ones whose order it depends on.
//!
//! It takes effect at its commit, with sequence values and times that may be lower than those of
//! earlier commits. That matters if it has looked for the newest row of the same table, as a ledger
//! with a running balance does. Equal results on both snapshots do not rule that out.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use celldb_sql::catalog::Sequence;
use celldb_sql::{OrderedScan, TableLockMode};
use celldb_sql_types::SqlResult;

use super::workspace::Workspace;
use super::{TransactionContext, create_serialization_error, read_clock};

/// Beyond this, the last range of a source also covers the values of other transactions.
const MAX_RANGE_COUNT: usize = 256;
/// Beyond this, a scan stands for all its partitions.
const MAX_SCAN_COUNT: usize = 1000;

#[derive(Clone, PartialEq)]
pub(super) enum ValueSource {
    Clock,
    TransactionIds,
    Sequence(Sequence),
}

/// The values that a run or a transaction has obtained.
#[derive(Default)]
pub(super) struct OrderedValues(Vec<(ValueSource, Vec<RangeInclusive<i64>>)>);

impl OrderedValues {
    pub fn add_value(&mut self, source: &ValueSource, value: i64) {
        self.add_range(|other| other == source, || source.clone(), value..=value);
    }

    pub fn add_sequence_value(&mut self, sequence: &Sequence, value: i64) {
        let is_source = |source: &ValueSource| matches!(source, ValueSource::Sequence(other) if other.state_id == sequence.state_id);
        self.add_range(is_source, || ValueSource::Sequence(sequence.clone()), value..=value);
    }

    pub fn append(&mut self, later: Self) {
        for (source, ranges) in later.0 {
            for range in ranges {
                self.add_range(|other| *other == source, || source.clone(), range);
            }
        }
    }

    fn add_range(
        &mut self,
        is_source: impl Fn(&ValueSource) -> bool,
        create_source: impl FnOnce() -> ValueSource,
        range: RangeInclusive<i64>,
    ) {
        let Some((_, ranges)) = self.0.iter_mut().find(|(source, _)| is_source(source)) else {
            return self.0.push((create_source(), vec![range]));
        };
        let (start, end, is_full) = (*range.start(), *range.end(), ranges.len() >= MAX_RANGE_COUNT);
        if ranges.iter().any(|known| known.contains(&start) && known.contains(&end)) {
            return;
        }
        match ranges.last_mut() {
            Some(last) if is_full || last.end().checked_add(1) == Some(start) => {
                *last = start.min(*last.start())..=end.max(*last.end());
            }
            _ => ranges.push(range),
        }
    }
}

#[derive(Default)]
pub(super) struct OrderedUse {
    /// Those of the kept runs. A discarded run returns its sequence values.
    pub values: OrderedValues,
    scans: BTreeSet<OrderedScan>,
}

impl OrderedUse {
    pub fn add_scan(&mut self, mut scan: OrderedScan) {
        if self.scans.len() >= MAX_SCAN_COUNT {
            scan.forget_values();
        }
        self.scans.insert(scan);
    }
}

/// Precedes the commit, on the version that it will follow.
pub(super) fn check_row_order(
    context: &TransactionContext,
    workspace: &Workspace,
) -> SqlResult<()> {
    let OrderedUse { values, scans } = &*context.ordered_use.borrow();
    let connection = &workspace.connection;
    let is_written = |scan: &&OrderedScan| {
        let tables = context.locks.tables.borrow();
        tables
            .list_uses()
            .any(|table| table.table_id == scan.table_id && table.mode > TableLockMode::RowShare)
    };
    // An earlier commit has no later sequence value or time.
    let has_concurrent_commit =
        |scan: &&OrderedScan| context.locks.is_table_stale(scan.table_id, context.start_lsn);
    for scan in scans.iter().filter(is_written).filter(has_concurrent_commit) {
        for (source, ranges) in &values.0 {
            let Some(last_value) = find_last_value(context, source, scan) else { continue };
            let first_value = ranges.iter().map(|range| *range.start()).min().unwrap_or(last_value);
            let is_own = |value| ranges.iter().any(|range| range.contains(&value));
            if connection.use_sqlite(|sqlite| {
                scan.has_later_foreign_row(
                    sqlite,
                    &connection.catalog,
                    first_value..=last_value,
                    is_own,
                )
            })? {
                return Err(create_serialization_error().with_detail(
                    "Another transaction has stored a row with a later sequence value or time, in a \
                     table whose newest row this transaction has looked for.",
                ));
            }
        }
    }
    Ok(())
}

/// Returns the highest value that `source` has issued, unless it cannot fill the column of `scan`.
fn find_last_value(
    context: &TransactionContext,
    source: &ValueSource,
    scan: &OrderedScan,
) -> Option<i64> {
    let header = context.session.database.header.borrow();
    match (source, scan.is_timestamp) {
        (ValueSource::Clock, true) => Some(read_clock().0),
        (ValueSource::TransactionIds, false) => header.find_last_transaction_id(),
        (ValueSource::Sequence(sequence), false) => {
            let fills_other_column = sequence.owner.is_some_and(|owner| {
                (owner.table_id, owner.column_id) != (scan.table_id, scan.column_id)
            });
            let position = header.get_sequence_position(sequence).ok();
            position.filter(|_| !fills_other_column).map(|position| position.value)
        }
        _ => None,
    }
}
