#!/usr/bin/env python3
"""Tests unmodified PostgreSQL drivers against a local cell, through a frozen and a killed owner.

Each client program checks its driver's features, and then makes numbered payments on one
connection until the `control` table is empty. It prints each acknowledged number, retries only
after 40001, and uses no idempotency key. Every number must then be stored exactly once.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 120
SCHEMA = """
    CREATE TYPE mood AS ENUM ('calm', 'busy');
    CREATE TABLE payments (driver text, number bigint, amount numeric(12, 2));
    CREATE TABLE imports (driver text, id integer);
    CREATE TABLE control (is_running boolean);
    INSERT INTO control VALUES (true);
"""
PGBENCH_MODES = ("simple", "extended", "prepared")
Command = list[str | Path]


def run_command(*command: str | Path, input_text: str | None = None) -> str:
    return subprocess.run(
        command,
        input=input_text,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=600,
    ).stdout.strip()


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


def check_equal(actual: object, expected: object, description: str) -> None:
    if actual != expected:
        raise AssertionError(f"{description}: got {actual!r}, expected {expected!r}")
    print(f"ok: {description}", flush=True)


@contextmanager
def start_process(command: Command, output_path: Path) -> Iterator["subprocess.Popen[bytes]"]:
    with (
        output_path.open("wb") as output,
        subprocess.Popen(command, stdout=output) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()


@dataclass(frozen=True)
class Cell:
    executable: Path
    directory: Path
    postgres_bin: Path

    def run_celldb(self, *arguments: str) -> str:
        return run_command(self.executable, *arguments, "--config", self.directory / "region.toml")

    def run_psql(self, url: str, command: str, input_text: str | None = None) -> str:
        psql = self.postgres_bin / "psql"
        return run_command(psql, "-XAtq", "-c", command, url, input_text=input_text)

    def list_nodes(self) -> list[dict[str, Any]]:
        return list(json.loads((self.directory / "nodes.json").read_text()))

    def find_owner_pid(self, database_name: str) -> int:
        databases = json.loads(self.run_celldb("status", "--json"))["databases"]
        owner = next(entry["owner"] for entry in databases if entry["name"] == database_name)
        return int(next(node["pid"] for node in self.list_nodes() if node["name"] == owner))

    @contextmanager
    def freeze_owner(self, database_name: str) -> Iterator[None]:
        pid = self.find_owner_pid(database_name)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)


def check_psql(cell: Cell, url: str) -> None:
    cell.run_psql(url, "CREATE TABLE notes (id integer PRIMARY KEY, body text)")
    rows = '1,"a,b"\n2,'
    cell.run_psql(url, r"\copy notes from pstdin csv", input_text=rows)
    check_equal(cell.run_psql(url, r"\copy notes to stdout csv"), rows, r"psql \copy")
    for command, expected in (
        (r"\dt", "public|notes|"),
        (r"\d notes", "id|integer|"),
        (r"\l", "|UTF8|"),
    ):
        check_equal(expected in cell.run_psql(url, command), True, f"psql {command}")
    for old_text, new_text, message in (
        ("@", "x@", "password authentication failed"),
        ("/psql?", "/missing?", 'database "missing" does not exist'),
    ):
        command_line: Command = [
            cell.postgres_bin / "psql",
            "-Xw",
            url.replace(old_text, new_text),
        ]
        result = subprocess.run(command_line, capture_output=True, text=True, check=False)
        check_equal(message in result.stderr, True, f"psql reports: {message}")


def check_pgbench(cell: Cell, url: str) -> None:
    """pgbench exits with an error if a client aborts, and counts 40001 as a failed transaction."""
    pgbench = cell.postgres_bin / "pgbench"
    run_command(pgbench, "--initialize", "--quiet", url)
    for mode in PGBENCH_MODES:
        for script in ("tpcb-like", "simple-update", "select-only"):
            report = run_command(pgbench, "-c16", "-t50", "-M", mode, "-b", script, url)
            check_equal("processed: 800/800" in report, True, f"pgbench {script}, {mode}")
    count_query = "SELECT count(*) FROM pgbench_history"
    for mode in PGBENCH_MODES:
        run_command(pgbench, "--initialize", "--quiet", url)
        command: Command = [
            pgbench,
            "-n",
            "-c16",
            "-T4",
            "--max-tries=0",
            "-M",
            mode,
            url,
        ]
        report_path = cell.directory / "pgbench.txt"
        with start_process(command, report_path) as process:
            wait_until(lambda: cell.run_psql(url, count_query) != "0", "pgbench commit")
            with cell.freeze_owner("pgbench"):
                check_equal(
                    process.wait(TIMEOUT_SECONDS),
                    0,
                    f"pgbench through a takeover, {mode}",
                )
        expected_line = f"actually processed: {cell.run_psql(url, count_query)}\n"
        check_equal(
            expected_line in report_path.read_text(),
            True,
            "pgbench committed what it counted",
        )


def install_node_packages() -> None:
    run_command("npm", "ci", "--silent", "--prefix", DIRECTORY)
    run_command("npm", "run", "--silent", "--prefix", DIRECTORY, "check")


def build_example(name: str) -> Command:
    """Returns the command that runs the example `name` of the gateway crate."""
    # With the workspace's manifest, Cargo reuses the artifacts of `cargo test --workspace`.
    manifest = DIRECTORY.parents[1] / "Cargo.toml"
    options: Command = ["--quiet", "--manifest-path", manifest, "--example", name]
    run_command("cargo", "build", *options)
    return ["cargo", "run", *options, "--"]


def list_script_clients(jdbc_jar: Path) -> dict[str, Command]:
    return {
        "psycopg": [sys.executable, DIRECTORY / "psycopg_client.py"],
        "asyncpg": [sys.executable, DIRECTORY / "asyncpg_client.py"],
        "node-postgres": ["node", DIRECTORY / "node_client.mjs"],
        "jdbc": ["java", "-cp", jdbc_jar, DIRECTORY / "JdbcClient.java"],
    }


def build_clients(jdbc_jar: Path) -> dict[str, Command]:
    install_node_packages()
    return list_script_clients(jdbc_jar) | {
        "tokio-postgres": build_example("tokio_postgres_client")
    }


def fail_owners(cell: Cell) -> Iterator[str]:
    with cell.freeze_owner("drivers"):
        yield "while the owner is frozen"
    yield "after the former owner wakes"
    os.kill(cell.find_owner_pid("drivers"), signal.SIGKILL)
    yield "after the owner is killed"


def check_drivers(cell: Cell, url: str, clients: dict[str, Command], faults: Iterator[str]) -> None:
    """Each step of `faults` brings about a situation, in which every client must make payments."""
    cell.run_psql(url, SCHEMA)
    with ExitStack() as stack:
        processes = {
            name: stack.enter_context(start_process([*command, url], cell.directory / name))
            for name, command in clients.items()
        }

        def count_payments(name: str) -> int:
            return len((cell.directory / name).read_text().splitlines())

        def wait_for_payments(situation: str) -> None:
            target_counts = {name: count_payments(name) + 20 for name in processes}
            wait_until(
                lambda: (
                    any(process.poll() is not None for process in processes.values())
                    or all(count_payments(name) >= count for name, count in target_counts.items())
                ),
                f"payments {situation}",
            )
            for name, process in processes.items():
                check_equal(process.poll(), None, f"{name} makes payments {situation}")

        wait_for_payments("after its feature checks")
        for situation in faults:
            wait_for_payments(situation)
        cell.run_psql(url, "DELETE FROM control")
        for name, process in processes.items():
            check_equal(process.wait(TIMEOUT_SECONDS), 0, f"{name} exits")
            query = f"SELECT number FROM payments WHERE driver = '{name}' ORDER BY number"
            is_exact = cell.run_psql(url, query) == (cell.directory / name).read_text().strip()
            check_equal(
                is_exact,
                True,
                f"{name} committed {count_payments(name)} payments once each",
            )


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--celldb", type=Path, required=True, help="the celldb executable")
    parser.add_argument("--postgres-bin", type=Path, required=True, help="holds psql and pgbench")
    parser.add_argument("--jdbc-jar", type=Path, default=Path("/usr/share/java/postgresql.jar"))
    parser.add_argument("--base-port", type=int, default=25400)
    return parser.parse_args()


@contextmanager
def start_cell(arguments: argparse.Namespace, *options: str) -> Iterator[Cell]:
    with tempfile.TemporaryDirectory() as directory:
        cell = Cell(arguments.celldb, Path(directory, "region"), arguments.postgres_bin)
        command: Command = [cell.executable, "dev", "--data-dir", cell.directory, *options]
        with start_process(
            [*command, f"--base-port={arguments.base_port}"], Path(directory, "dev")
        ):
            wait_until((cell.directory / "nodes.json").exists, "nodes.json from celldb dev")
            yield cell


def main() -> None:
    arguments = parse_arguments(__doc__)
    clients = build_clients(arguments.jdbc_jar)
    with start_cell(arguments) as cell:
        psql_url, pgbench_url, drivers_url = cell.run_celldb(
            "db", "create", "psql", "pgbench", "drivers"
        ).split()
        check_psql(cell, psql_url)
        check_pgbench(cell, pgbench_url)
        check_drivers(cell, drivers_url, clients, fail_owners(cell))


if __name__ == "__main__":
    main()
