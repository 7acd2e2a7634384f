"""Compares a cell's p99 during each fault of the first cell with its p99 in the baseline phases.

The main statistic compares each phase with the baselines on both sides of it, which cancels the
drift of the machines' speed. Ratios of the median and of the pooled p99 are given beside it. The
method is explained in journal/cell-isolation.md.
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


def list_periods(results: Results, phase_name: str) -> list[range]:
    return [offsets for phase, offsets in results.run.phases if phase.name == phase_name]


def list_latencies(phase: Completions) -> Latencies:
    return [sorted(phase.histograms[kind].elements()) for kind in OBJECTIVE_KINDS]


def find_p99_us(sorted_lists: Sequence[list[int]]) -> int:
    """Returns the p99 of the union of `sorted_lists`, without the cost of merging them."""
    rank = math.ceil(0.99 * sum(map(len, sorted_lists)))
    candidates = range(max(values[-1] for values in sorted_lists if values) + 1)
    return bisect_left(
        candidates,
        rank,
        key=lambda limit: sum(bisect_right(values, limit) for values in sorted_lists),
    )


def compute_pooled_p99_ms(phases: list[Latencies]) -> float:
    return max(map(find_p99_us, zip(*phases, strict=True))) / 1000


def format_estimate(compute_ratio: Callable[[Sequence[int]], float], round_count: int) -> str:
    """Returns the ratio of all rounds, and a 95% percentile bootstrap over the rounds' indexes."""
    generator, indexes = random.Random(0), range(round_count)
    samples = (generator.choices(indexes, k=round_count) for _ in range(RESAMPLE_COUNT))
    low, *_, high = statistics.quantiles(map(compute_ratio, samples), n=40, method="inclusive")
    return f"{compute_ratio(indexes):.3f} ({low:.3f}-{high:.3f})"


def compare_with_neighbors(baseline_p99s: list[float], fault_p99s: dict[int, float]) -> str:
    """Estimates the geometric mean of the ratios. A fault's key is its baseline's index."""
    ratios = [
        p99 / statistics.geometric_mean(baseline_p99s[index : index + 2])
        for index, p99 in fault_p99s.items()
    ]
    return format_estimate(
        lambda indexes: statistics.geometric_mean(ratios[index] for index in indexes), len(ratios)
    )


def compare_with_all_baselines(
    baselines: list[Sample], faults: list[Sample], statistic: Callable[[list[Sample]], float]
) -> str:
    size = len(CELL_FAULTS)

    def compute_ratio(indexes: Sequence[int]) -> float:
        sample = [
            phase for index in indexes for phase in baselines[index * size : (index + 1) * size]
        ]
        return statistic([faults[index] for index in indexes]) / statistic(sample)

    return format_estimate(compute_ratio, len(faults))


def describe_ratios(results: Results, cell: str) -> Iterator[dict[str, str]]:
    order = [phase.name for phase, _ in results.run.phases if phase.name in CELL_FAULTS]
    for path, key in PATHS.items():
        seconds = results.merge_timelines(cell, key)
        p99s, latencies = {}, {}
        for name in [BASELINE, *CELL_FAULTS]:
            periods = list_periods(results, name)
            phases = [Completions.merge(seconds[period.start : period.stop]) for period in periods]
            p99s[name] = [phase.get_p99_ms() for phase in phases]
            latencies[name] = [list_latencies(phase) for phase in phases]
        for fault in CELL_FAULTS:
            indexes = [index for index, name in enumerate(order) if name == fault]
            fault_p99s = dict(zip(indexes, p99s[fault], strict=True))
            yield {
                "Path": path,
                "Fault": fault,
                "Median p99, ms": f"{statistics.median(p99s[fault]):.1f}",
                "Paired ratio": compare_with_neighbors(p99s[BASELINE], fault_p99s),
                "Ratio of medians": compare_with_all_baselines(
                    p99s[BASELINE], p99s[fault], statistics.median
                ),
                "Ratio of pooled p99s": compare_with_all_baselines(
                    latencies[BASELINE], latencies[fault], compute_pooled_p99_ms
                ),
            }


def describe_fault(results: Results, name: str) -> dict[str, str]:
    """Returns rates per second that show whether the phases called `name` had their effect."""
    layout = results.layout
    faulty_cell, other_cell, *_ = layout.cells
    periods = list_periods(results, name)
    offsets = set(itertools.chain(*periods))
    routers = [node.host for node in layout.find_nodes(role="router", cell=faulty_cell)]

    def compute_rate(hosts: list[str], key: str) -> float:
        increases = (
            results.get_increase(host, host, key, period) for host in hosts for period in periods
        )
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
