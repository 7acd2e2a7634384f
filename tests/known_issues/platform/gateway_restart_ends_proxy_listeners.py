"""A planned restart of a gateway ends the proxy sessions of listeners and advisory lock holders.

The script follows the restart steps of docs/deployment.md for the zone that the proxy prefers.
With --control, it drains and undrains that zone, and restarts no gateway.
"""

import signal
import time

from harness import IS_CONTROL, Client, Region, SqlError, run_script

STATEMENTS = {
    "plain session": "SET application_name = 'payments'",
    "listener": "LISTEN jobs",
    "lock holder": "SELECT pg_advisory_lock(7)",
    "temporary table": "CREATE TEMPORARY TABLE batch (id integer)",
}


def main():
    with Region() as region:
        url = region.create_database("shop")
        proxy_url = region.start_proxy(url, "--zone", "a")
        time.sleep(2)
        clients = {name: Client(proxy_url) for name in STATEMENTS}
        for name, statement in STATEMENTS.items():
            clients[name].execute(statement)
        region.run_command("drain", "--zone", "a")
        if not IS_CONTROL:
            for gateway in region.list_nodes(zone="a", role="gateway"):
                region.signal_node(gateway, signal.SIGTERM)
                time.sleep(12)
                region.start_node(gateway)
        region.run_command("status", "--wait", "60")
        region.run_command("undrain", "--zone", "a")
        ended_sessions = []
        for name, client in clients.items():
            try:
                client.execute("SELECT 1")
            except SqlError as error:
                print(f"{name}: {str(error).splitlines()[0]}")
                ended_sessions.append(name)
    return bool(ended_sessions), f"expected no error through the proxy, got errors in {ended_sessions}"


run_script(main)
