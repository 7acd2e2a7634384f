"""Restores. Each enters the source's history as a read of all lists."""

import ctypes
import itertools
import time
from datetime import UTC, datetime
from pathlib import Path

from cells import finish_move
from clients import KEY_COUNT, read_lists, scan_batches
from faults import Fault
from history import Step, Transaction
from region import wait_until

ARCHIVE_INTERVAL_SECONDS = 1
ARCHIVE_SETTINGS = {"archive_interval_ms": str(ARCHIVE_INTERVAL_SECONDS * 1000)}
# docs/backup.md lets a restore lack the commits of this period before its time.
RESTORE_LAG_SECONDS = ARCHIVE_INTERVAL_SECONDS + 3
COPY_NAMES = (f"copy{index}" for index in itertools.count())
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def restore_target(fault: Fault, restore_time: float) -> str:
    """Restores the state at the monotonic `restore_time`, and returns the copy's name.

    Raises ChildProcessError if the restore is refused.
    """
    database, copy_name = fault.target, next(COPY_NAMES)
    timestamp = datetime.fromtimestamp(restore_time - time.monotonic() + time.time(), UTC)
    time_option = f"--time={timestamp:%Y-%m-%dT%H:%M:%S.%fZ}"
    url = fault.region.run_command("db", "restore", database.name, copy_name, time_option).strip()
    transaction_id = next(database.transaction_ids)
    lists = dict.fromkeys(range(KEY_COUNT), "") | read_lists(url)
    steps = [Step("restore", 0, f"{transaction_id}.0", lists)]
    if database.has_batches:
        steps += scan_batches(url, transaction_id)
    read = Transaction(transaction_id, database.name, copy_name, "query", False, steps)
    read.start_time, read.end_time = restore_time - RESTORE_LAG_SECONDS, restore_time
    read.outcome = "committed"
    database.transactions.append(read)
    return copy_name


def try_restore(fault: Fault, restore_time: float) -> bool:
    try:
        restore_target(fault, restore_time)
    except ChildProcessError as error:
        print(f"  {error}".strip("\n"))
        time.sleep(1)
        return False
    return True


def wait_for_base(fault: Fault) -> None:
    """Tries only times after this call, since earlier ones may be in the previous cell's archive."""
    time.sleep(2)
    wait_until(lambda: try_restore(fault, time.monotonic() - 2), 60, "a restorable state")


def expect_restores(fault: Fault, start_time: float, end_time: float, count: int = 4) -> None:
    """Every time in the range must be restorable once the archiver has caught up."""
    wait_until(lambda: try_restore(fault, end_time), 45, "the archiver to catch up")
    for _ in range(count):
        restore_target(fault, fault.generator.uniform(start_time, end_time))


def restore_across_moves(fault: Fault) -> None:
    """The second move returns the database to a cell that has archived it before."""
    periods = []
    for is_last in (False, False, True):
        wait_for_base(fault)
        start_time = time.monotonic()
        time.sleep(RESTORE_LAG_SECONDS + 1)
        periods.append((start_time, time.monotonic()))
        if not is_last:
            finish_move(fault.region, fault.target)
    for start_time, end_time in periods:
        expect_restores(fault, start_time, end_time)
    # Times between a move and the next base may be refused, but must not give a wrong state.
    for (_, move_time), (base_time, _) in itertools.pairwise(periods):
        for _ in range(3):
            try_restore(fault, fault.generator.uniform(move_time, base_time))


def restore_after_control_outage(fault: Fault) -> None:
    wait_for_base(fault)
    start_time = time.monotonic()
    fault.region.kill_nodes(fault.region.get_nodes("control"))
    time.sleep(RESTORE_LAG_SECONDS)
    fault.region.kill_nodes([fault.owner])
    fault.expect_writes(minimum_seconds=2 * RESTORE_LAG_SECONDS)
    fault.region.start_nodes(fault.region.nodes)
    expect_restores(fault, start_time, time.monotonic())


def exchange_paths(first: Path, second: Path) -> None:
    """Is atomic, so that no log node finds the archive absent and starts a new one."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) != 0:
        raise OSError(ctypes.get_errno(), f"cannot exchange {first} and {second}")


def restore_after_store_outage(fault: Fault) -> None:
    """A regular file in place of the archive's directory fails every access to it."""
    wait_for_base(fault)
    start_time, directory = time.monotonic(), fault.region.directory / "archive"
    regular_file = directory.with_suffix(".saved")
    regular_file.touch()
    exchange_paths(directory, regular_file)
    with fault.expect_no_errors(fault.databases):
        time.sleep(3 * RESTORE_LAG_SECONDS)
    exchange_paths(directory, regular_file)
    expect_restores(fault, start_time, time.monotonic())


def restore_after_zone_loss(fault: Fault) -> None:
    wait_for_base(fault)
    start_time = time.monotonic()
    fault.region.kill_nodes(fault.get_zone(0))
    fault.expect_writes(minimum_seconds=2 * RESTORE_LAG_SECONDS)
    expect_restores(fault, start_time, time.monotonic())


def restore_after_lost_s3_replies(fault: Fault) -> None:
    """An archiver then repeats conditional writes that have succeeded, also during a takeover."""
    server = fault.region.s3_server
    assert server is not None, f"the suite of {fault.name} needs has_s3_archive"
    wait_for_base(fault)
    start_time, server.failure_probability = time.monotonic(), 0.2
    fault.region.kill_nodes(fault.get_zone(0))
    fault.expect_writes(minimum_seconds=RESTORE_LAG_SECONDS)
    wait_until(lambda: server.failure_count > 0, 30, "a failed request to S3")
    server.failure_probability = 0
    expect_restores(fault, start_time, time.monotonic(), count=1)
