"""One host's part of a run.

Hosts do not coordinate during a run. Each follows the same schedule by its own clock, so a fault
starts and ends on time even on a host that is cut off.
"""

import json
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from typing import Any

from comparison import cold_data

from .host import Host
from .layout import TenantSet
from .network import Network, NftNetwork
from .scenarios import ISOLATION, STORM, Faults, Run, get_dark_zone
from .usage import describe_machine, list_takeovers, take_sample

# `celldb status` reads every cell's map, so it runs before the load.
STATUS_OFFSET = -3
HEALTH_INTERVAL_SECONDS = 5
# That of the busiest tenant. All abusive tenants together have about five times as many.
ABUSIVE_POOL_SIZE = 200


def sleep_until(run: Run, offset: int) -> None:
    time.sleep(max(0.0, run.start_time + offset - time.time()))


def start_bench(
    host: Host, run: Run, tenant_set: TenantSet, arguments: list[str]
) -> subprocess.Popen[str]:
    """Starts this host's shard of the sale on `tenant_set`, for the whole run."""
    options = {
        "start-at": run.start_time,
        "warm-up": run.warm_up_seconds,
        "duration": run.end_offset - run.warm_up_seconds,
    }
    arguments = arguments + [f"--{name}={value}" for name, value in options.items()]
    return start_shard(host, tenant_set, arguments)


def start_shard(host: Host, tenant_set: TenantSet, arguments: list[str]) -> subprocess.Popen[str]:
    clients = host.layout.clients[tenant_set.cell]
    options = {
        "shard-index": clients.index(host.name),
        "shard-count": len(clients),
        "total-databases": tenant_set.count,
        "url-file": host.get_url_path(tenant_set),
    }
    command = [str(host.executable), "bench", "--json", *arguments]
    command += [f"--{name}={value}" for name, value in options.items()]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def wait_for_report(host: Host, bench: subprocess.Popen[str]) -> Any:
    output, errors = bench.communicate()
    if not output:
        raise RuntimeError(f"celldb bench failed on {host.name}: {errors[-2000:]}")
    for line in errors.splitlines():
        if line.startswith("the load starts"):
            print(f"{host.name}: {line}", file=sys.stderr)
    progress = re.findall(r"^loading: (\d+) of \d+ databases, (\S+) s", errors, re.MULTILINE)
    loaded_counts = [(float(seconds), int(count)) for count, seconds in progress]
    return json.loads(output) | {"loaded_counts": loaded_counts}


def start_sale(host: Host, run: Run, tenant_set: TenantSet, rate: float) -> subprocess.Popen[str]:
    layout, cell = host.layout, tenant_set.cell
    arguments = [f"--rate={rate}", f"--seed={run.seed + layout.cells.index(cell)}"]
    arguments += ["--histograms", "--interval=1"]
    if layout.is_cold and not tenant_set.is_routed:
        arguments += cold_data.BENCH_OPTIONS
    if run.has_dark_zone:
        gateways = layout.find_nodes(cell=cell, role="gateway", zone=get_dark_zone(layout))
        arguments += [f"--dark-gateway={node.client_address}" for node in gateways]
    if run.scenario == STORM:
        client_count = run.storm_client_count // len(layout.clients[cell])
        arguments += [f"--storm-clients={client_count}", f"--storm-at={run.phases[1][1].start}"]
    return start_bench(host, run, tenant_set, arguments + run.bench_arguments)


def start_benches(host: Host, run: Run, cell: str) -> dict[str, subprocess.Popen[str]]:
    """Returns the load generators of a client host, by the key of their reports."""
    layout, rate = host.layout, run.rate_per_cell
    if run.scenario != ISOLATION:
        return {"sale": start_sale(host, run, layout.get_tenants(cell), rate)}
    benches = {
        "sale": start_sale(host, run, layout.get_tenants(cell), rate / 2),
        "routed_sale": start_sale(host, run, layout.get_routed_tenants(cell), rate / 2),
    }
    if cell == layout.cells[0]:
        # Requests fail after 1 s, so that the backlog ends with the load.
        arguments = [f"--rate={rate * run.overload_factor}", "--request-timeout=1"]
        arguments += ["--history=20", "--hot-spot-period=86400", f"--pool-size={ABUSIVE_POOL_SIZE}"]
        benches["abuse"] = start_bench(host, run, layout.get_abusive_tenants(), arguments)
    return benches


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
    return Counter(
        database["owner"]
        for database in host.get_status()["databases"]
        if database["name"] in tenants
    )


def list_healthy_cells(host: Host, run: Run) -> list[tuple[int, list[str]]]:
    """Returns offsets with the healthy cells, for the phases in which replicas catch up."""
    samples = []
    for phase, offsets in run.phases:
        for offset in offsets[2::HEALTH_INTERVAL_SECONDS] if phase.is_recovery else []:
            sleep_until(run, offset)
            cells = host.list_healthy_cells()
            samples.append((int(time.time()) - run.start_time, cells))
    return samples


def run_phases(run: Run, faults: Faults) -> None:
    for phase, offsets in run.phases:
        sleep_until(run, offsets.start)
        for inject_fault in phase.faults:
            inject_fault(faults)
    sleep_until(run, run.end_offset)


def run_host(host: Host, run: Run, network: Network | None) -> dict[str, Any]:
    """Returns the host's results. A server host uses nftables unless `network` is given."""
    if time.time() > run.start_time:
        raise ValueError(f"--start-at {run.start_time} is in the past on {host.name}")
    if run.scenario == ISOLATION and (len(host.layout.cells) < 2 or not host.layout.routers):
        raise ValueError(f"the scenario {ISOLATION} needs routers and at least two cells")
    cell = host.layout.find_client_cell(host.name)
    with ExitStack() as cleanup, ThreadPoolExecutor(max_workers=8) as pool:
        if cell:
            network = None
        elif not network:
            network = cleanup.enter_context(NftNetwork(host).create_table())
        if host.layout.is_cold and (nodes := host.layout.find_nodes(host=host.name, role="log")):
            directories = map(host.layout.get_data_directory, nodes)
            cleanup.enter_context(cold_data.evict_kernel_cache(host.executable, directories))
        tasks: dict[str, Future[Any]] = {
            "samples": pool.submit(collect_samples, host, network, run)
        }
        if host.runs_control:
            tasks["owned_database_counts"] = pool.submit(count_owned_databases, host, run)
            tasks["healthy_cells"] = pool.submit(list_healthy_cells, host, run)
        benches = start_benches(host, run, cell) if cell else {}
        tasks |= {key: pool.submit(wait_for_report, host, bench) for key, bench in benches.items()}
        fault_cleanup = cleanup.enter_context(ExitStack())
        faults = Faults(host, network, benches.get("abuse"), fault_cleanup, run.loss_percent)
        try:
            run_phases(run, faults)
        finally:
            if faults.abusive_bench:
                faults.end_faults()
                faults.abusive_bench.send_signal(signal.SIGCONT)
        results = {key: task.result() for key, task in tasks.items()}
        results["takeovers"] = list_takeovers(host, run.start_time)
        return results | {"run": asdict(run), "machine": describe_machine()}
