"""A transaction with an early id gets 40001 for a guard whose bound is an unrelated amount.

Each case is (column, bound). Another payment obtains the id 5001 and raises the maximums between
this transaction's INSERT and its lock. With --control, that payment commits before the INSERT.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, maximum int, maximum_text text);
    INSERT INTO accounts VALUES (7, 0, '0');
    CREATE TABLE prices (id int PRIMARY KEY, amount int);
    INSERT INTO prices VALUES (7, 55);
    CREATE TABLE payments (id int GENERATED ALWAYS AS IDENTITY (START 5000) PRIMARY KEY)"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES RETURNING id;"
LOCK_ACCOUNT = "SELECT FROM accounts WHERE id = 7 FOR UPDATE;"
RAISE_MAXIMUMS = "UPDATE accounts SET maximum = 5001, maximum_text = '9000' WHERE id = 7"
CASES = {
    "amount_equals_id": ("maximum", "5000"),
    "amount_is_text": ("maximum_text", "'55'"),
    "amount_is_subquery": ("maximum", "(SELECT amount FROM prices WHERE id = 7)"),
}


def main():
    states = {}
    with Region() as region:
        for name, (column, bound) in CASES.items():
            url = region.create_databases(name)[0]
            first, second = Client(url), Client(url)
            first.execute(SCHEMA)
            steps = [
                (first, f"BEGIN; {INSERT_PAYMENT}"),
                (second, INSERT_PAYMENT + LOCK_ACCOUNT + RAISE_MAXIMUMS),
            ]
            for client, text in reversed(steps) if IS_CONTROL else steps:
                client.execute(text)
            update = f"UPDATE accounts SET {column} = {bound} WHERE id = 7 AND {column} < {bound}"
            results = first.run_query(LOCK_ACCOUNT + update) + first.run_query("COMMIT")
            if error := find_error(results):
                assert error.state == "40001", f"{name}: got {error}"
                states[name] = error.state
    return bool(states), f"expected {len(CASES)} commits, got the errors {states}"


run_script(main)
