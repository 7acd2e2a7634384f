"""A volatile balance check runs for all rows before the first debit, so an overdraft commits.

With --control, the two requests have different payers. With --postgres, POSTGRES_URL answers.
"""

import os
import sys

from harness import IS_CONTROL, Client, Region, find_error, run_script

SECOND_PAYER = 2 if IS_CONTROL else 1
SCHEMA = f"""
    CREATE SCHEMA overdraft; SET LOCAL search_path = overdraft;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 100), (2, 100);
    CREATE TABLE requests (id int PRIMARY KEY, payer int);
    INSERT INTO requests VALUES (1, 1), (2, {SECOND_PAYER});
    CREATE TABLE entries (payer int, line_number int);
    CREATE FUNCTION is_covered(int) RETURNS bool LANGUAGE sql
        AS 'SELECT balance >= 60 FROM accounts WHERE id = $1';
    CREATE FUNCTION debit_account(int) RETURNS int LANGUAGE sql
        AS 'UPDATE accounts SET balance = balance - 60 WHERE id = $1 RETURNING balance';
    CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM debit_account(NEW.payer); RETURN NEW; END';
    CREATE TRIGGER post BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post_entry();
    CREATE VIEW due AS SELECT * FROM requests WHERE is_covered(payer)"""
CASES = {
    "window_in_insert": """INSERT INTO entries SELECT payer, row_number() OVER ()
        FROM requests WHERE is_covered(payer)""",
    "window_above_view": "SELECT debit_account(payer), row_number() OVER () FROM due",
    "window_in_subquery": """SELECT debit_account(payer)
        FROM (SELECT *, row_number() OVER () FROM requests WHERE is_covered(payer)) AS numbered""",
    "lateral_call_in_with": """WITH paid AS (SELECT balance FROM due, debit_account(payer) AS balance)
        SELECT * FROM paid""",
    "lateral_call_in_subquery": """SELECT count(*)
        FROM (SELECT balance FROM due, debit_account(payer) AS balance) AS paid""",
    "left_join_with_filter": """SELECT balance
        FROM due LEFT JOIN LATERAL debit_account(payer) AS balance ON true WHERE id > 0""",
    "values_subquery": f"""INSERT INTO entries SELECT payer
        FROM (VALUES (1, is_covered(1)), ({SECOND_PAYER}, is_covered({SECOND_PAYER})))
        AS batch (payer, is_accepted) WHERE is_accepted""",
}


def list_wrong_balances(url):
    client, balances = Client(url, 30), {}
    for name, statement in CASES.items():
        client.execute(f"BEGIN; {SCHEMA}")
        if error := find_error(client.run_query(statement)):
            assert error.state == "0A000", error
        elif (balance := client.execute("SELECT min(balance) FROM accounts")[0][0]) != "40":
            balances[name] = balance
        client.execute("ROLLBACK")
    return balances


def main():
    if "--postgres" in sys.argv:
        actual = list_wrong_balances(os.environ["POSTGRES_URL"])
    else:
        with Region() as region:
            actual = list_wrong_balances(region.create_databases("shop")[0])
    return bool(actual), f"expected a minimum balance of 40 or 0A000, got the exceptions {actual}"


run_script(main)
