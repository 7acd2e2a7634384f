"""Log nodes on small file systems that fill up, and the space that large transactions use."""

import contextlib
import functools
import math
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
from checker import FAILOVER_LIMIT_SECONDS
from clients import Database, connect
from faults import Fault
from history import NOTICE_SECONDS, Interval, Transaction
from large_clients import LOCKING_SIZE_MIB
from load import create_database, expect_padding, insert_padding
from region import Node, Region, wait_until

DISK_SIZE_MIB = 1024
# Below the reserve of docs/storage.md, which is an eighth of this file system.
LOW_FREE_RATIO = 0.1
LOAD_SIZE_MIB = 150


def mount_disks(region: Region, _databases: list[Database]) -> None:
    """Moves each log node to a tmpfs, which ends with the suite's mount namespace."""
    nodes = region.get_nodes("log")
    region.kill_nodes(nodes)
    for node in nodes:
        directory = node.data_directory
        saved_directory = directory.rename(f"{directory}.saved")
        directory.mkdir()
        options = f"size={DISK_SIZE_MIB}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
        subprocess.run(["cp", "-a", f"{saved_directory}/.", directory], check=True)
        shutil.rmtree(saved_directory)
    region.start_nodes(nodes)
    wait_until(region.is_healthy, 60, "a healthy cell")


@contextlib.contextmanager
def permit_refusals(fault: Fault) -> Iterator[None]:
    with fault.record_interval(Interval("disk_full", fault.name, time.monotonic())):
        yield
        fault.expect_writes(minimum_seconds=NOTICE_SECONDS)


def resize_disk(node: Node, size: int) -> bool:
    """Returns False if the file system's content is larger than `size`."""
    argv = ["mount", "-o", f"remount,size={size}", str(node.data_directory)]
    return subprocess.run(argv, check=False, stderr=subprocess.DEVNULL).returncode == 0


def shrink_disk(node: Node, free_ratio: float) -> bool:
    return resize_disk(node, int(shutil.disk_usage(node.data_directory).used * (1 + free_ratio)))


@contextlib.contextmanager
def fill_disks(nodes: list[Node], free_ratio: float) -> Iterator[None]:
    """Takes the free space away at once, as another program on the same file system might."""
    for node in nodes:
        wait_until(functools.partial(shrink_disk, node, free_ratio), 10, "a smaller file system")
    try:
        yield
    finally:
        for node in nodes:
            resize_disk(node, DISK_SIZE_MIB * 2**20)


def get_used_mib(region: Region) -> float:
    return max(shutil.disk_usage(n.data_directory).used for n in region.get_nodes("log")) / 2**20


def delete_database(fault: Fault) -> None:
    fault.region.run_command("db", "delete", fault.name)
    wait_until(lambda: get_used_mib(fault.region) < LOAD_SIZE_MIB, 60, "the freed space")


def expect_in_every_database(
    fault: Fault, description: str, predicate: Callable[[Transaction], bool]
) -> None:
    start_time = time.monotonic()

    def has_match(database: Database) -> bool:
        return any(t.start_time > start_time and predicate(t) for t in database.transactions)

    wait_until(lambda: all(map(has_match, fault.databases)), FAILOVER_LIMIT_SECONDS, description)


def expect_refusals(fault: Fault) -> None:
    expect_in_every_database(fault, "53100", lambda t: t.sqlstate == "53100")


def expect_reads(fault: Fault) -> None:
    expect_in_every_database(fault, "a read", lambda t: bool(t.steps[0].lists))


def fill_disks_of_zone(fault: Fault) -> None:
    with fault.expect_no_errors(fault.databases), fill_disks(fault.get_zone(1, "log"), 0):
        fault.expect_writes(minimum_seconds=4)


def restart_nodes_on_full_disks(fault: Fault) -> None:
    """Reads must continue through a takeover and a cold start, and writes must resume."""
    region = fault.region
    for free_ratio in (LOW_FREE_RATIO, 0):
        with permit_refusals(fault), fill_disks(region.get_nodes("log"), free_ratio):
            expect_refusals(fault)
            expect_reads(fault)
            region.kill_nodes([region.get_owner(fault.target.name)])
            expect_reads(fault)
            region.kill_nodes(region.get_nodes())
            region.start_nodes(region.get_nodes())
            # A restart may free recycled segments, and so let writes resume.
            expect_reads(fault)
        wait_until(region.is_healthy, 60, "a healthy cell")


def load_until_disks_are_full(fault: Fault) -> None:
    """The last transaction is refused as a whole, and `db delete` lets writes resume."""
    url, size_mib = create_database(fault), 0
    with permit_refusals(fault):
        with connect(url) as connection, contextlib.suppress(psycopg.errors.DiskFull):
            while size_mib < DISK_SIZE_MIB:
                insert_padding(connection, LOAD_SIZE_MIB)
                size_mib += LOAD_SIZE_MIB
        fault.region.record_measurement("size, MiB", size_mib, LOAD_SIZE_MIB, DISK_SIZE_MIB)
        expect_padding(fault.region, url, size_mib)
        delete_database(fault)


def fill_disks_during_load(fault: Fault) -> None:
    """Writes that were admitted find no space. No node may stop, and the load must be atomic."""
    region, url = fault.region, create_database(fault)

    def load_rows() -> int:
        with connect(url) as connection, contextlib.suppress(psycopg.errors.DiskFull):
            insert_padding(connection, 1)
            insert_padding(connection, LOAD_SIZE_MIB)
            return 1 + LOAD_SIZE_MIB
        return 1

    with ThreadPoolExecutor() as executor, permit_refusals(fault):
        minimum_mib, result = get_used_mib(region) + 30, executor.submit(load_rows)
        wait_until(lambda: get_used_mib(region) > minimum_mib, 30, "the load to use space", 0.01)
        with fill_disks(region.get_nodes("log"), 0):
            time.sleep(5)
    wait_until(region.is_healthy, 60, "a healthy cell")
    expect_padding(region, url, result.result())
    delete_database(fault)


def abandon_large_transactions(fault: Fault) -> None:
    """New pages reach the log before COMMIT, and abandoned ones must be reused.

    Together, the abandoned loads are larger than a disk.
    """
    region, url = fault.region, create_database(fault)
    with connect(url) as connection:
        insert_padding(connection, 1)
        for index in range(DISK_SIZE_MIB // LOAD_SIZE_MIB + 2):
            initial_mib = region.get_sent_mib()
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute("BEGIN")
                insert_padding(connection, LOAD_SIZE_MIB)
                # A write quorum is four replicas.
                minimum_mib, sent_mib = (
                    4 * (LOAD_SIZE_MIB - LOCKING_SIZE_MIB),
                    region.get_sent_mib() - initial_mib,
                )
                region.record_measurement(
                    "sent before COMMIT, MiB", sent_mib, minimum_mib, math.inf
                )
            expect_padding(region, url, 1)
            if index % 3 == 0:
                region.kill_nodes([region.get_owner(fault.name)])
                region.start_nodes(region.nodes)
                wait_until(region.is_healthy, 60, "a healthy cell")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute("ROLLBACK")
        insert_padding(connection, LOAD_SIZE_MIB)
    expect_padding(region, url, 1 + LOAD_SIZE_MIB)
    delete_database(fault)
