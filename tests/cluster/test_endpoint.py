"""A supervisor's server shares reads, says "later" to a crowd, and serves the members all the same."""

import signal
import socket
import ssl
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest

from graphquilt.cluster import gateway
from graphquilt.cluster.endpoint import Endpoint, Request
from graphquilt.cluster.supervisor import Supervisor
from graphquilt.home import Credentials
from graphquilt.home.authority import create_credentials
from graphquilt.home.credentials import Rank
from graphquilt.storage.catalog.poster import LATER_ALERT, LaterError, Poster
from graphquilt.storage.transport import wire
from support.services import eventually

READ, GRANT = "/v3/kv/range", "/v3/lease/grant"
WIDTH = 8


class Server:
    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.node, self.inner = Credentials(folder / "credentials"), Credentials(folder / "credentials")
        create_credentials(self.node)
        self.inner.rank = Rank.INNER
        self.reader = self.node.reader
        self.gate = folder / "gate"
        self._stack = stack
        self._pool = stack.enter_context(ThreadPoolExecutor(64))
        with wire.listen("127.0.0.1", 0) as listener:
            self.address = listener.getsockname()
            command = [sys.executable, "-m", "tests.cluster.toy_endpoint", self.node.folder, self.gate]
            self.process = stack.enter_context(subprocess.Popen(command, stdin=listener.fileno()))
        stack.callback(self.process.kill)
        self.ask(self.node)

    def ask(self, who: Credentials, body: bytes = b"", path: str = READ) -> bytes:
        with closing(Poster(who.client_context())) as poster:
            return poster.post("https://{}:{}".format(*self.address) + path, body, 60)[1]

    def fill(self, who: Credentials, path: str = READ) -> list[Future[bytes]]:
        waiting = [self._pool.submit(self.ask, who, b"wait %d" % number, path) for number in range(WIDTH)]
        eventually(lambda: len(list(self.gate.parent.glob("begun-*"))) == WIDTH)
        return waiting

    def connect(self, who: Credentials) -> ssl.SSLSocket:
        """It has been answered once, so the server has finished greeting it."""
        line = who.client_context().wrap_socket(socket.create_connection(self.address, 60))
        self._stack.enter_context(line).sendall(request(b"first", GRANT))
        answer(line)
        return line

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        eventually(lambda: psutil.Process(self.process.pid).status() == psutil.STATUS_STOPPED)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)


@pytest.fixture
def server(tmp_path: Path) -> Iterator[Server]:
    wire.allow_many_sockets()
    with ExitStack() as stack:
        yield Server(tmp_path, stack)


def request(body: bytes, path: str = READ) -> bytes:
    return b"POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s" % (path.encode(), len(body), body)


def answer(line: ssl.SSLSocket) -> int:
    return int(line.recv(1 << 16).rpartition(b"\r\n")[2])


def hello_of(who: Credentials) -> bytes:
    with suppress(ssl.SSLWantReadError):
        who.client_context().wrap_bio(ssl.MemoryBIO(), sent := ssl.MemoryBIO()).do_handshake()
    return sent.read()


def test_those_who_come_together_share_a_read(server: Server) -> None:
    lines = [server.connect(server.reader) for _ in range(100)]
    server.pause()
    for line in lines:
        line.sendall(request(b"key"))
    server.resume()
    assert len(set(map(answer, lines))) <= 2


def test_nobody_shares_a_read_that_began_before_they_came(server: Server) -> None:
    first, second = server.connect(server.node), server.connect(server.node)
    for count, line in enumerate((first, second), 1):
        line.sendall(request(b"wait"))
        eventually(lambda count=count: len(list(server.gate.parent.glob("begun-*"))) == count)
    server.gate.touch()
    assert answer(first) < answer(second)


def test_a_fleets_hints_cost_one_read_and_no_other_read_gets_their_answer(server: Server) -> None:
    hints = {server.ask(server.node, b"hint") for _ in range(20)}
    assert len(hints) == 1
    assert len({server.ask(server.node, b"key") for _ in range(3)} - hints) == 3
    assert gateway.is_hint(READ, b'{"key": "eA==", "serializable": true}')
    for other in (b'{"key": "eA=="}', b'{"key": "eA==", "serializable": true, "limit": 0}', b"7", b"{"):
        assert not gateway.is_hint(READ, other)


@pytest.mark.parametrize("is_from_node", [False, True])
@pytest.mark.parametrize("body", [b'{"key": "eA==", "serializable": true}', b'{"key": "eA=="}'])
def test_a_supervisor_repeats_no_answer_but_a_nodes_hint(body: bytes, is_from_node: bool) -> None:
    supervisor = Mock(_answer_post=lambda _: (200, b"{}"))
    reply = Supervisor.answer(supervisor, Request("POST", READ, body, is_from_node, "", "", ""))
    assert bool(reply.lasts) == (is_from_node and b"serializable" in body)


def test_a_hint_is_read_from_etcd_as_any_read_is_and_a_poll_is_not() -> None:
    """A member that is cut off would otherwise give the same hint for ever."""
    entrance = gateway.Gateway(etcd := Mock(return_value={}))
    for body in (
        b'{"key": "eA==", "serializable": true}',
        b'{"key": "eA==", "serializable": true, "limit": 0}',
    ):
        entrance.forward(READ, body, is_from_node=True)
    asked = [call.args[1] for call in etcd.call_args_list]
    assert asked == [{"key": "eA=="}, {"key": "eA==", "serializable": True, "limit": 0}]


