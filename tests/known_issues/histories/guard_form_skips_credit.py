"""A guard in the `UPDATE` that compares an early id or time in an unrecognized form skips the credit.

A later payment commits between a payment's insert and its credit. With --control, it commits before both.
"""

import time

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE payments (id bigserial PRIMARY KEY, created_at timestamptz DEFAULT now());
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, last_id bigint, paid_at timestamptz);
    INSERT INTO accounts VALUES (1, 0, 0, '2020-01-01')"""
CREDIT = "UPDATE accounts SET balance = balance + "
# Each case is the rest of that statement. `@` is the payment's id.
CASES = {
    "derived_number": "1, last_id = @ * 7 WHERE id = 1 AND last_id < @ * 7",
    "case": "CASE WHEN @ - last_id > 0 THEN 1 ELSE 0 END, last_id = greatest(last_id, @) WHERE id = 1",
    "join": "1, last_id = v.payment_id FROM (VALUES (1, @)) v (account_id, payment_id)"
    " WHERE id = v.account_id AND v.payment_id - last_id > 0",
    "separate_assignment": "1 WHERE id = 1 AND @ - last_id > 0; UPDATE accounts SET last_id = @ WHERE id = 1",
}


def begin_payment(client, case):
    """Inserts a payment, and returns the statement that credits it."""
    time.sleep(0.01)
    client.execute("BEGIN")
    payment_id = client.execute("INSERT INTO payments DEFAULT VALUES RETURNING *")[0][0]
    return CREDIT + case.replace("@", payment_id)


def main():
    lost_names = []
    with Region() as region:
        for url, (name, case) in zip(region.create_databases(*CASES), CASES.items(), strict=True):
            first, second = Client(url, 20), Client(url, 20)
            first.execute(SCHEMA)
            credit = None if IS_CONTROL else begin_payment(first, case)
            second.execute(begin_payment(second, case) + "; COMMIT")
            results = first.run_query(credit or begin_payment(first, case))
            error = find_error(results + first.run_query("COMMIT"))
            if not error and first.execute("SELECT balance FROM accounts") != [("2",)]:
                lost_names.append(name)
    return bool(lost_names), f"expected two credits or an error, got one credit in {lost_names}"


run_script(main)
