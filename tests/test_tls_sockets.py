"""A socket whose peer has reset it fails a test if we leave it open, and only then."""

import gc
import select
import socket
import ssl
import struct

import pytest


@pytest.fixture
def ends():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        near = socket.create_connection(listener.getsockname())
        with near, listener.accept()[0] as far:
            yield near, far


def reset(near, far):
    far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    far.close()
    waiting = select.poll()
    waiting.register(near, select.POLLIN)
    assert waiting.poll(60_000)


def wrap(plain):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    return tls.wrap_socket(plain, server_hostname="far", do_handshake_on_connect=False)


def test_a_reset_before_the_handshake_leaves_no_socket_open(ends):
    reset(*ends)
    with pytest.raises(ConnectionResetError):
        wrap(ends[0])
    gc.collect()


def test_a_socket_that_we_leave_open_after_a_reset_is_an_error(ends, monkeypatch):
    errors = []
    monkeypatch.setattr("sys.unraisablehook", lambda raised: errors.append(raised.exc_type))
    ours = wrap(ends[0])
    reset(ours, ends[1])
    del ours
    assert ResourceWarning in errors
