"""Clients that run random transactions through one gateway each, and record them."""

import contextlib
import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, Protocol

import psycopg
from batches import BATCH_STATEMENTS, CREATE_BATCHES, SCAN_KINDS, iterate_copy_rows, record_scan
from feature_schema import FEATURE_STATEMENTS
from history import (
    BULK_KEY,
    BULK_ROW_COUNT,
    CALL_KINDS,
    MIGRATION_KINDS,
    PROXY_NAME,
    Mode,
    ScannedRow,
    Step,
    StepKind,
    Transaction,
)
from psycopg.pq import TransactionStatus
from region import wait_until

# Even keys exist from the start. Odd keys are created by an INSERT or an upsert.
KEY_COUNT = 10_000
ACTIVE_KEY_COUNT = 6
TRANSACTIONS_PER_KEY = 12

UPSERT = """INSERT INTO lists (key, items) VALUES (%(key)s, %(item)s)
    ON CONFLICT (key) DO UPDATE SET items = lists.items || excluded.items"""
CREATE_BULK = "CREATE TABLE bulk (id int PRIMARY KEY, item text, padding text)"
FILL_BULK = f"""INSERT INTO bulk SELECT id, %(item)s, repeat('x', 80)
    FROM generate_series(1, {BULK_ROW_COUNT}) AS id"""
# `append_item` loses updates unless its read is serializable or locked.
CREATE_FUNCTIONS = """
    CREATE FUNCTION append_item(list_key int, item text, is_locking boolean) RETURNS text
    LANGUAGE plpgsql AS $$
    DECLARE old_items text;
    BEGIN
        IF is_locking THEN
            SELECT items INTO old_items FROM lists WHERE key = list_key FOR UPDATE;
        ELSE
            SELECT items INTO old_items FROM lists WHERE key = list_key;
        END IF;
        BEGIN
            UPDATE lists SET items = items || ' rolled-back' WHERE key = list_key;
            RAISE EXCEPTION 'roll back this block';
        EXCEPTION WHEN raise_exception THEN
            UPDATE lists SET items = old_items || item WHERE key = list_key;
        END;
        RETURN old_items;
    END $$"""
CREATE_TRIGGER = """
    CREATE TABLE audit (id bigserial PRIMARY KEY, key int, element text);
    CREATE FUNCTION audit_append() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        INSERT INTO audit (key, element)
        VALUES (NEW.key, substr(NEW.items, coalesce(length(OLD.items), 0) + 2));
        RETURN NEW;
    END $$;
    CREATE TRIGGER audit_append AFTER INSERT OR UPDATE ON lists
    FOR EACH ROW EXECUTE FUNCTION audit_append()"""
STATEMENTS: dict[StepKind, list[str]] = {
    "read": ["SELECT key, items FROM lists WHERE key BETWEEN %(key)s AND %(key)s + 2"],
    "lock": ["SELECT key, items FROM lists WHERE key = %(key)s FOR UPDATE"],
    "update": ["UPDATE lists SET items = items || %(item)s WHERE key = %(key)s"],
    "upsert": [UPSERT],
    "insert": ["INSERT INTO lists (key, items) VALUES (%(key)s, %(item)s)"],
    "rolled_back_upsert": ["SAVEPOINT s", UPSERT, "ROLLBACK TO SAVEPOINT s"],
    "nextval": ["SELECT nextval('counter')"],
    "call": ["SELECT %(key)s, append_item(%(key)s, %(item)s, false)"],
    "locked_call": ["SELECT %(key)s, append_item(%(key)s, %(item)s, true)"],
    "do_block": ["DO $$ BEGIN PERFORM append_item(%(key)s, %(item)s, true); END $$"],
    "spin": ["SELECT sum(n) FROM lists, generate_series(1, 100000) AS n WHERE key = 0"],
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
    **BATCH_STATEMENTS,
    **FEATURE_STATEMENTS,
}

# A reader reads the newest acknowledged write. It never blocks on a write of its own, so it keeps
# querying an owner that has been replaced. An overloader sends mostly CPU-bound queries.
ClientRole = Literal[
    "writer", "reader", "bulk", "overloader", "large_writer", "large_reader", "migrator"
]
LONGEST_PAUSE_SECONDS = {"writer": 0.1, "reader": 0.1, "bulk": 2, "overloader": 0, "migrator": 0.6}

Connection = psycopg.Connection[tuple[Any, ...]]
Cursor = psycopg.Cursor[tuple[Any, ...]]


