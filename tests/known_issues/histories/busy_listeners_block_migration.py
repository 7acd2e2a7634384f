"""A drain ends listeners, and a move is aborted, although every transaction takes milliseconds.

With --notify, 24 listeners run BEGIN, INSERT, NOTIFY and COMMIT in separate round trips. By default, 6
listeners take one advisory lock in turn. --move replaces the drain by a move. --control omits LISTEN.
"""

import subprocess
import sys
import threading
import time
from collections import Counter

from harness import CELLDB, IS_CONTROL, Client, Region, find_error, run_script

IS_MOVE, USES_LOCKS = "--move" in sys.argv, "--notify" not in sys.argv


def run_worker(client, index, stop_event, committed_ids, errors, durations):
    row_id = index * 10**7
    while not stop_event.is_set():
        row_id += 1
        insert = f"INSERT INTO items VALUES ({row_id})"
        statements = ["BEGIN", insert, "NOTIFY jobs", "COMMIT"]
        if USES_LOCKS:
            statements = ["SELECT pg_advisory_lock(1)", insert, "SELECT pg_advisory_unlock(1)"]
        start_time = time.monotonic()
        for statement in statements:
            if error := find_error(client.run_query(statement)):
                errors.append(error.state)
                return
            if statement == (insert if USES_LOCKS else "COMMIT"):
                committed_ids.add(row_id)
            time.sleep(0.002)
        durations.append(time.monotonic() - start_time)
        client.read_notifications(0.001)


def main():
    with Region(["--cells=2"] if IS_MOVE else []) as region:
        url = region.run_command("db", "create", "--cell", "cell1", "shop").strip()
        Client(url).execute("CREATE TABLE items (id bigint)")
        clients = [Client(url) for _ in range(6 if USES_LOCKS else 24)]
        for client in [] if IS_CONTROL else clients:
            client.execute("LISTEN jobs")
        stop_event, committed_ids, errors, durations = threading.Event(), set(), [], []
        state = (stop_event, committed_ids, errors, durations)
        threads = [
            threading.Thread(target=run_worker, args=(client, index, *state), daemon=True)
            for index, client in enumerate(clients)
        ]
        for thread in threads:
            thread.start()
        time.sleep(2)
        command = ["drain", region.get_owner("shop").name]
        if IS_MOVE:
            command = ["db", "move", "--cell", "cell2", "shop"]
        start_time = time.monotonic()
        argv = [CELLDB, *command, "--config", region.config_path]
        result = subprocess.run(argv, capture_output=True, text=True, timeout=90, check=False)
        duration = time.monotonic() - start_time
        time.sleep(1)
        stop_event.set()
        for thread in threads:
            thread.join()
        ids = [int(row[0]) for row in Client(url).execute("SELECT id FROM items")]
        return bool(errors or result.returncode), (
            f"expected exit status 0 and no client errors, got status {result.returncode} after "
            f"{duration:.1f} s {result.stderr.strip()[-130:]!r}, errors {dict(Counter(errors))}; "
            f"{len(committed_ids)} commits, {len(committed_ids - set(ids))} lost, "
            f"{len(ids) - len(set(ids))} duplicated, "
            f"median {1000 * sorted(durations)[len(durations) // 2]:.0f} ms"
        )


run_script(main)
