"""What the server answers, and what it refuses."""

import asyncio
import json
import os
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import httpx
import numpy as np
import pytest

import graphquilt
from graphquilt.serving.app import Batcher
from support.serving import expected_answer, items
from tests.serving.scenes import HUGE_IDS, TERMS, metric, publish_night, serving

JSON = {"Content-Type": "application/json"}
RECOMMEND = {"type": "shopper", "ids": [1], "among": "product"}


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    publish_night(home := tmp_path_factory.mktemp("home"), 1)
    return home


@pytest.fixture(scope="module")
def client(home):
    with serving(home) as client:
        yield client


@pytest.fixture
def run(home):
    with graphquilt.open(home) as run:
        yield run


def test_the_server_answers_as_a_reader_does_and_an_unknown_id_fails_no_other(client, run):
    best = [each.id for each in run.recommend("shopper", [2], "product", 3)[0]]
    for path, body in [
        ("lookup", {"type": "shopper", "ids": [1, "2", 999, 1], "relation": "bought"}),
        ("lookup", {"type": "term", "ids": [*TERMS, 7]}),
        ("lookup", {"type": "term", "ids": []}),
        ("lookup", {"type": "shopper", "ids": [2, 1], "relation": "bought"}),
        ("lookup", {"type": "shopper", "ids": [2, 1]}),
        ("lookup", {"type": "product", "ids": [2, 1]}),
        ("recommend", RECOMMEND | {"ids": [999, 2, 2], "exclude": [[1000], best, []], "k": 5}),
        ("recommend", RECOMMEND | {"relation": "bought", "k": 1000}),
        ("recommend", RECOMMEND | {"ids": [999]}),
        ("recommend", RECOMMEND | {"ids": []}),
        ("similar", {"type": "product", "ids": [5, 1001]}),
        ("similar", {"type": "product", "ids": [5]}),
        ("similar", {"type": "term", "ids": ["007"], "among": "shopper", "k": 2}),
    ]:
        assert client.post(f"/v1/{path}", json=body).json() == expected_answer(run, path, body)

    impossible = ["boots", "1.0", "", "9" * 19, "9" * 5000]
    body = RECOMMEND | {"ids": ["1", *impossible]}
    results = client.post("/v1/recommend", json=body).json()["results"]
    assert [result["known"] for result in results] == [True] + [False] * 5


def test_a_visitor_is_folded_in_and_gets_recommendations(client, run):
    edges = [{"type": "product", "id": "1001", "weight": 3}, {"type": "term", "id": "boots"}]
    vector = client.post("/v1/fold-in", json={"edges": edges}).json()["vector"]
    np.testing.assert_array_equal(vector, run.fold_in([("product", 1001, 3), ("term", "boots")]))
    answer = client.post("/v1/nearest", json={"vectors": [vector], "among": "product", "with_bias": True})
    expected = items(run.nearest([vector], "product", with_bias=True)[0])
    assert answer.json() == {"run": "night-1", "results": [{"id": "0", "known": True, "items": expected}]}


def test_large_ids_survive_a_client_whose_numbers_are_floats(client):
    answer = client.post("/v1/recommend", json=RECOMMEND | {"k": 1000})
    offered = [item["id"] for item in json.loads(answer.text, parse_int=float)["results"][0]["items"]]
    assert set(map(str, HUGE_IDS)) <= set(offered)
    results = client.post("/v1/lookup", json={"type": "product", "ids": offered}).json()["results"]
    assert all(result["known"] for result in results)
    rounded = client.post("/v1/recommend", json=RECOMMEND | {"exclude": [[int(float(HUGE_IDS[0]))]]})
    assert (rounded.status_code, "as a string" in rounded.text) == (400, True)


def test_a_mistake_or_too_much_work_is_refused_with_the_reason(client):
    hundred = [*range(100)]
    for path, body, status, reason in [
        ("lookup", {"type": "shoe", "ids": [1]}, 404, "it has 'shopper', 'product', 'term'"),
        ("lookup", {"type": "shopper", "ids": [1] * 1001}, 400, "at most 1000"),
        ("lookup", {"type": "shopper", "ids": [True]}, 400, "ids.0"),
        ("lookup", {"type": "shopper", "ids": [1.5]}, 400, "ids.0"),
        ("lookup", {"type": "term", "ids": ["\ud800"]}, 400, "ids.0"),
        ("lookup", {"type": "shopper", "id": 1}, 400, "ids: Field required"),
        ("recommend", RECOMMEND | {"among": "shoe"}, 404, "no node type 'shoe'"),
        ("recommend", RECOMMEND | {"relation": "stole"}, 400, "it has 'bought', 'viewed'"),
        ("recommend", RECOMMEND | {"k": 0}, 400, "k: "),
        ("recommend", RECOMMEND | {"k": 1001}, 400, "k: "),
        ("recommend", RECOMMEND | {"exact": True}, 400, "exact: "),
        ("recommend", RECOMMEND | {"ids": [*hundred, 1]}, 400, "at most 100 "),
        ("recommend", RECOMMEND | {"ids": hundred, "k": 101}, 400, "found 10,100"),
        ("recommend", RECOMMEND | {"ids": hundred, "exclude": [hundred] * 100}, 400, "found 11,000"),
        ("recommend", RECOMMEND | {"exclude": [[], []]}, 400, "a list for each"),
        ("similar", RECOMMEND | {"ids": hundred, "k": 101}, 400, "found 10,100"),
        ("nearest", {"vectors": [[1] * 127], "among": "product"}, 400, "128"),
        ("nearest", {"vectors": [[float("nan")] * 128], "among": "product"}, 400, "finite"),
        ("fold-in", {"edges": [{"type": "product", "id": 5}]}, 404, "no edge"),
        ("nothing", {}, 404, "Not Found"),
    ]:
        answer = client.post(f"/v1/{path}", content=json.dumps(body), headers=JSON)
        assert answer.status_code == status, body
        assert answer.json()["run"] == "night-1"
        assert reason in answer.json()["error"]
    for garbage in b"", b"{", b"\xff\xfe\xfd", b"[" * 100_000, b"9" * 100_000:
        assert client.post("/v1/lookup", content=garbage, headers=JSON).status_code == 400
    assert "Content-Type" in client.post("/v1/recommend", content=json.dumps(RECOMMEND)).json()["error"]


