#!/usr/bin/env python3
"""Plots the timeline in the JSON output of `celldb demo` or `celldb bench`. Needs matplotlib."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Interval = dict[str, Any]

KIND_LABELS = {
    "lookup": "look-ups",
    "pipelined": "pipelined payments",
    "interactive": "interactive payments",
}
LATENCY_OBJECTIVE_MS = 10


def plot_series(axes: Axes, timeline: list[Interval], values: list[float], label: str) -> None:
    edges = [timeline[0]["start_seconds"], *(interval["end_seconds"] for interval in timeline)]
    axes.stairs(values, edges, baseline=None, label=label, linewidth=1.3)


def get_rate(interval: Interval, kind: str) -> float:
    count = interval["latency"][kind]["count"] + interval["dark_gateway_latency"][kind]["count"]
    return float(count / (interval["end_seconds"] - interval["start_seconds"]))


def get_p99_ms(summary: dict[str, float]) -> float:
    return summary["p99_ms"] if summary["count"] else math.nan


def draw_report(report: dict[str, Any]) -> Figure:
    load_seconds = report["options"]["warm_up"] + report["options"]["duration"]
    timeline = report["timeline"]
    # The interval after the end of the load is almost empty, unless a backlog drains in it.
    if len(timeline) > 1 and timeline[-1]["start_seconds"] >= load_seconds:
        timeline = timeline[:-1]
    figure = Figure(figsize=(9, 5.5), layout="constrained")
    rate_axes = figure.add_subplot(2, 1, 1, ylabel="completed per second")
    latency_axes = figure.add_subplot(2, 1, 2, sharex=rate_axes, xlabel="seconds")
    latency_axes.set(ylabel="p99 latency, ms", yscale="log")
    for kind, label in KIND_LABELS.items():
        plot_series(rate_axes, timeline, [get_rate(entry, kind) for entry in timeline], label)
        latencies = [get_p99_ms(entry["latency"][kind]) for entry in timeline]
        plot_series(latency_axes, timeline, latencies, label)
    if report["dark_gateway_latency"]["pipelined"]["count"]:
        latencies = [get_p99_ms(entry["dark_gateway_latency"]["pipelined"]) for entry in timeline]
        plot_series(latency_axes, timeline, latencies, "pipelined, dark gateway's clients")
    latency_axes.axhline(LATENCY_OBJECTIVE_MS, color="gray", linestyle=":", label="objective")
    rate_axes.set_ylim(bottom=0)
    for axes in (rate_axes, latency_axes):
        for event in report.get("events", []):
            axes.axvline(event["seconds"], color="black", linewidth=0.8, linestyle="--")
        axes.legend(loc="upper left", fontsize="small")
        axes.spines[["top", "right"]].set_visible(False)
    for event in report.get("events", []):
        position = (event["seconds"], 1.02)
        coordinates = ("data", "axes fraction")
        rate_axes.annotate(event["description"], position, xycoords=coordinates, ha="center")
    database_count, rate = report["database_count"], report["offered_rate"]
    figure.suptitle(f"{database_count:,} databases, {rate:,.0f} requests per second")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the output of --json")
    parser.add_argument("image", type=Path, help="the file to write, such as timeline.svg")
    arguments = parser.parse_args()
    draw_report(json.loads(arguments.report.read_text())).savefig(arguments.image)


if __name__ == "__main__":
    main()
