from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from graphquilt.pipeline.facts import Census, DistinctEdges, Log, Recall, Renamed, Survivors
from graphquilt.runs.checks import Figures, _keeps_the_rows, concerns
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


def scored(recall, edges):
    error = (recall * (1 - recall) / max(edges, 1)) ** 0.5
    return Figures(1000, holdout=Recall(edges=edges, recall=recall if edges else None, standard_error=error))


def test_a_night_that_recommends_much_worse_raises_a_concern():
    [found] = concerns(scored(0.15, 4000), scored(0.2, 4000), CheckSettings())
    assert "recall on held-out edges fell from 0.200 to 0.150" in found
    assert concerns(scored(0, 4000), scored(0.2, 4000), CheckSettings())
    assert concerns(scored(0, 4000), scored(0.2, 4000), CheckSettings(max_recall_loss=1)) == []


@pytest.mark.parametrize(
    ("tonight", "last_night"),
    [
        (scored(0.19, 100_000), scored(0.2, 100_000)),
        (scored(0.12, 200), scored(0.2, 200)),
        (scored(0, 3), scored(1, 3)),
        (scored(0, 0), scored(0.2, 4000)),
        (scored(0.2, 4000), Figures(1000)),
    ],
    ids=["too small to matter", "within the noise", "too few edges", "no score tonight", "none last night"],
)
def test_a_fall_in_recall_that_proves_nothing_raises_no_concern(tonight, last_night):
    assert concerns(tonight, last_night, CheckSettings()) == []


@pytest.mark.parametrize(("recall", "edges"), [(0.02, 150), (0.15, 400), (0.15, 4000), (0.9, 150)])
def test_sampling_noise_holds_a_sound_night_less_than_once_a_year(recall, edges):
    nights = [
        scored(hits / edges, edges) for hits in np.random.default_rng(0).binomial(edges, recall, 10_000)
    ]
    held = sum(bool(concerns(b, a, CheckSettings())) for a, b in pairwise(nights))
    assert held < len(nights) / 365


def sampled(rows, distinct, share):
    counts = DistinctEdges(by_relation={"bought": distinct}, sampled_share=share, sketch="00")
    return night(edges={"bought": rows}, distinct=counts)


def test_repeats_that_a_small_sample_only_suggests_raise_no_concern():
    assert concerns(sampled(1000, 500, share=1), sampled(1000, 1000, share=1), CheckSettings())
    assert not concerns(sampled(1000, 500, share=0.01), sampled(1000, 1000, share=0.01), CheckSettings())
    assert not concerns(sampled(1000, 0, share=1e-6), sampled(1000, 10**6, share=1e-6), CheckSettings())
    assert not concerns(sampled(3000, 1500, share=1), sampled(1000, 500, share=1), CheckSettings())


def test_only_an_earlier_night_that_is_like_tonight_excuses_it():
    def shoppers(count):
        return night(nodes={"shopper": count})

    assert not concerns(shoppers(100), shoppers(200), CheckSettings(), [shoppers(95)])
    assert concerns(shoppers(100), shoppers(200), CheckSettings(), [shoppers(50)])


def test_a_relation_that_was_there_for_two_nights_is_missed_though_the_week_before_lacked_it():
    without = night(edges={"bought": 900})
    assert concerns(without, night(), CheckSettings(), [without] * 6 + [night()])
    assert not concerns(without, night(), CheckSettings(), [without] * 7)


def test_a_wreck_that_was_once_current_does_not_excuse_the_same_wreck():
    half = night(edges={"bought": 450, "rated": 50})
    assert concerns(half, night(), CheckSettings(), [half, night()])
    assert concerns(half, night(), CheckSettings(), [half, night(), night(), half, night()])
    assert not concerns(half, night(), CheckSettings(), [half, half, half, night(), night()])


@pytest.mark.parametrize("by", ["the clock", "their dates", "one full night"])
def test_refreshes_on_other_days_count_as_nights(by):
    def run(day, edges, is_refresh):
        figures = night(edges=edges, end=86_400 * day if by == "their dates" else None)
        return replace(figures, is_refresh=is_refresh, taken=86_400 * day if by == "the clock" else 0)

    without = {"bought": 900}
    earlier = [run(0, without, False), run(1, EDGES, True), run(2, EDGES, True)]
    assert concerns(run(4, without, by == "one full night"), run(3, EDGES, True), CheckSettings(), earlier)


