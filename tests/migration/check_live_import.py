#!/usr/bin/env python3
"""Tests `celldb db import --follow` and `--dry-run`. The source needs `wal_level = logical`."""

import json
import os
import random
import signal
import subprocess
import sys
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import islice, product
from pathlib import Path
from threading import Event

import psycopg
from check_import import PAYMENTS, Migration, create_migration, wrap_pg_dump
from compare_migration import Servers, create_argument_parser, run_checks
from generated_schemas import get_outcome

WRITER_COUNT = 4
SCHEMA = """
    CREATE TYPE state AS ENUM ('open', 'paid');
    CREATE TABLE accounts (id int PRIMARY KEY, balance numeric NOT NULL, profile text, tags text[]);
    CREATE TABLE entries (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, key uuid UNIQUE, amount numeric,
        account_id int REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE, state state, note text,
        doubled numeric GENERATED ALWAYS AS (amount * 2) STORED, created_at timestamptz DEFAULT now());
    CREATE TABLE "Audit Log" (amount numeric, "da'ta" json, ratio float8, note text);
    ALTER TABLE "Audit Log" REPLICA IDENTITY FULL;
    CREATE TABLE scratch (id serial, code text NOT NULL, content bytea);
    CREATE UNIQUE INDEX scratch_code ON scratch (code);
    ALTER TABLE scratch REPLICA IDENTITY USING INDEX scratch_code;
    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance + NEW.amount WHERE id = NEW.account_id; RETURN NULL;
    END $$;
    CREATE TRIGGER post AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION post();
    CREATE FUNCTION create_long_text() RETURNS text LANGUAGE sql
        AS 'SELECT string_agg(md5(random()::text), '''') FROM generate_series(1, 200)';
    INSERT INTO accounts SELECT n, 0, create_long_text() FROM generate_series(1, 20) n;
    ALTER DATABASE :"DBNAME" SET timezone = 'Asia/Tokyo'"""
TABLES = ["accounts", "entries", '"Audit Log"', "scratch"]
PAYMENT = "INSERT INTO entries (key, account_id, amount, state) VALUES (%s, %s, 1.50, 'open')"
CHANGES = [
    "UPDATE accounts SET tags = ARRAY['a\\b', NULL, E'\\t''é\\n'] WHERE id = {n}",
    "UPDATE entries SET note = create_long_text() WHERE id = {n}",
    "UPDATE entries SET state = 'paid', amount = amount + 0.0 WHERE id = {n}",
    "UPDATE entries SET id = DEFAULT WHERE id = {n} + 100",
    """INSERT INTO accounts VALUES (-{n}, 0); INSERT INTO entries (account_id, amount) VALUES (-{n}, 1);
        UPDATE accounts SET id = id - 100 WHERE id = -{n}; DELETE FROM accounts WHERE id = -{n} - 100""",
    """INSERT INTO "Audit Log" SELECT {n}.0, '{{"a":  1}}', 0.1 FROM generate_series(1, 3)""",
    """INSERT INTO "Audit Log" VALUES ({n}.00, NULL, 'NaN', create_long_text())""",
    """UPDATE "Audit Log" SET ratio = ratio / 3
        WHERE ctid = (SELECT min(ctid) FROM "Audit Log" WHERE amount = {n})""",
    """DELETE FROM "Audit Log" WHERE ctid = (SELECT max(ctid) FROM "Audit Log" WHERE amount = {n})""",
    """INSERT INTO scratch (code, content) VALUES ('{n}', '\\x005c')
        ON CONFLICT (code) DO UPDATE SET code = md5(random()::text)""",
    "TRUNCATE scratch",
    "SAVEPOINT s; DELETE FROM scratch; ROLLBACK TO s",
]
LEFTOVERS = """SELECT slot_name FROM pg_replication_slots WHERE database = current_database()
    AND NOT temporary UNION ALL SELECT pubname FROM pg_publication"""


def fetch_rows(url: str, query: str) -> list[tuple[object, ...]]:
    with psycopg.connect(url) as connection:
        return connection.execute(query.encode()).fetchall()


