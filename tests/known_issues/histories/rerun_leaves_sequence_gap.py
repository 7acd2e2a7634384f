"""A statement that runs again after a lock wait leaves a gap in a sequence, without any rollback.

The lock's holder calls nextval while the statement waits. With --control, it does so before.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, run_script, wait_until

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 100);
    CREATE TABLE payments (id serial PRIMARY KEY);
    INSERT INTO payments DEFAULT VALUES"""
INSERT_PAYMENT = "INSERT INTO payments DEFAULT VALUES;"
DEBIT_ACCOUNT = "UPDATE accounts SET balance = balance - 1 WHERE id = 1;"
READ_SEQUENCE = "SELECT last_value FROM payments_id_seq"


def main():
    with ThreadPoolExecutor() as pool, Region() as region:
        url = region.create_databases("shop")[0]
        holder, waiter, observer = Client(url), Client(url), Client(url)
        holder.execute(SCHEMA)
        holder.execute(f"BEGIN; {DEBIT_ACCOUNT}")
        if IS_CONTROL:
            holder.execute(INSERT_PAYMENT)
        initial_rows = observer.execute(READ_SEQUENCE)
        future = pool.submit(waiter.execute, f"DO $$ BEGIN {INSERT_PAYMENT} {DEBIT_ACCOUNT} END $$")
        wait_until(lambda: observer.execute(READ_SEQUENCE) != initial_rows, 120, "nextval")
        if not IS_CONTROL:
            holder.execute(INSERT_PAYMENT)
        holder.execute("COMMIT")
        future.result()
        ids = [int(row[0]) for row in observer.execute("SELECT id FROM payments ORDER BY id")]
    return ids != [1, 2, 3], f"expected the ids [1, 2, 3], got {ids}"


run_script(main)
