"""Random days of files, compactions, nights, rollbacks, restores and faults, beside two followers.

A reader records what it gets all the while. `STEP_SEEDS=20` tries more days.
"""

import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pandas as pd
import pytest

import graphquilt
from tests.earlier_homes import command
from tests.following.shop import MIDNIGHT, Shop, eventually, nodes_of, trade

MINUTES = 20
"""Of each file."""


class Operator:
    """Each public method is something that may happen."""

    def __init__(self, shop: Shop, stack: ExitStack, seed: int, cluster=None) -> None:
        self.shop, self.stack, self.cluster, self.random = shop, stack, cluster, random.Random(seed)
        self.minute, self.today, self.backups, self.names = 0, [], [], iter(range(10_000))
        self.most = shop.expected()
        """The degrees that no reader may exceed."""
        self.followers = [stack.enter_context(shop.followed()) for _ in range(2)]

    def write(self) -> None:
        self.today.append(f"date=2027-01-10/{next(self.names)}")
        rows = trade(self.random.choice([5, 300, 1000]), self.minute, self.minute + MINUTES)
        self.minute += MINUTES
        self.most = self.most + self.shop.degrees_in(rows)
        self.shop.write(self.today[-1], rows)
        time.sleep(self.random.choice([0, 0.1, 0.2, 0.5]))

    def compact(self) -> None:
        old = self.random.sample(self.today, min(len(self.today), 3))
        self.today = [*sorted(set(self.today) - set(old)), f"date=2027-01-10/{next(self.names)}"]
        self.shop.write(self.today[-1], *(self.shop.files[name] for name in old))
        for name in old:
            time.sleep(self.random.choice([0, 0.3]))
            self.shop.remove(name)

    def night(self) -> None:
        date = MIDNIGHT + pd.Timedelta(minutes=self.minute - self.random.randrange(MINUTES))
        with suppress(graphquilt.HeldError):
            self.shop.night(f"night-{next(self.names)}", date=date.isoformat(), window="9d")

    def roll_back(self) -> None:
        with graphquilt.open(self.shop.home) as run:
            command(
                self.shop.home,
                "rollback",
                self.random.choice([run.night, run.chosen.record.continues or run.night]),
            )

    def kill(self) -> None:
        for at in self.random.choice([[0], [1], [0, 1]]):
            assert self.followers[at].poll() is None
            self.followers[at].kill()
            self.followers[at].wait()
            self.followers[at] = self.stack.enter_context(self.shop.followed())

    def pause(self) -> None:
        (follower := self.random.choice(self.followers)).send_signal(signal.SIGSTOP)
        self.write()
        self.write()
        follower.send_signal(signal.SIGCONT)

    def back_up_or_restore(self) -> None:
        if self.backups:
            command(self.shop.home, "restore", self.backups.pop())
        else:
            self.backups.append(self.shop.folder / f"backup-{next(self.names)}")
            command(self.shop.home, "backup", self.backups[0])

    def lose_a_node(self) -> None:
        self.cluster.kill(name := self.random.choice([*self.cluster.names("store"), self.cluster.leader()]))
        self.write()
        self.cluster.start(name)
        self.cluster.wait_until_ready(name)


def record(operator: Operator, done: threading.Event) -> dict:
    answers = {}
    while not done.wait(0.2):
        with suppress(graphquilt.UnavailableError), graphquilt.open(operator.shop.home) as run:
            nodes = nodes_of(run)
            assert answers.setdefault(run.id, hash(frozenset(nodes.items()))) == hash(
                frozenset(nodes.items())
            )
            assert all(degree <= operator.most[node] for node, (degree, _) in nodes.items()), (
                "a row is doubled"
            )
    return answers


@pytest.mark.parametrize("seed", range(int(os.environ.get("STEP_SEEDS", 1))))
@pytest.mark.parametrize("where", ["folder", "cluster"])
def test_no_row_is_doubled_or_lost_and_an_id_names_one_answer(tmp_path, request, where, seed):
    cluster = request.getfixturevalue("cluster") if where == "cluster" else None
    shop, done = Shop(tmp_path, cluster and cluster.home.path), threading.Event()
    shop.night(date="2027-01-09", window="9d")
    moves = [
        "compact",
        "night",
        "roll_back",
        "kill",
        "pause",
        "lose_a_node" if cluster else "back_up_or_restore",
    ]
    with ExitStack() as stack:
        operator = Operator(shop, stack, seed, cluster)
        reader = stack.enter_context(ThreadPoolExecutor(1)).submit(record, operator, done)
        stack.callback(done.set)
        for move in operator.random.sample(2 * moves, 2 * len(moves)):
            print(move)
            operator.write()
            getattr(operator, move)()
            operator.write()
            eventually(lambda: reader.done() or _degrees(shop) == operator.most)
        assert all(follower.poll() is None for follower in operator.followers)
    assert len(reader.result()) > len(moves)
    command(shop.home, "verify")


def _degrees(shop: Shop):
    with suppress(graphquilt.UnavailableError):
        return shop.degrees()
