"""Shows that each check of `feature_checks` can fail, by changing one fact of a valid history."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import checker
import feature_checks as checks
from feature_checks import FeatureCheck, FeatureHistory
from feature_schema import INITIAL_ELEMENT
from feed import Commit, Stream
from history import (
    INTERRUPTED_CALL_SQLSTATE,
    PROXY_NAME,
    SCHEMA_KEY,
    Interval,
    ScannedRow,
    Step,
    StepKind,
    Transaction,
)
from probes import Probe, ProbeKind

# (anomaly, the check that must report it, a history with that anomaly)
Mutants = Iterator[tuple[str, FeatureCheck, FeatureHistory]]


def find_committed(history: FeatureHistory, kind: StepKind) -> tuple[Transaction, Step]:
    committed = (t for t in history.transactions if t.outcome == "committed")
    return next((t, step) for t in committed for step in t.steps if step.kind == kind)


def replace_transaction(history: FeatureHistory, old: Transaction, **changes: Any) -> FeatureHistory:
    others = [transaction for transaction in history.transactions if transaction is not old]
    return replace(history, transactions=[*others, replace(old, **changes)])


def remove_element(history: FeatureHistory, step: Step) -> FeatureHistory:
    elements = [e for e in history.final_lists[step.key].split() if e != step.element]
    return replace(history, final_lists=history.final_lists | {step.key: " ".join(elements)})


def iterate_scan_mutants(history: FeatureHistory) -> Mutants:
    def with_scan(**changes: Any) -> FeatureHistory:
        steps = [replace(step, **changes) if step is scan else step for step in transaction.steps]
        return replace_transaction(history, transaction, steps=steps)

    for kind in checks.SCAN_KINDS:
        transaction, scan = find_committed(history, kind)
        rows, last_row = scan.rows[:-1], scan.rows[-1]
        hidden_key = next(key for key in (scan.key + 1, scan.key + 3) if key not in scan.lists)
        hidden_row = last_row._replace(key=hidden_key)
        key_mutants: dict[str, list[ScannedRow]] = {
            "missing row": rows,
            "row in two partitions": [*scan.rows, last_row],
            "row that a policy hides": sorted([*scan.rows, hidden_row]),
            "wrong order": [last_row, *rows],
        }
        for anomaly, new_rows in key_mutants.items():
            mutant = with_scan(rows=new_rows, is_complete=True)
            yield f"{anomaly} in {kind}", checks.check_scanned_keys, mutant
        other_column = with_scan(rows=[*rows, last_row._replace(marker="-1.0")])
        yield f"other column in {kind}", checks.check_definitions, other_column
        other_function = with_scan(rows=[*rows, last_row._replace(version="-1.0")])
        yield f"other function in {kind}", checks.check_definitions, other_function
        other_rows = [row._replace(marker="-1.0", version="-1.0") for row in scan.rows]
        yield f"other definitions in {kind}", checks.check_definitions, with_scan(rows=other_rows)
        uncommitted = with_scan(lists={scan.key: " -1.0"})
        yield f"dirty read in {kind}", checker.check_reads, uncommitted


def iterate_write_mutants(history: FeatureHistory) -> Mutants:
    write, move = find_committed(history, "move_row")
    migration, _ = find_committed(history, "replace_partition")
    yield "lost row move", checker.check_writes, remove_element(history, move)
    hidden_update = replace(history, final_lists=history.final_lists | {move.key + 1: move.element})
    yield "update that a policy forbids", checker.check_writes, hidden_update
    stored_rollback = replace_transaction(history, migration, outcome="aborted")
    yield "migration stored after its rollback", checker.check_writes, stored_rollback
    time = migration.end_time + 1e-6
    steps = [Step("declare", 0, "-1.0", {SCHEMA_KEY: ""})]
    stale_read = Transaction(-1, "", "", "query", False, steps, time, time, "committed")
    stale_cursor = replace(history, transactions=[*history.transactions, stale_read])
    yield "cursor that misses a migration", checker.check_serializability, stale_cursor
    conflict = replace_transaction(history, write, mode="query", error=checker.CONFLICT_MESSAGE)
    yield "40001 for a Query message", checks.check_statement_conflicts, conflict

    failures = [Interval("gateway_killed", "a gateway", 0, cell=cell) for cell in ("cell1", "cell2")]
    proxied = next(t for t in history.transactions if t.gateway == PROXY_NAME)
    for sqlstate in (None, "08007", "57P03"):
        ended = replace_transaction(history, proxied, sqlstate=sqlstate, error="")
        ended = replace(ended, intervals=failures)
        yield f"{sqlstate or 'lost connection'} through the proxy", checker.check_errors, ended
    for sqlstate in (INTERRUPTED_CALL_SQLSTATE, "34000", "42501"):
        failed_write = replace_transaction(history, write, sqlstate=sqlstate)
        yield f"{sqlstate} for an update", checker.check_errors, failed_write


def iterate_procedure_mutants(history: FeatureHistory) -> Mutants:
    first, first_step = find_committed(history, "procedure_append")
    yield "gap in a call", checks.check_procedures, remove_element(history, first_step)
    interrupted = replace(first, sqlstate=INTERRUPTED_CALL_SQLSTATE)
    empty_call = replace(remove_element(history, first_step), transactions=[interrupted])
    yield "2D000 without a commit", checks.check_procedures, empty_call
    retryable = replace_transaction(history, first, outcome="aborted", sqlstate="40001")
    yield "40001 after a procedure's commit", checker.check_writes, retryable


def iterate_probe_mutants(history: FeatureHistory) -> Mutants:
    def with_probe(kind: ProbeKind, time: float, is_permitted: bool, element: str) -> FeatureHistory:
        return replace(history, probes=[Probe(kind, time, time, is_permitted, element)])

    def with_query_after(migration_kind: StepKind, is_permitted: bool) -> FeatureHistory:
        """Leaves out the other migrations, since a concurrent one could justify either result."""
        migration, step = find_committed(history, migration_kind)
        mutant = with_probe("query", migration.end_time + 1e-6, is_permitted, "")
        return replace(mutant, final_lists={SCHEMA_KEY: step.element})

    change, password = find_committed(history, "change_password")
    mutants = {
        "login without TLS": with_probe("plaintext_login", 0, True, ""),
        "old password": with_probe("login", change.end_time + 1e-6, True, INITIAL_ELEMENT),
        "uncommitted password": with_probe("login", 0, True, password.element),
        "refused password": with_probe("login", 0, False, INITIAL_ELEMENT),
        "query before GRANT": with_probe("query", 0, True, ""),
        "42501 after GRANT": with_query_after("grant", False),
        "query after REVOKE": with_query_after("revoke", True),
    }
    for anomaly, mutant in mutants.items():
        yield anomaly, checks.check_probes, mutant


def iterate_feed_mutants(history: FeatureHistory) -> Mutants:
    def with_streams(*streams: list[Commit]) -> FeatureHistory:
        return replace(history, streams={"": [Stream(commits) for commits in streams]})

    commits = checks.merge_streams(next(iter(history.streams.values())))
    first, last = commits[0], commits[-1]
    yield "repeated commit", checks.check_feed_positions, with_streams([*commits, last])
    other_rows = with_streams(commits, [replace(last, rows=first.rows)])
    yield "other rows after a reconnection", checks.check_feed_positions, other_rows
    yield "missing first commit", checks.check_feed_rows, with_streams(commits[1:])
    yield "missing last commit", checks.check_feed_rows, with_streams(commits[:-1])
    repeated_rows = with_streams(commits, [replace(last, lsn=last.lsn + 1)])
    yield "commit repeated with a new LSN", checks.check_feed_rows, repeated_rows
    uncommitted = with_streams([*commits, Commit(last.lsn + 1, [(1, " -1.0")])])
    yield "uncommitted row", checks.check_feed_rows, uncommitted
    rows = next(commit.rows for commit in commits if len(commit.rows) > 1)
    writers = history.get_writers()
    acknowledged_rows = next(
        commit.rows
        for commit in commits
        if writers[commit.rows[0][1].split()[-1]].outcome == "committed"
    )
    transaction_mutants = {
        "split transaction": with_streams([Commit(1, rows[:1]), Commit(2, rows[1:])]),
        "reordered changes": with_streams([Commit(1, rows[::-1])]),
        "reordered commits": with_streams([Commit(1, last.rows), Commit(2, acknowledged_rows)]),
    }
    for anomaly, mutant in transaction_mutants.items():
        yield anomaly, checks.check_feed_transactions, mutant
    ended_stream = replace(history, streams={"": [Stream(error="")]})
    yield "stream that ends without a fault", checks.check_stream_errors, ended_stream


def check_feature_mutants(history: FeatureHistory) -> Iterator[str]:
    """`history` must have no violation, so that only the anomaly can cause a report."""
    for iterate_mutants in (
        iterate_scan_mutants,
        iterate_write_mutants,
        iterate_procedure_mutants,
        iterate_probe_mutants,
        iterate_feed_mutants,
    ):
        for anomaly, check, mutant in iterate_mutants(history):
            if next(check(mutant), None) is None:
                yield f"{check.__name__} does not detect the injected anomaly: {anomaly}"
