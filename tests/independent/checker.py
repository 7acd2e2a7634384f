"""Checks the history of one database. Each check yields one message per violation."""

import bisect
import graphlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from batches import SCAN_KINDS, check_batches
from history import (
    APPEND_KINDS,
    BULK_KEY,
    BULK_ROW_COUNT,
    INTERRUPTED_CALL_SQLSTATE,
    LARGE_KEY,
    NOTICE_SECONDS,
    History,
    Measurement,
    Step,
    Transaction,
)

FAILOVER_LIMIT_SECONDS = 30
# The `tcp_user_timeout` of the printed URL.
TCP_USER_TIMEOUT_SECONDS = 5
# The codes of docs/clients.md, and the 23505 of the step `insert`.
EXPECTED_SQLSTATES = (None, "40001", "40P01", "53000", "57P03", "08007", "23505")
CONFLICT_MESSAGE = "could not serialize"
REPEATED_FAILOVER_MESSAGE = "may have made a compute node fail"


def get_final_elements(history: History) -> Counter[tuple[int, str]]:
    lists = history.final_lists.items()
    return Counter((key, element) for key, items in lists for element in items.split())


def check_writes(history: History) -> Iterator[str]:
    """P1, P4, I1, I4, I8: a transaction is stored once if committed, never if aborted."""
    stored = get_final_elements(history)
    expected_counts = {"committed": [{1}], "aborted": [{0}], "unknown": [{0}, {1}]}
    for transaction in history.transactions:
        counts = {stored.pop((step.key, step.element), 0) for step in transaction.get_appends()}
        if counts and counts not in expected_counts[transaction.outcome]:
            yield f"appends are stored {sorted(counts)} times: {transaction}"
    for key, element in stored:
        yield f"key {key} holds element {element}, which was rolled back or never sent"


def check_triggers(history: History) -> Iterator[str]:
    """I4: a trigger's write is stored exactly as often as the write that fired it."""
    if history.audit_rows is not None:
        stored, audited = get_final_elements(history), Counter(history.audit_rows)
        for row in (stored - audited) + (audited - stored):
            yield f"{row} is stored {stored[row]} times and audited {audited[row]} times"


def iterate_reads(transaction: Transaction) -> Iterator[tuple[Step, int, list[str], list[str]]]:
    """Yields (step, key, elements read, the transaction's earlier appends to that key)."""
    own_elements: dict[int, list[str]] = defaultdict(list)
    for step in transaction.steps:
        for key, items in step.lists.items():
            yield step, key, items.split(), own_elements[key]
        if step.kind in APPEND_KINDS:
            own_elements[step.key].append(step.element)


def check_reads(history: History) -> Iterator[str]:
    """P2, P4, I2: every read, even in an aborted transaction, is a prefix of the final list."""
    for transaction in history.transactions:
        for _, key, elements, own_elements in iterate_reads(transaction):
            final = history.final_lists.get(key, "").split()
            if elements != final[: max(0, len(elements) - len(own_elements))] + own_elements:
                yield f"read of key {key} is no prefix of {final}: {transaction}"


def check_bulk_reads(history: History) -> Iterator[str]:
    """P4: the table `bulk` holds all rows of the last bulk transaction, and no others."""
    for transaction in history.transactions:
        step = transaction.steps[0]
        if step.bulk_row_counts is not None:
            expected = dict.fromkeys(step.lists[BULK_KEY].split()[-1:], BULK_ROW_COUNT)
            if step.bulk_row_counts != expected:
                yield f"expected bulk_row_counts {expected}: {transaction}"


def check_inserts(history: History) -> Iterator[str]:
    """I2: an INSERT succeeds only as a key's first write, and gets 23505 only after another."""
    for transaction in history.transactions:
        step = transaction.steps[0]
        final = history.final_lists.get(step.key, "").split()
        if step.kind == "insert" and step.element in final[1:]:
            yield f"INSERT into an existing key succeeded: {transaction}"
        if transaction.sqlstate == "23505" and (step.kind != "insert" or not final):
            yield f"23505 without a duplicate key: {transaction}"


def check_sequence(history: History) -> Iterator[str]:
    """`nextval` never returns a value twice."""
    counts = Counter(step.sequence_value for t in history.transactions for step in t.steps)
    for value, count in counts.items():
        if value is not None and count > 1:
            yield f"nextval returned {value} {count} times"


