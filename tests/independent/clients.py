"""Clients that run random transactions through one gateway each, and record them."""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import psycopg
from history import BULK_KEY, BULK_ROW_COUNT, Mode, Step, StepKind, Transaction
from psycopg.pq import TransactionStatus

# Even keys exist from the start. Odd keys are created by an INSERT or an upsert.
KEY_COUNT = 10_000
ACTIVE_KEY_COUNT = 6
TRANSACTIONS_PER_KEY = 12

UPSERT = """INSERT INTO lists (key, items) VALUES (%(key)s, %(item)s)
    ON CONFLICT (key) DO UPDATE SET items = lists.items || excluded.items"""
CREATE_BULK = "CREATE TABLE bulk (id int PRIMARY KEY, item text, padding text)"
FILL_BULK = f"""INSERT INTO bulk SELECT id, %(item)s, repeat('x', 80)
    FROM generate_series(1, {BULK_ROW_COUNT}) AS id"""
STATEMENTS: dict[StepKind, list[str]] = {
    "read": ["SELECT key, items FROM lists WHERE key BETWEEN %(key)s AND %(key)s + 2"],
    "lock": ["SELECT key, items FROM lists WHERE key = %(key)s FOR UPDATE"],
    "update": ["UPDATE lists SET items = items || %(item)s WHERE key = %(key)s"],
    "upsert": [UPSERT],
    "insert": ["INSERT INTO lists (key, items) VALUES (%(key)s, %(item)s)"],
    "rolled_back_upsert": ["SAVEPOINT s", UPSERT, "ROLLBACK TO SAVEPOINT s"],
    "nextval": ["SELECT nextval('counter')"],
    "read_bulk": [
        "SELECT key, items FROM lists WHERE key = %(key)s UNION ALL SELECT id, item FROM bulk"
    ],
    "copy": [UPSERT, "DELETE FROM bulk", "COPY bulk (id, item) FROM STDIN"],
    "insert_select": [UPSERT, "TRUNCATE bulk", FILL_BULK],
    "ddl": [
        "DROP TABLE bulk",
        CREATE_BULK,
        "ALTER TABLE lists ADD COLUMN extra int DEFAULT 1",
        FILL_BULK,
        "CREATE INDEX ON bulk (item)",
        "ALTER TABLE lists DROP COLUMN extra",
        UPSERT,
    ],
}

Connection = psycopg.Connection[tuple[Any, ...]]
Cursor = psycopg.Cursor[tuple[Any, ...]]


@dataclass
class Database:
    name: str
    url: str
    transactions: list[Transaction] = field(default_factory=list)
    transaction_ids: Iterator[int] = field(default_factory=itertools.count)
    last_write_start_time: float = 0.0

    def create_schema(self) -> None:
        with psycopg.connect(self.url, connect_timeout=10) as connection:
            connection.execute(f"""
                CREATE TABLE lists (key int PRIMARY KEY, items text NOT NULL);
                INSERT INTO lists SELECT k, '' FROM generate_series(0, {KEY_COUNT}, 2) AS k;
                CREATE SEQUENCE counter; {CREATE_BULK}""")

    def read_lists(self) -> dict[int, str]:
        with psycopg.connect(self.url, connect_timeout=10, autocommit=True) as connection:
            return dict(connection.execute("SELECT key, items FROM lists").fetchall())


def get_parameters(step: Step) -> dict[str, int | str]:
    return {"key": step.key, "item": f" {step.element}"}


def record_result(step: Step, cursor: Cursor) -> None:
    if step.kind == "nextval":
        step.sequence_value = cursor.fetchall()[0][0]
    elif step.kind in ("read", "lock"):
        keys = range(step.key, step.key + (3 if step.kind == "read" else 1))
        step.lists = dict.fromkeys(keys, "") | dict(cursor.fetchall())
    elif step.kind == "read_bulk":
        rows = cursor.fetchall()
        step.lists = {BULK_KEY: "".join(item for key, item in rows if key == BULK_KEY)}
        step.bulk_row_counts = dict(Counter(item.strip() for key, item in rows if key != BULK_KEY))


def run_step(connection: Connection, step: Step, prepare: bool | None = None) -> Cursor:
    """Returns the cursor of the step's last statement."""
    for statement in STATEMENTS[step.kind]:
        cursor = connection.cursor()
        if statement.startswith("COPY"):
            with cursor.copy(statement) as copy:
                copy.write("".join(f"{i + 1}\t{step.element}\n" for i in range(BULK_ROW_COUNT)))
        else:
            cursor.execute(statement, get_parameters(step), prepare=prepare)
    return cursor


