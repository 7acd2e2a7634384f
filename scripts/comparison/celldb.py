"""A local celldb cell."""

import json
import os
import re
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .system import Deployment, RunningSystem, run_command, run_server, wait_until

DOWN_ZONE = "c"


@contextmanager
def start_celldb(
    deployment: Deployment, executable: Path, port: int, *, has_zone_down: bool
) -> Iterator[RunningSystem]:
    """Starts a cell on the ports from `port`.

    The clients of a single database use the gateway in its owner's zone, just as PostgreSQL's
    clients are in the primary's zone.
    """
    data_directory = deployment.directory / "region"
    nodes_path, config_path = data_directory / "nodes.json", data_directory / "region.toml"
    command: list[str | Path] = [executable, "dev", "--data-dir", data_directory]
    command += [f"--base-port={port}", f"--cache-mib={deployment.cache_mib}"]
    command += ["--distinct-addresses"]
    with run_server(command, deployment.cpus, deployment.directory / "dev.log", signal.SIGTERM):
        wait_until(nodes_path.exists, "nodes.json from celldb dev")
        nodes = json.loads(nodes_path.read_text())
        names = [f"tenant{index}" for index in range(deployment.database_count)]
        urls = run_command(executable, "db", "create", "--config", config_path, *names).split()
        if has_zone_down:
            for node in nodes:
                if node["zone"] == DOWN_ZONE:
                    os.kill(node["pid"], signal.SIGKILL)
            nodes = [node for node in nodes if node["zone"] != DOWN_ZONE]
        gateways = [node for node in nodes if node["role"] == "gateway"]
        if len(names) == 1:
            status = json.loads(
                run_command(executable, "status", "--config", config_path, "--json")
            )
            owner = next(entry["owner"] for entry in status["databases"] if entry["name"] in names)
            zone = next(node["zone"] for node in nodes if node["name"] == owner)
            gateways = [gateway for gateway in gateways if gateway["zone"] == zone]
        hosts = ",".join(gateway["address"] for gateway in gateways)
        yield RunningSystem(
            [re.sub("@[^/]*/", f"@{hosts}/", url) for url in urls],
            [f"{node['role']}={node['pid']}" for node in nodes],
        )
