#!/usr/bin/env python3
"""Runs varied workloads on an instrumented celldb, for scripts/build_release.sh. Needs psycopg.

The compiler optimizes code that no workload runs for size, so besides the sale they cover failovers,
TLS, the archive, the proxy, serializable transactions, bulk loads, index builds, joins and reports.
"""

import argparse
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from compare_queries import DRAW_FUNCTION, parse_file, run_case

QUERY_DIRECTORY = Path(__file__).parent / "queries"
# Instrumented nodes are several times slower, and must not be replaced for that.
CELL_OPTIONS = "--compute-nodes 1 --gateways 1 --failure-timeout-ms 1000"
COMMANDS = [
    "demo --databases 100 --rate 2500 --duration 9 --tls --proxy",
    "demo --databases 40 --rate 1500 --duration 8 --cold --history 1000 --archive --fault none",
    "demo --databases 1 --rate 1500 --duration 4 --fault none",
    "verify --faults kill-owner --rounds 1 --fault-duration 2",
]
# A report runs once with each parameter list.
QUERY_REPETITION_COUNT = 10


def run_query_file(celldb: Path, config: Path, path: Path) -> None:
    command: list[str | Path] = [celldb, "db", "create", path.stem, "--config", config]
    url = subprocess.check_output(command, text=True).strip()
    setup, queries = parse_file(path)
    with psycopg.connect(url, autocommit=True) as connection:
        for statement in [DRAW_FUNCTION, *setup.split(";\n")]:
            connection.execute(statement.encode())
        for cases in queries:
            connection.pgconn.prepare(cases[0].name.encode(), cases[0].sql.encode())
            for case in cases * (1 if cases[0].is_report else QUERY_REPETITION_COUNT):
                run_case(connection, case)


def run_queries(celldb: Path) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen(
            [celldb, "dev", "--data-dir", directory], stdout=subprocess.PIPE, text=True
        ) as region,
    ):
        try:
            if not any("postgresql://" in line for line in region.stdout or []):
                raise SystemExit("celldb dev has ended before it printed a URL")
            config = Path(directory) / "region.toml"
            with ThreadPoolExecutor() as pool:
                paths = sorted(QUERY_DIRECTORY.glob("*.sql"))
                list(pool.map(lambda path: run_query_file(celldb, config, path), paths))
        finally:
            region.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("celldb", type=Path, help="the instrumented binary")
    celldb = parser.parse_args().celldb
    for command in COMMANDS:
        subprocess.run([celldb, *command.split(), *CELL_OPTIONS.split()], check=True)
    run_queries(celldb)


if __name__ == "__main__":
    main()
