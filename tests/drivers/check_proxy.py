#!/usr/bin/env python3
"""Tests unmodified drivers through `celldb proxy`, with its printed URL and no other setting.

The clients of run.py keep one connection each while every zone fails in turn and the database
moves. The region has TLS and an archive, and runs in its own network namespace.
"""

import itertools
import os
import re
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg
from check_timeouts import (
    CLIENT_HOST,
    cut_zone,
    drop_packets,
    freeze_zone,
    parse_arguments_in_namespace,
)
from check_tls import create_foreign_certificate, replace_hosts
from run import (
    TIMEOUT_SECONDS,
    Cell,
    Command,
    check_drivers,
    check_equal,
    check_psql,
    install_node_packages,
    list_script_clients,
    start_process,
    wait_until,
)

Connection = psycopg.Connection[tuple[Any, ...]]
MAX_TEST_SECONDS = 900
PORTS = itertools.count(6432)


@contextmanager
def start_proxy(cell: Cell, url: str, *options: str) -> Iterator[str]:
    """Yields the URL that the proxy prints."""
    port = next(PORTS)
    path = cell.directory / f"proxy{port}.txt"
    command: Command = [cell.executable, "proxy", url, f"--listen={CLIENT_HOST}:{port}", *options]
    with start_process(command, path):
        wait_until(lambda: path.read_text().endswith("\n"), "URL from celldb proxy")
        yield path.read_text().strip()


def create_database(cell: Cell, name: str) -> str:
    return cell.run_celldb("db", "create", name, "--cell", "cell1")


def list_zones(cell: Cell) -> list[str]:
    return sorted({node["zone"] for node in cell.list_nodes() if node["role"] == "gateway"})


def wait_until_healthy(cell: Cell) -> None:
    cell.run_celldb("status", f"--wait={TIMEOUT_SECONDS}")


def list_gateway_pids(cell: Cell, zone: str) -> list[int]:
    nodes = cell.list_nodes()
    return [node["pid"] for node in nodes if (node["role"], node["zone"]) == ("gateway", zone)]


@contextmanager
def freeze_gateways(cell: Cell, zone: str) -> Iterator[None]:
    pids = list_gateway_pids(cell, zone)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def connect_through_zone(cell: Cell, zone: str, *urls: str) -> list[Connection]:
    """A preference would not do: on a busy machine, the proxy may find that zone silent."""
    nodes = cell.list_nodes()
    addresses = [node["address"] for node in nodes if node["cell"] and node["zone"] != zone]
    hosts = ", ".join({address.partition(":")[0] for address in addresses})
    with drop_packets(f"ip saddr {CLIENT_HOST} ip daddr {{ {hosts} }}"):
        return [psycopg.connect(url, autocommit=True) for url in urls]


def find_error_state(connection: Connection, sql: str) -> str | None:
    try:
        connection.execute(sql.encode())
    except psycopg.Error as error:
        return error.sqlstate or str(error)
    return None


def can_connect(url: str) -> bool:
    try:
        psycopg.connect(url).close()
    except psycopg.OperationalError:
        return False
    return True


def fail_gateways(cell: Cell) -> Iterator[str]:
    """A session is on some gateway, so each loop makes it resume at least once."""
    zones = list_zones(cell)
    for zone in zones:
        with freeze_gateways(cell, zone):
            yield f"while the gateways of {zone} are frozen"
        yield "after those gateways wake"
    for zone in zones:
        with cut_zone(cell, zone, CLIENT_HOST):
            yield f"while {zone} is dark"
        wait_until_healthy(cell)
    with cut_zone(cell, zones[0]):
        yield f"while {zones[0]} is cut off from the other zones"
    wait_until_healthy(cell)
    cell.run_celldb("db", "move", "drivers", "--cell", "cell2")
    yield "after a move"
    for zone in zones:
        with freeze_zone(cell, zone):
            yield f"after a move, while {zone} is frozen"
        wait_until_healthy(cell)
    for pid in list_gateway_pids(cell, zones[0]):
        os.kill(pid, signal.SIGKILL)
    yield f"after the gateways of {zones[0]} are killed"


def check_session_state(cell: Cell) -> None:
    zone, text = list_zones(cell)[0], "x" * (3 << 20)
    with start_proxy(cell, create_database(cell, "state"), "--zone", zone) as url:
        connection, writer, lock_holder = connect_through_zone(cell, zone, url, url, url)
        connection.execute("CREATE TABLE items (id serial); SET app.tenant = 'a'")
        connection.execute(f"PREPARE large AS SELECT length('{text}')".encode())
        connection.execute("INSERT INTO items DEFAULT VALUES")
        writer.execute("BEGIN; INSERT INTO items DEFAULT VALUES")
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        with freeze_gateways(cell, zone):
            query = "SELECT current_setting('app.tenant'), lastval(), pg_backend_pid(), %s"
            row = connection.execute(query, [text]).fetchone()
            expected = ("a", 1, connection.info.backend_pid, text)
            check_equal(row == expected, True, "a large request finds the session's state")
            check_equal(connection.execute("EXECUTE large").fetchone(), (len(text),), "PREPARE")
            check_equal(find_error_state(writer, "COMMIT"), "40001", "an open transaction fails")
            check_equal(find_error_state(lock_holder, "SELECT 1"), "08006", "a lock holder ends")
        check_equal(
            writer.execute("SELECT id FROM items").fetchall(), [(1,)], "nothing else commits"
        )


