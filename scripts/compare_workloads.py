#!/usr/bin/env python3
"""Times daily workloads on PostgreSQL and on celldb, and requires equal answers. Needs psycopg.

The table has the median wall time and the median CPU time of all server processes, in seconds.
"""

import argparse
import os
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

import psycopg
from comparison import workloads
from comparison.celldb import start_celldb
from comparison.options import create_parser
from comparison.postgres import start_postgres
from comparison.system import Deployment, RunningSystem, measure_cpu_seconds
from comparison.workloads import CACHED_SUITE, LOAD, UNCACHED_SUITE, Client, Workload

SYSTEMS = ["postgres", "celldb"]
# Per unit of --scale. The payments and their indexes take about 60 MiB.
LARGE_CACHE_MIB = 512
SMALL_CACHE_MIB = 8
# Replicas apply a commit after its reply, and that CPU time belongs to the same workload.
REPLICATION_DELAY_SECONDS = 0.2


@dataclass(frozen=True)
class Measurement:
    wall_seconds: float
    cpu_seconds: float
    answer: object


def measure_workload(workload: Workload, client: Client, system: RunningSystem) -> Measurement:
    start_cpu_seconds, start_time = measure_cpu_seconds(system), time.perf_counter()
    answer = workload(client)
    wall_seconds = time.perf_counter() - start_time
    time.sleep(REPLICATION_DELAY_SECONDS)
    return Measurement(wall_seconds, measure_cpu_seconds(system) - start_cpu_seconds, answer)


def start_system(
    arguments: argparse.Namespace, name: str, directory: Path, cache_mib: int
) -> AbstractContextManager[RunningSystem]:
    deployment = Deployment(directory, arguments.server_cpus, 1, cache_mib)
    if name == "postgres":
        return start_postgres(deployment, arguments.postgres_bin, arguments.base_port)
    return start_celldb(deployment, arguments.celldb, arguments.base_port + 10, has_zone_down=False)


def run_suite(
    arguments: argparse.Namespace, system_name: str, suite: dict[str, Workload], cache_mib: int
) -> Iterator[tuple[str, Measurement]]:
    """Starts an empty system, loads it, and measures the workloads of `suite`."""
    cache_mib = max(1, round(cache_mib * arguments.scale))
    with (
        tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory,
        start_system(arguments, system_name, Path(directory).resolve(), cache_mib) as system,
        psycopg.connect(system.urls[0], autocommit=True) as connection,
    ):
        pgbench_command = [arguments.postgres_bin / "pgbench"]
        client = Client(system.urls[0], connection, pgbench_command, arguments.scale)
        for name, workload in (LOAD | suite).items():
            measurement = measure_workload(workload, client, system)
            if name in suite:
                print(f"{system_name}, {name}: {measurement.wall_seconds:.2f} s", file=sys.stderr)
                yield name, measurement


def print_table(results: dict[str, dict[str, list[Measurement]]]) -> None:
    print("| Seconds | PostgreSQL | celldb | Ratio | PostgreSQL CPU | celldb CPU |")
    print("|---|---|---|---|---|---|")
    for name, runs in results.items():
        wall = [statistics.median(run.wall_seconds for run in runs[system]) for system in SYSTEMS]
        cpu = [statistics.median(run.cpu_seconds for run in runs[system]) for system in SYSTEMS]
        figures = [*wall, wall[1] / wall[0], *cpu]
        print(f"| {name} | {' | '.join(f'{figure:.2f}' for figure in figures)} |")


def parse_arguments() -> argparse.Namespace:
    names = list(LOAD | CACHED_SUITE | UNCACHED_SUITE)
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--scale", type=float, default=1, help="multiplies the data; 1 is 300,000 payments")
    add("--workloads", nargs="+", choices=names, default=names, metavar="NAME", help=str(names))
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, map(int, arguments.client_cpus.split(",")))
    workloads.generate_tables(int(workloads.PAYMENTS_PER_SCALE * arguments.scale))
    suites = [(LOAD | CACHED_SUITE, LARGE_CACHE_MIB), (UNCACHED_SUITE, SMALL_CACHE_MIB)]
    results: dict[str, dict[str, list[Measurement]]] = defaultdict(lambda: defaultdict(list))
    for suite, cache_mib in suites:
        selection = {name: suite[name] for name in suite if name in arguments.workloads}
        for system in SYSTEMS * arguments.repeats if selection else []:
            for name, measurement in run_suite(arguments, system, selection, cache_mib):
                results[name][system].append(measurement)
                if measurement.answer != results[name][SYSTEMS[0]][0].answer:
                    sys.exit(f"{name}: the answer of {system} differs from PostgreSQL's first")
    print_table(results)


if __name__ == "__main__":
    main()
