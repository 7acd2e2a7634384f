#!/usr/bin/env python3
"""Tests the change feed with a PostgreSQL subscriber, pg_recvlogical, JDBC and the SQL functions.

The consumers run through a frozen and a killed owner and a move, while clients make payments. Each
must then have every acknowledged commit. It needs root, to start PostgreSQL as the user `postgres`.
"""

import itertools
import os
import random
import shutil
import signal
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event
from typing import Any

import psycopg
from run import (
    DIRECTORY,
    Cell,
    Command,
    check_equal,
    parse_arguments,
    run_command,
    start_cell,
    start_process,
    wait_until,
)

Connection = psycopg.Connection[tuple[Any, ...]]
WRITER_COUNT = 4
POSTGRES_PORT_OFFSET = 99
TABLES = ("accounts", "payments", "notes", "events")
SCHEMA = """
    CREATE TYPE state AS ENUM ('open', 'paid');
    CREATE TYPE pair AS (state state, note text);
    CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
    CREATE TABLE accounts (id int PRIMARY KEY, balance numeric NOT NULL);
    CREATE TABLE payments (
        number bigint PRIMARY KEY, account_id int, amount cents, state state, tags text[],
        details jsonb, origin pair DEFAULT ROW('open', 'a "b"'), period int4range DEFAULT '[1,5)', created_at timestamptz DEFAULT now(),
        doubled bigint GENERATED ALWAYS AS (account_id * 2) STORED);
    CREATE TABLE notes (code text NOT NULL, body text, content bytea);
    CREATE UNIQUE INDEX notes_code ON notes (code);
    ALTER TABLE notes REPLICA IDENTITY USING INDEX notes_code;
    CREATE TABLE events (kind int, ratio float8);
    ALTER TABLE events REPLICA IDENTITY FULL;
"""
PAYMENT = """
    INSERT INTO payments (number, account_id, amount, state, tags, details)
    VALUES ({number}, {n}, 150, 'open', ARRAY['a\\b', NULL, 'é'], '{{"n": {n}}}');
    UPDATE accounts SET balance = balance + 1.50 WHERE id = {n};
"""
CHANGES = [
    "UPDATE payments SET state = 'paid' WHERE number = {number}",
    "INSERT INTO accounts VALUES (-{number}, 0); UPDATE accounts SET id = id - 1000000000 WHERE id = -{number}",
    "INSERT INTO notes VALUES ('{n}', repeat('x', 9000), '\\x005c') ON CONFLICT (code) DO UPDATE SET code = '-{number}'",
    "DELETE FROM notes WHERE code = '{n}'",
    "INSERT INTO events VALUES ({n}, 0.1), ({n}, NULL); UPDATE events SET ratio = ratio / 3 WHERE kind = {n}",
    "DELETE FROM events WHERE kind = {n}",
    "BEGIN; SAVEPOINT s; DELETE FROM events; ROLLBACK TO s; INSERT INTO events VALUES (0, 0); COMMIT",
    "BEGIN; DELETE FROM notes; ROLLBACK",
]
BULK_LOAD = """BEGIN; INSERT INTO events VALUES (-1, 1); TRUNCATE notes;
    INSERT INTO notes SELECT 'load' || n, repeat('y', 500) FROM generate_series(1, 8000) n;
    SAVEPOINT s; INSERT INTO notes SELECT 'undone' || n, repeat('z', 500) FROM generate_series(1, 8000) n;
    ROLLBACK TO s; UPDATE notes SET body = NULL WHERE code LIKE 'load1%'; COMMIT"""
