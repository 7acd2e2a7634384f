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

from comparison.region import replace_hosts
from comparison.system import has_exited, run_command, wait_until

from .layout import Layout, Node, TenantSet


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
        """Returns the process id of `node`, unless it has exited or the id has been reused.

        A power loss can leave the file of the id empty.
        """
        with suppress(FileNotFoundError, ProcessLookupError, ValueError):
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
        if (archive := self.layout.archive) and not archive.startswith("s3://"):
            for cell in self.layout.cells:
                Path(archive, cell).mkdir(parents=True, exist_ok=True)
        for node in self.nodes:
            if not self.find_pid(node):
                self.start_node(node, self.config_path)
        if self.runs_control:
            wait_until(self.is_region_healthy, "healthy region")
            print(f"healthy after {time.monotonic() - start_time:.1f} s", file=sys.stderr)

    def start_node(self, node: Node, config_path: Path) -> None:
        with self.get_node_file(node, ".log").open("a") as log:
            process = subprocess.Popen(
                [self.executable, "node", f"--config={config_path}", f"--name={node.name}"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        # Another thread may be reading the file, and must not find it empty.
        new_path = self.get_node_file(node, ".pid.new")
        new_path.write_text(str(process.pid))
        new_path.replace(self.get_node_file(node, ".pid"))

    def kill_nodes(self, nodes: list[Node]) -> None:
        pids = [pid for pid in map(self.find_pid, nodes) if pid]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, pids)), "exit of the nodes")

    def restart_nodes(self, config_paths: list[Path]) -> None:
        self.kill_nodes(self.nodes)
        for node, config_path in zip(self.nodes, config_paths, strict=True):
            self.start_node(node, config_path)

    def restart_for_cold_data(self) -> None:
        """Control's host then waits for the whole region."""
        self.restart_nodes([self.config_path] * len(self.nodes))
        if self.runs_control:
            self.run_celldb("status", "--wait=120")

    def remove_nodes(self) -> None:
        """Kills the nodes and deletes their data. Their log files stay."""
        self.kill_nodes(self.nodes)
        for node in self.nodes:
            self.delete_data(node)

    def delete_data(self, node: Node) -> None:
        with suppress(FileNotFoundError):
            shutil.rmtree(self.layout.get_data_directory(node))

    def get_url_path(self, tenant_set: TenantSet) -> Path:
        return Path(self.layout.data_directory, f"{self.name}-{tenant_set.prefix}.urls")

    def create_databases(self) -> None:
        """Creates the databases that this host's clients use, and saves their URLs."""
        if not (cell := self.layout.find_client_cell(self.name)):
            return
        clients = self.layout.clients[cell]
        for tenant_set in self.layout.list_tenant_sets(cell):
            names = tenant_set.list_names()[clients.index(self.name) :: len(clients)]
            urls = self.run_celldb("db", "create", f"--cell={cell}", *names).split()
            if tenant_set.is_routed:
                routers = self.layout.find_nodes(role="router", cell=cell)
                urls = replace_hosts(urls, [router.client_address for router in routers])
            path = self.get_url_path(tenant_set)
            path.touch(mode=0o600)
            path.write_text("\n".join(urls))

    def run_celldb(self, *arguments: str) -> str:
        return run_command(self.executable, *arguments, f"--config={self.config_path}")

    def get_status(self) -> Any:
        return json.loads(self.run_celldb("status", "--json"))

    def list_healthy_cells(self) -> list[str]:
        return [cell["name"] for cell in self.get_status()["cells"] if cell["health"] == "healthy"]

    def is_region_healthy(self) -> bool:
        return len(self.list_healthy_cells()) == len(self.layout.cells)