def run_writer(url: str, seed: int, stop: Event) -> list[uuid.UUID]:
    """Returns the keys of the acknowledged payments, once the source refuses a write."""
    generator, keys = random.Random(seed), []
    with psycopg.connect(url, autocommit=True) as connection:
        while not stop.wait(0.005):
            key, number = uuid.uuid4(), generator.randint(1, 20)
            try:
                with connection.transaction():
                    connection.execute(PAYMENT, (key, number))
                keys.append(key)
                with connection.transaction():
                    connection.execute(generator.choice(CHANGES).format(n=number).encode())
            except psycopg.errors.DeadlockDetected:
                pass
            except psycopg.errors.ReadOnlySqlTransaction:
                break
    return keys


@contextmanager
def follow_source(
    migration: Migration, *options: str, programs: Path | None = None
) -> Iterator[subprocess.Popen[str]]:
    """Yields an import that has caught up once, and then kills it."""
    with migration.start_import("--follow", *options, programs=programs) as process:
        try:
            lines = []
            for line in process.stderr or []:
                lines.append(line)
                if line.startswith("following:"):
                    break
            else:
                raise AssertionError("".join(lines))
            yield process
        finally:
            process.kill()


def check_cutover_keeps_every_acknowledged_write(servers: Servers) -> None:
    with create_migration(servers, SCHEMA) as migration, ThreadPoolExecutor(WRITER_COUNT) as pool:
        source_url, stop = migration.source_url, Event()
        writers = [pool.submit(run_writer, source_url, seed, stop) for seed in range(WRITER_COUNT)]
        try:
            with follow_source(migration):
                migration.check_refusal("another run of this import is active", "--follow", "--cutover")
            # It exceeds what the source decodes at once, and the next run is killed inside it.
            migration.run_on_source(
                "INSERT INTO accounts (id, balance) SELECT n, n FROM generate_series(1000, 61000) n"
            )
            with follow_source(migration):
                assert not migration.has_target()
            url, messages = migration.capture_import("--follow", "--cutover")
        finally:
            stop.set()
        assert "setting " not in messages, f"the copy has started again: {messages}"
        assert "unblocked_sequences" not in messages, messages
        keys = {key for writer in writers for key in writer.result()}
        assert {row[0] for row in fetch_rows(url, "SELECT key FROM entries")} == keys
        for table in TABLES:
            query = f"SELECT t::text FROM {table} t"
            assert sorted(fetch_rows(url, query)) == sorted(fetch_rows(source_url, query)), table
        assert fetch_rows(source_url, LEFTOVERS) == []
        assert migration.run_import("--follow", "--cutover") == url
        assert migration.start_import("--cancel").wait() == 1
        replace(migration, name=f"{migration.name}2").check_refusal("has been cut over already")
        assert run_writer(source_url, 0, Event()) == []

        balance_query = "SELECT sum(balance) FROM accounts"
        servers.run_psql(url, "INSERT INTO entries (account_id, amount) VALUES (1, 0.00001)")
        assert fetch_rows(url, balance_query) != fetch_rows(source_url, balance_query)
        assert fetch_rows(url, "SELECT 1 FROM pg_namespace WHERE nspname ~ 'celldb'") == []


def check_cancelled_import_leaves_nothing(migration: Migration) -> None:
    migration.run_import("--cancel")
    assert fetch_rows(migration.source_url, LEFTOVERS) == []
    assert fetch_rows(migration.source_url, "SELECT 1 FROM pg_trigger") == []
    migration.run_on_source("UPDATE payments SET id = id")


def check_schema_change_prevents_cutover(servers: Servers) -> None:
    for change in (
        "ALTER TABLE payments ADD note text; INSERT INTO payments VALUES (2)",
        "CREATE TABLE added AS SELECT 1",
        "CREATE VIEW added AS SELECT 1",
    ):
        with create_migration(servers, PAYMENTS) as migration:
            with follow_source(migration):
                pass
            migration.run_on_source(change)
            migration.check_refusal("the source's schema has changed", "--follow", "--cutover")
            check_cancelled_import_leaves_nothing(migration)


def check_unreplicated_change_prevents_cutover(servers: Servers) -> None:
    with create_migration(servers, PAYMENTS) as migration:
        with follow_source(migration):
            pass
        migration.run_on_source("ALTER TABLE payments ALTER id TYPE int USING id + 1")
        migration.check_refusal("differs from its source", "--follow", "--cutover")
        check_cancelled_import_leaves_nothing(migration)


