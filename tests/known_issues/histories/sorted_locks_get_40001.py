"""Runs two overlapping transfers that lock their accounts by key, with ORDER BY, and update them.

No fault is injected. With --control, the locking query has no ORDER BY.
"""

import psycopg
from harness import IS_CONTROL, Region, run_script

SCHEMA = """
DROP TABLE IF EXISTS accounts, payments;
CREATE TABLE accounts (id integer PRIMARY KEY, number integer UNIQUE, balance bigint, updated_at timestamptz);
INSERT INTO accounts VALUES (1, 1, 100), (2, 2, 100);
CREATE TABLE payments (id bigserial PRIMARY KEY, amount integer);
CREATE OR REPLACE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
"""
TRIGGER = "CREATE TRIGGER set_updated_at BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION set_updated_at()"
INSERT_PAYMENT = "INSERT INTO payments (amount) VALUES (1) RETURNING id"
DEBIT = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"
CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 2"
LOCK_BOTH = "SELECT * FROM accounts WHERE id IN (1, 2) {order} FOR UPDATE"
# Each case has more DDL, the sort key, and the statements of one transfer.
CASES = {
    "trigger_after_payment_id": (TRIGGER, "id", [INSERT_PAYMENT, LOCK_BOTH, DEBIT, CREDIT]),
    "trigger_after_now": (TRIGGER, "id", ["SELECT now()", LOCK_BOTH, DEBIT, CREDIT]),
    "trigger_and_first_row": (
        TRIGGER,
        "id",
        [INSERT_PAYMENT, "SELECT * FROM accounts WHERE id = 1 {order} LIMIT 1 FOR UPDATE", DEBIT],
    ),
    # An ORM such as Django assigns every column, also the unchanged ones.
    "unchanged_sort_key_is_assigned": (
        "",
        "number",
        [
            INSERT_PAYMENT,
            "SELECT * FROM accounts WHERE number IN (1, 2) {order} FOR UPDATE",
            "UPDATE accounts SET number = 1, balance = 99 WHERE id = 1",
        ],
    ),
}


def run_case(url, ddl, sort_key, statements):
    """Returns the SQLSTATE of the first transfer, which the second overtakes, or None."""
    statements = [text.format(order="" if IS_CONTROL else f"ORDER BY {sort_key}") for text in statements]
    with psycopg.connect(url) as first, psycopg.connect(url) as second:
        first.execute(SCHEMA + ddl)
        first.commit()
        first.execute(statements[0])
        for statement in statements:
            second.execute(statement)
        second.commit()
        try:
            for statement in statements[1:]:
                first.execute(statement)
            first.commit()
        except psycopg.errors.SerializationFailure as error:
            first.rollback()
            return error.sqlstate


def check_transfers(region):
    url = region.create_databases("shop")[0]
    results = {name: run_case(url, *case) for name, case in CASES.items()}
    print(results)
    return "0 failed transfers", f"{sum(map(bool, results.values()))} failed transfers"


def main():
    with Region() as region:
        expected, actual = check_transfers(region)
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
