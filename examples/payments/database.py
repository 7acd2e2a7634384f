"""Runs transactions on celldb through conflicts, overload, failovers and lost connections."""

import random
import time
from collections.abc import Callable
from typing import Any, TypeVar

import psycopg

Connection = psycopg.Connection[tuple[Any, ...]]
Result = TypeVar("Result")

# The transaction did not commit: a conflict or a failover, a deadlock, and overload.
ROLLED_BACK_STATES = {"40001", "40P01", "53000"}
# A new connection is needed. After 08007, the transaction may have committed.
CONNECTION_STATES = {"08006", "08007", "53300", "57P03"}

RETRY_TIMEOUT_SECONDS = 60
MIN_DELAY_SECONDS = 0.005
MAX_DELAY_SECONDS = 1.0


class Database:
    """One connection, which is replaced when it fails. Use one instance per thread."""

    def __init__(self, url: str) -> None:
        self.connection_string = url
        self.connection: Connection | None = None
        self.retry_count = 0

    def run_transaction(self, body: Callable[[Connection], Result]) -> Result:
        """Runs `body` in a transaction until it commits, and returns its result.

        `body` must be idempotent, because a connection that is lost during COMMIT leaves the
        outcome unknown, and must have no effects outside the database. If this method raises an
        `OperationalError`, the outcome may still be unknown.
        """
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        max_delay = MIN_DELAY_SECONDS
        while True:
            try:
                if self.connection is None:
                    self.connection = psycopg.connect(self.connection_string, autocommit=True)
                with self.connection.transaction():
                    return body(self.connection)
            except psycopg.OperationalError as error:
                # An error without a SQLSTATE comes from the driver: the connection has failed.
                if error.sqlstate is None or error.sqlstate in CONNECTION_STATES:
                    self.close()
                elif error.sqlstate not in ROLLED_BACK_STATES:
                    raise
                if time.monotonic() > deadline:
                    raise
            # A random, growing delay keeps clients from retrying together.
            time.sleep(random.uniform(0, max_delay))
            max_delay = min(2 * max_delay, MAX_DELAY_SECONDS)
            self.retry_count += 1

    def close(self) -> None:
        if self.connection is not None:
            self.connection.close()
            self.connection = None
