"""The checks, on real runs: a wreck is held, and the sound night after it is not, even if it was promoted."""

import re

import pyarrow.parquet as pq
import pytest

from graphquilt.runs.checks import concerns
from graphquilt.settings import CheckSettings
from graphquilt.tools.synth import Recipe, write_graph
from support.inprocess import prepare, run
from support.nights import WRECKS, figures
from support.shapes import node_table

CONCERNS = {
    "every target is 0": "nodes of type 'product' with edges of relation 'bought' fell",
    "a tenth of the targets are 0": "a few nodes have gained",
    "targets permuted": "drifted|started afresh",
    "nine tenths repeat the rest": "repeat each other",
    "three tenths repeat the rest": "repeat each other",
    "every row twice": "repeat each other",
}


@pytest.fixture(scope="module")
def run_night(tmp_path_factory):
    blobs = tmp_path_factory.mktemp("blobs")

    def run_night(night, last=None, wreck=None, idle_products=0):
        graph = tmp_path_factory.mktemp("night") / "graph"
        write_graph(str(graph), Recipe(edges=50_000, night=night))
        if idle_products:
            pq.write_table(node_table(range(idle_products), "product"), graph / "nodes/idle.parquet")
        for file in graph.glob("edges/*.parquet") if wreck else ():
            pq.write_table(WRECKS[wreck](pq.read_table(file)), file)
        return run(*prepare(graph, blobs, last and last.manifest))

    return run_night


@pytest.fixture(scope="module")
def monday(run_night):
    return run_night(0)


def judge(tonight, last_night, *earlier):
    return "; ".join(
        concerns(figures(tonight), figures(last_night), CheckSettings(), [*map(figures, earlier)])
    )


@pytest.mark.parametrize(("wreck", "concern"), CONCERNS.items())
def test_a_wreck_is_held_and_does_not_hold_the_next_night(run_night, monday, wreck, concern):
    tuesday = run_night(1, monday, wreck)
    assert re.search(concern, judge(tuesday, monday))
    assert not judge(run_night(2, tuesday), tuesday, monday)


def test_earlier_sound_nights_do_not_excuse_permuted_ids(run_night, monday):
    tuesday = run_night(1, monday)
    assert not judge(tuesday, monday)
    assert judge(run_night(2, tuesday, "targets permuted"), tuesday, monday)


def test_products_that_nobody_buys_do_not_hide_permuted_ids(run_night):
    monday = run_night(0, idle_products=5000)
    tuesday = run_night(1, monday, "targets permuted", idle_products=5000)
    assert figures(tuesday).drift_by_type["product"] > CheckSettings().max_drift
