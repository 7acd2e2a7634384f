"""A guard in the `UPDATE` that compares an early id or time in an unrecognized form skips the credit.

A later payment commits between a payment's insert and its credit. With --control, it commits before both.
"""

import time

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE payments (id bigserial PRIMARY KEY, created_at timestamptz DEFAULT now());
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, last_id bigint, paid_at timestamptz);
    INSERT INTO accounts VALUES (1, 0, 0, '2020-01-01')"""
CREDIT = "UPDATE accounts SET balance = balance + 1, {} WHERE id = 1 AND {}"
# Each case is (assignment, guard). `@` is the payment's id.
CASES = {
    "time_difference": ("paid_at = now()", "now() - paid_at > interval '0'"),
    "id_difference": ("last_id = @", "@ - last_id > 0"),
    "truncated_time": ("paid_at = now()", "date_trunc('milliseconds', paid_at) < now()"),
    "other_bound": ("paid_at = now()", "paid_at < now() - interval '1 microsecond'"),
    "equality": ("last_id = @", "greatest(last_id, @) = @"),
    "array": ("last_id = @", "last_id < ALL (ARRAY[@])"),
    "second_row_field": ("last_id = @", "(id, last_id) < (1, @)"),
    "subquery": ("last_id = @", "@ > (SELECT last_id FROM accounts WHERE id = 1 FOR UPDATE)"),
    "derived_number": ("last_id = @ * 7", "last_id < @ * 7"),
}


def begin_payment(client, case):
    """Inserts a payment, and returns the statement that credits it."""
    time.sleep(0.01)
    client.execute("BEGIN")
    payment_id = client.execute("INSERT INTO payments DEFAULT VALUES RETURNING *")[0][0]
    return CREDIT.format(*case).replace("@", payment_id)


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
