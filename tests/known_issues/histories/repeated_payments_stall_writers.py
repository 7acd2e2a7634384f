"""Sends payments in one round trip beside interactive ones, while an unrelated writer stays open.

All payments go to one account. A bystander updates another one. No fault is injected. With
--control, no unrelated writer is open. PIPELINED_COUNT and INTERACTIVE_COUNT set the client counts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, Region, run_script

SCHEMA = """
CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint);
INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE TABLE payments (id bigserial PRIMARY KEY, account_id integer);
CREATE TABLE imports (id integer);
"""
INSERT_PAYMENT = "INSERT INTO payments (account_id) VALUES (1)"
CREDIT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance"
REQUESTS = {
    "pipelined": [f"{INSERT_PAYMENT}; {CREDIT}"],
    "interactive": ["BEGIN", CREDIT, INSERT_PAYMENT, "COMMIT"],
    "bystander": ["UPDATE accounts SET balance = balance + 1 WHERE id = 2"],
}
CLIENT_KINDS = (
    ["pipelined"] * 4
    + ["interactive"] * 2
    + ["bystander"]
)
DURATION_SECONDS = 5


def count_pipelined_payments(url, has_open_writer):
    latencies = {kind: [] for kind in REQUESTS}
    deadline = time.monotonic() + DURATION_SECONDS

    def run_client(kind):
        with psycopg.connect(url, autocommit=True) as connection:
            while (start_time := time.monotonic()) < deadline:
                for request in REQUESTS[kind]:
                    connection.execute(request)
                latencies[kind].append(time.monotonic() - start_time)

    with psycopg.connect(url) as writer, ThreadPoolExecutor(len(CLIENT_KINDS)) as executor:
        if has_open_writer:
            writer.execute("INSERT INTO imports VALUES (1)")
        results = executor.map(run_client, CLIENT_KINDS)
        time.sleep(DURATION_SECONDS)
        writer.commit()
        list(results)
    summary = {kind: f"{len(values)}, max {max(values):.2f} s" for kind, values in latencies.items()}
    print(f"has_open_writer={has_open_writer}: {summary}")
    return len(latencies["pipelined"])


def check_throughput(region):
    url = region.create_databases("shop")[0]
    with psycopg.connect(url) as connection:
        connection.execute(SCHEMA)
    baseline_count = count_pipelined_payments(url, False)
    payment_count = count_pipelined_payments(url, not IS_CONTROL)
    expected = "at least a third of the throughput"
    is_slow = 3 * payment_count < baseline_count
    return expected, f"{payment_count} payments instead of {baseline_count}" if is_slow else expected


def main():
    with Region() as region:
        expected, actual = check_throughput(region)
    return actual != expected, f"expected {expected}, got {actual}"


run_script(main)
