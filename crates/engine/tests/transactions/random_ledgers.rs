//! Runs concurrent postings to ledgers of generated forms, and compares each with a serial execution.
//!
//! A posting obtains a position, finds the row with the highest one, and stores its own balance there.
//! Postings that ran one after another leave a chain: in the order of the positions, each balance is the
//! previous one plus an amount. `LEDGER_SEED_COUNT` sets the number of seeds.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::{block_on, run_coroutine};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::spawn_local;

use crate::harness::{Client, Fixture, run_test, sleep};

const CLIENT_COUNT: i64 = 3;
const POSTINGS_PER_CLIENT: i64 = 3;

/// Each is a type, a new value, and a number that is computed from `$value` and grows with each call.
const POSITIONS: [(&str, &str, &str); 11] = [
    ("bigint", "nextval('up')", "$value"),
    ("bigint", "-nextval('down')", "$value"),
    ("bigint", "nextval('down')", "(-$value)"),
    ("bigint", "txid_current()", "$value"),
    ("text", "to_char(nextval('up'), 'FM0000')", "$value::int"),
    ("jsonb", "jsonb_build_object('n', nextval('up'))", "($value ->> 'n')::int"),
    ("uuid", "lpad(nextval('up')::text, 32, '0')::uuid", "right($value::text, 9)::int"),
    ("numeric", "extract(epoch FROM now())", "$value"),
    ("timestamptz", "now()", "extract(epoch FROM $value)"),
    ("timestamptz", "clock_timestamp()", "extract(epoch FROM $value)"),
    ("timestamp", "statement_timestamp()", "extract(epoch FROM $value)"),
];

/// How the position gets from its source to the row.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Carrier {
    /// The posting's write calls the source, after an unrelated row has got a time.
    Call,
    Literal,
    LiteralFromSavepoint,
    CurrentValue,
    RequestRow,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    Append,
    /// The postings alternate between two tables.
    TwoTables,
    /// Each posting overwrites one of three rows.
    Slots,
}

/// Each returns rows of a rank and a balance, of which the client takes the highest. A first statement
/// returns the keys for a second, which runs for each `$key` or once for all `$keys`.
const QUERIES: [&str; 22] = [
    "SELECT 0, balance FROM $rows WHERE account = $account ORDER BY $rank DESC LIMIT 1",
    "SELECT $rank, balance FROM $rows WHERE account = $account",
    "SELECT $rank, balance FROM $rows WHERE account = $account ORDER BY id DESC LIMIT 99",
    "SELECT 0, balance FROM $rows WHERE account = $account AND $rank < $own
     ORDER BY $rank DESC LIMIT 1",
    "SELECT $rank, balance FROM $rows WHERE account = $account AND NOT $rank >= $own",
    "SELECT $rank, balance FROM $rows WHERE account = $account AND sign($rank - $own) = -1",
    "SELECT 0, balance FROM $rows WHERE account = $account
     AND $rank = (SELECT max($rank) FROM $rows WHERE account = $account)",
    "SELECT 0, balance FROM (SELECT balance, row_number() OVER (ORDER BY $rank DESC) n FROM $rows
     WHERE account = $account) r WHERE n = 1",
    "SELECT 0, balance FROM (SELECT $rank AS r, * FROM $rows) a WHERE account = $account
     AND NOT EXISTS (SELECT FROM $rows WHERE account = $account AND $rank > a.r)",
    "SELECT 0, (array_agg(balance ORDER BY $rank DESC))[1] FROM $rows WHERE account = $account",
    "SELECT (j ->> 'r')::numeric, j -> 'balance' FROM (SELECT to_jsonb(e) j
     FROM (SELECT $rank AS r, * FROM $rows) e WHERE account = $account) e",
    "SELECT r, balance FROM ranked WHERE account = $account",
    "SELECT 0, find_balance($account)",
    "SELECT 0, balance FROM $rows WHERE id IN (SELECT unnest(ids) FROM heads WHERE id = $account)
     ORDER BY $rank DESC LIMIT 1",
    "SELECT id FROM $rows WHERE account = $account;
     SELECT 0, balance FROM $rows WHERE id IN ($keys) ORDER BY $rank DESC LIMIT 1",
    "SELECT id FROM $rows WHERE account = $account; SELECT $rank, balance FROM $rows WHERE id = $key",
    "SELECT unnest(ids) FROM heads WHERE id = $account;
     SELECT $rank, balance FROM $rows WHERE id = $key",
    "SELECT unnest(ids) FROM heads WHERE id = $account;
     SELECT $rank, balance FROM $rows WHERE id IN ($keys) AND $rank < $own",
    "SELECT unnest(ids) FROM heads WHERE id = $account;
     SELECT 0, balance FROM entries WHERE id IN ($keys) ORDER BY $rank DESC LIMIT 1 FOR UPDATE",
    "UPDATE entries SET account = account WHERE account = $account RETURNING $rank, balance",
    "SELECT 0, balance FROM entries WHERE account = $account AND $rank < $own
     ORDER BY $rank DESC LIMIT 1 FOR UPDATE",
    LOCKED_LOOKUPS,
];
/// On slots, no server can tell it from a transfer that sets `updated_at`, which must commit.
const LOCKED_LOOKUPS: &str = "SELECT unnest(ids) FROM heads WHERE id = $account;
    SELECT $rank, balance FROM entries WHERE id = $key FOR UPDATE";