def test_a_large_request_is_refused_however_it_is_sent(client):
    chunks = [json.dumps(RECOMMEND).encode(), *[b" " * 2**16] * 16]
    assert client.post("/v1/recommend", content=iter(chunks[:-1]), headers=JSON).status_code == 200
    assert client.post("/v1/recommend", content=iter(chunks), headers=JSON).status_code == 413
    assert client.post("/v1/recommend", content=b"".join(chunks), headers=JSON).status_code == 413
    with (
        socket.create_connection(("127.0.0.1", client.base_url.port), timeout=60) as connection,
        suppress(ConnectionError),
    ):
        connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nA: " + b"a" * 2**20 + b"\r\n\r\n")
        assert connection.recv(100) == b""
    assert client.get("/healthz").status_code == 200


def test_headers_over_the_limit_close_the_connection_though_they_are_complete(client):
    assert client.get("/healthz", headers={"Cookie": "a" * 60_000}).status_code == 200
    with pytest.raises(httpx.TransportError):
        client.get("/healthz", headers={"Cookie": "a" * 66_000})


def test_an_offer_of_http_2_is_declined_and_the_request_is_answered(client):
    offer = {"Connection": "Upgrade, HTTP2-Settings", "Upgrade": "h2c", "HTTP2-Settings": "AAMAAABkAAQCAAAA"}
    answer = client.post("/v1/recommend", json=RECOMMEND, headers=offer)
    assert answer.json() == client.post("/v1/recommend", json=RECOMMEND).json()


def test_a_path_that_needs_no_token_names_no_run_in_its_errors(client):
    for path in "/healthz", "/readyz", "/docs", "/openapi.json", "/":
        assert client.post(path).json() == {"run": None, "error": "Method Not Allowed"}


def test_a_page_that_points_its_own_name_at_loopback_gets_nothing(client):
    for host in "shop.example", "localhost.shop.example", "127.0.0.1.shop.example:8000":
        answer = client.get("/v1/run", headers={"Host": host})
        assert (answer.status_code, answer.json()["run"]) == (403, None)
    for host in "localhost:8000", "[::1]:8000", "[::1]", "127.0.0.1":
        assert client.get("/v1/run", headers={"Host": host}).json()["nodes"]["shopper"] == 500


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
@pytest.mark.parametrize(
    ("host", "asked"), [("127.0.0.1", "127.0.0.1"), ("127.0.0.1", "[::ffff:127.0.0.1]"), ("::1", "[::1]")]
)
def test_a_server_without_a_token_answers_only_its_own_user(home, host, asked):
    def status(path, user):
        url = f"http://{asked}:{client.base_url.port}{path}"
        program = (
            "import encodings.idna, httpx, os, sys; client = httpx.Client(trust_env=False);"
            "os.setuid(int(sys.argv[2]));"
            "print(client.get(sys.argv[1], headers={'Host': 'localhost'}).status_code)"
        )
        return int(subprocess.check_output([sys.executable, "-c", program, url, str(user)]))

    if "::" in asked and not any(
        "lo" in each.read_text().split() for each in Path("/proc/net").glob("if_inet6")
    ):
        pytest.skip("needs IPv6")
    with serving(home, host=host) as client:
        assert status("/v1/run", user=0) == 200
        assert [status(path, user=65534) for path in ("/v1/run", "/metrics", "/healthz")] == [403, 403, 200]


def test_the_server_describes_and_counts_its_requests(client):
    assert "swagger" in client.get("/", follow_redirects=True).text
    description = client.get("/openapi.json").json()
    assert description["paths"]["/v1/recommend"]["post"]["responses"].keys() == {"200", "4XX", "5XX"}
    assert description["components"]["schemas"]["Item"]["properties"]["id"]["type"] == "string"
    assert description["components"]["securitySchemes"]["token"]["scheme"] == "bearer"
    before = metric(client, "request_seconds_count", path="/v1/recommend", status="200") or 0
    client.post("/v1/recommend", json=RECOMMEND)
    assert metric(client, "request_seconds_count", path="/v1/recommend", status="200") == before + 1
    assert metric(client, "run_info", run="night-1") == 1


def test_requests_that_wait_share_a_call_but_neither_its_failure_nor_a_stall():
    calls, released = [], threading.Event()

    def inverses(numbers, top):
        calls.append(numbers)
        if -1 in numbers:
            assert released.wait(60)
        return [top / number for number in numbers]

    async def ask():
        batcher = Batcher()
        together = [batcher.call(inverses, *each) for each in (([1, 2], 8), ([4], 8), ([4], 4))]
        assert await asyncio.gather(*together) == [[8, 4], [2], [1]]
        assert sorted(calls) == [[1, 2, 4], [4]]

        together = [batcher.call(inverses, [number], 8) for number in (0, 2)]
        failed, sound = await asyncio.gather(*together, return_exceptions=True)
        assert (type(failed), sound) == (ZeroDivisionError, [4])

        stalled = asyncio.create_task(batcher.call(inverses, [-1], 8))
        while [-1] not in calls:
            await asyncio.sleep(0)
        assert await batcher.call(inverses, [8], 8) == [1]
        released.set()
        assert await stalled == [-8]

    asyncio.run(ask())
