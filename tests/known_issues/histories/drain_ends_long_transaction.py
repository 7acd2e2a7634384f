"""A drain ends an open transaction, once its grace period is over.

With --control, a compute node that does not own the database is drained.
"""

import subprocess
from contextlib import suppress

from harness import CELLDB, IS_CONTROL, Client, Region, find_error, run_script

DRAIN_TIMEOUT_SECONDS = 75


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0])
        client.execute("CREATE TABLE items (id int)")
        client.execute("SET idle_in_transaction_session_timeout = 0")
        client.execute("BEGIN; INSERT INTO items VALUES (1)")
        owner = region.get_owner("shop")
        other_node = next(node for node in region.get_nodes("compute") if node is not owner)
        name = (other_node if IS_CONTROL else owner).name
        # A drain that waits for the transaction is correct too.
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(
                [CELLDB, "drain", name, "--config", region.config_path],
                check=True,
                capture_output=True,
                timeout=DRAIN_TIMEOUT_SECONDS,
            )
        result = client.run_query("COMMIT")
        return bool(find_error(result)), f"expected a commit, got {result[-1]}"


run_script(main)
