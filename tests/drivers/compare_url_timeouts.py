#!/usr/bin/env python3
"""Compares URL parameters for libpq: idle sessions at 1% packet loss, and the stall of a dark zone.

It also runs a client through `celldb proxy`, and prints one table row for each choice.
"""

import resource
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
from check_proxy import Connection, start_proxy, wait_until_healthy
from check_timeouts import (
    CLIENT_HOST,
    cut_zone,
    drop_packets,
    parse_arguments_in_namespace,
)
from run import Cell, Command, start_process, wait_until

PROBES = "keepalives_idle=1&keepalives_interval=1"
IDLE_MESSAGES = "options=-ccelldb.keepalive_when_idle%3Don%20-ccelldb.keepalive_ms%3D"
CHOICES = {
    "5 s, the printed URL": f"tcp_user_timeout=5000&{PROBES}",
    "4 s": f"tcp_user_timeout=4000&{PROBES}",
    "3 s": f"tcp_user_timeout=3000&{PROBES}",
    "1 s": f"tcp_user_timeout=1000&{PROBES}",
    "1 s, a probe after 30 s": "tcp_user_timeout=1000&keepalives_idle=30&keepalives_interval=1",
    "1 s, idle messages after 1.2 s": f"tcp_user_timeout=1000&{PROBES}&{IDLE_MESSAGES}1200",
    "1 s, idle messages after 0.4 s": f"tcp_user_timeout=1000&{PROBES}&{IDLE_MESSAGES}400",
}
SESSION_COUNT = 200
IDLE_SECONDS = 120
FAULT_COUNT = 20
# The gateway's kernel has acknowledged this statement when the zone goes dark.
SLOW_STATEMENT = b"SELECT pg_sleep(0.5)"


def connect(url: str) -> Connection:
    return psycopg.connect(url, autocommit=True)


def count_lost_sessions(connections: list[Connection]) -> int:
    for connection in connections:
        with suppress(psycopg.OperationalError):
            connection.execute("SELECT 1")
    lost_count = sum(connection.closed for connection in connections)
    for connection in connections:
        connection.close()
    return lost_count


def measure_idle_losses(urls: dict[str, str]) -> dict[str, int]:
    sessions = {name: [connect(url) for _ in range(SESSION_COUNT)] for name, url in urls.items()}
    # The proxy's clients are on its own host, and lose nothing.
    loss = "numgen random mod 100 < 1"
    with drop_packets(
        f"ip saddr {CLIENT_HOST} ip daddr != {CLIENT_HOST} {loss}",
        f"ip daddr {CLIENT_HOST} ip saddr != {CLIENT_HOST} {loss}",
    ):
        time.sleep(IDLE_SECONDS)
    return {name: count_lost_sessions(connections) for name, connections in sessions.items()}


def finish_write(url: str, connection: Connection, first_statement: bytes) -> float:
    """Returns the time at which a write has succeeded, on a new connection if necessary."""
    try:
        connection.execute(first_statement)
    except psycopg.OperationalError:
        connection = connect(url)
    connection.execute("INSERT INTO payments VALUES (1)")
    connection.close()
    return time.monotonic()


def measure_stalls(cell: Cell, zone: str, urls: dict[str, str]) -> dict[str, tuple[float, float]]:
    """Returns the stall of a statement that is sent after the fault, and of one in flight."""
    wait_until_healthy(cell)
    pairs = {name: (connect(url), connect(url)) for name, url in urls.items()}
    with ThreadPoolExecutor(2 * len(urls)) as executor:

        def submit(name: str, index: int, statement: bytes) -> Future[float]:
            return executor.submit(finish_write, urls[name], pairs[name][index], statement)

        in_flight = {name: submit(name, 0, SLOW_STATEMENT) for name in urls}
        time.sleep(0.3)
        with cut_zone(cell, zone, CLIENT_HOST):
            start_time = time.monotonic()
            later = {name: submit(name, 1, b"SELECT 1") for name in urls}
            return {
                name: (later[name].result() - start_time, in_flight[name].result() - start_time)
                for name in urls
            }


def compare_choices(cell: Cell) -> None:
    url = cell.run_celldb("db", "create", "timeouts")
    cell.run_psql(url, "CREATE TABLE payments (amount int)")
    zone = next(node["zone"] for node in cell.list_nodes() if f"@{node['address']}," in url)
    base_url = f"{url.partition('?')[0]}?connect_timeout=2"
    with start_proxy(cell, url, "--zone", zone) as proxy_url:
        urls = {name: f"{base_url}&{query}" for name, query in CHOICES.items()}
        urls["celldb proxy"] = proxy_url
        losses = measure_idle_losses(urls)
        runs = [measure_stalls(cell, zone, urls) for _ in range(FAULT_COUNT)]
    print(f"| Timeout | Idle sessions lost, of {SESSION_COUNT} | New request, s | In flight, s |")
    print("|---|---|---|---|")
    for name in urls:
        stalls = [max(run[name][index] for run in runs) for index in (0, 1)]
        print(f"| {name} | {losses[name]} | {stalls[0]:.1f} | {stalls[1]:.1f} |")


def main() -> None:
    arguments = parse_arguments_in_namespace(__doc__, lambda: None)
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with tempfile.TemporaryDirectory() as directory:
        cell = Cell(arguments.celldb, Path(directory, "region"), arguments.postgres_bin)
        command: Command = [cell.executable, "dev", "--data-dir", cell.directory]
        with start_process([*command, "--distinct-addresses"], Path(directory, "dev")):
            wait_until((cell.directory / "nodes.json").exists, "nodes.json from celldb dev")
            compare_choices(cell)


if __name__ == "__main__":
    main()
