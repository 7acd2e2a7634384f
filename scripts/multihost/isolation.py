"""Compares a cell's p99 during each fault of the first cell with its p99 in the baseline phases.

The main statistic is the ratio of the medians of the phases' p99s. The p99 of the pooled requests
would also show a rise in a few phases, but one pause of a machine can decide it. The method is
explained in journal/cell-isolation.md.
"""

import itertools
import math
import random
import statistics
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from .results import OBJECTIVE_KINDS, Completions, Results
from .scenarios import BASELINE, CELL_FAULTS

RESAMPLE_COUNT = 1000
PATHS = {"direct": "sale", "router": "routed_sale"}
RATIO_COLUMNS = ["Path", "Fault", "Medians", "Ratio of medians", "Pooled", "Ratio of pooled"]

Sample = TypeVar("Sample")
Latencies = list[list[int]]
"""The sorted microseconds of one phase's requests, for each of OBJECTIVE_KINDS."""


def list_periods(results: Results, phase_name: str) -> list[range]:
    return [offsets for phase, offsets in results.run.phases if phase.name == phase_name]


def list_latencies(phase: Completions) -> Latencies:
    return [sorted(phase.histograms[kind].elements()) for kind in OBJECTIVE_KINDS]


def find_p99_us(sorted_lists: Sequence[list[int]]) -> int:
    """Returns the p99 of the union of `sorted_lists`, without the cost of merging them."""
    rank = math.ceil(0.99 * sum(map(len, sorted_lists)))
    candidates = range(max(it[-1] for it in sorted_lists if it) + 1)
    return bisect_left(
        candidates, rank, key=lambda limit: sum(bisect_right(it, limit) for it in sorted_lists)
    )


def compute_pooled_p99_ms(phases: list[Latencies]) -> float:
    return max(map(find_p99_us, zip(*phases, strict=True))) / 1000


def compare_phases(
    baselines: list[Sample], faults: list[Sample], statistic: Callable[[list[Sample]], float]
) -> tuple[str, str]:
    """Returns both statistics, and their ratio with a percentile bootstrap over whole rounds."""
    size = len(baselines) // len(faults)

    def compute_ratio(round_indexes: Sequence[int]) -> float:
        sample = [it for index in round_indexes for it in baselines[index * size :][:size]]
        return statistic([faults[index] for index in round_indexes]) / statistic(sample)

    generator, indexes = random.Random(0), range(len(faults))
    samples = (generator.choices(indexes, k=len(indexes)) for _ in range(RESAMPLE_COUNT))
    low, *_, high = statistics.quantiles(map(compute_ratio, samples), n=40, method="inclusive")
    ratio = f"{compute_ratio(indexes):.3f} ({low:.3f}-{high:.3f})"
    return f"{statistic(baselines):.2f}, {statistic(faults):.2f}", ratio


def describe_ratios(results: Results, cell: str) -> Iterator[dict[str, str]]:
    for path, key in PATHS.items():
        seconds = results.merge_timelines(cell, key)
        p99s, latencies = {}, {}
        for name in [BASELINE, *CELL_FAULTS]:
            periods = list_periods(results, name)
            phases = [Completions.merge(seconds[it.start : it.stop]) for it in periods]
            p99s[name] = [phase.get_p99_ms() for phase in phases]
            latencies[name] = [list_latencies(phase) for phase in phases]
        for fault in CELL_FAULTS:
            medians = compare_phases(p99s[BASELINE], p99s[fault], statistics.median)
            pooled = compare_phases(latencies[BASELINE], latencies[fault], compute_pooled_p99_ms)
            yield dict(zip(RATIO_COLUMNS, [path, fault, *medians, *pooled], strict=True))


def describe_fault(results: Results, name: str) -> dict[str, str]:
    """Returns rates per second that show whether the phases called `name` had their effect."""
    layout = results.layout
    faulty_cell, other_cell, *_ = layout.cells
    periods = list_periods(results, name)
    offsets = set(itertools.chain(*periods))
    routers = [node.host for node in layout.routers]

    def compute_rate(hosts: list[str], key: str) -> float:
        increases = (results.get_increase(host, host, key, it) for host in hosts for it in periods)
        return sum(increases) / len(offsets)

    success_count = sum(
        sum(summary["count"] for summary in interval["latency"].values())
        - interval["failure_count"]
        for report in results.list_bench_reports([faulty_cell])
        for interval in report["timeline"]
        if int(interval["start_seconds"]) in offsets
    )
    other_hosts = layout.list_server_hosts(cell=other_cell)
    return {
        "Phase": name,
        "Successful requests/s": f"{success_count / len(offsets):,.0f}",
        "Connections/s to routers": f"{compute_rate(routers, 'accepted_connections'):,.0f}",
        f"To {other_cell}": f"{compute_rate(other_hosts, 'accepted_connections'):,.0f}",
        "Busy cores per router": f"{compute_rate(routers, 'busy_seconds') / len(routers):.2f}",
        f"Cores stolen from {other_cell}": f"{compute_rate(other_hosts, 'stolen_seconds'):.2f}",
    }


def describe_faults(results: Results) -> list[dict[str, str]]:
    return [describe_fault(results, name) for name in [BASELINE, *CELL_FAULTS]]
