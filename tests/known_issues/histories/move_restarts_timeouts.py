"""A move restarts the lock_timeout and statement_timeout of a waiter for an advisory lock.

With --control, the database does not move.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, run_script

TIMEOUT_SECONDS = 10
MOVE_DELAY_SECONDS = 6
TOLERANCE_SECONDS = 3
EXPECTED_STATES = {"lock_timeout": "55P03", "statement_timeout": "57014"}


def measure_wait(url, setting):
    client = Client(url)
    client.execute(f"SET {setting} = '{TIMEOUT_SECONDS}s'")
    start_time = time.monotonic()
    result = client.run_query("SELECT pg_advisory_lock(1)")[0]
    assert result.state == EXPECTED_STATES[setting], f"{setting}: got {result}"
    return round(time.monotonic() - start_time, 1)


def main():
    with Region(["--cells=2"]) as region, ThreadPoolExecutor() as pool:
        url = region.run_command("db", "create", "--cell", "cell1", "shop").strip()
        holder = Client(url)
        holder.execute("CREATE TABLE items (id int); SELECT pg_advisory_lock(1)")
        futures = {setting: pool.submit(measure_wait, url, setting) for setting in EXPECTED_STATES}
        time.sleep(MOVE_DELAY_SECONDS)
        if not IS_CONTROL:
            region.run_command("db", "move", "--cell", "cell2", "shop")
        wait_seconds = {setting: future.result() for setting, future in futures.items()}
        is_late = max(wait_seconds.values()) > TIMEOUT_SECONDS + TOLERANCE_SECONDS
        return is_late, f"expected both waits to end after {TIMEOUT_SECONDS} s, got {wait_seconds}"


run_script(main)
