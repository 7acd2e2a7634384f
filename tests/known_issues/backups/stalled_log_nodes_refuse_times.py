"""A time at which four of a group's six log nodes were paused under writes cannot be restored by time.

With --control, two log nodes are paused.
"""

import json
import os
import signal
import threading
import time
from datetime import UTC, datetime

from harness import IS_CONTROL, Region, execute_statements, run_query, run_test


def run_writer(url, stop_event):
    while not stop_event.wait(0.02):
        run_query(url, "UPDATE account SET balance = balance + 1")


def list_replicas(region, database_name):
    for _ in range(60):
        status = json.loads(region.run_command("status", "--json").stdout or "{}")
        for entry in status.get("databases", []):
            if entry["name"] == database_name and entry["replicas"]:
                return entry["replicas"]
        time.sleep(1)
    raise TimeoutError(f"the status has no replicas of database {database_name}")


def test_stall():
    with Region({"group_count": 2, "archive_interval_ms": 1000}) as region:
        url = region.create_database("shop")
        execute_statements(url, "CREATE TABLE account AS SELECT 1 AS balance")
        region.wait_until_archived(timeout=120)
        paused_nodes = list_replicas(region, "shop")[: 2 if IS_CONTROL else 4]
        stop_event = threading.Event()
        threading.Thread(target=run_writer, args=(url, stop_event), daemon=True).start()
        time.sleep(2)
        for name in paused_nodes:
            region.nodes[name]["is_paused"] = True
            os.kill(region.nodes[name]["pid"], signal.SIGSTOP)
        time.sleep(6)
        restore_time = datetime.now(UTC).isoformat()
        time.sleep(6)
        for name in paused_nodes:
            region.resume_node(name)
        time.sleep(3)
        stop_event.set()
        region.wait_until_archived(timeout=120)
        query = "SELECT count(*) FROM account"
        rows, message = region.restore_and_query("shop", query, "--time", restore_time)
        print(f"expected [(1,)], got {rows or message}")
        return "has no state between" not in message


run_test(test_stall)
