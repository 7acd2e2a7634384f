"""Concurrent `db create` commands that compete for names, while control and log nodes fail."""

import contextlib
import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from clients import connect
from faults import Fault
from region import wait_until

CREATOR_COUNT = 8
DURATION_SECONDS = 15


def is_url_valid(url: str) -> bool:
    with contextlib.suppress(psycopg.Error), connect(url) as connection:
        connection.execute("CREATE TABLE marker (id int)")
        return True
    return False


def create_databases_under_faults(fault: Fault) -> None:
    """No name may be granted twice or exist in two cells, and every printed URL must work."""
    region, generator = fault.region, fault.generator
    end_time, attempt_ids = time.monotonic() + DURATION_SECONDS, itertools.count()
    urls: list[tuple[str, str]] = []

    def create_repeatedly(creator_index: int) -> None:
        cell_option = [[], ["--cell=cell1"], ["--cell=cell2"]][creator_index % 3]
        while time.monotonic() < end_time:
            attempt_id = next(attempt_ids)
            names = [f"shared{attempt_id // 3}", f"own{attempt_id}"]
            with contextlib.suppress(ChildProcessError):
                output = region.run_command("db", "create", *cell_option, *names)
                urls.extend(zip(names, output.split(), strict=True))
            time.sleep(0.1)

    with ThreadPoolExecutor(CREATOR_COUNT) as executor:
        results = executor.map(create_repeatedly, range(CREATOR_COUNT))
        while time.monotonic() < end_time:
            time.sleep(generator.uniform(0.5, 2))
            nodes = region.get_nodes("log", generator.choice(fault.zones))
            nodes = generator.choice([nodes, region.get_nodes("control")])
            region.kill_nodes(nodes)
            time.sleep(generator.uniform(0, 0.5))
            region.start_nodes(nodes)
        list(results)
        wait_until(region.is_healthy, 60, "a healthy region")
        invalid_count = list(executor.map(is_url_valid, (url for _, url in urls))).count(False)
    region.record_measurement("created databases", len(urls), 2, float("inf"))
    region.record_measurement("URLs that fail or share a database", invalid_count, 0, 0)
    region.record_measurement("names granted twice", len(urls) - len(dict(urls)), 0, 0)
    counts = Counter(entry["name"] for entry in region.get_status()["databases"])
    region.record_measurement("names in two cells", counts.total() - len(counts), 0, 0)
