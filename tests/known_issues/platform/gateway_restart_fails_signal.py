"""A planned restart of a gateway gives the proxy's clients 40001 for pg_cancel_backend.

With --control, the clients run a statement that sends no signal.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, SqlError, run_script

STATEMENT = "SELECT 1" if IS_CONTROL else "SELECT pg_cancel_backend(1)"
CLIENT_COUNT = 8


def collect_errors(url: str, is_stopped: threading.Event) -> list[str]:
    client, errors = Client(url), []
    while not is_stopped.wait(0.002):
        try:
            client.execute(STATEMENT)
        except SqlError as error:
            errors.append(str(error).splitlines()[0])
    return errors


def main():
    with Region() as region, ThreadPoolExecutor(CLIENT_COUNT) as pool:
        url = region.start_proxy(region.create_database("shop"))
        is_stopped = threading.Event()
        results = [pool.submit(collect_errors, url, is_stopped) for _ in range(CLIENT_COUNT)]
        try:
            for gateway in region.list_nodes(role="gateway"):
                time.sleep(2)
                region.signal_node(gateway, signal.SIGTERM)
                time.sleep(12)
                region.start_node(gateway)
        finally:
            is_stopped.set()
        errors = [error for result in results for error in result.result()]
    return bool(errors), f"expected no error through the proxy, got {len(errors)}: {set(errors)}"


run_script(main)
