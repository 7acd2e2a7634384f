//! The statements of the sale, run directly on the engine.

use std::rc::Rc;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{
    Database, Engine, Receipt, Session, Transaction, TransactionOptions, block_on,
};
use celldb_protocol::DatabaseId;
use celldb_sql::{Plan, PlanCache};
use celldb_sql_types::{FixedTimeContext, SqlResult, Timestamp, Type, Value, parse_text};
use rand::Rng;
use rand::rngs::StdRng;

pub const ACCOUNT_COUNT: i64 = 1000;
const PRELOADED_PAYMENT_COUNT: u64 = 200;
const SCHEMA: [&str; 6] = [
    "CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL CHECK (balance >= 0))",
    "CREATE TABLE payments (idempotency_key text PRIMARY KEY, payer_id bigint NOT NULL,
         merchant_id bigint NOT NULL, amount numeric(18,2) NOT NULL,
         created_at timestamptz NOT NULL DEFAULT now())",
    "CREATE INDEX ON payments (payer_id, created_at)",
    "CREATE TABLE ledger (id bigint GENERATED ALWAYS AS IDENTITY, account_id bigint NOT NULL,
         payment_key text NOT NULL, amount numeric(18,2) NOT NULL)",
    "CREATE INDEX ON ledger (account_id, id)",
    "INSERT INTO accounts SELECT n, 1000000 FROM generate_series(0, 999) AS n",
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
    lock_payer: Rc<Plan>,
    insert_payment: Rc<Plan>,
    insert_ledger: Rc<Plan>,
    debit: Rc<Plan>,
    credit: Rc<Plan>,
    lookups: [Rc<Plan>; 3],
}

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

fn create_key(payment_number: u64) -> Value {
    let hash =
        u128::from(payment_number + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835);
    Value::Text(format!("{hash:032x}"))
}

fn run(transaction: &mut Transaction, plan: &Rc<Plan>, parameters: &[Value]) -> SqlResult<u64> {
    struct DiscardRows;
    impl celldb_sql::RowSink for DiscardRows {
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
    transaction.commit(None)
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

    pub fn create_tenant(
        &self,
        engine: &Engine,
        id: DatabaseId,
        random: &mut StdRng,
    ) -> SqlResult<Tenant> {
        let tenant = Tenant::open(engine, id, MemoryLog::new(), PRELOADED_PAYMENT_COUNT);
        self.run_script(&tenant.session, &SCHEMA)?;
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
        let Statements { lock_payer, insert_payment, insert_ledger, debit, credit, .. } =
            &self.statements;
        let (payer, merchant) = (Value::Int(payment.payer), Value::Int(payment.merchant));
        let (key, [amount, negated]) = (create_key(payment.number), self.amounts.clone());
        let statements: [(_, &[Value]); 5] = [
            (lock_payer, std::slice::from_ref(&payer)),
            (insert_payment, &[key.clone(), payer.clone(), merchant.clone(), amount.clone()]),
            (
                insert_ledger,
                &[payer.clone(), key.clone(), negated, merchant.clone(), key, amount.clone()],
            ),
            (debit, &[payer.clone(), amount.clone()]),
            (credit, &[merchant, amount]),
        ];
        let mut transaction = session.begin(options);
        for (plan, parameters) in statements.into_iter().skip(round_trip.is_none().into()) {
            assert_ne!(run(&mut transaction, plan, parameters)?, 0);
            if let Some(round_trip) = round_trip {
                block_on(tokio::time::sleep(round_trip));
            }
        }
        let result = bytes::Bytes::from_static(&[1; 150]);
        transaction.commit(Some(&Receipt {
            lsn_offset: 0,
            session: payment.payer as u128 % 4,
            sequence: payment.number,
            result,
        }))
    }

    pub fn run_lookup(&self, tenant: &Tenant, random: &mut StdRng) -> SqlResult<()> {
        let kind = random.random_range(0..3);
        let parameter = match kind {
            1 => create_key(random.random_range(0..tenant.payment_count)),
            _ => Value::Int(Payment::generate(0, random).merchant),
        };
        let mut transaction = tenant.session.begin(TransactionOptions::default());
        let row_count = run(&mut transaction, &self.statements.lookups[kind], &[parameter])?;
        assert!(kind == 2 || row_count == 1);
        transaction.commit(None)
    }
}
