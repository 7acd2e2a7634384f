#!/usr/bin/env python3
"""Opens, restores and changes the databases that earlier releases have stored.

A fixture has the data directory of a release, and the statements that must follow with their outcomes.
`--record` writes one with the binary of that release. The release itself gives the outcomes for
schema.sql and changes.sql. With `--postgres-url`, PostgreSQL gives those for generated schemas.
"""

import argparse
import itertools
import json
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psycopg
from compare_migration import run_command
from generated_schemas import PROBE_QUERIES, SETUP, ChangeGenerator, Connection, get_outcome

# For each database, pairs of a statement and its outcome.
Expectations = dict[str, list[tuple[str, str]]]

DIRECTORY = Path(__file__).resolve().parent / "upgrade"
TIMEOUT_SECONDS = 120
GENERATED_CHANGE_COUNT = 60
UNSUPPORTED_OUTCOMES = ("SQLSTATE 0A000", "SQLSTATE 42601")
TABLES = ("typed", "ledger", "grown", "pairs", "rewritten", "entry", "merchant")
INDEXED_QUERIES = (
    *(
        f"SELECT id FROM typed ORDER BY {name}, id LIMIT 30"
        for name in ["b", "s", "n", "f4", "f8", "t", "c", "y", "u", "d", "ts", "i", "m"]
    ),
    "SELECT id FROM typed WHERE s > 0 AND upper(t) < '2'",
    "SELECT * FROM ledger WHERE account = 1 ORDER BY id DESC LIMIT 20",
    "SELECT amount, memo FROM ledger WHERE account = 2",
    "SELECT * FROM entry WHERE merchant_id = 3 ORDER BY id LIMIT 20",
    "SELECT id FROM grown WHERE h = 1.5",
    "SELECT count(*) FROM bare",
    "SELECT * FROM balance",
)
# A query has the rules of this release, even if an index on the same text has those of an earlier one.
INDEXED_CONDITIONS = (
    "codes @> '{USD}'",
    "(codes @> '{USD}') = true",
    "array_position(codes, 'GBP') = 2",
    "i = 2 AND codes && '{GBP}'",
    "i = 2 AND c IN ('x', t)",
    "i = 2 AND f4 IN (0.1, i)",
    "i = 2 AND f4 IN (0.1)",
    "(f4 IN (0.1, i)) = true",
    "CASE f4 WHEN 0.1 THEN 1 WHEN 2 THEN 2 END = 1",
)


def read_statements(file_name: str) -> list[str]:
    return [
        line
        for line in (DIRECTORY / file_name).read_text().splitlines()
        if not line.startswith("--")
    ]


def connect(url: str) -> Connection:
    return psycopg.connect(url, autocommit=True, options="-c timezone=UTC")


