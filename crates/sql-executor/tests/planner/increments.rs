//! Which updates are increments, and for which operands their lock may be shared.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_planner::PlanOptions;
use celldb_sql_planner::plan::{NodeKind, Scalar, ScalarKind, WriteAction};

use crate::variants::plan_without_statistics;

const SCHEMA: &str = "
    CREATE TABLE accounts (
        id int PRIMARY KEY, region int, code int, UNIQUE (region, code),
        balance numeric(12, 2) NOT NULL CHECK (balance >= 0), debt int CHECK (100 > debt), visits int,
        parity int CHECK (parity % 2 = 0), parent_id int REFERENCES accounts, level int, audited int,
        price int, tax int GENERATED ALWAYS AS (price / 5) STORED, updated_at timestamptz);
    CREATE INDEX ON accounts (visits);
    CREATE UNIQUE INDEX ON accounts (code) WHERE level > 0;
    CREATE FUNCTION get_fee() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(visits) FROM accounts';
    CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER audit AFTER UPDATE OF audited ON accounts FOR EACH ROW EXECUTE FUNCTION audit_row()";

/// Returns `None` for an ordinary update, and otherwise a summary of the conditions for sharing.
fn describe_increment(session: &mut TestSession, clauses: &str) -> Option<String> {
    let (_, plan) = plan_without_statistics(
        session,
        &format!("UPDATE accounts SET {clauses}"),
        PlanOptions::default(),
    );
    let NodeKind::Modify(modification) = plan.root.kind else {
        return None;
    };
    let WriteAction::Update { increment: Some(increment), .. } = modification.target.action else {
        return None;
    };
    let describe = |condition: &Scalar| match &condition.kind {
        ScalarKind::Compare { operator, .. } => operator.get_symbol(),
        ScalarKind::Not(_) => "not null",
        _ => "never",
    };
    let parts = increment
        .sharing_conditions
        .iter()
        .map(describe)
        .chain(increment.has_overwrite.then_some("overwrite"));
    Some(Vec::from_iter(parts).join(", "))
}

#[test]
fn derives_the_signs_for_which_no_check_can_fail() {
    let mut session = TestSession::new(SCHEMA);
    for (clauses, expected) in [
        ("visits = visits + 1 WHERE id = $1", ""),
        ("visits = $1 + visits WHERE code = 1 AND 2 = region RETURNING code", ""),
        ("balance = balance + $1 WHERE id = $2 RETURNING id", "not null, >="),
        ("balance = balance - $1 * 2 WHERE id = 1", "not null, <="),
        ("debt = debt + $1::bigint - $2 WHERE id = 1", ">=, <="),
        ("parity = parity + 2 WHERE id = 1", "never"),
        ("visits = visits + 1, updated_at = now() WHERE id = 1", "overwrite"),
        ("visits = visits + 1, debt = $1 WHERE id = 1", "never, overwrite"),
    ] {
        assert_eq!(
            describe_increment(&mut session, clauses).as_deref(),
            Some(expected),
            "{clauses}"
        );
    }
    session.query_rows("ALTER TABLE accounts ADD CHECK (region > 0) NOT VALID");
    assert_eq!(
        describe_increment(&mut session, "visits = visits + 1 WHERE id = 1").unwrap(),
        "never"
    );
}

#[test]
fn rejects_updates_that_read_the_row_or_affect_others() {
    let mut session = TestSession::new(SCHEMA);
    let assignments = ["code", "level", "parent_id", "price", "audited"]
        .map(|column| format!("{column} = {column} + 1"));
    let values = [
        "visits",
        "5",
        "1 - visits",
        "visits * 2",
        "visits + debt",
        "debt + 1",
        "visits + get_fee()",
        "visits + (SELECT 1)",
        "visits + random()",
        "visits + 1, updated_at = clock_timestamp()",
    ];
    let assignments =
        assignments.into_iter().chain(values.map(|value| format!("visits = {value}")));
    let conditions = [
        "id = 1 AND visits > 0",
        "id = 1 AND region = 1",
        "code = 1",
        "id IN (1, 2)",
        "id = get_fee()",
        "id = 1 RETURNING visits",
        "id = 1 RETURNING clock_timestamp()",
    ];
    let conditions = conditions.map(|condition| format!("visits = visits + 1 WHERE {condition}"));
    for clauses in
        assignments.map(|assignment| format!("{assignment} WHERE id = 1")).chain(conditions)
    {
        assert_eq!(describe_increment(&mut session, &clauses), None, "{clauses}");
    }
}
