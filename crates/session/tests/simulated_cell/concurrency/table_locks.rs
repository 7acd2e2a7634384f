//! Checks that no statement begins and ends while another transaction holds a conflicting table lock.

use super::checker::Violation;
use super::history::{History, Statement, Transaction};
use super::operation::{Operation, Table};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TableMode {
    pub name: &'static str,
    /// Its row of the table in PostgreSQL's manual, whose columns are [`TABLE_MODES`].
    conflicts: &'static str,
}

pub const TABLE_MODES: [TableMode; 8] = [
    TableMode { conflicts: ".......X", name: "ACCESS SHARE" },
    TableMode { conflicts: "......XX", name: "ROW SHARE" },
    TableMode { conflicts: "....XXXX", name: "ROW EXCLUSIVE" },
    TableMode { conflicts: "...XXXXX", name: "SHARE UPDATE EXCLUSIVE" },
    TableMode { conflicts: "..XX.XXX", name: "SHARE" },
    TableMode { conflicts: "..XXXXXX", name: "SHARE ROW EXCLUSIVE" },
    TableMode { conflicts: ".XXXXXXX", name: "EXCLUSIVE" },
    TableMode { conflicts: "XXXXXXXX", name: "ACCESS EXCLUSIVE" },
];

impl TableMode {
    fn conflicts_with(self, other: Self) -> bool {
        TABLE_MODES.into_iter().zip(self.conflicts.chars()).any(|cell| cell == (other, 'X'))
    }
}

/// Returns the lock for which `operation` must wait, on the tables that `LOCK TABLE` names.
fn find_lock(operation: &Operation) -> Option<(Table, TableMode)> {
    use Operation::*;
    let [access_share, row_share, row_exclusive, .., exclusive, _] = TABLE_MODES;
    Some(match *operation {
        LockTable { table, mode } => (table, mode),
        Scan(table) => (table, access_share),
        LockAccount { .. } => (Table::Accounts, row_share),
        UpsertAccount { .. }
        | AddBalance { .. }
        | StampAccount { .. }
        | DeleteAccount { .. }
        | InsertEntry { .. } => (Table::Accounts, row_exclusive),
        CopyItems { .. } | InsertItems { .. } | UpdateItems { .. } | DeleteItems { .. } => {
            (Table::Items, row_exclusive)
        }
        // DDL does not delay a transaction that only reads.
        TruncateItems => (Table::Items, exclusive),
        _ => return None,
    })
}

/// Returns statements whose locks last until the transaction ends. A query may hold none.
fn list_holding_statements(transaction: &Transaction) -> impl Iterator<Item = &Statement> {
    let is_kept = |statement: &&Statement| {
        statement.answer.is_success()
            && !matches!(statement.operation, Operation::RollbackToSavepoint)
    };
    let statements = transaction.statements.iter().rev().take_while(is_kept);
    statements.filter(|statement| !statement.operation.is_query())
}

pub fn check_table_locks(history: &History) -> Result<(), Violation> {
    for (holder_index, holder) in history.transactions.iter().enumerate() {
        if holder.may_be_lost && !holder.is_committed() {
            continue;
        }
        for holding in list_holding_statements(holder) {
            let Some((table, held_mode)) = find_lock(&holding.operation) else { continue };
            let has_passed_lock = |Statement { operation, answer, time }: &Statement| {
                holding.time.end < time.start
                    && time.end < holder.end_time.start
                    && answer.is_success()
                    && find_lock(operation)
                        .is_some_and(|lock| lock.0 == table && lock.1.conflicts_with(held_mode))
            };
            for (index, transaction) in history.transactions.iter().enumerate() {
                if index != holder_index && transaction.statements.iter().any(has_passed_lock) {
                    let lock = format!("the lock of transaction {holder_index} on {table:?}");
                    return Err((format!("it did not wait for {lock}"), index));
                }
            }
        }
    }
    Ok(())
}
