"""CREATE OR REPLACE VIEW gets 40P01 beside two autocommit DDL statements on an unrelated table.

`pg_restore --jobs` runs this combination. With --control only one session changes that table.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, run_script

DURATION_SECONDS = 6
SCHEMA = """
    CREATE TABLE accounts (id integer PRIMARY KEY);
    INSERT INTO accounts VALUES (1);
    CREATE TABLE entries AS SELECT 1 AS account_id FROM generate_series(1, 1000);
    CREATE VIEW totals AS SELECT 1 AS total;
"""
WORKLOADS = [
    [f"CREATE OR REPLACE VIEW totals AS SELECT {total} AS total" for total in (1, 2)],
    ["CREATE INDEX by_account ON entries (account_id)", "DROP INDEX by_account"],
    [
        "ALTER TABLE entries ADD CONSTRAINT account FOREIGN KEY (account_id) REFERENCES accounts",
        "ALTER TABLE entries DROP CONSTRAINT account",
    ],
]


def list_errors(url, statements):
    deadline, outcomes = time.monotonic() + DURATION_SECONDS, []
    with Client(url) as client:
        while time.monotonic() < deadline:
            outcomes += map(client.get_outcome, statements)
    return [outcome for outcome in outcomes if outcome]


def main():
    with Region() as region, ThreadPoolExecutor() as executor:
        url = region.create_database("shop")
        with Client(url) as client:
            client.execute(SCHEMA)
        workloads = WORKLOADS[:2] if IS_CONTROL else WORKLOADS
        results = executor.map(lambda statements: list_errors(url, statements), workloads)
        errors = [error for result in results for error in result]
    return bool(errors), f"expected no error, got {len(errors)}: {set(errors)}"


run_script(main)
