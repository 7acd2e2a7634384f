"""A cell whose nodes all return to snapshots from before a move must not serve the old copy.

With --control, the snapshots are taken after the move.
"""

import shutil
import time

from harness import IS_CONTROL, Region, execute_statements, run_query, run_test

OBSERVATION_SECONDS = 15


def stop_cell(region):
    """Returns the data directories of the stopped nodes."""
    region.kill_cell("cell1")
    time.sleep(0.5)
    paths = (region.directory / name for name in region.list_nodes("^cell1-"))
    return [path for path in paths if path.exists()]


def take_snapshots(region):
    for path in stop_cell(region):
        shutil.copytree(path, path.with_suffix(".snapshot"))
    region.start_cell("cell1")


def test_rollback():
    with Region({"group_count": 2}, cell_count=2) as region:
        old_url = region.create_database("shop", "--cell", "cell1")
        execute_statements(old_url, "CREATE TABLE account AS SELECT 1 AS balance")
        if not IS_CONTROL:
            take_snapshots(region)
        new_url = region.require_command("db", "move", "--cell", "cell2", "shop")
        execute_statements(new_url, "UPDATE account SET balance = 2")
        if IS_CONTROL:
            take_snapshots(region)
        for path in stop_cell(region):
            shutil.rmtree(path)
        for path in region.directory.glob("*.snapshot"):
            path.rename(path.with_suffix(""))
        region.kill_node("control")
        time.sleep(0.5)
        region.start_node("control")
        region.start_cell("cell1", is_rolled_back=not IS_CONTROL)
        results, deadline = set(), time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            result = run_query(old_url, "TABLE account")
            results.add("an error" if isinstance(result, str) else result[0][0])
        has_status_failed = region.run_command("status").returncode != 0
        expected = ({2}, False) if IS_CONTROL else ({"an error"}, True)
        print(f"expected results and a failed status {expected}, got {results, has_status_failed}")
        return (results, has_status_failed) == expected


run_test(test_rollback)