def check_cutover_refreshes_materialized_views(servers: Servers) -> None:
    script = f"""{PAYMENTS} CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM payments;
        CREATE FUNCTION get_total() RETURNS bigint LANGUAGE sql AS 'TABLE totals';
        CREATE MATERIALIZED VIEW dependent AS SELECT get_total()"""
    with create_migration(servers, script) as migration:
        with follow_source(migration):
            migration.run_on_source("INSERT INTO payments VALUES (2); REFRESH MATERIALIZED VIEW totals")
        url = migration.run_import("--follow", "--cutover")
        assert fetch_rows(url, "SELECT * FROM totals, dependent") == [(2, 2)]


def check_new_difference_needs_acceptance(servers: Servers) -> None:
    with create_migration(servers, PAYMENTS) as migration:
        with follow_source(migration):
            migration.run_on_source("SELECT lo_from_bytea(0, 'a')")
        migration.check_refusal("--accept large_objects", "--follow", "--cutover")
        migration.run_on_source("INSERT INTO payments VALUES (2)")
        migration.run_import("--follow", "--cutover", "--accept", "large_objects")


def check_failed_cutover_permits_writes(servers: Servers) -> None:
    """The cutover runs pg_dump inside the pause, which the wrapper detects by its triggers."""
    for action, expected_status in (("exit 1", 1), ("kill -9 $PPID", -9)):
        with create_migration(servers, PAYMENTS) as migration:
            is_paused = f"psql -XAtc 'TABLE pg_trigger' {migration.source_url} | grep -q ."
            script = f'if {is_paused}; then {action}; else exec $PG_DUMP "$@"; fi'
            with wrap_pg_dump(servers, script) as programs:
                process = migration.start_import("--follow", "--cutover", programs=programs)
                errors = process.communicate()[1]
            assert process.returncode == expected_status and not migration.has_target(), errors
            # This waits for the end of the import's session, and takes the lock with which the next run begins.
            migration.run_on_source(
                """SELECT pg_advisory_xact_lock(classid::bigint << 32 | objid::bigint)
                FROM pg_locks WHERE locktype = 'advisory';
                SELECT pg_advisory_lock(hashtextextended(nspname, 0)) FROM pg_namespace WHERE nspname ~ '^celldb_import';
                INSERT INTO payments VALUES (2); CREATE VIEW added AS SELECT 1; DROP VIEW added"""
            )
            url = migration.run_import("--follow", "--cutover")
            assert fetch_rows(url, "SELECT id FROM payments ORDER BY 1") == [(1,), (2,)]


def check_cutover_blocks_every_write(servers: Servers) -> None:
    script = f"""{PAYMENTS} CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE middle PARTITION OF entries DEFAULT PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF middle DEFAULT; CREATE SEQUENCE unused INCREMENT -2;
        CREATE SEQUENCE cached CACHE 10 CYCLE; CREATE TABLE items (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)"""
    calls = [f"SELECT nextval('{name}')" for name in ("unused", "cached", "items_id_seq")]
    sequences = "SELECT s::text FROM pg_sequence s ORDER BY 1"
    with (
        create_migration(servers, script) as migration,
        psycopg.connect(migration.source_url, autocommit=True) as connection,
    ):
        connection.execute(calls[1].encode())
        expected_sequences = fetch_rows(migration.source_url, sequences)
        url = migration.run_import("--follow", "--cutover")
        assert [fetch_rows(url, call) for call in calls] == [[(-1,)], [(11,)], [(1,)]]
        writes = [f"INSERT INTO {table} VALUES (2)" for table in ("payments", "entries", "middle", "leaf")]
        writes += ["CREATE TABLE added AS SELECT 1", "ALTER TABLE payments ALTER id TYPE int USING id + 1"]
        definitions = [
            "CREATE SCHEMA s CREATE TABLE t ()",
            "CREATE SEQUENCE s",
            "GRANT SELECT ON payments TO PUBLIC",
            "DROP TABLE leaf",
            "DROP SCHEMA IF EXISTS missing",
            "ALTER TABLE payments DISABLE TRIGGER ALL",
        ]
        for role, write in product(("origin", "replica"), writes + definitions):
            connection.execute(f"SET session_replication_role = {role}".encode())
            assert get_outcome(connection, write) == "SQLSTATE 25006", f"{write} in the role {role}"
        assert [get_outcome(connection, call) for call in calls] == ["SQLSTATE 2200H"] * 3
        connection.execute("CREATE TEMPORARY TABLE report AS TABLE payments; CREATE INDEX ON report (id)")
        connection.execute("ALTER TABLE report ADD note serial CHECK (note > 0); DROP TABLE report")
        migration.run_db_command("delete", migration.name)
        migration.run_db_command("create", migration.name)
        assert "already exists" in migration.start_import("--follow", "--cutover").communicate()[1]
        migration.run_on_source(
            "SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace"
            f" WHERE nspname ~ '^celldb_import_' \\gexec\n{';'.join(writes[:2] + writes[4:] + calls)}"
        )
        assert fetch_rows(migration.source_url, sequences) == expected_sequences