OPTIONS = "'proto_version', '1', 'publication_names', 'feed'"
# Each statement runs on celldb and on PostgreSQL. Its SQLSTATE and its messages must be equal.
COMPARED_STATEMENTS = [
    "CREATE PUBLICATION feed",
    """CREATE TABLE cards (id int PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE);
        INSERT INTO accounts VALUES (8, 0), (9, 0); INSERT INTO cards VALUES (8, 8), (9, 9);
        DELETE FROM accounts WHERE id = 8; ALTER PUBLICATION feed ADD TABLE accounts""",
    "ALTER PUBLICATION feed ADD TABLE payments, notes, events, cards",
    "DELETE FROM accounts WHERE id = 9",
    "CREATE PUBLICATION feed",
    "INSERT INTO accounts VALUES (1, 0), (2, 0.10)",
    PAYMENT.format(number=1, n=1)
    .replace("details)", "details, created_at)")
    .replace("}');", "}', '2030-01-01');"),
    """BEGIN; UPDATE accounts SET balance = 5 WHERE id = 2;
        UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO events VALUES (7, 7);
        SAVEPOINT s; UPDATE events SET kind = 8; ROLLBACK TO s;
        UPDATE accounts SET balance = balance + 1 WHERE id = 2; COMMIT""",
    """BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1;
        INSERT INTO notes SELECT 'bulk' || n, repeat('y', 1000) FROM generate_series(1, 9000) n; COMMIT""",
    "TRUNCATE notes, events",
    "BEGIN; UPDATE accounts SET id = 3 WHERE id = 2; DELETE FROM accounts WHERE id = 3; COMMIT",
    "INSERT INTO notes VALUES ('a', 'b', '\\x00'); UPDATE notes SET body = 'c'; UPDATE notes SET code = 'd'",
    "INSERT INTO events VALUES (1, 0.1); UPDATE events SET kind = 2; DELETE FROM events",
    """MERGE INTO accounts USING (VALUES (1), (5)) v (id) ON accounts.id = v.id
        WHEN MATCHED THEN UPDATE SET balance = 2 WHEN NOT MATCHED THEN INSERT VALUES (5, 5)""",
    """DO $$ BEGIN DELETE FROM accounts WHERE id = 5; COMMIT;
        BEGIN INSERT INTO accounts VALUES (6, 6), (6, 6); EXCEPTION WHEN unique_violation THEN
        INSERT INTO accounts VALUES (7, 7); END; END $$""",
    "TRUNCATE notes, events RESTART IDENTITY CASCADE",
    "ALTER TABLE accounts ADD COLUMN owner varchar(9) DEFAULT 'x'; UPDATE accounts SET balance = 7",
    "ALTER TABLE accounts ALTER owner TYPE varchar(20) USING owner || 'y'",
    "ALTER TABLE notes ALTER code DROP NOT NULL",
    "CREATE TABLE seats (id int PRIMARY KEY DEFERRABLE); ALTER PUBLICATION feed ADD TABLE seats",
    "UPDATE seats SET id = 3 - id",
    "ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_pkey",
    "ALTER TABLE events REPLICA IDENTITY DEFAULT",
    "DELETE FROM events",
    "ALTER TABLE notes REPLICA IDENTITY USING INDEX missing",
    "ALTER PUBLICATION feed SET TABLE accounts (id, owner); UPDATE accounts SET balance = 8; DELETE FROM events",
    "ALTER TABLE accounts DROP COLUMN owner",
    "ALTER PUBLICATION feed SET TABLE accounts (balance)",
    "DELETE FROM accounts",
    "ALTER PUBLICATION feed DROP TABLE notes",
    "ALTER PUBLICATION feed SET TABLES IN SCHEMA public; ALTER PUBLICATION feed SET (publish = 'insert')",
    "CREATE TABLE later AS SELECT 1 AS id; DELETE FROM later; DROP TABLE later",
    """CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id; CREATE UNIQUE INDEX ON totals (id);
        REFRESH MATERIALIZED VIEW totals""",
    "CREATE TEMP TABLE private (id int); INSERT INTO private VALUES (1)",
    "ALTER PUBLICATION feed ADD TABLE private",
    "ALTER PUBLICATION feed SET (publish = 'upsert')",
    """CREATE TABLE months (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE first PARTITION OF months FOR VALUES FROM (0) TO (10);
        CREATE TABLE second PARTITION OF months FOR VALUES FROM (10) TO (20);
        ALTER PUBLICATION feed SET TABLE months;
        ALTER PUBLICATION feed SET (publish = 'insert, update, delete, truncate')""",
    "INSERT INTO months VALUES (1), (11); UPDATE months SET id = 12 WHERE id = 1; TRUNCATE months",
    "ALTER PUBLICATION feed SET (publish_via_partition_root)",
    "INSERT INTO months VALUES (1), (11); DELETE FROM second; TRUNCATE first; TRUNCATE months",
    "SELECT pg_create_logical_replication_slot('compared', 'pgoutput')",
    "SELECT pg_create_logical_replication_slot('Bad', 'pgoutput')",
    "SELECT pg_drop_replication_slot('missing')",
    "SELECT pg_replication_slot_advance('compared', '0/1')",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT 'missing'",
]


