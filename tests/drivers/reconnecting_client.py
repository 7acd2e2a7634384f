"""The psycopg and asyncpg clients of check_timeouts.py."""

import asyncio
import itertools
import socket
import sys
from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit

import asyncpg  # type: ignore[import-untyped]
import psycopg


def run_psycopg(url: str) -> None:
    sql = input()
    for connection_count in itertools.count(1):
        with (
            suppress(psycopg.OperationalError),
            psycopg.connect(url, autocommit=True) as connection,
        ):
            while True:
                connection.execute(sql.encode())
                print(connection_count, flush=True)
                sql = input()


def set_tcp_timeouts(connection: Any) -> None:
    """asyncpg has no options for these. A pool can call this function from its `init`."""
    tcp_socket = connection._transport.get_extra_info("socket")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5000)


async def run_asyncpg(url: str) -> None:
    sql = input()
    addresses = urlsplit(url).netloc.partition("@")[2]
    for connection_count, address in enumerate(itertools.cycle(addresses.split(",")), start=1):
        with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError):
            connection = await asyncpg.connect(url.replace(addresses, address), timeout=2)
            set_tcp_timeouts(connection)
            while True:
                await connection.execute(sql)
                print(connection_count, flush=True)
                sql = input()


if __name__ == "__main__":
    if sys.argv[1] == "psycopg":
        run_psycopg(sys.argv[2])
    else:
        asyncio.run(run_asyncpg(sys.argv[2]))
