"""The record of what clients sent and received, and of the faults."""

from dataclasses import dataclass, field
from typing import Literal, NamedTuple

BULK_KEY = -1
BULK_ROW_COUNT = 25_000
LARGE_KEY = -2
SCHEMA_KEY = -4
# The `gateway` of a client of `celldb proxy`. No fault has this name, so none excuses an error.
PROXY_NAME = "proxy"
# A procedure has committed some or all of its transactions.
INTERRUPTED_CALL_SQLSTATE = "2D000"
# A client notices a closed connection only at its next request.
NOTICE_SECONDS = 3

StepKind = Literal[
    "read", "lock", "update", "upsert", "insert", "rolled_back_upsert", "nextval",
    "read_bulk", "copy", "insert_select", "ddl",
    "call", "locked_call", "do_block", "spin", "restore",
    "copy_batch", "insert_batch", "replace_batch", "update_batch", "delete_batch",
    "truncate_batches", "rebuild_index", "rewrite_table", "failing_insert", "handled_insert",
    "lock_table", "savepoint", "rollback_to_savepoint", "scan_table", "scan_index",
    "move_row", "procedure_append", "scan_range", "declare", "declare_held", "fetch", "fetch_all",
    "replace_column", "rewrite_column", "replace_function", "replace_policy", "replace_partition",
    "replace_index", "grant", "revoke", "change_password",
]  # fmt: skip
Mode = Literal["autocommit", "query", "pipeline", "interactive"]
Ending = Literal["commit", "rollback", "disconnect"]
Outcome = Literal["committed", "aborted", "unknown"]

CALL_KINDS: tuple[StepKind, ...] = ("call", "locked_call")
MIGRATION_KINDS: tuple[StepKind, ...] = (
    "replace_column", "rewrite_column", "replace_function", "replace_policy", "replace_partition",
    "replace_index", "grant", "revoke", "change_password",
)  # fmt: skip
APPEND_KINDS = (
    "update", "upsert", "insert", "copy", "insert_select", "ddl", "do_block", *CALL_KINDS,
    "move_row", "procedure_append", *MIGRATION_KINDS,
)  # fmt: skip


class Batch(NamedTuple):
    """What a scan has found of the rows that one step wrote to the table `batches`."""

    item: str
    slot: int
    row_count: int
    id_sum: int
    valid_row_count: int


class ScannedRow(NamedTuple):
    """A row of `lists`, with the values that identify the definitions which the query has used."""

    key: int
    items: str
    marker: str
    version: str


@dataclass(slots=True)
class Step:
    """One operation on the table `lists`, which maps keys to lists of unique elements.

    The kinds `copy`, `insert_select` and `ddl` append `element` to the list of BULK_KEY, and replace
    the table `bulk` with BULK_ROW_COUNT rows of that element. A call reads a list and appends to it
    inside a function. `restore` reads all lists of a restored copy. The kinds after it work on
    the table `batches`, and their `key` is a slot. Those from `move_row` on are in `feature_schema`.
    """

    kind: StepKind
    key: int
    element: str
    lists: dict[int, str] = field(default_factory=dict)
    sequence_value: int | None = None
    bulk_row_counts: dict[str, int] | None = None
    # The batch to load.
    row_count: int = 0
    width: int = 0
    batches: list[Batch] | None = None
    # An interactive client waits this long before it sends the step.
    delay_seconds: float = 0.0
    # The result of a range scan, a FETCH or a whole cursor, and whether all of it has arrived.
    rows: list[ScannedRow] = field(default_factory=list)
    is_complete: bool = False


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
    # The cells in which a router or a forward may have put any gateway on the connection's path.
    relay_cells: list[str] = field(default_factory=list)
    # These two apply to interactive transactions.
    ending: Ending = "commit"
    finished_step_count: int = 0
    # For a transaction of a procedure, the id of the call's first transaction.
    call_id: int | None = None

    def is_large_write(self) -> bool:
        return self.steps[0].kind == "upsert" and self.steps[0].key == LARGE_KEY

    def get_appends(self) -> list[Step]:
        return [step for step in self.steps if step.kind in APPEND_KINDS]


@dataclass
class Interval:
    """A period in which a gateway has failed, or in which databases must or must not answer.

    `undisturbed` also forbids every error that a failover or an overload would cause.
    `disk_full` permits 53100. `gateway_cut_off` permits the gateway `name` to end its sessions.
    """

    kind: Literal[
        "gateway_killed", "gateway_frozen", "gateway_cut_off",
        "available", "undisturbed", "stopped", "disk_full",
    ]  # fmt: skip
    name: str
    start_time: float
    end_time: float = float("inf")
    # None means all databases.
    database_names: list[str] | None = None
    # The cell of the gateway `name`.
    cell: str | None = None

    def overlaps(self, transaction: Transaction) -> bool:
        return transaction.start_time <= self.end_time and self.start_time <= transaction.end_time

    def contains(self, transaction: Transaction) -> bool:
        return self.start_time <= transaction.start_time and transaction.end_time <= self.end_time


@dataclass
class Measurement:
    """A count or a size that a scenario has observed, and the range that is promised for it."""

    name: str
    value: float
    minimum: float
    maximum: float


@dataclass
class History:
    """The transactions of one database, and its lists after the last fault."""

    transactions: list[Transaction]
    intervals: list[Interval]
    final_lists: dict[int, str]
    # The (key, element) rows that a trigger on `lists` wrote. None without that trigger.
    audit_rows: list[tuple[int, str]] | None
