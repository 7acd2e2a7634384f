"""A cell whose clone has written to the archive first refuses clients, and has backups once accepted.

The cell is stopped and its disks are copied. The copy runs first, with the same archive, and then the
original. With --control, the copy is not started.
"""

import shutil
import time

from harness import IS_CONTROL, Region, execute_statements, run_query, run_test, wait_until


def run_clone(region, url):
    paths = [region.directory / name for name in region.list_nodes("-log-")]
    for path in paths:
        shutil.copytree(path, f"{path}.original")
    region.start_cell("cell1")
    execute_statements(url, "INSERT INTO payments VALUES ('clone')")
    region.wait_until_archived()
    region.kill_cell("cell1")
    time.sleep(0.5)
    for path in paths:
        shutil.rmtree(path)
        shutil.move(f"{path}.original", path)


def test_clone():
    with Region({"group_count": 2, "archive_interval_ms": 1000}) as region:
        url = region.create_database("shop")
        execute_statements(url, "CREATE TABLE payments (origin text)")
        region.wait_until_archived()
        region.kill_cell("cell1")
        time.sleep(0.5)
        if not IS_CONTROL:
            run_clone(region, url)
        region.kill_node("control")
        time.sleep(0.5)
        region.start_node("control")
        region.start_cell("cell1", is_rolled_back=not IS_CONTROL)
        if not IS_CONTROL:
            insertion = "INSERT INTO payments VALUES ('unaccepted')"
            wait_until(lambda: "rolled back" in run_query(url, insertion), 30, "a refusal")
            region.accept_state("cell1")
        execute_statements(url, "INSERT INTO payments VALUES ('original')")
        time.sleep(10)
        rows, message = region.restore_and_query("shop", "SELECT origin FROM payments")
        print(f"db restore shop: {message}")
        print(f"expected [('original',)], got {rows or 'a refusal'}")
        return rows == [("original",)]


run_test(test_clone)
