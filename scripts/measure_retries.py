#!/usr/bin/env python3
"""Measures interactive transactions that obtain an id or a time, and then need a busy row.

Each client is a closed-loop process at the default isolation level, and retries at once after 40001.
A transaction's duration includes its retries, and one that is unfinished at the end counts with its
age. Any other error ends the run, and the balances must agree with the payments after each form.
"""

import argparse
import multiprocessing
import os
import random
import signal
import sys
import tempfile
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path

from comparison.celldb import start_celldb
from comparison.options import RELEASE_EXECUTABLE, resolve_path
from comparison.system import Deployment
from psycopg import pq

CACHE_MIB = 256
ACCOUNT_COUNT = 1000
SCHEMA = f"""
DROP TABLE IF EXISTS payments, accounts;
CREATE TABLE accounts (
    id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0, updated_at timestamptz);
CREATE TABLE payments (
    id bigserial PRIMARY KEY, key text UNIQUE, payee int REFERENCES accounts, payer int, amount int);
INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT})"""
AUDIT = (
    "SELECT count(*), coalesce(sum(amount), 0), (SELECT sum(balance) FROM accounts) FROM payments"
)

INSERT = "INSERT INTO payments (key, payee, amount) VALUES ({key}, {a}, {amount}) RETURNING id"
INSERT_WITHOUT_ACCOUNT = "INSERT INTO payments (key, amount) VALUES ({key}, {amount}) RETURNING id"
INSERT_TRANSFER = "INSERT INTO payments (key, payee, payer, amount) VALUES ({key}, {a}, {b}, {amount}) RETURNING id"
INCREMENT = "UPDATE accounts SET balance = balance + {amount} WHERE id = {a}"
CREDIT = INCREMENT + " RETURNING balance"
READ = "SELECT balance FROM accounts WHERE id = {a}"
LOCK = READ + " FOR NO KEY UPDATE"
TOUCH_A = "UPDATE accounts SET balance = balance + {amount}, updated_at = now() WHERE id = {a}"
TOUCH_B = "UPDATE accounts SET updated_at = now() WHERE id = {b}"
UPSERT = (
    "INSERT INTO accounts VALUES ({a}, {amount}) ON CONFLICT (id) "
    "DO UPDATE SET balance = accounts.balance + excluded.balance RETURNING balance"
)


@dataclass(frozen=True)
class Form:
    statements: tuple[str, ...] = (INSERT, CREDIT)
    account_count: int = 1
    zipf_exponent: float = 1.0
    think_seconds: float = 0
    is_prepared: bool = True
    reconnects: bool = False
    """Whether each retry uses another connection."""
    changed_values: tuple[str, ...] = ()
    """The values that each retry draws again."""
    may_deadlock: bool = False
    other_statements: tuple[str, ...] = ()
    """What every fourth client runs instead."""


FORMS = {
    "one_row": Form(),
    "simple_protocol": Form(is_prepared=False),
    "separate_read": Form((INSERT, INCREMENT, READ)),
    "read_first": Form((READ, INSERT, INCREMENT)),
    "for_update": Form((INSERT, READ + " FOR UPDATE", INCREMENT), may_deadlock=True),
    "upsert": Form((INSERT, UPSERT)),
    "new_connections": Form(is_prepared=False, reconnects=True, changed_values=("key",)),
    "think_time": Form(think_seconds=0.002),
    "beside_increments": Form(other_statements=(INSERT, INCREMENT)),
    "beside_locks": Form(other_statements=(LOCK, INSERT, CREDIT)),
    "zipf": Form(account_count=ACCOUNT_COUNT),
    "zipf_think_time": Form(account_count=ACCOUNT_COUNT, think_seconds=0.002),
    "zipf_other_retry": Form(account_count=ACCOUNT_COUNT, changed_values=("key", "amount", "a")),
    "zipf_two_rows": Form((INSERT_TRANSFER, TOUCH_A, TOUCH_B), ACCOUNT_COUNT),
    "zipf_two_times": Form((TOUCH_A, TOUCH_B, INSERT_TRANSFER), ACCOUNT_COUNT),
    "zipf_hidden_row": Form((INSERT_WITHOUT_ACCOUNT, CREDIT), ACCOUNT_COUNT),
    "zipf_hidden_row_new_key": Form(
        (INSERT_WITHOUT_ACCOUNT, CREDIT), ACCOUNT_COUNT, changed_values=("key",)
    ),
    "zipf_hidden_retry": Form(
        (INSERT_WITHOUT_ACCOUNT, CREDIT),
        ACCOUNT_COUNT,
        is_prepared=False,
        reconnects=True,
        changed_values=("key",),
    ),
    "increments": Form((INSERT, INCREMENT)),
}


