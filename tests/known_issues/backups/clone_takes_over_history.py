"""A clone that writes first keeps the history, and the original's backups stop.

The cell is stopped and its disks are copied. The copy runs first, with the same archive, and then the
original. With --control, the copy is not started.
"""

import shutil
import time

from harness import IS_CONTROL, Region, execute_statements, run_test


def test_clone():
    with Region({"group_count": 2, "archive_interval_ms": 1000}) as region:
        url = region.create_database("shop")
        execute_statements(url, "CREATE TABLE payments (origin text)")
        region.wait_until_archived()
        region.kill_cell("cell1")
        time.sleep(0.5)
        for path in (
            [region.directory / name for name in region.list_nodes("-log-")]
            if not IS_CONTROL
            else []
        ):
            shutil.copytree(path, f"{path}.original")
        if not IS_CONTROL:
            region.start_cell("cell1")
            execute_statements(url, "INSERT INTO payments VALUES ('clone')")
            region.wait_until_archived()
            region.kill_cell("cell1")
            time.sleep(0.5)
            for path in [region.directory / name for name in region.list_nodes("-log-")]:
                shutil.rmtree(path)
                shutil.move(f"{path}.original", path)
        region.kill_node("control")
        region.start_node("control")
        region.start_cell("cell1")
        execute_statements(url, "INSERT INTO payments VALUES ('original')")
        time.sleep(10)
        rows, message = region.restore_and_query("shop", "SELECT origin FROM payments")
        print(
            f"usable on {sum(region.get_metric_values('celldb_archive_usable')):.0f} log nodes; db restore shop: {message}"
        )
        print(f"expected [('original',)], got {rows or 'a refusal'}")
        return rows == [("original",)]


run_test(test_clone)
