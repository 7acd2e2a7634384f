#!/usr/bin/env python3
"""Runs design experiments and prints their figures. An argument is SCENARIO or SCENARIO+CHANGE+...

A change is a variant of crates/protocol/src/experiment.rs, or an option of `celldb demo` without
its dashes, as in `full+EagerOpen+group-count=1024`.
"""

import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

EXECUTABLE = os.environ.get("CELLDB", "target/release/celldb")
PGBENCH = "/usr/lib/postgresql/15/bin/pgbench"
TIMEOUT_SECONDS = 100
SCENARIOS = {
    "full": "databases=4000 rate=40000 history=30 duration=15",
    "short": "databases=4000 rate=40000 history=30 duration=6 warm-up=2",
    "uncached": "databases=2000 rate=20000 history=1000 cache-mib=24 duration=12 warm-up=4",
    "log": "databases=300 rate=3000 duration=3 warm-up=2",
    "tiny": "databases=300 rate=2000 history=100 duration=6 warm-up=1 compute-nodes=1 gateways=1",
}

Event = tuple[float, int, list[str]]
Sample = tuple[float, dict[str, float]]


def sample_nodes(parent: int) -> Sample:
    """Returns the CPU seconds, written bytes and resident bytes of the nodes, summed by role."""
    totals: dict[str, float] = defaultdict(float)
    for children in Path(f"/proc/{parent}/task").glob("*/children"):
        try:
            for pid in children.read_text().split():
                process = Path("/proc", pid)
                name = (process / "cmdline").read_text().split("\0")[-2]
                role = next((it for it in ("compute", "gateway", "log") if it in name), "other")
                fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
                totals[f"{role} cpu"] += (int(fields[11]) + int(fields[12])) / 100
                totals[f"{role} rss"] += int(fields[21]) * 4096
                totals["written"] += int((process / "io").read_text().split()[11])
        except (OSError, IndexError):
            pass
    return time.time(), totals


def read_events(directory: Path) -> dict[str, list[Event]]:
    events: dict[str, list[Event]] = defaultdict(list)
    for path in directory.glob("*.trace"):
        for line in path.read_text().splitlines():
            timestamp, kind, *values = line.split()
            events[kind].append((float(timestamp), int(path.stem), values))
    for entries in events.values():
        entries.sort()
    return events


def measure_union(intervals: list[tuple[float, float]], start: float, end: float) -> float:
    total = 0.0
    for first, last in sorted(intervals):
        total += max(0.0, min(last, end) - max(first, start))
        start = max(start, last)
    return total


def describe_stall(events: dict[str, list[Event]]) -> str:
    """Splits the payments of orphans that were scheduled within 100 ms of the fault into phases:
    detection, fencing, rerouting, opening, cold pages and backlog.
    """
    fault = events["fault"][0][0]

    def find_first(kind: str) -> dict[str, Event]:
        return {event[2][0]: event for event in reversed(events[kind]) if event[0] > fault}

    prepared, serving, opened, loaded = map(find_first, ("prepare", "serving", "open", "loaded"))
    requested = find_first("request")
    fetches = defaultdict(list)
    for end, _, (database, seconds) in events["fetch"]:
        fetches[database].append((end - float(seconds), end))
    ids = {values[2]: database for database, (_, _, values) in opened.items()}
    rows = []
    for end, _, (name, seconds) in events["payment"]:
        start, database = end - float(seconds), ids.get(name, "")
        if abs(start - fault) < 0.1 and database in loaded and requested[database][0] < end:
            group = opened[database][2][1]
            if group not in prepared or group not in serving:
                continue
            arrival = requested[database][0]
            load_end = max(loaded[database][0], arrival)
            times = [fault, prepared[group][0], serving[group][0], arrival, load_end]
            page_wait = measure_union(fetches[database], load_end, end)
            phases = [later - earlier for earlier, later in zip(times, times[1:], strict=False)]
            rows.append([*phases, page_wait, end - load_end - page_wait])
    if not rows:
        return "no orphans"

    def format_row(row: list[float]) -> str:
        return "/".join(f"{1e3 * value:.0f}" for value in row)

    medians = [statistics.median(column) for column in zip(*rows, strict=True)]
    end, _, (_, seconds) = max(events["payment"], key=lambda event: float(event[2][1]))
    return (
        f"median {format_row(medians)} slowest {format_row(max(rows, key=sum))} n={len(rows)} "
        f"worst@{end - float(seconds) - fault:.1f}"
    )


