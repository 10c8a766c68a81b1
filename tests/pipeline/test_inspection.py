"""Promise 5 is about what is published: damage after the stitch, or in last night's run, is not."""

import itertools
from unittest import mock

import numpy as np
import pytest

from graphquilt.dataflow import Lookup
from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.kernels import quantization
from graphquilt.kernels.linalg import unit
from graphquilt.method import gate, handles
from graphquilt.pipeline.common import Turn
from graphquilt.pipeline.train import stitch
from graphquilt.settings import InputSettings
from support.damages import SPOILS, spoiled_at_the_end
from support.inprocess import run
from support.shapes import communities, edge_table, write_graph
from tests.pipeline.embedding import by_id, cosines, embed

EDGES = communities(6000, degree=10, mixing=0.2)
DAMAGED = 2


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    return embed(tmp_path_factory.mktemp("sound"), edge_table(*EDGES), shards=8, partitions=6)


def after_a_damaged_night(sound, spoil, continuation, replace=None):
    damaged = spoiled_at_the_end(sound, DAMAGED, SPOILS[spoil], max_alignment_error=100)
    tonight = sound.spec.model_copy(update={"previous": damaged.manifest, "continuation": continuation})
    return run(tonight, sound.blobs, replace=replace)


def test_sound_partitions_pass_by_far(sound):
    spoiled = spoiled_at_the_end(sound, DAMAGED, SPOILS["noise"], max_alignment_error=100)
    assert sound.published().manifest.statistics["worst_published_error"] < 0.3
    assert spoiled.published().manifest.statistics["worst_published_error"] > 0.85


@pytest.mark.parametrize("spoil", SPOILS)
def test_a_partition_that_is_spoiled_after_the_last_stitch_is_refused(sound, spoil):
    refused = spoiled_at_the_end(sound, DAMAGED, SPOILS[spoil])
    assert refused.refusal.startswith(f"partition {DAMAGED} does not align as it would be published")
    assert not refused.results["write_manifest"][0].blobs


def test_a_partition_that_is_spoiled_after_the_last_stitch_is_tried_again(sound):
    refusal = spoiled_at_the_end(sound, DAMAGED, SPOILS["noise"]).refusal
    assert "after retraining" in refusal
    assert "after re-cutting" in refusal


@pytest.mark.parametrize("times", [1, 2, 3])
def test_each_further_attempt_is_another_and_can_be_published(sound, times):
    mended = spoiled_at_the_end(sound, DAMAGED, SPOILS["noise"], times)
    assert_mended(mended, sound, is_to_the_bit=times == 1)


def nudged(codes):
    """The last one moves to a cosine of 0.98."""
    vectors = unit(quantization.decode(codes[-1:]))
    codes[-1:] = quantization.encode(vectors + np.float32(0.2) * unit(SPOILS["noise"](vectors)))


def swapped(codes):
    codes[[0, -1]] = codes[[-1, 0]]


@pytest.fixture(scope="module")
def continued(sound):
    return run(sound.spec.model_copy(update={"previous": sound.manifest}), sound.blobs)


@pytest.mark.parametrize(("spoil", "nodes"), [(nudged, 1), (swapped, 2)])
def test_one_vector_that_is_damaged_as_it_is_turned_is_not_published(continued, spoil, nodes):
    apply = Turn.apply

    def spoiling(turn, codes, has_edges):
        apply(turn, codes, has_edges)
        spoil(codes)

    with mock.patch.object(Turn, "apply", spoiling):
        assert f"{nodes} node(s) were not written as they passed" in continued.again("publish").refusal


@pytest.mark.parametrize("times", [1, 4])
def test_one_vector_that_is_damaged_as_it_leaves_the_last_round_is_not_published(sound, times):
    turns = itertools.count()

    def last_stitch(task, *given):
        finished = stitch.last_stitch.function(task, *given)
        if task.index != DAMAGED or next(turns) >= times:
            return finished
        nudged((rows := finished.embedding.read()).codes)
        return stitch.Finished(Lookup.write(task, rows), finished.memory, finished.leanings)

    again = sound.again("last_stitch", {"last_stitch": last_stitch})
    if times == 1:
        assert again.manifest == sound.manifest
    else:
        assert again.refusal.startswith(f"partition {DAMAGED} does not align as it would be published")


