"""On log disks without free space, a drain ends the lock holders of a group that has hundreds of databases.

The control has 50 databases.
"""

import os
import time

from harness import IS_CONTROL, Client, Region, enter_mount_namespace, run_script

DATABASE_COUNT = 50 if IS_CONTROL else 900


def mount_disks(region):
    for node in region.list_nodes(role="log"):
        region.mount_file_system(node.data_directory, 200)


def main():
    enter_mount_namespace()
    with Region(settings={"group_count": 2, "log_disk_limit_mib": 100}, prepare=mount_disks) as region:
        names = [f"shop{index}" for index in range(DATABASE_COUNT)]
        clients = [Client(url) for url in region.run_command("db", "create", *names).stdout.split()]
        for client in clients:
            client.execute("SELECT pg_advisory_lock(1)")
        time.sleep(3)
        for node in region.list_nodes(role="log"):
            usage = os.statvfs(node.data_directory)
            with (node.data_directory / "other-program").open("w") as file:
                os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize)
        time.sleep(3)
        region.start_command("drain", region.get_placement(names[0])["owner"])
        time.sleep(15)
        lost_count = sum(client.get_outcome("SELECT pg_advisory_unlock(1)") != [("t",)] for client in clients)
        return lost_count > 0, f"expected {DATABASE_COUNT} locks to be held, got {DATABASE_COUNT - lost_count}"


run_script(main)
