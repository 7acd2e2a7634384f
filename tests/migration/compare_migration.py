#!/usr/bin/env python3
"""Tests moving an application in and out: a pg_dump restore, SQLAlchemy, Django and an export.

Each scenario runs on a new PostgreSQL database and on a new celldb database, and the two outputs
must be equal. The PostgreSQL URL must allow CREATE DATABASE.
"""

import argparse
import difflib
import re
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 300


def run_command(*command: str | Path, input_text: str | None = None) -> str:
    return subprocess.run(
        command,
        input=input_text,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=TIMEOUT_SECONDS,
    ).stdout


@dataclass(frozen=True)
class Servers:
    celldb: Path
    config: Path
    postgres_bin: Path
    postgres_url: str

    def run_psql(self, url: str, script: str) -> str:
        psql = self.postgres_bin / "psql"
        return run_command(psql, "-X", "-v", "ON_ERROR_STOP=1", url, input_text=script)

    def is_postgres(self, url: str) -> bool:
        return urlsplit(url).netloc == urlsplit(self.postgres_url).netloc

    def run_pg_dump(self, url: str) -> str:
        return run_command(self.postgres_bin / "pg_dump", "--no-owner", url)

    def export_database(self, url: str) -> str:
        if self.is_postgres(url):
            return self.run_pg_dump(url)
        name = urlsplit(url).path.removeprefix("/")
        return run_command(self.celldb, "db", "export", "--config", self.config, name)

    @contextmanager
    def create_postgres_database(self, locale: str = "LOCALE 'C'") -> Iterator[str]:
        name = f"migration_{uuid.uuid4().hex}"
        options = f"TEMPLATE template0 ENCODING 'UTF8' {locale}"
        self.run_psql(self.postgres_url, f"CREATE DATABASE {name} {options}")
        try:
            yield urlsplit(self.postgres_url)._replace(path=f"/{name}").geturl()
        finally:
            self.run_psql(self.postgres_url, f"DROP DATABASE {name} WITH (FORCE)")

    @contextmanager
    def create_celldb_database(self) -> Iterator[str]:
        name = f"migration_{uuid.uuid4().hex}"
        try:
            yield run_command(self.celldb, "db", "create", "--config", self.config, name).strip()
        finally:
            run_command(self.celldb, "db", "delete", "--config", self.config, name)


def restore_dump(servers: Servers, url: str) -> str:
    with servers.create_postgres_database() as source_url:
        servers.run_psql(source_url, (DIRECTORY / "payments_schema.sql").read_text())
        dump = run_command(servers.postgres_bin / "pg_dump", source_url)
    restore_output = servers.run_psql(url, dump)
    return restore_output + servers.run_psql(url, (DIRECTORY / "inspect_restore.sql").read_text())


def export_database(servers: Servers, url: str) -> str:
    return describe_copy(servers, url, servers.export_database)


def run_pg_dump(servers: Servers, url: str) -> str:
    return describe_copy(servers, url, servers.run_pg_dump)


def describe_copy(servers: Servers, url: str, create_dump: Callable[[str], str]) -> str:
    """Fills the database, copies it into PostgreSQL, and describes the copy."""
    for file_name in ("payments_schema.sql", "export_cases.sql"):
        servers.run_psql(url, (DIRECTORY / file_name).read_text())
    dump = create_dump(url)
    with servers.create_postgres_database() as copy_url:
        servers.run_psql(copy_url, dump)
        # celldb prints this view's query inside another. This fails if the name of its column is lost.
        servers.run_psql(copy_url, "CREATE OR REPLACE VIEW older AS SELECT name AS renamed FROM newer")
        description = run_command(servers.postgres_bin / "pg_dump", copy_url)
    # pg_dump puts a random key on these lines.
    return re.sub(r"^\\(un)?restrict .*$", "", description, flags=re.MULTILINE)


def export_stateful_checks(servers: Servers, url: str) -> str:
    """Describes two copies of an export, or the original on PostgreSQL, whose dump cannot load."""
    servers.run_psql(url, (DIRECTORY / "stateful_checks.sql").read_text())
    inspection = """TABLE branches; TABLE closed_branches;
        SELECT conname, convalidated OR conname LIKE 'closed%' FROM pg_constraint
        WHERE connamespace = 'public'::regnamespace ORDER BY 1"""
    if servers.is_postgres(url):
        return 2 * servers.run_psql(url, inspection)
    dump, description = servers.export_database(url), ""
    for create_database in (servers.create_postgres_database, servers.create_celldb_database):
        with create_database() as copy_url:
            servers.run_psql(copy_url, dump)
            description += servers.run_psql(copy_url, inspection)
    return description


def restore_archives(servers: Servers, url: str) -> str:
    """Describes a copy in each kind of server, made through each archive format of pg_dump."""
    servers.run_psql(url, (DIRECTORY / "extension_cases.sql").read_text())
    inspection = "INSERT INTO members VALUES (2, 'BO@example.com', 'FREE'); TABLE archived_plans"
    description = ""
    for options in (["-Fc"], ["-Ft"], ["-Fd", "-j2"], ["-Fc", "--quote-all-identifiers"]):
        with tempfile.TemporaryDirectory() as directory:
            archive = Path(directory, "archive")
            run_command(servers.postgres_bin / "pg_dump", *options, "-f", archive, url)
            for create_database in (servers.create_postgres_database, servers.create_celldb_database):
                with create_database() as copy_url:
                    restore = servers.postgres_bin / "pg_restore"
                    run_command(restore, "--no-owner", "--exit-on-error", "-d", copy_url, archive)
                    description += servers.run_psql(copy_url, inspection)
    return description