@dataclass
class Outcome:
    attempt_count: int = 0
    amount_sum: int = 0
    durations: list[float] = field(default_factory=list)
    """In seconds, of each committed transaction."""
    unfinished_age: float = 0
    balances: list[tuple[int, int]] = field(default_factory=list)
    """Each account and balance that `RETURNING balance` has shown to a committed transaction."""


class ConflictError(Exception):
    pass


class Connection:
    def __init__(self, url: str) -> None:
        self.connection = pq.PGconn.connect(url.encode())
        self.prepared_names: dict[str, bytes] = {}

    def execute(self, text: str) -> list[int]:
        return self.read_row(self.connection.exec_(text.encode()))

    def execute_prepared(self, template: str, values: dict[str, str]) -> list[int]:
        names = [name for name in values if f"{{{name}}}" in template]
        if template not in self.prepared_names:
            name = self.prepared_names[template] = b"s%d" % len(self.prepared_names)
            text = template.format(**{name: f"${index}" for index, name in enumerate(names, 1)})
            self.read_row(self.connection.prepare(name, text.encode()))
        parameters = [values[name].strip("'").encode() for name in names]
        return self.read_row(
            self.connection.exec_prepared(self.prepared_names[template], parameters)
        )

    @staticmethod
    def read_row(result: pq.abc.PGresult) -> list[int]:
        if result.status == pq.ExecStatus.FATAL_ERROR:
            if result.error_field(pq.DiagnosticField.SQLSTATE) in [b"40001", b"40P01"]:
                raise ConflictError(result.error_field(pq.DiagnosticField.SQLSTATE))
            raise RuntimeError(result.error_message.decode())
        column_count = result.nfields if result.ntuples else 0
        return [int(result.get_value(0, column) or 0) for column in range(column_count)]


def run_client(url: str, form: Form, index: int, start_time: float, end_time: float) -> Outcome:
    accounts = list(range(1, form.account_count + 1))
    random.Random(0).shuffle(accounts)
    weights = list(accumulate(rank**-form.zipf_exponent for rank in range(1, len(accounts) + 1)))
    statements = (
        form.other_statements if form.other_statements and index % 4 == 0 else form.statements
    )

    def draw_values() -> dict[str, str]:
        a, b = random.choices(accounts, cum_weights=weights, k=2)
        if TOUCH_B in statements:
            a, b = sorted([a, b])
        amount = random.randint(1, 5000)
        return {"key": f"'{uuid.uuid4()}'", "a": str(a), "b": str(b), "amount": str(amount)}

    def run_attempt(values: dict[str, str]) -> None:
        balances = []
        connection.execute("BEGIN")
        for statement in statements:
            if form.is_prepared:
                row = connection.execute_prepared(statement, values)
            else:
                row = connection.execute(statement.format(**values))
            if statement.endswith("RETURNING balance"):
                balances.append((int(values["a"]), row[0]))
            if form.think_seconds:
                time.sleep(form.think_seconds)
        connection.execute("COMMIT")
        outcome.balances += balances
        outcome.amount_sum += int(values["amount"])

    outcome, connection = Outcome(), Connection(url)
    time.sleep(max(0, start_time - time.monotonic()))
    while (begin_time := time.monotonic()) < end_time:
        values = draw_values()
        while True:
            outcome.attempt_count += 1
            try:
                run_attempt(values)
                outcome.durations.append(time.monotonic() - begin_time)
                break
            except ConflictError as error:
                if error.args == (b"40P01",) and not form.may_deadlock:
                    raise
                connection.execute("ROLLBACK")
            if time.monotonic() >= end_time:
                outcome.unfinished_age = time.monotonic() - begin_time
                break
            if form.changed_values:
                new_values = draw_values()
                values |= {name: new_values[name] for name in form.changed_values}
            if form.reconnects:
                connection = Connection(url)
    return outcome


