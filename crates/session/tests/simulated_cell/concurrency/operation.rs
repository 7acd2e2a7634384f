//! The statements of the workload, and how they are drawn.

use std::ops::RangeInclusive;

use super::table_locks::{TABLE_MODES, TableMode};
use crate::cell::Environment;

/// `id` is a key of the statement's table, and `account` one of `accounts`.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Returns `(id, a, b, c)` for each row of a table.
    Scan(Table),
    SumItems {
        values: RangeInclusive<i64>,
    },
    ListEntries {
        account: i64,
    },
    UpsertAccount {
        id: i64,
        amount: i64,
    },
    AddBalance {
        id: i64,
        amount: i64,
    },
    StampAccount {
        id: i64,
    },
    LockAccount {
        id: i64,
    },
    DeleteAccount {
        id: i64,
    },
    InsertCard {
        id: i64,
        account: i64,
        is_default: bool,
        code: i64,
        ignores_conflict: bool,
    },
    RecodeCard {
        id: i64,
        code: i64,
    },
    /// If it changes a row, it also takes a session lock and sets `app.card`.
    ClearDefaultCard {
        account: i64,
    },
    /// Returns `app.card`, and whether there was a session lock to release.
    ReadSession,
    DeleteCard {
        id: i64,
    },
    InsertEntry {
        id: i64,
        account: i64,
    },
    InsertCharge {
        id: i64,
        account: i64,
        amount: i64,
    },
    DeleteCharges {
        account: i64,
    },
    CheckConstraints,
    InsertJob {
        id: i64,
        queue: i64,
    },
    ClaimJobs {
        queue: i64,
    },
    DeleteJobs {
        queue: i64,
    },
    CopyItems {
        ids: RangeInclusive<i64>,
    },
    InsertItems {
        ids: RangeInclusive<i64>,
    },
    UpdateItems {
        ids: RangeInclusive<i64>,
    },
    DeleteItems {
        ids: RangeInclusive<i64>,
    },
    /// An `UpdateItems` in a function, which returns nothing about the rows.
    RaiseItems {
        ids: RangeInclusive<i64>,
    },
    /// Computes its row from the newest one.
    InsertPosting {
        amount: i64,
    },
    TruncateItems,
    /// DDL that changes no answer.
    Alter(&'static str),
    LockTable {
        table: Table,
        mode: TableMode,
    },
    RestartTickets {
        first: i64,
    },
    DrawTicket,
    LockAdvisory {
        key: i64,
    },
    Savepoint,
    RollbackToSavepoint,
    RecordCommit {
        transaction_index: usize,
    },
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    Accounts,
    Cards,
    Entries,
    Charges,
    Jobs,
    Items,
    /// The model has one row, with the newest balance and the sum of the amounts.
    Postings,
    /// It has no rows, but its keys can be locked.
    AdvisoryLocks,
}

pub const TABLES: [Table; 6] =
    [Table::Accounts, Table::Cards, Table::Entries, Table::Charges, Table::Jobs, Table::Items];

pub const MAX_ITEM_ID: i64 = 150 + 60;

const ALTERATIONS: [&str; 10] = [
    "CREATE INDEX IF NOT EXISTS odd_items ON items (value, id) WHERE id % 2 = 1",
    "DROP INDEX IF EXISTS odd_items",
    "ALTER TABLE accounts ADD COLUMN IF NOT EXISTS note int DEFAULT 7",
    "ALTER TABLE accounts DROP COLUMN IF EXISTS note",
    "ALTER TABLE items ALTER COLUMN value TYPE bigint USING value + 0",
    "ALTER TABLE jobs ALTER COLUMN queue TYPE int USING queue + 0",
    "LOCK TABLE items",
    "ALTER TABLE accounts VALIDATE CONSTRAINT accounts_balance_check",
    "DO $$ BEGIN PERFORM FROM items; END $$",
    "DO $$ BEGIN PERFORM FROM jobs; DROP TABLE IF EXISTS drafts; CREATE TABLE drafts AS TABLE items; END $$",
];

