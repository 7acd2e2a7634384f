"""Scenarios with two cells: moves between them, and faults that must stay inside one."""

import contextlib
import functools
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from signal import SIGSTOP

from clients import Database, connect
from faults import Fault
from history import Interval
from load import count_takeovers, expect_padding, insert_padding, overload_target, wait_for_refusals
from network import create_partition, drop_packets
from region import Node, Region, wait_until

OTHER_CELL = {"cell1": "cell2", "cell2": "cell1"}
# More than the 4 MiB that a cutover copies, so that a move has several passes.
PADDING_MIB = 8
MOVE_START_SECONDS = 0.6


def add_padding(region: Region, databases: list[Database]) -> None:
    for database in databases:
        with connect(database.url) as connection:
            insert_padding(connection, PADDING_MIB)


def start_move(region: Region, database: Database) -> subprocess.Popen[str]:
    database.next_cell = OTHER_CELL[database.cells[-1]]
    return region.start_command("db", "move", "--cell", database.next_cell, database.name)


def get_cells(region: Region, database: Database) -> list[str]:
    return [e["cell"] for e in region.get_status()["databases"] if e["name"] == database.name]


def finish_move(region: Region, database: Database, *options: str) -> None:
    """Repeats the command, which a fault may have ended before or after the move began."""
    destination = database.next_cell = OTHER_CELL[database.cells[-1]]

    def has_moved() -> bool:
        with contextlib.suppress(ChildProcessError):
            region.run_command("db", "move", *options, "--cell", destination, database.name)
        return get_cells(region, database) == [destination]

    wait_until(has_moved, 60, f"the move of {database.name} to {destination}")
    database.cells.append(destination)
    database.next_cell = None


def interrupt_moves(fault: Fault, interrupt: Callable[[], None]) -> None:
    """Moves every database. The starts are staggered, so the fault finds them at different steps."""
    region, commands = fault.region, []
    try:
        for database in fault.generator.sample(fault.databases, len(fault.databases)):
            commands.append(start_move(region, database))
            time.sleep(fault.generator.uniform(0, 2 * MOVE_START_SECONDS / len(fault.databases)))
        print(f"  {sum(command.poll() is None for command in commands)} moves are unfinished")
        interrupt()
        region.start_nodes(region.nodes)
        for database in fault.databases:
            finish_move(region, database)
    finally:
        for command in commands:
            command.kill()
            command.communicate()
    fault.expect_every_client()
    expect_padding(region, fault.target.url, PADDING_MIB)


def kill_during_moves(fault: Fault, nodes: list[Node]) -> None:
    def interrupt() -> None:
        fault.region.kill_nodes(nodes)
        fault.expect_writes(minimum_seconds=2)

    interrupt_moves(fault, interrupt)


def move_without_faults(fault: Fault) -> None:
    interrupt_moves(fault, fault.expect_writes)


def move_and_kill_control(fault: Fault) -> None:
    kill_during_moves(fault, fault.region.get_nodes("control"))


def move_and_kill_owners(fault: Fault) -> None:
    """Kills owners of sources and of destinations, at a different moment in each round."""
    for zone in fault.zones:
        kill_during_moves(fault, fault.region.get_nodes("compute", zone))


def move_and_kill_gateways_and_router(fault: Fault) -> None:
    region, zone = fault.region, fault.zones[0]
    kill_during_moves(fault, region.get_nodes("gateway", zone) + region.get_nodes("router", zone))


def move_and_kill_zone_and_control(fault: Fault) -> None:
    region = fault.region
    kill_during_moves(fault, region.get_nodes(zone=fault.zones[0]) + region.get_nodes("control"))


def move_and_destroy_zone_and_log_nodes(fault: Fault) -> None:
    """Spends the whole fault budget of both cells."""
    region = fault.region
    nodes = region.get_nodes(zone=fault.zones[0])
    for cell in OTHER_CELL:
        nodes.append(fault.generator.choice(region.get_nodes("log", fault.zones[1], cell)))

    def interrupt() -> None:
        fault.destroy_nodes(nodes)
        fault.expect_writes(minimum_seconds=2)

    interrupt_moves(fault, interrupt)