@contextmanager
def delay_pause(migration: Migration) -> Iterator[subprocess.Popen[str]]:
    """Yields a cutover that has verified the copy. It stops no write until the block ends."""
    with psycopg.connect(migration.source_url) as connection:
        connection.execute("LOCK pg_event_trigger IN SHARE MODE")
        process = migration.start_import("--follow", "--cutover")
        # The first copy is verified too.
        verifications = (line for line in process.stderr or [] if line.startswith("verified"))
        assert len(list(islice(verifications, 2))) == 2
        yield process


def check_cutover_needs_no_control(servers: Servers) -> None:
    """The wrapper freezes control inside the pause."""
    nodes = json.loads(servers.config.with_name("nodes.json").read_text())
    (control_pid,) = (node["pid"] for node in nodes if node["name"] == "control")
    with create_migration(servers, PAYMENTS) as migration:
        is_paused = f"psql -XAtc 'TABLE pg_trigger' {migration.source_url} | grep -q ."
        script = f'if {is_paused}; then kill -STOP {control_pid}; fi; exec $PG_DUMP "$@"'
        try:
            with wrap_pg_dump(servers, script) as programs:
                url = migration.run_import("--follow", "--cutover", programs=programs)
        finally:
            os.kill(control_pid, signal.SIGCONT)
        assert fetch_rows(url, "TABLE payments") == [(1,)]
        assert migration.run_import("--follow", "--cutover") == url


def check_open_table_creation_prevents_cutover(servers: Servers) -> None:
    with create_migration(servers, PAYMENTS) as migration:
        with psycopg.connect(migration.source_url) as connection:
            with delay_pause(migration) as process:
                connection.execute("CREATE TABLE added AS SELECT 1")
            errors = process.communicate()[1]
        assert "is still open" in errors and not migration.has_target(), errors
        check_cancelled_import_leaves_nothing(migration)


def check_change_after_verification_prevents_cutover(servers: Servers) -> None:
    swap = "ALTER TABLE payments{0} RENAME TO t; ALTER TABLE refunds{0} RENAME TO payments{0};"
    swap += "ALTER TABLE t RENAME TO refunds{0};"
    for change, expected in (
        (f"DROP TABLE payments; {PAYMENTS}", "public.payments is not in the import's publication"),
        ("ALTER TABLE payments ALTER id TYPE int USING id + 1", "public.payments was altered"),
        ("ALTER TABLE refunds DROP note, ADD note text", "public.refunds was altered"),
        (swap.format("") + swap.format("_pkey"), "public.payments was altered"),
    ):
        script = f"{PAYMENTS} ALTER TABLE payments ADD note text; CREATE TABLE refunds (LIKE payments INCLUDING ALL)"
        with create_migration(servers, PAYMENTS if change.startswith("DROP") else script) as migration:
            with delay_pause(migration) as process:
                migration.run_on_source(change)
            errors = process.communicate()[1]
            assert expected in errors and not migration.has_target(), errors
            check_cancelled_import_leaves_nothing(migration)