def test_readers_that_are_held_up_hold_up_nobody_else(server: Server) -> None:
    waiting = server.fill(server.reader)
    assert b"no leader" in server.ask(server.reader), "nothing moves, so this is no mere crowd"
    assert server.ask(server.node).isdigit()
    assert server.ask(server.reader, path=GRANT).isdigit()
    server.gate.touch()
    assert all(each.result().isdigit() for each in waiting)


def test_a_crowd_of_nodes_is_told_to_come_later_and_a_member_is_served(server: Server, tmp_path) -> None:
    def is_told_later() -> bool:
        for file in (server.gate, *tmp_path.glob("begun-*")):
            file.unlink(missing_ok=True)
        server.ask(server.node)  # It says "later" only just after it has answered another.
        waiting = server.fill(server.node)
        try:
            assert not server.ask(server.node).isdigit()
            return False
        except LaterError:
            return server.ask(server.inner).isdigit()
        finally:
            server.gate.touch()
            assert all(each.result().isdigit() for each in waiting)

    eventually(is_told_later)


def test_a_reader_gains_no_rank_by_a_badge(server: Server) -> None:
    server.fill(server.reader)
    server.reader.badge = lambda _: server.node.badge(Rank.INNER)
    assert b"no leader" in server.ask(server.reader)


def test_a_member_is_greeted_before_a_crowd_that_came_first(server: Server) -> None:
    hello = hello_of(server.reader)
    server.pause()
    with ExitStack() as stack:
        *crowd, member = (
            stack.enter_context(socket.create_connection(server.address, 60)) for _ in range(1001)
        )
        for caller in crowd:
            caller.sendall(hello)
        member.sendall(hello_of(server.inner))
        server.resume()
        assert member.recv(1) == b"\x16"
        server.pause()
        greeted = 0
        for caller in crowd:
            caller.setblocking(False)
            with suppress(BlockingIOError):
                greeted += caller.recv(1, socket.MSG_PEEK) == b"\x16"
            caller.settimeout(60)
        assert greeted < len(crowd) / 2
        time.sleep(1.1)  # Whoever still waits has then waited for too long.
        server.resume()
        assert LATER_ALERT in {caller.recv(len(LATER_ALERT)) for caller in crowd}


def test_a_client_takes_that_alert_for_later(server: Server) -> None:
    def refuse() -> None:
        with listener.accept()[0] as caller:
            caller.recv(1 << 16)
            caller.sendall(LATER_ALERT)

    with wire.listen("127.0.0.1", 0) as listener, ThreadPoolExecutor() as pool:
        pool.submit(refuse)
        server.address = listener.getsockname()
        with pytest.raises(LaterError):
            server.ask(server.reader)


def test_callers_that_have_gone_are_not_greeted_or_worked_for(server: Server) -> None:
    line = server.connect(server.node)
    before = int(server.ask(server.node))
    server.pause()
    line.sendall(request(b"", GRANT))
    line.close()
    with socket.create_connection(server.address, 60) as caller:
        caller.sendall(hello_of(server.node))
        caller.shutdown(socket.SHUT_WR)
        server.resume()
        assert caller.recv(1) == b""
    assert int(server.ask(server.node)) == before + 1


def test_a_fleets_idle_connections_leave_descriptors_for_the_members(server: Server) -> None:
    psutil.Process(server.process.pid).rlimit(psutil.RLIMIT_NOFILE, (100, 100))
    member = server.connect(server.inner)
    for _ in range(120):
        server.connect(server.node)
    member.sendall(request(b"key"))
    assert answer(member) < int(server.ask(server.inner))


def test_one_who_leaves_before_being_accepted_costs_not_even_a_short_pause() -> None:
    endpoint = Mock(**{"_listener.accept.side_effect": ConnectionAbortedError})
    Endpoint._accept(endpoint)
    assert endpoint._listener.accept.called and not endpoint._loop.mock_calls


def test_callers_who_leave_abruptly_cost_no_pause(server: Server) -> None:
    """A pause of 10 ms for each would let a hundred of them a second keep everyone out."""
    server.pause()
    for _ in range(3000):
        with socket.create_connection(server.address) as caller:
            caller.sendall(b"x")
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    server.resume()
    began = time.monotonic()
    assert server.ask(server.inner).isdigit()
    assert time.monotonic() - began < 20


@pytest.mark.parametrize(
    "words",
    [b"\r\n\r\n", b"GET /\r\n\r\n", b"x" * 40_000, b"POST / HTTP/1.1\r\nContent-Length: \xb2\r\n\r\n"],
    ids=["empty", "short", "endless", "no length"],
)
def test_what_is_no_request_ends_only_its_own_connection(server: Server, words: bytes) -> None:
    line = server.connect(server.reader)
    with suppress(ConnectionError, ssl.SSLEOFError):
        line.sendall(words)
        while reply := line.recv(1 << 16):
            assert reply.startswith(b"HTTP/1.1 413")
    assert server.ask(server.reader).isdigit()


def test_after_a_want_of_memory_it_answers_again_or_has_ended(server: Server) -> None:
    process = psutil.Process(server.process.pid)
    limits = process.rlimit(psutil.RLIMIT_AS)
    url = "https://{}:{}/v3/kv/range".format(*server.address)
    process.rlimit(psutil.RLIMIT_AS, (process.memory_info().vms // 2, limits[1]))
    with closing(Poster(server.node.client_context())) as poster:
        for _ in range(3):
            with suppress(OSError):
                poster.post(url, b"", 0.5)
    with suppress(psutil.NoSuchProcess, ProcessLookupError):
        process.rlimit(psutil.RLIMIT_AS, limits)
    try:
        assert server.ask(server.node).isdigit()
    except OSError:
        assert server.process.wait(60) == 1
