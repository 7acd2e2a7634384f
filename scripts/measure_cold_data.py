#!/usr/bin/env python3
"""Measures `celldb demo --cold`, and prints one table row per run.

Scenarios:
  failover  a zone loss at each of --rates, alternately with each of --celldb
  highest   a zone loss at each of --rates, until all runs at one rate meet the stall target
  size      a zone loss at the first of --rates, with databases whose sizes differ by 1,000x
  overload  the first of --rates, with a surge to each of the others in the middle third

The cells stay in --data-dir, so that later calls need not load them again.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
from pathlib import Path

from comparison.cold_data import BENCH_OPTIONS, MEAN_HISTORY
from comparison.options import RELEASE_EXECUTABLE, resolve_path
from comparison.region import Report, check_answers, get_p99_ms
from comparison.system import count_stored_bytes

STALL_TARGET_SECONDS = 1.5
OBJECTIVE_MS = 20
# The time that the targets allow for a return to normal latency.
RECOVERY_SECONDS = 5
SIZE_DATABASE_COUNT = 12
SIZE_HISTORIES = [200, 200_000]
PHASE_COLUMNS = "requests/s, median p99 in ms, CPU µs, device reads + writes"
FAILOVER_COLUMNS = [
    *["Cell", "Offered", "Failed", "Stall, s", "At dark gateways, s", "Objective again, s"],
    *[f"Before: {PHASE_COLUMNS}", "Zone down", "Kernel cache, MiB", "Pages + logs, MB"],
]
OVERLOAD_COLUMNS = [
    *["Surge", f"Before: {PHASE_COLUMNS}", "Surge", "After", "Objective again, s", "Failed"],
    *["Takeovers + handoffs", "Accepted look-ups, payments in the surge: p50/p99 in ms"],
]


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_header(columns: list[str]) -> None:
    print_row(*columns)
    print("|---" * len(columns) + "|")


def run_demo(executable: Path, directory: Path, options: list[str]) -> Report:
    """Failed requests are expected in overload; wrong answers never are."""
    directory.mkdir(parents=True, exist_ok=True)
    command = [str(executable), "demo", "--json", f"--data-dir={directory}"]
    command += [*BENCH_OPTIONS, *options]
    result = subprocess.run(command, text=True, capture_output=True, check=False)
    if not result.stdout:
        sys.exit(f"{' '.join(command)} failed:\n{result.stderr[-600:]}")
    report: Report = json.loads(result.stdout)
    check_answers(report)
    return report


def list_intervals(report: Report, first_third: int, last_third: int) -> list[Report]:
    """Returns the timeline of those thirds of the duration, which are numbered from 1."""
    warm_up, duration = report["options"]["warm_up"], report["options"]["duration"]
    start, end = (warm_up + duration * count / 3 for count in [first_third - 1, last_third])
    return [entry for entry in report["timeline"] if start < entry["end_seconds"] <= end]


def count_successes(interval: Report) -> int:
    summaries = [*interval["latency"].values(), *interval["dark_gateway_latency"].values()]
    return int(sum(summary["count"] for summary in summaries) - interval["failure_count"])


def format_phase(intervals: list[Report]) -> str:
    """Returns the values of `PHASE_COLUMNS`; the costs are per successful request."""
    if not intervals:
        return "-"
    request_count = max(1, sum(map(count_successes, intervals)))
    rate = request_count / (intervals[-1]["end_seconds"] - intervals[0]["start_seconds"])
    p99_ms = statistics.median(map(get_p99_ms, intervals))
    cpu_seconds = sum(sum(entry["server_cpu_seconds"].values()) for entry in intervals)
    reads, writes = (
        sum(entry["counts"].get(name, 0) for entry in intervals) / request_count
        for name in ["device_reads", "device_writes"]
    )
    cpu_us = 1e6 * cpu_seconds / request_count
    return f"{rate:.0f}, {p99_ms:.1f}, {cpu_us:.0f}, {reads:.2f} + {writes:.2f}"


def format_accepted_latency(intervals: list[Report], kind: str) -> str:
    summaries = [entry["accepted_latency"][kind] for entry in intervals]
    medians = (statistics.median(entry[key] for entry in summaries) for key in ["p50_ms", "p99_ms"])
    return "/".join(f"{median:.0f}" for median in medians)


def measure_zone_loss(
    arguments: argparse.Namespace, build_index: int, history: int, rate: float, repeat_index: int
) -> bool:
    """Returns whether the run kept every promise and met the stall target."""
    name = f"{build_index}-{arguments.databases}x{history}"
    options = [f"--databases={arguments.databases}", f"--history={history}", f"--rate={rate}"]
    options += [f"--zone={'abc'[repeat_index % 3]}", *arguments.options.split()]
    directory = arguments.data_dir / name
    report = run_demo(arguments.celldb[build_index], directory, options)
    failover = report["failover"]
    recovery_seconds = failover["recovery_seconds"]
    print_row(
        name,
        f"{rate:.0f}",
        report["failures"]["count"],
        f"{failover['stall_seconds']:.2f}",
        f"{failover['dark_gateway_stall_seconds']:.2f}",
        "never" if recovery_seconds is None else f"{recovery_seconds:.0f}",
        format_phase(list_intervals(report, 1, 1)),
        format_phase(list_intervals(report, 2, 3)[RECOVERY_SECONDS:]),
        report["cold_caches"]["kernel_peak_mib"],
        " + ".join(f"{count_stored_bytes(directory, part) / 1e6:.0f}" for part in ["pages", "log"]),
    )
    return bool(report["passed"] and failover["stall_seconds"] <= STALL_TARGET_SECONDS)


def run_failover_scenario(arguments: argparse.Namespace) -> None:
    print_header(FAILOVER_COLUMNS)
    indexes = range(arguments.repeats), range(len(arguments.celldb))
    for rate, repeat_index, build_index in itertools.product(arguments.rates, *indexes):
        measure_zone_loss(arguments, build_index, MEAN_HISTORY, rate, repeat_index)


def run_highest_scenario(arguments: argparse.Namespace) -> None:
    print_header(FAILOVER_COLUMNS)
    for rate in arguments.rates:
        indexes = range(arguments.repeats)
        if all(measure_zone_loss(arguments, 0, MEAN_HISTORY, rate, index) for index in indexes):
            return


def run_size_scenario(arguments: argparse.Namespace) -> None:
    print_header(FAILOVER_COLUMNS)
    for repeat_index, history in itertools.product(range(arguments.repeats), SIZE_HISTORIES):
        measure_zone_loss(arguments, 0, history, arguments.rates[0], repeat_index)


def run_overload_scenario(arguments: argparse.Namespace) -> None:
    print_header(OVERLOAD_COLUMNS)
    base_rate, *surge_rates = arguments.rates
    directory = arguments.data_dir / f"0-{arguments.databases}x{MEAN_HISTORY}"
    for surge_rate in surge_rates * arguments.repeats:
        options = [f"--databases={arguments.databases}", "--fault=none", f"--rate={base_rate}"]
        options += [f"--surge-rate={surge_rate}", *arguments.options.split()]
        report = run_demo(arguments.celldb[0], directory, options)
        before, surge, after = (list_intervals(report, third, third) for third in [1, 2, 3])
        recovered = (
            index for index, entry in enumerate(after) if get_p99_ms(entry) <= OBJECTIVE_MS
        )
        print_row(
            f"{surge_rate:.0f}",
            *map(format_phase, [before, surge, after[RECOVERY_SECONDS:]]),
            next(recovered, "never"),
            report["failures"]["count"],
            f"{report['takeover_count']} + {report['handoff_count']}",
            ", ".join(format_accepted_latency(surge, kind) for kind in ["lookup", "pipelined"]),
        )


def main() -> None:
    scenarios = {
        "failover": run_failover_scenario,
        "highest": run_highest_scenario,
        "size": run_size_scenario,
        "overload": run_overload_scenario,
    }
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("scenario", choices=scenarios)
    add("--data-dir", type=resolve_path, required=True, help="on the disk to test")
    add("--rates", type=float, nargs="+", required=True, help="requests per second")
    add("--celldb", type=resolve_path, nargs="+", default=[RELEASE_EXECUTABLE], help="executables")
    add("--databases", type=int, help=f"default: 4000, or {SIZE_DATABASE_COUNT} for size")
    add("--repeats", type=int, default=3, help="default: %(default)s")
    add("--options", default="", help="more options of demo: --options='--pool-size 64'")
    arguments = parser.parse_args()
    if arguments.scenario == "overload" and len(arguments.rates) < 2:
        parser.error("overload needs at least two --rates")
    if arguments.databases is None:
        arguments.databases = SIZE_DATABASE_COUNT if arguments.scenario == "size" else 4000
    scenarios[arguments.scenario](arguments)


if __name__ == "__main__":
    main()
