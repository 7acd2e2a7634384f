"""The deletion of the adopted history of a cell without databases blocks the recovery of another cell.

cell2 is rebuilt, its database is restored to cell1, and the adopted history is deleted, all as in
docs/backup.md. Later cell1 is lost. With --control, the adopted history is kept.
"""

import shutil
import time

from harness import IS_CONTROL, Region, execute_statements, run_test


def rebuild_cell(region, cell):
    region.wait_until_archived(cell)
    time.sleep(2)
    history = region.require_command("archive", "list", "--cell", cell).split()[0]
    region.kill_cell(cell)
    region.start_cell(cell, has_empty_disks=True)
    region.require_command("archive", "adopt", "--cell", cell, history)
    region.wait_until_archived(cell)
    time.sleep(2)
    return history


def create_database(region, name, cell):
    url = region.create_database(name, "--cell", cell)
    execute_statements(url, "CREATE TABLE payments AS SELECT 1 AS id")


def test_deleted_history():
    with Region({"group_count": 2, "archive_interval_ms": 1000}, cell_count=2) as region:
        create_database(region, "blog", "cell2")
        history = rebuild_cell(region, "cell2")
        options = ["--cell", "cell1", "--source-cell", "cell2"]
        region.require_command("db", "restore", "blog", "blog", *options)
        if not IS_CONTROL:
            shutil.rmtree(region.directory / "archive" / "cell2" / history)
        time.sleep(5)
        # Both are created after the new history of cell2 has begun.
        create_database(region, "shop", "cell1")
        create_database(region, "wiki", "cell1")
        region.wait_until_archived("cell1")
        time.sleep(2)
        region.require_command("db", "delete", "wiki")
        time.sleep(3)
        rows, message = region.restore_and_query("wiki", "TABLE payments", "--cell", "cell1")
        print(f"db restore wiki: {message}")
        rebuild_cell(region, "cell1")
        result = region.run_command("db", "list", "--archived", "--cell", "cell1")
        print(f"db list --archived: status {result.returncode}, {result.stderr.strip()}")
        actual, expected = (rows, result.stdout.split()), ([(1,)], ["blog", "dev", "shop"])
        print(f"expected {expected}, got {actual}")
        return actual == expected


run_test(test_deleted_history)
