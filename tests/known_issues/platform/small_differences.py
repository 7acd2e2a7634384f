"""Undocumented differences that the test suites of drivers and a job queue have shown.

Each case must give PostgreSQL's outcome, or 0A000. With --control, each case runs its second
statement, which has no difference.
"""

import time

import psycopg
from harness import IS_CONTROL, Region, run_script, start_postgres

SCHEMA = """
    CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
    CREATE TABLE payments ("orderId" integer UNIQUE, reference integer UNIQUE, amount cents);
    INSERT INTO payments VALUES (1, 1, 1);
"""
RAISE_WARNINGS = "DO $$ BEGIN FOR id IN 1..{} LOOP RAISE WARNING 'mismatch %', id; END LOOP; END $$"
CASES = {
    "warnings of a reconciliation": (RAISE_WARNINGS.format(1500), RAISE_WARNINGS.format(900)),
    "notice during a statement": (
        "DO $$ BEGIN RAISE NOTICE 'started'; PERFORM pg_sleep(3); END $$",
        "DO $$ BEGIN RAISE NOTICE 'started'; END $$",
    ),
    "setting that pg-boss 12 reads": (
        "SELECT current_setting('autovacuum_naptime') IS NOT NULL",
        "SELECT current_setting('work_mem') IS NOT NULL",
    ),
    "setting for which SHOW is 0A000": (
        "SELECT current_setting('max_connections', true) IS NOT NULL",
        "SELECT current_setting('work_mem', true) IS NOT NULL",
    ),
    "data type of a domain's error": ("SELECT (-1)::cents", "SELECT 1::cents"),
    "quoted column in DETAIL": (
        "INSERT INTO payments VALUES (1, 2, 1)",
        "INSERT INTO payments VALUES (2, 1, 1)",
    ),
    "privilege that JDBC's metadata checks": (
        "SELECT has_table_privilege('payments', 'SELECT, RULE')",
        "SELECT has_table_privilege('payments', 'SELECT')",
    ),
}


def run_case(url, statement):
    notice_times = []
    with psycopg.connect(url, autocommit=True) as connection:
        connection.add_notice_handler(lambda _: notice_times.append(time.monotonic()))
        try:
            cursor = connection.execute(statement)
        except psycopg.Error as error:
            fields = {"type": error.diag.datatype_name, "detail": error.diag.message_detail}
            return {"state": error.sqlstate, **fields}
        has_early_notice = bool(notice_times) and time.monotonic() - notice_times[0] > 1
        rows = cursor.fetchall() if cursor.description else None
        return {"rows": rows, "notice_count": len(notice_times), "has_early_notice": has_early_notice}


def main():
    difference_count = 0
    with Region() as region, start_postgres() as postgres_url:
        urls = [postgres_url, region.create_database("shop")]
        for url in urls:
            run_case(url, SCHEMA)
        for name, statements in CASES.items():
            expected, got = (run_case(url, statements[IS_CONTROL]) for url in urls)
            if got != expected and got.get("state") != "0A000":
                print(f"{name}\n    PostgreSQL: {expected}\n    celldb:     {got}")
                difference_count += 1
    return difference_count > 0, f"expected 0 of {len(CASES)} cases to differ, got {difference_count}"


run_script(main)