def assert_mended(mended, sound, *, is_to_the_bit):
    vectors, owners = by_id(sound)
    again, _ = by_id(mended)
    assert (mended.manifest == sound.manifest) == is_to_the_bit
    assert np.array_equal(again[owners != DAMAGED], vectors[owners != DAMAGED])
    assert np.sum(again * vectors, axis=1)[owners == DAMAGED].mean() > 0.9


@pytest.fixture(scope="module")
def touched(sound, tmp_path_factory):
    """A continued night on which every node is touched, since each weight has changed by one step."""
    graph = write_graph(tmp_path_factory.mktemp("graph"), edge_table(*EDGES, weight=1.03))
    snapshot = take_snapshot(str(graph), sound.blobs, "input", InputSettings())
    changes = {"snapshot": snapshot, "previous": sound.manifest}
    done = run(sound.spec.model_copy(update=changes), sound.blobs)
    assert done.spec.continues
    return done


@pytest.mark.parametrize(("weight", "is_seen"), [(1.01, False), (1.02, True)])
def test_a_night_overlooks_only_a_change_of_weights_that_a_fresh_run_does(
    sound, continued, tmp_path, weight, is_seen
):
    edges = edge_table(*EDGES, weight=np.where(np.arange(len(EDGES[0])) % 4, 1, weight))
    fresh = embed(tmp_path / "fresh", edges, shards=8, partitions=6)
    assert np.array_equal(by_id(fresh)[0], by_id(sound)[0]) != is_seen

    graph = write_graph(tmp_path / "graph", edges)
    snapshot = take_snapshot(str(graph), sound.blobs, "input", InputSettings())
    changes = {"snapshot": snapshot, "previous": sound.manifest}
    tonight = run(sound.spec.model_copy(update=changes), sound.blobs)
    assert tonight.spec.continues
    assert np.array_equal(by_id(tonight.finish())[0], by_id(continued)[0]) != is_seen


def test_a_night_of_touched_nodes_is_refused_only_after_a_recut(touched):
    assert "after re-cutting" in spoiled_at_the_end(touched, DAMAGED, SPOILS["shuffled"], times=4).refusal


@pytest.mark.parametrize("spoil", SPOILS)
def test_a_full_night_mends_a_spoiled_partition(sound, spoil):
    vectors, owners = by_id(sound)
    mended, _ = by_id(after_a_damaged_night(sound, spoil, "full"))
    inside = owners[EDGES] == DAMAGED
    for edges in EDGES[:, inside[0] & inside[1]], EDGES[:, inside[0] != inside[1]]:
        assert cosines(mended, *edges).mean() > 0.9 * cosines(vectors, *edges).mean()


def test_in_a_large_graph_a_few_shards_probe_every_partition(sound, monkeypatch):
    monkeypatch.setattr("graphquilt.pipeline.cut.assignment._PROBES_PER_PARTITION", 400)
    monkeypatch.setattr("graphquilt.pipeline.cut.assignment._PARTITIONS_PER_INSPECTOR", 2)
    done = sound.again("pack")
    tallies = [done.output("inspect", shard).groups for shard in range(8)]
    assert not any(tallies[3:])
    probes = [sum(each[group][0] for each in tallies[:3] if group in each) for group in range(2 * 6)]
    assert min(probes) >= gate.FEWEST_PROBES


def test_hubs_are_held_out_only_if_there_are_too_few_other_anchors():
    degrees = np.repeat([100_000, 5000, 200], [50, 30, 40])
    chosen = gate.choose_held_out(
        handles.make(np.arange(120), np.zeros(120, np.int32), degrees), np.full(120, 32)
    )
    assert degrees[chosen].tolist() == [200] * 40 + [5000] * 24