impl Operation {
    /// Returns statements that run one after the other. Keys are few, so that they collide.
    /// No other call has the same `serial_number`.
    pub fn draw(environment: &Environment, kind: u64, serial_number: i64) -> Vec<Self> {
        let draw = |range| environment.draw_number(range) as i64;
        let (account, id, queue, code) = (draw(1..=4), draw(1..=8), draw(1..=4), draw(1..=10));
        let (first_item, amount, flag) = (draw(1..=150), draw(1..=7), draw(0..=2) > 0);
        let ids = first_item..=first_item + environment.choose(&[0, 0, 3, 60]);
        vec![match kind {
            0 => Self::Scan(environment.choose(&TABLES)),
            1 => Self::SumItems { values: amount - 1..=amount + 2 },
            2 => Self::ListEntries { account },
            3 => Self::UpsertAccount { id: account, amount },
            4 => Self::AddBalance { id: account, amount: if flag { amount } else { -3 * amount } },
            5 => Self::StampAccount { id: account },
            6 => Self::LockAccount { id: account },
            7 if flag => Self::UpsertAccount { id: account, amount },
            7 => Self::DeleteAccount { id: account },
            8 | 9 => Self::InsertCard {
                id,
                account,
                is_default: flag,
                code,
                ignores_conflict: kind == 8,
            },
            10 => Self::RecodeCard { id, code },
            Self::SESSION_LOCK_KIND => {
                return vec![Self::ClearDefaultCard { account }, Self::ReadSession];
            }
            12 => Self::DeleteCard { id },
            13 => Self::InsertEntry { id: draw(1..=40), account },
            14 if flag => Self::InsertCharge { id: serial_number, account, amount },
            14 => {
                return vec![
                    Self::InsertCharge { id: serial_number, account, amount },
                    Self::CheckConstraints,
                ];
            }
            15 => Self::DeleteCharges { account },
            16 => Self::InsertJob { id: serial_number, queue },
            17 => Self::ClaimJobs { queue },
            18 => Self::DeleteJobs { queue },
            19 => return vec![Self::DeleteItems { ids: ids.clone() }, Self::CopyItems { ids }],
            20 => Self::InsertItems { ids },
            21 => Self::UpdateItems { ids },
            22 => Self::DeleteItems { ids },
            23 => Self::DrawTicket,
            24 => Self::LockAdvisory { key: draw(1..=2) },
            25 => Self::LockTable {
                table: environment.choose(&[Table::Accounts, Table::Items]),
                mode: environment.choose(&TABLE_MODES),
            },
            27 => Self::RaiseItems { ids: first_item..=first_item + 60 },
            // Postings that cancel each other leave the last balance as it was.
            28 => Self::InsertPosting { amount: amount % 3 - 1 },
            _ if flag => Self::Alter(environment.choose(&ALTERATIONS)),
            _ if id > 2 => Self::RestartTickets { first: serial_number * 1_000_000 },
            _ => Self::TruncateItems,
        }]
    }

    pub const KINDS: RangeInclusive<u64> = 0..=26;
    pub const SESSION_LOCK_KIND: u64 = 11;
    /// The kinds whose answers do not show what they have written.
    pub const HIDDEN_KINDS: [u64; 2] = [27, 28];
    /// The kinds that insert a row into a table whose indexes are built concurrently.
    pub const INDEXED_KINDS: [u64; 3] = [8, 13, 16];
    /// Scans, increments, locks and stamps of accounts.
    pub const ACCOUNT_KINDS: [u64; 8] = [0, 0, 4, 4, 4, 5, 6, 13];

    /// Returns an operation whose writes the checker can infer without a serial order.
    pub fn adapt_to_read_committed(self) -> Self {
        match self {
            Self::RaiseItems { ids } => Self::UpdateItems { ids },
            Self::InsertPosting { .. } => Self::Scan(Table::Postings),
            operation => operation,
        }
    }

    pub fn is_query(&self) -> bool {
        matches!(self, Self::Scan(_) | Self::SumItems { .. } | Self::ListEntries { .. })
    }