#[derive(Clone, Debug)]
struct Form {
    position: (&'static str, &'static str, &'static str),
    carrier: Carrier,
    layout: Layout,
    query: &'static str,
    /// Whether the account is locked before the posting obtains any value.
    locks_first: bool,
}

impl Form {
    fn generate(random: &mut StdRng) -> Self {
        use Carrier::*;
        loop {
            let form = Self {
                position: *POSITIONS.choose(random).unwrap(),
                carrier: *[Call, Literal, LiteralFromSavepoint, CurrentValue, RequestRow]
                    .choose(random)
                    .unwrap(),
                layout: *[Layout::Append, Layout::TwoTables, Layout::Slots].choose(random).unwrap(),
                query: QUERIES.choose(random).unwrap(),
                locks_first: random.random_ratio(1, 6),
            };
            let is_impossible = (form.carrier == Call && form.query.contains("$own"))
                || (form.carrier == CurrentValue && form.position.1.contains("_timestamp"))
                || (form.layout == Layout::TwoTables && form.query.contains("entries"))
                || (form.layout == Layout::Slots && form.query == LOCKED_LOOKUPS);
            if !is_impossible {
                return form;
            }
        }
    }

    fn expand(&self, sql: &str) -> String {
        let rows = if self.layout == Layout::TwoTables { "both_tables" } else { "entries" };
        sql.replace("$rank", &self.position.2.replace("$value", "position")).replace("$rows", rows)
    }

    fn create_schema(&self, client: &Client) {
        let (position_type, new_position, _) = self.position;
        client.run_all(&self.expand(&format!(
            "CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -1;
             CREATE TABLE heads (id int PRIMARY KEY, ids int[]);
             CREATE TABLE requests (id int PRIMARY KEY, position {position_type},
                 created_at timestamptz DEFAULT now());
             CREATE TABLE entries (id int PRIMARY KEY, account int, position {position_type}, balance int);
             CREATE TABLE other_entries (LIKE entries INCLUDING ALL);
             CREATE VIEW both_tables AS TABLE entries UNION ALL TABLE other_entries;
             CREATE VIEW ranked AS SELECT $rank AS r, * FROM $rows;
             INSERT INTO entries SELECT i, i / 3, {new_position}, 0 FROM generate_series(3, 8) i;
             INSERT INTO heads VALUES (1, '{{3,4,5}}'), (2, '{{6,7,8}}')"
        )));
        let definition =
            "CREATE FUNCTION find_balance(account_id int) RETURNS int LANGUAGE plpgsql AS $$
             DECLARE entry_id int; entry record; best_rank numeric; best_balance int;
             BEGIN FOREACH entry_id IN ARRAY (SELECT ids FROM heads WHERE id = account_id) LOOP
                 SELECT r, balance INTO entry FROM ranked WHERE id = entry_id;
                 IF best_rank IS NULL OR entry.r > best_rank THEN
                     best_rank := entry.r; best_balance := entry.balance;
                 END IF;
             END LOOP; RETURN best_balance; END $$";
        assert_eq!(client.run(definition), "CREATE FUNCTION");
    }
}

/// A transaction that waits for a random time before each statement.
struct Posting<'a> {
    form: &'a Form,
    client: &'a Client,
    random: &'a mut StdRng,
    id: i64,
    account: i64,
}

