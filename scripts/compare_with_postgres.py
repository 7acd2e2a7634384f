#!/usr/bin/env python3
"""Runs `celldb bench` alternately against celldb and PostgreSQL, on the same cores.

Scenarios:
  cost        server CPU per request of the sale, at --rate
  rate        highest rate of the sale that meets the latency objective; celldb has a zone down,
              and with --cold PostgreSQL has a standby down
  hot-tenant  highest rate of payments to one account, with 1 ms between zones (needs root)
"""

import argparse
import itertools
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Any

from comparison import cold_data
from comparison.celldb import SETTLING_SECONDS, start_celldb
from comparison.options import create_parser
from comparison.postgres import start_postgres
from comparison.region import check_answers
from comparison.system import Deployment, RunningSystem, count_stored_bytes
from comparison.zone_delay import measure_round_trip_ms, start_zone_delay

Report = dict[str, Any]
Figures = dict[str, float]
Bench = Callable[..., Report]

SYSTEMS = ["postgres", "celldb"]
STORED_PARTS = {"postgres": ["base", "pg_wal"], "celldb": ["pages", "log"]}
# Each system is measured with whichever pool size suits it best.
SALE_POOL_SIZES = [16, 64]
HOT_TENANT_POOL_SIZES = [4, 16, 64, 256]
MIN_RATE = 250.0
BISECTION_COUNT = 3


def run_bench(arguments: argparse.Namespace, system: RunningSystem, *options: str) -> Report:
    """Runs one benchmark. Failed requests are expected in overload; wrong answers never are."""
    command = ["taskset", "--cpu-list", arguments.client_cpus, arguments.celldb, "bench", "--json"]
    command += ["--url-file=-", f"--server-pid={','.join(system.server_pids)}"]
    command.append(f"--history={arguments.history}")
    # A saturated system spends its time on requests that are about to time out, so the
    # saturation throughput is measured with a timeout that none reaches.
    timeout_seconds = 40 if arguments.scenario == "hot-tenant" else 2
    command += [f"--request-timeout={timeout_seconds}", *options]
    if arguments.cold:
        device_path = arguments.data_dir or tempfile.gettempdir()
        command += [*cold_data.BENCH_OPTIONS, f"--device-of={device_path}"]
        command.append(f"--threads={cold_data.CLIENT_THREAD_COUNT}")
    urls = "\n".join(system.urls)
    result = subprocess.run(command, input=urls, text=True, capture_output=True, check=False)
    if not result.stdout:
        sys.exit(result.stderr)
    report: Report = json.loads(result.stdout)
    check_answers(report)
    p99 = ", ".join(
        f"{kind} {summary['p99_ms']:.1f}" for kind, summary in report["latency"].items()
    )
    totals = f"{report['achieved_rate']:.0f}/s, {report['failures']['count']} failed"
    cost = f"{get_cpu_us(report):.0f} µs"
    if counts := report["counts_per_request"]:
        cost += f", {counts['device_reads']:.2f} reads, {counts['device_writes']:.2f} writes"
    print(f"  {' '.join(options)}: {totals}, {cost}, p99 ms: {p99}", file=sys.stderr)
    return report


def get_cpu_us(report: Report) -> float:
    return float(sum(report["server_cpu_us"].values()))


def get_costs(report: Report) -> Figures:
    figures = {"CPU µs per request": get_cpu_us(report)}
    if counts := report["counts_per_request"]:
        operation_count = counts["device_reads"] + counts["device_writes"]
        figures["device operations per 1,000 requests"] = 1000 * operation_count
    return figures


def measure_cost(bench: Bench, rate: float, pool_sizes: list[int]) -> Figures:
    reports = [bench(f"--rate={rate}", f"--pool-size={size}") for size in pool_sizes]
    reports = [report for report in reports if report["passed"]]
    if not reports:
        sys.exit(f"requests failed at --rate {rate}; choose a lower rate")
    return get_costs(min(reports, key=get_cpu_us))


def measure_sustained_rate(bench: Bench, first_rate: float, pool_sizes: list[int]) -> Figures:
    """Doubles or halves the rate until the verdict changes, then bisects."""
    figures = {"sustained requests/s": 0.0}

    def is_sustained(rate: float) -> bool:
        reports = (bench(f"--rate={rate:.0f}", f"--pool-size={size}") for size in pool_sizes)
        report = next((report for report in reports if report["meets_latency_objective"]), None)
        if report:
            figures["sustained requests/s"] = rate
            figures.update(get_costs(report))
        return report is not None

    low, high = first_rate, first_rate * 2
    while not is_sustained(low):
        if low < MIN_RATE:
            return figures
        low, high = low / 2, low
    while low >= first_rate and is_sustained(high):
        low, high = high, high * 2
    for _ in range(BISECTION_COUNT):
        middle = (low * high) ** 0.5
        low, high = (middle, high) if is_sustained(middle) else (low, middle)
    return figures


def measure_hot_tenant(bench: Bench) -> Figures:
    """Raises the offered rate for each pool size until the throughput saturates."""
    figures = {}
    for name, percent in [("pipelined payments/s", 0), ("interactive payments/s", 100)]:
        best_rate = 0.0
        for size in HOT_TENANT_POOL_SIZES:
            options = ["--hot-tenant", f"--interactive-percent={percent}", f"--pool-size={size}"]
            is_saturated = False
            while not is_saturated:
                offered_rate = max(2 * best_rate, MIN_RATE)
                rate = bench(*options, f"--rate={offered_rate:.0f}")["achieved_rate"]
                best_rate, is_saturated = max(best_rate, rate), rate < 0.9 * offered_rate
        figures[name] = best_rate
    return figures


