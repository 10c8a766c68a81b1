"""A small shop with eight markets, whose lake gains files. It knows what degrees a reader must get."""

import math
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from unittest import mock

import deltalake
import numpy as np
import pandas as pd
import pyarrow as pa

import graphquilt
from graphquilt.following import waiting
from graphquilt.following.follower import Follower
from graphquilt.following.jobs import follow
from graphquilt.home import Home
from graphquilt.pin import connected
from graphquilt.published.scan import vectors_of
from graphquilt.runs.windows import Input
from graphquilt.settings import InputSettings

MIDNIGHT = pd.Timestamp("2027-01-10", tz="UTC")
MARKETS, SHOPPERS, PRODUCTS = 8, 1600, 400
QUIETLY = {"workers": 1, "progress": False, "partitions": 1}


def purchases(shoppers, products, minutes=0.0, relation="bought", **more) -> pd.DataFrame:
    shoppers, products = np.broadcast_arrays(np.atleast_1d(shoppers), products)
    times = MIDNIGHT + pd.to_timedelta(np.broadcast_to(np.multiply(minutes, 60), len(shoppers)).round(), "s")
    columns = {"src_type": "shopper", "src": [f"s{each}" for each in shoppers], "relation": relation}
    return pd.DataFrame(columns | {"dst_type": "product", "dst": products, "time": times} | more)


