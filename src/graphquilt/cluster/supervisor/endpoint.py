"""The supervisor's port: /metrics for Prometheus and /report for `cluster status`, under mutual TLS."""

import socket
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from prometheus_client.registry import Collector

from graphquilt.cluster.reports import REPORT_PATH, NodeReport
from graphquilt.errors import GraphquiltError
from graphquilt.home import Credentials, Node, Port

_TIMEOUT_SECONDS = 10


class Endpoint(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128

    def __init__(
        self, node: Node, credentials: Credentials, report: Callable[[], NodeReport], collector: Collector
    ) -> None:
        self.report = report
        self.collector = collector
        self._tls = credentials.server_context(admit_readers=True)
        address = node.listen, node.port_of(Port.SUPERVISOR)
        try:
            super().__init__(address, _Handler)
        except OSError as error:
            raise GraphquiltError(f"{node.name} cannot listen on {address}: {error}") from error

    def finish_request(self, request: socket.socket | tuple[bytes, socket.socket], client: object) -> None:
        # The handshake happens here, in the request's thread, so that a silent caller holds up nobody.
        assert isinstance(request, socket.socket)
        request.settimeout(_TIMEOUT_SECONDS)
        with suppress(OSError), self._tls.wrap_socket(request, server_side=True) as secured:
            _Handler(secured, client, self)


class _Handler(BaseHTTPRequestHandler):
    server: Endpoint
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        if self.path == REPORT_PATH:
            self._send(self.server.report().model_dump_json().encode(), "application/json")
        elif self.path == "/metrics":
            self._send(generate_latest(self.server.collector), CONTENT_TYPE_PLAIN_0_0_4)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def log_message(self, format: str, *args: object) -> None:
        """Scrapes are not news."""

    def _send(self, body: bytes, content_type: str) -> None:
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
