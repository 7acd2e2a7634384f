"""Clients whose requests have effects besides rows, in a database of their own, and their checks.

The effects are notifications, `SET LOCAL`, writing functions, advisory locks, `setval` and held cursors.
"""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from typing import Literal, get_args

import psycopg
from clients import Connection, connect, fetch_rows
from history import Outcome

SCHEMA = """
    CREATE TABLE events (tag text);
    CREATE TABLE counter AS SELECT 0 AS value;
    CREATE SEQUENCE tickets;
    CREATE FUNCTION publish_event() RETURNS text LANGUAGE plpgsql AS $$
    BEGIN
        INSERT INTO events VALUES (current_setting('app.tag'));
        PERFORM pg_notify('events', current_setting('app.tag'));
        RETURN current_setting('app.tag');
    END $$"""
PUBLISH_EVENT = "SELECT * FROM generate_series(1, 3), publish_event()"
CURSOR_ROW_COUNT = 30
FETCH_ROW_COUNT = 10
# Those of docs/clients.md. 08006 ends a listener or a lock holder, and 34000 names a lost cursor.
EXPECTED_SQLSTATES = (None, "40001", "53000", "57P03", "08006", "08007", "34000")

Kind = Literal["publish", "publish_interactively", "increment", "fetch"]


@dataclass
class Operation:
    kind: Kind
    tag: str
    start_time: float
    end_time: float = float("inf")
    outcome: Outcome = "aborted"
    sqlstate: str | None = None
    # The setting `app.tag` after a publication.
    remaining_setting: str = ""
    # What an increment has stored in `counter`, and has drawn from `tickets`.
    counter_value: int | None = None
    tickets: list[int] = field(default_factory=list)
    fetched_rows: list[int] = field(default_factory=list)


@dataclass
class Subscription:
    """The notifications of one connection, whose LISTEN was acknowledged at `start_time`."""

    start_time: float
    tags: list[str] = field(default_factory=list)


@dataclass
class EffectHistory:
    operations: list[Operation] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    stored_tags: list[str] = field(default_factory=list)


def create_schema(url: str) -> None:
    with connect(url) as connection:
        connection.execute(SCHEMA)


def read_stored_tags(url: str) -> list[str]:
    return [tag for (tag,) in fetch_rows(url, "SELECT tag FROM events")]


def publish_event(connection: Connection, operation: Operation) -> None:
    statements = ["BEGIN", f"SET LOCAL app.tag = '{operation.tag}'", PUBLISH_EVENT, "COMMIT"]
    requests = ["; ".join(statements)] if operation.kind == "publish" else statements
    for request in requests[:-1]:
        connection.execute(request, prepare=False)
    try:
        connection.execute(requests[-1], prepare=False)
    except psycopg.Error as error:
        operation.outcome = "unknown" if error.sqlstate in (None, "08007") else "aborted"
        raise
    operation.outcome, operation.end_time = "committed", time.monotonic()
    cursor = connection.execute("SELECT current_setting('app.tag', true)")
    operation.remaining_setting = cursor.fetchall()[0][0] or ""


def increment_counter(connection: Connection, operation: Operation) -> None:
    """Each statement is a transaction, so only the advisory lock keeps two increments apart."""
    connection.execute("SELECT pg_advisory_lock(1)")
    value, ticket = connection.execute("SELECT value, nextval('tickets') FROM counter").fetchall()[0]
    operation.tickets.append(ticket)
    connection.execute("SELECT setval('tickets', %s)", [ticket + 1])
    operation.tickets.append(ticket + 1)
    connection.execute("UPDATE counter SET value = %s", [value + 1])
    operation.outcome, operation.counter_value = "committed", value + 1
    connection.execute("SELECT pg_advisory_unlock(1)")


def fetch_held_cursor(connection: Connection, operation: Operation) -> None:
    query = f"SELECT n FROM counter, generate_series(1, {CURSOR_ROW_COUNT}) AS n ORDER BY n"
    connection.execute(f"DECLARE numbers CURSOR WITH HOLD FOR {query}", prepare=False)
    fetch = f"FETCH {FETCH_ROW_COUNT} FROM numbers"
    while rows := connection.execute(fetch, prepare=False).fetchall():
        operation.fetched_rows += [number for (number,) in rows]
        time.sleep(0.02)
    operation.outcome = "committed"
    connection.execute("CLOSE numbers", prepare=False)


OPERATION_FUNCTIONS = {
    "publish": publish_event,
    "publish_interactively": publish_event,
    "increment": increment_counter,
    "fetch": fetch_held_cursor,
}


@dataclass
class EffectClient:
    """Connects again after every error."""

    url: str
    address: str
    history: EffectHistory
    generator: random.Random
    is_listener: bool

    def receive_notifications(self, connection: Connection, stop_event: threading.Event) -> None:
        connection.execute("LISTEN events")
        subscription = Subscription(time.monotonic())
        self.history.subscriptions.append(subscription)
        while not stop_event.is_set():
            for notification in connection.notifies(timeout=0.5):
                subscription.tags.append(notification.payload)

    def run_operations(self, connection: Connection, stop_event: threading.Event) -> None:
        while not stop_event.wait(self.generator.uniform(0, 0.1)):
            kind, tag = self.generator.choice(get_args(Kind)), self.generator.randbytes(8).hex()
            operation = Operation(kind, tag, time.monotonic())
            self.history.operations.append(operation)
            try:
                OPERATION_FUNCTIONS[kind](connection, operation)
            except psycopg.Error as error:
                operation.sqlstate = error.sqlstate
                raise

    def run(self, stop_event: threading.Event) -> None:
        host, port = self.address.split(":")
        run_session = self.receive_notifications if self.is_listener else self.run_operations
        while not stop_event.wait(0.2):
            try:
                with psycopg.connect(self.url, host=host, port=port, autocommit=True) as connection:
                    run_session(connection, stop_event)
            except psycopg.Error:
                continue


