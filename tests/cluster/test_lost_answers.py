"""A command's commit is applied by a real cluster, and the answer is lost on the way back."""

import json
import shutil
import ssl
import threading
from base64 import b64decode
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from graphquilt.home import Home
from graphquilt.storage.catalog.etcd_members import MEMBERS_HEADER
from tests.runs.commands import Commands


class Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        operator, node = self.server.operator, self.server.node
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        del self.headers[MEMBERS_HEADER]  # It names the relays.
        tls = operator.home.credentials.client_context()
        with closing(HTTPSConnection(node.host, node.port, context=tls)) as gateway:
            gateway.request(self.command, self.path, body, dict(self.headers))
            content = (reply := gateway.getresponse()).read()
        if b'"request_put"' in body and reply.status == 200 and json.loads(content).get("succeeded"):
            puts = filter(None, (step.get("request_put") for step in json.loads(body)["success"]))
            if operator.doomed and any(operator.doomed in b64decode(put["key"]) for put in puts):
                operator.doomed, self.close_connection = None, True
                if operator.is_silent:
                    self.rfile.read()
                return
        self.send_response_only(reply.status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_GET(self):
        self.do_POST()


class Operator(Commands):
    doomed = None
    is_silent = False

    def unanswered(self, key, *words, is_silent=False):
        """The first commit of such a key gets no answer: its connection is closed, or else goes silent."""
        self.doomed, self.is_silent = key.encode(), is_silent
        self.call(*words)
        assert self.doomed is None, "no answer was lost"


@pytest.fixture
def operator(cli, idle_cluster, tmp_path):
    """Its every call of the catalog goes through a relay."""
    idle_cluster.up()
    operator = Operator(tmp_path, Home(tmp_path / "operator"))
    keys = shutil.copytree(cli.home.credentials.folder, operator.home.credentials.folder)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
    description = cli.home.description_file.read_text()
    with ExitStack() as stack:
        for node in idle_cluster.description.gateways:
            server = stack.enter_context(ThreadingHTTPServer((node.host, 0), Relay))
            server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
            server.operator, server.node = operator, node
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
            description = description.replace(f"port = {node.port}\n", f"port = {server.server_port}\n")
        operator.home.description_file.write_text(description)
        yield operator


def test_commands_whose_answers_are_lost_on_a_real_link_take_effect_once(cli, operator, gate):
    gate.touch()
    for night in ("sun", "mon", "tue", "wed"):
        cli.run(night)
    operator.unanswered("current", "rollback")
    assert cli.current() == "tue"
    operator.unanswered("current", "rollback", is_silent=True)
    assert cli.current() == "mon"

    for name, key in {"begun": "spaces/graph-", "ended": "graphs/"}.items():
        operator.unanswered(key, "synth", f"store://{name}", "--edges", 2000)
        assert f"store://{name}" in cli.call("graphs")
