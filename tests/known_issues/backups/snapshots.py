"""Rolls back the log disks of a cell without an archive."""

import contextlib
import re
import shutil
import time
from pathlib import Path

from harness import execute_statements, run_query

OBSERVATION_SECONDS = 13
# It includes the proofs of earlier incarnations, which no process has open.
proof_paths = set()


def stop_nodes(region, pattern):
    """Kills the nodes that match `pattern`, and deletes their flush proofs as a reboot does."""
    for name in region.list_nodes(pattern):
        for descriptor in Path(f"/proc/{region.nodes[name]['pid']}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if (path := descriptor.readlink()).match("/dev/shm/celldb*"):
                    proof_paths.add(path)
        region.kill_node(name)
    time.sleep(0.5)
    for path in proof_paths:
        path.unlink(missing_ok=True)


def start_nodes(region, pattern):
    for name in region.list_nodes(pattern):
        if region.nodes[name]["pid"] is None:
            region.start_node(name)


def create_snapshots(region):
    """Returns the URL of a database whose balance is 2, and 1 in the log nodes' snapshots."""
    stop_nodes(region, ".")
    region.config.write_text(re.sub(r"(?m)^\[cells.archive\]\n.*\n", "", region.config.read_text()))
    for name in region.list_nodes("^cell"):
        shutil.rmtree(region.directory / name, ignore_errors=True)
    start_nodes(region, ".")
    region.require_command("status", "--wait", "60")
    url = region.create_database("shop", "--cell", "cell1")
    execute_statements(url, "CREATE TABLE account AS SELECT 1 AS balance")
    stop_nodes(region, "^cell1-")
    for name in region.list_nodes("^cell1-log-"):
        shutil.copytree(region.directory / name, region.directory / f"{name}.snapshot")
    region.start_cell("cell1")
    execute_statements(url, "UPDATE account SET balance = 2")
    # The compute nodes store the counters periodically.
    time.sleep(5)
    return url


def restore_snapshots(region):
    for name in region.list_nodes("^cell1-log-"):
        shutil.rmtree(region.directory / name)
        shutil.copytree(region.directory / f"{name}.snapshot", region.directory / name)


def check_rollback(region, url):
    """Returns whether the cell refuses clients and fails `status`."""
    balances, deadline = set(), time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        if isinstance(rows := run_query(url, "TABLE account"), list):
            balances.add(rows[0][0])
        time.sleep(0.05)
    status = region.run_command("status").returncode
    print(f"expected no balance and the exit status 1, got {sorted(balances)} and {status}")
    return not balances and status == 1
