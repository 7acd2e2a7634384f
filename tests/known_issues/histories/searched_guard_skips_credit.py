"""A guard with an early id skips the credit if it finds the account by a column that is not unique.

A later payment commits between a payment's insert and its credit. PostgreSQL gives 40001 at
SERIALIZABLE. With --control, that payment commits before both.
"""

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE payments (id bigserial PRIMARY KEY);
    CREATE TABLE accounts (id int PRIMARY KEY, user_id int, balance int, last_id bigint);
    INSERT INTO accounts VALUES (1, 7, 0, 0)"""
CREDIT = "UPDATE accounts SET balance = balance + 1, last_id = @ WHERE id"
SEARCH = "SELECT id FROM accounts WHERE user_id = 7 AND last_id < @ FOR UPDATE"
# Each statement runs only if the previous one has found a row. `@` is the payment's id.
CASES = {
    "locking_query": [SEARCH, f"{CREDIT} = 1"],
    "separate_assignment": [
        "UPDATE accounts SET balance = balance + 1 WHERE user_id = 7 AND last_id < @",
        "UPDATE accounts SET last_id = @ WHERE id = 1",
    ],
    "skip_locked": [f"{CREDIT} IN ({SEARCH} SKIP LOCKED)"],
}


def begin_payment(client):
    return client.execute("BEGIN; INSERT INTO payments DEFAULT VALUES RETURNING id")[0][0]


def finish_payment(client, payment_id, statements):
    """Credits the account and commits. Returns the first error, or None."""
    results = []
    for statement in statements:
        results += client.run_query(statement.replace("@", payment_id))
        if not results[-1].tag.endswith(" 1"):
            break
    return find_error(results + client.run_query("COMMIT"))


def main():
    lost_names = []
    with Region() as region:
        for url, (name, case) in zip(region.create_databases(*CASES), CASES.items(), strict=True):
            first, second = Client(url, 20), Client(url, 20)
            first.execute(SCHEMA)
            early_id = None if IS_CONTROL else begin_payment(first)
            error = finish_payment(second, begin_payment(second), case)
            assert error is None, f"{name}: the later payment got {error}"
            if error := finish_payment(first, early_id or begin_payment(first), case):
                assert error.state == "40001" and not IS_CONTROL, f"{name}: got {error}"
            elif first.execute("SELECT balance FROM accounts") != [("2",)]:
                lost_names.append(name)
    return bool(lost_names), f"expected two credits or 40001, got one credit in {lost_names}"


run_script(main)
