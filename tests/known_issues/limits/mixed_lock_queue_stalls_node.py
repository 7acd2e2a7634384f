"""Each release of a row lock takes quadratic time if the queue has three lock modes.

One slow transaction holds a merchant's row. Behind it queue 1,900 updates of that row, one
SELECT ... FOR UPDATE, and 1,900 inserts whose foreign key refers to the row. Then it commits.
With --control, the FOR UPDATE is first in the queue.
"""

import os
import time

from harness import (
    IS_CONTROL,
    Neighbours,
    collect_outcomes,
    open_connection,
    open_pool,
    run_script,
    run_setup,
    run_statement,
    send_queries,
)

WAITER_COUNT = int(os.environ.get("WAITER_COUNT", "1900"))
MAX_GAP_SECONDS = 2
UPDATE = "UPDATE merchants SET last_payment = 'payment {index}' WHERE id = 1"


def check_region(region):
    url = region.create_database("shop")
    holder = open_connection(url)
    run_setup(holder, """
        CREATE TABLE merchants (id int PRIMARY KEY, last_payment text);
        CREATE TABLE payments (id bigserial PRIMARY KEY, merchant_id int REFERENCES merchants);
        INSERT INTO merchants VALUES (1)""")
    updaters, lockers, inserters = (open_pool(url, count) for count in (WAITER_COUNT, 1, WAITER_COUNT))
    neighbours = Neighbours(region)
    run_setup(holder, "BEGIN; " + UPDATE)
    batches = [(updaters, UPDATE), (lockers, "SELECT * FROM merchants WHERE id = 1 FOR UPDATE")]
    for connections, text in reversed(batches) if IS_CONTROL else batches:
        send_queries(connections, text)
    send_queries(inserters, "INSERT INTO payments (merchant_id) VALUES (1)")
    print("waiters:", run_setup(holder, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
    neighbours.take_results()
    start_time = time.monotonic()
    print("holder:", run_statement(holder, "COMMIT", None, 120))
    print("waiters:", collect_outcomes(updaters + lockers + inserters, 120),
          f"after {time.monotonic() - start_time:.1f} s")
    time.sleep(0.5)
    gap_seconds, errors = neighbours.take_results()
    print(f"neighbours: {len(errors)} errors {errors[:1]}")
    for line in region.search_logs("watchdog")[:4]:
        print(line)
    return gap_seconds > MAX_GAP_SECONDS, (
        f"expected other databases to pause under {MAX_GAP_SECONDS} s, got {gap_seconds:.1f} s")


run_script(check_region)
