"""The pages of a table that is dropped just before a takeover keep their disk space.

With --control, the owner keeps running.
"""

import contextlib
import time

from harness import IS_CONTROL, Client, Region, run_script, wait_until

LOAD = """CREATE TABLE documents AS SELECT (SELECT string_agg(md5(n || '.' || part), '')
    FROM generate_series(1, 100) AS part) AS body FROM generate_series(1, 12000) AS n"""
MAX_MIB = 20
TIMEOUT_SECONDS = 60


def measure_page_mib(region):
    """Returns the size of all page files."""
    byte_count = 0
    for node in region.get_nodes("log"):
        for path in (node.data_directory / "pages").iterdir():
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
    return byte_count // 2**20


def main():
    with Region() as region:
        client = Client(region.create_databases("shop")[0])
        client.execute(LOAD)
        wait_until(lambda: measure_page_mib(region) > 2 * MAX_MIB, 120, "the pages on disk")
        owner = region.get_owner("shop")
        client.execute("DROP TABLE documents")
        if not IS_CONTROL:
            region.kill_nodes([owner])
        client.execute("CREATE TABLE other ()")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (size_mib := measure_page_mib(region)) > MAX_MIB and time.monotonic() < deadline:
            time.sleep(1)
    return size_mib > MAX_MIB, f"expected at most {MAX_MIB} MiB of pages, got {size_mib}"


run_script(main)
