#!/usr/bin/env python3
"""Runs the pgbench scripts of transactions/ on PostgreSQL and on celldb, at both isolation levels.

Clients are closed-loop, and retry after 40001. The table has the commits per second of each run, the
median share of retried transactions, and the median CPU time of all server processes per commit.
The totals of the tables must agree after each run.
"""

import argparse
import os
import re
import signal
import statistics
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from comparison.celldb import start_celldb
from comparison.options import create_parser, resolve_path
from comparison.postgres import start_postgres
from comparison.system import Deployment, RunningSystem, measure_cpu_seconds, run_command

SCRIPT_DIRECTORY = Path(__file__).resolve().parent / "transactions"
WORKLOADS = ["tpcb", "orders", "hot_account"]
LEVELS = ["SERIALIZABLE", "READ COMMITTED"]
CACHE_MIB = 512
# The number of commits, and whether the totals agree.
AUDIT = """
SELECT (SELECT count(*) FROM history) + (SELECT count(*) FROM payments) + (SELECT count(*) FROM orders),
    (SELECT sum(balance) FROM branches) = (SELECT sum(balance) FROM customers)
    AND (SELECT sum(balance) FROM tellers) = (SELECT coalesce(sum(amount), 0) FROM history)
    AND (SELECT sum(1000000 - quantity) FROM stock) = (SELECT coalesce(sum(quantity), 0) FROM order_lines)
"""


@dataclass(frozen=True)
class Measurement:
    commit_rate: float
    retried_percent: float
    cpu_micros: float


def run_psql(arguments: argparse.Namespace, system: RunningSystem, *options: str) -> str:
    psql = arguments.postgres_bin / "psql"
    return run_command(psql, "-qAtX", "-vON_ERROR_STOP=1", *options, system.urls[0]).strip()


def count_commits(arguments: argparse.Namespace, system: RunningSystem) -> int:
    count, is_consistent = run_psql(arguments, system, f"--command={AUDIT}").split("|")
    if is_consistent != "t":
        sys.exit("the totals of the tables differ")
    return int(count)


def measure_script(arguments: argparse.Namespace, system: RunningSystem, path: Path) -> Measurement:
    options = ["--no-vacuum", "--protocol=prepared", "--max-tries=0", "--jobs=4", f"--file={path}"]
    options += [f"--client={arguments.clients}", f"--time={arguments.duration}"]
    earlier_count, earlier_seconds = count_commits(arguments, system), measure_cpu_seconds(system)
    report = run_command(arguments.postgres_bin / "pgbench", *options, system.urls[0])
    cpu_seconds = measure_cpu_seconds(system) - earlier_seconds
    count, retried_percent, rate = (
        float(re.findall(pattern, report)[0])
        for pattern in [r"processed: (\d+)", r"retried: \d+ \(([\d.]+)%", r"tps = ([\d.]+)"]
    )
    if (stored_count := count_commits(arguments, system) - earlier_count) != count:
        sys.exit(f"pgbench has counted {count} commits, and the tables have {stored_count}")
    return Measurement(rate, retried_percent, cpu_seconds / count * 1e6)


def run_workloads(
    arguments: argparse.Namespace, executable: Path | None
) -> Iterator[tuple[str, Measurement]]:
    """Starts an empty cell of `executable`, or PostgreSQL, and measures each workload and level."""
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory:
        deployment = Deployment(Path(directory).resolve(), arguments.server_cpus, 1, CACHE_MIB)
        if executable:
            port = arguments.base_port + 10
            server = start_celldb(deployment, executable, port, has_zone_down=False)
        else:
            server = start_postgres(deployment, arguments.postgres_bin, arguments.base_port)
        with server as system:
            run_psql(arguments, system, f"--file={SCRIPT_DIRECTORY / 'schema.sql'}")
            path = deployment.directory / "script.sql"
            for name in arguments.workloads:
                text = (SCRIPT_DIRECTORY / f"{name}.sql").read_text()
                for level in LEVELS:
                    if not executable:
                        run_psql(
                            arguments,
                            system,
                            "--command=ANALYZE branches, customers, products, stock",
                        )
                    path.write_text(text.replace("BEGIN;", f"BEGIN ISOLATION LEVEL {level};"))
                    yield f"{name} | {level}", measure_script(arguments, system, path)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--baseline", type=resolve_path, action="append", default=[], help="another celldb binary")
    add("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    add("--clients", type=int, default=32, help="default: %(default)s")
    add("--duration", type=int, default=5, help="seconds per run; default: %(default)s")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, map(int, arguments.client_cpus.split(",")))
    results: dict[tuple[str, str], list[Measurement]] = defaultdict(list)
    for executable in [None, *arguments.baseline, arguments.celldb] * arguments.repeats:
        for name, measurement in run_workloads(arguments, executable):
            results[name, executable.name if executable else "PostgreSQL"].append(measurement)
    print("| Workload | Level | System | Commits/s | Retried, % | CPU, µs |")
    print("|---|---|---|---|---|---|")
    for (name, system), runs in sorted(results.items()):
        rates = ", ".join(f"{run.commit_rate:.0f}" for run in runs)
        retried_percent = statistics.median(run.retried_percent for run in runs)
        cpu_micros = statistics.median(run.cpu_micros for run in runs)
        print(f"| {name} | {system} | {rates} | {retried_percent:.1f} | {cpu_micros:.0f} |")


if __name__ == "__main__":
    main()
