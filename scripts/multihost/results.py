"""The merged results of all hosts."""

import gzip
import json
import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .layout import Layout
from .scenarios import Run

KINDS = ["pipelined", "interactive", "lookup"]
PAYMENT_KINDS = ["pipelined", "interactive"]
OBJECTIVE_KINDS = ["pipelined", "lookup"]
# The p99 of each of OBJECTIVE_KINDS, on separate machines with cached data.
LATENCY_OBJECTIVE_MS = 30

Histogram = Counter[int]
"""Request counts by latency in microseconds."""


def get_result_path(directory: Path, host: str) -> Path:
    return directory / f"{host}.json.gz"


def get_quantile_ms(histogram: Histogram, quantile: float) -> float:
    remaining_count = math.ceil(quantile * histogram.total())
    for microseconds in sorted(histogram):
        remaining_count -= histogram[microseconds]
        if remaining_count <= 0:
            return microseconds / 1000
    return math.nan


def create_histograms() -> dict[str, Histogram]:
    return {kind: Counter() for kind in KINDS}


@dataclass
class Completions:
    """The requests that completed in some period. Failed requests are in the histograms too."""

    histograms: dict[str, Histogram] = field(default_factory=create_histograms)
    """Without the clients that started on a gateway of the dark zone."""
    dark_gateway_histograms: dict[str, Histogram] = field(default_factory=create_histograms)
    failure_count: int = 0

    @staticmethod
    def parse_interval(interval: dict[str, Any]) -> "Completions":
        histograms, dark_gateway_histograms = (
            {kind: Counter(dict(interval[key][kind])) for kind in KINDS}
            for key in ["histogram", "dark_gateway_histogram"]
        )
        return Completions(histograms, dark_gateway_histograms, interval["failure_count"])

    @staticmethod
    def merge(parts: Iterable["Completions"]) -> "Completions":
        total = Completions()
        for part in parts:
            total.failure_count += part.failure_count
            for kind in KINDS:
                total.histograms[kind].update(part.histograms[kind])
                total.dark_gateway_histograms[kind].update(part.dark_gateway_histograms[kind])
        return total

    def count_requests(self, kinds: list[str] = KINDS) -> int:
        groups = [self.histograms, self.dark_gateway_histograms]
        return sum(group[kind].total() for group in groups for kind in kinds)

    def get_p99_ms(self) -> float:
        """Returns the figure that the latency objective limits."""
        return max(get_quantile_ms(self.histograms[kind], 0.99) for kind in OBJECTIVE_KINDS)

    def get_stall_seconds(self, at_dark_gateway: bool = False) -> float:
        histograms = self.dark_gateway_histograms if at_dark_gateway else self.histograms
        return max(max(histograms[kind], default=0) for kind in PAYMENT_KINDS) / 1e6


class HostResults:
    """The output of one step. That of a host that lost power during the step is an empty file."""

    def __init__(self, layout: Layout, directory: Path) -> None:
        self.layout = layout
        outputs = {
            host: get_result_path(directory, host).read_bytes() for host in layout.list_hosts()
        }
        self.hosts = {
            host: json.loads(gzip.decompress(output)) for host, output in outputs.items() if output
        }
        self.lost_hosts = [host for host in outputs if host not in self.hosts]
        if lost_clients := list(filter(layout.find_client_cell, self.lost_hosts)):
            raise ValueError(f"{directory} has no results of the clients {lost_clients}")

    def list_counter_values(self, host: str, source: str, key: str, offsets: range) -> list[float]:
        """Returns the samples of counter `key` of `source`, which is `host` or one of its nodes."""
        samples = self.hosts.get(host, {}).get("samples", [])[offsets.start : offsets.stop + 1]
        return [sample[source][key] for sample in samples if key in sample[source]]

    def get_increase(self, host: str, source: str, key: str, offsets: range) -> float:
        values = self.list_counter_values(host, source, key, offsets)
        return values[-1] - values[0] if values else 0.0


class Results(HostResults):
    """The output of the step `run`."""

    def __init__(self, layout: Layout, directory: Path) -> None:
        super().__init__(layout, directory)
        runs = [Run(**result["run"]) for result in self.hosts.values()]
        if any(run != runs[0] for run in runs):
            raise ValueError(f"{directory} holds the results of different runs")
        self.run = runs[0]
        self.latency_objective_ms = LATENCY_OBJECTIVE_MS * (2 if layout.is_cold else 1)
        self.timelines = {cell: self.merge_timelines(cell, "sale") for cell in layout.cells}
        """The completions of each second, by cell."""

    def merge_timelines(self, cell: str, key: str) -> list[Completions]:
        return self.merge_host_timelines(self.layout.clients[cell], key)

    def merge_host_timelines(self, hosts: list[str], key: str) -> list[Completions]:
        timelines = [self.hosts[host][key]["timeline"] for host in hosts]
        seconds: list[list[Completions]] = [[] for _ in range(self.run.end_offset)]
        for timeline in timelines:
            for interval in timeline:
                offset = int(interval["start_seconds"])
                seconds += [[] for _ in range(offset + 1 - len(seconds))]
                seconds[offset].append(Completions.parse_interval(interval))
        return [Completions.merge(parts) for parts in seconds]

    def merge_period(self, cell: str, offsets: range) -> Completions:
        return self.merge_seconds(self.timelines[cell], offsets)

    def merge_seconds(self, timeline: list[Completions], offsets: range) -> Completions:
        """The last period of a run includes the backlog that drains after the load has ended."""
        stop = None if offsets.stop == self.run.end_offset else offsets.stop
        return Completions.merge(timeline[offsets.start : stop])

    def count_successes(self, cell: str, offsets: range) -> int:
        seconds = self.timelines[cell][offsets.start : offsets.stop]
        return sum(second.count_requests() - second.failure_count for second in seconds)

    def get_control_result(self, key: str) -> Any:
        [control] = self.layout.find_nodes(role="control")
        return self.hosts[control.host][key]

    def list_bench_reports(self, cells: list[str]) -> list[Any]:
        clients = [self.hosts[host] for cell in cells for host in self.layout.clients[cell]]
        return [
            result[key]
            for result in clients
            for key in ["sale", "routed_sale", "abuse"]
            if key in result
        ]