impl Posting<'_> {
    /// Returns `None` after 40001.
    fn run(&mut self, sql: &str) -> Option<String> {
        sleep(Duration::from_millis(self.random.random_range(0..4u64).pow(2)));
        let sql = self.form.expand(sql).replace("$account", &self.account.to_string());
        match self.client.try_run(&sql) {
            Err(error) if error.state.as_str() == "40001" => None,
            result => Some(result.unwrap_or_else(|error| panic!("{sql}: {error}"))),
        }
    }

    /// Returns an expression for the position.
    fn obtain_position(&mut self) -> Option<String> {
        let (id, (position_type, new_position, _)) = (self.id, self.form.position);
        let select = format!("SELECT ({new_position})::{position_type}");
        let value = match self.form.carrier {
            Carrier::Call => {
                self.run(&format!("INSERT INTO requests (id) VALUES ({id})"))?;
                new_position.to_owned()
            }
            Carrier::Literal => format!("'{}'", self.run(&select)?),
            Carrier::LiteralFromSavepoint => {
                self.run("SAVEPOINT")?;
                let value = self.run(&select)?;
                self.run("ROLLBACK TO")?;
                format!("'{value}'")
            }
            Carrier::CurrentValue => {
                self.run(&select)?;
                new_position.replace("nextval('up')", "lastval()").replace("nextval", "currval")
            }
            Carrier::RequestRow => {
                self.run(&format!("INSERT INTO requests VALUES ({id}, {new_position})"))?;
                format!("SELECT position FROM requests WHERE id = {id}")
            }
        };
        Some(format!("({value})::{position_type}"))
    }

    fn find_balance(&mut self, position: &str) -> Option<i64> {
        let own_rank = self.form.position.2.replace("$value", position);
        let query = self.form.query.replace("$own", &own_rank);
        let statements = match query.split_once(';') {
            None => vec![query],
            Some((search, lookup)) => {
                let keys = self.run(search)?;
                match lookup.contains("$keys") {
                    true => vec![lookup.replace("$keys", &keys)],
                    false => keys.split(", ").map(|key| lookup.replace("$key", key)).collect(),
                }
            }
        };
        let mut rows = Vec::new();
        for statement in statements {
            rows.extend(parse_rows(&self.run(&statement)?));
        }
        // A bound excludes all slots once later postings have overwritten them.
        rows.into_iter().max_by(|left, right| left.0.total_cmp(&right.0)).map(|row| row.1)
    }

    /// Returns `None` unless the posting has committed.
    fn post(&mut self, amount: i64) -> Option<()> {
        const LOCK: &str = "SELECT ids FROM heads WHERE id = $account FOR UPDATE";
        let (id, form) = (self.id, self.form);
        self.run("BEGIN")?;
        if form.locks_first {
            self.run(LOCK)?;
        }
        let position = self.obtain_position()?;
        self.run(LOCK)?;
        let balance = self.find_balance(&position)? + amount;
        if form.layout == Layout::Slots {
            let assignments = format!("position = {position}, balance = {balance}");
            let keys = self.run("SELECT ids[1] FROM heads WHERE id = $account")?;
            self.run(&format!("UPDATE entries SET {assignments} WHERE id = {keys}"))?;
            self.run("UPDATE heads SET ids = ids[2:] || ids[1] WHERE id = $account")?;
        } else {
            let table = match form.layout {
                Layout::TwoTables if id % 2 == 0 => "other_entries",
                _ => "entries",
            };
            self.run(&format!(
                "INSERT INTO {table} VALUES ({id}, $account, {position}, {balance})"
            ))?;
            self.run(&format!("UPDATE heads SET ids = ids || {id} WHERE id = $account"))?;
        }
        self.run("COMMIT").map(drop)
    }
}

