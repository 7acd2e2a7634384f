"""The clients that write the database of `feature_schema`: its role's, and its migrations."""

import itertools
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import psycopg
from clients import TRANSACTIONS_PER_KEY, Client, Connection, run_transaction
from feature_schema import FEATURE_KEY_COUNT, WRITER_PASSWORD, WRITER_ROLE
from history import (
    APPEND_KINDS,
    INTERRUPTED_CALL_SQLSTATE,
    MIGRATION_KINDS,
    SCHEMA_KEY,
    Ending,
    Mode,
    Step,
    StepKind,
    Transaction,
)

ACTIVE_KEY_COUNT = 8
PROCEDURE_COMMIT_COUNT = 3
BLOCK_MODES: list[Mode] = ["query", "pipeline", "interactive", "interactive"]


def collect_cursor_rows(transaction: Transaction) -> None:
    """Gives the fetched rows to the DECLARE, since they must be those of its snapshot."""
    fetches = [step for step in transaction.steps if step.kind in ("fetch", "fetch_all")]
    for step in transaction.steps:
        if step.kind in ("declare", "declare_held"):
            step.rows = [row for fetch in fetches for row in fetch.rows]
            step.is_complete = fetches[-1].is_complete and fetches[-1].kind == "fetch_all"
            step.lists = {row.key: row.items for row in step.rows}
    transaction.steps = [step for step in transaction.steps if step not in fetches]


@dataclass
class RoleClient(Client):
    """Logs in as WRITER_ROLE, and so is subject to the policies."""

    def get_login_parameters(self) -> dict[str, Any]:
        return super().get_login_parameters() | {"user": WRITER_ROLE, "password": WRITER_PASSWORD}

    def create_transaction(self, mode: Mode, kinds: list[StepKind]) -> Transaction:
        transaction_id = next(self.database.transaction_ids)
        first_index = transaction_id // TRANSACTIONS_PER_KEY
        indexes = [first_index + self.generator.randrange(ACTIVE_KEY_COUNT) for _ in kinds]
        steps = [
            Step(kind, 2 * index % FEATURE_KEY_COUNT, f"{transaction_id}.{position}")
            for position, (kind, index) in enumerate(zip(kinds, indexes, strict=True))
        ]
        # Rows are locked in key order, so that only migrations cause deadlocks.
        locking_steps = [step for step in steps if step.kind in (*APPEND_KINDS, "lock")]
        for step, key in zip(locking_steps, sorted(s.key for s in locking_steps), strict=True):
            step.key = key
        for step in steps:
            step.delay_seconds = self.generator.choice([0, 0, 0.02])
        return Transaction(
            transaction_id, self.database.name, self.gateway, mode, self.is_read_committed, steps
        )

    def choose_kinds(self, count: int) -> list[StepKind]:
        kinds: list[StepKind] = ["scan_range", "scan_range", "move_row", "move_row", "update"]
        kinds += ["lock", "nextval", "locked_call" if self.is_read_committed else "call"]
        return self.generator.choices(kinds, k=count)

    def run_statements(self, connection: Connection) -> list[Transaction]:
        mode = self.generator.choice(["autocommit", *BLOCK_MODES])
        count = 1 if mode == "autocommit" else self.generator.randint(2, 4)
        transaction = self.create_transaction(mode, self.choose_kinds(count))
        run_transaction(connection, transaction)
        return [transaction]

    def run_cursor(self, connection: Connection) -> list[Transaction]:
        """Other statements run before the DECLARE, and between it and each FETCH."""
        kinds: list[StepKind] = []
        cursor_kinds: list[StepKind] = ["declare", "fetch", "fetch_all"]
        for kind in cursor_kinds:
            kinds += [*self.choose_kinds(self.generator.randint(0, 1)), kind]
        transaction = self.create_transaction(self.generator.choice(BLOCK_MODES), kinds)
        run_transaction(connection, transaction)
        collect_cursor_rows(transaction)
        return [transaction]

    def run_held_cursor(self, connection: Connection) -> list[Transaction]:
        """Fetches the last rows after the commit. That FETCH is a transaction of its own."""
        transaction = self.create_transaction(
            self.generator.choice(BLOCK_MODES), ["declare_held", *self.choose_kinds(1), "fetch"]
        )
        run_transaction(connection, transaction)
        transactions = [transaction]
        if transaction.outcome == "committed":
            time.sleep(self.generator.uniform(0, 0.1))
            fetch = self.create_transaction("autocommit", ["fetch_all"])
            run_transaction(connection, fetch)
            transaction.steps.append(fetch.steps[0])
            transactions.append(fetch)
        collect_cursor_rows(transaction)
        return transactions

    def run_procedure(self, connection: Connection) -> list[Transaction]:
        """Records one transaction for each COMMIT of the procedure."""
        parts = [
            self.create_transaction("autocommit", ["procedure_append"])
            for _ in range(PROCEDURE_COMMIT_COUNT)
        ]
        keys, items = [p.steps[0].key for p in parts], [f" {p.steps[0].element}" for p in parts]
        start_time, error = time.monotonic(), None
        try:
            connection.execute(
                "CALL append_items(%s::int[], %s::text[], %s)", [keys, items, self.is_read_committed]
            )
        except psycopg.Error as call_error:
            error = call_error
        for part in parts:
            part.start_time, part.end_time, part.call_id = start_time, time.monotonic(), parts[0].id
            if error is None:
                part.outcome = "committed"
            else:
                part.sqlstate, part.error = error.sqlstate, str(error)
                is_unknown = error.sqlstate in (None, "08007", INTERRUPTED_CALL_SQLSTATE)
                part.outcome = "unknown" if is_unknown else "aborted"
        return parts

    def run_operation(self, connection: Connection) -> list[Transaction]:
        operations = [self.run_statements, self.run_cursor, self.run_held_cursor, self.run_procedure]
        [operation] = self.generator.choices(operations, weights=[6, 2, 1, 1])
        if operation != self.run_statements:
            connection.execute("CLOSE ALL", prepare=False)
        return operation(connection)


@dataclass
class MigrationClient(Client):
    """Logs in as the owner, and runs each kind of migration in turn."""

    kinds: Iterator[StepKind] = field(init=False)

    def __post_init__(self) -> None:
        self.kinds = itertools.cycle(self.generator.sample(MIGRATION_KINDS, len(MIGRATION_KINDS)))

    def generate_transaction(self) -> Transaction:
        transaction_id, mode = next(self.database.read_ids), self.generator.choice(BLOCK_MODES)
        steps = [Step(next(self.kinds), SCHEMA_KEY, f"{transaction_id}.0")]
        transaction = Transaction(
            transaction_id, self.database.name, self.gateway, mode, self.is_read_committed, steps
        )
        endings: list[Ending] = ["commit", "commit", "commit", "rollback"]
        if mode == "interactive":
            transaction.ending = self.generator.choice(endings)
        return transaction
