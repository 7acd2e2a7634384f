"""Starts `celldb dev`, and signals and restarts the processes that its nodes.json lists."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from history import NOTICE_SECONDS, Interval, Measurement
from s3_server import BUCKET, S3Server

# Each suite has a network namespace of its own. The ports are below the ephemeral range.
BASE_PORT = 28000
PROXY_ADDRESS = f"127.0.0.1:{BASE_PORT - 1}"
S3_PORT = BASE_PORT - 2


def wait_until(
    condition: Callable[[], bool],
    timeout_seconds: float,
    description: str,
    interval_seconds: float = 0.1,
) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")
        time.sleep(interval_seconds)


@dataclass(eq=False)
class Node:
    name: str
    role: str
    cell: str | None
    zone: str
    address: str
    data_directory: Path
    argv: list[str]
    # A pidfd cannot name another process after the pid is reused. None while the node is killed.
    pidfd: int | None
    process: subprocess.Popen[bytes] | None = None
    # False from SIGSTOP or SIGKILL until the node is resumed or restarted.
    is_running: bool = True

    def has_exited(self, timeout_seconds: float = 0) -> bool:
        return self.pidfd is None or bool(select.select([self.pidfd], [], [], timeout_seconds)[0])

    def describe_exit(self) -> str:
        """The status is known only for a node that this process has restarted."""
        return f"{self.name}, status {self.process.poll() if self.process else 'unknown'}"

    def get_host(self) -> str:
        return self.address.split(":")[0]

    def read_metric(self, name: str) -> float:
        """For compute and log nodes, whose `address` serves HTTP."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.address}/metrics", timeout=10) as response:
            lines = response.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name + "{"))