def trade(count: int, first: float, last: float, seed: int = 0) -> pd.DataFrame:
    """Between those minutes. A node's market is its number modulo `MARKETS`."""
    random = np.random.default_rng([seed, count, abs(int(first))])
    shoppers = random.integers(SHOPPERS, size=count)
    products = random.integers(PRODUCTS // MARKETS, size=count) * MARKETS + shoppers % MARKETS
    return purchases(shoppers, products, random.uniform(first, last - 0.02, count))


def hour(number: int, count: int = 300) -> pd.DataFrame:
    return trade(count, 60 * number, 60 * number + 60)


class Shop:
    def __init__(
        self, folder: Path, home: Path | str | None = None, *, dated: bool = True, form: str = "parquet"
    ) -> None:
        """The `form` may also be "int96", "csv" or "delta"."""
        self.folder, self.lake, self.home = folder, folder / "lake", home or folder / "home"
        self.dated, self.form = dated, form
        self.source = None
        """What nights and looks read, if not the lake."""
        self.files: dict[str, pd.DataFrame] = {}
        for day in range(1, 4):
            self.write(f"date=2027-01-{10 - day:02}/a", trade(4000, -1440 * day, -1440 * (day - 1)))

    def path(self, name: str) -> Path:
        return self.lake / "edges" / f"{name}.{'csv' if self.form == 'csv' else 'parquet'}"

    def write(self, name: str, *rows: pd.DataFrame) -> None:
        self.files[name] = whole = pd.concat(rows, ignore_index=True)
        self.path(name).parent.mkdir(parents=True, exist_ok=True)
        whole, draft = whole.drop(columns=[] if self.dated else "time"), self.folder / "draft"
        if self.form == "delta":
            table = pa.table(whole.assign(part=name))
            options = {"mode": "overwrite", "predicate": f"part = '{name}'", "partition_by": "part"}
            deltalake.write_deltalake(self.lake / "edges", table, **options)
            return
        if self.form == "csv":
            whole.to_csv(draft, index=False)
            os.utime(draft, (0, 1))  # Nobody is still writing it.
        else:
            whole.to_parquet(draft, index=False, use_deprecated_int96_timestamps=self.form == "int96")
        draft.rename(self.path(name))

    def remove(self, *names: str) -> None:
        for name in names:
            del self.files[name]
            if self.form == "delta":
                deltalake.DeltaTable(self.lake / "edges").delete(f"part = '{name}'")
            else:
                self.path(name).unlink()

    def night(self, run_id: str = "night", **options) -> None:
        options = (
            QUIETLY | ({"workers": None} if (Path(self.home) / "cluster.toml").exists() else {}) | options
        )
        graphquilt.embed(self.source or self.lake, self.home, run_id=run_id, **options).close()

    def step(self, **options):
        return graphquilt.embed(self.lake, self.home, incremental=True, **QUIETLY | options)

    def expected(self, without=()) -> Counter:
        return self.degrees_in(pd.concat(rows for name, rows in self.files.items() if name not in without))

    @staticmethod
    def degrees_in(rows: pd.DataFrame) -> Counter:
        return Counter(
            [*zip(rows.src_type, rows.src, strict=True), *zip(rows.dst_type, rows.dst, strict=True)]
        )

    def degrees(self) -> Counter:
        with graphquilt.open(self.home) as run:
            return Counter({node: degree for node, (degree, _) in nodes_of(run).items()})

    def wait_for(self, expected: Counter | None = None) -> None:
        eventually(lambda: self.degrees() == (expected or self.expected()))

    def follow_until_level(self, expected: Counter | None = None) -> None:
        """In this process, which is quicker."""

        def is_level() -> bool:
            if following.done():
                following.result()
            with suppress(graphquilt.GraphquiltError):
                return self.degrees() == (expected or self.expected())
            return False

        with self.followed_here() as following:
            eventually(is_level)

    @contextmanager
    def followed_here(self, say: Callable[[str], None] = print) -> Iterator[Future]:
        home, stop = Home(self.home), threading.Event()
        source = Input(str(self.lake), home.config.input)
        with ThreadPoolExecutor(1) as pool:
            try:
                yield pool.submit(follow, source, home, 0.1, self.folder / "state", stop, say)
            finally:
                stop.set()

    @contextmanager
    def looking(self, wait: float = 0, folder: Path | None = None) -> Iterator[Callable[..., str]]:
        """A follower in this process, which looks once when it is called, and returns what it then says."""

        def look(**options) -> str:
            said.clear()
            follower.come_to(follower.next_tip())
            follower.take(follower.find(Input(self.source or self.lake, InputSettings())), **options)
            return "\n".join(said)

        said: list[str] = []
        with (
            connected(Home(self.home)) as (ledger, blobs),
            closing(Follower(ledger, blobs, said.append, is_following=True, folder=folder)) as follower,
            mock.patch.multiple(waiting, WAIT_SECONDS=wait),
            mock.patch("graphquilt.following.follower._SECONDS_FOR_OLD_FILES", 600),
            mock.patch("graphquilt.inputs.folders._SHARE_FOR_LISTING", math.inf),
        ):
            yield look

    @contextmanager
    def followed(self, *words: object, **environment: str) -> Iterator["Followed"]:
        command = [
            sys.executable,
            "-m",
            "graphquilt",
            "follow",
            self.lake,
            "--home",
            self.home,
            "--every=0.1s",
        ]
        log = self.folder / f"log-{time.monotonic_ns()}"
        environment = os.environ | {"XDG_CACHE_HOME": str(self.folder / "cache")} | environment
        with log.open("w") as output, Followed([*command, *words], stderr=output, env=environment) as process:
            process.log = log
            try:
                yield process
            finally:
                process.kill()
                print(log.read_text())


class Followed(subprocess.Popen):
    log: Path

    def says(self, words: str) -> None:
        eventually(lambda: words in self.log.read_text())


def nodes_of(run) -> dict[tuple[str, object], tuple[int, bytes]]:
    """Each one's degree and vector."""
    nodes = {}
    for batch in run.scan():
        columns = batch.select(["type", "id", "degree"]).to_pydict().values()
        for kind, id, degree, vector in zip(*columns, vectors_of(batch), strict=True):
            assert (kind, id) not in nodes
            nodes[kind, id] = degree, vector.tobytes()
    return nodes


def eventually(holds: Callable[[], bool], seconds: float = 180) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)
