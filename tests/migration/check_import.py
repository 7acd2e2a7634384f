#!/usr/bin/env python3
"""Tests that `celldb db import` keeps a PostgreSQL database's answers, or creates nothing."""

import os
import re
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from check_export import CASES, list_outcomes
from compare_migration import (
    DIRECTORY,
    TIMEOUT_SECONDS,
    Servers,
    create_argument_parser,
    run_checks,
    run_command,
)

ICU_LOCALE = "LOCALE 'C.UTF-8' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"
PAYMENTS = "CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1);"

TRIGGER = """CREATE TABLE notes (body text);
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE item record; BEGIN
        FOR item IN SELECT NEW.body AS text LOOP
            IF false THEN NEW.body := {}(item.text); END IF;
        END LOOP;
        RETURN NEW;
    END $$;
    CREATE TRIGGER fill BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION fill()"""
DYNAMIC = """CREATE PROCEDURE p() LANGUAGE plpgsql AS $$ BEGIN
    RAISE NOTICE 'no to_tsvector(text)'; EXECUTE {}; END $$"""

# Like `CASES`, for a source in PostgreSQL.
SAME_ANSWERS = {
    "transaction_ids": (
        "CREATE TABLE t AS SELECT txid_current() AS id",
        ["SELECT txid_current() > id FROM t"],
    ),
    "names_of_tables": (
        "CREATE TABLE t (target regclass); INSERT INTO t VALUES ('t')",
        ["SELECT target::text FROM t"],
    ),
    "supported_body": (TRIGGER.format("lower"), ["INSERT INTO notes VALUES ('A') RETURNING body"]),
    "dynamic_statements": (
        "CREATE TABLE area (a int);"
        + DYNAMIC.format("'INSERT INTO area(a) VALUES($1)' USING 1; EXECUTE 'SELECT count(*), ' || 'now()'"),
        ["CALL p()", "TABLE area"],
    ),
    "dynamic_keywords_and_arguments": (
        "CREATE TABLE t (a int, b text); INSERT INTO t VALUES (1);"
        + DYNAMIC.format(
            "format('UPDATE %I SET b = $1 WHERE a = ANY($2) AND now()::timestamptz(3) IS NOT NULL', 't')"
            " USING 'area(s)', ARRAY[1]"
        ),
        ["CALL p()", "TABLE t"],
    ),
    "materialized_views": (
        f"""{PAYMENTS} CREATE MATERIALIZED VIEW rates AS SELECT 100 / count(*) AS rate FROM payments;
        CREATE FUNCTION get_rate() RETURNS bigint LANGUAGE sql AS 'TABLE rates';
        CREATE MATERIALIZED VIEW dependent AS SELECT get_rate()""",
        ["TABLE rates", "TABLE dependent"],
    ),
    "view_that_ends_sessions": (
        """CREATE VIEW a AS SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname IS NOT NULL;
        CREATE VIEW b AS SELECT 1""",
        ["TABLE b"],
    ),
    "closer_overload": (
        "CREATE FUNCTION concat(text, text) RETURNS text RETURN 'own'",
        ["SELECT concat('a'::text, 'b'::text), concat('a', 'b'), concat(1, 2), concat('a')"],
    ),
} | {
    name: CASES[name]
    for name in ("checks_of_settings", "order_of_foreign_keys", "order_of_unique_keys", "user_schema")
}

