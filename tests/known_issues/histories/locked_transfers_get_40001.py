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
    CREATE TABLE entries (id serial PRIMARY KEY, account_id int, balance int);
    INSERT INTO entries (account_id, balance) SELECT id, 100 FROM accounts"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES;"


def lock_account(account_id):
    return f"SELECT id FROM accounts WHERE id = {account_id} FOR UPDATE;"


def update_account(column, value):
    return f"""UPDATE accounts SET balance = balance + 1, updated_at = now()
        WHERE {column} = {value} RETURNING *;"""


def post_entry(account_id):
    return f"""INSERT INTO entries (account_id, balance) VALUES ({account_id},
        1 + (SELECT balance FROM entries WHERE account_id = {account_id} ORDER BY id DESC LIMIT 1));"""


CASES = {
    "lock_and_post_each": (lock_account("@") + post_entry("@"), lock_account(3) + post_entry(3)),
    "update_first": (
        update_account("id", "@"),
        update_account("id", 3) + post_entry("@") + post_entry(3),
    ),
    "unstored_payment_id": (
        INSERT_PAYMENT,
        lock_account("@") + lock_account(3) + post_entry("@") + post_entry(3),
    ),
    "wallet_by_user": (
        INSERT_PAYMENT,
        (
            "SELECT * FROM accounts WHERE user_id = 3 LIMIT 21 FOR UPDATE;"
            "UPDATE accounts SET balance = 90 + @ WHERE id = 3;"
        ),
    ),
    "update_by_user": (update_account("user_id", "@"), update_account("user_id", 3)),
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
