#!/usr/bin/env python3
"""Runs the sale and its faults on a region of many hosts. See docs/region.md.

All steps but configure and report act on every host, through --remote-shell. With --host they
act only on this machine, as that host.
"""

import argparse
import gzip
import json
import os
import resource
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from comparison.system import run_command
from multihost.breakdown import format_load_breakdown, format_run_breakdown
from multihost.host import Host
from multihost.layout import LOADING_CONFIG_NAME, ROLES, Layout, place_region, plan_cell
from multihost.loading import load_cold_data
from multihost.network import ShellNetwork
from multihost.report import format_report, list_violations
from multihost.results import HostResults, Results, get_result_path
from multihost.runner import run_host
from multihost.scenarios import ISOLATION, SCENARIOS, Run

HOST_STEPS = {
    "start": "start the nodes that are not running, and wait until the region is healthy",
    "create": "create the databases",
    "load": "load cold data; with --host, write that host's results to standard output",
    "restart": "restart the nodes with the small caches of cold data",
    "run": "run a scenario; with --host, write that host's results to standard output",
    "remove": "kill the nodes and delete their data",
}
RESULT_DIRECTORIES = {"load": "load-results", "run": "results"}


def add_configure_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("hosts", type=Path, help="a TOML file of `clients`, `routers`, `[zones]`")
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--databases-per-cell", type=int, default=4000)
    parser.add_argument("--rate-per-cell", type=int, default=40_000, help="requests/s at peak")
    for role in ROLES:
        parser.add_argument(f"--{role}-nodes", type=int, help="per zone [default: celldb plan's]")
    parser.add_argument("--cold", action="store_true", help="needs `load` and `restart` once")
    parser.add_argument("--tls", action="store_true", help="creates certificates in --directory")
    parser.add_argument("--archive", help="s3://BUCKET/PREFIX, or a directory that hosts share")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--data-directory", default="/var/tmp/celldb-region", help="on each host")


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", choices=[*SCENARIOS, ISOLATION])
    parser.add_argument("--loading-seconds", type=int, default=90, help="time until the load")
    parser.add_argument("--start-at", type=int, help="Unix time of the load; needed with --host")
    parser.add_argument("--warm-up-seconds", type=int, default=5)
    parser.add_argument("--phase-seconds", type=int, default=20)
    parser.add_argument("--rate-per-cell", type=int, help="[default: the configured peak]")
    parser.add_argument("--overload-factor", type=float, default=10)
    parser.add_argument("--loss-percent", type=int, default=12, help="of lossy-zone")
    parser.add_argument("--storm-clients", type=int, default=10_000, help="of each cell")
    parser.add_argument("--rounds", type=int, default=20, help=f"of each fault in {ISOLATION}")
    parser.add_argument("--seed", type=int, default=1, help="of the first cell")
    parser.add_argument("--proxy", action="store_true", help="clients connect through celldb proxy")
    parser.add_argument("--bench-arguments", type=shlex.split, default=[], help="for celldb bench")
    parser.add_argument(
        "--partition-commands",
        nargs=2,
        metavar=("CUT", "RECONNECT"),
        help="shell commands for each host of the dark zone [default: nftables rules]",
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--directory", type=Path, default=Path("dist/region"), help="for the layout"
    )
    parser.add_argument("--celldb", type=Path, default=Path("target/release/celldb"))
    parser.add_argument("--host", help="the name of this machine in the layout")
    parser.add_argument(
        "--remote-shell",
        default="ssh -o BatchMode=yes {host}",
        help="runs its last argument as a shell command on {host} [default: %(default)s]",
    )
    steps = parser.add_subparsers(dest="step", required=True)
    add_configure_arguments(steps.add_parser("configure", help="write the layout and region.toml"))
    host_steps = {name: steps.add_parser(name, help=text) for name, text in HOST_STEPS.items()}
    add_run_arguments(host_steps["run"])
    for name, directory in RESULT_DIRECTORIES.items():
        host_steps[name].add_argument(
            "--results", type=Path, default=Path(directory), help="output directory"
        )
    report = steps.add_parser("report", help="merge the results; exit with 1 if a check failed")
    report.add_argument("results", type=Path, help="a directory with HOST.json.gz for each host")
    report.add_argument("--plot", type=Path, help="an image file for the timeline")
    report.add_argument("--breakdown", action="store_true", help="also show where the time goes")
    report.add_argument("--load-results", type=Path, help="the same for that output of `load`")
    arguments = parser.parse_args()
    if arguments.step == "run" and arguments.host and not arguments.start_at:
        parser.error("run needs --start-at with --host")
    return arguments


