"""A client on a slow link gets all of its answer."""

import asyncio
import socket
import ssl
import time
from urllib.request import urlopen

import uvicorn
from starlette.responses import Response

from graphquilt.serving import connections
from tests.serving.test_command import certificate_with_key


def test_an_answer_over_tls_may_take_longer_than_the_end_of_a_session(tmp_path, monkeypatch):
    monkeypatch.setattr("asyncio.constants.SSL_SHUTDOWN_TIMEOUT", 0.1)  # It is really 30 s.
    pem, body = certificate_with_key(tmp_path), bytes(1 << 25)
    config = uvicorn.Config(Response(body), ssl_certfile=pem, log_config=None, ws="none")
    config.load()

    def slowly(port):
        with urlopen(f"https://127.0.0.1:{port}", context=ssl.create_default_context(cafile=pem)) as answer:
            time.sleep(2)
            return len(answer.read())

    async def serve(listener):
        listener.setblocking(False)
        accepting = asyncio.create_task(connections.accept(uvicorn.Server(config), listener))
        try:
            return await asyncio.to_thread(slowly, listener.getsockname()[1])
        finally:
            accepting.cancel()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        assert asyncio.run(serve(listener)) == len(body)
