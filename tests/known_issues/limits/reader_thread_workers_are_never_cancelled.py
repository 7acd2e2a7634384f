"""A long computation that starts on a reader thread outlives its timeout, its session and its database.

pgbench keeps a database busy with look-ups, so that its reader threads start. Twelve other sessions
repeat a slow regular expression search under statement_timeout = 1s. Then all clients leave, and the
database is deleted. With --control, pgbench does not run.
"""

import contextlib
import os
import subprocess
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    collect_outcomes,
    open_connection,
    run_script,
    run_setup,
    send_queries,
)

SEARCH = "SELECT repeat('ab', id * 2000000) ~ '(a|b)*a(a|b){200}c' FROM accounts WHERE id = 1"
LOOKUP = "\\set id random(1, 5000)\nSELECT count(*) FROM accounts WHERE id BETWEEN :id AND :id + 300;\n"
ROUND_COUNT = 3


def count_threads(region, name):
    thread_count = 0
    for node in region.list_nodes("compute"):
        for path in Path(f"/proc/{node['pid']}/task").glob("*/comm"):
            with contextlib.suppress(OSError):
                thread_count += path.read_text().strip() == name
    return thread_count


def measure_large_statement(connection):
    start_time = time.monotonic()
    run_setup(connection, "SELECT md5(upper(repeat(md5(random()::text), 1000000)))")
    return time.monotonic() - start_time


def run_round(region, url):
    script_path = Path(region.directory, "lookup.sql")
    script_path.write_text(LOOKUP)
    argv = [os.path.join(os.environ["POSTGRES_BIN"], "pgbench"), "-n", "-M", "prepared", "-c", "48",
            "-T", "6", "-f", script_path, url]
    connections = [open_connection(url) for _ in range(12)]
    with subprocess.Popen(["true"] if IS_CONTROL else argv, stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL):
        time.sleep(1.5)
        reader_count = count_threads(region, "reader")
        for connection in connections:
            run_setup(connection, "SET statement_timeout = '1s'")
        for _ in range(3):
            send_queries(connections, f"{SEARCH} /* {time.monotonic()} {{index}} */")
            outcomes = collect_outcomes(connections, 20)
    for connection in connections:
        connection.finish()
    time.sleep(3)
    print(f"{reader_count} readers; last searches: {outcomes}; "
          f"{count_threads(region, 'sql-worker')} workers remain")


def check_region(region):
    region.drain_other_compute_nodes()
    url, neighbour = region.create_database("shop"), open_connection(region.create_database("other"))
    run_setup(open_connection(url), """CREATE TABLE accounts (id int PRIMARY KEY);
                                       INSERT INTO accounts SELECT generate_series(1, 5000)""")
    seconds_before = measure_large_statement(neighbour)
    for _ in range(ROUND_COUNT):
        run_round(region, url)
    region.run_command("db", "delete", "shop")
    time.sleep(5)
    worker_count = count_threads(region, "sql-worker")
    print(f"a large statement of another database: {seconds_before:.1f} s before, "
          f"{measure_large_statement(neighbour):.1f} s afterwards")
    return worker_count, f"expected no worker thread 5 s after the deletion, got {worker_count}"


run_script(check_region)