def list_archive_dependencies(servers: Servers, url: str) -> str:
    """Describes what each entry of an archive waits for in `pg_restore --jobs`, directly or not."""
    for file_name in ("payments_schema.sql", "export_cases.sql", "dependency_cases.sql"):
        servers.run_psql(url, (DIRECTORY / file_name).read_text())
    with tempfile.TemporaryDirectory() as directory:
        archive = Path(directory, "archive")
        run_command(servers.postgres_bin / "pg_dump", "--format=custom", "--file", archive, url)
        listing = run_command(servers.postgres_bin / "pg_restore", "--list", "--verbose", archive)
    entries = re.findall(r"^(\d+); \d+ \d+ (.*) \S*(?:\n;\s+depends on: (.*))?$", listing, re.MULTILINE)
    names = {number: name for number, name, _ in entries}
    inputs = {number: set(numbers.split()) & names.keys() for number, _, numbers in entries}

    def list_inputs(number: str) -> set[str]:
        return inputs[number].union(*map(list_inputs, inputs[number]))

    # The entries that precede the rows run in one session, and in the order of the archive.
    is_parallel = re.compile(r"(FK |CHECK )?CONSTRAINT|INDEX|TRIGGER|POLICY|ROW|MATERIALIZED VIEW DATA|PUBLICATION")
    is_table = re.compile(r"TABLE (?!DATA|ATTACH)|MATERIALIZED VIEW")
    lines = (
        f"{name} follows {names[other]}"
        for number, name in names.items()
        for other in list_inputs(number)
        if is_parallel.match(name) and (is_parallel.match(names[other]) or is_table.match(names[other]))
    )
    return "\n".join(sorted(lines))


def print_time_constants(servers: Servers, url: str) -> str:
    """ActiveRecord sets this style, and reads a default in another as null."""
    script = """CREATE TABLE plans (term interval DEFAULT 'P30D' CHECK (term < '1 year'),
            terms interval[] DEFAULT '{1 hour}', due timestamptz(3) DEFAULT '2030-01-01 00:00+02',
            deadline timestamptz DEFAULT now() + interval '1 day', note text DEFAULT '30 days');
        CREATE INDEX ON plans (term) WHERE due > '2030-01-01 00:00+00';
        SET intervalstyle = iso_8601; SET timezone = 'Asia/Tokyo';
        SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum;
        SELECT column_default FROM information_schema.columns WHERE table_name = 'plans' ORDER BY ordinal_position;
        SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'plans'::regclass;
        SELECT pg_get_indexdef('plans_term_idx'::regclass)"""
    return servers.run_psql(url, script)


def run_sqlalchemy(_: Servers, url: str) -> str:
    return run_command(sys.executable, DIRECTORY / "sqlalchemy_application.py", url)


def run_django(_: Servers, url: str) -> str:
    return run_command(sys.executable, DIRECTORY / "django_application.py", url)


def compare_outputs(servers: Servers, scenario: Callable[[Servers, str], str]) -> bool:
    with servers.create_postgres_database() as url:
        expected = scenario(servers, url).splitlines()
    with servers.create_celldb_database() as url:
        actual = scenario(servers, url).splitlines()
    for line in difflib.unified_diff(expected, actual, "PostgreSQL", "celldb", lineterm=""):
        print(line)
    print(f"{'ok' if actual == expected else 'FAILED'}: {scenario.__name__}, {len(actual)} lines")
    return actual == expected


def run_checks(checks: Mapping[str, Callable[[], None]]) -> int:
    """Runs every check, also after a failure, and returns the exit status."""
    status = 0
    for name, check in checks.items():
        try:
            check()
            print(f"ok: {name}", flush=True)
        except (AssertionError, subprocess.CalledProcessError) as error:
            print(f"FAILED: {name}: {error}", flush=True)
            status = 1
    return status


def create_argument_parser(description: str) -> argparse.ArgumentParser:
    """Returns a parser for the fields of `Servers`."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--celldb", type=Path, required=True, help="the celldb executable")
    parser.add_argument("--config", type=Path, required=True, help="of a running region")
    parser.add_argument("--postgres-bin", type=Path, required=True, help="holds psql and pg_dump")
    parser.add_argument("--postgres-url", required=True, help="of a running PostgreSQL server")
    return parser


def main() -> int:
    servers = Servers(**vars(create_argument_parser(__doc__).parse_args()))
    scenarios = (
        restore_dump,
        run_sqlalchemy,
        run_django,
        export_database,
        export_stateful_checks,
        run_pg_dump,
        restore_archives,
        list_archive_dependencies,
        print_time_constants,
    )
    results = [compare_outputs(servers, scenario) for scenario in scenarios]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
