"""One host's part of the load of cold data."""

import itertools
import os
import time
from contextlib import suppress
from typing import Any

from comparison import cold_data

from .host import Host
from .layout import Node
from .runner import start_shard, wait_for_report
from .usage import read_metrics, take_sample

# The clients of all hosts start within this time.
START_TIMEOUT_SECONDS = 30


def has_clients(gateway: Node) -> bool:
    with suppress(OSError):
        return read_metrics(gateway)["gateway_connections"] > 0
    return True


def sample_until_clients_exit(host: Host, cell: str) -> list[Any]:
    """Returns one sample per second, until no gateway of `cell` has a client."""
    gateways = host.layout.find_nodes(cell=cell, role="gateway")
    start_time, samples = time.monotonic(), []
    for offset in itertools.count():
        time.sleep(max(0.0, start_time + offset - time.monotonic()))
        samples.append(take_sample(host, {}))
        if offset > START_TIMEOUT_SECONDS and not any(map(has_clients, gateways)):
            break
    return samples


def load_cold_data(host: Host) -> dict[str, Any]:
    """Loads with the seeds that `run` has by default, and returns the host's results."""
    layout = host.layout
    if cell := layout.find_client_cell(host.name):
        arguments = [*cold_data.BENCH_OPTIONS, *cold_data.LOAD_OPTIONS]
        arguments += [f"--seed={1 + layout.cells.index(cell)}", f"--threads={os.cpu_count()}"]
        report = wait_for_report(host, start_shard(host, layout.get_tenants(cell), arguments))
        if not report["passed"]:
            raise RuntimeError(f"the loaded data failed its audit: {report['audit']}")
        return {"loaded_counts": report["loaded_counts"]}
    cell = host.nodes[0].cell
    return {"samples": sample_until_clients_exit(host, cell) if cell else []}