@dataclass
class Graph:
    predecessors: dict[str, set[str]]
    times: dict[str, tuple[float, float]]

    def add_edge(self, source: str, target: str) -> None:
        if source != target:
            self.predecessors[target].add(source)

    def add_real_time_edges(self) -> None:
        """Orders nodes that do not overlap, through a chain of one node per end time."""
        end_times = sorted(end_time for _, end_time in self.times.values())
        for index in range(1, len(end_times)):
            self.add_edge(f"@{index - 1}", f"@{index}")
        for node, (start_time, end_time) in self.times.items():
            self.add_edge(node, f"@{bisect.bisect_left(end_times, end_time)}")
            if ended_count := bisect.bisect_left(end_times, start_time):
                self.add_edge(f"@{ended_count - 1}", node)


def check_serializability(history: History) -> Iterator[str]:
    """P2, I2, I3, F2: the graph of data dependencies and real-time order has no cycle.

    A read is a node of its own if its transaction did not commit, or if it is an unlocked read at
    READ COMMITTED. A restore is a read whose start and end are the bounds of docs/backup.md.
    """
    graph = Graph(defaultdict(set), {})
    stored = get_final_elements(history)
    writers = {
        key: [element.split(".")[0] for element in items.split()]
        for key, items in history.final_lists.items()
    }
    for key_writers in writers.values():
        for source, target in itertools.pairwise(key_writers):
            graph.add_edge(source, target)
    for transaction in history.transactions:
        is_stored = any((step.key, step.element) in stored for step in transaction.get_appends())
        is_committed = transaction.outcome == "committed"
        end_time = transaction.end_time if is_committed else float("inf")
        graph.times[str(transaction.id)] = (transaction.start_time, end_time)
        for step, key, elements, own_elements in iterate_reads(transaction):
            node = str(transaction.id)
            is_isolated = not transaction.is_read_committed or step.kind in ("lock", "locked_call")
            if not (is_isolated and (is_committed or is_stored)):
                node = step.element
                graph.times[node] = (transaction.start_time, transaction.end_time)
                if own_elements:
                    continue
            length = len(elements) - len(own_elements)
            key_writers = writers.get(key, [])
            if 0 < length <= len(key_writers):
                graph.add_edge(key_writers[length - 1], node)
            if 0 <= length < len(key_writers):
                graph.add_edge(node, key_writers[length])
    graph.add_real_time_edges()
    try:
        graphlib.TopologicalSorter(graph.predecessors).prepare()
    except graphlib.CycleError as error:
        cycle = ["real time" if node.startswith("@") else node for node in error.args[1]]
        yield "cycle: " + " -> ".join(node for node, _ in itertools.groupby(cycle))


def get_expected_sqlstates(history: History, transaction: Transaction) -> list[str | None]:
    sqlstates: list[str | None] = [*EXPECTED_SQLSTATES]
    if any(step.kind == "failing_insert" for step in transaction.steps):
        sqlstates.append("22012")
    if transaction.call_id is not None:
        sqlstates.append(INTERRUPTED_CALL_SQLSTATE)
    # A failover or a move removes a held cursor.
    if transaction.mode == "autocommit" and transaction.steps[0].kind == "fetch_all":
        sqlstates.append("34000")
    if transaction.sqlstate == "53100" and any(step.kind != "read" for step in transaction.steps):
        intervals = [interval for interval in history.intervals if interval.kind == "disk_full"]
        sqlstates += ["53100" for interval in intervals if interval.overlaps(transaction)]
    return sqlstates


