"""While no compute node runs, the holder of an advisory lock gets 08006, although its owner stays.

With --control, the pause is shorter than `failure_timeout_ms`.
"""

import signal
import time

from harness import IS_CONTROL, Client, Region, run_script


def main():
    with Region(settings={"group_count": 2}) as region:
        holder = Client(region.create_databases("shop")[0], 20)
        holder.execute("SELECT pg_advisory_lock(1)")
        owner, nodes = region.get_owner("shop"), region.get_nodes("compute")
        region.pause_nodes(nodes)
        time.sleep(0.1 if IS_CONTROL else 8)
        region.signal_nodes([owner], signal.SIGCONT)
        time.sleep(1)
        region.signal_nodes(nodes, signal.SIGCONT)
        assert region.get_owner("shop") is owner, "another node has taken the group over"
        result = holder.run_query("SELECT pg_advisory_unlock(1)")[0]
    return result.rows != [("t",)], f"expected the session to hold its lock, got {result}"


run_script(main)
