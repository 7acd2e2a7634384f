#!/usr/bin/env python3
"""Record PostgreSQL's outcomes in the case files that the executor's tests run.

    record.py URL FILES    URL is a superuser's connection to PostgreSQL 15 with the C locale.

Blank lines separate the blocks of a file:

    -- schema              The block's SQL creates the database of each following case.
    -- check               The block's SQL is appended to each step of the following cases, until
                           the next schema.
    -- errors: full        Following outcomes have the fields of an error, not only its SQLSTATE.

Any other block is a case: steps that one session runs in a new database. A step is SQL followed by
its outcomes, each on a line that starts with "-- =>". An outcome is the first error, or else the rows
or the command tag of the last statement. The first is that of PostgreSQL's default plan, and any
others are those of its other plans. "?" stands for random rows.

A line that starts with "-- => celldb:" is a known difference: an outcome that no plan of PostgreSQL
gives. Recording keeps it.
"""

import argparse
import os
import re
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus
from psycopg.pq.abc import PGresult

OUTCOME_PREFIX = "-- =>"
DIFFERENCE_PREFIX = "-- => celldb:"
WORKER_COUNT = 8
DISABLED_METHODS = [
    [],
    ["seqscan", "bitmapscan"],
    ["indexscan", "indexonlyscan", "bitmapscan"],
    ["hashjoin", "mergejoin"],
    ["hashjoin", "mergejoin", "material", "memoize"],
    ["nestloop", "mergejoin"],
    ["nestloop", "hashjoin"],
    ["material", "memoize"],
    ["sort"],
    ["hashagg"],
]
ERROR_FIELDS = [
    DiagnosticField.SQLSTATE,
    DiagnosticField.MESSAGE_PRIMARY,
    DiagnosticField.MESSAGE_DETAIL,
    DiagnosticField.TABLE_NAME,
    DiagnosticField.COLUMN_NAME,
    DiagnosticField.CONSTRAINT_NAME,
]


@dataclass(frozen=True)
class Case:
    url: str
    schema: str
    check: str
    has_full_errors: bool
    steps: list[str]
    previous_outcomes: list[str]


def format_outcome(result: PGresult, has_full_errors: bool) -> str:
    if result.status == ExecStatus.FATAL_ERROR:
        fields = map(result.error_field, ERROR_FIELDS if has_full_errors else ERROR_FIELDS[:1])
        return "ERROR " + " | ".join(field.decode() for field in fields if field)
    if result.status != ExecStatus.TUPLES_OK or not result.ntuples or not result.nfields:
        return (result.command_status or b"").decode()
    rows = (
        (result.get_value(row, column) for column in range(result.nfields))
        for row in range(result.ntuples)
    )
    return " ".join(
        ",".join("NULL" if value is None else value.decode() for value in row) for row in rows
    )


def run_case(case: Case, database_name: str, preparation: str) -> list[str]:
    with psycopg.connect(case.url, dbname=database_name, autocommit=True) as connection:
        connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public; SET timezone = UTC")
        connection.execute(f"{case.schema}\n;{preparation}".encode())
        results = (
            connection.pgconn.exec_(f"{step}\n;{case.check}".encode()) for step in case.steps
        )
        return [format_outcome(result, case.has_full_errors).strip() for result in results]


def record_case(case: Case) -> str:
    """Return the block of the case with its outcomes."""
    database_name = f"recorded_{os.getpid()}"
    preparations = [
        analysis + "".join(f"SET enable_{method} = off;" for method in methods)
        for analysis in ["", "".join(f"ANALYZE {name};" for name in list_tables(case.schema))]
        for methods in DISABLED_METHODS
    ]
    with psycopg.connect(case.url, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE {database_name} STRATEGY FILE_COPY".encode())
        try:
            runs = [run_case(case, database_name, text) for text in ["", "", *preparations]]
        finally:
            connection.execute(f"DROP DATABASE {database_name}".encode())
    lines = []
    for step, previous, *outcomes in zip(case.steps, case.previous_outcomes, *runs, strict=True):
        distinct_outcomes = dict.fromkeys(outcomes if len(set(outcomes[:3])) == 1 else "?")
        lines += [step, *(f"{OUTCOME_PREFIX} {text}".rstrip() for text in distinct_outcomes)]
        lines += [line for line in previous.splitlines() if line.startswith(DIFFERENCE_PREFIX)]
    return "\n".join(lines)


def list_tables(schema: str) -> list[str]:
    return re.findall(r"CREATE TABLE (\w+)", schema)


def record_file(url: str, path: Path) -> None:
    blocks = path.read_text("utf-8").strip().split("\n\n")
    schema, check, has_full_errors = "", "", False
    cases = {}
    for index, block in enumerate(blocks):
        if block.startswith("-- schema"):
            schema, check = block, ""
        elif block.startswith("-- check"):
            check = block
        elif block.startswith("-- errors: full"):
            has_full_errors = True
        else:
            parts = re.split(rf"((?:\n{OUTCOME_PREFIX}.*)+)\n?", block)
            cases[index] = Case(url, schema, check, has_full_errors, parts[:-1:2], parts[1::2])
    with ProcessPoolExecutor(WORKER_COUNT) as executor:
        for index, block in zip(cases, executor.map(record_case, cases.values()), strict=True):
            blocks[index] = block
    path.write_text("\n\n".join(blocks) + "\n", "utf-8")
    print(f"{path}: recorded {len(cases)} cases")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("url")
    parser.add_argument("files", nargs="+", type=Path)
    arguments = parser.parse_args()
    for path in arguments.files:
        record_file(arguments.url, path)


if __name__ == "__main__":
    main()
