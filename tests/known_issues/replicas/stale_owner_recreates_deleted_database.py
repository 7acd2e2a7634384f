"""A compute node that has missed a deletion takes the group over, and serves an empty database.

The gateway and the compute node of one zone reach the log nodes through relays, which stall only the
connections that carry the cell map. --control stalls none.
"""

import contextlib
import socket
import threading
import time

import psycopg
from harness import IS_CONTROL_RUN, Cell, describe_error, run_script

# A connection's preamble has the index of its channel at this offset.
CHANNEL_OFFSET, MAP_CHANNEL = 6, 4
RELAY_PORT_OFFSET = 1000
is_map_flowing = threading.Event()


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_bytes(source, target, is_map):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if is_map:
                is_map_flowing.wait()
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay_connection(client, node):
    with contextlib.suppress(OSError, IndexError), client, socket.create_connection((node.host, node.port)) as server:
        for end in (client, server):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        is_map = client.recv(8, socket.MSG_PEEK | socket.MSG_WAITALL)[CHANNEL_OFFSET] == MAP_CHANNEL
        start_thread(copy_bytes, server, client, is_map)
        copy_bytes(client, server, is_map)


def serve_relay(listener, node):
    while True:
        start_thread(relay_connection, listener.accept()[0], node)


def restart_behind_relays(cell, nodes):
    direct_path, text = cell.config_path, cell.config_path.read_text()
    for node in cell.list_nodes(role="log"):
        relay_port = node.port + RELAY_PORT_OFFSET
        start_thread(serve_relay, socket.create_server((node.host, relay_port)), node)
        text = text.replace(f'"{node.host}:{node.port}"', f'"{node.host}:{relay_port}"')
    cell.config_path = cell.directory / "relayed.toml"
    cell.config_path.write_text(text)
    cell.kill_nodes(nodes)
    cell.start_nodes(nodes)
    cell.config_path = direct_path


def run_scenario():
    is_map_flowing.set()
    with Cell(group_count=2) as cell:
        [name] = cell.start_cell(1, "CREATE TABLE payments AS SELECT 1 AS id")
        cell.start_nodes([cell.control])
        stale_nodes = cell.get_nodes("compute-c", "gateway-c")
        cell.kill_nodes(cell.get_nodes("gateway-a", "gateway-b"))
        restart_behind_relays(cell, stale_nodes)
        assert cell.retry_query(name, "TABLE payments", 60) == [(1,)]
        connection, outcomes = cell.open_connection(name), []
        if not IS_CONTROL_RUN:
            is_map_flowing.clear()
        cell.run_command("db", "delete", name)
        time.sleep(4)
        cell.kill_nodes(cell.get_nodes("compute-a", "compute-b"))

        def create_table():
            try:
                outcomes.append(connection.execute("CREATE TABLE payments (id int)").statusmessage)
            except psycopg.Error as error:
                outcomes.append(describe_error(error))

        start_thread(create_table)
        time.sleep(8)
        is_map_flowing.set()
        deadline = time.monotonic() + 60
        while not outcomes and time.monotonic() < deadline:
            time.sleep(0.1)
        return outcomes[0] == "CREATE TABLE", f"expected an error from the deleted database, got {outcomes[0]}"


run_script(run_scenario)
