//! Times common statements on an in-memory database: `cargo bench -p celldb-sql`.

#[allow(dead_code)]
#[path = "../tests/compiler/database.rs"]
mod database;

use std::time::Instant;

use celldb_sql::{PlanCache, RowSink, execute};
use celldb_sql_types::{FixedTimeContext, SqlResult, TimeZone, Timestamp, Value};
use database::Database;

const ACCOUNT_COUNT: i64 = 1000;
const SCHEMA: &str = "
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL CHECK (balance >= 0));
    CREATE TABLE ledger (id bigint GENERATED ALWAYS AS IDENTITY, account_id bigint NOT NULL REFERENCES accounts,
        note text NOT NULL, amount numeric(18, 2) NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
    CREATE INDEX ON ledger (account_id, id);
    CREATE TABLE events (id bigint PRIMARY KEY, note text NOT NULL, amount numeric(18, 2));
    INSERT INTO accounts SELECT n, 100 FROM generate_series(0, 999) n;
    INSERT INTO ledger (account_id, note, amount) SELECT n % 1000, 'note ' || n, n % 997 / 7.0 FROM generate_series(1, 200000) n";

struct Discard;

impl RowSink for Discard {
    fn write_row(&mut self, _row: &[Value]) -> SqlResult<()> {
        Ok(())
    }
}

/// Prints the time of one call of `operation` in the fastest of five rounds.
fn measure(name: &str, call_count: i64, mut operation: impl FnMut(i64)) {
    let measure_round = |round| {
        let start = Instant::now();
        (round * call_count..(round + 1) * call_count).for_each(&mut operation);
        start.elapsed() / call_count as u32
    };
    println!("{:>10.2?}  {name}", (0..5).map(measure_round).min().unwrap_or_default());
}

fn main() {
    let database = Database::new(SCHEMA);
    let Database { connection, catalog, host } = &database;
    connection.get_sqlite().execute_batch("BEGIN").unwrap();
    let run = |plan: &_, parameters: &[Value]| {
        execute(plan, connection, parameters, host, &mut Discard).unwrap();
        host.row_locks.borrow_mut().clear();
        host.key_locks.borrow_mut().clear();
    };
    for (sql, call_count, key_count) in [
        ("SELECT count(*) FROM ledger WHERE amount > $1::bigint", 2, 9),
        ("SELECT sum(amount) FROM ledger WHERE id > $1", 2, 9),
        ("SELECT id % 10, sum(amount * 1.1) FROM ledger WHERE id + 1 > $1 GROUP BY 1", 2, 9),
        ("SELECT id FROM ledger WHERE id > $1 ORDER BY amount DESC LIMIT 10", 2, 9),
        ("SELECT balance FROM accounts WHERE id = $1", 20_000, ACCOUNT_COUNT),
        ("SELECT balance FROM accounts WHERE id = $1 FOR UPDATE", 20_000, ACCOUNT_COUNT),
        (
            "SELECT id, note, amount FROM ledger WHERE account_id = $1 ORDER BY id DESC LIMIT 20",
            2000,
            ACCOUNT_COUNT,
        ),
        ("UPDATE accounts SET balance = balance + 1.25 WHERE id = $1", 20_000, ACCOUNT_COUNT),
        ("INSERT INTO events VALUES ($1, 'note', 1.25)", 20_000, i64::MAX),
        (
            "INSERT INTO events VALUES ($1, '', 1) ON CONFLICT (id) DO UPDATE SET amount = events.amount + 1",
            20_000,
            ACCOUNT_COUNT,
        ),
        (
            "INSERT INTO ledger (account_id, note, amount) VALUES ($1, 'note', 1.25)",
            20_000,
            ACCOUNT_COUNT,
        ),
    ] {
        let plan = database.compile(sql).unwrap();
        measure(sql, call_count, |index| run(&plan, &[Value::Int(index % key_count)]));
    }
    let cache = PlanCache::new(64 << 20);
    let context =
        FixedTimeContext { time_zone: TimeZone::default(), transaction_time: Timestamp(0) };
    let format_update = |index| {
        format!(
            "UPDATE accounts SET balance = balance + {index}.25 WHERE id = {}",
            index % ACCOUNT_COUNT
        )
    };
    measure("the update with literals, normalized", 20_000, |index| {
        let (plan, parameters) =
            cache.prepare_with_literals(&format_update(index), catalog, &context).unwrap();
        run(&plan, &parameters);
    });
    measure("the update with literals, compiled each time", 2000, |index| {
        run(&database.compile(&format_update(index)).unwrap(), &[]);
    });
    measure("opening a connection", 2000, |_| {
        celldb_sql::SqlConnection::new(rusqlite::Connection::open_in_memory().unwrap()).unwrap();
    });
}
