"""Samples of what a host and its nodes use."""

import os
import re
from collections import defaultdict
from contextlib import suppress
from datetime import datetime
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from .host import Host
from .layout import ROLES, Node

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# A paused node never answers.
METRICS_TIMEOUT_SECONDS = 0.3
TAKEOVER_LINE = re.compile(r"^(\S+) .* took over group=(\S+)", re.MULTILINE)


def describe_machine() -> str:
    model = re.search(r"^model name\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{os.cpu_count()} cores ({model[1] if model else 'unknown'}), {memory_gib:.0f} GiB"


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, ticks)
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return {
        "accepted_connections": int(values[names.index("PassiveOpens")]),
        "retransmitted_segments": int(values[names.index("RetransSegs")]),
        "busy_seconds": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
        "idle_seconds": idle / TICKS_PER_SECOND,
        "iowait_seconds": iowait / TICKS_PER_SECOND,
        "stolen_seconds": steal / TICKS_PER_SECOND,
    }


def read_device_counters(directory: str) -> dict[str, float]:
    """Returns nothing if `directory` is not on a block device."""
    device = os.stat(directory).st_dev
    with suppress(FileNotFoundError):
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = list(map(int, path.read_text().split()))
        return {
            "device_reads": fields[0],
            "device_writes": fields[4],
            "device_kib": (fields[2] + fields[6]) / 2,
            "device_written_kib": fields[6] / 2,
            "device_read_seconds": fields[3] / 1000,
            "device_write_seconds": fields[7] / 1000,
            "device_busy_seconds": fields[9] / 1000,
        }
    return {}


def read_metrics(node: Node) -> dict[str, float]:
    """Returns the sum of each `celldb_NAME_total` or `celldb_NAME` over its labels, by NAME.

    A series with the label `quantile` is returned as `NAME_QUANTILE`.
    """
    connection = HTTPConnection(node.host, node.port, timeout=METRICS_TIMEOUT_SECONDS)
    try:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    finally:
        connection.close()
    metrics: dict[str, float] = defaultdict(float)
    for name, labels, value in re.findall(r"^celldb_(\w+)(\S*) (\d\S*)", text, re.MULTILINE):
        quantile = re.search(r'quantile="(.*?)"', labels)
        key = f"{name}_{quantile[1]}" if quantile else name.removesuffix("_total")
        metrics[key] += float(value)
    return metrics


def read_stat_fields(task_directory: Path) -> list[str]:
    """Returns fields 3 and later of proc_pid_stat(5)."""
    return (task_directory / "stat").read_text().rpartition(")")[2].split()


def read_process_counters(pid: int) -> dict[str, float]:
    """The main thread of a node runs its event loop."""
    main_thread = Path(f"/proc/{pid}/task/{pid}")
    fields, loop_fields = read_stat_fields(Path(f"/proc/{pid}")), read_stat_fields(main_thread)
    return {
        "cpu_seconds": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        "system_seconds": int(fields[12]) / TICKS_PER_SECOND,
        "resident_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
        "loop_user_seconds": int(loop_fields[11]) / TICKS_PER_SECOND,
        "loop_system_seconds": int(loop_fields[12]) / TICKS_PER_SECOND,
        "loop_runnable_seconds": int((main_thread / "schedstat").read_text().split()[1]) / 1e9,
    }


def read_node_counters(host: Host, node: Node) -> dict[str, float]:
    """Leaves out the counters of a node that has exited or does not answer."""
    counters: dict[str, float] = {}
    with suppress(OSError):
        if pid := host.find_pid(node):
            counters |= read_process_counters(pid)
            if node.role in ROLES:
                counters |= read_metrics(node)
    return counters


def take_sample(host: Host, network_counters: dict[str, float]) -> dict[str, Any]:
    """Returns cumulative counters by node name, and the machine's under the host's name."""
    sample = {host.name: read_machine_counters() | network_counters}
    sample[host.name] |= read_device_counters(host.layout.data_directory)
    return sample | {node.name: read_node_counters(host, node) for node in host.nodes}


def list_takeovers(host: Host, start_time: float) -> list[tuple[float, str, str]]:
    """Returns the seconds from `start_time`, the node and the group of every logged takeover."""
    return [
        (datetime.fromisoformat(timestamp).timestamp() - start_time, node.name, group)
        for node in host.layout.find_nodes(host=host.name, role="compute")
        for timestamp, group in TAKEOVER_LINE.findall(host.get_node_file(node, ".log").read_text())
    ]
