"""A takeover right after a bulk load waits until a surviving replica has applied the whole load.

A preloaded library slows the writes of pages, so the script needs a C compiler. Several databases
are loaded at once. With --control, the pages have their normal speed.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Region, connect, query_until_timeout, run_script

WRITE_BYTES_PER_SECOND = 2 << 20
LOAD_SECONDS = float(os.environ.get("LOAD_SECONDS", "30"))
DATABASE_COUNT, BATCH_ROW_COUNT, VALUE_BYTES = 8, 500, 1900
MAX_STALL_SECONDS = 5


def preload_slow_disk(directory):
    library, source = directory / "slow_disk.so", Path(__file__).with_name("slow_disk.c")
    definition = f"-DWRITE_BYTES_PER_SECOND={WRITE_BYTES_PER_SECOND}"
    subprocess.run(["cc", "-shared", "-fPIC", definition, "-o", library, source], check=True)
    os.environ["LD_PRELOAD"] = str(library)


def load_rows(url, deadline):
    """Returns the number of committed rows."""
    bodies, row_count = [os.urandom(VALUE_BYTES) for _ in range(BATCH_ROW_COUNT)], 0
    with connect(url) as connection:
        while time.monotonic() < deadline:
            connection.execute("INSERT INTO documents SELECT unnest(%b::bytea[])", [bodies])
            row_count += BATCH_ROW_COUNT
    return row_count


def run_scenario(is_control):
    region = Region(group_count=2, log_cache_mib=8)
    if not is_control:
        preload_slow_disk(region.directory)
    with region, ThreadPoolExecutor(DATABASE_COUNT) as executor:
        urls = [region.create_database(f"shop{index}") for index in range(DATABASE_COUNT)]
        for url in urls:
            with connect(url) as connection:
                connection.execute("CREATE TABLE payments (amount int)")
                connection.execute("CREATE TABLE documents (body bytea)")
        deadline = time.monotonic() + LOAD_SECONDS
        loads = [executor.submit(load_rows, url, deadline) for url in urls]
        loaded_mb = sum(load.result() for load in loads) * VALUE_BYTES // 1_000_000
        for name in region.list_zone_nodes(region.get_database("shop0")["owner"][-1]):
            region.kill_node(name)
        start_time = time.monotonic()
        payment = "INSERT INTO payments VALUES (1) RETURNING amount"
        result = query_until_timeout(urls[0], payment, 120)
        seconds = time.monotonic() - start_time
    summary = (
        f"expected a payment within {MAX_STALL_SECONDS} s after a load of {loaded_mb} MB, "
        f"got {result!r} after {seconds:.2f} s"
    )
    return result != 1 or seconds > MAX_STALL_SECONDS, summary


run_script(run_scenario)
