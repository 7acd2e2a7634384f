//! The requests of the sale, as PostgreSQL messages.

use bytes::Bytes;
use celldb_postgres_wire::backend::write_message;
use rand::Rng;
use rand::rngs::StdRng;

const MERCHANT_COUNT: u64 = 10;
const PAYMENTS_PER_ACCOUNT: u64 = 20;

const STATEMENTS: [(&str, &str); 10] = [
    ("begin", "BEGIN"),
    ("commit", "COMMIT"),
    ("lock_balance", "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE"),
    ("insert_payment", "INSERT INTO payments VALUES ($1, $2, $3, $4)"),
    (
        "insert_ledger",
        "INSERT INTO ledger (account_id, payment_key, amount) VALUES ($1, $2, $3), ($4, $5, $6)",
    ),
    ("debit", "UPDATE accounts SET balance = balance - $2 WHERE id = $1"),
    ("credit", "UPDATE accounts SET balance = balance + $2 WHERE id = $1"),
    ("read_balance", "SELECT balance FROM accounts WHERE id = $1"),
    (
        "read_payment",
        "SELECT payer_id, merchant_id, amount, created_at FROM payments WHERE key = $1",
    ),
    (
        "read_ledger",
        "SELECT id, payment_key, amount FROM ledger WHERE account_id = $1 ORDER BY id DESC LIMIT 20",
    ),
];

pub struct Workload {
    random: StdRng,
    account_count: u64,
    payment_count: u64,
}

impl Workload {
    pub fn new(random: StdRng, payment_count: u64) -> Self {
        Self { random, account_count: payment_count / PAYMENTS_PER_ACCOUNT, payment_count }
    }

    /// Returns a Query that creates and fills the tables.
    pub fn encode_setup(&self) -> Bytes {
        let (account_count, last_payment) = (self.account_count, self.payment_count - 1);
        let script = format!(
            "CREATE TABLE accounts (
                id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL CHECK (balance >= 0));
            CREATE TABLE payments (
                key text PRIMARY KEY, payer_id bigint NOT NULL, merchant_id bigint NOT NULL,
                amount numeric(18,2) NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
            CREATE INDEX ON payments (payer_id, created_at);
            CREATE TABLE ledger (
                id bigint GENERATED ALWAYS AS IDENTITY, account_id bigint NOT NULL,
                payment_key text NOT NULL, amount numeric(18,2) NOT NULL);
            CREATE INDEX ON ledger (account_id, id);
            INSERT INTO accounts SELECT n, 1e9 FROM generate_series(0, {account_count}) n;
            INSERT INTO payments
                SELECT repeat(lpad(to_hex(n * 2654435761 % 4294967296), 8, '0'), 4),
                    n * 7919 % {account_count}, n % {MERCHANT_COUNT}, 1.25
                FROM generate_series(0::bigint, {last_payment}) n;
            INSERT INTO ledger (account_id, payment_key, amount)
                SELECT payer_id, key, amount FROM payments"
        );
        let mut data = Vec::new();
        write_parts(&mut data, b'Q', &[script.as_bytes(), b"\0"]);
        data.into()
    }

    /// Returns the round trips of a look-up or, one time in five, of a payment.
    pub fn generate_request(&mut self) -> Vec<Bytes> {
        let payer = &*self.random.random_range(MERCHANT_COUNT..self.account_count).to_string();
        let call = match self.random.random_range(0..15) {
            0..4 => encode_call("read_balance", &[payer]),
            4..8 => encode_call("read_ledger", &[payer]),
            8..12 => {
                let key = format_key(self.random.random_range(0..self.payment_count));
                encode_call("read_payment", &[&key])
            }
            _ => return self.generate_payment(payer),
        };
        vec![add_sync(call)]
    }

    /// Half of the payments are interactive, and half credit account 0.
    fn generate_payment(&mut self, payer: &str) -> Vec<Bytes> {
        let key = &*format_key(self.payment_count);
        self.payment_count += 1;
        let merchant_count = if self.random.random() { 1 } else { MERCHANT_COUNT };
        let merchant = &*self.random.random_range(0..merchant_count).to_string();
        let mut calls = vec![
            encode_call("begin", &[]),
            encode_call("insert_payment", &[key, payer, merchant, "1.25"]),
            encode_call("insert_ledger", &[payer, key, "-1.25", merchant, key, "1.25"]),
            encode_call("debit", &[payer, "1.25"]),
            encode_call("credit", &[merchant, "1.25"]),
            encode_call("commit", &[]),
        ];
        if self.random.random() {
            return vec![add_sync(calls.concat())];
        }
        calls.insert(1, encode_call("lock_balance", &[payer]));
        calls.into_iter().map(add_sync).collect()
    }
}

/// Returns the request that prepares a session's statements.
pub fn encode_preparation() -> Bytes {
    let mut data = Vec::new();
    for (name, text) in STATEMENTS {
        write_parts(&mut data, b'P', &[name.as_bytes(), b"\0", text.as_bytes(), b"\0\0\0"]);
    }
    add_sync(data)
}

fn format_key(payment_number: u64) -> String {
    format!("{:08x}", (payment_number * 2_654_435_761) as u32).repeat(4)
}

/// Returns a Bind with text `values`, and an Execute.
fn encode_call(statement: &str, values: &[&str]) -> Vec<u8> {
    let mut parameters = (values.len() as u32).to_be_bytes().to_vec();
    for value in values {
        parameters.extend((value.len() as u32).to_be_bytes());
        parameters.extend(value.as_bytes());
    }
    let mut data = Vec::new();
    write_parts(&mut data, b'B', &[b"\0", statement.as_bytes(), b"\0", &parameters, &[0; 2]]);
    write_parts(&mut data, b'E', &[&[0; 5]]);
    data
}

fn add_sync(mut data: Vec<u8>) -> Bytes {
    write_parts(&mut data, b'S', &[]);
    data.into()
}

fn write_parts(data: &mut Vec<u8>, tag: u8, parts: &[&[u8]]) {
    write_message(data, tag, |data| parts.iter().for_each(|part| data.extend(*part)));
}
