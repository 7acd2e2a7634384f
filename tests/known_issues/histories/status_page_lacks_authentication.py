"""The status page shows database names to a request that has no credentials.

With --control, the database has another name, so the response must not contain DATABASE_NAME.
"""

import http.client
import socket
import subprocess
import time

from harness import BASE_PORT, CELLDB, IS_CONTROL, Client, Region, run_script, wait_until

DATABASE_NAME = "confidential_tenant"
STATUS_PORT = BASE_PORT + 199


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", STATUS_PORT)) == 0


def fetch_page(path):
    connection = http.client.HTTPConnection("127.0.0.1", STATUS_PORT, timeout=10)
    connection.request("GET", path)
    response = connection.getresponse()
    if response.status not in (200, 401, 403):
        raise RuntimeError(f"GET {path} returned HTTP {response.status}")
    return response.status, response.read().decode()


def main():
    with Region() as region:
        client = Client(
            region.create_databases("other_tenant" if IS_CONTROL else DATABASE_NAME)[0], 10
        )
        cell_name = region.get_status()["cells"][0]["name"]
        argv = [
            CELLDB,
            "status",
            "--listen",
            f"127.0.0.1:{STATUS_PORT}",
            "--config",
            str(region.config_path),
        ]
        server = subprocess.Popen(argv, stdout=subprocess.DEVNULL)
        try:
            wait_until(is_listening, 10, f"a listener on port {STATUS_PORT}")
            # The page lists the databases that had requests in the last 2 s window.
            for _ in range(30):
                client.execute("SELECT 1")
                http_status, page = fetch_page(f"/{cell_name}")
                if has_name := DATABASE_NAME in page:
                    break
                time.sleep(0.2)
        finally:
            server.kill()
            server.wait()
        actual = f"HTTP {http_status} {'with' if has_name else 'without'} the name"
        return has_name, f"expected a response without the database name, got {actual}"


run_script(main)
