"""The server does no work for a client that has hung up, and its workers find our code wherever it lies."""

import asyncio
import http.client
import json
import subprocess
import sys
import threading
import venv
from pathlib import Path

import psutil

import graphquilt
from graphquilt.serving.app import Batcher
from tests.local_cluster import eventually
from tests.serving.scenes import metric, publish_night, serving, workers_of

PROGRAM = """
import site, sys, urllib.request
for folder in sys.argv[1:]:
    site.addsitedir(folder)
import graphquilt
with graphquilt.serve("home", port=0) as server:
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(server.url + "/readyz")
"""


def test_a_request_that_is_cancelled_as_it_waits_is_never_worked_on():
    def work(items):
        worked.extend(items)
        begun.set()
        go_on.wait()
        return items

    async def burst():
        batcher = Batcher()
        first, *gone, last = (asyncio.create_task(batcher.call(work, [each] * 64)) for each in range(200))
        await asyncio.to_thread(begun.wait)
        for each in gone:
            each.cancel()
        go_on.set()
        await asyncio.gather(first, last)

    worked, begun, go_on = [], threading.Event(), threading.Event()
    asyncio.run(burst())
    assert {0, 199} <= set(worked) and len(set(worked)) < 100


def test_a_request_is_cancelled_when_its_client_hangs_up(tmp_path):
    publish_night(tmp_path, 1)
    body = json.dumps({"type": "shopper", "ids": list(range(100)), "among": "product", "k": 100})
    with serving(tmp_path, token="t" * 32) as client:
        worker: psutil.Process = workers_of(client)[0]
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {'t' * 32}"}
        client.headers.update(headers)
        worker.suspend()
        for _ in range(50):
            connection = http.client.HTTPConnection(client.base_url.host, client.base_url.port)
            connection.request("POST", "/v1/recommend", body, headers)
            connection.close()
        worker.resume()
        eventually(lambda: metric(client, "request_seconds_count", path="/v1/recommend", status="499"))
        assert client.post("/v1/recommend", content=body).status_code == 200


def test_a_program_that_has_added_our_folders_itself_can_serve(tmp_path, monkeypatch):
    publish_night(tmp_path / "home", 1)
    venv.create(tmp_path / "bare", symlinks=True)
    folders = [
        Path(graphquilt.__file__).parent.parent,
        *(each for each in sys.path if "site-packages" in each),
    ]
    monkeypatch.delenv("PYTHONPATH", raising=False)
    subprocess.run([tmp_path / "bare/bin/python", "-c", PROGRAM, *folders], cwd=tmp_path, check=True)
