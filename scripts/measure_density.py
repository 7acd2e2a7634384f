#!/usr/bin/env python3
"""Measures the rate of database creation and the disk space that databases take, on a local cell.

Disk space is the blocks allocated to the files of all log nodes.
The databases' size is that of their pages before compression.
"""

import argparse
import json
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from comparison.celldb import SETTLING_SECONDS, create_databases, run_celldb, start_celldb
from comparison.options import RELEASE_EXECUTABLE, resolve_path
from comparison.system import Deployment, count_stored_bytes

FULL_REPLICA_COUNT = 3
SINGLE_CREATION_COUNT = 400
CONCURRENT_COMMAND_COUNT = 64


def start_sale(executable: Path, urls: list[str], *options: str) -> subprocess.Popen[str]:
    """Starts `celldb bench`, and returns once it has loaded the databases."""
    command = [str(executable), "bench", "--url-file=-", "--warm-up=0", *options]
    pipe = subprocess.PIPE
    sale = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True)
    assert sale.stdin and sale.stdout
    sale.stdin.write("\n".join(urls))
    sale.stdin.close()
    for line in sale.stdout:
        if line.startswith(f"loading: {len(urls)} of"):
            break
    return sale


def finish_sale(sale: subprocess.Popen[str]) -> None:
    assert sale.stdout
    output = sale.stdout.read()
    if sale.wait():
        raise RuntimeError(f"celldb bench failed: {output[-2000:]}")


def measure_creation(arguments: argparse.Namespace, deployment: Deployment) -> list[str]:
    """Prints the rates, and returns the URLs of --databases new databases."""
    start_time = time.perf_counter()
    names = [f"idle{index}" for index in range(arguments.databases)]
    urls = create_databases(deployment, arguments.celldb, names)
    print(f"Creations/s, one command: {len(names) / (time.perf_counter() - start_time):,.0f}")
    for command_count in [1, CONCURRENT_COMMAND_COUNT]:
        batches = [[f"empty{command_count}_{index}"] for index in range(SINGLE_CREATION_COUNT)]
        start_time = time.perf_counter()
        with ThreadPoolExecutor(command_count) as pool:
            list(
                pool.map(
                    lambda batch: create_databases(deployment, arguments.celldb, batch), batches
                )
            )
        rate = len(batches) / (time.perf_counter() - start_time)
        print(f"Creations/s, one command each, {command_count} at a time: {rate:,.0f}")
    return urls


def measure_idle_space(arguments: argparse.Namespace, directory: Path, urls: list[str]) -> None:
    finish_sale(start_sale(arguments.celldb, urls, "--history=0", "--rate=1", "--duration=1"))
    time.sleep(SETTLING_SECONDS)
    for part in ["pages", "log"]:
        kib = count_stored_bytes(directory, part) / len(urls) / FULL_REPLICA_COUNT / 1024
        print(f"KiB of {part} per idle database and page replica: {kib:.1f}")


def measure_steady_space(
    arguments: argparse.Namespace, deployment: Deployment, urls: list[str]
) -> None:
    directory = deployment.directory
    options = [f"--history={arguments.history}", f"--rate={arguments.rate}"]
    sale = start_sale(arguments.celldb, urls, *options, f"--duration={SETTLING_SECONDS + 10}")
    time.sleep(SETTLING_SECONDS)
    page_bytes, log_bytes = (count_stored_bytes(directory, part) for part in ["pages", "log"])
    finish_sale(sale)
    nodes = json.loads(run_celldb(deployment, arguments.celldb, "status", "--json"))["nodes"]
    logs = [node["log"] for node in nodes if node["role"] == "log"]
    size = sum(log["page_bytes"] for log in logs) / FULL_REPLICA_COUNT
    print(
        f"Stored bytes of {size / 1e6:,.0f} MB of databases at {arguments.rate:,.0f} requests/s: "
        f"{(page_bytes + log_bytes) / size:.2f}x, with {log_bytes / 1e6:,.0f} MB of logs"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--celldb", type=resolve_path, default=RELEASE_EXECUTABLE, help="default: %(default)s")
    add("--databases", type=int, default=2000, help="default: %(default)s")
    add("--history", type=int, default=2000, help="payments per database; default: %(default)s")
    add("--rate", type=float, default=2000, help="requests per second; default: %(default)s")
    add("--server-cpus", default="0-7", help="default: %(default)s")
    add("--base-port", type=int, default=7800, help="default: %(default)s")
    add("--data-dir", type=Path, help="on the disk to test; default: the temporary directory")
    arguments = parser.parse_args()
    # Stops the servers and deletes their data, as SIGINT does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as name:
        deployment = Deployment(Path(name).resolve(), arguments.server_cpus, 1, cache_mib=1024)
        with start_celldb(deployment, arguments.celldb, arguments.base_port, has_zone_down=False):
            urls = measure_creation(arguments, deployment)
            measure_idle_space(arguments, deployment.directory, urls)
            measure_steady_space(arguments, deployment, urls)


if __name__ == "__main__":
    main()
