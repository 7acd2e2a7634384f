"""One host's part of a run.

Hosts do not coordinate during a run. Each follows the same schedule by its own clock, so a fault
starts and ends on time even on a host that is cut off.
"""

import json
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from typing import Any

from .host import Host
from .layout import TenantSet
from .network import Network, NftNetwork
from .scenarios import OVERLOAD, Faults, Run, get_dark_zone
from .usage import describe_machine, take_sample

# `celldb status` reads every cell's map, so it runs before the load.
STATUS_OFFSET = -3


def sleep_until(run: Run, offset: int) -> None:
    time.sleep(max(0.0, run.start_time + offset - time.time()))


def run_bench(host: Host, tenant_set: TenantSet, arguments: list[str]) -> Any:
    """Runs this host's shard of the sale on `tenant_set`, and returns its report."""
    clients = host.layout.clients[tenant_set.cell]
    shard = [f"--shard-index={clients.index(host.name)}", f"--shard-count={len(clients)}"]
    shard += [
        f"--total-databases={tenant_set.count}",
        f"--url-file={host.get_url_path(tenant_set)}",
    ]
    process = subprocess.run(
        [host.executable, "bench", "--json", *shard, *arguments],
        capture_output=True,
        text=True,
        check=False,
    )
    if not process.stdout:
        raise RuntimeError(f"celldb bench failed on {host.name}: {process.stderr[-2000:]}")
    for line in process.stderr.splitlines():
        if line.startswith("the load starts"):
            print(f"{host.name}: {line}", file=sys.stderr)
    return json.loads(process.stdout)


def run_sale(host: Host, cell: str, run: Run) -> Any:
    layout = host.layout
    arguments = [f"--start-at={run.start_time}", f"--warm-up={run.warm_up_seconds}"]
    arguments += [f"--duration={run.end_offset - run.warm_up_seconds}", "--histograms"]
    arguments += [f"--rate={run.rate_per_cell}", f"--seed={run.seed + layout.cells.index(cell)}"]
    arguments.append("--interval=1")
    if run.has_dark_zone:
        gateways = layout.find_nodes(cell=cell, role="gateway", zone=get_dark_zone(layout))
        arguments += [f"--dark-gateway={node.client_address}" for node in gateways]
    return run_bench(host, layout.get_tenants(cell), arguments + run.bench_arguments)


def run_burst(host: Host, run: Run, tenant_set: TenantSet, offsets: range) -> Any:
    """Overloads a cell. Requests fail after 1 s, so that the backlog ends with the load."""
    arguments = [f"--start-at={run.start_time + offsets.start}", f"--duration={len(offsets)}"]
    arguments += [f"--rate={run.rate_per_cell * run.overload_factor}", "--request-timeout=1"]
    arguments += ["--warm-up=0", "--history=20", "--hot-spot-period=3600"]
    return run_bench(host, tenant_set, arguments)


def collect_samples(host: Host, network: Network | None, run: Run) -> list[Any]:
    """Returns one sample for each offset, from 0 to the end of the load."""
    samples = []
    for offset in range(run.end_offset + 1):
        sleep_until(run, offset)
        samples.append(take_sample(host, network.read_counters() if network else {}))
    return samples


def count_owned_databases(host: Host, run: Run) -> Counter[str]:
    """Returns the number of the sale's databases that each compute node owns."""
    sleep_until(run, STATUS_OFFSET)
    tenants = {
        name for cell in host.layout.cells for name in host.layout.get_tenants(cell).list_names()
    }
    return Counter(it["owner"] for it in host.get_status()["databases"] if it["name"] in tenants)


def run_host(host: Host, run: Run, network: Network | None) -> dict[str, Any]:
    """Returns the host's results. A server host uses nftables unless `network` is given."""
    if time.time() > run.start_time:
        raise ValueError(f"--start-at {run.start_time} is in the past on {host.name}")
    cell = host.layout.find_client_cell(host.name)
    with ExitStack() as cleanup, ThreadPoolExecutor(max_workers=8) as pool:
        if cell:
            network = None
        elif not network:
            network = cleanup.enter_context(NftNetwork(host).create_table())
        tasks: dict[str, Future[Any]] = {
            "samples": pool.submit(collect_samples, host, network, run)
        }
        if host.runs_control:
            tasks["owned_database_counts"] = pool.submit(count_owned_databases, host, run)
        if cell:
            tasks["sale"] = pool.submit(run_sale, host, cell, run)
        burst_offsets = [offsets for phase, offsets in run.list_phases() if phase.name == OVERLOAD]
        burst_tenants = host.layout.list_burst_tenants(cell) if cell else []
        bursts = [
            pool.submit(run_burst, host, run, tenant_set, offsets)
            for tenant_set, offsets in zip(burst_tenants, burst_offsets, strict=False)
        ]
        faults = Faults(host, network, cleanup)
        for phase, offsets in run.list_phases():
            sleep_until(run, offsets.start)
            for inject_fault in phase.faults:
                inject_fault(faults)
        results = {key: task.result() for key, task in tasks.items()}
        return results | {
            "run": asdict(run),
            "machine": describe_machine(),
            "bursts": [burst.result() for burst in bursts],
        }
