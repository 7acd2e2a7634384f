"""A request commits when its paused gateway resumes, although its client has closed seconds ago.

The client has meanwhile found no payment through another gateway, and has paid again. The request
sleeps before it writes, so that the outcome does not depend on which the owner gets first: the
request, or the end of its session. --control sends no request to the paused gateway.
"""

import signal
import time

import psycopg
from harness import IS_CONTROL, Client, Region, run_script, wait_until

ACCOUNT_COUNT = 5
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
            for _ in range(ACCOUNT_COUNT)
        ]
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
        time.sleep(3)
        wait_until(
            lambda: other.get_value(ABANDONED_SESSIONS) == "0", 60, "the end of the sessions"
        )
        balances = [balance for (balance,) in other.execute("SELECT balance FROM accounts")]
    return set(balances) != {"90"}, f"expected balances of 90, got {balances}"


run_script(main)