def run_query(connection: Connection, steps: list[Step]) -> None:
    """Sends the whole transaction in one Query message."""
    cursor = psycopg.ClientCursor(connection)
    statements = [
        cursor.mogrify(statement, get_parameters(step))
        for step in steps
        for statement in STATEMENTS[step.kind]
    ]
    cursor.execute("; ".join(["BEGIN", *statements, "COMMIT"]))
    for step in steps:
        for _ in STATEMENTS[step.kind]:
            cursor.nextset()
        record_result(step, cursor)


def run_pipeline(connection: Connection, steps: list[Step]) -> None:
    # psycopg would cache a prepared statement whose Parse an earlier error has skipped.
    with connection.pipeline():
        connection.execute("BEGIN", prepare=False)
        cursors = [run_step(connection, step, prepare=False) for step in steps]
        connection.execute("COMMIT", prepare=False)
    for step, cursor in zip(steps, cursors, strict=True):
        record_result(step, cursor)


def run_transaction(connection: Connection, transaction: Transaction) -> None:
    """Runs `transaction` once, and stores its results and its outcome in it."""
    is_commit_sent = transaction.mode != "interactive"
    transaction.start_time = time.monotonic()
    try:
        if transaction.mode == "query":
            run_query(connection, transaction.steps)
        elif transaction.mode == "pipeline":
            run_pipeline(connection, transaction.steps)
        elif transaction.mode == "autocommit":
            record_result(transaction.steps[0], run_step(connection, transaction.steps[0]))
        else:
            connection.execute("BEGIN")
            for step in transaction.steps:
                record_result(step, run_step(connection, step))
            is_commit_sent = True
            connection.execute("COMMIT")
        transaction.outcome = "committed"
    except psycopg.Error as error:
        transaction.sqlstate, transaction.error = error.sqlstate, str(error)
        is_unknown = is_commit_sent and error.sqlstate in (None, "08007")
        transaction.outcome = "unknown" if is_unknown else "aborted"
    transaction.end_time = time.monotonic()


@dataclass
class Client:
    """Has no response timeout, so a request to a frozen gateway ends after the gateway resumes."""

    database: Database
    gateway: str
    address: str
    generator: random.Random
    is_read_committed: bool = False
    is_bulk: bool = False

    def generate_transaction(self) -> Transaction:
        transaction_id = next(self.database.transaction_ids)
        choose = self.generator.choice
        mode: Mode = choose(["autocommit", "query", "pipeline", "interactive", "interactive"])
        kinds: list[StepKind] = ["read", "read", "update", "update", "upsert", "nextval"]
        if self.is_bulk:
            bulk_kind: StepKind = choose(["read_bulk", "read_bulk", "copy", "insert_select", "ddl"])
            mode, kinds = "autocommit" if bulk_kind == "read_bulk" else "interactive", [bulk_kind]
        elif mode == "autocommit":
            kinds = [choose([*kinds, "insert"])]
        else:
            kinds += ["lock", "rolled_back_upsert"]
            kinds = self.generator.choices(kinds, k=self.generator.randint(2, 4))
        steps = [
            Step(kind, self.choose_key(kind, transaction_id), f"{transaction_id}.{index}")
            for index, kind in enumerate(kinds)
        ]
        # Rows are locked in key order, which rules out deadlocks.
        keys = iter(sorted(step.key for step in steps if step.kind != "read"))
        for step in steps:
            step.key = step.key if step.kind == "read" else next(keys)
            if step.kind in ("update", "lock") and step.key % 2 == 1:
                step.kind = "upsert"
        return Transaction(
            transaction_id, self.database.name, self.gateway, mode, self.is_read_committed, steps
        )

    def choose_key(self, kind: StepKind, transaction_id: int) -> int:
        if self.is_bulk:
            return BULK_KEY
        offset = self.generator.randrange(ACTIVE_KEY_COUNT)
        key = (transaction_id // TRANSACTIONS_PER_KEY + offset) % KEY_COUNT
        return key | 1 if kind == "insert" else key

    def run_session(self, connection: Connection, stop_event: threading.Event) -> None:
        if self.is_read_committed:
            connection.execute("SET default_transaction_isolation = 'read committed'")
        while not stop_event.wait(self.generator.uniform(0, 2 if self.is_bulk else 0.1)):
            transaction = self.generate_transaction()
            run_transaction(connection, transaction)
            self.database.transactions.append(transaction)
            if transaction.outcome == "committed" and transaction.get_appends():
                self.database.last_write_start_time = transaction.start_time
            if connection.info.transaction_status != TransactionStatus.IDLE:
                connection.execute("ROLLBACK")

    def run(self, stop_event: threading.Event) -> None:
        host, port = self.address.split(":")
        while not stop_event.wait(0.2):
            try:
                with psycopg.connect(
                    self.database.url, host=host, port=port, autocommit=True
                ) as connection:
                    self.run_session(connection, stop_event)
            except psycopg.OperationalError:
                continue
