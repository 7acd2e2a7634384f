//! The schema and statements of the sale.

use crate::postgres::Statement;

pub const CREATE_SCHEMA: &str = "
    DROP TABLE IF EXISTS bench_ledger;
    DROP TABLE IF EXISTS bench_payments;
    DROP TABLE IF EXISTS bench_accounts;
    CREATE TABLE bench_accounts (
        id bigint PRIMARY KEY,
        balance numeric(18,2) NOT NULL CHECK (balance >= 0)
    );
    CREATE TABLE bench_payments (
        idempotency_key text PRIMARY KEY,
        payer_id bigint NOT NULL,
        merchant_id bigint NOT NULL,
        amount numeric(18,2) NOT NULL,
        created_at timestamptz NOT NULL DEFAULT now()
    );
    CREATE INDEX bench_payments_by_payer ON bench_payments (payer_id, created_at);
    CREATE TABLE bench_ledger (
        id bigint GENERATED ALWAYS AS IDENTITY,
        account_id bigint NOT NULL,
        payment_key text NOT NULL,
        amount numeric(18,2) NOT NULL
    );
    CREATE INDEX bench_ledger_by_account ON bench_ledger (account_id, id);";

/// The `LIMIT` of [`READ_LEDGER`].
pub const LEDGER_PAGE_SIZE: usize = 20;

pub const LOCK_BALANCE: Statement = Statement {
    name: "lock_balance",
    sql: "SELECT balance FROM bench_accounts WHERE id = $1 FOR UPDATE",
};

/// Fails with 23505 if an earlier attempt committed.
pub const INSERT_PAYMENT: Statement = Statement {
    name: "insert_payment",
    sql: "INSERT INTO bench_payments (idempotency_key, payer_id, merchant_id, amount) \
          VALUES ($1, $2, $3, $4)",
};

pub const INSERT_LEDGER: Statement = Statement {
    name: "insert_ledger",
    sql: "INSERT INTO bench_ledger (account_id, payment_key, amount) \
          VALUES ($1, $2, $3), ($4, $5, $6)",
};

/// Fails with 23514 if the balance does not suffice.
pub const DEBIT: Statement = Statement {
    name: "debit",
    sql: "UPDATE bench_accounts SET balance = balance - $2 WHERE id = $1",
};

pub const CREDIT: Statement = Statement {
    name: "credit",
    sql: "UPDATE bench_accounts SET balance = balance + $2 WHERE id = $1",
};

pub const READ_BALANCE: Statement =
    Statement { name: "read_balance", sql: "SELECT balance FROM bench_accounts WHERE id = $1" };

pub const READ_PAYMENT: Statement = Statement {
    name: "read_payment",
    sql: "SELECT payer_id, merchant_id, amount, created_at FROM bench_payments \
          WHERE idempotency_key = $1",
};

pub const READ_LEDGER: Statement = Statement {
    name: "read_ledger",
    sql: "SELECT id, payment_key, amount FROM bench_ledger WHERE account_id = $1 \
          ORDER BY id DESC LIMIT 20",
};

pub const STATEMENTS: &[Statement] = &[
    LOCK_BALANCE,
    INSERT_PAYMENT,
    INSERT_LEDGER,
    DEBIT,
    CREDIT,
    READ_BALANCE,
    READ_PAYMENT,
    READ_LEDGER,
];
