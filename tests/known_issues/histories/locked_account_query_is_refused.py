"""A payment gets 0A000 if it returns the WITH query that its insert has already read.

With --control, the statement returns only the inserted row. With --postgres, POSTGRES_URL answers.
"""

import os
import sys

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    BEGIN; CREATE SCHEMA payment; SET LOCAL search_path = payment;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
    CREATE TABLE entries (account_id int, amount int);
    CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id; RETURN NEW; END $$;
    CREATE TRIGGER post BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post_entry()"""
PAYMENT = """WITH payer AS (SELECT * FROM accounts WHERE id = 1 FOR UPDATE),
    added AS (INSERT INTO entries SELECT id, -5 FROM payer WHERE balance >= 5 RETURNING *) """ + (
    "TABLE added"
    if IS_CONTROL
    else "SELECT payer.id, added.amount FROM payer LEFT JOIN added ON true"
)


def run_payment(url):
    client = Client(url, 30)
    client.execute(SCHEMA)
    result = client.run_query(PAYMENT)[0]
    return result.state or result.rows


def main():
    if "--postgres" in sys.argv:
        actual = run_payment(os.environ["POSTGRES_URL"])
    else:
        with Region() as region:
            actual = run_payment(region.create_databases("shop")[0])
    expected = [("1", "-5")]
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
