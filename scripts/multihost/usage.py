"""Samples of what a host and its nodes use."""

import os
import re
from collections import defaultdict
from contextlib import suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from .host import Host
from .layout import Node

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# A paused node never answers.
METRICS_TIMEOUT_SECONDS = 0.3


def describe_machine() -> str:
    model = re.search(r"^model name\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    return f"{os.cpu_count()} cores ({model[1] if model else 'unknown'}), {memory_gib:.0f} GiB"


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _idle, _iowait, irq, softirq, steal = map(int, ticks)
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return {
        "accepted_connections": int(values[names.index("PassiveOpens")]),
        "busy_seconds": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
        "stolen_seconds": steal / TICKS_PER_SECOND,
    }


def read_device_counters(directory: str) -> dict[str, float]:
    """Returns nothing if `directory` is not on a block device."""
    device = os.stat(directory).st_dev
    with suppress(FileNotFoundError):
        path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        fields = path.read_text().split()
        return {
            "device_reads": int(fields[0]),
            "device_writes": int(fields[4]),
            "device_kib": (int(fields[2]) + int(fields[6])) / 2,
        }
    return {}


def read_metric_counters(node: Node) -> dict[str, float]:
    """Returns the sum of each `celldb_NAME_total` over its labels, by NAME."""
    connection = HTTPConnection(node.host, node.port, timeout=METRICS_TIMEOUT_SECONDS)
    try:
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
    finally:
        connection.close()
    counters: dict[str, float] = defaultdict(float)
    for name, value in re.findall(r"^celldb_(\w+)_total\S* (\d+)", metrics, re.MULTILINE):
        counters[name] += int(value)
    return counters


def read_node_counters(host: Host, node: Node) -> dict[str, float]:
    """Leaves out the counters of a node that has exited or does not answer."""
    counters: dict[str, float] = {}
    with suppress(OSError):
        if pid := host.find_pid(node):
            # Fields 3 and later of proc_pid_stat(5).
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            counters["cpu_seconds"] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
            counters["resident_bytes"] = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
            if node.role in ["compute", "log"]:
                counters |= read_metric_counters(node)
    return counters


def take_sample(host: Host, network_counters: dict[str, float]) -> dict[str, Any]:
    """Returns cumulative counters by node name, and the machine's under the host's name."""
    sample = {host.name: read_machine_counters() | network_counters}
    sample[host.name] |= read_device_counters(host.layout.data_directory)
    return sample | {node.name: read_node_counters(host, node) for node in host.nodes}