def check_discovery(cell: Cell) -> None:
    zone, url = list_zones(cell)[0], create_database(cell, "discovery")
    gateways = [node for node in cell.list_nodes() if node["role"] == "gateway"]
    address = next(
        node["address"] for node in gateways if (node["cell"], node["zone"]) == ("cell1", zone)
    )
    with start_proxy(cell, replace_hosts(url, address), "--zone", zone) as url:
        (connection,) = connect_through_zone(cell, zone, url)
        with freeze_gateways(cell, zone):
            state = find_error_state(connection, "SELECT 1")
            check_equal(state, None, "a session resumes through a gateway that the URL lacks")


def check_credentials(cell: Cell) -> None:
    """The frozen gateway cannot end the sessions, so only the resumption can refuse them."""
    zone, url = list_zones(cell)[0], create_database(cell, "secrets")
    cell.run_psql(url, "CREATE TABLE items AS SELECT 1 AS id")
    reader_url = cell.run_celldb("db", "url", "--read-only", "secrets")
    with (
        start_proxy(cell, url, "--zone", zone) as url,
        start_proxy(cell, reader_url, "--zone", zone) as reader_url,
    ):
        owner, reader = connect_through_zone(cell, zone, url, reader_url)
        with freeze_gateways(cell, zone):
            reader.execute("SET default_transaction_read_only = off")
            check_equal(
                find_error_state(reader, "DELETE FROM items"), "25006", "a reader stays one"
            )
            cell.run_celldb("db", "rotate-password", "secrets")
            cell.run_celldb("db", "revoke-old-passwords", "secrets")
            check_equal(find_error_state(owner, "DELETE FROM items") is None, False, "revocation")
            check_equal(
                reader.execute("TABLE items").fetchall(), [(1,)], "a revoked session is refused"
            )


def restore_database(cell: Cell, source: str, name: str) -> str:
    """Waits for the first base of `source`."""
    command: Command = [cell.executable, "db", "restore", source, name, "--cell=cell1"]
    command += ["--config", cell.directory / "region.toml"]

    def has_base() -> bool:
        result = subprocess.run(
            command, capture_output=True, text=True, check=False, timeout=TIMEOUT_SECONDS
        )
        return "has no base yet" not in result.stderr

    wait_until(has_base, f"base of {source}")
    return cell.run_celldb("db", "url", name)


def check_restore(cell: Cell) -> None:
    zone, url = list_zones(cell)[0], create_database(cell, "shop")
    cell.run_psql(url, "CREATE TABLE items AS SELECT 1 AS id")
    restore_database(cell, "shop", "backup")
    with start_proxy(cell, url, "--zone", zone) as proxy_url:
        (connection,) = connect_through_zone(cell, zone, proxy_url)
        with freeze_gateways(cell, zone):
            cell.run_celldb("db", "delete", "shop")
            url = restore_database(cell, "backup", "shop")
            is_refused = find_error_state(connection, "DELETE FROM items") is not None
            check_equal(is_refused, True, "a session does not continue in a restored namesake")
            url = url.partition("@")[0] + proxy_url[proxy_url.index("@") :]
            check_equal(
                cell.run_psql(url, "TABLE items"), "1", "the proxy serves the restored database"
            )


def check_certificates(cell: Cell, url: str) -> None:
    foreign_root = create_foreign_certificate(cell, CLIENT_HOST)
    for bad_url, message in (
        (re.sub("sslrootcert=[^&]*", f"sslrootcert={foreign_root}", url), "UnknownIssuer"),
        (url.partition("?")[0], "the gateway requires TLS"),
    ):
        with start_proxy(cell, bad_url) as proxy_url:
            try:
                psycopg.connect(proxy_url).close()
                error = ""
            except psycopg.OperationalError as exception:
                error = str(exception)
        check_equal(message in error, True, f"the proxy reports {message}")
    changed_url = re.sub("sslrootcert=[^&]*", f"sslrootcert={foreign_root}", url)
    with start_proxy(cell, changed_url) as proxy_url:
        foreign_root.write_bytes((cell.directory / "tls" / "ca.crt").read_bytes())
        wait_until(lambda: can_connect(proxy_url), "login after a change of sslrootcert")
    for arguments, message in (
        ([url, "--listen=0.0.0.0:6000"], "needs --allow-plaintext"),
        (["postgresql://db.invalid/shop"], "needs sslmode=verify-full"),
        ([re.sub("&sslrootcert=[^&]*", "", url)], "needs sslrootcert"),
    ):
        command: Command = [cell.executable, "proxy", *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=60)
        check_equal(message in result.stderr, True, f"the command {message}")


def check_region(cell: Cell, jdbc_jar: Path) -> None:
    url = create_database(cell, "psql")
    with start_proxy(cell, f"{url}&application_name=psql") as proxy_url:
        check_psql(cell, proxy_url)
    check_certificates(cell, url)
    for check in (check_session_state, check_discovery, check_credentials, check_restore):
        check(cell)
        wait_until_healthy(cell)
    with start_proxy(cell, create_database(cell, "drivers")) as url:
        check_drivers(cell, url, list_script_clients(jdbc_jar), fail_gateways(cell))


def raise_timeout(*_: object) -> None:
    raise TimeoutError(f"the test has run for {MAX_TEST_SECONDS} s")


def main() -> None:
    arguments = parse_arguments_in_namespace(__doc__, install_node_packages)
    # The clients have no timeouts of their own.
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(MAX_TEST_SECONDS)
    with tempfile.TemporaryDirectory() as directory:
        cell = Cell(arguments.celldb, Path(directory, "region"), arguments.postgres_bin)
        command: Command = [cell.executable, "dev", "--data-dir", cell.directory, "--cells=2"]
        options = ["--distinct-addresses", "--tls", "--archive"]
        with start_process([*command, *options], Path(directory, "dev")):
            wait_until((cell.directory / "nodes.json").exists, "nodes.json from celldb dev")
            check_region(cell, arguments.jdbc_jar)


if __name__ == "__main__":
    main()
