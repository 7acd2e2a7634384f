"""While the gateways of two zones are down, the replacement of a log node ends lock holders.

With --control, all gateways run.
"""

import time

from harness import IS_CONTROL, Client, Region, run_script, wait_until

SETTINGS = {"group_count": 2, "replace_delay_ms": 2000}
OBSERVATION_SECONDS = 15
# With the observation, it is below the 90 s for which a change waits for an owner that does not reply.
REPLACEMENT_TIMEOUT_SECONDS = 60


def list_replicas(region):
    return next(entry["replicas"] for entry in region.get_status()["databases"] if entry["name"] == "shop")


def main():
    with Region(settings=SETTINGS) as region:
        holder = Client(region.create_databases("shop")[0], 20)
        gateways = [node for node in region.get_nodes("gateway") if node.host != holder.host]
        region.kill_nodes([] if IS_CONTROL else gateways)
        time.sleep(3)
        holder.execute("SELECT pg_advisory_lock(1)")
        lost_node = list_replicas(region)[0]
        region.kill_nodes([region.get_node(lost_node)])
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while holder.is_open() and time.monotonic() < deadline:
            holder.read_notifications(1)
        wait_until(lambda: lost_node not in list_replicas(region), REPLACEMENT_TIMEOUT_SECONDS, "the replacement")
        result = holder.fatal_error or holder.run_query("SELECT pg_advisory_unlock(1)")[0]
    return result.rows != [("t",)], f"expected the session to hold its lock, got {result}"


run_script(main)
