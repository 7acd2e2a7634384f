"""A request commits when its paused gateway resumes, although its client has closed seconds ago.

The client has meanwhile found no payment through another gateway, and has paid again. The request
sleeps before it writes, so that the outcome does not depend on which the owner gets first: the
request, or the end of its session. --control sends no request to the paused gateway.

As many clients reach the running gateway through a stalled relay. That gateway gets their requests
and closes together, exactly as it gets those of last_commit_is_dropped.py.
"""

import signal
import time

import psycopg
from harness import IS_CONTROL, Client, Region, run_script, wait_until
from relay import Relay

CLIENTS_PER_PATH = 5
ACCOUNT_COUNT = 2 * CLIENTS_PER_PATH
PAYMENT = "UPDATE accounts SET balance = balance - 10 WHERE id = {}"
ABANDONED_SESSIONS = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'abandoned'"


def connect_to_gateway(region, url, name, **parameters):
    host, port = region.nodes[name]["address"].rsplit(":", 1)
    return Client(psycopg.conninfo.make_conninfo(url, host=host, port=port), **parameters)


def main():
    with Region() as region:
        url = region.create_database("shop")
        paused_gateway, other_gateway = region.list_nodes(role="gateway")[:2]
        other = connect_to_gateway(region, url, other_gateway)
        other.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        other.execute(f"INSERT INTO accounts SELECT generate_series(0, {ACCOUNT_COUNT - 1}), 100")
        clients = [
            connect_to_gateway(region, url, paused_gateway, application_name="abandoned")
            for _ in range(CLIENTS_PER_PATH)
        ]
        relay = Relay(region.nodes[other_gateway]["address"])
        relay_url = psycopg.conninfo.make_conninfo(url, host="127.0.0.1", port=relay.port)
        clients += [
            Client(relay_url, application_name="abandoned") for _ in range(CLIENTS_PER_PATH)
        ]
        relay.is_forwarding.clear()
        region.signal_node(paused_gateway, signal.SIGSTOP)
        try:
            for index, client in enumerate(clients):
                if not IS_CONTROL:
                    request = f"SELECT pg_sleep(0.6); {PAYMENT.format(index)}"
                    client.connection.pgconn.send_query(request.encode())
                client.close()
            time.sleep(5)
            for index in range(ACCOUNT_COUNT):
                other.execute(PAYMENT.format(index) + " AND balance = 100")
        finally:
            region.signal_node(paused_gateway, signal.SIGCONT)
            relay.is_forwarding.set()
        time.sleep(3)
        wait_until(
            lambda: other.get_value(ABANDONED_SESSIONS) == "0", 60, "the end of the sessions"
        )
        balances = [balance for (balance,) in other.execute("SELECT balance FROM accounts")]
    return set(balances) != {"90"}, f"expected balances of 90, got {balances}"


run_script(main)
