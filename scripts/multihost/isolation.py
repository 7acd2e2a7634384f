"""Compares a cell's p99 during each fault of the first cell with the baseline phases before it.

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

Sample = TypeVar("Sample")
Latencies = list[list[int]]
"""The sorted microseconds of one phase's requests, for each of OBJECTIVE_KINDS."""


def list_pairs(results: Results, fault: str) -> list[tuple[range, range]]:
    """Returns the offsets of the baseline phase and of the phase with `fault`, for each round."""
    pairs = itertools.pairwise(results.run.phases)
    return [(baseline[1], offsets) for baseline, (phase, offsets) in pairs if phase.name == fault]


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


def compare_pairs(
    pairs: list[tuple[Sample, Sample]], compute_statistic: Callable[[list[Sample]], float]
) -> tuple[str, str]:
    """Returns both statistics, and their ratio with a percentile bootstrap over whole pairs."""

    def compute_statistics(sample: list[tuple[Sample, Sample]]) -> list[float]:
        return [compute_statistic(list(column)) for column in zip(*sample, strict=True)]

    generator = random.Random(0)
    samples = (generator.choices(pairs, k=len(pairs)) for _ in range(RESAMPLE_COUNT))
    ratios = [fault / baseline for baseline, fault in map(compute_statistics, samples)]
    lower_bound, *_, upper_bound = statistics.quantiles(ratios, n=40, method="inclusive")
    baseline, fault = compute_statistics(pairs)
    ratio = f"{fault / baseline:.3f} ({lower_bound:.3f}-{upper_bound:.3f})"
    return f"{baseline:.2f}, {fault:.2f}", ratio


def describe_ratios(results: Results, cell: str) -> Iterator[dict[str, str]]:
    for path, key in PATHS.items():
        seconds = results.merge_timelines(cell, key)
        for fault in CELL_FAULTS:
            pairs = [
                [Completions.merge(seconds[it.start : it.stop]) for it in pair]
                for pair in list_pairs(results, fault)
            ]
            p99s = [(baseline.get_p99_ms(), phase.get_p99_ms()) for baseline, phase in pairs]
            medians, median_ratio = compare_pairs(p99s, statistics.median)
            latencies = [(list_latencies(baseline), list_latencies(it)) for baseline, it in pairs]
            pooled, pooled_ratio = compare_pairs(latencies, compute_pooled_p99_ms)
            yield {
                "Path": path,
                "Fault": fault,
                "Median: baseline, fault": medians,
                "Ratio of medians": median_ratio,
                "Pooled: baseline, fault": pooled,
                "Ratio of pooled": pooled_ratio,
            }


def describe_fault(results: Results, name: str) -> dict[str, str]:
    """Returns rates per second that show whether the phases called `name` had their effect."""
    layout = results.layout
    faulty_cell, other_cell, *_ = layout.cells
    periods = [offsets for phase, offsets in results.run.phases if phase.name == name]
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
