//! Random serializable transactions that read the system catalogs, keep cursors and obey a policy,
//! beside migrations that change tables, that policy and a privilege.
//!
//! Each committed writer must have the model's answers in the order of the log. Each reader
//! must have them on one version. No statement may use a privilege after its revocation has returned.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use futures_util::future::join_all;

use super::commit_order::read_commit_order;
use super::history::{Answer, parse_answers};
use super::{advance_time_at_random_yields, draw_options};
use crate::cell::{Environment, SimulatedCell, get_seeds, simulate_with_options, sleep_millis};
use crate::client::Client;

const TRANSACTIONS_PER_SEED: usize = 150;
const SCHEMA: &str = "
    CREATE TABLE commits (transaction_index int);
    CREATE TABLE entries (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
    CREATE TABLE low_entries PARTITION OF entries FOR VALUES FROM (0) TO (3);
    CREATE TABLE high_entries PARTITION OF entries FOR VALUES FROM (3) TO (9);
    INSERT INTO entries SELECT id, 0 FROM generate_series(1, 4) id;
    ALTER TABLE entries ENABLE ROW LEVEL SECURITY;
    CREATE POLICY visible ON entries USING (id <= 4);
    CREATE ROLE teller;
    GRANT ALL ON commits, entries TO teller;
    ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO teller;
    CREATE TABLE fund_1 AS SELECT 1 AS amount; CREATE TABLE fund_2 AS SELECT 2 AS amount;
    CREATE FUNCTION get_first_fund(id int) RETURNS int LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN (SELECT amount FROM fund_1); END'";

/// A fund is a table with one row. The first two always exist.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    ListFunds,
    FindFund(i64),
    ReadFund(i64),
    AddToFund(i64, i64),
    ListEntries,
    AddToEntries(i64),
    DeclareEntryCursor,
    DeclareFundCursor,
    DeclareFunctionCursor,
    Fetch,
    LockAdvisory,
    WriteTemporaryTable,
    CreateFund(i64, i64),
    DropFund(i64),
    SwapFunds,
    RewriteFund(i64),
    SetPolicyLimit(i64),
    SetRowSecurity(bool),
    SetPrivilege(bool),
    RecordCommit(usize),
    Commit,
}

impl Operation {
    fn format_sql(self) -> String {
        match self {
            Self::ListFunds => {
                "SELECT substr(tablename, 6) FROM pg_tables WHERE tablename LIKE 'fund%'".into()
            }
            Self::FindFund(fund) => format!("SELECT (to_regclass('fund_{fund}') IS NOT NULL)::int"),
            Self::ReadFund(fund) => format!("SELECT amount FROM fund_{fund}"),
            Self::AddToFund(fund, amount) => {
                format!("UPDATE fund_{fund} SET amount = amount + {amount} RETURNING amount")
            }
            Self::ListEntries => "TABLE entries".into(),
            Self::AddToEntries(id) => {
                format!("UPDATE entries SET amount = amount + 1 WHERE id >= {id} RETURNING *")
            }
            Self::DeclareEntryCursor => "DECLARE rows CURSOR FOR TABLE entries ORDER BY id".into(),
            Self::DeclareFundCursor => "DECLARE rows CURSOR FOR SELECT amount FROM fund_1 \
                UNION ALL SELECT amount FROM fund_2"
                .into(),
            Self::DeclareFunctionCursor => {
                "DECLARE rows CURSOR FOR SELECT get_first_fund(id) FROM generate_series(1, 3) id"
                    .into()
            }
            Self::Fetch => "FETCH rows".into(),
            Self::LockAdvisory => "SELECT FROM pg_advisory_xact_lock_shared(1) OFFSET 1".into(),
            Self::WriteTemporaryTable => "INSERT INTO notes VALUES (1)".into(),
            Self::CreateFund(fund, amount) => {
                format!("CREATE TABLE IF NOT EXISTS fund_{fund} AS SELECT {amount} AS amount")
            }
            Self::DropFund(fund) => format!("DROP TABLE IF EXISTS fund_{fund}"),
            Self::SwapFunds => "DO $$ BEGIN ALTER TABLE fund_1 RENAME TO swapped; \
                ALTER TABLE fund_2 RENAME TO fund_1; ALTER TABLE swapped RENAME TO fund_2; END $$"
                .into(),
            Self::RewriteFund(fund) => {
                format!("ALTER TABLE fund_{fund} ALTER amount TYPE int USING amount + 100")
            }
            Self::SetPolicyLimit(id) => {
                format!("ALTER POLICY visible ON entries USING (id <= {id})")
            }
            Self::SetRowSecurity(true) => "ALTER TABLE entries ENABLE ROW LEVEL SECURITY".into(),
            Self::SetRowSecurity(false) => "ALTER TABLE entries DISABLE ROW LEVEL SECURITY".into(),
            Self::SetPrivilege(true) => "GRANT ALL ON entries TO teller".into(),
            Self::SetPrivilege(false) => "REVOKE ALL ON entries FROM teller".into(),
            Self::RecordCommit(index) => format!("INSERT INTO commits VALUES ({index})"),
            Self::Commit => "COMMIT".into(),
        }
    }