def move_and_freeze_owners(fault: Fault) -> None:
    """The replaced owners resume in the middle of their moves."""

    def interrupt() -> None:
        fault.region.signal_nodes(fault.region.get_nodes("compute", zone), SIGSTOP)
        fault.expect_writes(minimum_seconds=fault.generator.uniform(0.7, 3))

    for zone in fault.zones[:2]:
        interrupt_moves(fault, interrupt)


def move_and_partition_owners(fault: Fault) -> None:
    def interrupt() -> None:
        owners = fault.region.get_nodes("compute", fault.zones[0])
        with drop_packets(fault, *create_partition(fault, owners)):
            fault.expect_writes(minimum_seconds=2)

    interrupt_moves(fault, interrupt)


def move_and_restart_cell(fault: Fault) -> None:
    for cell in OTHER_CELL:
        nodes = fault.region.get_nodes(cell=cell)
        interrupt_moves(fault, functools.partial(fault.region.kill_nodes, nodes))


def kill_owners_after_moves(fault: Fault) -> None:
    """Moves only the target, and back, so that later scenarios find it in its first cell."""
    region = fault.region
    for _ in range(2):
        finish_move(region, fault.target)
        fault.expect_writes()
        region.kill_nodes([region.get_owner(fault.target.name)])
        fault.expect_writes()
        region.start_nodes(region.nodes)


def move_and_cancel(fault: Fault) -> None:
    def cancel_moves() -> None:
        for database in fault.databases:
            # A move that is already decided cannot be cancelled.
            with contextlib.suppress(ChildProcessError):
                fault.region.run_command("db", "move", "--cancel", database.name)
        fault.expect_writes()

    interrupt_moves(fault, cancel_moves)


def move_repeatedly_under_random_faults(fault: Fault) -> None:
    """Back-to-back moves put many faults into the short steps around the cutover."""
    region, generator = fault.region, fault.generator
    end_time = time.monotonic() + 25

    def move_repeatedly(database: Database) -> None:
        while time.monotonic() < end_time:
            finish_move(region, database)

    with ThreadPoolExecutor(len(fault.databases)) as executor:
        moves = executor.map(move_repeatedly, fault.databases)
        while time.monotonic() < end_time:
            role = generator.choice(["compute", "compute", "compute", "log", "control"])
            nodes = region.get_nodes(
                role, None if role == "control" else generator.choice(fault.zones)
            )
            if generator.random() < 0.4:
                region.signal_nodes(nodes, SIGSTOP)
            else:
                region.kill_nodes(nodes)
            time.sleep(generator.uniform(0, 1.2))
            region.start_nodes(nodes)
            time.sleep(generator.uniform(0.2, 1))
        list(moves)
    expect_padding(region, fault.target.url, PADDING_MIB)


def disturb_other_cell(fault: Fault) -> None:
    """The target's cell is overloaded, frozen and killed. The other cell must not notice."""
    region, cell = fault.region, fault.target.cells[-1]
    affected_names = [database.name for database in fault.databases if database.cells[-1] == cell]
    others = [database for database in fault.databases if database.name not in affected_names]
    takeover_count = count_takeovers(region, OTHER_CELL[cell])
    with fault.expect_no_errors(others), overload_target(fault, client_count=400):
        wait_for_refusals(fault)
    freeze_nodes = functools.partial(region.signal_nodes, signal_number=SIGSTOP)
    for stop_nodes in (freeze_nodes, region.kill_nodes):
        with fault.expect_no_errors(others):
            stop_nodes(region.get_nodes(cell=cell))
            time.sleep(0.5)
            stopped = Interval(
                "stopped", fault.name, time.monotonic(), database_names=affected_names
            )
            with fault.record_interval(stopped):
                time.sleep(4)
            region.start_nodes(region.nodes)
            fault.expect_writes()
    takeover_count = count_takeovers(region, OTHER_CELL[cell]) - takeover_count
    region.record_measurement("takeovers in the other cell", takeover_count, 0, 0)
