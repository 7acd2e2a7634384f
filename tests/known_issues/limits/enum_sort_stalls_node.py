"""Each comparison of two enum values searches the list of labels, and a sort does not count that.

An enum has 4,000 labels (the limit is 4,096), and a query sorts 20,000 rows by it. The client
repeats the query once. With --control, the query sorts by the labels' text.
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

LABEL_COUNT = 4000
MAX_GAP_SECONDS = 1.5


def check_region(region):
    url = region.create_database("shop")
    labels = ", ".join(f"'merchant_category_{index:04}'" for index in range(LABEL_COUNT))
    run_setup(open_connection(url), f"CREATE TYPE category AS ENUM ({labels})")
    run_setup(open_connection(url), f"""
        CREATE TABLE merchants (id int PRIMARY KEY, category category);
        INSERT INTO merchants SELECT n, ('merchant_category_' || to_char(n * 7919 % {LABEL_COUNT}, 'FM0000'))::category
        FROM generate_series(1, 20000) n""")
    neighbours = Neighbours(region)
    for _ in range(2):
        if describe_login(url) != "OK":
            break
        start_time = time.monotonic()
        outcome = run_statement(open_connection(url), "SELECT id FROM merchants ORDER BY category"
                                + "::text" * IS_CONTROL + ", id")
        print(f"query: {outcome!r} after {time.monotonic() - start_time:.1f} s")
    time.sleep(1)
    gap_seconds, _ = neighbours.take_results()
    login, stall_count = describe_login(url), len(region.search_logs("has caused a stalled"))
    return stall_count or gap_seconds > MAX_GAP_SECONDS, (
        f"expected no stalled node and other databases paused under {MAX_GAP_SECONDS} s, "
        f"got {stall_count} stalled nodes, a pause of {gap_seconds:.1f} s and the login {login!r}")


run_script(check_region)
