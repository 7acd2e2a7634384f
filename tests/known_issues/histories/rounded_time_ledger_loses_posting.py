"""Two postings lock their account, and order a ledger by now() in a timestamp(3) column.

Control: the column has full precision.
"""

import time

from harness import IS_CONTROL, Client, Region, run_script

NEWEST_BALANCE = "(SELECT balance FROM entries ORDER BY created_at DESC LIMIT 1)"


def post_amount(client, amount):
    client.execute("UPDATE accounts SET version = version + 1 WHERE id = 1")
    client.execute(
        f"INSERT INTO entries (amount, balance) VALUES ({amount}, {amount} + {NEWEST_BALANCE})"
    )
    print(client.run_query("COMMIT"))


def main():
    with Region() as region:
        (url,) = region.create_databases("bank")
        first, second = Client(url), Client(url)
        first.execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, version int); INSERT INTO accounts VALUES (1, 0);"
            f"CREATE TABLE entries (amount int, balance int, created_at timestamp({6 if IS_CONTROL else 3}) DEFAULT now());"
            "INSERT INTO entries VALUES (100, 100, '2020-01-01')"
        )
        first.execute("BEGIN; SELECT 1")
        time.sleep(0.02)
        second.execute("BEGIN")
        post_amount(second, 50)
        post_amount(first, -80)
        ((total, balance),) = second.execute(f"SELECT sum(amount), {NEWEST_BALANCE} FROM entries")
        return total != balance, f"expected a newest balance of {total}, got {balance}"


run_script(main)
