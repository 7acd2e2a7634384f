"""Ordinary interactive transfers that lock all that they read get 40001 without a conflict.

Each case is (first step, second step). A whole transfer from another account runs between the two.
With --control, it runs before the first step.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, user_id int, balance int, updated_at timestamptz);
    CREATE INDEX ON accounts (user_id);
    INSERT INTO accounts SELECT g, g, 100 FROM generate_series(1, 3) g;
    CREATE TABLE payments (id serial PRIMARY KEY);
    CREATE TABLE entries (id serial PRIMARY KEY, payment_id int, account_id int, balance int);
    INSERT INTO entries (account_id, balance) SELECT id, 100 FROM accounts"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES RETURNING id;"
LOCK_ACCOUNTS = "SELECT FROM accounts WHERE id IN (@, 3) ORDER BY id FOR UPDATE;"
INSERT_ENTRIES = "INSERT INTO entries (payment_id, account_id, balance) VALUES (@, @, 9), (@, 3, @);"
READ_BALANCES = """SELECT balance FROM entries WHERE account_id = @ ORDER BY id DESC LIMIT 1;
    SELECT balance FROM entries WHERE account_id = 3 ORDER BY id DESC LIMIT 1;"""
CASES = {
    "client_computes_balances": (INSERT_PAYMENT, LOCK_ACCOUNTS + READ_BALANCES + INSERT_ENTRIES),
    "join_own_entries": (
        INSERT_PAYMENT + INSERT_ENTRIES,
        """UPDATE accounts a SET balance = a.balance + e.balance FROM entries e
            WHERE e.payment_id = @ AND e.account_id = a.id RETURNING a.id, a.balance""",
    ),
    "wallet_by_user": (
        INSERT_PAYMENT,
        (
            "SELECT * FROM accounts WHERE user_id = 3 LIMIT 21 FOR UPDATE;"
            "UPDATE accounts SET balance = 90 + @ WHERE id = 3;"
        ),
    ),
}


def main():
    states = {}
    with Region() as region:
        for name, (first_step, second_step) in CASES.items():
            url = region.create_databases(name)[0]
            first, second = Client(url, 10), Client(url, 10)
            first.execute(SCHEMA)
            steps = [
                (first, f"BEGIN; {first_step}".replace("@", "1")),
                (second, (first_step + second_step).replace("@", "2")),
            ]
            for client, text in reversed(steps) if IS_CONTROL else steps:
                client.execute(text)
            first.execute(second_step.replace("@", "1"))
            if error := find_error(first.run_query("COMMIT")):
                states[name] = error.state
    return bool(states), f"expected {len(CASES)} commits, got the errors {states}"


run_script(main)
