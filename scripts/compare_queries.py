#!/usr/bin/env python3
"""Times the queries of one file in scripts/queries on celldb and on PostgreSQL. Needs psycopg.

A file has the SQL that creates and fills its tables, and then queries. Each starts with the line
`-- query NAME` or `-- report NAME`, which may end with a JSON list of parameter lists. The two
servers run a query alternately, with each parameter list in turn, and every answer must be the same.
A statement that writes is rolled back.

Exits with 1 if an answer differs, or if a median time exceeds PostgreSQL's by --max-ratio.
"""

import argparse
import json
import re
import statistics
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

import psycopg
from psycopg.rows import TupleRow

Connection = psycopg.Connection[TupleRow]
HEADER_PATTERN = re.compile(r"^-- (query|report) (\w+) *(.*)$", re.MULTILINE)
WRITE_PATTERN = re.compile(r"\b(INSERT|UPDATE|DELETE|MERGE)\b")
# A pseudo-random number in [0, 1) that is the same on both servers.
DRAW_FUNCTION = """CREATE FUNCTION draw(number bigint, salt bigint) RETURNS float8 IMMUTABLE
LANGUAGE sql AS 'SELECT ((number * 7919 + salt * 104729) % 1000003 * (number + salt * 31) % 1000003
* (number * 13 + salt) % 1000003)::float8 / 1000003'"""
# A query that is slower than this stops after three rounds.
MAX_SECONDS_PER_QUERY = 1.5


@dataclass
class Case:
    name: str
    sql: str
    parameters: list[object]
    is_report: bool
    # For celldb and for PostgreSQL.
    seconds: tuple[list[float], list[float]] = field(default_factory=lambda: ([], []))
    failure: str = ""

    def get_medians(self) -> list[float]:
        return [statistics.median(seconds) for seconds in self.seconds]

    def get_ratio(self) -> float:
        celldb_seconds, postgres_seconds = self.get_medians()
        return celldb_seconds / postgres_seconds


def parse_file(path: Path) -> tuple[str, list[list[Case]]]:
    """Returns the setup, and the cases of each query."""
    setup, *parts = HEADER_PATTERN.split(path.read_text())
    queries = [
        [
            Case(name, sql.strip().rstrip(";"), parameters, kind == "report")
            for parameters in json.loads(lists or "[[]]")
        ]
        for kind, name, lists, sql in zip(*[iter(parts)] * 4, strict=True)
    ]
    return setup, queries


def run_case(connection: Connection, case: Case) -> tuple[float, object]:
    """Returns the seconds, and the rows in the text format or the error."""
    is_write = WRITE_PATTERN.search(case.sql)
    if is_write:
        connection.execute("BEGIN")
    values = [None if value is None else str(value).encode() for value in case.parameters]
    start_time = time.perf_counter()
    # PostgreSQL plans the first five executions for their values, and may then keep one plan.
    result = connection.pgconn.exec_prepared(case.name.encode(), values)  # type: ignore[arg-type]
    seconds = time.perf_counter() - start_time
    if is_write:
        connection.execute("ROLLBACK")
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    if not re.search(r"ORDER BY[^()]*$", case.sql):
        rows.sort(key=repr)
    return seconds, result.error_message or (result.command_status, rows)


def measure_query(connections: list[Connection], cases: list[Case], round_count: int) -> None:
    for connection in connections:
        result = connection.pgconn.prepare(cases[0].name.encode(), cases[0].sql.encode())
        cases[0].failure += result.error_message.decode()
    deadline = time.monotonic() + MAX_SECONDS_PER_QUERY
    for round_index in range(round_count):
        for case in cases:
            results = [run_case(connection, case) for connection in connections]
            for seconds, (duration, _) in zip(case.seconds, results, strict=True):
                seconds.append(duration)
            (_, actual), (_, expected) = results
            if (actual != expected or isinstance(actual, bytes)) and not case.failure:
                case.failure = f"expected {expected!s:.200}, got {actual!s:.200}"
        if round_index >= 2 and time.monotonic() > deadline:
            break


def print_summary(cases: list[Case]) -> None:
    for title, is_report in (("queries", False), ("reports", True)):
        if selected := [case for case in cases if case.is_report == is_report]:
            ratios = [case.get_ratio() for case in selected]
            totals = [sum(case.get_medians()[index] for case in selected) for index in (0, 1)]
            print(
                f"{len(ratios)} {title}: geometric mean {statistics.geometric_mean(ratios):.2f}, "
                f"worst {max(ratios):.1f}, total {totals[0]:.3f} s against {totals[1]:.3f} s"
            )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("celldb_url", help="an empty database")
    add("postgres_url", help="an empty database with the C locale")
    add("file", type=Path)
    add("--skip-setup", action="store_true", help="both databases already have the file's tables")
    add("--filter", default="", help="a regular expression for the names of the queries")
    add("--rounds", type=int, default=9)
    add("--max-ratio", type=float, default=10)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    setup, queries = parse_file(arguments.file)
    urls = (arguments.celldb_url, arguments.postgres_url)
    connections = [psycopg.connect(url, autocommit=True, prepare_threshold=None) for url in urls]
    for connection in connections:
        connection.execute("SET TIME ZONE 'UTC'")
        if not arguments.skip_setup:
            for statement in [DRAW_FUNCTION, *setup.split(";\n")]:
                connection.execute(statement)
        connection.execute("SET statement_timeout = '10s'")
    if not arguments.skip_setup:
        connections[1].execute("VACUUM ANALYZE")
    connections[1].execute("SET max_parallel_workers_per_gather = 0; SET work_mem = '64MB'")
    connections[1].execute("SET jit = off; SET random_page_cost = 1.1")
    print(f"{'':56} celldb ms  PostgreSQL ms  ratio  celldb's slowest ms")
    measured = []
    for cases in queries:
        if re.search(arguments.filter, cases[0].name):
            measure_query(connections, cases, arguments.rounds)
            for case in cases:
                celldb_ms, postgres_ms = (1000 * median for median in case.get_medians())
                print(
                    f"{f'{case.name} {case.parameters or str()}':56.56} {celldb_ms:9.2f} "
                    f"{postgres_ms:14.2f} {case.get_ratio():6.2f} {1000 * max(case.seconds[0]):10.2f} "
                    f"{case.failure and 'FAILED: ' + case.failure}",
                    flush=True,
                )
            measured += cases
    print_summary(measured)
    return int(any(case.failure or case.get_ratio() > arguments.max_ratio for case in measured))


if __name__ == "__main__":
    sys.exit(main())
