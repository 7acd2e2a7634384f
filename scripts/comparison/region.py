"""A local region whose cells have separate cores, and benchmarks that run in the background."""

import itertools
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from .system import has_exited, run_command, run_server, wait_until

Node = dict[str, Any]
Report = dict[str, Any]

# Above the ports that `celldb dev` assigns.
ROUTER_PORT_OFFSET = 150


def format_cpus(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


def format_range(values: list[float], digit_count: int) -> str:
    """Returns the median, the minimum and the maximum."""
    figures = statistics.median(values), min(values), max(values)
    return "{} ({}-{})".format(*(f"{figure:.{digit_count}f}" for figure in figures))


def get_p99_ms(report: Report) -> float:
    """Returns the higher p99 of pipelined payments and look-ups, in a report or an interval."""
    return float(max(report["latency"][kind]["p99_ms"] for kind in ["pipelined", "lookup"]))


def check_answers(report: Report) -> None:
    audit = report["audit"]
    for incidents in [report["wrong_answers"], audit["violations"], audit["failures"]]:
        if incidents["count"]:
            raise RuntimeError(f"verification failed: {incidents['examples']}")


@dataclass(frozen=True)
class Region:
    executable: Path
    config_path: Path
    nodes: list[Node]
    restarted_nodes: ExitStack
    """Stops the processes that `restart_nodes` has started."""

    def create_databases(self, cell: str, prefix: str, count: int) -> list[str]:
        """Returns URLs that name the gateways of `cell`."""
        names = [f"{prefix}{index}" for index in range(count)]
        options = [f"--config={self.config_path}", f"--cell={cell}"]
        return run_command(self.executable, "db", "create", *options, *names).split()

    def get_status(self) -> Report:
        options = [f"--config={self.config_path}", "--json"]
        status: Report = json.loads(run_command(self.executable, "status", *options))
        return status

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            return all(cell["health"] == "healthy" for cell in self.get_status()["cells"])

        wait_until(is_healthy, "healthy region")

    def restart_nodes(self, nodes: list[Node], config_paths: list[Path]) -> None:
        """Kills `nodes`, and starts each on its previous CPUs with its own configuration."""
        cpus = [format_cpus(sorted(os.sched_getaffinity(node["pid"]))) for node in nodes]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_until(
            lambda: all(has_exited(node["pid"]) for node in nodes), "exit of the killed nodes"
        )
        for node, node_cpus, path in zip(nodes, cpus, config_paths, strict=True):
            command: list[str | Path] = [self.executable, "node", f"--config={path}"]
            command.append(f"--name={node['name']}")
            log_path = self.config_path.with_name(f"{node['name']}.restarted.log")
            server = run_server(command, node_cpus, log_path, signal.SIGKILL)
            node["pid"] = self.restarted_nodes.enter_context(server).pid

    def list_nodes(self, **attributes: str) -> list[Node]:
        return [node for node in self.nodes if attributes.items() <= node.items()]

    def list_router_addresses(self, cell: str) -> list[str]:
        routers = tomllib.loads(self.config_path.read_text())["routers"]
        return [router["client_address"] for router in routers if router["cell"] == cell]


@contextmanager
def run_region(
    executable: Path, directory: Path, cpus: list[int], options: Sequence[str]
) -> Iterator[Region]:
    """Runs `celldb dev` with `options`, which sizes the cells for `cpus`."""
    command: list[str | Path] = [executable, "dev", "--data-dir", directory / "region", *options]
    nodes_path = directory / "region/nodes.json"
    nodes_path.unlink(missing_ok=True)
    server = run_server(command, format_cpus(cpus), directory / "dev.log", signal.SIGTERM)
    with server, ExitStack() as restarted_nodes:
        wait_until(nodes_path.exists, "nodes.json from celldb dev")
        nodes = json.loads(nodes_path.read_text())
        yield Region(executable, directory / "region/region.toml", nodes, restarted_nodes)


def format_routers(cells: list[str], zones: list[str], first_port: int) -> str:
    """Returns the configuration of one router per cell and zone."""
    ports = itertools.count(first_port)
    return "".join(
        f'[[routers]]\nname = "{cell}-router-{zone}"\ncell = "{cell}"\nzone = "{zone}"\n'
        f'address = "127.0.0.1:{next(ports)}"\nclient_address = "127.0.0.1:{next(ports)}"\n'
        f'data_dir = "{cell}-router-{zone}"\n\n'
        for cell, zone in itertools.product(cells, zones)
    )


@contextmanager
def start_region(
    executable: Path,
    directories: list[Path],
    port: int,
    cell_cpus: list[list[int]],
    router_cpus: list[int],
) -> Iterator[Region]:
    """Starts one cell on each of `cell_cpus`, with its data in the same entry of `directories`.

    Each cell has its own routers, on an equal share of `router_cpus` if there are enough.
    """
    cells = [f"cell{index + 1}" for index in range(len(cell_cpus))]
    options = [f"--base-port={port}", f"--cells={len(cells)}"]
    with run_region(executable, directories[0], cell_cpus[0], options) as region:
        text = region.config_path.read_text()
    for node in region.nodes:
        shutil.rmtree(node["data_dir"], ignore_errors=True)
    routers = format_routers(cells, tomllib.loads(text)["zones"], port + ROUTER_PORT_OFFSET)
    text = text[: text.index("[[routers]]")] + routers + text[text.index("[[cells]]") :]
    for cell, directory in zip(cells, directories, strict=True):
        text = text.replace(f'data_dir = "{cell}-', f'data_dir = "{directory}/{cell}-')
    region.config_path.write_text(text)
    with run_region(executable, directories[0], cell_cpus[0], []) as region:
        for index, (cell, cpus) in enumerate(zip(cells, cell_cpus, strict=True)):
            pin_cell(region.list_nodes(cell=cell), cpus)
            cell_routers = [n for n in region.nodes if n["name"].startswith(f"{cell}-router-")]
            pin_nodes(cell_routers, router_cpus[index :: len(cells)] or router_cpus)
        yield region


def pin_cell(nodes: list[Node], cpus: list[int]) -> None:
    """Gives each gateway and compute node a CPU of its own, if half of `cpus` is enough."""
    servers = [node for node in nodes if node["role"] != "log"]
    dedicated_count = len(servers) if 2 * len(servers) <= len(cpus) else 0
    pin_nodes(nodes, cpus[dedicated_count:])
    for node, cpu in zip(servers, cpus[:dedicated_count], strict=False):
        pin_nodes([node], [cpu])


def pin_nodes(nodes: list[Node], cpus: list[int]) -> None:
    for node in nodes:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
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


def write_bad_config(config_path: Path, node_name: str, cell: str, other_cell: str) -> Path:
    """Writes a copy in which the peers of `node_name` have the addresses of `other_cell`'s."""
    text = config_path.read_text()
    cells = {table["name"]: table["nodes"] for table in tomllib.loads(text)["cells"]}
    pairs = zip(cells[cell], cells[other_cell], strict=True)
    swaps = {own["address"]: other["address"] for own, other in pairs if own["name"] != node_name}
    swaps |= {other: own for own, other in swaps.items()}
    path = config_path.with_name(f"{node_name}.bad.toml")
    path.touch(mode=0o600)
    path.write_text(re.sub(r"[\w.-]+:\d+", lambda match: swaps.get(match[0], match[0]), text))
    return path


@contextmanager
def misconfigure_cell(region: Region, cell: str, other_cell: str) -> Iterator[None]:
    """Runs each node of `cell` with the addresses of `other_cell`'s nodes for all its peers."""
    nodes = region.list_nodes(cell=cell)
    paths = [write_bad_config(region.config_path, node["name"], cell, other_cell) for node in nodes]
    region.restart_nodes(nodes, paths)
    try:
        yield
    finally:
        region.restart_nodes(nodes, [region.config_path] * len(nodes))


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
        check_answers(report)
        return report


@contextmanager
def start_bench(
    executable: Path, cpus: list[int], urls: list[str], **options: float | str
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