def friday(edges, refreshes):
    """A full night and the refreshes of that day. Nothing runs at the weekend."""
    hours = range(0, 3 * refreshes + 1, 3)
    return [replace(night(edges=edges), is_refresh=hour > 0, taken=3600 * hour) for hour in hours]


@pytest.mark.parametrize("refreshes", [1, 3])
def test_a_weekend_makes_no_nights_of_fridays_refreshes(refreshes):
    week = [replace(night(), taken=86_400 * day) for day in (-3, -2, -1)]
    monday = replace(night(), taken=3 * 86_400)
    *junk, last = friday(EDGES | {"debug": 300}, refreshes)
    assert not concerns(monday, last, CheckSettings(), [*week, *junk])
    half = {"bought": 450, "rated": 50}
    tuesday = replace(night(edges=half), taken=4 * 86_400)
    assert concerns(tuesday, monday, CheckSettings(), [*week, *friday(half, refreshes)])


def surviving(share, nodes=1000):
    counts = Survivors(nodes_before=nodes, weight_before=1000, weight=round(1000 * share))
    return night(survivors={"bought": {"shopper": counts}})


@pytest.mark.parametrize(
    ("shares", "is_held"),
    [
        ([0.99, 0.99, 0.7], True),
        ([0.86, 0.86, 0.55], False),
        ([0.86, 0.86, 0.1], True),
        ([0, 0, 0], False),
        ([0.99, 0, 0], True),
    ],
    ids=["some ids", "a window after missed nights", "in a window", "always new", "after a planned change"],
)
def test_the_nodes_that_are_lost_are_judged_by_how_many_usually_are(shares, is_held):
    earlier, last_night, tonight = map(surviving, shares)
    assert bool(concerns(tonight, last_night, CheckSettings(), [earlier])) == is_held
    assert not concerns(tonight, last_night, CheckSettings(max_shrink=1), [earlier])


def test_a_tiny_type_is_held_only_if_none_of_its_nodes_is_left():
    assert not concerns(surviving(0.3, nodes=8), night(), CheckSettings())
    assert concerns(surviving(0, nodes=8), night(), CheckSettings())


def having(sketch, share):
    distinct = DistinctEdges(by_relation=EDGES, sampled_share=1, sketch=sketch)
    return Figures(1000, surviving(share).census.model_copy(update={"distinct": distinct}))


def test_running_the_same_edges_twice_says_nothing_of_how_many_nodes_usually_go():
    earlier = [having("01", 0.75), having("02", 0.75)]
    assert not concerns(having("03", 0.75), having("02", 1), CheckSettings(), earlier)
    assert concerns(having("03", 0.1), having("02", 1), CheckSettings(), earlier)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks just like the end of one bad night")
def test_a_relation_that_fails_on_its_second_night_is_missed():
    without = night(edges={"bought": 900})
    assert concerns(without, night(), CheckSettings(), [without] * 7)


def test_a_relation_that_was_misnamed_for_one_night_does_not_hold_the_next():
    misnamed = night(edges={"bought": 900, "Rated": 100})
    assert not concerns(night(), misnamed, CheckSettings(), [night()] * 7)


@pytest.mark.parametrize("edges", [{"bought": 450, "rated": 50}, {"bought": 900}], ids=["half", "a relation"])
def test_one_wreck_among_sound_nights_does_not_excuse_the_same_two_nights_later(edges):
    wreck = night(edges=edges)
    assert concerns(wreck, night(), CheckSettings(), [*[night()] * 5, wreck])


@pytest.mark.parametrize("wrong_ids", ["02", "03"], ids=["the same", "others"])
def test_a_night_of_wrong_ids_and_the_return_from_it_do_not_excuse_another(wrong_ids):
    earlier = [having("0a01", 0.99), having("0b01", 0.99), having("0202", 0)]
    assert not concerns(having("0c01", 0), earlier[-1], CheckSettings(), earlier[:-1])
    assert concerns(having(f"0e{wrong_ids}", 0), having("0c01", 0), CheckSettings(), earlier)


@pytest.mark.parametrize("is_daily", [False, True], ids=["every hour", "between full nights"])
def test_a_refresh_with_wrong_ids_and_a_later_return_from_it_do_not_excuse_another(is_daily):
    runs = [("0a01", 1), ("0b01", 1), ("0202", 0), ("0302", 1), ("0c01", 0), ("0d01", 1), ("0402", 0)]
    *earlier, last_night, tonight = (
        replace(having(*run), is_refresh=at > 0 and not (is_daily and at % 2), taken=3600 * at)
        for at, run in enumerate(runs)
    )
    assert concerns(tonight, last_night, CheckSettings(), earlier)


