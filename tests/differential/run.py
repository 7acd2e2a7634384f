#!/usr/bin/env python3
"""Sends seeded random queries and writes to celldb and to PostgreSQL 15, and compares the answers.

An answer is the rows in the text format, the column names and types, the inferred parameter types,
the command tag or the SQLSTATE with its constraint, and the transaction status. A refusal (0A000)
is a difference, unless refused_statements.txt lists the statement. That file covers the default seeds.

Both URLs must name databases with the C locale that hold no tables of value: the test drops and
creates tables.
"""

import argparse
import hashlib
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import call_positions
from namesakes import generate_namesake_statements
from nested_queries import generate_nested_statements
from psycopg import pq
from psycopg.pq.abc import PGconn, PGresult
from side_effects import generate_effect_statements
from statements import SCHEMA, TABLES, Statement, StatementGenerator

FIRST_USER_OID = 16384
REFUSAL_STATE = "0A000"
REFUSED_DIGESTS = set(Path(__file__).with_name("refused_statements.txt").read_text().splitlines())
STATEMENTS_PER_DATA_SET = 500
NESTED_STATEMENTS_PER_DATA_SET = 100
INDEPENDENT_STATEMENTS_PER_DATA_SET = 150
CALL_STATEMENTS_PER_DATA_SET = 100
# Each entry lists the planner methods to disable.
PLAN_VARIANTS = (
    "",
    "hashjoin",
    "hashjoin mergejoin",
    "nestloop",
    "seqscan",
    "indexscan bitmapscan",
    "hashjoin mergejoin memoize material",
    "hashagg",
    "sort",
)
# Statements whose calls PostgreSQL 18 omits, with the join that has them. Version 15 keeps that join.
CALL_FREE_STATEMENTS = {
    (
        "SELECT t2.id FROM pairs, (SELECT (3) AS id FROM pairs LEFT JOIN items t3 ON item_id = t3.id "
        "AND (log_call(6, t3.id) > 1)) t2 WHERE EXISTS (SELECT FROM items)"
    )
}
TIME_ZONES = ("UTC", "America/New_York", "Asia/Kolkata")
Answer = dict[str, object]


def decode_text(value: bytes | None) -> str | None:
    return None if value is None else value.decode()


def describe_result(result: PGresult, statement: Statement) -> Answer:
    if result.status == pq.ExecStatus.FATAL_ERROR:
        state = decode_text(result.error_field(pq.DiagnosticField.SQLSTATE))
        if state is None:
            raise ConnectionError(f"{result.error_message!r} in {statement.sql}")
        if statement.has_unordered_errors and state[:2] in ("22", "23"):
            return {"error": "invalid row"}
        constraint = decode_text(result.error_field(pq.DiagnosticField.CONSTRAINT_NAME))
        return {"error": state, "constraint": constraint}
    columns = range(result.nfields)
    rows = [
        [decode_text(result.get_value(row, i)) for i in columns] for row in range(result.ntuples)
    ]
    return {
        "tag": decode_text(result.command_status),
        "columns": [
            (decode_text(result.fname(i)), min(result.ftype(i), FIRST_USER_OID)) for i in columns
        ],
        "rows": rows if statement.is_ordered else sorted(rows, key=repr),
    }


def execute_statement(connection: PGconn, statement: Statement) -> tuple[Answer, str]:
    """Returns the answer, and the error message, which is not compared."""
    answer: Answer = {}
    if statement.parameters is None:
        result = connection.exec_(statement.sql.encode())
    elif (
        result := connection.prepare(b"", statement.sql.encode())
    ).status == pq.ExecStatus.COMMAND_OK:
        description = connection.describe_prepared(b"")
        oids = map(description.param_type, range(description.nparams))
        answer["parameters"] = [min(oid, FIRST_USER_OID) for oid in oids]
        values = [None if value is None else value.encode() for value in statement.parameters]
        # The annotation omits None, which libpq accepts as SQL NULL.
        result = connection.exec_prepared(b"", values)  # type: ignore[arg-type]
    answer |= describe_result(result, statement)
    answer["status"] = pq.TransactionStatus(connection.transaction_status).name
    return answer, decode_text(result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY)) or ""


def count_calls(connection: PGconn, sql: str, disabled_methods: str = "") -> Answer:
    """Returns the error of `sql`, or the number of calls with each tag."""
    settings = [f"SET LOCAL enable_{method} = off" for method in disabled_methods.split()]
    script = "; ".join(["BEGIN", *settings, sql, call_positions.CALL_COUNT_QUERY])
    answer, _ = execute_statement(connection, Statement(script))
    connection.exec_(b"ROLLBACK")
    return answer


