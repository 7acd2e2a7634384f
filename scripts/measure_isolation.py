#!/usr/bin/env python3
"""Measures what overload and faults cost the clients that do not cause them.

Scenarios:
  overload  goodput, takeovers and recovery at three times a cell's capacity
  tenant    p99 of a cell's tenants while one other tenant is abusive
  cell      p99 of one cell while another, on separate cores, is overloaded or fails
"""

import argparse
import functools
import itertools
import math
import os
import resource
import signal
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path

from comparison.abuse import Clients, keep_connections_busy, reconnect, run_empty_loop, run_scans
from comparison.region import (
    Bench,
    Node,
    Region,
    count_takeovers,
    format_range,
    freeze_nodes,
    get_p99_ms,
    misconfigure_cell,
    replace_hosts,
    start_bench,
    start_region,
)
from multihost.isolation import format_estimate

Condition = Callable[[], AbstractContextManager[object]]

SCENARIOS = ["overload", "tenant", "cell"]
CELL_A, CELL_B = "cell1", "cell2"
DOWN_ZONE = "c"
DATABASE_COUNT = 100
# Cell A is small, so that the abusers can overload it.
CPU_SHARE_BOUNDS = [0, 1, 4, 5, 6, 8]
CONNECTION_COUNT = 1500
NO_FAULT = "no fault"
WARM_UP_SECONDS = 1
OVERLOAD_SECONDS = 4
RECOVERY_SECONDS = 6
INTERVAL_SECONDS = 0.5
FAILOVER_SECONDS = 3
GROUP_RETURN_SECONDS = 35
# Longer than any condition. A background load is killed when its condition ends.
BACKGROUND_SECONDS = 240


@dataclass(frozen=True)
class Experiment:
    region: Region
    observer_cpus: list[int]
    abuser_cpus: list[int]
    rate: float
    """The normal load of a cell, in requests per second."""
    duration: float
    repeat_count: int

    def start_observer(self, urls: list[str], **options: float) -> AbstractContextManager[Bench]:
        defaults = {"duration": self.duration, "warm_up": WARM_UP_SECONDS, "threads": 1}
        return start_bench(self.region.executable, self.observer_cpus, urls, **defaults | options)

    def start_abuser(self, urls: list[str], **options: float) -> AbstractContextManager[Bench]:
        """Starts clients that give a request up after 1 s, so their backlog ends with the load."""
        options = {"warm_up": WARM_UP_SECONDS, "request_timeout": 1} | options
        return start_bench(self.region.executable, self.abuser_cpus, urls, **options)

    @contextmanager
    def run_background_load(self, urls: list[str], **options: float) -> Iterator[Bench]:
        with self.start_abuser(urls, duration=BACKGROUND_SECONDS, **options) as bench:
            bench.wait_for_load()
            yield bench


def measure_goodput(experiment: Experiment, urls: list[str], rate: float) -> float:
    with experiment.start_abuser(urls, rate=rate, duration=OVERLOAD_SECONDS) as bench:
        goodput: float = bench.wait_for_report()["achieved_rate"]
    print(f"  {goodput:.0f} of {rate:.0f} requests/s", file=sys.stderr)
    return goodput


def find_peak(experiment: Experiment, urls: list[str]) -> tuple[float, float]:
    """Returns the best goodput and its offered rate, which rises until the cell is far behind."""
    runs, rate = [], 6 * experiment.rate
    while True:
        goodput = measure_goodput(experiment, urls, rate)
        runs.append((goodput, rate))
        if goodput < 0.6 * rate:
            return max(runs)
        rate *= 1.4


def measure_recovery(
    experiment: Experiment, urls: list[str], abuser_urls: list[str], abuser_rate: float
) -> float:
    """Returns the seconds from the end of an overload until p99 is at most twice the normal."""
    with experiment.start_observer(urls, rate=experiment.rate) as observer:
        normal_p99_ms = get_p99_ms(observer.wait_for_report())
    duration = OVERLOAD_SECONDS + RECOVERY_SECONDS
    options = {"rate": experiment.rate, "duration": duration, "interval": INTERVAL_SECONDS}
    # Loading takes an unknown time, so the abuser loads first and then waits for the observer.
    with experiment.run_background_load(abuser_urls, rate=abuser_rate) as abuser:
        abuser.process.send_signal(signal.SIGSTOP)
        with experiment.start_observer(urls, **options) as observer:
            observer.wait_for_load()
            start_time = time.monotonic() - INTERVAL_SECONDS
            abuser.process.send_signal(signal.SIGCONT)
            time.sleep(OVERLOAD_SECONDS)
            abuser.process.kill()
            drop_seconds = time.monotonic() - start_time
            timeline = observer.wait_for_report()["timeline"]
    recovery_times = (
        first["start_seconds"] - drop_seconds
        for first, second in itertools.pairwise(timeline)
        if first["start_seconds"] >= drop_seconds
        and 0 < max(get_p99_ms(first), get_p99_ms(second)) <= 2 * normal_p99_ms
    )
    return float(next(recovery_times, math.inf))


