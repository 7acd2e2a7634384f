"""With the printed URL, 1% packet loss ends idle sessions within seconds.

The loss is between clients and gateways, for 30 s. With --control no packet is dropped.
"""

import time

from harness import IS_CONTROL, Client, Region, enter_network_namespace, find_error, run_script

SESSION_COUNT, LOSS_SECONDS = 100, 30


def main():
    enter_network_namespace()
    with Region() as region:
        (url,) = region.create_databases("shop")
        clients, gateways = [Client(url) for _ in range(SESSION_COUNT)], region.get_nodes("gateway")
        if not IS_CONTROL:
            region.drop_packets((["127.0.0.1"], gateways, 1), (gateways, ["127.0.0.1"], 1))
        time.sleep(LOSS_SECONDS)
        region.drop_packets()
        lost_count = sum(bool(find_error(client.run_query("SELECT 1"))) for client in clients)
        return (
            lost_count > 0,
            f"expected 0 of {SESSION_COUNT} idle sessions lost in {LOSS_SECONDS} s, got {lost_count}",
        )


run_script(main)
