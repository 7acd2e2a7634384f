"""A credit whose condition compares its payment's id with the account's last one changes no row.

With --control, the payment is inserted after the other transaction has committed.
"""

from harness import IS_CONTROL, Client, Region, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, last_id bigint);
    CREATE TABLE payments (id serial PRIMARY KEY);
    INSERT INTO accounts VALUES (1, 0, 0)"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES"
CREDIT = """SELECT FROM accounts WHERE id = 1 FOR UPDATE;
    UPDATE accounts SET balance = balance + 10, last_id = currval('payments_id_seq')
    WHERE id = 1 AND last_id < currval('payments_id_seq')"""


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        first, second = Client(url, 10), Client(url, 10)
        first.execute(SCHEMA)
        first.execute("BEGIN" if IS_CONTROL else f"BEGIN; {INSERT_PAYMENT}")
        second.execute(f"{INSERT_PAYMENT}; {CREDIT}")
        first.execute(f"{INSERT_PAYMENT}; {CREDIT}" if IS_CONTROL else CREDIT)
        expected = 10 if first.run_query("COMMIT")[-1].state else 20
        balance = int(first.run_query("SELECT balance FROM accounts")[-1].rows[0][0])
    return balance != expected, f"expected the balance {expected}, got {balance}"


run_script(main)
