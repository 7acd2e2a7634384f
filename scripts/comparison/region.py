"""A local region whose cells have separate cores, and benchmarks that run in the background."""

import json
import os
import re
import signal
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from .system import run_command, run_server, wait_until

Node = dict[str, Any]
Report = dict[str, Any]


def format_cpus(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


@dataclass(frozen=True)
class Region:
    executable: Path
    config_path: Path
    nodes: list[Node]

    def create_databases(self, cell: str, prefix: str, count: int) -> list[str]:
        """Returns URLs that name the gateways of `cell`."""
        names = [f"{prefix}{index}" for index in range(count)]
        options = [f"--config={self.config_path}", f"--cell={cell}"]
        return run_command(self.executable, "db", "create", *options, *names).split()

    def list_nodes(self, **attributes: str) -> list[Node]:
        return [node for node in self.nodes if attributes.items() <= node.items()]

    def list_router_addresses(self, cell: str | None) -> list[str]:
        """Returns the routers' ports for `cell`, or their shared ports."""
        routers = tomllib.loads(self.config_path.read_text())["routers"]
        return [it["cell_addresses"][cell] if cell else it["client_address"] for it in routers]


@contextmanager
def start_region(
    executable: Path, directory: Path, port: int, cell_cpus: list[list[int]], other_cpus: list[int]
) -> Iterator[Region]:
    """Starts one cell on each of `cell_cpus`, and the routers and control on `other_cpus`.

    The routers' relay threads of different cells get different CPUs, if there are enough.
    """
    command: list[str | Path] = [executable, "dev", "--data-dir", directory / "region"]
    command += [f"--base-port={port}", f"--cells={len(cell_cpus)}"]
    nodes_path = directory / "region/nodes.json"
    with run_server(command, format_cpus(cell_cpus[0]), directory / "dev.log", signal.SIGTERM):
        wait_until(nodes_path.exists, "nodes.json from celldb dev")
        nodes = json.loads(nodes_path.read_text())
        region = Region(executable, directory / "region/region.toml", nodes)
        pin_nodes(nodes, other_cpus)
        for index, cpus in enumerate(cell_cpus):
            cell = f"cell{index + 1}"
            pin_cell(region.list_nodes(cell=cell), cpus)
            relay_cpus = other_cpus[index :: len(cell_cpus)] or other_cpus
            pin_nodes(region.list_nodes(role="router"), relay_cpus, thread_suffix=cell)
        yield region


def pin_cell(nodes: list[Node], cpus: list[int]) -> None:
    """Gives each gateway and compute node a CPU of its own, if half of `cpus` is enough."""
    servers = [node for node in nodes if node["role"] != "log"]
    dedicated_count = len(servers) if 2 * len(servers) <= len(cpus) else 0
    pin_nodes(nodes, cpus[dedicated_count:])
    for node, cpu in zip(servers, cpus[:dedicated_count], strict=False):
        pin_nodes([node], [cpu])


def pin_nodes(nodes: list[Node], cpus: list[int], thread_suffix: str = "") -> None:
    """Pins the threads whose names end with `thread_suffix`."""
    for node in nodes:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                if (thread / "comm").read_text().strip().endswith(thread_suffix):
                    os.sched_setaffinity(int(thread.name), cpus)


def replace_hosts(urls: list[str], addresses: list[str]) -> list[str]:
    return [re.sub("@[^/]*/", f"@{','.join(addresses)}/", url) for url in urls]


@contextmanager
def freeze_nodes(nodes: list[Node]) -> Iterator[None]:
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def count_takeovers(compute_nodes: list[Node]) -> int:
    takeover_count = 0
    for node in compute_nodes:
        connection = HTTPConnection(node["address"], timeout=10)
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
        connection.close()
        values = re.findall(r"^celldb_takeovers_total\S* (\d+)", metrics, re.MULTILINE)
        takeover_count += sum(map(int, values))
    return takeover_count


@dataclass(frozen=True)
class Bench:
    """A running `celldb bench`."""

    process: subprocess.Popen[str]

    def wait_for_load(self) -> None:
        """Returns at the end of the first interval of load."""
        assert self.process.stderr
        lines = []
        for line in self.process.stderr:
            if "payments/s" in line:
                return
            lines.append(line)
        raise RuntimeError(f"celldb bench sent no load: {''.join(lines)}")

    def wait_for_report(self) -> Report:
        """Failed requests are expected in overload; wrong answers never are."""
        output, errors = self.process.communicate()
        if not output:
            raise RuntimeError(f"celldb bench failed: {errors}")
        report: Report = json.loads(output)
        audit = report["audit"]
        for incidents in [report["wrong_answers"], audit["violations"], audit["failures"]]:
            if incidents["count"]:
                raise RuntimeError(f"verification failed: {incidents['examples']}")
        return report


@contextmanager
def start_bench(
    executable: Path, cpus: list[int], urls: list[str], **options: float
) -> Iterator[Bench]:
    """Runs the sale with `options`, at most until the context ends."""
    command = ["taskset", "--cpu-list", format_cpus(cpus), str(executable), "bench", "--json"]
    options = {"threads": len(cpus), "history": 20, "hot_spot_period": 3600} | options
    command += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    with tempfile.NamedTemporaryFile("w") as url_file:
        print(*urls, sep="\n", file=url_file, flush=True)
        command.append(f"--url-file={url_file.name}")
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
            try:
                yield Bench(process)
            finally:
                process.kill()
