"""One tenant's large UPDATE stops the commits of the other databases in its placement group.

The records of a commit are consecutive in the group's log, so every later commit waits until all of
them are replicated. With --control, the other database is in another group.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Region, connect, run_script

BATCH_COUNT, BATCH_ROW_COUNT, VALUE_BYTES = 20, 10_000, 1900
MAX_LATENCY_SECONDS = 0.5


def run_scenario(is_control):
    with Region(group_count=2) as region, ThreadPoolExecutor() as executor:
        # The first and the third database share a group.
        urls = [region.create_database(f"tenant{index}") for index in range(3)]
        with connect(urls[0]) as connection, connect(urls[1 if is_control else 2]) as other:
            other.execute("CREATE TABLE payments (amount int)")
            connection.execute("CREATE TABLE documents (body text)")
            for _ in range(BATCH_COUNT):
                connection.execute(
                    f"INSERT INTO documents SELECT repeat('a', {VALUE_BYTES}) FROM generate_series(1, {BATCH_ROW_COUNT})"
                )
            region.wait_until_healthy()
            update = executor.submit(
                connection.execute, f"UPDATE documents SET body = repeat('b', {VALUE_BYTES})"
            )
            max_latency = 0
            while not update.done():
                start_time = time.monotonic()
                other.execute("INSERT INTO payments VALUES (1)")
                max_latency = max(max_latency, time.monotonic() - start_time)
            update.result()
    summary = f"expected each payment within {MAX_LATENCY_SECONDS} s, got up to {max_latency:.2f} s"
    return max_latency > MAX_LATENCY_SECONDS, summary


run_script(run_scenario)
