"""The first index search after a large unpinned load sorts all of its rows without a yield.

Two loads run side by side, so only the first is pinned. The second inserts 2,000,000 rows, checks
one key through an index, and retries 40001. With --control, the first load has already committed.
"""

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

MAX_GAP_SECONDS = 2


def run_loads(url):
    first, second = open_connection(url), open_connection(url)
    run_setup(first, "BEGIN; INSERT INTO archive SELECT md5(n::text) FROM generate_series(1, 200000) n")
    if IS_CONTROL:
        run_setup(first, "COMMIT")
    run_setup(second, """BEGIN; INSERT INTO entries
        SELECT 1, round((random() * 1000000)::numeric, 2) FROM generate_series(1, 2000000)""")
    outcome = run_statement(
        second, "SELECT count(*) FROM entries WHERE account_id = 1 AND amount = -1", None, 100)
    first.finish()
    second.finish()
    return outcome


def check_region(region):
    url = region.create_database("shop")
    run_setup(open_connection(url), """
        CREATE TABLE archive (digest text);
        CREATE TABLE entries (account_id int, amount numeric);
        CREATE INDEX ON entries (account_id, amount)""")
    neighbours = Neighbours(region)
    for attempt_index in range(2):
        outcome = run_loads(url)
        print(f"attempt {attempt_index + 1}: {outcome}")
        if not outcome.startswith("ERROR 40001"):
            break
        time.sleep(2)
    time.sleep(1)
    gap_seconds, _ = neighbours.take_results()
    login, stall_count = describe_login(url), len(region.search_logs("has caused a stalled"))
    return stall_count or login != "OK" or gap_seconds > MAX_GAP_SECONDS, (
        f"expected the count 0, no stalled node and other databases paused under {MAX_GAP_SECONDS} s, "
        f"got {stall_count} stalled nodes, a pause of {gap_seconds:.1f} s and the login {login!r}")


run_script(check_region, cache_mib=256)
