"""Shows that each check can fail, by changing one fact of a valid recorded history."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import checker
from batches import check_batches
from history import (
    BULK_KEY,
    LARGE_KEY,
    NOTICE_SECONDS,
    Batch,
    History,
    Interval,
    Measurement,
    Step,
    StepKind,
    Transaction,
)


def iterate_mutants(history: History) -> Iterator[tuple[str, checker.Check, History]]:
    """Yields (anomaly, the check that must report it, a history with that anomaly)."""
    committed = [t for t in history.transactions if t.outcome == "committed"]
    write = next(t for t in committed if t.mode == "autocommit" and t.steps[0].kind == "update")
    key, element = write.steps[0].key, write.steps[0].element
    elements = history.final_lists[key].split()
    earlier_items = " ".join(elements[: elements.index(element)])
    value = next(s.sequence_value for t in committed for s in t.steps if s.sequence_value)

    def with_list(items: str) -> History:
        return replace(history, final_lists=history.final_lists | {key: items})

    def with_write(**changes: Any) -> History:
        others = [transaction for transaction in history.transactions if transaction is not write]
        return replace(history, transactions=[*others, replace(write, **changes)])

    def with_later_step(kind: StepKind, step_element: str = "-1.0", **results: Any) -> History:
        steps, time = [Step(kind, key, step_element, **results)], write.end_time + 1e-6
        later = Transaction(-1, "", "", "autocommit", False, steps, time, time, "committed")
        return replace(history, transactions=[*history.transactions, later])

    def with_interval(interval: Interval) -> History:
        return replace(history, intervals=[interval])

    def with_error_during(interval: Interval, sqlstate: str | None, **changes: Any) -> History:
        return replace(with_write(sqlstate=sqlstate, error="", **changes), intervals=[interval])

    def with_restore(lists: dict[int, str], start_time: float, end_time: float) -> History:
        steps = [Step("restore", 0, "-1.0", lists)]
        read = Transaction(-1, "", "", "query", False, steps, start_time, end_time, "committed")
        return replace(history, transactions=[*history.transactions, read])

    yield "lost write", checker.check_writes, with_list(earlier_items)
    yield "duplicate commit", checker.check_writes, with_list(" ".join([*elements, element]))
    yield "rolled-back write", checker.check_writes, with_list(" ".join([*elements, "-1.0"]))
    yield "commit after 40001", checker.check_writes, with_write(outcome="aborted")
    yield "dirty read", checker.check_reads, with_later_step("read", lists={key: "-1.0"})
    stale_read = with_later_step("read", lists={key: earlier_items})
    yield "stale read", checker.check_serializability, stale_read
    partial_copy = with_later_step("read_bulk", lists={BULK_KEY: "1.0"}, bulk_row_counts={"1.0": 9})
    yield "partial COPY", checker.check_bulk_reads, partial_copy
    yield "false 23505", checker.check_inserts, with_write(sqlstate="23505")
    yield "repeated value", checker.check_sequence, with_later_step("nextval", sequence_value=value)
    yield "false deadlock", checker.check_deadlocks, with_write(sqlstate="40P01")
    unknown_outcome = replace(with_write(sqlstate="08007", error=""), intervals=[])
    yield "08007 without a fault", checker.check_errors, unknown_outcome
    visible_conflict = with_write(sqlstate="40001", error=checker.CONFLICT_MESSAGE)
    yield "40001 in autocommit", checker.check_serialization_failures, visible_conflict
    yield (
        "answer without quorum",
        checker.check_availability,
        with_interval(Interval("stopped", "", write.start_time)),
    )
    yield "slow failover", checker.check_availability, with_interval(Interval("available", "", -99))

    audit_rows = list(checker.get_final_elements(history))
    yield "skipped trigger", checker.check_triggers, replace(history, audit_rows=audit_rows[1:])
    repeated_trigger = replace(history, audit_rows=[*audit_rows, (key, element)])
    yield "trigger fired twice", checker.check_triggers, repeated_trigger
    stale_call = with_later_step("call", lists={key: earlier_items})
    yield "stale read in a function", checker.check_serializability, stale_call
    refused_commit = with_write(outcome="aborted", sqlstate="53000")
    yield "commit after 53000", checker.check_writes, refused_commit
    yield "quarantine", checker.check_errors, with_write(sqlstate="55000")
    refusal = with_error_during(Interval("available", "", 0), "53100")
    yield "53100 with free space", checker.check_errors, refusal
    read_steps = [Step("read", key, "-1.0")]
    refused_read = with_error_during(Interval("disk_full", "", 0), "53100", steps=read_steps)
    yield "53100 for a read", checker.check_errors, refused_read
    frozen_gateway = Interval("gateway_frozen", write.gateway, 0)
    closed_session = with_error_during(frozen_gateway, None, relay_cells=[])
    yield "direct session ended by a pause", checker.check_errors, closed_session
    closed_relay = with_error_during(Interval("available", "", 0), None, relay_cells=["cell1"])
    yield "relayed session ended without a fault", checker.check_errors, closed_relay
    other_gateway = Interval("gateway_frozen", "another gateway", 0, cell="cell2")
    closed_relay = with_error_during(other_gateway, None, relay_cells=["cell1"])
    yield "relayed session ended by a cell off its path", checker.check_errors, closed_relay
    upload = [Step("copy", BULK_KEY, "-1.0")]
    closed_upload = with_error_during(other_gateway, None, relay_cells=[], steps=upload)
    yield "upload ended by another gateway's pause", checker.check_errors, closed_upload
    short_freeze = replace(
        frozen_gateway, start_time=write.start_time, end_time=write.start_time + 4 + NOTICE_SECONDS
    )
    closed_upload = with_error_during(short_freeze, None, relay_cells=[], steps=upload)
    yield "upload ended by a pause of 4 s", checker.check_errors, closed_upload
    unrelated_cut_offs = {
        "during another gateway's cut-off": Interval("gateway_cut_off", "another gateway", 0),
        "before a cut-off": Interval("gateway_cut_off", write.gateway, write.end_time + 1e-6),
        "after a cut-off": Interval("gateway_cut_off", write.gateway, 0, write.start_time - 1e-6),
    }
    for description, interval in unrelated_cut_offs.items():
        for fatal_sqlstate in (None, "57P03", "08007"):
            ended_session = with_error_during(interval, fatal_sqlstate, relay_cells=[])
            anomaly = f"{fatal_sqlstate or 'lost connection'} {description}"
            yield anomaly, checker.check_errors, ended_session
    for sqlstate in ("40001", "53000"):
        spill_over = with_error_during(Interval("undisturbed", "", 0), sqlstate)
        yield f"{sqlstate} in an unaffected cell", checker.check_undisturbed_intervals, spill_over
    old_restore = with_restore({key: earlier_items}, write.end_time + 1e-6, float("inf"))
    yield "restore of too old a state", checker.check_serializability, old_restore
    new_restore = with_restore({key: history.final_lists[key]}, 0, write.start_time - 1e-6)
    yield "restore of a later commit", checker.check_serializability, new_restore
    first, second = next(
        appends
        for transaction in committed
        if len(appends := transaction.get_appends()) == 2 and appends[0].key != appends[1].key
    )
    torn_lists = {first.key: history.final_lists[first.key], second.key: ""}
    torn_restore = with_restore(torn_lists, 0, float("inf"))
    yield "restore of half a transaction", checker.check_serializability, torn_restore


def iterate_large_mutants(history: History) -> Iterator[tuple[str, checker.Check, History]]:
    """Adds a large transaction and a scan of its result, with one anomaly each."""
    reader = history.transactions[-1]
    final_scan = next(step for step in reader.steps if step.kind == "scan_table")
    old_items, old_batches = final_scan.lists[LARGE_KEY], final_scan.batches or []
    load, batch = Step("insert_batch", 9, "-1.1", row_count=3), Batch("-1.1", 9, 3, 6, 3)
    new_items = f"{old_items} -1.0"

    def with_scan(changes: list[Step], items: str, batches: list[Batch]) -> History:
        write = replace(reader, id=-1, steps=[Step("upsert", LARGE_KEY, "-1.0"), *changes])
        scan = replace(final_scan, lists={LARGE_KEY: items}, batches=sorted(old_batches + batches))
        return replace(
            history, transactions=[*history.transactions, write, replace(reader, steps=[scan])]
        )

    undone_load = [Step("savepoint", 0, ""), load, Step("rollback_to_savepoint", 0, "")]
    mutants = {
        "rows visible before the commit": with_scan([load], old_items, [batch]),
        "commit without its rows": with_scan([load], new_items, []),
        "missing row": with_scan([load], new_items, [Batch("-1.1", 9, 2, 3, 2)]),
        "row replaced by another": with_scan([load], new_items, [batch._replace(id_sum=5)]),
        "overwritten row": with_scan([load], new_items, [batch._replace(valid_row_count=2)]),
        "rows after ROLLBACK TO": with_scan(undone_load, new_items, [batch]),
        "deleted rows": with_scan([load, Step("delete_batch", 9, "")], new_items, [batch]),
        "lost update": with_scan([load, Step("update_batch", 9, "-1.2")], new_items, [batch]),
    }
    for anomaly, mutant in mutants.items():
        yield anomaly, check_batches, mutant


def report_undetected(mutants: Iterator[tuple[str, checker.Check, History]]) -> Iterator[str]:
    for anomaly, check, mutant in mutants:
        if next(check(mutant), None) is None:
            yield f"{check.__name__} does not detect the injected anomaly: {anomaly}"


def check_large_mutants(history: History) -> Iterator[str]:
    return report_undetected(iterate_large_mutants(history))


def check_mutants(history: History) -> Iterator[str]:
    yield from report_undetected(iterate_mutants(history))
    for value in (0, 2):
        if not any(checker.check_measurements([Measurement("", value, 1, 1)])):
            yield f"check_measurements accepts {value} for a range of 1 to 1"
