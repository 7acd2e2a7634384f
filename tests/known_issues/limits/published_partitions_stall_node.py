"""Compiling a write to a published, partitioned table takes quadratic time without a yield.

A table has 3,650 daily partitions, and is in 8 publications. One client inserts one row, once.
Publications of another table have the same effect. With --control, there is no publication.
"""

import os
import time

from harness import (
    IS_CONTROL,
    Neighbours,
    describe_login,
    open_connection,
    run_script,
    run_setup,
    run_statement,
)

PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", "3650"))
PUBLICATION_COUNT = int(os.environ.get("PUBLICATION_COUNT", "8"))
MAX_GAP_SECONDS = 2


def check_region(region):
    url = region.create_database("shop")
    connection = open_connection(url)
    run_setup(connection, "CREATE TABLE ledger (posted_on date) PARTITION BY RANGE (posted_on)")
    for first_day in range(0, PARTITION_COUNT, 50):
        run_setup(connection, f"""DO $$ BEGIN FOR day IN {first_day}..{first_day + 49} LOOP
            EXECUTE format('CREATE TABLE ledger_%s PARTITION OF ledger FOR VALUES FROM (%L) TO (%L)',
                           day, date '2020-01-01' + day, date '2020-01-02' + day);
            END LOOP; END $$""")
    for index in range(0 if IS_CONTROL else PUBLICATION_COUNT):
        run_setup(connection, f"CREATE PUBLICATION consumer_{index} FOR TABLE ledger")
    neighbours = Neighbours(region)
    start_time = time.monotonic()
    outcome = run_statement(connection, "INSERT INTO ledger VALUES ('2020-06-01')")
    print(f"INSERT: {outcome!r} after {time.monotonic() - start_time:.1f} s")
    time.sleep(1)
    gap_seconds, _ = neighbours.take_results()
    login, stall_count = describe_login(url), len(region.search_logs("has caused a stalled"))
    return stall_count or gap_seconds > MAX_GAP_SECONDS, (
        f"expected a commit, no stalled node and other databases paused under {MAX_GAP_SECONDS} s, "
        f"got {stall_count} stalled nodes, a pause of {gap_seconds:.1f} s and the login {login!r}")


run_script(check_region)
