#!/usr/bin/env python3
"""Measures one cell under the sale, on three quarters of this machine's CPUs.

Scenarios:
  full  a cell filled to its admitted limit loses each zone in turn at its planned peak
  tls   CPU per request and p99 with and without TLS, in alternating runs
"""

import argparse
import os
import re
import resource
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from comparison.region import (
    Region,
    format_range,
    freeze_nodes,
    get_p99_ms,
    replace_hosts,
    run_region,
    start_bench,
)
from comparison.system import run_command

CELL = "cell1"
ROLES = ["gateway", "compute", "log"]
REQUESTS_PER_DATABASE = 10
FAULT_SECONDS = 6
SALE_SECONDS = 20
TLS_DATABASE_COUNT = 1000
TLS_RATE = 20_000
TLS_SECONDS = 8
TLS_PAIR_COUNT = 3

ALL_CPUS = sorted(os.sched_getaffinity(0))
CLIENT_CPUS = ALL_CPUS[len(ALL_CPUS) * 3 // 4 :]
SERVER_CPUS = ALL_CPUS[: -len(CLIENT_CPUS)] or ALL_CPUS


@contextmanager
def start_cell(arguments: argparse.Namespace, *options: str) -> Iterator[Region]:
    executable, all_options = (
        arguments.celldb.resolve(),
        [*options, f"--base-port={arguments.port}"],
    )
    with (
        tempfile.TemporaryDirectory(dir=arguments.data_dir) as directory,
        run_region(executable, Path(directory).resolve(), SERVER_CPUS, all_options) as region,
    ):
        yield region


def fill_cell(region: Region) -> list[str]:
    """Plans the sale's rate for each database, and creates as many as the cell admits."""
    setting = "planned_requests_per_second = "
    text = region.config_path.read_text()
    region.config_path.write_text(
        re.sub(f"{setting}.*", f"{setting}{REQUESTS_PER_DATABASE}.0", text)
    )
    run_command(region.executable, "config", "apply", f"--config={region.config_path}")
    cell = region.get_status()["cells"][0]
    urls = region.create_databases(CELL, "tenant", cell["database_limit"] - cell["database_count"])
    try:
        region.create_databases(CELL, "excess", 1)
    except subprocess.CalledProcessError:
        return urls
    raise RuntimeError(f"the cell admitted more than {cell['database_limit']} databases")


def measure_zone_loss(region: Region, urls: list[str], zone: str) -> str:
    """Returns one row, for clients that use the gateways of the other zones."""
    gateways = [node for node in region.list_nodes(role="gateway") if node["zone"] != zone]
    urls = replace_hosts(urls, [node["address"] for node in gateways])
    options = {"rate": REQUESTS_PER_DATABASE * len(urls), "duration": SALE_SECONDS}
    with start_bench(region.executable, CLIENT_CPUS, urls, hot_spot_period=10, **options) as bench:
        bench.wait_for_load()
        time.sleep(FAULT_SECONDS)
        with freeze_nodes(region.list_nodes(cell=CELL, zone=zone)):
            report = bench.wait_for_report()
    stall_ms = max(report["latency"][kind]["max_ms"] for kind in ["pipelined", "interactive"])
    late_p99s = [
        get_p99_ms(interval) for interval in report["timeline"][2 * FAULT_SECONDS : SALE_SECONDS]
    ]
    figures = [f"{report['achieved_rate']:,.0f}", report["failures"]["count"], f"{stall_ms:.0f}"]
    return " | ".join(map(str, [zone, *figures, format_range(late_p99s, 1)]))


def run_full_scenario(arguments: argparse.Namespace) -> Iterator[str]:
    with start_cell(arguments) as region:
        urls = fill_cell(region)
        os.kill(region.list_nodes(role="control")[0]["pid"], signal.SIGKILL)
        yield f"{len(urls)} databases"
        yield "| Lost zone | Requests/s | Failed | Stall, ms | p99 per second from 5 s on, ms |"
        for zone in sorted({node["zone"] for node in region.list_nodes(cell=CELL)}):
            region.wait_until_healthy()
            # The previous zone takes its groups back meanwhile.
            time.sleep(10)
            yield f"| {measure_zone_loss(region, urls, zone)} |"


def measure_cost(region: Region) -> dict[str, float]:
    urls = region.create_databases(CELL, "tenant", TLS_DATABASE_COUNT)
    pids = ",".join(f"{node['role']}={node['pid']}" for node in region.list_nodes(cell=CELL))
    options = {"rate": TLS_RATE, "duration": TLS_SECONDS}
    with start_bench(region.executable, CLIENT_CPUS, urls, server_pid=pids, **options) as bench:
        report = bench.wait_for_report()
    costs = {f"{role}, µs": report["server_cpu_us"][role] for role in ROLES}
    return costs | {"all servers, µs": sum(costs.values()), "p99, ms": get_p99_ms(report)}


def run_tls_scenario(arguments: argparse.Namespace) -> Iterator[str]:
    results: dict[str, tuple[list[float], list[float]]] = defaultdict(lambda: ([], []))
    for has_tls in [False, True] * TLS_PAIR_COUNT:
        with start_cell(arguments, *(["--tls"] if has_tls else [])) as region:
            for name, value in measure_cost(region).items():
                results[name][has_tls].append(value)
    yield "| Per request | Without TLS | With TLS |"
    for name, columns in results.items():
        yield f"| {name} | {' | '.join(format_range(values, 1) for values in columns)} |"


def main() -> None:
    scenarios = {"full": run_full_scenario, "tls": run_tls_scenario}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--scenarios", nargs="+", choices=scenarios, default=list(scenarios))
    executable = Path(__file__).parent.parent / "target/release/celldb"
    add("--celldb", type=Path, default=executable, help="default: the release build")
    add("--base-port", dest="port", type=int, default=7800, help="default: %(default)s")
    add("--data-dir", type=Path, help="on the disk to test; default: the temporary directory")
    arguments = parser.parse_args()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    for name in arguments.scenarios:
        for line in scenarios[name](arguments):
            print(line, flush=True)


if __name__ == "__main__":
    main()