def check_access_or_setting_change_prevents_cutover(servers: Servers) -> None:
    role = f"role_{uuid.uuid4().hex}"
    script = f"""{PAYMENTS} CREATE USER {role}; GRANT SELECT ON payments TO {role};
        CREATE MATERIALIZED VIEW totals AS TABLE payments WITH NO DATA"""
    options = ("--accept", "privileges")
    with create_migration(servers, script) as migration:
        with follow_source(migration, *options):
            pass
        for change, reversal, expected in (
            (f"REVOKE SELECT ON payments FROM {role}", f"GRANT SELECT ON payments TO {role}", "privileges have"),
            (f"ALTER ROLE {role} NOLOGIN", f"ALTER ROLE {role} LOGIN", "privileges have"),
            (f"ALTER ROLE {role} SET app.store = 1", f"ALTER ROLE {role} RESET ALL", "privileges have"),
            (
                "ALTER DATABASE :DBNAME SET timezone = 'Asia/Tokyo'",
                "ALTER DATABASE :DBNAME RESET ALL",
                "settings have",
            ),
            ("REFRESH MATERIALIZED VIEW totals", "REFRESH MATERIALIZED VIEW totals WITH NO DATA", "schema has"),
        ):
            migration.run_on_source(change)
            migration.check_refusal(f"{expected} changed", *options, "--follow", "--cutover")
            migration.run_on_source(reversal)
        migration.run_import(*options, "--follow", "--cutover")
    servers.run_psql(servers.postgres_url, f"DROP ROLE {role}")


def check_valid_writes_do_not_stop_import(servers: Servers) -> None:
    script = """CREATE TABLE ranks (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE);
        INSERT INTO ranks SELECT n, n FROM generate_series(1, 1200) n;
        CREATE TABLE periods (id int PRIMARY KEY, period int4range, EXCLUDE USING gist (period WITH &&) DEFERRABLE);
        INSERT INTO periods VALUES (1, '[1,2)'), (2, '[2,3)');
        CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1);
        CREATE TABLE lines (id int PRIMARY KEY REFERENCES items) PARTITION BY RANGE (id);
        CREATE TABLE other_lines PARTITION OF lines DEFAULT; INSERT INTO lines VALUES (1);
        CREATE TABLE versions (id regclass PRIMARY KEY, version int); INSERT INTO versions VALUES ('items', 1);
        CREATE DOMAIN code AS text; CREATE TABLE codes (code code PRIMARY KEY); INSERT INTO codes VALUES ('');
        ALTER DOMAIN code ADD CHECK (VALUE <> '') NOT VALID;
        CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1)"""
    writes = """UPDATE ranks SET rank = rank + 1; UPDATE periods SET period = int4range(3 - id, 4 - id);
        BEGIN; SET CONSTRAINTS ranks_rank_key DEFERRED; UPDATE ranks SET rank = 2 WHERE id = 2;
        INSERT INTO periods VALUES (4, '[7,8)'); TRUNCATE periods; INSERT INTO periods VALUES (3, '[1,2)');
        UPDATE ranks SET rank = 0 WHERE id = 1; COMMIT; DELETE FROM codes;
        TRUNCATE items CASCADE; UPDATE versions SET version = 2"""
    with create_migration(servers, script) as migration:
        truncation = "UPDATE staging SET id = 2; TRUNCATE staging; INSERT INTO staging VALUES (3)"
        run_truncation = f"psql -Xqc '{truncation}' {migration.source_url}"
        wrapper = f'$PG_DUMP "$@" && case "$*" in *post-data*) {run_truncation};; esac'
        with wrap_pg_dump(servers, wrapper) as programs, follow_source(migration, programs=programs):
            pass
        migration.run_on_source(writes)
        url = migration.run_import("--follow", "--cutover")
        for table in ("ranks", "periods", "items", "lines", "versions", "codes", "staging"):
            query = f"SELECT t::text FROM {table} t ORDER BY 1"
            assert fetch_rows(url, query) == fetch_rows(migration.source_url, query), table