@contextmanager
def start_postgres(postgres_bin: Path, port: int) -> Iterator[str]:
    directory = Path(tempfile.mkdtemp())
    shutil.chown(directory, "postgres")

    def run_program(name: str, *arguments: str) -> None:
        command: Command = [postgres_bin / name, *arguments, "--pgdata", directory]
        subprocess.run(command, user="postgres", cwd="/", stdout=subprocess.DEVNULL, check=True)

    settings = "-c fsync=off -c wal_level=logical -c timezone=UTC -c unix_socket_directories="
    run_program("initdb", "--no-sync", "--auth=trust", "--locale=C", "--encoding=UTF8")
    run_program("pg_ctl", "start", f"--log={directory}/log", f"--options=-p {port} {settings}")
    try:
        yield f"postgresql://postgres@127.0.0.1:{port}/postgres"
    except BaseException:
        print(*[line for line in (directory / "log").open() if "ERROR" in line][-10:])
        raise
    finally:
        run_program("pg_ctl", "stop", "--mode=immediate")
        shutil.rmtree(directory)


def connect(url: str) -> Connection:
    return psycopg.connect(url, autocommit=True)


def fetch_value(connection: Connection, query: str) -> Any:
    return connection.execute(query.encode()).fetchall()[0][0]


def find_error_state(connection: Connection, statement: str) -> str | None:
    try:
        connection.execute(statement.encode())
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return error.sqlstate or str(error)
    return None


def format_get_changes(slot: str) -> str:
    return f"SELECT data FROM pg_logical_slot_get_binary_changes('{slot}', NULL, NULL, {OPTIONS})"


def read_events(connection: Connection, slot: str) -> list[object]:
    """Returns each change with the description of its table, without ids, times and LSNs."""
    tables, types, events = dict[bytes, bytes](), set[bytes](), list[object]()
    for (data,) in connection.execute(format_get_changes(slot).encode()):
        match data[:1]:
            case b"Y":
                types.add(data[1:5])
                events.append(data[5:])
            case b"R":
                tables[data[1:5]] = data[5:]
                for type_id in types:
                    tables[data[1:5]] = tables[data[1:5]].replace(type_id, b"type")
            case b"T":
                ids = [data[offset : offset + 4] for offset in range(6, len(data), 4)]
                events.append((data[:6], [tables[table_id] for table_id in ids]))
            case b"B" | b"C":
                events.append(data[:1])
            case tag:
                events.append((tag, tables[data[1:5]], data[5:]))
    return events


def compare_messages(cell: Cell, postgres_url: str) -> None:
    connect(postgres_url).execute("CREATE DATABASE compared")
    urls = [cell.run_celldb("db", "create", "compared"), f"{postgres_url}?dbname=compared"]
    connections = [connect(url) for url in urls]
    for connection in connections:
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_create_logical_replication_slot('compared', 'pgoutput')")
    for statement in COMPARED_STATEMENTS:
        actual, expected = (
            (find_error_state(connection, statement), read_events(connection, "compared"))
            for connection in connections
        )
        check_equal(actual, expected, " ".join(statement.split())[:80])


def check_dumps(cell: Cell, postgres_url: str) -> None:
    url, server = cell.run_celldb("db", "create", "dumped"), connect(postgres_url)
    connect(url).execute(
        f"""{SCHEMA}; CREATE SCHEMA "Ledger";
        CREATE PUBLICATION "All" FOR ALL TABLES WITH (publish = '', publish_via_partition_root);
        CREATE PUBLICATION some_columns FOR TABLE payments (number, amount), notes;
        CREATE PUBLICATION schemas FOR TABLES IN SCHEMA public, "Ledger" WITH (publish = 'insert');
        COMMENT ON PUBLICATION schemas IS 'it''s'; ALTER TABLE accounts REPLICA IDENTITY NOTHING""".encode()
    )

    def list_statements(database_url: str) -> list[str]:
        dump = run_command(cell.postgres_bin / "pg_dump", "--no-owner", database_url)
        lines = dump.splitlines()
        return [
            line for line in lines if line[:2] != "--" and ("PUBLIC" in line or "REPLICA" in line)
        ]

    server.execute("CREATE DATABASE dumped")
    copy_url, psql = f"{postgres_url}?dbname=dumped", cell.postgres_bin / "psql"
    dump = cell.run_celldb("db", "export", "dumped")
    run_command(psql, "-Xq", "-vON_ERROR_STOP=1", copy_url, input_text=dump)
    statements = list_statements(url)
    check_equal(
        (len(statements), statements), (11, list_statements(copy_url)), "export and pg_dump"
    )
    output_directory = cell.directory / "parallel_dump"
    run_command(cell.postgres_bin / "pg_dump", "-Fd", "--jobs=2", f"--file={output_directory}", url)