def list_publications(history: EffectHistory) -> list[Operation]:
    return [operation for operation in history.operations if operation.kind.startswith("publish")]


def check_publications(history: EffectHistory) -> Iterator[str]:
    """I4: the function writes once if committed, never if aborted, and SET LOCAL ends with it."""
    counts = Counter(history.stored_tags)
    expected_counts = {"committed": [1], "aborted": [0], "unknown": [0, 1]}
    for operation in list_publications(history):
        if (count := counts.pop(operation.tag, 0)) not in expected_counts[operation.outcome]:
            yield f"the event is stored {count} times: {operation}"
        if operation.remaining_setting:
            yield f"SET LOCAL has outlived its transaction: {operation}"
    for tag in counts:
        yield f"the event {tag!r} is stored, but was never sent"


def check_notifications(history: EffectHistory) -> Iterator[str]:
    """A listener gets only committed events, once, and misses none before its last one."""
    publications = {operation.tag: operation for operation in list_publications(history)}
    stored_tags = set(history.stored_tags)
    for subscription in history.subscriptions:
        counts = Counter(subscription.tags)
        for tag, count in counts.items():
            if count > 1 or tag not in stored_tags:
                yield f"event {tag!r} was notified {count} times, and stored: {tag in stored_tags}"
        received = [publications[tag] for tag in subscription.tags if tag in publications]
        for first, second in itertools.pairwise(received):
            if second.end_time < first.start_time:
                yield f"a notification has overtaken that of {second}"
        last_start_time = max((operation.start_time for operation in received), default=0)
        for operation in publications.values():
            is_due = subscription.start_time < operation.start_time
            if is_due and operation.end_time < last_start_time and operation.tag not in counts:
                yield f"a listener has missed {operation}"


def check_increments(history: EffectHistory) -> Iterator[str]:
    """No two holders of the lock store one value, and the sequence never returns a ticket again."""
    values = [operation.counter_value for operation in history.operations]
    tickets = [ticket for operation in history.operations for ticket in operation.tickets]
    for name, counts in (("counter value", Counter(values)), ("ticket", Counter(tickets))):
        for value, count in counts.items():
            if value is not None and count > 1:
                yield f"{name} {value} was used {count} times"


def check_cursors(history: EffectHistory) -> Iterator[str]:
    """A cursor returns all its rows, or a prefix and an error."""
    for operation in history.operations:
        is_complete = operation.kind == "fetch" and operation.outcome == "committed"
        row_count = CURSOR_ROW_COUNT if is_complete else len(operation.fetched_rows)
        if operation.fetched_rows != list(range(1, row_count + 1)):
            yield f"a cursor has returned other rows: {operation}"


def check_sqlstates(history: EffectHistory) -> Iterator[str]:
    for operation in history.operations:
        if operation.sqlstate not in EXPECTED_SQLSTATES:
            yield f"undocumented SQLSTATE: {operation}"


EffectCheck = Callable[[EffectHistory], Iterator[str]]
CHECKS: list[EffectCheck] = [
    check_publications, check_notifications, check_increments, check_cursors, check_sqlstates,
]  # fmt: skip


def iterate_mutants(history: EffectHistory) -> Iterator[tuple[str, EffectCheck, EffectHistory]]:
    """Yields (anomaly, the check that must report it, `history` with that anomaly)."""
    committed = {o.kind: o for o in reversed(history.operations) if o.outcome == "committed"}
    publication, increment, fetch = (committed[kind] for kind in ("publish", "increment", "fetch"))
    later = next(
        operation
        for operation in list_publications(history)
        if operation.outcome == "committed" and operation.start_time > publication.end_time
    )

    def with_operation(operation: Operation) -> EffectHistory:
        others = [other for other in history.operations if other.tag != operation.tag]
        return replace(history, operations=[*others, operation])

    def with_notifications(*tags: str) -> EffectHistory:
        return replace(history, subscriptions=[Subscription(0, list(tags))])

    repeated_call = replace(history, stored_tags=[*history.stored_tags, publication.tag])
    yield "function called twice", check_publications, repeated_call
    hidden_commit = with_operation(replace(publication, outcome="aborted"))
    yield "commit after a definite error", check_publications, hidden_commit
    leaked_setting = with_operation(replace(publication, remaining_setting="tag"))
    yield "leaked SET LOCAL", check_publications, leaked_setting
    yield "uncommitted notification", check_notifications, with_notifications("unknown")
    yield "missed notification", check_notifications, with_notifications(later.tag)
    yield "two lock holders", check_increments, with_operation(replace(increment, tag="", tickets=[]))
    repeated_ticket = with_operation(replace(increment, tag="", counter_value=None))
    yield "repeated setval", check_increments, repeated_ticket
    skipped_rows = with_operation(replace(fetch, fetched_rows=fetch.fetched_rows[:-1]))
    yield "skipped rows", check_cursors, skipped_rows
    yield "internal error", check_sqlstates, with_operation(replace(fetch, sqlstate="XX000"))


def check_effects(history: EffectHistory) -> Iterator[str]:
    for check in CHECKS:
        yield from check(history)
    if not any(subscription.tags for subscription in history.subscriptions):
        yield "no listener has received a notification"
    for anomaly, check, mutant in iterate_mutants(history):
        if next(check(mutant), None) is None:
            yield f"{check.__name__} does not detect the injected anomaly: {anomaly}"
