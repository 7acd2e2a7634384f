"""While only one log node reaches the log nodes of other zones, its groups are archived in time.

With --control, no link is cut.
"""

import subprocess
import time
from datetime import UTC, datetime

from harness import IS_CONTROL, Client, Region, enter_network_namespace, run_script

SETTINGS = {"group_count": 2, "archive_interval_ms": 1000}
# docs/backup.md: a restore may lack the commits of the last `archive_interval_ms` plus 3 s.
MAX_LAG_SECONDS = 4
RESTORE_COUNT = 4


def main():
    enter_network_namespace()
    with Region(["--archive"], SETTINGS) as region:
        client = Client(region.create_databases("shop")[0], 20)
        client.execute("CREATE TABLE payments (id int)")
        time.sleep(MAX_LAG_SECONDS)
        entry = next(entry for entry in region.get_status()["databases"] if entry["name"] == "shop")
        nodes = [node for node in region.get_nodes("log") if node.name != entry["replicas"][0]]
        rules = [([node], [other for other in nodes if other.zone != node.zone]) for node in nodes]
        region.drop_packets(*([] if IS_CONTROL else rules))
        time.sleep(MAX_LAG_SECONDS)
        counts = []
        for index in range(RESTORE_COUNT):
            client.execute("INSERT INTO payments VALUES (1)")
            time.sleep(0.5)
            restore_time = datetime.now(UTC).isoformat()
            time.sleep(MAX_LAG_SECONDS)
            try:
                url = region.run_command(
                    "db", "restore", "shop", f"copy{index}", "--time", restore_time
                )
                counts.append(
                    int(Client(url.strip()).execute("SELECT count(*) FROM payments")[0][0])
                )
            except subprocess.CalledProcessError as error:
                counts.append(error.stderr.strip().splitlines()[-1])
    expected = list(range(1, RESTORE_COUNT + 1))
    return counts != expected, f"expected restores with {expected} rows, got {counts}"


run_script(main)
