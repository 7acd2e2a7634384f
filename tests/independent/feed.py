"""Two consumers of the change feed: one reads a replication stream, and one polls with SQL."""

import contextlib
import select
import struct
import threading
import time
from dataclasses import dataclass, field

import psycopg
from clients import Client, Connection
from feature_schema import PUBLICATION
from psycopg.pq import ExecStatus

CONFIRMATION_INTERVAL_SECONDS = 0.5
POLL_INTERVAL_SECONDS = 0.2
# The type of an XLogData message, two LSNs and a time.
XLOG_DATA_HEADER_SIZE = 25


@dataclass
class Commit:
    # The LSN at the end of the commit.
    lsn: int = 0
    # The (key, items) of each inserted or updated row. A moved row is deleted and inserted.
    rows: list[tuple[int, str]] = field(default_factory=list)


@dataclass
class Stream:
    """What one connection has received."""

    commits: list[Commit] = field(default_factory=list)
    last_message_time: float = 0.0
    end_time: float = 0.0
    error: str | None = None


def parse_tuple(message: bytes, offset: int) -> tuple[list[str], int]:
    """Returns the text of each value of the TupleData at `offset`, and the offset after it."""
    (column_count,), values = struct.unpack_from(">H", message, offset), []
    offset += 2
    for _ in range(column_count):
        is_text, offset, size = message[offset : offset + 1] == b"t", offset + 1, 0
        if is_text:
            (size,), offset = struct.unpack_from(">I", message, offset), offset + 4
        values.append(message[offset : offset + size].decode())
        offset += size
    return values, offset


@dataclass
class Consumer:
    """Uses the database of `route`."""

    route: Client
    slot: str
    streams: list[Stream] = field(default_factory=list)
    open_commit: Commit = field(default_factory=Commit)

    def decode_message(self, message: bytes) -> None:
        """Decodes a message of pgoutput's protocol version 1."""
        match message[:1]:
            case b"B":
                self.open_commit = Commit()
            case b"I" | b"U":
                # The type and the table's OID precede an optional old key, and the new row.
                offset = 5 if message[5:6] == b"N" else parse_tuple(message, 6)[1]
                key, items, *_ = parse_tuple(message, offset + 1)[0]
                self.open_commit.rows.append((int(key), items))
            case b"C":
                (self.open_commit.lsn,) = struct.unpack_from(">Q", message, 10)
                self.streams[-1].commits.append(self.open_commit)

    def has_received(self, element: str) -> bool:
        commits = [commit for stream in self.streams for commit in stream.commits[-1:]]
        return any(items.endswith(f" {element}") for commit in commits for _, items in commit.rows)


class StreamConsumer(Consumer):
    """Connects to any host of the database's URL, and starts at the position of its slot."""

    def confirm_commits(self, connection: Connection) -> None:
        for commit in self.streams[-1].commits[-1:]:
            status = struct.pack(">cQQQqB", b"r", commit.lsn, commit.lsn, commit.lsn, 0, 0)
            connection.pgconn.put_copy_data(status)
            connection.pgconn.flush()

    def receive_messages(self, connection: Connection, stop_event: threading.Event) -> None:
        stream, pgconn, confirmation_time = self.streams[-1], connection.pgconn, time.monotonic()
        while not stop_event.is_set():
            size, data = pgconn.get_copy_data(1)
            if size < 0:
                result = pgconn.get_result()
                raise psycopg.OperationalError(result.get_error_message() if result else "CopyDone")
            if size == 0:
                select.select([pgconn.socket], [], [], 0.1)
                pgconn.consume_input()
                continue
            stream.last_message_time = time.monotonic()
            if bytes(data[:1]) == b"w":
                self.decode_message(bytes(data[XLOG_DATA_HEADER_SIZE:]))
            if time.monotonic() > confirmation_time + CONFIRMATION_INTERVAL_SECONDS:
                confirmation_time = time.monotonic()
                self.confirm_commits(connection)

    def run_session(self, connection: Connection, stop_event: threading.Event) -> None:
        options = f"proto_version '1', publication_names '{PUBLICATION}'"
        connection.pgconn.nonblocking = 0
        connection.pgconn.send_query(
            f"START_REPLICATION SLOT {self.slot} LOGICAL 0/0 ({options})".encode()
        )
        # The slot is in use until the owner has noticed the end of the previous connection.
        while connection.pgconn.is_busy():
            select.select([connection.pgconn.socket], [], [], 0.1)
            connection.pgconn.consume_input()
        result = connection.pgconn.get_result()
        if result is None or result.status != ExecStatus.COPY_BOTH:
            return
        stream = Stream(last_message_time=time.monotonic())
        self.streams.append(stream)
        try:
            self.receive_messages(connection, stop_event)
        except psycopg.OperationalError as error:
            stream.error = str(error)
        stream.end_time = time.monotonic()

    def run(self, stop_event: threading.Event) -> None:
        url = self.route.database.url
        while not stop_event.wait(0.2):
            with contextlib.suppress(psycopg.OperationalError):
                connection = psycopg.connect(url, replication="database", autocommit=True)
                with contextlib.closing(connection):
                    self.run_session(connection, stop_event)


class PollingConsumer(Consumer):
    """Needs a route through the proxy, which gives it the outcome of every poll."""

    def run(self, stop_event: threading.Event) -> None:
        query = f"""SELECT data FROM pg_logical_slot_get_binary_changes(
            '{self.slot}', NULL, 500, 'proto_version', '1', 'publication_names', '{PUBLICATION}')"""
        # All polls form one stream, so that a repeated commit is a violation.
        self.streams = self.streams or [Stream()]
        while not stop_event.wait(0.2):
            with contextlib.suppress(psycopg.OperationalError), self.route.connect() as connection:
                while not stop_event.wait(POLL_INTERVAL_SECONDS):
                    for (message,) in connection.execute(query):
                        self.decode_message(message)
