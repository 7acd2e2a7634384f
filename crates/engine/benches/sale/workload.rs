//! The statements of the sale, run directly on the engine.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{
    Database, Engine, Receipt, Session, Transaction, TransactionOptions, block_on,
};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::{Plan, PlanCache};
use celldb_sql_types::{FixedTimeContext, SqlResult, Timestamp, Type, Value, parse_text};
use rand::Rng;
use rand::rngs::StdRng;

pub const ACCOUNT_COUNT: i64 = 1000;
const PRELOADED_PAYMENT_COUNT: u64 = 200;
const SCHEMA: [&str; 5] = [
    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL CHECK (balance >= 0))",
    "CREATE TABLE payments (idempotency_key text PRIMARY KEY, payer_id bigint NOT NULL,
         merchant_id bigint NOT NULL, amount numeric(18,2) NOT NULL,
         created_at timestamptz NOT NULL DEFAULT now())",
    "CREATE INDEX ON payments (payer_id, created_at)",
    "CREATE TABLE ledger (id bigint GENERATED ALWAYS AS IDENTITY, account_id bigint NOT NULL,
         payment_key text NOT NULL, amount numeric(18,2) NOT NULL)",
    "CREATE INDEX ON ledger (account_id, id)",
];

pub struct Tenant {
    pub log: Rc<MemoryLog>,
    pub database: Database,
    pub session: Session,
    pub payment_count: u64,
}

impl Tenant {
    pub fn open(engine: &Engine, id: DatabaseId, log: Rc<MemoryLog>, payment_count: u64) -> Self {
        let database = engine.open_database(id, log.clone());
        let session = database.open_session(Rc::new(TestContext::default()));
        Self { log, database, session, payment_count }
    }
}

pub struct Workload {
    plans: PlanCache,
    statements: Statements,
    amounts: [Value; 2],
}

struct Statements {
    lock_payer: Arc<Plan>,
    insert_payment: Arc<Plan>,
    insert_ledger: Arc<Plan>,
    debit: Arc<Plan>,
    credit: Arc<Plan>,
    lookups: [Arc<Plan>; 3],
}

#[derive(Clone, Copy)]
pub struct Payment {
    pub number: u64,
    pub payer: i64,
    pub merchant: i64,
}

impl Payment {
    /// Half of the payments credit account 0.
    pub fn generate(number: u64, random: &mut StdRng) -> Self {
        let merchant = if random.random() { 0 } else { random.random_range(1..ACCOUNT_COUNT / 10) };
        Self { number, payer: random.random_range(ACCOUNT_COUNT / 10..ACCOUNT_COUNT), merchant }
    }
}

#[derive(Clone, Copy)]
pub enum Lookup {
    Balance { account: i64 },
    Payment { number: u64 },
    Ledger { account: i64 },
}

impl Lookup {
    pub fn generate(tenant: &Tenant, random: &mut StdRng) -> Self {
        match random.random_range(0..3) {
            0 => Self::Balance { account: Payment::generate(0, random).merchant },
            1 => Self::Payment { number: random.random_range(0..tenant.payment_count) },
            _ => Self::Ledger { account: Payment::generate(0, random).merchant },
        }
    }
}

fn create_key(payment_number: u64) -> Value {
    let hash = xxhash_rust::xxh3::xxh3_128(&payment_number.to_le_bytes());
    Value::Text(format!("{hash:032x}"))
}

fn run(transaction: &mut Transaction, plan: &Arc<Plan>, parameters: &[Value]) -> SqlResult<u64> {
    struct DiscardRows;
    impl celldb_sql_executor::RowSink for DiscardRows {
        fn write_row(&mut self, _row: &[Value]) -> SqlResult<()> {
            Ok(())
        }
    }
    Ok(transaction.execute(plan, parameters, &mut DiscardRows)?.row_count.unwrap_or(0))
}

fn run_script(plans: &PlanCache, session: &Session, statements: &[&str]) -> SqlResult<()> {
    let mut transaction = session.begin(TransactionOptions::default());
    for sql in statements {
        let plan = plans.prepare(sql, &[], &transaction.get_catalog()?)?;
        run(&mut transaction, &plan, &[])?;
    }
    transaction.commit(None).map(drop)
}

pub fn commit_payment(transaction: Transaction, payment: &Payment) -> SqlResult<()> {
    let result = bytes::Bytes::from_static(&[1; 150]);
    transaction
        .commit(Some(&Receipt {
            lsn_offset: 0,
            session: payment.payer as u128 % 4,
            sequence: payment.number,
            result,
        }))
        .map(drop)
}

