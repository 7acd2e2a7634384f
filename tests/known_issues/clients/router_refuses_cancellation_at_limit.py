"""A router drops or holds CancelRequests while the cell has used its share of connections.

The router runs with a limit of 256 file descriptors, which makes the share 64. Sessions use all of it, and one
of them cancels its pg_sleep, once on each port. With --control the sessions use half of the share.
"""

import contextlib
import signal
import socket
import struct
import subprocess
import time
import tomllib

from harness import IS_CONTROL, Region, WireClient, encode_query, run_script, wait_until

CANCEL_REQUEST_CODE = 80877102
DESCRIPTOR_LIMIT = 256
CONNECTION_SHARE = 64


def restart_router(region, name):
    """Starts the router again with DESCRIPTOR_LIMIT file descriptors."""
    region.signal_node(name, signal.SIGKILL)
    wait_until(lambda: not region.is_running(name), 10)
    time.sleep(0.5)
    command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *region.nodes[name]["argv"]]
    region.children.append(
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )


def try_login(url, address):
    try:
        WireClient(url, address, timeout=5).close()
    except OSError as error:
        return repr(error)
    return "success"


def cancel_statement(url, address):
    """Returns the SQLSTATE of a statement that runs for 5 s and is cancelled after 0.5 s."""
    with contextlib.ExitStack() as stack:
        clients = []
        for _ in range(CONNECTION_SHARE // 2 if IS_CONTROL else CONNECTION_SHARE):
            try:
                clients.append(
                    stack.enter_context(contextlib.closing(WireClient(url, address, timeout=5)))
                )
            except ConnectionError as error:
                # The cell's own port reserves one connection in advance.
                if "53300" not in str(error):
                    raise
        clients[0].send(encode_query("SELECT pg_sleep(5)"))
        time.sleep(0.5)
        connection = stack.enter_context(socket.create_connection(clients[0].address, 5))
        connection.sendall(struct.pack("!II", 16, CANCEL_REQUEST_CODE) + clients[0].cancel_key)
        return clients[0].read_response(10).sqlstate


def check_behavior():
    with Region() as region:
        url = region.create_database("shop")
        router = tomllib.loads(region.config.read_text())["routers"][0]
        restart_router(region, router["name"])
        wait_until(lambda: try_login(url, router["client_address"]) == "success", 15)
        sqlstates = []
        for address in (router["client_address"], router["cell_addresses"]["cell1"]):
            time.sleep(1)
            sqlstates.append(cancel_statement(url, address))
    return sqlstates == ["57014"] * 2, "57014 on the shared port and on the cell's port", sqlstates


if __name__ == "__main__":
    run_script(check_behavior)
