"""While the gateways of two zones are down, the replacement of a log node ends lock holders.

With --control, all gateways run.
"""

import time

from harness import IS_CONTROL, Client, Region, run_script

SETTINGS = {"group_count": 2, "replace_delay_ms": 2000}
OBSERVATION_SECONDS = 15


def main():
    with Region(settings=SETTINGS) as region:
        holder = Client(region.create_databases("shop")[0], 20)
        gateways = [node for node in region.get_nodes("gateway") if node.host != holder.host]
        region.kill_nodes([] if IS_CONTROL else gateways)
        time.sleep(3)
        holder.execute("SELECT pg_advisory_lock(1)")
        entry = next(entry for entry in region.get_status()["databases"] if entry["name"] == "shop")
        region.kill_nodes([region.get_node(entry["replicas"][0])])
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while holder.is_open() and time.monotonic() < deadline:
            holder.read_notifications(1)
        result = holder.fatal_error or holder.run_query("SELECT pg_advisory_unlock(1)")[0]
    return result.rows != [("t",)], f"expected the session to hold its lock, got {result}"


run_script(main)
