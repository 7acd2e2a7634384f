"""Serializable validation tests every read against every later row without a yield.

A reconciliation job searches one merchant's payments for 15,000 references, and stores its result.
Meanwhile another client inserts 10,000 payments of that merchant, with other references. The job
retries 40001, as docs/clients.md advises. With --control, those payments are of another merchant.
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
SEARCH = "SELECT count(*) FROM payments WHERE merchant_id = $1 AND reference = $2"


def insert_payments(url, merchant_id, prefix, row_count):
    run_setup(open_connection(url), f"""
        INSERT INTO payments (merchant_id, reference)
        SELECT {merchant_id}, '{prefix}-' || n FROM generate_series(1, {row_count}) n""")


def run_job(url, merchant_id):
    insert_payments(url, merchant_id, "old", 100)
    connection = open_connection(url)
    run_setup(connection, "BEGIN")
    match_count = sum(int(run_statement(connection, SEARCH, [str(merchant_id), f"old-{index}"]))
                      for index in range(15_000))
    insert_payments(url, 0 if IS_CONTROL else merchant_id, "new", 10_000)
    outcome = run_statement(connection, f"INSERT INTO reports VALUES ({match_count})", None, 100)
    return run_statement(connection, "COMMIT", None, 100) if outcome == "OK" else outcome


def check_region(region):
    url = region.create_database("shop")
    run_setup(open_connection(url), """
        CREATE TABLE payments (id bigserial PRIMARY KEY, merchant_id int, reference text);
        CREATE INDEX ON payments (merchant_id);
        CREATE TABLE reports (match_count int)""")
    insert_payments(url, "1000 + n % 1000", "other", 100_000)
    neighbours = Neighbours(region)
    for merchant_id in (1, 2):
        outcome = run_job(url, merchant_id)
        print(f"job {merchant_id}: {outcome}")
        if not outcome.startswith("ERROR 40001"):
            break
        time.sleep(2)
    time.sleep(1)
    gap_seconds, _ = neighbours.take_results()
    login, stall_count = describe_login(url), len(region.search_logs("has caused a stalled"))
    return stall_count or login != "OK" or gap_seconds > MAX_GAP_SECONDS, (
        f"expected a commit, no stalled node and other databases paused under {MAX_GAP_SECONDS} s, "
        f"got {stall_count} stalled nodes, a pause of {gap_seconds:.1f} s and the login {login!r}")


run_script(check_region)