def check_errors(history: History) -> Iterator[str]:
    """P4, I4, I12: within the budget, only a killed or cut-off gateway ends a session.

    No other leaves a commit in doubt. A relayed session depends on gateways that the client cannot
    name, and also ends if one is frozen. With the URL's TCP timeout, the client itself gives up an
    upload that its own frozen gateway does not read.
    """
    for transaction in history.transactions:
        if transaction.sqlstate not in get_expected_sqlstates(history, transaction):
            yield f"undocumented SQLSTATE: {transaction}"
        # In a pipeline, psycopg reports a fatal 08007 or 57P03 as a lost connection.
        elif transaction.error is not None and transaction.sqlstate in (None, "08007", "57P03"):
            intervals = [i for i in history.intervals if i.overlaps(transaction)]
            is_past_budget = any(interval.kind == "stopped" for interval in intervals)
            is_gateway_killed = transaction.sqlstate is None and any(
                interval.name == transaction.gateway and interval.kind == "gateway_killed"
                for interval in intervals
            )
            is_gateway_cut_off = any(
                interval.name == transaction.gateway and interval.kind == "gateway_cut_off"
                for interval in intervals
            )
            is_path_broken = any(interval.cell in transaction.relay_cells for interval in intervals)
            has_upload = any(step.kind in ("copy", "copy_batch") for step in transaction.steps)
            is_upload_blocked = (has_upload and transaction.sqlstate is None) and any(
                interval.name == transaction.gateway
                and interval.kind == "gateway_frozen"
                and interval.end_time - NOTICE_SECONDS - interval.start_time
                >= TCP_USER_TIMEOUT_SECONDS
                for interval in intervals
            )
            has_gateway_failed = is_gateway_killed or is_gateway_cut_off or is_upload_blocked
            if not (is_past_budget or has_gateway_failed or is_path_broken):
                yield f"a running gateway ended the session: {transaction}"


def check_serialization_failures(history: History) -> Iterator[str]:
    """40001 reaches only the transactions for which docs/clients.md announces it."""
    for transaction in history.transactions:
        if transaction.sqlstate != "40001" or transaction.error is None:
            continue
        kinds = {step.kind for step in transaction.steps}
        if CONFLICT_MESSAGE in transaction.error:
            is_expected = (
                not transaction.is_read_committed
                and transaction.mode == "interactive"
                and not kinds <= {"read", "nextval", "spin", *SCAN_KINDS}
            )
        else:
            # A pipeline may arrive as several requests, and `read_bulk` has several replies.
            is_expected = (
                transaction.mode in ("interactive", "pipeline")
                or "read_bulk" in kinds
                or REPEATED_FAILOVER_MESSAGE in transaction.error
            )
        if not is_expected:
            yield f"unexpected 40001: {transaction}"


def check_deadlocks(history: History) -> Iterator[str]:
    """Rows are locked in key order, so only bulk transactions' database locks can deadlock."""
    if not {BULK_KEY, LARGE_KEY} & history.final_lists.keys():
        for transaction in history.transactions:
            if transaction.sqlstate == "40P01":
                yield f"40P01 where PostgreSQL would queue: {transaction}"


def check_availability(history: History) -> Iterator[str]:
    """P3, I5: writes resume within 30 s. I2: a cell without a quorum answers nothing."""
    committed = [t for t in history.transactions if t.outcome == "committed"]
    for interval in history.intervals:
        answered = [transaction for transaction in committed if interval.contains(transaction)]
        deadline = interval.start_time + FAILOVER_LIMIT_SECONDS
        if interval.kind == "stopped" and answered:
            yield f"answer during {interval}: {answered[0]}"
        if interval.kind in ("available", "undisturbed") and not any(
            transaction.get_appends() and transaction.end_time <= deadline
            for transaction in answered
        ):
            yield f"no write committed within {FAILOVER_LIMIT_SECONDS} s during {interval}"


def check_undisturbed_intervals(history: History) -> Iterator[str]:
    """P5: a fault in another cell, a handoff or another tenant's limit fails no transaction."""
    for interval in history.intervals:
        if interval.kind != "undisturbed":
            continue
        for transaction in history.transactions:
            if interval.contains(transaction) and transaction.error is not None:
                is_conflict = CONFLICT_MESSAGE in transaction.error
                if not (is_conflict or transaction.sqlstate in ("23505", "40P01")):
                    yield f"error during {interval.name}: {transaction}"


def check_measurements(measurements: list[Measurement]) -> Iterator[str]:
    """I6, I7, limits and quarantine. Checks the region, not one database."""
    for measurement in measurements:
        if not measurement.minimum <= measurement.value <= measurement.maximum:
            yield f"out of range: {measurement}"


Check = Callable[[History], Iterator[str]]
CHECKS: list[Check] = [
    check_writes,
    check_triggers,
    check_reads,
    check_bulk_reads,
    check_batches,
    check_inserts,
    check_sequence,
    check_serializability,
    check_errors,
    check_serialization_failures,
    check_deadlocks,
    check_availability,
    check_undisturbed_intervals,
]
