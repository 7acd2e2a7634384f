#!/usr/bin/env python3
"""Measures the failover stall with `celldb demo`, and prints one table row per run.

Series:
  full-cell   a full cell at peak; the runs differ in fault, zone and seed
  plus-one    the same cell loses a zone and one more log node
  orphans     more and more databases
  size        larger and larger databases, behind a cache of at most a quarter of their size
  log-length  more and more payments since the log was last truncated
"""

import argparse
import json
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from comparison.options import RELEASE_EXECUTABLE, resolve_path

Report = dict[str, Any]

FULL_CELL = "--databases 4000 --rate 40000 --history 30 --duration 18"
BYTES_PER_PAYMENT = 450
AXIS_LABELS = {
    "orphans": "orphaned databases",
    "size": "MB per database",
    "log-length": "payments in the log",
}


@dataclass
class Run:
    options: str
    # The position on the plot's horizontal axis. The default is the number of orphans.
    position: float | None = None


def list_runs(series: str, index: int) -> Iterator[Run]:
    """Yields the runs of the repetition at `index`."""
    if series == "full-cell":
        yield Run(f"{FULL_CELL} --fault {['freeze', 'partition'][index % 2]}")
    elif series == "plus-one":
        yield Run(f"{FULL_CELL} --fault zone-plus-one")
    elif series == "orphans":
        for database_count in [300, 1200, 4000, 12_000]:
            rate = min(10 * database_count, 40_000)
            yield Run(f"--databases {database_count} --rate {rate} --history 30 --duration 9")
    elif series == "size":
        for payment_count in [800, 8000, 80_000]:
            # Three compute nodes cache a quarter of 60 databases, or their minimum of 1 MiB each.
            size = payment_count * BYTES_PER_PAYMENT
            cache_mib = max(1, 60 * size // (3 * 4 << 20))
            load = f"--databases 60 --rate 2000 --history {payment_count} --duration 9"
            yield Run(f"{load} --compute-nodes 1 --cache-mib {cache_mib}", size / 1e6)
    else:
        for seconds in [1, 10, 100]:
            load = "--databases 100 --rate 10000 --history 0 --duration 3"
            yield Run(f"{load} --long-log --warm-up {seconds - 1}", 2000 * seconds)


def run_demo(executable: Path, options: list[str]) -> Report:
    command = [str(executable), "demo", "--json", *options]
    result = subprocess.run(command, text=True, capture_output=True, check=False)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{result.stdout[-2000:]}{result.stderr[-2000:]}")
    report: Report = json.loads(result.stdout)
    return report


def measure_series(arguments: argparse.Namespace, series: str) -> list[tuple[float, float]]:
    """Returns the position and the stall of each run."""
    points = []
    for index in range(arguments.repeats):
        for run in list_runs(series, index):
            options = [*run.options.split(), f"--zone={'abc'[index % 3]}", f"--seed={index + 1}"]
            failover = run_demo(arguments.celldb, options + arguments.options.split())["failover"]
            position, stall = run.position or failover["orphan_count"], failover["stall_seconds"]
            recovery = failover["recovery_seconds"]
            print(
                f"| {series} | {position:g} | {stall:.2f} "
                f"| {failover['dark_gateway_stall_seconds']:.2f} "
                f"| {'never' if recovery is None else f'{recovery:.1f}'} |",
                flush=True,
            )
            points.append((position, stall))
    return points


def plot_stalls(points_by_series: dict[str, list[tuple[float, float]]], path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(9, 3), layout="constrained")
    max_stall = max(stall for points in points_by_series.values() for _, stall in points)
    for index, (series, points) in enumerate(points_by_series.items(), start=1):
        axes = figure.add_subplot(1, len(points_by_series), index, xscale="log")
        axes.scatter([position for position, _ in points], [stall for _, stall in points], s=14)
        axes.axhline(1.5, color="gray", linestyle=":")
        axes.set(xlabel=AXIS_LABELS[series], ylim=(0, max(1.6, 1.1 * max_stall)))
        axes.spines[["top", "right"]].set_visible(False)
    figure.supylabel("failover stall, s", fontsize="medium")
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("series", nargs="+", choices=["full-cell", "plus-one", *AXIS_LABELS])
    add("--celldb", type=resolve_path, default=RELEASE_EXECUTABLE, help="default: %(default)s")
    add("--repeats", type=int, default=3, help="default: %(default)s")
    add("--options", default="", help="more options of demo: --options='--response-timeout 3'")
    add("--plot", type=Path, help="an image of every series but full-cell; needs matplotlib")
    arguments = parser.parse_args()
    if arguments.plot and not set(arguments.series) & set(AXIS_LABELS):
        parser.error(f"--plot needs one of the series {', '.join(AXIS_LABELS)}")
    print("| Series | Position | Stall, s | At the dark gateways, s | Objective again after, s |")
    print("|---|---|---|---|---|")
    results = {series: measure_series(arguments, series) for series in arguments.series}
    if arguments.plot:
        plotted_series = [series for series in results if series in AXIS_LABELS]
        plot_stalls({series: results[series] for series in plotted_series}, arguments.plot)


if __name__ == "__main__":
    main()
