"""Would a library serve as well as the storage node's own HTTP?

    python -m benchmarks transports --with-client curl --with-server gunicorn storage --clients 3

This swaps the client or the server, and runs another benchmark. The stand-ins handle no faults, so they
show the least that each library would cost. They need pycurl, aiohttp, gunicorn and granian.
"""

import asyncio
import http.client
import importlib
import os
import sys
import threading
from collections import defaultdict, deque
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace

from benchmarks.common import make_parser
from graphquilt.storage import connections, fetch, node, replicated, wire
from graphquilt.storage.disk import Disk

per_process = defaultdict(dict)


def kept(name, make):
    own = per_process[os.getpid(), threading.get_ident()]
    if name not in own:
        own[name] = make()
    return own[name]


class Group:
    """Stands in for `RequestGroup`. A subclass sends calls, and waits for some of them to end."""

    identity = ""

    def __init__(self, stores, _patience):
        self.stores = stores
        self.running = {}
        self.waiting = deque()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass

    def start(self, name, request):
        self.waiting.append(connections.Call(name, request))
        return self.waiting[-1]

    def __iter__(self):
        while self.waiting or self.running:
            while self.waiting and len(self.running) < 64:
                call = self.waiting.popleft()
                headers = {wire.STORE_HEADER: call.node, wire.CATALOG_HEADER: call.request.catalog or "x"}
                self.running[self.send(self.stores._urls[call.node], call.request, headers)] = call
            for handle, body in self.finished():
                call = self.running.pop(handle)
                for part in wire.parts(memoryview(body)):
                    call.request.on_part(part)
                call.ended = True
                yield call

    until_late = __iter__


class Curl(Group):
    def send(self, url, request, headers):
        import pycurl

        spare = kept("spare", list)
        curl = spare.pop() if spare else pycurl.Curl()
        curl.body = bytearray()
        options = {
            pycurl.URL: url + request.path,
            pycurl.CUSTOMREQUEST: request.method,
            pycurl.POSTFIELDS: bytes(request.body),
            pycurl.HTTPHEADER: [*map(": ".join, headers.items()), "Expect:"],
            pycurl.HTTP_VERSION: pycurl.CURL_HTTP_VERSION_1_1,
            pycurl.WRITEFUNCTION: curl.body.extend,
            pycurl.BUFFERSIZE: 512 << 10,
            pycurl.SSLCERT: Group.identity,
            pycurl.SSL_VERIFYPEER: 0,
            pycurl.SSL_VERIFYHOST: 0,
        }
        for option, value in options.items():
            curl.setopt(option, value)
        multi = kept("multi", pycurl.CurlMulti)
        multi.setopt(pycurl.M_MAXCONNECTS, 4096)
        multi.add_handle(curl)
        return curl

    def finished(self):
        multi = kept("multi", None)
        while True:
            multi.perform()
            _, done, failed = multi.info_read()
            assert not failed, failed
            if done:
                break
            multi.select(0.1)
        for curl in done:
            multi.remove_handle(curl)
            yield curl, curl.body
            kept("spare", list).append(curl)


class Aiohttp(Group):
    def send(self, url, request, headers):
        import aiohttp

        async def exchange():
            session = kept("session", lambda: aiohttp.ClientSession(read_bufsize=4 << 20))
            async with session.request(
                request.method, url + request.path, data=request.body, headers=headers, ssl=self.stores._tls
            ) as response:
                return await response.read()

        return kept("loop", asyncio.new_event_loop).create_task(exchange())

    def finished(self):
        done, _ = kept("loop", None).run_until_complete(
            asyncio.wait(self.running, return_when=FIRST_COMPLETED)
        )
        return [(task, task.result()) for task in done]


class Threads(Group):
    def send(self, url, request, headers):
        idle = kept(url, list)

        def exchange():
            try:
                link = idle.pop()
            except IndexError:
                link = http.client.HTTPSConnection(url.removeprefix("https://"), context=self.stores._tls)
            link.request(request.method, request.path, request.body, headers)
            body = link.getresponse().read()
            idle.append(link)
            return body

        return kept("pool", lambda: ThreadPoolExecutor(64)).submit(exchange)

    def finished(self):
        return [(future, future.result()) for future in wait(self.running, return_when=FIRST_COMPLETED).done]


CLIENTS = {"ours": connections.RequestGroup, "curl": Curl, "aiohttp": Aiohttp, "threads": Threads}


def application(environ, start_response):
    """The node's routes as a WSGI application, which checks neither roles nor identities."""
    disk = per_process[os.getpid()].setdefault("disk", Disk(Path(os.environ["STORE"]), cache_tables=True))
    body = environ["wsgi.input"].read()
    route, *names = environ["PATH_INFO"].split("/")[1:]
    start_response("200 OK", [])
    if names:
        disk.write(*names, node._checked([memoryview(body)], names[1]))
        return []
    handler = SimpleNamespace(_disk=disk, _inspect=lambda *_, **__: ())
    parts = node._Handler._ROUTES[route](handler, *wire.split_request(body))
    return (b"".join(pieces) for pieces, size, _ in node._chunks(parts) if size)


def server_command(server, store):
    key, ca = store.authority.identity(), store.authority.ca
    flags = {
        "gunicorn": f"-b 127.0.0.1:{store.port} -w {len(os.sched_getaffinity(0))} --threads 8 --keep-alive 600 "  # noqa: E501
        f"--certfile {key} --keyfile {key} --ca-certs {ca} --cert-reqs 2 --no-control-socket",
        "granian": f"--interface wsgi --port {store.port} --workers {len(os.sched_getaffinity(0))} --no-log "
        f"--blocking-threads 4 --ssl-certificate {key} --ssl-keyfile {key} --ssl-ca {ca} --ssl-client-verify",
    }
    words = [sys.executable, "-m", server, *flags[server].split(), f"{__name__}:application"]
    return ["sh", "-c", f"STORE={store.folder} exec {' '.join(words)}"]


def use_client(name):
    for module in (connections, fetch, replicated):
        module.RequestGroup = CLIENTS[name]


def main() -> None:
    from tests.storage import services

    parser = make_parser(__doc__)
    parser.add_argument("--with-client", choices=CLIENTS, default="ours")
    parser.add_argument("--with-server", choices=["ours", "gunicorn", "granian"], default="ours")
    parser.add_argument("benchmark", choices=["storage", "exchange"])
    options, sys.argv[1:] = parser.parse_known_args()
    use_client(options.with_client)
    start = services.Store.start

    def start_store(store):
        Group.identity = str(store.authority.identity())
        if options.with_server != "ours":
            store.command = server_command(options.with_server, store)
        start(store)

    services.Store.start = start_store
    importlib.import_module(f"benchmarks.{options.benchmark}").main()
