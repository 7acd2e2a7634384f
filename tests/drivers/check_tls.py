#!/usr/bin/env python3
"""Tests that every driver authenticates the server with the URL that a region with TLS prints.

Each client of run.py must work through a gateway and through both ports of a router. It must send
no startup message to a local mock server whose certificate has another authority or another host.
"""

import re
import socket
import ssl
import subprocess
import tomllib
from pathlib import Path

from run import (
    SCHEMA,
    TIMEOUT_SECONDS,
    Cell,
    Command,
    build_clients,
    check_equal,
    parse_arguments,
    run_command,
    start_cell,
)

SSL_REQUEST = bytes.fromhex("0000000804d2162f")


def replace_hosts(url: str, address: str) -> str:
    return re.sub("@[^/]+", f"@{address}", url)


def is_mock_accepted(command: Command, url: str, host: str, certificate: Path) -> bool:
    """Returns whether the client sends its user name to a server that presents `certificate`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, certificate.with_suffix(".key"))
    with socket.create_server((host, 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        mock_url = replace_hosts(url, f"{host}:{listener.getsockname()[1]}")
        with subprocess.Popen([*command, mock_url], stderr=subprocess.DEVNULL) as process:
            try:
                with listener.accept()[0] as connection:
                    connection.settimeout(TIMEOUT_SECONDS)
                    assert connection.recv(len(SSL_REQUEST)) == SSL_REQUEST
                    connection.sendall(b"S")
                    with context.wrap_socket(connection, server_side=True) as stream:
                        return b"user\0" in stream.recv(4096)
            except (ssl.SSLError, ConnectionError):
                return False
            finally:
                process.kill()


def create_foreign_certificate(cell: Cell, host: str) -> Path:
    certificate = cell.directory / "foreign.crt"
    command: Command = ["openssl", "req", "-x509", "-nodes", "-subj", f"/CN={host}"]
    command += ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-addext", f"subjectAltName=IP:{host}"]
    run_command(*command, "-out", certificate, "-keyout", certificate.with_suffix(".key"))
    return certificate


def check_clients(cell: Cell, clients: dict[str, Command]) -> None:
    router = tomllib.loads((cell.directory / "region.toml").read_text())["routers"][0]
    addresses = [None, router["client_address"], *router["cell_addresses"].values()]
    for index, address in enumerate(addresses):
        url = cell.run_celldb("db", "create", f"drivers{index}")
        cell.run_psql(url, f"{SCHEMA} DELETE FROM control")
        for name, command in clients.items():
            run_command(*command, replace_hosts(url, address) if address else url)
            print(f"ok: {name} connects to {address or 'a gateway'}", flush=True)

    host = router["client_address"].rpartition(":")[0]
    for certificate, expected in (
        (cell.directory / "tls" / f"{router['name']}.crt", True),
        # Control's certificate has no host of clients.
        (cell.directory / "tls" / "control.crt", False),
        (create_foreign_certificate(cell, host), False),
    ):
        for name, command in clients.items():
            description = f"{name} {'accepts' if expected else 'rejects'} {certificate.name}"
            check_equal(is_mock_accepted(command, url, host, certificate), expected, description)


def main() -> None:
    arguments = parse_arguments(__doc__)
    clients = build_clients(arguments.jdbc_jar)
    clients["psql"] = [arguments.postgres_bin / "psql", "-Xc", "SELECT 1"]
    with start_cell(arguments, "--tls") as cell:
        check_clients(cell, clients)


if __name__ == "__main__":
    main()