def describe_costs(
    report: Any, events: dict[str, list[Event]], samples: list[Sample], end: float
) -> str:
    """Covers the time from 1 s into the load until the fault."""
    start = events["load"][0][0] + 1
    window = [sample for sample in samples if start <= sample[0] <= end]
    (first_time, first), (last_time, last) = window[0], window[-1]
    request_count = report["offered_rate"] * (last_time - first_time)
    roles = ("compute", "gateway", "log")
    cpu = [1e6 * (last[f"{it} cpu"] - first[f"{it} cpu"]) / request_count for it in roles]
    counts = [[int(it) for it in event[2]] for event in events["counts"] if start < event[0] < end]
    commit_count, byte_count = (sum(row[index] for row in counts) for index in range(2))
    total_bytes = sum(int(event[2][1]) for event in events["counts"] if event[0] < end)
    hit_count, miss_count = (
        sum(int(event[2][index]) for event in events["counts"] if end < event[0] < end + 2)
        for index in (2, 3)
    )
    intervals = [it for it in report["timeline"] if 1 <= it["start_seconds"] < end - start + 0.4]

    def find_median(kind: str, key: str) -> str:
        return f"{statistics.median(it['latency'][kind][key] for it in intervals):.1f}"

    latencies = [
        find_median(kind, key) for kind in ("lookup", "pipelined") for key in ("p50_ms", "p99_ms")
    ]
    return (
        f"cpu {'/'.join(f'{it:.0f}' for it in cpu)} ms {'/'.join(latencies)} "
        f"B/commit {byte_count / max(commit_count, 1):.0f} logMB {total_bytes / 1e6:.0f} "
        f"diskB {(last['written'] - first['written']) / request_count:.0f} "
        f"rssMB {last['compute rss'] / 1e6:.0f} warm/fetched {hit_count}/{miss_count}"
    )


def run_demo(options: dict[str, str], environment: dict[str, str], directory: Path) -> str:
    command = [EXECUTABLE, "demo", "--json", "--interval=0.5", f"--data-dir={directory}"]
    command += [f"--{key}={value}" for key, value in options.items()]
    output, log, samples = directory / "report.json", directory / "demo.log", []
    deadline = time.time() + TIMEOUT_SECONDS
    with (
        output.open("w") as stdout,
        log.open("w") as stderr,
        subprocess.Popen(command, env=environment, stdout=stdout, stderr=stderr) as process,
    ):
        while process.poll() is None:
            samples.append(sample_nodes(process.pid))
            time.sleep(0.25)
            if time.time() > deadline:
                process.terminate()
    if not output.read_text():
        return f"no report: {log.read_text()[-250:]}"
    report, events = json.loads(output.read_text()), read_events(directory)
    load_start = events["load"][0][0]
    load_end = load_start + report["options"]["warm_up"] + report["options"]["duration"]
    end = events["fault"][0][0] if events["fault"] else load_end
    takeover_count = sum(load_start < event[0] < load_end for event in events["serving"])
    text = f"passed={report['passed']} takeovers {takeover_count} "
    if failover := report["failover"]:
        recovery = failover["recovery_seconds"]
        after = [it for it in report["timeline"] if it["start_seconds"] > end - load_start + 0.4]
        text += (
            f"stall {failover['stall_seconds']:.2f} dark {failover['dark_gateway_stall_seconds']:.1f} "
            f"recovery {recovery and round(recovery, 1)} {describe_stall(events)} p99after "
            + ",".join(f"{it['latency']['lookup']['p99_ms']:.0f}" for it in after[:14])
        )
    return f"{text} {describe_costs(report, events, samples, end)}"


def run_pgbench(environment: dict[str, str], directory: Path) -> str:
    def run_command(*command: str) -> str:
        return subprocess.run(command, text=True, capture_output=True, check=True).stdout

    command = [EXECUTABLE, "dev", f"--data-dir={directory}/region"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "region/nodes.json").exists() and process.poll() is None:
                time.sleep(0.1)
            config = f"--config={directory}/region/region.toml"
            url = run_command(EXECUTABLE, "db", "create", config, "pgbench").strip()
            run_command(PGBENCH, "--initialize", "--quiet", "--scale=2", url)
            results = []
            for client_count in (1, 16):
                options = ["--select-only", "--protocol=prepared", "--no-vacuum", "--time=2"]
                options += [f"--client={client_count}", f"--jobs={min(client_count, 4)}"]
                first = sample_nodes(process.pid)[1]
                rate = float(re.findall(r"tps = ([\d.]+)", run_command(PGBENCH, *options, url))[0])
                last = sample_nodes(process.pid)[1]
                cpu = sum(last[key] - first[key] for key in last if key.endswith("cpu"))
                results.append(f"{client_count} clients {rate:.0f}/s {5e5 * cpu / rate:.0f} us")
            return ", ".join(results)
        finally:
            process.terminate()


def main() -> None:
    for argument in sys.argv[1:]:
        scenario, *changes = argument.split("+")
        pairs = SCENARIOS.get(scenario, "").split() + [it for it in changes if "=" in it]
        options = {key: value for key, value in (pair.split("=") for pair in pairs)}
        start = time.time()
        with tempfile.TemporaryDirectory() as name:
            variants = ",".join(it for it in changes if "=" not in it)
            environment = os.environ | {"CELLDB_EXPERIMENT": variants, "CELLDB_TRACE": name}
            if scenario == "pgbench":
                result = run_pgbench(environment, Path(name))
            else:
                result = run_demo(options, environment, Path(name))
        print(f"{argument} [{time.time() - start:.0f}s]: {result}", flush=True)


if __name__ == "__main__":
    main()
