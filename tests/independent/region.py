"""Starts `celldb dev`, and signals and restarts the processes that its nodes.json lists."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from history import Interval


def wait_until(condition: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")
        time.sleep(0.1)


@dataclass(eq=False)
class Node:
    name: str
    role: str
    zone: str
    address: str
    data_directory: Path
    argv: list[str]
    # A pidfd cannot name another process after the pid is reused. None while the node is killed.
    pidfd: int | None

    def has_exited(self, timeout_seconds: float = 0) -> bool:
        return self.pidfd is None or bool(select.select([self.pidfd], [], [], timeout_seconds)[0])


class Region:
    def __init__(self, binary: Path, directory: Path, base_port: int | None) -> None:
        self.binary, self.directory = binary, directory
        self.nodes: list[Node] = []
        self.intervals: list[Interval] = []
        port_options = ["--base-port", str(base_port)] if base_port else []
        # The cache is smaller than the data, so that pages are fetched from log nodes.
        self.launcher = subprocess.Popen(
            [binary, "dev", "--data-dir", directory, "--cache-mib", "4", *port_options],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def load_nodes(self) -> None:
        path = self.directory / "nodes.json"
        wait_until(path.exists, 60, str(path))
        for entry in json.loads(path.read_text()):
            name, role, zone, address = (entry[key] for key in ("name", "role", "zone", "address"))
            directory, pidfd = Path(entry["data_dir"]), os.pidfd_open(entry["pid"])
            self.nodes.append(Node(name, role, zone, address, directory, entry["argv"], pidfd))

    def stop(self) -> None:
        self.kill_nodes(self.nodes)
        self.launcher.terminate()
        self.launcher.wait()

    def run_command(self, *arguments: str) -> str:
        config_options = ["--config", str(self.directory / "region.toml")]
        return subprocess.check_output([self.binary, *arguments, *config_options], text=True)

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def is_healthy(self) -> bool:
        """Whether every loss is repaired, including damage that only scrubbing finds."""
        if crashed := [n.name for n in self.nodes if n.pidfd is not None and n.has_exited()]:
            raise ChildProcessError(f"nodes {crashed} exited without being killed")
        status = self.get_status()
        return status["cells"][0]["health"] == "healthy" and not any(
            node["log"]["has_unverified_pages"] for node in status["nodes"] if node["role"] == "log"
        )

    def get_nodes(self, role: str | None = None, zone: str | None = None) -> list[Node]:
        """Returns the matching nodes of the cell, without control and routers."""
        roles = [role] if role else ["log", "compute", "gateway"]
        return [node for node in self.nodes if node.role in roles and zone in (None, node.zone)]

    def signal_nodes(self, nodes: Iterable[Node], signal_number: signal.Signals) -> None:
        for node in nodes:
            if node.pidfd is not None:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(node.pidfd, signal_number)

    def kill_nodes(self, nodes: list[Node]) -> None:
        """Also deletes the directories of compute nodes and gateways."""
        kill_time = time.monotonic()
        self.signal_nodes(nodes, signal.SIGKILL)
        for node in nodes:
            if node.pidfd is None:
                continue
            node.has_exited(timeout_seconds=60)
            os.close(node.pidfd)
            node.pidfd = None
            if node.role == "gateway":
                # A client notices the closed connection only at its next request.
                end_time = time.monotonic() + 3
                self.intervals.append(Interval("gateway_killed", node.name, kill_time, end_time))
            if node.role in ("compute", "gateway"):
                shutil.rmtree(node.data_directory, ignore_errors=True)

    def start_nodes(self, nodes: list[Node]) -> None:
        """Starts the killed ones among `nodes`, and resumes the frozen ones."""
        self.signal_nodes(nodes, signal.SIGCONT)
        for node in nodes:
            if node.pidfd is None:
                with (self.directory / "logs" / f"{node.name}.log").open("a") as log_file:
                    process = subprocess.Popen(node.argv, stdout=log_file, stderr=log_file)
                node.pidfd = os.pidfd_open(process.pid)
