"""A cell is lost together with its archive, and a name then restores an earlier database of another cell.

With --control, the archive survives and is adopted.
"""

import shutil
import time
from datetime import UTC, datetime

from harness import IS_CONTROL, Region, execute_statements, run_test


def create_shop(region, cell):
    url = region.create_database("shop", "--cell", cell)
    execute_statements(url, f"CREATE TABLE origin AS SELECT '{cell}' AS cell")
    region.wait_until_archived(cell)


def test_lost_history():
    with Region({"group_count": 2, "archive_interval_ms": 1000}, cell_count=2) as region:
        create_shop(region, "cell1")
        region.require_command("db", "delete", "shop")
        create_shop(region, "cell2")
        time.sleep(5)
        restore_time = datetime.now(UTC).isoformat()
        region.wait_until_archived("cell2")
        history = region.require_command("archive", "list", "--cell", "cell2").split()[0]
        region.kill_cell("cell2")
        if not IS_CONTROL:
            time.sleep(0.5)
            shutil.rmtree(region.directory / "archive" / "cell2")
        region.start_cell("cell2", has_empty_disks=True)
        if IS_CONTROL:
            region.require_command("archive", "adopt", "--cell", "cell2", history)
        region.wait_until_archived("cell2")
        rows, message = region.restore_and_query("shop", "TABLE origin", "--time", restore_time)
        print(f"db restore shop: {message}")
        print(f"expected [('cell2',)] or a refusal, got {rows or 'a refusal'}")
        return rows != [("cell1",)]


run_test(test_lost_history)