def check_id_snapshots(cell: Cell) -> None:
    """An outbox reader may deliver a row only once it sees all rows with lower transaction ids."""
    url = cell.run_celldb("db", "create", "outbox")
    early, late, reader = connect(url), connect(url), connect(url)
    reader.execute("CREATE TABLE outbox (id xid8 DEFAULT pg_current_xact_id())")
    query = "SELECT count(*) FROM outbox WHERE id < pg_snapshot_xmin(pg_current_snapshot())"
    early.execute("BEGIN; INSERT INTO outbox DEFAULT VALUES")
    late.execute("INSERT INTO outbox DEFAULT VALUES")
    reader.execute("BEGIN")
    counts = [fetch_value(reader, query)]
    early.execute("COMMIT")
    counts.append(fetch_value(reader, query))
    reader.execute("COMMIT")
    early.execute("BEGIN; INSERT INTO outbox DEFAULT VALUES; ROLLBACK")
    late.execute("INSERT INTO outbox DEFAULT VALUES")
    check_equal([*counts, fetch_value(reader, query)], [0, 0, 3], "deliverable rows")


def run_writer(url: str, seed: int, stop: Event, numbers: list[int]) -> None:
    """Appends the number of each acknowledged payment to `numbers`."""
    generator = random.Random(seed)
    with connect(url) as connection:
        for number in itertools.count(seed + 1, WRITER_COUNT):
            if stop.wait(0.005):
                return
            for template in (PAYMENT, generator.choice(CHANGES)):
                statement = template.format(number=number, n=generator.randint(1, 20))
                state = find_error_state(connection, statement)
                assert state in (None, "40001", "40P01"), f"{state} in {statement}"
                if template == PAYMENT and state is None:
                    numbers.append(number)


def fail_owners(cell: Cell, url: str) -> Iterator[str]:
    with connect(url) as connection:
        wait_until(lambda: find_error_state(connection, BULK_LOAD) is None, "bulk load")
    cell.run_psql(
        url, r"\copy notes (code) from pstdin", input_text="\n".join(f"copy{n}" for n in range(100))
    )
    yield "after a bulk load"
    with cell.freeze_owner("shop"):
        yield "while the owner is frozen"
    cell.run_celldb("status", "--wait=120")
    cell.run_celldb("db", "move", "shop", "--cell", "cell2")
    yield "after a move"
    os.kill(cell.find_owner_pid("shop"), signal.SIGKILL)
    yield "after the owner is killed"


def read_payment_numbers(path: Path) -> list[int]:
    """Parses the output of pg_recvlogical for a publication of only `payments (number)`."""
    data, numbers, offset, last_lsn = path.read_bytes(), [], 0, 0
    while offset < len(data):
        match data[offset : offset + 1]:
            case b"B":
                (lsn,) = struct.unpack_from(">Q", data, offset + 1)
                assert lsn > last_lsn, f"commit {lsn} follows {last_lsn}"
                offset, last_lsn = offset + 21, lsn
            case b"C":
                offset += 26
            case b"R":
                offset = data.index(b"number\0", offset) + 15
            case b"I":
                (length,) = struct.unpack_from(">I", data, offset + 9)
                numbers.append(int(data[offset + 13 : offset + 13 + length]))
                offset += 13 + length
            case tag:
                raise AssertionError(f"message {tag!r} at offset {offset}")
        offset += 1
    return numbers


def create_receiver_command(cell: Cell, url: str, slot: str, *options: str) -> Command:
    program = cell.postgres_bin / "pg_recvlogical"
    return [program, "--no-loop", f"--dbname={url}", f"--slot={slot}", *options]


def list_start_options(publication: str) -> list[str]:
    return ["--start", "--file=-", "-oproto_version=1", f"-opublication_names={publication}"]


def check_refused_position(cell: Cell, url: str, slot: str, position: str) -> None:
    command = create_receiver_command(
        cell, url, slot, *list_start_options("feed"), f"--startpos={position}"
    )
    result = subprocess.run(command, capture_output=True, check=False, timeout=60)
    check_equal(b"not in the history" in result.stderr, True, f"position {position} is refused")


