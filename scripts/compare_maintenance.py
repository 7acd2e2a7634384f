#!/usr/bin/env python3
"""Measures how long a migration delays the payments of one large database with cold data.

It adds a column, backfills it in batches, indexes it concurrently and validates a constraint, while
pgbench sends payments open-loop. Each system needs about 7 times --gigabytes of disk space. Needs
psycopg and PostgreSQL 16 or later.
"""

import argparse
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import psycopg
from compare_large_database import ACCOUNT_COUNT, ROWS_PER_GIGABYTE, SYSTEMS, Client
from comparison.celldb import start_celldb
from comparison.options import create_parser
from comparison.postgres import start_postgres
from comparison.system import Deployment, RunningSystem

LOADING_CACHE_MIB = 1024
# The memory that holds pages is this part of the data.
COLD_DIVISOR = 16
CONNECTION_COUNT = 48
IDLE_SECONDS = 15
MERCHANT_COUNT = 100

SALE_SCHEMA = """
CREATE SEQUENCE payment_ids START {first_id};
CREATE TABLE ledger (
    id bigint GENERATED ALWAYS AS IDENTITY, account_id bigint NOT NULL,
    amount numeric(18, 2) NOT NULL);
CREATE INDEX ON ledger (account_id, id)"""

# Half of the payments credit the first merchant.
DRAW_PAYMENT = rf"""
\set payer random({MERCHANT_COUNT + 1}, {ACCOUNT_COUNT})
\set merchant 1 + random(0, 1) * random(1, {MERCHANT_COUNT - 1})
\set amount random(1, 999)
"""
PAYMENT_STATEMENTS = """
INSERT INTO payments (id, reference, account_id, amount, details)
    VALUES (nextval('payment_ids'), md5(gen_random_uuid()::text), :payer, :amount, repeat('.', 930));
INSERT INTO ledger (account_id, amount) VALUES (:payer, -:amount::numeric), (:merchant, :amount);
UPDATE accounts SET balance = balance - :amount WHERE id = :payer;
UPDATE accounts SET balance = balance + :amount WHERE id = :merchant;
"""
READ_BALANCE = "SELECT balance FROM accounts WHERE id = :payer FOR UPDATE;"
PGBENCH_SCRIPTS = {
    "pipelined": f"{DRAW_PAYMENT}\\startpipeline\n{PAYMENT_STATEMENTS}\\endpipeline\n",
    "interactive": f"{DRAW_PAYMENT}BEGIN;\n{READ_BALANCE}{PAYMENT_STATEMENTS}COMMIT;\n",
}


@dataclass(frozen=True)
class Interval:
    """In seconds of Unix time. A payment starts at its scheduled time."""

    start: float
    end: float


class Backfill:
    """Yields the statements that set the fee of the loaded rows, until its time limit."""

    def __init__(self, arguments: argparse.Namespace, row_count: int) -> None:
        self.arguments, self.row_count, self.filled_count = arguments, row_count, 0

    def __iter__(self) -> Iterator[str]:
        deadline = time.monotonic() + self.arguments.backfill_seconds
        while self.filled_count < self.row_count and time.monotonic() < deadline:
            first_id = self.filled_count
            self.filled_count = min(first_id + self.arguments.batch_size, self.row_count)
            condition = f"id >= {first_id} AND id < {self.filled_count} AND fee IS NULL"
            yield f"UPDATE payments SET fee = amount / 100 WHERE {condition}"


def list_steps(backfill: Backfill) -> dict[str, Iterable[str]]:
    return {
        "No maintenance": [f"SELECT pg_sleep({IDLE_SECONDS})"],
        "Add a column": [
            "ALTER TABLE payments ADD COLUMN fee numeric(18, 2), ALTER COLUMN fee SET DEFAULT 0"
        ],
        "Backfill it": backfill,
        # The references are random, so each new payment belongs in another leaf.
        "Index it concurrently": ["CREATE INDEX CONCURRENTLY ON payments (reference, fee)"],
        "Validate a constraint": [
            "ALTER TABLE payments ADD CONSTRAINT valid_fee CHECK (fee >= 0) NOT VALID",
            "ALTER TABLE payments VALIDATE CONSTRAINT valid_fee",
        ],
    }