# Scripts, and the difference that each causes.
DIFFERENCES = [
    ("CREATE TABLE t (owner name DEFAULT current_user)", "role_name"),
    ("CREATE FUNCTION f() RETURNS name LANGUAGE sql AS 'SELECT user'", "role_name"),
    ("CREATE VIEW v AS SELECT current_database()", "database_name"),
    (TRIGGER.format("to_tsvector"), "function_bodies"),
    ("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT length(to_tsvector($$a$$))'", "function_bodies"),
    (TRIGGER.format("missing_function"), "function_bodies"),
    ("CREATE FUNCTION f(code text) RETURNS bool RETURN code ~ 'a(?=b)'", "function_bodies"),
    ("CREATE TABLE t (code text CHECK (code ~ 'a(?=b)'))", "refused_calls"),
    (
        "CREATE TABLE rules AS SELECT 'a(?=b)' AS pattern; CREATE VIEW v AS SELECT 'ab' ~ pattern FROM rules",
        "refused_calls",
    ),
    (DYNAMIC.format("'SELECT 1; CREATE RULE r AS ON DELETE TO t DO NOTHING'"), "function_bodies"),
    (DYNAMIC.format("format('SELECT to_tsvector(%L)', 'a')"), "function_bodies"),
    ("CREATE TABLE information_schema.rates AS SELECT 1 AS rate", "system_schema_objects"),
    ("CREATE FUNCTION pg_catalog.get_rate() RETURNS int RETURN 1", "system_schema_objects"),
    ('ALTER DATABASE :"DBNAME" SET client_encoding = latin1', "omitted_settings"),
    ('ALTER DATABASE :"DBNAME" SET application_name = billing', "omitted_settings"),
    ("CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM missing; END'", "function_bodies"),
    (f"{PAYMENTS} GRANT SELECT ON payments TO PUBLIC", "privileges"),
    ('ALTER DATABASE :"DBNAME" SET plpgsql.variable_conflict = use_column', "plpgsql.variable_conflict"),
    ('ALTER DATABASE :"DBNAME" SET plpgsql.check_asserts = off', "plpgsql.check_asserts"),
    (
        f"{PAYMENTS} CREATE TABLE t (id int REFERENCES payments); ALTER TABLE t DISABLE TRIGGER ALL",
        "disabled_constraints",
    ),
    ('ALTER DATABASE :"DBNAME" SET row_security = off', "omitted_settings"),
    (
        """CREATE MATERIALIZED VIEW a AS SELECT 1; CREATE MATERIALIZED VIEW b AS TABLE a;
        REFRESH MATERIALIZED VIEW a WITH NO DATA""",
        "unpopulated_views",
    ),
    ("DROP SCHEMA public; CREATE SCHEMA app; CREATE TABLE app.t (id int)", "public_schema"),
    ("CREATE TABLE t (id int); ALTER SCHEMA public RENAME TO app", "public_schema"),
]

# Scripts that follow `PAYMENTS`, by the note that must list their object `noted`.
NOTES = {
    "index_methods": "CREATE INDEX noted ON payments USING brin (id)",
    "included_columns": "CREATE TABLE t (a int, b int); CREATE UNIQUE INDEX noted ON t (a) INCLUDE (b)",
    "publications": "CREATE PUBLICATION noted FOR TABLE payments",
    "unread_views": "CREATE VIEW noted AS SELECT pg_sleep(60)::text FROM payments",
    "dynamic_sql": "CREATE FUNCTION noted() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE ''; END $$",
}

# Scripts that restrict the owner of a database, and what it then lacks.
RESTRICTIONS = {
    "REVOKE DELETE ON payments FROM {role}": "DELETE on public.payments",
    "CREATE SCHEMA audit; GRANT USAGE ON SCHEMA audit TO {role}": "CREATE on schema audit",
    "CREATE FUNCTION f() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION f FROM PUBLIC": "EXECUTE on public.f()",
    "CREATE SEQUENCE ids; GRANT SELECT ON ids TO {role}": "UPDATE on public.ids",
    "CREATE TABLE t (); GRANT ALL ON t TO {role}": (
        "ALTER and DROP on public.f(), public.ids, public.t, schema audit"
    ),
    "REVOKE TRIGGER ON payments FROM {role}": "TRIGGER on public.payments",
    "REVOKE ALL ON FUNCTION pg_sleep FROM PUBLIC": "EXECUTE on pg_sleep(double precision), public.f()",
    "REVOKE ALL ON pg_stat_activity FROM PUBLIC": "SELECT on pg_stat_activity",
    'REVOKE CREATE ON DATABASE :"DBNAME" FROM {role}': "CREATE on schema audit, the database",
    "CREATE TYPE state AS ENUM (); REVOKE ALL ON TYPE state FROM PUBLIC": (
        "USAGE on public.ids, type public.state"
    ),
}