class Region:
    def __init__(self, celldb: Path, directory: Path, base_port: int) -> None:
        self.celldb, self.directory, self.base_port = celldb, directory, base_port

    def unpack_fixture(self, path: Path) -> None:
        run_command("tar", "-xJf", path, "-C", self.directory)
        config_path, ports = self.directory / "region.toml", itertools.count(self.base_port)
        config_path.write_text(
            re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda _: str(next(ports)), config_path.read_text())
        )

    def run_command(self, *arguments: str) -> str:
        return run_command(
            self.celldb, *arguments, "--config", self.directory / "region.toml"
        ).strip()

    @contextmanager
    def run_nodes(self) -> Iterator[None]:
        (self.directory / "nodes.json").unlink(missing_ok=True)
        command = [str(self.celldb), "dev", "--archive", "--data-dir", str(self.directory)]
        if not (self.directory / "region.toml").exists():
            command += ["--base-port", str(self.base_port)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                deadline = time.monotonic() + TIMEOUT_SECONDS
                while not (self.directory / "nodes.json").exists():
                    assert process.poll() is None and time.monotonic() < deadline, (
                        "no region started"
                    )
                    time.sleep(0.1)
                yield
            finally:
                process.terminate()


def record_cases(url: str) -> list[tuple[str, str]]:
    probes = [*(f"SELECT r::text FROM {table} r" for table in TABLES), *INDEXED_QUERIES]
    # A deletion fails if it does not find the stored entry of each index.
    deletions = [f"DELETE FROM {table} RETURNING 1" for table in TABLES]
    with connect(url) as connection:

        def record(statements: list[str]) -> list[tuple[str, str]]:
            pairs = [(statement, get_outcome(connection, statement)) for statement in statements]
            return [pair for pair in pairs if pair[1] not in UNSUPPORTED_OUTCOMES]

        comparison = "SELECT (SELECT count(*) FROM merchant WHERE {0}) = (SELECT count(*) FROM all_rows WHERE {0})"
        comparisons = [
            (
                "WITH all_rows AS MATERIALIZED (TABLE merchant) " + comparison.format(condition),
                "[(True,)]",
            )
            for condition in INDEXED_CONDITIONS
        ]
        first_pairs = record(probes) + comparisons + record(read_statements("changes.sql"))
        return first_pairs + comparisons + record(probes + deletions + probes)


def record_generated_schema(url: str, postgres_url: str, seed: int) -> list[tuple[str, str]]:
    """Runs the first half of a history on the release at `url`, and returns the second."""
    with connect(postgres_url) as postgres:
        postgres.execute(b"DROP DATABASE IF EXISTS upgrade_history")
        postgres.execute(b"CREATE DATABASE upgrade_history")
    with (
        connect(postgres_url.rpartition("/")[0] + "/upgrade_history") as postgres,
        connect(url) as release,
    ):
        generator = ChangeGenerator(postgres, seed)
        for index in range(GENERATED_CHANGE_COUNT):
            statement = generator.generate_change() if index else SETUP
            assert get_outcome(release, statement) == get_outcome(postgres, statement), statement
        postgres.execute("SET timezone = 'UTC'")

        def record_probes() -> list[tuple[str, str]]:
            probes = [row[0] for query in PROBE_QUERIES for row in postgres.execute(query.encode())]
            # The ids of new rows would differ, because a restart skips reserved sequence values.
            return [
                (probe, get_outcome(postgres, probe)) for probe in probes if "INSERT" not in probe
            ]

        pairs = record_probes()
        for _ in range(GENERATED_CHANGE_COUNT):
            statement = generator.generate_change()
            pairs.append((statement, get_outcome(postgres, statement)))
        return pairs + record_probes()


def record_fixture(
    region: Region, path: Path, postgres_url: str | None, history_count: int
) -> None:
    expectations: Expectations = {}
    with region.run_nodes():
        url = region.run_command("db", "create", "cases")
        with connect(url) as connection:
            for statement in read_statements("schema.sql"):
                if (outcome := get_outcome(connection, statement)) != "[]":
                    print(f"skipped with {outcome}: {statement}")
        for seed in range(history_count if postgres_url else 0):
            history_url = region.run_command("db", "create", f"history{seed}")
            expectations[f"history{seed}"] = record_generated_schema(
                history_url, postgres_url or "", seed
            )
    with tarfile.open(path, "w:xz") as archive:
        for file in sorted(region.directory.iterdir()):
            if file.name not in ("logs", "nodes.json") and file.suffix != ".log":
                archive.add(file, file.name)
        with region.run_nodes():
            expectations["cases"] = record_cases(url)
        (file := region.directory / "expectations.json").write_text(json.dumps(expectations))
        archive.add(file, file.name)


def check_database(name: str, url: str, pairs: list[tuple[str, str]]) -> int:
    """Returns the number of differences."""
    difference_count = 0
    with connect(url) as connection:
        for statement, expected in pairs:
            if (actual := get_outcome(connection, statement)) != expected:
                print(f"{name}: {statement}: expected {expected[:300]}, actual {actual[:300]}")
                difference_count += 1
    return difference_count


def check_fixture(region: Region, path: Path) -> int:
    """Returns the number of differences."""
    region.unpack_fixture(path)
    expectations: Expectations = json.loads((region.directory / "expectations.json").read_text())
    difference_count = 0
    with region.run_nodes():
        for name, pairs in expectations.items():
            copy_url = region.run_command("db", "restore", name, f"{name}_copy")
            difference_count += check_database(f"{path.name}, copy of {name}", copy_url, pairs)
            url = region.run_command("db", "url", name)
            difference_count += check_database(f"{path.name}, {name}", url, pairs)
    statement_count = sum(map(len, expectations.values()))
    print(f"{path.name}: {statement_count} statements, {difference_count} differences", flush=True)
    return difference_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("celldb", type=Path)
    parser.add_argument(
        "fixtures", type=Path, nargs="*", default=sorted(DIRECTORY.glob("fixtures/*"))
    )
    parser.add_argument("--base-port", type=int, required=True, help="the first of 200 free ports")
    parser.add_argument(
        "--record", action="store_true", help="write the fixture instead of checking it"
    )
    parser.add_argument("--postgres-url", help="it must allow CREATE DATABASE")
    parser.add_argument("--histories", type=int, default=10, help="the number of generated schemas")
    arguments, difference_count = parser.parse_args(), 0
    for path in arguments.fixtures:
        with tempfile.TemporaryDirectory() as directory:
            region = Region(arguments.celldb, Path(directory), arguments.base_port)
            if arguments.record:
                record_fixture(region, path, arguments.postgres_url, arguments.histories)
            else:
                difference_count += check_fixture(region, path)
    return int(difference_count > 0)


if __name__ == "__main__":
    sys.exit(main())
