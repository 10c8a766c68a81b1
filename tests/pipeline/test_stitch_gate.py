"""Promise 5 in the stitch: every round is tested, whatever the graph, and one that fails is tried again."""

from unittest import mock

import numpy as np
import pytest

from graphquilt.inputs.snapshot import take_snapshot
from graphquilt.kernels import fixed_point, quantization
from graphquilt.method import handles, stitching, training
from graphquilt.method.arcs import Arcs
from graphquilt.method.model import Model
from graphquilt.method.trust import USUAL
from graphquilt.pipeline.common import Graph
from graphquilt.pipeline.train import stitch
from graphquilt.settings import InputSettings
from support.damages import SPOILS
from support.inprocess import run
from support.shapes import clique, communities, edge_table, node_table, star, write_graph
from tests.pipeline.embedding import embed

WRECKS = SPOILS | {"collapsed": lambda vectors: np.tile(vectors[:1], (len(vectors), 1))}
GRAPHS = {
    "every node has many arcs": (communities(1600, size=200, degree=400), 2),
    "small partitions": (communities(1200, size=20), 16),
    "few edges leave": (communities(2000, degree=10, mixing=0.005), 2),
}


@pytest.fixture(scope="module", params=GRAPHS)
def sound(request, tmp_path_factory):
    edges, partitions = GRAPHS[request.param]
    tables = edge_table(*edges), node_table(np.arange(edges.max() + 1))
    done = embed(tmp_path_factory.mktemp("sound"), *tables, partitions=partitions)
    done.name = request.param
    return done


def while_smoothing(spoil, times=np.inf):
    smoothed = stitching.smoothed

    def spoiled(*given):
        codes = smoothed(*given)
        if patch.call_count > times:
            return codes
        return quantization.encode(np.ascontiguousarray(spoil(quantization.decode(codes))))

    patch = mock.Mock(side_effect=spoiled)
    return mock.patch.object(stitching, "smoothed", patch)


def while_training(spoil):
    train = training.train

    def spoiled(model, objective, *rest):
        train(model, objective, *rest)
        rows = np.arange(objective.arcs.nodes, dtype=np.int32)
        model.set(rows, np.ascontiguousarray(spoil(model.vectors(rows))))

    return mock.patch.object(training, "train", spoiled)


@pytest.mark.parametrize("wreck", WRECKS)
def test_a_partition_that_is_wrecked_at_the_end_is_retrained_then_recut_then_refused(sound, wreck):
    with while_smoothing(WRECKS[wreck]):
        last = sound.perform("last_stitch", 1)
    assert last.refusal.startswith("partition 1 does not align after round 4 of the stitch")
    assert "after retraining" in last.refusal
    assert "after re-cutting" in last.refusal
    assert not last.blobs


@pytest.mark.parametrize("wreck", WRECKS)
@pytest.mark.parametrize("step", ["stitch-1", "stitch-3"])
def test_an_earlier_round_is_tested_too(sound, wreck, step):
    with while_training(WRECKS[wreck]):
        assert sound.perform(step, 1).refusal


def two_thirds_noise(vectors):
    return np.where(np.arange(len(vectors))[:, None] % 3, SPOILS["noise"](vectors), vectors)


def one_reversed(vectors):
    return np.vstack([vectors[:-1], -vectors[-1:]])


@pytest.mark.parametrize("spoil", [SPOILS["noise"], two_thirds_noise, one_reversed])
def test_a_fault_that_passes_leaves_no_trace(sound, spoil):
    with while_smoothing(spoil, times=1):
        assert sound.perform("last_stitch", 1) == sound.results["last_stitch"][1]


@pytest.mark.parametrize(
    ("step", "wreck", "one_in"),
    [
        ("stitch-3", "noise", 2),
        ("stitch-3", "rotated", 2),
        ("last_stitch", "noise", 5),
        ("last_stitch", "rotated", 5),
        ("last_stitch", "shuffled", 2),
    ],
)
def test_a_partition_is_refused_if_only_some_of_its_nodes_are_wrecked(sound, wreck, step, one_in):
    """A shuffle leaves many nodes in their own community."""

    def spoil(vectors):
        vectors[::one_in] = SPOILS[wreck](np.ascontiguousarray(vectors[::one_in]))
        return vectors

    with (while_smoothing if step == "last_stitch" else while_training)(spoil):
        assert sound.perform(step, 1).refusal