@pytest.mark.parametrize(("hours", "is_held"), [(1, True), (12, False), (24, True)])
def test_refreshes_have_the_same_turn_only_if_they_are_a_day_apart(hours, is_held):
    *earlier, last_night, tonight = (
        replace(surviving(share), is_refresh=at > 0, taken=3600 * hours * at)
        for at, share in enumerate([1, 1, 0.3, 1, 0.3, 1, 0.3])
    )
    assert bool(concerns(tonight, last_night, CheckSettings(), earlier)) == is_held


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in README.md")
@pytest.mark.parametrize("days", [(1, 2, 5), (1, 4, 5)], ids=["Monday", "Tuesday"])
def test_refreshes_keep_their_turn_over_a_weekend(days):
    hours = [0, 12, *(24 * day + hour for day in days for hour in (0, 12))]
    *earlier, last_night, tonight = (
        replace(surviving(share), is_refresh=hour > 0, taken=3600 * hour)
        for hour, share in zip(hours, [1, 1, 0.3, 1, 0.3, 1, 0.3], strict=False)
    )
    assert not concerns(tonight, last_night, CheckSettings(), earlier)


def test_a_run_that_is_missed_before_a_weekend_gives_no_wreck_the_turn_that_moves_a_window():
    hours = [0, 13, 21, 29, 37, 45, 53, 61, 69, 133, 141]
    *earlier, last_night, tonight = (
        replace(surviving(0.5 if hour % 24 == 13 else 1), is_refresh=hour > 0, taken=3600 * hour)
        for hour in hours
    )
    wreck = replace(tonight, census=surviving(0.25).census)
    assert concerns(wreck, last_night, CheckSettings(), earlier)


@pytest.mark.parametrize(("refreshed", "is_held"), [("0101", True), ("0202", False)], ids=["undone", "kept"])
def test_a_full_night_shows_what_the_next_may_lose_unless_its_refreshes_undo_it(refreshed, is_held):
    first = Figures(1000, having("0a0101", 1).census.model_copy(update={"survivors": {}}))
    runs = [("0b0101", 1), ("0c0101", 1), ("0c0202", 0.3), *((f"{at}{refreshed}", 1) for at in (11, 12, 13))]
    *earlier, last_night = (replace(having(*run), is_refresh=run[1] == 1) for run in runs)
    assert bool(concerns(having("130303", 0.3), last_night, CheckSettings(), [first, *earlier])) == is_held


@pytest.mark.parametrize(
    ("shares_lineage", "last_drift", "is_held"),
    [(False, None, True), (True, 0.02, True), (True, 0.9, False), (True, None, False)],
    ids=["beside a fresh run", "after a steady night", "after a wreck", "after one that started afresh"],
)
def test_edges_that_return_excuse_unrelated_vectors_only_after_a_leap(shares_lineage, last_drift, is_held):
    tonight = replace(having("0101", 1), unrelated="its vectors are unrelated", shares_lineage=shares_lineage)
    last_night = replace(having("0102", 1), drift=last_drift)
    assert bool(concerns(tonight, last_night, CheckSettings(), [having("0101", 1)])) == is_held


def test_an_old_copy_of_a_small_relations_window_is_not_the_end_of_a_wreck():
    def window(day, share):
        sketch = bytes(day - (day - place) % 3 for place in range(3)).hex()
        census = having(f"{day:02}" + "00" * 99, share).census
        distinct = census.distinct.model_copy(update={"relation_sketches": {"bought": sketch}})
        return Figures(1000, census.model_copy(update={"distinct": distinct}))

    *earlier, last_night = (window(day, 0.66) for day in range(10, 18))
    assert not concerns(window(18, 0.66), last_night, CheckSettings(), earlier)
    assert concerns(window(14, 0), last_night, CheckSettings(), earlier)