def check_consumers(cell: Cell, url: str, postgres_url: str) -> None:
    publisher, subscriber = connect(url), connect(postgres_url)
    subscriber.execute(SCHEMA)
    publisher.execute(SCHEMA)
    publisher.execute("""INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 20) n;
        CREATE PUBLICATION feed FOR ALL TABLES;
        CREATE PUBLICATION numbers FOR TABLE payments (number) WITH (publish = 'insert')""")
    run_command(
        *create_receiver_command(cell, url, "numbers", "--create-slot", "--plugin=pgoutput")
    )
    receiver = create_receiver_command(cell, url, "numbers", *list_start_options("numbers"))
    first_lsn = fetch_value(
        publisher, "SELECT lsn FROM pg_create_logical_replication_slot('idle', 'pgoutput')"
    )
    output_path, stop, numbers = cell.directory / "numbers.bin", Event(), list[int]()

    def wait_for_payments(situation: str) -> None:
        count = len(numbers) + 50
        wait_until(lambda: len(numbers) >= count, f"payments {situation}")
        query = f"SELECT count(*) FROM payments WHERE number = {numbers[-1]}"
        wait_until(lambda: fetch_value(subscriber, query), f"replicated payment {situation}")
        print(f"ok: the subscriber follows {situation}", flush=True)

    with start_process(receiver, output_path) as process, ThreadPoolExecutor(WRITER_COUNT) as pool:
        writers = [
            pool.submit(run_writer, url, seed, stop, numbers) for seed in range(WRITER_COUNT)
        ]
        try:
            wait_until(lambda: len(numbers) >= 50, "payments before the subscription")
            subscriber.execute(
                f"CREATE SUBSCRIPTION feed CONNECTION '{url}' PUBLICATION feed".encode()
            )
            query = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
            wait_until(lambda: fetch_value(subscriber, query), "initial copy")
            worker_query = "SELECT pid FROM pg_stat_subscription WHERE relid IS NULL"
            worker_pid = fetch_value(subscriber, worker_query)
            for situation in fail_owners(cell, url):
                wait_for_payments(situation)
        finally:
            stop.set()
        for writer in writers:
            writer.result()
        check_equal(fetch_value(subscriber, worker_query), worker_pid, "one stream for all faults")
        start_time = time.monotonic()
        publisher.execute("INSERT INTO events VALUES (-2, 0)")
        query = "SELECT count(*) FROM events WHERE kind = -2"
        wait_until(lambda: fetch_value(subscriber, query), "last event")
        print(f"the last event took {time.monotonic() - start_time:.2f} s")
        for table in TABLES:
            query = f"SELECT t::text FROM {table} t"
            rows = [sorted(side.execute(query.encode())) for side in (subscriber, publisher)]
            check_equal(rows[0] == rows[1], True, f"the {len(rows[1])} rows of {table} are equal")
        # Commits that a rollback had lost would have such positions: past one epoch, before the next.
        high, low = (int(half, 16) for half in first_lsn.split("/"))
        lost_lsn = "{:X}/{:X}".format(*divmod((high << 32) + low + (1 << 27), 1 << 32))
        check_refused_position(cell, url, "idle", lost_lsn)
        publisher.execute("SELECT pg_drop_replication_slot('idle')")
        query = "SELECT pg_drop_replication_slot('numbers')"
        check_equal(find_error_state(publisher, query), "55006", "an active slot stays")
        query = (
            "SELECT bool_and(confirmed_flush_lsn = pg_current_wal_lsn()) FROM pg_replication_slots"
        )
        wait_until(lambda: fetch_value(publisher, query), "confirmations")
        check_equal(process.poll(), None, "pg_recvlogical runs")
    received = read_payment_numbers(output_path)
    check_equal(sorted(received) == sorted(numbers), True, f"{len(numbers)} payments, once each")
    subscriber.execute("DROP SUBSCRIPTION feed")


def check_restore(cell: Cell, url: str) -> None:
    """The consumer of the original must not continue on a copy, not even from a new slot."""
    original = connect(url)
    copy_url = cell.run_celldb("db", "restore", "shop", "copy")
    original.execute("INSERT INTO payments (number) VALUES (0)")
    lsn, copy = fetch_value(original, "SELECT pg_current_wal_lsn()"), connect(copy_url)
    check_equal(
        find_error_state(copy, format_get_changes("numbers")), "42704", "a copy has no slot"
    )
    copy.execute("SELECT pg_create_logical_replication_slot('numbers', 'pgoutput')")
    copy.execute("INSERT INTO events SELECT n FROM generate_series(1, 1000) n")
    for position in (lsn, "7FFFFFFF/0", "FFFFFFFF/FFFFFFFF"):
        check_refused_position(cell, copy_url, "numbers", position)


