"""The supervisor's HTTPS server: metrics, the node's report, catalog heartbeats and the readers' gateway."""

import ssl
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import TYPE_CHECKING, Any

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from pydantic import TypeAdapter

from graphquilt.cluster.membership.witnesses import HEARTBEAT_PATH, Heartbeat
from graphquilt.cluster.reports import PERMIT_PATH, REPORT_PATH, Permission
from graphquilt.errors import GraphquiltError
from graphquilt.home import Credentials, Node, Port
from graphquilt.home.credentials import NODE
from graphquilt.storage.wire import common_name

if TYPE_CHECKING:
    from graphquilt.cluster.supervisor import Supervisor

_IDLE_SECONDS = 30
_MAX_REQUEST_BYTES = 1 << 14


class Endpoint(ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, node: Node, credentials: Credentials, supervisor: "Supervisor") -> None:
        self.supervisor, self.name = supervisor, node.name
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
    connection: ssl.SSLSocket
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
        route, _, addressee = self.path.rpartition("/")
        if not length.isdecimal() or len(length) > 9 or int(length) > _MAX_REQUEST_BYTES:
            self.send_error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, "request is too large")
        elif route in (HEARTBEAT_PATH, PERMIT_PATH):
            self._send(*self._handle_node_request(route, addressee, self.rfile.read(int(length))))
        elif gateway:
            self._send(*gateway.forward(self.path, self.rfile.read(int(length))))
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def _handle_node_request(self, route: str, addressee: str, body: bytes) -> tuple[int, bytes]:
        """Handle a heartbeat or an operator's permission, which only nodes may send."""
        supervisor = self.server.supervisor
        if common_name(self.connection) != NODE:
            return HTTPStatus.FORBIDDEN, b"this needs a node's certificate"
        if addressee != self.server.name:
            return HTTPStatus.MISDIRECTED_REQUEST, b"this address leads to another node"
        try:
            if route == HEARTBEAT_PATH:
                heard = supervisor.witness.hear(Heartbeat.model_validate_json(body))
                return HTTPStatus.OK, heard.model_dump_json().encode()
            if supervisor.member is None:
                return HTTPStatus.NOT_FOUND, b"this node is no catalog member"
            supervisor.member.permit(TypeAdapter(Permission).validate_python(body.decode()))
        except ValueError as error:
            return HTTPStatus.BAD_REQUEST, str(error).encode()
        return HTTPStatus.OK, b""

    def log_message(self, format: str, *args: object) -> None:
        """Requests are not logged, since nearly all of them are scrapes."""

    def _send(self, status: int, body: bytes, content_type: str = "application/json") -> None:
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
