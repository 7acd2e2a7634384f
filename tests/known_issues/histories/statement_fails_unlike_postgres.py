"""Statements fail that PostgreSQL 15 answers.

With --control, each statement is replaced by the nearest one that works.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE shares (id int PRIMARY KEY, total int);
    INSERT INTO shares VALUES (1, 0), (2, 1);
    CREATE TABLE parents (a int, b int, UNIQUE (a, b));
    INSERT INTO parents VALUES (1, 2);
    CREATE TABLE children (a int, b int,
        FOREIGN KEY (a, b) REFERENCES parents (a, b) MATCH FULL INITIALLY DEFERRED);
    CREATE DOMAIN cents AS numeric(12, 2);
    CREATE TABLE pairs (first int, second int);
    CREATE VIEW constants AS SELECT ('(1,2)'::pairs).second;
    CREATE TABLE accounts AS SELECT id, 100 AS balance FROM shares;
    CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql
        AS 'SELECT balance FROM accounts WHERE id = $1';
    CREATE FUNCTION debit(int) RETURNS int LANGUAGE sql
        AS 'UPDATE accounts SET balance = balance - 1 WHERE id = $1 RETURNING balance'"""
CHECKED_DEBIT = """WITH due AS (SELECT id FROM shares WHERE get_balance(id) > 0)
    SELECT FROM (TABLE due {}) first_due, debit(id)"""
GROUPED_PRODUCT = "PREPARE product {} AS SELECT id * $1::cents FROM shares GROUP BY id * $1::cents"
COPIED_ROW = """WITH added AS (INSERT INTO shares VALUES (7, 1) {} RETURNING *)
    INSERT INTO shares TABLE added ON CONFLICT DO NOTHING"""

# The trigger and the control.
CASES = {
    "cheaper_condition_is_written_last": (
        "SELECT FROM shares WHERE 1 / total + 1 > 0 AND total <> 0",
        "SELECT FROM shares WHERE total <> 0 AND 1 / total + 1 > 0",
    ),
    "unused_aggregate": (
        "SELECT total FROM (SELECT total, sum(1 / total) FROM shares GROUP BY total) sums",
        "SELECT total FROM shares GROUP BY total",
    ),
    "deferred_match_full": (
        "INSERT INTO children VALUES (1, NULL); UPDATE children SET b = 2",
        "INSERT INTO children VALUES (1, 9); UPDATE children SET b = 2",
    ),
    "all_over_advisory_locks": (
        "SELECT true = ALL (SELECT pg_try_advisory_xact_lock(id) FROM shares)",
        "SELECT bool_and(pg_try_advisory_xact_lock(id)) FROM shares",
    ),
    "check_of_other_account_below_limit": (
        CHECKED_DEBIT.format("LIMIT 2"),
        CHECKED_DEBIT.format("ORDER BY id LIMIT 2"),
    ),
    "function_updates_table_of_limited_subquery": (
        "SELECT debit(id) FROM (SELECT id FROM accounts LIMIT 2) due",
        "SELECT debit(id) FROM (SELECT id FROM shares LIMIT 2) due",
    ),
    "domain_parameter_in_group_key": (
        GROUPED_PRODUCT.format(""),
        GROUPED_PRODUCT.format("(numeric)"),
    ),
    "drop_column_under_row_literal": (
        "ALTER TABLE pairs DROP first",
        "ALTER TABLE pairs RENAME first TO former",
    ),
    "add_column_under_row_literal": (
        "ALTER TABLE pairs ADD third int; TABLE constants",
        "TABLE constants",
    ),
    "do_nothing_after_plain_insert": (
        COPIED_ROW.format(""),
        COPIED_ROW.format("ON CONFLICT DO NOTHING"),
    ),
}


def main():
    failures = {}
    with Region() as region:
        client = Client(region.create_databases("shop")[0], 10)
        client.execute(SCHEMA)
        for name, (trigger, control) in CASES.items():
            if state := client.run_query(control if IS_CONTROL else trigger)[-1].state:
                failures[name] = state
    return bool(failures), f"expected no failures, got {failures}"


run_script(main)
