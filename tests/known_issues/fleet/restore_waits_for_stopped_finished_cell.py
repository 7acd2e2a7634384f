"""The only cell with a restore's format version is down, and the error does not name the remedy.

With --control, the restore names the running cell, whose upgrade is unfinished.
"""

import time

from harness import IS_CONTROL, VERSION_VARIABLE, Region, query_once, run_script


def main():
    options = {"settings": {"group_count": 4}, "environment": {VERSION_VARIABLE: "7"}}
    with Region("--cells=2", "--archive", **options) as region:
        url = region.create_database("shop", "cell1")
        del region.environment[VERSION_VARIABLE]
        region.restart_nodes(region.nodes)
        region.run_command("finish-upgrade", "--cell", "cell1")
        query_once(url, "CREATE TABLE payments AS SELECT 1 AS id")
        time.sleep(15)
        region.kill_nodes(region.list_nodes(cell="cell1"))
        destination = ["--cell", "cell2"] if IS_CONTROL else []
        result = region.run_command("db", "restore", "shop", "copy", "--allow-stale", *destination, check=False)
        assert result.returncode != 0, "the restore has succeeded"
        error = result.stderr.strip().splitlines()[-1]
        return "finish-upgrade" not in error, f"expected an error that names finish-upgrade, got {error!r}"


run_script(main)