@dataclass
class Comparison:
    celldb: PGconn
    postgres: PGconn
    counts: Counter[str] = field(default_factory=Counter)

    def count_refusal(self, sql: str, message: str = "") -> None:
        digest = hashlib.sha256(sql.encode()).hexdigest()[:16]
        if digest in REFUSED_DIGESTS:
            self.counts["refused"] += 1
        else:
            self.counts["different"] += 1
            print(f"new refusal {digest}: {message}\n  {sql}")

    def compare(self, statement: Statement, *, may_refuse: bool = False) -> bool:
        """Returns whether the answers are the same."""
        actual, message = execute_statement(self.celldb, statement)
        if may_refuse and actual.get("error") == REFUSAL_STATE:
            self.count_refusal(statement.sql, message)
            # An error aborts an open transaction.
            self.postgres.exec_(b"SELECT 1 / 0")
            return True
        expected, expected_message = execute_statement(self.postgres, statement)
        self.counts["same" if actual == expected else "different"] += 1
        if actual != expected:
            print(f"different: {statement.sql} {statement.parameters or ''}")
            for name, answer, other, text in (
                ("expected", expected, actual, expected_message),
                ("actual", actual, expected, message),
            ):
                changes = {key: value for key, value in answer.items() if other.get(key) != value}
                print(f"  {name}: {changes!s:.400} {text}")
        return actual == expected

    def run_data_set(self, seed: int) -> None:
        """Runs random statements on new tables, until the tables differ."""
        random = Random(seed)
        for sql in (
            "ROLLBACK",
            f"SET TIME ZONE '{random.choice(TIME_ZONES)}'",
            f"DROP TABLE IF EXISTS {', '.join(TABLES)}; DROP TYPE IF EXISTS status",
            SCHEMA,
        ):
            self.compare(Statement(sql))
        for index in range(STATEMENTS_PER_DATA_SET):
            generator = StatementGenerator(random, has_parameters=random.random() < 0.3)
            is_loading = index < STATEMENTS_PER_DATA_SET // 2 and index % 5 > 0
            statement = (
                generator.generate_insert() if is_loading else generator.generate_statement()
            )
            is_same = self.compare(statement, may_refuse=True)
            if self.postgres.transaction_status == pq.TransactionStatus.INERROR:
                self.compare(Statement(random.choice(["ROLLBACK TO retry", "COMMIT"])))
            if not is_same:
                print(f"  in statement {index} of --seed {seed}")
                self.compare(Statement("ROLLBACK"))
            if (not is_same or index % 50 == 49) and not self.compare_tables():
                return

    def run_nested_statements(self, seed: int) -> None:
        """Runs nested queries and writes on new tables, until an answer differs."""
        self.compare(Statement("ROLLBACK"))
        # Compiling these queries to machine code takes PostgreSQL far longer than running them.
        self.postgres.exec_(b"SET jit = off")
        for statement in generate_nested_statements(seed, NESTED_STATEMENTS_PER_DATA_SET):
            if not self.compare(statement, may_refuse=True):
                print(f"  in the nested statements of --seed {seed}")
                return

    def run_independent_statements(self, statements: Iterator[Statement], seed: int) -> None:
        """Runs statements of which none depends on the outcome of another."""
        self.compare(Statement("ROLLBACK"))
        for statement in statements:
            if not self.compare(statement, may_refuse=True):
                print(f"  with --seed {seed}")

    def run_call_statements(self, seed: int) -> None:
        """Expects a listed refusal, or the call counts of one of PostgreSQL's plans."""
        self.compare(Statement(call_positions.SCHEMA))
        for sql in call_positions.generate_call_statements(seed, CALL_STATEMENTS_PER_DATA_SET):
            actual = count_calls(self.celldb, sql)
            if actual.get("error") == REFUSAL_STATE:
                self.count_refusal(sql)
            elif (sql in CALL_FREE_STATEMENTS and actual.get("rows") == []) or any(
                count_calls(self.postgres, sql, plan) == actual for plan in PLAN_VARIANTS
            ):
                self.counts["same"] += 1
            else:
                self.counts["different"] += 1
                print(f"different: {sql}\n  expected: {count_calls(self.postgres, sql)}")
                print(f"  actual: {actual}\n  with --seed {seed}")
        self.compare(Statement(call_positions.CLEANUP))

    def report_counts(self) -> bool:
        """Returns whether no answer differed."""
        same, refused, different = (self.counts[key] for key in ("same", "refused", "different"))
        print(f"same={same} refused={refused} different={different}")
        return different == 0

    def compare_tables(self) -> bool:
        return all(self.compare(Statement(f"TABLE {table}")) for table in TABLES)


def open_connection(url: str) -> PGconn:
    connection = pq.PGconn.connect(url.encode())
    if connection.status != pq.ConnStatus.OK:
        raise ConnectionError(connection.error_message.decode())
    connection.notice_handler = lambda _: None
    connection.exec_(b"SET TIME ZONE 'UTC'")
    return connection


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("celldb_url")
    parser.add_argument("postgres_url")
    parser.add_argument("--seed", type=int, default=1, help="the seed of the first data set")
    parser.add_argument("--data-sets", type=int, default=10, help="each has about 1,550 statements")
    arguments = parser.parse_args()
    comparison = Comparison(
        open_connection(arguments.celldb_url), open_connection(arguments.postgres_url)
    )
    for seed in range(arguments.seed, arguments.seed + arguments.data_sets):
        comparison.run_data_set(seed)
        comparison.run_nested_statements(seed)
        for generate in (generate_namesake_statements, generate_effect_statements):
            statements = generate(seed, INDEPENDENT_STATEMENTS_PER_DATA_SET)
            comparison.run_independent_statements(statements, seed)
        comparison.run_call_statements(seed)
    return int(not comparison.report_counts())


if __name__ == "__main__":
    sys.exit(main())
