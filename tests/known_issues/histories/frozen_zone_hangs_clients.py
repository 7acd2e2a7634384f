"""A client with the printed URL hangs while its gateway's zone is frozen.

Every process of the zone gets SIGSTOP, and control is down. With --control they get SIGKILL.
"""

import threading
import time

import psycopg
from harness import IS_CONTROL, Client, Region, find_error, run_script

WAIT_SECONDS, LIMIT_SECONDS = 40, 30


def main():
    with Region() as region:
        (url,) = region.create_databases("shop")
        client = Client(url)
        client.execute("CREATE TABLE payments (n int)")
        zone = next(node.zone for node in region.get_nodes("gateway") if node.host == client.host)
        region.kill_nodes(region.get_nodes("control"))
        (region.kill_nodes if IS_CONTROL else region.pause_nodes)(region.get_nodes(zone=zone))

        def write_payment(client):
            for _ in range(100):
                try:
                    client = client if client.is_open() else Client(url)
                    if not find_error(client.run_query("INSERT INTO payments VALUES (1)")):
                        return
                except psycopg.OperationalError:
                    time.sleep(0.2)

        thread, start = (
            threading.Thread(target=write_payment, args=(client,), daemon=True),
            time.monotonic(),
        )
        thread.start()
        thread.join(WAIT_SECONDS)
        seconds = time.monotonic() - start
        return (
            seconds > LIMIT_SECONDS,
            f"expected a commit within {LIMIT_SECONDS} s, got {'none' if thread.is_alive() else 'one'} after {seconds:.1f} s",
        )


run_script(main)