def check_delete_finds_exact_row_without_key(servers: Servers) -> None:
    script = """CREATE TABLE codes (code bpchar); ALTER TABLE codes REPLICA IDENTITY FULL;
        INSERT INTO codes VALUES ('a'), ('a  '), ('b  '), ('b'), (NULL), ('NULL')"""
    with create_migration(servers, script) as migration:
        with delay_pause(migration) as process:
            migration.run_on_source("DELETE FROM codes WHERE octet_length(code) = 3 OR code IS NULL")
        url, errors = process.communicate()
        assert process.returncode == 0, errors
        assert sorted(fetch_rows(url.strip(), "TABLE codes")) == [("NULL",), ("a",), ("b",)]


def check_member_of_owning_role_cuts_over(servers: Servers) -> None:
    role = f"role_{uuid.uuid4().hex}"
    script = f"""CREATE ROLE {role}_owners; CREATE USER {role} REPLICATION IN ROLE {role}_owners;
        ALTER DATABASE :DBNAME OWNER TO {role}_owners; SET ROLE {role}_owners; {PAYMENTS} CREATE SEQUENCE ids"""
    with create_migration(servers, script) as migration:
        member_migration = replace(migration, source_url=f"{migration.source_url}?user={role}")
        member_migration.check_refusal("--accept unblocked_ddl\n", "--follow", "--cutover")
        url, messages = member_migration.capture_import("--follow", "--cutover", "--accept", "unblocked_ddl")
        assert "note unblocked_sequences: " in messages and "public.ids" in messages, messages
        assert fetch_rows(url, "TABLE payments") == [(1,)]
        # A known issue: the source and the copy hand out the same value.
        next_id = "SELECT nextval('ids')"
        assert fetch_rows(migration.source_url, next_id) == fetch_rows(url, next_id)
    servers.run_psql(servers.postgres_url, f"DROP ROLE {role}, {role}_owners")


def check_other_commands_keep_the_copy(servers: Servers) -> None:
    with create_migration(servers, PAYMENTS) as migration:
        with follow_source(migration):
            pass
        migration.check_refusal("has not finished")
        assert "setting " not in migration.capture_import("--follow", "--cutover")[1]


def check_dry_run_lists_every_obstacle(servers: Servers) -> None:
    script = f"""{PAYMENTS} CREATE TABLE keyless (id int); CREATE UNLOGGED TABLE cache (id int PRIMARY KEY);
        CREATE RULE first_rule AS ON DELETE TO payments DO NOTHING;
        CREATE RULE second_rule AS ON UPDATE TO payments DO NOTHING;
        CREATE VIEW words AS SELECT to_tsvector('a');
        CREATE VIEW names AS SELECT current_database();
        CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM missing; END'"""
    with create_migration(servers, script) as migration:
        errors = migration.check_refusal("obstacles to the import: ", "--dry-run", "--follow")
        for expected in (
            "public.keyless needs a primary key",
            "public.cache is unlogged",
            "first_rule",
            "second_rule",
            "to_tsvector",
            "--accept database_name",
            "--accept function_bodies",
        ):
            assert expected in errors, f"{expected} is missing from {errors}"
        migration.check_refusal("public.keyless needs a primary key", "--follow")
        migration.run_on_source("DELETE FROM keyless")
    with create_migration(servers, f"{PAYMENTS} CREATE VIEW v AS SELECT current_database()") as migration:
        migration.run_import("--dry-run", "--follow", "--accept", "database_name")
        migration.check_refusal("--accept database_name", "--follow")
        assert fetch_rows(migration.source_url, LEFTOVERS) == []


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    checks = (
        check_cutover_keeps_every_acknowledged_write,
        check_schema_change_prevents_cutover,
        check_unreplicated_change_prevents_cutover,
        check_cutover_refreshes_materialized_views,
        check_new_difference_needs_acceptance,
        check_failed_cutover_permits_writes,
        check_cutover_blocks_every_write,
        check_cutover_needs_no_control,
        check_open_table_creation_prevents_cutover,
        check_change_after_verification_prevents_cutover,
        check_access_or_setting_change_prevents_cutover,
        check_valid_writes_do_not_stop_import,
        check_delete_finds_exact_row_without_key,
        check_member_of_owning_role_cuts_over,
        check_other_commands_keep_the_copy,
        check_dry_run_lists_every_obstacle,
    )
    return run_checks({check.__name__: partial(check, servers) for check in checks})


if __name__ == "__main__":
    sys.exit(main())
