"""Overload, limits per database, handoffs, quarantine and the work of a takeover."""

import contextlib
import math
import random
import time
from dataclasses import replace
from signal import SIGABRT, SIGSEGV, SIGSTOP

import psycopg
from clients import Connection, connect, fetch_rows, run_clients
from faults import Fault
from region import Region, wait_until

CONNECTION_LIMIT = 150
MEMORY_LIMIT_MIB = 32
SIZE_LIMIT_MIB = 128
LIMIT_SETTINGS = {
    "max_database_connections": str(CONNECTION_LIMIT),
    "max_database_memory_mib": str(MEMORY_LIMIT_MIB),
    "max_database_size_mib": str(SIZE_LIMIT_MIB),
    # Without handoffs, every change of owner is a takeover.
    "busy_cpu_percent": "1000",
    # A multiple of the count of compute nodes on fewer than 30 cores, so that ownership is uneven
    # until the last group has returned to its node.
    "group_count": "72",
}
# Each of up to 15 compute nodes then owns an active database besides the one that saturates it.
HANDOFF_DATABASE_COUNT = 30
OVERLOADING_CLIENT_COUNT = 240
MEMORY_GROWTH_LIMIT_MIB = 256
ROWS_PER_MIB = 1024
RANDOM_BYTES = f"'\\x{random.Random(0).randbytes(8 * 944).hex()}'::bytea"
# 960 bytes that differ from those of the other rows of a page, so that the page does not compress.
PADDING = f"(decode(md5(id::text), 'hex') || substr({RANDOM_BYTES}, 1 + mod(id, 8) * 944, 944))"


def insert_padding(connection: Connection, size_mib: int) -> None:
    connection.execute("CREATE TABLE IF NOT EXISTS padding (id int, content bytea)")
    append_padding(connection, size_mib)


def append_padding(connection: Connection, size_mib: int) -> None:
    connection.execute(f"""INSERT INTO padding SELECT id, {PADDING}
        FROM generate_series(1, {size_mib * ROWS_PER_MIB}) AS id""")


def expect_padding(region: Region, url: str, size_mib: int) -> None:
    [(row_count,)] = fetch_rows(url, f"SELECT count(*) FROM padding WHERE content = {PADDING}")
    region.record_measurement("missing or extra rows", row_count - size_mib * ROWS_PER_MIB, 0, 0)


def count_takeovers(region: Region, cell: str | None = None) -> float:
    computes = region.get_nodes("compute", cell=cell)
    return sum(node.read_metric("celldb_takeovers_total") for node in computes)


def wait_for_even_ownership(region: Region) -> None:
    """Groups return to a restarted node by handoffs, which `count_takeovers` includes."""

    def is_even() -> bool:
        nodes = region.get_status()["nodes"]
        counts = [node["owned_group_count"] for node in nodes if node["role"] == "compute"]
        return bool(max(counts) - min(counts) <= 1)

    wait_until(lambda: all(is_even() for _ in range(3)), 60, "groups to return to their nodes")


def get_resident_mib(region: Region) -> dict[str, float]:
    nodes = region.get_status()["nodes"]
    return {node["name"]: node["resident_bytes"] / 2**20 for node in nodes if node["is_up"]}


def expect_bounded_memory(region: Region, initial_mib: dict[str, float]) -> None:
    growth = max(mib - initial_mib.get(name, 0) for name, mib in get_resident_mib(region).items())
    region.record_measurement("memory growth, MiB", growth, -math.inf, MEMORY_GROWTH_LIMIT_MIB)


def overload_target(
    fault: Fault, client_count: int = OVERLOADING_CLIENT_COUNT
) -> contextlib.AbstractContextManager[None]:
    templates = [c for c in fault.clients if c.database is fault.target and c.role == "writer"]
    clients = [
        replace(
            templates[index % len(templates)],
            generator=random.Random(fault.generator.random()),
            role="overloader",
        )
        for index in range(client_count)
    ]
    return run_clients(clients)


def wait_for_refusals(fault: Fault) -> None:
    start_index = len(fault.target.transactions)
    wait_until(
        lambda: sum(t.sqlstate == "53000" for t in fault.target.transactions[start_index:]) > 100,
        30,
        "100 refusals with 53000",
    )


def overload_database(fault: Fault) -> None:
    wait_for_even_ownership(fault.region)
    initial_mib, takeover_count = get_resident_mib(fault.region), count_takeovers(fault.region)
    others = [database for database in fault.databases if database is not fault.target]
    with overload_target(fault), fault.expect_no_errors(others):
        wait_for_refusals(fault)
        time.sleep(5)
        expect_bounded_memory(fault.region, initial_mib)
    takeover_count = count_takeovers(fault.region) - takeover_count
    fault.region.record_measurement("takeovers under overload", takeover_count, 0, 0)


def overload_database_and_kill_zone(fault: Fault) -> None:
    with overload_target(fault):
        wait_for_refusals(fault)
        fault.region.kill_nodes(fault.get_zone(0))
        fault.expect_writes(minimum_seconds=3)


def leave_results_unread(fault: Fault) -> None:
    """Eight clients each request 10 GB and read none of it."""
    query = b"SELECT repeat('x', 1000) || n FROM lists, generate_series(1, 2000) AS n"
    initial_mib = get_resident_mib(fault.region)
    with contextlib.ExitStack() as stack, fault.expect_no_errors(fault.databases):
        for _ in range(8):
            connection = stack.enter_context(contextlib.closing(connect(fault.target.url)))
            connection.pgconn.send_query(query)
        time.sleep(6)
        expect_bounded_memory(fault.region, initial_mib)


