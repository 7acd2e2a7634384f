"""SIGTERM to a gateway interrupts the transactions of forwarded connections.

Clients with the URL from before a move run transactions of 0.2 s in a loop. Each must get 57P03
between two transactions. --control omits the move.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Client, Region, find_error, replace_hosts, run_script

CLIENT_COUNT = 4
REQUESTS = ("BEGIN", "INSERT INTO payments SELECT 1 FROM pg_sleep(0.2)", "COMMIT")


def run_transactions(client, stop_event):
    """Returns the first failed request and its error, or None."""
    while not stop_event.is_set():
        for request in REQUESTS:
            if error := find_error(client.run_query(request)):
                return request, error
    return None


def main():
    with Region("--cells=2", "--cache-mib=64") as region:
        url = region.create_database("shop")
        Client(url).execute("CREATE TABLE payments (amount int)")
        if not IS_CONTROL:
            region.run_command("db", "move", "--cell", "cell2", "shop")
        gateway = region.get_nodes("gateway", cell="cell1")[0]
        clients = [Client(replace_hosts(url, gateway.address), 30) for _ in range(CLIENT_COUNT)]

        stop_event = threading.Event()
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(run_transactions, client, stop_event) for client in clients]
            time.sleep(1)
            region.signal_nodes([gateway], signal.SIGTERM)
            start_time = time.monotonic()
            gateway.has_exited(20)
            print(f"the gateway exited after {time.monotonic() - start_time:.1f} s")
            time.sleep(1)
            stop_event.set()
        failures = [failure for future in futures if (failure := future.result())]
        print(*failures, sep="\n")
        interrupted_count = sum((request, error.state) != ("BEGIN", "57P03") for request, error in failures)
        summary = f"expected 0 clients with an error other than 57P03 between transactions, got {interrupted_count} of {CLIENT_COUNT}"
        return interrupted_count > 0, summary


run_script(main)
