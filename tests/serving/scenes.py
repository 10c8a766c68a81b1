"""The runs that the server's tests publish, and clients that record what they are told."""

import random
import threading
import time
from contextlib import closing, contextmanager
from itertools import groupby
from typing import NamedTuple

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

import graphquilt
from graphquilt.home import Home
from graphquilt.runs.ledger import Ledger
from support.serving import expected_answer
from tests.local_cluster import eventually
from tests.published_runs import publish, random_nodes

HUGE_IDS = [2**53 + 1, 2**63 - 1, -(2**63)]
TERMS = ["boots", "007", "a/b?c", "größe 42", " "]


def publish_night(home, night: int, **fields) -> None:
    nodes = random_nodes(night, shopper=[*range(500)], product=[*range(1000, 1300), *HUGE_IDS], term=TERMS)
    publish(home, nodes, run_id=f"night-{night}", **fields)


def roll_back(home) -> None:
    with closing(Home(home).catalog()) as catalog:
        Ledger(catalog).roll_back()


def client_of(url: str, **options) -> httpx.Client:
    return httpx.Client(base_url=url, timeout=120, trust_env=False, **options)


@contextmanager
def serving(home, **options):
    with graphquilt.serve(home, port=0, **options) as server, client_of(server.url) as client:
        yield client


def workers_of(client: httpx.Client) -> list[psutil.Process]:
    children = psutil.Process().children(recursive=True)
    alive = [each for each in children if each.status() != psutil.STATUS_ZOMBIE]
    workers = [each for each in alive if "graphquilt.serving.worker" in each.cmdline()]
    port = client.base_url.port
    return [each for each in workers if any(socket.laddr.port == port for socket in each.net_connections())]


def metric(client: httpx.Client, name: str, **labels: str) -> float | None:
    families = text_string_to_metric_families(client.get("/metrics").text)
    samples = (sample for family in families for sample in family.samples)
    return next((each.value for each in samples if each[:2] == (f"graphquilt_serve_{name}", labels)), None)


class Exchange(NamedTuple):
    sent: float
    answered: float
    path: str
    body: dict
    answer: dict


class Traffic:
    """Clients that ask without pause. An answer that never came is recorded as an error."""

    def __init__(self, url: object, clients: int = 6) -> None:
        self.record: list[Exchange] = []
        self._stopped = threading.Event()
        self._threads = [threading.Thread(target=self._ask, args=(str(url), at)) for at in range(clients)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def _ask(self, url: str, seed: int) -> None:
        rng = random.Random(seed)
        # Half of them connect afresh each time, and so go from worker to worker.
        with client_of(url, headers={"Connection": "close"} if seed % 2 else {}) as client:
            while not self._stopped.wait(0.01):
                ids = [int(600 ** rng.random()) for _ in range(rng.choice([1, 1, 3]))]  # Some are unknown.
                path = rng.choice(["lookup", "recommend", "similar"])
                body = {"type": "shopper", "ids": ids} | ({} if path == "lookup" else {"among": "product"})
                sent = time.monotonic()
                try:
                    answer = client.post(f"/v1/{path}", json=body).json()
                except (httpx.HTTPError, ValueError) as error:
                    answer = {"run": None, "error": repr(error)}
                self.record.append(Exchange(sent, time.monotonic(), path, body, answer))

    def wait_for(self, run_id: str, answers: int = 200) -> None:
        start = len(self.record)
        eventually(lambda: sum(each.answer["run"] == run_id for each in self.record[start:]) >= answers)

    def check(self, home, runs: list[str], stock: tuple | None = None) -> None:
        """None failed, each is what its run gives, and the runs came in this order for all clients."""
        assert [each for each in self.record if "error" in each.answer] == []
        for run_id in set(runs):
            with graphquilt.open(home, run_id) as run:
                own = (each for each in self.record if each.answer["run"] == run_id)
                for question, alike in groupby(
                    sorted(own, key=lambda each: str(each[2:4])), lambda each: each[2:4]
                ):
                    expected = expected_answer(run, *question, stock)
                    assert all(each.answer == expected for each in alike)

        events = [
            (moment, at) for at, each in enumerate(self.record) for moment in (each.sent, each.answered)
        ]
        reached, turn_of = 0, {}
        for _, at in sorted(events):
            if at in turn_of:
                reached = max(reached, turn_of[at])
            else:
                run_id = self.record[at].answer["run"]
                assert run_id in runs[reached:], "a client was taken back"
                turn_of[at] = runs.index(run_id, reached)
        assert reached == len(runs) - 1
