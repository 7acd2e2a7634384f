"""A transfer that locks its accounts and reads the newest entry of each gets 40001 without a conflict.

With --control, it inserts its payment after the locks.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE TABLE payments (id serial PRIMARY KEY);
    CREATE TABLE entries (id serial PRIMARY KEY, account_id int, payment_id int);
    INSERT INTO accounts VALUES (1), (2)"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES"
LOCK_ACCOUNTS = "SELECT FROM accounts WHERE id IN (1, 2) FOR UPDATE"
POST_ENTRIES = """
    SELECT * FROM entries WHERE account_id = 1 ORDER BY id DESC LIMIT 1;
    SELECT * FROM entries WHERE account_id = 2 ORDER BY id DESC LIMIT 1;
    INSERT INTO entries (account_id, payment_id)
        VALUES (1, currval('payments_id_seq')), (2, currval('payments_id_seq'))"""


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        first, second = Client(url, 10), Client(url, 10)
        first.execute(SCHEMA)
        first.execute("BEGIN" if IS_CONTROL else f"BEGIN; {INSERT_PAYMENT}")
        second.execute(f"{INSERT_PAYMENT}; {LOCK_ACCOUNTS}; {POST_ENTRIES}")
        first.execute(f"{LOCK_ACCOUNTS}; {INSERT_PAYMENT}" if IS_CONTROL else LOCK_ACCOUNTS)
        first.execute(POST_ENTRIES)
        state = first.run_query("COMMIT")[-1].state
    return bool(state), f"expected a commit, got {state or 'a commit'}"


run_script(main)
