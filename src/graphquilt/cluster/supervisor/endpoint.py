"""The supervisor's port: /metrics, /report and, on a catalog node, the readers' gateway."""

from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import TYPE_CHECKING, Any

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, generate_latest

from graphquilt.cluster.reports import REPORT_PATH
from graphquilt.errors import GraphquiltError
from graphquilt.home import Credentials, Node, Port

if TYPE_CHECKING:
    from graphquilt.cluster.supervisor import Supervisor

_IDLE_SECONDS = 30
_MAX_REQUEST_BYTES = 1 << 14


class Endpoint(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, node: Node, credentials: Credentials, supervisor: "Supervisor") -> None:
        self.supervisor = supervisor
        self._tls = credentials.server_context(admit_readers=True)
        address = node.listen, node.port_of(Port.SUPERVISOR)
        try:
            super().__init__(address, _Handler)
        except OSError as error:
            raise GraphquiltError(f"{node.name} cannot listen on {address}: {error}") from error

    def finish_request(self, request: Any, client_address: Any) -> None:
        # The handshake happens here, in the request's thread, so that a silent caller holds up nobody.
        request.settimeout(_IDLE_SECONDS)
        with suppress(OSError), self._tls.wrap_socket(request, server_side=True) as secured:
            _Handler(secured, client_address, self)


class _Handler(BaseHTTPRequestHandler):
    server: Endpoint
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        supervisor = self.server.supervisor
        if self.path == REPORT_PATH:
            self._send(HTTPStatus.OK, supervisor.report().model_dump_json().encode())
        elif self.path == "/metrics":
            self._send(HTTPStatus.OK, generate_latest(supervisor), CONTENT_TYPE_PLAIN_0_0_4)
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def do_POST(self) -> None:
        gateway, length = self.server.supervisor.gateway, self.headers.get("Content-Length", "")
        if gateway is None:
            self.send_error(HTTPStatus.NOT_FOUND)
        elif not length.isdecimal() or len(length) > 9 or int(length) > _MAX_REQUEST_BYTES:
            self.send_error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, "request is too large")
        else:
            self._send(*gateway.forward(self.path, self.rfile.read(int(length))))

    def log_message(self, format: str, *args: object) -> None:
        """Scrapes are not news."""

    def _send(self, status: int, body: bytes, content_type: str = "application/json") -> None:
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
