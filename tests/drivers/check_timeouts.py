#!/usr/bin/env python3
"""Tests each driver's documented timeouts against a gateway that is cut off, dark or frozen.

A client program runs each line of its input as a statement, reconnects until that succeeds, and
prints how many connections it has opened. The test runs in its own network namespace.
"""

import argparse
import os
import re
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

import psycopg
from run import (
    DIRECTORY,
    TIMEOUT_SECONDS,
    Cell,
    Command,
    build_example,
    check_equal,
    install_node_packages,
    run_command,
    start_process,
    wait_until,
)

# Without its timeouts a driver waits for 30 s or more. The test prints the actual times.
MAX_FAILOVER_SECONDS = 10
# The promise for the loss of a zone. It applies to clients that depend on the watchdog.
MAX_WATCHDOG_FAILOVER_SECONDS = 30
CLIENT_HOST = "127.0.0.1"
SERVICE_UNIT = DIRECTORY.parent.parent / "deploy" / "celldb@.service"
Clients = dict[str, "subprocess.Popen[bytes]"]


def build_commands(jdbc_jar: Path, url: str) -> dict[str, Command]:
    script = DIRECTORY / "reconnecting_client.py"
    return {
        "psycopg": [sys.executable, script, "psycopg", url],
        "asyncpg": [sys.executable, script, "asyncpg", url],
        "node-postgres": ["node", DIRECTORY / "reconnecting_client.mjs", url],
        "jdbc": ["java", "-cp", jdbc_jar, DIRECTORY / "ReconnectingClient.java", url],
        "tokio-postgres": [*build_example("reconnecting_client"), url],
    }


def build_fast_command(url: str) -> Command:
    """Returns a client with the 3 s URL of docs/clients.md."""
    url = url.replace("tcp_user_timeout=5000", "tcp_user_timeout=1000")
    url += "&options=-ccelldb.keepalive_when_idle%3Don%20-ccelldb.keepalive_ms%3D400"
    return [sys.executable, DIRECTORY / "reconnecting_client.py", "psycopg", url]


def run_statement(clients: Clients, sql: str) -> dict[str, tuple[int, float]]:
    """Returns each client's connection count, and the seconds that it needed."""

    def exchange(process: "subprocess.Popen[bytes]") -> tuple[int, float]:
        assert process.stdin is not None
        assert process.stdout is not None
        start_time = time.monotonic()
        process.stdin.write(f"{sql}\n".encode())
        if not select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0]:
            raise TimeoutError(f"{process.args!r} has not finished {sql!r}")
        return int(process.stdout.readline()), time.monotonic() - start_time

    with ThreadPoolExecutor(len(clients)) as executor:
        return dict(zip(clients, executor.map(exchange, clients.values()), strict=True))


