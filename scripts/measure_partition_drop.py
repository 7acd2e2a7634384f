#!/usr/bin/env python3
"""Times the removal of a partition, and the inserts into its sibling meanwhile. Needs psycopg.

measure_partition_drop.py URL [--rows N ...]

Inserts are due every 20 ms, and their latency counts from that time.
"""

import argparse
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

INSERT_INTERVAL_SECONDS = 0.02
# Includes the background work that follows the statement.
OBSERVATION_SECONDS = 10
SETUP = """CREATE TABLE months (id bigint, month int, note text, PRIMARY KEY (id, month))
    PARTITION BY LIST (month);
CREATE TABLE old_month PARTITION OF months FOR VALUES IN (1);
CREATE TABLE new_month PARTITION OF months FOR VALUES IN (2)"""
LOAD = "INSERT INTO months SELECT n, 1, repeat(md5(n::text), 6) FROM generate_series(1, %s::int) n"


def insert_payments(url: str, stop: threading.Event) -> list[float]:
    latencies: list[float] = []
    with psycopg.connect(url, autocommit=True) as connection:
        start_time = time.monotonic()
        for number in itertools.count():
            due_time = start_time + number * INSERT_INTERVAL_SECONDS
            if stop.wait(max(due_time - time.monotonic(), 0)):
                break
            connection.execute("INSERT INTO months VALUES (%s, 2)", [number])
            latencies.append(time.monotonic() - due_time)
    return latencies


def measure_drop(url: str, row_count: int) -> None:
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor() as pool:
        connection.execute(SETUP)
        connection.execute(LOAD, [row_count])
        time.sleep(OBSERVATION_SECONDS)
        stop = threading.Event()
        inserts = pool.submit(insert_payments, url, stop)
        try:
            time.sleep(1)
            start_time = time.monotonic()
            connection.execute("DROP TABLE old_month")
            drop_seconds = time.monotonic() - start_time
            time.sleep(OBSERVATION_SECONDS)
        finally:
            stop.set()
        latencies = sorted(inserts.result())
        if connection.execute("SELECT count(*) FROM months").fetchone() != (len(latencies),):
            raise AssertionError(f"the table does not have exactly {len(latencies)} rows")
        connection.execute("DROP TABLE months")
    median, maximum = latencies[len(latencies) // 2], latencies[-1]
    print(
        f"{row_count} rows: DROP {drop_seconds * 1000:.1f} ms, "
        f"inserts p50 {median * 1000:.1f} ms, max {maximum * 1000:.1f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--rows", type=int, nargs="+", default=[20_000, 1_000_000])
    arguments = parser.parse_args()
    for row_count in arguments.rows:
        measure_drop(arguments.url, row_count)


if __name__ == "__main__":
    main()