def test_a_last_round_with_a_fourteenth_of_its_vectors_replaced_by_noise_is_refused(sound):
    def spoil(vectors):
        vectors[::14] = SPOILS["noise"](np.ascontiguousarray(vectors[::14]))
        return vectors

    with while_smoothing(spoil):
        assert sound.again("last_stitch").refusal


@pytest.mark.parametrize("during", [while_smoothing, while_training])
@pytest.mark.parametrize("wreck", ["noise", "rotated"])
def test_one_wrecked_node_is_enough_to_refuse_the_last_round(sound, wreck, during):
    def spoil(vectors):
        vectors[-2:-1] = SPOILS[wreck](vectors[-2:-1])
        return vectors

    with during(spoil):
        assert "left 1 node(s) far from their places" in sound.perform("last_stitch", 1).refusal


def test_a_community_that_is_wrecked_as_one_does_not_vouch_for_itself(tmp_path):
    def spoil(vectors):
        rows = np.argsort(vectors @ vectors[5])[-20:]
        vectors[rows] = SPOILS["rotated"](vectors[rows])
        return vectors

    sound = embed(tmp_path, edge_table(*communities(4000, size=20, mixing=0.01)), partitions=2)
    with while_training(spoil):
        assert "left 20 node(s) far from their places" in sound.perform("last_stitch", 1).refusal


@pytest.mark.parametrize("attempt", stitch.ATTEMPTS[2:], ids=lambda attempt: attempt.name)
def test_the_later_attempts_give_vectors_that_can_be_published(sound, attempt):
    with mock.patch.object(stitch, "ATTEMPTS", [attempt]):
        other = sound.again("last_stitch")
    assert np.mean(np.sum(other.published().vectors * sound.published().vectors, axis=1)) > 0.9


@pytest.mark.parametrize("wreck", WRECKS)
def test_a_continued_night_tests_the_vectors_that_it_would_publish(sound, wreck, tmp_path):
    """Few nodes have a new edge, and the many that hardly move must not hide them."""
    edges, _ = GRAPHS[sound.name]
    tables = (
        edge_table(*np.hstack([edges, edges[:, : edges.max() // 16]])),
        node_table(np.arange(edges.max() + 1)),
    )
    snapshot = take_snapshot(str(write_graph(tmp_path, *tables)), sound.blobs, "input", InputSettings())
    changes = {"snapshot": snapshot, "previous": sound.manifest}
    tonight = run(sound.spec.model_copy(update=changes), sound.blobs, until="last_stitch")
    assert (tonight.refusal, tonight.spec.continuation) == (None, "full")
    with while_smoothing(WRECKS[wreck]):
        assert "after re-cutting" in tonight.perform("last_stitch", 1).refusal


@pytest.mark.parametrize("edges", [star(2000), clique(200)], ids=["star", "clique"])
def test_what_was_not_measured_is_not_reported_as_no_error(tmp_path, edges):
    done = embed(tmp_path, edge_table(*edges), partitions=4)
    assert all(errors[-1] is None or errors[-1] > 0 for errors in done.facts("train", "errors"))
    assert done.published().manifest.statistics["worst_published_error"] is None


def test_a_node_that_smoothing_draws_to_its_reliable_neighbour_is_not_wrecked():
    """It lies at neither of its two, which are unlike. Among billions of nodes, some do."""
    nodes = handles.make(np.arange(3), np.zeros(3, np.int32), np.array([2, 1, 64]))
    arcs = Arcs.of(np.zeros(2, np.int32), np.array([1, 2], np.int32), np.ones(2, np.float32), 1)
    graph = Graph(lengths=arcs.counts(), heads=arcs.heads, weights=arcs.weights, handles=nodes)
    model = Model.on(fixed_point.table_of(np.eye(3, 128, dtype=np.float32)), movable=1)
    codes = stitching.smoothed(model, nodes, arcs, 2 * USUAL)
    assert stitch._count_wrecked(model.table[:1], model, codes, graph, np.zeros(1, np.int32)) == 0
