"""A night after `erase` reads only the splits that have the erased nodes, and is the night of `--reread`."""

import shutil

import numpy as np
import pyarrow as pa
import pytest

from graphquilt.dataflow.transport import read_columns
from graphquilt.home import Home
from graphquilt.kernels.keys import Keys
from graphquilt.pipeline.held import RawArcs
from graphquilt.pipeline.index.labels import KeptLabels
from graphquilt.pipeline.index.roll import Tails
from graphquilt.runs import caches
from tests.runs.test_cache import FIRST_DAY, ROWS, Lake, cached, command, night, outcome


class Shop:
    """Each night is run a second time with `--reread`, in a copy of the home."""

    def __init__(self, folder) -> None:
        self.home, self.lake = folder / "home", Lake(folder / "lake", seed=0)

    def add(self, day: int, people: list[str], **columns) -> None:
        self.lake._add(FIRST_DAY + day, self.lake._rows(FIRST_DAY + day, len(people), src=people, **columns))

    def erase(self, type: str, *ids: object) -> None:
        (file := self.home.parent / "ids.txt").write_text("\n".join(map(str, ids)))
        assert command("erase", type, "--ids", file, "--allow-unknown", "--home", self.home).exit_code == 0

    def night(self):
        shutil.copytree(self.home, other := self.home.parent / "reread")
        kept, reread = night(self.lake, self.home), night(self.lake, other, reread=True)
        assert (kept.facts, kept.concerns) == (reread.facts, reread.concerns) and not kept.restarts
        if kept.spec.snapshot.has_times:
            assert outcome(self.home, kept) == outcome(other, reread)
        shutil.rmtree(other)
        return kept

    def read(self, record, kind, output):
        return read_columns(Home(self.home).blobs(), kind, cached(self.home, record, output))


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.setattr("graphquilt.inputs.splits.split_rows", lambda _: ROWS)
    return Shop(tmp_path)


def test_only_the_splits_of_the_erased_are_read_and_the_cache_loses_them(shop, monkeypatch):
    def as_on_a_cluster(*args, offered_to=caches.offered_to):
        use = (spec := offered_to(*args)).cache
        return spec.model_copy(update={"cache": use and use.model_copy(update={"on_workers": True})})

    monkeypatch.setattr(caches, "offered_to", as_on_a_cluster)
    shop.home.mkdir()
    (shop.home / "graphquilt.toml").write_text("input.max_bad_rows = 5")
    shop.add(1, ["ann", "bob"], dst=[900, 901])
    shop.add(3, ["ann"], dst=[902], weight=[0.0])
    shop.add(5, ["ann"], dst=[903], weight=[-1.0])
    shop.add(7, ["cal", "dee"], dst=[900, 904])
    night(shop.lake, shop.home)

    shop.erase("shopper", "ann")
    first = shop.night()
    assert first.spec.cache.new_splits == 3  # For an edge, a row that is none, and a bad row that is quoted.
    keys = shop.read(first, Keys, "number.keys").in_full()
    assert "ann" not in keys.where(keys.types == 1).ids(textual=True).to_pylist()
    ann, bob = Keys.of(np.zeros(2, np.int32), pa.array(["ann", "bob"], pa.large_string())).hashes(["shopper"])
    hashes = shop.read(first, Tails, "collect.tails").hashes
    assert bob in hashes and ann not in hashes
    assert shop.read(first, RawArcs, "collect.arcs").repeats.sum() == 2 * sum(first.census.edges.values())
    [labels] = Home(shop.home).blobs().read_sections([(*cached(shop.home, first, "list_labels.kept"), 0)])
    examples = {split.tally.example for split in KeptLabels.model_validate_json(bytes(labels)).splits}
    assert all("unquoted" in example for example in examples - {None})

    shop.erase("item", 900)  # Ann's row of it has gone already, and excuses nothing.
    shop.lake.slide()
    second = shop.night()
    assert second.spec.cache.new_splits == 2
    assert sum(sum(table.erased.values()) for table in second.census.tables) == 1

    shop.erase("shopper", "nobody")
    assert shop.night().spec.cache.new_splits == 1


def test_without_times_only_the_first_erasure_costs_the_cache(shop):
    shop.add(1, ["ann"])
    shop.add(5, ["bob"], dst=[900])
    for file in shop.lake._files():
        shop.lake._write(file, shop.lake._read(file).drop_columns("time"))
    night(shop.lake, shop.home)
    shop.erase("shopper", "ann")
    assert night(shop.lake, shop.home).spec.cache is None
    night(shop.lake, shop.home)
    shop.erase("shopper", "bob")
    assert shop.night().spec.cache.stale


def test_an_erased_node_that_most_splits_have_costs_the_cache(shop):
    night(shop.lake, shop.home)
    shop.erase("item", 3, 4, 5)
    assert shop.night().spec.cache is None