def configure_region(arguments: argparse.Namespace) -> None:
    database_count, rate = arguments.databases_per_cell, arguments.rate_per_cell
    planned_counts, settings = plan_cell(arguments.celldb, database_count, rate, arguments.cold)
    counts = {role: vars(arguments)[f"{role}_nodes"] or planned_counts[role] for role in ROLES}
    zones, nodes, clients = place_region(
        arguments.hosts, arguments.cells, counts, arguments.base_port
    )
    options = (arguments.data_directory, arguments.cold, arguments.tls, arguments.archive)
    layout = Layout(zones, nodes, clients, database_count, rate, *options)
    layout.save(arguments.directory, settings)
    if arguments.tls:
        config_option = f"--config={arguments.directory / 'region.toml'}"
        run_command(arguments.celldb, "certs", "create", config_option)
    print(f"nodes per zone and cell: {counts}; hosts: {len(layout.list_hosts())}")


def write_results(results: dict[str, Any]) -> None:
    sys.stdout.buffer.write(gzip.compress(json.dumps(results, separators=(",", ":")).encode()))


def run_local_step(arguments: argparse.Namespace, layout: Layout) -> None:
    if arguments.host not in layout.list_hosts():
        raise ValueError(f"--host {arguments.host} is not in the layout")
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    is_loading = layout.is_cold and arguments.step == "start"
    config_path = arguments.directory / (LOADING_CONFIG_NAME if is_loading else "region.toml")
    host = Host(arguments.host, layout, arguments.celldb, config_path)
    if arguments.step == "load":
        write_results(load_cold_data(host))
        return
    if arguments.step != "run":
        steps: dict[str, Callable[[Host], None]] = {
            "start": Host.start_nodes,
            "create": Host.create_databases,
            "restart": Host.restart_for_cold_data,
            "remove": Host.remove_nodes,
        }
        steps[arguments.step](host)
        return
    run = Run(
        scenario=arguments.scenario,
        start_time=arguments.start_at,
        warm_up_seconds=arguments.warm_up_seconds,
        phase_seconds=arguments.phase_seconds,
        rate_per_cell=arguments.rate_per_cell or layout.rate_per_cell,
        overload_factor=arguments.overload_factor,
        round_count=arguments.rounds,
        seed=arguments.seed,
        bench_arguments=arguments.bench_arguments + (["--proxy"] if arguments.proxy else []),
        loss_percent=arguments.loss_percent,
        storm_client_count=arguments.storm_clients,
    )
    commands = arguments.partition_commands
    write_results(run_host(host, run, ShellNetwork(*commands) if commands else None))


def run_remote_steps(arguments: argparse.Namespace, layout: Layout) -> None:
    """Repeats this command on all hosts at once, in the same working directory."""
    step_arguments, processes = sys.argv[1:], {}
    if arguments.step == "run":
        start_time = arguments.start_at or int(time.time()) + arguments.loading_seconds
        step_arguments.append(f"--start-at={start_time}")
    if arguments.step in RESULT_DIRECTORIES:
        arguments.results.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        for host in layout.list_hosts():
            step = shlex.join([sys.argv[0], f"--host={host}", *step_arguments])
            command = shlex.split(arguments.remote_shell.replace("{host}", host))
            command.append(f"cd {shlex.quote(os.getcwd())} && {step}")
            output = None
            if arguments.step in RESULT_DIRECTORIES:
                output = stack.enter_context(get_result_path(arguments.results, host).open("wb"))
            processes[host] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output)
        if failed_hosts := [host for host, process in processes.items() if process.wait()]:
            sys.exit(f"error: {arguments.step} failed on {', '.join(failed_hosts)}")


def print_report(arguments: argparse.Namespace, layout: Layout) -> None:
    results = Results(layout, arguments.results)
    print(format_report(results), end="\n\n")
    if arguments.load_results:
        print(format_load_breakdown(HostResults(layout, arguments.load_results)), end="\n\n")
    if arguments.breakdown and results.run.scenario != ISOLATION:
        print(format_run_breakdown(results), end="\n\n")
    if arguments.plot:
        # Only this option needs matplotlib.
        from multihost.plot import save_timeline

        save_timeline(results, arguments.plot)
    if violations := list_violations(results):
        sys.exit("\n".join(["FAILED", *violations[:20]]))
    print("PASSED")


def main() -> None:
    arguments = parse_arguments()
    if arguments.step == "configure":
        configure_region(arguments)
    elif arguments.step == "report":
        print_report(arguments, Layout.load(arguments.directory))
    elif arguments.host:
        run_local_step(arguments, Layout.load(arguments.directory))
    else:
        run_remote_steps(arguments, Layout.load(arguments.directory))


if __name__ == "__main__":
    main()
