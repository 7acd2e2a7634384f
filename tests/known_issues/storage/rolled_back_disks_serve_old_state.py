"""A cold start with two rolled-back log disks and empty compute nodes loses an acknowledged commit.

Zone c and one log node of zone b are down during that commit. The other two log nodes of zone b
return to snapshots from before it, and zone a, which has the commit, does not start.
With --control, the compute nodes keep their directories, and the cell waits for zone a.
"""

import os
import shutil
import signal
import time

from harness import Region, query_until_timeout, run_script

QUERY_TIMEOUT_SECONDS = 90
COLD_START_TIMEOUT_SECONDS = 25
READ_BALANCE = "SELECT balance FROM account"


def require_value(url, query, expected):
    actual = query_until_timeout(url, query, QUERY_TIMEOUT_SECONDS)
    assert actual == expected, f"{query} returned {actual!r} instead of {expected!r}"


def take_snapshot(region, name):
    process, directory = region.processes[name], region.get_data_directory(name)
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    shutil.copytree(directory, directory.with_suffix(".snapshot"))
    process.send_signal(signal.SIGCONT)


def run_scenario(is_control):
    with Region(group_count=2) as region:
        url = region.create_database("shop")
        require_value(url, "SELECT 1; CREATE TABLE IF NOT EXISTS account AS SELECT 1 AS balance", 1)
        rolled_back_nodes = ["log-b1", "log-b2"]
        directories = [region.get_data_directory(name) for name in rolled_back_nodes]
        for name in ["log-b3", "log-c1", "log-c2", "log-c3"]:
            region.kill_node(name)
        for name in rolled_back_nodes:
            take_snapshot(region, name)
        require_value(url, "UPDATE account SET balance = 2 RETURNING balance", 2)
        # Compute nodes store the counters of the log disks once per second.
        time.sleep(3)

        for name in region.addresses:
            region.kill_node(name)
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_suffix(".snapshot").rename(directory)
        if not is_control:
            for name in region.compute_nodes:
                shutil.rmtree(region.get_data_directory(name))
        for name in region.addresses:
            if name not in region.list_zone_nodes("a"):
                region.start_node(name)
        balance = query_until_timeout(url, READ_BALANCE, COLD_START_TIMEOUT_SECONDS)
    return balance == 1, f"expected the balance 2 or no answer, got {balance}"


run_script(run_scenario)