def measure_overload(experiment: Experiment, urls: list[str], compute_nodes: list[Node]) -> str:
    """Returns the figures of one row. Half of `urls` get the overload, and half a normal load.

    The best of several noisy runs overstates the peak, so each run at three times that goodput is
    compared with a new run at the rate that gave it.
    """
    observer_urls, abuser_urls = urls[:DATABASE_COUNT], urls[DATABASE_COUNT:]
    initial_count = count_takeovers(compute_nodes)
    best_goodput, best_rate = find_peak(experiment, abuser_urls)
    # On the way to the peak, a node that is busy before the others may shed groups.
    if handoff_count := count_takeovers(compute_nodes) - initial_count:
        print(f"  {handoff_count} groups moved on the way to the peak", file=sys.stderr)
        time.sleep(GROUP_RETURN_SECONDS)
    initial_count, rate = count_takeovers(compute_nodes), 3 * best_goodput
    peaks, percentages, recovery_times = [], [], []
    for _ in range(experiment.repeat_count):
        peaks.append(measure_goodput(experiment, abuser_urls, best_rate))
        percentages.append(100 * measure_goodput(experiment, abuser_urls, rate) / peaks[-1])
        recovery_times.append(measure_recovery(experiment, observer_urls, abuser_urls, rate))
    takeover_count = count_takeovers(compute_nodes) - initial_count
    figures = [format_range(peaks, 0), format_range(percentages, 0), str(takeover_count)]
    return " | ".join([*figures, format_range(recovery_times, 1)])


def run_overload_scenario(experiment: Experiment) -> list[str]:
    region = experiment.region
    urls = region.create_databases(CELL_A, "overload", 2 * DATABASE_COUNT)
    row = measure_overload(experiment, urls, region.list_nodes(cell=CELL_A, role="compute"))
    lines = ["| 3x load | Peak/s | Goodput, % | Takeovers | Recovery, s |", "|---" * 5 + "|"]
    lines.append(f"| all zones | {row} |")

    def list_survivors(role: str) -> list[Node]:
        return [
            node for node in region.list_nodes(cell=CELL_A, role=role) if node["zone"] != DOWN_ZONE
        ]

    urls = replace_hosts(urls, [node["address"] for node in list_survivors("gateway")])
    with freeze_nodes(region.list_nodes(cell=CELL_A, zone=DOWN_ZONE)):
        time.sleep(FAILOVER_SECONDS)
        row = measure_overload(experiment, urls, list_survivors("compute"))
    return [*lines, f"| zone down | {row} |"]


def compare_conditions(
    experiment: Experiment,
    title: str,
    conditions: list[tuple[str, Condition]],
    observers: dict[str, list[str]],
) -> list[str]:
    """Returns a table with a column for each observer's URLs.

    Each run is compared with a run without a fault just before it. In the first row neither run of
    a pair has a fault, so its ratios are the noise. A cell of the table has the median p99, and the
    geometric mean of the ratios with its 95% confidence interval.
    """
    rate = experiment.rate / len(observers)

    def measure_p99s(start_condition: Condition) -> list[float]:
        with start_condition(), ExitStack() as stack:
            benches = [
                stack.enter_context(experiment.start_observer(urls, rate=rate))
                for urls in observers.values()
            ]
            return [get_p99_ms(bench.wait_for_report()) for bench in benches]

    pairs: dict[str, list[list[tuple[float, float]]]] = defaultdict(list)
    conditions = [(NO_FAULT, nullcontext), *conditions]
    for name, start_condition in conditions * experiment.repeat_count:
        experiment.region.wait_until_healthy()
        normal_p99s, p99s = measure_p99s(nullcontext), measure_p99s(start_condition)
        pairs[name].append(list(zip(normal_p99s, p99s, strict=True)))
        print(f"  {name}: {normal_p99s} ms, then {p99s} ms", file=sys.stderr)

    def format_cell(runs: tuple[tuple[float, float], ...]) -> str:
        ratios = [p99 / normal_p99 for normal_p99, p99 in runs]
        estimate = format_estimate(
            lambda indexes: statistics.geometric_mean(ratios[index] for index in indexes), len(runs)
        )
        return f"{statistics.median(p99 for _, p99 in runs):.1f} ms, {estimate}"

    rows = [[title, *observers], ["---"] * (1 + len(observers))]
    rows += [[name, *map(format_cell, zip(*runs, strict=True))] for name, runs in pairs.items()]
    return [f"| {' | '.join(row)} |" for row in rows]