@contextmanager
def send_payments(arguments: argparse.Namespace, url: str) -> Iterator[list[Interval]]:
    """Runs pgbench until the context ends, and then fills the list with its payments."""
    payments: list[Interval] = []
    with tempfile.TemporaryDirectory() as directory:
        command = [
            arguments.postgres_bin / "pgbench",
            "--no-vacuum",
            "--protocol=prepared",
            "--log",
        ]
        command += [f"--rate={arguments.rate}", f"--client={CONNECTION_COUNT}", "--time=86400"]
        for name, script in PGBENCH_SCRIPTS.items():
            Path(directory, name).write_text(script)
            command.append(f"--file={name}")
        with subprocess.Popen([*command, url], cwd=directory, stdout=subprocess.DEVNULL) as pgbench:
            try:
                yield payments
            finally:
                # This is how --time ends, after which pgbench finishes its open transactions.
                pgbench.send_signal(signal.SIGALRM)
        if pgbench.returncode != 0:
            sys.exit(f"pgbench exited with status {pgbench.returncode}")
        for line in Path(directory, f"pgbench_log.{pgbench.pid}").read_text().splitlines():
            # The latency of a failed payment is a word, which raises ValueError.
            _, _, latency_micros, _, seconds, micros, *_ = map(int, line.split())
            end_time = seconds + micros / 1e6
            payments.append(Interval(end_time - latency_micros / 1e6, end_time))


def verify_database(client: Client, payment_count: int, filled_count: int) -> None:
    client.check_answer(0, b"SELECT sum(balance) FROM accounts")
    client.check_answer(2 * payment_count, b"SELECT count(*) FROM ledger")
    # The new index covers this query.
    query = b"SELECT count(*) FROM payments WHERE reference > '' AND coalesce(fee, 0) >= 0"
    client.check_answer(client.row_count + payment_count, query)
    query = b"SELECT max(id) FROM payments WHERE id BETWEEN %s AND %s AND fee = amount / 100"
    last_id = min(filled_count, client.row_count - 1)
    client.check_answer(filled_count - 1, query, filled_count - 1, last_id)


def start_system(
    arguments: argparse.Namespace, name: str, deployment: Deployment
) -> AbstractContextManager[RunningSystem]:
    if name == "postgres":
        return start_postgres(deployment, arguments.postgres_bin, arguments.base_port)
    return start_celldb(deployment, arguments.celldb, arguments.base_port + 10, has_zone_down=False)


def measure_system(arguments: argparse.Namespace, name: str, directory: Path) -> None:
    row_count = int(arguments.gigabytes * ROWS_PER_GIGABYTE)
    deployment = Deployment(directory, arguments.server_cpus, 1, LOADING_CACHE_MIB)
    with (
        start_system(arguments, name, replace(deployment, is_reused=True)) as system,
        psycopg.connect(system.urls[0], autocommit=True) as connection,
    ):
        client = Client(connection, row_count)
        client.load_rows()
        client.build_index()
        connection.execute(SALE_SCHEMA.format(first_id=row_count).encode())

    limit_mib = int(arguments.gigabytes * 1e9 / COLD_DIVISOR) >> 20
    with (
        start_system(arguments, name, replace(deployment, cold_limit_mib=limit_mib)) as system,
        psycopg.connect(system.urls[0], autocommit=True) as connection,
    ):
        steps, backfill = {}, Backfill(arguments, row_count)
        with send_payments(arguments, system.urls[0]) as payments:
            time.sleep(IDLE_SECONDS)
            for step_name, statements in list_steps(backfill).items():
                start_time = time.time()
                for statement in statements:
                    connection.execute(statement.encode())
                # A payment may still be delayed by the step's effects, such as a new schema.
                time.sleep(0.5)
                steps[step_name] = Interval(start_time, time.time())
        for step_name, step in steps.items():
            print(f"| {name} | {step_name} | {format_figures(step, payments)} |", flush=True)
        print(f"{name}: backfilled {backfill.filled_count} of {row_count} rows", file=sys.stderr)
        verify_database(Client(connection, row_count), len(payments), backfill.filled_count)


def format_figures(step: Interval, payments: list[Interval]) -> str:
    concurrent = [each for each in payments if each.start < step.end and each.end > step.start]
    latencies = sorted(1000 * (payment.end - payment.start) for payment in concurrent)
    figures = [step.end - step.start, latencies[len(latencies) * 99 // 100], latencies[-1]]
    counts = [sum(latency > 100 for latency in latencies), len(latencies)]
    return " | ".join([*(f"{figure:.1f}" for figure in figures), *map(str, counts)])


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--gigabytes", type=float, default=10, help="default: %(default)s")
    add("--rate", type=int, default=1000, help="payments per second; default: %(default)s")
    add("--batch-size", type=int, default=1000, help="rows per transaction; default: %(default)s")
    add("--backfill-seconds", type=float, default=math.inf, help="end the backfill after this time")
    add("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    arguments = parser.parse_args()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, map(int, arguments.client_cpus.split(",")))
    print("| System | Step | Duration, s | p99, ms | Longest, ms | Over 100 ms | Payments |")
    print("|---|---|---|---|---|---|---|")
    for name in arguments.systems * arguments.repeats:
        with tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory:
            measure_system(arguments, name, Path(directory).resolve())


if __name__ == "__main__":
    main()
