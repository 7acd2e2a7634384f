"""A local celldb cell."""

import json
import os
import re
import signal
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from .cold_data import divide_limit, evict_kernel_cache
from .system import Deployment, RunningSystem, run_command, run_server, wait_until

DOWN_ZONE = "c"
# Two checkpoint intervals, after which pages are in their files and the log is truncated.
SETTLING_SECONDS = 45

Node = dict[str, Any]


def list_nodes(deployment: Deployment) -> list[Node]:
    nodes: list[Node] = json.loads((deployment.directory / "region/nodes.json").read_text())
    return nodes


def run_celldb(deployment: Deployment, executable: Path, *arguments: str) -> str:
    config_path = deployment.directory / "region/region.toml"
    return run_command(executable, *arguments, "--config", config_path)


def create_databases(deployment: Deployment, executable: Path, names: list[str]) -> list[str]:
    """Returns the URLs of the new databases."""
    return run_celldb(deployment, executable, "db", "create", *names).split()


def find_owner(deployment: Deployment, executable: Path, database_name: str) -> Node:
    databases = json.loads(run_celldb(deployment, executable, "status", "--json"))["databases"]
    owner = next(entry["owner"] for entry in databases if entry["name"] == database_name)
    return next(node for node in list_nodes(deployment) if node["name"] == owner)


@contextmanager
def freeze_owner(deployment: Deployment, executable: Path, database_name: str) -> Iterator[None]:
    """Stops the compute and log nodes in the zone of the database's owner, until the context ends."""
    zone = find_owner(deployment, executable, database_name)["zone"]
    nodes = [node for node in list_nodes(deployment) if node["zone"] == zone]
    pids = [node["pid"] for node in nodes if node["role"] in ["compute", "log"]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def limit_caches(config_path: Path, limit_mib: int) -> None:
    text = config_path.read_text()
    counts = (text.count(f'role = "{role}"') for role in ["compute", "log"])
    for name, value in divide_limit(limit_mib, *counts).items():
        text = re.sub(rf"{name} = \d+", f"{name} = {value}", text)
    config_path.write_text(text)


@contextmanager
def start_celldb(
    deployment: Deployment, executable: Path, port: int, *, has_zone_down: bool
) -> Iterator[RunningSystem]:
    """Starts a cell on the ports from `port`.

    The clients of a single database use the gateway in its owner's zone, just as PostgreSQL's
    clients are in the primary's zone.
    """
    data_directory = deployment.directory / "region"
    command: list[str | Path] = [executable, "dev", "--data-dir", data_directory]
    command += [f"--base-port={port}", "--distinct-addresses"]
    url_path, log_path = deployment.directory / "urls.txt", deployment.directory / "dev.log"
    if deployment.cold_limit_mib:
        limit_caches(data_directory / "region.toml", deployment.cold_limit_mib)
        (data_directory / "nodes.json").unlink(missing_ok=True)
    else:
        command.append(f"--cache-mib={deployment.cache_mib}")
    with run_server(command, deployment.cpus, log_path, signal.SIGTERM), ExitStack() as stack:
        wait_until((data_directory / "nodes.json").exists, "nodes.json from celldb dev")
        nodes = list_nodes(deployment)
        names = [f"tenant{index}" for index in range(deployment.database_count)]
        if deployment.cold_limit_mib:
            urls = url_path.read_text().split()
            run_celldb(deployment, executable, "status", "--wait=1800")
            directories = [node["data_dir"] for node in nodes if node["role"] == "log"]
            stack.enter_context(evict_kernel_cache(executable, directories))
        else:
            urls = create_databases(deployment, executable, names)
            url_path.write_text("\n".join(urls))
        if has_zone_down:
            for node in nodes:
                if node["zone"] == DOWN_ZONE:
                    os.kill(node["pid"], signal.SIGKILL)
            nodes = [node for node in nodes if node["zone"] != DOWN_ZONE]
        gateways = [node for node in nodes if node["role"] == "gateway"]
        if len(names) == 1:
            zone = find_owner(deployment, executable, names[0])["zone"]
            gateways = [gateway for gateway in gateways if gateway["zone"] == zone]
        hosts = ",".join(gateway["address"] for gateway in gateways)
        yield RunningSystem(
            [re.sub("@[^/]*/", f"@{hosts}/", url) for url in urls],
            [f"{node['role']}={node['pid']}" for node in nodes],
        )
