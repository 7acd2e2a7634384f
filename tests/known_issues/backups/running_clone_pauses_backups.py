"""While a clone that has written to the archive first keeps running, the original makes backups.

The cell is stopped and its disks are copied. The copy starts first, with the same archive, and then
the original. With --control, the copy stops before the original starts.
"""

import shutil
import time

from harness import BASE_PORT, IS_CONTROL, Region, execute_statements, run_test

SETTINGS = {"group_count": 2, "archive_interval_ms": 1000}


def restart_cell(region, is_rolled_back=False):
    region.kill_node("control")
    time.sleep(0.5)
    region.start_node("control")
    region.start_cell("cell1", is_rolled_back=is_rolled_back)


def test_clone():
    with Region(SETTINGS) as original, Region(SETTINGS, base_port=BASE_PORT + 100) as clone:
        url = original.create_database("shop")
        execute_statements(url, "CREATE TABLE payments (origin text)")
        original.wait_until_archived()
        original.kill_cell("cell1")
        clone.kill_cell("cell1")
        time.sleep(0.5)
        for name in original.list_nodes("-log-"):
            shutil.rmtree(clone.directory / name)
            shutil.copytree(original.directory / name, clone.directory / name)
        shutil.rmtree(clone.directory / "archive")
        (clone.directory / "archive").symlink_to(original.directory / "archive")
        restart_cell(clone)
        clone_url = clone.require_command("db", "rotate-password", "shop")
        for _ in range(20):
            execute_statements(clone_url, "INSERT INTO payments VALUES ('clone')")
        clone.wait_until_archived()
        if IS_CONTROL:
            clone.kill_cell("cell1")
        restart_cell(original, is_rolled_back=True)
        original.accept_state("cell1")
        execute_statements(url, "INSERT INTO payments VALUES ('original')")
        time.sleep(15)
        rows, message = original.restore_and_query("shop", "SELECT origin FROM payments")
        print(f"db restore shop: {message}")
        print(f"expected [('original',)], got {rows or 'a refusal'}")
        return rows == [("original",)]


run_test(test_clone)
