"""Check that the scripts of interleaved sessions expect PostgreSQL's answers.

`crates/session/tests/simulated_cell/interleavings/mod.rs` defines their format.
"""

import argparse
import itertools
import select
import sys
from pathlib import Path

import psycopg
from psycopg import pq
from psycopg.conninfo import make_conninfo
from psycopg.rows import TupleRow

SCRIPT_DIRECTORY = Path(__file__).parents[2] / "crates/session/tests/simulated_cell/interleavings"
POLL_SECONDS = 0.01

Connection = psycopg.Connection[TupleRow]


def summarize_answer(results: list[pq.abc.PGresult]) -> str:
    """Return the error, or else all rows, or else the last command tag."""
    if sqlstate := results[-1].error_field(pq.DiagnosticField.SQLSTATE):
        return f"ERROR {sqlstate.decode()}"
    rows = []
    for result in results:
        for row_index in range(result.ntuples):
            values = (result.get_value(row_index, index) for index in range(result.nfields))
            fields = ("NULL" if value is None else value.decode() for value in values)
            rows.append(f"({','.join(fields)})")
    return " ".join(rows) or (results[-1].command_status or b"").decode()


class Session:
    """A connection whose statement may be waiting for a lock."""

    def __init__(self, url: str) -> None:
        self.connection = psycopg.connect(url, autocommit=True, options="-c timezone=UTC")
        self.results: list[pq.abc.PGresult] = []

    def receive_answer(self, monitor: Connection) -> str:
        """Return the answer to the last statement, or `waits` if another session blocks it."""
        wire = self.connection.pgconn
        while True:
            wire.consume_input()
            if wire.is_busy():
                select.select([wire.socket], [], [], POLL_SECONDS)
                query = "SELECT unnest(pg_blocking_pids(%s))"
                if monitor.execute(query, [wire.backend_pid]).fetchall():
                    return "waits"
            elif result := wire.get_result():
                self.results.append(result)
            else:
                results, self.results = self.results, []
                return summarize_answer(results)


def wait_until_settled(monitor: Connection, database_name: str) -> None:
    """Wait until each session is idle, blocked by another, or blocked by its unread output."""
    query = """SELECT pg_sleep(%s) FROM pg_stat_activity WHERE datname = %s AND state = 'active'
        AND pg_blocking_pids(pid) = '{}' AND wait_event IS DISTINCT FROM 'ClientWrite' LIMIT 1"""
    while monitor.execute(query, [POLL_SECONDS, database_name]).fetchall():
        pass


def run_script(monitor: Connection, url: str, database_name: str, steps: list[str]) -> str | None:
    """Run `steps` on a new database, and describe the first unexpected answer."""
    monitor.execute(f"CREATE DATABASE {database_name}")
    sessions: dict[str, Session] = {}
    try:
        for step in steps:
            request, _, expected = step.partition(" => ")
            name, _, sql = request.partition(":")
            if name not in sessions:
                sessions[name] = Session(make_conninfo(url, dbname=database_name))
            if sql:
                sessions[name].connection.pgconn.send_query(sql.encode())
            actual = sessions[name].receive_answer(monitor)
            if actual != expected and (expected or actual.startswith(("waits", "ERROR"))):
                return f"{step}\n  actual: {actual}"
            wait_until_settled(monitor, database_name)
        return None
    finally:
        for session in sessions.values():
            session.connection.close()
        monitor.execute(f"DROP DATABASE {database_name} WITH (FORCE)")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("postgres_url")
    parser.add_argument("--database-name", default="interleavings", help="the scratch database")
    arguments = parser.parse_args()
    texts = [path.read_text() for path in sorted(SCRIPT_DIRECTORY.glob("*.txt"))]
    scripts = list(itertools.chain.from_iterable(text.split("== ")[1:] for text in texts))
    failure_count = 0
    with psycopg.connect(arguments.postgres_url, autocommit=True) as monitor:
        for script in scripts:
            name, *steps = [line for line in script.splitlines() if line and line[:2] != "--"]
            if failure := run_script(
                monitor, arguments.postgres_url, arguments.database_name, steps
            ):
                print(f"{name}\n  {failure}")
                failure_count += 1
    print(f"summary: scripts={len(scripts)} different={failure_count}")
    return int(failure_count > 0 or not scripts)


if __name__ == "__main__":
    sys.exit(main())