def test_a_refresh_may_not_go_back_to_yesterdays_copy_of_a_small_window():
    def run(at, day, share):
        census = having(f"{at:02}" + "00" * 99, share).census
        distinct = census.distinct.model_copy(update={"relation_sketches": {"bought": f"{day:02}"}})
        return Figures(1000, census.model_copy(update={"distinct": distinct}), is_refresh=at % 2 == 1)

    *earlier, last_night = (run(at, 1 + at // 2, 1 if at % 2 else 0.5) for at in range(7))
    assert not concerns(run(7, 4, 1), last_night, CheckSettings(), earlier)
    assert concerns(run(7, 3, 0.5), last_night, CheckSettings(), earlier)


def test_refreshes_whose_rows_recur_still_show_how_few_nodes_a_refresh_loses():
    def run(at, share):
        census = having(f"{at:02}" + "00" * 99, share).census
        sketches = {"bought": "ff" if at % 2 else f"{at + 1:02}"}
        distinct = census.distinct.model_copy(update={"relation_sketches": sketches})
        return Figures(1000, census.model_copy(update={"distinct": distinct}), is_refresh=at % 2 == 1)

    *earlier, last_night = (run(at, 1 if at % 2 else 0.5) for at in range(7))
    assert not concerns(run(7, 1), last_night, CheckSettings(), earlier)
    assert concerns(run(7, 0.25), last_night, CheckSettings(), earlier)


def test_a_small_relation_that_goes_on_alternating_is_not_judged_by_a_night_from_before():
    def run(at, share):
        census = having(f"{at:02}" + "00" * 99, share).census
        sketches = {"bought": "ff" if at % 2 and share < 1 else "01"}
        distinct = census.distinct.model_copy(update={"relation_sketches": sketches})
        return Figures(1000, census.model_copy(update={"distinct": distinct}))

    *earlier, last_night = (run(at, 0.5 if at else 1) for at in range(7))
    assert not concerns(run(7, 0.5), last_night, CheckSettings(), earlier)


def test_a_log_without_a_sample_is_compared_by_its_edges_with_one_that_has_one():
    unsampled = Log(rows=900, start=0, end=9, lenient_end=9, sketch="0102030405")
    assert _keeps_the_rows(unsampled, unsampled.model_copy(update={"sample": [7001, 7002, 7003]}))


def test_in_a_window_that_every_run_moves_one_wrecked_refresh_does_not_excuse_the_next():
    def run(at, share):
        log = Log(rows=900, start=at, end=100 + at, lenient_end=100 + at, sketch="")
        census = surviving(share).census.model_copy(update={"logs": {"bought": log}})
        return Figures(1000, census, is_refresh=share < 1, slid=["bought"], taken=3 * 3600 * at)

    *earlier, last_night, tonight = map(run, range(7), [1, 1, 1, 0.33, 1, 1, 0.33])
    assert concerns(tonight, last_night, CheckSettings(), earlier)


def renaming(passed, shared=0):
    counts = Renamed(sampled=2000, shared=shared, kept=1000 - passed, passed=passed)
    return night(renamed={"bought": {"shopper": counts}})


@pytest.mark.parametrize(
    ("passed", "is_held"),
    [
        ([0, 0, 15], False),
        ([0, 0, 40], True),
        ([0, 40, 40], False),
        ([40, 0, 40], True),
        ([40, 40, 0, 60], False),
        ([40, 40, 0, 200], True),
    ],
    ids=["a few", "more", "the return", "after a planned change", "as usual", "more than usual"],
)
def test_the_nodes_that_have_another_id_are_judged_by_how_many_usually_do(passed, is_held):
    *earlier, last_night, tonight = map(renaming, passed)
    assert bool(concerns(tonight, last_night, CheckSettings(), earlier)) == is_held
    assert not concerns(tonight, last_night, CheckSettings(max_drift=1), earlier)


def test_nodes_that_are_often_alike_may_have_the_neighbours_of_others_by_chance():
    assert not concerns(renaming(100, shared=200), night(), CheckSettings())
    assert concerns(renaming(500, shared=200), night(), CheckSettings())


def test_a_relation_that_has_shrunk_is_not_said_to_have_wrong_ids():
    halved = night(edges=EDGES | {"bought": EDGES["bought"] // 2}, renamed=renaming(500).census.renamed)
    [concern] = concerns(halved, night(), CheckSettings())
    assert "fell by" in concern
    assert not concerns(halved, night(), CheckSettings(max_shrink=0.6))


@pytest.mark.parametrize(("shares", "is_held"), [([0.99], False), ([0.99, 0], False), ([0.99, 0.99], True)])
def test_other_known_shoppers_may_take_over_a_relation_unless_its_own_usually_stay(shares, is_held):
    def searching(share):
        counts = Survivors(nodes_before=100, weight_before=100, weight=round(100 * share), joined=100)
        return night(
            survivors={"rated": {"shopper": counts}}, connected={"rated": {"shopper": 100, "store": 8}}
        )

    *earlier, last_night = map(searching, shares)
    assert bool(concerns(searching(0), last_night, CheckSettings(), earlier)) == is_held
