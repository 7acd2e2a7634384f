"""One statement blocks its compute node's event loop, which all databases of that node share.

The stall is the longest response time of SELECT 1 in another database of that node, sent every 50 ms.
With --control, the statements run as many iterations, with one assignment and one setting name.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, run_script

STALL_LIMIT_SECONDS = 0.25
ASSIGNMENTS = "FOR i IN 1..500000 LOOP x := 1; END LOOP;" if IS_CONTROL else "x := 1;" * 500_000
SETTING_NAME = "'app.name'" if IS_CONTROL else "'app.name' || i"
CASES = {
    "many_settings": f"SELECT count(set_config({SETTING_NAME}, 'x', false)) FROM generate_series(1, 20000) i",
    "many_assignments": f"DO $$ DECLARE x int; BEGIN {ASSIGNMENTS} END $$",
}


def create_colocated_databases(region, prefix):
    """Returns the URLs of two new databases that have the same owner."""
    url_by_owner = {}
    for index in range(len(region.get_nodes("compute")) + 1):
        url = region.create_databases(f"{prefix}_{index}")[0]
        owner = region.get_owner(f"{prefix}_{index}")
        if owner in url_by_owner:
            return url_by_owner[owner], url
        url_by_owner[owner] = url
    raise RuntimeError("no two databases have the same owner")


def measure_stall(region, executor, name):
    client, observer = (Client(url, 10) for url in create_colocated_databases(region, name))
    observer.execute("SELECT 1")
    client.execute("SET statement_timeout = '3s'")
    stall_seconds = 0
    query = executor.submit(client.run_query, CASES[name])
    while not query.done():
        start_time = time.monotonic()
        observer.run_query("SELECT 1")
        stall_seconds = max(stall_seconds, time.monotonic() - start_time)
        time.sleep(0.05)
    print(f"{name}: {query.result()}")
    return round(stall_seconds, 2)


def main():
    with Region() as region, ThreadPoolExecutor(1) as executor:
        stalls = {name: measure_stall(region, executor, name) for name in CASES}
    has_stall = max(stalls.values()) > STALL_LIMIT_SECONDS
    return has_stall, f"expected stalls of at most {STALL_LIMIT_SECONDS} s, got {stalls}"


run_script(main)
