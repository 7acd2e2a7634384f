"""After a large partition is dropped, the freeing of its pages blocks all DDL.

--control drops a partition with short rows, which is freed at once.
"""

import time

from harness import IS_CONTROL, Client, Region, run_script

BATCH_COUNT, BATCH_ROW_COUNT = 8, 10000
MAX_SECONDS = 10


def main():
    with Region("--cache-mib=256") as region:
        url = region.create_database("shop")
        client = Client(url, timeout_seconds=200)
        client.execute("""
            CREATE TABLE receipts (month int, body text) PARTITION BY LIST (month);
            CREATE TABLE receipts_1 PARTITION OF receipts FOR VALUES IN (1);
            CREATE TABLE receipts_2 PARTITION OF receipts FOR VALUES IN (2)""")
        for _ in range(BATCH_COUNT):
            body = f"repeat('x', {10 if IS_CONTROL else 40000})"
            client.execute(f"INSERT INTO receipts SELECT 1, {body} FROM generate_series(1, {BATCH_ROW_COUNT})")
        client.execute("DROP TABLE receipts_1")
        time.sleep(3)
        print("other sessions:", Client(url).execute("SELECT state, query FROM pg_stat_activity WHERE pid <> pg_backend_pid()"))
        start_time = time.monotonic()
        result = client.run_query("DROP TABLE receipts_2")[0]
        seconds = time.monotonic() - start_time
    return seconds > MAX_SECONDS, f"expected the DROP of an empty partition within {MAX_SECONDS} s, got {result} after {seconds:.1f} s"


run_script(main)
