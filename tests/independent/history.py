"""The record of what clients sent and received, and of the faults."""

from dataclasses import dataclass, field
from typing import Literal

BULK_KEY = -1
BULK_ROW_COUNT = 25_000

StepKind = Literal[
    "read", "lock", "update", "upsert", "insert", "rolled_back_upsert", "nextval",
    "read_bulk", "copy", "insert_select", "ddl",
]  # fmt: skip
Mode = Literal["autocommit", "query", "pipeline", "interactive"]
Outcome = Literal["committed", "aborted", "unknown"]

APPEND_KINDS = ("update", "upsert", "insert", "copy", "insert_select", "ddl")


@dataclass(slots=True)
class Step:
    """One operation on the table `lists`, which maps keys to lists of unique elements.

    The kinds `copy`, `insert_select` and `ddl` append `element` to the list of BULK_KEY, and replace
    the table `bulk` with BULK_ROW_COUNT rows of that element.
    """

    kind: StepKind
    key: int
    element: str
    lists: dict[int, str] = field(default_factory=dict)
    sequence_value: int | None = None
    bulk_row_counts: dict[str, int] | None = None


@dataclass(slots=True)
class Transaction:
    """One attempt, which is never retried. Times are `time.monotonic()` values."""

    id: int
    database: str
    gateway: str
    mode: Mode
    is_read_committed: bool
    steps: list[Step]
    start_time: float = 0.0
    end_time: float = 0.0
    outcome: Outcome = "unknown"
    sqlstate: str | None = None
    error: str | None = None

    def get_appends(self) -> list[Step]:
        return [step for step in self.steps if step.kind in APPEND_KINDS]


@dataclass
class Interval:
    """A period in which a gateway is killed, or in which the cell must or must not answer."""

    kind: Literal["gateway_killed", "available", "stopped"]
    name: str
    start_time: float
    end_time: float = float("inf")

    def overlaps(self, transaction: Transaction) -> bool:
        return transaction.start_time <= self.end_time and self.start_time <= transaction.end_time

    def contains(self, transaction: Transaction) -> bool:
        return self.start_time <= transaction.start_time and transaction.end_time <= self.end_time


@dataclass
class History:
    """The transactions of one database, and its lists after the last fault."""

    transactions: list[Transaction]
    intervals: list[Interval]
    final_lists: dict[int, str]