def check_slots(cell: Cell) -> None:
    url = cell.run_celldb("db", "create", "slots")
    connection, other = connect(url), connect(url)
    connection.execute(f"{SCHEMA}; CREATE PUBLICATION feed FOR ALL TABLES".encode())
    other.execute("SELECT pg_create_logical_replication_slot('temporary', 'pgoutput', true)")
    other.execute("ALTER PUBLICATION feed RENAME TO renamed")
    other.execute("INSERT INTO events VALUES (1, 1)")
    other.execute("""ALTER PUBLICATION renamed RENAME TO feed;
        CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id; CREATE UNIQUE INDEX ON totals (id)""")
    other.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY totals")
    other.execute(f"BEGIN; {format_get_changes('temporary')}; ROLLBACK".encode())
    other.execute("SET default_transaction_read_only = on")
    counts = [len(read_events(other, "temporary")) for _ in range(2)]
    check_equal(counts, [3, 0], "only a commit consumes changes")
    other.close()
    query = "SELECT count(*) = 0 FROM pg_replication_slots"
    wait_until(lambda: fetch_value(connection, query), "end of the temporary slot")

    reader = connect(cell.run_celldb("db", "url", "slots", "--read-only"))
    query = "SELECT pg_create_logical_replication_slot('stalled', 'pgoutput')"
    check_equal(find_error_state(reader, query), "42501", "a slot needs a privilege")
    connection.execute(query.encode())
    connection.execute("ALTER DATABASE slots SET celldb.max_slot_lag_mib = 1")
    for _ in range(20):
        connection.execute("INSERT INTO notes VALUES ('a', repeat('x', 500000)); DELETE FROM notes")
    status = fetch_value(connection, "SELECT wal_status FROM pg_replication_slots")
    size = fetch_value(connection, "SELECT pg_database_size('slots')")
    check_equal((status, size < 4 << 20), ("lost", True), "a stalled slot has a bounded size")

    other = connect(url)
    name = fetch_value(reader.execute("BEGIN").connection, "SELECT pg_export_snapshot()")
    other.execute("INSERT INTO events VALUES (2, 2)")
    other.execute(f"BEGIN; SET TRANSACTION SNAPSHOT '{name}'".encode())
    check_equal(fetch_value(other, "SELECT count(*) FROM events"), 1, "an imported snapshot")
    other.execute("COMMIT; CREATE VIEW changed AS SELECT 1")
    state = find_error_state(other, f"BEGIN; SET TRANSACTION SNAPSHOT '{name}'")
    check_equal(state, "55000", "a snapshot does not outlive its definitions")


def check_first_slot(cell: Cell) -> None:
    connection = connect(cell.run_celldb("db", "create", "first_slot"))
    connection.execute("BEGIN; SAVEPOINT attempt; CREATE TABLE notes (id int); ROLLBACK TO attempt")
    query = "SELECT pg_create_logical_replication_slot('first', 'pgoutput')"
    check_equal(find_error_state(connection, query), "25001", "no slot after DDL that was undone")


def check_stream_of_lost_slot(cell: Cell) -> None:
    url = cell.run_celldb("db", "create", "lost_slot")
    connection = connect(url)
    connection.execute("CREATE TABLE notes (body text); CREATE PUBLICATION feed FOR TABLE notes")
    connection.execute("ALTER DATABASE lost_slot SET celldb.max_slot_lag_mib = 1")
    connection.execute("SELECT pg_create_logical_replication_slot('lost', 'pgoutput')")
    # The consumer reads to the end of the feed, and confirms nothing.
    options = [*list_start_options("feed"), "--fsync-interval=3600", "--status-interval=3600"]
    output_path = cell.directory / "lost_slot.bin"
    with start_process(create_receiver_command(cell, url, "lost", *options), output_path) as process:
        connection.execute("INSERT INTO notes VALUES (repeat('x', 2000000))")
        wait_until(lambda: output_path.stat().st_size > 2000000, "the first commit")
        connection.execute("INSERT INTO notes VALUES ('later')")
        check_equal(process.wait(60), 1, "the stream of a lost slot fails")
    status = fetch_value(connection, "SELECT wal_status FROM pg_replication_slots")
    check_equal(status, "lost", "the slot has exceeded its limit")


