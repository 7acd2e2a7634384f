"""Log nodes that start with clocks 10 minutes ahead make those minutes unrestorable by time.

With --control, the clocks jump ahead only after the start.
"""

import os
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from harness import IS_CONTROL, Region, execute_statements, run_test

WORKSPACE = Path(__file__).resolve().parents[3]
LIBRARY_SOURCE = WORKSPACE / "crates/celldb/tests/operations/restore/clock_offset.c"


def set_offset(region, directory, seconds):
    for name in region.list_nodes("-log-"):
        descriptor = os.open(f"{directory}/{name}", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, seconds.to_bytes(8, "little"))
        os.close(descriptor)


def test_clocks():
    settings = {"group_count": 2, "archive_interval_ms": 1000}
    with tempfile.TemporaryDirectory() as directory, Region(settings) as region:
        library = f"{directory}/clock_offset.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", LIBRARY_SOURCE, "-ldl", "-o", library], check=True
        )
        url = region.create_database("shop")
        execute_statements(url, "CREATE TABLE payments AS SELECT 1 AS id")
        region.wait_until_archived()
        region.kill_cell("cell1")
        region.environment.update(LD_PRELOAD=library, CLOCK_OFFSET_DIRECTORY=directory)
        set_offset(region, directory, 0 if IS_CONTROL else 600)
        region.start_cell("cell1")
        region.wait_until_archived()
        time.sleep(5)
        set_offset(region, directory, 600)
        time.sleep(5)
        set_offset(region, directory, 0)
        time.sleep(10)
        restore_time = datetime.now(UTC).isoformat()
        time.sleep(5)
        query = "SELECT id FROM payments"
        rows, message = region.restore_and_query("shop", query, "--time", restore_time)
        print(f"db restore shop: {message}")
        print(f"expected [(1,)], got {rows or 'a refusal'}")
        return rows == [(1,)]


run_test(test_clocks)
