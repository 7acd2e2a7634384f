"""Abusive clients of a local cell: endless scans, busy connections and a reconnect storm."""

import base64
import functools
import hashlib
import hmac
import multiprocessing
import os
import select
import socket
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from urllib.parse import urlsplit

from .system import START_TIMEOUT_SECONDS

PROTOCOL_VERSION = 3 << 16
TRIVIAL_QUERY = b"Q" + struct.pack("!I", 13) + b"SELECT 1\0"
SCAN = "SELECT sum(a.i + b.i) FROM generate_series(1, 500) a(i), generate_series(1, 500) b(i)"


class Connection:
    """A minimal PostgreSQL client, which connects far more cheaply than a driver does."""

    def __init__(self, client_socket: socket.socket) -> None:
        self.socket = client_socket
        self.reader = client_socket.makefile("rb")

    def send_message(self, tag: bytes, body: bytes) -> None:
        self.socket.sendall(tag + struct.pack("!I", len(body) + 4) + body)

    def receive_message(self, expected_tag: bytes) -> bytes:
        """Skips messages up to one with `expected_tag`, and returns its body."""
        while len(header := self.reader.read(5)) == 5:
            tag, length = struct.unpack("!cI", header)
            body = self.reader.read(length - 4)
            if tag == expected_tag:
                return body
            if tag == b"E":
                raise ConnectionError(body)
        raise ConnectionError("the server closed the connection")

    def authenticate(self, user: str, password: str, database: str) -> None:
        parameters = f"user\0{user}\0database\0{database}\0\0".encode()
        self.send_message(b"", struct.pack("!I", PROTOCOL_VERSION) + parameters)
        self.receive_message(b"R")
        first = b"n=,r=" + os.urandom(12).hex().encode()
        self.send_message(
            b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first
        )
        challenge = self.receive_message(b"R")[4:]
        nonce, salt, iteration_count = (field[2:] for field in challenge.split(b","))
        key = derive_client_key(password, salt, int(iteration_count))
        final = b"c=biws,r=" + nonce
        transcript = b",".join([first, challenge, final])
        signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
        proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
        self.send_message(b"p", final + b",p=" + base64.b64encode(proof))
        self.receive_message(b"Z")


@functools.cache
def derive_client_key(password: str, salt: bytes, iteration_count: int) -> bytes:
    key = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), iteration_count)
    return hmac.digest(key, b"Client Key", "sha256")


@contextmanager
def open_connection(url: str, host_index: int) -> Iterator[Connection]:
    parts = urlsplit(url)
    hosts = parts.netloc.partition("@")[2].split(",")
    host, _, port = hosts[host_index % len(hosts)].rpartition(":")
    with socket.create_connection((host, int(port))) as client_socket:
        # Closing with a reset leaves no port in TIME_WAIT.
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection = Connection(client_socket)
        with connection.reader:
            connection.authenticate(parts.username or "", parts.password or "", parts.path[1:])
            yield connection


Action = Callable[[str, int], Iterator[None]]
"""Takes a URL and a client index, and yields whenever the server has done what it asked for."""


def reconnect(url: str, client_index: int) -> Iterator[None]:
    with open_connection(url, client_index):
        yield


def run_empty_loop(_url: str, _client_index: int) -> Iterator[None]:
    """Keeps a core busy without a connection or a system call."""
    while True:
        yield


def run_scans(url: str, client_index: int) -> Iterator[None]:
    with open_connection(url, client_index) as connection:
        while True:
            connection.send_message(b"Q", SCAN.encode() + b"\0")
            connection.receive_message(b"Z")
            yield


def keep_connections_busy(url: str, _client_index: int, *, connection_count: int) -> Iterator[None]:
    """Keeps a trivial query in flight on each of `connection_count` connections to one gateway."""
    with ExitStack() as stack, select.epoll() as poller:
        connections = [
            stack.enter_context(open_connection(url, 0)) for _ in range(connection_count)
        ]
        sockets = {connection.socket.fileno(): connection.socket for connection in connections}
        for client_socket in sockets.values():
            poller.register(client_socket, select.EPOLLIN)
            client_socket.sendall(TRIVIAL_QUERY)
        while True:
            for descriptor, _ in poller.poll():
                # A gateway writes so short a response at once.
                sockets[descriptor].recv(4096)
                sockets[descriptor].sendall(TRIVIAL_QUERY)
            yield


@dataclass(frozen=True)
class Clients:
    """`thread_count` clients on each of `cpus`, which repeat `action` without a pause."""

    action: Action
    urls: list[str]
    cpus: list[int]
    thread_count: int

    @contextmanager
    def run(self) -> Iterator[None]:
        """Enters the context once a client on each CPU has had a response."""
        context = multiprocessing.get_context("fork")
        with ExitStack() as stack:
            events = [context.Event() for _ in self.cpus]
            for cpu, event in zip(self.cpus, events, strict=True):
                process = context.Process(target=self.run_process, args=(cpu, event), daemon=True)
                process.start()
                stack.callback(process.join)
                stack.callback(process.kill)
            if not all(event.wait(START_TIMEOUT_SECONDS) for event in events):
                raise TimeoutError(f"no response within {START_TIMEOUT_SECONDS} s")
            yield

    def run_process(self, cpu: int, has_response: Event) -> None:
        def repeat_action(client_index: int) -> None:
            is_reported = False
            while True:
                with suppress(OSError):
                    for _ in self.action(self.urls[client_index % len(self.urls)], client_index):
                        if not is_reported:
                            has_response.set()
                            is_reported = True

        os.sched_setaffinity(0, {cpu})
        threads = [
            threading.Thread(target=repeat_action, args=(index,))
            for index in range(self.thread_count)
        ]
        for thread in threads:
            thread.start()
        threads[0].join()