impl Workload {
    pub fn new(engine: &Engine) -> SqlResult<Self> {
        let plans = PlanCache::new(1 << 24);
        let session = Tenant::open(engine, DatabaseId(0), MemoryLog::new(), 0).session;
        run_script(&plans, &session, &SCHEMA)?;
        let catalog = session.begin(TransactionOptions::default()).get_catalog()?;
        let prepare = |sql| plans.prepare(sql, &[], &catalog);
        let statements = Statements {
            lock_payer: prepare("SELECT balance FROM accounts WHERE id = $1 FOR UPDATE")?,
            insert_payment: prepare(
                "INSERT INTO payments (idempotency_key, payer_id, merchant_id, amount) VALUES ($1, $2, $3, $4)",
            )?,
            insert_ledger: prepare(
                "INSERT INTO ledger (account_id, payment_key, amount) VALUES ($1, $2, $3), ($4, $5, $6)",
            )?,
            debit: prepare("UPDATE accounts SET balance = balance - $2 WHERE id = $1")?,
            credit: prepare("UPDATE accounts SET balance = balance + $2 WHERE id = $1")?,
            lookups: [
                prepare("SELECT balance FROM accounts WHERE id = $1")?,
                prepare(
                    "SELECT payer_id, merchant_id, amount, created_at FROM payments WHERE idempotency_key = $1",
                )?,
                prepare(
                    "SELECT id, payment_key, amount FROM ledger WHERE account_id = $1 ORDER BY id DESC LIMIT 20",
                )?,
            ],
        };
        let context =
            FixedTimeContext { time_zone: Default::default(), transaction_time: Timestamp(0) };
        let amounts = [
            parse_text("1.25", Type::Numeric, &context)?,
            parse_text("-1.25", Type::Numeric, &context)?,
        ];
        Ok(Self { plans, statements, amounts })
    }

    pub fn run_script(&self, session: &Session, statements: &[&str]) -> SqlResult<()> {
        run_script(&self.plans, session, statements)
    }

    pub fn create_tables(&self, session: &Session, account_count: i64) -> SqlResult<()> {
        self.run_script(session, &SCHEMA)?;
        let accounts = format!(
            "INSERT INTO accounts SELECT n - 1, 1e10 FROM generate_series(1, {account_count}) AS n"
        );
        self.run_script(session, &[&accounts])
    }

    /// Inserts the rows of `payments` in one transaction, and changes no balance.
    pub fn load_payments(&self, session: &Session, payments: &[Payment]) -> SqlResult<()> {
        let mut transaction = session.begin(TransactionOptions::default());
        for payment in payments {
            let [_, inserts @ .., _, _] = self.list_statements(payment);
            for (plan, parameters) in inserts {
                run(&mut transaction, plan, &parameters)?;
            }
        }
        transaction.commit(None).map(drop)
    }

    /// Returns the statements of an interactive payment, with their parameters.
    fn list_statements(&self, payment: &Payment) -> [(&Arc<Plan>, Vec<Value>); 5] {
        let Statements { lock_payer, insert_payment, insert_ledger, debit, credit, .. } =
            &self.statements;
        let (payer, merchant) = (Value::Int(payment.payer), Value::Int(payment.merchant));
        let (key, [amount, negated]) = (create_key(payment.number), self.amounts.clone());
        [
            (lock_payer, vec![payer.clone()]),
            (insert_payment, vec![key.clone(), payer.clone(), merchant.clone(), amount.clone()]),
            (
                insert_ledger,
                vec![payer.clone(), key.clone(), negated, merchant.clone(), key, amount.clone()],
            ),
            (debit, vec![payer, amount.clone()]),
            (credit, vec![merchant, amount]),
        ]
    }

    pub fn create_tenant(
        &self,
        engine: &Engine,
        id: DatabaseId,
        random: &mut StdRng,
    ) -> SqlResult<Tenant> {
        let tenant = Tenant::open(engine, id, MemoryLog::new(), PRELOADED_PAYMENT_COUNT);
        self.create_tables(&tenant.session, ACCOUNT_COUNT)?;
        for number in 0..PRELOADED_PAYMENT_COUNT {
            self.run_payment(
                &tenant.session,
                &Payment::generate(number, random),
                TransactionOptions::default(),
                None,
            )?;
        }
        Ok(tenant)
    }

    /// With a `round_trip`, the payment is interactive: it locks the payer first, and waits that
    /// long after each statement.
    pub fn run_payment(
        &self,
        session: &Session,
        payment: &Payment,
        options: TransactionOptions,
        round_trip: Option<Duration>,
    ) -> SqlResult<()> {
        commit_payment(self.begin_payment(session, payment, options, round_trip)?, payment)
    }

    /// Runs all of a payment but its commit.
    pub fn begin_payment(
        &self,
        session: &Session,
        payment: &Payment,
        options: TransactionOptions,
        round_trip: Option<Duration>,
    ) -> SqlResult<Transaction> {
        let statements = self.list_statements(payment).map(|(plan, values)| (plan.clone(), values));
        let statements = &statements[round_trip.is_none().into()..];
        let mut transaction = session.begin(options);
        if round_trip.is_none() && session.should_prefetch() {
            transaction.get_catalog()?;
            session.prefetch_pages(statements)?;
        }
        for (plan, parameters) in statements {
            assert_ne!(run(&mut transaction, plan, parameters)?, 0);
            if let Some(round_trip) = round_trip.filter(|duration| !duration.is_zero()) {
                block_on(tokio::time::sleep(round_trip));
            }
        }
        Ok(transaction)
    }

    pub fn run_lookup(&self, session: &Session, lookup: Lookup) -> SqlResult<()> {
        let [read_balance, read_payment, read_ledger] = &self.statements.lookups;
        let (plan, parameter) = match lookup {
            Lookup::Balance { account } => (read_balance, Value::Int(account)),
            Lookup::Payment { number } => (read_payment, create_key(number)),
            Lookup::Ledger { account } => (read_ledger, Value::Int(account)),
        };
        let mut transaction = session.begin(TransactionOptions::default());
        let row_count = run(&mut transaction, plan, &[parameter])?;
        assert!(matches!(lookup, Lookup::Ledger { .. }) || row_count == 1);
        transaction.commit(None).map(drop)
    }
}
