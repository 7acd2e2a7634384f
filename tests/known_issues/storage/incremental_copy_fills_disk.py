"""A page copy that does not fit starts, fills the disk to the last block, and never ends.

log-c1 has a file system of 256 MiB, of which a database takes 170 MiB. While the node is down, every
row is updated, and the log is truncated. The size of the database stays the same, so the copy after
the node's return reserves no space. It must either end, or be deferred with `has no space to copy`.
With --control, a tenth of the rows are updated ten times.
"""

import os
import subprocess
import time

from harness import Region, connect, enter_namespace, run_script

NODE = "log-c1"
ROW_COUNT, VALUE_BYTES, BATCH_ROW_COUNT = 8800, 20_000, 220
OBSERVATION_SECONDS = 70


def get_free_mib(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize / 2**20


def get_node_status(region):
    return next(node for node in region.get_status()["nodes"] if node["name"] == NODE)


def run_scenario(is_control):
    enter_namespace("--mount")
    region = Region(group_count=2, log_disk_limit_mib=256)
    mount_point = region.get_data_directory(NODE)
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", mount_point], check=True)
    with region:
        try:
            url = region.create_database("shop")
            if NODE not in region.list_page_replicas(region.get_database("shop")["group"]):
                raise RuntimeError(f"{NODE} is no page replica of the database")
            with connect(url) as connection:
                connection.execute("CREATE TABLE receipts (id int PRIMARY KEY, scan bytea)")
                for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
                    connection.execute(
                        "INSERT INTO receipts SELECT g, %s FROM generate_series(%s::int, %s::int) g",
                        [os.urandom(VALUE_BYTES), first_id, first_id + BATCH_ROW_COUNT - 1],
                    )
                    time.sleep(0.1)
                region.wait_until_healthy()
                time.sleep(22)
                print(
                    f"before its absence, {NODE} has {get_free_mib(mount_point):.0f} MiB free; disk full: {get_node_status(region)['log']['is_disk_full']}"
                )
                region.kill_node(NODE)
                for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
                    first_id %= ROW_COUNT // 10 if is_control else ROW_COUNT
                    connection.execute(
                        "UPDATE receipts SET scan = %s WHERE id >= %s AND id < %s",
                        [os.urandom(VALUE_BYTES), first_id, first_id + BATCH_ROW_COUNT],
                    )
                    time.sleep(0.2)
                time.sleep(22)
            region.start_node(NODE)
            is_healthy = region.is_healthy_within(OBSERVATION_SECONDS)
            status, free_mib = get_node_status(region), get_free_mib(mount_point)
            if "copying pages group=1" not in region.read_log(NODE) and not any(
                "no space to copy" in problem for problem in status["problems"]
            ):
                raise RuntimeError(f"{NODE} needed no page copy")
            print(
                f"{NODE}: problems={status['problems']}, missing_page_count={status['log']['missing_page_count']}"
            )
            has_bug = not is_healthy and "a write waits for free disk space" in region.read_log(
                NODE
            )
            return (
                has_bug,
                f"expected the copy to end or not to start, got healthy={is_healthy} and {free_mib:.1f} MiB free after at most {OBSERVATION_SECONDS} s",
            )
        finally:
            region.kill_node(NODE)
            subprocess.run(["umount", "--lazy", mount_point], check=False)


run_script(run_scenario)
