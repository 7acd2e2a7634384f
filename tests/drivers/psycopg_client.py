"""The psycopg client of run.py."""

import sys
import threading
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any
from uuid import UUID

import psycopg
from psycopg.errors import QueryCanceled, SerializationFailure

Connection = psycopg.Connection[tuple[Any, ...]]
INSERT = "INSERT INTO payments VALUES ('psycopg', %s, %s)"


def check_features(connection: Connection) -> None:
    row = (
        1,
        Decimal("1.50"),
        "é",
        b"\0",
        UUID(int=1),
        datetime(2024, 5, 1, tzinfo=UTC),
        [1, 2],
    )
    for is_binary in (False, True):
        query = "SELECT %s, %s, %s, %s, %s, %s, %s"
        assert connection.execute(query, row, binary=is_binary).fetchall() == [row]

    with connection.cursor().copy("COPY imports FROM STDIN") as copy:
        for index in range(20_000):
            copy.write_row(("psycopg", index))
    with connection.transaction(), connection.cursor(name="imported") as cursor:
        cursor.execute("SELECT id FROM imports WHERE driver = %s ORDER BY id", ["psycopg"])
        assert list(cursor) == [(index,) for index in range(20_000)]

    threading.Timer(1, connection.cancel_safe).start()
    try:
        connection.execute("SELECT pg_sleep(100)")
    except QueryCanceled:
        return
    raise AssertionError("pg_sleep was not cancelled")


def check_slow_pipeline(connection: Connection) -> None:
    """A client that keeps sending is not idle, although the gateway buffers its input."""
    with connection.transaction():
        connection.execute("SET LOCAL idle_in_transaction_session_timeout = '5s'")
        connection.cursor().executemany("SELECT length(%s)", generate_delayed_rows())


def generate_delayed_rows() -> Iterator[list[str]]:
    for _ in range(60):
        time.sleep(0.1)
        yield [70_000 * "x"]


def make_payment(connection: Connection, number: int) -> None:
    parameters = (number, Decimal("9.99"))
    if number % 3 == 0:
        connection.execute(INSERT, parameters)
    elif number % 3 == 1:
        with connection.pipeline(), connection.transaction():
            connection.execute(INSERT, parameters)
    else:
        with connection.transaction(), connection.transaction():
            connection.execute(INSERT, parameters)


def main() -> None:
    with psycopg.connect(sys.argv[1], autocommit=True) as connection:
        check_features(connection)
        check_slow_pipeline(connection)
        number = 1
        while connection.execute("SELECT * FROM control").fetchone():
            try:
                make_payment(connection, number)
            except SerializationFailure:
                continue
            print(number, flush=True)
            number += 1


if __name__ == "__main__":
    main()