def create_database(fault: Fault) -> str:
    """Returns the URL of a database that is named after the scenario and has no other clients."""
    return fault.region.run_command("db", "create", fault.name).strip()


def exceed_connection_limit(fault: Fault) -> None:
    url, connection_count = create_database(fault), 0
    host, port = fault.get_zone(0, "gateway")[0].address.split(":")
    with contextlib.ExitStack() as stack, fault.expect_no_errors(fault.databases):
        with contextlib.suppress(psycopg.OperationalError):
            while connection_count <= CONNECTION_LIMIT:
                stack.enter_context(psycopg.connect(url, host=host, port=port, connect_timeout=10))
                connection_count += 1
        fault.expect_writes(minimum_seconds=2)
    limit = CONNECTION_LIMIT
    fault.region.record_measurement("accepted connections", connection_count, limit, limit)


def fill_transaction_memory(url: str) -> int:
    """Returns the MiB that open transactions write before the first 53200, and rolls them back.

    Each is too small to move its rows from memory to the log.
    """
    size_mib = 0
    with contextlib.suppress(psycopg.errors.OutOfMemory), contextlib.ExitStack() as stack:
        while size_mib < 2 * MEMORY_LIMIT_MIB:
            connection = stack.enter_context(connect(url))
            stack.enter_context(connection.transaction(force_rollback=True))
            append_padding(connection, 2)
            size_mib += 2
    return size_mib


def exceed_memory_and_size_limits(fault: Fault) -> None:
    url, size_mib = create_database(fault), 0
    with connect(url) as connection, fault.expect_no_errors(fault.databases):
        insert_padding(connection, 0)
        open_mib = fill_transaction_memory(url)
        minimum_mib = MEMORY_LIMIT_MIB / 4
        fault.region.record_measurement("open writes, MiB", open_mib, minimum_mib, MEMORY_LIMIT_MIB)
        expect_padding(fault.region, url, 0)
        with contextlib.suppress(psycopg.errors.DiskFull):
            while size_mib <= SIZE_LIMIT_MIB:
                insert_padding(connection, 4)
                size_mib += 4
        fault.region.record_measurement("size, MiB", size_mib, SIZE_LIMIT_MIB - 8, SIZE_LIMIT_MIB)
        expect_padding(fault.region, url, size_mib)
        connection.execute("DELETE FROM padding WHERE id <= 256")
        fault.expect_writes()


def take_over_large_database(fault: Fault) -> None:
    """A frozen zone keeps 96 MiB in the log. The takeover and a first write must read little of it.

    The scan afterwards shows that the metric would count such a transfer.
    """
    url, size_mib, region = create_database(fault), 96, fault.region
    wait_for_even_ownership(region)
    lagging_nodes = region.get_nodes("log", region.get_owner(fault.name).zone)
    running_nodes = [node for node in region.get_nodes("log") if node not in lagging_nodes]

    def get_sent_mib() -> float:
        sizes = [node.read_metric("celldb_transport_sent_bytes_total") for node in running_nodes]
        return sum(sizes) / 2**20

    region.signal_nodes(lagging_nodes, SIGSTOP)
    with connect(url) as connection:
        connection.execute("CREATE TABLE marker (id int)")
        for _ in range(size_mib // 4):
            insert_padding(connection, 4)
        owner, initial_mib = region.get_owner(fault.name), get_sent_mib()
        region.kill_nodes([owner])
        connection.execute("INSERT INTO marker VALUES (1)")
    region.record_measurement("takeover, MiB", get_sent_mib() - initial_mib, 0, size_mib / 8)
    expect_padding(region, url, size_mib)
    region.record_measurement("scan, MiB", get_sent_mib() - initial_mib, size_mib / 2, math.inf)


def hand_off_by_load(fault: Fault, client_count: int = 4) -> None:
    """One database saturates its owner, which must shed other groups without an error."""
    wait_for_even_ownership(fault.region)
    owner = fault.region.get_owner(fault.target.name)
    initial_count = owner.read_metric("celldb_handoffs_total")
    with fault.expect_no_errors(fault.databases), overload_target(fault, client_count):
        time.sleep(12)
    handoff_count = owner.read_metric("celldb_handoffs_total") - initial_count
    fault.region.record_measurement("handoffs", handoff_count, 1, math.inf)


def hand_off_under_saturation(fault: Fault) -> None:
    """The owner is so busy that the transactions of its other groups overlap."""
    hand_off_by_load(fault, client_count=12)


def kill_nodes_during_handoffs(fault: Fault, client_count: int = 4) -> None:
    with overload_target(fault, client_count):
        for _ in range(4):
            time.sleep(fault.generator.uniform(1, 2.5))
            nodes = fault.get_zone(fault.generator.randrange(3), "compute")
            fault.region.kill_nodes(nodes)
            fault.expect_writes()
            fault.region.start_nodes(nodes)


def kill_nodes_under_saturation(fault: Fault) -> None:
    kill_nodes_during_handoffs(fault, client_count=12)


def interrupt_owners_of_busy_database(fault: Fault) -> None:
    """Each owner is inside a request of the same database, which must not be quarantined."""
    with overload_target(fault, client_count=4):
        for signal_number in (SIGSTOP, SIGSTOP, SIGSTOP, SIGSEGV, SIGABRT, SIGSEGV):
            time.sleep(1)
            owner = fault.region.get_owner(fault.target.name)
            fault.region.signal_nodes([owner], signal_number)
            fault.expect_writes(minimum_seconds=4 if signal_number == SIGSTOP else 1)
            if signal_number != SIGSTOP:
                fault.region.kill_nodes([owner])
            fault.region.start_nodes([owner])