fn parse_rows(text: &str) -> Vec<(f64, i64)> {
    let rows = text.split(", ").filter_map(|row| row.split_once('|'));
    rows.map(|(rank, balance)| (rank.parse().unwrap(), balance.parse().unwrap())).collect()
}

/// Returns how the ledger of `seed` differs from a serial execution.
fn find_anomaly(fixture: &Fixture, seed: u64) -> Option<String> {
    let form = Rc::new(Form::generate(&mut StdRng::seed_from_u64(seed)));
    form.create_schema(&fixture.connect());
    // The account and the amount of each commit, in their order.
    let commits = Rc::new(RefCell::new(Vec::new()));
    let start_client = |client_index: i64| {
        let (form, client, commits) = (form.clone(), fixture.connect(), commits.clone());
        spawn_local(run_coroutine(move || {
            let random = &mut StdRng::seed_from_u64(seed << 8 | client_index as u64);
            for index in
                client_index * POSTINGS_PER_CLIENT..(client_index + 1) * POSTINGS_PER_CLIENT
            {
                let (account, amount) = (1 + i64::from(random.random_ratio(1, 5)), 1 << index);
                let mut posting =
                    Posting { form: &form, client: &client, random, id: 10 + index, account };
                match posting.post(amount) {
                    Some(()) => commits.borrow_mut().push((account, amount)),
                    None => client.run_all("ROLLBACK"),
                }
            }
        }))
    };
    for client in Vec::from_iter((0..CLIENT_COUNT).map(start_client)) {
        block_on(client).unwrap();
    }
    let commits = commits.take();
    let posting_count = (CLIENT_COUNT * POSTINGS_PER_CLIENT) as usize;
    if commits.is_empty() || (form.locks_first && commits.len() < posting_count) {
        return Some(format!("seed {seed}, {form:?}: only {} commits", commits.len()));
    }
    [1, 2].into_iter().find_map(|account| {
        let amounts = commits.iter().filter(|commit| commit.0 == account).map(|commit| commit.1);
        let mut expected = vec![0; 3];
        amounts.for_each(|amount| expected.push(expected[expected.len() - 1] + amount));
        let query =
            format!("SELECT r, balance FROM ranked WHERE account = {account} ORDER BY r, id");
        let balances =
            Vec::from_iter(parse_rows(&fixture.run(&query)).into_iter().map(|row| row.1));
        (!expected.ends_with(&balances))
            .then(|| format!("seed {seed}, {form:?}: expected {expected:?}, got {balances:?}"))
    })
}

#[test]
fn generated_ledgers_equal_a_serial_execution() {
    let seed_count = std::env::var("LEDGER_SEED_COUNT").map_or(400, |count| count.parse().unwrap());
    let anomalies = Rc::new(RefCell::new(Vec::new()));
    for seed in 0..seed_count {
        let anomalies = anomalies.clone();
        run_test(move |fixture| anomalies.borrow_mut().extend(find_anomaly(&fixture, seed)));
    }
    let anomalies = anomalies.take();
    assert!(anomalies.is_empty(), "{} anomalies:\n{}", anomalies.len(), anomalies.join("\n"));
}