@contextmanager
def start_clients(commands: dict[str, Command]) -> Iterator[Clients]:
    with ExitStack() as stack:
        clients = {}
        for name, command in commands.items():
            clients[name] = stack.enter_context(
                subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
            stack.callback(clients[name].kill)
        run_statement(clients, "SELECT 1")
        yield clients


@contextmanager
def drop_packets(*conditions: str) -> Iterator[None]:
    rules = "".join(f"{condition} drop\n" for condition in conditions)
    chain = f"chain input {{\ntype filter hook input priority 0;\n{rules}}}"
    run_command("nft", "--file", "-", input_text=f"table ip faults {{\n{chain}\n}}\n")
    try:
        yield
    finally:
        run_command("nft", "delete", "table", "ip", "faults")


def cut_zone(cell: Cell, zone: str, *client_hosts: str) -> AbstractContextManager[None]:
    """Cuts zone off from the other zones, and from client_hosts."""
    nodes = [node for node in cell.list_nodes() if node["cell"]]
    zones = {node["address"].partition(":")[0]: node["zone"] for node in nodes}
    inside = ", ".join(host for host in zones if zones[host] == zone)
    outside = ", ".join([*client_hosts, *(host for host in zones if zones[host] != zone)])
    return drop_packets(
        f"ip saddr {{ {inside} }} ip daddr {{ {outside} }}",
        f"ip daddr {{ {inside} }} ip saddr {{ {outside} }}",
    )


@contextmanager
def freeze_zone(cell: Cell, zone: str) -> Iterator[None]:
    with ExitStack() as stack:
        for node in cell.list_nodes():
            if node["zone"] == zone:
                os.kill(node["pid"], signal.SIGSTOP)
                stack.callback(resume_process, node["pid"])
        yield


def resume_process(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


class MockServiceManager:
    """Records each process's last WATCHDOG=1 message at the socket that NOTIFY_SOCKET names."""

    def __init__(self, socket_path: Path) -> None:
        self.notification_times: dict[int, float] = {}
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        self.socket.bind(str(socket_path))
        os.environ["NOTIFY_SOCKET"] = str(socket_path)
        threading.Thread(target=self.receive_notifications, daemon=True).start()

    def receive_notifications(self) -> None:
        while True:
            message, ancillary_data, _, _ = self.socket.recvmsg(256, 256)
            if b"WATCHDOG=1" in message.splitlines():
                (pid,) = struct.unpack_from("i", ancillary_data[0][2])
                self.notification_times[pid] = time.monotonic()

    @contextmanager
    def supervise_frozen_zone(self, cell: Cell, zone: str) -> Iterator[None]:
        """Freezes zone, and applies the unit's watchdog settings to every node of cell."""
        settings = dict(
            re.findall(r"^(Watchdog\w+)=(\w+)$", SERVICE_UNIT.read_text(), re.MULTILINE)
        )
        nodes = {node["pid"]: node for node in cell.list_nodes()}
        check_equal(set(self.notification_times), set(nodes), "every node feeds the watchdog")
        killed_pids: set[int] = set()

        def kill_silent_nodes() -> bool:
            for pid in nodes.keys() - killed_pids:
                if time.monotonic() - self.notification_times[pid] > int(settings["WatchdogSec"]):
                    os.kill(pid, signal.Signals[settings["WatchdogSignal"]])
                    killed_pids.add(pid)
            return killed_pids >= frozen_pids

        frozen_pids = {pid for pid, node in nodes.items() if node["zone"] == zone}
        with freeze_zone(cell, zone), ThreadPoolExecutor() as executor:
            supervision = executor.submit(wait_until, kill_silent_nodes, "watchdog timeout")
            yield
            supervision.result()
        check_equal(killed_pids, frozen_pids, "the watchdog kills only the frozen nodes")


def build_router_url(cell: Cell, url: str) -> str:
    address = next(node["address"] for node in cell.list_nodes() if node["role"] == "router")
    return re.sub("@[^/]*", f"@{address}", url)


def wait_for_first_host(url: str) -> None:
    def is_serving() -> bool:
        try:
            with psycopg.connect(url) as connection:
                return f"@{connection.info.host}:" in url
        except psycopg.OperationalError:
            return False

    wait_until(is_serving, "connection to the first host")


def check_long_statement(commands: dict[str, Command]) -> None:
    """The first TCP keepalive probe of each client is lost. Such a packet has 52 bytes."""
    with start_clients(commands) as clients, ThreadPoolExecutor() as executor:
        results = executor.submit(run_statement, clients, "SELECT pg_sleep(5)")
        time.sleep(0.5)
        with drop_packets(f"ip saddr {CLIENT_HOST} ip length 52"):
            time.sleep(0.6)
        for name, (connection_count, _) in results.result().items():
            check_equal(connection_count, 1, f"{name} keeps its connection in a long statement")


def check_idle_connections(commands: dict[str, Command]) -> None:
    """Each client loses at least one TCP keepalive probe while it is idle."""
    with start_clients(commands) as clients:
        with drop_packets(f"ip saddr {CLIENT_HOST} ip length 52"):
            time.sleep(1.5)
        # With tcp_user_timeout=1000, the kernel ends the connection 1 s after the lost probe.
        time.sleep(1.5)
        for name, (connection_count, _) in run_statement(clients, "SELECT 1").items():
            check_equal(connection_count, 1, f"{name} keeps its idle connection")


def check_idle_messages(url: str) -> None:
    with (
        psycopg.connect(url) as silent,
        psycopg.connect(url, options="-ccelldb.keepalive_when_idle=on") as connection,
    ):
        readable = select.select([silent, connection], [], [], TIMEOUT_SECONDS)[0]
        check_equal(readable, [connection], "an idle connection gets messages only on request")


def check_blocked_upload(url: str, path: str) -> None:
    """The upload exceeds the socket buffers while the statement before it runs for 5 s."""
    text = "x" * (1 << 20)
    with psycopg.connect(url, autocommit=True) as connection:
        with connection.pipeline():
            connection.execute("SELECT pg_sleep(5), length(%s)", [16 * text])
            cursors = [connection.execute("SELECT length(%s)", [text[n:]]) for n in range(48)]
        rows = [cursor.fetchone() for cursor in cursors]
        check_equal(rows, [(len(text) - n,) for n in range(48)], f"blocked upload to a {path}")


def check_failover(
    commands: dict[str, Command],
    situation: str,
    inject_fault: Callable[[], AbstractContextManager[None]],
    max_seconds: int = MAX_FAILOVER_SECONDS,
) -> None:
    with start_clients(commands) as clients:
        run_statement(clients, "SELECT 1")
        with inject_fault():
            results = run_statement(clients, "INSERT INTO payments VALUES (1)")
    for name, (connection_count, seconds) in results.items():
        has_moved = connection_count > 1 and seconds <= max_seconds
        check_equal(has_moved, True, f"{name} leaves a {situation} gateway in {seconds:.2f} s")


def check_cell(cell: Cell, jdbc_jar: Path, manager: MockServiceManager) -> None:
    url = cell.run_celldb("db", "create", "timeouts")
    cell.run_psql(url, "CREATE TABLE payments (amount int)")
    commands = build_commands(jdbc_jar, url)
    zone = next(node["zone"] for node in cell.list_nodes() if f"@{node['address']}," in url)
    check_long_statement(commands)
    check_idle_connections(commands)
    check_idle_connections({"psycopg with idle messages": build_fast_command(url)})
    check_idle_messages(url)
    check_blocked_upload(url, "gateway")
    check_blocked_upload(build_router_url(cell, url), "router")
    check_failover(commands, "cut-off", lambda: cut_zone(cell, zone))
    wait_for_first_host(url)
    check_failover(commands, "dark", lambda: cut_zone(cell, zone, CLIENT_HOST))
    wait_for_first_host(url)
    # The other drivers rely on TCP, and the kernel of a frozen process still answers.
    detecting_commands = {name: commands[name] for name in ("jdbc", "node-postgres")}
    check_failover(detecting_commands, "frozen", lambda: freeze_zone(cell, zone))
    wait_for_first_host(url)
    check_failover(
        commands,
        "frozen and supervised",
        lambda: manager.supervise_frozen_zone(cell, zone),
        MAX_WATCHDOG_FAILOVER_SECONDS,
    )


def parse_arguments_in_namespace(
    description: str, prepare: Callable[[], object]
) -> argparse.Namespace:
    """Calls `prepare`, which may use the network, and runs the script again in a new namespace."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--celldb", type=Path, required=True, help="the celldb executable")
    parser.add_argument("--postgres-bin", type=Path, required=True, help="holds psql")
    parser.add_argument("--jdbc-jar", type=Path, default=Path("/usr/share/java/postgresql.jar"))
    parser.add_argument("--outer-namespace", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    namespace = str(Path("/proc/self/ns/net").readlink())
    if arguments.outer_namespace in (None, namespace):
        prepare()
        unshare = ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"])]
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--outer-namespace", namespace])
    run_command("ip", "link", "set", "lo", "up")
    return arguments


def prepare_clients() -> None:
    install_node_packages()
    build_example("reconnecting_client")


def main() -> None:
    arguments = parse_arguments_in_namespace(__doc__, prepare_clients)
    with tempfile.TemporaryDirectory() as directory:
        cell = Cell(arguments.celldb, Path(directory, "region"), arguments.postgres_bin)
        manager = MockServiceManager(Path(directory, "notify"))
        command: Command = [cell.executable, "dev", "--data-dir", cell.directory]
        with start_process([*command, "--distinct-addresses"], Path(directory, "dev")):
            wait_until((cell.directory / "nodes.json").exists, "nodes.json from celldb dev")
            check_cell(cell, arguments.jdbc_jar, manager)


if __name__ == "__main__":
    main()
