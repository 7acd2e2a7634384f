"""Shows the locks that a replay takes when it tries a later now(), which the client never asked for.

All transactions lock their rows in one order. No fault is injected. With --control, the first
statement has a literal time.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, Region, run_script

SCHEMA = """
DROP TABLE IF EXISTS accounts, holds, usage, jobs;
CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint, updated_at timestamptz);
INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE TABLE holds (id integer PRIMARY KEY, expires_at timestamptz);
INSERT INTO holds VALUES (1, now() + '0.5 s');
CREATE TABLE usage (second timestamptz PRIMARY KEY, request_count integer);
CREATE TABLE jobs (id integer PRIMARY KEY, priority integer, run_at timestamptz);
INSERT INTO jobs VALUES (1, 5, now()), (2, 1, now() + '0.5 s');
"""
UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 1, updated_at = now() WHERE id = %s RETURNING balance"
FIRST_STATEMENTS = {
    "expired_holds": "DELETE FROM holds WHERE expires_at < now()",
    "counter_by_key": """INSERT INTO usage VALUES (date_trunc('second', now()), 1)
        ON CONFLICT (second) DO UPDATE SET request_count = usage.request_count + 1""",
}
CLAIM = "SELECT id FROM jobs WHERE run_at <= now() ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED"


def run_with_time(connection, statement):
    if IS_CONTROL:
        current_time = connection.execute("SELECT clock_timestamp()::text").fetchone()[0]
        statement = statement.replace("now()", f"timestamptz '{current_time}'")
    return connection.execute(statement)


def finish_transfer(connection, account_ids):
    try:
        for account_id in account_ids:
            connection.execute(UPDATE_ACCOUNT, [account_id])
        connection.commit()
    except psycopg.OperationalError as error:
        connection.rollback()
        return error.sqlstate


def run_transfers(url, statement):
    """Returns the SQLSTATE of a failed transfer, or None."""
    with psycopg.connect(url) as first, psycopg.connect(url) as second, ThreadPoolExecutor() as executor:
        first.execute(SCHEMA)
        first.commit()
        run_with_time(first, statement)
        first.execute(UPDATE_ACCOUNT, [1])
        time.sleep(1)
        finish_transfer(second, [2])
        run_with_time(second, statement)
        future = executor.submit(finish_transfer, second, [1, 2])
        time.sleep(0.2)
        return finish_transfer(first, [2]) or future.result()


def run_claims(url):
    """Returns a description if the second worker misses job 2, which nobody has claimed."""
    with psycopg.connect(url) as first, psycopg.connect(url) as second:
        first.execute(SCHEMA)
        first.commit()
        assert run_with_time(first, CLAIM).fetchall() == [(1,)]
        time.sleep(1)
        finish_transfer(second, [2])
        first.execute(UPDATE_ACCOUNT, [2])
        return None if second.execute(CLAIM).fetchall() == [(2,)] else "job 2 is locked"


def check_locks(region):
    url = region.create_databases("shop")[0]
    results = {name: run_transfers(url, statement) for name, statement in FIRST_STATEMENTS.items()}
    results["claim"] = run_claims(url)
    print(results)
    return "0 failed cases", f"{sum(map(bool, results.values()))} failed cases"


def main():
    with Region() as region:
        expected, actual = check_locks(region)
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
