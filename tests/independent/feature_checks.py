"""Checks the history of the database of `feature_schema`, in addition to the checks of `checker`."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import checker
from feature_schema import INITIAL_ELEMENT, SCAN_KEY_COUNT, get_visible_remainder
from feed import Commit, Stream
from history import (
    APPEND_KINDS,
    INTERRUPTED_CALL_SQLSTATE,
    SCHEMA_KEY,
    History,
    Step,
    StepKind,
    Transaction,
)
from probes import Probe

SCAN_KINDS: tuple[StepKind, ...] = ("scan_range", "declare", "declare_held")


@dataclass
class FeatureHistory(History):
    probes: list[Probe]
    # The streams of each slot, in the order of their connections.
    streams: dict[str, list[Stream]]

    def get_writers(self) -> dict[str, Transaction]:
        """Returns the transaction of each element."""
        return {step.element: t for t in self.transactions for step in t.get_appends()}


def list_migrations(
    writers: dict[str, Transaction], schema_items: str, *kinds: StepKind
) -> list[Transaction]:
    migrations = (writers[element] for element in schema_items.split() if element in writers)
    return [migration for migration in migrations if migration.steps[0].kind in kinds]


@dataclass
class Scan:
    """A range scan or a cursor."""

    step: Step
    transaction: Transaction
    writers: dict[str, Transaction]
    final_schema_items: str

    def may_use_newer_definitions(self) -> bool:
        """After a lock and a conflict, docs/transactions.md permits them until the COMMIT fails."""
        steps = self.transaction.steps
        earlier_kinds = {step.kind for step in steps[: steps.index(self.step)]}
        return (
            not self.transaction.is_read_committed
            and self.transaction.outcome != "committed"
            and not earlier_kinds.isdisjoint(["lock", *APPEND_KINDS])
        )

    def list_permitted_elements(self, *kinds: StepKind) -> list[str]:
        """Returns the elements of the migrations of `kinds` whose definition the scan may use."""
        seen_count = len(list_migrations(self.writers, self.step.lists.get(SCHEMA_KEY, ""), *kinds))
        migrations = list_migrations(self.writers, self.final_schema_items, *kinds)
        elements = [INITIAL_ELEMENT, *(migration.steps[0].element for migration in migrations)]
        return elements[seen_count : None if self.may_use_newer_definitions() else seen_count + 1]

    def has_keys_of_policy(self, policy_element: str) -> bool:
        keys = range(self.step.key, self.step.key + SCAN_KEY_COUNT)
        remainder = get_visible_remainder(policy_element)
        expected = [SCHEMA_KEY, *(key for key in keys if key % 2 == 0 or key % 6 == remainder)]
        actual = [row.key for row in self.step.rows]
        return actual == (expected if self.step.is_complete else expected[: len(actual)])


def iterate_scans(history: FeatureHistory) -> Iterator[Scan]:
    writers = history.get_writers()
    for transaction in history.transactions:
        for step in transaction.steps:
            if step.kind in SCAN_KINDS:
                yield Scan(step, transaction, writers, history.final_lists[SCHEMA_KEY])


def check_scanned_keys(history: FeatureHistory) -> Iterator[str]:
    """A query or a cursor has each row that its snapshot's policy shows, once and in order.

    That also holds while rows move between partitions, and while partitions are replaced.
    """
    for scan in iterate_scans(history):
        policies = scan.list_permitted_elements("replace_policy")
        if not any(scan.has_keys_of_policy(policy) for policy in policies):
            keys = [row.key for row in scan.step.rows]
            yield f"{scan.step.element} has keys {keys} under {policies}: {scan.transaction}"


def check_definitions(history: FeatureHistory) -> Iterator[str]:
    """A query or a cursor uses the column and the function of the migrations whose rows it sees."""
    for scan in iterate_scans(history):
        markers = scan.list_permitted_elements("replace_column", "rewrite_column")
        versions = scan.list_permitted_elements("replace_function")
        used = {(row.marker, row.version) for row in scan.step.rows}
        if len(used) > 1 or any(m not in markers or v not in versions for m, v in used):
            yield f"{scan.step.element} has {used}, not {markers}, {versions}: {scan.transaction}"


def check_procedures(history: FeatureHistory) -> Iterator[str]:
    """A call stores a prefix of its transactions, which is not empty after 2D000."""
    stored = {element for _, element in checker.get_final_elements(history)}
    calls: dict[int, list[Transaction]] = defaultdict(list)
    for transaction in history.transactions:
        if transaction.call_id is not None:
            calls[transaction.call_id].append(transaction)
    for parts in calls.values():
        are_stored = [part.steps[0].element in stored for part in parts]
        is_first_lost = parts[0].sqlstate == INTERRUPTED_CALL_SQLSTATE and not are_stored[0]
        if is_first_lost or are_stored != sorted(are_stored, reverse=True):
            yield f"the transactions of a call are stored as {are_stored}: {parts}"


def list_concurrent_states(migrations: list[Transaction], probe: Probe) -> list[Step | None]:
    """Returns the migrations that can have been the newest during `probe`. None is the start."""
    states: list[Step | None] = [None]
    for migration in migrations:
        if migration.outcome == "committed" and migration.end_time < probe.start_time:
            states.clear()
        if migration.start_time < probe.end_time:
            states.append(migration.steps[0])
    return states


def check_probes(history: FeatureHistory) -> Iterator[str]:
    """A login needs TLS and the current password, and a query the current privilege."""
    writers, schema_items = history.get_writers(), history.final_lists[SCHEMA_KEY]
    password_changes = list_migrations(writers, schema_items, "change_password")
    privilege_changes = list_migrations(writers, schema_items, "grant", "revoke")
    for probe in history.probes:
        expected = [False]
        if probe.kind == "login":
            states = list_concurrent_states(password_changes, probe)
            elements = [state.element if state else INITIAL_ELEMENT for state in states]
            expected = [element == probe.password_element for element in elements]
        elif probe.kind == "query":
            states = list_concurrent_states(privilege_changes, probe)
            expected = [state is not None and state.kind == "grant" for state in states]
        if probe.is_permitted not in expected:
            yield f"expected is_permitted to be {not probe.is_permitted}: {probe}"


def merge_streams(streams: list[Stream]) -> list[Commit]:
    """Leaves out the commits that a new connection has received again."""
    commits: list[Commit] = []
    for stream in streams:
        last_lsn = commits[-1].lsn if commits else 0
        commits += [commit for commit in stream.commits if commit.lsn > last_lsn]
    return commits


def check_feed_positions(history: FeatureHistory) -> Iterator[str]:
    """LSNs increase within a connection, and a repeated LSN has the same rows."""
    for slot, streams in history.streams.items():
        commits = {commit.lsn: commit for commit in merge_streams(streams)}
        for stream in streams:
            for first, second in itertools.pairwise(stream.commits):
                if first.lsn >= second.lsn:
                    yield f"slot {slot} sent {second} after {first}"
            for commit in stream.commits:
                if commit != commits.get(commit.lsn):
                    yield f"slot {slot} sent {commit}, and earlier {commits.get(commit.lsn)}"


def check_feed_rows(history: FeatureHistory) -> Iterator[str]:
    """Each row of the feed extends its list by one element, and the last ones are the table."""
    for slot, streams in history.streams.items():
        lists = dict.fromkeys(history.final_lists, "")
        for commit in merge_streams(streams):
            for key, items in commit.rows:
                if items.rpartition(" ")[0] != lists.get(key):
                    yield f"slot {slot} sent {items!r} after {lists.get(key)!r} for key {key}"
                lists[key] = items
        for key, items in lists.items():
            if items != history.final_lists.get(key):
                yield f"slot {slot} ends with {items!r} for key {key}, which differs from the table"


def check_feed_transactions(history: FeatureHistory) -> Iterator[str]:
    """Each commit of the feed is one whole transaction, and their order respects real time."""
    writers = history.get_writers()
    for slot, streams in history.streams.items():
        latest_start_time = 0.0
        for commit in merge_streams(streams):
            elements = [items.rpartition(" ")[2] for _, items in commit.rows]
            writer = writers.get(elements[0]) if elements else None
            if writer is None or elements != [step.element for step in writer.get_appends()]:
                yield f"slot {slot} sent {elements} as one commit: {writer}"
                continue
            if writer.outcome == "committed" and writer.end_time < latest_start_time:
                yield f"slot {slot} sent a later transaction before {writer}"
            latest_start_time = max(latest_start_time, writer.start_time)


def check_stream_errors(history: FeatureHistory) -> Iterator[str]:
    """A stream continues through takeovers and moves. Only the failure of a gateway ends it."""
    failures = [interval for interval in history.intervals if interval.kind.startswith("gateway")]
    for slot, streams in history.streams.items():
        for stream in streams:
            if stream.error is not None and not any(
                failure.start_time <= stream.end_time
                and stream.last_message_time <= failure.end_time
                for failure in failures
            ):
                yield f"the stream of slot {slot} ended at {stream.end_time}: {stream.error}"


def check_statement_conflicts(history: FeatureHistory) -> Iterator[str]:
    """The server repeats a statement or a Query message after a conflict, also one with DDL."""
    for transaction in history.transactions:
        is_conflict = checker.CONFLICT_MESSAGE in (transaction.error or "")
        if is_conflict and transaction.mode in ("autocommit", "query"):
            yield f"unexpected conflict: {transaction}"


FeatureCheck = Callable[[FeatureHistory], Iterator[str]]
# Migrations cause 40001 and 40P01 in cases that the other checks of `checker` rule out.
FEATURE_CHECKS: list[FeatureCheck] = [
    checker.check_writes,
    checker.check_reads,
    checker.check_sequence,
    checker.check_serializability,
    checker.check_errors,
    checker.check_availability,
    check_scanned_keys,
    check_definitions,
    check_procedures,
    check_probes,
    check_feed_positions,
    check_feed_rows,
    check_feed_transactions,
    check_stream_errors,
    check_statement_conflicts,
]
