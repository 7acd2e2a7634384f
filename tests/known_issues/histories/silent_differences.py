"""Statements whose results differ from those of PostgreSQL 15. Exits with 1 if any case differs.

With --control, each case's last statement is replaced by one that has the same result in PostgreSQL.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TYPE priority AS ENUM ('low', 'medium', 'high');
    CREATE TABLE tasks (level priority);
    INSERT INTO tasks VALUES ('high'), ('low'), ('medium');
    CREATE TYPE event AS (id int, created_at timestamptz);
    CREATE TABLE ratios (id int, divisor int);
    INSERT INTO ratios VALUES (1, 0), (2, 5)"""
FAILING_STATEMENT = "SELECT 1 / 0"

# The setup statements, the trigger, the control, and the expected first value or SQLSTATE.
CASES = {
    "enum_in_nested_record": (
        [],
        "SELECT level FROM tasks ORDER BY ROW(1, ROW(level, 1))",
        "SELECT level FROM tasks ORDER BY ROW(1, level, 1)",
        "low",
    ),
    "enum_record_in_distinct_aggregate": (
        [],
        "SELECT array_agg(DISTINCT ROW(level, 1)) FROM tasks",
        "SELECT array_agg(ROW(level, 1) ORDER BY level) FROM tasks",
        '{"(low,1)","(medium,1)","(high,1)"}',
    ),
    "composite_literal_in_view": (
        [
            "SET TIME ZONE 'UTC'",
            "CREATE VIEW from_literal AS SELECT ('(1,2020-01-01 00:00)'::event).created_at",
            "CREATE VIEW from_row AS SELECT (ROW(1, '2020-01-01 00:00'::timestamptz)::event).created_at",
            "SET TIME ZONE 'Asia/Tokyo'",
        ],
        "SELECT extract(epoch FROM created_at)::bigint FROM from_literal",
        "SELECT extract(epoch FROM created_at)::bigint FROM from_row",
        "1577836800",
    ),
    "prepared_enum_literal": (
        [
            "PREPARE count_tasks AS SELECT count(*) FROM tasks WHERE level = 'low'",
            "EXECUTE count_tasks",
            "ALTER TYPE priority RENAME VALUE 'low' TO 'minor'",
            "ALTER TYPE priority ADD VALUE 'low'",
        ],
        "EXECUTE count_tasks",
        "SELECT count(*) FROM tasks WHERE level = 'minor'",
        "1",
    ),
    "error_in_skipped_union_row": (
        [
            "CREATE VIEW quotients AS SELECT id, 10 / divisor AS quotient FROM ratios UNION ALL SELECT 3, 3"
        ],
        "SELECT quotient FROM quotients WHERE id = 2 AND quotient > 0",
        "SELECT 10 / divisor FROM ratios WHERE id = 2",
        "2",
    ),
    "chain_mode_after_failure": (
        ["BEGIN", "SET TRANSACTION READ ONLY", FAILING_STATEMENT],
        "ROLLBACK AND CHAIN; SHOW transaction_read_only",
        "ROLLBACK; BEGIN; SHOW transaction_read_only",
        "off",
    ),
    "isolation_change_after_utility_statement": (
        ["BEGIN ISOLATION LEVEL READ COMMITTED"],
        "DEALLOCATE ALL; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "SELECT 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "25001",
    ),
}


def main():
    differences = {}
    with Region() as region:
        for name, url in zip(CASES, region.create_databases(*CASES)):
            setup_statements, trigger, control, expected = CASES[name]
            client = Client(url, 10)
            for statement in [SCHEMA, *setup_statements]:
                (client.run_query if statement == FAILING_STATEMENT else client.execute)(statement)
            result = client.run_query(control if IS_CONTROL else trigger)[-1]
            actual = result.state or (result.rows[0][0] if result.rows else None)
            print(f"{name}: expected {expected}, got {result}")
            if actual != expected:
                differences[name] = actual
    return bool(differences), f"expected no differences, got {differences}"


run_script(main)