def check_object_names(cell: Cell) -> None:
    connection = connect(cell.run_celldb("db", "create", "object_names"))
    connection.execute("CREATE TABLE audit (relation regclass, types regtype[], padding text)")
    connection.execute("CREATE PUBLICATION feed FOR TABLE audit")
    connection.execute("SELECT pg_create_logical_replication_slot('names', 'pgoutput')")
    # The larger transaction spills its changes before its commit.
    for row_count in (1, 9000):
        name = f"refunds{row_count}"
        connection.execute(
            f"""CREATE TABLE {name} (id int); INSERT INTO audit
            SELECT '{name}', '{{int4,{name}}}', repeat('x', 1000) FROM generate_series(1, {row_count})
            """.encode()
        )
        connection.execute(f"DROP TABLE {name}".encode())
        rows = connection.execute(format_get_changes("names").encode()).fetchall()
        counts = [
            sum(text.encode() in data for (data,) in rows)
            for text in (f"public.{name}t", f"{{integer,public.{name}}}")
        ]
        check_equal(counts, [row_count] * 2, f"{row_count} rows have names instead of OIDs")


def check_open_stream(cell: Cell) -> None:
    url = cell.run_celldb("db", "create", "open_stream", "--cell", "cell1")
    connection = connect(url)
    connection.execute("CREATE TABLE fees (fee int NOT NULL, note text)")
    connection.execute("CREATE PUBLICATION feed FOR TABLE fees")
    connection.execute("SELECT pg_create_logical_replication_slot('fees', 'pgoutput')")
    command = create_receiver_command(cell, url, "fees", *list_start_options("feed"))
    output_path = cell.directory / "open_stream.bin"
    with start_process(command, output_path) as process:
        connection.execute("INSERT INTO fees VALUES (5, 'first')")
        wait_until(lambda: b"first" in output_path.read_bytes(), "the first row")
        connection.execute("ALTER TABLE fees ALTER fee DROP NOT NULL")
        connection.execute("INSERT INTO fees VALUES (NULL, 'second')")
        wait_until(lambda: b"second" in output_path.read_bytes(), "the second row")
        count = output_path.read_bytes().count(b"public\0fees\0")
        check_equal(count, 2, "DDL repeats the description of its table")

        # The gateway cannot write the backlog, so it sends the next owner no poll.
        process.send_signal(signal.SIGSTOP)
        try:
            connection.execute(
                "INSERT INTO fees SELECT n, repeat('x', 1000) FROM generate_series(1, 30000) n"
            )
            time.sleep(2)
            with cell.freeze_owner("open_stream"):
                is_active = fetch_value(connection, "SELECT active FROM pg_replication_slots")
                state = find_error_state(connection, "SELECT pg_drop_replication_slot('fees')")
            check_equal((is_active, state), (True, "55006"), "a takeover keeps a slot active")
        finally:
            process.send_signal(signal.SIGCONT)
    cell.run_celldb("status", "--wait=120")


def check_end_of_stream(cell: Cell) -> None:
    url = cell.run_celldb("db", "create", "ending")
    connection = connect(url)
    connection.execute("CREATE TABLE notes (body text); CREATE PUBLICATION feed FOR TABLE notes")
    connection.execute("SELECT pg_create_logical_replication_slot('notes', 'pgoutput')")
    output_path = cell.directory / "ending.bin"

    def wait_for_slot(is_active: bool, situation: str) -> None:
        query = "SELECT active FROM pg_replication_slots"
        wait_until(lambda: fetch_value(connection, query) == is_active, situation)

    options = list_start_options("feed")
    short_url = f"{url}&options=-ccelldb.consumer_timeout_ms%3D1000"
    command = create_receiver_command(cell, short_url, "notes", *options)
    # With the larger backlog, the gateway waits in a write.
    for row_count in (1, 30000):
        connection.execute(
            f"INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, {row_count})".encode()
        )
        with subprocess.Popen(command, stdout=subprocess.PIPE) as receiver:
            try:
                assert receiver.stdout and receiver.stdout.read(1), "the stream has not started"
                receiver.send_signal(signal.SIGSTOP)
                wait_for_slot(False, f"the timeout of a consumer that hangs before {row_count} rows")
            finally:
                receiver.kill()

    connection.execute("SELECT pg_replication_slot_advance('notes', pg_current_wal_lsn())")
    high, low = (int(part, 16) for part in str(fetch_value(connection, "SELECT pg_current_wal_lsn()")).split("/"))
    next_byte = (high << 32 | low) + 1
    options.append(f"--startpos={next_byte >> 32:X}/{next_byte & 0xFFFFFFFF:X}")
    with start_process(create_receiver_command(cell, url, "notes", *options), output_path) as process:
        wait_for_slot(True, "a stream from the byte after the end")
        connection.execute("ALTER PUBLICATION feed RENAME TO renamed; CREATE PUBLICATION feed")
        with cell.freeze_owner("ending"):
            connection.execute("INSERT INTO notes VALUES ('after the takeover')")
            wait_until(lambda: b"after the takeover" in output_path.read_bytes(), "a renamed publication's row")
        connection.execute("SELECT pg_cancel_backend(active_pid) FROM pg_replication_slots")
        check_equal(process.wait(60), 1, "pg_cancel_backend ends a stream")
    cell.run_celldb("status", "--wait=120")


