#!/usr/bin/env python3
"""Sends seeded random message sequences to celldb and to PostgreSQL, and compares the answers.

It compares every message except ParameterStatus, the text of errors, and table OIDs. Both
databases must be scratch databases, and the connections must not use TLS.
"""

import argparse
import os
import random
import socket
import struct
import sys
from collections.abc import Iterator
from contextlib import contextmanager

import psycopg

STATEMENTS = [
    "",
    "BEGIN",
    "BEGIN",
    "START TRANSACTION",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT a",
    "ROLLBACK TO a",
    "RELEASE a",
    "SELEC",
    "SELECT * FROM missing",
    "SELECT * FROM protocol_items ORDER BY id",
    "SELECT generate_series(1, 3) AS n",
    "INSERT INTO protocol_items VALUES (1, 'a') RETURNING *",
    "INSERT INTO protocol_items VALUES (2, NULL)",
    "DELETE FROM protocol_items",
    "LOCK protocol_items",
    "COPY (SELECT * FROM protocol_items ORDER BY id) TO STDOUT CSV HEADER",
    "COPY (SELECT * FROM protocol_items ORDER BY id) TO STDOUT BINARY",
    "DECLARE c CURSOR FOR SELECT generate_series(1, 3) AS n",
    "DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 3) AS n",
    "FETCH 2 FROM c",
    "MOVE c",
    "CLOSE c",
    "CLOSE ALL",
    "PREPARE s AS SELECT 1 AS n",
    "DEALLOCATE s",
    "DEALLOCATE ALL",
    "SET application_name = 'session'",
    "SET LOCAL application_name = 'local'",
    "RESET application_name",
    "SHOW application_name",
    "SHOW transaction_read_only",
]
# A sequence uses one of these lists. After a failure, PostgreSQL chains the default modes, whereas
# celldb chains those of the failed transaction, as the standard says.
EXTRA_STATEMENTS = [
    ["BEGIN READ ONLY", "SET TRANSACTION READ ONLY"],
    ["COMMIT AND CHAIN", "ROLLBACK AND CHAIN"],
]
END_MARKER = b"end of the sequence"


def encode_message(tag: bytes, *parts: bytes | str) -> bytes:
    """Encodes each `str` as a NUL-terminated string."""
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return tag + struct.pack("!I", len(body) + 4) + body


def generate_messages(generator: random.Random, statements: list[str]) -> list[bytes]:
    """Returns a few messages that belong together."""
    text, portal = generator.choice(statements), generator.choice(["", "", "p"])
    name = generator.choice(["", "", "s"])
    parse = encode_message(b"P", name, text, b"\0\0")
    bind = encode_message(b"B", portal, name, struct.pack("!4H", 0, 0, 1, generator.randrange(2)))
    execute = encode_message(b"E", portal, struct.pack("!I", generator.choice([0, 0, 1, 2])))
    kind, target = generator.choice([(b"S", name), (b"P", portal)])
    describe, sync = encode_message(b"D", kind, target), encode_message(b"S")
    copy = [
        encode_message(b"Q", f"COPY protocol_items FROM STDIN; {text}"),
        generator.choice(
            [
                encode_message(b"d", b"3\tc\n") + encode_message(b"c"),
                encode_message(b"d", b"x\n") + encode_message(b"c"),
                encode_message(b"d", b"4\td\n") + encode_message(b"f", "reason"),
            ]
        ),
    ]
    choices = [
        [sync, encode_message(b"Q", text)],
        [sync, encode_message(b"Q", text)],
        [sync, encode_message(b"Q", "; ".join(generator.choices(statements, k=3)))],
        [sync, *copy],
        [parse, bind, execute],
        [parse, bind, describe, execute, sync],
        [parse, bind, execute, sync],
        [generator.choice([parse, bind, encode_message(b"C", kind, target)])],
        # The servers differ in which error they report for an unnamed portal after a Query.
        [generator.choice([describe, execute])] if portal else [sync],
    ]
    return generator.choice(choices)


def generate_sequence(seed: int) -> list[bytes]:
    generator = random.Random(seed)
    statements = STATEMENTS + generator.choice(EXTRA_STATEMENTS)
    messages = [message for _ in range(6) for message in generate_messages(generator, statements)]
    ending = [
        "ROLLBACK",
        "DISCARD ALL",
        "WITH deleted AS (DELETE FROM protocol_items RETURNING id) SELECT sum(id) FROM deleted",
        f"SELECT '{END_MARKER.decode()}' AS marker",
    ]
    return [*messages, encode_message(b"S"), *(encode_message(b"Q", text) for text in ending)]


def normalize_message(tag: bytes, body: bytes) -> bytes:
    if tag in (b"E", b"N"):
        body = b" ".join(field for field in body.split(b"\0") if field[:1] in (b"V", b"C"))
    elif tag == b"T":
        fields, body = body[2:], b""
        while fields:
            name, fields = fields.split(b"\0", 1)
            body, fields = body + name + fields[6:18], fields[18:]
    return tag + b" " + body


class Server:
    def __init__(self, connection_socket: socket.socket) -> None:
        self.socket = connection_socket
        self.input = connection_socket.makefile("rb")

    def run_sequence(self, messages: list[bytes]) -> list[bytes]:
        # One write per message lets the gateway cut the sequence into requests in various ways.
        for message in messages:
            self.socket.sendall(message)
        answers: list[bytes] = []
        while len(answers) < 3 or END_MARKER not in answers[-3]:
            tag, length = struct.unpack("!cI", self.input.read(5))
            body = self.input.read(length - 4)
            if tag != b"S":
                answers.append(normalize_message(tag, body))
        return answers


@contextmanager
def connect_server(url: str) -> Iterator[Server]:
    """Lets libpq authenticate, and then uses its socket directly."""
    with psycopg.connect(url, autocommit=True, sslmode="disable") as connection:
        connection.execute("DROP TABLE IF EXISTS protocol_items")
        connection.execute("CREATE TABLE protocol_items (id integer PRIMARY KEY, name text)")
        with socket.socket(fileno=os.dup(connection.fileno())) as connection_socket:
            connection_socket.settimeout(60)
            yield Server(connection_socket)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("celldb_url")
    parser.add_argument("postgres_url")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=2000)
    arguments = parser.parse_args()
    difference_count = 0
    with (
        connect_server(arguments.celldb_url) as celldb,
        connect_server(arguments.postgres_url) as postgres,
    ):
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
            messages = generate_sequence(seed)
            actual, expected = celldb.run_sequence(messages), postgres.run_sequence(messages)
            if actual != expected:
                difference_count += 1
                index = len(os.path.commonprefix([actual, expected]))
                print(
                    f"seed {seed}: sent", [message[:1] + message[5:] for message in messages[:-5]]
                )
                print(f"  both: {actual[:index]}\n  celldb: {actual[index]!r}")
                print(f"  PostgreSQL: {expected[index]!r}")
    print(f"{difference_count} of {arguments.count} sequences differ")
    return 1 if difference_count else 0


if __name__ == "__main__":
    sys.exit(main())