@dataclass
class Database:
    name: str
    url: str
    has_trigger: bool
    # The cells that have had the database, and so must accept its clients. The last has it now.
    cells: list[str]
    # The destination of an unfinished move.
    next_cell: str | None = None
    has_batches: bool = False
    # Whether it has the tables of `feature_schema`.
    has_features: bool = False
    transactions: list[Transaction] = field(default_factory=list)
    transaction_ids: Iterator[int] = field(default_factory=itertools.count)
    # Readers and large clients have their own ids, because writers choose their keys by id.
    read_ids: Iterator[int] = field(default_factory=lambda: itertools.count(10**9))
    last_write_start_time: float = 0.0
    last_write_key: int = 0

    def create_schema(self) -> None:
        with connect(self.url) as connection:
            connection.execute(f"""
                CREATE TABLE lists (key int PRIMARY KEY, items text NOT NULL);
                INSERT INTO lists SELECT k, '' FROM generate_series(0, {KEY_COUNT}, 2) AS k;
                CREATE SEQUENCE counter; {CREATE_BULK}; {CREATE_FUNCTIONS}""")
            if self.has_trigger:
                connection.execute(CREATE_TRIGGER)

    def create_batches(self) -> None:
        self.has_batches = True
        with connect(self.url) as connection:
            connection.execute(CREATE_BATCHES)

    def read_audit_rows(self) -> list[tuple[int, str]] | None:
        return fetch_rows(self.url, "SELECT key, element FROM audit") if self.has_trigger else None


def connect(url: str) -> Connection:
    return psycopg.connect(url, connect_timeout=10, autocommit=True)


def fetch_rows(url: str, query: str) -> list[Any]:
    with connect(url) as connection:
        return connection.execute(query).fetchall()


def read_lists(url: str) -> dict[int, str]:
    return dict(fetch_rows(url, "SELECT key, items FROM lists"))


def get_parameters(step: Step) -> dict[str, int | str]:
    item = f" {step.element}"
    return {"key": step.key, "item": item, "row_count": step.row_count, "width": step.width}


def record_result(step: Step, cursor: Cursor) -> None:
    if step.kind == "nextval":
        step.sequence_value = cursor.fetchall()[0][0]
    elif step.kind in ("read", "lock", *CALL_KINDS):
        keys = range(step.key, step.key + (3 if step.kind == "read" else 1))
        step.lists = dict.fromkeys(keys, "") | dict(cursor.fetchall())
    elif step.kind in SCAN_KINDS:
        record_scan(step, cursor.fetchall())
    elif step.kind in ("scan_range", "fetch", "fetch_all"):
        step.rows, step.is_complete = [ScannedRow(*row) for row in cursor.fetchall()], True
        if step.kind == "scan_range":
            step.lists = {row.key: row.items for row in step.rows}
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
                bulk_rows = (f"{i + 1}\t{step.element}\n" for i in range(BULK_ROW_COUNT))
                copy.write("".join(bulk_rows if step.kind == "copy" else iterate_copy_rows(step)))
        elif statement.startswith("DO") or step.kind in MIGRATION_KINDS:
            text = psycopg.ClientCursor(connection).mogrify(statement, get_parameters(step))
            cursor.execute(text, prepare=False)
        else:
            cursor.execute(statement, get_parameters(step), prepare=prepare)
    return cursor