@dataclass(frozen=True)
class Migration:
    servers: Servers
    source_url: str
    name: str

    def run_db_command(self, *arguments: str) -> str:
        servers = self.servers
        return run_command(servers.celldb, "db", "--config", servers.config, *arguments).strip()

    def create_import_command(self, *options: str) -> list[str | Path]:
        servers = self.servers
        return [servers.celldb, "db", "--config", servers.config, "import", self.name, *options]

    def start_import(self, *options: str, programs: Path | None = None) -> subprocess.Popen[str]:
        directories = [programs, self.servers.postgres_bin, os.environ["PATH"]]
        path = os.pathsep.join(str(directory) for directory in directories if directory)
        return subprocess.Popen(
            self.create_import_command(*options),
            env=os.environ | {"CELLDB_IMPORT_URL": self.source_url, "PATH": path, "PGTZ": "UTC"},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def run_import(self, *options: str, programs: Path | None = None) -> str:
        return self.capture_import(*options, programs=programs)[0]

    def capture_import(self, *options: str, programs: Path | None = None) -> tuple[str, str]:
        """Returns the URL and the messages of an import that must succeed."""
        process = self.start_import(*options, programs=programs)
        url, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        assert process.returncode == 0, errors
        return url.strip(), errors

    def check_refusal(self, expected: str, *options: str, programs: Path | None = None) -> str:
        process = self.start_import(*options, programs=programs)
        output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        assert process.returncode == 1 and not output and expected in errors, errors
        assert not self.has_target()
        return errors

    def has_target(self) -> bool:
        return self.name in self.run_db_command("list").split()

    def run_on_source(self, script: str) -> str:
        return self.servers.run_psql(self.source_url, script)


@contextmanager
def create_migration(
    servers: Servers, script: str, locale: str = "LOCALE 'C.UTF-8'"
) -> Iterator[Migration]:
    with servers.create_postgres_database(locale) as source_url:
        migration = Migration(servers, source_url, f"Import-{uuid.uuid4().hex}")
        migration.run_on_source(script)
        try:
            yield migration
        finally:
            if migration.has_target():
                migration.run_db_command("delete", migration.name)


@contextmanager
def wrap_pg_dump(servers: Servers, script: str) -> Iterator[Path]:
    """Yields a directory whose pg_dump runs the shell `script`, with the real one in $PG_DUMP."""
    with tempfile.TemporaryDirectory() as directory:
        wrapper = Path(directory, "pg_dump")
        wrapper.write_text(f"#!/bin/sh\nPG_DUMP='{servers.postgres_bin}/pg_dump'\n{script}\n")
        wrapper.chmod(0o700)
        yield Path(directory)


def check_answers_survive_import_and_export(servers: Servers) -> None:
    inspection = (DIRECTORY / "inspect_import.sql").read_text()
    with create_migration(servers, (DIRECTORY / "import_cases.sql").read_text()) as migration:
        url = migration.run_import()
        dump = migration.run_db_command("export", migration.name)
        expected = migration.run_on_source(inspection)
        with (
            servers.create_postgres_database("LOCALE 'C.UTF-8'") as postgres_url,
            servers.create_celldb_database() as celldb_url,
        ):
            servers.run_psql(postgres_url, dump)
            servers.run_psql(celldb_url, dump)
            for copy_url in (url, postgres_url, celldb_url):
                actual = servers.run_psql(copy_url, inspection)
                assert actual == expected, f"got\n{actual}\nexpected\n{expected}"


def check_each_difference_needs_acceptance(servers: Servers) -> None:
    script = """CREATE TABLE names (name text COLLATE "de-x-icu" UNIQUE, day date);
        INSERT INTO names VALUES ('a', '2026-01-02');
        ALTER DATABASE :"DBNAME" SET datestyle = german"""
    with create_migration(servers, script, ICU_LOCALE) as migration:
        names = "sort_order,case_mapping,datestyle"
        migration.check_refusal(f"--accept {names},column_collations")
        migration.check_refusal("--accept column_collations", "--accept", names)
        url = migration.run_import("--accept", names, "--accept", "column_collations")
        assert "2026-01-02" in servers.run_psql(url, "TABLE names")


def check_shadowed_builtin_is_a_difference(servers: Servers) -> None:
    script = """CREATE FUNCTION lower(text) RETURNS text RETURN 'custom';
        CREATE DOMAIN money AS bigint;
        ALTER DATABASE :"DBNAME" SET search_path = public, pg_catalog"""
    with create_migration(servers, script) as migration:
        errors = migration.check_refusal("--accept name_resolution")
        assert "public.lower(text)" in errors and "public.money" in errors, errors
        migration.run_on_source('DROP DOMAIN money; ALTER DATABASE :"DBNAME" RESET search_path')
        migration.run_import()


def check_late_refusal_leaves_nothing(servers: Servers) -> None:
    """The index is valid syntax, and is refused only after the rows have been copied."""
    index = "CREATE INDEX refused ON payments (int4multirange(int4range(id, id)))"
    with create_migration(servers, PAYMENTS + index) as migration:
        migration.check_refusal("cannot run CREATE INDEX refused")
        migration.run_on_source("DROP INDEX refused")
        migration.run_import()


def check_changed_content_is_detected(servers: Servers) -> None:
    script = """CREATE TABLE streets (name text, key text GENERATED ALWAYS AS (upper(name)) STORED);
        INSERT INTO streets VALUES ('Straße')"""
    with create_migration(servers, script, ICU_LOCALE) as migration:
        migration.check_refusal("public.streets differs", "--accept=sort_order,case_mapping")


def check_source_failures_leave_nothing(servers: Servers) -> None:
    script = '"$PG_DUMP" "$@"; echo "$@" >&2; test "$PGPASSWORD" = s3cret && exit 7'
    with create_migration(servers, PAYMENTS) as migration, wrap_pg_dump(servers, script) as path:
        url = migration.source_url
        errors = migration.check_refusal("psql has failed", f"--from={url}_missing?password=s3cret")
        errors += migration.check_refusal(
            "pg_dump failed with exit status: 7", f"--from={url}?password=s3cret", programs=path
        )
        assert "--dbname" in errors and "s3cret" not in errors, errors


def check_exit_of_psql_is_reported(servers: Servers) -> None:
    """The request after a dump meets a closed pipe, because pg_dump's wrapper has ended psql."""
    script = 'kill -9 "$(cat "$0.psql_pid")"; "$PG_DUMP" --dbname "$SOURCE_URL" --section pre-data'
    with create_migration(servers, "") as migration:
        script = script.replace("$SOURCE_URL", migration.source_url)
        with wrap_pg_dump(servers, script) as path:
            psql = f"exec '{servers.postgres_bin}/psql' \"$@\""
            (path / "psql").write_text(f"#!/bin/sh\necho $$ > '{path}/pg_dump.psql_pid'\n{psql}\n")
            (path / "psql").chmod(0o700)
            migration.check_refusal("psql has failed", programs=path)


def check_retry_after_kill(servers: Servers) -> None:
    with create_migration(servers, PAYMENTS) as migration:
        with (
            wrap_pg_dump(servers, "echo blocked >&2; read -r line") as path,
            migration.start_import(programs=path) as process,
        ):
            first_line = process.stderr and process.stderr.readline()
            process.kill()
        assert first_line == "blocked\n" and not migration.has_target()
        url = migration.run_import()
        assert servers.run_psql(url, "TABLE payments") == migration.run_on_source("TABLE payments")


def check_one_snapshot_is_copied(servers: Servers) -> None:
    with create_migration(servers, PAYMENTS) as migration:
        expected = migration.run_on_source("TABLE payments")
        insert = "INSERT INTO payments SELECT max(id) + 1 FROM payments"
        script = f'psql -Xq "{migration.source_url}" -c "{insert}" && "$PG_DUMP" "$@"'
        with wrap_pg_dump(servers, script) as path:
            url = migration.run_import(programs=path)
        assert servers.run_psql(url, "TABLE payments") == expected
        assert "(3 rows)" in migration.run_on_source("TABLE payments")


def check_password_leaves_the_arguments(servers: Servers) -> None:
    script = 'tr "\\0" " " < /proc/$PPID/cmdline >&2; test "$PGPASSWORD" = s3cret && exit 7'
    with create_migration(servers, PAYMENTS) as migration, wrap_pg_dump(servers, script) as path:
        url = f"{migration.source_url}?password=s3cret"
        for options in ([f"--from={url}"], ["--from", url]):
            errors = migration.check_refusal("exit status: 7", *options, programs=path)
            assert migration.name in errors and "s3cret" not in errors, errors


def check_same_answers(servers: Servers, script: str, statements: list[str]) -> None:
    with create_migration(servers, script) as migration:
        actual = list_outcomes(migration.run_import(), statements)
        expected = list_outcomes(migration.source_url, statements)
        assert actual == expected, f"{actual}, expected {expected}"


def check_difference(servers: Servers, script: str, name: str) -> None:
    with create_migration(servers, script) as migration:
        migration.check_refusal(f"--accept {name}\n")
        migration.run_import("--accept", name)


def known_issue_unsupported_built_statement_is_not_named(servers: Servers) -> None:
    script = """CREATE FUNCTION get_word() RETURNS text LANGUAGE plpgsql AS $$ DECLARE word text; BEGIN
        EXECUTE 'SELECT to_ts' || 'vector(''a'')' INTO word; RETURN word; END $$"""
    with create_migration(servers, script) as migration:
        migration.run_on_source("SELECT get_word()")
        assert "0A000" in list_outcomes(migration.run_import(), ["SELECT get_word()"])[0]


def check_note(servers: Servers, script: str, name: str) -> None:
    with create_migration(servers, PAYMENTS + script) as migration:
        _, messages = migration.capture_import()
        assert re.search(f"note {name}: .*\n  .*noted", messages), messages


def check_missing_privileges_need_acceptance(servers: Servers) -> None:
    role = f"role_{uuid.uuid4().hex}"
    script = f"""{PAYMENTS} CREATE ROLE {role} LOGIN PASSWORD '{role}';
        ALTER DATABASE :"DBNAME" OWNER TO {role}; ALTER TABLE payments OWNER TO {role};
        CREATE EXTENSION pgcrypto"""
    with create_migration(servers, script) as superuser_migration:
        source_url = f"{superuser_migration.source_url}?user={role}&password={role}"
        migration = replace(superuser_migration, source_url=source_url)
        migration.run_import()
        migration.run_db_command("delete", migration.name)
        for restriction, expected in RESTRICTIONS.items():
            superuser_migration.run_on_source(restriction.format(role=role))
            for importer in (migration, superuser_migration):
                importer.check_refusal(f"{role} lacks {expected}\n")
        migration.run_import("--accept", "privileges")
    servers.run_psql(servers.postgres_url, f"DROP ROLE {role}")


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    checks = {
        name: partial(check_same_answers, servers, *case) for name, case in SAME_ANSWERS.items()
    }
    for index, (script, name) in enumerate(DIFFERENCES):
        checks[f"difference {index}, {name}"] = partial(check_difference, servers, script, name)
    for name, script in NOTES.items():
        checks[f"note {name}"] = partial(check_note, servers, script, name)
    for check in (
        check_missing_privileges_need_acceptance,
        check_password_leaves_the_arguments,
        check_each_difference_needs_acceptance,
        check_shadowed_builtin_is_a_difference,
        check_late_refusal_leaves_nothing,
        check_changed_content_is_detected,
        check_source_failures_leave_nothing,
        check_exit_of_psql_is_reported,
        check_retry_after_kill,
        check_one_snapshot_is_copied,
        check_answers_survive_import_and_export,
        known_issue_unsupported_built_statement_is_not_named,
    ):
        checks[check.__name__] = partial(check, servers)
    return run_checks(checks)


if __name__ == "__main__":
    sys.exit(main())
