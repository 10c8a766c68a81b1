import pytest

from graphquilt.checks.findings import Log
from graphquilt.pipeline.facts import Census, DistinctEdges, Renamed, Survivors
from graphquilt.runs.checks import Figures, concerns
from graphquilt.settings import CheckSettings

NODES = {"shopper": 100, "store": 8}
EDGES = {"bought": 900, "rated": 100}


def night(nodes=NODES, edges=EDGES, edge_rows=1000, drift=None, unrelated=None, **census):
    counted = nodes and Census(nodes=nodes, edges=edges, **census)
    return Figures(edge_rows, counted, drift=drift, unrelated=unrelated)


def judge(limits=None, **changes):
    return concerns(night(**changes), night(), CheckSettings(**limits or {}))


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"nodes": {"shopper": 80, "store": 8}},
        {"nodes": {"shopper": 100, "store": 3}},
        {"nodes": {"shopper": 9000, "store": 8, "coupon": 1}},
        {"drift": 0.5},
        {"nodes": None, "edges": None},
    ],
    ids=["same", "a fifth", "a tiny type", "growth", "drift at the limit", "not counted yet"],
)
def test_an_ordinary_night_raises_no_concern(changes):
    assert judge(**changes) == []


@pytest.mark.parametrize(
    ("changes", "concern"),
    [
        ({"nodes": {"shopper": 79, "store": 8}}, "nodes of type 'shopper' fell by 21.0%, from 100 to 79"),
        ({"nodes": {"shopper": 100}}, "all 8 nodes of type 'store' are gone"),
        ({"edges": {"bought": 950, "rated": 50}}, "edges of relation 'rated' fell by 50.0%, from 100 to 50"),
        ({"edges": {"bought": 1000}}, "all 100 edges of relation 'rated' are gone"),
        ({"edge_rows": 100, "nodes": None, "edges": None}, "rows of edges fell by 90.0%, from 1,000 to 100"),
        ({"drift": 0.999}, "drifted by 0.999 (0.5 is allowed)"),
        ({"unrelated": "it has no node in common"}, "no node in common"),
    ],
)
def test_a_concern_names_the_figure_and_says_by_how_much(changes, concern):
    [found] = judge(**changes)
    assert concern in found
    assert judge({"max_shrink": 1, "max_drift": 2}, **changes) == []


def test_the_limits_can_be_tightened():
    assert judge({"ignored_loss": 0}, nodes={"shopper": 100, "store": 3})
    assert judge({"max_shrink": 0.05}, edges={"bought": 800, "rated": 100})


def sampled(rows, distinct, share):
    counts = DistinctEdges(by_relation={"bought": distinct}, sampled_share=share, sketch="00")
    return night(edges={"bought": rows}, distinct=counts)


def test_repeats_that_a_small_sample_only_suggests_raise_no_concern():
    assert concerns(sampled(1000, 500, share=1), sampled(1000, 1000, share=1), CheckSettings())
    assert not concerns(sampled(1000, 500, share=0.01), sampled(1000, 1000, share=0.01), CheckSettings())
    assert not concerns(sampled(1000, 0, share=1e-6), sampled(1000, 10**6, share=1e-6), CheckSettings())
    assert not concerns(sampled(3000, 1500, share=1), sampled(1000, 500, share=1), CheckSettings())


def surviving(share, nodes=1000):
    counts = Survivors(nodes_before=nodes, weight_before=1000, weight=round(1000 * share))
    return night(survivors={"bought": {"shopper": counts}})


@pytest.mark.parametrize(
    ("share", "declared", "is_held"),
    [
        (0.8, None, False),
        (0.7, None, True),
        (0.55, 0.5, False),
        (0.1, 0.5, True),
        (0, 1, False),
        (0.9, 0.05, True),
    ],
)
def test_the_nodes_that_are_lost_are_judged_by_a_fixed_or_a_declared_limit(share, declared, is_held):
    limits = CheckSettings(max_turnover={"bought": declared} if declared else {"rated": 1})
    found = concerns(surviving(share), night(), limits)
    assert ["max_turnover" in each for each in found] == [True] * is_held
    assert not concerns(surviving(share), night(), CheckSettings(max_shrink=1))


def test_a_tiny_type_is_held_only_if_none_of_its_nodes_is_left():
    assert not concerns(surviving(0.3, nodes=8), night(), CheckSettings())
    assert concerns(surviving(0, nodes=8), night(), CheckSettings())


def renaming(passed, shared=0):
    counts = Renamed(sampled=2000, shared=shared, kept=1000 - passed, passed=passed)
    return night(renamed={"bought": {"shopper": counts}})


@pytest.mark.parametrize(("passed", "is_held"), [(5, False), (6, True), (40, True)])
def test_only_a_few_nodes_may_have_another_id(passed, is_held):
    assert bool(concerns(renaming(passed), night(), CheckSettings())) == is_held
    assert not concerns(renaming(passed), night(), CheckSettings(max_renamed=0.05))
    assert not concerns(renaming(passed), night(), CheckSettings(max_drift=1))


def test_nodes_that_are_often_alike_may_have_the_neighbours_of_others_by_chance():
    assert not concerns(renaming(100, shared=200), night(), CheckSettings())
    assert concerns(renaming(500, shared=200), night(), CheckSettings())


def test_a_relation_that_has_shrunk_is_not_said_to_have_wrong_ids():
    halved = night(edges=EDGES | {"bought": EDGES["bought"] // 2}, renamed=renaming(500).census.renamed)
    [concern] = concerns(halved, night(), CheckSettings())
    assert "fell by" in concern
    assert not concerns(halved, night(), CheckSettings(max_shrink=0.6))


def test_the_rows_of_a_snapshot_give_no_early_warning_if_some_may_have_expired():
    uncounted = night(edge_rows=100, nodes=None, edges=None)
    assert not concerns(uncounted, night(dated={"bought": Log(end=9)}), CheckSettings())


def test_the_logs_of_0_4_are_read_but_never_written_where_its_readers_would_refuse_them():
    stored = {"nodes": {}, "edges": {}, "logs": {"bought": {"rows": 5, "start": 1, "end": 9}}}
    census = Census.model_validate(stored)
    assert census.dated["bought"].end == 9
    assert "logs" not in census.model_dump()
    assert Census.model_validate_json(census.model_dump_json()) == census
