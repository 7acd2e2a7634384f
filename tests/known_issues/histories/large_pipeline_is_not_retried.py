"""A pipeline that is one implicit transaction gets 40001 if it has over 256 KiB of input.

Its UPDATE waits for a row lock while another session inserts a matching row.
PostgreSQL 15 commits it. With --control, the pipeline has under 1 KiB of input.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, find_error, run_script

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, status text, balance int);
    INSERT INTO accounts VALUES (1, 'open', 0), (2, 'closed', 0);
    CREATE TABLE documents (body text)"""
UPDATE_ACCOUNTS = "UPDATE accounts SET balance = balance + 1 WHERE status = 'open'"
INSERT_DOCUMENT = f"INSERT INTO documents VALUES ('{'x' * (10 if IS_CONTROL else 50_000)}')"


def main():
    with Region() as region, ThreadPoolExecutor(1) as executor:
        url = region.create_databases("shop")[0]
        client, lock_holder, inserter = (Client(url, 15) for _ in range(3))
        client.execute(SCHEMA)
        lock_holder.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
        pipeline = executor.submit(client.run_pipeline, [UPDATE_ACCOUNTS, *[INSERT_DOCUMENT] * 8])
        time.sleep(2)
        if pipeline.done():
            raise RuntimeError(f"the pipeline did not wait for the row lock: {pipeline.result()}")
        inserter.execute("INSERT INTO accounts VALUES (3, 'open', 0)")
        lock_holder.execute("ROLLBACK")
        error = find_error(pipeline.result())
        if error and error.state != "40001":
            raise RuntimeError(f"the pipeline failed with {error}")
        return error is not None, f"expected a commit, got {error or 'a commit'}"


run_script(main)