def measure_form(url: str, form: Form, client_count: int, duration: float) -> tuple[float, ...]:
    """Returns the commits per second, the attempts per commit and the longest duration in ms."""
    Connection(url).execute(SCHEMA)
    with multiprocessing.get_context("fork").Pool(
        client_count, signal.signal, (signal.SIGTERM, signal.SIG_DFL)
    ) as pool:
        start_time = time.monotonic() + 0.5
        clients = [
            (url, form, index, start_time, start_time + duration) for index in range(client_count)
        ]
        outcomes = pool.starmap(run_client, clients, chunksize=1)
        elapsed = time.monotonic() - start_time
    durations = [duration for outcome in outcomes for duration in outcome.durations]
    amount_sum = sum(outcome.amount_sum for outcome in outcomes)
    expected, totals = [len(durations), amount_sum, amount_sum], Connection(url).execute(AUDIT)
    if totals != expected:
        sys.exit(f"expected the totals {expected}, found {totals}")
    balances = [balance for outcome in outcomes for balance in outcome.balances]
    if len(set(balances)) != len(balances):
        sys.exit("two committed credits have returned the same balance")
    attempt_count = sum(outcome.attempt_count for outcome in outcomes)
    longest = max(durations + [outcome.unfinished_age for outcome in outcomes])
    return len(durations) / elapsed, attempt_count / len(durations), longest * 1000


def run_forms(
    arguments: argparse.Namespace, executable: Path
) -> Iterator[tuple[str, tuple[float, ...]]]:
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory:
        deployment = Deployment(Path(directory).resolve(), cpus, 1, CACHE_MIB)
        with start_celldb(
            deployment, executable, arguments.base_port, has_zone_down=False
        ) as system:
            for name in arguments.forms:
                yield (
                    name,
                    measure_form(
                        system.urls[0], FORMS[name], arguments.clients, arguments.duration
                    ),
                )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("executables", type=resolve_path, nargs="*", default=[RELEASE_EXECUTABLE])
    add("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    add("--clients", type=int, default=96, help="default: %(default)s")
    add("--duration", type=float, default=3, help="seconds per run; default: %(default)s")
    add("--repeats", type=int, default=3, help="default: %(default)s")
    add("--base-port", type=int, default=7800, help="default: %(default)s")
    add("--data-dir", type=Path, help="default: the temporary directory")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = defaultdict(list)
    for executable in arguments.executables * arguments.repeats:
        for name, measurement in run_forms(arguments, executable):
            results[name, executable.name].append(measurement)
    print("| Form | Binary | Commits/s | Attempts per commit | Longest, ms |")
    print("|---|---|---|---|---|")
    for (name, binary), runs in sorted(
        results.items(), key=lambda item: arguments.forms.index(item[0][0])
    ):
        columns = [
            ", ".join(f"{value:.{precision}f}" for value in values)
            for values, precision in zip(zip(*runs, strict=True), [0, 2, 0], strict=True)
        ]
        print(f"| {name} | {binary} | {' | '.join(columns)} |")


if __name__ == "__main__":
    main()
