"""Faults, moves and restores in the middle of large transactions."""

import math
import time
from signal import SIGSTOP
from typing import Literal, get_args

from batches import LOAD_KINDS, get_row_size
from cells import finish_move
from clients import Database, connect, run_step, scan_batches
from faults import Fault, Scenario, create_fault
from history import Step, Transaction
from large_clients import LOCKING_SIZE_MIB, LargeClient
from region import Region, wait_until
from restores import RESTORE_LAG_SECONDS, restore_target, try_restore, wait_for_base

Phase = Literal["loading", "loaded", "committing"]


def expect_staged_pages(region: Region, databases: list[Database]) -> None:
    """Checks, before the clients start, that even a small load of theirs sends pages before COMMIT."""
    size_mib, width = 6, 60
    row_count = size_mib * 2**20 // get_row_size(width)
    with connect(databases[0].url) as connection, connection.transaction(force_rollback=True):
        initial_mib = region.get_sent_mib()
        run_step(connection, Step("lock_table", 0, ""))
        run_step(connection, Step("insert_batch", 0, "0.0", row_count=row_count, width=width))
        sent_mib = region.get_sent_mib() - initial_mib
    region.record_measurement("sent before COMMIT, MiB", sent_mib, size_mib, math.inf)


def get_phase(transaction: Transaction | None) -> Phase | None:
    """Returns None unless `transaction` is open, and has reached a load that sends its pages."""
    if transaction is None or transaction.end_time > 0:
        return None
    finished_count = transaction.finished_step_count
    has_lock = any(step.kind == "lock_table" for step in transaction.steps)
    for index, step in enumerate(transaction.steps[: finished_count + 1]):
        size_mib = step.row_count * get_row_size(step.width) / 2**20
        if step.kind in LOAD_KINDS and (has_lock or size_mib > LOCKING_SIZE_MIB):
            if finished_count < len(transaction.steps):
                return "loading" if index == finished_count else "loaded"
            return "committing" if transaction.ending == "commit" else None
    return None


def wait_for_phase(fault: Fault, phase: Phase) -> None:
    writers = [
        c for c in fault.clients if isinstance(c, LargeClient) and c.database is fault.target
    ]
    wait_until(
        lambda: any(get_phase(writer.last_transaction) == phase for writer in writers),
        120,
        f"a large transaction that is {phase}",
        interval_seconds=0.002,
    )
    time.sleep(
        fault.generator.uniform(0, {"loading": 0.5, "loaded": 0.1, "committing": 0.05}[phase])
    )


def interrupt(fault: Fault, scenario: Scenario, phase: Phase) -> None:
    region, seed = fault.region, str(fault.generator.random())
    # Handoffs change the owner, so it is looked up as late as possible.
    wait_for_phase(fault, "loaded" if phase == "committing" else phase)
    fault = create_fault(fault.name, region, fault.databases, fault.clients, seed)
    if phase == "committing":
        wait_for_phase(fault, phase)
    print(f"  {time.strftime('%T')} {phase}: owner {fault.owner.name}")
    scenario(fault)
    region.start_nodes(region.get_nodes())
    wait_until(region.is_healthy, 60, "a healthy region")


def interrupt_at_every_phase(scenario: Scenario) -> Scenario:
    def run_scenario(fault: Fault) -> None:
        for phase in get_args(Phase):
            interrupt(fault, scenario, phase)

    run_scenario.__name__ = f"{scenario.__name__}_at_every_phase"
    return run_scenario


def interrupt_at_one_phase(scenario: Scenario) -> Scenario:
    def run_scenario(fault: Fault) -> None:
        interrupt(fault, scenario, fault.generator.choice(get_args(Phase)))

    run_scenario.__name__ = f"{scenario.__name__}_at_one_phase"
    return run_scenario


def freeze_owner(fault: Fault) -> None:
    """The replaced owner resumes, and sends pages that its successor has used for other rows."""
    fault.region.signal_nodes([fault.owner], SIGSTOP)
    fault.expect_writes()
    wait_for_phase(fault, "loaded")


def move_during_large_transaction(fault: Fault) -> None:
    for phase in ("loading", "loaded"):
        wait_for_phase(fault, phase)
        start_time = time.monotonic()
        finish_move(fault.region, fault.target, "--force")
        print(f"  moved in {time.monotonic() - start_time:.1f} s")


def expect_writable_copy(fault: Fault, copy_name: str) -> None:
    """A load into the pages that the source had not committed must change no other row."""
    url = fault.region.run_command("db", "url", copy_name).strip()
    expected = [step.batches for step in scan_batches(url, 0)]
    with connect(url) as connection:
        run_step(connection, Step("insert_batch", 9, "0.0", row_count=20_000, width=100))
        run_step(connection, Step("delete_batch", 9, "0.1"))
    is_changed = [step.batches for step in scan_batches(url, 0)] != expected
    fault.region.record_measurement("changed batches in a restored copy", is_changed, 0, 0)
    fault.region.run_command("db", "delete", copy_name)


def restore_during_large_transaction(fault: Fault) -> None:
    """The second transaction is abandoned by a takeover, with its pages in the archive."""
    wait_for_base(fault)
    restore_times = []
    for has_takeover in (False, True):
        owner = fault.region.get_owner(fault.target.name)
        wait_for_phase(fault, "loaded")
        restore_times.append(time.monotonic())
        if has_takeover:
            fault.region.kill_nodes([owner])
            restore_times.append(time.monotonic() + 1)
            fault.expect_writes(minimum_seconds=RESTORE_LAG_SECONDS)
    wait_until(lambda: try_restore(fault, restore_times[-1]), 45, "the archiver to catch up")
    for restore_time in restore_times:
        expect_writable_copy(fault, restore_target(fault, restore_time))
