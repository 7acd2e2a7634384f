"""psycopg must raise no retryable error from a committed call, also with a lowered `prepared_max`.

The call commits an INSERT, and then evicts a prepared statement in a second request. A proxy drops
that request, and all nodes but the client's gateway are paused. With --control, `prepared_max` keeps
its default.
"""

import contextlib
import signal
import socket
import threading

import psycopg
from harness import BASE_PORT, IS_CONTROL, Client, Region, run_script, wait_until
from psycopg.conninfo import conninfo_to_dict

PROXY_PORT = BASE_PORT + 999
DEFAULT_PREPARED_MAX = 100


def start_proxy(gateway_address, should_drop):
    """Relays one connection, except the client's data for which `should_drop` returns True."""
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))

    def relay_data(source, target, is_from_client):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not (is_from_client and should_drop(data)):
                    target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)

    def accept_client():
        with listener:
            client = listener.accept()[0]
        server = socket.create_connection(gateway_address)
        for endpoint in (client, server):
            endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=relay_data, args=(server, client, False), daemon=True).start()
        relay_data(client, server, True)

    threading.Thread(target=accept_client, daemon=True).start()


def count_payments(url):
    """Retries until the resumed region serves the database."""
    rows = []

    def fetch_count():
        with contextlib.suppress(psycopg.Error), psycopg.connect(url, autocommit=True) as reader:
            rows.extend(reader.execute("SELECT count(*) FROM payments"))
        return rows

    wait_until(fetch_count, 180, "the row count of payments")
    return rows[0][0]


def main():
    with Region() as region:
        url = region.create_databases("shop")[0]
        Client(url).execute("CREATE TABLE payments (id int)")
        host, port = (conninfo_to_dict(url)[key].split(",")[0] for key in ("host", "port"))
        other_nodes = [n for n in region.get_nodes() if (n.role, n.host) != ("gateway", host)]
        has_sent_insert = threading.Event()

        def pause_at_eviction(data):
            # With libpq 17 or later, psycopg sends Close instead of DEALLOCATE.
            if has_sent_insert.is_set() and (data[:1] == b"C" or b"DEALLOCATE" in data):
                region.pause_nodes(other_nodes)
                return True
            if b"INSERT" in data:
                has_sent_insert.set()
            return False

        start_proxy((host, int(port)), pause_at_eviction)
        connection = psycopg.connect(url, host="127.0.0.1", port=PROXY_PORT, autocommit=True)
        for index in range(DEFAULT_PREPARED_MAX):
            connection.execute(f"SELECT {index}", prepare=True)
        for _ in range(3):
            connection.execute("SELECT 0")
        if not IS_CONTROL:
            connection.prepared_max = 5
        state = "success"
        try:
            connection.execute("INSERT INTO payments VALUES (1)", prepare=IS_CONTROL or None)
        except psycopg.Error as error:
            state = error.sqlstate or "lost"
        region.signal_nodes(other_nodes, signal.SIGCONT)
        row_count = count_payments(url)
    has_bug = row_count == 1 and state not in ("success", "lost", "08007")
    return has_bug, f"expected success or 08007 for a stored row, got {state} and {row_count} row"


run_script(main)
