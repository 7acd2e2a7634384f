"""After the log nodes' clocks jump 30 s ahead, a restore by time lacks a commit from 8 s before it.

With --control, only the clocks of one zone jump.
"""

import tempfile
import time
from datetime import UTC, datetime

from clocks import build_library, set_offset
from harness import IS_CONTROL, Region, execute_statements, run_test


def test_clock_jump():
    settings = {"group_count": 2, "archive_interval_ms": 1000}
    with tempfile.TemporaryDirectory() as directory, Region(settings) as region:
        set_offset(region, directory, 0)
        region.stop_nodes()
        region.environment.update(build_library(directory))
        region.start_nodes()
        url = region.create_database("shop")
        execute_statements(url, "CREATE TABLE account AS SELECT 1 AS balance")
        region.wait_until_archived(timeout=120)
        time.sleep(3)
        set_offset(region, directory, 30, "-log-a" if IS_CONTROL else "-log-")
        time.sleep(3)
        execute_statements(url, "UPDATE account SET balance = 2")
        time.sleep(8)
        restore_time = datetime.now(UTC).isoformat()
        time.sleep(3)
        rows, message = region.restore_and_query("shop", "TABLE account", "--time", restore_time)
        print(f"db restore shop: {message}")
        print(f"expected [(2,)] or a refusal, got {rows or 'a refusal'}")
        return rows != [(1,)]


run_test(test_clock_jump)
