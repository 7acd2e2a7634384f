"""One tenant's load takes two log nodes out of the cell, and `db delete` does not bring them back.

The three page replicas of a database have 200, 280 and 400 MiB of disk, which stands for disks that
are unequally full. A load runs until 53100. That comes only when the largest is at its reserve, and
the others have by then written through theirs to the last block. The database is deleted. Every node
must get its space back, and another database must accept writes after the loss of zone c. With
--control, all three have 400 MiB.
"""

import os
import subprocess
import time

import psycopg
from harness import Region, connect, enter_namespace, query_until_timeout, run_script

DISK_MIB = {"log-a1": 200, "log-b1": 280, "log-c1": 400}
VALUE_BYTES, BATCH_ROW_COUNT, MAX_BATCH_COUNT = 20_000, 100, 300
OBSERVATION_SECONDS = 75
WRITE_TIMEOUT_SECONDS = 30


def get_free_mib(region):
    usages = {name: os.statvfs(region.get_data_directory(name)) for name in DISK_MIB}
    return {
        name: round(usage.f_bavail * usage.f_frsize / 2**20, 1) for name, usage in usages.items()
    }


def load_until_disk_full(url):
    with connect(url) as connection:
        connection.execute("CREATE TABLE receipts (scan bytea)")
        for _ in range(MAX_BATCH_COUNT):
            try:
                connection.execute(
                    "INSERT INTO receipts SELECT %s FROM generate_series(1, %s)",
                    [os.urandom(VALUE_BYTES), BATCH_ROW_COUNT],
                )
            except psycopg.errors.DiskFull:
                return
            time.sleep(0.05)
    raise RuntimeError(f"no 53100 after {MAX_BATCH_COUNT} batches")


def run_scenario(is_control):
    enter_namespace("--mount")
    region = Region(log_disk_limit_mib=200)
    for name, size_mib in DISK_MIB.items():
        region.get_data_directory(name).mkdir()
        subprocess.run(
            [
                "mount",
                "-t",
                "tmpfs",
                "-o",
                f"size={400 if is_control else size_mib}m",
                "tmpfs",
                region.get_data_directory(name),
            ],
            check=True,
        )
    with region:
        try:
            url = region.create_database("runaway")
            if region.list_page_replicas(region.get_database("runaway")["group"]) != list(DISK_MIB):
                raise RuntimeError(f"the page replicas are not {list(DISK_MIB)}")
            # The fourth database has the same page replicas as the first.
            other_url = [region.create_database(f"other{index}") for index in range(3)][-1]
            with connect(other_url) as connection:
                connection.execute(
                    "CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (7)"
                )
            load_until_disk_full(url)
            time.sleep(5)
            print("free MiB after 53100:", get_free_mib(region))
            result = region.run_command("db", "delete", "runaway")
            if result.returncode != 0:
                raise RuntimeError(f"db delete failed: {result.stderr}")
            deadline = time.time() + OBSERVATION_SECONDS
            while time.time() < deadline and min(get_free_mib(region).values()) < 100:
                time.sleep(1)
            free_mib = get_free_mib(region)
            print(
                "\n".join(
                    line
                    for line in region.run_command("status").stdout.splitlines()
                    if line.startswith(("log-", "cell1"))
                )
            )
            for name in region.list_zone_nodes("c"):
                region.kill_node(name)
            balance = query_until_timeout(
                other_url,
                "UPDATE accounts SET balance = 8 RETURNING balance",
                WRITE_TIMEOUT_SECONDS,
            )
            summary = f"expected 100 MiB free on each page replica after db delete, and the balance 8 after the loss of zone c, got {free_mib} and {balance}"
            return min(free_mib.values()) < 100 or balance != 8, summary
        finally:
            for name in DISK_MIB:
                region.kill_node(name)
                subprocess.run(["umount", "--lazy", region.get_data_directory(name)], check=False)


run_script(run_scenario)
