#!/usr/bin/env python3
"""Compares PostgreSQL and celldb on one database that is much larger than their caches.

It also freezes the celldb nodes that serve the database, and measures the failover stall. Each
system needs about 4.5 times --gigabytes of disk space. Needs psycopg.
"""

import argparse
import hashlib
import os
import random
import signal
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from decimal import Decimal
from pathlib import Path

import psycopg
from comparison.celldb import SETTLING_SECONDS, freeze_owner, start_celldb
from comparison.options import create_parser
from comparison.postgres import start_postgres
from comparison.system import Deployment, RunningSystem, count_stored_bytes

Connection = psycopg.Connection[tuple[object, ...]]
Figure = tuple[str, float]

SYSTEMS = ["postgres", "celldb"]
ROWS_PER_GIGABYTE = 1_000_000
ROWS_PER_TRANSACTION = 10_000
ACCOUNT_COUNT = 10_000
ROWS_PER_RANGE = 5_000
REQUEST_COUNT = 3_000
RANGE_COUNT = 100

SCHEMA = f"""
CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL);
INSERT INTO accounts SELECT id, 0 FROM generate_series(1, {ACCOUNT_COUNT}) id;
CREATE TABLE payments (
    id bigint PRIMARY KEY, reference text NOT NULL, account_id bigint NOT NULL,
    amount numeric(18, 2) NOT NULL, details text NOT NULL)"""

# A row takes about 1 KB, and is a function of its id.
ADD_PAYMENTS = f"""
INSERT INTO payments
SELECT id, md5(id::text), id %% {ACCOUNT_COUNT} + 1, id %% 1000, rpad(id::text, 930, '.')
FROM generate_series(%s::bigint, %s::bigint) id"""


class Client:
    """Runs one request at a time on random rows, and verifies each answer."""

    def __init__(self, connection: Connection, row_count: int) -> None:
        self.connection, self.row_count = connection, row_count
        self.generator = random.Random(1)

    def load_rows(self) -> None:
        self.connection.execute(SCHEMA.encode())
        for first in range(0, self.row_count, ROWS_PER_TRANSACTION):
            self.add_payments(first, min(first + ROWS_PER_TRANSACTION, self.row_count) - 1)

    def add_payments(self, first_id: int, last_id: int) -> None:
        self.connection.execute(ADD_PAYMENTS.encode(), (first_id, last_id))

    def build_index(self) -> None:
        self.connection.execute("CREATE UNIQUE INDEX ON payments (reference); ANALYZE")

    def check_answer(self, expected: object, query: bytes, *parameters: object) -> None:
        rows = self.connection.execute(query, parameters).fetchall()
        if rows != [(expected,)]:
            sys.exit(f"{query.decode()} with {parameters} returned {rows}, not {expected}")

    def read_payment(self) -> None:
        id_ = self.generator.randrange(self.row_count)
        reference = hashlib.md5(str(id_).encode()).hexdigest()
        self.check_answer(
            id_ % 1000, b"SELECT amount FROM payments WHERE reference = %s", reference
        )

    def scan_range(self) -> None:
        first = self.generator.randrange(self.row_count - ROWS_PER_RANGE)
        expected = sum(id_ % 1000 for id_ in range(first, first + ROWS_PER_RANGE))
        query = b"SELECT sum(amount) FROM payments WHERE id >= %s AND id < %s"
        self.check_answer(expected, query, first, first + ROWS_PER_RANGE)

    def send_payment(self) -> None:
        """Commits a payment, after a retry if a takeover ends its transaction."""
        id_, query = self.row_count, "UPDATE accounts SET balance = balance + %s WHERE id = %s"
        while id_ == self.row_count:
            try:
                with self.connection.transaction():
                    self.add_payments(id_, id_)
                    self.connection.execute(query, (Decimal(id_ % 1000), id_ % ACCOUNT_COUNT + 1))
            except psycopg.errors.SerializationFailure:
                continue
            self.row_count += 1


def measure_seconds(action: Callable[[], None], count: int = 1) -> float:
    """Returns the mean time of `count` calls."""
    start_time = time.perf_counter()
    for _ in range(count):
        action()
    return (time.perf_counter() - start_time) / count


def measure_memory(system: RunningSystem, field: str) -> dict[str, float]:
    """Returns the largest value of `field` in /proc/PID/status for each role, in MiB."""
    sizes: dict[str, float] = defaultdict(float)
    for role, _, pid in (entry.partition("=") for entry in system.server_pids):
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        kib = next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))
        sizes[role] = max(sizes[role], kib / 1024)
    return sizes


def measure_requests(client: Client) -> Iterator[Figure]:
    yield "Load, s", measure_seconds(client.load_rows)
    yield "Index build, s", measure_seconds(client.build_index)
    yield "Point read, ms", 1000 * measure_seconds(client.read_payment, REQUEST_COUNT)
    yield "Range scan, ms", 1000 * measure_seconds(client.scan_range, RANGE_COUNT)
    yield "Payment, ms", 1000 * measure_seconds(client.send_payment, REQUEST_COUNT)


def measure_resources(system: RunningSystem, directory: Path) -> Iterator[Figure]:
    """Measures the memory and the disk space of celldb."""
    for label, field in [("Memory", "VmRSS"), ("Peak memory", "VmHWM")]:
        sizes = measure_memory(system, field)
        for role in ["compute", "log"]:
            yield f"{label}, {role} node, MiB", sizes[role]
    time.sleep(SETTLING_SECONDS)
    yield "Page files, GB", count_stored_bytes(directory, "pages") / 1e9
    yield "Logs, GB", count_stored_bytes(directory, "log") / 1e9


def measure_system(arguments: argparse.Namespace, name: str, directory: Path) -> Iterator[Figure]:
    deployment = Deployment(directory, arguments.server_cpus, 1, arguments.cache_mib)
    port = arguments.base_port
    with (
        start_postgres(deployment, arguments.postgres_bin, port)
        if name == "postgres"
        else start_celldb(deployment, arguments.celldb, port + 10, has_zone_down=False) as system,
        psycopg.connect(system.urls[0], autocommit=True) as connection,
    ):
        client = Client(connection, int(arguments.gigabytes * ROWS_PER_GIGABYTE))
        yield from measure_requests(client)
        if name == "postgres":
            yield "Page files, GB", count_stored_bytes(directory, "base") / 1e9
            yield "Logs, GB", count_stored_bytes(directory, "pg_wal") / 1e9
        else:
            yield from measure_resources(system, directory)
            with freeze_owner(deployment, arguments.celldb, "tenant0"):
                stalls = [measure_seconds(client.send_payment) for _ in range(100)]
                yield "Failover stall, s", max(stalls)
                measure_seconds(client.read_payment, 100)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--gigabytes", type=float, default=10, help="default: %(default)s")
    parser.add_argument("--cache-mib", type=int, default=64, help="default: %(default)s")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    arguments = parser.parse_args()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, map(int, arguments.client_cpus.split(",")))
    results: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for name in arguments.systems * arguments.repeats:
        with tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory:
            for figure, value in measure_system(arguments, name, Path(directory).resolve()):
                print(f"{name}: {figure}: {value:.2f}", file=sys.stderr)
                results[figure][name].append(value)
    print("| Each run | PostgreSQL | celldb |\n|---|---|---|")
    for figure, runs in results.items():
        cells = (", ".join(f"{run:.2f}" for run in runs[name]) for name in SYSTEMS)
        print(f"| {figure} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