class Region:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.config_path = directory / "region.toml"
        self.nodes: list[Node] = []
        self.intervals: list[Interval] = []
        self.measurements: list[Measurement] = []
        # The (source, destination) pairs between which every packet is dropped.
        self.blocked_paths: set[tuple[Node, Node]] = set()
        self.open_cut_offs: dict[Node, Interval] = {}
        self.launcher: subprocess.Popen[bytes] | None = None
        self.proxy: subprocess.Popen[bytes] | None = None
        # If set before `create`, every cell archives to it.
        self.s3_server: S3Server | None = None

    def create(self, options: list[str], settings: dict[str, str], extra_config: str) -> None:
        self.start("--distinct-addresses", f"--base-port={BASE_PORT}", *options)
        if settings or self.s3_server:
            self.stop()
            # Some settings are fixed when a cell first starts.
            for node in self.nodes:
                shutil.rmtree(node.data_directory, ignore_errors=True)
            text = self.config_path.read_text()
            for key, value in settings.items():
                text, count = re.subn(f"(?m)^{key} = .*", f"{key} = {value}", text)
                if count == 0:
                    raise KeyError(f"{self.config_path} has no setting {key}")
            if self.s3_server:
                archive = rf'\g<0>archive = {{ s3 = "s3://{BUCKET}/\1" }}\n'
                text = re.sub(r'\[\[cells\]\]\nname = "(\w+)"\n', archive, text)
            self.config_path.write_text(text)
            self.start()
        if extra_config:
            self.stop()
            self.config_path.write_text(self.config_path.read_text() + extra_config)
            self.start()

    def start(self, *options: str) -> None:
        path = self.directory / "nodes.json"
        path.unlink(missing_ok=True)
        argv = [str(self.binary), "dev", "--data-dir", str(self.directory), *options]
        self.launcher = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(path.exists, 60, str(path))
        self.nodes = [
            Node(
                name=entry["name"],
                role=entry["role"],
                cell=entry["cell"],
                zone=entry["zone"],
                address=entry["address"],
                data_directory=Path(entry["data_dir"]),
                argv=entry["argv"],
                pidfd=os.pidfd_open(entry["pid"]),
            )
            for entry in json.loads(path.read_text())
        ]

    def stop(self) -> None:
        self.kill_nodes(self.nodes)
        if self.launcher is not None:
            self.launcher.terminate()
            self.launcher.wait()
        if self.proxy is not None:
            self.proxy.kill()
            self.proxy.wait()

    def start_proxy(self, url: str) -> None:
        """Starts `celldb proxy` on PROXY_ADDRESS, for the cell of `url`."""
        argv = [str(self.binary), "proxy", f"--listen={PROXY_ADDRESS}", url]
        with (self.directory / "logs" / "proxy.log").open("a") as log_file:
            self.proxy = subprocess.Popen(argv, stdout=log_file, stderr=log_file)

    def start_command(self, *arguments: str) -> subprocess.Popen[str]:
        argv = [str(self.binary), *arguments, "--config", str(self.config_path)]
        return subprocess.Popen(argv, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run_command(self, *arguments: str) -> str:
        process = self.start_command(*arguments)
        try:
            output, errors = process.communicate()
        finally:
            process.kill()
        if process.returncode != 0:
            raise ChildProcessError(f"`celldb {' '.join(arguments)}` failed: {errors[-500:]}")
        return output

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def get_owner(self, database_name: str) -> Node:
        """Waits out a takeover or a handoff, during which `status` names no owner."""
        for _ in range(100):
            names = [
                e["owner"] for e in self.get_status()["databases"] if e["name"] == database_name
            ]
            for node in self.nodes:
                if node.name in names:
                    return node
            time.sleep(0.3)
        raise TimeoutError(f"database {database_name} has no owner")

    def record_measurement(self, name: str, value: float, minimum: float, maximum: float) -> None:
        if value != 0:
            print(f"  {name}: {value:g}")
        self.measurements.append(Measurement(name, value, minimum, maximum))

    def get_sent_mib(self) -> float:
        """Returns what all compute nodes have sent since their start."""
        nodes = self.get_nodes("compute")
        return sum(node.read_metric("celldb_transport_sent_bytes_total") for node in nodes) / 2**20

    def is_healthy(self) -> bool:
        """Whether every loss is repaired, including damage that only scrubbing finds."""
        if crashed := [
            n.describe_exit() for n in self.nodes if n.pidfd is not None and n.has_exited()
        ]:
            raise ChildProcessError(f"nodes {crashed} exited without being killed")
        status = self.get_status()
        return all(cell["health"] == "healthy" for cell in status["cells"]) and not any(
            node["log"]["has_unverified_pages"] for node in status["nodes"] if node["role"] == "log"
        )

    def get_nodes(
        self, role: str | None = None, zone: str | None = None, cell: str | None = None
    ) -> list[Node]:
        """Returns the matching nodes. Without `role`, it leaves out control and routers."""
        roles = [role] if role else ["log", "compute", "gateway"]
        return [
            node
            for node in self.nodes
            if node.role in roles and zone in (None, node.zone) and cell in (None, node.cell)
        ]

    def signal_nodes(self, nodes: Iterable[Node], signal_number: signal.Signals) -> None:
        for node in nodes:
            if node.pidfd is None:
                continue
            if node.role == "gateway" and signal_number == signal.SIGSTOP:
                interval = Interval("gateway_frozen", node.name, time.monotonic(), cell=node.cell)
                self.intervals.append(interval)
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(node.pidfd, signal_number)
            if signal_number != signal.SIGSTOP:
                self.end_freeze(node)
            if signal_number in (signal.SIGSTOP, signal.SIGKILL, signal.SIGCONT):
                node.is_running = signal_number == signal.SIGCONT
        self.record_cut_offs()

    def set_blocked_paths(self, blocked_paths: set[tuple[Node, Node]]) -> None:
        self.blocked_paths = blocked_paths
        self.record_cut_offs()

    def is_cut_off(self, gateway: Node) -> bool:
        """Whether `gateway` runs, and exchanges packets with no node in its cell's other zones."""
        return gateway.is_running and not any(
            node.is_running and self.blocked_paths.isdisjoint([(gateway, node), (node, gateway)])
            for node in self.get_nodes(cell=gateway.cell)
            if node.zone != gateway.zone
        )

    def record_cut_offs(self) -> None:
        """Starts or ends a `gateway_cut_off` interval for each gateway whose state has changed."""
        for gateway in self.get_nodes("gateway"):
            if not self.is_cut_off(gateway):
                if interval := self.open_cut_offs.pop(gateway, None):
                    interval.end_time = time.monotonic() + NOTICE_SECONDS
            elif gateway not in self.open_cut_offs:
                interval = Interval(
                    "gateway_cut_off", gateway.name, time.monotonic(), cell=gateway.cell
                )
                self.open_cut_offs[gateway] = interval
                self.intervals.append(interval)

    def end_freeze(self, node: Node) -> None:
        for interval in self.intervals:
            if interval.kind == "gateway_frozen" and interval.name == node.name:
                interval.end_time = min(interval.end_time, time.monotonic() + NOTICE_SECONDS)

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
            if node.role in ("gateway", "router"):
                end_time = time.monotonic() + NOTICE_SECONDS
                self.intervals.append(
                    Interval("gateway_killed", node.name, kill_time, end_time, cell=node.cell)
                )
            if node.role in ("compute", "gateway"):
                shutil.rmtree(node.data_directory, ignore_errors=True)

    def start_nodes(self, nodes: list[Node]) -> None:
        """Starts the killed ones among `nodes`, and resumes the frozen ones."""
        self.signal_nodes(nodes, signal.SIGCONT)
        for node in nodes:
            if node.pidfd is None:
                with (self.directory / "logs" / f"{node.name}.log").open("a") as log_file:
                    node.process = subprocess.Popen(node.argv, stdout=log_file, stderr=log_file)
                node.pidfd = os.pidfd_open(node.process.pid)
                node.is_running = True
        self.record_cut_offs()