    pub fn format_sql(&self) -> String {
        let between =
            |range: &RangeInclusive<i64>| format!("BETWEEN {} AND {}", range.start(), range.end());
        match self {
            Self::Scan(table) => format!(
                "SELECT id, {} ORDER BY id",
                match table {
                    Table::Accounts => "balance, stamp, entry_count FROM accounts",
                    Table::Cards =>
                        "coalesce(account_id, 0), is_default::int, substr(code, 2) FROM cards",
                    Table::Entries => "account_id, 0, 0 FROM entries",
                    Table::Charges => "account_id, amount, 0 FROM charges",
                    Table::Jobs => "queue, 0, 0 FROM jobs JOIN job_notes ON job_id = id",
                    Table::Items => "value, 0, 0 FROM items WHERE length(padding) = 700",
                    Table::Postings =>
                        "balance, total, 0 FROM (SELECT 1 AS id, balance, sum(amount) OVER () AS total \
                         FROM postings ORDER BY postings.id DESC LIMIT 1) AS newest",
                    Table::AdvisoryLocks => unreachable!("it is not a table"),
                }
            ),
            Self::SumItems { values } => {
                format!("SELECT coalesce(sum(id), 0) FROM items WHERE value {}", between(values))
            }
            Self::ListEntries { account } => {
                format!("SELECT id FROM entries WHERE account_id = {account}")
            }
            Self::UpsertAccount { id, amount } => format!(
                "INSERT INTO accounts (id, balance) VALUES ({id}, {amount}) ON CONFLICT (id) \
                 DO UPDATE SET balance = accounts.balance + excluded.balance RETURNING balance"
            ),
            Self::AddBalance { id, amount } => {
                format!("UPDATE accounts SET balance = balance + {amount} WHERE id = {id}")
            }
            Self::StampAccount { id } => format!(
                "UPDATE accounts SET stamp = nextval('stamps') WHERE id = {id} RETURNING stamp"
            ),
            Self::LockAccount { id } => {
                format!("SELECT balance FROM accounts WHERE id = {id} FOR UPDATE")
            }
            Self::DeleteAccount { id } => format!("DELETE FROM accounts WHERE id = {id}"),
            Self::InsertCard { id, account, is_default, code, ignores_conflict } => format!(
                "INSERT INTO cards VALUES ({id}, {account}, {is_default}, 'c{code}') {}",
                if *ignores_conflict { "ON CONFLICT DO NOTHING" } else { "" }
            ),
            Self::RecodeCard { id, code } => {
                format!("UPDATE cards SET code = 'C{code}' WHERE id = {id}")
            }
            Self::ClearDefaultCard { account } => format!(
                "UPDATE cards SET is_default = false WHERE account_id = {account} AND is_default \
                 RETURNING set_config('app.card', id::text, true) || pg_advisory_lock_shared(9)::text"
            ),
            Self::ReadSession => {
                "SELECT coalesce(nullif(current_setting('app.card', true), ''), '0'), \
                 pg_advisory_unlock_shared(9)::int"
                    .to_owned()
            }
            Self::DeleteCard { id } => format!("DELETE FROM cards WHERE id = {id}"),
            Self::InsertEntry { id, account } => {
                format!("INSERT INTO entries VALUES ({id}, {account})")
            }
            Self::InsertCharge { id, account, amount } => {
                format!("INSERT INTO charges VALUES ({id}, {account}, {amount})")
            }
            Self::DeleteCharges { account } => {
                format!("DELETE FROM charges WHERE account_id = {account} RETURNING id")
            }
            Self::CheckConstraints => "SET CONSTRAINTS ALL IMMEDIATE".to_owned(),
            Self::InsertJob { id, queue } => format!(
                "WITH job AS (INSERT INTO jobs VALUES ({id}, {queue}) RETURNING id) \
                 INSERT INTO job_notes SELECT id FROM job"
            ),
            Self::ClaimJobs { queue } => {
                format!("SELECT id FROM jobs WHERE queue = {queue} FOR UPDATE SKIP LOCKED")
            }
            Self::DeleteJobs { queue } => {
                format!("DELETE FROM jobs WHERE queue = {queue} RETURNING id")
            }
            Self::CopyItems { .. } => "COPY items (id, value) FROM STDIN".to_owned(),
            Self::InsertItems { ids } => format!(
                "INSERT INTO items (id, value) SELECT id, 0 FROM generate_series({}, {}) AS id \
                 ON CONFLICT DO NOTHING RETURNING id",
                ids.start(),
                ids.end()
            ),
            Self::UpdateItems { ids } => format!(
                "UPDATE items SET value = value + 1 WHERE id {} RETURNING id, value",
                between(ids)
            ),
            Self::DeleteItems { ids } => {
                format!("DELETE FROM items WHERE id {} RETURNING id", between(ids))
            }
            Self::RaiseItems { ids } => {
                format!("SELECT raise_items({}, {})", ids.start(), ids.end())
            }
            Self::InsertPosting { amount } => format!(
                "INSERT INTO postings (amount, balance) VALUES ({amount}, \
                 {amount} + coalesce((SELECT balance FROM postings ORDER BY id DESC LIMIT 1), 0))"
            ),
            Self::TruncateItems => "TRUNCATE items".to_owned(),
            Self::Alter(sql) => (*sql).to_owned(),
            Self::LockTable { table, mode } => format!("LOCK {table:?} IN {} MODE", mode.name),
            Self::RestartTickets { first } => {
                format!("ALTER SEQUENCE tickets RESTART WITH {first}")
            }
            Self::DrawTicket => "SELECT nextval('tickets')".to_owned(),
            Self::LockAdvisory { key } => {
                format!("SELECT length(pg_advisory_xact_lock({key})::text)")
            }
            Self::Savepoint => "SAVEPOINT latest".to_owned(),
            Self::RollbackToSavepoint => "ROLLBACK TO latest".to_owned(),
            Self::RecordCommit { transaction_index } => {
                format!("INSERT INTO commits VALUES ({transaction_index})")
            }
            Self::Commit => "COMMIT".to_owned(),
        }
    }
}
