"""A printed URL must not connect to a mock server that lacks the region's certificate.

That includes asyncpg, which has no channel binding, and a region with an Ed25519 certificate.
"""

import asyncio
import contextlib
import re
import socket
import ssl
import struct
import subprocess
import threading

import asyncpg
import psycopg
from harness import BASE_PORT, Region, run_script

MOCK_PORT = BASE_PORT + 99
TIMEOUT_SECONDS = 120
SSL_REQUEST_LENGTH = 8
# AuthenticationOk, ParameterStatus and ReadyForQuery.
LOGIN_MESSAGES = [(b"R", bytes(4)), (b"S", b"server_version\x0015.0\x00"), (b"Z", b"I")]


def serve_logins(listener, context):
    """Accepts each login without a password."""
    while True:
        connection, _ = listener.accept()
        with connection, contextlib.suppress(OSError):
            connection.recv(SSL_REQUEST_LENGTH, socket.MSG_WAITALL)
            connection.sendall(b"S")
            with context.wrap_socket(connection, server_side=True) as stream:
                stream.recv(4096)
                for tag, body in LOGIN_MESSAGES:
                    stream.sendall(tag + struct.pack("!i", len(body) + 4) + body)
                stream.recv(4096)


def start_mock(certificate_path, key_path):
    argv = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=mock"]
    argv += ["-out", certificate_path, "-keyout", key_path]
    subprocess.run(argv, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    listener = socket.create_server(("127.0.0.1", MOCK_PORT))
    threading.Thread(target=serve_logins, args=(listener, context), daemon=True).start()


def get_mock_url(region):
    url = region.run_command("db", "url", "shop").strip()
    return re.sub("@[^/]+", f"@127.0.0.1:{MOCK_PORT}", url)


async def is_accepted_by_asyncpg(url):
    try:
        (await asyncpg.connect(url, timeout=TIMEOUT_SECONDS)).terminate()
    except ssl.SSLCertVerificationError:
        return False
    return True


def is_accepted_by_libpq(url):
    try:
        psycopg.connect(url, connect_timeout=TIMEOUT_SECONDS, gssencmode="disable").close()
    except psycopg.OperationalError as error:
        if not re.search("channel binding|certificate verify failed", str(error)):
            raise
        return False
    return True


def main():
    with Region(["--tls"]) as region:
        region.create_databases("shop")
        mock_paths = [region.directory / name for name in ("mock.crt", "mock.key")]
        start_mock(*mock_paths)
        url = get_mock_url(region)
        results = {
            "asyncpg": asyncio.run(is_accepted_by_asyncpg(url)),
            "libpq": is_accepted_by_libpq(url),
        }
        for path in mock_paths:
            path.replace(region.directory / "tls" / f"router-a{path.suffix}")
        results["libpq_with_ed25519"] = is_accepted_by_libpq(get_mock_url(region))
    drivers = [driver for driver, is_accepted in results.items() if is_accepted]
    return bool(drivers), f"expected no connection to the mock, got connections of {drivers}"


run_script(main)