def run_tenant_scenario(experiment: Experiment) -> list[str]:
    *urls, abuser_url = experiment.region.create_databases(CELL_B, "tenant", DATABASE_COUNT + 1)

    def run_sale() -> AbstractContextManager[Bench]:
        return experiment.run_background_load(
            [abuser_url], rate=100_000, pool_size=CONNECTION_COUNT, threads=1
        )

    connection_count = math.ceil(CONNECTION_COUNT / len(experiment.abuser_cpus))
    run_queries = functools.partial(keep_connections_busy, connection_count=connection_count)

    conditions: list[tuple[str, Condition]] = [
        ("16 scans", Clients(run_scans, [abuser_url], experiment.abuser_cpus[:1], 16).run),
        ("1,500 x sale", run_sale),
        ("1,500 x SELECT 1", Clients(run_queries, [abuser_url], experiment.abuser_cpus, 1).run),
    ]
    return compare_conditions(experiment, "One tenant", conditions, {"Others' p99, ratio": urls})


def run_cell_scenario(experiment: Experiment) -> list[str]:
    region = experiment.region
    urls = region.create_databases(CELL_A, "faulty", 2 * DATABASE_COUNT)
    urls = replace_hosts(urls, region.list_router_addresses(CELL_A))
    normal_urls, abuser_urls = urls[:DATABASE_COUNT], urls[DATABASE_COUNT:]
    routed_urls = region.create_databases(CELL_B, "routed", DATABASE_COUNT)
    observers = {
        "B's p99, ratio: direct": region.create_databases(CELL_B, "direct", DATABASE_COUNT),
        "router": replace_hosts(routed_urls, region.list_router_addresses(CELL_B)),
    }
    overload_rate = 9 * experiment.rate
    conditions: list[tuple[str, Condition]] = [
        # A control: it shows what the machine itself passes on from busy cores to B's.
        ("empty loops", Clients(run_empty_loop, abuser_urls, experiment.abuser_cpus, 1).run),
        ("10x load", lambda: experiment.run_background_load(abuser_urls, rate=overload_rate)),
        ("reconnect storm", Clients(reconnect, abuser_urls, experiment.abuser_cpus, 32).run),
        ("zone down", lambda: freeze_nodes(region.list_nodes(cell=CELL_A, zone=DOWN_ZONE))),
        ("frozen", lambda: freeze_nodes(region.list_nodes(cell=CELL_A))),
        ("bad configuration", lambda: misconfigure_cell(region, CELL_A, CELL_B)),
    ]
    with experiment.run_background_load(normal_urls, rate=experiment.rate, threads=1):
        return compare_conditions(experiment, "Cell A", conditions, observers)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    executable = Path(__file__).parent.parent / "target/release/celldb"
    add("--celldb", type=Path, default=executable, help="default: the release build")
    add("--rate", type=float, default=4000, help="normal load of a cell; default: %(default)s")
    add("--duration", type=float, default=3, help="seconds per p99; default: %(default)s")
    add("--repeats", type=int, default=3, help="pairs of runs; default: %(default)s")
    add("--base-port", type=int, default=7800, help="default: %(default)s")
    add("--data-dir", type=Path, help="on the disk to test; default: the temporary directory")
    add("--other-data-dir", type=Path, help="for the cell that is overloaded; default: --data-dir")
    return parser.parse_args()


def split_cpus() -> list[list[int]]:
    """Returns the CPUs of cell A, cell B, the routers, the observers and the abusers."""
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < CPU_SHARE_BOUNDS[-1]:
        sys.exit(f"{len(cpus)} CPUs are available; at least {CPU_SHARE_BOUNDS[-1]} are required")
    bounds = [bound * len(cpus) // CPU_SHARE_BOUNDS[-1] for bound in CPU_SHARE_BOUNDS]
    return [cpus[start:end] for start, end in itertools.pairwise(bounds)]


def main() -> None:
    arguments = parse_arguments()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    *cell_cpus, router_cpus, observer_cpus, abuser_cpus = split_cpus()
    runners = [run_overload_scenario, run_tenant_scenario, run_cell_scenario]
    executable, port = arguments.celldb.resolve(), arguments.base_port
    with ExitStack() as stack:
        directories = [
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent))).resolve()
            for parent in (arguments.other_data_dir or arguments.data_dir, arguments.data_dir)
        ]
        region = stack.enter_context(
            start_region(executable, directories, port, cell_cpus, router_cpus)
        )
        options = (arguments.rate, arguments.duration, arguments.repeats)
        experiment = Experiment(region, observer_cpus, abuser_cpus, *options)
        for name, run_scenario in zip(SCENARIOS, runners, strict=True):
            if name in arguments.scenarios:
                print(*run_scenario(experiment), "", sep="\n", flush=True)


if __name__ == "__main__":
    main()