def scan_batches(url: str, transaction_id: int) -> list[Step]:
    """Scans the table and its index in a database that has no writers."""
    steps = [Step(kind, 0, f"{transaction_id}.{kind}") for kind in SCAN_KINDS]
    with connect(url) as connection:
        for step in steps:
            record_result(step, run_step(connection, step))
    return steps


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
                time.sleep(step.delay_seconds)
                record_result(step, run_step(connection, step))
                transaction.finished_step_count += 1
            is_commit_sent = transaction.ending == "commit"
            if transaction.ending == "disconnect":
                connection.close()
            else:
                connection.execute(transaction.ending.upper())
        transaction.outcome = "committed" if is_commit_sent else "aborted"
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
    role: ClientRole = "writer"
    # The cell that `address` leads to. None for a router's shared port.
    cell: str | None = None
    last_commit_start_time: float = 0.0

    def is_reachable(self) -> bool:
        return self.cell is None or self.cell in self.database.cells

    def is_proxied(self) -> bool:
        return self.gateway == PROXY_NAME

    def get_login_parameters(self) -> dict[str, Any]:
        """Returns the parameters that replace those of the database's URL."""
        host, port = self.address.split(":")
        return {"host": host, "port": port} | ({"sslmode": "disable"} if self.is_proxied() else {})

    def connect(self) -> Connection:
        return psycopg.connect(self.database.url, autocommit=True, **self.get_login_parameters())

    def get_longest_pause_seconds(self) -> float:
        return LONGEST_PAUSE_SECONDS[self.role]

    def generate_read(self) -> Transaction:
        read_id = next(self.database.read_ids)
        steps = [Step("read", self.database.last_write_key, f"{read_id}.0")]
        return Transaction(read_id, self.database.name, self.gateway, "autocommit", False, steps)

    def generate_transaction(self) -> Transaction:
        transaction_id = next(self.database.transaction_ids)
        choose = self.generator.choice
        mode: Mode = choose(["autocommit", "query", "pipeline", "interactive", "interactive"])
        kinds: list[StepKind] = ["read", "read", "update", "update", "upsert", "nextval"]
        kinds.append("locked_call" if self.is_read_committed else choose(CALL_KINDS))
        if self.role == "bulk":
            bulk_kind: StepKind = choose(["read_bulk", "read_bulk", "copy", "insert_select", "ddl"])
            mode, kinds = "autocommit" if bulk_kind == "read_bulk" else "interactive", [bulk_kind]
        elif self.role == "overloader" and self.generator.random() < 0.9:
            mode, kinds = "autocommit", ["spin"]
        elif mode == "autocommit":
            # `DO` takes the database lock, which can deadlock in a transaction that holds rows.
            kinds = [choose([*kinds, "insert", "do_block"])]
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
            if step.kind in ("update", "lock", "do_block", *CALL_KINDS) and step.key % 2 == 1:
                step.kind = "upsert"
        return Transaction(
            transaction_id, self.database.name, self.gateway, mode, self.is_read_committed, steps
        )

    def choose_key(self, kind: StepKind, transaction_id: int) -> int:
        if self.role == "bulk":
            return BULK_KEY
        offset = self.generator.randrange(ACTIVE_KEY_COUNT)
        key = (transaction_id // TRANSACTIONS_PER_KEY + offset) % KEY_COUNT
        return key | 1 if kind == "insert" else key

    def find_cell_index(self) -> int:
        """Returns the index in `database.cells` at which the path of a new connection starts."""
        return max((i for i, cell in enumerate(self.database.cells) if cell == self.cell), default=0)

    def list_relay_cells(self, cell_index: int) -> list[str]:
        """Returns the cells in which a gateway that the client has not chosen may be on its path."""
        if self.is_proxied():
            return []
        # A move ends by extending `cells` and then clearing `next_cell`, so this order misses none.
        next_cell, cells = self.database.next_cell, self.database.cells
        path = cells[cell_index if "router" in self.gateway else cell_index + 1 :]
        return sorted({*path, *([next_cell] if next_cell else [])})

    def run_operation(self, connection: Connection) -> list[Transaction]:
        transaction = self.generate_read() if self.role == "reader" else self.generate_transaction()
        run_transaction(connection, transaction)
        return [transaction]

    def record_transaction(self, transaction: Transaction, cell_index: int) -> None:
        transaction.relay_cells = self.list_relay_cells(cell_index)
        self.database.transactions.append(transaction)
        if transaction.outcome == "committed":
            self.last_commit_start_time = transaction.start_time
        if transaction.outcome == "committed" and transaction.get_appends():
            self.database.last_write_start_time = transaction.start_time
            self.database.last_write_key = transaction.get_appends()[0].key

    def run_session(
        self, connection: Connection, cell_index: int, stop_event: threading.Event
    ) -> None:
        if self.is_read_committed:
            connection.execute("SET default_transaction_isolation = 'read committed'")
        while not stop_event.wait(self.generator.uniform(0, self.get_longest_pause_seconds())):
            for transaction in self.run_operation(connection):
                self.record_transaction(transaction, cell_index)
            if connection.info.transaction_status != TransactionStatus.IDLE:
                connection.execute("ROLLBACK")

    def run(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.2):
            cell_index = self.find_cell_index()
            try:
                with self.connect() as connection:
                    self.run_session(connection, cell_index, stop_event)
            except psycopg.OperationalError:
                continue


class Runnable(Protocol):
    def run(self, stop_event: threading.Event) -> None: ...


@contextlib.contextmanager
def run_clients(clients: Sequence[Runnable]) -> Iterator[None]:
    """Runs each client on a thread, and waits for their last responses at the end."""
    stop_event = threading.Event()
    threads = [threading.Thread(target=c.run, args=[stop_event], daemon=True) for c in clients]
    for thread in threads:
        thread.start()
    try:
        yield
        if not all(thread.is_alive() for thread in threads):
            raise ChildProcessError("a client ended with an exception")
    finally:
        stop_event.set()
        wait_until(lambda: not any(t.is_alive() for t in threads), 40, "the last responses")
