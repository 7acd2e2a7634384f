"""A TCP relay that stands for a router or a network between a client and its gateway."""

import contextlib
import socket
import threading


class Relay:
    """Forwards the connections to `port` to `address`.

    While `is_forwarding` is clear, it holds the clients' bytes and their closes. Once `drop_reply_to`
    is set, it closes the next connection that sends those bytes instead of passing the reply on.
    """

    def __init__(self, address):
        self.host, self.server_port = address.rsplit(":", 1)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.is_forwarding, self.drop_reply_to = threading.Event(), None
        self.is_forwarding.set()
        threading.Thread(target=self.accept_clients, daemon=True).start()

    def accept_clients(self):
        while True:
            client, _ = self.listener.accept()
            server = socket.create_connection((self.host, int(self.server_port)))
            arguments = (client, server, threading.Event())
            for forward in (self.forward_requests, self.forward_replies):
                threading.Thread(target=forward, args=arguments, daemon=True).start()

    def forward_requests(self, client, server, should_drop_reply):
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 16):
                self.is_forwarding.wait()
                if self.drop_reply_to and self.drop_reply_to in data:
                    self.drop_reply_to = None
                    should_drop_reply.set()
                server.sendall(data)
        self.is_forwarding.wait()
        with contextlib.suppress(OSError):
            server.shutdown(socket.SHUT_WR)

    def forward_replies(self, client, server, should_drop_reply):
        with contextlib.suppress(OSError):
            while (data := server.recv(1 << 16)) and not should_drop_reply.is_set():
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)
