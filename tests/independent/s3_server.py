"""An S3 server on loopback that keeps one bucket in memory, and can lose replies."""

import os
import random
import re
import threading
from datetime import UTC, datetime
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit

BUCKET = "backups"

Response = tuple[HTTPStatus, bytes]


class StoredObject(NamedTuple):
    content: bytes
    modification_time: datetime


class S3Server(ThreadingHTTPServer):
    daemon_threads = True
    request_queue_size = 256

    def __init__(self, port: int) -> None:
        """Also configures the processes that this one starts to use the server."""
        super().__init__(("127.0.0.1", port), S3Handler)
        self.objects: dict[str, StoredObject] = {}
        self.lock = threading.Lock()
        # The fraction of requests that take effect, and then get status 500.
        self.failure_probability = 0.0
        self.failure_count = 0
        endpoint = f"http://127.0.0.1:{port}"
        for name in ("AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"):
            os.environ[name] = endpoint
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        os.environ.update(AWS_ALLOW_HTTP="true", NO_PROXY="127.0.0.1")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Ignores the connections that killed nodes reset."""

    def put_object(self, key: str, content: bytes, must_be_new: bool) -> Response:
        if must_be_new and key in self.objects:
            return HTTPStatus.PRECONDITION_FAILED, b""
        self.objects[key] = StoredObject(content, datetime.now(UTC))
        return HTTPStatus.OK, b""

    def get_object(self, key: str) -> Response:
        stored = self.objects.get(key)
        return (HTTPStatus.OK, stored.content) if stored else (HTTPStatus.NOT_FOUND, b"")

    def delete_objects(self, request: str) -> Response:
        entries = []
        for key in re.findall("<Key>([^<]*)</Key>", request):
            self.objects.pop(key, None)
            entries.append(f"<Deleted><Key>{key}</Key></Deleted>")
        return HTTPStatus.OK, f"<DeleteResult>{''.join(entries)}</DeleteResult>".encode()

    def list_objects(self, query: dict[str, str]) -> Response:
        prefix, entries = query.get("prefix", ""), {}
        for key in sorted(key for key in self.objects if key.startswith(prefix)):
            directory, delimiter, _ = key.removeprefix(prefix).partition("/")
            if delimiter and "delimiter" in query:
                name = f"{prefix}{directory}/"
                entries[name] = f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
            elif key > query.get("start-after", ""):
                content, time = self.objects[key]
                entries[key] = (
                    f"<Contents><Key>{key}</Key><Size>{len(content)}</Size>"
                    f"<LastModified>{time:%Y-%m-%dT%H:%M:%SZ}</LastModified></Contents>"
                )
        listing = f"<ListBucketResult>{''.join(entries.values())}</ListBucketResult>"
        return HTTPStatus.OK, listing.encode()


class S3Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: S3Server

    def log_message(self, format: str, *arguments: Any) -> None:
        pass

    def apply_request(self, body: bytes) -> Response:
        url = urlsplit(self.path)
        key = unquote(url.path).removeprefix(f"/{BUCKET}").removeprefix("/")
        if self.command == "PUT":
            return self.server.put_object(key, body, "If-None-Match" in self.headers)
        if self.command == "POST":
            return self.server.delete_objects(body.decode())
        if key:
            return self.server.get_object(key)
        return self.server.list_objects(dict(parse_qsl(url.query)))

    def answer_request(self) -> None:
        size = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(size)) < size:
            raise ConnectionError(f"the body has {len(body)} of {size} bytes")
        with self.server.lock:
            status, content = self.apply_request(body)
            if random.random() < self.server.failure_probability:
                status, content = HTTPStatus.INTERNAL_SERVER_ERROR, b""
                self.server.failure_count += 1
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = answer_request
