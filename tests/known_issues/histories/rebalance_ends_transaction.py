"""An automatic rebalance ends an open transaction and a session-level lock, without any fault.

Two groups outgrow their log nodes. With --control, the page disks are large.
"""

import time

from harness import IS_CONTROL, Client, Region, find_error, run_script

NAMES = tuple("abcdefghijkl")
REBALANCE_TIMEOUT_SECONDS = 45
INSERT_MIB = """INSERT INTO documents SELECT decode(string_agg(md5(random()::text), ''), 'hex')
    FROM generate_series(0, 65535) AS n GROUP BY n / 4096"""


def main():
    settings = {"page_disk_mib": 1024 if IS_CONTROL else 16, "planned_size_mib": 1.0}
    with Region(settings=settings) as region:
        urls = region.create_databases(*NAMES)
        writers, holders = ([Client(urls[0]), Client(urls[3])] for _ in range(2))
        for writer, holder in zip(writers, holders):
            writer.execute("CREATE TABLE documents (body bytea); CREATE TABLE items (id int)")
            holder.execute("SET idle_in_transaction_session_timeout = 0")
            holder.execute("SELECT pg_advisory_lock(1)")
            holder.execute("BEGIN; INSERT INTO items VALUES (1)")
        for writer in writers * 9:
            writer.run_query(INSERT_MIB)
        deadline = time.monotonic() + REBALANCE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            for holder in holders:
                result = holder.run_query("SELECT 1")
                if find_error(result):
                    return True, f"expected an open transaction, got {result[-1]}"
            time.sleep(0.2)
        return False, "both transactions and locks have lasted"


run_script(main)