    fn uses_entries(self) -> bool {
        matches!(self, Self::ListEntries | Self::AddToEntries(_) | Self::DeclareEntryCursor)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Kind {
    #[default]
    Reader,
    ReadOnly,
    Writer,
    Migration,
}

#[derive(Debug, Default)]
struct Transaction {
    kind: Kind,
    is_teller: bool,
    /// Each with the logical times at which it was sent and answered.
    statements: Vec<(Operation, Answer, Range<u64>)>,
}

#[derive(Clone, Debug)]
struct Model {
    funds: BTreeMap<i64, i64>,
    entries: BTreeMap<i64, i64>,
    policy_limit: i64,
    has_row_security: bool,
}

impl Model {
    /// Applies the successful statements, and fails at the first one that has returned other rows.
    fn replay_transaction(&mut self, transaction: &Transaction) -> Result<(), String> {
        let mut cursor = VecDeque::new();
        for (operation, answer, _) in &transaction.statements {
            if answer.is_success() {
                let expected = self.apply_operation(*operation, transaction.is_teller, &mut cursor);
                if expected.as_deref() != Some(answer.get_rows()) {
                    return Err(format!("{operation:?} must return {expected:?}"));
                }
            }
        }
        Ok(())
    }

    /// Returns `None` if the table of `operation` does not exist.
    fn apply_operation(
        &mut self,
        operation: Operation,
        is_teller: bool,
        cursor: &mut VecDeque<Vec<i64>>,
    ) -> Option<Vec<Vec<i64>>> {
        let limit = if is_teller && self.has_row_security { self.policy_limit } else { i64::MAX };
        let entries = self.entries.iter_mut().filter(|(id, _)| **id <= limit);
        let mut rows = Vec::new();
        match operation {
            Operation::ListFunds => rows.extend(self.funds.keys().map(|&fund| vec![fund])),
            Operation::FindFund(fund) => rows.push(vec![self.funds.contains_key(&fund).into()]),
            Operation::ReadFund(fund) => rows.push(vec![*self.funds.get(&fund)?]),
            Operation::AddToFund(fund, amount) => {
                *self.funds.get_mut(&fund)? += amount;
                rows.push(vec![self.funds[&fund]]);
            }
            Operation::ListEntries => rows.extend(entries.map(|(&id, amount)| vec![id, *amount])),
            Operation::AddToEntries(first_id) => {
                for (&id, amount) in entries.filter(|(id, _)| **id >= first_id) {
                    *amount += 1;
                    rows.push(vec![id, *amount]);
                }
            }
            Operation::DeclareEntryCursor => {
                cursor.extend(entries.map(|(&id, amount)| vec![id, *amount]))
            }
            Operation::DeclareFundCursor => {
                cursor.extend([1, 2].map(|fund| vec![self.funds[&fund]]))
            }
            Operation::DeclareFunctionCursor => cursor.extend(vec![vec![self.funds[&1]]; 3]),
            Operation::Fetch => rows.extend(cursor.pop_front()),
            Operation::CreateFund(fund, amount) => _ = self.funds.entry(fund).or_insert(amount),
            Operation::DropFund(fund) => _ = self.funds.remove(&fund),
            Operation::SwapFunds => self.funds.extend([(1, self.funds[&2]), (2, self.funds[&1])]),
            Operation::RewriteFund(fund) => *self.funds.get_mut(&fund)? += 100,
            Operation::SetPolicyLimit(id) => self.policy_limit = id,
            Operation::SetRowSecurity(is_enabled) => self.has_row_security = is_enabled,
            Operation::LockAdvisory
            | Operation::WriteTemporaryTable
            | Operation::SetPrivilege(_)
            | Operation::RecordCommit(_)
            | Operation::Commit => {}
        }
        Some(rows)
    }
}

fn draw_operations(environment: &Environment, kind: Kind, index: usize) -> Vec<Operation> {
    use Operation::*;
    let draw = |range| environment.draw_number(range) as i64;
    let mut operations = Vec::new();
    let mut has_cursor = false;
    for _ in 0..draw(2..=7) {
        let (fund, id, flag) =
            (environment.choose(&[1, 1, 2, 2, 2, 3]), draw(1..=4), draw(0..=3) > 0);
        let mut choices = vec![ListFunds, FindFund(3), ReadFund(fund), ListEntries, LockAdvisory];
        choices.extend(match has_cursor {
            true => [Fetch; 3],
            false => [DeclareEntryCursor, DeclareFundCursor, DeclareFunctionCursor],
        });
        match kind {
            Kind::Reader => {}
            Kind::ReadOnly => choices.extend([WriteTemporaryTable; 2]),
            Kind::Writer => choices.extend([AddToFund(fund, id), AddToEntries(id)]),
            Kind::Migration if operations.len() < 2 => {
                choices = vec![CreateFund(3, id), CreateFund(4, id), DropFund(3), DropFund(4)];
                choices.extend([SwapFunds, RewriteFund(fund), AddToFund(fund, id), ListFunds]);
                choices.extend([SetPolicyLimit(id), SetRowSecurity(flag), SetPrivilege(flag)]);
            }
            Kind::Migration => break,
        }
        let operation = environment.choose(&choices);
        has_cursor |=
            matches!(operation, DeclareEntryCursor | DeclareFundCursor | DeclareFunctionCursor);
        operations.push(operation);
    }
    if matches!(kind, Kind::Writer | Kind::Migration) {
        operations.insert(draw(0..=operations.len() as u64) as usize, RecordCommit(index));
    }
    operations.push(Commit);
    operations
}

async fn run_client(cell: &SimulatedCell, clock: &Cell<u64>, history: &RefCell<Vec<Transaction>>) {
    let environment = &cell.environment;
    let advance_clock = || clock.replace(clock.get() + 1);
    let mut client = Client::connect(cell, environment.choose(&[0, 1])).await;
    let setup = "CREATE TEMP TABLE notes (id int); GRANT ALL ON notes TO teller";
    assert_eq!(client.query(setup).await, "CREATE TABLE; GRANT; idle");
    while history.borrow().len() < TRANSACTIONS_PER_SEED {
        let index = history.borrow().len();
        history.borrow_mut().push(Transaction::default());
        let kinds = [Kind::Reader, Kind::ReadOnly, Kind::Writer, Kind::Writer, Kind::Migration];
        let kind = environment.choose(&kinds);
        let is_teller = kind != Kind::Migration && environment.choose(&[false, true]);
        let role = if is_teller { "teller" } else { "NONE" };
        let mode = if kind == Kind::ReadOnly { "ONLY" } else { "WRITE" };
        client.query(&format!("BEGIN READ {mode}; SET LOCAL ROLE {role}")).await;
        let mut statements = Vec::new();
        for operation in draw_operations(environment, kind, index) {
            sleep_millis(environment.choose(&[0, 0, 3, 30])).await;
            let start_time = advance_clock();
            let answer = parse_answers(&client.query(&operation.format_sql()).await).remove(0);
            statements.push((operation, answer.clone(), start_time..advance_clock()));
            if !answer.is_success() {
                client.query("ROLLBACK").await;
                break;
            }
        }
        history.borrow_mut()[index] = Transaction { kind, is_teller, statements };
    }
}

/// Returns the periods in which the teller certainly lacks its privilege.
fn list_revoked_periods(history: &[Transaction], commit_order: &[usize]) -> Vec<Range<u64>> {
    let mut periods = Vec::<Range<u64>>::new();
    for Transaction { statements, .. } in commit_order.iter().map(|&index| &history[index]) {
        let commit_time = &statements.last().expect("a commit is a statement").2;
        for (operation, ..) in statements {
            match operation {
                Operation::SetPrivilege(false) => periods.push(commit_time.end..u64::MAX),
                Operation::SetPrivilege(true) => periods
                    .iter_mut()
                    .for_each(|period| period.end = period.end.min(commit_time.start)),
                _ => {}
            }
        }
    }
    periods
}

fn check_history(history: &[Transaction], commit_order: &[usize]) -> Result<(), String> {
    let mut model = Model {
        funds: BTreeMap::from([(1, 1), (2, 2)]),
        entries: (1..=4).map(|id| (id, 0)).collect(),
        policy_limit: 4,
        has_row_security: true,
    };
    let mut versions = vec![model.clone()];
    for transaction in commit_order.iter().map(|&index| &history[index]) {
        let result = model.replay_transaction(transaction);
        result.map_err(|reason| format!("{reason}: {transaction:?}"))?;
        versions.push(model.clone());
    }
    let revoked_periods = list_revoked_periods(history, commit_order);
    for transaction @ Transaction { kind, is_teller, statements } in history {
        let is_reader = matches!(kind, Kind::Reader | Kind::ReadOnly);
        for (operation, answer, time) in statements {
            let is_revoked =
                |period: &Range<u64>| period.start < time.start && time.end < period.end;
            let is_valid = match answer {
                Answer::Success { .. } => {
                    !(*is_teller
                        && operation.uses_entries()
                        && revoked_periods.iter().any(is_revoked))
                }
                Answer::Error(state) => match state.as_str() {
                    "42P01" => true,
                    "42501" => *is_teller && operation.uses_entries(),
                    "40001" => !is_reader || (*is_teller && operation.uses_entries()),
                    "40P01" => *kind != Kind::Reader,
                    _ => false,
                },
                Answer::Violation => false,
            };
            if !is_valid {
                return Err(format!("{operation:?} must not return {answer:?}: {transaction:?}"));
            }
        }
        if is_reader
            && !versions.iter().any(|model| model.clone().replay_transaction(transaction).is_ok())
        {
            return Err(format!("no version explains {transaction:?}"));
        }
    }
    Ok(())
}

#[test]
fn passes_seeds_with_catalog_reads_cursors_and_policy_changes() {
    let mut failures = Vec::new();
    for seed in get_seeds(0..60) {
        let result = simulate_with_options(seed, None, draw_options(seed), async |cell| {
            tokio::task::spawn_local(advance_time_at_random_yields(Rc::clone(&cell)));
            let summary = Client::connect(&cell, 0).await.query(SCHEMA).await;
            assert!(!summary.contains("ERROR"), "{summary}");
            let (clock, history) = Default::default();
            let client_count = cell.environment.draw_number(2..=6);
            join_all((0..client_count).map(|_| run_client(&cell, &clock, &history))).await;
            let commit_order = read_commit_order(cell.environment.replicated_records.take()).await;
            assert!(commit_order.len() >= 10, "seed {seed} has {} commits", commit_order.len());
            check_history(&history.take(), &commit_order)
        });
        failures.extend(result.err().map(|reason| format!("seed {seed}: {reason}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