def check_privileges(cell: Cell) -> None:
    url = cell.run_celldb("db", "create", "private")
    owner = connect(url)
    owner.execute("""CREATE TABLE secrets (id int PRIMARY KEY); INSERT INTO secrets VALUES (1), (2);
        CREATE ROLE consumer LOGIN PASSWORD 'secret'; GRANT SELECT ON secrets TO consumer;
        ALTER TABLE secrets ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON secrets USING (id = 1);
        CREATE PUBLICATION feed FOR TABLE secrets""")
    role_url = f"postgresql://consumer:secret@{url.partition('@')[2]}"
    consumer = connect(role_url)
    for statement in (
        "DROP PUBLICATION feed",
        "CREATE PUBLICATION own FOR ALL TABLES",
        format_get_changes("any"),
    ):
        check_equal(find_error_state(consumer, statement), "42501", f"no role may {statement[:30]}")
    owner.execute("ALTER ROLE consumer REPLICATION")
    copier = connect(f"{role_url}&replication=database")
    check_equal(
        find_error_state(copier, "TABLE secrets"), "42501", "a policy fails an initial copy"
    )
    name = copier.execute("CREATE_REPLICATION_SLOT feed LOGICAL pgoutput").fetchall()[0][2]
    owner.execute("REVOKE SELECT ON secrets FROM consumer")
    state = find_error_state(consumer, f"BEGIN; SET TRANSACTION SNAPSHOT '{name}'")
    check_equal(state, "55000", "a snapshot does not outlive a REVOKE")
    command = create_receiver_command(cell, role_url, "feed", *list_start_options("feed"))
    with start_process(command, cell.directory / "secrets.bin") as process:
        wait_until(lambda: fetch_value(owner, "SELECT active FROM pg_replication_slots"), "stream")
        owner.execute("ALTER ROLE consumer NOREPLICATION; INSERT INTO secrets VALUES (3)")
        outcome = (process.wait(60), (cell.directory / "secrets.bin").read_bytes())
    check_equal(outcome, (1, b""), "a stream ends with its privilege")


def check_jdbc(cell: Cell, jdbc_jar: Path) -> None:
    url = cell.run_celldb("db", "create", "connector")
    run_command("java", "-cp", jdbc_jar, DIRECTORY / "ChangeFeedClient.java", url)
    print("ok: JDBC takes a snapshot, streams and resumes", flush=True)


def main() -> None:
    arguments = parse_arguments(__doc__)
    with (
        start_postgres(
            arguments.postgres_bin, arguments.base_port + POSTGRES_PORT_OFFSET
        ) as postgres_url,
        start_cell(arguments, "--cells=2", "--archive", "--cache-mib=64") as cell,
    ):
        compare_messages(cell, postgres_url)
        check_slots(cell)
        check_first_slot(cell)
        check_object_names(cell)
        check_open_stream(cell)
        check_end_of_stream(cell)
        check_stream_of_lost_slot(cell)
        check_dumps(cell, postgres_url)
        check_id_snapshots(cell)
        check_privileges(cell)
        check_jdbc(cell, arguments.jdbc_jar)
        url = cell.run_celldb("db", "create", "shop", "--cell", "cell1")
        check_consumers(cell, url, postgres_url)
        check_restore(cell, url)


if __name__ == "__main__":
    main()