def start_system(
    arguments: argparse.Namespace, name: str, directory: Path, is_limited: bool
) -> AbstractContextManager[RunningSystem]:
    database_count = 1 if arguments.scenario == "hot-tenant" else arguments.databases
    deployment = Deployment(directory, arguments.server_cpus, database_count, arguments.cache_mib)
    deployment = replace(deployment, is_reused=arguments.cold)
    if is_limited:
        limit_mib = cold_data.compute_limit_mib(database_count * arguments.history)
        deployment = replace(deployment, cold_limit_mib=max(1, limit_mib))
    has_zone_down = arguments.scenario == "rate" and is_limited == arguments.cold
    if name == "postgres":
        binaries, port = arguments.postgres_bin, arguments.base_port
        return start_postgres(
            deployment, binaries, port, has_zone_down=has_zone_down and is_limited
        )
    port = arguments.base_port + 10
    return start_celldb(deployment, arguments.celldb, port, has_zone_down=has_zone_down)


def create_directory(arguments: argparse.Namespace, stack: ExitStack) -> Path:
    return Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_dir))).resolve()


def load_cold_data(arguments: argparse.Namespace, name: str, stack: ExitStack) -> Path:
    """Loads with large caches. All runs of the system then share the returned directory."""
    directory = create_directory(arguments, stack)
    with start_system(arguments, name, directory, is_limited=False) as system:
        run_bench(arguments, system, *cold_data.LOAD_OPTIONS)
        if name == "celldb":
            time.sleep(SETTLING_SECONDS)
    pages, logs = (count_stored_bytes(directory, part) / 1e6 for part in STORED_PARTS[name])
    print(f"{name} stores {pages:,.0f} MB of pages and {logs:,.0f} MB of logs", file=sys.stderr)
    return directory


def measure_system(
    arguments: argparse.Namespace, name: str, cold_directory: Path | None
) -> Figures:
    with ExitStack() as stack:
        directory = cold_directory or create_directory(arguments, stack)
        system = stack.enter_context(start_system(arguments, name, directory, bool(cold_directory)))

        def bench(*options: str) -> Report:
            common_options = [f"--duration={arguments.duration}", *arguments.options.split()]
            return run_bench(arguments, system, *common_options, *options)

        if arguments.scenario == "cost":
            return measure_cost(bench, arguments.rate, arguments.pool_sizes)
        if arguments.scenario == "rate":
            return measure_sustained_rate(bench, arguments.rate, arguments.pool_sizes)
        return measure_hot_tenant(bench)


def print_table(results: dict[str, dict[str, list[float]]]) -> None:
    print("| Median (range) | PostgreSQL | celldb | celldb / PostgreSQL |\n|---|---|---|---|")
    for figure, runs in results.items():
        medians = {name: statistics.median(values) for name, values in runs.items()}
        cells = [
            f"{medians[name]:,.0f} ({min(runs[name]):,.0f} to {max(runs[name]):,.0f})"
            if name in runs
            else "-"
            for name in SYSTEMS
        ]
        has_ratio = "celldb" in medians and medians.get("postgres")
        ratio = f"{medians['celldb'] / medians['postgres']:.2f}" if has_ratio else "-"
        print(f"| {figure} | {' | '.join(cells)} | {ratio} |")


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("scenario", choices=["cost", "rate", "hot-tenant"])
    add("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    last_cpu = max(os.sched_getaffinity(0))
    add("--relay-cpu", type=int, default=last_cpu, help="for the zone delay; default: %(default)s")
    add("--databases", type=int, default=200, help="default: %(default)s")
    add("--cold", action="store_true", help="cold data; needs PostgreSQL 16 or later")
    add("--history", type=int, help="mean payments per database; default: 1000, or 4500 if cold")
    add("--cache-mib", type=int, default=4096, help="per server process; default: %(default)s")
    add("--rate", type=float, default=10_000, help="fixed or first rate; default: %(default)s")
    add("--duration", type=float, default=20, help="seconds per run; default: %(default)s")
    add("--pool-sizes", type=int, nargs="+", default=SALE_POOL_SIZES, help="default: %(default)s")
    add("--options", default="", help="more options of bench: --options='--warm-up 5'")
    arguments = parser.parse_args()
    if arguments.history is None:
        arguments.history = cold_data.MEAN_HISTORY if arguments.cold else 1000
    return arguments


def main() -> None:
    arguments = parse_arguments()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.scenario == "hot-tenant":
        start_zone_delay(0.001, arguments.relay_cpu)
        print(f"Measured round trip between zones: {measure_round_trip_ms():.2f} ms\n")
    results: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with ExitStack() as stack:
        directories = {
            name: load_cold_data(arguments, name, stack) if arguments.cold else None
            for name in arguments.systems
        }
        for repeat, name in itertools.product(range(1, arguments.repeats + 1), arguments.systems):
            print(f"{name}, run {repeat} of {arguments.repeats}", file=sys.stderr)
            for figure, value in measure_system(arguments, name, directories[name]).items():
                results[figure][name].append(value)
    print_table(results)


if __name__ == "__main__":
    main()
