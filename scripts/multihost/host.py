"""The celldb processes of the host on which this code runs."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from comparison.system import run_command, wait_until

from .layout import OVERLOAD_BURST_COUNT, Layout, Node


@dataclass(frozen=True)
class Host:
    name: str
    layout: Layout
    executable: Path
    config_path: Path

    @property
    def nodes(self) -> list[Node]:
        return self.layout.find_nodes(host=self.name)

    @property
    def runs_control(self) -> bool:
        return any(node.role == "control" for node in self.nodes)

    def get_node_file(self, node: Node, suffix: str) -> Path:
        return self.layout.get_data_directory(node).with_suffix(suffix)

    def find_pid(self, node: Node) -> int | None:
        """Returns the process id of `node`, unless it has exited or the id has been reused."""
        with suppress(FileNotFoundError, ProcessLookupError):
            pid = int(self.get_node_file(node, ".pid").read_text())
            if f"--name={node.name}" in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                return pid
        return None

    def send_signal(self, node: Node, signal_number: int) -> None:
        if pid := self.find_pid(node):
            os.kill(pid, signal_number)

    def start_nodes(self) -> None:
        """Starts the nodes that are not running. Control's host then waits for the whole region."""
        start_time = time.monotonic()
        Path(self.layout.data_directory).mkdir(parents=True, exist_ok=True)
        for node in self.nodes:
            if not self.find_pid(node):
                self.start_node(node)
        if self.runs_control:
            wait_until(self.is_region_healthy, "healthy region")
            print(f"healthy after {time.monotonic() - start_time:.1f} s", file=sys.stderr)

    def start_node(self, node: Node) -> None:
        with self.get_node_file(node, ".log").open("a") as log:
            process = subprocess.Popen(
                [self.executable, "node", f"--config={self.config_path}", f"--name={node.name}"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.get_node_file(node, ".pid").write_text(str(process.pid))

    def remove_nodes(self) -> None:
        """Kills the nodes and deletes their data. Their log files stay."""
        for node in self.nodes:
            self.send_signal(node, signal.SIGKILL)
        wait_until(lambda: not any(map(self.find_pid, self.nodes)), "exit of the nodes")
        for node in self.nodes:
            self.delete_data(node)

    def delete_data(self, node: Node) -> None:
        with suppress(FileNotFoundError):
            shutil.rmtree(self.layout.get_data_directory(node))

    def create_databases(self) -> None:
        """Creates the databases of all cells, if this is control's host."""
        if not self.runs_control:
            return
        start_time, layout = time.monotonic(), self.layout
        batches = [(cell, layout.list_tenants(cell)) for cell in layout.cells]
        for burst_index in range(OVERLOAD_BURST_COUNT):
            batches.append((layout.cells[0], layout.list_burst_tenants(burst_index)))
        for cell, names in batches:
            self.run_celldb("db", "create", f"--cell={cell}", *names)
        database_count = sum(len(names) for _, names in batches)
        seconds = time.monotonic() - start_time
        print(f"created {database_count} databases in {seconds:.1f} s", file=sys.stderr)

    def run_celldb(self, *arguments: str) -> str:
        return run_command(self.executable, *arguments, f"--config={self.config_path}")

    def get_status(self) -> Any:
        return json.loads(self.run_celldb("status", "--json"))

    def is_region_healthy(self) -> bool:
        return all(cell["health"] == "healthy" for cell in self.get_status()["cells"])
