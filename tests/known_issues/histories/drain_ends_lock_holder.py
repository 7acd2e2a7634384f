"""A drain ends the session that holds an advisory lock, once its grace period is over.

With --control, a compute node that does not own the database is drained.
"""

import subprocess
from contextlib import suppress

from harness import CELLDB, IS_CONTROL, Client, Region, find_error, run_script

DRAIN_TIMEOUT_SECONDS = 75


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0])
        client.execute("SELECT pg_advisory_lock(1)")
        owner = region.get_owner("shop")
        other_node = next(node for node in region.get_nodes("compute") if node is not owner)
        name = (other_node if IS_CONTROL else owner).name
        # A drain that waits for the lock is correct too.
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(
                [CELLDB, "drain", name, "--config", region.config_path],
                check=True,
                capture_output=True,
                timeout=DRAIN_TIMEOUT_SECONDS,
            )
        result = client.run_query("SELECT pg_advisory_unlock(1)")
        return bool(find_error(result)), f"expected the lock to be held, got {result[-1]}"


run_script(main)
